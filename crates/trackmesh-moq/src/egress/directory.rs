//! Turns the mesh's listing into MoQ announcements: the parent of a live track is a broadcast.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use moq_net::{kio, origin};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use trackmesh::{Path, Prefix, PrefixSet};

use super::announcement::{Announcement, TrackRequest};
use super::broadcast::{Broadcast, BroadcastListing};
use super::retired_hops::RetiredHops;
use super::switches::SwitchCounters;
use crate::listings::Listings;
use crate::names::{TrackName, get_broadcast_name, get_broadcast_prefix};

/// The least time between the retraction of a requested broadcast and its next announcement: a long round trip.
///
/// A request names no announcement, so one that crosses the retraction must find none. A client without hop ids also
/// takes an announcement that directly follows a retraction for a change of route, and would splice two encoders.
const RETRACTION_DURATION: Duration = Duration::from_millis(200);

pub(super) struct Directory {
    pub origin: origin::Producer,
    pub listings: Listings,
    pub switches: Arc<SwitchCounters>,
    request_sender: mpsc::Sender<TrackRequest>,
    /// A broadcast has no announcement while it is new or denied, or if MoQ cannot express its name.
    broadcasts: HashMap<Prefix, (Broadcast, Option<Announcement>)>,
    denied_prefixes: PrefixSet,
    unannounced_prefixes: Vec<Prefix>,
    /// The retracted broadcasts that the MoQ library has yet to close. Until its task has done so, it would give the
    /// old broadcast to the viewers of a new one with the same name.
    closing_prefixes: HashSet<Prefix>,
    /// The tracks whose new epoch has caused the retraction of one of those.
    restarted_tracks: HashSet<Path>,
    /// Each task returns one of `closing_prefixes` when that has closed, and [`RETRACTION_DURATION`] has passed.
    closes: JoinSet<Prefix>,
    retired_hops: RetiredHops,
}

impl Directory {
    pub(super) fn new(origin: origin::Producer, request_sender: mpsc::Sender<TrackRequest>) -> Self {
        Self {
            origin,
            listings: Listings::default(),
            switches: Arc::default(),
            request_sender,
            broadcasts: HashMap::new(),
            denied_prefixes: PrefixSet::default(),
            unannounced_prefixes: Vec::new(),
            closing_prefixes: HashSet::new(),
            restarted_tracks: HashSet::new(),
            closes: JoinSet::new(),
            retired_hops: RetiredHops::default(),
        }
    }

    pub(super) fn is_denied(&self, path: &Path) -> bool {
        self.denied_prefixes.covers(path)
    }

    pub(super) fn get_denied_prefixes(&self) -> &PrefixSet {
        &self.denied_prefixes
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
        self.get_broadcast(track).is_some_and(|entry| entry.tracks.contains(track))
    }

    /// Forgets which epoch of `track` has been served.
    pub(super) fn unbind_track(&mut self, track: &Path) {
        if let Some((broadcast, _)) = self.broadcasts.get_mut(&get_broadcast_prefix(track)) {
            broadcast.bound_epochs.remove(track);
        }
    }

    /// Keeps later announcements of the broadcast of `track` from having its current first hop.
    pub(super) fn retire_first_hop(&mut self, track: &Path) {
        if let Some(hop) = self.get_broadcast(track).and_then(Broadcast::get_first_hop) {
            self.retired_hops.insert_hop(hop);
        }
    }

    pub(super) fn get_broadcast(&self, track: &Path) -> Option<&Broadcast> {
        self.broadcasts.get(&get_broadcast_prefix(track)).map(|(broadcast, _)| broadcast)
    }

    pub(super) fn build_listing(&self, prefix: &Prefix, source_id: u64) -> BroadcastListing {
        self.broadcasts
            .get(prefix)
            .map(|(broadcast, _)| broadcast.build_listing(source_id))
            .unwrap_or_default()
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
        if let Some(announcement) = announcement.as_mut().filter(|announcement| announcement.is_announced()) {
            announcement.serve_descendants(&self.origin, broadcast.has_unknown_tracks());
        } else {
            self.unannounced_prefixes.push(prefix.clone());
        }
        if broadcast.is_empty() {
            self.withdraw_route(prefix);
            self.broadcasts.remove(prefix);
        }
        result
    }

