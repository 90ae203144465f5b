//! The relay process under test, and its throwaway credentials.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use rustls::ClientConfig;
use tempfile::TempDir;
use trackmesh_auth::{CertificateAuthority, CertificatePair, Permissions, RelayTls, TokenSigner};
use trackmesh_transport::{build_client_config, parse_ca_roots};

use crate::usage::build_cpu_set;

const CREDENTIAL_LIFETIME: Duration = Duration::from_secs(86_400);

pub struct Credentials {
    directory: TempDir,
    authority: CertificateAuthority,
    pub token: String,
    pub client_config: ClientConfig,
}

impl Credentials {
    pub fn generate() -> Result<Self> {
        let (signer, authority) =
            (TokenSigner::generate()?, CertificateAuthority::generate(CREDENTIAL_LIFETIME)?);
        let credentials = Self {
            directory: TempDir::new()?,
            token: signer.issue_token(&Permissions::all_tracks(), CREDENTIAL_LIFETIME)?,
            client_config: build_client_config(parse_ca_roots(
                authority.pem.certificate.as_str().as_bytes(),
            )?),
            authority,
        };
        let (pair, directory) = (credentials.issue_certificate("hub")?, credentials.directory.path());
        signer.public_key.write_file(directory.join("token.pub"))?;
        credentials.authority.pem.certificate.write_file(directory.join("ca.pem"))?;
        pair.certificate.write_file(directory.join("hub.pem"))?;
        pair.private_key.write_file(directory.join("hub.key"))?;
        Ok(credentials)
    }

    pub fn build_relay_config(&self, relay_id: &str) -> Result<Arc<ClientConfig>> {
        let pair = self.issue_certificate(relay_id)?;
        Ok(RelayTls::new(&self.authority.pem.certificate, &pair.certificate, &pair.private_key)?
            .client_config)
    }

    fn issue_certificate(&self, relay_id: &str) -> Result<CertificatePair> {
        Ok(self.authority.issue_relay_certificate(&relay_id.parse()?, &[], CREDENTIAL_LIFETIME)?)
    }
}

/// Dropping it kills the process.
pub struct Hub {
    process: Child,
    log: tempfile::NamedTempFile,
}

impl Hub {
    pub fn start(
        binary: &Path,
        arguments: &[String],
        cores: &[usize],
        credentials: &Credentials,
    ) -> Result<Self> {
        let (log, cores) = (tempfile::NamedTempFile::new()?, build_cpu_set(cores)?);
        let mut command = Command::new(binary);
        command.args(["relay", "--listen=127.0.0.1:0", "--log-level=info", "--log-format=json"]);
        for (flag, file_name) in [
            ("--tls-ca", "ca.pem"),
            ("--tls-cert", "hub.pem"),
            ("--tls-key", "hub.key"),
            ("--token-key", "token.pub"),
        ] {
            command.arg(flag).arg(credentials.directory.path().join(file_name));
        }
        command.args(arguments).stderr(File::create(log.path())?);
        // SAFETY: between `fork` and `exec`, the closure only makes two system calls.
        unsafe {
            command.pre_exec(move || {
                nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
                Ok(nix::sched::sched_setaffinity(Pid::from_raw(0), &cores)?)
            });
        }
        Ok(Self { process: command.spawn().with_context(|| format!("cannot start {binary:?}"))?, log })
    }

    pub fn get_pid(&self) -> u32 {
        self.process.id()
    }

    /// Waits for the log line that has the listener's address.
    pub fn wait_until_listening(&mut self) -> Result<SocketAddr> {
        for _ in 0..1000 {
            self.check_running()?;
            if let Some(address) = self.find_address("listen") {
                return Ok(address);
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        bail!("the hub did not listen within 10 s")
    }

    fn find_address(&self, key: &str) -> Option<SocketAddr> {
        let log = std::fs::read_to_string(self.log.path()).ok()?;
        let line = log.lines().find(|line| line.contains("\"listening\""))?;
        line.split_once(&format!("\"{key}\":\""))?.1.split('"').next()?.parse().ok()
    }

    /// Returns the total times of exclusive sections, of their waits, and of the workers' waits. An earlier version has
    /// none.
    pub fn read_lock_times(&self) -> Option<[Duration; 3]> {
        let (mut socket, mut response) =
            (TcpStream::connect(self.find_address("admin")?).ok()?, String::new());
        socket.write_all(b"GET /v1/relay HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n").ok()?;
        socket.read_to_string(&mut response).ok()?;
        let parse_time = |name: &str| {
            let value =
                response.split_once(&format!("\"{name}_microseconds\":"))?.1.split([',', '}']).next()?;
            value.parse().ok().map(Duration::from_micros)
        };
        Some([
            parse_time("exclusive_section")?,
            parse_time("exclusive_lock_wait")?,
            parse_time("shared_lock_wait")?,
        ])
    }

    pub fn check_running(&mut self) -> Result<()> {
        let Some(status) = self.process.try_wait()? else { return Ok(()) };
        let log = std::fs::read_to_string(self.log.path())?;
        let lines = Vec::from_iter(log.lines());
        bail!("the hub ended with {status}:\n{}", lines[lines.len().saturating_sub(20)..].join("\n"))
    }
}

impl Drop for Hub {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
