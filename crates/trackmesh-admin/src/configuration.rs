//! What a relay or a gateway reports about the configuration in force, so that `verify` can compare them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trackmesh_auth::{AccessPolicy, AccessSettings, DenyListStatus, compute_digest};

/// Bounds the name of a group.
const MAX_GROUP_BYTES: usize = 63;

/// The `configuration` of `GET /v1/relay` and `GET /v1/gateway`.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct ConfigurationStatus {
    /// `hub`, `edge` or `gateway`.
    pub role: String,
    pub group: Option<String>,
    /// That of `settings`.
    pub digest: String,
    /// The settings that hosts with one template share, by name. Defaults may be omitted.
    pub settings: BTreeMap<String, String>,
    pub token_key_digest: Option<String>,
    /// That of the CAs of a relay.
    pub ca_digest: Option<String>,
    pub deny_list: DenyListStatus,
    pub has_reload_failed: bool,
}

impl ConfigurationStatus {
    /// Adds the settings of `access` to `settings`.
    pub fn new(
        role: &str,
        group: Option<String>,
        mut settings: BTreeMap<String, String>,
        access: &AccessSettings,
        policy: &AccessPolicy,
    ) -> Self {
        let (deny_list, token_key_digest) = (policy.get_deny_list_status(), policy.compute_key_digest());
        let mut audiences = access.token_audiences.clone();
        audiences.sort();
        let access_settings = [
            ("auth.deny_list", deny_list.url.clone().or(access.deny_list.as_ref().map(|_| "a file".into()))),
            ("auth.token_keys", token_key_digest.as_ref().map(|_| "set".into())),
            ("auth.token_audiences", (!audiences.is_empty()).then(|| format!("{audiences:?}"))),
        ];
        settings.extend(access_settings.into_iter().filter_map(|(name, value)| Some((name.into(), value?))));
        Self {
            role: role.into(),
            group,
            digest: compute_digest(serde_json::to_vec(&settings).expect("a map of strings is valid JSON")),
            settings,
            token_key_digest,
            ca_digest: None,
            deny_list,
            has_reload_failed: trackmesh_service::has_reload_failed(),
        }
    }

    /// Returns the configured group, or else the role.
    pub fn get_group(&self) -> &str {
        self.group.as_ref().unwrap_or(&self.role)
    }
}

/// Checks the value of a `group` setting, which is also a label value.
pub fn parse_group(text: &str) -> Result<String, String> {
    let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=MAX_GROUP_BYTES).contains(&text.len()) && text.bytes().all(is_valid_byte) {
        return Ok(text.into());
    }
    Err(format!("group {text:?} must have 1 to {MAX_GROUP_BYTES} ASCII letters, digits, `-`, `_` or `.`"))
}
