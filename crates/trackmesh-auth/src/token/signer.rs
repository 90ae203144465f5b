//! Issuing tokens, which are signed with Ed25519.

use std::num::NonZeroU32;
use std::time::Duration;

use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::{KeyPair, PKCS_ED25519};
use trackmesh_engine::limits::MAX_TOKEN_BYTES;

use super::Permissions;
use super::claims::Claims;
use super::jwt_provider::install_provider;
use crate::certificate::parse_key_pair;
use crate::{AuthError, Pem, compute_expiry, format_hex};

/// Precedes the seed in an Ed25519 private key (RFC 8410). ring generates only PKCS #8 version 2,
/// which OpenSSL 3.0, and every token issuer built on it, cannot read.
const PKCS8_V1_HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The claims by which a new token can be recognised, restricted and revoked.
#[derive(Clone, Debug, Default)]
pub struct TokenLabels {
    /// The `jti` claim. `None` generates a random one.
    pub id: Option<String>,
    /// The `sub` claim.
    pub subject: Option<String>,
    /// The `aud` claim.
    pub audience: Option<String>,
    /// The `max_source_priority` claim.
    pub max_source_priority: Option<u8>,
    /// The `max_sessions` claim.
    pub max_sessions: Option<NonZeroU32>,
    /// The `gateway` claim.
    pub is_gateway: bool,
}

/// Issues tokens.
#[derive(Debug)]
pub struct TokenSigner {
    pub private_key: Pem,
    /// What a [`TokenVerifier`] needs.
    pub public_key: Pem,
    key_pair: KeyPair,
}

impl TokenSigner {
    pub fn generate() -> Result<Self, AuthError> {
        let der = [PKCS8_V1_HEADER, &generate_random_bytes::<32>()?].concat();
        Self::from_pem(Pem::new("token private key", &KeyPair::try_from(der)?.serialize_pem()))
    }

    pub fn from_pem(private_key: Pem) -> Result<Self, AuthError> {
        install_provider();
        let key_pair = parse_key_pair(&private_key)?;
        if !key_pair.is_compatible(&PKCS_ED25519) {
            return Err(
                private_key.build_error("the key is not an Ed25519 key; use `trackmesh token keygen`")
            );
        }
        Ok(Self {
            private_key,
            public_key: Pem::new("token public key", &key_pair.public_key_pem()),
            key_pair,
        })
    }

    /// Calls [`Self::issue_labelled_token`] with a random id and no subject.
    pub fn issue_token(&self, permissions: &Permissions, lifetime: Duration) -> Result<String, AuthError> {
        self.issue_labelled_token(permissions, TokenLabels::default(), lifetime)
    }

    /// Returns a token that expires after `lifetime`, rounded down to a whole second of Unix time.
    pub fn issue_labelled_token(
        &self,
        permissions: &Permissions,
        mut labels: TokenLabels,
        lifetime: Duration,
    ) -> Result<String, AuthError> {
        if labels.id.is_none() {
            labels.id = Some(format_hex(&generate_random_bytes::<12>()?));
        }
        let claims = Claims::new(permissions, &labels, compute_expiry(lifetime)?);
        let key = EncodingKey::from_ed_der(self.key_pair.serialized_der());
        let token = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key)?;
        if token.len() > MAX_TOKEN_BYTES {
            return Err(AuthError::TokenTooLarge { byte_count: token.len() });
        }
        Ok(token)
    }
}

fn generate_random_bytes<const N: usize>() -> Result<[u8; N], AuthError> {
    let bytes = ring::rand::generate(&ring::rand::SystemRandom::new());
    Ok(bytes.map_err(|_| rcgen::Error::RingUnspecified)?.expose())
}
