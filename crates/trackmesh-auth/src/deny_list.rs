//! The deny list: tokens, relay certificates and prefixes that an operator has revoked.

use std::collections::HashSet;
use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use trackmesh_proto::{CloseCode, CloseReason, Prefix, PrefixSet, RelayId, TokenIdentity};

use crate::file::read_text_file;
use crate::{AuthError, PeerCertificate};

/// About 100,000 token ids.
const MAX_FILE_BYTES: u64 = 4 << 20;

/// The content of a deny list file. The default denies nothing.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DenyList {
    token_ids: HashSet<String>,
    subjects: HashSet<String>,
    #[serde(deserialize_with = "parse_entries::<_, RelayId, _>")]
    relay_ids: HashSet<RelayId>,
    #[serde(deserialize_with = "parse_entries::<_, SerialNumber, _>")]
    certificate_serials: HashSet<SerialNumber>,
    /// No client may receive, list or publish a track below one of these.
    #[serde(deserialize_with = "parse_entries::<_, Prefix, _>")]
    pub prefixes: PrefixSet,
}

impl DenyList {
    /// Reads a TOML file. An error names the line of the invalid entry.
    pub fn read_file(path: &Path) -> Result<Self, AuthError> {
        toml::from_str(&read_text_file(path, MAX_FILE_BYTES)?).map_err(|error| AuthError::InvalidContent {
            file_name: format!("deny list {}", path.display()),
            cause: error.to_string().trim_end().into(),
        })
    }

    pub fn count_entries(&self) -> usize {
        let Self { token_ids, subjects, relay_ids, certificate_serials, prefixes } = self;
        token_ids.len() + subjects.len() + relay_ids.len() + certificate_serials.len() + prefixes.len()
    }

    pub(crate) fn check_token(&self, identity: &TokenIdentity) -> Result<(), CloseReason> {
        match (&identity.id, &identity.subject) {
            (Some(id), _) if self.token_ids.contains(id) => {
                Err(build_refusal(&format!("the token's `jti` {id:?}")))
            }
            (_, Some(subject)) if self.subjects.contains(subject) => {
                Err(build_refusal(&format!("the token's `sub` {subject:?}")))
            }
            _ => Ok(()),
        }
    }

    /// Fails if the relay id or the serial number of `certificate` is denied.
    pub fn check_certificate(&self, certificate: &PeerCertificate) -> Result<(), CloseReason> {
        let PeerCertificate { relay_id, serial, .. } = certificate;
        if let Some(id) = relay_id.as_ref().filter(|id| self.relay_ids.contains(id)) {
            return Err(build_refusal(&format!("relay {id}")));
        }
        if serial.parse().is_ok_and(|serial| self.certificate_serials.contains(&serial)) {
            return Err(build_refusal(&format!("certificate {serial}")));
        }
        Ok(())
    }
}

fn build_refusal(entry: &str) -> CloseReason {
    CloseReason::new(CloseCode::Unauthenticated, format!("{entry} is on the deny list"))
}

/// Lower-case hexadecimal digits without leading zeros. A fingerprint would not do: the holder of
/// an ECDSA certificate can change that without the CA (`journal/revocation.md`).
#[derive(Debug, Eq, Hash, PartialEq)]
struct SerialNumber(String);

impl FromStr for SerialNumber {
    type Err = String;

    /// Accepts the forms that `openssl x509 -serial` and `-text` print.
    fn from_str(text: &str) -> Result<Self, String> {
        let digits = text.trim().trim_start_matches("serial=").replace(':', "").to_ascii_lowercase();
        // RFC 5280 allows 20 bytes, which also tells a serial number from a SHA-256 fingerprint.
        let significant_digits = digits.trim_start_matches('0');
        if digits.is_empty()
            || significant_digits.len() > 40
            || !digits.bytes().all(|byte| byte.is_ascii_hexdigit())
        {
            return Err("a serial number has 1 to 40 hexadecimal digits; see `openssl x509 -serial`".into());
        }
        Ok(Self(significant_digits.into()))
    }
}

/// Parses each string of an array as a `T`.
fn parse_entries<'de, D, T, Collection>(deserializer: D) -> Result<Collection, D::Error>
where
    D: Deserializer<'de>,
    T: FromStr<Err: Display>,
    Collection: FromIterator<T>,
{
    /// Gives an error the position of the string instead of that of the array.
    struct Entry<T>(T);

    impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Entry<T> {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            let text = String::deserialize(deserializer)?;
            text.parse().map(Self).map_err(|error| D::Error::custom(format!("entry {text:?}: {error}")))
        }
    }

    Ok(Vec::<Entry<T>>::deserialize(deserializer)?.into_iter().map(|entry| entry.0).collect())
}
