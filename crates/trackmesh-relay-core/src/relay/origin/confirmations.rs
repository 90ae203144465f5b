//! Answering a publisher's `FLUSH` once its records are here, and the mesh knows of them (D9).

use super::outage_tracker::report_isolation;
use crate::Epoch;
use crate::Scope;
use crate::Seq;
use crate::SessionId;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::session::Session;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::wire::SessionMessage;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// A session starts one flush in this time plus [`FLUSH_INTERVAL_PER_TRACK`] for each of its tracks.
const MIN_FLUSH_INTERVAL: Duration = Duration::from_millis(10);
/// A flush visits every track of its session.
const FLUSH_INTERVAL_PER_TRACK: Duration = Duration::from_micros(10);
/// Replaces [`MIN_FLUSH_INTERVAL`] while a flush of the session is in progress.
const CONCURRENT_FLUSH_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the memory of a session. It suffices for a neighbour that lags by the default retention.
const MAX_CONCURRENT_FLUSHES: usize = 20;

#[derive(Debug, Default)]
pub(in crate::relay) struct Confirmations {
    queues: BTreeMap<Slot, FlushQueue>,
    /// Until this time, interest or fetches that a recent change has caused may be in flight.
    settled_at: Timestamp,
}

/// The flushes of one session.
#[derive(Debug, Default)]
struct FlushQueue {
    /// Oldest first. A later request never restarts one.
    flushes: VecDeque<Flush>,
    /// The start of the interval before the next flush.
    interval_start: Option<Timestamp>,
    /// The `flush_id` and the arrival of the latest `FLUSH` that has not started. It includes the earlier ones.
    request: Option<(u64, Timestamp)>,
    /// [`Confirmations::settled_at`] at the arrival of `request`.
    settled_at: Timestamp,
}

#[derive(Debug)]
struct Flush {
    flush_id: u64,
    requested_at: Timestamp,
    /// When interest in its tracks has had time to arrive, or `None` if it has no track.
    settled_at: Option<Timestamp>,
    /// How many of the `unsent_tracks` have yet to be backfilled.
    unscanned_count: usize,
    /// The tracks that some peer may still lack, each with the end of its flushed records.
    unsent_tracks: Vec<(TrackId, Epoch, Seq)>,
    /// The sessions that have been sent records, with the stream offset at which they have read all.
    offsets: BTreeMap<SessionId, Option<u64>>,
}

impl Confirmations {
    /// A working round trip through the mesh is shorter than `unusable_timeout`.
    pub fn delay_by_round_trips(&mut self, context: &Context, round_trip_count: u32) {
        self.settled_at = self
            .settled_at
            .max(context.now + context.timers.unusable_timeout.saturating_mul(round_trip_count));
    }

    pub fn handle_flush(&mut self, context: &mut Context, forwarder: &Forwarder, slot: Slot, flush_id: u64) {
        let queue = self.queues.entry(slot).or_default();
        (queue.request, queue.settled_at) = (Some((flush_id, context.now)), self.settled_at);
        queue.start_requested_flush(context, forwarder, slot);
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.queues.remove(&slot);
    }

    /// Handles [`Timer::Confirm`]. A relay that `is_standalone` has no neighbour to wait for. Nor has one whose only
    /// neighbour is a `silent_leaf`, but its publishers must reach that themselves.
    pub fn advance(
        &mut self,
        node: &mut Node,
        forwarder: &mut Forwarder,
        slot: Slot,
        is_standalone: bool,
        silent_leaf: Option<&str>,
    ) {
        let Some(queue) = self.queues.get_mut(&slot) else { return };
        let mut are_confirmed = true;
        queue.flushes.retain_mut(|flush| {
            are_confirmed &= flush.backfill_tracks(&mut node.context, forwarder, slot)
                && (is_standalone || silent_leaf.is_some() || flush.has_reached_neighbour(node))
                && flush.check_cursors(node, forwarder, slot)
                && flush.check_offsets(node)
                && node.context.has_outbox_capacity(slot);
            if are_confirmed {
                silent_leaf
                    .inspect(|relay_id| report_isolation(&mut node.context, forwarder, relay_id, slot));
                let message = SessionMessage::Confirm { flush_id: flush.flush_id, is_complete: true };
                node.context.send_message(slot, message);
                node.context.statistics.increment(Counter::FlushesConfirmed);
            }
            !are_confirmed
        });
        if !queue.flushes.is_empty() {
            match node.context.budget.has_capacity() {
                true => node.context.start_timer(Timer::Confirm(slot), CHECK_INTERVAL),
                false => node.context.schedule_work(Timer::Confirm(slot)),
            }
        }
        queue.start_requested_flush(&mut node.context, forwarder, slot);
    }
}

