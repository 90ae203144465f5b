//! Accepting connections, and bounding those that have not completed their handshakes.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use trackmesh_proto::{CloseCode, Credential, SessionOptions};
use trackmesh_service::log_limited;
use trackmesh_transport::create_socket;

use crate::handshake::{accept_peer, read_hello};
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
/// While pending handshakes finish more often than this, they are a storm of real clients, and none is closed early.
const STALL_DURATION: Duration = Duration::from_millis(250);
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
        let Ok(Ok(permit)) = timeout(STALL_DURATION, permits.clone().acquire_owned()).await else {
            log_limited!(warn, 1, max_pending, "too many pending handshakes; closing the stalled ones");
            overload.notify_waiters();
            continue;
        };
        match listener.accept().await.and_then(|(stream, address)| Ok((stream.into_std()?, address))) {
            Ok((stream, address)) => {
                let handshake =
                    Box::pin(open_session(relay.clone(), stream, address, permit, overload.clone()));
                relay.handshake_pool.select_runtime(max_pending - permits.available_permits()).spawn(async move {
                    match handshake.await {
                        Ok(Some(session)) => drop(session.wait_for_close().await),
                        Ok(None) => tracing::debug!(%address, "connection closed before its `HELLO`"),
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

/// Returns a session that is established or closed, or `None` for a health check or a client that has given up.
async fn open_session(
    relay: Arc<Relay>,
    stream: std::net::TcpStream,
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
        result = accept_peer(&relay, TcpStream::from_std(stream)?) => result?,
        _ = &mut deadline => return Err(io::ErrorKind::TimedOut.into()),
    };
    let Some((mut connection, identity)) = transport else { return Ok(None) };
    // A timeout opens a session too, which tells the peer the reason.
    let (input, has_timed_out) = tokio::select! {
        biased;
        result = read_hello(&relay, &mut connection) => (result?, false),
        _ = &mut deadline => (Vec::new(), true),
    };
    if input.is_empty() && !has_timed_out {
        return Ok(None);
    }
    let (connection, options) = (connection.into_std()?, SessionOptions::default());
    let is_client = !matches!(identity.credential, Credential::Relay(_));
    let opening_permit = if is_client { Some(relay.handshake_pool.start_opening().await) } else { None };
    let mut session = Session::open(&relay, connection, input, identity, options, address.to_string()).await;
    drop(opening_permit);
    let has_timed_out = has_timed_out
        || tokio::select! {
            biased;
            () = session.wait_for_hello() => false,
            _ = deadline => true,
        };
    if has_timed_out {
        close_session(&relay, session.get_id(), CloseCode::HandshakeTimeout, "no HELLO arrived");
    }
    Ok(Some(session))
}
