//! Which shares leave an upstream session that lags (R9).

use std::collections::BTreeMap;
use std::time::Duration;

use super::capacities::Request;
use super::sample::Measurement;
use crate::budget::Work;
use crate::context::Context;
use crate::relay::supply::Supply;
use crate::requester::{InboundTrack, Requester};
use crate::scope::Share;
use crate::slot::Slot;
use crate::wire::RouteState;
use crate::{OriginId, SessionId};

/// Bounds the work for one sample. Of more tracks, evenly spaced ones stand for the others.
const MAX_VISITED_TRACKS: usize = 2048;
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// The traffic of the origins that lag on one session. Rates are in bytes per second.
#[derive(Debug)]
pub(super) struct Load {
    pub capacity: i64,
    /// The rate at which the requested tracks of each share are published.
    demands: BTreeMap<OriginId, [i64; Share::COUNT]>,
    pub lag: Duration,
}

/// The shares of each origin that go to each other session.
pub(super) type Moves = BTreeMap<(OriginId, SessionId), Vec<Share>>;

/// Returns evenly spaced tracks of `requester`, and how many tracks each stands for.
pub(super) fn iter_sampled_tracks(requester: &Requester) -> (impl Iterator<Item = &InboundTrack>, usize) {
    let stride = requester.count_tracks().div_ceil(MAX_VISITED_TRACKS) | 1;
    (requester.iter_tracks().step_by(stride), stride)
}

impl Load {
    pub fn measure(context: &mut Context, supply: &Supply, slot: Slot, measurement: &Measurement) -> Self {
        let (requester, mut demands) = (&supply.fan_in[slot], BTreeMap::<_, [i64; Share::COUNT]>::new());
        let (tracks, stride) = iter_sampled_tracks(requester);
        for inbound in tracks {
            context.budget.spend(Work::Visit, 1);
            let track = &supply.store[inbound.id];
            // A route whose interest has left stays active until the marker, which waits behind the queue.
            let mut routes = inbound.routes.iter_active().filter(|&(scope, state)| {
                state == RouteState::Live
                    && scope.has_records()
                    && supply.upstreams.get_slot(scope) == Some(slot)
                    && supply.demand.get(scope).find_outermost(&track.path).is_some()
            });
            let origin = routes.find_map(|(scope, _)| scope.get_origin());
            // A rate is reported only with records, so that of an idle track is stale.
            let is_idle = track.is_ended
                || track
                    .log
                    .get_last_write()
                    .is_none_or(|time| context.now > time + measurement.lag + IDLE_TIMEOUT);
            if let Some(origin) = origin.filter(|origin| !is_idle && measurement.origins.contains(origin)) {
                // A rate that is measured behind the bottleneck is too low.
                let rate =
                    track.rate.to_bytes_per_second() * if track.is_rate_reported() { 4 } else { 5 } / 4;
                demands.entry(origin).or_default()[track.share.index()] += rate * stride as i64;
            }
        }
        Self { capacity: measurement.capacity, demands, lag: measurement.lag }
    }

    /// Returns the capacity that the demand leaves, which is negative if it exceeds that.
    pub fn get_spare_rate(&self) -> i64 {
        self.capacity - self.demands.values().flatten().sum::<i64>()
    }

    /// Returns whether the spare rate is too low to drain the queue: below 8% for each second of lag, from 4% to 16%.
    pub fn is_full(&self) -> bool {
        self.get_spare_ratio() < (0.08 * self.lag.as_secs_f64()).clamp(0.04, 0.16)
    }

    pub fn get_spare_ratio(&self) -> f64 {
        self.get_spare_rate() as f64 / self.capacity as f64
    }

    /// Lists the origins, with the highest demand first.
    pub fn list_origins(&self) -> Vec<OriginId> {
        let mut origins = Vec::from_iter(self.demands.keys().copied());
        origins.sort_by_cached_key(|origin| -self.demands[origin].iter().sum::<i64>());
        origins
    }

    /// Removes demand until the rest is `utilisation` times the capacity. `reserve_rate` finds another session.
    ///
    /// Every relay goes through origins and shares in the same order, so those behind one bottleneck free it of the same tracks.
    pub fn plan_moves(
        &mut self,
        utilisation: f64,
        mut reserve_rate: impl FnMut(Request) -> Option<SessionId>,
    ) -> Moves {
        let drain_rate = (self.capacity as f64 * (1.0 - utilisation)) as i64;
        let (mut excess, lag) = (drain_rate - self.get_spare_rate(), self.lag);
        let mut find_target = |origin, rate, excess| {
            reserve_rate(Request { origin, rate, lag, spare_rate: drain_rate - excess })
        };
        let (tolerance, mut moves) = (self.capacity / 20, Moves::new());
        // A split multiplies an origin's prefixes, so it must keep a useful part.
        self.demands.retain(|origin, rates| {
            let rate = rates.iter().sum();
            let fits = excess > tolerance && rate <= excess + (excess / 4).max(2 * tolerance);
            let Some(target) = fits.then(|| find_target(*origin, rate, excess)).flatten() else {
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
                let Some(target) = fits.then(|| find_target(origin, rate, excess)).flatten() else {
                    return true;
                };
                let rates = self.demands.get_mut(&origin).expect("`shares` lists `demands`");
                // New tracks in the other shares must not add to the load.
                let list_idle_shares =
                    || Share::iter_all().filter(|share| rates[share.index()] == 0).collect();
                let is_first = moves.keys().all(|key| key.0 != origin);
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
