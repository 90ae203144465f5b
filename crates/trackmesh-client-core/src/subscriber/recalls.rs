//! When a subscriber asks for the tracks that it may have missed (D12).

use std::collections::BTreeMap;
use std::ops::Range;

use super::inbound_tracks::InboundTracks;
use super::interest::{Interest, Request};
use crate::client::Client;
use crate::context::Context;
use crate::session::{Session, SessionTable};
use crate::slot::Slot;
use crate::wire::{Query, QueryBody, SessionMessage};
use crate::{OriginId, Prefix, PrefixSet, Scope, Timestamp};

/// The previous relay may have been in a break that its subscribers could not see, so every session that follows
/// or joins another sends one `RECALL`, as does the first if its listing is late. It sends another after an edit whose
/// listing took one retention, because tracks may have expired before that reached the origin. Edits may never stop, so
/// each wait and each time applies only to the paths that have stayed covered.
#[derive(Debug, Default)]
pub(super) struct Recalls {
    /// Since when no relay has been known to serve the interest, unless a session has recalled since.
    absent_since: Option<Timestamp>,
    /// Since when the interest set has not been empty.
    interested_since: Option<Timestamp>,
    /// The covered prefixes, possibly nested, that await their first listing, each with the time of its request.
    unlisted_prefixes: BTreeMap<Prefix, Timestamp>,
    /// The active sessions whose `RECALL` waits for a listing.
    waits: BTreeMap<Slot, Wait>,
    /// Whether a wait may have begun or ended since [`Self::send_recalls`].
    has_changes: bool,
    /// The active sessions that need no further `RECALL`.
    sessions: BTreeMap<Slot, FinishedWait>,
    /// The last partition that the primary session has had (L5), and when.
    partition: Option<(OriginId, Range<Timestamp>)>,
    /// The last `partition` that lasted for one `retention`, by when its relays have reported their gaps.
    settled_partition: Option<OriginId>,
}

#[derive(Debug)]
struct Wait {
    started_at: Timestamp,
    /// What is unlisted of the interest set. It is `None` until the edits from before `started_at` are applied.
    prefixes: Option<PrefixSet>,
}

#[derive(Debug)]
struct FinishedWait {
    started_at: Timestamp,
    /// What its `RECALL` covers, until the last page.
    absence: Option<Range<Timestamp>>,
}

impl Wait {
    fn poll_listing(&mut self, interest: &Interest, inbound_tracks: &InboundTracks, slot: Slot) -> bool {
        if interest.applied.is_empty() || interest.has_request_until(self.started_at) {
            self.prefixes = None;
            return false;
        }
        let prefixes = self.prefixes.get_or_insert_with(|| interest.applied.clone());
        while let Some(prefix) = { prefixes.iter().next().cloned() } {
            if !inbound_tracks.is_session_synced(slot, &prefix) {
                return false;
            }
            prefixes.remove(&prefix);
        }
        true
    }
}

/// Iterates over the part of `prefix` that `interest` covers.
fn iter_covered_parts<'a>(interest: &'a PrefixSet, prefix: &'a Prefix) -> impl Iterator<Item = Prefix> {
    let is_covered = interest.covers(prefix);
    is_covered
        .then_some(prefix)
        .into_iter()
        .chain(interest.iter_within(prefix).filter(move |_| !is_covered))
        .cloned()
}

impl Recalls {
    /// `interest` is the set after `request`.
    pub fn handle_applied(&mut self, Request { requested_at, edit, .. }: &Request, interest: &PrefixSet) {
        self.interested_since =
            (!interest.is_empty()).then(|| self.interested_since.unwrap_or(*requested_at));
        self.has_changes |= !self.waits.is_empty();
        let mut entries = Vec::from_iter(edit.add.iter().map(|prefix| (prefix.clone(), *requested_at)));
        for removed in edit.remove.iter().filter(|prefix| !interest.covers(prefix)) {
            for (prefix, time) in self.unlisted_prefixes.extract_if(removed.to_range(), |_, _| true) {
                entries.extend(iter_covered_parts(interest, &prefix).map(|part| (part, time)));
            }
            for prefixes in self.waits.values_mut().filter_map(|wait| wait.prefixes.as_mut()) {
                for prefix in prefixes.remove_within(removed) {
                    iter_covered_parts(interest, &prefix).for_each(|part| _ = prefixes.insert(part));
                }
            }
        }
        for (prefix, time) in entries {
            let oldest_time = self.unlisted_prefixes.entry(prefix).or_insert(time);
            *oldest_time = time.min(*oldest_time);
        }
    }

