//! The admin API, with the server and the token check of a relay's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use tokio::net::TcpListener;
use trackmesh_admin::gateway::{GatewayStatus, ViewerSession};
use trackmesh_admin::metrics::encode_response;
use trackmesh_admin::{Credentials, serve_routes};
use trackmesh_auth::TokenVerifier;

use crate::context::{Context, Phase};
use crate::load::Load;
use crate::refusal::Refusal;
use crate::session_table::SessionStatus;

pub(crate) async fn serve_api(listener: TcpListener, context: Arc<Context>) {
    let protected = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/v1/sessions", get(list_sessions))
        .route("/v1/gateway", get(get_gateway))
        .route("/v1/viewers", get(list_viewers))
        .route("/v1/load", get(get_load));
    let public = Router::new().route("/readyz", get(get_readiness));
    serve_routes(
        listener,
        protected.with_state(context.clone()),
        public.with_state(context.clone()),
        context,
    )
    .await;
}

impl Credentials for Context {
    fn get_server_config(&self) -> Option<Arc<rustls::ServerConfig>> {
        Some(self.certificate.build_server_config([]))
    }

    fn get_token_verifier(&self) -> Option<Arc<TokenVerifier>> {
        self.policy.borrow().token_verifier.clone()
    }
}

/// Fails with the reason for which the gateway is not ready.
fn check_readiness(context: &Context) -> Result<(), &'static str> {
    if *context.phase.borrow() != Phase::Serving {
        Err("draining")
    } else if let Err(reason) = context.certificate.check_validity(SystemTime::now()) {
        Err(reason)
    } else if !context.egress.is_ready() {
        Err("starting, or no relay is connected")
    } else if context.egress.is_stalled() {
        Err("the task that serves viewers has stalled")
    } else {
        Ok(())
    }
}

/// The body of `GET /v1/load`.
#[derive(serde::Serialize)]
struct LoadStatus {
    accepts_viewers: bool,
    viewers: usize,
    /// How many more like them fit.
    spare_viewers: usize,
    utilization_ratio: f64,
    workers: usize,
}

impl LoadStatus {
    fn measure_load(context: &Context) -> Self {
        let Context { loads, sessions, config, .. } = context;
        let spare_sessions = config.max_sessions.saturating_sub(sessions.count_sessions());
        let spare_viewers = loads.iter().map(Load::estimate_spare_viewers).sum::<usize>().min(spare_sessions);
        Self {
            accepts_viewers: spare_viewers > 0 && check_readiness(context).is_ok(),
            viewers: sessions.count_viewers(),
            spare_viewers,
            utilization_ratio: loads.iter().map(Load::get_utilization).sum::<f64>() / loads.len() as f64,
            workers: loads.len(),
        }
    }
}

async fn get_load(State(context): State<Arc<Context>>) -> Json<LoadStatus> {
    Json(LoadStatus::measure_load(&context))
}

