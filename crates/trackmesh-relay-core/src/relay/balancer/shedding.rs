//! Leaving an upstream that lags for lack of CPU (R12).
//!
//! Its throughput is no capacity, because each edit lowers it, and a split multiplies the edits. So whole origins leave,
//! and the growth of the lag gives their share. Each of its readers starts at a random offset, so the sum is about that share.

use std::collections::BTreeSet;
use std::time::Duration;

use super::load::Load;
use super::migration::{LoadMigration, MAX_IDLE_ORIGINS, MAX_SEARCHED_ORIGINS};
use super::sample::Measurement;
use crate::budget::Work;
use crate::context::Context;
use crate::local_health::compute_kept_ratio;
use crate::relay::role::Relay;
use crate::scope::Share;
use crate::session::SessionTable;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::{OriginId, SessionId};

/// The lag shows the effect of a step within this time.
pub(super) const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// The relays next to a shortage get this long to end it, before those behind them and their clients react.
pub(super) const REMOTE_SHORTAGE_DELAY: Duration = Duration::from_secs(2);
/// An upstream that could keep a smaller part keeps nothing, because its queue would take too long to drain.
const MIN_KEPT_RATIO: f64 = 0.25;
/// A burst of joins makes the lag grow as fast as a stall does, and a larger step would only saturate the other path.
const MAX_STEP_RATIO: f64 = 0.5;

/// Returns the part of `load` that is to leave.
fn compute_leaving_ratio(load: &Load, measurement: &Measurement) -> f64 {
    // The demand omits the tracks whose announcements are late, and the lag stops growing once groups are skipped.
    let demand_ratio = load.capacity as f64 / (load.capacity - load.get_spare_rate()).max(1) as f64;
    let kept_ratio = compute_kept_ratio(demand_ratio.min(1.0 - measurement.lag_growth).max(0.0));
    if kept_ratio.max(demand_ratio) < MIN_KEPT_RATIO {
        1.0
    } else {
        (1.0 - kept_ratio).clamp(0.0, MAX_STEP_RATIO)
    }
}

impl Relay {
    /// Takes one step. Without any other path for an origin, it searches for one.
    pub(super) fn shed_load(
        &mut self,
        context: &mut Context,
        sessions: &SessionTable,
        migration: &LoadMigration,
        measurement: &Measurement,
    ) {
        let LoadMigration { source, ref load, affects_all_origins, .. } = *migration;
        let inbound_state = self.forwarder.get_inbound_state();
        let route_count = inbound_state.fan_in[source.into()].get_state().count_active_routes();
        let health = sessions[Slot::from(source)].peer_health;
        let is_shared = health.full_uplink_rank.is_some() || !health.is_short_of_cpu;
        let ratio = if is_shared { compute_leaving_ratio(load, measurement) } else { 1.0 };
        let ratio = context.reactions.limit_move(ratio, route_count);
        let busy_origins = load.list_origins();
        // Otherwise each origin that comes into demand would lag before it moves.
        let idle_origins = affects_all_origins.then(|| inbound_state.upstreams.list_origins_through(source));
        let idle_origins = idle_origins.into_iter().flatten().take(MAX_IDLE_ORIGINS);
        let mut has_moved = false;
        for origin in BTreeSet::from_iter(idle_origins.chain(busy_origins.iter().copied())) {
            self.balancer.leaving_count += ratio;
            let is_due = self.balancer.leaving_count >= 1.0;
            self.balancer.leaving_count = self.balancer.leaving_count.fract();
            // A link to the origin itself passes no load to another transit relay.
            let origin_session = self.neighbours.get(&origin).copied();
            if (is_due || origin_session.is_some())
                && let Some(target) = self.find_other_upstream(context, sessions, origin, source)
                && (is_due || origin_session == Some(target))
                && self.move_shares(context, origin, &Vec::from_iter(Share::iter_all()), [source, target])
            {
                context.statistics.add(Counter::LoadMoves, load.has_origin(origin).into());
                has_moved = true;
            }
        }
        if has_moved {
            context.reactions.record_move(ratio, route_count);
        }
        let slots = self.neighbours.values().map(|session| Slot::from(*session));
        if slots.clone().any(|slot| !context.reactions.is_behind(slot)) {
            for origin in busy_origins.into_iter().take(MAX_SEARCHED_ORIGINS) {
                if self.router.iter_loop_free_sessions(origin).all(|session| session == source)
                    && context.reactions.try_spend(source.into(), self.neighbours.len())
                {
                    self.search_paths(context, origin, migration);
                }
            }
        }
    }

    /// Returns the cheapest path from `origin` that is not behind the shortage of `source`, or one that is as near.
    pub(super) fn find_other_upstream(
        &self,
        context: &mut Context,
        sessions: &SessionTable,
        origin: OriginId,
        source: SessionId,
    ) -> Option<SessionId> {
        let source_distance = context.reactions.find_shortage(source.into())?;
        context.budget.spend(Work::Read, self.neighbours.len());
        let candidates = self.router.iter_loop_free_sessions(origin).filter(|session| *session != source);
        let is_usable = |&(index, session): &(usize, SessionId)| {
            let is_origin = self.neighbours.get(&origin) == Some(&session);
            // The cheapest alternative to a saturated relay leaves that relay itself, unless it has no other path.
            let is_independent = is_origin || index == 0 && source_distance == 0;
            let max_distance = if is_independent { 0 } else { source_distance.saturating_add(1) };
            let history = self.balancer.histories.get(&session);
            (is_origin || !sessions[Slot::from(session)].peer_health.has_saturated_upstreams)
                && context
                    .reactions
                    .find_shortage(session.into())
                    .is_none_or(|distance| distance > max_distance)
                && self.router.has_min_uptime(context.now, session)
                && (is_independent
                    || !history.is_some_and(|history| history.has_recent_overload(context.now)))
        };
        candidates.enumerate().find(is_usable).map(|(_, session)| session)
    }
}
