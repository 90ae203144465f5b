//! The flags and set-up of every command that connects to a relay as a client.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use trackmesh::transport::{AddressError, validate_address};
use trackmesh::{ClientOptions, CloseReason, Error, TlsConfig};
use trackmesh_auth::{has_complete_signature, parse_unverified_expiry, redact_path, trim_token};
use trackmesh_service::{ReloadTarget, set_reload_failed};

use crate::error::CliError;

const TOKEN_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args, Clone)]
pub struct ClientArgs {
    /// Relay addresses, separated by commas; later addresses are fallbacks
    #[arg(long = "relay", env = "TRACKMESH_RELAY", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(required = true, value_parser = parse_address)]
    pub relays: Vec<String>,

    #[command(flatten)]
    pub credentials: CredentialArgs,

    /// Client name in the relay's logs and admin API [default: COMMAND-PID]
    #[arg(long, env = "TRACKMESH_NAME")]
    name: Option<String>,
}

#[derive(clap::Args, Clone)]
pub struct CredentialArgs {
    /// PEM file with the mesh's CA certificate; enables TLS
    #[arg(long, env = "TRACKMESH_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,

    /// Access token; other users can read a flag, so prefer the variable or --token-file
    #[arg(long, env = "TRACKMESH_TOKEN", hide_env_values = true)]
    token: Option<String>,

    /// File that contains the access token; a running client renews its token when the file changes
    #[arg(long, env = "TRACKMESH_TOKEN_FILE", value_name = "FILE", conflicts_with = "token")]
    token_file: Option<PathBuf>,
}

impl ClientArgs {
    /// Reads the CA and token files. `command_name` begins the default client name.
    pub fn build_options(&self, command_name: &str) -> Result<ClientOptions, CliError> {
        let name = self.name.clone().unwrap_or_else(|| format!("{command_name}-{}", std::process::id()));
        let mut options = ClientOptions::default().with_name(name);
        options.token = self.credentials.read_token().map_err(CliError::Usage)?;
        options.tls = self.credentials.load_tls()?;
        Ok(options)
    }
}

impl CredentialArgs {
    pub fn load_tls(&self) -> Result<Option<TlsConfig>, CliError> {
        self.ca.as_ref().map(TlsConfig::from_ca_file).transpose().map_err(CliError::usage)
    }

    /// Runs [`Self::follow_token_file`] in a task of its own, because a command may block on stdout.
    pub fn spawn_token_renewal(
        self,
        token: Option<String>,
        renew_token: impl Fn(&str) -> Result<(), Error> + Send + 'static,
    ) {
        tokio::spawn(async move { self.follow_token_file(token, renew_token).await });
    }

    /// Calls `renew_token` whenever the content of `--token-file` differs from `token`, the last value.
    pub async fn follow_token_file(
        &self,
        mut token: Option<String>,
        renew_token: impl Fn(&str) -> Result<(), Error>,
    ) -> Infallible {
        // A pipe can be read only once.
        if !self.token_file.as_ref().is_some_and(|path| path.is_file()) {
            return std::future::pending().await;
        }
        // A relay without credentials accepts any text.
        let is_jwt = token.as_deref().and_then(parse_unverified_expiry).is_some();
        let mut failure_count = 0_u64;
        loop {
            tokio::time::sleep(TOKEN_POLL_INTERVAL).await;
            let content = self.read_token();
            failure_count = if content.is_ok() { 0 } else { failure_count + 1 };
            // The file may be missing or empty at one reading, while it is being replaced.
            set_reload_failed(ReloadTarget::TokenRead, failure_count >= 2);
            if let (Err(error), 2) = (&content, failure_count) {
                tracing::warn!(error = format!("{error:#}"), "keeping the previous token");
            }
            if let Ok(Some(new_token)) = content
                && token.as_ref() != Some(&new_token)
            {
                let token = token.insert(new_token);
                let result = if is_jwt { check_expiry(token) } else { Ok(()) };
                let result = result.and_then(|()| Ok(renew_token(token)?));
                set_reload_failed(ReloadTarget::Token, result.is_err());
                if let Err(error) = result {
                    tracing::warn!(%error, "`--token-file` is invalid; keeping the previous token");
                }
            }
        }
    }

    pub fn read_token(&self) -> anyhow::Result<Option<String>> {
        let Some(path) = &self.token_file else {
            return Ok(self.token.as_deref().map(|token| trim_token(token).into()));
        };
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read token file {:?}", redact_path(path)))?;
        let token = trim_token(&text);
        ensure!(!token.is_empty(), "token file {path:?} is empty");
        Ok(Some(token.to_owned()))
    }
}

/// Fails for a token whose renewal would close the session at once.
fn check_expiry(token: &str) -> anyhow::Result<()> {
    let expiry = parse_unverified_expiry(token).context("the token is not a JWT with an `exp` claim")?;
    ensure!(has_complete_signature(token), "the signature of the token is incomplete");
    ensure!(UNIX_EPOCH.elapsed()? < expiry, "the token has expired");
    Ok(())
}

pub fn parse_address(text: &str) -> Result<String, AddressError> {
    validate_address(text.trim()).map(|()| text.trim().to_owned())
}

/// Runs `command` on this thread, and its connection on another. `command` may therefore block on
/// stdout without delaying heartbeats.
pub fn run_client(command: impl Future<Output = Result<(), CliError>>) -> Result<(), CliError> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for a blocked name resolution.
    runtime.shutdown_background();
    result
}

/// Gives a client's error its exit status.
pub fn convert_error(error: Error) -> CliError {
    match error {
        Error::InvalidOptions(_) | Error::Publish(_) => CliError::usage(error),
        _ => error.into(),
    }
}

pub fn log_reconnect(reason: &CloseReason) {
    tracing::warn!(reason = %reason.code, detail = reason.detail, "session closed; reconnecting");
}
