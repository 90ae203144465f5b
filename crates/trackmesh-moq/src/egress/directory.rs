//! Turns the mesh's listing into MoQ announcements: the parent of a live track is a broadcast.

use std::collections::HashMap;

use moq_net::{broadcast, kio, origin, track};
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
    unannounced_prefixes: Vec<Prefix>,
    /// What the MoQ library still serves to viewers for each broadcast that was just retracted.
    retracted_broadcasts: Vec<kio::Pending<origin::Requesting>>,
}

#[derive(Default)]
struct Broadcast {
    /// `None` before [`Directory::announce_broadcasts`], or if MoQ cannot express the broadcast's name.
    announcement: Option<Announcement>,
    /// The listed tracks, each with the epoch that this announcement has served.
    tracks: HashMap<Path, Option<Epoch>>,
}

/// Dropping it retracts the broadcast. Tracks that viewers already have continue.
struct Announcement(broadcast::Producer);

impl Directory {
    pub(super) fn new(origin: origin::Producer, request_sender: mpsc::Sender<TrackRequest>) -> Self {
        Self {
            origin,
            request_sender,
            broadcasts: HashMap::new(),
            unannounced_prefixes: Vec::new(),
            retracted_broadcasts: Vec::new(),
        }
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
            self.unannounced_prefixes.push(prefix);
        }
        broadcast.tracks.entry(track).or_default();
    }

    pub(super) fn remove_track(&mut self, track: &Path) {
        let prefix = get_broadcast_prefix(track);
        let Some(broadcast) = self.broadcasts.get_mut(&prefix) else { return };
        broadcast.tracks.remove(track);
        if broadcast.tracks.is_empty() {
            self.retract_broadcast(&prefix);
        }
    }

    /// Returns the broadcast's tracks.
    fn retract_broadcast(&mut self, prefix: &Prefix) -> Vec<Path> {
        self.retracted_broadcasts.push(self.origin.consume().request_broadcast(get_broadcast_name(prefix)));
        self.broadcasts.remove(prefix).unwrap_or_default().tracks.into_keys().collect()
    }

    /// Announces new broadcasts once the MoQ library has closed the retracted ones. Until its task has
    /// done so, it gives the old broadcast to the viewers of a new one with the same name.
    pub(super) async fn announce_broadcasts(&mut self) {
        for request in self.retracted_broadcasts.drain(..) {
            if let Ok(broadcast) = request.await {
                broadcast.closed().await;
            }
        }
        for prefix in self.unannounced_prefixes.drain(..) {
            if let Some(Broadcast { announcement: announcement @ None, .. }) =
                self.broadcasts.get_mut(&prefix)
            {
                *announcement = Announcement::create(&self.origin, prefix, self.request_sender.clone());
            }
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
        let tracks = self.retract_broadcast(&get_broadcast_prefix(track));
        tracks.iter().for_each(|path| self.add_track(path.clone()));
        tracks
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

#[cfg(test)]
mod tests {
    use super::*;

    /// On this single thread, the MoQ library's task runs only while the test waits.
    #[tokio::test]
    async fn forwards_a_request_that_immediately_follows_a_new_announcement() {
        let (request_sender, mut request_receiver) = mpsc::channel(1);
        let mut directory = Directory::new(moq_tokio::origin::spawn(), request_sender);
        let (viewer, path) = (directory.origin.consume(), "/cam/hd".parse::<Path>().unwrap());
        directory.add_track(path.clone());
        directory.announce_broadcasts().await;
        let _old_broadcast = viewer.request_broadcast("cam").await.unwrap();

        directory.replace_announcement(&path);
        directory.announce_broadcasts().await;

        let track = viewer.request_broadcast("cam").await.unwrap().track("hd").unwrap();
        tokio::select! {
            request = request_receiver.recv() => assert_eq!(request.unwrap().path, path),
            result = track.query() => panic!("the request ended with {result:?}"),
        }
    }
}
