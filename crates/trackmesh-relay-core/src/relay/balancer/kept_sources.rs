//! Which sources an overloaded upstream can still carry. If the clients of all sources were told, all would move, and
//! overload their fallback instead (L8).

use std::collections::BTreeMap;
use std::time::Duration;

use super::history::MigrationReason;
use super::load::Load;
use super::sample::SAMPLE_DURATION;
use crate::budget::Work;
use crate::context::Context;
use crate::local_health::compute_kept_ratio;
use crate::relay::role::Relay;
use crate::slot::Slot;
use crate::wire::RouteState;
use crate::{SessionId, Timestamp};

/// All sources are reported once an excess has lasted this long, because the first may have no client with a fallback.
const MAX_DEFERRAL: Duration = Duration::from_millis(2500);
/// A path that carries a smaller part of its demand keeps no source, because its queue would take too long to drain.
const MIN_KEPT_RATIO: f64 = 0.25;

/// For each upstream session: the lowest source id for which no `OVERLOAD` is sent or forwarded, and until when.
#[derive(Debug, Default)]
pub(super) struct KeptSources(BTreeMap<Slot, (u64, Timestamp)>);

impl KeptSources {
    pub fn contains(&self, now: Timestamp, slot: Slot, source_id: u64) -> bool {
        self.0
            .get(&slot)
            .is_some_and(|(min_source_id, expires_at)| source_id >= *min_source_id && now < *expires_at)
    }
}

impl Relay {
    /// Keeps the sources with the highest ids that fit in the capacity of `load`, so that all relays behind one
    /// bottleneck keep the same ones.
    pub(super) fn select_kept_sources(
        &mut self,
        context: &mut Context,
        session: SessionId,
        load: &Load,
        condition: MigrationReason,
    ) {
        let (inbound_state, kept_sources) =
            (self.forwarder.get_inbound_state(), &mut self.balancer.kept_sources.0);
        kept_sources.retain(|slot, (_, expires_at)| *slot != session.into() && context.now < *expires_at);
        let mut rates = BTreeMap::<u64, f64>::new();
        for (inbound, stride) in inbound_state.fan_in[session.into()].iter_sampled_tracks() {
            context.budget.spend(Work::Visit, 1);
            if inbound.routes.iter_active().any(|(scope, state)| {
                scope.has_records()
                    && state == RouteState::Live
                    && scope.get_origin().is_some_and(|origin| load.has_origin(origin))
            }) {
                let track = &inbound_state.store[inbound.id];
                *rates.entry(track.metadata.source.id).or_default() +=
                    track.rate.to_bytes_per_second() as f64 * stride as f64;
            }
        }
        // Unlike that of `load`, it excludes the backlog of publishers that have left.
        let demand: f64 = rates.values().sum();
        let carried_ratio = load.capacity as f64 / demand;
        let kept_ratio = compute_kept_ratio(carried_ratio);
        if kept_ratio < MIN_KEPT_RATIO || carried_ratio < 1.0 && condition.duration >= MAX_DEFERRAL {
            return;
        }
        let mut excess_rate = demand * (1.0 - kept_ratio);
        // The first source is always reported, because the session is full.
        excess_rate -= rates.pop_first().map_or(0.0, |(_, rate)| rate);
        for (source_id, rate) in rates {
            if excess_rate < (rate / 2.0).min(load.capacity as f64 / 20.0) {
                kept_sources.insert(session.into(), (source_id, context.now + 4 * SAMPLE_DURATION));
                return;
            }
            excess_rate -= rate;
        }
    }
}
