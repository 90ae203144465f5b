//! When a flush completes, and whether it succeeds (D9).
//!
//! All recovery fetches from the publisher's cache, so a flush lasts until its records have expired.

use std::collections::VecDeque;
use std::time::Duration;

use super::role::{Publisher, get_session};
use crate::Timestamp;
use crate::context::Context;
use crate::node::Node;
use crate::scope::Share;
use crate::session::Session;
use crate::slot::Slot;
use crate::timer::Timer;

#[derive(Debug, Default)]
pub(super) struct Flushes {
    /// Oldest first.
    pending: VecDeque<Flush>,
    /// The `flush_id` that covers every pending flush.
    last_id: u64,
    /// The `write_count` of the latest request.
    last_write_count: Option<u64>,
    /// The highest `flush_id` that was confirmed for every share, and the last time at which that held.
    last_confirmation: (u64, Timestamp),
}

#[derive(Clone, Copy, Debug)]
struct Flush {
    id: u64,
    requested_at: Timestamp,
    /// The time of its last record, or `None` if it has none.
    written_at: Option<Timestamp>,
}

impl Flushes {
    /// Returns the `flush_id` that each active session must send, if a flush is pending.
    pub fn get_pending_id(&self) -> Option<u64> {
        self.pending.front().map(|_| self.last_id)
    }

    pub fn is_complete(&self, flush_id: u64) -> bool {
        self.pending.front().is_none_or(|flush| flush.id > flush_id)
    }

    /// Returns whether a flush was requested, and none is pending.
    pub fn are_all_complete(&self) -> bool {
        self.last_write_count.is_some() && self.pending.is_empty()
    }
}

impl Publisher {
    /// Returns the `flush_id` that covers the writes so far.
    pub fn request_flush(&mut self, context: &mut Context) -> u64 {
        let (flushes, write_count) = (&mut self.flushes, self.written.write_count);
        if flushes.last_write_count.replace(write_count) != Some(write_count) {
            flushes.last_id += 1;
            let written_at = (write_count > 0).then_some(self.written.time);
            flushes.pending.push_back(Flush { id: flushes.last_id, requested_at: context.now, written_at });
            self.client.mark_changed();
        }
        flushes.last_id
    }

    /// Requires a new `CONFIRM` from the session in `slot`, because an earlier one excludes the shares that it has gained.
    pub(super) fn restart_flush(&mut self, context: &mut Context, slot: Slot) {
        self.flushes.last_id += 1;
        get_session(&mut self.sessions, slot).confirmations.min_flush_id = self.flushes.last_id;
        self.client.wake_sessions(context);
    }

    /// Completes each flush whose records have expired and are confirmed, or that has timed out.
    pub(super) fn check_flushes(&mut self, node: &mut Node) {
        self.check_origin(node);
        self.check_revoked_tracks();
        if self.flushes.pending.is_empty() {
            return;
        }
        let (now, timers) = (node.now(), &node.timers().clone());
        let (timeout, lag_margin) = (timers.retention / 2, timers.retention - timers.get_default_max_lag());
        let confirmed_id = self.find_confirmed_id(node, |_| true);
        if confirmed_id >= self.flushes.last_confirmation.0 {
            self.flushes.last_confirmation = (confirmed_id, now);
        }
        while let Some(&Flush { id, requested_at, written_at }) = self.flushes.pending.front() {
            let get_end = |extension| {
                written_at.map_or(requested_at, |time| requested_at.max(time + timers.retention + extension))
            };
            let last_write = written_at.unwrap_or_default();
            let recovery_end = self.deliveries.get_recovery_end(timers, last_write);
            let final_deadline = (self.outages.get_recovery_end(timers).max(recovery_end))
                .clamp(get_end(Duration::ZERO) + timeout, get_end(timers.retention) + timeout);
            let extension = self.outages.get_extension(now, timers, last_write);
            let end = get_end(extension).max(recovery_end).min(final_deadline);
            let (last_id, confirmed_at) = self.flushes.last_confirmation;
            let wait_start =
                if id <= last_id { confirmed_at.max(self.outages.ended_at) } else { requested_at };
            // The records that a relay awaits are kept, and their expiry is a loss by itself.
            let is_awaited = written_at.is_some_and(|time| self.deliveries.is_awaited(timers, time));
            let confirm_deadline = if is_awaited { final_deadline } else { end.max(wait_start + timeout) };
            // After a pause of this process, a session with a dead relay still counts as working.
            let is_current = |session: &Session| session.detector.get_last_round_trip() + lag_margin >= end;
            let is_confirmed = now >= end && !is_awaited && id <= self.find_confirmed_id(node, is_current);
            let has_timed_out = !is_confirmed && now >= final_deadline;
            self.has_lost_records |=
                written_at.is_some() && (has_timed_out || (id > confirmed_id && now >= confirm_deadline));
            // A failed flush continues too: a relay that returns still gets the names of the tracks (P4).
            if !is_confirmed && !has_timed_out {
                let deadlines =
                    [end, confirm_deadline, final_deadline].into_iter().filter(|time| *time > now);
                return deadlines
                    .for_each(|time| node.context.timer_table.set_if_earlier(Timer::Release, time));
            }
            self.flushes.pending.pop_front();
        }
    }

    /// Returns the highest `flush_id` that, for each share, a working session that passes `filter` has confirmed.
    fn find_confirmed_id(&self, node: &Node, filter: impl Fn(&Session) -> bool) -> u64 {
        let find_for_share = |share: Share| {
            let slots = self.client.iter_active_slots();
            let slots =
                slots.filter(|slot| node.sessions[*slot].is_working() && filter(&node.sessions[*slot]));
            let carriers =
                slots.map(|slot| &self.sessions[&slot]).filter(|session| session.shares[share.index()]);
            carriers.filter_map(|session| session.confirmations.get_confirmed_id()).max()
        };
        Share::iter_all().map(find_for_share).min().flatten().unwrap_or(0)
    }
}
