//! The gateway's start, accept loop, reload and shutdown.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::Instrument;
use tracing::field::{Empty, display};
use trackmesh_auth::AccessPolicy;
use trackmesh_service::{Signal, Signals, log_limited};
use web_transport_moq::noq;

use crate::certificate::Certificate;
use crate::config::{GatewayConfig, GatewayError};
use crate::context::{Context, Phase};
use crate::descriptors::DescriptorBudget;
use crate::egress::Egress;
use crate::listeners::{bind_listeners, bind_tcp_listener, bind_udp_socket};
use crate::memory::{MemoryBudget, follow_memory};
use crate::refusal::Refusal;
use crate::reload::{follow_certificate, reload_until_stop};
use crate::session::{ClientSession, HandshakeError};
use crate::web::WebServer;
use crate::{admin, load, quic};

/// Connections beyond `max_sessions` that may be in their handshake. A further one is closed at once.
const MAX_PENDING_CONNECTIONS: usize = 4096;
/// Bounds the TLS, HTTP and MoQ handshakes and the wait for admission together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Keeps the accept loop from spinning while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The time in which closes reach the clients, before the UDP port is released.
const CLOSE_DURATION: Duration = Duration::from_millis(100);
/// Bounds the delivery of encoders' last frames at a stop without a drain, which delays a restart.
const LINGER_TIMEOUT: Duration = Duration::from_millis(250);

/// A gateway that is listening and connected to its relay.
pub struct Gateway {
    context: Arc<Context>,
    endpoint: noq::Endpoint,
    tcp_listener: TcpListener,
    egress: JoinSet<Result<Infallible, trackmesh::Error>>,
    /// The tasks that run until the gateway stops.
    services: JoinSet<()>,
    connections: JoinSet<()>,
}

impl Gateway {
    pub async fn start(config: GatewayConfig) -> Result<Self, GatewayError> {
        config.check_addresses()?;
        let policy = watch::Sender::new(AccessPolicy::load(&config.access)?);
        let certificate = Arc::new(Certificate::load(config.certificate.clone())?);
        let (address, tcp_listener, udp_socket) = bind_listeners(config.listen, bind_udp_socket).await?;
        let endpoint = quic::create_endpoint(udp_socket, &certificate)
            .map_err(|error| GatewayError::QuicListener(address, error))?;

        let token = watch::Sender::new(config.client_options.token.clone());
        let memory = MemoryBudget::new(config.cache_bytes);
        let (egress, egress_handle) =
            Egress::connect(&config, memory.viewer_pool.clone(), policy.subscribe(), token.subscribe())
                .await?;
        let (reloads, phase, sessions, load) = Default::default();
        let context = Arc::new(Context {
            descriptors: DescriptorBudget::new(config.descriptor_limit, config.relays.len()),
            config,
            token,
            certificate,
            policy,
            reloads,
            phase,
            egress: egress_handle,
            sessions,
            load,
            memory,
        });
        let (mut services, mut admin) = (JoinSet::new(), None);
        if let Some(address) = context.config.admin {
            let (address, listener) = bind_tcp_listener(address).await?;
            services.spawn(admin::serve_api(listener, context.clone()));
            admin = Some(display(address));
        }
        services.spawn(load::follow_load(context.clone()));
        services.spawn(follow_memory(context.clone()));
        services.spawn(follow_certificate(context.certificate.clone()));
        services.spawn(context.clone().monitor_renewals());
        services.spawn(context.clone().retry_refused_renewals());
        let token_expiry = context.get_token_expiry().map(|time| time.as_secs());
        tracing::info!(%address, admin, token_expiry, "gateway is listening");
        let egress = JoinSet::from_iter([egress.serve_tracks()]);
        Ok(Self { context, endpoint, tcp_listener, egress, services, connections: JoinSet::new() })
    }

    /// Returns a function that replaces the gateway's own token.
    pub fn get_token_renewer(&self) -> impl Fn(&str) -> Result<(), trackmesh::Error> + use<> {
        let context = self.context.clone();
        move |token| context.renew_token(token)
    }

