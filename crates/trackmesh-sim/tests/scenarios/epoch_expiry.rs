//! A publisher that keeps starting epochs, with and without a relay.

use std::time::Duration;

use trackmesh_proto::limits::{MAX_CACHED_EPOCHS_PER_PATH, MAX_EPOCHS_PER_PATH, MAX_TOMBSTONES};
use trackmesh_proto::wire::SessionMessage;
use trackmesh_proto::*;

use crate::common::*;

struct Mesh {
    world: World,
    relay: NodeId,
    publisher: NodeId,
    epoch_count: usize,
    has_distinct_paths: bool,
    received_frame_count: usize,
}

fn publish_epoch(core: &mut PublisherCore, now: Timestamp, path: &str) -> Result<(), PublishError> {
    let track = core.create_track(now, parse_path(path))?;
    core.write_frame(now, track, true, &[0; 100])?;
    core.end_track(now, track)
}

/// An unread track is kept without its records, unless its path has half the permitted epochs.
fn assert_tracks_are_bounded(core: &PublisherCore, rate: u32, has_distinct_paths: bool) {
    let rate = u64::from(rate);
    let max_unread_count = if has_distinct_paths { MAX_TOMBSTONES } else { MAX_EPOCHS_PER_PATH / 2 };
    let bound = (max_unread_count as u64 + 5 * rate).max(20 * rate);
    assert_at_most("retained tracks", core.get_metrics().gauges["tracks"], bound);
}

impl Mesh {
    fn new(has_distinct_paths: bool) -> Self {
        let mut world = World::new(1);
        let relay = world.add_relay("relay");
        let publisher = world.add_publisher("publisher", &[relay]);
        let subscriber = world.add_subscriber("subscriber", &[relay]);
        request_interest(&mut world, subscriber, &["/"]);
        world.run_for(seconds(2));
        Self { world, relay, publisher, epoch_count: 0, has_distinct_paths, received_frame_count: 0 }
    }

    fn run_for(&mut self, duration: Duration) {
        for (_, observation) in collect_observations(&mut self.world, duration) {
            assert!(!get_close_code(&observation).is_some_and(CloseCode::is_refusal), "{observation:?}");
            self.received_frame_count +=
                usize::from(matches!(observation, Observation::Subscriber(Event::Frame(_))));
        }
    }

    /// Publishes `rate` epochs a second, each with one frame.
    fn publish_epochs(&mut self, rate: u32, second_count: u32) {
        for _ in 0..rate * second_count {
            self.epoch_count += 1;
            let path = format!("/track/{}", if self.has_distinct_paths { self.epoch_count } else { 0 });
            self.world.update_publisher(self.publisher, |core, now| publish_epoch(core, now, &path)).unwrap();
            self.run_for(seconds(1) / rate);
        }
    }

    fn get_publisher(&self) -> &PublisherCore {
        self.world.get_publisher(self.publisher)
    }

    fn request_flush(&mut self) {
        self.world.update_publisher(self.publisher, PublisherCore::request_flush);
    }

    fn assert_tracks_are_bounded(&self, rate: u32) {
        assert_tracks_are_bounded(self.get_publisher(), rate, self.has_distinct_paths);
    }

    fn assert_delivery_resumes(&mut self, rate: u32) {
        self.publish_epochs(rate, 30);
        self.run_for(seconds(15));
        self.received_frame_count = 0;
        self.publish_epochs(rate, 5);
        self.request_flush();
        self.run_for(seconds(3));
        assert_eq!(self.received_frame_count, 5 * rate as usize);
        self.run_for(seconds(7));
        assert!(self.get_publisher().is_flushed());
    }
}

#[test]
fn epochs_expire_without_a_relay_and_the_loss_is_reported() {
    for (rate, second_count, has_distinct_paths) in
        [(1, 1_100, false), (1, 1_100, true), (50, 60, false), (500, 40, true), (500, 160, true)]
    {
        let mut mesh = Mesh::new(has_distinct_paths);
        mesh.world.cut_link(mesh.publisher, mesh.relay);
        mesh.publish_epochs(rate, second_count);
        mesh.assert_tracks_are_bounded(rate);
        assert!(mesh.get_publisher().has_lost_records());
        mesh.world.heal_link(mesh.publisher, mesh.relay);
        mesh.run_for(RECOVERY_TIME);
        assert_at_most("retained frames", mesh.received_frame_count, 20 * rate as usize);
        mesh.assert_delivery_resumes(rate);
        assert_at_most(
            "tracks after the outage",
            mesh.get_publisher().get_metrics().gauges["tracks"],
            20 * u64::from(rate),
        );
    }
}

