//! TLS 1.3. rustls runs the handshake and derives the keys; records are sealed and opened here, with no
//! intermediate copy (`journal/tls-records.md`).

mod chain_cache;
mod cipher;
mod config;
mod handshake;
mod peer;
mod record_layer;
#[cfg(test)]
mod tests;
mod traffic_key;
mod x25519;

pub use config::{
    RELAY_SERVER_NAME, TlsConfig, TlsError, build_client_config, create_crypto_provider, normalize_pem,
    parse_ca_roots,
};
pub use handshake::TlsHandshake;
pub use peer::TlsPeer;
pub use record_layer::RecordLayer;
pub(crate) use traffic_key::MAX_RECORD_BYTES;
