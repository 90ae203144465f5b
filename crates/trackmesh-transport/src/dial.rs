//! Opens a TCP or TLS stream to one name.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rustls::pki_types::ServerName;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use trackmesh_engine::dial::DialPolicy;

use crate::{
    Connection, Connector, DialEvent, RELAY_SERVER_NAME, Resolver, TlsConfig, TlsHandshake, TlsPeer,
    configure_socket, create_socket,
};

/// Resolves `address` and connects without TLS to the first of its loopback addresses that answers.
pub async fn dial_plaintext(address: &str) -> io::Result<TcpStream> {
    let resolver = Resolver::new(address);
    resolver.dial_plaintext(resolver.list_targets().await?).await
}

/// Resolves `address` and connects to the first of its addresses that completes a TLS handshake.
pub async fn dial_tls(address: &str, tls: &TlsConfig) -> io::Result<TlsStream<TcpStream>> {
    let resolver = Resolver::new(address);
    resolver.dial_tls(resolver.list_targets().await?, tls).await
}

/// Like [`dial_tls`], for a server whose certificate has the host name or IP address of `address`, as a gateway's does.
pub async fn dial_tls_host(address: &str, tls: &TlsConfig) -> io::Result<TlsStream<TcpStream>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    let (_, stream) = connect_first(&Resolver::new(address).list_targets().await?, connect_tcp).await?;
    TlsConnector::from(tls.0.clone()).connect(server_name, stream).await
}

impl Resolver {
    /// Connects without TLS to the first loopback address of `targets` that answers.
    pub async fn dial_plaintext(&self, mut targets: Vec<SocketAddr>) -> io::Result<TcpStream> {
        targets.retain(|target| target.ip().to_canonical().is_loopback());
        if targets.is_empty() {
            return Err(io::Error::other("a non-loopback address requires TLS, and no CA is configured"));
        }
        let (target, stream) = connect_first(&targets, connect_tcp).await?;
        self.record_connection(target);
        Ok(stream)
    }

    /// Connects to the first of `targets` that completes a TLS handshake.
    pub async fn dial_tls(
        &self,
        targets: Vec<SocketAddr>,
        tls: &TlsConfig,
    ) -> io::Result<TlsStream<TcpStream>> {
        let (target, stream) = connect_first(&targets, |target| connect_tls(target, tls.clone())).await?;
        self.record_connection(target);
        Ok(stream)
    }

    /// Connects to the first of `targets` that completes its handshakes. Without `tls`, only loopback addresses are
    /// dialled, and no peer is returned.
    pub async fn dial_connection(
        &self,
        targets: Vec<SocketAddr>,
        tls: Option<&TlsConfig>,
    ) -> io::Result<(Connection<TcpStream>, Option<TlsPeer>)> {
        let Some(tls) = tls else {
            return Ok((Connection::new(self.dial_plaintext(targets).await?, None), None));
        };
        let (target, (connection, peer)) =
            connect_first(&targets, |target| open_connection(target, tls.clone())).await?;
        self.record_connection(target);
        Ok((connection, Some(peer)))
    }
}

async fn connect_tcp(target: SocketAddr) -> io::Result<TcpStream> {
    let stream = create_socket(target)?.connect(target).await?;
    // With no listener on a local port, the kernel may pick that port as the source. The socket then
    // connects to itself. A reset frees the port for the relay at once, without TIME_WAIT.
    if stream.local_addr()? == target {
        SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    configure_socket(&stream)?;
    Ok(stream)
}

async fn connect_tls(target: SocketAddr, tls: TlsConfig) -> io::Result<TlsStream<TcpStream>> {
    let server_name = ServerName::try_from(RELAY_SERVER_NAME).expect("the constant is a DNS name");
    let stream = connect_tcp(target).await?;
    TlsConnector::from(tls.0).connect(server_name, stream).await.map_err(explain_handshake_error)
}

async fn open_connection(target: SocketAddr, tls: TlsConfig) -> io::Result<(Connection<TcpStream>, TlsPeer)> {
    let mut stream = connect_tcp(target).await?;
    let handshake = TlsHandshake::start_client(&tls.0).map_err(io::Error::other)?;
    let (records, peer) = handshake.run(&mut stream).await.map_err(explain_handshake_error)?;
    Ok((Connection::new(stream, Some(records)), peer))
}

fn explain_handshake_error(error: io::Error) -> io::Error {
    let hint = match (error.get_ref().and_then(|cause| cause.downcast_ref()), error.kind()) {
        (Some(rustls::Error::InvalidCertificate(_)), _) => "; check the CA and the relay's certificate",
        (Some(rustls::Error::InvalidMessage(_)), _) => "; the peer does not use TLS",
        (_, io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset) => "; the peer may not use TLS",
        _ => "",
    };
    io::Error::new(error.kind(), format!("TLS handshake failed: {error}{hint}"))
}

/// Returns the first of `targets` that connects with its stream, or the error of each.
async fn connect_first<T: Copy + Display, S, F>(targets: &[T], connect: impl Fn(T) -> F) -> io::Result<(T, S)>
where
    F: Future<Output = io::Result<S>> + Send + 'static,
{
    let mut connector = Connector::new(DialPolicy::for_addresses(targets.len()));
    if let DialEvent::Connected { target, stream } =
        connector.receive_event(|index| std::future::ready(Ok(connect(targets[index])))).await
    {
        return Ok((targets[target], stream));
    }
    let mut errors = connector.take_failures();
    if errors.len() == 1 {
        return Err(errors.remove(0).1);
    }
    let messages: Vec<_> =
        errors.iter().map(|(index, error)| format!("{}: {error}", targets[*index])).collect();
    let has_closed_port = errors.iter().any(|(_, error)| error.kind() == io::ErrorKind::ConnectionRefused);
    let kind = if has_closed_port { io::ErrorKind::ConnectionRefused } else { io::ErrorKind::Other };
    Err(io::Error::new(kind, messages.join(", ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn name_resolution_does_not_count_toward_the_connect_timeout() {
        let mut connector = Connector::new(DialPolicy::for_addresses(1));
        let resolve = async |_| {
            tokio::time::sleep(Duration::from_secs(10)).await;
            Ok(async { Ok(()) })
        };
        assert!(matches!(connector.receive_event(resolve).await, DialEvent::Connected { .. }));
    }

    /// A refusing address costs no time, and a silent one costs one attempt delay.
    #[tokio::test(start_paused = true)]
    async fn reaches_an_address_listed_after_a_refusing_and_a_silent_one() {
        let connect = async |target| match target {
            "refusing" => Err(io::ErrorKind::ConnectionRefused.into()),
            "silent" => std::future::pending().await,
            _ => Ok(target),
        };
        let start = tokio::time::Instant::now();

        let connected_target = connect_first(&["refusing", "silent", "live", "unused"], connect).await;

        assert_eq!(connected_target.unwrap().1, "live");
        assert_eq!(start.elapsed(), Duration::from_millis(250));
    }
}
