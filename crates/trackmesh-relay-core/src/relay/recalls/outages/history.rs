//! What a relay knows of one origin's past, and the gap that follows from it (D12).
//!
//! Every time in this module is on the clock of [`get_time`].

use std::ops::Range;
use std::time::Duration;

use super::Gap;
use crate::context::Context;
use crate::limits::MAX_SEQ;
use crate::routing::{FORGET_DELAY, Router};
use crate::wire::{Expiry, SessionMessage};
use crate::{OriginId, Prefix, PrefixGapReason, Timestamp};

/// Returns the time on a clock whose zero precedes any event that a peer can report.
pub(super) fn get_time(context: &Context) -> Timestamp {
    to_history_time(context.now)
}

/// Converts `time` on the relay's clock to that of [`get_time`].
pub(super) fn to_history_time(time: Timestamp) -> Timestamp {
    time + Duration::from_micros(MAX_SEQ)
}

/// Returns the shortest break that counts. A track stays announced for one `retention` after its end, and a break
/// begins before it is detected.
pub(in crate::relay::recalls) fn get_min_break(context: &Context) -> Duration {
    context.timers.retention / 2
}

#[derive(Debug, Default)]
pub(super) struct OriginHistory {
    /// Contains every claim that the origin has had.
    pub ancestor: Option<Prefix>,
    /// The highest version of its claims (R5).
    claims_version: u64,
    /// Its claims at this relay's last outage of it. Without them, a gap names `ancestor`.
    pub lost_claims: Vec<Prefix>,
    /// When any relay is known to have reached it. The end is [`Timestamp::MAX`] while this one does.
    lifetime: Range<Timestamp>,
    pub reachable_since: Timestamp,
    /// Whether it still had claims at the end of `lifetime`.
    pub is_lost: bool,
    /// Whether a neighbour has had a working link with it until the end of its drain.
    pub is_drained: bool,
    /// A time by which the process had stopped.
    pub stopped_at: Timestamp,
    /// When the router last forgot it with no known stop.
    pub forgotten_at: Timestamp,
    /// This relay has reached it, or has reported its gaps, until this time.
    pub observed_until: Timestamp,
    /// The last break for which this relay has reported a gap. The end is [`Timestamp::MAX`] before the report.
    pub missed: Range<Timestamp>,
    /// When an edge first heard of it. Its `observed_until` may then be that of its neighbours.
    pub imported_at: Timestamp,
    /// When the gap is next evaluated.
    pub check_at: Option<Timestamp>,
}

impl OriginHistory {
    fn add_claim(&mut self, claim: &Prefix) {
        let ancestor = self.ancestor.get_or_insert_with(|| claim.clone());
        if !ancestor.contains(claim) {
            *ancestor = ancestor.find_common_ancestor(claim);
        }
    }

    fn extend_lifetime(&mut self, span: Range<Timestamp>) {
        let Range { start, end } = if self.lifetime.end == Timestamp::ZERO { &span } else { &self.lifetime };
        self.lifetime = span.start.min(*start)..span.end.max(*end);
    }

    fn is_reachable(&self) -> bool {
        self.lifetime.end == Timestamp::MAX
    }

    /// Returns whether this relay has reached it, and no longer does.
    pub fn was_reachable(&self) -> bool {
        self.reachable_since > Timestamp::ZERO && !self.is_reachable()
    }

    pub fn get_last_contact(&self, context: &Context) -> Timestamp {
        self.lifetime.end.min(get_time(context))
    }

    /// Returns whether none of its tombstones can have expired, although another relay may have known it for longer.
    pub fn is_within_tombstone_duration(&self, context: &Context) -> bool {
        self.lifetime.end < self.lifetime.start + context.timers.tombstone_duration / 2
    }

    /// If it stayed reachable after `stopped_at`, the relay that seemed to replace it only has the same id.
    pub fn has_stopped(&self, context: &Context) -> bool {
        self.get_last_contact(context) <= self.stopped_at + context.timers.retention
    }

    fn has_crashed(&self, context: &Context) -> bool {
        self.has_stopped(context) && !self.is_drained
    }

    /// Moves the start of `missed` from its crash to the clock's zero, because another relay has missed it for longer.
    /// Returns whether that is a change.
    pub fn extend_crash_report(&mut self, context: &Context) -> bool {
        self.has_crashed(context)
            && !self.missed.is_empty()
            && std::mem::take(&mut self.missed.start) > Timestamp::ZERO
    }

