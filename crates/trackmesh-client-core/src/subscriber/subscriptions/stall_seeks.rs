//! The `SEEK`s of one step of a stall's recovery, and what their answers show of a backup (D10).

use std::ops::Range;
use std::time::Duration;

use super::breaks::SEEK_RETRY_INTERVAL;
use crate::context::Context;
use crate::store::{Track, TrackId};
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::wire::{JoinPoint, Query, QueryBody, SeekId, SeekTarget};
use crate::{Scope, Seq, Timestamp};

/// A backup that was sending for less of a stall has stalled with it, as when two encoders lose their common input.
pub(super) const MIN_SENDING_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Step {
    pub started_at: Timestamp,
    pub retry_at: Timestamp,
    pub backup: Option<TrackId>,
    /// The backup's groups that were open at the start and at the end of the stall.
    pub bounds: [Option<JoinPoint>; 2],
    /// The extent of the backup in the answers.
    pub backup_end_seq: Seq,
    /// The backup's own stalls since the first of them.
    pub backup_stalls: Vec<(Seq, Range<Timestamp>)>,
    /// Whether the backup's first record followed the stall.
    pub has_started_later: bool,
}

impl Step {
    pub fn new(now: Timestamp) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    fn get_query_id(&self, index: usize) -> u64 {
        SeekId::Stall { started_at: self.started_at, is_end: index == 1 }.into()
    }

    pub fn find_query_index(&self, answer: &Query) -> Option<usize> {
        (0..2).find(|index| self.get_query_id(*index) == answer.query_id)
    }

    /// Handles an answer about track `id`. Returns false if it is not one about the backup of this step.
    pub fn handle_backup_answer(&mut self, now: Timestamp, id: TrackId, answer: &Query) -> bool {
        let Some(index) = self.find_query_index(answer).filter(|_| self.backup == Some(id)) else {
            return false;
        };
        if index == 0 && self.backup_stalls.is_empty() {
            self.backup_stalls = iter_listed_stalls(now, answer).collect();
        }
        if let QueryBody::History { expired_start: Some(start), .. } | QueryBody::Position { start, .. } =
            answer.body
        {
            self.bounds[index].get_or_insert(start);
        }
        if let QueryBody::Position { end_seq, .. } = answer.body {
            self.backup_end_seq = self.backup_end_seq.max(end_seq);
        }
        if let (1, QueryBody::Position { start, is_retained: false, .. }) = (index, &answer.body) {
            self.has_started_later = start.seq == Seq::ZERO;
        }
        true
    }

    /// Returns whether the backup's own stalls leave nearly none of `period` to its records from `first_seq`.
    pub fn is_backup_silent(&self, first_seq: Seq, period: &Range<Timestamp>) -> bool {
        let overlaps = self.backup_stalls.iter().map(|(next_seq, own)| {
            let start = if *next_seq <= first_seq { period.start } else { own.start.max(period.start) };
            own.end.min(period.end).duration_since(start)
        });
        let stalled_duration: Duration = overlaps.sum();
        self.has_started_later
            || (!stalled_duration.is_zero()
                && period.start + stalled_duration + MIN_SENDING_DURATION > period.end)
    }

    /// Seeks each of `times` in track `id`, unless it has done so recently.
    pub fn send_seeks(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        times: &[Timestamp],
    ) {
        let Some(slot) = inbound_tracks.find_supplier(id).filter(|_| context.now >= self.retry_at) else {
            return;
        };
        self.retry_at = context.now + SEEK_RETRY_INTERVAL;
        for (index, time) in times.iter().enumerate() {
            let target = SeekTarget::Age(context.now.duration_since(*time));
            let body = QueryBody::Seek {
                path: inbound_tracks[id].path.clone(),
                epoch: inbound_tracks[id].epoch,
                target,
            };
            context.try_send_message(slot, Query::new(self.get_query_id(index), Scope::ANY, body).into());
        }
    }
}

pub(super) fn iter_listed_stalls(
    now: Timestamp,
    answer: &Query,
) -> impl Iterator<Item = (Seq, Range<Timestamp>)> {
    let stalls = if let QueryBody::History { stalls, .. } = &answer.body { &stalls[..] } else { &[] };
    stalls.iter().map(move |stall| {
        (stall.next_seq, now.saturating_sub(stall.start_age)..now.saturating_sub(stall.end_age))
    })
}

/// Returns the mean interval between the records of `track` before its join point.
pub(super) fn estimate_interval(now: Timestamp, track: &Track) -> Option<Duration> {
    let closed_duration = track.get_age(now).saturating_sub(now.duration_since(track.get_join_time(now)));
    closed_duration.checked_div(track.join.seq.0.try_into().ok()?)
}

/// Estimates when record `seq` of `track` was published, from its join point and its mean interval.
pub(super) fn estimate_write_time(now: Timestamp, track: &Track, seq: Seq) -> Option<Timestamp> {
    let (join_time, interval) = (track.get_join_time(now), estimate_interval(now, track)?);
    let distance = interval.checked_mul(seq.0.abs_diff(track.join.seq.0).try_into().ok()?)?;
    Some(match seq < track.join.seq {
        true => join_time.saturating_sub(distance),
        false => join_time + distance.min(now.duration_since(join_time)),
    })
}
