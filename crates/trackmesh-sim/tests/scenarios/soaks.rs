//! Memory levels off under repeated churn, and every table returns to its starting size.
//!
//! The full sizes run with `cargo test --profile sim -p trackmesh-sim -- --ignored`.

use trackmesh_proto::{EndReason, Event, TrackHandle};

use crate::common::*;

/// A diamond that carries one steady track to one subscriber.
struct Soak {
    world: World,
    /// The origin, two transit relays and the edge.
    relays: [NodeId; 4],
    publisher: NodeId,
    subscriber: NodeId,
    steady_track: TrackHandle,
    written_count: usize,
    delivered_count: usize,
    finished_count: usize,
}

impl Soak {
    /// Writes one frame of the steady track and runs for `duration_millis`.
    fn advance(&mut self, duration_millis: u64) {
        self.write_frame(self.steady_track);
        self.collect_events(duration_millis);
    }

    fn write_frame(&mut self, track: TrackHandle) {
        self.world.update_publisher(self.publisher, |core, now| {
            core.write_frame(now, track, true, &[0; 50]).unwrap()
        });
        self.written_count += 1;
    }

    fn collect_events(&mut self, duration_millis: u64) {
        for (node, observation) in collect_observations(&mut self.world, millis(duration_millis)) {
            match observation {
                _ if node != self.subscriber => {}
                Observation::Subscriber(Event::Frame(_)) => self.delivered_count += 1,
                Observation::Subscriber(Event::TrackEnded { reason: EndReason::Finished, .. }) => {
                    self.finished_count += 1
                }
                _ => {}
            }
        }
    }
}

/// Runs `round_count` rounds, each half of which must last longer than any state lives.
fn run_soak(round_count: usize, run_round: impl Fn(&mut Soak, usize)) -> Soak {
    let mut world = World::new(16);
    let relays = add_diamond(&mut world);
    world.run_for(seconds(2));
    let baseline = mesh::read_gauges(&world, relays);
    let publisher = world.add_publisher("publisher", &relays[..1]);
    let subscriber = world.add_subscriber("subscriber", &relays[3..]);
    request_interest(&mut world, subscriber, &["/live"]);
    world.run_for(seconds(1));
    let steady_track = create_idle_tracks(&mut world, publisher, "/live", 1)[0];
    // This claim makes edits below `/idle` travel to the origin.
    create_idle_tracks(&mut world, publisher, "/idle", 1);
    let mut soak = Soak {
        world,
        relays,
        publisher,
        subscriber,
        steady_track,
        written_count: 0,
        delivered_count: 0,
        finished_count: 0,
    };

    let [first_half, second_half] = [0..round_count / 2, round_count / 2..round_count]
        .map(|rounds| allocation_counter::measure(|| rounds.for_each(|round| run_round(&mut soak, round))));
    let second_peak = first_half.bytes_current + second_half.bytes_max as i64;
    assert_at_most(
        "peak heap bytes of the second half",
        second_peak,
        first_half.bytes_max as i64 * 11 / 10 + 16_384,
    );

    soak.collect_events(5_000);
    assert_eq!(soak.delivered_count, soak.written_count);
    soak.world.iter_nodes().skip(relays.len()).for_each(|client| soak.world.shut_down_node(client));
    soak.world.run_for(RELEASE_TIME);
    mesh::check_gauges(&soak.world, &baseline).unwrap();
    soak
}

fn soak_unique_edits(edit_count: usize) {
    let soak = run_soak(edit_count, |soak, round| {
        let prefix = format!("{}/{round:07}", format_track_path("/idle", 0));
        request_interest(&mut soak.world, soak.subscriber, &["/live", &prefix]);
        soak.advance(10);
    });
    assert!(soak.world.get_metrics(soak.relays[0]).counters["edits_received"] >= edit_count as u64 * 9 / 10);
}

fn soak_short_tracks(track_count: usize) {
    let soak = run_soak(track_count, |soak, round| {
        let track = create_idle_tracks(
            &mut soak.world,
            soak.publisher,
            &format!("/live/{:05}/{round:07}", round / 100),
            1,
        )[0];
        soak.write_frame(track);
        soak.world.update_publisher(soak.publisher, |core, now| core.end_track(now, track).unwrap());
        soak.advance(10);
    });
    assert_eq!(soak.finished_count, track_count);
}

fn soak_sessions(session_count: usize) {
    run_soak(session_count, |soak, round| {
        if round == 0 {
            soak.world.add_subscriber("visitor", &soak.relays[3..]);
        }
        let visitor = soak.world.iter_nodes().last().unwrap();
        soak.world.restart_node(visitor);
        request_interest(&mut soak.world, visitor, &["/"]);
        soak.advance(50);
        assert_eq!(soak.world.list_sessions(visitor).len(), 1);
        [World::shut_down_node, World::crash_node, World::power_off_node][round % 3](
            &mut soak.world,
            visitor,
        );
    });
}

fn soak_failovers(failover_count: usize) {
    let soak = run_soak(failover_count, |soak, _| {
        (0..30).for_each(|_| soak.advance(100));
        let carries_track =
            |transit: &&NodeId| soak.world.get_metrics(**transit).gauges["outbound_routes"] > 0;
        let transit = *soak.relays[1..3].iter().find(carries_track).unwrap();
        soak.world.restart_node(transit);
    });
    assert!(soak.world.get_metrics(soak.relays[3]).counters["upstream_changes"] >= failover_count as u64);
}

fn soak_origin_restarts(restart_count: usize) {
    run_soak(restart_count, |soak, _| {
        soak.world.restart_node(soak.relays[0]);
        (0..60).for_each(|_| soak.advance(100));
    });
}

macro_rules! define_soaks {
    ($($name:ident, $full_name:ident: $soak:ident($small_size:literal, $full_size:literal);)*) => {$(
        #[test]
        fn $name() {
            $soak($small_size);
        }

        #[test]
        #[ignore = "full size"]
        fn $full_name() {
            $soak($full_size);
        }
    )*};
}

define_soaks! {
    memory_is_bounded_under_unique_edits, full_soak_of_unique_edits: soak_unique_edits(10_000, 1_000_000);
    memory_is_bounded_under_short_tracks, full_soak_of_short_tracks: soak_short_tracks(70_000, 1_000_000);
    memory_is_bounded_under_sessions, full_soak_of_sessions: soak_sessions(2_000, 50_000);
    memory_is_bounded_under_failovers, full_soak_of_failovers: soak_failovers(100, 1_000);
    memory_is_bounded_under_origin_restarts, full_soak_of_origin_restarts: soak_origin_restarts(100, 1_000);
}
