//! Finding other paths for the demand of a session that is overloaded or late (R9).

use std::collections::BTreeMap;
use std::time::Duration;

use super::capacities::Policy;
use super::history::MigrationReason;
use super::load::{Load, Moves, TARGET_UTILISATION};
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::role::Relay;
use crate::scope::Share;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::{OriginId, SessionId};

/// Seqno requests and penalties reach other relays, so one sample causes them for few origins.
pub(super) const MAX_SEARCHED_ORIGINS: usize = 16;
/// Bounds the work for the origins that move although they have no demand.
pub(super) const MAX_IDLE_ORIGINS: usize = 512;
/// A penalty moves all the interest of the relays downstream, so they first get this long to move a part.
pub(super) const PENALTY_DELAY: Duration = Duration::from_secs(1);
/// Relays that take only shares are already dividing the load, so they get until this lag.
const MIN_SPLIT_PENALTY_LAG: Duration = Duration::from_secs(4);

/// The demand that is to leave a session after one sample.
#[derive(Debug)]
pub(super) struct LoadMigration {
    pub source: SessionId,
    pub condition: MigrationReason,
    pub load: Load,
    /// Whether the bottleneck is the neighbour or its link, so that any other origin would lag too.
    pub affects_all_origins: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum MoveStatus {
    Complete,
    /// The rest of the excess is left to the other readers of a shared bottleneck.
    Deferred,
}

impl Relay {
    /// Moves what it can of `migration`, and looks for more paths for the rest. Returns whether there is a rest.
    pub(super) fn migrate_load(&mut self, node: &mut Node, migration: &mut LoadMigration) -> bool {
        let LoadMigration { source, condition, .. } = *migration;
        let is_candidate =
            |session: &SessionId| *session != source && !node.context.reactions.is_behind((*session).into());
        if !self.neighbours.values().any(is_candidate) {
            return false;
        }
        // During a trial, the neighbour may be about to leave a slow path of its own.
        if self.balancer.capacities.has_recent_migration(node.now(), source) {
            return true;
        }
        if condition.is_overloaded && self.balancer.probe_batch.has_only_slow_paths(node.now()) {
            // The paths that are not yet feasible would otherwise wait for the trials of all these.
            if let Some(&origin) = migration.load.list_origins().first() {
                self.search_paths(&mut node.context, origin, migration);
            }
        }
        if condition.is_late {
            self.move_load(node, migration, Policy::Idle);
        }
        // The search for more paths gets one sample, before an overload is only evened out.
        let policy = if condition.duration.is_zero() { Policy::SpareCapacity } else { Policy::LessOverload };
        if condition.is_overloaded && self.move_load(node, migration, policy) == MoveStatus::Deferred {
            self.forwarder.get_samples_mut().remove(source.into());
            return false;
        }
        let mut origins = migration.load.list_origins();
        origins.truncate(MAX_SEARCHED_ORIGINS);
        origins.retain(|origin| {
            condition.is_overloaded && migration.load.is_full()
                || condition.is_late
                    && self.router.iter_loop_free_sessions(*origin).all(|session| session == source)
        });
        origins.iter().for_each(|origin| self.search_paths(&mut node.context, *origin, migration));
        !origins.is_empty()
    }

