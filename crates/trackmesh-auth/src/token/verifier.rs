//! Deciding whether a token is accepted.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::{Algorithm, crypto, dangerous};
use serde::Deserialize;
use trackmesh_engine::{Authorizer, CloseReason, Grant, TokenIdentity};

use super::claims::Claims;
use super::jwt_provider::install_provider;
use super::public_key::PublicKey;
use super::signature_cache::SignatureCache;
use super::{VerifiedToken, build_refusal, trim_token};
use crate::{AuthError, DenyList, Pem};

/// Bounds the signature checks that one forged token causes. A rotation needs two keys.
const MAX_PUBLIC_KEYS: usize = 16;

/// `key_count` includes the keys of `file_name` and of the files before it.
pub(crate) fn check_key_count(key_count: usize, file_name: &str) -> Result<(), AuthError> {
    if key_count <= MAX_PUBLIC_KEYS {
        return Ok(());
    }
    let cause = format!("there are {key_count} token keys, the limit is {MAX_PUBLIC_KEYS}");
    Err(AuthError::InvalidContent { file_name: file_name.into(), cause })
}

/// The library's own header type would refuse a token for the type of a parameter that is ignored, such as `kid`.
#[derive(Deserialize)]
struct Header {
    alg: Algorithm,
}

/// Returns the signed part of `token`, its signature and its header.
fn split_token(token: &str) -> Option<(&str, &str, Header)> {
    let (message, signature) = token.rsplit_once('.')?;
    let (header, _) = message.rsplit_once('.')?;
    let header = BASE64_URL_SAFE_NO_PAD.decode(header).ok()?;
    Some((message, signature, serde_json::from_slice(&header).ok()?))
}

/// Checks tokens against a set of public keys, any of which may have signed.
#[derive(Clone, Debug)]
pub struct TokenVerifier {
    keys: Vec<PublicKey>,
    audiences: Vec<String>,
    deny_list: Arc<DenyList>,
    signatures: Arc<SignatureCache>,
}

impl TokenVerifier {
    /// Reads the files and calls [`Self::new`].
    pub fn load_files(paths: &[impl AsRef<Path>]) -> Result<Self, AuthError> {
        Self::new(&paths.iter().map(Pem::read_file).collect::<Result<Vec<_>, _>>()?)
    }

    /// Each of `key_files` holds one or more public keys, as PEM or as a JWKS.
    pub fn new(key_files: &[Pem]) -> Result<Self, AuthError> {
        let mut keys = Vec::new();
        for file in key_files {
            keys.extend(PublicKey::parse_file(file)?);
            check_key_count(keys.len(), file.name())?;
        }
        Ok(Self::from_keys(keys))
    }

    pub(crate) fn from_keys(keys: Vec<PublicKey>) -> Self {
        install_provider();
        Self { keys, audiences: Vec::new(), deny_list: Arc::default(), signatures: Arc::default() }
    }

    /// Accepts only tokens whose `aud` claim names one of `audiences`. With none, a token must have no `aud`.
    #[must_use]
    pub fn with_audiences(self, audiences: Vec<String>) -> Self {
        Self { audiences, ..self }
    }

    pub(crate) fn with_deny_list(self, deny_list: Arc<DenyList>) -> Self {
        Self { deny_list, ..self }
    }

    /// Fails with `token_expired` or `unauthenticated`. The reason never quotes `token`.
    pub fn verify_token(&self, token: &str) -> Result<VerifiedToken, CloseReason> {
        let token = trim_token(token);
        let key = self.find_signing_key(token)?;
        // The library's `decode` would verify the signature again, and its errors name no claim.
        let claims: Claims = dangerous::insecure_decode_claims(token)
            .map_err(|_| build_refusal("the token's payload is not a JSON object"))?;
        let (lifetime, identity) = (claims.compute_lifetime()?, claims.parse_identity(key.digest)?);
        self.check_identity(&identity)?;
        Ok(VerifiedToken {
            permissions: claims.parse_permissions()?,
            max_source_priority: claims.parse_max_source_priority()?,
            lifetime,
            identity,
        })
    }

    /// Does the costly part of [`Self::verify_token`], which then skips it, on whichever thread it runs.
    pub fn prepare_token(&self, token: &str) {
        // `verify_token` reports a failure.
        let _ = self.find_signing_key(trim_token(token));
    }

    fn find_signing_key(&self, token: &str) -> Result<&PublicKey, CloseReason> {
        Ok(&self.keys[self.signatures.find_key(token, || self.verify_signature(token))?])
    }

    /// Returns the index of the key that signed `token`.
    fn verify_signature(&self, token: &str) -> Result<usize, CloseReason> {
        if token.is_empty() {
            return Err(build_refusal("this relay requires a token"));
        }
        let Some((message, signature, header)) = split_token(token) else {
            return Err(build_refusal("the token is not a JWT whose header has a known `alg`"));
        };
        if !matches!(header.alg, Algorithm::EdDSA | Algorithm::ES256 | Algorithm::RS256) {
            return Err(build_refusal(format!(
                "the token's `alg` is {:?}, not EdDSA, ES256 or RS256",
                header.alg
            )));
        }
        self.keys
            .iter()
            .position(|key| {
                key.algorithm == header.alg
                    && crypto::verify(signature, message.as_bytes(), &key.key, key.algorithm).unwrap_or(false)
            })
            .ok_or_else(|| {
                build_refusal(format!(
                    "the token's signature matches no key of this relay (`alg` is {:?})",
                    header.alg
                ))
            })
    }
}

impl Authorizer for TokenVerifier {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        let VerifiedToken { permissions, max_source_priority, lifetime, identity } =
            self.verify_token(token)?;
        Ok(Grant {
            publish: permissions.publish,
            subscribe: permissions.subscribe,
            max_source_priority: max_source_priority.unwrap_or(u8::MAX),
            lifetime: Some(lifetime),
            identity,
        })
    }

    fn check_identity(&self, identity: &TokenIdentity) -> Result<(), CloseReason> {
        if !self.keys.iter().any(|key| key.digest == identity.key_digest) {
            return Err(build_refusal("the key that signed the token has been removed"));
        }
        if identity.audiences.is_none() && !self.audiences.is_empty() {
            return Err(build_refusal(
                "the token has no `aud` claim, and an audience is configured (--token-audience)",
            ));
        }
        if identity
            .audiences
            .as_ref()
            .is_some_and(|names| !names.iter().any(|name| self.audiences.contains(name)))
        {
            return Err(build_refusal("the token's `aud` matches no configured audience (--token-audience)"));
        }
        self.deny_list.check_token(identity)
    }

    fn read_lifetime(&self, identity: &TokenIdentity) -> Option<Duration> {
        Some(identity.expiry?.duration_since(SystemTime::now()).unwrap_or_default())
    }
}
