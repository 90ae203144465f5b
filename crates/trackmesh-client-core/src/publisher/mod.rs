//! The publisher: a responder with its own cache, which its relay has standing interest in (D9).

mod backlog;
mod confirmations;
mod deliveries;
mod flushes;
mod group_times;
mod health;
mod lifecycle;
mod outages;
mod renewals;
mod role;
mod seeks;
mod shares;
mod tracks;

pub use self::health::PublisherHealth;
use self::role::Publisher;
use crate::client::{Client, TokenSizeError, check_token};
use crate::engine::{Engine, implement_endpoint};
use crate::limits::{MAX_EPOCHS_PER_PATH, MAX_FRAME_BYTES};
use crate::status::{Metrics, SessionStatus};
use crate::store::{TrackId, TrackStore};
use crate::wire::RecordKind;
use crate::{ClientConfig, Epoch, Path, Scope, Seq, Timestamp};

/// One live track of a [`PublisherCore`].
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct TrackHandle {
    id: TrackId,
    epoch: Epoch,
}

impl TrackHandle {
    pub fn epoch(self) -> Epoch {
        self.epoch
    }
}

/// Settings of one track.
#[derive(Clone, Copy, Debug, Eq, PartialEq, getset::WithSetters)]
#[getset(set_with = "pub")]
#[non_exhaustive]
pub struct TrackOptions {
    /// The priority among the tracks of a link.
    pub priority: u8,
    /// `None` is the publisher's default source.
    pub source: Option<crate::Source>,
    /// Declares that the track never pauses, as video and audio do not. If it has no frame for 450 ms and three
    /// times its longest recent interval, subscribers of all tracks of its source switch to a backup.
    pub continuous: bool,
}

impl Default for TrackOptions {
    fn default() -> Self {
        Self { priority: crate::DEFAULT_PRIORITY, source: None, continuous: false }
    }
}

/// A refused call of a publisher. It changes nothing.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum PublishError {
    #[error("`/` is not a track path")]
    RootPath,
    #[error("frame has {byte_count} bytes, the limit is {MAX_FRAME_BYTES}")]
    FrameTooLarge { byte_count: usize },
    #[error("the first frame of track {track} must start a group")]
    MissingGroupStart { track: Path },
    #[error("the track with epoch {epoch} has ended")]
    TrackEnded { epoch: Epoch },
    #[error(
        "track {track} has reached the limit of {MAX_EPOCHS_PER_PATH} epochs that are live or recently ended"
    )]
    TooManyEpochs { track: Path },
}

/// The state machine of a publisher.
pub struct PublisherCore(Engine<Publisher>);

implement_endpoint!(PublisherCore);

impl PublisherCore {
    /// `seed` must be random for each instance: it determines the epochs.
    pub fn new(now: Timestamp, config: ClientConfig, seed: u64) -> Self {
        let client = Client::new(crate::PeerKind::Publisher, config);
        let node = client.build_node(now);
        let publisher = Publisher::new(&node.context, client, seed);
        Self(Engine::new(node, publisher))
    }

    /// Starts and announces a new epoch of `path`. A running epoch of that path and source ends first (S1).
    pub fn create_track(&mut self, now: Timestamp, path: Path) -> Result<TrackHandle, PublishError> {
        self.create_track_with(now, path, TrackOptions::default())
    }

    /// Returns a source that starts now, for a publisher that serves several encoders.
    pub fn create_source(&mut self, now: Timestamp, priority: u8) -> crate::Source {
        self.0.role.tracks.create_source(now, priority)
    }

    /// Like [`Self::create_track`], with `options`.
    pub fn create_track_with(
        &mut self,
        now: Timestamp,
        path: Path,
        options: TrackOptions,
    ) -> Result<TrackHandle, PublishError> {
        if path.is_root() {
            return Err(PublishError::RootPath);
        }
        if self.0.role.get_tracks().has_epochs(&path, MAX_EPOCHS_PER_PATH) {
            return Err(PublishError::TooManyEpochs { track: path });
        }
        if let Some(id) = self.0.role.tracks.find_running_epoch(&path, options.source) {
            self.end_track(now, TrackHandle { id, epoch: self.0.role.get_tracks()[id].epoch })?;
        }
        let id =
            self.0.update(now, |publisher, node| publisher.create_track(&mut node.context, path, options));
        Ok(TrackHandle { id, epoch: self.0.role.get_tracks()[id].epoch })
    }

