//! A publisher's answers to `SEEK` (D10).

use std::time::Duration;

use super::role::Publisher;
use crate::context::Context;
use crate::slot::Slot;
use crate::store::{Readers, Track, TrackId};
use crate::wire::{Query, QueryBody, SeekTarget};
use crate::{Seq, Timestamp};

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
            let stalls = self.stall_detector.past_stalls.list_stalls(context.now, track, age);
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
}
