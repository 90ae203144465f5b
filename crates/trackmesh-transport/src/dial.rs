//! Opens a TCP or TLS stream to one name.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rustls::pki_types::ServerName;
use socket2::SockRef;
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::{RELAY_SERVER_NAME, TlsConfig, configure_socket, create_socket};

/// Bounds name resolution, the TCP handshake and the TLS handshake together.
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one address of a name is tried before the next is tried beside it (RFC 8305).
const ADDRESS_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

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
pub fn has_closed_port<T>(errors: &[(T, io::Error)]) -> bool {
    errors.iter().any(|(_, error)| error.kind() == io::ErrorKind::ConnectionRefused)
}

/// Starts `connect` for each target in order, when an attempt fails or `attempt_delay` has passed.
/// Returns the first success and cancels the other attempts. Appends each failure to `errors`.
pub async fn race_attempts<T, S, F>(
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
