//! Finds the tracks of one broadcast, and keeps a copy of each running.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trackmesh::Path;
use trackmesh_auth::AccessPolicy;

use super::broadcast_state::BroadcastCopy;
use super::catalog::NamedTracks;
use super::durations::get_drain_timeout;
use super::mesh_track::MeshTrack;
use super::recreation::wait_for_recreation;
use super::track::{CopyOutcome, copy_track};
use crate::limits::MAX_TRACKS;
use crate::names::{
    CATALOG_NAMES, TrackName, build_track_path, get_broadcast_name, get_broadcast_prefix, is_catalog_name,
};
use crate::refusal::Refusal;

/// The delay before an expected track is requested again. It doubles up to [`MAX_RETRY_DELAY`].
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// No encoder has a track with this name.
const PROBE_NAME: &str = "trackmesh-probe";

impl BroadcastCopy {
    /// Copies the catalogs, the extra tracks, those that a catalog names and those that viewers request. Once the
    /// broadcast has ended, they have [`get_drain_timeout`] to end too.
    pub(super) async fn copy_tracks(
        self: Arc<Self>,
        mut requested_names: mpsc::Receiver<TrackName>,
    ) -> Result<(), Refusal> {
        let mut names = [&self.extra_track_names[..], &CATALOG_NAMES.map(String::from)].concat();
        // Viewers' requests have their own limit, so that they cannot cause a refusal of the encoder.
        let (mut live_paths, mut tracks, mut requested_tracks) =
            (HashSet::new(), JoinSet::new(), JoinSet::new());
        let (mut named_tracks, mut is_closed) = (self.named_tracks.subscribe(), false);
        let mut drain_timer = pin!(async { sleep(get_drain_timeout(self.version)).await });
        loop {
            for name in names.drain(..) {
                let path = build_track_path(&self.prefix, &name)?;
                if !live_paths.insert(path.clone()) {
                    continue;
                } else if tracks.len() >= MAX_TRACKS + CATALOG_NAMES.len() {
                    return Err(Refusal::TooManyTracks { broadcast: self.prefix.clone() });
                }
                tracks.spawn(self.clone().follow_track(name, path));
            }
            if is_closed && live_paths.is_empty() {
                return Ok(());
            }
            let result = tokio::select! {
                biased;
                _ = self.broadcast.closed(), if !is_closed => {
                    requested_names.close();
                    is_closed = true;
                    continue;
                }
                () = &mut drain_timer, if is_closed => return Ok(()),
                Some(result) = tracks.join_next() => result,
                Some(result) = requested_tracks.join_next() => result,
                Ok(()) = named_tracks.changed(), if !is_closed => {
                    names.extend(named_tracks.borrow().iter_names().cloned());
                    continue;
                }
                Some((prefix, name)) = requested_names.recv() => {
                    if let Ok(path) = build_track_path(&prefix, &name)
                        && requested_tracks.len() < MAX_TRACKS
                        && live_paths.insert(path.clone())
                    {
                        requested_tracks.spawn(self.clone().follow_track(name, path));
                    }
                    continue;
                }
            };
            live_paths.remove(&result.expect("ingest does not panic")?);
            // A catalog may have named the track again while its copy was ending.
            named_tracks.mark_changed();
        }
    }

    /// Copies one track while it is not denied, and returns `path` at its end.
    ///
    /// An expected track is requested until the client has it, because an encoder may create it late, or again. Its mesh
    /// track stays open meanwhile, and after the client has finished it. Later viewers then still get its last group,
    /// and a continuous one stalls its source.
    async fn follow_track(self: Arc<Self>, name: String, path: Path) -> Result<Path, Refusal> {
        let (mut policy, mut retry_delay) = (self.policy.clone(), MIN_RETRY_DELAY);
        let is_denied = |policy: &AccessPolicy| policy.deny_list.prefixes.covers(&path);
        let prefix = get_broadcast_prefix(&path);
        let broadcast = match prefix == self.prefix {
            true => Some(self.broadcast.clone()),
            false => self.origin.request_broadcast(get_broadcast_name(&prefix)).await.ok(),
        };
        let (mut output, mut was_served) =
            (MeshTrack::new(self.publisher.clone(), self.source, path.clone()), false);
        let mut was_absent = false;
        while let Some(broadcast) = &broadcast
            && let Ok(track) = broadcast.track(&name)
        {
            let result = tokio::select! {
                biased;
                _ = policy.wait_for(is_denied) => None,
                result = copy_track(&self, track, &mut output, was_absent) => Some(result),
            };
            let outcome = match result {
                Some(Err(Refusal::MalformedCatalog(_))) if self.serves_any_name().await => break,
                result => result.transpose()?,
            };
            match outcome {
                None => {
                    output.end_epoch();
                    self.denied_names.lock().insert(name.clone());
                }
                Some(CopyOutcome::Unserved) => {}
                Some(_) => (was_served, retry_delay) = (true, MIN_RETRY_DELAY),
            }
            was_absent = matches!(outcome, Some(CopyOutcome::Unserved | CopyOutcome::Aborted));
            let is_finished = outcome == Some(CopyOutcome::Finished);
            let is_expected = |tracks: &NamedTracks| {
                prefix == self.prefix
                    && match is_catalog_name(&name) {
                        // A denial cancels the copy before its outcome is known.
                        true => was_served || outcome.is_none() || !tracks.has_catalog(),
                        false => tracks.contains_track(&name) || self.extra_track_names.contains(&name),
                    }
            };
            let follow_finished_track = async {
                if !self.named_tracks.borrow().is_continuous(&name) {
                    output.repeat_track_end().await?;
                }
                wait_for_recreation(broadcast, &name, &output).await;
                Ok::<_, Refusal>(())
            };
            tokio::select! {
                _ = self.broadcast.closed() => break,
                () = self.wait_for_catalogs(|tracks| !is_expected(tracks)) => break,
                _ = policy.wait_for(is_denied), if is_finished => continue,
                result = follow_finished_track, if is_finished => {
                    result?;
                    output.end_epoch();
                    continue;
                }
                () = sleep(retry_delay), if !is_finished => {}
            }
            // The last catalog stays valid until the client sends another.
            if outcome.is_some() && !is_catalog_name(&name) {
                output.mark_absent(self.named_tracks.borrow().is_continuous(&name))?;
            }
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
        Ok(path)
    }

    /// Returns whether the client ignores track names, so that what it sends as a catalog is not one.
    async fn serves_any_name(&self) -> bool {
        let Ok(track) = self.broadcast.track(PROBE_NAME) else { return false };
        let receive_group = async { track.subscribe(None).await?.recv_group().await };
        matches!(timeout(MAX_RETRY_DELAY, receive_group).await, Ok(Ok(Some(_))))
    }
}
