//! Tokens: JWTs with asymmetric signatures, so that relays hold only public keys.

mod claims;
mod jwt_provider;
mod key_files;
mod public_key;
mod signature_cache;
mod signer;
mod verifier;

use std::time::Duration;

pub(crate) use key_files::KeyFiles;
pub use signer::{TokenLabels, TokenSigner};
use trackmesh_engine::{CloseCode, CloseReason, DEFAULT_PRIORITY, PrefixSet, TokenIdentity};
pub use verifier::TokenVerifier;

/// What a token allows.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Permissions {
    pub publish: PrefixSet,
    /// Also bounds listings and watches.
    pub subscribe: PrefixSet,
    /// Whether the holder may read the admin API.
    pub is_admin: bool,
}

impl Permissions {
    /// Returns permission to publish and subscribe to every track.
    pub fn all_tracks() -> Self {
        Self { publish: PrefixSet::all(), subscribe: PrefixSet::all(), is_admin: false }
    }
}

/// The content of a token that is valid now.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct VerifiedToken {
    pub permissions: Permissions,
    pub max_source_priority: Option<u8>,
    /// Time until the token expires; never zero.
    pub lifetime: Duration,
    pub identity: TokenIdentity,
}

/// Returns the token in `text`, without the byte order mark and white space of a token file.
pub fn trim_token(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}

/// Returns what `token` claims to allow, for its own holder. It verifies nothing.
pub fn parse_unverified_permissions(token: &str) -> Option<Permissions> {
    decode_claims(token)?.parse_permissions().ok()
}

/// Returns the `exp` claim of `token` as Unix time, for its own holder. It verifies nothing.
pub fn parse_unverified_expiry(token: &str) -> Option<Duration> {
    decode_claims(token)?.parse_time("exp").ok()?
}

/// Returns whether the signature of `token` has a length that some algorithm produces. It verifies nothing.
pub fn has_complete_signature(token: &str) -> bool {
    let byte_count = trim_token(token).rsplit('.').next().map_or(0, |base64| base64.len() * 3 / 4);
    byte_count == 64 || byte_count >= 256
}

/// Returns the source priority of a publisher that sets none: 128, or the `max_source_priority` of its `token`
/// if that is lower. It verifies nothing.
pub fn compute_default_source_priority(token: Option<&str>) -> u8 {
    let max_priority = token.and_then(|token| decode_claims(token)?.parse_max_source_priority().ok()?);
    max_priority.unwrap_or(u8::MAX).min(DEFAULT_PRIORITY)
}

fn decode_claims(token: &str) -> Option<claims::Claims> {
    jsonwebtoken::dangerous::insecure_decode_claims(trim_token(token)).ok()
}

fn build_refusal(detail: impl Into<String>) -> CloseReason {
    CloseReason::new(CloseCode::Unauthenticated, detail)
}