    pub fn mark_reachable(&mut self, context: &Context, claims: &[Prefix], claims_version: u64) {
        // In sorted order, the others lie between these two.
        claims.iter().min().into_iter().chain(claims.iter().max()).for_each(|claim| self.add_claim(claim));
        if !self.is_reachable() {
            (self.reachable_since, self.lost_claims) = (get_time(context), Vec::new());
            self.extend_lifetime(get_time(context)..Timestamp::MAX);
        }
        (self.is_lost, self.claims_version) = (false, claims_version);
    }

    pub fn mark_unreachable(&mut self, context: &Context, last_contact: Timestamp) {
        if self.is_reachable() {
            self.lifetime.end = last_contact;
            if self.check_at.is_none() || self.lifetime.end >= self.reachable_since + get_min_break(context) {
                self.observed_until = self.lifetime.end;
            }
        }
    }

    /// Merges a neighbour's `expiry`. Returns whether it was new.
    pub fn merge_expiry(&mut self, context: &Context, expiry: &Expiry) -> bool {
        let (end, duration) =
            (get_time(context).saturating_sub(expiry.age), context.timers.tombstone_duration);
        let start = end.saturating_sub(expiry.lifetime.unwrap_or(duration));
        let is_later = end > self.get_last_contact(context) + get_min_break(context);
        let is_new = match expiry.lifetime {
            Some(_) if self.is_reachable() => false,
            Some(_) if expiry.claims_version > self.claims_version => {
                // A new claim proves a new track, however short the break was.
                self.observed_until = self.observed_until.min(end.saturating_sub(get_min_break(context)));
                self.lost_claims.clear();
                true
            }
            // Otherwise this relay has seen it drop those claims.
            Some(_) => is_later && (self.is_lost || self.reachable_since == Timestamp::ZERO),
            None => is_later || self.find_expiry_time(context).is_none() && start < self.lifetime.start,
        };
        if is_new {
            self.is_lost = expiry.lifetime.is_some() || self.is_lost && !is_later;
            if self.is_lost || self.reachable_since == Timestamp::ZERO {
                self.claims_version = self.claims_version.max(expiry.claims_version);
            }
            self.extend_lifetime(start..end);
        }
        // An edge gets only the claims of a lost origin that are in its filter.
        if is_new || self.is_lost && self.reachable_since == Timestamp::ZERO {
            self.add_claim(&expiry.prefix);
        }
        is_new
    }

    pub fn build_expiry(&self, context: &Context, origin: OriginId) -> Option<Expiry> {
        let end = self.get_last_contact(context);
        Some(Expiry {
            origin,
            prefix: self.ancestor.clone()?,
            claims_version: self.claims_version,
            age: get_time(context).duration_since(end),
            is_missed: false,
            lifetime: self.is_lost.then(|| end.duration_since(self.lifetime.start)),
        })
    }

    /// Returns whether a relay that started at `started_at`, in the origin's outage, has yet to report its loss.
    pub fn has_unreported_loss(&self, context: &Context, started_at: Timestamp) -> bool {
        self.is_lost
            && self.reachable_since == Timestamp::ZERO
            && self.forgotten_at.max(self.missed.end) == Timestamp::ZERO
            && !self.has_stopped(context)
            && started_at < self.lifetime.end + FORGET_DELAY.max(context.timers.retention)
    }

    /// Returns false if [`Self::iter_messages`] has at most the `EXPIRY` of old tombstones, outside the origin's grace period.
    pub fn has_failure(&self, context: &Context) -> bool {
        !self.is_reachable() || self.is_drained || self.has_stopped(context)
    }

