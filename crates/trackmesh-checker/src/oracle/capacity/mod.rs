//! The lag that limited links impose although every live path is used.
//!
//! A fluid model in steps of one second. In each step every requested track takes the least loaded live
//! paths, whatever they cost, and each link serves its queue by priority. A backlog repels the tracks that
//! have another path, so it keeps growing only if no combination of paths has room.
//!
//! P1 does not say which of several equal priorities must wait, so a track's lag is the longer of those
//! under first-in, first-out service and under fair queueing.

mod queues;
mod tree;

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use trackmesh_trace::{Fault, Micros, Publication, SECOND, Trace};

use self::queues::{Load, Queues};
use self::tree::{Network, Tree};
use super::{Catalog, EditIndex, FaultState, Interval, Topology, append_interval, count_bytes_due};
use crate::tolerance::{FRAME_OVERHEAD_BYTES, RETENTION};

const STEP: Micros = SECOND;

/// A subscriber and a publication.
type Flow = (usize, usize);

/// For each flow, and each step that ends with a backlog on its path: the times from the oldest
/// unsent byte to the end of the step.
#[derive(Default)]
pub(crate) struct Backlogs(FxHashMap<Flow, Vec<Interval>>);

impl Backlogs {
    pub fn new(
        trace: &Trace,
        topology: &Topology,
        catalog: &Catalog,
        edits: &EditIndex,
        mut faults: &[(Micros, Fault)],
    ) -> Self {
        let mut backlogs = Self::default();
        if trace.links.iter().all(|link| link.mbit_s.is_none()) {
            return backlogs;
        }
        let mut network = Network { topology, state: FaultState::new(trace), queues: Queues::new(trace) };
        let mut distributions: FxHashMap<usize, Distribution> = FxHashMap::default();
        for start in (0..trace.end + RETENTION).step_by(STEP as usize) {
            let step = start..start + STEP;
            network.state.advance(&mut faults, start + STEP / 2);
            for (index, subscribers) in list_requests(trace, catalog, edits, &step) {
                let distribution = distributions.entry(index).or_default();
                distribution.send_step(trace, &mut network, &trace.publications[index], &subscribers, &step);
            }
            network.queues.serve_step(step.end);
            // A publication that is no longer requested stays until its last bytes have left the queues.
            distributions.retain(|&index, distribution| {
                let mut has_backlog = false;
                for (subscriber, oldest_time) in
                    distribution.advance_receivers(&network.queues, &trace.publications[index])
                {
                    backlogs.0.entry((subscriber, index)).or_default().push(oldest_time..step.end);
                    has_backlog = true;
                }
                has_backlog || distribution.sent_until == step.end
            });
        }
        backlogs
    }

    /// Returns the time by which every queue is empty for good.
    pub fn find_drain_time(&self) -> Micros {
        self.0.values().filter_map(|backlogs| Some(backlogs.last()?.end + STEP)).max().unwrap_or(0)
    }

    /// Returns the longest lag of `flow` in a backlog that overlaps `times`.
    pub fn find_longest_lag(&self, flow: Flow, times: &Interval) -> Option<Micros> {
        let backlogs = self
            .list_backlogs(flow)
            .filter(|backlog| backlog.start <= times.end && times.start <= backlog.end);
        backlogs.map(|backlog| backlog.end - backlog.start).max()
    }

    /// Returns the times of the frames that were queued while `flow` lagged by `min_lag` or more.
    pub fn list_overloads(&self, flow: Flow, min_lag: Micros) -> Vec<Interval> {
        let mut backlogs =
            Vec::from_iter(self.list_backlogs(flow).filter(|backlog| backlog.start + min_lag <= backlog.end));
        backlogs.sort_by_key(|backlog| backlog.start);
        let mut overloads = Vec::new();
        backlogs.into_iter().for_each(|backlog| append_interval(&mut overloads, backlog.clone(), STEP));
        overloads
    }

    fn list_backlogs(&self, flow: Flow) -> impl Iterator<Item = &Interval> {
        self.0.get(&flow).into_iter().flatten()
    }
}

