//! How much a publisher has yet to send, and how far a session with a backlog has got (D9).

use std::time::Duration;

use super::confirmations::{Checkpoint, SentOffset};
use super::role::{Publisher, PublisherSession, get_session};
use crate::node::Node;
use crate::responder::Responder;
use crate::wire::SessionMessage;
use crate::{Path, Scope, Timestamp};

/// How often a silent source with a backlog is checked for a stall.
pub(super) const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A lasting backlog whose records wait less than this shows that their writer waits for capacity. An origin sees a
/// longer wait in the `queue_delay` of each track, which spares the tracks of a higher priority.
const MAX_REPORTED_WAIT: Duration = Duration::from_millis(500);
/// About the headers of a chunk and of a record, which outweigh the payload of a small frame.
const FRAME_OVERHEAD_BYTES: u64 = 8;

/// Returns what frames count for in a backlog.
#[inline]
pub(super) fn compute_frame_bytes(frame_count: u64, payload_bytes: u64) -> u64 {
    payload_bytes + frame_count * FRAME_OVERHEAD_BYTES
}

/// Returns the size of all frames that `responder` has sent.
pub(super) fn count_sent_bytes(responder: &Responder) -> u64 {
    let totals = &responder.get_state().totals;
    compute_frame_bytes(totals.frame_count, totals.payload_bytes)
}

impl Publisher {
    pub fn count_unsent_bytes(&self) -> usize {
        let count_since_idle = |slot| {
            let session: &PublisherSession = &self.sessions[&slot];
            count_sent_bytes(&session.responder) - session.confirmations.idle_sent_bytes
        };
        let sent_bytes = match self.client.get_split() {
            Some(_) => self.client.iter_active_slots().map(count_since_idle).sum(),
            None => self.client.get_primary().map_or(0, count_since_idle),
        };
        self.queued_bytes.iter().sum::<u64>().saturating_sub(sent_bytes) as usize
    }

    /// Returns whether a working session has yet to send a record of the source with `source_id`.
    pub(super) fn has_backlog(&self, node: &Node, source_id: u64) -> bool {
        let store = self.get_tracks();
        let slots = self.client.iter_active_slots().filter(|slot| node.sessions[*slot].is_working());
        let sessions = slots.filter(|slot| !self.client.is_leaving(*slot)).map(|slot| &self.sessions[&slot]);
        sessions.filter(|session| !session.responder.is_caught_up()).any(
            |PublisherSession { responder, shares, .. }| {
                store.get_index().iter_range(Scope::ANY, Path::root().to_range()).any(|id| {
                    let track = &store[id];
                    track.metadata.source.id == source_id
                        && shares[track.share.index()]
                        && responder
                            .find_cursor(id)
                            .is_some_and(|entry| responder[entry].next_seq < track.head_seq)
                })
            },
        )
    }

    /// Records a checkpoint for each active session that has not been idle since the last heartbeat, and reports a
    /// backlog that is too short for `queue_delay` to show.
    pub(super) fn record_backlog_checkpoints(&mut self, node: &mut Node) {
        let now = node.now();
        for slot in self.client.iter_active_slots().filter(|slot| node.sessions[*slot].is_working()) {
            let session = &self.sessions[&slot];
            if now < session.confirmations.idle_at + node.timers().heartbeat_interval
                || session.responder.is_caught_up()
            {
                continue;
            }
            let time = self.find_oldest_unsent_time(now, session);
            let idle_at = session.confirmations.idle_at;
            if idle_at > Timestamp::ZERO
                && idle_at + MAX_REPORTED_WAIT < now
                && now < time + MAX_REPORTED_WAIT
            {
                node.context.try_send_message(slot, SessionMessage::Backlog(now.duration_since(idle_at)));
            }
            let sent_ends = self.ended_tracks.partition_point(|(end, _)| end.time < time);
            let write_count =
                sent_ends.checked_sub(1).map_or(0, |index| self.ended_tracks[index].0.write_count);
            let sent = SentOffset {
                offset: node.sessions[slot].detector.count_sent_bytes(),
                sent_at: now,
                checkpoint: Checkpoint { write_count, time },
                shares: session.announced_shares,
            };
            get_session(&mut self.sessions, slot).confirmations.insert_offset(sent);
        }
    }

    /// Returns a time such that the live streams of `session` have passed all records that were written before it.
    fn find_oldest_unsent_time(&self, now: Timestamp, session: &PublisherSession) -> Timestamp {
        let (store, responder) = (self.get_tracks(), &session.responder);
        let ids = store.get_index().iter_range(Scope::ANY, Path::root().to_range());
        let ids = ids
            .filter(|id| session.announced_shares[store[*id].share.index()] && self.tracks.is_offered(*id));
        let times = ids.filter_map(|id| {
            let track = &store[id];
            let next_seq = responder.find_cursor(id).map(|entry| responder[entry].next_seq);
            let record = next_seq.and_then(|seq| track.log.get(seq));
            let time = record.map_or(now.saturating_sub(track.get_age(now)), |record| record.get_arrival());
            next_seq.is_none_or(|seq| seq < track.head_seq).then_some(time)
        });
        times.min().unwrap_or(now)
    }
}
