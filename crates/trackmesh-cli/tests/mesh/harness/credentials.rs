//! Configuration files and throwaway credentials.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use tempfile::TempDir;
use trackmesh_auth::{CertificateAuthority, Permissions, TokenSigner};

use super::{Relay, ReservedAddress};

const CREDENTIAL_LIFETIME: Duration = Duration::from_secs(3600);
pub const TLS_SETTINGS: &str = r#"
tls = { ca = "current/ca.pem", cert = "current/relay.pem", key = "current/relay.key" }
auth.token_keys = ["current/token.pub"]
"#;

/// A temporary directory with one relay's `relay.toml` and credentials.
pub struct ConfigDirectory(TempDir);

impl ConfigDirectory {
    pub fn create(settings: &str) -> Self {
        let directory = Self(TempDir::new().unwrap());
        directory.write_settings(settings);
        directory
    }

    pub fn create_with_tls(id: &str, issuer: &Issuer, settings: &str) -> Self {
        let directory = Self::create(&format!("{TLS_SETTINGS}{settings}"));
        directory.install_credentials(id, issuer);
        directory
    }

    pub fn get_path(&self, name: &str) -> String {
        self.0.path().join(name).to_str().unwrap().into()
    }

    pub fn write_settings(&self, settings: &str) {
        fs::write(self.get_path("relay.toml"), settings).unwrap();
    }

    /// Writes new credentials to a new directory, and atomically points the symlink `current` at it.
    pub fn install_credentials(&self, id: &str, Issuer { authority, signer }: &Issuer) {
        let directory = TempDir::new_in(&self.0).unwrap().keep();
        let pair = authority.issue_relay_certificate(&id.parse().unwrap(), &[], CREDENTIAL_LIFETIME).unwrap();
        let token = signer.issue_token(&Permissions::all_tracks(), CREDENTIAL_LIFETIME).unwrap();
        for (name, text) in [
            ("ca.pem", authority.pem.certificate.as_str()),
            ("relay.pem", pair.certificate.as_str()),
            ("relay.key", pair.private_key.as_str()),
            ("token.pub", signer.public_key.as_str()),
            ("client.token", &token),
        ] {
            fs::write(directory.join(name), text).unwrap();
        }
        symlink(directory, self.get_path("next")).unwrap();
        fs::rename(self.get_path("next"), self.get_path("current")).unwrap();
    }

    /// Returns flags that name the current client credentials, also after a later rotation.
    pub fn get_client_flags(&self) -> [String; 2] {
        let directory = fs::canonicalize(self.get_path("current")).unwrap();
        let directory = directory.display();
        [format!("--ca={directory}/ca.pem"), format!("--token-file={directory}/client.token")]
    }

    pub fn start_relay(&self, id: &str) -> Relay {
        let mut relay = self.spawn_relay(id);
        relay.wait_until_ready();
        relay
    }

    /// Starts a relay without waiting for it.
    pub fn spawn_relay(&self, id: &str) -> Relay {
        Relay::spawn(id, ReservedAddress::reserve(), &["--config", &self.get_path("relay.toml")])
    }
}

/// A certificate authority and a token key.
pub struct Issuer {
    pub authority: CertificateAuthority,
    pub signer: TokenSigner,
}

impl Issuer {
    pub fn generate() -> Self {
        let authority = CertificateAuthority::generate(CREDENTIAL_LIFETIME).unwrap();
        Self { authority, signer: TokenSigner::generate().unwrap() }
    }
}