    fn withdraw_route(&mut self, prefix: &Prefix) {
        if let Some((_, Some(announcement))) = self.broadcasts.get_mut(prefix)
            && announcement.is_announced()
        {
            // A request that is not answered at once has no broadcast to close. It could resolve to an ancestor's.
            let request = self.origin.consume().request_broadcast(get_broadcast_name(prefix));
            if let Poll::Ready(Ok(broadcast)) = request.poll_ok(&kio::Waiter::noop()) {
                let prefix = prefix.clone();
                self.closing_prefixes.insert(prefix.clone());
                self.closes.spawn(async move {
                    tokio::join!(broadcast.closed(), tokio::time::sleep(RETRACTION_DURATION));
                    prefix
                });
            }
            announcement.withdraw_route();
            self.listings.set_route(get_broadcast_name(prefix), None);
        }
    }

    /// Waits until a retracted broadcast can be announced again. Returns `None` if none is closing. Cancel-safe.
    pub(super) async fn wait_for_close(&mut self) -> Option<()> {
        let prefix = self.closes.join_next().await?.ok()?;
        self.closing_prefixes.remove(&prefix);
        self.restarted_tracks.retain(|track| get_broadcast_prefix(track) != prefix);
        self.unannounced_prefixes.push(prefix);
        Some(())
    }

    pub(super) fn announce_broadcasts(&mut self) {
        for prefix in self.unannounced_prefixes.drain(..) {
            if let Some((broadcast, announcement)) = self.broadcasts.get_mut(&prefix)
                && !announcement.as_ref().is_some_and(Announcement::is_announced)
                && !self.denied_prefixes.covers(&prefix)
                && !self.closing_prefixes.contains(&prefix)
                && let Some(hops) = broadcast.choose_hops(&prefix, &mut self.retired_hops)
            {
                if announcement.is_none() {
                    *announcement =
                        Announcement::create(&self.origin, prefix.clone(), self.request_sender.clone());
                }
                if let Some(announcement) = announcement {
                    let route = hops.as_slice().into();
                    announcement.announce_route(hops);
                    self.listings
                        .set_route(get_broadcast_name(&prefix), announcement.is_announced().then_some(route));
                    announcement.serve_descendants(&self.origin, broadcast.has_unknown_tracks());
                }
            }
        }
    }

    /// Retracts a broadcast and announces it anew, which makes players start again.
    pub(super) fn replace_announcement(&mut self, prefix: &Prefix) {
        self.withdraw_route(prefix);
        if let Some((_, announcement)) = self.broadcasts.get_mut(prefix) {
            *announcement = None;
        }
        self.update_broadcast(prefix, Broadcast::clear_bindings);
    }

    /// Retracts the broadcast of `track` and announces it anew, so that MoQ libraries forget that track. The subscriptions
    /// to its other tracks continue, and stay bound.
    pub(super) fn renew_announcement(&mut self, track: &Path) {
        let prefix = get_broadcast_prefix(track);
        self.withdraw_route(&prefix);
        self.update_broadcast(&prefix, |broadcast| broadcast.bound_epochs.remove(track));
        self.restarted_tracks.extend(self.closing_prefixes.contains(&prefix).then(|| track.clone()));
    }

    /// Returns whether a request for `track` is from before its restart, and would continue after the old epoch's groups.
    pub(super) fn is_restarting(&self, track: &Path) -> bool {
        self.restarted_tracks.contains(track)
    }
}

#[cfg(test)]
mod tests {
    use trackmesh::SourceState::{Absent, Live};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refuses_requests_for_a_round_trip_after_a_retraction() {
        let mut directory = Directory::new(moq_tokio::origin::spawn(), mpsc::channel(1).0);
        let (viewer, prefix) = (directory.origin.consume(), "/cam".parse::<Prefix>().unwrap());
        directory.update_broadcast(&prefix, |broadcast| {
            broadcast.sources.update_track(Default::default(), Absent, Live)
        });
        directory.announce_broadcasts();
        let _old_broadcast = viewer.request_broadcast("cam").await.unwrap();

        directory.replace_announcement(&prefix);

        for (delay_ms, is_announced) in [(190, false), (20, true)] {
            let _ = tokio::time::timeout(Duration::from_millis(delay_ms), directory.wait_for_close()).await;
            directory.announce_broadcasts();
            assert_eq!(viewer.request_broadcast("cam").await.is_ok(), is_announced);
        }
    }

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
        directory.announce_broadcasts();
        let _old_broadcast = viewer.request_broadcast("cam").await.unwrap();

        directory.replace_announcement(&prefix);
        directory.announce_broadcasts();
        directory.wait_for_close().await.unwrap();
        directory.announce_broadcasts();

        let track = viewer.request_broadcast("cam").await.unwrap().track("hd").unwrap();
        tokio::select! {
            request = request_receiver.recv() => assert_eq!(request.unwrap().path, path),
            result = track.query() => panic!("the request ended with {result:?}"),
        }
    }
}
