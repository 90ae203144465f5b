//! The page's view of a running shard.

use std::sync::Arc;

use tokio::sync::{mpsc, watch};
use trackmesh_checker::{Checker, OpenWaits};
use trackmesh_trace::{Action, Event, Fault, MILLISECOND, Micros, SECOND};

use super::script::Script;
use crate::dashboard::{self, BlackScreenSecond, Layout, Phase, RelayNode, Viewer};
use crate::network::RelayLocation;
use crate::progress::Progress;
use crate::shard::{Injection, Shard};

/// The page's black-screen times are of the edits of this many seconds, and of older joins that still wait.
const WINDOW_SECONDS: u64 = 60;

#[derive(Clone)]
pub(super) struct LiveReplay {
    checker: Checker,
    pub progress: Arc<Progress>,
    first_viewer: usize,
    /// The time and the relay of the trace's kill.
    pub scripted_kill: Option<(Micros, usize)>,
    pub injections: mpsc::Sender<Injection>,
}

impl LiveReplay {
    pub fn new(script: &Script, shard: &Shard, injections: mpsc::Sender<Injection>) -> Self {
        let get_kill = |event: &Event| match event.action {
            Action::Fault(Fault::Kill { relay }) => Some((event.at, relay)),
            _ => None,
        };
        Self {
            checker: shard.checker.clone(),
            progress: shard.progress.clone(),
            first_viewer: script.first_viewer,
            scripted_kill: script.trace.events.iter().find_map(get_kill),
            injections,
        }
    }
}

pub(super) fn build_layout(script: &Script, locations: &[RelayLocation], is_repeating: bool) -> Layout {
    let trace = &script.trace;
    let relays = trace.relays.iter().zip(locations).map(|(relay, location)| RelayNode {
        id: relay.id.clone(),
        region: relay.region.clone(),
        admin_address: location.admin_address,
    });
    let viewers = trace.subscribers[script.first_viewer..].iter().cloned();
    Layout {
        relays: relays.collect(),
        links: trace.links.iter().map(|link| (link.from, link.to)).collect(),
        viewers: viewers.map(|client| Viewer { name: client.id, relays: client.relays }).collect(),
        scripted_viewer_count: script.first_viewer,
        featured_track: script.featured_track.to_string(),
        is_repeating,
    }
}

/// The channel holds the current match night.
impl dashboard::Demo for watch::Receiver<LiveReplay> {
    fn list_stopped_relays(&self) -> Vec<usize> {
        self.borrow().progress.lock_state().stopped_relays.iter().copied().collect()
    }

    fn get_progress(&self) -> dashboard::Progress {
        let stopped_relays = self.list_stopped_relays();
        let replay = self.borrow().clone();
        let (state, end_time) = (replay.progress.lock_state(), replay.checker.get_end_time());
        let now = state.clock.map_or(0, |clock| clock.now().min(end_time));
        let mut waits = OpenWaits::default();
        state.open_waits.values().for_each(|subscriber_waits| waits.merge(subscriber_waits.clone()));
        let (joins, seconds) =
            state.report.summarize_recent_joins((now / SECOND).saturating_sub(WINDOW_SECONDS), &waits);
        let black_screen = (seconds.into_iter()).map(|(second, joins)| BlackScreenSecond {
            second,
            p50_ms: joins.p50,
            p99_ms: joins.p99,
        });
        let convert_time = |(at, relay): (Micros, usize)| (at / MILLISECOND, relay);
        let is_planned = |(at, _): &(Micros, usize)| *at > now && state.faults_cancelled_after.is_none();
        dashboard::Progress {
            phase: match now {
                0 => Phase::Starting,
                _ if now < end_time => Phase::Playing,
                _ => Phase::Checking,
            },
            elapsed_ms: now / MILLISECOND,
            duration_ms: end_time / MILLISECOND,
            stopped_relays,
            kills: state.kills.iter().copied().map(convert_time).collect(),
            planned_kill: replay.scripted_kill.filter(is_planned).map(convert_time),
            frames_delivered: state.report.frames_delivered,
            gap_count: state.gap_count,
            interrupted_track_count: waits.interrupted_track_count,
            lost_track_count: state.report.lost_track_count,
            waiting_join_count: waits.count_waiting_joins(),
            longest_open_join_ms: waits.find_longest_join_ms(),
            black_screen_p99_ms: (joins.count > 0).then_some(joins.p99),
            black_screen: black_screen.collect(),
        }
    }

    fn apply_action(&self, action: dashboard::Action) -> Result<(), String> {
        let (replay, is_stopped) =
            (self.borrow().clone(), |relay| self.list_stopped_relays().contains(&relay));
        let action = match action {
            dashboard::Action::Kill { relay } if !is_stopped(relay) => Action::Fault(Fault::Kill { relay }),
            dashboard::Action::Restart { relay } if is_stopped(relay) => {
                Action::Fault(Fault::Restart { relay })
            }
            dashboard::Action::Kill { .. } | dashboard::Action::Restart { .. } => return Ok(()),
            dashboard::Action::SetInterest { viewer, prefixes } => {
                let prefixes = prefixes.iter().map(|prefix| prefix.as_str().into()).collect();
                let prefixes = trackmesh_trace::path::build_prefixes(prefixes);
                Action::Interest { subscriber: replay.first_viewer + viewer, prefixes }
            }
        };
        replay
            .injections
            .try_send(Injection::Action(action))
            .map_err(|_| "the match night is not playing".into())
    }
}