async fn get_readiness(State(context): State<Arc<Context>>, uri: Uri) -> (StatusCode, String) {
    let mut result = check_readiness(&context);
    let mut parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    match parameters.find(|(name, _)| name == "role") {
        None => {}
        Some((_, role)) if role != "viewer" => {
            return (StatusCode::BAD_REQUEST, "parameter `role` must be `viewer`\n".into());
        }
        Some(_) if LoadStatus::measure_load(&context).spare_viewers > 0 => {}
        Some(_) => result = result.and(Err("no capacity for another viewer")),
    }
    match result {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

async fn list_sessions(State(context): State<Arc<Context>>) -> Json<Vec<SessionStatus>> {
    Json(context.sessions.list_sessions())
}

async fn list_viewers(
    State(context): State<Arc<Context>>,
    uri: Uri,
) -> Result<Json<Vec<ViewerSession>>, (StatusCode, &'static str)> {
    let mut parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let key = parameters.find_map(|(name, value)| (name == "viewer").then_some(value));
    let key = key.ok_or((
        StatusCode::BAD_REQUEST,
        "parameter `viewer` must be a subject, a token id, a session id or an address\n",
    ))?;
    Ok(Json(context.sessions.find_viewers(&key)))
}

fn get_uptime() -> Duration {
    Duration::from_micros(trackmesh_transport::read_clock().as_micros())
}

/// Returns `None` for a generated certificate, which renews itself.
fn get_certificate_expiry(context: &Context) -> Option<u64> {
    let expiry = context.certificate.get_expiry().duration_since(UNIX_EPOCH).unwrap_or_default();
    context.certificate.files.is_some().then_some(expiry.as_secs())
}

async fn get_gateway(State(context): State<Arc<Context>>) -> Json<GatewayStatus> {
    let LoadStatus { viewers, spare_viewers, utilization_ratio, .. } = LoadStatus::measure_load(&context);
    let (broadcasts, other_broadcast_viewers) = context.sessions.count_audiences();
    Json(GatewayStatus {
        listen_address: context.listen_address.to_string(),
        version: env!("CARGO_PKG_VERSION").into(),
        configuration: Some(context.config.build_status(&context.policy.borrow())),
        unready_reason: check_readiness(&context).err().map(Into::into),
        uptime_ms: get_uptime().as_millis() as u64,
        certificate_expiry: get_certificate_expiry(&context),
        relays: context.config.relays.clone(),
        active_relay: context.egress.get_active_relay(),
        viewers,
        spare_viewers,
        encoders: context.sessions.count_sessions().saturating_sub(viewers),
        utilization_ratio,
        broadcasts,
        other_broadcast_viewers,
    })
}

async fn get_metrics(State(context): State<Arc<Context>>) -> impl IntoResponse {
    let mut totals = context.sessions.get_totals();
    // `rate` misses the first increase of a series that does not start at 0.
    let unauthenticated = Refusal::from_close_code(trackmesh::CloseCode::Unauthenticated, "");
    for refusal in [unauthenticated, Refusal::Overloaded, Refusal::TooManySessions { max_sessions: 0 }] {
        totals.refusal_counts.entry(refusal.get_name()).or_default();
    }
    let (expiry, uptime) = (get_certificate_expiry(&context), get_uptime());
    let (audiences, other_viewer_count) = context.sessions.count_audiences();
    let switches = &context.egress.switches;
    let (prefetch_rate, omitted_count) = context.egress.get_prefetch_usage();
    let gauges = [
        (
            "prefetch_bytes_per_second",
            "The estimated rate of the siblings that have no viewer.",
            prefetch_rate,
        ),
        (
            "prefetch_omitted_tracks",
            "Tracks of siblings that exceed `--prefetch-mbit-s`.",
            omitted_count as f64,
        ),
        (
            "backups_on_air",
            "Broadcasts whose source has replaced a greater one.",
            switches.count_backups() as f64,
        ),
        ("sessions", "Established sessions.", context.sessions.count_sessions() as f64),
        ("viewers", "Established sessions that are not encoders.", context.sessions.count_viewers() as f64),
        ("cache_bytes", "The cached groups of encoders and viewers.", context.memory.get_used_bytes() as f64),
        (
            "utilization_ratio",
            "The share of time in which the workers are busy, without handshakes.",
            LoadStatus::measure_load(&context).utilization_ratio,
        ),
    ];
    let counters = [
        ("source_switches", "Changes of a broadcast's source.", switches.count_switches()),
        ("accepted_sessions", "Sessions established.", totals.accepted_count),
        (
            "skipped_groups",
            "Groups that a slow viewer did not get within its max age.",
            context.loads.iter().map(|load| load.traffic.count_skipped_groups()).sum(),
        ),
        (
            "aborted_groups",
            "Groups that a viewer got in part, because the encoder or the mesh did not complete them.",
            context.viewer_metrics.aborted_group_count.load(Relaxed),
        ),
        ("sent_bytes", "Bytes sent to clients over QUIC.", totals.bytes_sent),
        ("received_bytes", "Bytes received from clients over QUIC.", totals.bytes_received),
    ];
    encode_response(move |writer| {
        writer.write_process_metrics(check_readiness(&context).is_ok(), uptime, expiry)?;
        writer.write_configuration_metrics(&context.config.build_status(&context.policy.borrow()))?;
        if let Some(expiry) = context.get_token_expiry() {
            let name = "trackmesh_gateway_token_expiry_timestamp_seconds";
            writer.write_value(
                name,
                "When the gateway's own token expires.",
                ConstGauge::new(expiry.as_secs()),
            )?;
        }
        for (name, help, value) in gauges {
            writer.write_value(&format!("trackmesh_gateway_{name}"), help, ConstGauge::new(value))?;
        }
        for (name, help, value) in counters {
            writer.write_value(&format!("trackmesh_gateway_{name}"), help, ConstCounter::new(value))?;
        }
        writer.write_value(
            "trackmesh_gateway_join_seconds",
            "From a viewer's request for a catalog, or else for the track, until the track's first frame was sent.",
            context.viewer_metrics.join_seconds.clone(),
        )?;
        // Every broadcast's name starts with a slash.
        let audiences = audiences.iter().map(|audience| (&*audience.broadcast, audience.viewers));
        writer.write_family(
            "trackmesh_gateway_broadcast_viewers",
            "Sessions that subscribe to a broadcast, for the 100 most watched. `other` is the sum over the rest.",
            audiences.chain([("other", other_viewer_count)]).map(|(name, count)| ([("broadcast", name)], ConstGauge::new(count))),
        )?;
        writer.write_reasons(
            "trackmesh_gateway_refusals",
            "Sessions that the gateway refused or closed.",
            &totals.refusal_counts,
        )
    })
}
