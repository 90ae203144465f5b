//! The configuration, certificates and logs of a shard's relays.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;

use crate::network::to_listen_address;
use crate::process::WorkDirectory;
use crate::shard::Shard;

const CA_FILE_NAME: &str = "ca.pem";
const TOKEN_KEY_FILE_NAME: &str = "token.pub";
const QUOTED_LOG_LINES: usize = 20;

pub(super) struct RelayFiles<'a> {
    shard: &'a Shard,
    log_directory: PathBuf,
    work_directory: WorkDirectory,
}

impl<'a> RelayFiles<'a> {
    pub fn create(shard: &'a Shard) -> Result<Self> {
        let work_directory = WorkDirectory::create()?;
        let directory = work_directory.path();
        shard.credentials.authority.pem.certificate.write_file(directory.join(CA_FILE_NAME))?;
        shard.credentials.token_signer.public_key.write_file(directory.join(TOKEN_KEY_FILE_NAME))?;
        let log_directory = shard.options.log_directory.clone().unwrap_or_else(|| directory.into());
        fs::create_dir_all(&log_directory).with_context(|| format!("cannot create {log_directory:?}"))?;
        Ok(Self { shard, log_directory, work_directory })
    }

    /// Writes the relay's configuration. `peers` are addresses with link costs.
    pub fn write_config(&self, relay: usize, peers: &[(SocketAddr, u32)]) -> Result<()> {
        let (declaration, location) = (&self.shard.trace.relays[relay], &self.shard.locations[relay]);
        let directory = self.work_directory.path();
        let peers: Vec<_> =
            peers.iter().map(|(address, cost)| json!({ "address": address, "cost": cost })).collect();
        let config = json!({
            "id": declaration.id,
            "listen": to_listen_address(location.address),
            "admin": location.admin_address,
            "transit_cost": declaration.transit_cost,
            "peers": peers,
            "tls": {
                "ca": directory.join(CA_FILE_NAME),
                "cert": self.get_path(relay, "pem"),
                "key": self.get_path(relay, "key"),
            },
            "auth": { "token_keys": [directory.join(TOKEN_KEY_FILE_NAME)] },
        });
        let mut settings = self.shard.options.relay_settings.clone();
        settings.extend(toml::Table::try_from(config)?);
        Ok(fs::write(self.get_config_path(relay), settings.to_string())?)
    }

    /// Replaces the relay's certificate and private key with new ones.
    pub fn write_certificate(&self, relay: usize) -> Result<()> {
        let pair = self.shard.credentials.issue_relay_certificate(&self.shard.trace.relays[relay].id)?;
        for (pem, extension) in [(pair.certificate, "pem"), (pair.private_key, "key")] {
            pem.write_file(self.get_path(relay, "new"))?;
            fs::rename(self.get_path(relay, "new"), self.get_path(relay, extension))?;
        }
        Ok(())
    }

    pub fn get_config_path(&self, relay: usize) -> PathBuf {
        self.get_path(relay, "toml")
    }

    /// Opens the relay's log for appending, so that it spans restarts.
    pub fn open_log(&self, relay: usize) -> Result<File> {
        let path = self.get_log_path(relay);
        File::options().append(true).create(true).open(&path).with_context(|| format!("cannot open {path:?}"))
    }

    /// Returns the lines from the relay's last panic message, or else the last lines.
    pub fn read_log_tail(&self, relay: usize) -> String {
        let log = fs::read_to_string(self.get_log_path(relay)).unwrap_or_else(|error| error.to_string());
        let lines: Vec<&str> = log.lines().collect();
        // A backtrace may follow a panic message.
        let panic_index = lines.iter().rposition(|line| line.contains("panicked at"));
        let start = panic_index.unwrap_or(lines.len().saturating_sub(QUOTED_LOG_LINES));
        lines[start..lines.len().min(start + QUOTED_LOG_LINES)].join("\n")
    }

    fn get_log_path(&self, relay: usize) -> PathBuf {
        self.log_directory.join(format!("{}.log", self.shard.trace.relays[relay].id))
    }

    fn get_path(&self, relay: usize, extension: &str) -> PathBuf {
        self.work_directory.path().join(format!("relay-{}.{extension}", self.shard.trace.relays[relay].id))
    }
}
