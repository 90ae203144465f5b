//! Which session gets the interest in each origin (R6, R8, D4).

mod pacer;
mod pauses;
mod previous;
mod session_interest;

use crate::InterestClass;
use crate::OriginId;
use crate::budget::Work;
use crate::scope::ClassSet;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

pub(super) use self::pacer::{MovePacer, UpstreamBacklog};
pub(super) use self::pauses::Pauses;
pub(super) use self::previous::{CheckResult, PreviousUpstream};
use self::session_interest::{Mode, SessionInterest};
use super::demand::Demand;
use crate::collections::HashMap;
use crate::context::Context;
use crate::routing::Upstream;
use crate::slot::{Slot, SlotTable};
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::wire::Edit;
use crate::{Prefix, Scope, SessionId};

/// Exceeds the longest expected round trip. An upstream that is slower may be failing silently.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(300);
/// Lets the removals that are still unsent free capacity for a blocked prefix (E10).
const REFUSAL_DELAY: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(super) struct UpstreamSelector {
    classes: ClassSet,
    next_hops: BTreeMap<OriginId, Upstream>,
    /// A scope of [`InterestClass::ALL_RECORDS`] without an entry is unreachable. Any other has no demand, and follows
    /// `next_hops`, so a class costs nothing for the origins that do not use it.
    upstreams: HashMap<Scope, Upstream>,
    /// The closed sessions that `next_hops` and `upstreams` may name, until the router has updated every origin.
    closed_sessions: BTreeSet<SessionId>,
    interests: SlotTable<SessionInterest>,
    handovers: BTreeMap<Scope, Handover>,
    previous: BTreeMap<(Scope, Slot), PreviousUpstream>,
    events: VecDeque<UpstreamEvent>,
}

/// Interest in one origin that is leaving `old_slot`, and goes to `target` after the marker. No
/// record is then in flight, so the resume cursors are exact, and none arrives twice (P6).
#[derive(Debug)]
struct Handover {
    old_slot: Slot,
    target: Upstream,
}

#[derive(Debug)]
pub(super) enum UpstreamEvent {
    /// The availability of every track of the origin may have changed.
    Changed(Scope),
    /// A previous upstream no longer holds the origin's routes.
    Released(Scope),
}

fn to_previous_keys(scope: Scope) -> RangeInclusive<(Scope, Slot)> {
    (scope, Slot(0))..=(scope, Slot(u32::MAX))
}

impl UpstreamSelector {
    pub fn new(local_origin: OriginId) -> Self {
        let (interests, handovers, previous, events) = Default::default();
        let upstreams = HashMap::from_iter([(local_origin.into(), Upstream::Local)]);
        Self {
            next_hops: BTreeMap::from_iter([(local_origin, Upstream::Local)]),
            classes: ClassSet::default(),
            upstreams,
            closed_sessions: BTreeSet::new(),
            interests,
            handovers,
            previous,
            events,
        }
    }

    #[inline]
    pub fn get_upstream(&self, scope: Scope) -> Upstream {
        match self.get_stored_upstream(scope) {
            Upstream::Session(session) if self.closed_sessions.contains(&session) => Upstream::Pending,
            upstream => upstream,
        }
    }

    #[inline]
    fn get_stored_upstream(&self, scope: Scope) -> Upstream {
        let find_next_hop = || {
            let origin = scope.get_origin().filter(|_| scope.get_class() != InterestClass::ALL_RECORDS)?;
            self.next_hops.get(&origin)
        };
        self.upstreams.get(&scope).or_else(find_next_hop).copied().unwrap_or(Upstream::Unreachable)
    }

    /// Gives a scope that has followed `next_hops` its own entry.
    fn insert_scope(&mut self, scope: Scope) {
        if scope.get_class() != InterestClass::ALL_RECORDS && !self.upstreams.contains_key(&scope) {
            self.upstreams.insert(scope, self.get_stored_upstream(scope));
            if let Some(slot) = self.get_slot(scope) {
                self.previous.remove(&(scope, slot));
                self.interests[slot].set_mode(scope, Some(Mode::Current));
            }
        }
    }

    /// Demand in another class keeps its entry, because it must notice the origin's return, which `next_hops` would hide.
    fn remove_unreachable_scope(&mut self, demand: &Demand, scope: Scope) {
        if self.upstreams.get(&scope) == Some(&Upstream::Unreachable)
            && (scope.get_class() == InterestClass::ALL_RECORDS || demand.get(scope).len() == 0)
        {
            self.upstreams.remove(&scope);
        }
    }

    /// Makes the scopes whose upstream is `session` pending, until [`Self::set_upstream`] has moved them.
    pub fn insert_closed_session(&mut self, session: SessionId) {
        self.closed_sessions.insert(session);
    }

    pub fn clear_closed_sessions(&mut self) {
        self.closed_sessions.clear();
    }

    pub fn get_slot(&self, scope: Scope) -> Option<Slot> {
        if let Upstream::Session(session) = self.get_upstream(scope) { Some(session.into()) } else { None }
    }

