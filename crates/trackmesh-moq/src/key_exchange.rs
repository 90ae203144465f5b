//! The cryptography of clients' connections, and the choice of their key exchange.
//!
//! A rustls server prefers P-384 to X25519 whatever the order, so a browser would pay a second round trip for the dearer
//! group. P-384 cannot be left out either: a QUIC client whose only key share is P-384 then fails to connect.

use std::cell::Cell;
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::{self, kx_group};
use rustls::crypto::{ActiveKeyExchange, CryptoProvider, SupportedKxGroup};
use rustls::server::ClientHello;
use rustls::{CipherSuite, NamedGroup, ProtocolVersion};

thread_local! {
    /// Whether the `ClientHello` that this thread is processing lists P-384 before the cheaper groups.
    static PREFERS_P384: Cell<bool> = const { Cell::new(true) };
}

/// P-384, for a client that prefers it.
#[derive(Debug)]
struct PreferredP384;

impl SupportedKxGroup for PreferredP384 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, rustls::Error> {
        kx_group::SECP384R1.start()
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::secp384r1
    }

    fn usable_for_version(&self, _version: ProtocolVersion) -> bool {
        PREFERS_P384.get()
    }
}

pub(crate) fn create_crypto_provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1, &PreferredP384];
    let mut provider = CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() };
    // Its SHA-384 has no CPU instructions, and every client has AES-128, which TLS 1.3 requires.
    provider.cipher_suites.retain(|suite| suite.suite() != CipherSuite::TLS13_AES_256_GCM_SHA384);
    Arc::new(provider)
}

/// The certificate resolver calls it. rustls selects the group later in the same call.
pub(crate) fn record_preference(hello: &ClientHello<'_>) {
    let classical_groups = [NamedGroup::X25519, NamedGroup::secp256r1, NamedGroup::secp384r1];
    let first_group =
        hello.named_groups().unwrap_or_default().iter().find(|group| classical_groups.contains(group));
    PREFERS_P384.set(first_group == Some(&NamedGroup::secp384r1));
}
