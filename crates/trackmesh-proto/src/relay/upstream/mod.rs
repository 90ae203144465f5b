//! Which session gets the interest in each origin (R6, R8, D4).

mod previous;
mod session_interest;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

pub(super) use self::previous::{PreviousUpstream, Verdict};
use self::session_interest::{Mode, SessionInterest};
use super::demand::Demand;
use crate::collections::HashMap;
use crate::context::{Channel, Context};
use crate::routing::Upstream;
use crate::slot::{Slot, SlotTable};
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::wire::{Edit, PlaneKind};
use crate::{OriginId, Prefix};

/// Exceeds the longest expected round trip. An upstream that is slower may be failing silently.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Debug)]
pub(super) struct UpstreamSelector {
    plane: PlaneKind,
    /// An origin without an entry is unreachable.
    upstreams: HashMap<OriginId, Upstream>,
    interests: SlotTable<SessionInterest>,
    handovers: BTreeMap<OriginId, Handover>,
    previous: BTreeMap<(OriginId, Slot), PreviousUpstream>,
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
    Changed(OriginId),
    /// A previous upstream no longer holds the origin's routes.
    Released(OriginId),
}

fn to_previous_keys(origin: OriginId) -> RangeInclusive<(OriginId, Slot)> {
    (origin, Slot(0))..=(origin, Slot(u32::MAX))
}

impl UpstreamSelector {
    pub fn new(plane: PlaneKind, local_origin: OriginId) -> Self {
        let (interests, handovers, previous, events) = Default::default();
        let upstreams = HashMap::from_iter([(local_origin, Upstream::Local)]);
        Self { plane, upstreams, interests, handovers, previous, events }
    }

    #[inline]
    pub fn get_upstream(&self, origin: OriginId) -> Upstream {
        self.upstreams.get(&origin).copied().unwrap_or(Upstream::Unreachable)
    }

    pub fn get_slot(&self, origin: OriginId) -> Option<Slot> {
        if let Upstream::Session(session) = self.get_upstream(origin) { Some(session.into()) } else { None }
    }

    pub fn get_interest(&self, slot: Slot) -> &SessionInterest {
        &self.interests[slot]
    }

    pub fn is_previous(&self, origin: OriginId, slot: Slot) -> bool {
        self.previous.contains_key(&(origin, slot))
    }

