//! Answering a publisher's `FLUSH` once this relay's crash can no longer lose its records (D9).

use crate::Prefix;
use crate::Scope;
use crate::Seq;
use crate::SessionId;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::relay::supply::Supply;
use crate::session::Session;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::wire::SessionMessage;
use std::collections::BTreeMap;
use std::iter::Chain;
use std::ops::Range;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// A session starts one flush in this time plus [`FLUSH_INTERVAL_PER_TRACK`] for each of its tracks.
const MIN_FLUSH_INTERVAL: Duration = Duration::from_millis(10);
/// A flush visits every track of its session.
const FLUSH_INTERVAL_PER_TRACK: Duration = Duration::from_micros(10);

#[derive(Debug, Default)]
pub(in crate::relay) struct Confirmations {
    flushes: BTreeMap<Slot, Flush>,
    throttles: BTreeMap<Slot, Throttle>,
    /// Until this time, interest or fetches that a recent change has caused may be in flight.
    settled_at: Timestamp,
    /// By relay id: a prefix that contains the interest of each relay that has lost its link, and until when it counts.
    absent_relays: BTreeMap<String, (Prefix, Timestamp)>,
}

#[derive(Debug, Default)]
struct Throttle {
    next_start_at: Timestamp,
    /// The `flush_id` and the arrival of the latest `FLUSH` that has not started. It includes the earlier ones.
    request: Option<(u64, Timestamp)>,
}

#[derive(Debug)]
struct Flush {
    flush_id: u64,
    requested_at: Timestamp,
    settled_at: Timestamp,
    /// The indices of the `unsent_tracks` that have yet to be backfilled and included in `prefix`.
    unscanned_indices: Chain<Range<usize>, Range<usize>>,
    /// Contains every scanned track of the publisher.
    prefix: Option<Prefix>,
    /// The tracks that some peer may still lack, each with the end of its flushed records.
    unsent_tracks: Vec<(TrackId, Seq)>,
    /// The sessions that have been sent records, with the stream offset at which they have read all.
    offsets: BTreeMap<SessionId, Option<u64>>,
    is_partly_confirmed: bool,
}

impl Confirmations {
    /// A working round trip through the mesh is shorter than `unusable_timeout`.
    pub fn delay_by_round_trips(&mut self, context: &Context, round_trip_count: u32) {
        self.settled_at = self
            .settled_at
            .max(context.now + context.timers.unusable_timeout.saturating_mul(round_trip_count));
    }

    pub fn handle_flush(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        slot: Slot,
        flush_id: u64,
    ) {
        self.throttles.entry(slot).or_default().request = Some((flush_id, context.now));
        self.start_requested_flush(context, forwarder, slot);
    }

    fn start_requested_flush(&mut self, context: &mut Context, forwarder: &mut Forwarder, slot: Slot) {
        let Some(throttle) = self.throttles.get_mut(&slot) else { return };
        let Some((flush_id, requested_at)) = throttle.request else { return };
        if context.now < throttle.next_start_at {
            return context.timer_table.set_if_earlier(Timer::Confirm(slot), throttle.next_start_at);
        }
        let track_count = forwarder.get_supply().fan_in[slot].count_tracks() as u32;
        let next_start_at = context.now + MIN_FLUSH_INTERVAL + FLUSH_INTERVAL_PER_TRACK * track_count;
        *throttle = Throttle { next_start_at, request: None };
        self.start_flush(context, forwarder.get_supply(), slot, flush_id, requested_at)
            .scan_tracks(context, forwarder, slot);
    }

    fn start_flush(
        &mut self,
        context: &mut Context,
        supply: &Supply,
        slot: Slot,
        flush_id: u64,
        requested_at: Timestamp,
    ) -> &mut Flush {
        // Continuing where the previous scan stopped lets the backfill reach every track despite frequent flushes.
        let previous_index = self.flushes.remove(&slot).and_then(|mut flush| flush.unscanned_indices.next());
        let mut unsent_tracks = Vec::with_capacity(supply.fan_in[slot].count_tracks());
        unsent_tracks.extend(supply.fan_in[slot].iter_tracks().map(|inbound| (inbound.id, inbound.next_seq)));
        context.budget.spend(Work::Read, unsent_tracks.len());
        let end_index = unsent_tracks.len();
        let start_index = previous_index.unwrap_or(0).min(end_index);
        context.schedule_work(Timer::Confirm(slot));
        self.flushes.entry(slot).or_insert(Flush {
            flush_id,
            requested_at,
            settled_at: self.settled_at,
            unscanned_indices: (start_index..end_index).chain(0..start_index),
            prefix: None,
            unsent_tracks,
            offsets: BTreeMap::new(),
            is_partly_confirmed: false,
        })
    }

    /// Handles `ABSENCE`.
    pub fn set_absence(
        &mut self,
        context: &mut Context,
        supply: &Supply,
        relay_id: &str,
        prefix: Option<Prefix>,
    ) {
        self.absent_relays.retain(|_, (_, deadline)| context.now < *deadline);
        if let Some(prefix) = prefix {
            let prefix = self
                .absent_relays
                .get(relay_id)
                .map_or(prefix.clone(), |(other, _)| other.find_common_ancestor(&prefix));
            self.absent_relays.insert(relay_id.into(), (prefix, context.now + context.timers.retention));
        } else if self.absent_relays.remove(relay_id).is_some() {
            // It adds its interest, and then fetches what it has missed.
            self.delay_by_round_trips(context, 2);
            for (slot, flush) in std::mem::take(&mut self.flushes) {
                self.start_flush(context, supply, slot, flush.flush_id, flush.requested_at);
            }
        }
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.flushes.remove(&slot);
        self.throttles.remove(&slot);
    }

