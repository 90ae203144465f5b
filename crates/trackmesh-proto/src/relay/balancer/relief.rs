//! Finding other paths for the demand of a session that is overloaded or late (R9).

use std::collections::BTreeMap;
use std::time::Duration;

use super::capacities::Policy;
use super::history::Condition;
use super::load::Load;
use crate::budget::Work;
use crate::node::Node;
use crate::relay::role::Relay;
use crate::scope::Share;
use crate::statistics::Counter;
use crate::{InterestClass, OriginId, SessionId, Timestamp};

/// Seqno requests and penalties reach other relays, so one sample causes them for few origins.
const MAX_SEARCHED_ORIGINS: usize = 16;
/// Bounds the work for the origins that move although they have no demand.
const MAX_IDLE_ORIGINS: usize = 512;
/// The part of a full path's capacity that stays in use. The rest drains its queue.
const TARGET_UTILISATION: f64 = 0.85;
/// The time that a search gets to find a path with room, before an overload is only evened out.
const SEARCH_DURATION: Duration = Duration::from_millis(400);
/// A penalty moves all the interest of the relays downstream, so they first get this long to move a part.
pub(super) const PENALTY_DELAY: Duration = Duration::from_secs(1);
const MIN_PENALTY_LAG: Duration = Duration::from_millis(600);
/// Relays that take only shares are already dividing the load, so they get until this lag.
const MIN_SPLIT_PENALTY_LAG: Duration = Duration::from_secs(4);

/// The demand that is to leave a session. It is retried until the next sample.
#[derive(Debug)]
pub(super) struct Relief {
    pub condition: Condition,
    /// Since when the session has had `condition`.
    pub started_at: Timestamp,
    pub load: Load,
    /// Whether the bottleneck is the neighbour or its link, so that any other origin would lag too.
    pub affects_all_origins: bool,
}

impl Relay {
    /// Moves what it can of `relief`, and looks for more paths for the rest. Returns whether there is a rest.
    pub(super) fn relieve_session(
        &mut self,
        node: &mut Node,
        source: SessionId,
        relief: &mut Relief,
    ) -> bool {
        // During a trial, the neighbour may be about to leave a slow path of its own.
        if self.neighbours.len() == 1 || self.balancer.capacities.is_on_trial(node.now(), source) {
            return true;
        }
        self.move_load(node, source, relief);
        let mut origins = relief.load.list_origins();
        origins.truncate(MAX_SEARCHED_ORIGINS);
        origins.retain(|origin| match relief.condition {
            Condition::Overloaded => relief.load.is_full(),
            Condition::Late => self.router.iter_loop_free_sessions(*origin).all(|session| session == source),
        });
        origins.iter().for_each(|origin| self.search_paths(node, *origin, relief));
        !origins.is_empty()
    }

    /// Moves demand from `source` to loop-free neighbours that have room.
    fn move_load(&mut self, node: &mut Node, source: SessionId, relief: &mut Relief) {
        let (context, mut targets_by_origin) = (&mut node.context, BTreeMap::new());
        let is_overloaded = relief.condition == Condition::Overloaded;
        let policy = match relief.condition {
            Condition::Late => Policy::Unlimited,
            Condition::Overloaded if context.now < relief.started_at + SEARCH_DURATION => Policy::Room,
            Condition::Overloaded => Policy::LessOverload,
        };
        let moves = relief.load.plan_moves(if is_overloaded { TARGET_UTILISATION } else { 0.0 }, |request| {
            let targets = targets_by_origin.entry(request.origin).or_insert_with(|| {
                context.budget.spend(Work::Read, self.neighbours.len());
                Vec::from_iter(self.router.iter_loop_free_sessions(request.origin).filter(|session| {
                    *session != source && (is_overloaded || self.balancer.is_idle(context.now, *session))
                }))
            });
            self.balancer.capacities.reserve_rate(
                context,
                self.forwarder.get_supply(),
                targets,
                request,
                policy,
            )
        });
        let (mut last_target, mut busy_origins) = (None, relief.load.list_origins());
        for ((origin, target), shares) in moves {
            busy_origins.push(origin);
            if self.move_shares(node, origin, &shares, [source, target]) {
                node.context.statistics.increment(Counter::LoadMoves);
                self.balancer.histories.entry(source).or_default().relieved_at = Some(node.now());
                self.balancer.capacities.record_move(node.now(), source, target);
                last_target = Some(target);
            }
        }
        // Otherwise each origin that comes into demand would lag before it moves.
        if let Some(target) = last_target.filter(|target| {
            relief.affects_all_origins
                && self.balancer.capacities.is_unlimited(node.now(), *target, Policy::Room)
        }) {
            busy_origins.sort_unstable();
            let origins = self.forwarder.get_supply().upstreams.list_origins_through(source).into_iter();
            for origin in
                origins.filter(|origin| busy_origins.binary_search(origin).is_err()).take(MAX_IDLE_ORIGINS)
            {
                self.move_shares(node, origin, &Vec::from_iter(Share::iter_all()), [source, target]);
            }
        }
    }

    fn move_shares(
        &mut self,
        node: &mut Node,
        origin: OriginId,
        shares: &[Share],
        [source, target]: [SessionId; 2],
    ) -> bool {
        let has_moved =
            self.forwarder.move_shares(&mut node.context, &self.router, origin, shares, source, target);
        if has_moved {
            self.balancer.postpone_return(node.now(), origin);
        }
        has_moved
    }

    /// Makes more paths to `origin` feasible.
    fn search_paths(&mut self, node: &mut Node, origin: OriginId, Relief { load, started_at, .. }: &Relief) {
        self.router.request_feasible_paths(origin);
        // The edits that split an origin leave a neighbour's interest empty for a moment.
        let is_useful = self.forwarder.has_demand(origin)
            && self.router.iter_loop_free_sessions(origin).count() < self.neighbours.len();
        let get_min_lag =
            |class: InterestClass| class.get_share().map_or(MIN_PENALTY_LAG, |_| MIN_SPLIT_PENALTY_LAG);
        let is_due =
            self.forwarder.iter_served_classes(origin).map(get_min_lag).min().map_or(is_useful, |min_lag| {
                // The rates are inexact, so a lag that keeps growing outweighs a little spare capacity.
                let max_spare_ratio = 0.02 * load.lag.saturating_sub(min_lag).as_secs_f64();
                node.now() >= *started_at + PENALTY_DELAY
                    && load.lag >= min_lag
                    && load.get_spare_ratio() < max_spare_ratio
            });
        if is_due {
            let is_new = self.router.set_penalty(node.now(), origin, true);
            node.context.statistics.add(Counter::LoadPenalties, is_new.into());
            self.balancer.postpone_return(node.now(), origin);
        }
    }
}
