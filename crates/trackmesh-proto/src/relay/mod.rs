//! The relay state machine: interface only.
#![allow(unused_variables)]
use crate::status::*;
use crate::*;
use std::sync::Arc;
use std::time::Duration;

/// What a client may do.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Grant {
    pub publish: PrefixSet,
    pub subscribe: PrefixSet,
    /// Time until the session closes with `token_expired`, unless the token is renewed.
    pub lifetime: Option<Duration>,
}

impl Grant {
    /// Returns a grant of every path that never expires.
    pub fn unrestricted() -> Self {
        Self { publish: PrefixSet::all(), subscribe: PrefixSet::all(), lifetime: None }
    }
}

/// Checks the tokens of clients whose credential is not [`Credential::Trusted`].
pub trait Authorizer: Send + Sync {
    /// Returns the grant of `token`, which is empty if the client presented none.
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason>;
}

pub struct RelayCore {}

impl RelayCore {
    /// `seed` must be random for each process: it determines the incarnation.
    pub fn new(now: Timestamp, config: RelayConfig, seed: u64) -> Self {
        todo!()
    }
    /// Without an authorizer, every client that is not `Trusted` is refused.
    pub fn set_authorizer(&mut self, authorizer: Arc<dyn Authorizer>) {
        todo!()
    }
    /// Applies all of `config` except `id`.
    pub fn update_config(&mut self, now: Timestamp, config: RelayConfig) {
        todo!()
    }
    /// Changes this end's configured cost of a link, and tells the peer.
    pub fn set_link_cost(&mut self, now: Timestamp, session: SessionId, cost: Option<u32>) {
        todo!()
    }
    /// Returns whether an established session with relay `id` exists, whichever end dialled.
    pub fn has_neighbour(&self, id: &str) -> bool {
        todo!()
    }
    /// True once the relay serves clients (L3), false while it drains.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    /// Raises the transit cost and sends clients to their fallbacks.
    pub fn start_drain(&mut self, now: Timestamp) {
        todo!()
    }
    /// Returns whether no client remains and no neighbour has interest in this relay.
    pub fn is_drained(&self) -> bool {
        todo!()
    }
    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        todo!()
    }
    /// Lists up to `max_count` carried tracks within `prefix`.
    pub fn list_tracks(&self, now: Timestamp, prefix: &Prefix, max_count: usize) -> Vec<TrackStatus> {
        todo!()
    }
    /// Lists the origins whose claims overlap `prefix`.
    pub fn list_origins(&self, prefix: &Prefix) -> Vec<OriginStatus> {
        todo!()
    }
    pub fn get_metrics(&self) -> Metrics {
        todo!()
    }
}
impl Endpoint for RelayCore {
    fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId {
        todo!()
    }
    fn handle_input(&mut self, now: Timestamp, session: SessionId, input: &[u8]) {
        todo!()
    }
    fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
        todo!()
    }
    fn handle_timeout(&mut self, now: Timestamp) {
        todo!()
    }
    fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId> {
        todo!()
    }
    fn poll_output(
        &mut self,
        now: Timestamp,
        session: SessionId,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) -> OutputStatus {
        todo!()
    }
    fn poll_session_event(&mut self) -> Option<SessionEvent> {
        todo!()
    }
    fn poll_timeout(&self) -> Timestamp {
        todo!()
    }
}
