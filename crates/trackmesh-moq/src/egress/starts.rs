//! How sessions and the task that serves viewers agree on where a subscription starts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use trackmesh::Path;

use super::backfill::MAX_BACKFILL_DURATION;

/// The first group of a subscription that accepts no group but the newest.
pub(crate) const NEWEST_GROUP: u64 = u64::MAX;

/// A subscription begins once all clones of this are dropped.
pub(super) type StartBarrier = Arc<oneshot::Sender<()>>;

/// Asks for the groups from `group` that are younger than `max_age`.
pub(super) struct StartRequest {
    /// `None` stands for every track that has just started.
    pub path: Option<Path>,
    pub group: u64,
    pub max_age: Duration,
    pub barrier: StartBarrier,
}

#[derive(Clone)]
pub(crate) struct TrackStarts {
    sender: mpsc::UnboundedSender<StartRequest>,
    declared_starts: Arc<Mutex<HashMap<Path, u64>>>,
    /// That of the last call of [`Self::prepare_all_starts`].
    arrival_time: Arc<Mutex<Option<Instant>>>,
}

/// Tells viewers to expect groups that are still being fetched, until it is dropped.
pub(super) struct DeclaredStart(TrackStarts, Path);

impl TrackStarts {
    pub(super) fn new(sender: mpsc::UnboundedSender<StartRequest>) -> Self {
        Self { sender, declared_starts: Arc::default(), arrival_time: Arc::default() }
    }

    /// Returns once the track at `path` has its groups from `group` that are younger than `max_age`, or cannot get them.
    pub(crate) async fn prepare_start(&self, path: Path, group: u64, max_age: Duration) {
        self.send_request(Some(path), group, max_age).await
    }

    /// Returns once the tracks that have just started have their recent groups. It is for a new viewer whose
    /// subscriptions do not show where it has stopped on another gateway.
    pub(crate) async fn prepare_all_starts(&self) {
        *self.arrival_time.lock() = Some(Instant::now());
        self.send_request(None, 0, MAX_BACKFILL_DURATION).await
    }

    /// Returns whether such a viewer may still be making its first subscriptions.
    pub(super) fn expects_unnamed_start(&self) -> bool {
        self.arrival_time.lock().is_some_and(|time| time.elapsed() < MAX_BACKFILL_DURATION)
    }

    async fn send_request(&self, path: Option<Path>, group: u64, max_age: Duration) {
        let (barrier, completion) = oneshot::channel();
        // Sending fails only at shutdown.
        let _ = self.sender.send(StartRequest { path, group, max_age, barrier: barrier.into() });
        let _ = completion.await;
    }

    pub(super) fn declare_start(&self, path: &Path, sequence: u64) -> DeclaredStart {
        self.declared_starts.lock().insert(path.clone(), sequence);
        DeclaredStart(self.clone(), path.clone())
    }

    pub(crate) fn get_declared_start(&self, path: &Path) -> Option<u64> {
        self.declared_starts.lock().get(path).copied()
    }
}

impl Drop for DeclaredStart {
    fn drop(&mut self) {
        self.0.declared_starts.lock().remove(&self.1);
    }
}
