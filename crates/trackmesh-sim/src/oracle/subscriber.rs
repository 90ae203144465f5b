//! The safety of a subscriber's edits, listings and epochs (P2, E2, E5, D10).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use trackmesh_proto::{EndReason, Epoch, Event, Frame, Gap, PrefixSet, Timestamp};

use super::coverage::Coverage;
use super::delivery::{Delivery, Track};
use super::track_switch::SwitchRequest;
use super::{CheckResult, Context, Position, Publication, is_within};
use crate::NodeId;

pub(super) struct SubscriberModel {
    pub node: NodeId,
    /// The requested sets that await their `EditApplied`, each with the time of its request.
    pub pending_edits: VecDeque<(Timestamp, BTreeSet<String>)>,
    pub applied_edit_count: u64,
    /// The set in force. Each prefix that is not yet synced has the time at which it was added.
    pub prefixes: BTreeMap<String, Option<Timestamp>>,
    /// The coverage of the set in force, by the times at which its edits were requested.
    pub coverage: Coverage,
    pub deliveries: FxHashMap<Epoch, Delivery>,
    /// The epochs that have finished under any edit. An edit in flight does not require one again.
    pub finished_epochs: BTreeSet<Epoch>,
    /// The epoch between `TrackStarted` and `TrackEnded`, for each path that has one.
    pub active_epochs: BTreeMap<String, Epoch>,
    /// The epochs that were skipped since their paths were covered.
    pub skipped_epochs: BTreeMap<Epoch, Skip>,
    /// The time of the last `PrefixGap` of each prefix.
    pub prefix_gaps: BTreeMap<String, Timestamp>,
    /// The switches that await their outcome, by `switch_id`.
    pub switches: BTreeMap<u64, SwitchRequest>,
    /// One that has had its `Switched`, and not yet its first frame.
    pub unstarted_switch: Option<SwitchRequest>,
}

pub(super) struct Skip {
    path: String,
    /// Otherwise the event is only a notice, and P1 still applies.
    pub is_final: bool,
}

impl SubscriberModel {
    pub fn new(node: NodeId) -> Self {
        let (pending_edits, applied_edit_count, prefixes, coverage) = Default::default();
        let (deliveries, active_epochs, skipped_epochs, prefix_gaps) = Default::default();
        Self {
            node,
            pending_edits,
            applied_edit_count,
            prefixes,
            coverage,
            deliveries,
            finished_epochs: BTreeSet::new(),
            active_epochs,
            skipped_epochs,
            prefix_gaps,
            switches: BTreeMap::new(),
            unstarted_switch: None,
        }
    }

    pub fn get_track<'a>(&self, context: &'a Context, publication: &'a Publication) -> Track<'a> {
        let covered_since = self.coverage.get_start(&publication.path).unwrap_or(Timestamp::MAX);
        Track { context, publication, subscriber: self.node, covered_since }
    }

