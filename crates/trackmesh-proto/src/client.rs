//! What all clients share: one session at a time, and a token.
//!
//! `open_session` replaces the previous session. The driver redials after `SessionEvent::Closed`, unless
//! the close code is a refusal. Every method of a client also works while there is no session.

use std::time::Duration;

use crate::batch::Batch;
use crate::context::{Channel, Context};
use crate::limits::MAX_TOKEN_BYTES;
use crate::node::Node;
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::{Hello, PlaneKind, SessionMessage, Token};
use crate::{
    ClientConfig, CloseCode, CloseReason, PeerKind, PrefixSet, SessionId, SessionOptions, Timers, Timestamp,
};

/// A token that no relay would accept. The client keeps its previous one.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error("`token` has {byte_count} bytes, the limit is {MAX_TOKEN_BYTES}")]
pub struct TokenSizeError {
    pub byte_count: usize,
}

pub(crate) fn check_token(token: &str) -> Result<(), TokenSizeError> {
    if token.len() <= MAX_TOKEN_BYTES { Ok(()) } else { Err(TokenSizeError { byte_count: token.len() }) }
}

/// The progress of a token renewal. No edit is in flight while the relay cuts the interest set.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Renewal {
    Done,
    Due,
    /// `GRANT` is awaited. `is_outdated` if the application has supplied another token since.
    Sent {
        is_outdated: bool,
    },
}

pub(crate) struct Client {
    config: ClientConfig,
    session: Option<SessionId>,
    renewal: Renewal,
    /// Until this time, a silent relay gets the whole close timeout although there is a fallback (L1).
    hold_down_deadline: Timestamp,
}

impl Client {
    pub fn new(config: ClientConfig) -> Self {
        Self { config, session: None, renewal: Renewal::Done, hold_down_deadline: Timestamp::ZERO }
    }

    pub fn build_node(&self, now: Timestamp) -> Node {
        let mut timers = self.config.timers.clone();
        // A client's flush is one write, not one for each neighbour, so it can afford a shorter wait.
        timers.flush_interval /= 2;
        Node::new(Context::new(now, timers, self.config.limits.clone()))
    }

    /// The only session has the first slot.
    pub const fn get_channel(plane: PlaneKind) -> Channel {
        Channel { slot: Slot(0), plane }
    }

    pub fn has_session(&self) -> bool {
        self.session.is_some()
    }

    pub fn is_renewing(&self) -> bool {
        self.renewal != Renewal::Done
    }

    pub fn prepare_session(&self, node: &mut Node, options: &mut SessionOptions) {
        options.is_dialler = true;
        let reason = CloseReason::new(CloseCode::Shutdown, "a new session replaces this one");
        node.pending_closes.extend(self.session.map(|session| (session, reason)));
    }

    pub fn handle_opened(&mut self, session: SessionId) {
        self.session = Some(session);
    }

    pub fn build_hello(&self, kind: PeerKind, session: &Session) -> Hello {
        let ClientConfig { name, token, max_lag, has_fallback, .. } = &self.config;
        Hello {
            max_lag: *max_lag,
            has_fallback: *has_fallback && !session.options.is_last_resort,
            token: Token(token.clone()),
            ..Hello::new(kind, name)
        }
    }

    pub fn get_close_timeout(&self, context: &Context) -> Duration {
        let Timers { unusable_timeout, close_timeout, .. } = context.timers;
        if self.config.has_fallback && context.now >= self.hold_down_deadline {
            unusable_timeout
        } else {
            close_timeout
        }
    }

    pub fn handle_closed(&mut self, context: &Context, code: CloseCode) {
        self.session = None;
        if code.is_timeout() {
            // With one timeout, a client could reach each of two relays just as it falls silent.
            let (now, duration) = (context.now, context.timers.retention / 2);
            self.hold_down_deadline = if now < self.hold_down_deadline { now } else { now + duration };
        }
        if self.is_renewing() {
            self.renewal = Renewal::Due;
        }
    }

    pub fn renew_token(&mut self, context: &mut Context, token: String) {
        self.config.token = token;
        match self.renewal {
            Renewal::Done | Renewal::Due => self.schedule_renewal(context),
            Renewal::Sent { .. } => self.renewal = Renewal::Sent { is_outdated: true },
        }
    }

    fn schedule_renewal(&mut self, context: &mut Context) {
        self.renewal = Renewal::Due;
        self.wake_session(context);
    }

    pub fn wake_session(&self, context: &mut Context) {
        if let Some(session) = self.session {
            context.urgent.push(session.into());
        }
    }

    /// Writes `TOKEN` if it is due. The caller has no edit in flight.
    pub fn write_token(&mut self, batch: &mut Batch<'_>) {
        if self.renewal == Renewal::Due && batch.has_capacity() {
            self.renewal = Renewal::Sent { is_outdated: false };
            batch.write_session_message(SessionMessage::Token(Token(self.config.token.clone())));
        }
    }

    /// Accepts only the `GRANT` that answers `TOKEN`, and returns its prefixes.
    pub fn handle_grant(
        &mut self,
        context: &mut Context,
        message: SessionMessage<'_>,
    ) -> Result<PrefixSet, CloseReason> {
        match (message, self.renewal) {
            (SessionMessage::Grant(grant), Renewal::Sent { is_outdated }) => {
                self.renewal = Renewal::Done;
                if is_outdated {
                    self.schedule_renewal(context);
                }
                Ok(grant)
            }
            (message, _) => Err(CloseReason::unexpected_message(&message)),
        }
    }
}
