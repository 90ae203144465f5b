//! What distinguishes one kind of endpoint from another.

use std::time::Duration;

use crate::node::Node;
use crate::plane::PlaneEvent;
use crate::session::Session;
use crate::wire::{Hello, PlaneKind, SessionMessage};
use crate::{CloseReason, SessionId, Timers, Timestamp};

/// Callbacks of an [`super::Engine`]. An error closes the session with that reason.
pub(crate) trait Role {
    /// A client always dials.
    const IS_CLIENT: bool;

    /// Called before a session opens.
    fn prepare_session(&mut self, _node: &mut Node) {}

    fn handle_opened(&mut self, _node: &mut Node, _session: SessionId) {}

    /// Called before each slice of input. On a client, a marker ends a slice.
    fn prepare_input(&mut self, _node: &mut Node) {}

    fn build_hello(&self, session: &Session) -> Hello;

    /// Decides whether the peer may have a session, and sets its policy.
    fn accept_hello(&mut self, node: &mut Node, session: SessionId, hello: &Hello)
    -> Result<(), CloseReason>;

    /// Called once `Session::peer` is set.
    fn handle_established(&mut self, _node: &mut Node, _session: SessionId) -> Result<(), CloseReason> {
        Ok(())
    }

    /// Handles a session message that the engine does not handle itself.
    fn handle_message(
        &mut self,
        node: &mut Node,
        session: SessionId,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason>;

    fn handle_plane_event(&mut self, node: &mut Node, plane: PlaneKind, event: PlaneEvent);

    fn handle_usability_change(&mut self, _node: &mut Node, _session: SessionId, _is_usable: bool) {}

    /// Called before the planes forget the session.
    fn handle_closed(&mut self, node: &mut Node, session: &Session, reason: &CloseReason);

    /// Returns how long the peer of `session` may be silent (L1).
    fn get_close_timeout(&self, now: Timestamp, session: &Session, timers: &Timers) -> Duration;

    fn handle_timeout(&mut self, node: &mut Node);

    fn poll_timeout(&self) -> Timestamp;

    /// Writes the role's own messages. They follow all due markers, and precede routes and records.
    fn write_control(&mut self, node: &mut Node, session: SessionId, batch: &mut Vec<u8>, max_bytes: usize);

    /// Called when all output has been written. `stream_bytes` includes `batch`.
    fn handle_idle(&mut self, _node: &mut Node, _stream_bytes: u64, _batch: &mut Vec<u8>) {}
}

/// Returns the error for a message that the peer's kind may not send.
pub(crate) fn reject_message(message: &SessionMessage<'_>) -> CloseReason {
    CloseReason::violation(format!("{} is invalid on this session", <&str>::from(message)))
}