    /// Serves clients until SIGTERM or SIGINT, or until the relay refuses the gateway's own token or
    /// prefixes. After SIGTERM, clients have `drain_timeout` to move to another gateway. A drain then lasts until
    /// no relay's crash can lose a frame of its encoders.
    pub async fn serve_clients(
        mut self,
        mut signals: Signals,
        drain_timeout: Duration,
    ) -> Result<(), trackmesh::Error> {
        let context = self.context.clone();
        let result = tokio::select! {
            Err(error) = self.accept_connections() => Err(error),
            is_drained = follow_signals(&context, &mut signals, drain_timeout) => Ok(is_drained),
        };
        context.phase.send_replace(Phase::Stopping);
        drop((self.tcp_listener, self.services));
        sleep(CLOSE_DURATION).await;
        self.endpoint.close(0_u32.into(), b"draining");
        drop(self.endpoint);
        let wait_for_exit = async {
            if result == Ok(true) {
                signals.wait_for_stop().await;
            }
            context.phase.send_replace(Phase::Exiting);
            sleep(LINGER_TIMEOUT).await;
        };
        tokio::select! {
            _ = self.connections.join_all() => {}
            () = wait_for_exit => {}
        }
        tracing::info!("stopped");
        result.map(drop)
    }

    async fn accept_connections(&mut self) -> Result<Infallible, trackmesh::Error> {
        let web_server = Arc::new(WebServer::new(self.context.clone()));
        loop {
            tokio::select! {
                Some(result) = self.egress.join_next() => return result.expect("egress does not panic"),
                Some(_) = self.connections.join_next() => {}
                Some(incoming) = self.endpoint.accept() => {
                    let peer = incoming.remote_address();
                    self.spawn_connection(peer, None, quic::accept_connection(self.context.clone(), incoming));
                }
                result = self.tcp_listener.accept() => match result {
                    Ok((stream, peer)) => match self.context.descriptors.acquire_client_connection() {
                        Ok(permit) => self.spawn_connection(peer, Some(permit), web_server.clone().accept_connection(stream)),
                        Err(refusal) => self.context.sessions.record_refusal(&refusal),
                    },
                    Err(error) => {
                        log_limited!(warn, 1, %error, "cannot accept a TCP connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }

    fn spawn_connection(
        &mut self,
        peer: SocketAddr,
        tcp_permit: Option<OwnedSemaphorePermit>,
        handshake: impl Future<Output = Result<Option<ClientSession>, HandshakeError>> + Send + 'static,
    ) {
        let span = tracing::warn_span!("client", %peer, token_id = Empty, subject = Empty);
        let max_sessions = self.context.config.max_sessions;
        if self.connections.len() >= max_sessions.saturating_add(MAX_PENDING_CONNECTIONS) {
            return span.in_scope(|| {
                self.context.sessions.record_refusal(&Refusal::TooManySessions { max_sessions })
            });
        }
        // The box frees the handshake's state when it ends.
        let handshake = Box::pin(timeout(HANDSHAKE_TIMEOUT, handshake));
        let mut phase = self.context.phase.subscribe();
        let task = async move {
            let _tcp_permit = tcp_permit;
            let result = tokio::select! {
                result = handshake => result,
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

/// Returns when the gateway is to close its sessions: true after a drain, and false if it is to exit at once.
async fn follow_signals(context: &Context, signals: &mut Signals, drain_timeout: Duration) -> bool {
    if reload_until_stop(context, signals).await == Signal::Stop || drain_timeout.is_zero() {
        return false;
    }
    context.phase.send_replace(Phase::Draining(drain_timeout));
    tracing::info!(?drain_timeout, "draining");
    let wait_until_drained = async {
        while context.sessions.count_sessions() > 0 {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        _ = timeout(drain_timeout, wait_until_drained) => true,
        // A draining gateway still serves clients, so it still applies revocations.
        _ = reload_until_stop(context, signals) => false,
    }
}