    /// Handles [`Timer::Confirm`]. A relay that `is_standalone` has no neighbour whose interest could be in flight.
    pub fn advance(&mut self, node: &mut Node, forwarder: &mut Forwarder, slot: Slot, is_standalone: bool) {
        self.advance_flush(node, forwarder, slot, is_standalone);
        self.start_requested_flush(&mut node.context, forwarder, slot);
    }

    fn advance_flush(&mut self, node: &mut Node, forwarder: &mut Forwarder, slot: Slot, is_standalone: bool) {
        let Some(flush) = self.flushes.get_mut(&slot) else { return };
        if !flush.scan_tracks(&mut node.context, forwarder, slot) {
            return node.context.schedule_work(Timer::Confirm(slot));
        }
        let now = node.now();
        let is_settled = is_standalone || flush.prefix.is_none() || now >= flush.settled_at;
        if is_settled
            && node.context.has_outbox_capacity(slot)
            && flush.check_cursors(node, forwarder, slot)
            && flush.check_offsets(node, forwarder)
        {
            let mut absent_relays = self.absent_relays.values().filter(|(_, deadline)| now < *deadline);
            let is_complete = now >= flush.requested_at + node.timers().retention
                || flush
                    .prefix
                    .as_ref()
                    .is_none_or(|prefix| absent_relays.all(|(other, _)| !other.overlaps(prefix)));
            if is_complete || !std::mem::replace(&mut flush.is_partly_confirmed, true) {
                node.context
                    .send_message(slot, SessionMessage::Confirm { flush_id: flush.flush_id, is_complete });
            }
            if is_complete {
                node.context.statistics.increment(Counter::FlushesConfirmed);
                self.flushes.remove(&slot);
                return;
            }
        }
        node.context.start_timer(
            Timer::Confirm(slot),
            if node.context.budget.has_capacity() { CHECK_INTERVAL } else { Duration::ZERO },
        );
    }
}

impl Flush {
    /// Extends `prefix` and backfills tracks until the work budget is spent. Returns whether all are scanned.
    fn scan_tracks(&mut self, context: &mut Context, forwarder: &mut Forwarder, publisher: Slot) -> bool {
        while context.budget.has_capacity() {
            let Some(index) = self.unscanned_indices.next() else { return true };
            context.budget.spend(Work::Visit, 1);
            let (supply, (id, _)) = (forwarder.get_supply(), self.unsent_tracks[index]);
            // A track that was withdrawn after the `FLUSH` counts toward `prefix` for as long as it is cached.
            let Some(path) = supply.store.get(id).map(|track| &track.path) else { continue };
            if self.prefix.as_ref().is_none_or(|prefix| !prefix.contains(path)) {
                self.prefix = Some(path.find_common_ancestor(self.prefix.as_ref().unwrap_or(path)));
            }
            forwarder.backfill_track(context, publisher, id);
        }
        false
    }

    /// Returns whether the flush waits for `session`. No subscriber can block a publisher for long.
    fn awaits_session(&self, context: &Context, session: &Session) -> bool {
        session.has_relay_peer() || context.now < self.requested_at + context.timers.unusable_timeout
    }

    /// Returns whether every record is cached, and sent to each peer that wants it.
    fn check_cursors(&mut self, node: &mut Node, forwarder: &Forwarder, publisher: Slot) -> bool {
        let (supply, fan_out) = (forwarder.get_supply(), forwarder.get_fan_out());
        while let Some(&(id, end)) = self.unsent_tracks.last() {
            if !node.context.budget.has_capacity() || supply.fan_in[publisher].is_fetching(id) {
                return false;
            }
            node.context.budget.spend(Work::Visit, 1);
            let classes = supply.upstreams.iter_classes().filter(|class| {
                class.has_records()
                    && supply.fan_in[publisher].get_track(id).is_some()
                    && class.includes(supply.store[id].share)
            });
            let scopes = classes
                .flat_map(|class| [Scope::new(supply.local_origin, class), Scope::ANY.with_class(class)]);
            let slots = scopes.flat_map(|scope| fan_out.iter_covering_slots(scope, &supply.store[id].path));
            for session in slots.filter_map(|slot| node.sessions.get(slot)) {
                if self.awaits_session(&node.context, session)
                    && !fan_out[session.id.into()].has_sent(id, end)
                    && !fan_out[session.id.into()]
                        .is_denied(supply.local_origin.into(), &supply.store[id].path)
                {
                    return false;
                }
                self.offsets.insert(session.id, None);
            }
            self.unsent_tracks.pop();
        }
        true
    }

    /// Returns whether those peers have read what they were sent.
    fn check_offsets(&mut self, node: &mut Node, forwarder: &Forwarder) -> bool {
        let mut offsets = std::mem::take(&mut self.offsets);
        offsets.retain(|id, offset| {
            let Some(slot) = node.find_slot(*id) else { return false };
            let session = &node.sessions[slot];
            if offset.is_none() {
                *offset = Some(
                    session.detector.count_sent_bytes()
                        + forwarder.get_fan_out()[slot].count_buffered_bytes() as u64,
                );
                node.context.try_send_message(slot, SessionMessage::Ping);
            }
            self.awaits_session(&node.context, session)
                && Some(session.detector.count_acknowledged_bytes()) < *offset
        });
        self.offsets = offsets;
        self.offsets.is_empty()
    }
}
