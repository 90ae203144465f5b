//! When a session's output is due, and the order of its parts. Output is built from state, so
//! nothing queues up behind a full socket.

use super::{Engine, Role};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::SessionMessage;
use crate::{OutputStatus, PeerKind, SessionId, Timestamp};

impl<R: Role> Engine<R> {
    pub fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId> {
        self.advance_clock(now);
        self.flush_deferred_output(now);
        let node = &mut self.node;
        loop {
            let slot =
                node.data.urgent.pop().or_else(|| node.watch.urgent.pop()).or_else(|| node.writable.pop())?;
            if let Some(session) = node.sessions.get_mut(slot.index()).filter(|session| !session.is_writable)
            {
                session.is_writable = true;
                return Some(session.id);
            }
        }
    }

    /// Each step writes only while the batch has room, so a later part never overtakes an earlier one.
    pub fn poll_output(
        &mut self,
        now: Timestamp,
        id: SessionId,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) -> OutputStatus {
        self.advance_clock(now);
        let Some(slot) = self.node.find_slot(id) else { return OutputStatus::Idle };
        let (start, old_record_bytes) =
            (batch.len(), self.node.data.get_channel(slot).outbound.count_written_record_bytes());
        self.write_replies(slot, batch, max_bytes);
        let node = &mut self.node;
        if batch.len() < max_bytes {
            self.role.write_control(node, id, batch, max_bytes);
        }
        node.data.write_edits(slot, batch, max_bytes);
        node.watch.write_edits(slot, batch, max_bytes);
        node.data.write_fetches(slot, batch, max_bytes);
        let has_more = self.write_tracks(slot, batch, start, max_bytes);

        let node = &mut self.node;
        let record_bytes =
            node.data.get_channel(slot).outbound.count_written_record_bytes() - old_record_bytes;
        node.data.statistics.add(Counter::ControlBytesSent, (batch.len() - start) as u64 - record_bytes);
        let session = &mut node.sessions[slot.index()];
        session.count_output(now, batch.len() - start);
        session.is_writable = has_more;
        node.data.request_missing_records();
        self.dispatch_events();
        if has_more { OutputStatus::More } else { OutputStatus::Idle }
    }

    /// Writes route changes and records, and returns whether more output is due. The session's output
    /// begins at `start` in `batch`.
    fn write_tracks(&mut self, slot: Slot, batch: &mut Vec<u8>, start: usize, max_bytes: usize) -> bool {
        let (now, node) = (self.node.now(), &mut self.node);
        // A watch listing gets a quarter of a batch, and whatever the data plane leaves.
        node.watch.write_tracks(slot, batch, batch.len() + max_bytes.saturating_sub(batch.len()) / 4, true);
        let session = &mut node.sessions[slot.index()];
        let window_deadline = session.route_window.get_blocking_deadline(now);
        let is_window_open = window_deadline.is_none();
        node.data.write_tracks(slot, batch, max_bytes, is_window_open);
        node.watch.write_tracks(slot, batch, max_bytes, true);

        let [data, watch] = [&node.data, &node.watch].map(|plane| &plane.get_channel(slot).outbound);
        let has_more = batch.len() >= max_bytes
            || data.is_cutting()
            || watch.is_cutting()
            || watch.has_route_changes()
            || (is_window_open && data.has_route_changes());
        let stream_bytes = session.bytes_sent + (batch.len() - start) as u64;
        if session.peer.as_ref().is_some_and(|peer| peer.kind == PeerKind::Subscriber)
            // A full batch may end inside a staged record.
            && data.count_written_record_bytes() == data.state.record_bytes
            && session.route_window.try_probe(now, stream_bytes, data.state.route_change_count)
        {
            SessionMessage::Ping.encode(batch);
        }
        if !has_more && data.has_route_changes() {
            self.route_window_deadlines.extend(window_deadline.map(|deadline| (deadline, slot)));
        } else if !has_more {
            self.role.handle_idle(node, stream_bytes, batch);
        }
        has_more
    }

    /// Wakes the sessions whose route window was closed by probes that have now timed out (E9).
    pub(super) fn expire_route_windows(&mut self) {
        let now = self.node.now();
        while let Some(&(_, slot)) = self.route_window_deadlines.first().filter(|entry| entry.0 <= now) {
            self.route_window_deadlines.pop_first();
            self.wake_route_changes(slot);
        }
    }

    pub(super) fn wake_route_changes(&mut self, slot: Slot) {
        let node = &mut self.node;
        if node.sessions.contains(slot.index()) && node.data.get_channel(slot).outbound.has_route_changes() {
            node.writable.push(slot);
        }
    }

    /// Writes staged records, then `HELLO`, `ACK` and markers, where they are due.
    pub(super) fn write_replies(&mut self, slot: Slot, batch: &mut Vec<u8>, max_bytes: usize) {
        self.node.data.write_staged(slot, batch, max_bytes);
        let session = &mut self.node.sessions[slot.index()];
        if !session.has_sent_hello {
            if session.peer.is_none() && !session.options.is_dialler {
                return;
            }
            session.has_sent_hello = true;
            SessionMessage::Hello(Box::new(self.role.build_hello(session))).encode(batch);
        }
        if batch.len() < max_bytes && std::mem::take(&mut session.is_ack_due) {
            SessionMessage::Ack { bytes_read: session.bytes_read }.encode(batch);
        }
        self.node.data.write_markers(slot, batch, max_bytes);
        self.node.watch.write_markers(slot, batch, max_bytes);
    }
}