    /// Returns the source of a `track` that has not ended.
    pub fn get_source(&self, track: TrackHandle) -> crate::Source {
        self.0.role.get_tracks()[track.id].metadata.source
    }

    /// Appends a frame, in fragments if it is large.
    pub fn write_frame(
        &mut self,
        now: Timestamp,
        track: TrackHandle,
        is_group_start: bool,
        payload: &[u8],
    ) -> Result<(), PublishError> {
        let group = count_groups(self.0.role.get_tracks(), track)?;
        if payload.len() > MAX_FRAME_BYTES {
            return Err(PublishError::FrameTooLarge { byte_count: payload.len() });
        }
        if group == 0 && !is_group_start {
            return Err(PublishError::MissingGroupStart {
                track: self.0.role.get_tracks()[track.id].path.clone(),
            });
        }
        let kind = if is_group_start { RecordKind::GroupStart { group } } else { RecordKind::Continuation };
        self.0
            .update(now, |publisher, node| publisher.write_frame(&mut node.context, track.id, kind, payload));
        Ok(())
    }

    pub fn end_track(&mut self, now: Timestamp, track: TrackHandle) -> Result<(), PublishError> {
        let group_count = count_groups(self.0.role.get_tracks(), track)?;
        self.0.update(now, |publisher, node| publisher.end_track(&mut node.context, track.id, group_count));
        Ok(())
    }

    pub fn end_all_tracks(&mut self, now: Timestamp) {
        let tracks = self.0.role.get_tracks();
        let ids = tracks
            .get_index()
            .iter_range(Scope::ANY, Path::root().to_range())
            .filter(|id| !tracks[*id].is_ended);
        for track in ids.map(|id| TrackHandle { id, epoch: tracks[id].epoch }).collect::<Vec<_>>() {
            self.end_track(now, track).expect("the track has not ended");
        }
    }

    /// Returns roughly the bytes written by the application and not yet passed to `poll_output`.
    pub fn get_unsent_bytes(&self) -> usize {
        self.0.role.count_unsent_bytes()
    }

    /// Starts a flush of all records written so far, and returns its id. It completes one retention after the
    /// last write. It waits half a retention longer for a confirmation or a late relay, and as long after an outage (D9).
    pub fn request_flush(&mut self, now: Timestamp) -> u64 {
        self.0.update(now, |publisher, node| publisher.request_flush(&mut node.context))
    }

    /// Returns whether any record was skipped for lag, or expired while the mesh may have been unable to fetch it.
    pub fn has_lost_records(&self) -> bool {
        self.0.role.has_lost_records
    }

    /// Returns whether the flush with `flush_id` is complete. It has succeeded unless records are
    /// [lost](Self::has_lost_records).
    pub fn is_flush_complete(&self, flush_id: u64) -> bool {
        self.0.role.flushes.is_complete(flush_id)
    }

    /// Returns whether the latest requested flush is [complete](Self::is_flush_complete).
    pub fn is_flushed(&self) -> bool {
        self.0.role.flushes.are_all_complete()
    }

    /// Presents a new token on the current session and on later ones.
    pub fn renew_token(&mut self, now: Timestamp, token: String) -> Result<(), TokenSizeError> {
        check_token(&token)?;
        self.0.update(now, |publisher, node| publisher.renew_token(&mut node.context, token));
        Ok(())
    }

    /// Replaces `limits.cache_bytes`. A lower limit applies from the next write.
    pub fn set_cache_bytes(&mut self, now: Timestamp, cache_bytes: usize) {
        self.0.update(now, |_, node| node.context.limits.cache_bytes = cache_bytes);
    }

    pub fn get_session_status(&self, now: Timestamp) -> Option<SessionStatus> {
        self.0.find_session_status(now, self.0.role.client.get_primary()?)
    }

    pub fn get_metrics(&self) -> Metrics {
        self.0.get_metrics()
    }
}

/// Returns how many groups a live track has begun.
#[inline]
fn count_groups(store: &TrackStore, handle: TrackHandle) -> Result<u64, PublishError> {
    let track = store.get(handle.id).filter(|track| track.epoch == handle.epoch && !track.is_ended);
    let track = track.ok_or(PublishError::TrackEnded { epoch: handle.epoch })?;
    Ok(if track.head_seq == Seq::ZERO { 0 } else { track.join.group + 1 })
}
