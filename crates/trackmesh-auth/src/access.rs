//! Who a relay or gateway admits: its token keys, audiences and deny list.

use std::path::PathBuf;
use std::sync::Arc;

use serde::Deserialize;
use trackmesh_proto::{Authorizer, CloseCode, CloseReason, Grant, TokenIdentity};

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

    /// Accept tokens whose `aud` claim has this value; repeatable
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

/// The content of the files of [`AccessSettings`]. A reload replaces it as a whole.
#[derive(Clone, Debug, Default)]
pub struct AccessPolicy {
    /// `None` without a token key. It applies the audiences and the deny list.
    pub token_verifier: Option<Arc<TokenVerifier>>,
    pub deny_list: Arc<DenyList>,
}

impl AccessPolicy {
    pub fn load(settings: &AccessSettings) -> Result<Self, AuthError> {
        Self::load_token_keys(settings, settings.read_deny_list()?)
    }

    /// The second step of [`Self::load`], for a caller that reports which setting an error concerns.
    pub fn load_token_keys(settings: &AccessSettings, deny_list: DenyList) -> Result<Self, AuthError> {
        let deny_list = Arc::new(deny_list);
        if settings.token_keys.is_empty() {
            return Ok(Self { token_verifier: None, deny_list });
        }
        let verifier = TokenVerifier::load_files(&settings.token_keys)?
            .with_audiences(settings.token_audiences.clone())
            .with_deny_list(deny_list.clone());
        Ok(Self { token_verifier: Some(Arc::new(verifier)), deny_list })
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
}
