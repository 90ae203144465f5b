//! Tracks that start in the past, and fetches of past groups.

use std::time::Duration;

use trackmesh_proto::{ClientConfig, Epoch, Event, FetchError, RelayConfig, Timers, TrackHandle};

use crate::common::*;
use crate::fixtures::Encoder;

const FRAME_BYTES: usize = 5_000;

/// Three relays with two tracks, each with one group of 10 frames a second.
struct Chain {
    world: World,
    edge: NodeId,
    publisher: NodeId,
    tracks: Vec<TrackHandle>,
    frame_count: u64,
}

impl Chain {
    /// Returns the chain in the middle of group 70.
    fn start(cache_duration: Duration) -> Self {
        let (mut world, timers) = (World::new(1), Timers::default().with_cache_duration(cache_duration));
        let [transit, edge] = add_chain(&mut world, LinkConfig::default());
        let origin = world.add_node(NodeConfig::Relay(RelayConfig {
            timers,
            ..RelayConfig::new("origin".parse().unwrap())
        }));
        world.add_link(
            transit,
            origin,
            LinkConfig { bytes_per_second: Some(400_000), ..LinkConfig::default() },
        );
        let publisher = world.add_publisher("publisher", &[origin]);
        world.run_for(seconds(2));
        let tracks = create_idle_tracks(&mut world, publisher, "/match", 2);
        let mut chain = Self { world, edge, publisher, tracks, frame_count: 0 };
        chain.write_frames(705);
        chain
    }

    fn add_viewer(&mut self, track_index: usize, rewind: Duration) -> NodeId {
        let name = format!("viewer-{}", self.world.iter_nodes().count());
        let viewer = self.world.add_node(NodeConfig::Subscriber(ClientConfig {
            name,
            rewind,
            ..ClientConfig::default()
        }));
        self.world.add_link(viewer, self.edge, LinkConfig::default());
        request_interest(&mut self.world, viewer, &[&format_track_path("/match", track_index)]);
        viewer
    }

    /// Returns each event, with its subscriber and the number of the newest frame at the time.
    fn write_frames(&mut self, count: u64) -> Vec<(NodeId, u64, Event)> {
        let mut events = Vec::new();
        for number in self.frame_count..self.frame_count + count {
            for track in &self.tracks {
                let payload = [number as u8; FRAME_BYTES];
                self.world
                    .update_publisher(self.publisher, |core, now| {
                        core.write_frame(now, *track, number % 10 == 0, &payload)
                    })
                    .unwrap();
            }
            for (node, observation) in collect_observations(&mut self.world, millis(100)) {
                if let Observation::Subscriber(event) = observation {
                    assert!(!matches!(event, Event::Gap(_) | Event::TrackInterrupted { .. }), "{event:?}");
                    events.push((node, number, event));
                }
            }
        }
        self.frame_count += count;
        events
    }
}

/// Returns the number of each frame of `viewer`, and by how many frames it was late.
fn list_frames(events: &[(NodeId, u64, Event)], viewer: NodeId) -> (Vec<u64>, Vec<u64>) {
    let frames = events.iter().filter_map(|(node, newest, event)| match event {
        Event::Frame(frame) if *node == viewer => Some((10 * frame.group + frame.index, newest)),
        _ => None,
    });
    frames.map(|(number, newest)| (number, newest - number)).unzip()
}

#[test]
fn rewind_starts_at_the_requested_or_oldest_group_and_delays_no_live_viewer() {
    for (cache_seconds, rewind_seconds, expected_groups) in
        [(0, 3, 68..=68), (0, 45, 58..=61), (60, 45, 26..=26), (60, 600, 8..=11)]
    {
        let mut chain = Chain::start(seconds(cache_seconds));
        let live_viewers = [0, 1].map(|index| chain.add_viewer(index, Duration::ZERO));
        chain.write_frames(10);
        let viewer = chain.add_viewer(0, seconds(rewind_seconds));

        let events = chain.write_frames(200);

        let (numbers, _) = list_frames(&events, viewer);
        assert!(expected_groups.contains(&(numbers[0] / 10)), "{rewind_seconds} s starts at {}", numbers[0]);
        assert_eq!(numbers, Vec::from_iter(numbers[0] / 10 * 10..chain.frame_count));
        for live_viewer in live_viewers {
            let (numbers, delays) = list_frames(&events, live_viewer);
            assert!(numbers.len() >= 200);
            // The socket buffer and one batch of the rewind precede a live frame on the full link.
            assert_at_most("delay in frames", delays.into_iter().max(), Some(2));
        }
    }
}

#[test]
fn fetch_returns_whole_groups_or_names_why_not() {
    let mut chain = Chain::start(seconds(60));
    let (viewer, epoch) = (chain.add_viewer(0, Duration::ZERO), chain.tracks[0].epoch());
    chain.write_frames(5);
    let mut fetch_groups = |epoch, groups| {
        let path = parse_path(&format_track_path("/match", 0));
        let expected_id =
            chain.world.update_subscriber(viewer, |core, now| core.request_groups(now, path, epoch, groups));
        let events = chain.write_frames(10);
        assert_eq!(list_frames(&events, viewer).0, Vec::from_iter(chain.frame_count - 10..chain.frame_count));
        let result = events.into_iter().find_map(|(_, _, event)| match event {
            Event::Fetched { fetch_id, result, .. } if fetch_id == expected_id => Some(result),
            _ => None,
        });
        let frames = result.expect("the fetch has an answer")?;
        assert!(
            frames
                .iter()
                .all(|frame| frame.payload[..] == [(10 * frame.group + frame.index) as u8; FRAME_BYTES])
        );
        Ok(Vec::from_iter(frames.iter().map(|frame| 10 * frame.group + frame.index)))
    };

    assert_eq!(fetch_groups(epoch, 69..99), Ok(Vec::from_iter(690..700)));
    assert_eq!(fetch_groups(epoch, 20..22), Ok(Vec::from_iter(200..220)));
    assert_eq!(fetch_groups(epoch, 20..21), Ok(Vec::from_iter(200..210)));
    assert!(matches!(fetch_groups(epoch, 2..3), Err(FetchError::Expired { oldest_group: 10..=14 })));
    assert_eq!(fetch_groups(epoch, 99..100), Err(FetchError::Incomplete));
    assert_eq!(fetch_groups(Epoch(1), 69..70), Err(FetchError::UnknownTrack));
}

