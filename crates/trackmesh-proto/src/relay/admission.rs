//! Who may have a session, and what a client's token permits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crate::context::Context;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::session::Session;
use crate::timer::Timer;
use crate::wire::{Hello, SessionMessage};
use crate::{CloseCode, CloseReason, Credential, OriginId, PrefixSet, RelayId, SessionId};

/// Bounds how long a session outlives its token after a step of the wall clock.
pub const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What a client may do.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Grant {
    pub publish: PrefixSet,
    pub subscribe: PrefixSet,
    /// The highest [`crate::Source::priority`] with which it may publish.
    pub max_source_priority: u8,
    /// Time until the session closes with `token_expired`, unless the token is renewed.
    pub lifetime: Option<Duration>,
    pub identity: TokenIdentity,
}

/// What names a verified token in logs, and decides whether it is still accepted after a reload.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct TokenIdentity {
    /// The `jti` claim.
    pub id: Option<String>,
    /// The `sub` claim.
    pub subject: Option<String>,
    /// The `aud` claim.
    pub audiences: Option<Vec<String>>,
    /// The `exp` claim.
    pub expiry: Option<SystemTime>,
    /// The SHA-256 digest of the public key that verified the signature.
    pub key_digest: [u8; 32],
}

impl Grant {
    /// Returns a grant of every path that never expires.
    pub fn unrestricted() -> Self {
        Self {
            publish: PrefixSet::all(),
            subscribe: PrefixSet::all(),
            max_source_priority: u8::MAX,
            lifetime: None,
            identity: TokenIdentity::default(),
        }
    }
}

/// Checks the tokens of clients whose credential is [`Credential::Anonymous`].
pub trait Authorizer: Send + Sync {
    /// Returns the grant of `token`, which is empty if the client presented none.
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason>;

    /// Fails if a token that was authorized earlier is no longer accepted. It verifies no signature.
    fn check_identity(&self, _identity: &TokenIdentity) -> Result<(), CloseReason> {
        Ok(())
    }

    /// Returns the time until the token expires, by a clock that may have been corrected since it was authorized.
    /// With `None`, [`Grant::lifetime`] is final.
    fn read_lifetime(&self, _identity: &TokenIdentity) -> Option<Duration> {
        None
    }
}

#[derive(Default)]
pub(super) struct Admission {
    authorizer: Option<Arc<dyn Authorizer>>,
    /// One for each admitted publisher, subscriber and watcher.
    grants: BTreeMap<SessionId, Grant>,
}

impl Admission {
    pub fn set_authorizer(&mut self, authorizer: Arc<dyn Authorizer>) {
        self.authorizer = Some(authorizer);
    }

    pub fn count_clients(&self) -> usize {
        self.grants.len()
    }

    pub fn is_client(&self, session: SessionId) -> bool {
        self.grants.contains_key(&session)
    }

    pub fn get_grant(&self, session: SessionId) -> Option<&Grant> {
        self.grants.get(&session)
    }

    /// Sets or replaces the grant of a client's session.
    pub fn authorize_client(
        &mut self,
        context: &mut Context,
        session: &mut Session,
        token: &str,
    ) -> Result<(), CloseReason> {
        let grant = match (&session.options.credential, &self.authorizer) {
            // A relay's certificate already gives access to every track.
            (Credential::Trusted | Credential::Relay(_), _) => Grant::unrestricted(),
            (Credential::Anonymous, Some(authorizer)) => {
                let grant = check_grant(authorizer.authorize(token)?)?;
                session.token_identity = Some(grant.identity.clone().into());
                grant
            }
            (Credential::Anonymous, None) => {
                return Err(CloseReason::new(CloseCode::Unauthenticated, "this relay has no token keys"));
            }
        };
        let delay = self.read_check_delay(&grant).or(grant.lifetime);
        context.start_timer(Timer::Token(session.id), delay.unwrap_or(Duration::MAX));
        self.grants.insert(session.id, grant);
        Ok(())
    }

    /// Starts [`Timer::Token`] again, unless the token has expired by the authorizer's clock.
    pub fn try_defer_expiry(&self, context: &mut Context, session: SessionId) -> bool {
        let delay = self.get_grant(session).and_then(|grant| self.read_check_delay(grant));
        let delay = delay.filter(|delay| !delay.is_zero());
        delay.inspect(|delay| context.start_timer(Timer::Token(session), *delay)).is_some()
    }

    fn read_check_delay(&self, grant: &Grant) -> Option<Duration> {
        Some(self.authorizer.as_ref()?.read_lifetime(&grant.identity)?.min(EXPIRY_CHECK_INTERVAL))
    }

    /// Fails if `session` was admitted with a token that the authorizer no longer accepts.
    pub fn check_token(&self, session: &Session) -> Result<(), CloseReason> {
        session.token_identity.as_ref().map_or(Ok(()), |identity| self.check_identity(identity))
    }

    pub fn check_identity(&self, identity: &TokenIdentity) -> Result<(), CloseReason> {
        self.authorizer.as_ref().map_or(Ok(()), |authorizer| authorizer.check_identity(identity))
    }

    pub fn remove_session(&mut self, context: &mut Context, session: SessionId) {
        self.grants.remove(&session);
        context.timer_table.stop(Timer::Token(session));
    }
}

/// Refuses a grant that does not fit in `GRANT`. Normalisation can triple the prefixes of a valid token.
fn check_grant(grant: Grant) -> Result<Grant, CloseReason> {
    match SessionMessage::Grant(grant.subscribe.clone()).count_body_bytes() {
        ..=MAX_MESSAGE_BYTES => Ok(grant),
        byte_count => Err(CloseReason::new(
            CloseCode::TooManyPrefixes,
            format!("the `subscribe` grant has {byte_count} bytes in NFC, the limit is {MAX_MESSAGE_BYTES}"),
        )),
    }
}

/// Checks the identity of a peer that is a relay.
pub(super) fn check_relay(
    session: &Session,
    hello: &Hello,
    local_origin: OriginId,
) -> Result<(), CloseReason> {
    let id = hello.name.parse::<RelayId>().map_err(|error| CloseReason::violation(error.to_string()))?;
    let (code, detail) = match &session.options.credential {
        Credential::Anonymous => (CloseCode::Unauthenticated, format!("relay {id} presented no certificate")),
        Credential::Relay(certified_id) if *certified_id != id => {
            (CloseCode::IdentityMismatch, format!("relay {id} presented the certificate of {certified_id}"))
        }
        _ if hello.origin.is_none() => (CloseCode::ProtocolViolation, format!("relay {id} has `origin` 0")),
        _ if hello.origin == Some(local_origin) => {
            (CloseCode::SelfDial, format!("relay {id} dialled its own address"))
        }
        _ => return Ok(()),
    };
    Err(CloseReason::new(code, detail))
}
