//! TLS handshakes in both directions.

use std::io;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::sync::watch;
use trackmesh_auth::PeerCertificate;
use trackmesh_proto::Credential;
use trackmesh_transport::{Connection, Resolver, TlsHandshake, TlsPeer, configure_socket};

use crate::Config;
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
    mut stream: TcpStream,
) -> io::Result<(Connection, PeerIdentity)> {
    configure_socket(&stream)?;
    let handshake = configs.borrow().tls.as_ref().map(|tls| TlsHandshake::start_server(&tls.server_config));
    let (records, peer) = match handshake {
        Some(handshake) => Some(handshake.map_err(io::Error::other)?.run(&mut stream).await?).unzip(),
        None => (None, None),
    };
    prepare_connection(configs, Connection::new(stream, records), peer)
}

/// Resolves a peer's address, and returns the future of the handshakes.
pub(crate) async fn dial_peer(
    configs: ConfigReceiver,
    resolver: Resolver,
) -> io::Result<impl Future<Output = io::Result<(Connection, PeerIdentity)>>> {
    let targets = resolver.list_targets().await?;
    Ok(async move {
        let tls_config = configs.borrow().tls.as_ref().map(|tls| tls.client_config.clone().into());
        let (connection, peer) = resolver.dial_connection(targets, tls_config.as_ref()).await?;
        prepare_connection(configs, connection, peer)
    })
}

/// Takes `connection` out of the tokio runtime. `peer` is `None` only on a relay without credentials,
/// whose every connection is on loopback.
fn prepare_connection(
    configs: ConfigReceiver,
    mut connection: Connection<TcpStream>,
    peer: Option<TlsPeer>,
) -> io::Result<(Connection, PeerIdentity)> {
    let config = configs.borrow().clone();
    if let Some(algorithm) = &config.congestion_control {
        connection.set_congestion_control(algorithm)?;
    }
    let credential = if peer.is_some() { Credential::Anonymous } else { Credential::Trusted };
    let mut identity = PeerIdentity { credential, certificates: None };
    if let Some(certificate) = peer.as_ref().and_then(PeerCertificate::from_handshake) {
        config.access.deny_list.check_certificate(&certificate).map_err(io::Error::other)?;
        identity.credential = certificate.relay_id.clone().map_or(Credential::Anonymous, Credential::Relay);
        identity.certificates = Some(Box::new(LinkCertificates { peer: certificate, configs }));
    }
    Ok((connection.into_std()?, identity))
}
