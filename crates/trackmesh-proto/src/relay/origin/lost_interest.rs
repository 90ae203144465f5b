//! Tells a publisher when its records expire, and the neighbour that requested them is still unreachable (D9).
//!
//! A subscriber that has another path requests its prefix through that, which ends the wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::relay::lifecycle::START_TIMEOUT;
use crate::session::Session;
use crate::timer::Timer;
use crate::wire::SessionMessage;
use crate::{Path, Prefix, Scope, SessionId, Timestamp};

#[derive(Debug, Default)]
pub(in crate::relay) struct LostInterest {
    prefixes: VecDeque<LostPrefix>,
    /// How many of the first `prefixes` the current pass has yet to examine.
    unchecked_count: usize,
    /// The ids of the neighbours whose subscribers had had time to return when that pass began.
    settled_relays: BTreeSet<String>,
    /// Whether any link was usable then.
    has_link: bool,
    next_isolation_at: Timestamp,
}

/// A prefix that a neighbour requested from this origin when its link stopped working.
#[derive(Debug)]
struct LostPrefix {
    prefix: Prefix,
    /// `None` stands for every other relay, during an isolation.
    relay_id: Option<Arc<str>>,
    /// The neighbour may lack the records that have arrived since.
    lost_at: Timestamp,
    /// Excludes the tracks that began over `close_timeout` earlier. A failure is detected within that time.
    min_start: Option<Timestamp>,
    /// Where the one scan of its tracks continues.
    next_path: Option<Path>,
    /// For each publisher's session, the arrival of the first such record.
    first_arrivals: BTreeMap<SessionId, Timestamp>,
}

impl LostInterest {
    /// Follows the close of `link` while it was usable, or its becoming unusable.
    pub fn insert_link(&mut self, context: &mut Context, forwarder: &Forwarder, link: &Session) {
        let (relay_id, origin) =
            (Arc::<str>::from(&*link.get_peer().name), forwarder.get_supply().local_origin);
        let interest = forwarder.get_fan_out()[link.id.into()].get_state().get_interest();
        let sets =
            interest.iter().filter(|(scope, _)| scope.get_origin() == Some(origin) && scope.has_records());
        for prefix in sets.flat_map(|(_, prefixes)| prefixes.iter()) {
            self.prefixes.push_back(LostPrefix::new(
                prefix,
                Some(&relay_id),
                link.detector.get_last_round_trip(),
            ));
        }
        self.schedule_pass(context);
    }

    /// Called periodically while the relay is cut off from a mesh, any part of which may want its tracks from `min_start` on.
    pub fn insert_isolation(&mut self, context: &mut Context, min_start: Option<Timestamp>) {
        if context.now >= self.next_isolation_at {
            self.next_isolation_at = context.now + context.timers.retention / 2;
            self.prefixes
                .push_back(LostPrefix { min_start, ..LostPrefix::new(&Prefix::root(), None, context.now) });
            self.schedule_pass(context);
        }
    }

    fn schedule_pass(&self, context: &mut Context) {
        if !self.prefixes.is_empty() {
            let deadline = context.now + context.timers.heartbeat_interval;
            context.timer_table.set_if_earlier(Timer::LostInterest, deadline);
        }
    }

