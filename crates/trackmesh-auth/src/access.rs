//! Who a relay or gateway admits: its token keys, audiences and deny list.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trackmesh_engine::{Authorizer, CloseCode, CloseReason, Grant, TokenIdentity};

use crate::deny_list_feed::{DenyListFeed, FeedSource};
use crate::token::KeyFiles;
use crate::{AuthError, DenyList, TokenVerifier};

/// The sources of an [`AccessPolicy`], as flags or as an `[auth]` table.
#[derive(Clone, Debug, Default, Deserialize, clap::Args)]
#[command(about = None, long_about = None)]
#[serde(default, deny_unknown_fields, expecting = "an `[auth]` table")]
pub struct AccessSettings {
    /// PEM or JWKS file of public keys that verify client tokens; repeatable
    #[arg(long = "token-key", env = "TRACKMESH_TOKEN_KEY", value_name = "FILE")]
    #[arg(value_delimiter = ',', help_heading = "Credentials")]
    pub token_keys: Vec<PathBuf>,

    /// Accept only tokens whose `aud` claim has this value; repeatable
    #[arg(long = "token-audience", env = "TRACKMESH_TOKEN_AUDIENCE", value_name = "AUDIENCE")]
    #[arg(value_delimiter = ',', help_heading = "Credentials")]
    pub token_audiences: Vec<String>,

    /// TOML file of revoked token ids, subjects, relay certificates and prefixes, which is read again on SIGHUP; or
    /// its https:// URL, which is polled
    #[arg(long, env = "TRACKMESH_DENY_LIST", hide_env_values = true, value_name = "FILE|URL")]
    #[arg(help_heading = "Credentials")]
    pub deny_list: Option<PathBuf>,

    /// PEM bundle of the CAs that may certify the server of --deny-list [default: the system's]
    #[arg(long, env = "TRACKMESH_DENY_LIST_CA", value_name = "FILE", help_heading = "Credentials")]
    pub deny_list_ca: Option<PathBuf>,

    /// Directory for the last good list from a --deny-list URL [default: $STATE_DIRECTORY or ~/.local/state/trackmesh]
    #[arg(long = "state-dir", env = "TRACKMESH_STATE_DIR", value_name = "DIR", help_heading = "Credentials")]
    pub state_directory: Option<PathBuf>,
}

/// Which deny list is in force, for the admin API.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct DenyListStatus {
    /// Without user information and query. `None` for a file.
    pub url: Option<String>,
    pub digest: String,
    pub version: Option<u64>,
    pub entry_count: usize,
    /// Why the last poll of `url` has failed.
    pub error: Option<String>,
    /// The time since a poll has found the server's list to be in force, or else since polling has started.
    pub age_ms: Option<u64>,
}

/// The content of the files and the URL of [`AccessSettings`].
#[derive(Clone, Debug, Default)]
pub struct AccessPolicy {
    /// `None` without a token key. It applies the audiences and the deny list.
    pub token_verifier: Option<Arc<TokenVerifier>>,
    pub deny_list: Arc<DenyList>,
    key_files: KeyFiles,
    feed: Option<Arc<DenyListFeed>>,
    /// The argument of [`Self::load_deny_list`].
    owner: Option<String>,
}

impl AccessPolicy {
    /// Loads `settings` for a check, which leaves the saved copy of a polled deny list alone.
    pub fn load(settings: &AccessSettings) -> Result<Self, AuthError> {
        Self::load_deny_list(settings, None)?.load_token_keys(settings)
    }

    /// The first step of [`Self::load`]. It blocks for the first poll of a URL, whose list is saved under the name `owner`.
    pub fn load_deny_list(settings: &AccessSettings, owner: Option<&str>) -> Result<Self, AuthError> {
        let feed = FeedSource::load(settings, owner)?.map(DenyListFeed::start).transpose()?;
        let deny_list = match (&feed, &settings.deny_list) {
            (Some(feed), _) => feed.state.borrow().list.clone(),
            (None, Some(path)) => DenyList::read_file(path)?.into(),
            (None, None) => Arc::default(),
        };
        Ok(Self { deny_list, feed: feed.map(Arc::new), owner: owner.map(Into::into), ..Self::default() })
    }

