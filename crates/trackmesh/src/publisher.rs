//! The client that publishes tracks.

use std::sync::Arc;

use trackmesh_client_core::{Endpoint, PublisherCore, Timestamp};
use trackmesh_transport::read_clock;

use crate::driver::{Driver, Role, generate_seed};
use crate::{
    ClientOptions, CloseReason, Error, Metrics, Path, PublisherHealth, SessionStatus, Source, TrackHandle,
    TrackOptions,
};

/// `wait_for_capacity` waits above this backlog: a few batches, which stay in the CPU cache.
const MAX_UNSENT_BYTES: usize = 256 * 1024;

/// Publishes any number of tracks. Clones share its sessions.
///
/// Frames go into a cache, from which they are sent and, after a failover, sent again. Writing
/// therefore never waits, and works while reconnecting. Call [`finish`](Self::finish) at the end:
/// dropping the last clone closes the sessions without ending its tracks.
///
/// ```no_run
/// use trackmesh::{ClientOptions, Publisher};
///
/// # async fn run() -> Result<(), Box<dyn std::error::Error>> {
/// let publisher = Publisher::connect(["127.0.0.1:4443"], ClientOptions::default()).await?;
/// let track = publisher.create_track("/league/match-17/cam-4/720p".parse()?)?;
/// publisher.write_frame(track, true, b"keyframe")?;
/// publisher.write_frame(track, false, b"delta frame")?;
/// publisher.finish().await?;
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct Publisher {
    driver: Arc<Driver<PublisherRole>>,
}

/// Writes under the one lock and the one clock reading of [`Publisher::write_batch`].
pub struct BatchWriter<'a> {
    core: &'a mut PublisherCore,
    now: Timestamp,
}

struct PublisherRole {
    core: PublisherCore,
    unread_close: Option<CloseReason>,
    /// `finish` has ended every track, so clones may not start another.
    is_finishing: bool,
}

impl Publisher {
    /// Dials `relays` (`HOST:PORT`) in order, and returns once one answers.
    pub async fn connect(
        relays: impl IntoIterator<Item = impl Into<String>>,
        options: ClientOptions,
    ) -> Result<Self, Error> {
        let create_role = |now, config| PublisherRole {
            core: PublisherCore::new(now, config, generate_seed()),
            unread_close: None,
            is_finishing: false,
        };
        let driver = Driver::start(relays, options, create_role).await?;
        Ok(Self { driver: Arc::new(driver) })
    }

    /// Starts and announces a new epoch of `path`. A running epoch of that path and source ends first, and is still
    /// delivered whole. Its handle then accepts no more frames.
    pub fn create_track(&self, path: Path) -> Result<TrackHandle, Error> {
        self.write_batch(|writer| writer.create_track(path))
    }

    /// Like [`create_track`](Self::create_track), with `options`.
    pub fn create_track_with(&self, path: Path, options: TrackOptions) -> Result<TrackHandle, Error> {
        self.write_batch(|writer| writer.create_track_with(path, options))
    }

    /// Returns a source for [`TrackOptions::source`]. A publisher that serves several encoders gives each its own,
    /// so that each fails over alone.
    pub fn create_source(&self, source_priority: u8) -> Source {
        self.driver.shared.update(|state, now| state.role.core.create_source(now, source_priority))
    }

    /// Appends a frame. A group decodes alone, and the first frame of a track must start one.
    pub fn write_frame(&self, track: TrackHandle, is_group_start: bool, payload: &[u8]) -> Result<(), Error> {
        self.write_batch(|writer| writer.write_frame(track, is_group_start, payload))
    }

    /// Ends `track` after its last frame.
    pub fn end_track(&self, track: TrackHandle) -> Result<(), Error> {
        self.write_batch(|writer| writer.end_track(track))
    }

