//! Scripted messages about interest, routes and repair.

use arbitrary::Arbitrary;
use trackmesh_proto::wire::*;
use trackmesh_proto::{Alias, EditId, Epoch, FetchId, GapReason, Seq, Source};

use super::values::*;

const STATES: [RouteState; 4] =
    [RouteState::Live, RouteState::Held, RouteState::Stalled, RouteState::Detached];

#[derive(Arbitrary, Clone, Debug)]
pub enum ScriptedTrackMessage {
    Edit { is_last: bool, remove: Option<ScriptedPath>, add: Option<u8>, parameters: u8 },
    Marker,
    Synced,
    Resume { seq: Number, is_required: bool },
    Announce(ScriptedAnnounce),
    Unpark { state: u8, alias: Number, count: Number, join: Option<[Number; 2]> },
    Withdraw { alias: Number },
    Fetch { fetch_id: Number, seqs: [Number; 2] },
    Repair { fetch_id: Number, alias: Number, seqs: [Number; 2] },
    Gap { fetch_id: Number, alias: Number, seqs: [Number; 2], groups: [Number; 2], reason: u8 },
    Cancelled { fetch_id: Number },
}

#[derive(Arbitrary, Clone, Debug, Default)]
pub struct ScriptedAnnounce {
    pub alias: Number,
    pub state: u8,
    pub is_ended: bool,
    pub start_offset: Number,
    pub ages: [Number; 2],
    pub join: [Number; 2],
    pub seqs: [Number; 2],
    pub source: (u8, Number, Number),
    pub predecessor: Option<(Number, [Number; 2])>,
    pub parameters: u8,
}

impl ScriptedAnnounce {
    fn build(self, Subject { scope, path, epoch }: Subject) -> Announce {
        let (priority, start_time, id) = self.source;
        Announce {
            state: choose_item(&STATES, self.state),
            is_ended: self.is_ended,
            start_offset: self.start_offset.to_u64(),
            timing: Some(AgeTiming {
                time_ms: self.seqs[1].to_u64(),
                max_error_ms: self.seqs[0].to_u64() as u16,
            }),
            age: self.ages[0].to_duration(),
            join: build_join_point(self.join),
            join_age: self.ages[1].to_duration(),
            next_seq: Seq(self.seqs[0].to_u64()),
            end_seq: Seq(self.seqs[1].to_u64()),
            metadata: TrackMetadata {
                source: Source { priority, start_time: start_time.to_u64(), id: id.to_u64() },
                priority,
                predecessor_runs: Box::default(),
                predecessor: self.predecessor.map(|(epoch, end)| Predecessor {
                    epoch: Epoch(epoch.to_u64()),
                    end: build_join_point(end),
                }),
                is_continuous: priority % 2 == 1,
                first_allowed: Default::default(),
                parameters: build_parameters(self.parameters),
            },
            ..Announce::new(scope, Alias(self.alias.to_u64()), path, epoch)
        }
    }
}

/// The last ids that a session has sent.
#[derive(Default)]
pub struct EditIds {
    edit: EditId,
    marker: EditId,
}

impl ScriptedTrackMessage {
    pub fn build(self, Subject { scope, path, epoch }: Subject, ids: &mut EditIds) -> TrackMessage {
        match self {
            Self::Edit { is_last, remove, add, parameters } => {
                let edit_id = ids.edit + 1;
                ids.edit += u64::from(is_last);
                let edit = Edit {
                    scope,
                    remove: Vec::from_iter(remove.map(ScriptedPath::to_path)),
                    add: add.map(|selector| expand_path(path, selector)).unwrap_or_default(),
                    parameters: build_parameters(parameters),
                };
                TrackMessage::Edit { edit_id, is_last, edit }
            }
            Self::Marker => {
                ids.marker += 1;
                TrackMessage::Marker { edit_id: ids.marker }
            }
            Self::Synced => TrackMessage::Synced { scope, prefix: path },
            Self::Resume { seq, is_required } => {
                TrackMessage::Resume(Resume { path, epoch, seq: Seq(seq.to_u64()), is_required })
            }
            Self::Announce(announce) => {
                TrackMessage::Announce(announce.build(Subject { scope, path, epoch }))
            }
            Self::Unpark { state, alias, count, join } => {
                let count = if join.is_some() { 1 } else { count.to_u64().max(1) };
                let run =
                    UnparkRun { alias: Alias(alias.to_u64() % 8), count, join: join.map(build_join_point) };
                TrackMessage::Unpark { scope, state: choose_item(&STATES, state), runs: vec![run] }
            }
            Self::Withdraw { alias } => TrackMessage::Withdraw { scope, alias: Alias(alias.to_u64()) },
            Self::Fetch { fetch_id, seqs } => {
                let range =
                    FetchRange { fetch_id: FetchId(fetch_id.to_u64()), scope, seqs: build_range(seqs) };
                TrackMessage::Fetch(Fetch { path, epoch, range })
            }
            Self::Repair { fetch_id, alias, seqs } => TrackMessage::Repair {
                fetch_id: FetchId(fetch_id.to_u64()),
                alias: Alias(alias.to_u64()),
                seqs: build_range(seqs),
            },
            Self::Gap { fetch_id, alias, seqs, groups, reason } => {
                let [first_group, last_group] = groups.map(Number::to_u64);
                let reason = GapReason::from_repr(reason % 4).unwrap();
                TrackMessage::Gap {
                    fetch_id: Some(fetch_id.to_u64()).filter(|id| *id != 0).map(FetchId),
                    alias: Alias(alias.to_u64()),
                    gap: GapRange { seqs: build_range(seqs), first_group, last_group, reason },
                }
            }
            Self::Cancelled { fetch_id } => TrackMessage::Cancelled { fetch_id: FetchId(fetch_id.to_u64()) },
        }
    }
}