#[test]
fn flush_ends_with_a_loss_once_every_track_has_expired() {
    let mut mesh = Mesh::new(false);
    mesh.world.cut_link(mesh.publisher, mesh.relay);
    mesh.publish_epochs(1, 3);
    mesh.request_flush();
    assert!(!mesh.get_publisher().is_flushed());
    mesh.run_for(seconds(17));
    assert!(mesh.get_publisher().is_flushed() && mesh.get_publisher().has_lost_records());
}

#[test]
fn outages_within_retention_lose_no_epoch_at_the_highest_rate() {
    let mut mesh = Mesh::new(false);
    for _ in 0..6 {
        mesh.world.cut_link(mesh.publisher, mesh.relay);
        mesh.publish_epochs(50, 5);
        mesh.world.heal_link(mesh.publisher, mesh.relay);
        mesh.publish_epochs(50, 4);
        mesh.assert_tracks_are_bounded(50);
    }
    mesh.run_for(seconds(3));
    assert_eq!(mesh.received_frame_count, mesh.epoch_count);
    assert!(!mesh.get_publisher().has_lost_records());
}

#[test]
fn publisher_is_not_refused_by_a_relay_that_flaps() {
    let mut mesh = Mesh::new(false);
    for _ in 0..60 {
        mesh.world.reset_connections(mesh.relay, mesh.publisher);
        mesh.publish_epochs(50, 1);
    }
    mesh.assert_tracks_are_bounded(50);
    mesh.assert_delivery_resumes(50);
}

#[test]
fn epochs_expire_at_a_relay_that_accepts_sessions_and_never_confirms() {
    // The relay either requests the tracks and acknowledges nothing, or the reverse.
    for has_interest in [true, false] {
        let (mut core, mut session) = (PublisherCore::new(Timestamp::ZERO, ClientConfig::default(), 1), None);
        let mut output = Vec::new();
        for step in 0..4_400 {
            let now = Timestamp::ZERO + millis(250) * step;
            let id = *session.get_or_insert_with(|| {
                let id = core.open_session(now, SessionOptions::default());
                core.handle_input(now, id, &encode_hello(PeerKind::Relay));
                if has_interest {
                    core.handle_input(now, id, &encode_edit(1, &[], &["/"]));
                }
                id
            });
            publish_epoch(&mut core, now, "/track").unwrap();
            core.handle_timeout(now);
            while core.poll_output(now, id, &mut output, usize::MAX) == OutputStatus::More {}
            let mut input = Vec::new();
            SessionMessage::Ack { bytes_read: if has_interest { 0 } else { output.len() as u64 } }
                .encode(&mut input);
            core.handle_input(now, id, &input);
            while let Some(event) = core.poll_session_event() {
                session.take_if(|_| matches!(event, SessionEvent::Closed { .. }));
            }
        }
        assert_tracks_are_bounded(&core, 4, false);
        assert!(core.has_lost_records());
    }
}

#[test]
fn epoch_beyond_the_limit_is_an_error_that_changes_nothing() {
    let mut mesh = Mesh::new(false);
    let publish = |mesh: &mut Mesh| {
        mesh.world.update_publisher(mesh.publisher, |core, now| publish_epoch(core, now, "/a"))
    };
    for round in 1..=3 {
        (0..MAX_EPOCHS_PER_PATH).for_each(|_| publish(&mut mesh).unwrap());
        assert_eq!(publish(&mut mesh), Err(PublishError::TooManyEpochs { track: parse_path("/a") }));
        assert_eq!(mesh.get_publisher().get_metrics().gauges["tracks"], MAX_EPOCHS_PER_PATH as u64);
        mesh.request_flush();
        mesh.run_for(seconds(15));
        assert_eq!(mesh.received_frame_count, round * MAX_EPOCHS_PER_PATH);
    }
    assert!(mesh.get_publisher().is_flushed() && !mesh.get_publisher().has_lost_records());
}

#[test]
fn publisher_is_accepted_once_the_epochs_of_its_predecessors_have_expired() {
    let mut mesh = Mesh::new(false);
    for _ in 0..=MAX_CACHED_EPOCHS_PER_PATH / MAX_EPOCHS_PER_PATH {
        mesh.world.restart_node(mesh.publisher);
        for _ in 0..MAX_EPOCHS_PER_PATH {
            mesh.world
                .update_publisher(mesh.publisher, |core, now| publish_epoch(core, now, "/track/0"))
                .unwrap();
        }
        mesh.run_for(millis(200));
    }
    let metrics = mesh.world.get_metrics(mesh.relay);
    assert_eq!(metrics.gauges["tracks"], MAX_CACHED_EPOCHS_PER_PATH as u64);
    assert!(metrics.closes["too_many_epochs"] > 0);
    mesh.run_for(seconds(20));
    mesh.assert_delivery_resumes(1);
}
