//! The gateway's start, accept loop, reload and shutdown.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::field::display;
use trackmesh_auth::AccessPolicy;
use trackmesh_service::{Signal, Signals, log_limited};

use crate::certificate::Certificate;
use crate::config::{GatewayConfig, GatewayError};
use crate::context::{Context, Phase};
use crate::descriptors::{DescriptorBudget, count_max_workers};
use crate::egress::Egress;
use crate::listeners::{bind_listeners, bind_tcp_listener, bind_udp_sockets};
use crate::load_monitor::follow_load;
use crate::memory::{MemoryBudget, follow_memory};
use crate::reload::{follow_certificate, reload_until_stop};
use crate::session_table::SessionTable;
use crate::steering::MAX_WORKERS;
use crate::web::WebServer;
use crate::worker::WorkerHandle;
use crate::{admin, quic};

/// Keeps the accept loop from spinning while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds the delivery of encoders' last frames at a stop without a drain, which delays a restart. It includes the
/// 100 ms in which the workers close their connections.
const LINGER_TIMEOUT: Duration = Duration::from_millis(350);
/// Bounds the wait for relays to answer the gateway's `CLOSE`, which is sent at once.
const DEREGISTRATION_TIMEOUT: Duration = Duration::from_millis(300);

/// A gateway that is listening and connected to its relay.
pub struct Gateway {
    context: Arc<Context>,
    tcp_listener: TcpListener,
    egress: JoinSet<Result<Infallible, trackmesh::Error>>,
    /// The tasks that run until the gateway stops.
    services: JoinSet<()>,
    workers: Vec<WorkerHandle>,
}

impl Gateway {
    pub async fn start(mut config: GatewayConfig) -> Result<Self, GatewayError> {
        config.check_addresses()?;
        let owner = format!("gateway-{}", config.listen).replace([':', '[', ']'], "_");
        let policy = AccessPolicy::load_deny_list(&config.access, Some(&owner))?;
        let policy = watch::Sender::new(policy.load_token_keys(&config.access)?);
        let certificate = Arc::new(Certificate::load(config.certificate.clone())?);
        let worker_count =
            config.worker_count.min(count_max_workers(config.descriptor_limit)).clamp(1, MAX_WORKERS);
        let (address, tcp_listener, udp_sockets) =
            bind_listeners(config.listen, |address| bind_udp_sockets(address, worker_count)).await?;
        let convert_error = |error| GatewayError::QuicListener(address, error);
        let quic_config = quic::build_server_config(&certificate).map_err(convert_error)?;
        let mut admin_listener = None;
        if let Some(address) = config.admin {
            let (address, _) = *admin_listener.insert(bind_tcp_listener(address).await?);
            let bound_address = (!address.ip().is_unspecified()).then(|| address.to_string());
            config.admin_advertise = config.admin_advertise.take().or(bound_address);
        }

        let token = watch::Sender::new(config.client_options.token.clone());
        let memory = MemoryBudget::new(config.cache_bytes);
        let (egress, egress_handle) =
            Egress::connect(&config, memory.viewer_pool.clone(), policy.subscribe(), token.subscribe())
                .await?;
        let (reloads, phase) = Default::default();
        let context = Arc::new(Context {
            descriptors: DescriptorBudget::new(config.descriptor_limit, config.relays.len(), worker_count),
            config,
            token,
            certificate,
            policy,
            reloads,
            phase,
            egress: egress_handle,
            sessions: SessionTable::new(worker_count),
            token_limiter: Default::default(),
            loads: (0..worker_count).map(|_| Default::default()).collect(),
            feeds: (0..worker_count).map(|_| Default::default()).collect(),
            memory,
            viewer_metrics: Arc::default(),
            listen_address: address,
        });
        let (mut services, mut admin) = (JoinSet::new(), None);
        if let Some((address, listener)) = admin_listener {
            services.spawn(admin::serve_api(listener, context.clone()));
            admin = Some(display(address));
        }
        let web_server = Arc::new(WebServer::new(context.clone()));
        let workers = udp_sockets.into_iter().enumerate().map(|(index, socket)| {
            WorkerHandle::spawn_worker(
                context.clone(),
                index,
                socket,
                quic_config.clone(),
                web_server.clone(),
            )
        });
        let workers = workers.collect::<Result<Vec<_>, _>>().map_err(convert_error)?;
        services.spawn(follow_load(
            context.clone(),
            workers.iter().map(|worker| worker.metrics.clone()).collect(),
        ));
        let memory_context = context.clone();
        services.spawn(async move {
            let Context { memory, config, sessions, .. } = &*memory_context;
            follow_memory(memory, config.client_options.timers.retention, || sessions.count_sessions()).await
        });
        services.spawn(follow_certificate(context.certificate.clone()));
        services.spawn(context.clone().monitor_renewals());
        services.spawn(context.clone().retry_refused_renewals());
        let token_expiry = context.get_token_expiry().map(|time| time.as_secs());
        tracing::info!(%address, admin, token_expiry, "gateway is listening");
        let egress = JoinSet::from_iter([egress.serve_tracks()]);
        Ok(Self { context, tcp_listener, egress, services, workers })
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
        let wait_for_exit = async {
            if result == Ok(true) {
                signals.wait_for_stop().await;
            }
            context.phase.send_replace(Phase::Exiting);
            sleep(LINGER_TIMEOUT).await;
        };
        tokio::select! {
            _ = join_all(self.workers.iter_mut().map(|worker| &mut worker.completion)) => {}
            () = wait_for_exit => {}
        }
        self.egress.shutdown().await;
        if context.config.admin_advertise.is_some() {
            drop(timeout(DEREGISTRATION_TIMEOUT, context.egress.wait_for_deregistration()).await);
        }
        tracing::info!("stopped");
        result.map(drop)
    }

    /// Passes each TCP connection to the worker that has the fewest.
    async fn accept_connections(&mut self) -> Result<Infallible, trackmesh::Error> {
        let mut first_index = 0;
        loop {
            let result = tokio::select! {
                Some(result) = self.egress.join_next() => return result.expect("egress does not panic"),
                result = self.tcp_listener.accept() => result,
            };
            match result.and_then(|(stream, peer)| Ok((stream.into_std()?, peer))) {
                Ok((stream, peer)) => match self.context.descriptors.acquire_client_connection() {
                    Ok(permit) => {
                        // A worker counts a connection only once it has run, so equal ones take turns.
                        first_index = (first_index + 1) % self.workers.len();
                        let workers = self.workers.iter().cycle().skip(first_index).take(self.workers.len());
                        let worker = workers.min_by_key(|worker| worker.count_connections());
                        worker.expect("there is a worker").pass_connection((stream, peer, permit));
                    }
                    Err(refusal) => self.context.sessions.record_refusal(&refusal),
                },
                Err(error) => {
                    log_limited!(warn, 1, %error, "cannot accept a TCP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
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
