//! `GET /v1/trace`: a trace from this relay, for its page.

use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};

use super::{DEFAULT_MAX_DELAY, Trace, trace_track};
use crate::api::{PathQuery, RelayState};
use crate::client::{AdminAddress, AdminClient};

/// Reads each relay with the caller's token, so it shows nothing that the caller could not read.
pub(crate) async fn get_trace(
    State(relay): RelayState,
    Extension(own_address): Extension<AdminAddress>,
    Query(PathQuery { path }): Query<PathQuery>,
    headers: HeaderMap,
) -> Result<Json<Trace>, (StatusCode, String)> {
    let client = AdminClient::from_request(&*relay, &headers);
    let trace = trace_track(&client, &own_address, &path, DEFAULT_MAX_DELAY).await;
    trace.map(Json).map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))
}
