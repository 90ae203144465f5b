//! A client's token, and its renewal.

use crate::CloseReason;
use crate::SessionId;
use crate::batch::Batch;
use crate::client::Client;
use crate::context::Context;
use crate::limits::MAX_TOKEN_BYTES;
use crate::node::Node;
use crate::slot::Slot;
use crate::wire::SessionMessage;
use crate::wire::Token;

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
pub(super) enum Renewal {
    Done,
    Due,
    /// `GRANT` is awaited on `slot`. `is_outdated` if the application has supplied another token since.
    Sent {
        slot: Slot,
        is_outdated: bool,
    },
}

impl Client {
    pub fn is_renewing(&self) -> bool {
        self.renewal != Renewal::Done
    }

    pub fn renew_token(&mut self, context: &mut Context, token: String) {
        self.config.token = token;
        match &mut self.renewal {
            Renewal::Done | Renewal::Due => self.schedule_renewal(context),
            Renewal::Sent { is_outdated, .. } => *is_outdated = true,
        }
    }

    pub(super) fn schedule_renewal(&mut self, context: &mut Context) {
        self.renewal = Renewal::Due;
        self.has_changed |= self.splitter.split.is_some();
        self.wake_sessions(context);
    }

    /// Writes `TOKEN` if it is due on the session in `slot`, which has no edit in flight.
    pub fn write_token(&mut self, slot: Slot, batch: &mut Batch<'_>) {
        if self.renewal == Renewal::Due && self.get_primary() == Some(slot) && batch.has_capacity() {
            self.renewal = Renewal::Sent { slot, is_outdated: false };
            batch.write_session_message(SessionMessage::Token(Token(self.config.token.clone())));
        }
    }

    /// Accepts only the `GRANT` that answers `TOKEN`. The other sessions are redialled with the new token.
    pub fn handle_grant(&mut self, node: &mut Node, session: SessionId) -> Result<(), CloseReason> {
        match self.renewal {
            Renewal::Sent { slot, is_outdated: true } if slot == session.into() => {
                self.schedule_renewal(&mut node.context)
            }
            Renewal::Sent { slot, .. } if slot == session.into() => self.renewal = Renewal::Done,
            _ => return Err(CloseReason::unexpected_message("GRANT")),
        }
        for other in self.links.iter().filter(|link| link.slot != session.into()) {
            super::close_unused_session(node, other.slot, "the token is renewed");
        }
        Ok(())
    }
}
