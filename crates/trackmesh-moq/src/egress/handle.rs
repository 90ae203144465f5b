//! What sessions and the admin API need from the task that serves viewers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use moq_net::origin;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use trackmesh::{Path, Prefix, SubscriberHandle, WatcherHandle};

use super::lifted_denials::LiftedDenials;
use super::listing::ListingRequest;
use super::starts::TrackStarts;
use super::switches::SwitchCounters;
use crate::limits::MAX_TRACKS;
use crate::listings::Listings;
use crate::names::TrackName;

/// A task that has not swept its tracks for this long is not forwarding frames either.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// What the task has done. It is one task, so it can be saturated while other threads are idle.
pub(super) struct TaskActivity {
    pub busy_duration: Duration,
    pub sweep_time: Instant,
    /// The bytes per second of the prefetched siblings, and the number of tracks that the limits exclude.
    pub prefetch: (f64, usize),
}

/// What ingest asks of the task about the broadcast at a prefix, whose encoder has a source id.
pub(super) enum EncoderRequest {
    List(ListingRequest),
    /// Has the channel that requests tracks from the encoder.
    Register(Prefix, u64, mpsc::Sender<TrackName>),
}

/// What a replay does with a track.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum TrackKind {
    /// Video or audio from a MoQ encoder, which is delayed.
    Media,
    /// Video or audio from `pub` or the library. Its past frames have no timestamps, so it is refused.
    UntimedMedia,
    /// A catalog, or another track whose timestamps say nothing of the present time. It stays live.
    Sparse,
}

pub(crate) struct EgressHandle {
    /// Has every broadcast that viewers may get.
    pub origin: origin::Consumer,
    pub listings: Listings,
    pub switches: Arc<SwitchCounters>,
    pub starts: TrackStarts,
    pub lifted_denials: LiftedDenials,
    pub(super) subscriber: watch::Receiver<SubscriberHandle>,
    pub(super) watcher: WatcherHandle,
    pub(super) encoder_sender: mpsc::UnboundedSender<EncoderRequest>,
    pub(super) kind_sender: mpsc::UnboundedSender<(Path, oneshot::Sender<TrackKind>)>,
    pub(super) unlisted_prefix_count: watch::Receiver<usize>,
    pub(super) activity: Arc<Mutex<TaskActivity>>,
}

impl EgressHandle {
    /// Waits for the close of the sessions that name the gateway's admin address. Relays then stop listing it.
    pub(crate) async fn wait_for_deregistration(&self) {
        self.watcher.wait_for_close().await;
    }

    /// Answers `request` from the gateway's own listing.
    pub(crate) fn request_listing(&self, request: ListingRequest) {
        // Sending fails only at shutdown.
        let _ = self.encoder_sender.send(EncoderRequest::List(request));
    }

    /// Announces the broadcast at `prefix` until the returned channel is closed. That receives `track_names`, and then those
    /// that viewers request, in it or below it.
    pub(crate) fn register_encoder(
        &self,
        prefix: Prefix,
        source_id: u64,
        track_names: Vec<String>,
    ) -> mpsc::Receiver<TrackName> {
        let (sender, receiver) = mpsc::channel(MAX_TRACKS + track_names.len());
        track_names.into_iter().for_each(|name| drop(sender.try_send((prefix.clone(), name))));
        // Sending fails only at shutdown.
        let _ = self.encoder_sender.send(EncoderRequest::Register(prefix, source_id, sender));
        receiver
    }

    /// Returns whether the mesh has been listed, and a relay is connected.
    pub(crate) fn is_ready(&self) -> bool {
        *self.unlisted_prefix_count.borrow() == 0 && self.subscriber.borrow().get_session_status().is_some()
    }

    /// Returns `None` unless the track has a viewer.
    pub(crate) async fn get_track_kind(&self, path: Path) -> Option<TrackKind> {
        let (reply, kind) = oneshot::channel();
        self.kind_sender.send((path, reply)).ok()?;
        kind.await.ok()
    }

    /// Returns the id of the relay from which viewers are served.
    pub(crate) fn get_active_relay(&self) -> Option<String> {
        Some(self.subscriber.borrow().get_session_status()?.peer)
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.activity.lock().sweep_time.elapsed() > STALL_TIMEOUT
    }

    pub(crate) fn get_busy_duration(&self) -> Duration {
        self.activity.lock().busy_duration
    }

    /// Returns the bytes per second of the prefetched siblings, and the number of tracks that the limits exclude.
    pub(crate) fn get_prefetch_usage(&self) -> (f64, usize) {
        self.activity.lock().prefetch
    }

    pub(crate) fn get_fallback_token(&self) -> Option<String> {
        self.subscriber.borrow().get_fallback_token()
    }

    pub(crate) fn renew_token(&self, token: &str) -> Result<(), trackmesh::Error> {
        self.subscriber.borrow().renew_token(token)?;
        self.watcher.renew_token(token)
    }
}
