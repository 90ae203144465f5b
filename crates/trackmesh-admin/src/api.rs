//! The endpoints, and the bodies that [`trackmesh_proto::status`] does not define.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::{Deserialize, Deserializer, Serialize};
use trackmesh_proto::status::{LostOrigin, Metrics};
use trackmesh_proto::{CacheShortfall, Path, Prefix, RelayCore, SessionListing, TrackScan};

use crate::configuration::ConfigurationStatus;
use crate::links::{LinkMonitor, LinkStatus};
use crate::slices::process_slices;
use crate::{GatewayLink, Relay, joins, listing, metrics, page, targets, trace};

/// The number of tracks or listing entries in an answer, unless the request sets `limit`.
const DEFAULT_LIMIT: usize = 1_000;
/// Bounds the size of an answer.
pub(crate) const MAX_LIMIT: usize = 10_000;
/// How long `/v1/links` waits for a scan of the tracks.
const SCAN_TIMEOUT: Duration = Duration::from_secs(3);

/// The body of `GET /v1/relay`.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct RelayStatus {
    pub id: String,
    /// Differs for each process. Relays before 0.5.0 omit it.
    pub incarnation: Option<String>,
    pub version: String,
    pub listen_address: String,
    /// As reported to neighbours. Relays up to 0.5.0 omit it, and the next two fields.
    #[serde(default)]
    pub admin_address: String,
    pub configuration: Option<ConfigurationStatus>,
    #[serde(default)]
    pub gateways: Vec<GatewayLink>,
    pub is_ready: bool,
    /// `None` while the relay is ready.
    pub unready_reason: Option<String>,
    pub uptime_ms: u64,
    /// Unix time in seconds; `None` without TLS.
    pub certificate_expiry: Option<u64>,
    /// The TCP algorithm of new sessions, if it is known.
    pub congestion_control: Option<String>,
    /// Conditions that need an operator, as sentences.
    pub warnings: Vec<String>,
    pub counters: BTreeMap<String, u64>,
    pub gauges: BTreeMap<String, u64>,
}

/// The body of `GET /v1/relay?include=...`, which saves a crawl a second request. It has no counters or gauges.
#[derive(Deserialize, Serialize)]
pub(crate) struct RelayReport<T> {
    #[serde(flatten)]
    pub status: RelayStatus,
    /// Relays up to 0.5.0 omit it.
    pub included: Option<Vec<T>>,
}

#[derive(Deserialize)]
struct RelayQuery {
    include: Option<Inclusion>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Inclusion {
    /// The sessions with relays.
    Sessions,
    Links,
    /// The links, without a scan for their current content.
    Peers,
}

/// The body of `GET /v1/last-record`.
#[derive(Deserialize, Serialize)]
pub(crate) struct LastRecord {
    /// `None` if the relay has neither a record nor a tombstone at or below the path.
    pub idle_ms: Option<u64>,
    pub lost_origin: Option<LostOrigin>,
    /// Whether the relay's deny list covers the path. Relays before 0.5.0 omit it.
    #[serde(default)]
    pub is_denied: bool,
    /// Whether that record ended its track. Relays before 0.5.0 omit it.
    #[serde(default)]
    pub is_ended: bool,
    /// Whether the relay is an edge that has not asked for the path's origins, and may not know them.
    #[serde(default)]
    pub is_outside_filter: bool,
}

/// The query of the endpoints that concern one track.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PathQuery {
    #[serde(deserialize_with = "deserialize_prefix")]
    pub path: Path,
}

#[derive(Deserialize)]
struct SessionQuery {
    #[serde(default)]
    relays_only: bool,
    /// Leaves out the interest that does not cover this path.
    #[serde(default, deserialize_with = "deserialize_optional_path")]
    path: Option<Path>,
}

/// The query of the endpoints that list tracks and origins.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Selection {
    #[serde(deserialize_with = "deserialize_prefix")]
    pub prefix: Prefix,
    /// Text that a track's path must contain.
    pub search: String,
    pub offset: usize,
    #[serde(deserialize_with = "deserialize_limit")]
    pub limit: usize,
    /// The number of whole track paths that a listing adds.
    #[serde(deserialize_with = "deserialize_limit")]
    pub example_count: usize,
}

