//! A client's token, and its renewal.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::batch::Batch;
use crate::client::{Client, Link};
use crate::context::Context;
use crate::limits::MAX_TOKEN_BYTES;
use crate::node::Node;
use crate::slot::Slot;
use crate::wire::SessionMessage;
use crate::wire::Token;
use crate::{CloseCode, CloseReason, PeerKind, SessionEvent, Timestamp};

/// A token that no relay would accept. The client keeps its previous one.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error("`token` has {byte_count} bytes, the limit is {MAX_TOKEN_BYTES}")]
pub struct TokenSizeError {
    pub byte_count: usize,
}

pub(crate) fn check_token(token: &str) -> Result<(), TokenSizeError> {
    if token.len() <= MAX_TOKEN_BYTES { Ok(()) } else { Err(TokenSizeError { byte_count: token.len() }) }
}

/// What a client knows of its tokens. The newest is that of its configuration.
#[derive(Default)]
pub(super) struct Tokens {
    /// The number of renewals, which identifies the newest token.
    version: u64,
    /// Whether some relay has answered the newest token with `GRANT`.
    is_accepted: bool,
    /// Whether no active session has done so, so that the interest set may exceed the grant.
    is_cut_due: bool,
    /// The last accepted token before the newest, with its version.
    previous: Option<(u64, String)>,
    /// The indexes of the relays that have refused the newest token, and get `previous`, with the time of that.
    refusing_relays: BTreeMap<usize, Timestamp>,
    /// The latest series of closes with `unauthorized`. The wait for a relay that accepts the newest token lasts one retention.
    unauthorized_period: Option<Range<Timestamp>>,
}

/// The progress of a token renewal on one session. No edit is in flight while the relay cuts the interest set.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Renewal {
    Done,
    Due,
    /// `GRANT` is awaited. The session has no interest set to cut unless it `was_active` at its `TOKEN`.
    Sent {
        was_active: bool,
        /// That of the token which the session keeps if this one is refused.
        old_version: u64,
    },
}

impl Client {
    /// Returns the version and the text of the token for the relay at `relay_index`.
    pub(super) fn select_token(&self, relay_index: usize) -> (u64, &str) {
        match &self.tokens.previous {
            Some((version, token)) if self.tokens.refusing_relays.contains_key(&relay_index) => {
                (*version, token)
            }
            _ => (self.tokens.version, &self.config.token),
        }
    }

    /// Returns the previous token while some relay has refused the newest, and none has accepted it.
    pub fn get_fallback_token(&self) -> Option<&str> {
        let Tokens { is_accepted, previous, refusing_relays, .. } = &self.tokens;
        previous.as_ref().filter(|_| !is_accepted && !refusing_relays.is_empty()).map(|(_, token)| &**token)
    }

    /// Iterates over the active sessions whose renewal is unfinished.
    pub fn iter_renewing_slots(&self) -> impl Iterator<Item = Slot> {
        self.links
            .iter()
            .filter(|link| link.is_active() && link.renewal != Renewal::Done)
            .map(|link| link.slot)
    }

    pub fn is_renewing(&self) -> bool {
        self.iter_renewing_slots().next().is_some()
    }

    pub fn renew_token(&mut self, context: &mut Context, token: String) {
        let (tokens, old_token) = (&mut self.tokens, std::mem::replace(&mut self.config.token, token));
        if std::mem::take(&mut tokens.is_accepted) || tokens.version == 0 {
            tokens.previous = Some((tokens.version, old_token));
        }
        (tokens.version, tokens.is_cut_due) = (tokens.version + 1, true);
        tokens.refusing_relays.clear();
        for link in self.links.iter_mut().filter(|link| link.renewal == Renewal::Done) {
            link.renewal = Renewal::Due;
            context.urgent.push(link.slot);
        }
    }

    /// Precedes the activation of the link at `index`. A relay does not answer the token of `HELLO` with `GRANT`.
    pub(super) fn request_due_grant(&mut self, index: usize) {
        let link = &mut self.links[index];
        let is_refused = self.tokens.refusing_relays.contains_key(&link.relay_index);
        if self.tokens.is_cut_due && !is_refused && !link.is_active() && link.renewal == Renewal::Done {
            link.renewal = Renewal::Due;
        }
    }

    /// Closes a subscriber's silent sessions whose `GRANT` would delay the edits of a working one.
    pub(super) fn abandon_stalled_renewals(&self, node: &mut Node) {
        if self.kind == PeerKind::Subscriber
            && self.primary.is_some_and(|slot| node.sessions[slot].is_working())
        {
            for slot in self.iter_renewing_slots() {
                if !node.sessions[slot].is_working() {
                    self.redial_for_renewal(node, slot);
                }
            }
        }
    }

