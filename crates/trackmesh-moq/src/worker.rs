//! A thread that owns one UDP socket and a share of the TCP connections, from the handshake to the session's end.
//!
//! A new connection waits in a queue, before any cryptography, until the worker has CPU for its handshake.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, RuntimeMetrics};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::Instrument;
use tracing::field::Empty;
use trackmesh_service::log_limited;
use web_transport_moq::noq;

use crate::context::{Context, Phase};
use crate::quic;
use crate::refusal::Refusal;
use crate::session::{ClientSession, HandshakeError};
use crate::web::WebServer;

/// Connections beyond `max_sessions` that may wait or be in their handshake. A further one is closed at once.
const MAX_PENDING_CONNECTIONS: usize = 16_384;
/// How long a connection waits for its handshake. Chromium gives up after 5 s.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the TLS, HTTP and MoQ handshakes and the wait for admission together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time in which closes reach the clients, before the UDP port is released.
const CLOSE_DURATION: Duration = Duration::from_millis(100);

type HandshakeResult = Result<Option<ClientSession>, HandshakeError>;

/// An accepted TCP connection, with the permit for its descriptor.
pub(crate) type TcpConnection = (std::net::TcpStream, SocketAddr, OwnedSemaphorePermit);

/// Dropping it ends the thread and its sessions.
pub(crate) struct WorkerHandle {
    pub metrics: RuntimeMetrics,
    tcp_sender: mpsc::UnboundedSender<TcpConnection>,
    /// Each of the worker's connections has a clone.
    connection_counter: Arc<()>,
    /// Closed once the gateway has stopped, and the worker's sessions have ended.
    pub completion: oneshot::Receiver<()>,
    _exit_sender: oneshot::Sender<()>,
}

struct Worker {
    context: Arc<Context>,
    index: usize,
    web_server: Arc<WebServer>,
    connection_counter: Arc<()>,
    connections: JoinSet<()>,
}

impl WorkerHandle {
    /// Starts worker `index`. `socket` is at that index of its `SO_REUSEPORT` group.
    pub(crate) fn spawn_worker(
        context: Arc<Context>,
        index: usize,
        socket: UdpSocket,
        quic_config: noq::ServerConfig,
        web_server: Arc<WebServer>,
    ) -> io::Result<Self> {
        let (tcp_sender, tcp_receiver) = mpsc::unbounded_channel();
        let ((completion_sender, completion), (_exit_sender, exit_signal)) =
            (oneshot::channel(), oneshot::channel());
        let (start_sender, start_receiver) = std::sync::mpsc::channel();
        let (worker_count, connection_counter) = (context.loads.len(), Arc::new(()));
        let (connections, join_meter) = (JoinSet::new(), context.loads[index].join_meter.clone());
        let worker = Worker {
            context,
            index,
            web_server,
            connection_counter: connection_counter.clone(),
            connections,
        };
        let run_thread = move || {
            let result = Builder::new_current_thread().enable_all().build().and_then(|runtime| {
                let endpoint = runtime.block_on(async {
                    quic::create_endpoint(socket, quic_config, index, worker_count, join_meter)
                })?;
                Ok((runtime, endpoint))
            });
            // Sending fails only if the gateway has failed to start.
            let (runtime, endpoint) = match result {
                Ok(started) => started,
                Err(error) => return drop(start_sender.send(Err(error))),
            };
            drop(start_sender.send(Ok(runtime.metrics())));
            runtime.spawn(worker.serve_clients(endpoint, tcp_receiver).map(|()| drop(completion_sender)));
            let _ = runtime.block_on(exit_signal);
        };
        std::thread::Builder::new().name(format!("worker-{index}")).spawn(run_thread)?;
        let metrics = start_receiver.recv().map_err(io::Error::other)??;
        Ok(Self { metrics, tcp_sender, connection_counter, completion, _exit_sender })
    }

    pub(crate) fn count_connections(&self) -> usize {
        Arc::strong_count(&self.connection_counter)
    }

