//! When a subscriber asks for the tracks that it may have missed (D12).

use std::collections::BTreeMap;
use std::ops::Range;

use super::feed::Feed;
use super::interest::Request;
use crate::client::Client;
use crate::context::Context;
use crate::session::{Session, SessionTable};
use crate::slot::Slot;
use crate::wire::{Query, QueryBody, SessionMessage};
use crate::{OriginId, PrefixSet, Scope, Timestamp};

/// The previous relay may have been in a break that its subscribers could not see, so every session that follows
/// or joins another sends one `RECALL`, as does the first if its listing is late. It sends another after edits whose
/// listing took one retention, because tracks may have expired before those reached the origin.
#[derive(Debug, Default)]
pub(super) struct Recalls {
    /// Since when no relay has been known to serve the interest, unless a session has recalled since.
    absent_since: Option<Timestamp>,
    /// Since when the interest set has not been empty.
    interested_since: Option<Timestamp>,
    /// When the oldest added prefix was requested, until every edit is listed.
    unlisted_since: Option<Timestamp>,
    /// The active sessions that need no further `RECALL`, each with the absence that its own has covered.
    sessions: BTreeMap<Slot, Option<Range<Timestamp>>>,
    /// The last partition that the primary session has had (L5), and when.
    partition: Option<(OriginId, Range<Timestamp>)>,
    /// The last `partition` that lasted for one `retention`, by when its relays have reported their gaps.
    settled_partition: Option<OriginId>,
}

impl Recalls {
    /// `interest` is the set after `request`.
    pub fn handle_applied(&mut self, request: &Request, interest: &PrefixSet) {
        let requested_at = request.requested_at;
        self.unlisted_since = self.unlisted_since.or((!request.edit.add.is_empty()).then_some(requested_at));
        self.interested_since = (!interest.is_empty()).then(|| self.interested_since.unwrap_or(requested_at));
    }

    #[inline]
    pub fn has_unlisted_edits(&self) -> bool {
        self.unlisted_since.is_some()
    }

    /// Records that every requested edit is applied and listed. Returns whether the sessions must recall again.
    pub fn handle_edits_listed(&mut self, context: &Context) -> bool {
        let is_late = |time: &Timestamp| context.now >= *time + context.timers.retention;
        let Some(unlisted_since) = self.unlisted_since.take().filter(is_late) else { return false };
        // A new session's `RECALL` may have followed the same listing.
        let is_covered =
            |absence: &Range<Timestamp>| absence.start <= unlisted_since && absence.end == context.now;
        if self.sessions.values().flatten().any(is_covered) {
            return false;
        }
        self.absent_since = self.absent_since.into_iter().chain([unlisted_since]).min();
        self.sessions.clear();
        true
    }

    pub fn handle_closed(&mut self, context: &Context, session: &Session) {
        let (absence, last_round_trip) =
            (self.sessions.remove(&session.id.into()), session.detector.get_last_round_trip());
        if absence.is_some() && self.sessions.is_empty() {
            let absence = absence.flatten().filter(|Range { start, end }| {
                // The relay answers at once. After a long absence the origins may add a gap, and no message marks the last.
                let timeout = context.timers.retention / 2;
                last_round_trip <= if *start + timeout < *end { *end + timeout } else { *end }
            });
            self.absent_since = Some(absence.map_or(last_round_trip, |absence| absence.start));
        }
    }

    /// Sends `RECALL` on each new active session that has listed all that is live.
    pub fn send_recalls(
        &mut self,
        context: &mut Context,
        sessions: &SessionTable,
        client: &Client,
        feed: &Feed,
    ) {
        let primary = client.get_primary().filter(|slot| self.sessions.contains_key(slot));
        self.update_partition(context, primary.map(|slot| &sessions[slot]));
        let scope = feed.get_scope();
        for slot in client.iter_active_slots().filter(|_| scope.has_records()) {
            if self.sessions.contains_key(&slot) {
                continue;
            }
            let Some(prefix) = feed.get_listed_interest(slot).and_then(PrefixSet::find_common_ancestor)
            else {
                continue;
            };
            let round_trips =
                self.sessions.keys().map(|other| sessions[*other].detector.get_last_round_trip());
            let absent_since = self.absent_since.take().or(round_trips.max());
            let absent_since = match absent_since {
                Some(_) => absent_since.max(self.interested_since),
                // This is the first listing. A track stays announced for one retention after its end.
                None => {
                    self.interested_since.filter(|time| context.now >= *time + context.timers.retention / 2)
                }
            };
            self.sessions.insert(slot, absent_since.map(|time| time..context.now));
            if let Some(time) = absent_since {
                let until = self.partition.as_ref().map(|(_, span)| span.end).max(self.interested_since);
                let (partition, age) =
                    (self.settled_partition, context.now.duration_since(until.unwrap_or(time)));
                context.send_message(slot, SessionMessage::LastPartition { partition, age });
                let body = QueryBody::Recall { prefix, max_age: context.now.duration_since(time), cursor: 0 };
                context.send_message(slot, Query::new(0, Scope::ANY, body).into());
            }
            if Some(slot) == client.get_primary() {
                self.update_partition(context, Some(&sessions[slot]));
            }
        }
    }

    fn update_partition(&mut self, context: &Context, primary: Option<&Session>) {
        if let Some((origin, span)) = &mut self.partition {
            span.end = span.end.min(context.now);
            if span.start + context.timers.retention <= span.end {
                self.settled_partition = Some(*origin);
            }
        }
        if let Some(origin) = primary.and_then(|session| session.get_peer().partition) {
            let previous = self.partition.take().filter(|previous| previous.0 == origin);
            self.partition =
                Some((origin, previous.map_or(context.now, |(_, span)| span.start)..Timestamp::MAX));
        }
    }
}
