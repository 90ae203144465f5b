//! Which live streams a relay pauses, because another session supplies their records first (D15).
//!
//! A pause is a lease that only new records renew. Whatever stops the other supplier, including a cycle of
//! pauses, therefore also ends the pause.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use crate::context::Context;
use crate::local_health::MIN_OVERLOAD_LAG;
use crate::relay::inbound_state::InboundState;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::{Track, TrackId};
use crate::wire::{Chunk, Pause, RouteState, SessionMessage};
use crate::{OriginId, Scope, Seq, Timestamp};

/// A lease is renewed this often within its duration, which is `unusable_timeout`.
const RENEWALS_PER_LEASE: u32 = 3;
/// After this long, a stream runs again, in case its path has recovered and no probe has shown it.
const MAX_DURATION: Duration = Duration::from_secs(120);
/// The same while the other supplier lags too. It is below half of the default `max_lag`.
const MAX_DURATION_WITH_LAG: Duration = Duration::from_secs(4);
/// A stream without lag is paused after duplicates for this long. Until then it hides a publisher's move from viewers, and
/// only renewed reports keep a second origin for longer (L8).
const MAX_DUPLICATE_PERIOD: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(in crate::relay) struct Pauses {
    streams: BTreeMap<(TrackId, Slot), PausedStream>,
    /// For each stream without lag: the period of its latest run of duplicates, and the `seq` after that run.
    duplicate_periods: BTreeMap<(TrackId, Slot), (Range<Timestamp>, Seq)>,
    /// For each source id that has had two origins for [`MAX_DUPLICATE_PERIOD`]: until when its new tracks are paused at once.
    lasting_sources: BTreeMap<u64, Timestamp>,
    /// The streams that run again to test their path. Their lag needs time to grow, so `lasting_sources` does not apply.
    trials: BTreeSet<(TrackId, Slot)>,
    /// For each running stream: the `seq` of the latest `PAUSE` that moved it, and from when that may be repeated.
    skips: BTreeMap<(TrackId, Slot), (Seq, Timestamp)>,
    /// The scopes and source ids that have been returned for a report since `reports_started_at`.
    reported_sources: BTreeSet<(Scope, u64)>,
    reports_started_at: Timestamp,
}

#[derive(Debug)]
struct PausedStream {
    started_at: Timestamp,
    /// The time and the `seq` of the latest `PAUSE`.
    renewed_at: Timestamp,
    seq: Seq,
    /// Until this time every chunk renews the lease, because the track was idle and each may be the last of its frame.
    burst_end: Timestamp,
    /// Whether it lagged when it was paused, and no probe has passed since. Only then is its path reported as overloaded.
    has_lag: bool,
}

impl PausedStream {
    /// Returns whether the stream is still paused, given its `next_seq`. A lease does not expire while the track is idle.
    fn is_active(&self, context: &Context, next_seq: Seq) -> bool {
        context.now < self.renewed_at + context.timers.unusable_timeout || next_seq <= self.seq
    }
}

impl Pauses {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    /// Follows a live chunk of track `id` that had no new record, and arrived with `lag` on the session in `slot`.
    #[cold]
    pub fn handle_duplicate(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        id: TrackId,
        slot: Slot,
        lag: u8,
    ) {
        if !inbound_state.fan_in.is_publisher(slot) {
            self.handle_redundant_stream(context, inbound_state, id, slot, lag);
        } else if lag == 0 && get_next_seq(inbound_state, id, slot) == inbound_state.store[id].head_seq {
            // A publisher is never paused. While it keeps up, a neighbour's stream is redundant even if it arrives first.
            for (slot, _) in inbound_state
                .fan_in
                .iter_suppliers(id)
                .filter(|(slot, _)| !inbound_state.fan_in.is_publisher(*slot))
            {
                self.handle_redundant_stream(context, inbound_state, id, slot, 0);
            }
        }
    }

