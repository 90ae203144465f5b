//! The interface between the protocol state machines and their drivers.

use std::time::Duration;

use crate::{CloseReason, CpuLoad, PeerKind, RelayId, SessionId, Timestamp};

/// A protocol state machine with any number of sessions, each a pair of reliable byte streams.
///
/// A driver repeats these steps, with a `now` that never decreases:
///
/// 1. Pass all available input to [`handle_input`](Self::handle_input). Reading comes before
///    timers, so that a stalled process does not blame its peers (L2).
/// 2. Call [`handle_timeout`](Self::handle_timeout) if the deadline has passed.
/// 3. Drain [`poll_writable`](Self::poll_writable). For each session that it returns, call
///    [`poll_output`](Self::poll_output) whenever the socket has room, until the status is not
///    [`OutputStatus::More`]. Output can make other sessions writable, so drain it again afterwards.
/// 4. Drain [`poll_session_event`](Self::poll_session_event).
/// 5. Sleep until there is input or [`poll_timeout`](Self::poll_timeout) has passed.
///
/// Any other call that takes `&mut self` also requires steps 3 to 5. Calls with the id of a
/// released session do nothing.
pub trait Endpoint {
    /// Starts a session on a connected transport, after any TLS handshake.
    fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId;

    /// Decodes `input`, which may end inside a message. Invalid input closes the session.
    /// Input beyond one work budget is kept. `handle_timeout` is then due, and decodes more, as does
    /// another call, even with empty `input`.
    fn handle_input(&mut self, now: Timestamp, session: SessionId, input: &[u8]);

    /// Returns false while 256 KiB of input are kept. The driver then reads no more from `session`.
    fn has_input_capacity(&self, _session: SessionId) -> bool {
        true
    }

    /// Closes `session`. Use [`crate::CloseCode::ConnectionLost`] when the transport has failed.
    /// That takes effect after the input that is kept.
    fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason);

    /// Reports whether the thread that drives this endpoint is short of CPU. While it is, the endpoint
    /// moves nothing because of lag (R9, L8). The value is initially false, and holds until the next call.
    fn set_cpu_shortage(&mut self, _now: Timestamp, _is_short_of_cpu: bool) {}

    /// Reports the latest sample of that thread, and may repeat it. Records of running tracks share fewer writes while
    /// the thread or its host is busy.
    fn set_cpu_load(&mut self, _load: CpuLoad) {}

    /// Processes every timer whose deadline is at or before `now`.
    fn handle_timeout(&mut self, now: Timestamp);

    /// Like [`Self::handle_timeout`], which does more sliced work the later it is. Here a delay counts only up to `max_delay`.
    fn handle_bounded_timeout(&mut self, now: Timestamp, _max_delay: std::time::Duration) {
        self.handle_timeout(now);
    }

    /// Returns a session whose output is due. It is not returned again until `poll_output` has
    /// reported [`OutputStatus::Idle`] for it.
    fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId>;

    /// Appends output to `batch` until it holds `max_bytes`. The last message may exceed that
    /// size by up to [`crate::limits::MAX_MESSAGE_BYTES`]. The work of one call is bounded too, so
    /// [`OutputStatus::More`] may come with a short or empty batch.
    fn poll_output(
        &mut self,
        now: Timestamp,
        session: SessionId,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) -> OutputStatus;

    /// Returns the oldest unread session event.
    fn poll_session_event(&mut self) -> Option<SessionEvent>;

    /// Returns the deadline for `handle_timeout`. Call it last, because other calls move it.
    fn poll_timeout(&self) -> Timestamp;
}

/// The result of [`Endpoint::poll_output`].
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum OutputStatus {
    /// Nothing more is due until `poll_writable` returns the session again.
    Idle,
    /// Call `poll_output` again when the socket has room.
    More,
}

/// What the driver knows about a new connection.
#[derive(Clone, Debug, Default)]
pub struct SessionOptions {
    /// Whether this end dialled.
    pub is_dialler: bool,
    /// What the transport has proved about the peer. Only a relay checks it.
    pub credential: Credential,
    /// The configured cost of a link between relays. Both ends use the higher configured value,
    /// or 10 if neither has one.
    pub link_cost: Option<u32>,
    /// The lag at which the peer should skip to the newest group (D11).
    pub max_lag: Option<Duration>,
    /// On a client, the index of the dialled relay in its list (L8).
    pub relay_index: usize,
    /// On a client, the length of that list.
    pub relay_count: usize,
}

/// What the transport has proved about a peer.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub enum Credential {
    /// Nothing. The peer can only be a client, and the [`crate::Authorizer`] must accept its token.
    #[default]
    Anonymous,
    /// The peer's certificate names this relay id.
    Relay(RelayId),
    /// The peer may act as any relay or client: a loopback peer of a relay without credentials.
    Trusted,
}

/// A change in the state of a session.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum SessionEvent {
    /// The peer's `HELLO` was accepted. A relay sends its `HELLO` to a client only after it has
    /// accepted the client's.
    Established {
        session: SessionId,
        peer: String,
        kind: PeerKind,
        /// What the peer has named as its own; may be empty.
        admin_address: String,
        token_identity: Option<Box<crate::TokenIdentity>>,
    },
    /// The relay has refused a renewed token, and the session continues with its earlier one. Only a client emits it.
    TokenRefused { session: SessionId, peer: String, reason: CloseReason },
    /// The session is released; exactly one is emitted for each session. The driver writes its
    /// unsent bytes, then `final_output`, for a bounded time, and closes the transport.
    Closed {
        session: SessionId,
        /// The name in the peer's `HELLO`, or empty if none arrived.
        peer: String,
        /// That of the last token that a relay accepted from the peer.
        token_identity: Option<Box<crate::TokenIdentity>>,
        reason: CloseReason,
        /// Whether the peer sent `reason` in `CLOSE`.
        is_remote: bool,
        /// Whether the client was not using the session (L5).
        is_standby: bool,
        /// Whether the peer had requested the heartbeat intervals of a relay with over 1,024 sessions (L1).
        is_peer_crowded: bool,
        final_output: Vec<u8>,
    },
    /// The neighbour on `session` has a new certificate. The driver checks `proof`.
    CertificateReceived { session: SessionId, proof: Vec<u8> },
    /// Two live relay processes have the id `id`. The driver logs it.
    RelayIdConflict { id: RelayId },
}
