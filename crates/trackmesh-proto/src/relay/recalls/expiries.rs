//! Which origins may have dropped tombstones, so that the other side of a long partition learns of it (D12).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::context::Context;
use crate::limits::MAX_SEQ;
use crate::wire::{Expiry, SessionMessage};
use crate::{OriginId, Prefix, Timestamp};

/// Bounds the entries of origins that the router no longer has.
const MAX_FORGOTTEN_ORIGINS: usize = 1024;

/// Returns the time on this module's clock, whose zero precedes any expiry that a neighbour can report.
fn get_time(context: &Context) -> Timestamp {
    context.now + Duration::from_micros(MAX_SEQ)
}

#[derive(Debug, Default)]
pub(super) struct Expiries {
    entries: BTreeMap<OriginId, Entry>,
    /// In the order in which they were forgotten. Some may have returned, and some have no entry.
    forgotten_origins: VecDeque<(OriginId, Timestamp)>,
    /// The latest time that has left `forgotten_origins`. A neighbour may still have that entry.
    evicted_until: Timestamp,
}

#[derive(Debug)]
struct Entry {
    /// Contains every claim that the origin has had.
    prefix: Prefix,
    /// The highest version of its claims (R5).
    claims_version: u64,
    /// Since when the router has had the origin.
    known_since: Option<Timestamp>,
    /// It is [`Timestamp::MAX`] while the origin is reachable.
    unreachable_at: Timestamp,
    /// The expiries until this time have been observed or reported.
    accounted_until: Timestamp,
    /// The latest possible expiry, apart from those since `known_since`.
    last_expiry: Option<Timestamp>,
    /// When the origin was reachable, if it then failed with claims and has not returned.
    loss: Option<Range<Timestamp>>,
}

impl Entry {
    /// Returns the latest time at which the origin had been claiming for a tombstone's lifetime.
    fn find_last_expiry(&self, context: &Context) -> Option<Timestamp> {
        let end = self.unreachable_at.min(get_time(context));
        let is_old = self.known_since.is_some_and(|start| start + context.timers.tombstone_duration <= end);
        is_old.then_some(end).max(self.last_expiry)
    }
}

impl Expiries {
    fn extend_entry(&mut self, origin: OriginId, prefix: &Prefix) -> &mut Entry {
        let entry = self.entries.entry(origin).or_insert_with(|| Entry {
            prefix: prefix.clone(),
            claims_version: 0,
            known_since: None,
            unreachable_at: Timestamp::ZERO,
            accounted_until: self.evicted_until,
            loss: None,
            last_expiry: None,
        });
        if !entry.prefix.contains(prefix) {
            entry.prefix = entry.prefix.find_common_ancestor(prefix);
        }
        entry
    }

    pub fn mark_reachable(
        &mut self,
        context: &Context,
        origin: OriginId,
        claims: &[Prefix],
        claims_version: u64,
    ) {
        // In sorted order, the others lie between these two.
        if let Some((first, last)) = claims.iter().min().zip(claims.iter().max()) {
            self.extend_entry(origin, first);
            let entry = self.extend_entry(origin, last);
            (entry.loss, entry.claims_version) = (None, claims_version);
            (entry.known_since, entry.unreachable_at) =
                (entry.known_since.or(Some(get_time(context))), Timestamp::MAX);
        }
    }

    pub fn mark_unreachable(&mut self, context: &Context, origin: OriginId) {
        self.entries
            .entry(origin)
            .and_modify(|entry| entry.unreachable_at = entry.unreachable_at.min(get_time(context)));
    }

    /// Follows [`Self::mark_unreachable`] if the origin still had claims.
    pub fn mark_lost(&mut self, origin: OriginId) {
        if let Some(entry) = self.entries.get_mut(&origin) {
            entry.loss = entry.known_since.map(|start| start..entry.unreachable_at);
        }
    }

