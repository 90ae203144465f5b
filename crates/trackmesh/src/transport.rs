//! Dialling, socket options and the monotonic clock, shared by clients and relays.

use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustls::pki_types::ServerName;
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use trackmesh_proto::Timestamp;

pub use crate::congestion::BbrSupervisor;
pub use crate::tls::{build_client_config, create_crypto_provider, normalize_pem, parse_ca_roots};
use crate::{RELAY_SERVER_NAME, TlsConfig};

/// Bounds name resolution, the TCP handshake and the TLS handshake together.
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one address of a name is tried before the next is tried beside it (RFC 8305).
const ADDRESS_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// Bounds the kernel's unsent backlog, which delays a marker: 131 ms at 1 Mbit/s.
#[cfg(any(target_os = "android", target_os = "linux"))]
const MAX_UNSENT_BYTES: u32 = 16 * 1024;

static CLOCK_ZERO: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns the time on the process's monotonic clock.
pub fn read_clock() -> Timestamp {
    Timestamp::ZERO + CLOCK_ZERO.elapsed()
}

/// Returns the instant at which [`read_clock`] reaches `timestamp`.
pub fn to_instant(timestamp: Timestamp) -> Instant {
    *CLOCK_ZERO + timestamp.duration_since(Timestamp::ZERO)
}

/// Returns a socket that can bind or dial `address`.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A kernel that refuses an option only grows the window later.
    #[cfg(target_os = "linux")]
    let _ = enlarge_receive_window(&socket);
    Ok(socket)
}

/// Raises the initial receive window from 64 KiB to 1 MiB, so that a join needs no round trips to
/// grow it. Linux enlarges the buffer to fit `SO_RCVLOWAT`, and never shrinks it again. `SO_RCVBUF`
/// would disable autotuning, and is capped at `net.core.rmem_max`.
#[cfg(target_os = "linux")]
fn enlarge_receive_window(socket: &TcpSocket) -> nix::Result<()> {
    use nix::sys::socket::setsockopt;
    use nix::{libc, setsockopt_impl, sockopt_impl};

    sockopt_impl!(ReceiveLowWatermark, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);
    sockopt_impl!(WindowClamp, SetOnly, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, usize);
    setsockopt(socket, ReceiveLowWatermark, &(1 << 20))?;
    setsockopt(socket, ReceiveLowWatermark, &1)?;
    // Older kernels also set the window clamp, which would limit the window to 2 MiB for good.
    setsockopt(socket, WindowClamp, &0)
}

/// Sets `TCP_NODELAY` and, on Linux, `TCP_NOTSENT_LOWAT`. `socket` is a reference to any TCP stream.
pub fn configure_socket<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<()> {
    let socket = socket.into();
    #[cfg(any(target_os = "android", target_os = "linux"))]
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_nodelay(true)
}

/// Text that is not `HOST:PORT`.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("address {0:?} is not HOST:PORT, such as `relay.example.net:4443` or `[::1]:4443`")]
pub struct AddressError(String);

/// Checks the syntax of `address` without resolving it.
///
/// ```
/// use trackmesh::transport::validate_address;
///
/// assert!(validate_address("relay.example.net:4443").is_ok());
/// assert!(validate_address("[::1]:4443").is_ok());
/// assert!(validate_address("relay.example.net").is_err());
/// assert!(validate_address("tcp://relay.example.net:4443").is_err());
/// ```
pub fn validate_address(address: &str) -> Result<(), AddressError> {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    let is_valid = address.parse::<SocketAddr>().is_ok()
        || address.split_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.bytes().all(is_host_byte) && port.parse::<u16>().is_ok()
        });
    if is_valid { Ok(()) } else { Err(AddressError(address.into())) }
}

/// Resolves `address` and connects without TLS to the first of its loopback addresses that answers.
pub async fn dial_plaintext(address: &str) -> io::Result<TcpStream> {
    apply_dial_timeout(async {
        let is_loopback = |target: &SocketAddr| target.ip().to_canonical().is_loopback();
        let targets: Vec<_> = lookup_host(address).await?.filter(is_loopback).collect();
        if targets.is_empty() {
            return Err(io::Error::other("a non-loopback address requires TLS, and no CA is configured"));
        }
        connect_first(targets, connect_tcp).await
    })
    .await
}

