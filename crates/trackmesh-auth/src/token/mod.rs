//! Tokens: JWTs with asymmetric signatures, so that relays hold only public keys.

mod claims;
mod jwt_provider;
mod public_key;
mod signer;
mod verifier;

use std::time::Duration;

pub use signer::{TokenLabels, TokenSigner};
use trackmesh_proto::{CloseCode, CloseReason, PrefixSet, TokenIdentity};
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
    let claims: claims::Claims = jsonwebtoken::dangerous::insecure_decode_claims(trim_token(token)).ok()?;
    claims.parse_permissions().ok()
}

fn build_refusal(detail: impl Into<String>) -> CloseReason {
    CloseReason::new(CloseCode::Unauthenticated, detail)
}
