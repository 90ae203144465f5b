//! Who a relay or gateway admits: its token keys, audiences and deny list.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use trackmesh_engine::{Authorizer, CloseCode, CloseReason, Grant, TokenIdentity};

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

    /// TOML file of revoked token ids, subjects, relay certificates and prefixes; read again on SIGHUP
    #[arg(long, env = "TRACKMESH_DENY_LIST", value_name = "FILE", help_heading = "Credentials")]
    pub deny_list: Option<PathBuf>,
}

impl AccessSettings {
    /// Returns an empty list if no file is set.
    pub fn read_deny_list(&self) -> Result<DenyList, AuthError> {
        self.deny_list.as_deref().map_or_else(|| Ok(DenyList::default()), DenyList::read_file)
    }
}

/// The content of the files of [`AccessSettings`].
#[derive(Clone, Debug, Default)]
pub struct AccessPolicy {
    /// `None` without a token key. It applies the audiences and the deny list.
    pub token_verifier: Option<Arc<TokenVerifier>>,
    pub deny_list: Arc<DenyList>,
    key_files: KeyFiles,
}

impl AccessPolicy {
    pub fn load(settings: &AccessSettings) -> Result<Self, AuthError> {
        Self::load_token_keys(settings, settings.read_deny_list()?)
    }

    /// The second step of [`Self::load`], for a caller that reports which setting an error concerns.
    pub fn load_token_keys(settings: &AccessSettings, deny_list: DenyList) -> Result<Self, AuthError> {
        let mut errors = Vec::new();
        let key_files = KeyFiles::default().reload_files(&settings.token_keys, &mut errors);
        errors.into_iter().next().map_or_else(|| Ok(Self::new(settings, key_files, deny_list)), Err)
    }

    /// Reads each file of `settings` by itself, so that no error blocks a revocation. A file that fails
    /// keeps its content in `self`, and its error is returned.
    pub fn reload_files(&self, settings: &AccessSettings) -> (Self, Vec<AuthError>) {
        let (mut deny_list, mut errors) = (DenyList::default(), Vec::new());
        if let Some(path) = &settings.deny_list {
            deny_list.clone_from(&self.deny_list);
            errors.extend(deny_list.reload_file(path).err());
        }
        let key_files = self.key_files.reload_files(&settings.token_keys, &mut errors);
        (Self::new(settings, key_files, deny_list), errors)
    }

    fn new(settings: &AccessSettings, key_files: KeyFiles, deny_list: DenyList) -> Self {
        let deny_list = Arc::new(deny_list);
        let token_verifier = (!settings.token_keys.is_empty()).then(|| {
            let verifier = key_files.build_verifier().with_audiences(settings.token_audiences.clone());
            Arc::new(verifier.with_deny_list(deny_list.clone()))
        });
        Self { token_verifier, deny_list, key_files }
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