    /// Returns whether the routes of `origin` on the session in `slot` count as live (E7).
    #[inline]
    pub fn is_selected(&self, origin: OriginId, slot: Slot) -> bool {
        match self.get_upstream(origin) {
            Upstream::Session(session) => Slot::from(session) == slot,
            Upstream::Unreachable => self.is_previous(origin, slot),
            Upstream::Local | Upstream::Pending => false,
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
        for (origin, handover) in
            Vec::from_iter(self.handovers.extract_if(.., |_, handover| handover.old_slot == slot))
        {
            self.set_upstream(context, demand, origin, handover.target);
        }
    }

    /// Schedules the edits that follow from a change of the demand for `origin` within `prefix`.
    pub fn mark_changed(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        origin: OriginId,
        prefix: &Prefix,
    ) {
        let previous_slots = self.previous.range(to_previous_keys(origin)).map(|(key, _)| key.1);
        for slot in self.get_slot(origin).into_iter().chain(previous_slots) {
            if self.interests[slot].mark_changed(demand.get(origin), origin, prefix) {
                context.urgent.push(slot);
            }
        }
    }

    /// Builds a session's next edit, which may be empty. A large change waits while the session is congested.
    pub fn build_edit(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        slot: Slot,
        unanswered_count: usize,
    ) -> Option<Edit> {
        let interest = &mut self.interests[slot];
        interest.build_small_edit(context, demand).or_else(|| {
            (!interest.is_congested(unanswered_count)).then(|| interest.build_large_edit(context, demand))?
        })
    }

    fn set_mode(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        origin: OriginId,
        slot: Slot,
        mode: Option<Mode>,
    ) {
        self.interests[slot].set_mode(origin, mode);
        if self.interests[slot].mark_changed(demand.get(origin), origin, &Prefix::root()) {
            context.urgent.push(slot);
        }
    }

    /// Moves the interest in `origin` to `upstream`. Failover is ordinary edits (D4).
    pub fn set_upstream(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        origin: OriginId,
        upstream: Upstream,
    ) {
        if self.handovers.get(&origin).is_some_and(|handover| handover.target == upstream) {
            return;
        }
        self.handovers.remove(&origin);
        if self.get_upstream(origin) == upstream {
            return;
        }
        if let Some(slot) = self.get_slot(origin) {
            // `Pending` follows a session that has closed, or that a handover stops.
            let is_kept = upstream != Upstream::Pending && self.interests[slot].has_origin(origin);
            if is_kept {
                self.previous.insert(
                    (origin, slot),
                    PreviousUpstream::new(context, origin, Channel { slot, plane: self.plane }),
                );
            }
            self.set_mode(context, demand, origin, slot, is_kept.then_some(Mode::Previous));
        }
        match upstream {
            Upstream::Unreachable => self.upstreams.remove(&origin),
            _ => self.upstreams.insert(origin, upstream),
        };
        if let Some(slot) = self.get_slot(origin) {
            context.statistics.add(
                Counter::PreviousUpstreamsPromoted,
                self.previous.remove(&(origin, slot)).is_some().into(),
            );
            self.set_mode(context, demand, origin, slot, Some(Mode::Current));
        }
        self.previous.range_mut(to_previous_keys(origin)).for_each(|(_, previous)| previous.restart_check());
        self.events.push_back(UpstreamEvent::Changed(origin));
    }

    /// Stops the working upstream in `old_slot`. [`Self::finish_handover`] then moves the interest to `target`.
    pub fn start_handover(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        origin: OriginId,
        old_slot: Slot,
        target: Upstream,
    ) {
        self.set_upstream(context, demand, origin, Upstream::Pending);
        self.handovers.insert(origin, Handover { old_slot, target });
        context.start_timer(Timer::Handover(self.plane, origin), HANDOVER_TIMEOUT);
    }

    /// Returns the session that a handover of `origin` stops, once the last edit for that has been built.
    pub fn get_stopped_slot(&self, origin: OriginId) -> Option<Slot> {
        Some(self.handovers.get(&origin)?.old_slot).filter(|slot| !self.interests[*slot].has_origin(origin))
    }

    pub fn finish_handover(&mut self, context: &mut Context, demand: &Demand, origin: OriginId) {
        context.timer_table.stop(Timer::Handover(self.plane, origin));
        if let Some(handover) = self.handovers.remove(&origin) {
            self.set_upstream(context, demand, origin, handover.target);
        }
    }

    /// Selects the timeout of the previous upstreams of `origin`, which has become unreachable.
    pub fn set_loop_free(&mut self, origin: OriginId, is_loop_free: bool) {
        self.previous
            .range_mut(to_previous_keys(origin))
            .for_each(|(_, previous)| previous.set_loop_free(is_loop_free));
    }

    /// Removes a previous upstream for [`PreviousUpstream::check`], which reads this selector.
    pub fn start_check(&mut self, origin: OriginId, slot: Slot) -> Option<PreviousUpstream> {
        self.previous.remove(&(origin, slot))
    }

    pub fn finish_check(
        &mut self,
        context: &mut Context,
        demand: &Demand,
        previous: PreviousUpstream,
        verdict: Verdict,
    ) {
        let (origin, slot) = previous.get_key();
        if verdict == Verdict::Release {
            self.set_mode(context, demand, origin, slot, None);
            self.events.push_back(UpstreamEvent::Released(origin));
        } else {
            self.previous.insert((origin, slot), previous);
        }
    }
}
