//! Fetches past groups by number, without moving the cursor of their track (D5, D10).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::event::{Event, Frame};
use super::inbound_tracks::InboundTracks;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::wire::SeekId;
use crate::wire::{Query, QueryBody, RecordKind, SeekTarget};
use crate::{Epoch, GapReason, Path, Prefix, PrefixSet, Scope, Seq, Timestamp};

/// Relays may drop a `SEEK`, so an unanswered one is repeated this often.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A fetch has one `SEEK` for each end of its groups, and then one for its `max_age`.
const AGE_INDEX: usize = 2;
const QUERY_COUNT: u64 = 3;

/// Why groups could not be fetched.
#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::IntoStaticStr, thiserror::Error)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum FetchError {
    #[error("the group has expired; the oldest retained one is {oldest_group}")]
    Expired { oldest_group: u64 },
    #[error("the group is still open, or has not begun")]
    Incomplete,
    #[error("the interest set covers no track with this path and epoch")]
    UnknownTrack,
    #[error("no reachable cache has the group")]
    Unavailable,
    #[error("the groups exceed `max_group_bytes`")]
    TooLarge,
}

#[derive(Debug, Default)]
pub(super) struct GroupFetches {
    /// By `fetch_id`.
    fetches: BTreeMap<u64, GroupFetch>,
    last_fetch_id: u64,
    /// When a record of any fetch last arrived.
    last_record_at: Timestamp,
    /// The earliest fetch that has had a `POSITION` since the last retry.
    first_answered_id: Option<u64>,
}

#[derive(Debug)]
struct GroupFetch {
    path: Path,
    epoch: Epoch,
    /// The first group, and the one after the last.
    groups: [u64; 2],
    /// The `seq` of each of `groups`, once it is known. The first advances as records are read.
    seqs: [Option<Seq>; 2],
    /// The greatest age of the first group and the time of the request, until the publisher has confirmed it.
    max_age: Option<(Duration, Timestamp)>,
    /// The group and the index of the next frame.
    position: (u64, u64),
    fragments: Vec<u8>,
    frames: Vec<Frame>,
    byte_count: usize,
    last_progress_at: Timestamp,
    /// When records in an `overload` gap may be requested again.
    refetch_at: Timestamp,
}

impl GroupFetches {
    /// Returns the `fetch_id` of the one [`Event::Fetched`] that follows.
    pub fn start_fetch(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        (path, epoch): (Path, Epoch),
        (groups, max_age): (Range<u64>, Option<Duration>),
        is_covered: bool,
        events: &mut VecDeque<Event>,
    ) -> u64 {
        self.last_fetch_id += 1;
        let (fetch_id, (seqs, position, fragments, frames, byte_count)) =
            (self.last_fetch_id, Default::default());
        let (groups, last_progress_at) = ([groups.start, groups.end], context.now);
        let fetch = GroupFetch {
            path,
            epoch,
            groups,
            seqs,
            max_age: max_age.map(|age| (age, context.now)),
            position,
            fragments,
            frames,
            byte_count,
            last_progress_at,
            refetch_at: context.now,
        };
        self.fetches.insert(fetch_id, fetch);
        self.update_fetches(fetch_id..fetch_id + 1, events, |_, fetch| {
            if is_covered {
                fetch.send_seeks(context, inbound_tracks, fetch_id)
            } else {
                Err(FetchError::UnknownTrack)
            }
        });
        fetch_id
    }

    /// Fails the fetches that `interest` no longer covers after the removal of `prefixes`.
    pub fn cancel_uncovered(
        &mut self,
        prefixes: &[Prefix],
        interest: &PrefixSet,
        events: &mut VecDeque<Event>,
    ) {
        self.update_fetches(0..u64::MAX, events, |_, GroupFetch { path, .. }| {
            let is_uncovered = !interest.covers(path) && prefixes.iter().any(|prefix| prefix.contains(path));
            if is_uncovered { Err(FetchError::UnknownTrack) } else { Ok(false) }
        });
    }

