//! TLS handshakes in both directions.

use std::io;
use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::sync::Arc;

use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::watch;
use trackmesh_auth::PeerCertificate;
use trackmesh_proto::Credential;
use trackmesh_proto::wire::{Message, SessionMessage};
use trackmesh_transport::{Connection, Resolver, TlsHandshake, TlsPeer, configure_socket};

use crate::Config;
use crate::link_certificates::LinkCertificates;
use crate::relay::Relay;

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

/// Returns `None` if the peer has already given up, or closes the connection before its first byte, as a load
/// balancer's health check does.
pub(crate) async fn accept_peer(
    relay: &Relay,
    mut stream: TcpStream,
) -> io::Result<Option<(Connection<TcpStream>, PeerIdentity)>> {
    let Ok(1..) = stream.peek(&mut [0]).await else { return Ok(None) };
    relay.handshake_pool.wait_for_turn().await;
    let configs = relay.watch_config();
    let tls_config = configs.borrow().tls.as_ref().map(|tls| tls.server_config.clone());
    if tls_config.is_some() && stream.ready(Interest::READABLE).await?.is_read_closed() {
        return Ok(None);
    }
    configure_socket(&stream)?;
    let (records, peer) = match tls_config {
        Some(config) => {
            Some(TlsHandshake::start_server(&config).map_err(io::Error::other)?.run(&mut stream).await?)
                .unzip()
        }
        None => (None, None),
    };
    prepare_connection(configs, Connection::new(stream, records), peer).map(Some)
}

/// Waits for the first input, which is normally `HELLO`, and verifies the signature of its token, so that the
/// protocol thread need not. Returns no input if the peer has closed the connection. Cancel safe.
pub(crate) async fn read_hello(relay: &Relay, connection: &mut Connection<TcpStream>) -> io::Result<Vec<u8>> {
    let mut input = Vec::new();
    loop {
        match connection.read(|plaintext| input.extend_from_slice(plaintext)) {
            // The session's next read finds the end of the stream again.
            Err(error) if matches!(error.kind(), UnexpectedEof | ConnectionReset) => break,
            Err(error) => return Err(error),
            Ok(_) if input.is_empty() => connection.get_socket().readable().await?,
            Ok(_) => break,
        }
    }
    if let Ok(Some((Message::Session(SessionMessage::Hello(hello)), _))) = Message::decode(&input)
        && let Some(verifier) = &relay.get_config().access.token_verifier
    {
        verifier.prepare_token(&hello.token.0);
    }
    Ok(input)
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
        let (connection, identity) = prepare_connection(configs, connection, peer)?;
        Ok((connection.into_std()?, identity))
    })
}

/// `peer` is `None` only on a relay without credentials, whose every connection is on loopback.
fn prepare_connection(
    configs: ConfigReceiver,
    mut connection: Connection<TcpStream>,
    peer: Option<TlsPeer>,
) -> io::Result<(Connection<TcpStream>, PeerIdentity)> {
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
    Ok((connection, identity))
}
