//! Which session gets the interest in each origin (R6, R8, D4).

mod previous;

use std::collections::BTreeMap;
use std::time::Duration;

pub(super) use self::previous::{PreviousUpstream, Verdict};
use super::fan_in::FanIn;
use crate::collections::HashMap;
use crate::context::{Channel, Context};
use crate::interest::InterestSet;
use crate::requester::PrefixChange;
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::wire::PlaneKind;
use crate::{OriginId, Prefix, PrefixSet};

/// Exceeds the longest expected round trip. An upstream that is slower may be failing silently.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Debug)]
pub(super) struct UpstreamSelector {
    plane: PlaneKind,
    /// An origin without an entry is unreachable.
    upstreams: HashMap<OriginId, Upstream>,
    /// The union of the demand, which follows each origin's upstream.
    interest: InterestSet,
    handovers: BTreeMap<OriginId, Handover>,
    previous: BTreeMap<(OriginId, Slot), PreviousUpstream>,
    events: Vec<UpstreamEvent>,
}

/// Interest in one origin that has left `old_slot`, and goes to `target` after the marker. No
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
    /// A previous upstream, which may be synced, is the origin's upstream again.
    Promoted(OriginId),
    /// A previous upstream no longer holds the origin's routes within `prefixes`.
    Released { origin: OriginId, prefixes: PrefixSet },
}

impl UpstreamSelector {
    pub fn new(plane: PlaneKind, local_origin: OriginId) -> Self {
        let (interest, handovers, previous, events) = Default::default();
        Self {
            plane,
            upstreams: HashMap::from_iter([(local_origin, Upstream::Local)]),
            interest,
            handovers,
            previous,
            events,
        }
    }

    #[inline]
    pub fn get_upstream(&self, origin: OriginId) -> Upstream {
        self.upstreams.get(&origin).copied().unwrap_or(Upstream::Unreachable)
    }

    pub fn get_interest(&self, origin: OriginId) -> &PrefixSet {
        self.interest.get(origin)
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

    pub fn take_events(&mut self) -> Vec<UpstreamEvent> {
        std::mem::take(&mut self.events)
    }

    /// Adds the coverage of `prefix` to the interest in `origin`.
    pub fn add_interest(
        &mut self,
        context: &mut Context,
        fan_in: &mut FanIn,
        origin: OriginId,
        prefix: &Prefix,
    ) {
        if !self.get_interest(origin).covers(prefix) {
            let nested = self.interest.update(origin, |interest| interest.remove_within(prefix));
            self.request_changes(context, fan_in, origin, &nested, PrefixChange::Remove);
            self.interest.update(origin, |interest| interest.insert(prefix.clone()));
            self.request_changes(context, fan_in, origin, [prefix], PrefixChange::Add);
        }
    }

    /// Removes `prefix` from the interest in `origin`. Returns whether it was a member.
    pub fn remove_interest(
        &mut self,
        context: &mut Context,
        fan_in: &mut FanIn,
        origin: OriginId,
        prefix: &Prefix,
    ) -> bool {
        let was_member = self.interest.update(origin, |interest| interest.remove(prefix));
        self.request_changes(context, fan_in, origin, was_member.then_some(prefix), PrefixChange::Remove);
        was_member
    }

    fn request_changes<'a>(
        &self,
        context: &mut Context,
        fan_in: &mut FanIn,
        origin: OriginId,
        prefixes: impl IntoIterator<Item = &'a Prefix>,
        change: PrefixChange,
    ) {
        if let Upstream::Session(session) = self.get_upstream(origin) {
            fan_in[session.into()].request_changes(context, origin.into(), prefixes, change);
        }
    }