    /// Replaces a session that cannot follow a renewal.
    pub fn redial_for_renewal(&self, node: &mut Node, slot: Slot) {
        super::close_unused_session(node, slot, "the token is renewed");
    }

    /// Writes `TOKEN` if it is due on the session in `slot`. An active session waits while it `has_edits_in_flight`.
    pub fn write_token(&mut self, slot: Slot, has_edits_in_flight: bool, batch: &mut Batch<'_>) {
        let link = self.get_link(slot);
        let (was_active, relay_index) = (link.is_active(), link.relay_index);
        if link.renewal == Renewal::Due && !(was_active && has_edits_in_flight) && batch.has_capacity() {
            let (version, token) = self.select_token(relay_index);
            batch.write_session_message(SessionMessage::Token(Token(token.into())));
            let link = self.get_link(slot);
            (link.renewal, link.token_version) =
                (Renewal::Sent { was_active, old_version: link.token_version }, version);
        }
    }

    /// Accepts only the `GRANT` that answers `TOKEN`. Returns whether it is the marker of a cut.
    pub fn handle_grant(&mut self, context: &mut Context, slot: Slot) -> Result<bool, CloseReason> {
        let Link {
            renewal: Renewal::Sent { was_active, .. }, token_version, relay_index, activated_at, ..
        } = *self.get_link(slot)
        else {
            return Err(CloseReason::unexpected_message("GRANT"));
        };
        if token_version == self.tokens.version {
            self.tokens.is_accepted = true;
            self.tokens.is_cut_due &= !was_active;
        }
        let is_due = token_version != self.select_token(relay_index).0
            || (self.tokens.is_cut_due && !was_active && activated_at.is_some());
        self.get_link(slot).renewal = if is_due { Renewal::Due } else { Renewal::Done };
        context.urgent.push(slot);
        Ok(was_active)
    }

    /// Handles `TOKEN_REFUSED`.
    pub(super) fn handle_refusal(
        &mut self,
        node: &mut Node,
        slot: Slot,
        reason: CloseReason,
    ) -> Result<(), CloseReason> {
        let Link { renewal: Renewal::Sent { old_version, .. }, token_version, relay_index, .. } =
            *self.get_link(slot)
        else {
            return Err(CloseReason::unexpected_message("TOKEN_REFUSED"));
        };
        if token_version == self.tokens.version {
            self.tokens.refusing_relays.insert(relay_index, node.now());
        }
        let is_due = ![old_version, token_version].contains(&self.select_token(relay_index).0);
        let (link, session) = (self.get_link(slot), &node.sessions[slot]);
        (link.renewal, link.token_version) = (if is_due { Renewal::Due } else { Renewal::Done }, old_version);
        node.context.urgent.push(slot);
        let peer = session.get_peer().name.clone();
        node.events.push_back(SessionEvent::TokenRefused { session: session.id, peer, reason });
        Ok(())
    }

    /// Returns `reason`, or else one that is no refusal if the relay in `slot` may accept another token.
    pub fn reconcile_close(&mut self, node: &Node, slot: Slot, reason: CloseReason) -> CloseReason {
        if !matches!(
            reason.code,
            CloseCode::Unauthenticated | CloseCode::TokenExpired | CloseCode::Unauthorized
        ) {
            return reason;
        }
        let Link { renewal, token_version, relay_index, .. } = *self.get_link(slot);
        let (is_established, tokens) = (node.sessions[slot].peer.is_some(), &mut self.tokens);
        let has_other_token = if reason.code == CloseCode::Unauthorized {
            // The request may be within the newest token, which this relay or another may accept.
            // A relay may have received its key since an earlier refusal.
            let (now, retention) = (node.now(), node.timers().retention);
            tokens.refusing_relays.retain(|_, time| now < *time + retention / 2);
            let period = tokens.unauthorized_period.take().filter(|period| now < period.end + retention / 2);
            let start = period.map_or(now, |period| period.start);
            tokens.unauthorized_period = Some(start..now);
            (token_version != tokens.version || matches!(renewal, Renewal::Sent { .. }))
                && tokens.refusing_relays.len() < node.sessions[slot].options.relay_count
                && now < start + retention
        } else if token_version != tokens.version {
            // Only the refusal of both tokens in succession is final.
            tokens.refusing_relays.remove(&relay_index).is_none() || is_established
        } else if is_established {
            // The reason may concern either token. The next `HELLO` has only the newest.
            renewal != Renewal::Done
        } else {
            tokens.previous.is_some() && tokens.refusing_relays.insert(relay_index, node.now()).is_none()
        };
        match has_other_token {
            true => CloseReason::new(CloseCode::ConnectionLost, format!("a token was refused: {reason}")),
            false => reason,
        }
    }
}