#[test]
fn subscriber_with_max_lag_fetches_a_retained_group() {
    for max_lag in [None, Some(millis(500))] {
        let world = &mut World::new(1);
        let [origin, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        for _ in 0..6 {
            world
                .update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame"))
                .unwrap();
            world.run_for(seconds(1));
        }
        let subscriber = add_linked_subscriber(world, edge, LinkConfig::default(), max_lag);
        request_interest(world, subscriber, &["/league"]);
        world.run_for(millis(200));
        let path = parse_path(&format_track_path("/league", 0));
        world.update_subscriber(subscriber, |core, now| core.request_groups(now, path, track.epoch(), 2..3));
        let observations = collect_observations(world, seconds(1));
        let count = count_events(&observations, subscriber, |event| {
            matches!(event, Event::Fetched { result: Ok(_), .. })
        });
        assert_eq!(count, 1, "{max_lag:?}: {:?}", observations.last());
    }
}

#[test]
fn synced_follows_the_start_of_a_rewound_track() {
    let mut chain = Chain::start(Duration::ZERO);
    chain.add_viewer(0, seconds(3));
    let events = chain.write_frames(10);
    let start_index = events.iter().position(|entry| matches!(entry.2, Event::TrackStarted { .. }));
    let synced_index = events.iter().position(|entry| matches!(entry.2, Event::Synced { .. }));
    assert!(start_index.is_some() && start_index < synced_index, "{start_index:?}, {synced_index:?}");
}

#[test]
fn fetch_returns_a_complete_group_of_a_held_backup() {
    let world = &mut World::new(1);
    let [origin, _, edge] = add_chain(world, LinkConfig::default());
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    request_interest(world, subscriber, &["/league"]);
    let mut sources = Vec::new();
    for priority in [100, 200] {
        let publisher = Encoder { priority, ..Encoder::DEFAULT }.add_publisher(world, "encoder", origin);
        sources.push((publisher, create_idle_tracks(world, publisher, "/league", 1)[0]));
        for _ in 0..60 {
            for &(publisher, track) in &sources {
                world
                    .update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame"))
                    .unwrap();
            }
            world.run_for(millis(100));
        }
    }

    for (groups, expected) in [(100..102, Ok(vec![100, 101])), (119..120, Err(FetchError::Incomplete))] {
        let (path, epoch) = (parse_path(&format_track_path("/league", 0)), sources[0].1.epoch());
        world.update_subscriber(subscriber, |core, now| core.request_groups(now, path, epoch, groups));
        let result =
            collect_observations(world, millis(150)).into_iter().find_map(|(_, event)| match event {
                Observation::Subscriber(Event::Fetched { result, .. }) => Some(result),
                _ => None,
            });
        let groups = result
            .expect("the fetch has an answer")
            .map(|frames| Vec::from_iter(frames.iter().map(|frame| frame.group)));
        assert_eq!(groups, expected);
    }
}

#[test]
fn subscriber_keeps_no_delivered_part_of_a_group_above_max_group_bytes() {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let mut config = ClientConfig { name: "subscriber".into(), ..ClientConfig::default() };
    config.limits.max_group_bytes = 1 << 20;
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[relay]), world.add_node(NodeConfig::Subscriber(config)));
    world.add_link(subscriber, relay, LinkConfig::default());
    request_interest(world, subscriber, &["/league"]);
    world.run_for(seconds(2));
    let track = create_idle_tracks(world, publisher, "/league", 1)[0];

    for index in 0..100 {
        world
            .update_publisher(publisher, |core, now| core.write_frame(now, track, index == 0, &[0; 100_000]))
            .unwrap();
        world.run_for(millis(100));
    }

    let observations = collect_observations(world, seconds(1));
    assert_eq!(count_events(&observations, subscriber, |event| matches!(event, Event::Frame(_))), 100);
    assert_at_most("cached bytes", world.get_metrics(subscriber).gauges["cache_bytes"] as usize, 1 << 20);
}

#[test]
fn fetch_with_a_max_age_refuses_only_older_groups() {
    let mut chain = Chain::start(seconds(60));
    let (viewer, epoch) = (chain.add_viewer(0, Duration::ZERO), chain.tracks[0].epoch());
    chain.write_frames(5);
    for (groups, is_allowed) in [(60..61, false), (68..69, true)] {
        let track = (parse_path(&format_track_path("/match", 0)), epoch);
        chain.world.update_subscriber(viewer, |core, now| {
            core.request_recent_groups(now, track, groups, Some(seconds(5)))
        });
        let result = chain.write_frames(10).into_iter().find_map(|(_, _, event)| match event {
            Event::Fetched { result, .. } => Some(result.map(|frames| frames.len())),
            _ => None,
        });
        assert_eq!(
            result,
            Some(if is_allowed { Ok(10) } else { Err(FetchError::Expired { oldest_group: 66 }) })
        );
    }
}
