//! TLS handshakes in both directions.

use std::io;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use trackmesh_auth::PeerCertificate;
use trackmesh_proto::Credential;
use trackmesh_transport::{Resolver, configure_socket};

use crate::Config;
use crate::io::Connection;
use crate::link_certificates::LinkCertificates;

/// Reports each reload since the start of a handshake, including one during it.
pub(crate) type ConfigReceiver = watch::Receiver<Arc<Config>>;

/// What a handshake proved about the peer.
pub(crate) struct PeerIdentity {
    pub credential: Credential,
    pub certificates: Option<Box<LinkCertificates>>,
}

impl PeerIdentity {
    pub fn get_certificate_serial(&self) -> Option<&str> {
        self.certificates.as_ref().map(|certificates| certificates.peer.serial.as_str())
    }
}

pub(crate) async fn accept_peer(
    configs: ConfigReceiver,
    stream: TcpStream,
) -> io::Result<(Connection, PeerIdentity)> {
    configure_socket(&stream)?;
    let tls_config = configs.borrow().tls.as_ref().map(|tls| tls.server_config.clone());
    let Some(tls_config) = tls_config else { return prepare_connection(configs, stream, None) };
    let (stream, tls) = TlsAcceptor::from(tls_config).accept(stream).await?.into_inner();
    prepare_connection(configs, stream, Some(tls.into()))
}

/// Resolves a peer's address, and returns the future of the handshakes.
pub(crate) async fn dial_peer(
    configs: ConfigReceiver,
    resolver: Resolver,
) -> io::Result<impl Future<Output = io::Result<(Connection, PeerIdentity)>>> {
    let targets = resolver.list_targets().await?;
    Ok(async move {
        let tls_config = configs.borrow().tls.as_ref().map(|tls| tls.client_config.clone());
        let Some(tls_config) = tls_config else {
            return prepare_connection(configs, resolver.dial_plaintext(targets).await?, None);
        };
        let (stream, tls) = resolver.dial_tls(targets, &tls_config.into()).await?.into_inner();
        prepare_connection(configs, stream, Some(tls.into()))
    })
}

/// Takes `stream` out of the tokio runtime. `tls` is `None` only on a relay without credentials,
/// whose every connection is on loopback.
fn prepare_connection(
    configs: ConfigReceiver,
    stream: TcpStream,
    tls: Option<rustls::Connection>,
) -> io::Result<(Connection, PeerIdentity)> {
    let config = configs.borrow().clone();
    if let Some(algorithm) = &config.congestion_control {
        algorithm.configure_socket((&stream).into())?;
    }
    let credential = if tls.is_some() { Credential::Anonymous } else { Credential::Trusted };
    let mut identity = PeerIdentity { credential, certificates: None };
    if let Some(certificate) = tls.as_ref().and_then(PeerCertificate::from_connection) {
        config.access.deny_list.check_certificate(&certificate).map_err(io::Error::other)?;
        identity.credential = certificate.relay_id.clone().map_or(Credential::Anonymous, Credential::Relay);
        identity.certificates = Some(Box::new(LinkCertificates { peer: certificate, configs }));
    }
    Ok((Connection::new(stream.into_std()?, tls), identity))
}
