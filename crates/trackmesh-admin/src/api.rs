//! The endpoints, and the bodies that [`trackmesh_proto::status`] does not define.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::{Deserialize, Deserializer, Serialize};
use trackmesh_proto::Prefix;
use trackmesh_proto::status::{OriginStatus, TrackStatus};

use crate::{Relay, listing, metrics, page};

/// The number of tracks or listing entries in an answer, unless the request sets `limit`.
const DEFAULT_LIMIT: usize = 1_000;
/// Bounds how long one request holds the relay's lock.
const MAX_LIMIT: usize = 10_000;
/// How long the relay's lock stays free between two slices of a long answer.
const SLICE_INTERVAL: Duration = Duration::from_millis(2);

/// The body of `GET /v1/relay`.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct RelayStatus {
    pub id: String,
    pub version: String,
    pub listen_address: String,
    pub is_ready: bool,
    pub uptime_ms: u64,
    /// Unix time in seconds; `None` without TLS.
    pub certificate_expiry: Option<u64>,
    pub counters: BTreeMap<String, u64>,
    pub gauges: BTreeMap<String, u64>,
}

/// The query of the endpoints that list tracks and origins.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Selection {
    #[serde(deserialize_with = "deserialize_prefix")]
    pub prefix: Prefix,
    #[serde(deserialize_with = "deserialize_limit")]
    pub limit: usize,
}

impl Default for Selection {
    fn default() -> Self {
        Self { prefix: Prefix::root(), limit: DEFAULT_LIMIT }
    }
}

pub(crate) type RelayState = State<Arc<dyn Relay>>;

/// Returns every endpoint that needs a token on a listener that is not loopback.
pub(crate) fn build_router() -> Router<Arc<dyn Relay>> {
    page::build_page_router(page::RELAY_ASSETS)
        .route("/metrics", get(metrics::get_metrics))
        .route("/v1/relay", get(get_relay))
        .route("/v1/sessions", get(list_sessions))
        .route("/v1/tracks", get(list_tracks))
        .route("/v1/origins", get(list_origins))
        .route("/v1/listing", get(listing::get_listing).layer(Extension(listing::WatchLock::default())))
}

pub(crate) async fn get_readiness(State(relay): RelayState) -> (StatusCode, &'static str) {
    if relay.read_core(|core, _| core.is_ready()) {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready: starting, draining or isolated\n")
    }
}

pub(crate) fn get_certificate_expiry(relay: &dyn Relay) -> Option<u64> {
    Some(relay.get_tls()?.expires_at.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

async fn get_relay(State(relay): RelayState) -> Json<RelayStatus> {
    let (is_ready, metrics, now) = relay.read_core(|core, now| (core.is_ready(), core.get_metrics(), now));
    let copy_keys =
        |map: BTreeMap<&str, u64>| map.into_iter().map(|(key, value)| (key.into(), value)).collect();
    Json(RelayStatus {
        id: relay.get_id().to_string(),
        version: env!("CARGO_PKG_VERSION").into(),
        listen_address: relay.get_listen_address().to_string(),
        is_ready,
        // The monotonic clock's zero is its first reading, when the relay starts.
        uptime_ms: now.as_micros() / 1_000,
        certificate_expiry: get_certificate_expiry(&*relay),
        counters: copy_keys(metrics.counters),
        gauges: copy_keys(metrics.gauges),
    })
}

async fn list_sessions(State(relay): RelayState) -> Response {
    let mut listing = relay.read_core(|core, now| core.start_session_listing(now));
    if listing.is_complete() {
        return Json(listing.into_sessions()).into_response();
    }
    // Millions of prefixes take seconds, for which neither the lock nor this thread may be held.
    let task = tokio::task::spawn_blocking(move || {
        while !listing.is_complete() {
            std::thread::sleep(SLICE_INTERVAL);
            relay.read_core(|core, _| core.advance_session_listing(&mut listing));
        }
        Json(listing.into_sessions()).into_response()
    });
    task.await.unwrap_or_else(|_| StatusCode::SERVICE_UNAVAILABLE.into_response())
}

async fn list_tracks(State(relay): RelayState, Query(query): Query<Selection>) -> Json<Vec<TrackStatus>> {
    Json(relay.read_core(|core, now| core.list_tracks(now, &query.prefix, query.limit)))
}

async fn list_origins(State(relay): RelayState, Query(query): Query<Selection>) -> Json<Vec<OriginStatus>> {
    Json(relay.read_core(|core, _| core.list_origins(&query.prefix)))
}

fn deserialize_prefix<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Prefix, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}

fn deserialize_limit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    match usize::deserialize(deserializer)? {
        limit @ ..=MAX_LIMIT => Ok(limit),
        limit => Err(serde::de::Error::custom(format!("{limit} exceeds the maximum of {MAX_LIMIT}"))),
    }
}