    pub(crate) fn pass_connection(&self, connection: TcpConnection) {
        // Sending fails only at shutdown.
        let _ = self.tcp_sender.send(connection);
    }
}

impl Worker {
    async fn serve_clients(
        mut self,
        endpoint: noq::Endpoint,
        mut tcp_receiver: mpsc::UnboundedReceiver<TcpConnection>,
    ) {
        let mut phase = self.context.phase.subscribe();
        loop {
            tokio::select! {
                _ = phase.wait_for(Phase::has_stopped).map(drop) => break,
                Some(_) = self.connections.join_next() => {}
                Some(incoming) = endpoint.accept() => {
                    let (context, index, peer) = (self.context.clone(), self.index, incoming.remote_address());
                    self.spawn_connection(peer, None, async move {
                        // Dropping `incoming` refuses it.
                        run_handshake(&context, index, peer, || quic::accept_connection(context.clone(), index, incoming)).await
                    });
                }
                Some((stream, peer, permit)) = tcp_receiver.recv() => {
                    let (context, index, web_server) = (self.context.clone(), self.index, self.web_server.clone());
                    self.spawn_connection(peer, Some(permit), async move {
                        let stream = TcpStream::from_std(stream)?;
                        // The handshakes of clients that are late with their first message would all run at once.
                        timeout(HANDSHAKE_TIMEOUT, stream.readable()).await??;
                        run_handshake(&context, index, peer, || web_server.accept_connection(index, stream)).await
                    });
                }
            }
        }
        drop(tcp_receiver);
        sleep(CLOSE_DURATION).await;
        endpoint.close(0_u32.into(), b"draining");
        drop(endpoint);
        self.connections.join_all().await;
    }

    fn spawn_connection(
        &mut self,
        peer: SocketAddr,
        tcp_permit: Option<OwnedSemaphorePermit>,
        handshake: impl Future<Output = HandshakeResult> + Send + 'static,
    ) {
        let span = tracing::warn_span!("client", %peer, token_id = Empty, subject = Empty);
        let Context { config, sessions, loads, phase, .. } = &*self.context;
        let max_sessions = config.max_sessions;
        if self.connections.len() >= max_sessions.saturating_add(MAX_PENDING_CONNECTIONS / loads.len()) {
            return span.in_scope(|| sessions.record_refusal(&Refusal::TooManySessions { max_sessions }));
        }
        // The boxes free the state of the handshake when it ends, and allocate that of the session only then.
        let (handshake, mut phase) = (Box::pin(handshake), phase.subscribe());
        let guards = (self.connection_counter.clone(), tcp_permit);
        let task = async move {
            let _guards = guards;
            let session = tokio::select! {
                result = handshake => result.map(|session| session.map(|session| Box::pin(session.run_session()))),
                _ = phase.wait_for(Phase::has_stopped) => return,
            };
            match session {
                Ok(Some(session)) => session.await,
                Ok(None) => {}
                Err(error) => log_limited!(debug, 100, error = error.to_string(), "handshake failed"),
            }
        };
        self.connections.spawn(task.instrument(span));
    }
}

/// Calls `start_handshake` once worker `index` has CPU for it. Returns `None` if the client is refused.
async fn run_handshake<F: Future<Output = HandshakeResult>>(
    context: &Context,
    index: usize,
    peer: SocketAddr,
    start_handshake: impl FnOnce() -> F,
) -> HandshakeResult {
    let load = &context.loads[index];
    // Only a handshake shows that a client is an encoder, so one that returns is recognized by its address.
    if !context.sessions.take_encoder_pass(peer.ip())
        && timeout(QUEUE_TIMEOUT, load.admit_handshake()).await.is_err()
    {
        context.sessions.record_refusal(&Refusal::Overloaded);
        return Ok(None);
    }
    load.join_meter.clone().measure_polls(usize::MAX, timeout(HANDSHAKE_TIMEOUT, start_handshake())).await?
}
