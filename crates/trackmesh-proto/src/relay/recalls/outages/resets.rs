//! The publishers' reports of crashed origins (D12).
//!
//! Every time in this module is on the clock of [`get_time`].

use std::collections::BTreeMap;

use super::history::{get_min_break, get_time};
use crate::budget::Work;
use crate::context::Context;
use crate::routing::FORGET_DELAY;
use crate::wire::{OriginReset, SessionMessage};
use crate::{OriginId, SessionId, Timestamp};

/// A report beyond this limit or the next is dropped, which can only cause a needless gap.
const MAX_RESETS: usize = 4096;
const MAX_RESETS_PER_PUBLISHER: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Resets {
    /// By origin and publisher id.
    entries: BTreeMap<(OriginId, u64), Entry>,
}

#[derive(Debug)]
struct Entry {
    refused_at: Timestamp,
    publisher_count: u64,
    /// `None` if a neighbour has passed the report on.
    publisher_session: Option<SessionId>,
}

impl Resets {
    /// Returns whether `reset` is new, and has been stored.
    pub fn insert(
        &mut self,
        context: &mut Context,
        reset: OriginReset,
        publisher_session: Option<SessionId>,
    ) -> bool {
        let (now, key) = (get_time(context), (reset.origin, reset.publisher_id));
        let refused_at = now.saturating_sub(reset.age);
        let is_duplicate = |entry: &Entry| refused_at <= entry.refused_at + get_min_break(context);
        if reset.age >= FORGET_DELAY || self.entries.get(&key).is_some_and(is_duplicate) {
            return false;
        }
        context.budget.spend(Work::Read, self.entries.len());
        let lifetime =
            FORGET_DELAY.saturating_add(context.timers.tombstone_duration.max(context.timers.retention));
        self.entries.retain(|_, entry| now < entry.refused_at + lifetime);
        let sessions = self.entries.values().filter_map(|entry| entry.publisher_session);
        let has_capacity = self.entries.len() < MAX_RESETS
            && sessions.filter(|session| Some(*session) == publisher_session).count()
                < MAX_RESETS_PER_PUBLISHER;
        if has_capacity {
            self.entries
                .insert(key, Entry { refused_at, publisher_count: reset.publisher_count, publisher_session });
        }
        has_capacity
    }

    /// Returns whether `origin` refused all its publishers within `get_min_break` of `last_contact`. They have
    /// survived it, so they name each track that it has not passed on.
    pub fn has_crashed(&self, context: &Context, origin: OriginId, last_contact: Timestamp) -> bool {
        let window =
            last_contact.saturating_sub(get_min_break(context))..last_contact + get_min_break(context);
        let counts = (self.entries.range((origin, 0)..=(origin, u64::MAX)))
            .filter_map(|(_, entry)| window.contains(&entry.refused_at).then_some(entry.publisher_count));
        counts.clone().max().is_some_and(|publisher_count| counts.count() as u64 >= publisher_count)
    }

    /// Iterates over the messages for a new neighbour.
    pub fn iter_messages(&self, now: Timestamp) -> impl Iterator<Item = SessionMessage<'static>> {
        self.entries.iter().filter_map(move |(&(origin, publisher_id), entry)| {
            let (age, publisher_count) = (now.duration_since(entry.refused_at), entry.publisher_count);
            let reset = OriginReset { origin, publisher_id, publisher_count, age };
            (age < FORGET_DELAY).then_some(SessionMessage::OriginReset(reset))
        })
    }
}
