//! The work of one call at the cache limit, which is counted in visited tracks.

use std::time::Duration;

use trackmesh_proto::*;

use crate::common::*;

const TRACK_COUNT: usize = 50_000;
const CACHE_BYTES: usize = 64 << 20;
const MAX_VISIT_COUNT: u64 = 8_192;

struct Writer {
    core: PublisherCore,
    now: Timestamp,
    tracks: Vec<TrackHandle>,
    visit_count: u64,
}

impl Writer {
    fn new() -> Self {
        let (now, limits) = (Timestamp::ZERO, Limits::default().with_cache_bytes(CACHE_BYTES));
        let mut core = PublisherCore::new(now, ClientConfig { limits, ..ClientConfig::default() }, 1);
        let paths = (0..TRACK_COUNT).map(|index| parse_path(&format_track_path("/league", index)));
        let tracks = paths.map(|path| core.create_track(now, path).unwrap()).collect();
        Self { core, now, tracks, visit_count: 0 }
    }

    /// Writes a frame to each track of `indexes`, and checks the limits of the cache and of the work.
    fn write_frames(
        &mut self,
        indexes: std::ops::Range<usize>,
        interval: Duration,
        is_group_start: bool,
        payload: &[u8],
    ) {
        for tracks in self.tracks[indexes].chunks(20) {
            for track in tracks {
                self.now = self.now + interval;
                self.core.write_frame(self.now, *track, is_group_start, payload).unwrap();
            }
            let metrics = self.core.get_metrics();
            let visit_count = metrics.counters["eviction_visits"] - self.visit_count;
            self.visit_count += visit_count;
            assert!(visit_count <= MAX_VISIT_COUNT, "{} writes visit {visit_count} tracks", tracks.len());
            assert!(metrics.gauges["cache_bytes"] <= CACHE_BYTES as u64);
        }
    }

    /// Opens a session that requests every track, and reads all that is due once.
    fn open_session(&mut self) {
        let session = self.core.open_session(self.now, SessionOptions::default());
        self.core.handle_input(
            self.now,
            session,
            &[encode_hello(PeerKind::Relay), encode_edit(1, &[], &["/"])].concat(),
        );
        while self.core.poll_output(self.now, session, &mut Vec::new(), 1 << 20) == OutputStatus::More {}
    }
}

#[test]
fn eviction_visits_few_tracks_whatever_protects_the_records() {
    for (closes_groups, has_stalled_reader) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut writer = Writer::new();
        if has_stalled_reader {
            writer.open_session();
        }
        for round in 0..12 {
            writer.write_frames(
                0..TRACK_COUNT,
                Duration::from_micros(1),
                closes_groups || round == 0,
                &[0; 200],
            );
        }
        assert!(writer.visit_count > 0);
    }
}

#[test]
fn one_busy_track_does_not_evict_the_open_groups_of_idle_ones() {
    let mut writer = Writer::new();
    writer.write_frames(0..TRACK_COUNT, Duration::ZERO, true, &[0; 200]);
    for _ in 0..5_000 {
        writer.write_frames(0..1, millis(1), true, &[0; 16_000]);
    }
    writer.open_session();
    let metrics = writer.core.get_metrics();
    assert!(writer.visit_count > 0 && metrics.counters["frames_sent"] > TRACK_COUNT as u64);
    assert_eq!(metrics.gaps["expired"], 0);
}

#[test]
fn lowered_limit_is_reached_in_slices_and_without_delay() {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let publisher = world.add_publisher("publisher", &[relay]);
    for track in create_idle_tracks(world, publisher, "/league", TRACK_COUNT) {
        world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, &[0; 200])).unwrap();
    }
    world.run_for(seconds(2));

    let limits = Limits::default().with_cache_bytes(1 << 20);
    let config = RelayConfig { limits, ..RelayConfig::new("relay".parse().unwrap()) };
    world.update_relay(relay, |core, now| core.update_config(now, config));
    assert_at_most("visits", world.get_metrics(relay).counters["eviction_visits"], MAX_VISIT_COUNT);
    world.run_for(Duration::ZERO);
    assert_at_most("cache bytes", world.get_metrics(relay).gauges["cache_bytes"], 1 << 20);
}

#[test]
fn loss_of_unsent_records_rotates_between_tracks() {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let limits = Limits::default().with_cache_bytes(limits::MIN_CACHE_BYTES);
    let publisher = world.add_node(NodeConfig::Publisher(ClientConfig { limits, ..ClientConfig::default() }));
    world.add_link(publisher, relay, LinkConfig::default());
    let subscriber = world.add_subscriber("subscriber", &[relay]);
    request_interest(world, subscriber, &["/"]);
    let tracks = create_idle_tracks(world, publisher, "/league", 4);
    world.run_for(seconds(2));

    // Each frame gets a segment of 64 KiB, so the fourth exceeds the limit before any is sent.
    let mut epochs = Vec::new();
    for _ in 0..40 {
        for track in &tracks {
            world
                .update_publisher(publisher, |core, now| core.write_frame(now, *track, true, &[0; 60_000]))
                .unwrap();
        }
        for (_, observation) in collect_observations(world, millis(100)) {
            if let Observation::Subscriber(Event::Frame(frame)) = observation {
                epochs.push(frame.epoch);
            }
        }
    }
    for track in tracks {
        assert_at_most(
            "lost frames",
            40 - epochs.iter().filter(|epoch| **epoch == track.epoch()).count(),
            20,
        );
    }
}
