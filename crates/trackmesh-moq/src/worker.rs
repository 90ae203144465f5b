//! A thread that owns one UDP socket and a share of the TCP connections, from the handshake to the session's end.
//!
//! A new connection waits in a queue, before any cryptography, until the worker has CPU for its handshake.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, RuntimeMetrics};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::Instrument;
use tracing::field::Empty;
use trackmesh_service::log_limited;
use web_transport_moq::noq;

use crate::context::{Context, Phase};
use crate::quic;
use crate::refusal::Refusal;
use crate::web::WebServer;

/// Connections beyond `max_sessions` that may wait or be in their handshake. A further one is closed at once.
const MAX_PENDING_CONNECTIONS: usize = 16_384;
/// How long a connection waits for its handshake. Stock clients give up after 10 s.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(6);
/// Bounds the TLS, HTTP and MoQ handshakes and the wait for admission together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time in which closes reach the clients, before the UDP port is released.
const CLOSE_DURATION: Duration = Duration::from_millis(100);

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
    /// The oldest first.
    queue: VecDeque<QueuedConnection>,
    connections: JoinSet<()>,
}

struct QueuedConnection {
    socket: Socket,
    peer: SocketAddr,
    deadline: Instant,
    counter: Arc<()>,
}

/// Dropping it refuses the connection.
enum Socket {
    Quic(Box<noq::Incoming>),
    Tcp(std::net::TcpStream, OwnedSemaphorePermit),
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
        let (queue, connections) = Default::default();
        let worker = Worker {
            context,
            index,
            web_server,
            connection_counter: connection_counter.clone(),
            queue,
            connections,
        };
        let run_thread = move || {
            let result = Builder::new_current_thread().enable_all().build().and_then(|runtime| {
                let endpoint = runtime
                    .block_on(async { quic::create_endpoint(socket, quic_config, index, worker_count) })?;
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
        let context = self.context.clone();
        let (load, mut phase) = (&context.loads[self.index], context.phase.subscribe());
        loop {
            let deadline = self.queue.front().map(|connection| connection.deadline);
            tokio::select! {
                _ = phase.wait_for(Phase::has_stopped).map(drop) => break,
                Some(_) = self.connections.join_next() => {}
                Some(incoming) = endpoint.accept() => self.push_connection(incoming.remote_address(), Socket::Quic(incoming.into())),
                Some((stream, peer, permit)) = tcp_receiver.recv() => self.push_connection(peer, Socket::Tcp(stream, permit)),
                () = load.admit_handshake(), if deadline.is_some() => {
                    let connection = self.queue.pop_front().expect("`deadline` is that of a connection");
                    self.spawn_connection(connection);
                    // The viewers that are playing run between any two handshakes.
                    yield_now().await;
                }
                () = async { sleep_until(deadline.unwrap_or_else(Instant::now)).await }, if deadline.is_some() => {
                    self.queue.pop_front();
                    context.sessions.record_refusal(&Refusal::Overloaded);
                }
            }
        }
        drop((self.queue, tcp_receiver));
        sleep(CLOSE_DURATION).await;
        endpoint.close(0_u32.into(), b"draining");
        drop(endpoint);
        self.connections.join_all().await;
    }

    fn push_connection(&mut self, peer: SocketAddr, socket: Socket) {
        let Context { config, sessions, loads, .. } = &*self.context;
        let max_sessions = config.max_sessions;
        if self.connections.len() + self.queue.len()
            >= max_sessions.saturating_add(MAX_PENDING_CONNECTIONS / loads.len())
        {
            return sessions.record_refusal(&Refusal::TooManySessions { max_sessions });
        }
        let (deadline, counter) = (Instant::now() + QUEUE_TIMEOUT, self.connection_counter.clone());
        let connection = QueuedConnection { socket, peer, deadline, counter };
        // Only a handshake shows that a client is an encoder, so one that returns is recognized by its address.
        if sessions.take_encoder_pass(peer.ip()) {
            self.spawn_connection(connection)
        } else {
            self.queue.push_back(connection)
        }
    }

    fn spawn_connection(&mut self, QueuedConnection { socket, peer, counter, .. }: QueuedConnection) {
        let span = tracing::warn_span!("client", %peer, token_id = Empty, subject = Empty);
        let (context, index, web_server) = (self.context.clone(), self.index, self.web_server.clone());
        let task = async move {
            let (_counter, mut _tcp_permit) = (counter, None);
            let handshake = async {
                match socket {
                    Socket::Quic(incoming) => {
                        quic::accept_connection(context.clone(), index, *incoming).await
                    }
                    Socket::Tcp(stream, permit) => {
                        _tcp_permit = Some(permit);
                        web_server.accept_connection(index, TcpStream::from_std(stream)?).await
                    }
                }
            };
            let mut phase = context.phase.subscribe();
            // The box frees the handshake's state when it ends.
            let result = tokio::select! {
                result = Box::pin(context.loads[index].measure_handshake(timeout(HANDSHAKE_TIMEOUT, handshake))) => result,
                _ = phase.wait_for(Phase::has_stopped) => return,
            };
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok(Some(session)) => session.run_session().await,
                Ok(None) => {}
                Err(error) => log_limited!(debug, 100, error = error.to_string(), "handshake failed"),
            }
        };
        self.connections.spawn(task.instrument(span));
    }
}