    /// Lists the other epochs of the path of `track` that have started since that path was covered.
    pub fn list_started_epochs<'a>(&'a self, track: &Track<'a>) -> Vec<(&'a Publication, &'a Delivery)> {
        let epochs = track.context.history.iter_epochs(&track.publication.path);
        let others = epochs.filter(|other| other.epoch != track.publication.epoch);
        others.filter_map(|other| Some((other, self.deliveries.get(&other.epoch)?))).collect()
    }

    pub fn check_event(&mut self, context: &Context, event: &Event) -> CheckResult {
        self.check_switch_boundary(context, event)?;
        #[deny(clippy::wildcard_enum_match_arm)]
        let (path, epoch) = match event {
            Event::EditApplied { edit_id, prefixes, .. } => {
                return self.check_edit(context, *edit_id, prefixes);
            }
            Event::Switched { switch_id, prefixes, .. } => {
                return self.check_switch(context, *switch_id, prefixes);
            }
            Event::SwitchFailed { switch_id, error, .. } => {
                return self.check_switch_failure(context, *switch_id, *error);
            }
            Event::Synced { prefix, .. } => return self.check_synced(context, prefix.as_str()),
            Event::Fetched { .. } => unreachable!("a checked subscriber requests no group"),
            Event::PrefixGap { prefix, .. } => return self.check_prefix_gap(context, prefix.as_str()),
            Event::TrackStarted { track, epoch, .. }
            | Event::Frame(Frame { track, epoch, .. })
            | Event::Gap(Gap { track, epoch, .. })
            | Event::TrackInterrupted { track, epoch, .. }
            | Event::TrackResumed { track, epoch, .. }
            | Event::TrackSkipped { track, epoch, .. }
            | Event::TrackEnded { track, epoch, .. } => (track.as_str(), *epoch),
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        };
        let publication = context.history.find_publication(path, epoch);
        ensure!(publication.is_some(), "unpublished track", "{path} {epoch}");
        let publication = publication.expect("checked above");
        let is_uncovered_end = matches!(event, Event::TrackEnded { reason: EndReason::Uncovered, .. });
        let covered_since = self.coverage.get_start(path);
        ensure!(covered_since.is_some() || is_uncovered_end, "event outside the interest", "{path} {epoch}");
        ensure!(covered_since.is_none() || !is_uncovered_end, "covered track ends as uncovered", "{event:?}");
        let track = self.get_track(context, publication);

        let is_skipped = self.skipped_epochs.get(&epoch).is_some_and(|skip| skip.is_final);
        ensure!(!is_skipped, "event after a skip", "{event:?}");
        if let Event::TrackSkipped { is_final, .. } = *event {
            let delivery = self.deliveries.get(&epoch);
            ensure!(delivery.is_none(), "started epoch is skipped", "{event:?} after {delivery:?}");
            ensure!(!is_final || publication.is_finished, "final skip without an end", "{event:?}");
            self.skipped_epochs.insert(epoch, Skip { path: path.into(), is_final });
            if publication.is_live() {
                return track.check_live_skip();
            }
            // Behind a break, a running publisher's ended epoch looks live. `check_stopped_epoch` still requires
            // each frame that a path can carry after a skip that is not final.
            if !is_final && track.get_source().stopped_at.is_none() && track.check_live_skip().is_ok() {
                return Ok(());
            }
            return track.check_skip(&self.list_started_epochs(&track));
        }
        if let Event::TrackStarted { group, frame, .. } = *event {
            let other_epoch = self.active_epochs.insert(path.into(), epoch);
            ensure!(other_epoch.is_none(), "epochs interleave", "{event:?} while {other_epoch:?} is active");
            track.check_epoch_order(&self.list_started_epochs(&track))?;
            let delivery =
                track.check_start(self.deliveries.get(&epoch), Position { group, index: frame })?;
            self.deliveries.insert(epoch, delivery);
            return Ok(());
        }
        ensure!(self.active_epochs.get(path) == Some(&epoch), "event without a start", "{path} {epoch}");
        let has_missed_epoch = matches!(event, Event::TrackEnded { .. }) && {
            let started_epochs = self.list_started_epochs(&track);
            track.has_missed_epoch(&started_epochs, |epoch| {
                self.skipped_epochs.contains_key(&epoch) || self.finished_epochs.contains(&epoch)
            }) || track.publication.is_live()
                && track.has_missed_backup(&started_epochs, &self.deliveries[&epoch])
        };
        let delivery = self.deliveries.get_mut(&epoch).expect("an active epoch has a delivery");
        track.check_stall_is_reported(delivery)?;
        match event {
            Event::Frame(frame) => track.check_frame(delivery, frame),
            Event::Gap(gap) => track.check_gap(delivery, gap),
            Event::TrackEnded { reason, .. } => {
                self.active_epochs.remove(path);
                track.check_end(delivery, *reason, has_missed_epoch)?;
                self.finished_epochs.extend((*reason == EndReason::Finished).then_some(epoch));
                if is_uncovered_end {
                    self.deliveries.remove(&epoch);
                }
                Ok(())
            }
            Event::TrackResumed { .. } => track.check_resumption(delivery),
            _ => track.check_interruption(delivery),
        }
    }

    fn check_edit(&mut self, context: &Context, edit_id: Option<u64>, prefixes: &PrefixSet) -> CheckResult {
        self.check_uncovered_tracks_ended()?;
        self.applied_edit_count += 1;
        let prefixes: BTreeSet<String> = prefixes.iter().map(ToString::to_string).collect();
        let (requested_at, expected) = self.pending_edits.pop_front().unzip();
        ensure!(
            edit_id == Some(self.applied_edit_count) && expected.as_ref() == Some(&prefixes),
            "wrong edit applied",
            "edit {edit_id:?} has {prefixes:?}, expected edit {} with {expected:?}",
            self.applied_edit_count
        );
        self.apply_prefixes(context, requested_at.expect("checked above"), prefixes);
        Ok(())
    }

    pub fn apply_prefixes(&mut self, context: &Context, requested_at: Timestamp, prefixes: BTreeSet<String>) {
        self.coverage.replace_prefixes(requested_at, &prefixes);
        self.skipped_epochs.retain(|_, skip| self.coverage.get_start(&skip.path).is_some());
        self.deliveries.retain(|_, delivery| {
            delivery.end_reason.is_none() || self.coverage.get_start(&delivery.path).is_some()
        });
        self.prefixes.retain(|prefix, _| prefixes.contains(prefix));
        for prefix in prefixes {
            self.prefixes.entry(prefix).or_insert(Some(context.now));
        }
    }

    pub fn check_uncovered_tracks_ended(&self) -> CheckResult {
        let path = self.active_epochs.keys().find(|path| self.coverage.get_start(path).is_none());
        ensure!(path.is_none(), "uncovered track does not end", "{path:?}");
        Ok(())
    }

    fn check_prefix_gap(&mut self, context: &Context, prefix: &str) -> CheckResult {
        let is_covered = self.coverage.get_start(prefix).is_some();
        ensure!(is_covered, "prefix gap outside the interest", "{prefix}");
        context.check_prefix_gap(self.node, prefix, self.coverage.get_earliest_start(prefix))?;
        self.prefix_gaps.insert(prefix.into(), context.now);
        Ok(())
    }

    fn check_synced(&mut self, context: &Context, prefix: &str) -> CheckResult {
        let was_member = self.prefixes.insert(prefix.into(), None).is_some();
        ensure!(was_member, "synced outside the interest", "{prefix}");
        let Some(horizon) = context.get_horizon() else { return Ok(()) };
        for path in context.history.iter_paths().filter(|path| is_within(path, prefix)) {
            let mut epochs = context
                .history
                .iter_epochs(path)
                .filter(|epoch| epoch.stopped_at.is_none_or(|time| time > horizon));
            let is_due =
                epochs.next().is_some_and(|epoch| epoch.is_live() && epoch.find_head(horizon).is_some())
                    && epochs.next().is_none();
            ensure!(
                !is_due || self.active_epochs.contains_key(path),
                "synced too early",
                "{prefix} lacks {path}"
            );
        }
        Ok(())
    }
}