    fn handle_redundant_stream(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        id: TrackId,
        slot: Slot,
        lag: u8,
    ) {
        let (now, lease) = (context.now, context.timers.unusable_timeout);
        let has_lag = Chunk::decode_delay(lag) >= MIN_OVERLOAD_LAG;
        let source_id = inbound_state.store[id].metadata.source.id;
        let is_lasting = self.lasting_sources.get(&source_id).is_some_and(|deadline| now < *deadline)
            && !self.trials.contains(&(id, slot));
        if (has_lag
            || is_lasting
            || self.extend_duplicate_period(context, inbound_state, id, slot) >= MAX_DUPLICATE_PERIOD)
            && context.local_health.is_healthy_since(now.saturating_sub(lease))
            && !self.is_paused(context, inbound_state, id, slot)
            && has_other_supplier(inbound_state, id, slot)
            && let Some(seq) = find_first_missing(inbound_state, id, slot)
        {
            send_pause(context, slot, &inbound_state.store[id], seq, lease);
            self.streams.insert(
                (id, slot),
                PausedStream {
                    started_at: now,
                    renewed_at: now,
                    seq,
                    burst_end: now + lease / RENEWALS_PER_LEASE,
                    has_lag,
                },
            );
            self.trials.remove(&(id, slot));
            context.statistics.increment(Counter::StreamsPaused);
        }
        self.skip_cached_records(context, inbound_state, id);
    }

    /// Returns for how long a stream has had duplicates, at intervals shorter than a lease. Time in which the track is idle does
    /// not count towards an interval.
    fn extend_duplicate_period(
        &mut self,
        context: &Context,
        inbound_state: &InboundState,
        id: TrackId,
        slot: Slot,
    ) -> Duration {
        let (now, lease) = (context.now, context.timers.unusable_timeout);
        let next_seq = get_next_seq(inbound_state, id, slot);
        let (period, end_seq) = self.duplicate_periods.entry((id, slot)).or_insert((now..now, next_seq));
        let next_record = inbound_state.store[id].log.get(std::mem::replace(end_seq, next_seq));
        let idle_end = next_record.map_or(period.end, |record| period.end.max(record.get_arrival()));
        *period = if now < idle_end + lease { period.start..now } else { now..now };
        now.duration_since(period.start)
    }

    fn is_paused(&self, context: &Context, inbound_state: &InboundState, id: TrackId, slot: Slot) -> bool {
        let stream = self.streams.get(&(id, slot));
        stream.is_some_and(|stream| stream.is_active(context, get_next_seq(inbound_state, id, slot)))
    }

    /// Moves each running stream of track `id` past the cached records, if its next one arrived [`MIN_OVERLOAD_LAG`] ago.
    /// An origin to which the publisher returns would otherwise send what the other origin has supplied meanwhile.
    #[cold]
    pub fn skip_cached_records(&mut self, context: &mut Context, inbound_state: &InboundState, id: TrackId) {
        let track = &inbound_state.store[id];
        for (slot, inbound) in inbound_state.fan_in.iter_suppliers(id) {
            if track
                .log
                .get(inbound.next_seq)
                .is_some_and(|record| context.now >= record.get_arrival() + MIN_OVERLOAD_LAG)
                && !inbound_state.fan_in.is_publisher(slot)
                && !self.is_paused(context, inbound_state, id, slot)
                && let Some(seq) = find_first_missing(inbound_state, id, slot)
                && self
                    .skips
                    .get(&(id, slot))
                    .is_none_or(|&(sent_seq, retry_at)| sent_seq != seq || context.now >= retry_at)
            {
                send_pause(context, slot, track, seq, Duration::ZERO);
                let retry_at = context.now + context.timers.unusable_timeout / RENEWALS_PER_LEASE;
                self.skips.insert((id, slot), (seq, retry_at));
            }
        }
    }

