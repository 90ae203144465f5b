//! Which shares leave an upstream session that lags (R9).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::capacities::Request;
use super::sample::Measurement;
use crate::budget::Work;
use crate::context::Context;
use crate::relay::inbound_state::InboundState;
use crate::requester::{InboundTrack, Requester};
use crate::scope::Share;
use crate::slot::Slot;
use crate::store::{Track, TrackId};
use crate::wire::RouteState;
use crate::{OriginId, Scope, SessionId, Timestamp};

/// The part of a full path's capacity that stays in use. The rest drains its queue.
pub(super) const TARGET_UTILISATION: f64 = 0.85;
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// The traffic of the origins that lag on one session. Rates are in bytes per second.
#[derive(Debug, Default)]
pub(super) struct Load {
    pub capacity: i64,
    /// The rate at which the requested tracks of each share are published.
    demands: BTreeMap<OriginId, [i64; Share::COUNT]>,
    /// The origins of which the session has only some shares.
    split_origins: BTreeSet<OriginId>,
    pub lag: Duration,
}

/// The shares of each origin that go to each other session.
pub(super) type Moves = BTreeMap<(OriginId, SessionId), Vec<Share>>;

/// Returns the origin in `measurement` from which the session in `slot` is to bring records of track `id`.
///
/// It follows the requested interest, because markers and announcements wait behind the queue.
pub(super) fn find_sending_origin(
    now: Timestamp,
    inbound_state: &InboundState,
    slot: Slot,
    id: TrackId,
    measurement: &Measurement,
) -> Option<OriginId> {
    let (requester, track) = (&inbound_state.fan_in[slot], &inbound_state.store[id]);
    let inbound = requester.get_track(id);
    // A rate is reported only with records, so that of an idle track is stale.
    let is_idle = track.is_ended
        || track.log.get_last_write().is_some_and(|time| now > time + measurement.lag + IDLE_TIMEOUT);
    if is_idle && !inbound.is_some_and(|inbound| has_backlog(requester, inbound, track)) {
        return None;
    }
    let is_requested = |scope| {
        inbound_state.upstreams.get_slot(scope) == Some(slot)
            && inbound.and_then(|inbound| inbound.routes.get(scope)) != Some(RouteState::Held)
            && inbound_state.demand.get(scope).find_outermost(&track.path).is_some()
    };
    track.origins.iter().copied().filter(|origin| measurement.origins.contains(origin)).find(|origin| {
        let mut classes = inbound_state.upstreams.iter_classes();
        classes.any(|class| {
            class.has_records() && class.includes(track.share) && is_requested(Scope::new(*origin, class))
        })
    })
}

/// Returns whether `requester` awaits records of `track` that are known to exist.
pub(super) fn has_backlog(requester: &Requester, inbound: &InboundTrack, track: &Track) -> bool {
    inbound.routes.has_live_stream() && inbound.next_seq < track.known_end
        || requester.is_fetching(inbound.id)
}

/// Returns the part of `capacity` that is needed to drain a queue: 8% for each second of `lag`, from 4% to 16%.
pub(super) fn compute_drain_rate(capacity: i64, lag: Duration) -> i64 {
    (capacity as f64 * (0.08 * lag.as_secs_f64()).clamp(0.04, 0.16)) as i64
}

impl Load {
    /// Measures the demand on the session in `slot`. That in `source_slot` has the tracks that have just moved to it.
    pub fn measure(
        context: &mut Context,
        inbound_state: &InboundState,
        slot: Slot,
        source_slot: Option<Slot>,
        measurement: &Measurement,
    ) -> Self {
        let mut demands = BTreeMap::<_, [i64; Share::COUNT]>::new();
        for listing_slot in [slot].into_iter().chain(source_slot) {
            let tracks = inbound_state.fan_in[listing_slot].iter_sampled_tracks();
            let ids = tracks.map(|(inbound, stride)| (inbound.id, stride));
            for (id, stride) in ids
                .filter(|(id, _)| listing_slot == slot || inbound_state.fan_in[slot].get_track(*id).is_none())
            {
                context.budget.spend(Work::Visit, 1);
                if let Some(origin) = find_sending_origin(context.now, inbound_state, slot, id, measurement) {
                    let track = &inbound_state.store[id];
                    // A rate that is measured behind the bottleneck is too low.
                    let rate =
                        track.rate.to_bytes_per_second() * if track.is_rate_reported() { 4 } else { 5 } / 4;
                    demands.entry(origin).or_default()[track.share.index()] += rate * stride as i64;
                }
            }
        }
        let is_split = |origin: &OriginId| {
            inbound_state
                .upstreams
                .iter_classes()
                .any(|class| inbound_state.demand.is_split(Scope::new(*origin, class)))
        };
        let split_origins = demands.keys().copied().filter(is_split).collect();
        Self { capacity: measurement.capacity, demands, split_origins, lag: measurement.lag }
    }

