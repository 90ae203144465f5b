//! An HTTP server with bounded connections that pages of other sites cannot use. The admin API and
//! the demo's page share it.

mod guard;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::from_fn_with_state;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

pub use guard::is_loopback_authority;

/// Bounds descriptors and buffered responses. A new connection beyond it evicts the oldest, so
/// stalled connections cannot block a readiness probe.
pub const MAX_CONNECTIONS: usize = 64;
/// Bounds a request head. The largest token takes 22 KiB in a Basic header.
const MAX_HEAD_BYTES: usize = 64 * 1024;
/// Bounds the TLS handshake, and the wait for each request head.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection takes requests for this long, then has as long again to finish its last response.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(60);
/// The pause after a failed `accept`, which usually means that descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// How a listener's connections are protected.
pub enum Transport {
    /// Plain HTTP. `Host` must name a loopback address, which defeats DNS rebinding.
    Loopback,
    /// HTTPS with the configuration that the function returns. `None` drops the connection.
    Tls(Box<dyn Fn() -> Option<Arc<rustls::ServerConfig>> + Send + Sync>),
}

/// Serves `router` on `listener` until the future is dropped, which closes every connection.
pub async fn serve_router(listener: TcpListener, router: Router, transport: Transport) {
    let is_loopback = matches!(transport, Transport::Loopback);
    let router = router.layer(from_fn_with_state(is_loopback, guard::guard_request));
    let mut tasks = JoinSet::new();
    let mut connections: VecDeque<AbortHandle> = VecDeque::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        // The option affects only latency.
        let _ = stream.set_nodelay(true);
        while tasks.try_join_next().is_some() {}
        connections.retain(|connection| !connection.is_finished());
        let excess_count = (connections.len() + 1).saturating_sub(MAX_CONNECTIONS);
        connections.drain(..excess_count).for_each(|oldest| oldest.abort());

        let router = router.clone();
        connections.extend(match &transport {
            Transport::Loopback => Some(tasks.spawn(serve_connection(stream, router))),
            Transport::Tls(get_config) => get_config().map(|config| {
                tasks.spawn(async move {
                    if let Ok(Ok(stream)) =
                        timeout(READ_TIMEOUT, TlsAcceptor::from(config).accept(stream)).await
                    {
                        serve_connection(stream, router).await;
                    }
                })
            }),
        });
        // Lets the new connection read its request before a backlog of later ones can evict it.
        tokio::task::yield_now().await;
    }
}

async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(READ_TIMEOUT)
            .max_buf_size(MAX_HEAD_BYTES)
            .half_close(true)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
    );
    if timeout(CONNECTION_LIFETIME, &mut connection).await.is_err() {
        connection.as_mut().graceful_shutdown();
        // An error concerns only this client, and the connection closes in any case.
        let _ = timeout(CONNECTION_LIFETIME, connection).await;
    }
}
