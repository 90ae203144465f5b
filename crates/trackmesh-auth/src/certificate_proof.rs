//! Proves on an open link that a relay has a new certificate, which TLS 1.3 cannot do for a server.
//!
//! As in RFC 9261, the new key signs keying material of the connection, so a proof is useless on any other. A proof is the
//! signature and then the chain, each as a length and bytes.

use rustls::pki_types::CertificateDer;
use trackmesh_engine::wire::{Reader, Writer};
use trackmesh_transport::create_crypto_provider;

use crate::certificate::parse_certificate;
use crate::{PeerCertificate, RelayTls};

impl RelayTls {
    /// Returns the proof of this relay's certificate for its connection with `peer`, or `None` if the key cannot sign.
    pub fn build_proof(&self, peer: &PeerCertificate) -> Option<Vec<u8>> {
        let schemes = create_crypto_provider().signature_verification_algorithms.supported_schemes();
        let signer = self.certified_key.key.choose_scheme(&schemes)?;
        let signature = signer.sign(&build_signed_content(peer, !peer.is_server)).ok()?;
        let mut proof = Vec::new();
        for part in [&*signature].into_iter().chain(self.certified_key.cert.iter().map(AsRef::as_ref)) {
            proof.write_varint(part.len() as u64);
            proof.extend_from_slice(part);
        }
        Some(proof)
    }

    /// Returns the certificate that replaces `peer`, if `proof` has another one that is valid now, for the same relay id.
    pub fn verify_proof(&self, peer: &PeerCertificate, proof: &[u8]) -> Option<PeerCertificate> {
        let (mut reader, mut parts) = (Reader::new(proof), Vec::new());
        while !reader.is_empty() {
            let length = reader.read_varint().ok()?.try_into().ok()?;
            parts.push(reader.read_bytes(length).ok()?);
        }
        let (signature, chain) = parts.split_first()?;
        let chain = Vec::from_iter(chain.iter().map(|der| CertificateDer::from(der.to_vec())));
        let new_peer = PeerCertificate::from_chain(chain, peer.is_server, peer.channel_binding)
            .filter(|new_peer| new_peer.chain != peer.chain && new_peer.relay_id == peer.relay_id)?;
        self.check_peer(&new_peer).ok()?;

        let (leaf, content) =
            (parse_certificate(&new_peer.chain[0])?, build_signed_content(peer, peer.is_server));
        let key = &leaf.public_key().subject_public_key.data;
        let algorithms = create_crypto_provider().signature_verification_algorithms.all;
        let is_signed =
            algorithms.iter().any(|algorithm| algorithm.verify_signature(key, &content, signature).is_ok());
        is_signed.then(|| new_peer.clone())
    }
}

/// The prefix differs from that of a TLS `CertificateVerify`, and the role prevents a reflection.
fn build_signed_content(peer: &PeerCertificate, is_signed_by_server: bool) -> Vec<u8> {
    [b"trackmesh certificate proof\0", &[is_signed_by_server.into()][..], &peer.channel_binding].concat()
}
