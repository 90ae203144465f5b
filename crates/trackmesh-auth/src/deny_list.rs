//! The deny list: tokens, relay certificates and prefixes that an operator has revoked.

use std::collections::HashSet;
use std::fmt::{self, Display};
use std::marker::PhantomData;
use std::path::Path;
use std::str::FromStr;
use std::sync::OnceLock;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use trackmesh_engine::{CloseCode, CloseReason, Prefix, PrefixSet, RelayId, TokenIdentity};

use crate::deny_list_recovery::{decode_lossily, split_entries};
use crate::file::{decode_text, read_bytes, read_text_file};
use crate::{AuthError, PeerCertificate, compute_hash};

/// About 750,000 token ids.
pub(crate) const MAX_FILE_BYTES: u64 = 32 << 20;

/// The content of a deny list file. The default denies nothing.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DenyList {
    #[serde(deserialize_with = "parse_entries::<_, String, _>")]
    token_ids: HashSet<String>,
    #[serde(deserialize_with = "parse_entries::<_, String, _>")]
    subjects: HashSet<String>,
    #[serde(deserialize_with = "parse_entries::<_, RelayId, _>")]
    relay_ids: HashSet<RelayId>,
    #[serde(deserialize_with = "parse_entries::<_, SerialNumber, _>")]
    certificate_serials: HashSet<SerialNumber>,
    /// No client may receive, list or publish a track below one of these.
    #[serde(deserialize_with = "parse_entries::<_, Prefix, _>")]
    pub prefixes: PrefixSet,
    /// Orders the lists of one URL.
    pub version: Option<u64>,
    #[serde(skip)]
    digest: OnceLock<String>,
}

impl DenyList {
    /// Reads a TOML file. An error names the line of the invalid entry.
    pub fn read_file(path: &Path) -> Result<Self, AuthError> {
        Self::parse_text(path, &read_text_file(path, MAX_FILE_BYTES)?)
    }

    /// Replaces the list with the file's. An invalid file lifts nothing, and its valid entries are added.
    pub(crate) fn reload_file(&mut self, path: &Path) -> Result<(), AuthError> {
        let bytes = read_bytes(path, MAX_FILE_BYTES)?;
        *self = decode_text(path, &bytes, MAX_FILE_BYTES)
            .and_then(|text| Self::parse_text(path, &text))
            .inspect_err(|_| self.add_valid_entries(&decode_lossily(&bytes)))?;
        Ok(())
    }

    /// Parses each entry by itself, so that an invalid one affects no other.
    fn add_valid_entries(&mut self, text: &str) {
        let documents = split_entries(text).into_iter().map(|(key, entry)| format!("{key} = [{entry}]"));
        self.add_entries(documents.filter_map(|document| toml::from_str(&document).ok()));
    }

    pub(crate) fn add_entries(&mut self, lists: impl IntoIterator<Item = Self>) {
        let mut prefixes = Vec::from_iter(self.prefixes.iter().cloned());
        self.digest.take();
        for list in lists {
            self.token_ids.extend(list.token_ids);
            self.subjects.extend(list.subjects);
            self.relay_ids.extend(list.relay_ids);
            self.certificate_serials.extend(list.certificate_serials);
            prefixes.extend(list.prefixes.iter().cloned());
        }
        self.prefixes = prefixes.into_iter().collect();
    }

    fn parse_text(path: &Path, text: &str) -> Result<Self, AuthError> {
        toml::from_str(text).map_err(|error| AuthError::InvalidContent {
            file_name: format!("deny list {}", path.display()),
            cause: error.to_string().trim_end().into(),
        })
    }

    pub fn count_entries(&self) -> usize {
        let Self { token_ids, subjects, relay_ids, certificate_serials, prefixes, .. } = self;
        token_ids.len() + subjects.len() + relay_ids.len() + certificate_serials.len() + prefixes.len()
    }

    /// Returns how many entries `other` does not deny.
    pub(crate) fn count_entries_outside(&self, other: &Self) -> usize {
        self.token_ids.difference(&other.token_ids).count()
            + self.subjects.difference(&other.subjects).count()
            + self.relay_ids.difference(&other.relay_ids).count()
            + self.certificate_serials.difference(&other.certificate_serials).count()
            + self.prefixes.iter().filter(|prefix| !other.prefixes.covers(prefix)).count()
    }

