//! The demo's web page: a live map of the mesh, with controls that inject events into the replay.

mod model;
mod outcome;
mod tree;

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, Uri, header};
use axum::response::IntoResponse;
use axum::routing::{get, put};
use axum::{Json, Router};
pub use model::{Action, BlackScreenSecond, Demo, Layout, Phase, Progress, RelayNode, Viewer};
use outcome::Outcome;
pub use outcome::OutcomeChannel;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use trackmesh::Prefix;
use trackmesh_admin::client::{AdminAddress, AdminClient};
use trackmesh_admin::http::{Transport, serve_router};
use trackmesh_admin::page::{Asset, build_page_router};
use trackmesh_proto::status::DirectionStatus;

const ASSETS: &[Asset] = &[
    ("/", include_str!("web/index.html")),
    ("/demo.css", include_str!("web/demo.css")),
    ("/demo.js", include_str!("web/demo.js")),
    ("/map-layout.js", include_str!("web/map-layout.js")),
    ("/mesh-map.js", include_str!("web/mesh-map.js")),
    ("/status.js", include_str!("web/status.js")),
];

type Refusal = (StatusCode, String);

struct Dashboard {
    layout: Layout,
    demo: Arc<dyn Demo>,
    outcome: OutcomeChannel,
    client: AdminClient,
}

/// Serves the page on `listener`, which must be on loopback, until the future is dropped.
pub async fn serve(listener: TcpListener, layout: Layout, demo: Arc<dyn Demo>, outcome: OutcomeChannel) {
    let router = Router::new()
        .route("/api/layout", get(get_layout))
        .route("/api/progress", get(get_progress))
        .route("/api/outcome", get(wait_for_outcome))
        .route("/v1/listing", get(forward_request))
        .route("/api/tree", get(get_tree))
        .route("/api/relays/{index}", put(update_relay))
        .route("/api/viewers/{index}", get(get_viewer).put(update_viewer))
        .merge(build_page_router(ASSETS))
        .with_state(Arc::new(Dashboard { layout, demo, outcome, client: AdminClient::default() }));
    serve_router(listener, router, Transport::Loopback).await;
}

impl Dashboard {
    fn get_admin_address(&self, relay: usize) -> AdminAddress {
        self.layout.relays[relay].admin_address.into()
    }

    fn find_running_relay(&self) -> Result<AdminAddress, Refusal> {
        let stopped_relays = self.demo.list_stopped_relays();
        let relay = (0..self.layout.relays.len()).find(|relay| !stopped_relays.contains(relay));
        Ok(self.get_admin_address(relay.ok_or_else(|| to_bad_gateway("no relay is running"))?))
    }

    fn apply_action(&self, action: Action) -> Result<StatusCode, Refusal> {
        self.demo.apply_action(action).map_err(|message| (StatusCode::CONFLICT, message))?;
        Ok(StatusCode::NO_CONTENT)
    }
}

async fn get_layout(State(dashboard): State<Arc<Dashboard>>) -> Json<Layout> {
    Json(dashboard.layout.clone())
}

async fn get_progress(State(dashboard): State<Arc<Dashboard>>) -> Json<Progress> {
    Json(dashboard.demo.get_progress())
}

async fn wait_for_outcome(State(dashboard): State<Arc<Dashboard>>) -> Json<Option<Outcome>> {
    Json(dashboard.outcome.wait_for_outcome().await)
}

/// Forwards the request to a relay, because the page may not read another origin.
async fn forward_request(
    State(dashboard): State<Arc<Dashboard>>,
    uri: Uri,
) -> Result<impl IntoResponse, Refusal> {
    let body = dashboard.client.get_body(&dashboard.find_running_relay()?, &uri.to_string()).await;
    Ok(([(header::CONTENT_TYPE, "application/json")], body.map_err(to_bad_gateway)?))
}

#[derive(Deserialize)]
struct TreeQuery {
    track: String,
}

async fn get_tree(
    State(dashboard): State<Arc<Dashboard>>,
    Query(query): Query<TreeQuery>,
) -> Result<Json<Vec<tree::TreeNode>>, Refusal> {
    let track = parse_prefix(&query.track)?;
    let origins = dashboard.client.list_origins(&dashboard.find_running_relay()?, &track).await;
    Ok(Json(tree::read_tree(&dashboard, &track, &origins.map_err(to_bad_gateway)?).await))
}

#[derive(Deserialize)]
struct RelayUpdate {
    is_running: bool,
}

async fn update_relay(
    State(dashboard): State<Arc<Dashboard>>,
    Path(relay): Path<usize>,
    Json(update): Json<RelayUpdate>,
) -> Result<StatusCode, Refusal> {
    get_item(&dashboard.layout.relays, relay)?;
    dashboard.apply_action(if update.is_running { Action::Restart { relay } } else { Action::Kill { relay } })
}

/// A viewer's session, as its current relay reports it.
#[derive(Serialize)]
struct ViewerSession {
    relay: usize,
    outbound: DirectionStatus,
}

async fn get_viewer(
    State(dashboard): State<Arc<Dashboard>>,
    Path(index): Path<usize>,
) -> Result<Json<Option<ViewerSession>>, Refusal> {
    let viewer = get_item(&dashboard.layout.viewers, index)?;
    for &relay in &viewer.relays {
        // A killed relay does not answer, and has no sessions.
        let sessions = dashboard.client.list_sessions(&dashboard.get_admin_address(relay)).await;
        if let Some(session) = sessions.into_iter().flatten().find(|session| session.peer == viewer.name) {
            return Ok(Json(Some(ViewerSession { relay, outbound: session.outbound })));
        }
    }
    Ok(Json(None))
}

#[derive(Deserialize)]
struct ViewerUpdate {
    prefixes: Vec<String>,
}

async fn update_viewer(
    State(dashboard): State<Arc<Dashboard>>,
    Path(viewer): Path<usize>,
    Json(update): Json<ViewerUpdate>,
) -> Result<StatusCode, Refusal> {
    get_item(&dashboard.layout.viewers, viewer)?;
    let prefixes = update.prefixes.iter().map(|prefix| parse_prefix(prefix)).collect::<Result<_, _>>()?;
    dashboard.apply_action(Action::SetInterest { viewer, prefixes })
}

fn get_item<T>(items: &[T], index: usize) -> Result<&T, Refusal> {
    items
        .get(index)
        .ok_or_else(|| (StatusCode::NOT_FOUND, format!("index {index} is not below {}", items.len())))
}

fn parse_prefix(text: &str) -> Result<Prefix, Refusal> {
    text.parse::<Prefix>().map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

fn to_bad_gateway(error: impl ToString) -> Refusal {
    (StatusCode::BAD_GATEWAY, error.to_string())
}