    /// Precedes the delivery of the track's live records, which drops the earlier ones.
    #[inline]
    pub fn handle_track_readable(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        events: &mut VecDeque<Event>,
    ) {
        if !self.fetches.is_empty() {
            let mut last_record_at = self.last_record_at;
            self.update_fetches(0..u64::MAX, events, |_, fetch| {
                let old_byte_count = fetch.byte_count;
                let is_complete =
                    fetch.epoch == inbound_tracks[id].epoch && fetch.read_records(context, inbound_tracks)?;
                if fetch.byte_count > old_byte_count {
                    last_record_at = context.now;
                }
                Ok(is_complete)
            });
            self.last_record_at = last_record_at;
        }
    }

    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        answer: &Query,
        events: &mut VecDeque<Event>,
    ) {
        let (QueryBody::Position { path, epoch, start, is_retained, end_seq }, SeekId::Fetch { number }) =
            (&answer.body, answer.query_id.into())
        else {
            return;
        };
        let is_behind = inbound_tracks
            .get_store()
            .find(path, *epoch)
            .is_some_and(|id| *end_seq < inbound_tracks[id].known_end);
        let (fetch_id, index) = (number / QUERY_COUNT, (number % QUERY_COUNT) as usize);
        let mut first_answered_id = self.first_answered_id;
        self.update_fetches(fetch_id..fetch_id + 1, events, |_, fetch| {
            first_answered_id = Some(first_answered_id.map_or(fetch_id, |id| id.min(fetch_id)));
            if index == AGE_INDEX {
                if (path, *epoch) == (&fetch.path, fetch.epoch)
                    && fetch.max_age.take().is_some()
                    && *is_retained
                    && start.group > fetch.groups[0]
                {
                    return Err(FetchError::Expired { oldest_group: start.group });
                }
                return fetch.read_records(context, inbound_tracks);
            }
            let seq = &mut fetch.seqs[index];
            if seq.is_none() && (path, *epoch) == (&fetch.path, fetch.epoch) {
                if *is_retained {
                    *seq = Some(start.seq);
                    inbound_tracks.observe_position(path, *epoch, start.seq);
                } else if start.group < fetch.groups[index] && fetch.is_held(inbound_tracks) {
                    return Err(FetchError::Incomplete);
                } else if start.group > fetch.groups[index] || !is_behind {
                    // An origin that the publisher has left lacks the later groups, which have not expired.
                    return Err(FetchError::Expired { oldest_group: start.group });
                }
            }
            fetch.read_records(context, inbound_tracks)
        });
        self.first_answered_id = first_answered_id;
    }

    /// Handles [`Timer::GroupFetches`].
    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        events: &mut VecDeque<Event>,
    ) {
        let (last_record_at, first_answered_id) = (self.last_record_at, self.first_answered_id.take());
        self.update_fetches(0..u64::MAX, events, |fetch_id, fetch| {
            // The relay drops its `SEEK`s while those of earlier fetches use the allowance.
            if first_answered_id.is_some_and(|id| id < fetch_id)
                && fetch.find_track(inbound_tracks)?.is_some()
            {
                fetch.last_progress_at = context.now;
            }
            // Its records may be queued behind those of other fetches.
            if fetch.seqs.iter().all(Option::is_some)
                && fetch.max_age.is_none()
                && fetch.find_track(inbound_tracks)?.is_some()
            {
                fetch.last_progress_at = fetch.last_progress_at.max(last_record_at);
            }
            // A failover takes less than this (L4).
            if context.now >= fetch.last_progress_at + context.timers.retention / 2 {
                return Err(FetchError::Unavailable);
            }
            Ok(fetch.send_seeks(context, inbound_tracks, fetch_id)?
                || fetch.read_records(context, inbound_tracks)?)
        });
    }

    /// Reports and removes each fetch for which `update` fails or returns true.
    #[cold]
    fn update_fetches(
        &mut self,
        fetch_ids: Range<u64>,
        events: &mut VecDeque<Event>,
        mut update: impl FnMut(u64, &mut GroupFetch) -> Result<bool, FetchError>,
    ) {
        let report_result = |&fetch_id: &u64, fetch: &mut GroupFetch| {
            let result = match update(fetch_id, fetch) {
                Ok(false) => return false,
                result => result.map(|_| std::mem::take(&mut fetch.frames)),
            };
            events.push_back(Event::Fetched { fetch_id, result });
            true
        };
        self.fetches.extract_if(fetch_ids, report_result).for_each(drop);
    }
}

