//! What the copies of one broadcast's tracks share.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use moq_net::{Error, StreamError, broadcast, origin};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use trackmesh::{Prefix, Source};
use trackmesh_auth::AccessPolicy;

use super::catalog::NamedTracks;
use crate::context::Phase;
use crate::egress::LiftedDenials;
use crate::ids::is_anonymous;
use crate::memory::MeteredPublisher;
use crate::names::{CATALOG_NAMES, is_catalog_name};

/// How long a track that `--track` or a viewer names waits for the catalog, which says whether it is continuous.
const CATALOG_TIMEOUT: Duration = Duration::from_millis(250);
/// Bounds the time by which a session's close follows the errors of its tracks.
const CLOSE_REPORT_TIMEOUT: Duration = Duration::from_millis(100);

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
}
