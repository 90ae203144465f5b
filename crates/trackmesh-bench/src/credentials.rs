//! The certificate authority and the token key of one replay.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use trackmesh::{ClientOptions, TlsConfig};
use trackmesh_auth::{CertificateAuthority, CertificatePair, Pem, Permissions, TokenSigner};

/// Exceeds the duration of any replay.
const LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

/// Issues the certificates of relays and the token of clients.
pub struct Credentials {
    pub(crate) authority: CertificateAuthority,
    pub(crate) token_signer: TokenSigner,
}

impl Credentials {
    pub(crate) fn generate() -> Result<Self> {
        Ok(Self {
            authority: CertificateAuthority::generate(LIFETIME)?,
            token_signer: TokenSigner::generate()?,
        })
    }

    /// Reads `ca.pem`, `ca.key` and `token.key` in `directory`.
    pub fn read_directory(directory: &Path) -> Result<Self> {
        let [certificate, private_key, token_key] = list_files(directory).map(Pem::read_file);
        let pair = CertificatePair { certificate: certificate?, private_key: private_key? };
        Ok(Self {
            authority: CertificateAuthority::from_pem(pair)?,
            token_signer: TokenSigner::from_pem(token_key?)?,
        })
    }

    pub(crate) fn write_directory(&self, directory: &Path) -> Result<()> {
        let CertificatePair { certificate, private_key } = &self.authority.pem;
        let documents = [certificate, private_key, &self.token_signer.private_key];
        Ok(documents
            .into_iter()
            .zip(list_files(directory))
            .try_for_each(|(pem, path)| pem.write_file(path))?)
    }

    pub(crate) fn issue_relay_certificate(&self, id: &str) -> Result<CertificatePair> {
        Ok(self.authority.issue_relay_certificate(&id.parse()?, &[], LIFETIME)?)
    }

    /// Returns default client options with TLS and a token for every track.
    pub(crate) fn build_client_options(&self) -> Result<ClientOptions> {
        Ok(ClientOptions::default()
            .with_token(self.token_signer.issue_token(&Permissions::all_tracks(), LIFETIME)?)
            .with_tls(TlsConfig::from_ca_pem(self.authority.pem.certificate.as_str().as_bytes())?))
    }
}

fn list_files(directory: &Path) -> [std::path::PathBuf; 3] {
    ["ca.pem", "ca.key", "token.key"].map(|name| directory.join(name))
}
