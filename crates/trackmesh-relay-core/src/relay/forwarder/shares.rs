//! Taking shares of an origin's tracks from other neighbours than its next hop (R9).

use crate::InterestClass;
use crate::OriginId;
use crate::Scope;
use crate::SessionId;
use crate::budget::Work;
use crate::context::Context;
use crate::relay::forwarder::Forwarder;
use crate::routing::Router;
use crate::routing::Upstream;
use crate::scope::Share;
use crate::statistics::Counter;
use crate::timer::Timer;

/// The secondary upstream of each share of one origin.
#[derive(Debug, Default)]
pub(super) struct Assignment {
    /// At least one share has one.
    selected: [Option<SessionId>; Share::COUNT],
    /// Those of `selected` that are loop-free, and differ from the upstream.
    active: [Option<SessionId>; Share::COUNT],
}

impl Assignment {
    fn is_split(&self) -> bool {
        self.active.iter().any(|session| *session != self.active[0])
    }
}

impl Forwarder {
    /// Returns where the interest in `scope` belongs. That in all shares of a split origin goes nowhere.
    pub(super) fn select_upstream(
        &self,
        router: &Router,
        origin: OriginId,
        class: InterestClass,
    ) -> Upstream {
        let secondary =
            match (self.assignments.get(&origin).filter(|_| class.has_records()), class.get_share()) {
                (None, _) => None,
                (Some(assignment), Some(share)) => assignment.active[share.index()],
                (Some(assignment), None)
                    if assignment.is_split()
                        && self.inbound_state.demand.is_split(Scope::new(origin, class)) =>
                {
                    return Upstream::Pending;
                }
                (Some(assignment), None) => assignment.active[0].filter(|_| !assignment.is_split()),
            };
        secondary.map_or(router.get_upstream(origin), Upstream::Session)
    }

    /// Iterates over the classes in which other relays take records of `origin` from this one.
    pub fn iter_served_classes(&self, origin: OriginId) -> impl Iterator<Item = InterestClass> {
        self.inbound_state
            .upstreams
            .iter_classes()
            .filter(move |class| class.has_records() && self.fan_out.has_interest(Scope::new(origin, *class)))
    }

    pub fn is_secondary_upstream(&self, origin: OriginId, session: SessionId) -> bool {
        self.assignments.get(&origin).is_some_and(|assignment| assignment.active.contains(&Some(session)))
    }

    /// Returns whether any session requests records of `origin`.
    pub fn has_demand(&self, origin: OriginId) -> bool {
        let mut classes = self.inbound_state.upstreams.iter_classes();
        classes.any(|class| {
            class.has_records() && self.inbound_state.demand.get(Scope::new(origin, class)).len() > 0
        })
    }

    /// Moves those of `shares` that come from `source` to `target`. Returns whether there are any.
    pub fn move_shares(
        &mut self,
        context: &mut Context,
        router: &Router,
        origin: OriginId,
        shares: &[Share],
        source: SessionId,
        target: SessionId,
    ) -> bool {
        let primary = router.get_upstream(origin);
        router.is_loop_free(origin, target)
            && self.change_assignment(context, router, origin, |assignment| {
                for index in shares.iter().map(|share| share.index()) {
                    if assignment.active[index].map_or(primary, Upstream::Session)
                        == Upstream::Session(source)
                    {
                        assignment.selected[index] = Some(target);
                    }
                }
            })
    }

    /// Returns one share of a split origin to its next hop, or all of another. Returns whether there was any.
    pub fn return_share(&mut self, context: &mut Context, router: &Router, origin: OriginId) -> bool {
        self.change_assignment(context, router, origin, |assignment| {
            let share_count = if assignment.is_split() { 1 } else { Share::COUNT };
            assignment.selected = assignment.active;
            let sessions = assignment.selected.iter_mut().filter(|session| session.is_some());
            sessions.take(share_count).for_each(|session| *session = None);
        })
    }

    /// Suspends the secondary upstreams that could form a loop, and restores those that no longer can. It must follow
    /// each change of the router, with the `origins` that this concerns, or `None` for all.
    pub fn check_assignments(
        &mut self,
        context: &mut Context,
        router: &Router,
        origins: Option<Vec<OriginId>>,
    ) {
        for origin in origins.unwrap_or_else(|| self.assignments.keys().copied().collect()) {
            if self.assignments.contains_key(&origin) {
                context.budget.spend(Work::Visit, 1);
                self.change_assignment(context, router, origin, |_| {});
            }
        }
        debug_assert!(
            self.assignments.iter().all(|(origin, assignment)| {
                assignment.active.iter().flatten().all(|session| router.is_loop_free(*origin, *session))
            }),
            "`origins` omits one whose secondary upstream is no longer loop-free"
        );
    }

    fn change_assignment(
        &mut self,
        context: &mut Context,
        router: &Router,
        origin: OriginId,
        change: impl FnOnce(&mut Assignment),
    ) -> bool {
        let mut assignment = self.assignments.remove(&origin).unwrap_or_default();
        change(&mut assignment);
        let retain_sessions = |sessions: &mut [Option<SessionId>], is_kept: &dyn Fn(SessionId) -> bool| {
            for run in sessions.chunk_by_mut(|left, right| left == right) {
                run.fill(run[0].filter(|session| is_kept(*session)));
            }
        };
        retain_sessions(&mut assignment.selected, &|session| router.has_path_through(origin, session));
        let old_sessions = std::mem::replace(&mut assignment.active, assignment.selected);
        retain_sessions(&mut assignment.active, &|session| {
            router.get_upstream(origin) != Upstream::Session(session) && router.is_loop_free(origin, session)
        });
        let has_changed = assignment.active != old_sessions;
        if assignment.selected != [None; _] {
            self.assignments.insert(origin, assignment);
        }
        if !has_changed {
            return false;
        }
        context.statistics.increment(Counter::UpstreamChanges);
        self.advance_split(context, router, origin);
        true
    }

    /// Copies the demand of a split origin to its shares, or removes those copies, and updates the upstreams.
    pub fn advance_split(&mut self, context: &mut Context, router: &Router, origin: OriginId) {
        let is_split = self.assignments.get(&origin).is_some_and(Assignment::is_split);
        for class in self
            .inbound_state
            .upstreams
            .iter_classes()
            .filter(|class| class.has_records() && class.get_share().is_none())
        {
            let scope = Scope::new(origin, class);
            Share::iter_all()
                .filter(|_| is_split)
                .for_each(|share| self.add_class(context, class.with_share(share)));
            while let Some((prefix, change)) = self.inbound_state.demand.advance_split(scope, is_split) {
                self.inbound_state.change_share_demand(context, scope, &prefix, change);
                if !context.budget.has_capacity() {
                    context.schedule_work(Timer::Split(origin));
                    break;
                }
            }
        }
        self.follow_router(context, router, origin, None);
    }

    /// Gives a class that has come into use the assignments that the others have.
    pub(super) fn add_class(&mut self, context: &mut Context, class: InterestClass) {
        if self.inbound_state.upstreams.add_class(class) {
            self.assignments.keys().for_each(|origin| context.schedule_work(Timer::Split(*origin)));
        }
    }
}