    /// Iterates over the messages for a new neighbour. It needs `EXPIRY` only if it `joins_partition`.
    pub fn iter_messages(
        &self,
        context: &Context,
        router: &Router,
        origin: OriginId,
        joins_partition: bool,
    ) -> impl Iterator<Item = SessionMessage<'static>> + use<> {
        let now = get_time(context);
        let age = now.duration_since(self.get_last_contact(context));
        let stop = SessionMessage::OriginStop { origin, age: now.duration_since(self.stopped_at) };
        // The neighbour gets no path to such an origin, and would otherwise never hear of it.
        let is_failing =
            router.is_in_grace_period(origin) || self.is_reachable() && self.has_stopped(context);
        let has_gap = self.is_lost || self.find_expiry_time(context).is_some();
        // The neighbour's previous process may have stopped before it could report the same gap.
        let is_missed =
            now < self.forgotten_at + context.timers.retention && self.forgotten_at <= self.missed.end;
        let expiry = self.build_expiry(context, origin);
        let messages = [
            (expiry.clone().filter(|_| is_failing))
                .map(|expiry| SessionMessage::Expiry(Expiry { lifetime: Some(Duration::ZERO), ..expiry })),
            (expiry.filter(|_| joins_partition && has_gap)).map(|expiry| {
                SessionMessage::Expiry(Expiry { is_missed: is_missed && self.is_lost, ..expiry })
            }),
            (age < FORGET_DELAY && self.is_drained).then_some(SessionMessage::OriginDrain(origin)),
            (age < FORGET_DELAY && self.has_stopped(context)).then_some(stop),
        ];
        messages.into_iter().flatten()
    }

    /// Returns when the newest tombstone that may have expired was created.
    pub fn find_expiry_time(&self, context: &Context) -> Option<Timestamp> {
        let time = self.get_last_contact(context).saturating_sub(context.timers.tombstone_duration);
        (time >= self.lifetime.start).then_some(time)
    }

    /// Returns until when a lost origin may have had publishers, if that may hide tracks from a receiver that has
    /// lacked it since `time`. No relay can tell a crash from a cut that precedes one, so only a drain needs a break.
    fn find_loss_time(&self, context: &Context, time: Timestamp) -> Option<Timestamp> {
        let end = self.lifetime.end.max(self.stopped_at).max(self.forgotten_at);
        (self.is_lost
            && (time + get_min_break(context) <= end
                || self.has_crashed(context) && time <= self.lifetime.end))
            .then_some(end)
    }

    /// Returns whether tombstones that a receiver has lacked since `time` may be gone.
    pub fn may_have_expired_tombstones(&self, context: &Context, time: Timestamp) -> bool {
        Some(time) <= self.find_expiry_time(context) || self.find_loss_time(context, time).is_some()
    }

    /// Returns whether this relay has reached it for the last `retention`.
    pub fn is_followed(&self, context: &Context) -> bool {
        self.is_reachable() && self.reachable_since + context.timers.retention < get_time(context)
    }

    /// Records that its process had stopped at `time`.
    pub fn mark_stopped(&mut self, time: Timestamp) {
        self.stopped_at = time;
        // An edge that has asked for it during its outage has missed what it has published since.
        if self.reachable_since == Timestamp::ZERO
            && self.missed.is_empty()
            && self.imported_at > Timestamp::ZERO
            && self.imported_at < time
        {
            self.observed_until = self.observed_until.min(self.lifetime.end);
        }
    }

    /// Returns whether it may hide tracks from this relay. Its path can arrive shortly before the `EXPIRY`.
    pub fn is_unobserved(&self, context: &Context) -> bool {
        !self.is_followed(context) && self.may_have_expired_tombstones(context, self.observed_until)
    }

    /// Returns the gap of a receiver that has had no path to the origin since `absent_since`. A loss counts only
    /// if it `is_loss_final`.
    pub fn find_gap(&self, context: &Context, absent_since: Timestamp, is_loss_final: bool) -> Option<Gap> {
        let build_gap = |prefixes, end, reason| {
            Some(Gap { prefixes, time: context.now, age: get_time(context).duration_since(end), reason })
        };
        let expiry_time = self.find_expiry_time(context).filter(|time| absent_since <= *time);
        let Some(end) = self.find_loss_time(context, absent_since).filter(|_| is_loss_final) else {
            let end = expiry_time?;
            return build_gap(Vec::from_iter(self.ancestor.clone()), end, PrefixGapReason::Expired);
        };
        let prefixes = match self.lost_claims.is_empty() || expiry_time.is_some() {
            true => Vec::from_iter(self.ancestor.clone()),
            false => self.lost_claims.clone(),
        };
        build_gap(prefixes, end, PrefixGapReason::OriginLost)
    }

    /// Returns when the break began for a subscriber that left at `time`: earlier, if this relay was in a break then.
    pub fn extend_absence(&self, time: Timestamp) -> Timestamp {
        if self.missed.contains(&time) { self.missed.start } else { time }
    }
}