    pub fn is_empty(&self) -> bool {
        self.demands.is_empty()
    }

    pub fn has_origin(&self, origin: OriginId) -> bool {
        self.demands.contains_key(&origin)
    }

    /// Returns the capacity that the demand leaves, which is negative if it exceeds that.
    pub fn get_spare_rate(&self) -> i64 {
        self.capacity - self.demands.values().flatten().sum::<i64>()
    }

    /// Returns whether the spare rate is too low to drain the queue. Before the first record, `capacity` is 1 and the
    /// demand is unknown, because `RATE` comes only with records.
    pub fn is_full(&self) -> bool {
        self.capacity <= 1 || self.get_spare_rate() < compute_drain_rate(self.capacity, self.lag)
    }

    /// Returns whether the demand is above [`TARGET_UTILISATION`].
    pub fn exceeds_target(&self) -> bool {
        (self.get_spare_rate() as f64) < self.capacity as f64 * (1.0 - TARGET_UTILISATION)
    }

    /// Lists the origins, with the highest demand first.
    pub fn list_origins(&self) -> Vec<OriginId> {
        let mut origins = Vec::from_iter(self.demands.keys().copied());
        origins.sort_by_cached_key(|origin| -self.demands[origin].iter().sum::<i64>());
        origins
    }

    /// Removes demand until the rest is `utilisation` times the capacity, and is not full. `reserve_rate` finds another session.
    ///
    /// Every relay goes through origins and shares in the same order, so those behind one bottleneck free it of the same tracks.
    pub fn plan_moves(
        &mut self,
        utilisation: f64,
        mut reserve_rate: impl FnMut(Request) -> Option<SessionId>,
    ) -> Moves {
        let (tolerance, min_drain_rate) = (self.capacity / 20, compute_drain_rate(self.capacity, self.lag));
        let drain_rate =
            ((self.capacity as f64 * (1.0 - utilisation)) as i64).max(min_drain_rate + tolerance);
        let mut excess = drain_rate - self.get_spare_rate();
        let mut find_target = |origin, rate, excess, is_overshoot: bool| {
            let excess_ratio = is_overshoot.then(|| excess as f64 / rate as f64);
            reserve_rate(Request {
                origin,
                rate,
                spare_rate: drain_rate - excess - min_drain_rate,
                excess_ratio,
            })
        };
        let mut moves = Moves::new();
        let max_overshoot = if self.demands.len() > 1 { self.capacity / 2 } else { 2 * tolerance };
        // A split multiplies an origin's prefixes, so it must keep a useful part.
        self.demands.retain(|origin, rates| {
            let rate = rates.iter().sum();
            let fits = utilisation == 0.0
                || (excess > tolerance && rate <= excess + (excess / 4).max(max_overshoot));
            let Some(target) = fits.then(|| find_target(*origin, rate, excess, false)).flatten() else {
                return true;
            };
            excess -= rate;
            moves.insert((*origin, target), Share::iter_all().collect());
            false
        });
        let mut shares = Vec::from_iter(self.demands.iter().flat_map(|(origin, rates)| {
            Share::iter_all().map(|share| (rates[share.index()], *origin, share)).filter(|entry| entry.0 > 0)
        }));
        for may_overshoot in [false, true] {
            shares.retain(|&(rate, origin, share)| {
                let fits = excess > tolerance && (may_overshoot || rate <= excess + tolerance);
                let Some(target) = fits.then(|| find_target(origin, rate, excess, may_overshoot)).flatten()
                else {
                    return true;
                };
                let rates = self.demands.get_mut(&origin).expect("`shares` lists `demands`");
                // New tracks in the other shares must not add to the load. After the first move, those may be elsewhere.
                let list_idle_shares =
                    || Share::iter_all().filter(|share| rates[share.index()] == 0).collect();
                let is_first =
                    !self.split_origins.contains(&origin) && moves.keys().all(|key| key.0 != origin);
                let idle_shares = if is_first { list_idle_shares() } else { Vec::new() };
                moves.entry((origin, target)).or_insert(idle_shares).push(share);
                excess -= std::mem::take(&mut rates[share.index()]);
                false
            });
            shares.sort_unstable();
        }
        moves
    }
}
