//! A publisher's answers to `SEEK` (D10).

use std::time::Duration;

use super::role::Publisher;
use crate::context::Context;
use crate::slot::Slot;
use crate::store::{Readers, Track, TrackId};
use crate::wire::{PastStall, Query, QueryBody, SeekTarget};
use crate::{Seq, Timestamp};

/// Bounds one `HISTORY`.
const MAX_STALL_COUNT: usize = 16;

/// Adds to its readers one at the group that was open at its time. A subscriber that made its request then needs
/// that group, however old its records are.
pub(super) struct JoiningReader<'a, R>(pub &'a R, pub Timestamp);

impl<R: Readers> Readers for JoiningReader<'_, R> {
    fn list_read_seqs(&self, id: TrackId, track: &Track, seqs: &mut Vec<Seq>) {
        self.0.list_read_seqs(id, track, seqs);
        seqs.extend(track.log.find_last_boundary(|(_, arrival)| *arrival <= self.1).map(|start| start.seq));
    }

    fn can_refetch_records(&self) -> bool {
        self.0.can_refetch_records()
    }

    fn may_serve_recovery(&self) -> bool {
        self.0.may_serve_recovery()
    }
}

impl Publisher {
    /// Answers `query`, which seeks `target` in track `id`.
    pub(super) fn answer_seek(
        &self,
        context: &mut Context,
        slot: Slot,
        mut query: Box<Query>,
        id: TrackId,
        target: SeekTarget,
    ) {
        let track = &self.get_tracks()[id];
        let position = track.answer_seek(context, target);
        if let SeekTarget::Age(age) = target
            && age > Duration::ZERO
        {
            let time = context.now.saturating_sub(age);
            let is_expired = matches!(position, QueryBody::Position { is_retained: false, .. });
            let expired_start = is_expired.then(|| self.tracks.find_group_start(id, time)).flatten();
            let stalls = self.list_stalls(context.now, track, time);
            if expired_start.is_some() || !stalls.is_empty() {
                let body = QueryBody::History {
                    path: track.path.clone(),
                    epoch: track.epoch,
                    expired_start,
                    stalls,
                };
                context.try_send_query(slot, Query { body, ..Query::clone(&query) }.into());
            }
        }
        query.body = position;
        context.try_send_query(slot, query);
    }

    /// Lists the stalls that have ended after `time`, and that a cached record of `track` follows.
    fn list_stalls(&self, now: Timestamp, track: &Track, time: Timestamp) -> Vec<PastStall> {
        let periods = self.stall_detector.iter_past_stalls(track.metadata.source.id);
        let stalls = periods.filter(|period| period.end > time).filter_map(|period| {
            // Arrival times are rounded.
            let middle = period.start + period.end.duration_since(period.start) / 2;
            let mut next_seq = track.log.find_first_written(middle)?;
            while track.log.get(next_seq)?.get_arrival() < middle {
                next_seq += 1;
            }
            let [start_age, end_age] = [period.start, period.end].map(|time| now.duration_since(time));
            (next_seq > Seq::ZERO).then_some(PastStall { next_seq, start_age, end_age })
        });
        stalls.take(MAX_STALL_COUNT).collect()
    }
}