    /// Returns a digest of the entries, which depends neither on their order nor on the syntax of the file.
    pub fn get_digest(&self) -> &str {
        self.digest.get_or_init(|| {
            let entries = self.list_tables().into_iter().flat_map(|(key, entries)| {
                entries.map(move |entry| compute_hash([key, " ", entry].concat()))
            });
            format!("{:016x}", entries.fold(0, u64::wrapping_add))
        })
    }

    /// Returns a file with the same entries and version.
    pub(crate) fn format_toml(&self) -> String {
        let mut text = String::new();
        for (key, entries) in self.list_tables() {
            text.extend([key, "=["]);
            for entry in entries {
                // Apart from this character, a JSON string is a TOML string.
                let string = serde_json::Value::from(entry).to_string().replace('\x7f', "\\u007f");
                let is_pattern = if key == "prefixes" { Prefix::is_pattern } else { String::is_pattern };
                match is_pattern(entry) || entry.trim() != entry {
                    true => text.extend(["{literal=", &string, "},"]),
                    false => text.extend([&string, ","]),
                }
            }
            text.push_str("]\n");
        }
        text.extend(self.version.map(|version| format!("version={version}\n")));
        text
    }

    fn list_tables(&self) -> [(&'static str, Box<dyn Iterator<Item = &str> + '_>); 5] {
        [
            ("token_ids", Box::new(self.token_ids.iter().map(String::as_str))),
            ("subjects", Box::new(self.subjects.iter().map(String::as_str))),
            ("relay_ids", Box::new(self.relay_ids.iter().map(RelayId::as_str))),
            ("certificate_serials", Box::new(self.certificate_serials.iter().map(|serial| &*serial.0))),
            ("prefixes", Box::new(self.prefixes.iter().map(Prefix::as_str))),
        ]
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
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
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
        Ok(Self(format!("{significant_digits:0>1}")))
    }
}

/// The type of a list's entries.
trait EntryValue: FromStr<Err: Display> {
    /// Returns whether `text` has the syntax of a pattern. Entries match literally, so it would deny nothing.
    fn is_pattern(text: &str) -> bool {
        text.contains('*')
    }
}

impl EntryValue for String {}
impl EntryValue for RelayId {}
impl EntryValue for SerialNumber {}

impl EntryValue for Prefix {
    /// Globs, regular expressions, and the wildcard segments of MQTT, NATS and Go.
    fn is_pattern(text: &str) -> bool {
        text.contains(['*', '?', '[', '{', '|', '^', '$'])
            || text.split('/').any(|segment| matches!(segment, "#" | "+" | ">" | "..."))
    }
}

/// A string, or a table whose `literal` is not checked for a pattern. An error has the position of the entry.
struct Entry<T>(T);

impl<T: EntryValue> Entry<T> {
    fn parse_text<E: Error>(text: &str) -> Result<Self, E> {
        text.parse().map(Self).map_err(|error| E::custom(format!("entry {text:?}: {error}")))
    }
}

impl<'de, T: EntryValue> Deserialize<'de> for Entry<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(EntryVisitor(PhantomData))
    }
}

struct EntryVisitor<T>(PhantomData<T>);

impl<'de, T: EntryValue> Visitor<'de> for EntryVisitor<T> {
    type Value = Entry<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Entry<T>, E> {
        let fault = if T::is_pattern(text) {
            "is a pattern, but names match exactly and a prefix already covers every path below it"
        } else if text.trim() != text {
            "begins or ends with white space"
        } else {
            return Entry::parse_text(text);
        };
        Err(E::custom(format!(
            "entry {text:?} {fault}; if that is the exact name, write {{ literal = {text:?} }}"
        )))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Entry<T>, A::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Table {
            literal: String,
        }

        Entry::parse_text(&Table::deserialize(MapAccessDeserializer::new(map))?.literal)
    }
}

fn parse_entries<'de, D, T, Collection>(deserializer: D) -> Result<Collection, D::Error>
where
    D: Deserializer<'de>,
    T: EntryValue,
    Collection: FromIterator<T>,
{
    Ok(Vec::<Entry<T>>::deserialize(deserializer)?.into_iter().map(|entry| entry.0).collect())
}
