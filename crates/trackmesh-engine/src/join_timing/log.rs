//! One thread's part of the join timing. The open spans that a relay serves are in its responders, which change threads.

use super::spans::Direction;
use super::{JoinHistory, JoinSpans, OpenSpans};
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::{Edit, TrackMessage};
use crate::{EditId, Timestamp, WorkerId};

/// A client's stays empty.
#[derive(Debug, Default)]
pub struct JoinLog {
    pub history: JoinHistory,
    /// By slot. Only a relay's core has any.
    requests: Vec<OpenSpans>,
    /// The core has these during an exclusive section.
    worker_histories: Vec<JoinHistory>,
}

impl JoinLog {
    /// Follows the establishment of a `session` between relays.
    pub fn open_link(&mut self, session: &Session) {
        let index = Slot::from(session.id).index();
        self.requests.resize_with(self.requests.len().max(index + 1), OpenSpans::default);
        self.requests[index].set_peer(session);
    }

    /// Precedes a relay's handling of `message`. `served_spans` are those of the responder of `session`.
    #[inline]
    pub fn handle_input(
        &mut self,
        now: Timestamp,
        session: &Session,
        message: &TrackMessage,
        served_spans: Option<&mut OpenSpans>,
    ) {
        match (message, self.requests.get_mut(Slot::from(session.id).index())) {
            (TrackMessage::Edit { edit_id, edit, .. }, _) => {
                if let Some(spans) = served_spans {
                    spans.set_peer(session);
                    spans.handle_edit(&mut self.history, now, *edit_id, edit);
                }
            }
            (TrackMessage::Marker { edit_id }, Some(spans)) => {
                spans.handle_marker(now, *edit_id, session.send_window.get_round_trip())
            }
            (TrackMessage::Synced { scope, prefix }, Some(spans)) => {
                spans.handle_synced(&mut self.history, now, *scope, prefix)
            }
            _ => {}
        }
    }

    /// Returns the shortest round trip of the link in `slot`, once it has answered an edit.
    pub fn get_round_trip(&self, slot: Slot) -> Option<std::time::Duration> {
        self.requests.get(slot.index())?.get_round_trip()
    }

    /// Follows the encoding of the whole `edit`.
    pub fn handle_sent_edit(&mut self, now: Timestamp, slot: Slot, edit_id: EditId, edit: &Edit) {
        // Only an edit between relays names an origin.
        if let Some(spans) = self.requests.get_mut(slot.index()).filter(|_| edit.scope.get_origin().is_some())
        {
            spans.apply_edit(&mut self.history, now, Direction::Requested, edit_id, edit);
        }
    }

    pub fn close_session(&mut self, now: Timestamp, slot: Slot, served_spans: Option<&mut OpenSpans>) {
        for spans in served_spans.into_iter().chain(self.requests.get_mut(slot.index())) {
            spans.close_spans(&mut self.history, now);
        }
    }

    /// Takes the history of a worker at the start of an exclusive section, and returns it at the end.
    pub fn swap_worker_history(&mut self, id: WorkerId, worker_log: &mut Self) {
        let histories = &mut self.worker_histories;
        histories.resize_with(histories.len().max(id.index() + 1), JoinHistory::default);
        std::mem::swap(&mut histories[id.index()], &mut worker_log.history);
    }

    /// Copies the spans of every thread, and the open `served_spans` of the responders.
    pub fn copy_spans<'a>(&'a self, served_spans: impl Iterator<Item = &'a OpenSpans>) -> JoinSpans {
        let histories = self.worker_histories.iter().chain([&self.history]);
        let open_spans =
            served_spans.chain(&self.requests).flat_map(|spans| spans.iter_spans(self.history.load));
        JoinSpans(histories.flat_map(JoinHistory::iter_spans).cloned().chain(open_spans).collect())
    }
}
