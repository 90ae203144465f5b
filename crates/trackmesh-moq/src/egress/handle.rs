//! What sessions and the admin API need from the task that serves viewers.

use std::sync::Arc;

use moq_net::origin;
use tokio::sync::{mpsc, oneshot, watch};
use trackmesh::{Prefix, SubscriberHandle, WatcherHandle};

use super::switches::SwitchCounters;
use crate::ingest::MAX_TRACKS;
use crate::names::TrackName;

/// The prefix and the source id of a local encoder's broadcast, the channel that requests tracks from it, and the one
/// that tells it whether the source id is listed.
pub(super) type LocalEncoder = (Prefix, u64, mpsc::Sender<TrackName>, oneshot::Sender<bool>);

pub(crate) struct EgressHandle {
    /// Has every broadcast that viewers may get.
    pub origin: origin::Consumer,
    pub switches: Arc<SwitchCounters>,
    pub subscriber: SubscriberHandle,
    pub(super) watcher: WatcherHandle,
    pub(super) encoder_sender: mpsc::UnboundedSender<LocalEncoder>,
    pub(super) unlisted_prefix_count: watch::Receiver<usize>,
}

impl EgressHandle {
    /// Announces the broadcast at `prefix` until the returned channel is closed. That receives the names of the tracks
    /// that viewers request, in it or below it. Also returns whether the mesh has `source_id` from another session.
    pub(crate) async fn register_encoder(
        &self,
        prefix: Prefix,
        source_id: u64,
    ) -> (mpsc::Receiver<TrackName>, bool) {
        let ((sender, receiver), (reply, is_listed)) = (mpsc::channel(MAX_TRACKS), oneshot::channel());
        // Sending fails only at shutdown.
        let _ = self.encoder_sender.send((prefix, source_id, sender, reply));
        (receiver, is_listed.await == Ok(true))
    }

    /// Returns whether the mesh has been listed, and a relay is connected.
    pub(crate) fn is_ready(&self) -> bool {
        *self.unlisted_prefix_count.borrow() == 0 && self.subscriber.get_session_status().is_some()
    }

    pub(crate) fn renew_token(&self, token: &str) -> Result<(), trackmesh::Error> {
        self.subscriber.renew_token(token)?;
        self.watcher.renew_token(token)
    }
}
