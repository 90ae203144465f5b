//! The flags of every command that connects to a relay as a client.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use trackmesh::{ClientOptions, TlsConfig};

use crate::error::CliError;

#[derive(clap::Args, Clone)]
pub struct ClientArgs {
    /// Relay addresses, separated by commas; later addresses are fallbacks
    #[arg(long = "relay", env = "TRACKMESH_RELAY", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(required = true)]
    pub relays: Vec<String>,

    /// PEM file with the mesh's CA certificate; enables TLS
    #[arg(long, env = "TRACKMESH_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,

    /// Access token; other users can read a flag, so prefer the variable or --token-file
    #[arg(long, env = "TRACKMESH_TOKEN", hide_env_values = true)]
    token: Option<String>,

    /// File that contains the access token
    #[arg(long, env = "TRACKMESH_TOKEN_FILE", value_name = "FILE", conflicts_with = "token")]
    token_file: Option<PathBuf>,

    /// Client name in the relay's logs and admin API [default: COMMAND-PID]
    #[arg(long, env = "TRACKMESH_NAME")]
    name: Option<String>,
}

impl ClientArgs {
    /// Reads the CA and token files. `command_name` begins the default client name.
    pub fn build_options(&self, command_name: &str) -> Result<ClientOptions, CliError> {
        Ok(ClientOptions {
            name: self.name.clone().unwrap_or_else(|| format!("{command_name}-{}", std::process::id())),
            token: self.read_token().map_err(CliError::Usage)?,
            tls: self.ca.as_ref().map(TlsConfig::from_ca_file).transpose().map_err(CliError::usage)?,
            ..ClientOptions::default()
        })
    }

    fn read_token(&self) -> anyhow::Result<Option<String>> {
        let Some(path) = &self.token_file else { return Ok(self.token.clone()) };
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read token file {path:?}"))?;
        let token = text.trim_start_matches('\u{feff}').trim();
        ensure!(!token.is_empty(), "token file {path:?} is empty");
        Ok(Some(token.to_owned()))
    }
}