    /// Renews or ends the pauses of track `id`, which has new records or routes. Returns the scopes that are due to be
    /// reported as overloaded (L8), because a paused stream has no chunks that would show it.
    pub fn update_track(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        id: TrackId,
    ) -> Vec<Scope> {
        let (now, lease, track) = (context.now, context.timers.unusable_timeout, &inbound_state.store[id]);
        let is_lagging = Chunk::decode_delay(track.queue_delay) >= MIN_OVERLOAD_LAG;
        let max_duration = if is_lagging { MAX_DURATION_WITH_LAG } else { MAX_DURATION };
        let mut scopes = Vec::new();
        let update_stream = |&(_, slot): &(TrackId, Slot), stream: &mut PausedStream| {
            let Some(seq) = find_first_missing(inbound_state, id, slot)
                .filter(|_| stream.is_active(context, get_next_seq(inbound_state, id, slot)))
            else {
                return true;
            };
            let has_expired =
                if stream.has_lag { now >= stream.started_at + max_duration } else { is_lagging };
            if has_expired || !has_other_supplier(inbound_state, id, slot) {
                if has_expired && stream.has_lag {
                    self.trials.insert((id, slot));
                }
                send_pause(context, slot, track, seq, Duration::ZERO);
                return true;
            }
            if seq > stream.seq
                && (now >= stream.renewed_at + lease / RENEWALS_PER_LEASE || now < stream.burst_end)
            {
                if now >= stream.renewed_at + lease / 2 {
                    stream.burst_end = now + lease / RENEWALS_PER_LEASE;
                }
                (stream.renewed_at, stream.seq) = (now, seq);
                send_pause(context, slot, track, seq, lease);
                if now >= stream.started_at + MAX_DUPLICATE_PERIOD {
                    self.lasting_sources.insert(track.metadata.source.id, now + MAX_DUPLICATE_PERIOD);
                }
                // A publisher that moves feeds both origins for a shorter time.
                if stream.has_lag && now > stream.started_at + lease {
                    let routes = inbound_state
                        .fan_in
                        .get_supplier(id, slot)
                        .into_iter()
                        .flat_map(|inbound| inbound.routes.iter_active());
                    scopes.extend(routes.filter_map(|(scope, state)| {
                        // The edit that stops a former upstream may wait behind this relay's own records.
                        (scope.has_records()
                            && state == RouteState::Live
                            && inbound_state.upstreams.get_slot(scope) == Some(slot))
                        .then_some(scope)
                    }));
                }
            }
            false
        };
        self.streams.extract_if((id, Slot(0))..=(id, Slot(u32::MAX)), update_stream).for_each(drop);
        if now >= self.reports_started_at + lease / RENEWALS_PER_LEASE {
            (self.reports_started_at, self.reported_sources) = (now, BTreeSet::new());
            self.lasting_sources.retain(|_, deadline| now < *deadline);
        }
        scopes.retain(|scope| self.reported_sources.insert((*scope, track.metadata.source.id)));
        scopes
    }

    /// Ends the reports of the streams from `origin` on the session in `slot`. They stay paused while they are redundant.
    pub fn stop_reports(&mut self, inbound_state: &InboundState, slot: Slot, origin: OriginId) {
        for ((id, _), stream) in self.streams.iter_mut().filter(|((_, stream_slot), _)| *stream_slot == slot)
        {
            stream.has_lag &= !inbound_state.fan_in.get_supplier(*id, slot).is_some_and(|inbound| {
                inbound.routes.iter_active().any(|(scope, _)| scope.get_origin() == Some(origin))
            });
        }
    }

    /// Follows the removal of the last route of track `id` on the session in `slot`.
    pub fn remove_stream(&mut self, id: TrackId, slot: Slot) {
        self.streams.remove(&(id, slot));
        self.skips.remove(&(id, slot));
        self.trials.remove(&(id, slot));
        self.duplicate_periods.remove(&(id, slot));
    }
}

fn send_pause(context: &mut Context, slot: Slot, track: &Track, seq: Seq, duration: Duration) {
    let pause = Pause { path: track.path.clone(), epoch: track.epoch, seq, duration };
    context.try_send_message(slot, SessionMessage::Pause(pause));
}

/// Returns the next `seq` in the live stream on the session in `slot`, or [`Seq::MAX`] if that has no route of track `id`.
fn get_next_seq(inbound_state: &InboundState, id: TrackId, slot: Slot) -> Seq {
    inbound_state.fan_in.get_supplier(id, slot).map_or(Seq::MAX, |inbound| inbound.next_seq)
}

/// Returns the first record that is still to come in the live stream on the session in `slot`, and is not cached.
fn find_first_missing(inbound_state: &InboundState, id: TrackId, slot: Slot) -> Option<Seq> {
    let inbound =
        inbound_state.fan_in.get_supplier(id, slot).filter(|inbound| inbound.routes.has_live_stream())?;
    Some(inbound_state.store[id].log.find_next_missing(inbound.next_seq))
}

/// Returns whether a publisher or an upstream other than the one in `slot` has a live route of track `id`.
/// The backlog of a previous origin counts too, while it is ahead and has not reached the last known record.
fn has_other_supplier(inbound_state: &InboundState, id: TrackId, slot: Slot) -> bool {
    let track = &inbound_state.store[id];
    let sends_backlog = |slot| {
        track.head_seq < track.known_end
            && inbound_state
                .fan_in
                .get_supplier(id, slot)
                .is_some_and(|inbound| inbound.next_seq == track.head_seq)
    };
    let classes = inbound_state.upstreams.iter_classes().filter(|class| class.has_records());
    classes.flat_map(|class| inbound_state.iter_selected_routes(id, class)).any(|route| {
        route.slot != slot
            && (route.state == RouteState::Live
                || route.state.has_live_records() && sends_backlog(route.slot))
    })
}
