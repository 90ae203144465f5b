//! Start-up, reload on SIGHUP, and shutdown on SIGTERM or SIGINT.

use std::time::Duration;

use anyhow::Context;
use tokio::time::{sleep, timeout};
use trackmesh_proto::{CloseCode, CloseReason, RelayCore};
use trackmesh_service::{Signal, Signals, monitor_cache, raise_descriptor_limit, report_reload};
use trackmesh_transport::warn_if_bbr_unavailable;

use crate::Config;
use crate::acceptor::{accept_connections, bind_listener};
use crate::diagnostics::{log_source_switches, report_link_lags};
use crate::dialler::Diallers;
use crate::relay::Relay;
use crate::session::LINGER_TIMEOUT;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Runs a relay until SIGTERM or SIGINT. The caller then exits the process, which ends the I/O threads.
pub fn run_relay(config: Config) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(serve_until_signal(config));
    // Dropping the runtime would wait for name resolutions.
    runtime.shutdown_background();
    result
}

async fn serve_until_signal(config: Config) -> anyhow::Result<()> {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    crate::allocator::configure_allocator();
    crate::block_reserve::enable_block_reserve();
    let mut signals = Signals::register()?;
    let descriptor_limit = raise_descriptor_limit()?;
    let bind = |name, address| {
        bind_listener(address).with_context(|| format!("cannot bind `{name}` address {address}"))
    };
    let (listener, admin_listener) = (bind("listen", config.listen)?, bind("admin", config.admin)?);
    let (listen, admin) = (listener.local_addr()?, admin_listener.local_addr()?);
    tracing::info!(
        id = %config.protocol.id,
        %listen,
        %admin,
        tls = config.tls.is_some(),
        descriptor_limit,
        congestion_control = config.get_congestion_control(),
        cache_bytes = config.protocol.limits.cache_bytes,
        "listening"
    );
    if config.congestion_control.is_none() {
        warn_if_bbr_unavailable();
    }
    if config.tls.is_some() && config.access.token_verifier.is_none() {
        tracing::info!("no token key is configured, so only relays can connect");
    }

    let relay = Relay::start(config, listen, admin)?;
    tokio::spawn(trackmesh_admin::serve(admin_listener, relay.clone()));
    let driver = relay.driver.clone();
    tokio::spawn(monitor_cache("limits.cache_bytes", move || {
        driver.read_core(RelayCore::find_cache_shortfall)
    }));
    tokio::spawn(log_source_switches(relay.driver.clone()));
    tokio::spawn(report_link_lags(relay.driver.clone()));
    let acceptor = tokio::spawn(accept_connections(relay.clone(), listener, descriptor_limit));
    let mut diallers = Diallers::default();
    let signal = loop {
        diallers.update_peers(&relay);
        match receive_signal(&relay, &mut signals).await {
            Signal::Reload => reload_config(&relay),
            signal => break signal,
        }
    };

    if signal == Signal::Drain {
        // A draining relay still serves clients, so it still applies revocations.
        let reload_until_stop = async {
            while receive_signal(&relay, &mut signals).await == Signal::Reload {
                reload_config(&relay);
            }
        };
        tokio::select! {
            () = drain_traffic(&relay) => {}
            () = reload_until_stop => {}
        }
    }
    acceptor.abort();
    drop(diallers);
    let _ = timeout(LINGER_TIMEOUT, close_sessions(&relay)).await;
    tracing::info!("stopped");
    Ok(())
}

/// Returns once no connection is open. A handshake in progress may still open a session, whose peer would take an exit
/// without `CLOSE` for a crash.
async fn close_sessions(relay: &Relay) {
    loop {
        relay.driver.close_all_sessions(&CloseReason::new(CloseCode::Draining, "the relay is shutting down"));
        if timeout(DRAIN_POLL_INTERVAL, relay.open_connections.closed()).await.is_ok() {
            return;
        }
    }
}

/// Applies each polled deny list until a signal arrives. Cancel safe.
async fn receive_signal(relay: &Relay, signals: &mut Signals) -> Signal {
    loop {
        let config = relay.get_config();
        tokio::select! {
            signal = signals.receive_signal() => return signal,
            config = config.wait_for_deny_list() => relay.set_config(config),
        }
    }
}

fn reload_config(relay: &Relay) {
    let (config, errors) = relay.get_config().reload();
    let (peer_count, deny_list_entries) = (config.peers.len(), config.access.deny_list.count_entries());
    relay.set_config(config);
    if report_reload(errors) {
        tracing::info!(peer_count, deny_list_entries, "configuration reloaded");
    }
}

async fn drain_traffic(relay: &Relay) {
    let drain_timeout = relay.get_config().drain_timeout;
    relay.driver.update_core(|core, now| core.start_drain(now, drain_timeout));
    tracing::info!(?drain_timeout, "draining");
    let wait_until_drained = async {
        while !relay.driver.read_core(|core, _| core.is_drained()) {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
    };
    if timeout(drain_timeout, wait_until_drained).await.is_err() {
        tracing::warn!(?drain_timeout, "traffic remains at the drain deadline; closing every session");
    }
}
