//! How sessions and the task that serves viewers agree on where a subscription starts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use trackmesh::Path;

/// The first group of a subscription that accepts no group but the newest.
pub(crate) const NEWEST_GROUP: u64 = u64::MAX;

/// A subscription that names its first group. It begins when `reply` is dropped.
pub(super) struct StartRequest {
    pub path: Path,
    pub group: u64,
    pub max_age: Duration,
    pub reply: oneshot::Sender<()>,
}

#[derive(Clone)]
pub(crate) struct TrackStarts {
    sender: mpsc::UnboundedSender<StartRequest>,
    declared_starts: Arc<Mutex<HashMap<Path, u64>>>,
}

/// Tells viewers to expect groups that are still being fetched, until it is dropped.
pub(super) struct DeclaredStart(TrackStarts, Path);

impl TrackStarts {
    pub(super) fn new(sender: mpsc::UnboundedSender<StartRequest>) -> Self {
        Self { sender, declared_starts: Arc::default() }
    }

    /// Returns once the track at `path` has its groups from `group` that are younger than `max_age`, or cannot get them.
    pub(crate) async fn prepare_start(&self, path: Path, group: u64, max_age: Duration) {
        let (reply, completion) = oneshot::channel();
        // Sending fails only at shutdown.
        let _ = self.sender.send(StartRequest { path, group, max_age, reply });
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
