//! A peer whose bytes a test writes and reads.

use trackmesh_proto::{
    CloseReason, Endpoint, OutputStatus, SessionEvent, SessionId, SessionOptions, Timestamp,
};

const SESSION: SessionId = SessionId(0);

/// A scripted peer with one connection. It does not redial after that connection closes.
#[derive(Debug, Default)]
pub struct RawPeer {
    /// Bytes to send.
    pub output: Vec<u8>,
    /// Every byte received.
    pub input: Vec<u8>,
    closed_event: Option<SessionEvent>,
    is_open: bool,
    is_write_pending: bool,
}

impl Endpoint for RawPeer {
    fn open_session(&mut self, _: Timestamp, _: SessionOptions) -> SessionId {
        (self.is_open, self.is_write_pending) = (true, false);
        SESSION
    }

    fn handle_input(&mut self, _: Timestamp, _: SessionId, input: &[u8]) {
        self.input.extend_from_slice(input);
    }

    fn close_session(&mut self, _: Timestamp, session: SessionId, reason: CloseReason) {
        self.is_open = false;
        let (peer, final_output) = Default::default();
        self.closed_event = Some(SessionEvent::Closed {
            token_identity: None,
            session,
            peer,
            reason,
            is_remote: false,
            is_standby: false,
            is_peer_crowded: false,
            final_output,
        });
    }

    fn handle_timeout(&mut self, _: Timestamp) {}

    fn poll_writable(&mut self, _: Timestamp) -> Option<SessionId> {
        let is_due = self.is_open && !self.is_write_pending && !self.output.is_empty();
        self.is_write_pending |= is_due;
        is_due.then_some(SESSION)
    }

    fn poll_output(&mut self, _: Timestamp, _: SessionId, batch: &mut Vec<u8>, _: usize) -> OutputStatus {
        batch.append(&mut self.output);
        self.is_write_pending = false;
        OutputStatus::Idle
    }

    fn poll_session_event(&mut self) -> Option<SessionEvent> {
        self.closed_event.take()
    }

    fn poll_timeout(&self) -> Timestamp {
        Timestamp::MAX
    }
}