impl FlushQueue {
    fn start_requested_flush(&mut self, context: &mut Context, forwarder: &Forwarder, slot: Slot) {
        let request = self.request.filter(|_| self.flushes.len() < MAX_CONCURRENT_FLUSHES);
        let Some((flush_id, requested_at)) = request else { return };
        let interval = if self.flushes.is_empty() { MIN_FLUSH_INTERVAL } else { CONCURRENT_FLUSH_INTERVAL };
        if let Some(time) = self.interval_start.filter(|time| context.now < *time + interval) {
            return context.timer_table.set_if_earlier(Timer::Confirm(slot), time + interval);
        }
        let (store, requester) =
            (&forwarder.get_inbound_state().store, &forwarder.get_inbound_state().fan_in[slot]);
        let unsent_tracks = Vec::from_iter(
            requester.iter_tracks().map(|inbound| (inbound.id, store[inbound.id].epoch, inbound.next_seq)),
        );
        context.budget.spend(Work::Read, unsent_tracks.len());
        context.schedule_work(Timer::Confirm(slot));
        self.request = None;
        self.interval_start = Some(context.now + FLUSH_INTERVAL_PER_TRACK * unsent_tracks.len() as u32);
        self.flushes.push_back(Flush {
            flush_id,
            requested_at,
            settled_at: (!unsent_tracks.is_empty()).then(|| self.settled_at.max(requested_at)),
            unscanned_count: unsent_tracks.len(),
            unsent_tracks,
            offsets: BTreeMap::new(),
        });
    }
}

impl Flush {
    /// Backfills tracks until the work budget is spent. Returns whether none is left.
    fn backfill_tracks(&mut self, context: &mut Context, forwarder: &mut Forwarder, publisher: Slot) -> bool {
        while self.unscanned_count > 0 && context.budget.has_capacity() {
            self.unscanned_count -= 1;
            context.budget.spend(Work::Visit, 1);
            forwarder.backfill_track(context, publisher, self.unsent_tracks[self.unscanned_count].0);
        }
        self.unscanned_count == 0
    }

    /// Returns whether a neighbour's `ACK` shows that it has the claims, and that its interest has arrived.
    fn has_reached_neighbour(&self, node: &Node) -> bool {
        let mut links = node.sessions.iter().filter(|session| session.has_relay_peer() && session.is_usable);
        links.any(|link| Some(link.detector.get_last_round_trip()) > self.settled_at)
    }

    /// Returns whether the flush waits for `session`. No subscriber can block a publisher for long.
    fn awaits_session(&self, context: &Context, session: &Session) -> bool {
        session.has_relay_peer() || context.now < self.requested_at + context.timers.unusable_timeout
    }

    /// Returns whether every record is cached, and sent to each peer that wants it.
    fn check_cursors(&mut self, node: &mut Node, forwarder: &Forwarder, publisher: Slot) -> bool {
        let (inbound_state, fan_out) = (forwarder.get_inbound_state(), forwarder.get_fan_out());
        // A backfill over a nearly full link must not fail the flush: the publisher still has those records.
        let awaits_backfill = node.now() < self.requested_at + node.timers().retention / 4;
        while let Some(&(id, epoch, end)) = self.unsent_tracks.last() {
            if !node.context.budget.has_capacity()
                || (awaits_backfill && inbound_state.fan_in[publisher].is_fetching(id))
            {
                return false;
            }
            node.context.budget.spend(Work::Visit, 1);
            let Some(track) = inbound_state.store.get(id).filter(|track| track.epoch == epoch) else {
                self.unsent_tracks.pop();
                continue;
            };
            // A track that the publisher has released is no longer announced, but its readers continue.
            let is_released = inbound_state.fan_in[publisher].get_track(id).is_none();
            let classes = inbound_state
                .upstreams
                .iter_classes()
                .filter(|class| class.has_records() && class.includes(track.share));
            let scopes = classes.flat_map(|class| {
                [Scope::new(inbound_state.local_origin, class), Scope::ANY.with_class(class)]
            });
            let slots = scopes.flat_map(|scope| fan_out.iter_covering_slots(scope, &track.path));
            for session in slots.filter_map(|slot| node.sessions.get(slot)) {
                let responder = &fan_out[session.id.into()];
                let has_route =
                    || responder.find_cursor(id).is_some_and(|entry| responder[entry].routes.has_active());
                if self.awaits_session(&node.context, session)
                    && !responder.has_sent(id, end)
                    && (!is_released || has_route())
                    && !responder.is_withheld(&inbound_state.store, id, inbound_state.local_origin.into())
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
    fn check_offsets(&mut self, node: &mut Node) -> bool {
        let mut offsets = std::mem::take(&mut self.offsets);
        offsets.retain(|id, offset| {
            let Some(slot) = node.find_slot(*id) else { return false };
            let session = &node.sessions[slot];
            if offset.is_none() {
                *offset = Some(session.detector.count_sent_bytes());
                node.context.try_send_message(slot, SessionMessage::Ping);
            }
            self.awaits_session(&node.context, session)
                && Some(session.detector.count_acknowledged_bytes()) < *offset
        });
        self.offsets = offsets;
        self.offsets.is_empty()
    }
}
