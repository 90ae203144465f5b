//! Finds the tracks of one broadcast, and keeps a copy of each running.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use moq_net::{broadcast, origin};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use trackmesh::{Path, Prefix, Publisher, Source, TrackOptions};
use trackmesh_auth::AccessPolicy;

use super::catalog::{CATALOG_NAMES, CatalogTrack, is_catalog_name};
use super::track::copy_track;
use crate::names::{TrackName, build_track_path, get_broadcast_name, get_broadcast_prefix};
use crate::refusal::Refusal;

/// Live tracks of one broadcast. A hang catalog has at most 64 renditions.
pub(crate) const MAX_TRACKS: usize = 256;
/// The delay before an expected track is requested again. It doubles up to [`MAX_RETRY_DELAY`].
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long a track that `--track` or a viewer names waits for the catalog, which says whether it is continuous.
const CATALOG_TIMEOUT: Duration = Duration::from_millis(250);
/// No encoder has a track with this name.
const PROBE_NAME: &str = "trackmesh-probe";

pub(super) struct BroadcastCopy {
    /// Has all that the client announces.
    pub origin: origin::Consumer,
    pub broadcast: broadcast::Consumer,
    pub version: moq_net::Version,
    /// Whether the mesh has the broadcast from an earlier session of the same encoder.
    pub is_migration: bool,
    pub prefix: Prefix,
    pub publisher: Publisher,
    /// Only this broadcast's tracks belong to it, so it is ranked, and stalls, apart from the session's others.
    pub source: Source,
    pub policy: watch::Receiver<AccessPolicy>,
    /// The running tracks that a catalog names as video or audio, or `None` until the client has served a catalog.
    pub continuous_names: watch::Sender<Option<HashSet<String>>>,
}

impl BroadcastCopy {
    /// Copies the catalogs, the tracks in `names`, those that a catalog names and those that viewers
    /// request, until the broadcast and all its tracks have ended.
    pub(super) async fn copy_tracks(
        self: Arc<Self>,
        mut names: Vec<String>,
        mut requested_names: mpsc::Receiver<TrackName>,
    ) -> Result<(), Refusal> {
        names.extend(CATALOG_NAMES.map(String::from));
        let (track_sender, mut track_receiver) = mpsc::channel(1);
        // Viewers' requests have their own limit, so that they cannot cause a refusal of the encoder.
        let (mut live_paths, mut tracks, mut requested_tracks) =
            (HashSet::new(), JoinSet::new(), JoinSet::new());
        let (mut expected_names, mut is_closed) = (HashSet::new(), false);
        loop {
            for name in names.drain(..) {
                let path = build_track_path(&self.prefix, &name)?;
                if !live_paths.insert(path.clone()) {
                    expected_names.insert(name);
                } else if tracks.len() >= MAX_TRACKS {
                    return Err(Refusal::TooManyTracks { broadcast: self.prefix.clone() });
                } else {
                    tracks.spawn(self.clone().follow_track(name, path, true, track_sender.clone()));
                }
            }
            if is_closed && live_paths.is_empty() {
                return Ok(());
            }
            tokio::select! {
                biased;
                Some(new_tracks) = track_receiver.recv() => {
                    let continuous_names = new_tracks.iter().filter(|track| track.is_continuous).map(|track| track.name.clone());
                    self.continuous_names.send_modify(|names| names.get_or_insert_default().extend(continuous_names));
                    names.extend(new_tracks.into_iter().map(|track| track.name));
                }
                Some(result) = tracks.join_next() => {
                    let (name, path) = result.expect("ingest does not panic")?;
                    live_paths.remove(&path);
                    expected_names.remove(&name);
                    self.continuous_names.send_modify(|names| names.iter_mut().for_each(|names| _ = names.remove(&name)));
                }
                Some(result) = requested_tracks.join_next() => {
                    let (name, path) = result.expect("ingest does not panic")?;
                    live_paths.remove(&path);
                    names.extend(expected_names.take(&name));
                }
                _ = self.broadcast.closed(), if !is_closed => {
                    requested_names.close();
                    is_closed = true;
                }
                Some((prefix, name)) = requested_names.recv() => {
                    if let Ok(path) = build_track_path(&prefix, &name)
                        && requested_tracks.len() < MAX_TRACKS
                        && live_paths.insert(path.clone())
                    {
                        requested_tracks.spawn(self.clone().follow_track(name, path, false, track_sender.clone()));
                    }
                }
            }
        }
    }

    /// Copies one track while it is not denied, and returns `name` and `path` at its end. One that
    /// `is_expected` is requested until the client has it, because an encoder may create it late.
    async fn follow_track(
        self: Arc<Self>,
        name: String,
        path: Path,
        is_expected: bool,
        track_sender: mpsc::Sender<Vec<CatalogTrack>>,
    ) -> Result<(String, Path), Refusal> {
        let (mut policy, mut retry_delay) = (self.policy.clone(), MIN_RETRY_DELAY);
        let is_denied = |policy: &AccessPolicy| policy.deny_list.prefixes.covers(&path);
        let prefix = get_broadcast_prefix(&path);
        let broadcast = match prefix == self.prefix {
            true => Some(self.broadcast.clone()),
            false => self.origin.request_broadcast(get_broadcast_name(&prefix)).await.ok(),
        };
        while let Some(Ok(track)) = broadcast.as_ref().map(|broadcast| broadcast.track(&name)) {
            let copy = copy_track(&self, track, path.clone(), track_sender.clone());
            let result = tokio::select! {
                biased;
                _ = policy.wait_for(is_denied) => None,
                result = copy => Some(result),
            };
            let has_ended = match result {
                None => false,
                Some(Err(Refusal::MalformedCatalog(_))) if self.serves_any_name().await => true,
                Some(was_served) => {
                    was_served? || is_catalog_name(&name) && self.continuous_names.borrow().is_some()
                }
            };
            if has_ended || !is_expected || timeout(retry_delay, self.broadcast.closed()).await.is_ok() {
                break;
            }
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
        Ok((name, path))
    }

    /// Returns the options of the mesh track for track `name`.
    pub(super) async fn build_track_options(&self, name: &str) -> TrackOptions {
        let mut names = self.continuous_names.subscribe();
        if !is_catalog_name(name) {
            drop(timeout(CATALOG_TIMEOUT, names.wait_for(Option::is_some)).await);
        }
        let is_continuous = names.borrow().as_ref().is_some_and(|names| names.contains(name));
        TrackOptions::default().with_source(Some(self.source)).with_continuous(is_continuous)
    }

    /// Returns whether the client ignores track names, so that what it sends as a catalog is not one.
    async fn serves_any_name(&self) -> bool {
        let Ok(track) = self.broadcast.track(PROBE_NAME) else { return false };
        let receive_group = async { track.subscribe(None).await?.recv_group().await };
        matches!(timeout(MAX_RETRY_DELAY, receive_group).await, Ok(Ok(Some(_))))
    }
}
