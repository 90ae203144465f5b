//! Accepting connections, and bounding those that have not completed their handshakes.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use trackmesh_proto::{CloseCode, SessionOptions};
use trackmesh_service::log_limited;
use trackmesh_transport::create_socket;

use crate::handshake::{PeerIdentity, accept_peer};
use crate::io::Connection;
use crate::relay::Relay;
use crate::session::{Session, close_session};

/// The kernel reduces it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// Bounds the connections between `accept` and `HELLO`, which take about 10 KiB each.
const MAX_PENDING_HANDSHAKES: u64 = 4096;
/// Bounds the TLS handshake and `HELLO` together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Applies while no connection can be accepted, so that stalled ones cannot lock clients out. A
/// client needs one round trip.
const OVERLOAD_HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(500);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Accepts for ever. Pending handshakes take at most an eighth of `descriptor_limit`.
pub(crate) async fn accept_connections(relay: Arc<Relay>, listener: TcpListener, descriptor_limit: u64) {
    let max_pending = MAX_PENDING_HANDSHAKES.min(descriptor_limit.div_ceil(8)) as usize;
    let permits = Arc::new(Semaphore::new(max_pending));
    let overload = Arc::new(Notify::new());
    loop {
        let Ok(Ok(permit)) = timeout(ACCEPT_RETRY_DELAY, permits.clone().acquire_owned()).await else {
            log_limited!(warn, 1, max_pending, "too many pending handshakes; closing the stalled ones");
            overload.notify_waiters();
            continue;
        };
        match listener.accept().await {
            Ok((stream, address)) => {
                let handshake =
                    Box::pin(open_session(relay.clone(), stream, address, permit, overload.clone()));
                tokio::spawn(async move {
                    match handshake.await {
                        Ok(Some(session)) => drop(session.wait_for_close().await),
                        Ok(None) => tracing::debug!(%address, "connection closed before its first byte"),
                        Err(error) => {
                            log_limited!(warn, 10, %address, error = error.to_string(), "handshake failed")
                        }
                    }
                });
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                log_limited!(warn, 1, %error, descriptor_limit, "cannot accept connections; retrying");
                overload.notify_waiters();
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Returns a session that is established or closed, or `None` for a health check.
async fn open_session(
    relay: Arc<Relay>,
    stream: TcpStream,
    address: SocketAddr,
    _permit: OwnedSemaphorePermit,
    overload: Arc<Notify>,
) -> io::Result<Option<Session>> {
    let mut deadline = pin!(timeout(HANDSHAKE_TIMEOUT, async {
        sleep(OVERLOAD_HANDSHAKE_TIMEOUT).await;
        overload.notified().await;
    }));
    let transport = tokio::select! {
        biased;
        result = accept_transport(&relay, stream) => result?,
        _ = &mut deadline => return Err(io::ErrorKind::TimedOut.into()),
    };
    let Some((connection, identity)) = transport else { return Ok(None) };
    let mut session =
        Session::open(&relay, connection, identity, SessionOptions::default(), address.to_string()).await;
    tokio::select! {
        biased;
        () = session.wait_for_hello() => {}
        _ = deadline => close_session(&relay, session.get_id(), CloseCode::HandshakeTimeout, "no HELLO arrived"),
    }
    Ok(Some(session))
}

/// Returns `None` if the peer closes or resets the connection before its first byte, as a load
/// balancer's health check does.
async fn accept_transport(
    relay: &Relay,
    stream: TcpStream,
) -> io::Result<Option<(Connection, PeerIdentity)>> {
    match stream.peek(&mut [0]).await {
        Ok(0) | Err(_) => Ok(None),
        Ok(_) => accept_peer(relay.watch_config(), stream).await.map(Some),
    }
}
