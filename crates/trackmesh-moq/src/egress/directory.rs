//! Turns the mesh's listing into MoQ announcements: the parent of a live track is a broadcast.

use std::collections::HashMap;
use std::sync::Arc;

use moq_net::{kio, origin};
use tokio::sync::mpsc;
use trackmesh::{Path, Prefix, PrefixSet};

use super::announcement::{Announcement, TrackRequest};
use super::broadcast::Broadcast;
use super::switches::SwitchCounters;
use crate::names::{TrackName, get_broadcast_name, get_broadcast_prefix};

pub(super) struct Directory {
    pub origin: origin::Producer,
    pub switches: Arc<SwitchCounters>,
    request_sender: mpsc::Sender<TrackRequest>,
    /// A broadcast has no announcement while it is new or denied, or if MoQ cannot express its name.
    broadcasts: HashMap<Prefix, (Broadcast, Option<Announcement>)>,
    denied_prefixes: PrefixSet,
    unannounced_prefixes: Vec<Prefix>,
    /// What the MoQ library still serves to viewers for each broadcast that was just retracted.
    retracted_broadcasts: Vec<kio::Pending<origin::Requesting>>,
}

impl Directory {
    pub(super) fn new(origin: origin::Producer, request_sender: mpsc::Sender<TrackRequest>) -> Self {
        Self {
            origin,
            switches: Arc::default(),
            request_sender,
            broadcasts: HashMap::new(),
            denied_prefixes: PrefixSet::default(),
            unannounced_prefixes: Vec::new(),
            retracted_broadcasts: Vec::new(),
        }
    }

    pub(super) fn is_denied(&self, path: &Path) -> bool {
        self.denied_prefixes.covers(path)
    }

    /// Replaces the announcements that the change affects.
    pub(super) fn set_denied_prefixes(&mut self, prefixes: PrefixSet) {
        let old_prefixes = std::mem::replace(&mut self.denied_prefixes, prefixes);
        let changed =
            self.broadcasts.keys().filter(|prefix| old_prefixes.covers(prefix) != self.is_denied(prefix));
        for prefix in Vec::from_iter(changed.cloned()) {
            self.replace_announcement(&prefix);
            self.update_broadcast(&prefix, Broadcast::forget_first_hop);
        }
    }

    pub(super) fn contains_track(&self, track: &Path) -> bool {
        self.get_broadcast(track).is_some_and(|entry| entry.tracks.contains_key(track))
    }

    pub(super) fn get_broadcast(&self, track: &Path) -> Option<&Broadcast> {
        self.broadcasts.get(&get_broadcast_prefix(track)).map(|(broadcast, _)| broadcast)
    }

    /// Returns the encoders of the broadcast of `track` or, for an unlisted track, of the nearest one above it.
    pub(super) fn find_local_encoders(&self, track: &Path) -> &[mpsc::Sender<TrackName>] {
        let ancestors = (0..track.segments().count())
            .rev()
            .filter_map(|depth| self.broadcasts.get(&track.truncate(depth)));
        ancestors
            .map(|(entry, _)| &entry.local_encoders[..])
            .find(|encoders| !encoders.is_empty() || self.contains_track(track))
            .unwrap_or_default()
    }

    /// Calls `update`. The broadcast is announced for as long as it has a track or a local encoder.
    pub(super) fn update_broadcast<T>(
        &mut self,
        prefix: &Prefix,
        update: impl FnOnce(&mut Broadcast) -> T,
    ) -> T {
        let (broadcast, announcement) = self.broadcasts.entry(prefix.clone()).or_default();
        let result = update(broadcast);
        self.switches.observe_broadcast(prefix, broadcast);
        if let Some(announcement) = announcement {
            announcement.serve_descendants(&self.origin, broadcast.has_unknown_tracks());
        } else {
            self.unannounced_prefixes.push(prefix.clone());
        }
        if broadcast.is_empty() {
            self.retract_announcement(prefix);
            self.broadcasts.remove(prefix);
        }
        result
    }

    fn retract_announcement(&mut self, prefix: &Prefix) {
        if let Some((_, announcement @ Some(_))) = self.broadcasts.get_mut(prefix) {
            self.retracted_broadcasts
                .push(self.origin.consume().request_broadcast(get_broadcast_name(prefix)));
            *announcement = None;
        }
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
            if let Some((broadcast, announcement @ None)) = self.broadcasts.get_mut(&prefix)
                && !self.denied_prefixes.covers(&prefix)
                && let Some(first_hop) = broadcast.choose_first_hop(&prefix)
            {
                *announcement =
                    Announcement::create(&self.origin, prefix, first_hop, self.request_sender.clone());
                if let Some(announcement) = announcement {
                    announcement.serve_descendants(&self.origin, broadcast.has_unknown_tracks());
                }
            }
        }
    }

    /// Retracts a broadcast and announces it anew, which makes players start again. Returns its tracks.
    pub(super) fn replace_announcement(&mut self, prefix: &Prefix) -> Vec<Path> {
        self.retract_announcement(prefix);
        self.update_broadcast(prefix, Broadcast::clear_bindings)
    }
}

#[cfg(test)]
mod tests {
    use trackmesh::SourceState::{Absent, Live};

    use super::*;

    /// On this single thread, the MoQ library's task runs only while the test waits.
    #[tokio::test]
    async fn forwards_a_request_that_immediately_follows_a_new_announcement() {
        let (request_sender, mut request_receiver) = mpsc::channel(1);
        let mut directory = Directory::new(moq_tokio::origin::spawn(), request_sender);
        let (viewer, path) = (directory.origin.consume(), "/cam/hd".parse::<Path>().unwrap());
        let prefix = get_broadcast_prefix(&path);
        directory.update_broadcast(&prefix, |broadcast| {
            broadcast.sources.update_track(Default::default(), Absent, Live)
        });
        directory.announce_broadcasts().await;
        let _old_broadcast = viewer.request_broadcast("cam").await.unwrap();

        directory.replace_announcement(&prefix);
        directory.announce_broadcasts().await;

        let track = viewer.request_broadcast("cam").await.unwrap().track("hd").unwrap();
        tokio::select! {
            request = request_receiver.recv() => assert_eq!(request.unwrap().path, path),
            result = track.query() => panic!("the request ended with {result:?}"),
        }
    }
}
