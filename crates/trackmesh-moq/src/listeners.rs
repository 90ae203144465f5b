//! Binds the TCP and UDP sockets to one port number.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use moq_tokio::bind::Udp;
use tokio::net::TcpListener;

use crate::config::GatewayError;
use crate::steering::attach_steering;

/// Bounds the ports tried for port 0. If half of all UDP ports are in use, 1 start in 4 billion fails.
const MAX_BIND_ATTEMPTS: usize = 32;
/// How long a fixed port may stay in use, because the previous gateway is still closing its sessions.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Holds a storm of viewers. The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;

/// Returns the bound address and its sockets. For port 0 the kernel picks a port that is free for
/// TCP alone, so another is requested if it is in use for UDP.
pub(crate) async fn bind_listeners<U>(
    listen: SocketAddr,
    mut bind_udp: impl FnMut(SocketAddr) -> io::Result<U>,
) -> Result<(SocketAddr, TcpListener, U), GatewayError> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let (address, tcp_listener) = bind_tcp_listener(listen).await?;
        match wait_for_port(listen, || bind_udp(address)).await {
            Ok(udp_socket) => return Ok((address, tcp_listener, udp_socket)),
            Err(error)
                if listen.port() == 0
                    && attempt_count < MAX_BIND_ATTEMPTS
                    && error.kind() == io::ErrorKind::AddrInUse => {}
            Err(error) => return Err(GatewayError::QuicListener(address, error)),
        }
    }
}

pub(crate) async fn bind_tcp_listener(listen: SocketAddr) -> Result<(SocketAddr, TcpListener), GatewayError> {
    let bind = || {
        let listener = moq_tokio::bind::tcp(listen)?;
        socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        Ok((listener.local_addr()?, TcpListener::from_std(listener)?))
    };
    wait_for_port(listen, bind).await.map_err(|error| GatewayError::TcpListener(listen, error))
}

/// Returns one socket for each of `worker_count` workers, in the order by which packets are steered.
pub(crate) fn bind_udp_sockets(address: SocketAddr, worker_count: usize) -> io::Result<Vec<UdpSocket>> {
    // A socket with `SO_REUSEPORT` would join the group of a gateway that is still closing, where this one fails.
    let options = Udp::new(UdpSocket::bind(address)?.local_addr()?).with_reuse_port(true);
    let sockets = (0..worker_count).map(|_| moq_tokio::bind::udp(options)).collect::<io::Result<Vec<_>>>()?;
    attach_steering(&sockets[0], worker_count)?;
    Ok(sockets)
}

async fn wait_for_port<T>(listen: SocketAddr, mut bind: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + HANDOVER_TIMEOUT;
    loop {
        match bind() {
            Err(error)
                if error.kind() == io::ErrorKind::AddrInUse
                    && listen.port() != 0
                    && Instant::now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// Binds port 0, with a UDP socket on each of the first `conflict_count` ports that TCP gets.
    async fn bind_with_conflicts(
        conflict_count: usize,
    ) -> Result<(SocketAddr, TcpListener, UdpSocket), GatewayError> {
        let mut udp_sockets = Vec::new();
        let bind_udp = |address| {
            if udp_sockets.len() < conflict_count {
                udp_sockets.push(UdpSocket::bind(address));
            }
            Ok(bind_udp_sockets(address, 1)?.remove(0))
        };
        bind_listeners((Ipv4Addr::LOCALHOST, 0).into(), bind_udp).await
    }

    #[tokio::test]
    async fn skips_ports_that_are_in_use_for_udp() {
        let (address, tcp_listener, udp_socket) = bind_with_conflicts(3).await.unwrap();
        assert_eq!([tcp_listener.local_addr().unwrap(), udp_socket.local_addr().unwrap()], [address; 2]);
    }

    #[tokio::test]
    async fn fails_after_the_last_attempt() {
        assert!(matches!(bind_with_conflicts(MAX_BIND_ATTEMPTS).await, Err(GatewayError::QuicListener(..))));
    }
}
