//! What a client's token permits, and the interface that verifies it.

use std::time::{Duration, SystemTime};

use crate::{CloseReason, PrefixSet, SessionLimit};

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
    /// The `max_sessions` claim.
    pub session_limit: Option<SessionLimit>,
    /// The `gateway` claim.
    pub is_gateway: bool,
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