    pub fn get_interest(&self, slot: Slot) -> &SessionInterest {
        &self.interests[slot]
    }

    pub fn is_previous(&self, scope: Scope, slot: Slot) -> bool {
        self.previous.contains_key(&(scope, slot))
    }

    pub fn iter_classes(&self) -> impl Iterator<Item = InterestClass> + use<> {
        self.classes.iter()
    }

    /// Records the router's choice for `origin`.
    pub fn set_next_hop(&mut self, context: &mut Context, origin: OriginId, upstream: Upstream) {
        let old_upstream = match upstream {
            Upstream::Unreachable => self.next_hops.remove(&origin),
            _ => self.next_hops.insert(origin, upstream),
        };
        let has_changed = old_upstream.unwrap_or(Upstream::Unreachable) != upstream;
        context.statistics.add(Counter::UpstreamChanges, has_changed.into());
    }

    /// Iterates over the origins that have a next hop, in order.
    pub fn iter_remote_origins(&self) -> impl Iterator<Item = OriginId> {
        self.next_hops
            .iter()
            .filter(|(_, upstream)| matches!(upstream, Upstream::Session(_)))
            .map(|(origin, _)| *origin)
    }

    /// Lists the origins whose next hop is `session`, in order.
    pub fn list_origins_through(&self, session: SessionId) -> Vec<OriginId> {
        let entries = self.next_hops.iter().filter(|(_, upstream)| **upstream == Upstream::Session(session));
        entries.map(|(origin, _)| *origin).collect()
    }

    /// Returns whether `class` is new.
    pub fn add_class(&mut self, class: InterestClass) -> bool {
        self.classes.insert(class)
    }

    pub fn set_max_prefixes(&mut self, slot: Slot, max_prefixes: usize) {
        self.interests[slot].set_max_prefixes(max_prefixes);
    }

    /// Requests again some of the prefixes for which the session had no capacity. Returns them if it still has none.
    pub fn retry_blocked_prefixes(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        slot: Slot,
    ) -> Vec<(Scope, Prefix)> {
        let (prefixes, is_full) = self.interests[slot].take_blocked_prefixes();
        prefixes.iter().for_each(|(scope, prefix)| self.mark_changed(context, demand, *scope, prefix));
        context.budget.spend(Work::Change, prefixes.len());
        self.schedule_refusal(context, slot);
        if is_full { prefixes } else { Vec::new() }
    }

    fn schedule_refusal(&self, context: &mut Context, slot: Slot) {
        if self.interests[slot].has_blocked_prefixes() {
            context.timer_table.set_if_earlier(Timer::Refusal(slot), context.now + REFUSAL_DELAY);
        }
    }

    pub fn poll_event(&mut self) -> Option<UpstreamEvent> {
        self.events.pop_front()
    }

    pub fn open_session(&mut self, slot: Slot) {
        self.interests.insert(slot, SessionInterest::default());
    }

    /// Forgets a session that is no longer any origin's upstream.
    pub fn close_session(&mut self, context: &mut Context, demand: &Demand, slot: Slot) {
        self.previous.retain(|key, _| key.1 != slot);
        std::mem::take(&mut self.interests[slot]).free(context);
        for (scope, handover) in
            Vec::from_iter(self.handovers.extract_if(.., |_, handover| handover.old_slot == slot))
        {
            self.set_upstream(context, demand, scope, handover.target);
        }
    }

    /// Schedules the edits that follow from a change of the demand for `origin` within `prefix`.
    pub fn mark_changed(&mut self, context: &mut Context, demand: &Demand, scope: Scope, prefix: &Prefix) {
        self.insert_scope(scope);
        self.remove_unreachable_scope(demand, scope);
        let previous_slots = self.previous.range(to_previous_keys(scope)).map(|(key, _)| key.1);
        for slot in self.get_slot(scope).into_iter().chain(previous_slots) {
            if self.interests[slot].mark_changed(demand.get(scope), scope, prefix) {
                context.urgent.push(slot);
            }
        }
    }

    /// Builds a session's next edit, which may be empty. A large change waits while the session is congested.
    /// It omits the additions that `is_delayed` selects, until [`Self::mark_changed`] names them again.
    pub fn build_edit(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        slot: Slot,
        unanswered_count: usize,
        mut is_delayed: impl FnMut(&mut Context, Scope, &Prefix) -> bool,
    ) -> Option<Edit> {
        let interest = &mut self.interests[slot];
        let mut edit = interest.build_small_edit(context, demand).or_else(|| {
            (!interest.is_congested(unanswered_count)).then(|| interest.build_large_edit(context, demand))?
        })?;
        interest.omit_additions(&mut edit, |scope, prefix| is_delayed(context, scope, prefix));
        interest.limit_edit(demand, &mut edit);
        self.schedule_refusal(context, slot);
        Some(edit)
    }

