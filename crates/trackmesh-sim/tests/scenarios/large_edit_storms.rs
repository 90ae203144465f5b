//! Edits that arrive faster than a relay can visit the tracks that they cover (E3, E5).

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::wire::{Announce, TrackMessage};
use trackmesh_proto::{
    Alias, Credential, EditId, Endpoint, Epoch, PeerKind, RelayConfig, RelayCore, Scope, SessionId,
    SessionOptions, Timestamp,
};

use crate::common::*;

const NOW: Timestamp = Timestamp::ZERO;
const IDLE_TRACK_COUNT: usize = 30_000;
/// It sorts after every idle track.
const CAMERA_PREFIX: &str = "/league/match-final";
/// The calls for output between two edits. One pass over the idle tracks takes at least 30.
const CALLS_PER_EDIT: usize = 4;

/// A relay whose CPU is modelled as a number of calls.
struct Origin {
    relay: RelayCore,
    publisher: SessionId,
    subscriber: SessionId,
    track_count: u64,
    edit_count: u64,
}

impl Origin {
    /// The track with alias 0 is below [`CAMERA_PREFIX`].
    fn new() -> Self {
        let mut relay = RelayCore::new(NOW, RelayConfig::new("origin".parse().unwrap()), 1);
        let [publisher, subscriber] = [PeerKind::Publisher, PeerKind::Subscriber].map(|kind| {
            let options = SessionOptions { credential: Credential::Trusted, ..SessionOptions::default() };
            let session = relay.open_session(NOW, options);
            relay.handle_input(NOW, session, &encode_hello(kind));
            relay.poll_output(NOW, session, &mut Vec::new(), MAX_BATCH_BYTES);
            session
        });
        relay.handle_input(NOW, publisher, &encode_data(TrackMessage::Marker { edit_id: EditId(1) }));
        let mut origin = Self { relay, publisher, subscriber, track_count: 0, edit_count: 0 };
        origin.announce_track(&format!("{CAMERA_PREFIX}/720p"));
        (0..IDLE_TRACK_COUNT).for_each(|index| origin.announce_track(&format_track_path("/league", index)));
        origin
    }

    fn announce_track(&mut self, path: &str) {
        let announce =
            Announce::new(Scope::ANY, Alias(self.track_count), parse_path(path), Epoch(self.track_count));
        self.track_count += 1;
        self.relay.handle_input(NOW, self.publisher, &encode_data(TrackMessage::Announce(announce)));
    }

    fn apply_edit(&mut self, remove: &[&str], add: &[&str]) {
        self.edit_count += 1;
        self.relay.handle_input(NOW, self.subscriber, &encode_edit(self.edit_count, remove, add));
        self.run_calls(CALLS_PER_EDIT);
    }

    fn run_calls(&mut self, call_count: usize) {
        for _ in 0..call_count {
            self.relay.handle_timeout(NOW);
            self.relay.poll_output(NOW, self.subscriber, &mut Vec::new(), MAX_BATCH_BYTES);
        }
    }

    fn get_counter(&self, name: &str) -> u64 {
        self.relay.get_metrics().counters[name]
    }
}

#[test]
fn wide_edits_delay_no_record_of_a_track_that_stays_covered() {
    let mut origin = Origin::new();
    origin.apply_edit(&[], &["/league"]);
    origin.run_calls(500);
    for group in 0..100 {
        let [old, new] = if group % 2 == 0 { ["/league", CAMERA_PREFIX] } else { [CAMERA_PREFIX, "/league"] };
        // A chunk of alias 0, with one group start of one byte.
        origin.relay.handle_input(NOW, origin.publisher, &[0x80, 0, 9, group, 0]);
        origin.apply_edit(&[old], &[new]);
        assert_eq!(origin.get_counter("frames_sent"), u64::from(group) + 1);
    }
    origin.apply_edit(&["/league"], &[CAMERA_PREFIX]);
    let announced_count = origin.get_counter("routes_announced");
    origin.announce_track(&format!("{CAMERA_PREFIX}/1080p"));
    origin.run_calls(CALLS_PER_EDIT);
    assert_eq!(origin.get_counter("routes_announced"), announced_count + 1);
    assert_eq!(origin.relay.get_metrics().gauges["outbound_routes"], 2);
}

#[test]
fn listing_finishes_while_nested_prefixes_replace_each_other() {
    let mut origin = Origin::new();
    origin.apply_edit(&[], &["/league"]);
    for index in 0..50 {
        // It sorts before the tracks that the listing has yet to examine.
        origin.announce_track(&format!("/league/clip-{index}"));
        origin.apply_edit(&["/league"], &["/"]);
        origin.apply_edit(&["/"], &["/league"]);
    }
    assert_eq!(origin.relay.get_metrics().gauges["outbound_routes"], origin.track_count);
}

#[test]
fn listing_repeats_the_paths_that_were_uncovered_while_it_ran() {
    let mut origin = Origin::new();
    origin.apply_edit(&[], &["/league"]);
    origin.apply_edit(&["/league"], &["/league/match-1"]);
    origin.apply_edit(&["/league/match-1"], &["/"]);
    origin.run_calls(500);
    assert_eq!(origin.relay.get_metrics().gauges["outbound_routes"], origin.track_count);
}
