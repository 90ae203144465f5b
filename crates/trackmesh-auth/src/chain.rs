//! Certificate chains: when one expires, and what a peer's chain proves.

use std::time::SystemTime;

use rustls::pki_types::{CertificateDer, UnixTime};
use trackmesh_engine::RelayId;
use trackmesh_transport::TlsPeer;

use crate::certificate::parse_certificate;
use crate::{format_hex, parse_relay_id};

const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL trackmesh certificate proof";

/// The chain that a peer presented, kept so that a reload can check it again.
#[derive(Clone, Debug)]
pub struct PeerCertificate {
    pub relay_id: Option<RelayId>,
    /// The serial number of the first certificate, in lower-case hexadecimal.
    pub serial: String,
    pub(crate) chain: Vec<CertificateDer<'static>>,
    pub(crate) is_server: bool,
    pub(crate) verified_at: UnixTime,
    /// Keying material that only the two ends of the connection have (RFC 8446, section 7.5).
    pub(crate) channel_binding: [u8; 32],
}

impl PeerCertificate {
    /// The handshake with `peer` has just completed. Returns `None` if it presented no certificate.
    pub fn from_handshake(peer: &TlsPeer) -> Option<Self> {
        peer.certificates.first()?;
        Self::from_chain(
            peer.certificates.clone(),
            peer.is_server,
            peer.export_keying_material(EXPORTER_LABEL),
        )
    }

    pub(crate) fn from_chain(
        chain: Vec<CertificateDer<'static>>,
        is_server: bool,
        channel_binding: [u8; 32],
    ) -> Option<Self> {
        Some(Self {
            relay_id: parse_relay_id(chain.first()?),
            serial: format_hex(parse_certificate(&chain[0])?.raw_serial()),
            chain,
            is_server,
            channel_binding,
            verified_at: UnixTime::now(),
        })
    }
}

/// Returns the earliest expiry of the first certificate of `chain` and of its issuers, which are in
/// `chain` or `authorities`. Of an issuer that has been renewed, the later certificate counts.
pub fn find_chain_expiry(
    chain: &[CertificateDer<'_>],
    authorities: &[CertificateDer<'_>],
) -> Option<SystemTime> {
    let (leaf, intermediates) = chain.split_first()?;
    let mut candidates = Vec::from_iter(intermediates.iter().filter_map(|der| parse_certificate(der)));
    candidates.extend(authorities.iter().filter_map(|der| parse_certificate(der)));
    let path = std::iter::successors(parse_certificate(leaf), |certificate| {
        candidates
            .extract_if(.., |candidate| candidate.subject().as_raw() == certificate.issuer().as_raw())
            .max_by_key(|issuer| {
                (certificate.verify_signature(Some(issuer.public_key())).is_ok(), issuer.validity().not_after)
            })
    });
    path.map(|certificate| certificate.validity().not_after.to_datetime().into()).min()
}

/// Returns the time from which `certificate` is valid.
pub fn parse_validity_start(certificate: &CertificateDer<'_>) -> Option<SystemTime> {
    Some(parse_certificate(certificate)?.validity().not_before.to_datetime().into())
}
