//! What sessions and the admin API need from the task that serves viewers.

use std::sync::Arc;

use moq_net::origin;
use tokio::sync::{mpsc, watch};
use trackmesh::{Prefix, SubscriberHandle, WatcherHandle};

use super::switches::SwitchCounters;
use crate::ingest::MAX_TRACKS;
use crate::names::TrackName;

/// The prefix and the source id of a local encoder's broadcast, and the channel that requests tracks from it.
pub(super) type LocalEncoder = (Prefix, u64, mpsc::Sender<TrackName>);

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
    /// Announces the broadcast at `prefix` until the result is closed. It receives the names of the
    /// tracks that viewers request, in it or below it.
    pub(crate) fn register_encoder(&self, prefix: Prefix, source_id: u64) -> mpsc::Receiver<TrackName> {
        let (sender, receiver) = mpsc::channel(MAX_TRACKS);
        // Sending fails only at shutdown.
        let _ = self.encoder_sender.send((prefix, source_id, sender));
        receiver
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