/// Returns the publications that are live and requested during `step`, with their subscribers. They are in
/// descending priority, and then size, because small tracks can fill the room that large ones leave.
fn list_requests(
    trace: &Trace,
    catalog: &Catalog,
    edits: &EditIndex,
    step: &Interval,
) -> Vec<(usize, Vec<usize>)> {
    let mut requests: FxHashMap<usize, Vec<usize>> = FxHashMap::default();
    for subscriber in 0..trace.subscribers.len() {
        for prefix in edits.list_prefixes_during(subscriber, step) {
            for &index in catalog.get_publications(catalog.find_covered_tracks(prefix)) {
                let Publication { start, end, .. } = trace.publications[index];
                if start < step.end && end >= step.start {
                    requests.entry(index).or_default().push(subscriber);
                }
            }
        }
    }
    requests.values_mut().for_each(Vec::dedup);
    let mut requests = Vec::from_iter(requests);
    requests.sort_by_cached_key(|&(index, _)| {
        let Publication { priority, format, .. } = trace.publications[index];
        (Reverse((priority, format.compute_bit_rate() as u64)), index)
    });
    requests
}

/// The paths of one publication in the last step in which it was requested.
#[derive(Default)]
struct Distribution {
    sent_until: Micros,
    tree: Tree,
    /// Keyed by subscriber.
    receivers: FxHashMap<usize, Receiver>,
}

#[derive(Clone, Copy)]
struct Receiver {
    /// `None` if the subscriber has no live path.
    relay: Option<usize>,
    next_frame: u64,
    /// The time since which `next_frame` is due.
    due_at: Micros,
    /// The time up to which frames have arrived under fair queueing.
    received_until: Micros,
}

impl Distribution {
    /// Queues the frames of `step` on a new tree that reaches `subscribers`.
    fn send_step(
        &mut self,
        trace: &Trace,
        network: &mut Network<'_>,
        publication: &Publication,
        subscribers: &[usize],
        step: &Interval,
    ) {
        let tree = Tree::new(&network.state, &trace.publishers[publication.publisher]);
        let previous = std::mem::replace(self, Self { sent_until: step.end, tree, ..Self::default() });
        let previous = if previous.sent_until == step.start { previous } else { Self::default() };
        let create_load = |first_frame, due_at| Load {
            priority: publication.priority,
            due_at,
            byte_count: count_bytes_due(publication, first_frame, step.end),
            mean_bytes: compute_mean_bytes(publication),
        };
        let live_load = create_load(publication.count_frames_due(step.start), step.start);
        let join_frame = publication.get_first_frame(publication.get_newest_group(step.start));
        let expiry_time = step.end.saturating_sub(RETENTION);
        for &subscriber in subscribers {
            let join = Receiver {
                relay: None,
                next_frame: join_frame,
                due_at: step.start,
                received_until: step.start,
            };
            let receiver = previous.receivers.get(&subscriber).copied().unwrap_or(join);
            // A relay that lacks the track also needs the open group, or what a break has held back.
            let full_load = create_load(receiver.next_frame, receiver.due_at);
            let get_load = |relay| if previous.tree.contains(relay) { live_load } else { full_load };
            let relay = self.tree.add_subscriber(network, &trace.subscribers[subscriber], get_load);
            let due_at = if relay.is_some() { step.end } else { expiry_time };
            let receiver = match due_at > receiver.due_at {
                true => {
                    Receiver { relay, next_frame: publication.count_frames_due(due_at), due_at, ..receiver }
                }
                false => Receiver { relay, ..receiver },
            };
            self.receivers.insert(subscriber, receiver);
        }
    }

    /// Applies the step that `queues` have served. Returns the subscribers that have a backlog on their
    /// path, with the time of their oldest unsent byte.
    fn advance_receivers(&mut self, queues: &Queues, publication: &Publication) -> Vec<(usize, Micros)> {
        let (priority, mut backlogs) = (publication.priority, Vec::new());
        for (&subscriber, receiver) in &mut self.receivers {
            let Some(relay) = receiver.relay else { continue };
            let list_channels = || self.tree.list_channels(relay);
            let oldest_time =
                list_channels().filter_map(|channel| queues.find_oldest_time(channel, priority)).min();
            let Some(oldest_time) = oldest_time.filter(|time| *time < self.sent_until) else {
                receiver.received_until = self.sent_until;
                continue;
            };
            let share = list_channels()
                .map(|channel| queues.get_fair_share(channel, priority))
                .fold(f64::INFINITY, f64::min);
            let progress = (STEP as f64 * share / compute_mean_bytes(publication)) as Micros;
            receiver.received_until = receiver.received_until.saturating_add(progress).min(self.sent_until);
            backlogs.push((subscriber, oldest_time.min(receiver.received_until)));
        }
        backlogs
    }
}

/// Returns the size, with overhead, of the frames of an average step.
fn compute_mean_bytes(publication: &Publication) -> f64 {
    let format = publication.format;
    (format.compute_bit_rate() / 8.0 + format.fps * FRAME_OVERHEAD_BYTES) * STEP as f64 / SECOND as f64
}