    /// Moves demand to the loop-free neighbours that `policy` accepts, and probes the others.
    fn move_load(
        &mut self,
        Node { context, sessions, .. }: &mut Node,
        migration: &mut LoadMigration,
        policy: Policy,
    ) -> MoveStatus {
        let (source, balancer, inbound_state) =
            (migration.source, &mut self.balancer, self.forwarder.get_inbound_state());
        let rank =
            sessions[Slot::from(source)].peer_health.full_uplink_rank.map(|rank| f64::from(rank) / 256.0);
        let (mut targets_by_origin, mut full_targets) = (BTreeMap::new(), BTreeMap::new());
        let mut status = MoveStatus::Complete;
        let utilisation = if policy == Policy::Idle { 0.0 } else { TARGET_UTILISATION };
        let moves = migration.load.plan_moves(utilisation, |request| {
            if status == MoveStatus::Deferred {
                return None;
            }
            let targets = targets_by_origin.entry(request.origin).or_insert_with(|| {
                context.budget.spend(Work::Read, self.neighbours.len());
                let mut targets =
                    Vec::from_iter(self.router.iter_loop_free_sessions(request.origin).filter(|&session| {
                        session != source
                            && self.router.has_min_uptime(context.now, session)
                            && !context.reactions.is_behind(session.into())
                            && (policy != Policy::Idle || balancer.is_idle(context.now, session))
                    }));
                targets.sort_by_key(|session| balancer.probe_batch.is_slow(context.now, *session));
                targets
            });
            let target = balancer.capacities.reserve_rate(context, inbound_state, targets, request, policy);
            if target.is_none() {
                full_targets.extend(targets.iter().map(|target| (*target, request.origin)));
            } else if let Some((rank, excess_ratio)) = rank.zip(request.excess_ratio)
                && balancer.histories.entry(source).or_default().try_defer_move(rank, excess_ratio)
            {
                status = MoveStatus::Deferred;
                return None;
            }
            target
        });
        // A probe shows capacity, and not whether a path lags in bursts.
        if policy != Policy::Idle {
            full_targets.into_iter().for_each(|(target, origin)| self.probe_path(context, target, origin));
        }
        self.apply_moves(context, migration, moves);
        status
    }

    fn apply_moves(&mut self, context: &mut Context, migration: &LoadMigration, moves: Moves) {
        let (source, mut last_target, mut busy_origins) =
            (migration.source, None, migration.load.list_origins());
        for ((origin, target), shares) in moves {
            busy_origins.push(origin);
            if self.move_shares(context, origin, &shares, [source, target]) {
                context.statistics.increment(Counter::LoadMoves);
                self.balancer.capacities.record_move(context.now, source, target);
                last_target = Some(target);
            }
        }
        // Otherwise each origin that comes into demand would lag before it moves.
        if let Some(target) = last_target
            && migration.affects_all_origins
            && self.balancer.capacities.get_measurement(context.now, target).is_none()
        {
            busy_origins.sort_unstable();
            let origins =
                self.forwarder.get_inbound_state().upstreams.list_origins_through(source).into_iter();
            for origin in
                origins.filter(|origin| busy_origins.binary_search(origin).is_err()).take(MAX_IDLE_ORIGINS)
            {
                self.move_shares(context, origin, &Vec::from_iter(Share::iter_all()), [source, target]);
            }
        }
    }

    pub(super) fn move_shares(
        &mut self,
        context: &mut Context,
        origin: OriginId,
        shares: &[Share],
        [source, target]: [SessionId; 2],
    ) -> bool {
        let has_moved = self.forwarder.move_shares(context, &self.router, origin, shares, source, target);
        if has_moved {
            self.balancer.postpone_return(context.now, origin);
        }
        has_moved
    }

    /// Returns whether `session` may make this relay a secondary upstream for `origin`. Two relays that each need the
    /// other would otherwise raise the `seqno` in turn, and suspend the other's shares each time.
    pub fn can_be_secondary(&self, origin: OriginId, session: SessionId) -> bool {
        !self.forwarder.is_secondary_upstream(origin, session)
            && !self.balancer.migrations.values().any(|migration| migration.load.has_origin(origin))
    }

    /// Makes more paths to `origin` feasible.
    pub(super) fn search_paths(
        &mut self,
        context: &mut Context,
        origin: OriginId,
        LoadMigration { load, condition, .. }: &LoadMigration,
    ) {
        if self.balancer.is_shortage_widespread {
            return;
        }
        self.router.request_feasible_paths(origin);
        // The edits that split an origin leave a neighbour's interest empty for a moment.
        let is_useful = self.forwarder.has_demand(origin)
            && self.router.iter_loop_free_sessions(origin).count() < self.neighbours.len();
        let served_classes = self.forwarder.iter_served_classes(origin);
        let is_due =
            served_classes.map(|class| class.get_share().is_some()).min().map_or(is_useful, |is_split| {
                condition.duration >= PENALTY_DELAY
                    && if is_split {
                        load.lag >= MIN_SPLIT_PENALTY_LAG && load.get_spare_rate() < 0
                    } else {
                        condition.is_overloaded
                    }
            });
        if is_due {
            let is_new = self.router.set_penalty(context.now, origin, true);
            context.statistics.add(Counter::LoadPenalties, is_new.into());
            self.balancer.postpone_return(context.now, origin);
        }
    }
}
