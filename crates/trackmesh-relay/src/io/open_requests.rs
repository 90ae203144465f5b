//! The connections that wait to become sessions. They do not take the relay's lock, which would admit only one for each
//! round of a busy thread.

use crossbeam_queue::SegQueue;
use tokio::sync::oneshot;
use trackmesh_proto::{CloseCode, CloseReason, Endpoint, SessionOptions, Timestamp};
use trackmesh_transport::Connection;

use super::OpenSession;
use super::relay_state::{RelayState, is_relay_link};

/// Bounds the share of a round that new sessions take from running ones.
const OPENS_PER_SECTION: usize = 16;

pub(super) struct OpenRequest {
    pub connection: Connection,
    /// What the handshake has read from `connection`.
    pub input: Vec<u8>,
    pub options: SessionOptions,
    pub sender: oneshot::Sender<OpenSession>,
}

/// The first queue is for links between relays.
#[derive(Default)]
pub(super) struct OpenRequests([SegQueue<OpenRequest>; 2]);

impl OpenRequests {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(SegQueue::is_empty)
    }

    pub fn push(&self, request: OpenRequest) {
        self.0[usize::from(!is_relay_link(&request.options))].push(request);
    }

    pub fn open_sessions(
        &self,
        now: Timestamp,
        state: &mut RelayState,
        mut select_shard: impl FnMut() -> usize,
    ) {
        let requests = std::iter::from_fn(|| self.0.iter().find_map(SegQueue::pop));
        for OpenRequest { connection, input, options, sender } in requests.take(OPENS_PER_SECTION) {
            if let Err(session) =
                sender.send(state.open_session(now, (connection, &input), options, select_shard()))
            {
                let reason = CloseReason::new(CloseCode::Shutdown, "the relay has abandoned the handshake");
                state.core.close_session(now, session.id, reason);
            }
        }
    }
}
