//! Tokens: JWTs signed with Ed25519, so that relays hold only public keys.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{DecodingKey, EncodingKey, Header, Validation};
use rcgen::{KeyPair, PKCS_ED25519};
use rustls::pki_types::SubjectPublicKeyInfoDer;
use serde::{Deserialize, Serialize};
use trackmesh_proto::limits::MAX_TOKEN_BYTES;
use trackmesh_proto::{Authorizer, CloseCode, CloseReason, Grant, Prefix, PrefixSet};
use x509_parser::oid_registry::OID_SIG_ED25519;
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};

use crate::certificate::parse_key_pair;
use crate::jwt_provider::{ALGORITHM, install_provider};
use crate::{AuthError, Pem, compute_expiry};

/// Bounds the signature checks that one forged token causes. A rotation needs two keys.
const MAX_PUBLIC_KEYS: usize = 16;

/// Precedes the seed in an Ed25519 private key (RFC 8410). ring generates only PKCS #8 version 2,
/// which OpenSSL 3.0, and every token issuer built on it, cannot read.
const PKCS8_V1_HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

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
        let seed = ring::rand::generate::<[u8; 32]>(&ring::rand::SystemRandom::new());
        let der = [PKCS8_V1_HEADER, &seed.map_err(|_| rcgen::Error::RingUnspecified)?.expose()].concat();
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

    /// Returns a token that expires after `lifetime`, rounded down to a whole second of Unix time.
    pub fn issue_token(&self, permissions: &Permissions, lifetime: Duration) -> Result<String, AuthError> {
        let claims = Claims {
            exp: to_unix_time(compute_expiry(lifetime)?).as_secs(),
            publish: permissions.publish.iter().map(Prefix::to_string).collect(),
            subscribe: permissions.subscribe.iter().map(Prefix::to_string).collect(),
            admin: permissions.is_admin,
        };
        let key = EncodingKey::from_ed_der(self.key_pair.serialized_der());
        let token = jsonwebtoken::encode(&Header::new(ALGORITHM), &claims, &key)?;
        if token.len() > MAX_TOKEN_BYTES {
            return Err(AuthError::TokenTooLarge { byte_count: token.len() });
        }
        Ok(token)
    }
}

/// Checks tokens against a set of public keys, any of which may have signed.
#[derive(Clone, Debug)]
pub struct TokenVerifier {
    keys: Vec<DecodingKey>,
    validation: Validation,
}

impl TokenVerifier {
    /// Reads the files and calls [`Self::new`].
    pub fn load_files(paths: &[impl AsRef<Path>]) -> Result<Self, AuthError> {
        Self::new(&paths.iter().map(Pem::read_file).collect::<Result<Vec<_>, _>>()?)
    }

    /// Each of `public_keys` holds one or more Ed25519 public keys.
    pub fn new(public_keys: &[Pem]) -> Result<Self, AuthError> {
        install_provider();
        let mut keys = Vec::new();
        for pem in public_keys {
            for der in pem.parse_sections::<SubjectPublicKeyInfoDer>("PUBLIC KEY")? {
                let (_, info) = SubjectPublicKeyInfo::from_der(&der)
                    .ok()
                    .filter(|(_, info)| info.algorithm.algorithm == OID_SIG_ED25519)
                    .ok_or_else(|| pem.build_error("a public key is not an Ed25519 key"))?;
                keys.push(DecodingKey::from_ed_der(&info.subject_public_key.data));
            }
            if keys.len() > MAX_PUBLIC_KEYS {
                return Err(pem.build_error(format!(
                    "there are {} token keys, the limit is {MAX_PUBLIC_KEYS}",
                    keys.len()
                )));
            }
        }
        let mut validation = Validation::new(ALGORITHM);
        // The library accepts a token throughout the second of `exp`; `verify_token` is exact.
        validation.validate_exp = false;
        validation.validate_nbf = true;
        validation.leeway = 0;
        Ok(Self { keys, validation })
    }

    /// Fails with `token_expired` or `unauthenticated`. The reason never quotes `token`.
    pub fn verify_token(&self, token: &str) -> Result<VerifiedToken, CloseReason> {
        let claims = self.decode_claims(token)?;
        let (expiry, now) = (Duration::from_secs(claims.exp), to_unix_time(SystemTime::now()));
        if expiry <= now {
            let detail = format!("the token expired {} s ago", (now - expiry).as_secs());
            return Err(CloseReason::new(CloseCode::TokenExpired, detail));
        }
        let permissions = Permissions {
            publish: parse_prefixes("publish", &claims.publish)?,
            subscribe: parse_prefixes("subscribe", &claims.subscribe)?,
            is_admin: claims.admin,
        };
        Ok(VerifiedToken { permissions, lifetime: expiry - now })
    }

    fn decode_claims(&self, token: &str) -> Result<Claims, CloseReason> {
        let refuse = |detail| Err(CloseReason::new(CloseCode::Unauthenticated, detail));
        if token.is_empty() {
            return refuse("this relay requires a token");
        }
        for key in &self.keys {
            let error = match jsonwebtoken::decode(token, key, &self.validation) {
                Ok(data) => return Ok(data.claims),
                Err(error) => error,
            };
            return refuse(match error.kind() {
                ErrorKind::InvalidSignature => continue,
                ErrorKind::InvalidAlgorithm => "the token's `alg` is not `EdDSA`",
                ErrorKind::ImmatureSignature => "the token's `nbf` is in the future",
                ErrorKind::InvalidAudience => "the token has an `aud` claim, so it is for another service",
                _ => "the token is not a JWT with an integer `exp` and valid `publish` and `subscribe` lists",
            });
        }
        refuse("the token's signature matches no key of this relay")
    }
}

impl Authorizer for TokenVerifier {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        let VerifiedToken { permissions, lifetime } = self.verify_token(token)?;
        Ok(Grant { publish: permissions.publish, subscribe: permissions.subscribe, lifetime: Some(lifetime) })
    }
}

/// The JWT payload. Other claims, such as `sub`, are ignored.
#[derive(Deserialize, Serialize)]
struct Claims {
    exp: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    publish: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    subscribe: Vec<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    admin: bool,
}

fn parse_prefixes(claim: &str, prefixes: &[String]) -> Result<PrefixSet, CloseReason> {
    prefixes.iter().map(|prefix| prefix.parse::<Prefix>()).collect::<Result<_, _>>().map_err(|error| {
        CloseReason::new(
            CloseCode::Unauthenticated,
            format!("the token's `{claim}` claim is invalid: {error}"),
        )
    })
}

fn to_unix_time(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}
