//! The JWT payload. Each refusal names its claim.

use std::num::NonZeroU32;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use trackmesh_engine::{CloseCode, CloseReason, Prefix, PrefixSet, SessionLimit, TokenIdentity};

use super::{Permissions, TokenLabels, build_refusal};
use crate::compute_hash;

/// How far the issuer's clock may be ahead. `exp` has no leeway, because it ends a session.
const NOT_BEFORE_LEEWAY: Duration = Duration::from_secs(60);
/// The year 33658 in seconds, and 2001 in milliseconds.
const MAX_UNIX_SECONDS: f64 = 1e12;

/// A claim that is `null` counts as absent, and unknown claims are ignored.
#[derive(Deserialize, Serialize)]
pub(super) struct Claims(Map<String, Value>);

impl Claims {
    pub fn new(permissions: &Permissions, labels: &TokenLabels, expiry: SystemTime) -> Self {
        let list_prefixes =
            |set: &PrefixSet| (!set.is_empty()).then(|| Vec::from_iter(set.iter().map(Prefix::to_string)));
        let claims = [
            ("exp", json!(to_unix_time(expiry).as_secs())),
            ("jti", json!(labels.id)),
            ("sub", json!(labels.subject)),
            ("aud", json!(labels.audience)),
            ("publish", json!(list_prefixes(&permissions.publish))),
            ("subscribe", json!(list_prefixes(&permissions.subscribe))),
            ("max_source_priority", json!(labels.max_source_priority)),
            ("max_sessions", json!(labels.max_sessions)),
            ("gateway", json!(labels.is_gateway.then_some(true))),
            ("admin", json!(permissions.is_admin.then_some(true))),
        ];
        let present_claims = claims.into_iter().filter(|(_, value)| !value.is_null());
        Self(present_claims.map(|(name, value)| (name.into(), value)).collect())
    }

    /// Returns the time until `exp`. Fails unless the token is valid now.
    pub fn compute_lifetime(&self) -> Result<Duration, CloseReason> {
        let now = to_unix_time(SystemTime::now());
        let expiry = self.parse_time("exp")?.ok_or_else(|| build_refusal("the token has no `exp` claim"))?;
        if expiry <= now {
            let detail = format!("the token expired {} s ago (`exp`)", (now - expiry).as_secs());
            return Err(CloseReason::new(CloseCode::TokenExpired, detail));
        }
        match self.parse_time("nbf")? {
            Some(start) if start > now + NOT_BEFORE_LEEWAY => Err(build_refusal(format!(
                "the token's `nbf` is {} s in the future",
                (start - now).as_secs()
            ))),
            _ => Ok(expiry - now),
        }
    }

    pub fn parse_permissions(&self) -> Result<Permissions, CloseReason> {
        Ok(Permissions {
            publish: self.parse_prefixes("publish")?,
            subscribe: self.parse_prefixes("subscribe")?,
            is_admin: self.parse_claim("admin", "a boolean", Value::as_bool)?.unwrap_or(false),
        })
    }

    pub fn parse_max_source_priority(&self) -> Result<Option<u8>, CloseReason> {
        self.parse_claim("max_source_priority", "an integer from 0 to 255", |value| {
            u8::deserialize(value).ok()
        })
    }

    pub fn parse_identity(&self, key_digest: [u8; 32]) -> Result<TokenIdentity, CloseReason> {
        // Some issuers use a database key as it is.
        let to_text = |value: &Value| match value {
            Value::Number(number) if !number.is_f64() => Some(number.to_string()),
            _ => value.as_str().map(String::from),
        };
        let to_list = |value: &Value| match value {
            Value::String(audience) => Some(vec![audience.clone()]),
            _ => Vec::deserialize(value).ok(),
        };
        let id = self.parse_claim("jti", "a string", to_text)?;
        let max_sessions = self.parse_claim("max_sessions", "an integer from 1 to 4294967295", |value| {
            NonZeroU32::deserialize(value).ok()
        })?;
        // The signature is no part of the key, because the holder of an ES256 token can change it.
        let session_limit = max_sessions.map(|max_sessions| {
            let name = id.clone().unwrap_or_else(|| json!(self.0).to_string());
            SessionLimit { token_key: compute_hash([&key_digest, name.as_bytes()].concat()), max_sessions }
        });
        Ok(TokenIdentity {
            id,
            session_limit,
            subject: self.parse_claim("sub", "a string", to_text)?,
            audiences: self.parse_claim("aud", "a string or an array of strings", to_list)?,
            expiry: self.parse_time("exp")?.map(|time| UNIX_EPOCH + time),
            is_gateway: self.parse_claim("gateway", "a boolean", Value::as_bool)?.unwrap_or(false),
            key_digest,
        })
    }

    pub fn parse_time(&self, name: &str) -> Result<Option<Duration>, CloseReason> {
        match self.parse_claim(name, "a number", Value::as_f64)? {
            Some(MAX_UNIX_SECONDS..) => Err(build_refusal(format!(
                "the token's `{name}` is too large; it must be Unix time in seconds, not milliseconds"
            ))),
            seconds => Ok(seconds.map(|seconds| Duration::try_from_secs_f64(seconds).unwrap_or_default())),
        }
    }

    fn parse_prefixes(&self, name: &str) -> Result<PrefixSet, CloseReason> {
        let texts =
            self.parse_claim(name, "an array of strings", |value| Vec::<String>::deserialize(value).ok())?;
        let prefixes: Result<_, _> = texts.iter().flatten().map(|text| text.parse::<Prefix>()).collect();
        prefixes.map_err(|error| build_refusal(format!("the token's `{name}` claim is invalid: {error}")))
    }

    fn parse_claim<T>(
        &self,
        name: &str,
        expected_type: &str,
        convert: impl Fn(&Value) -> Option<T>,
    ) -> Result<Option<T>, CloseReason> {
        let Some(value) = self.0.get(name).filter(|value| !value.is_null()) else { return Ok(None) };
        convert(value)
            .map(Some)
            .ok_or_else(|| build_refusal(format!("the token's `{name}` is not {expected_type}")))
    }
}

fn to_unix_time(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}