    /// Moves the interest in `origin` to `upstream`. Failover is this ordinary pair of edits (D4).
    pub fn set_upstream(
        &mut self,
        context: &mut Context,
        fan_in: &mut FanIn,
        origin: OriginId,
        upstream: Upstream,
    ) {
        if self.handovers.get(&origin).is_some_and(|handover| handover.target == upstream) {
            return;
        }
        self.handovers.remove(&origin);
        let prefixes = self.interest.get(origin);
        match self.get_upstream(origin) {
            old if old == upstream => return,
            // `Pending` follows a session that has closed, or that a handover stops.
            Upstream::Session(old) if upstream != Upstream::Pending && !prefixes.is_empty() => {
                let previous = PreviousUpstream::new(
                    context,
                    origin,
                    Channel { slot: old.into(), plane: self.plane },
                    prefixes.clone(),
                );

                self.previous.insert((origin, old.into()), previous);
            }
            _ => self.request_changes(context, fan_in, origin, prefixes.iter(), PrefixChange::Remove),
        }
        if let Upstream::Session(session) = upstream
            && let Some(mut previous) = self.previous.remove(&(origin, session.into()))
        {
            // The removal cancels out against the interest that is added next.
            previous.restrict(context, fan_in, &PrefixSet::new());
            self.events.push(UpstreamEvent::Promoted(origin));
            context.statistics.increment(Counter::PreviousUpstreamsPromoted);
        }
        match upstream {
            Upstream::Unreachable => self.upstreams.remove(&origin),
            _ => self.upstreams.insert(origin, upstream),
        };
        self.request_changes(context, fan_in, origin, prefixes.iter(), PrefixChange::Add);
        self.iter_previous_mut(origin).for_each(PreviousUpstream::restart_check);
        self.events.push(UpstreamEvent::Changed(origin));
    }

    /// Moves the interest in `origin` to `target` once the working upstream in `old_slot` has stopped sending.
    pub fn start_handover(
        &mut self,
        context: &mut Context,
        fan_in: &mut FanIn,
        origin: OriginId,
        old_slot: Slot,
        target: Upstream,
    ) {
        self.set_upstream(context, fan_in, origin, Upstream::Pending);
        self.handovers.insert(origin, Handover { old_slot, target });
        context.start_timer(Timer::Handover(self.plane, origin), HANDOVER_TIMEOUT);
        self.advance_handover(context, fan_in, origin);
    }

    /// Finishes the handover of `origin` if its marker has arrived.
    pub fn advance_handover(&mut self, context: &mut Context, fan_in: &mut FanIn, origin: OriginId) {
        if self
            .handovers
            .get(&origin)
            .is_some_and(|handover| !fan_in[handover.old_slot].awaits_marker(origin.into()))
        {
            self.finish_handover(context, fan_in, origin);
        }
    }

    pub fn finish_handover(&mut self, context: &mut Context, fan_in: &mut FanIn, origin: OriginId) {
        if let Some(handover) = self.handovers.remove(&origin) {
            self.set_upstream(context, fan_in, origin, handover.target);
        }
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.previous.retain(|key, _| key.1 != slot);
    }

    /// Selects the timeout of the previous upstreams of `origin`, which has become unreachable.
    pub fn set_loop_free(&mut self, origin: OriginId, is_loop_free: bool) {
        self.iter_previous_mut(origin).for_each(|previous| previous.set_loop_free(is_loop_free));
    }

    fn iter_previous_mut(&mut self, origin: OriginId) -> impl Iterator<Item = &mut PreviousUpstream> {
        self.previous.range_mut((origin, Slot(0))..=(origin, Slot(u32::MAX))).map(|(_, previous)| previous)
    }

    /// Removes a previous upstream for [`PreviousUpstream::check`], which reads this selector.
    pub fn start_check(&mut self, origin: OriginId, slot: Slot) -> Option<PreviousUpstream> {
        self.previous.remove(&(origin, slot))
    }

    /// Acts on the `verdict` of a check. `old_prefixes` are those from before it.
    pub fn finish_check(
        &mut self,
        context: &mut Context,
        fan_in: &mut FanIn,
        mut previous: PreviousUpstream,
        old_prefixes: PrefixSet,
        verdict: Verdict,
    ) {
        let (origin, slot) = previous.get_key();
        if verdict == Verdict::Release {
            previous.restrict(context, fan_in, &PrefixSet::new());
            self.events.push(UpstreamEvent::Released { origin, prefixes: old_prefixes });
        } else {
            self.previous.insert((origin, slot), previous);
        }
    }
}
