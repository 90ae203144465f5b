//! Binds the TCP and QUIC listeners to one port number.

use std::io;
use std::net::SocketAddr;

use moq_tokio::{Listener, listen, noq};
use tokio::net::TcpListener;

use crate::server::GatewayError;

/// Bounds the ports tried for port 0. If half of all UDP ports are in use, 1 start in 4 billion fails.
const MAX_BIND_ATTEMPTS: usize = 32;

/// Returns the bound address and its listeners. For port 0 the kernel picks a port that is free for
/// TCP alone, so another is requested if it is in use for UDP.
pub(crate) async fn bind_listeners<F: Future<Output = moq_tokio::Result<Listener>>>(
    listen: SocketAddr,
    mut bind_quic: impl FnMut(SocketAddr) -> F,
) -> Result<(SocketAddr, TcpListener, Listener), GatewayError> {
    let convert_tcp_error = |error| GatewayError::TcpListener(listen, error);
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let tcp_listener = TcpListener::bind(listen).await.map_err(convert_tcp_error)?;
        let address = tcp_listener.local_addr().map_err(convert_tcp_error)?;
        match bind_quic(address).await {
            Ok(quic_listener) => return Ok((address, tcp_listener, quic_listener)),
            Err(error)
                if listen.port() == 0 && attempt_count < MAX_BIND_ATTEMPTS && is_address_in_use(&error) => {}
            Err(error) => return Err(GatewayError::QuicListener(address, Box::new(error))),
        }
    }
}

pub(crate) async fn bind_quic_listener(
    mut config: listen::Config,
    address: SocketAddr,
) -> moq_tokio::Result<Listener> {
    config.bind = Some(listen::Bind::Addr(address));
    config.init(moq_tokio::quic::Config::default())?.listen().await
}

fn is_address_in_use(error: &moq_tokio::Error) -> bool {
    let moq_tokio::Error::Noq(error) = error else { return false };
    matches!(&**error, noq::Error::BindSocket(error) if error.kind() == io::ErrorKind::AddrInUse)
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, UdpSocket};

    use super::*;

    /// Binds port 0, with a UDP socket on each of the first `conflict_count` ports that TCP gets.
    async fn bind_with_conflicts(
        conflict_count: usize,
    ) -> Result<(SocketAddr, TcpListener, Listener), GatewayError> {
        let _ = moq_tokio::crypto::install_default();
        let mut config = listen::Config::default();
        config.tls.generate.push("localhost".into());
        let mut udp_sockets = Vec::new();
        let bind_quic = |address| {
            if udp_sockets.len() < conflict_count {
                udp_sockets.push(UdpSocket::bind(address));
            }
            bind_quic_listener(config.clone(), address)
        };
        bind_listeners((Ipv4Addr::LOCALHOST, 0).into(), bind_quic).await
    }

    #[tokio::test]
    async fn skips_ports_that_are_in_use_for_udp() {
        let (address, tcp_listener, quic_listener) = bind_with_conflicts(3).await.unwrap();
        assert_eq!([tcp_listener.local_addr().unwrap(), quic_listener.local_addr().unwrap()], [address; 2]);
    }

    #[tokio::test]
    async fn fails_after_the_last_attempt() {
        assert!(matches!(bind_with_conflicts(MAX_BIND_ATTEMPTS).await, Err(GatewayError::QuicListener(..))));
    }
}
