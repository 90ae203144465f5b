//! The certificate that the gateway serves, on QUIC and on TCP.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::server::{ClientHello, ProducesTickets, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use trackmesh_auth::{
    AuthError, Pem, find_chain_expiry, parse_certified_key, parse_relay_id, parse_validity_start,
};

use crate::key_exchange::{create_crypto_provider, record_preference};

/// A browser pins only a certificate that is valid for at most 14 days.
const GENERATED_LIFETIME: Duration = Duration::from_hours(12 * 24);
/// A generated certificate is valid from this long ago, and is replaced this long before it expires.
const CLOCK_MARGIN: Duration = Duration::from_hours(24);

/// The PEM files that the gateway serves. It reloads them when they change.
#[derive(Clone, Debug)]
pub struct CertificateFiles {
    pub certificate_chain: PathBuf,
    pub private_key: PathBuf,
}

#[derive(Debug)]
pub(crate) struct Certificate {
    /// `None` for a generated certificate.
    pub files: Option<CertificateFiles>,
    key: Mutex<Arc<CertifiedKey>>,
    ticketer: Arc<dyn ProducesTickets>,
}

impl Certificate {
    pub(crate) fn load(files: Option<CertificateFiles>) -> Result<Self, AuthError> {
        let key = load_key(files.as_ref())?;
        if let Some(id) = parse_relay_id(&key.cert[0]) {
            tracing::warn!(
                relay_id = id.as_str(),
                "`--listen-key` is a relay's key, which can read and publish every track; use `trackmesh cert gateway`"
            );
        }
        let ticketer = rustls::crypto::ring::Ticketer::new().expect("the system has a source of randomness");
        Ok(Self { key: Mutex::new(key.into()), files, ticketer })
    }

    /// Reads the files again, or renews a generated certificate if that is due. An error changes nothing.
    /// Only a certificate that is valid now replaces one that is.
    pub(crate) fn reload_key(&self) -> Result<(), AuthError> {
        let now = SystemTime::now();
        if self.files.is_some() || self.get_expiry() < now + CLOCK_MARGIN {
            let key = load_key(self.files.as_ref())?;
            if let (Some(files), Err(cause)) = (&self.files, check_validity(&key, now))
                && self.check_validity(now).is_ok()
            {
                let file_name = files.certificate_chain.display().to_string();
                return Err(AuthError::InvalidContent { file_name, cause: cause.into() });
            }
            *self.key.lock() = key.into();
        }
        Ok(())
    }

    /// Fails with the reason for which clients refuse the current certificate at `now`.
    pub(crate) fn check_validity(&self, now: SystemTime) -> Result<(), &'static str> {
        check_validity(&self.key.lock(), now)
    }

    /// Returns the earliest expiry in the chain.
    pub(crate) fn get_expiry(&self) -> SystemTime {
        find_chain_expiry(&self.key.lock().cert, &[]).unwrap_or(SystemTime::UNIX_EPOCH)
    }

    /// Returns the SHA-256 digest that clients pin, in hexadecimal.
    pub(crate) fn get_fingerprint(&self) -> String {
        hex::encode(ring::digest::digest(&ring::digest::SHA256, &self.key.lock().cert[0]))
    }

    /// Returns a configuration that offers the ALPN `protocols`, and always serves the current certificate.
    pub(crate) fn build_server_config<'a>(
        self: &Arc<Self>,
        protocols: impl IntoIterator<Item = &'a str>,
    ) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default TLS versions")
            .with_no_client_auth()
            .with_cert_resolver(self.clone());
        config.alpn_protocols = protocols.into_iter().map(Vec::from).collect();
        // A viewer that returns skips the signature and the certificate chain. Tickets need no memory for each.
        config.ticketer = self.ticketer.clone();
        config.send_tls13_tickets = 1;
        config.into()
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        record_preference(&hello);
        Some(self.key.lock().clone())
    }
}

fn check_validity(key: &CertifiedKey, now: SystemTime) -> Result<(), &'static str> {
    if find_chain_expiry(&key.cert, &[]) <= Some(now) {
        Err("the certificate has expired")
    } else if parse_validity_start(&key.cert[0]) > Some(now) {
        Err("the certificate is not valid yet")
    } else {
        Ok(())
    }
}

fn load_key(files: Option<&CertificateFiles>) -> Result<CertifiedKey, AuthError> {
    let [chain, key] = match files {
        Some(files) => [Pem::read_file(&files.certificate_chain)?, Pem::read_file(&files.private_key)?],
        None => generate_certificate().expect("the parameters are valid"),
    };
    parse_certified_key(&chain, &key)
}

fn generate_certificate() -> Result<[Pem; 2], rcgen::Error> {
    let (key, now) = (rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?, SystemTime::now());
    let mut parameters = rcgen::CertificateParams::new(["localhost".into()])?;
    (parameters.not_before, parameters.not_after) =
        ((now - CLOCK_MARGIN).into(), (now + GENERATED_LIFETIME).into());
    Ok([parameters.self_signed(&key)?.pem(), key.serialize_pem()]
        .map(|text| Pem::new("the generated certificate", &text)))
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::{self, kx_group};
    use rustls::crypto::{CryptoProvider, SupportedKxGroup};
    use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConnection};

    use super::*;

    #[test]
    fn uses_the_key_share_of_each_client() {
        let certificate = Arc::new(Certificate::load(None).unwrap());
        let [hybrid, x25519, p384]: [&dyn SupportedKxGroup; 3] =
            [kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP384R1];
        for kx_groups in [vec![x25519, p384], vec![p384, x25519], vec![hybrid, x25519, p384]] {
            let expected_group = kx_groups[0].name();
            let config = ClientConfig::builder_with_provider(
                CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() }.into(),
            )
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
            let mut client = ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
            let (mut server, mut hello) =
                (ServerConnection::new(certificate.build_server_config([])).unwrap(), Vec::new());

            client.write_tls(&mut hello).unwrap();
            server.read_tls(&mut &hello[..]).unwrap();
            server.process_new_packets().unwrap();

            assert_eq!(
                server.negotiated_key_exchange_group().map(|group| group.name()),
                Some(expected_group)
            );
        }
    }
}
