//! `GET /v1/listing`: one level of the mesh's track tree, whether or not this relay carries it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::timeout;
use trackmesh::{ClientOptions, ListingEvent, Path, Prefix, Watcher};

use crate::Relay;
use crate::api::{RelayState, Selection};

/// Bounds the wait for earlier listings and for the watch to synchronise.
const LISTING_TIMEOUT: Duration = Duration::from_secs(15);

/// Allows one watch at a time, because each one pulls announcements across the mesh.
pub(crate) type WatchLock = Arc<Mutex<()>>;

#[derive(Serialize)]
pub(crate) struct Listing {
    /// Live tracks within the prefix.
    track_count: u64,
    /// The number of children before `limit` was applied.
    child_count: usize,
    children: Vec<Child>,
}

/// A path one segment below the prefix, or the prefix itself if it is a track.
#[derive(Serialize)]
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
        let listing = collect_listing(&mut watcher, &query.prefix, query.limit).await;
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
    let mut address = relay.get_listen_address();
    address.set_ip(match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
        ip => ip,
    });
    let mut options = ClientOptions::default().with_name("admin-listing");
    options.tls = relay.get_tls().map(|tls| tls.client_config.into());
    Watcher::connect([address.to_string()], options).await
}

#[deny(clippy::wildcard_enum_match_arm)]
async fn collect_listing(
    watcher: &mut Watcher,
    prefix: &Prefix,
    limit: usize,
) -> Result<Listing, trackmesh::Error> {
    watcher.set_interest([prefix.clone()].into_iter().collect());
    let child_depth = prefix.segments().count() + 1;
    let mut children: BTreeMap<Path, Child> = BTreeMap::new();
    loop {
        let (track, is_live) = match watcher.receive_event().await? {
            ListingEvent::Added { track, .. } => (track, true),
            ListingEvent::Removed { track, .. } => (track, false),
            ListingEvent::Synced { .. } => break,
            ListingEvent::SourceChanged { .. } => continue,
            event => unreachable!("`event` is {event:?}, which has no match arm"),
        };
        let child = children.entry(track.truncate(child_depth)).or_insert_with_key(|path| Child {
            path: path.to_string(),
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
        children: children.into_values().take(limit).collect(),
    })
}
