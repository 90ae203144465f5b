//! The certificate authority, and the names that it binds to a relay's key.

use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SanType, SignatureAlgorithm,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use trackmesh_engine::RelayId;
use trackmesh_transport::RELAY_SERVER_NAME;
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

use crate::{AuthError, Pem, compute_expiry, format_hex};

/// Precedes the relay id in a URI name. Unlike a DNS name, a URI preserves case and allows `_`.
const RELAY_URI_PREFIX: &str = "urn:trackmesh:relay:";

/// Certificates are valid from this long before they are issued, for hosts whose clocks are behind.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_secs(3600);

/// rcgen's default, P-384, costs about 3 ms of CPU in every handshake.
static KEY_ALGORITHM: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;

/// A certificate and its private key.
#[derive(Clone, Debug)]
pub struct CertificatePair {
    pub certificate: Pem,
    pub private_key: Pem,
}

/// Issues relay and gateway certificates. Relays need only its certificate, never its private key.
pub struct CertificateAuthority {
    pub pem: CertificatePair,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Generates a self-signed authority with an ECDSA P-256 key.
    pub fn generate(lifetime: Duration) -> Result<Self, AuthError> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        // A distinct subject lets a verifier tell an unknown authority from a bad signature.
        let suffix = format_hex(&key.public_key_raw()[1..5]);
        let name = format!("trackmesh CA {suffix}");
        let mut params = build_params(&name, Vec::new(), lifetime)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let pem = CertificatePair::new(&name, &params.self_signed(&key)?, &key);
        Ok(Self { pem, issuer: Issuer::new(params, key) })
    }

    /// Loads the authority whose key is `pem.private_key`. `pem.certificate` may list others too.
    pub fn from_pem(pem: CertificatePair) -> Result<Self, AuthError> {
        let CertificatePair { certificate, private_key } = &pem;
        let key = parse_key_pair(private_key)?;
        let candidates: Vec<CertificateDer> = certificate.parse_sections("CERTIFICATE")?;
        let is_own = |der: &&CertificateDer| {
            parse_certificate(der).is_some_and(|parsed| {
                parsed.is_ca() && parsed.public_key().subject_public_key.data == key.public_key_raw()
            })
        };
        let der = candidates.iter().find(is_own).ok_or_else(|| {
            private_key.build_error(format!("the key matches no CA certificate in {}", certificate.name()))
        })?;
        let issuer = Issuer::from_ca_cert_der(der, key).map_err(|error| certificate.build_error(error))?;
        Ok(Self { pem, issuer })
    }

    /// Issues a certificate with which relay `id` both accepts and dials. `hosts` are further DNS
    /// names or IP addresses, which only a browser needs, for the admin page.
    pub fn issue_relay_certificate(
        &self,
        id: &RelayId,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<CertificatePair, AuthError> {
        check_hosts(hosts)?;
        let mut params = build_params(id.as_str(), [&[RELAY_SERVER_NAME.into()], hosts].concat(), lifetime)?;
        params.subject_alt_names.push(SanType::URI(format!("{RELAY_URI_PREFIX}{id}").try_into()?));
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        self.sign_server_certificate(&format!("relay {id}"), params)
    }

    /// Issues a certificate with which a gateway serves `hosts`. Its key can neither dial a relay as a peer
    /// nor answer as one.
    pub fn issue_gateway_certificate(
        &self,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<CertificatePair, AuthError> {
        check_hosts(hosts)?;
        if hosts.iter().any(|host| host.trim_end_matches('.').eq_ignore_ascii_case(RELAY_SERVER_NAME)) {
            return Err(AuthError::ReservedHost);
        }
        self.sign_server_certificate(
            "a gateway",
            build_params("trackmesh gateway", hosts.to_vec(), lifetime)?,
        )
    }

    fn sign_server_certificate(
        &self,
        owner: &str,
        mut params: CertificateParams,
    ) -> Result<CertificatePair, AuthError> {
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages.insert(0, ExtendedKeyUsagePurpose::ServerAuth);
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        Ok(CertificatePair::new(owner, &params.signed_by(&key, &self.issuer)?, &key))
    }
}

fn check_hosts(hosts: &[String]) -> Result<(), AuthError> {
    match hosts.iter().find(|host| ServerName::try_from(host.as_str()).is_err()) {
        Some(host) => Err(AuthError::InvalidHost { host: host.clone() }),
        None => Ok(()),
    }
}

impl CertificatePair {
    fn new(owner: &str, certificate: &rcgen::Certificate, key: &KeyPair) -> Self {
        Self {
            certificate: Pem::new(format!("certificate of {owner}"), &certificate.pem()),
            private_key: Pem::new(format!("private key of {owner}"), &key.serialize_pem()),
        }
    }
}

/// Returns the relay id in `certificate`, or `None` unless it names exactly one. This proves
/// nothing unless a TLS handshake has verified the certificate.
pub fn parse_relay_id(certificate: &CertificateDer<'_>) -> Option<RelayId> {
    let parsed = parse_certificate(certificate)?;
    let names = &parsed.subject_alternative_name().ok()??.value.general_names;
    let mut ids = names.iter().filter_map(|name| match name {
        GeneralName::URI(uri) => uri.strip_prefix(RELAY_URI_PREFIX),
        _ => None,
    });
    ids.next().filter(|_| ids.next().is_none())?.parse().ok()
}

pub(crate) fn parse_key_pair(private_key: &Pem) -> Result<KeyPair, AuthError> {
    let key: PrivatePkcs8KeyDer = private_key.parse_private_key()?;
    KeyPair::try_from(&key).map_err(|error| private_key.build_error(error))
}

pub(crate) fn parse_certificate(der: &[u8]) -> Option<X509Certificate<'_>> {
    X509Certificate::from_der(der).ok().map(|(_, certificate)| certificate)
}

fn build_params(
    common_name: &str,
    hosts: Vec<String>,
    lifetime: Duration,
) -> Result<CertificateParams, AuthError> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = (SystemTime::now() - CLOCK_SKEW_ALLOWANCE).into();
    params.not_after = compute_expiry(lifetime)?.into();
    Ok(params)
}