    /// Handles [`Timer::LostInterest`].
    pub fn advance(&mut self, node: &mut Node, forwarder: &Forwarder) {
        if self.unchecked_count == 0 {
            self.unchecked_count = self.prefixes.len();
            let links = node.sessions.iter().filter(|session| session.has_relay_peer() && session.is_usable);
            let mut links = links.peekable();
            self.has_link = links.peek().is_some();
            let links = links.filter(|link| node.now() >= link.opened_at + 2 * START_TIMEOUT);
            self.settled_relays = links.map(|link| link.get_peer().name.clone()).collect();
        }
        while self.unchecked_count > 0 {
            if !node.context.budget.has_capacity() {
                return node.context.schedule_work(Timer::LostInterest);
            }
            node.context.budget.spend(Work::Visit, 1);
            let entry = &mut self.prefixes[0];
            let is_replaced = entry.relay_id.as_ref().map_or(self.has_link, |relay_id| {
                self.settled_relays.contains(&**relay_id) || is_requested(node, forwarder, &entry.prefix)
            });
            // The tracks that have ended since `lost_at` are still announced.
            let is_scan_due = node.now() >= entry.lost_at + node.timers().get_default_max_lag();
            if !is_replaced && is_scan_due && entry.next_path.is_some() {
                entry.scan_tracks(node, forwarder);
                continue;
            }
            self.unchecked_count -= 1;
            let entry = self.prefixes.pop_front().filter(|_| !is_replaced);
            self.prefixes.extend(entry.and_then(|entry| entry.report_expiry(node)));
        }
        self.schedule_pass(&mut node.context);
    }
}

impl LostPrefix {
    fn new(prefix: &Prefix, relay_id: Option<&Arc<str>>, lost_at: Timestamp) -> Self {
        let (next_path, relay_id) = (Some(prefix.clone()), relay_id.cloned());
        Self {
            prefix: prefix.clone(),
            relay_id,
            lost_at,
            min_start: None,
            next_path,
            first_arrivals: BTreeMap::new(),
        }
    }

    /// Adds one slice of tracks to `first_arrivals`.
    fn scan_tracks(&mut self, node: &mut Node, forwarder: &Forwarder) {
        let Some(start) = self.next_path.take() else { return };
        let (supply, end) = (forwarder.get_supply(), self.prefix.to_range().end);
        let (ids, slice_end) =
            supply.store.get_index().list_slice(supply.local_origin.into(), start..end.clone());
        self.next_path = Some(slice_end).filter(|path| *path < end);
        node.context.budget.spend(Work::Visit, ids.len());
        for id in ids.into_iter().filter(|id| !supply.is_held[*id]) {
            let (track, log) = (&supply.store[id], &supply.store[id].log);
            // A subscriber may have narrowed its interest as it moved.
            if (self.relay_id.is_some() && is_requested(node, forwarder, &track.path))
                || self.min_start.is_some_and(|time| {
                    time + track.get_age(node.now()) > node.now() + node.timers().close_timeout
                })
            {
                continue;
            }
            if let Some(session) = supply.find_publisher(id).and_then(|slot| node.sessions.get(slot))
                && let Some(record) = log.find_first_written(self.lost_at).and_then(|seq| log.get(seq))
            {
                let first_arrival = self.first_arrivals.entry(session.id).or_insert(Timestamp::MAX);
                *first_arrival = record.get_arrival().max(self.lost_at).min(*first_arrival);
            }
        }
    }

    /// Sends each `UNDELIVERED` that is due. Returns `self` if another may follow.
    fn report_expiry(mut self, node: &mut Node) -> Option<Self> {
        // It must arrive before the flush of that record completes.
        let timeout = node.timers().retention.saturating_sub(2 * node.timers().heartbeat_interval);
        self.first_arrivals.retain(|session, arrival| {
            let Some(slot) = node.find_slot(*session) else { return false };
            let is_due = node.now() >= *arrival + timeout && node.context.has_outbox_capacity(slot);
            if is_due {
                node.context.send_message(slot, SessionMessage::Undelivered);
            }
            !is_due
        });
        (self.next_path.is_some() || !self.first_arrivals.is_empty()).then_some(self)
    }
}

/// Returns whether a usable session requests the records of all local tracks within `prefix`.
fn is_requested(node: &Node, forwarder: &Forwarder, prefix: &Prefix) -> bool {
    let supply = forwarder.get_supply();
    (supply.upstreams.iter_classes().filter(|class| class.has_records()))
        .flat_map(|class| [Scope::new(supply.local_origin, class), Scope::ANY.with_class(class)])
        .flat_map(|scope| forwarder.get_fan_out().iter_covering_slots(scope, prefix))
        .any(|slot| node.sessions.get(slot).is_some_and(|session| session.is_usable))
}