impl Default for Selection {
    fn default() -> Self {
        Self {
            prefix: Prefix::root(),
            search: String::new(),
            offset: 0,
            limit: DEFAULT_LIMIT,
            example_count: 0,
        }
    }
}

pub(crate) type RelayState = State<Arc<dyn Relay>>;

/// Returns every endpoint that needs a token on a listener that is not loopback.
pub(crate) fn build_router() -> Router<Arc<dyn Relay>> {
    page::build_page_router(page::RELAY_ASSETS)
        .route("/metrics", get(metrics::get_metrics))
        .route("/v1/relay", get(get_relay))
        .route("/v1/sessions", get(list_sessions))
        .route("/v1/links", get(list_links))
        .route("/v1/targets", get(targets::list_targets).layer(Extension(targets::TargetCache::default())))
        .route("/v1/trace", get(trace::get_trace))
        .route("/v1/joins", get(joins::list_joins))
        .route("/v1/last-record", get(get_last_record))
        .route("/v1/tracks", get(list_tracks))
        .route("/v1/origins", get(list_origins))
        .route("/v1/listing", get(listing::get_listing).layer(Extension(listing::WatchLock::default())))
}

pub(crate) async fn get_readiness(State(relay): RelayState) -> (StatusCode, String) {
    match check_readiness(&*relay) {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

pub(crate) fn check_readiness(relay: &dyn Relay) -> Result<(), &'static str> {
    if relay.get_tls().is_some_and(|tls| tls.expires_at <= SystemTime::now()) {
        return Err("the certificate has expired");
    }
    if relay.lacks_first_links() {
        return Err("starting, with fewer links than a peer's `min_count` or `count`");
    }
    relay.read_core(|core, _| core.is_ready()).then_some(()).ok_or("starting, draining or isolated")
}

pub(crate) fn read_status(relay: &dyn Relay) -> (RelayStatus, Metrics) {
    let readiness = check_readiness(relay);
    let metrics = relay.read_metrics();
    let (incarnation, now) = relay.read_core(|core, now| (core.get_incarnation(), now));
    let copy_entries =
        |map: &BTreeMap<&str, u64>| map.iter().map(|(&key, &value)| (key.into(), value)).collect();
    let expiry = relay.get_tls().and_then(|tls| tls.expires_at.duration_since(UNIX_EPOCH).ok());
    let congestion_control = relay.get_congestion_control();
    let configuration = relay.describe_configuration();
    let mut warnings = list_warnings(relay, &metrics, congestion_control.as_deref());
    warnings
        .extend(configuration.deny_list.error.iter().map(|error| format!("the deny list is stale: {error}")));
    let status = RelayStatus {
        id: relay.get_id().to_string(),
        incarnation: Some(incarnation.to_string()),
        version: env!("CARGO_PKG_VERSION").into(),
        listen_address: relay.get_listen_address().to_string(),
        admin_address: relay.get_admin_address(),
        configuration: Some(configuration),
        gateways: relay.get_gateways().list_gateways(),
        is_ready: readiness.is_ok(),
        unready_reason: readiness.err().map(Into::into),
        // The monotonic clock's zero is its first reading, when the relay starts.
        uptime_ms: now.as_micros() / 1_000,
        certificate_expiry: expiry.map(|time| time.as_secs()),
        warnings,
        congestion_control,
        counters: copy_entries(&metrics.counters),
        gauges: copy_entries(&metrics.gauges),
    };
    (status, metrics)
}

fn list_warnings(relay: &dyn Relay, metrics: &Metrics, congestion_control: Option<&str>) -> Vec<String> {
    let mut warnings = relay.list_discovery_warnings();
    if metrics.gauges["relay_id_conflicts"] > 0 {
        warnings.push("two live relays have the same id; the log names it".into());
    }
    if metrics.gauges["slow_host"] > 0 {
        warnings
            .push("the host has delayed this relay's input, so the relay has raised its transit cost".into());
    }
    if trackmesh_service::has_reload_failed() {
        warnings.push("the last reload failed; the log names the file".into());
    }
    if let Some(name) = congestion_control.filter(|name| *name != "bbr") {
        warnings.push(format!("congestion control is {name}, not BBR: packet loss will slow long links"));
    }
    if let Some(CacheShortfall { cached_duration, retention, cache_bytes, .. }) =
        relay.read_core(RelayCore::find_cache_shortfall)
    {
        warnings.push(format!(
            "`cache_bytes` is {cache_bytes}, which holds {cached_duration:.1?} of the {retention:?} retention"
        ));
    }
    warnings
}

async fn get_relay(
    State(relay): RelayState,
    Extension(monitor): Extension<Arc<LinkMonitor>>,
    Query(query): Query<RelayQuery>,
) -> Response {
    let mut status = read_status(&*relay).0;
    let Some(inclusion) = query.include else { return Json(status).into_response() };
    (status.counters, status.gauges) = Default::default();
    let links = match inclusion {
        Inclusion::Sessions => {
            let encode_report = |listing: SessionListing| {
                Json(RelayReport { status, included: Some(listing.into_sessions()) }).into_response()
            };
            return encode_sessions(&*relay, SessionListing::without_clients(), encode_report).await;
        }
        Inclusion::Links => monitor.list_links(SCAN_TIMEOUT).await,
        Inclusion::Peers => monitor.read_links(),
    };
    Json(RelayReport { status, included: Some(links) }).into_response()
}

async fn encode_sessions(
    relay: &dyn Relay,
    mut listing: SessionListing,
    encode: impl FnOnce(SessionListing) -> Response + Send + 'static,
) -> Response {
    let slice_count = relay.read_in_slices(|core, now| core.advance_session_listing(now, &mut listing)).await;
    process_slices(slice_count, move || encode(listing)).await
}

async fn list_sessions(State(relay): RelayState, Query(query): Query<SessionQuery>) -> Response {
    let listing =
        if query.relays_only { SessionListing::without_clients() } else { SessionListing::default() };
    let encode_listing = move |mut listing: SessionListing| {
        query.path.inspect(|path| listing.retain_covering(path));
        Json(listing.into_sessions()).into_response()
    };
    encode_sessions(&*relay, listing, encode_listing).await
}

async fn list_links(Extension(monitor): Extension<Arc<LinkMonitor>>) -> Json<Vec<LinkStatus>> {
    Json(monitor.list_links(SCAN_TIMEOUT).await)
}

async fn list_tracks(State(relay): RelayState, Query(query): Query<Selection>) -> Response {
    let (mut scan, mut skipped_indexes, mut tracks) =
        (TrackScan::new(&query.prefix), 0..query.offset, Vec::new());
    let read_slice = |core: &RelayCore, now| {
        core.scan_tracks(now, &mut scan, |track| {
            if !track.get_path().as_str().contains(&query.search) || skipped_indexes.next().is_some() {
                return ControlFlow::Continue(());
            }
            track.append_status(&mut tracks, query.limit)
        })
    };
    process_slices(relay.read_in_slices(read_slice).await, move || Json(tracks).into_response()).await
}

async fn get_last_record(State(relay): RelayState, Query(query): Query<PathQuery>) -> Json<LastRecord> {
    Json(relay.read_core(|core, now| {
        let record = core.find_last_record(now, &query.path);
        LastRecord {
            idle_ms: record.map(|(age, _)| age.as_millis() as u64),
            lost_origin: core.find_lost_origin(now, &query.path),
            is_denied: core.is_denied(&query.path),
            is_ended: record.is_some_and(|(_, is_ended)| is_ended),
            is_outside_filter: !core.knows_origins(&query.path),
        }
    }))
}

async fn list_origins(State(relay): RelayState, Query(query): Query<Selection>) -> Response {
    let (mut ids, mut origins) =
        (relay.read_core(|core, _| core.find_origins(&query.prefix)).into_iter(), Vec::new());
    let slice_count =
        relay.read_in_slices(|core, _| core.advance_origin_listing(&mut ids, &mut origins)).await;
    process_slices(slice_count, move || Json(origins).into_response()).await
}

fn deserialize_optional_path<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Path>, D::Error> {
    deserialize_prefix(deserializer).map(Some)
}

pub(crate) fn deserialize_prefix<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Prefix, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}

fn deserialize_limit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    match usize::deserialize(deserializer)? {
        limit @ ..=MAX_LIMIT => Ok(limit),
        limit => Err(serde::de::Error::custom(format!("{limit} exceeds the maximum of {MAX_LIMIT}"))),
    }
}
