//! What a handshake proved, and the keying material that binds later proofs to its connection.

use std::fmt;
use std::sync::{Arc, OnceLock};

use rustls::crypto::tls13::OkmBlock;
use rustls::pki_types::CertificateDer;
use rustls::{KeyLog, Tls13CipherSuite};

const EXPORTER_SECRET_LABEL: &str = "EXPORTER_SECRET";

/// The other end of a completed handshake.
pub struct TlsPeer {
    /// The verified chain, which is empty if the peer presented none.
    pub certificates: Vec<CertificateDer<'static>>,
    /// Whether the peer accepted the connection.
    pub is_server: bool,
    pub(super) suite: &'static Tls13CipherSuite,
    pub(super) exporter_secret: OkmBlock,
}

impl TlsPeer {
    /// Returns `TLS-Exporter(label, "", 32)` of RFC 8446, section 7.5. `label` has at most 249 bytes.
    pub fn export_keying_material(&self, label: &[u8]) -> [u8; 32] {
        let mut output = [0; 32];
        let mut derived_secret = vec![0; self.exporter_secret.as_ref().len()];
        self.expand_label(&self.exporter_secret, label, &mut derived_secret);
        self.expand_label(&OkmBlock::new(&derived_secret), b"exporter", &mut output);
        output
    }

    /// `HKDF-Expand-Label`, with the hash of the empty string as its context.
    fn expand_label(&self, secret: &OkmBlock, label: &[u8], output: &mut [u8]) {
        let (label, context) = ([b"tls13 ", label].concat(), self.suite.common.hash_provider.hash(&[]));
        let (length, context) = ((output.len() as u16).to_be_bytes(), context.as_ref());
        let info: [&[u8]; 5] = [&length, &[label.len() as u8], &label, &[context.len() as u8], context];
        let expander = self.suite.hkdf_provider.expander_for_okm(secret);
        expander.expand_slice(&info, output).expect("the output is at most two hash blocks");
    }
}

/// Receives the exporter secret of one connection, because rustls's unbuffered connections have no exporter.
pub(super) struct ExporterSecretLog {
    pub secret: OnceLock<OkmBlock>,
    /// The key log of the application's configuration.
    pub inner: Arc<dyn KeyLog>,
}

impl KeyLog for ExporterSecretLog {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        if label == EXPORTER_SECRET_LABEL {
            self.secret.get_or_init(|| OkmBlock::new(secret));
        }
        if self.inner.will_log(label) {
            self.inner.log(label, client_random, secret);
        }
    }
}

impl fmt::Debug for ExporterSecretLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ExporterSecretLog").finish_non_exhaustive()
    }
}
