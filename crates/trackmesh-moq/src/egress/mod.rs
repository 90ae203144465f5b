//! Serves mesh tracks to all MoQ viewers from one subscriber, whose interest is the union of theirs.

mod directory;
mod open_group;
mod track;
mod writer;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use moq_net::origin;
use tokio::sync::mpsc;
use trackmesh::{Event, ListingEvent, Path, Subscriber, Watcher};

use self::directory::{Directory, TrackRequest};
use self::track::EgressTrack;
use crate::session::spawn_origin;

/// Bounds the groups that the MoQ library keeps for slow and new viewers.
const CACHE_BYTES: u64 = 1 << 30;
/// The time between two checks for tracks that have lost their last viewer.
const RELEASE_INTERVAL: Duration = Duration::from_millis(100);
/// The most requests that wait, and that share one edit.
const MAX_QUEUED_REQUESTS: usize = 1024;
/// Edits that requests may cause in one [`RELEASE_INTERVAL`]; further requests share the next periodic
/// edit. This keeps the gateway well below the relay's limit on the edit rate, whatever viewers do.
const MAX_EDITS_PER_INTERVAL: usize = 50;

pub(crate) struct Egress {
    pub subscriber: Subscriber,
    pub watcher: Watcher,
    directory: Directory,
    request_receiver: mpsc::Receiver<TrackRequest>,
    tracks: HashMap<Path, EgressTrack>,
    /// The listed tracks that have viewers.
    interest: BTreeSet<Path>,
    has_interest_changed: bool,
    edit_count: usize,
    /// Tracks that have left the listing while their last frames are still on their way.
    ending_tracks: HashSet<Path>,
}

impl Egress {
    pub(crate) fn new(subscriber: Subscriber, watcher: Watcher) -> Self {
        let (request_sender, request_receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        Self {
            subscriber,
            watcher,
            directory: Directory::new(spawn_origin(CACHE_BYTES), request_sender),
            request_receiver,
            tracks: HashMap::new(),
            interest: BTreeSet::new(),
            has_interest_changed: false,
            edit_count: 0,
            ending_tracks: HashSet::new(),
        }
    }

    pub(crate) fn get_origin(&self) -> origin::Consumer {
        self.directory.origin.consume()
    }

    /// Runs until the relay refuses the subscriber or the watcher.
    pub(crate) async fn serve_tracks(mut self) -> Result<Infallible, trackmesh::Error> {
        let mut release_timer = tokio::time::interval(RELEASE_INTERVAL);
        let mut requests = Vec::new();
        loop {
            tokio::select! {
                event = self.subscriber.receive_event() => self.handle_event(event?),
                event = self.watcher.receive_event() => self.handle_listing_event(event?),
                _ = self.request_receiver.recv_many(&mut requests, MAX_QUEUED_REQUESTS) => {
                    requests.drain(..).for_each(|request| self.handle_request(request));
                }
                _ = release_timer.tick() => self.release_unused_tracks(),
            }
            self.directory.announce_broadcasts().await;
            if self.has_interest_changed && self.edit_count < MAX_EDITS_PER_INTERVAL {
                self.subscriber.set_interest(self.interest.iter().cloned().collect());
                (self.has_interest_changed, self.edit_count) = (false, self.edit_count + 1);
            }
        }
    }

    fn get_track(&mut self, path: &Path) -> &mut EgressTrack {
        self.tracks.entry(path.clone()).or_default()
    }

    fn handle_request(&mut self, TrackRequest { path, request, broadcast }: TrackRequest) {
        if !broadcast.is_closed() {
            self.get_track(&path).handle_request(request);
            self.serve_waiting_request(&path);
            self.update_interest(&path);
        }
    }

    fn serve_waiting_request(&mut self, path: &Path) {
        let Some(epoch) = self.get_track(path).get_acceptable_epoch() else { return };
        if self.directory.bind_epoch(path, epoch) {
            self.get_track(path).accept_request();
        } else {
            for path in self.directory.replace_announcement(path) {
                self.get_track(&path).abort_viewers();
            }
        }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Frame(frame) => {
                let path = frame.track.clone();
                self.get_track(&path).handle_frame(frame);
                self.serve_waiting_request(&path);
            }
            Event::Gap(gap) => self.get_track(&gap.track).handle_gap(gap.first_group),
            Event::TrackEnded { track, reason, .. } => self.get_track(&track).handle_end(reason),
            Event::TrackStarted { track, epoch, group, frame, .. } => {
                self.get_track(&track).open_group.start_epoch(epoch, group, frame);
                self.serve_waiting_request(&track);
            }
            // A path that is covered again starts at the first frame of a group.
            Event::EditApplied { prefixes, .. } => {
                for (path, track) in &mut self.tracks {
                    track.open_group.retain_suspended(|_| prefixes.covers(path));
                }
            }
            Event::Synced { .. }
            | Event::TrackSkipped { .. }
            | Event::PrefixGap { .. }
            | Event::TrackInterrupted { .. } => {}
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn handle_listing_event(&mut self, event: ListingEvent) {
        match event {
            ListingEvent::Added { track, .. } => {
                self.ending_tracks.remove(&track);
                self.directory.add_track(track.clone());
                self.update_interest(&track);
            }
            ListingEvent::Removed { track, .. } => {
                self.ending_tracks.insert(track.clone());
                self.update_interest(&track);
            }
            ListingEvent::Synced { .. } => {}
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        }
    }

    /// Only listed tracks enter the interest set, so a request cannot pull a whole subtree.
    fn update_interest(&mut self, path: &Path) {
        let track = self.tracks.get(path);
        if !track.is_some_and(EgressTrack::is_writing) && self.ending_tracks.remove(path) {
            self.directory.remove_track(path);
        }
        self.has_interest_changed |=
            if track.is_some_and(EgressTrack::has_viewers) && self.directory.contains_track(path) {
                self.interest.insert(path.clone())
            } else {
                self.interest.remove(path)
            };
    }

    fn release_unused_tracks(&mut self) {
        for path in self.tracks.keys().cloned().collect::<Vec<_>>() {
            let is_listed = self.directory.contains_track(&path);
            self.get_track(&path).release_unused(is_listed);
            self.update_interest(&path);
        }
        self.tracks.retain(|_, track| !track.is_idle());
        self.edit_count = 0;
    }
}
