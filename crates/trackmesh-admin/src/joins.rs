//! `GET /v1/joins`, and the slowest joins of one relay's clients, followed hop by hop toward their origins.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use axum::Json;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use trackmesh_proto::Prefix;
use trackmesh_proto::join_timing::{JoinHop, JoinStage, ThreadLoad, divide_join};

use crate::api::{RelayState, deserialize_prefix};
use crate::client::{AdminAddress, AdminClient, AdminError};
use crate::slices::process_slices;

/// The spans that the main thread pairs and encodes itself.
const SPANS_PER_SLICE: usize = 256;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct JoinQuery {
    #[serde(default = "Prefix::root", deserialize_with = "deserialize_prefix")]
    prefix: Prefix,
}

/// One prefix that a client has added.
#[derive(Debug, Serialize)]
pub struct TracedJoin {
    pub client: String,
    pub prefix: String,
    /// Unix time in microseconds.
    pub start_us: i64,
    pub duration_us: u64,
    /// False if the client has removed the prefix first, or still waits.
    pub is_synced: bool,
    pub stages: Vec<TracedStage>,
}

/// See [`JoinStage`].
#[derive(Debug, Serialize)]
pub struct TracedStage {
    pub kind: &'static str,
    pub relay: String,
    pub duration_us: u64,
    #[serde(flatten)]
    pub load: Option<ThreadLoad>,
}

/// The result of [`trace_joins`].
#[derive(Debug, Serialize)]
pub struct JoinTrace {
    /// The slowest is first.
    pub joins: Vec<TracedJoin>,
    /// Why a relay could not be read. Its part of a join is `untimed`.
    pub errors: BTreeMap<String, String>,
}

pub(crate) async fn list_joins(State(relay): RelayState, Query(query): Query<JoinQuery>) -> Response {
    let (spans, now, unix_time) =
        relay.read_core(|core, now| (core.copy_join_spans(), now, UNIX_EPOCH.elapsed()));
    let now_us = unix_time.unwrap_or_default().as_micros() as i64;
    let slice_count = 1 + spans.len() / SPANS_PER_SLICE;
    process_slices(slice_count, move || Json(spans.into_hops(&query.prefix, now, now_us)).into_response())
        .await
}

/// Follows the `max_count` slowest joins that overlap `prefix`, among those that the relay at `address` remembers.
pub async fn trace_joins(
    client: &AdminClient,
    address: &AdminAddress,
    prefix: &Prefix,
    max_count: usize,
) -> Result<JoinTrace, AdminError> {
    let (edge, edge_hops) = (client.get_relay(address).await?.id, client.list_joins(address, prefix).await?);
    let mut client_hops = Vec::from_iter(edge_hops.iter().filter(|hop| hop.is_client).cloned());
    client_hops.sort_by_key(|hop| Reverse(hop.end_us - hop.start_us));
    client_hops.truncate(max_count);
    let mut reader = HopReader { client, prefix, admin_addresses: BTreeMap::new() };
    reader.add_neighbours(address).await?;
    let (mut relay_hops, mut errors) = (BTreeMap::from([(edge.clone(), edge_hops)]), BTreeMap::new());
    loop {
        let mut unread_relay = None;
        let trace_join = |hop: &JoinHop| {
            let stages = divide_join(&edge, hop, hop.start_us..hop.end_us, |relay| {
                relay_hops.get(relay).map(Vec::as_slice).unwrap_or_else(|| {
                    unread_relay = Some(relay.to_owned());
                    &[]
                })
            });
            build_join(hop, stages)
        };
        let joins = client_hops.iter().map(trace_join).collect();
        let Some(relay) = unread_relay else { return Ok(JoinTrace { joins, errors }) };
        let hops = reader.read_hops(&relay).await.map_err(|error| errors.insert(relay.clone(), error));
        relay_hops.insert(relay, hops.unwrap_or_default());
    }
}

fn build_join(hop: &JoinHop, stages: Vec<JoinStage<'_>>) -> TracedJoin {
    let convert_stage = |JoinStage { kind, relay, load, duration_us }| TracedStage {
        kind: kind.into(),
        relay: relay.into(),
        duration_us,
        load,
    };
    TracedJoin {
        client: hop.peer.clone(),
        prefix: hop.prefix.clone(),
        start_us: hop.start_us,
        duration_us: hop.end_us.abs_diff(hop.start_us),
        is_synced: hop.is_synced,
        stages: stages.into_iter().map(convert_stage).collect(),
    }
}

struct HopReader<'a> {
    client: &'a AdminClient,
    prefix: &'a Prefix,
    /// Those of the neighbours of each relay that has been read.
    admin_addresses: BTreeMap<String, String>,
}

impl HopReader<'_> {
    async fn add_neighbours(&mut self, address: &AdminAddress) -> Result<(), AdminError> {
        let sessions = self.client.list_neighbours(address).await?;
        self.admin_addresses
            .extend(sessions.into_iter().map(|session| (session.peer, session.admin_address)));
        Ok(())
    }

    async fn read_hops(&mut self, relay: &str) -> Result<Vec<JoinHop>, String> {
        let admin_address = self.admin_addresses.get(relay).ok_or("its link is down")?.clone();
        let result = async {
            let address = self.client.locate_peer(relay, &admin_address).await?;
            self.add_neighbours(&address).await?;
            self.client.list_joins(&address, self.prefix).await
        };
        result.await.map_err(|error| error.to_string())
    }
}
