//! Finds the tracks of one broadcast, and keeps a copy of each running.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use moq_net::{Error, StreamError, broadcast, origin};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trackmesh::{Path, Prefix, Source};
use trackmesh_auth::AccessPolicy;

use super::DRAIN_TIMEOUT;
use super::catalog::NamedTracks;
use super::mesh_track::MeshTrack;
use super::recreation::wait_for_recreation;
use super::track::{CopyOutcome, copy_track};
use crate::context::Phase;
use crate::egress::LiftedDenials;
use crate::ids::is_anonymous;
use crate::limits::MAX_TRACKS;
use crate::lite::Draft;
use crate::memory::MeteredPublisher;
use crate::names::{
    CATALOG_NAMES, TrackName, build_track_path, get_broadcast_name, get_broadcast_prefix, is_catalog_name,
};
use crate::origin::MAX_RECOVERY_AGE;
use crate::refusal::Refusal;

/// The delay before an expected track is requested again. It doubles up to [`MAX_RETRY_DELAY`].
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long a track that `--track` or a viewer names waits for the catalog, which says whether it is continuous.
const CATALOG_TIMEOUT: Duration = Duration::from_millis(250);
/// Bounds the time by which a session's close follows the errors of its tracks.
const CLOSE_REPORT_TIMEOUT: Duration = Duration::from_millis(100);
/// Bounds the time by which the end of a track follows its retraction, apart from the MoQ library's delay.
const TRACK_END_MARGIN: Duration = Duration::from_secs(5);
/// No encoder has a track with this name.
const PROBE_NAME: &str = "trackmesh-probe";

/// Returns how long a track has to end once it is retracted or removed.
pub(super) fn get_drain_timeout(version: moq_net::Version) -> Duration {
    match Draft::from_version(version).is_some_and(Draft::delays_track_end) {
        true => MAX_RECOVERY_AGE + TRACK_END_MARGIN,
        false => DRAIN_TIMEOUT,
    }
}

pub(super) struct BroadcastCopy {
    /// Has all that the client announces.
    pub origin: origin::Consumer,
    pub broadcast: broadcast::Consumer,
    pub version: moq_net::Version,
    /// The media to copy again, if the mesh has the broadcast from an earlier session of the same encoder.
    pub overlap_duration: Option<Duration>,
    pub prefix: Prefix,
    pub publisher: Arc<MeteredPublisher>,
    /// Only this broadcast's tracks belong to it, so it is ranked, and stalls, apart from the session's others.
    pub source: Source,
    pub policy: watch::Receiver<AccessPolicy>,
    pub phase: watch::Receiver<Phase>,
    /// Those of `--track`.
    pub extra_track_names: Vec<String>,
    /// The tracks that are requested only because a publisher without a catalog had them when the copy began.
    pub foreign_track_names: Vec<String>,
    /// The tracks that this gateway has denied since the copy began.
    pub denied_names: Mutex<HashSet<String>>,
    pub lifted_denials: LiftedDenials,
    pub named_tracks: watch::Sender<NamedTracks>,
    /// Once the session has closed, until when the encoder's next one can continue its tracks.
    pub reconnection_deadline: watch::Receiver<Option<Instant>>,
}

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

    /// Returns whether the earlier groups of the track `name` may be from a denied period. A denied catalog stands for
    /// the tracks that were not being copied.
    pub(super) fn was_denied(&self, name: &str) -> bool {
        let denied_names = self.denied_names.lock();
        [name].iter().chain(&CATALOG_NAMES).any(|name| denied_names.contains(*name))
    }

    /// Delays the end of a group or track, if the session's close has caused its `error` and the encoder can return.
    pub(super) async fn wait_for_reconnection(&self, error: &Error) {
        let may_be_close = match error {
            // An IETF client that leaves after `GOAWAY` cancels its streams first.
            Error::Stream(StreamError::Cancel) => *self.phase.borrow() != Phase::Serving,
            Error::Stream(_) | Error::Timeout | Error::Old => false,
            _ => true,
        };
        if !may_be_close || is_anonymous(self.source) {
            return;
        }
        let mut deadline = self.reconnection_deadline.clone();
        drop(timeout(CLOSE_REPORT_TIMEOUT, deadline.wait_for(Option::is_some)).await);
        let Some(deadline) = *deadline.borrow() else { return };
        drop(timeout_at(deadline, self.phase.clone().wait_for(|phase| *phase == Phase::Exiting)).await);
    }

    pub(super) async fn wait_for_catalogs(&self, condition: impl FnMut(&NamedTracks) -> bool) {
        drop(self.named_tracks.subscribe().wait_for(condition).await);
    }

    /// Returns whether a catalog names the track `name` as video or audio.
    pub(super) async fn is_continuous(&self, name: &str) -> bool {
        if !is_catalog_name(name) {
            let _ = timeout(CATALOG_TIMEOUT, self.wait_for_catalogs(NamedTracks::has_catalog)).await;
        }
        self.named_tracks.borrow().is_continuous(name)
    }

    /// Returns whether the client ignores track names, so that what it sends as a catalog is not one.
    async fn serves_any_name(&self) -> bool {
        let Ok(track) = self.broadcast.track(PROBE_NAME) else { return false };
        let receive_group = async { track.subscribe(None).await?.recv_group().await };
        matches!(timeout(MAX_RETRY_DELAY, receive_group).await, Ok(Ok(Some(_))))
    }
}