/// Resolves `address` and connects to the first of its addresses that completes a TLS handshake.
pub async fn dial_tls(address: &str, tls: &TlsConfig) -> io::Result<TlsStream<TcpStream>> {
    apply_dial_timeout(async {
        let targets = lookup_host(address).await?.collect();
        connect_first(targets, |target| connect_tls(target, tls.clone())).await
    })
    .await
}

async fn apply_dial_timeout<S>(dial: impl Future<Output = io::Result<S>>) -> io::Result<S> {
    timeout(DIAL_TIMEOUT, dial)
        .await
        .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {DIAL_TIMEOUT:?}")))?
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
    TlsConnector::from(tls.0).connect(server_name, stream).await.map_err(|error| {
        let hint = match (error.get_ref().and_then(|cause| cause.downcast_ref()), error.kind()) {
            (Some(rustls::Error::InvalidCertificate(_)), _) => "; check the CA and the relay's certificate",
            (Some(rustls::Error::InvalidMessage(_)), _) => "; the peer does not use TLS",
            (_, io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset) => {
                "; the peer may not use TLS"
            }
            _ => "",
        };
        io::Error::new(error.kind(), format!("TLS handshake failed: {error}{hint}"))
    })
}

async fn connect_first<S, F>(targets: Vec<SocketAddr>, connect: impl Fn(SocketAddr) -> F) -> io::Result<S>
where
    S: Send + 'static,
    F: Future<Output = io::Result<S>> + Send + 'static,
{
    let mut errors = Vec::new();
    if let Some((_, stream)) = race_attempts(targets, ADDRESS_ATTEMPT_DELAY, connect, &mut errors).await {
        return Ok(stream);
    }
    if errors.len() == 1 {
        return Err(errors.remove(0).1);
    }
    let messages: Vec<_> = errors.iter().map(|(target, error)| format!("{target}: {error}")).collect();
    let kind = if has_closed_port(&errors) { io::ErrorKind::ConnectionRefused } else { io::ErrorKind::Other };
    Err(io::Error::new(kind, messages.join(", ")))
}

/// Returns whether any attempt of [`race_attempts`] reached a host with no listener.
pub(crate) fn has_closed_port<T>(errors: &[(T, io::Error)]) -> bool {
    errors.iter().any(|(_, error)| error.kind() == io::ErrorKind::ConnectionRefused)
}

/// Starts `connect` for each target in order, when an attempt fails or `attempt_delay` has passed.
/// Returns the first success and cancels the other attempts. Appends each failure to `errors`.
pub(crate) async fn race_attempts<T, S, F>(
    targets: Vec<T>,
    attempt_delay: Duration,
    connect: impl Fn(T) -> F,
    errors: &mut Vec<(T, io::Error)>,
) -> Option<(T, S)>
where
    T: Copy + Send + 'static,
    S: Send + 'static,
    F: Future<Output = io::Result<S>> + Send + 'static,
{
    let mut targets = targets.into_iter();
    let mut attempts = JoinSet::new();
    loop {
        if let Some(target) = targets.next() {
            let attempt = connect(target);
            attempts.spawn(async move { (target, attempt.await) });
        }
        let outcome = tokio::select! {
            biased;
            outcome = attempts.join_next() => outcome?,
            () = sleep(attempt_delay), if targets.len() > 0 => continue,
        };
        // Joining fails only while the runtime shuts down.
        match outcome.ok()? {
            (target, Ok(stream)) => return Some((target, stream)),
            (target, Err(error)) => errors.push((target, error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A refusing address costs no time, and a silent one costs one attempt delay.
    #[tokio::test(start_paused = true)]
    async fn reaches_an_address_listed_after_a_refusing_and_a_silent_one() {
        let connect = async |target| match target {
            "refusing" => Err(io::ErrorKind::ConnectionRefused.into()),
            "silent" => std::future::pending().await,
            _ => Ok(()),
        };
        let (start, mut errors) = (tokio::time::Instant::now(), Vec::new());
        let targets = vec!["refusing", "silent", "live", "unused"];

        let outcome = race_attempts(targets, ADDRESS_ATTEMPT_DELAY, connect, &mut errors).await;

        assert_eq!(outcome, Some(("live", ())));
        assert!(matches!(errors[..], [("refusing", _)]));
        assert_eq!(start.elapsed(), ADDRESS_ATTEMPT_DELAY);
    }
}