    #[inline]
    pub fn has_changes(&self) -> bool {
        self.has_changes
    }

    pub fn has_recalled(&self, slot: Slot) -> bool {
        self.sessions.contains_key(&slot)
    }

    /// Follows a listing within `ancestor`. If it is late, the sessions recall again. Each then waits for all earlier
    /// edits, so its waits start at least one retention apart, which is the rate that a relay serves.
    pub fn handle_listing(&mut self, context: &Context, inbound_tracks: &InboundTracks, ancestor: &Prefix) {
        for (_, time) in self
            .unlisted_prefixes
            .extract_if(ancestor.to_range(), |prefix, _| inbound_tracks.is_synced(prefix))
        {
            if context.now >= time + context.timers.retention
                && self.sessions.values().all(|wait| wait.started_at < time)
            {
                self.absent_since = self.absent_since.into_iter().chain([time]).min();
                self.sessions.clear();
                self.waits.retain(|_, wait| time <= wait.started_at);
                self.has_changes = true;
            }
        }
    }

    /// Handles `TOMBSTONES`. The one with the `query_id` of a `RECALL` is its last, and so ends its absence.
    pub fn handle_page(&mut self, slot: Slot, query_id: u64) {
        if let Some(wait) = self.sessions.get_mut(&slot) {
            wait.absence.take_if(|absence| absence.end.as_micros() == query_id);
        }
    }

    pub fn handle_closed(&mut self, context: &Context, session: &Session) {
        self.waits.remove(&session.id.into());
        if let Some(FinishedWait { absence, .. }) = self.sessions.remove(&session.id.into())
            && self.sessions.is_empty()
        {
            let last_round_trip = session.detector.get_last_round_trip();
            let absence = absence.filter(|Range { start, end }| {
                // The relay answers at once. After a long absence the origins may add a gap.
                let timeout = context.timers.retention / 2;
                last_round_trip <= if *start + timeout < *end { *end + timeout } else { *end }
            });
            self.absent_since = Some(absence.map_or(last_round_trip, |absence| absence.start));
        }
    }

    /// Sends `RECALL` on each new active session that has listed the interest from the start of its wait.
    pub fn send_recalls(
        &mut self,
        context: &mut Context,
        sessions: &SessionTable,
        client: &Client,
        interest: &Interest,
        inbound_tracks: &InboundTracks,
    ) {
        self.has_changes = false;
        let primary = client.get_primary().filter(|slot| self.sessions.contains_key(slot));
        self.update_partition(context, primary.map(|slot| &sessions[slot]));
        let scope = inbound_tracks.get_scope();
        for slot in client.iter_active_slots().filter(|_| scope.has_records()) {
            if self.sessions.contains_key(&slot) {
                continue;
            }
            let wait = self.waits.entry(slot).or_insert(Wait { started_at: context.now, prefixes: None });
            // Edits can remove all that a wait needs before the relay's `HELLO` has arrived.
            if !wait.poll_listing(interest, inbound_tracks, slot) || sessions[slot].peer.is_none() {
                continue;
            }
            let started_at = self.waits.remove(&slot).expect("`slot` has a wait").started_at;
            let prefix = interest.applied.find_common_ancestor().expect("a listed interest set is not empty");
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
            // Another session may have yet to list them, and will cause no further `RECALL` of these.
            let late_times = (self.unlisted_prefixes.values().copied())
                .filter(|time| *time <= started_at && context.now >= *time + context.timers.retention);
            let absent_since = late_times.chain(absent_since).min();
            let absence = absent_since.map(|time| time..context.now);
            self.sessions.insert(slot, FinishedWait { started_at, absence });
            if let Some(time) = absent_since {
                let until = self.partition.as_ref().map(|(_, span)| span.end).max(self.interested_since);
                let (partition, age) =
                    (self.settled_partition, context.now.duration_since(until.unwrap_or(time)));
                context.send_message(slot, SessionMessage::LastPartition { partition, age });
                let body = QueryBody::Recall { prefix, max_age: context.now.duration_since(time), cursor: 0 };
                context.send_message(slot, Query::new(context.now.as_micros(), Scope::ANY, body).into());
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
