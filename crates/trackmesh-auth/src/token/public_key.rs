//! The public keys that verify tokens, from PEM or JWKS (RFC 7517) files.

use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk, KeyAlgorithm, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind};
use ring::digest::{SHA256, digest};
use rustls::pki_types::SubjectPublicKeyInfoDer;
use serde::Deserialize;
use serde_json::Value;
use x509_parser::oid_registry::{OID_EC_P256, OID_SIG_ED25519};
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};
use x509_parser::public_key::PublicKey as ParsedKey;

use crate::{AuthError, Pem};

const SUPPORTED_KEYS: &str = "an Ed25519 (EdDSA), P-256 (ES256) or RSA (RS256) key";

#[derive(Clone, Debug)]
pub(crate) struct PublicKey {
    /// The only algorithm for which the key is used.
    pub algorithm: Algorithm,
    pub key: DecodingKey,
    /// The same for both file formats.
    pub digest: [u8; 32],
}

impl PublicKey {
    /// Returns the usable keys in `file`, of which there is at least one. An invalid key is skipped with a
    /// warning (RFC 7517, section 5), so that it cannot block the removal of another.
    pub fn parse_file(file: &Pem) -> Result<Vec<Self>, AuthError> {
        let entries = if file.as_str().trim_start().starts_with('{') {
            parse_key_set(file.as_str()).map_err(|cause| file.build_error(cause))?
        } else if !file.as_str().contains("-----BEGIN") {
            return Err(
                file.build_error("no PEM section has the label `PUBLIC KEY`, and a JWKS must begin with `{`")
            );
        } else {
            file.parse_sections("PUBLIC KEY")?.iter().map(|der| Self::from_der(der).map(Some)).collect()
        };
        let (mut keys, mut causes) = (Vec::new(), Vec::new());
        for (index, entry) in entries.into_iter().enumerate() {
            match entry {
                Ok(key) => keys.extend(key),
                Err(cause) => causes.push(format!("the key at index {index} is invalid: {cause}")),
            }
        }
        if keys.is_empty() {
            causes.push(format!("no signature key in the JWKS is {SUPPORTED_KEYS}"));
            return Err(file.build_error(&causes[0]));
        }
        for cause in causes {
            tracing::warn!(file = file.name(), cause, "skipping a token key");
        }
        Ok(keys)
    }

    fn new(algorithm: Algorithm, key: &DecodingKey) -> Result<Self, String> {
        let (key, bytes) = match key.kind() {
            DecodingKeyKind::RsaModulusExponent { n, e } => {
                let [modulus, exponent] =
                    [n, e].map(|bytes| &bytes[bytes.iter().take_while(|byte| **byte == 0).count()..]);
                let bit_count =
                    modulus.len() * 8 - modulus.first().map_or(0, |byte| byte.leading_zeros() as usize);
                if !(2048..=8192).contains(&bit_count) {
                    return Err(format!("an RSA key has {bit_count} bits, and must have 2048 to 8192"));
                }
                (DecodingKey::from_rsa_raw_components(modulus, exponent), [modulus, exponent].concat())
            }
            DecodingKeyKind::SecretOrDer(bytes) => {
                let expected_length = if algorithm == Algorithm::EdDSA { 32 } else { 65 };
                if bytes.len() != expected_length {
                    return Err(format!(
                        "an {algorithm:?} key has {} bytes, not {expected_length}",
                        bytes.len()
                    ));
                }
                (key.clone(), bytes.clone())
            }
        };
        let digest = digest(&SHA256, &bytes).as_ref().try_into().expect("SHA-256 has 32 bytes");
        Ok(Self { algorithm, key, digest })
    }

    fn from_der(der: &SubjectPublicKeyInfoDer<'_>) -> Result<Self, String> {
        let (_, info) = SubjectPublicKeyInfo::from_der(der).map_err(|_| "a public key is not valid DER")?;
        let curve = info.algorithm.parameters.as_ref().and_then(|parameters| parameters.as_oid().ok());
        let bytes = &info.subject_public_key.data;
        if info.algorithm.algorithm == OID_SIG_ED25519 {
            Self::new(Algorithm::EdDSA, &DecodingKey::from_ed_der(bytes))
        } else if curve == Some(OID_EC_P256) {
            Self::new(Algorithm::ES256, &DecodingKey::from_ec_der(bytes))
        } else if let Ok(ParsedKey::RSA(key)) = info.parsed() {
            Self::new(Algorithm::RS256, &DecodingKey::from_rsa_raw_components(key.modulus, key.exponent))
        } else {
            Err(format!("a public key is not {SUPPORTED_KEYS}"))
        }
    }
}

/// Parses a JWKS, or a single JWK. An issuer's set may also have keys for other purposes, which are skipped.
fn parse_key_set(text: &str) -> Result<Vec<Result<Option<PublicKey>, String>>, String> {
    let document: Value =
        serde_json::from_str(text).map_err(|error| format!("the JWKS is not valid JSON: {error}"))?;
    let entries = document["keys"].as_array().map_or(std::slice::from_ref(&document), Vec::as_slice);
    Ok(entries.iter().map(parse_web_key).collect())
}

/// Returns `None` for a key whose type, algorithm or use is unsupported.
fn parse_web_key(entry: &Value) -> Result<Option<PublicKey>, String> {
    let mut entry = entry.clone();
    // The library refuses a `kid` that is not a string.
    if let Some(members) = entry.as_object_mut() {
        members.remove("kid");
    }
    let jwk = Jwk::deserialize(entry).map_err(|error| error.to_string())?;
    let (algorithm, expected_name) = match &jwk.algorithm {
        AlgorithmParameters::OctetKeyPair(key) if key.curve == EllipticCurve::Ed25519 => {
            (Algorithm::EdDSA, KeyAlgorithm::EdDSA)
        }
        AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P256 => {
            (Algorithm::ES256, KeyAlgorithm::ES256)
        }
        AlgorithmParameters::RSA(_) => (Algorithm::RS256, KeyAlgorithm::RS256),
        _ => return Ok(None),
    };
    if jwk.common.public_key_use.as_ref().is_some_and(|usage| *usage != PublicKeyUse::Signature)
        || jwk.common.key_operations.as_ref().is_some_and(|names| !names.contains(&KeyOperations::Verify))
        || jwk.common.key_algorithm.as_ref().is_some_and(|name| *name != expected_name)
    {
        return Ok(None);
    }
    PublicKey::new(algorithm, &DecodingKey::from_jwk(&jwk).map_err(|error| error.to_string())?).map(Some)
}