/// Each step returns whether the fetch is complete.
impl GroupFetch {
    /// Returns `None` while the track has no route, but may get one.
    fn find_track(&self, inbound_tracks: &InboundTracks) -> Result<Option<TrackId>, FetchError> {
        match inbound_tracks.get_store().find(&self.path, self.epoch) {
            None if inbound_tracks.is_synced(&self.path) => Err(FetchError::UnknownTrack),
            Some(id) if inbound_tracks[id].is_denied => Err(FetchError::UnknownTrack),
            id => Ok(id.filter(|id| inbound_tracks.find_supplier(*id).is_some())),
        }
    }

    fn is_held(&self, inbound_tracks: &InboundTracks) -> bool {
        let id = inbound_tracks.get_store().find(&self.path, self.epoch);
        id.is_some_and(|id| inbound_tracks.get_availability(id) == Availability::Held)
    }

    fn send_seeks(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        fetch_id: u64,
    ) -> Result<bool, FetchError> {
        context.timer_table.set_if_earlier(Timer::GroupFetches, context.now + RETRY_INTERVAL);
        let Some(id) = self.find_track(inbound_tracks)? else { return Ok(false) };
        let ([first_group, end_group], join) = (self.groups, inbound_tracks[id].join);
        if first_group >= end_group {
            return Ok(true);
        } else if first_group >= join.group {
            // A held route does not advance `join`.
            if !self.is_held(inbound_tracks) {
                return Err(FetchError::Incomplete);
            }
        } else if end_group >= join.group {
            self.seqs[1].get_or_insert(join.seq);
        }
        let groups = (0..2).filter(|index| self.seqs[*index].is_none());
        let age = self
            .max_age
            .map(|(age, time)| (AGE_INDEX, SeekTarget::Age(age + context.now.duration_since(time))));
        for (index, target) in groups.map(|index| (index, SeekTarget::Group(self.groups[index]))).chain(age) {
            let Some(slot) = inbound_tracks.find_supplier(id) else { break };
            let body = QueryBody::Seek { path: self.path.clone(), epoch: self.epoch, target };
            let query_id = SeekId::Fetch { number: QUERY_COUNT * fetch_id + index as u64 }.into();
            context.try_send_message(slot, Query::new(query_id, Scope::ANY, body).into());
        }
        Ok(false)
    }

    fn read_records(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
    ) -> Result<bool, FetchError> {
        let Some(id) = self.find_track(inbound_tracks)? else { return Ok(false) };
        let ([Some(cursor), Some(end)], None) = (&mut self.seqs, self.max_age) else { return Ok(false) };
        while cursor < end {
            let Some(record) = inbound_tracks[id].log.get(*cursor).map(|record| record.decode()) else {
                return match inbound_tracks.resolve_missing(context, id, *cursor..*end, false) {
                    Some(gap) if gap.reason == GapReason::Expired => {
                        Err(FetchError::Expired { oldest_group: gap.last_group + 1 })
                    }
                    // The live stream has skipped the record, which a cache may still have.
                    Some(gap) if gap.reason == GapReason::Overload => {
                        if context.now >= self.refetch_at {
                            self.refetch_at = context.now + RETRY_INTERVAL;
                            inbound_tracks.request_records(context, id, *cursor..*end);
                        }
                        Ok(false)
                    }
                    Some(_) => Err(FetchError::Unavailable),
                    None => Ok(false),
                };
            };
            if let RecordKind::GroupStart { group } = record.kind {
                (self.position, self.fragments) = ((group, 0), Vec::new());
            }
            self.byte_count += size_of::<Frame>() + record.payload.len();
            if self.byte_count > context.limits.max_group_bytes {
                return Err(FetchError::TooLarge);
            }
            self.fragments.extend_from_slice(record.payload);
            if !record.has_more_fragments {
                let ((group, index), payload) = (self.position, std::mem::take(&mut self.fragments));
                self.frames.push(Frame::new(self.path.clone(), self.epoch, group, index, payload.into()));
                self.position.1 += 1;
            }
            (*cursor, self.last_progress_at) = (*cursor + 1, context.now);
        }
        Ok(true)
    }
}
