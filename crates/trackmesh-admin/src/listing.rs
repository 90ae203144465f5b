//! `GET /v1/listing`: one level of the mesh's track tree, whether or not this relay carries it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::timeout;
use trackmesh::{ClientOptions, ListingEvent, Watcher};

use crate::api::{RelayState, Selection};
use crate::{Relay, to_dial_address};

/// Bounds the wait for earlier listings and for the watch to synchronise.
const LISTING_TIMEOUT: Duration = Duration::from_secs(15);

/// Allows one watch at a time, because each one pulls announcements across the mesh.
pub(crate) type WatchLock = Arc<Mutex<()>>;

#[derive(Deserialize, Serialize)]
pub(crate) struct Listing {
    /// Live tracks within the prefix whose path contains `search`.
    pub track_count: u64,
    /// The number of children before `offset` and `limit` were applied.
    child_count: usize,
    children: Vec<Child>,
    /// The paths of up to `example_count` of the tracks, at any depth.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub example_tracks: BTreeSet<String>,
}

/// A path one segment below the prefix, or the prefix itself if it is a track.
#[derive(Deserialize, Serialize)]
struct Child {
    path: String,
    is_track: bool,
    /// Live tracks at or below `path`.
    track_count: u64,
}

pub(crate) async fn get_listing(
    State(relay): RelayState,
    Extension(lock): Extension<WatchLock>,
    Query(query): Query<Selection>,
) -> Result<Json<Listing>, (StatusCode, String)> {
    let listing = timeout(LISTING_TIMEOUT, async {
        let _guard = lock.lock().await;
        let mut watcher = connect_watcher(&*relay).await?;
        let listing = collect_listing(&mut watcher, &query).await;
        watcher.close().await;
        listing
    });
    match listing.await {
        Ok(Ok(listing)) => Ok(Json(listing)),
        Ok(Err(error)) => Err((StatusCode::BAD_GATEWAY, format!("cannot watch {}: {error}", query.prefix))),
        Err(_) => Err((
            StatusCode::GATEWAY_TIMEOUT,
            format!("no listing of {} within {LISTING_TIMEOUT:?}", query.prefix),
        )),
    }
}

/// Connects to the relay's own listener. The relay's certificate authorises the watch.
async fn connect_watcher(relay: &dyn Relay) -> Result<Watcher, trackmesh::Error> {
    let address = to_dial_address(relay.get_listen_address());
    let mut options = ClientOptions::default().with_name("admin-listing");
    options.tls = relay.get_tls().map(|tls| tls.client_config.into());
    Watcher::connect([address.to_string()], options).await
}

#[deny(clippy::wildcard_enum_match_arm)]
async fn collect_listing(
    watcher: &mut Watcher,
    Selection { prefix, search, offset, limit, example_count }: &Selection,
) -> Result<Listing, trackmesh::Error> {
    watcher.set_interest([prefix.clone()].into_iter().collect());
    let child_depth = prefix.segments().count() + 1;
    let mut children: BTreeMap<(String, String), Child> = BTreeMap::new();
    let mut example_tracks = BTreeSet::new();
    loop {
        let (track, is_live) = match watcher.receive_event().await? {
            ListingEvent::Added { track, .. } => (track, true),
            ListingEvent::Removed { track, .. } => (track, false),
            ListingEvent::Synced { .. } => break,
            ListingEvent::SourceChanged { .. } => continue,
            event => unreachable!("`event` is {event:?}, which has no match arm"),
        };
        if !track.as_str().contains(search) {
            continue;
        }
        if !is_live {
            example_tracks.remove(track.as_str());
        } else if example_tracks.len() < *example_count {
            example_tracks.insert(track.to_string());
        }
        let path = track.truncate(child_depth).to_string();
        let child = children.entry((pad_numbers(&path), path)).or_insert_with_key(|(_, path)| Child {
            path: path.clone(),
            is_track: false,
            track_count: 0,
        });
        child.track_count = child.track_count.saturating_add_signed(if is_live { 1 } else { -1 });
        if child.path == track.as_str() {
            child.is_track = is_live;
        }
    }
    children.retain(|_, child| child.track_count > 0);
    Ok(Listing {
        track_count: children.values().map(|child| child.track_count).sum(),
        child_count: children.len(),
        children: children.into_values().skip(*offset).take(*limit).collect(),
        example_tracks,
    })
}

/// Returns a sort key in which `cam-9` precedes `cam-10`.
fn pad_numbers(path: &str) -> String {
    let characters = Vec::from_iter(path.chars());
    let runs = characters.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    let padded_runs = runs.flat_map(|run| {
        let width: usize = if run[0].is_ascii_digit() { 10 } else { 0 };
        std::iter::repeat_n(&'0', width.saturating_sub(run.len())).chain(run)
    });
    padded_runs.collect()
}