    /// The second step of [`Self::load`].
    pub fn load_token_keys(mut self, settings: &AccessSettings) -> Result<Self, AuthError> {
        self.reload_token_keys(settings).into_iter().next().map_or(Ok(self), Err)
    }

    /// Reads each file of `settings` by itself, so that no error blocks a revocation. A file that fails
    /// keeps its content in `self`, and its error is returned.
    pub fn reload_files(&self, settings: &AccessSettings) -> (Self, Vec<AuthError>) {
        let mut policy = self.clone();
        let mut errors = Vec::from_iter(policy.reload_deny_list(settings).err());
        errors.extend(policy.reload_token_keys(settings));
        (policy, errors)
    }

    fn reload_deny_list(&mut self, settings: &AccessSettings) -> Result<(), AuthError> {
        match (FeedSource::load(settings, self.owner.as_deref())?, &settings.deny_list) {
            (Some(source), _) if self.feed.as_ref().is_some_and(|feed| feed.source == source) => {}
            (Some(source), _) => {
                let feed = DenyListFeed::take_over(source, self.deny_list.clone(), self.feed.as_deref())?;
                self.feed = Some(feed.into());
            }
            (None, Some(path)) => {
                Arc::make_mut(&mut self.deny_list).reload_file(path)?;
                self.feed = None;
            }
            (None, None) => (self.deny_list, self.feed) = Default::default(),
        }
        Ok(())
    }

    fn reload_token_keys(&mut self, settings: &AccessSettings) -> Vec<AuthError> {
        let mut errors = Vec::new();
        self.key_files = self.key_files.reload_files(&settings.token_keys, &mut errors);
        self.token_verifier = (!settings.token_keys.is_empty()).then(|| {
            let verifier = self.key_files.build_verifier().with_audiences(settings.token_audiences.clone());
            Arc::new(verifier.with_deny_list(self.deny_list.clone()))
        });
        errors
    }

    /// Returns this policy with the next list from the URL, and never without a URL. Cancel safe.
    pub async fn wait_for_deny_list(&self) -> Self {
        let Some(mut states) = self.feed.as_ref().map(|feed| feed.state.clone()) else {
            return std::future::pending().await;
        };
        let state = states.wait_for(|state| !Arc::ptr_eq(&state.list, &self.deny_list)).await;
        let deny_list = state.expect("the poller runs while `feed` exists").list.clone();
        let verifier = self.token_verifier.as_deref().cloned();
        let token_verifier = verifier.map(|verifier| verifier.with_deny_list(deny_list.clone()).into());
        Self { token_verifier, deny_list, ..self.clone() }
    }

    pub fn get_deny_list_status(&self) -> DenyListStatus {
        let state = self.feed.as_ref().map(|feed| feed.state.borrow().clone());
        DenyListStatus {
            url: self.feed.as_deref().map(DenyListFeed::get_url),
            digest: self.deny_list.get_digest().into(),
            version: self.deny_list.version,
            entry_count: self.deny_list.count_entries(),
            age_ms: state.as_ref().map(|state| state.confirmed_at.elapsed().as_millis() as u64),
            error: state.and_then(|state| state.error),
        }
    }

    /// Returns a digest of the set of token keys, or `None` without any.
    pub fn compute_key_digest(&self) -> Option<String> {
        self.token_verifier.is_some().then(|| self.key_files.compute_digest())
    }

    /// Fails with `unauthenticated` if there is no token key.
    pub fn get_verifier(&self) -> Result<&TokenVerifier, CloseReason> {
        let verifier = self.token_verifier.as_deref();
        verifier.ok_or_else(|| CloseReason::new(CloseCode::Unauthenticated, "the relay has no token key"))
    }
}

impl Authorizer for AccessPolicy {
    fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
        self.get_verifier()?.authorize(token)
    }

    fn check_identity(&self, identity: &TokenIdentity) -> Result<(), CloseReason> {
        self.get_verifier()?.check_identity(identity)
    }

    fn read_lifetime(&self, identity: &TokenIdentity) -> Option<Duration> {
        self.token_verifier.as_ref()?.read_lifetime(identity)
    }
}
