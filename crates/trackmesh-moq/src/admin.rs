//! The admin API, with the server and the token check of a relay's.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use tokio::net::TcpListener;
use trackmesh_admin::metrics::encode_response;
use trackmesh_admin::{Credentials, serve_routes};
use trackmesh_auth::TokenVerifier;

use crate::context::{Context, Phase};
use crate::refusal::Refusal;
use crate::session_table::SessionStatus;

pub(crate) async fn serve_api(listener: TcpListener, context: Arc<Context>) {
    let protected =
        Router::new().route("/metrics", get(get_metrics)).route("/v1/sessions", get(list_sessions));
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

async fn get_readiness(State(context): State<Arc<Context>>) -> (StatusCode, String) {
    match check_readiness(&context) {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

async fn list_sessions(State(context): State<Arc<Context>>) -> Json<Vec<SessionStatus>> {
    Json(context.sessions.list_sessions())
}

async fn get_metrics(State(context): State<Arc<Context>>) -> impl IntoResponse {
    let mut totals = context.sessions.get_totals();
    // `rate` misses the first increase of a series that does not start at 0.
    let unauthenticated = Refusal::from_close_code(trackmesh::CloseCode::Unauthenticated, "");
    for refusal in [unauthenticated, Refusal::Overloaded, Refusal::TooManySessions { max_sessions: 0 }] {
        totals.refusal_counts.entry(refusal.get_name()).or_default();
    }
    let expiry = context.certificate.get_expiry().duration_since(UNIX_EPOCH).unwrap_or_default();
    // A generated certificate renews itself.
    let expiry = context.certificate.files.is_some().then_some(expiry.as_secs());
    let uptime = Duration::from_micros(trackmesh_transport::read_clock().as_micros());
    let switches = &context.egress.switches;
    let gauges = [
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
            "The share of time in which the threads are busy.",
            context.load.get_utilization(),
        ),
    ];
    let counters = [
        ("source_switches", "Changes of a broadcast's source.", switches.count_switches()),
        ("accepted_sessions", "Sessions established.", totals.accepted_count),
        ("sent_bytes", "Bytes sent to clients over QUIC.", totals.bytes_sent),
        ("received_bytes", "Bytes received from clients over QUIC.", totals.bytes_received),
    ];
    encode_response(move |writer| {
        writer.write_process_metrics(check_readiness(&context).is_ok(), uptime, expiry)?;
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
        writer.write_reasons(
            "trackmesh_gateway_refusals",
            "Sessions that the gateway refused or closed.",
            &totals.refusal_counts,
        )
    })
}
