//! What all systems share in one run: programs, throwaway credentials and the division of cores.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use tempfile::TempDir;
use trackmesh_auth::{CertificateAuthority, Permissions, RelayTls, TokenSigner};

pub const MAX_RELAYS: usize = 4;
const CREDENTIAL_LIFETIME: Duration = Duration::from_secs(86_400);

pub struct Environment {
    directory: TempDir,
    pub token: String,
    /// The cores that relays are pinned to. The load driver runs on the others.
    pub relay_cores: Vec<usize>,
}

impl Environment {
    /// Also restricts the calling thread, and the threads that it starts, to the driver's cores.
    pub fn create(relay_core_count: Option<usize>) -> Result<Self> {
        let signer = TokenSigner::generate()?;
        let environment = Self {
            directory: TempDir::new()?,
            token: signer.issue_token(&Permissions::all_tracks(), CREDENTIAL_LIFETIME)?,
            relay_cores: reserve_relay_cores(relay_core_count)?,
        };
        signer.public_key.write_file(environment.get_path("token.pub"))?;
        let authority = CertificateAuthority::generate(CREDENTIAL_LIFETIME)?;
        authority.pem.certificate.write_file(environment.get_ca_path())?;
        for index in 0..MAX_RELAYS {
            let id = format!("r{index}").parse()?;
            let pair = authority.issue_relay_certificate(&id, &["127.0.0.1".into()], CREDENTIAL_LIFETIME)?;
            pair.certificate.write_file(environment.get_certificate_path(index))?;
            pair.private_key.write_file(environment.get_key_path(index))?;
        }
        Ok(environment)
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn get_ca_path(&self) -> PathBuf {
        self.get_path("ca.pem")
    }

    pub fn get_certificate_path(&self, relay_index: usize) -> PathBuf {
        self.get_path(&format!("r{relay_index}.pem"))
    }

    pub fn get_key_path(&self, relay_index: usize) -> PathBuf {
        self.get_path(&format!("r{relay_index}.key"))
    }

    pub fn load_relay_tls(&self, relay_index: usize) -> Result<RelayTls> {
        let certificate_path = self.get_certificate_path(relay_index);
        Ok(RelayTls::load_files(&self.get_ca_path(), &certificate_path, &self.get_key_path(relay_index))?)
    }

    pub fn write_file(&self, file_name: &str, content: impl ToString) -> Result<PathBuf> {
        let path = self.get_path(file_name);
        std::fs::write(&path, content.to_string())?;
        Ok(path)
    }
}

/// Takes `core_count` of the usable cores, or half and at most eight, out of this thread's affinity and returns them.
fn reserve_relay_cores(core_count: Option<usize>) -> Result<Vec<usize>> {
    let mut driver_cores = sched_getaffinity(Pid::from_raw(0))?;
    let mut cores: Vec<usize> =
        (0..CpuSet::count()).filter(|core| driver_cores.is_set(*core) == Ok(true)).collect();
    let core_count = core_count.unwrap_or((cores.len() / 2).min(8));
    anyhow::ensure!(
        (1..cores.len()).contains(&core_count),
        "cannot reserve {core_count} of {} cores for the relays",
        cores.len()
    );
    let relay_cores = cores.split_off(cores.len() - core_count);
    for core in &relay_cores {
        driver_cores.unset(*core)?;
    }
    sched_setaffinity(Pid::from_raw(0), &driver_cores)?;
    Ok(relay_cores)
}