    /// Runs `write` under one lock. `write` must be brief, and must not call this publisher.
    pub fn write_batch<T>(
        &self,
        write: impl FnOnce(&mut BatchWriter<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.driver.shared.update(|state, now| match &state.terminal_error {
            Some(error) => Err(error.clone()),
            None if state.role.is_finishing => Err(Error::Closed),
            None => write(&mut BatchWriter { core: &mut state.role.core, now }),
        })
    }

    /// Waits until the unsent backlog is small. A writer that has no frame rate calls this between
    /// writes, so that it does not overrun the cache. Cancel-safe.
    pub async fn wait_for_capacity(&self) -> Result<(), Error> {
        let shared = &self.driver.shared;
        shared.wait_until(|state| (state.role.core.get_unsent_bytes() < MAX_UNSENT_BYTES).then_some(())).await
    }

    /// Waits until no relay's crash can lose the frames written so far. Relays recover frames from this publisher's
    /// cache, so that takes one retention (10 s) from the last write: do not await it between writes. Cancel-safe.
    ///
    /// It fails with [`Error::FramesLost`], at most 25 s after the last write, if the mesh has lost any frame of
    /// this publisher, or one has expired while the mesh may have been unable to fetch it.
    pub async fn flush(&self) -> Result<(), Error> {
        let shared = &self.driver.shared;
        let flush_id = shared.update(|state, now| state.role.core.request_flush(now));
        let has_lost_records = shared.wait_until(|state| {
            state.role.core.is_flush_complete(flush_id).then(|| state.role.core.has_lost_records())
        });
        if has_lost_records.await? { Err(Error::FramesLost) } else { Ok(()) }
    }

    /// Ends every track, which subscribers see at once. Then it waits and fails as [`flush`](Self::flush) does, and
    /// closes the sessions. It fails with [`Error::TrackDenied`] if a relay has denied a track.
    pub async fn finish(&self) -> Result<(), Error> {
        self.driver.shared.update(|state, now| {
            state.role.is_finishing = true;
            state.role.core.end_all_tracks(now);
        });
        let result = self.flush().await;
        self.driver.close().await;
        result?;
        self.get_health().last_denied_track.map_or(Ok(()), |track| Err(Error::TrackDenied(track)))
    }

    /// Waits for an active session to close, and returns the newest unread reason. A refusal is the error.
    /// Cancel-safe.
    pub async fn receive_session_close(&self) -> Result<CloseReason, Error> {
        self.driver.shared.wait_until(|state| state.role.unread_close.take()).await
    }

    /// Replaces the token, on the active session and on later ones.
    pub fn renew_token(&self, token: impl Into<String>) -> Result<(), Error> {
        Ok(self.driver.shared.update(|state, now| state.role.core.renew_token(now, token.into()))?)
    }

    /// Replaces `limits.cache_bytes`, so that several publishers can share one budget.
    pub fn set_cache_bytes(&self, cache_bytes: usize) {
        self.driver.shared.update(|state, now| state.role.core.set_cache_bytes(now, cache_bytes));
    }

    /// Returns this end's view of the active session, or `None` while reconnecting.
    pub fn get_session_status(&self) -> Option<SessionStatus> {
        self.driver.shared.lock().role.core.get_session_status(read_clock())
    }

    /// Returns whether relays deny tracks, and whether the cache holds less than one retention.
    pub fn get_health(&self) -> PublisherHealth {
        self.driver.shared.lock().role.core.get_health(read_clock())
    }

    /// Returns totals over all sessions.
    pub fn get_metrics(&self) -> Metrics {
        self.driver.shared.lock().role.core.get_metrics()
    }
}

impl BatchWriter<'_> {
    /// See [`Publisher::create_track`].
    pub fn create_track(&mut self, path: Path) -> Result<TrackHandle, Error> {
        Ok(self.core.create_track(self.now, path)?)
    }

    /// See [`Publisher::create_track_with`].
    pub fn create_track_with(&mut self, path: Path, options: TrackOptions) -> Result<TrackHandle, Error> {
        Ok(self.core.create_track_with(self.now, path, options)?)
    }

    /// See [`Publisher::create_source`].
    pub fn create_source(&mut self, source_priority: u8) -> Source {
        self.core.create_source(self.now, source_priority)
    }

    /// See [`Publisher::write_frame`].
    pub fn write_frame(
        &mut self,
        track: TrackHandle,
        is_group_start: bool,
        payload: &[u8],
    ) -> Result<(), Error> {
        Ok(self.core.write_frame(self.now, track, is_group_start, payload)?)
    }

    /// See [`Publisher::end_track`].
    pub fn end_track(&mut self, track: TrackHandle) -> Result<(), Error> {
        Ok(self.core.end_track(self.now, track)?)
    }
}

impl Role for PublisherRole {
    fn get_endpoint(&mut self) -> &mut impl Endpoint {
        &mut self.core
    }

    /// Any step can free capacity or confirm records.
    fn finish_step(&mut self, _now: Timestamp) -> bool {
        true
    }

    fn is_input_paused(&self) -> bool {
        false
    }

    fn record_close(&mut self, reason: CloseReason) {
        self.unread_close = Some(reason);
    }
}