    fn set_mode(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        scope: Scope,
        slot: Slot,
        mode: Option<Mode>,
    ) {
        self.interests[slot].set_mode(scope, mode);
        if self.interests[slot].mark_changed(demand.get(scope), scope, &Prefix::root()) {
            context.urgent.push(slot);
        }
    }

    /// Moves the interest in `origin` to `upstream`. Failover is ordinary edits (D4).
    pub fn set_upstream(&mut self, context: &mut Context, demand: &Demand, scope: Scope, upstream: Upstream) {
        if self.handovers.get(&scope).is_some_and(|handover| handover.target == upstream) {
            return;
        }
        self.handovers.remove(&scope);
        if self.get_stored_upstream(scope) == upstream {
            return;
        }
        self.insert_scope(scope);
        if let Some(slot) = self.get_slot(scope) {
            // `Pending` follows a session that has closed, or that a handover stops.
            let is_kept = upstream != Upstream::Pending && self.interests[slot].has_scope(scope);
            if is_kept {
                self.previous.insert((scope, slot), PreviousUpstream::new(context, scope, slot));
            }
            self.set_mode(context, demand, scope, slot, is_kept.then_some(Mode::Previous));
        }
        self.upstreams.insert(scope, upstream);
        self.remove_unreachable_scope(demand, scope);
        if let Some(slot) = self.get_slot(scope) {
            context.statistics.add(
                Counter::PreviousUpstreamsPromoted,
                self.previous.remove(&(scope, slot)).is_some().into(),
            );
            self.set_mode(context, demand, scope, slot, Some(Mode::Current));
        }
        self.previous.range_mut(to_previous_keys(scope)).for_each(|(_, previous)| previous.restart_check());
        self.events.push_back(UpstreamEvent::Changed(scope));
    }

    /// Stops the working upstream in `old_slot`. [`Self::finish_handover`] then moves the interest to `target`.
    pub fn start_handover(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        scope: Scope,
        old_slot: Slot,
        target: Upstream,
    ) {
        self.set_upstream(context, demand, scope, Upstream::Pending);
        self.handovers.insert(scope, Handover { old_slot, target });
        context.start_timer(Timer::Handover(scope), HANDOVER_TIMEOUT);
    }

    /// Returns the session that a handover of `origin` stops, once the last edit for that has been built.
    pub fn get_stopped_slot(&self, scope: Scope) -> Option<Slot> {
        Some(self.handovers.get(&scope)?.old_slot).filter(|slot| !self.interests[*slot].has_scope(scope))
    }

    pub fn finish_handover(&mut self, context: &mut Context, demand: &Demand, scope: Scope) {
        context.timer_table.stop(Timer::Handover(scope));
        if let Some(handover) = self.handovers.remove(&scope) {
            self.set_upstream(context, demand, scope, handover.target);
        }
    }

    /// Selects the timeout of the previous upstreams of `origin`, which has become unreachable.
    pub fn set_loop_free(&mut self, scope: Scope, is_loop_free: bool) {
        self.previous
            .range_mut(to_previous_keys(scope))
            .for_each(|(_, previous)| previous.set_loop_free(is_loop_free));
    }

    /// Removes a previous upstream for [`PreviousUpstream::check`], which reads this selector.
    pub fn start_check(&mut self, scope: Scope, slot: Slot) -> Option<PreviousUpstream> {
        self.previous.remove(&(scope, slot))
    }

    pub fn finish_check(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        previous: PreviousUpstream,
        result: CheckResult,
    ) {
        let (scope, slot) = previous.get_key();
        if result == CheckResult::Release {
            self.set_mode(context, demand, scope, slot, None);
            self.events.push_back(UpstreamEvent::Released(scope));
        } else {
            self.previous.insert((scope, slot), previous);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::demand::Change;
    use crate::{Limits, Timers, Timestamp};

    #[test]
    fn new_class_has_state_only_for_the_origins_with_demand() {
        let context = &mut Context::new(Timestamp::ZERO, Timers::default(), Limits::default());
        let (mut selector, mut demand) = (UpstreamSelector::new(OriginId(1)), Demand::default());
        let (upstream, class) =
            (Upstream::Session(SessionId(0)), InterestClass::from_max_lag(Duration::ZERO));
        selector.open_session(Slot(0));
        (2..1_000).for_each(|origin| selector.set_next_hop(context, OriginId(origin), upstream));
        let entry_count = selector.upstreams.len();
        selector.add_class(class);
        let scope = Scope::new(OriginId(2), class);
        demand.apply_change(scope, &Prefix::root(), Change::Add);
        selector.mark_changed(context, &demand, scope, &Prefix::root());

        assert_eq!(selector.upstreams.len(), entry_count + 1);
        assert_eq!(selector.get_upstream(Scope::new(OriginId(3), class)), upstream);
        assert_eq!(
            selector.build_edit(context, &demand, Slot(0), 0, |_, _, _| false).map(|edit| edit.add),
            Some(vec![Prefix::root()])
        );
    }
}
