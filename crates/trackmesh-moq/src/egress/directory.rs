//! Turns the mesh's listing into MoQ announcements: the parent of a live track is a broadcast.

use std::collections::HashMap;

use moq_net::{broadcast, origin, track};
use tokio::sync::mpsc;
use trackmesh::{Epoch, Path, Prefix};

use crate::names::{build_track_path, get_broadcast_name, get_broadcast_prefix};

/// A viewer's request for the mesh track at `path`.
pub(super) struct TrackRequest {
    pub path: Path,
    pub request: track::Request,
    /// The announcement through which the request came.
    pub broadcast: broadcast::Consumer,
}

pub(super) struct Directory {
    pub origin: origin::Producer,
    request_sender: mpsc::Sender<TrackRequest>,
    broadcasts: HashMap<Prefix, Broadcast>,
}

#[derive(Default)]
struct Broadcast {
    /// `None` if MoQ cannot express the broadcast's name.
    announcement: Option<Announcement>,
    /// The listed tracks, each with the epoch that this announcement has served.
    tracks: HashMap<Path, Option<Epoch>>,
}

/// Dropping it retracts the broadcast. Tracks that viewers already have continue.
struct Announcement(broadcast::Producer);

impl Directory {
    pub(super) fn new(origin: origin::Producer, request_sender: mpsc::Sender<TrackRequest>) -> Self {
        Self { origin, request_sender, broadcasts: HashMap::new() }
    }

    pub(super) fn contains_track(&self, track: &Path) -> bool {
        self.broadcasts
            .get(&get_broadcast_prefix(track))
            .is_some_and(|entry| entry.tracks.contains_key(track))
    }

    pub(super) fn add_track(&mut self, track: Path) {
        let prefix = get_broadcast_prefix(&track);
        let broadcast = self.broadcasts.entry(prefix.clone()).or_default();
        if broadcast.tracks.is_empty() {
            broadcast.announcement = Announcement::create(&self.origin, prefix, self.request_sender.clone());
        }
        broadcast.tracks.entry(track).or_default();
    }

    pub(super) fn remove_track(&mut self, track: &Path) {
        let prefix = get_broadcast_prefix(track);
        let Some(broadcast) = self.broadcasts.get_mut(&prefix) else { return };
        broadcast.tracks.remove(track);
        if broadcast.tracks.is_empty() {
            self.broadcasts.remove(&prefix);
        }
    }

    /// Binds `track` to `epoch` for the life of its announcement. Returns false if it has another.
    ///
    /// MoQ has no epochs. Its clients retry an aborted track, and would continue a group of the old
    /// publisher with frames of the new one.
    pub(super) fn bind_epoch(&mut self, track: &Path, epoch: Epoch) -> bool {
        let broadcast = self.broadcasts.get_mut(&get_broadcast_prefix(track));
        let bound_epoch = broadcast.and_then(|broadcast| broadcast.tracks.get_mut(track));
        bound_epoch.is_none_or(|bound_epoch| *bound_epoch.get_or_insert(epoch) == epoch)
    }

    /// Retracts the broadcast of `track` and announces it anew, which makes players start again.
    /// Returns the broadcast's tracks.
    pub(super) fn replace_announcement(&mut self, track: &Path) -> Vec<Path> {
        let broadcast = self.broadcasts.remove(&get_broadcast_prefix(track)).unwrap_or_default();
        drop(broadcast.announcement);
        broadcast.tracks.into_keys().inspect(|path| self.add_track(path.clone())).collect()
    }
}

impl Announcement {
    fn create(
        origin: &origin::Producer,
        prefix: Prefix,
        request_sender: mpsc::Sender<TrackRequest>,
    ) -> Option<Self> {
        let producer = origin.create_broadcast(get_broadcast_name(&prefix)).ok()?;
        let requests = producer.dynamic();
        // Clients resume tracks across announcements that have the same first hop.
        let hops = vec![moq_net::Hop::random()].try_into().ok()?;
        producer.announce(origin::Route::default().with_hops(hops)).ok()?;
        tokio::spawn(forward_requests(requests, prefix, request_sender));
        Some(Self(producer))
    }
}

impl Drop for Announcement {
    fn drop(&mut self) {
        self.0.close();
    }
}

async fn forward_requests(
    mut requests: broadcast::Dynamic,
    prefix: Prefix,
    request_sender: mpsc::Sender<TrackRequest>,
) {
    while let Ok(request) = requests.requested_track().await {
        match build_track_path(&prefix, request.name()) {
            // Sending fails only at shutdown, and dropping the request rejects it.
            Ok(path) => {
                drop(request_sender.send(TrackRequest { path, request, broadcast: requests.consume() }).await)
            }
            Err(_) => request.reject(moq_net::Error::NotFound),
        }
    }
}