    /// Only a relay that `has_absent_neighbour` can border a partition, so another keeps just the id of a brief origin.
    pub fn mark_forgotten(&mut self, context: &Context, origin: OriginId, has_absent_neighbour: bool) {
        self.mark_unreachable(context, origin);
        let Some(entry) = self.entries.get_mut(&origin) else { return };
        entry.last_expiry = entry.find_last_expiry(context);
        entry.accounted_until = entry.accounted_until.max(entry.unreachable_at);
        let Some(known_since) = entry.known_since.take() else { return };
        // Another relay may have known the origin for somewhat longer.
        let is_brief = entry.last_expiry.is_none()
            && entry.unreachable_at < known_since + context.timers.tombstone_duration / 2;
        if is_brief && !has_absent_neighbour {
            self.entries.remove(&origin);
        }
        self.push_forgotten_origin(origin, get_time(context));
    }

    fn push_forgotten_origin(&mut self, origin: OriginId, time: Timestamp) {
        self.forgotten_origins.push_back((origin, time));
        if self.forgotten_origins.len() >= MAX_FORGOTTEN_ORIGINS
            && let Some((oldest, time)) = self.forgotten_origins.pop_front()
            && self.entries.get(&oldest).is_none_or(|entry| entry.known_since.is_none())
        {
            self.entries.remove(&oldest);
            self.evicted_until = self.evicted_until.max(time);
        }
    }

    pub fn iter_messages(&self, context: &Context) -> impl Iterator<Item = SessionMessage<'static>> {
        self.entries.iter().flat_map(move |(&origin, entry)| {
            let loss = entry.loss.as_ref().map(|span| (span.end, Some(span.end.duration_since(span.start))));
            let expiry = entry.find_last_expiry(context).map(|time| (time, None));
            loss.into_iter().chain(expiry).map(move |(time, lifetime)| {
                let (prefix, age) = (entry.prefix.clone(), get_time(context).duration_since(time));
                let claims_version = entry.claims_version;
                SessionMessage::Expiry(Expiry {
                    origin,
                    prefix,
                    claims_version,
                    age,
                    is_missed: false,
                    lifetime,
                })
            })
        })
    }

    /// Merges an `EXPIRY`.
    pub fn insert(
        &mut self,
        context: &Context,
        &Expiry { origin, ref prefix, claims_version, age, is_missed, lifetime }: &Expiry,
    ) -> Knowledge {
        // Transit shortens an age by less than this.
        let (time, max_error) = (get_time(context).saturating_sub(age), context.timers.retention);
        let is_new = !self.entries.contains_key(&origin);
        let is_known = match self.entries.get(&origin) {
            Some(entry) if entry.unreachable_at == Timestamp::MAX => lifetime.is_some(),
            // The sender may have reached the origin after this relay had lost it.
            Some(entry) => {
                lifetime.is_some()
                    && claims_version <= entry.claims_version
                    && entry.loss.as_ref().is_none_or(|loss| time <= loss.end + max_error / 2)
            }
            None if time <= self.evicted_until + max_error => true,
            None => {
                lifetime.is_some()
                    && !is_missed
                    && self
                        .forgotten_origins
                        .iter()
                        .any(|(other, forgotten_at)| *other == origin && time <= *forgotten_at)
            }
        };
        if is_known {
            return Knowledge::Current;
        }
        let entry = self.extend_entry(origin, prefix);
        if let Some(lifetime) = lifetime {
            entry.claims_version = entry.claims_version.max(claims_version);
            (entry.loss, entry.accounted_until) = (Some(time.saturating_sub(lifetime)..time), time);
            self.push_forgotten_origin(origin, time);
            return Knowledge::Unobserved;
        }
        if entry.find_last_expiry(context).is_some_and(|last| time <= last + max_error) {
            return Knowledge::Current;
        }
        let is_observed = entry.known_since.is_some_and(|start| start + max_error < time)
            || time <= entry.accounted_until + context.timers.tombstone_duration;
        (entry.last_expiry, entry.accounted_until) = (Some(time), entry.accounted_until.max(time));
        if is_new {
            self.push_forgotten_origin(origin, time);
        }
        if is_observed { Knowledge::Observed } else { Knowledge::Unobserved }
    }
}

/// What a relay knew of an expiry before a neighbour reported it.
pub(super) enum Knowledge {
    /// It had the same report.
    Current,
    /// Its router had the origin while the tombstones were kept.
    Observed,
    Unobserved,
}
