//! A relay pauses the lagging stream of a track that has two origins (D15, P6).

use std::time::Duration;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const CAMERA_RATE: usize = 3_000;
const MAX_DUPLICATE_RATIO: f64 = 0.01;
/// At twice [`CAMERA_RATE`].
const KEYFRAME_TRANSFER_TIME: Duration = millis(170);
/// The last one exceeds the retention.
const SPARSE_FRAME_INTERVALS: [Duration; 5] = [millis(740), millis(800), seconds(2), seconds(5), seconds(15)];

#[derive(Clone, Copy, Debug)]
enum SupplierFault {
    PowerLoss,
    CutPublisherLink,
    SlowLink,
}

const SUPPLIER_FAULTS: [SupplierFault; 3] =
    [SupplierFault::PowerLoss, SupplierFault::CutPublisherLink, SupplierFault::SlowLink];

pub fn check_duplicate_ratio(world: &World) -> Result<f64> {
    println!("duplicate ratio: {:.4}", get_duplicate_ratio(world));
    check_at_most("duplicate ratio", get_duplicate_ratio(world), MAX_DUPLICATE_RATIO)
}

/// Runs for `duration`, and checks that no relay receives a duplicate meanwhile.
fn check_no_duplicates(simulation: &mut Simulation, duration: Duration) -> Result<u64> {
    let old_count = simulation.world.sum_relay_counter("duplicate_bytes_received");
    simulation.run_for(duration)?;
    check_at_most(
        "duplicate bytes",
        simulation.world.sum_relay_counter("duplicate_bytes_received") - old_count,
        0,
    )
}

/// A publisher with two origins, and a subscriber's edge. Each of the three relays has one link, to the hub.
struct TwoOrigins {
    publisher: NodeId,
    origins: [NodeId; 2],
    hub: NodeId,
}

impl TwoOrigins {
    fn start(simulation: &mut Simulation, encoding: Encoding) -> Result<Self> {
        let (world, link) = (&mut simulation.world, build_link(10, BUFFER_SIZES[0]));
        let [hub, edge] = ["hub", "edge"].map(|id| world.add_relay(id));
        let origins = ["origin-0", "origin-1"].map(|id| world.add_relay(id));
        for relay in [origins[0], origins[1], edge] {
            world.add_link(relay, hub, link);
        }
        let publisher = world.add_publisher("encoder", &[]);
        origins.iter().for_each(|origin| world.add_link(publisher, *origin, link));
        let subscriber = world.add_subscriber("viewer", &[edge]);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(3))?;
        simulation.publish_track(publisher, "/league/camera", encoding.build_pattern(CAMERA_RATE));
        simulation.run_for(seconds(5))?;
        Ok(Self { publisher, origins, hub })
    }

    /// Returns a mesh in which the streams over the first origin's link are paused, and that link has just recovered.
    fn start_with_pauses(simulation: &mut Simulation, encoding: Encoding) -> Result<Self> {
        let mesh = Self::start(simulation, encoding)?;
        mesh.add_local_subscriber(simulation);
        mesh.limit_first_origin(simulation, 33);
        simulation.run_for(seconds(30))?;
        ensure!(simulation.world.get_metrics(mesh.hub).counters["streams_paused"] > 0);
        limit_link(simulation, [mesh.origins[0], mesh.hub], None);
        Ok(mesh)
    }

    /// Returns a mesh whose publisher feeds both origins, at the time of a frame of a track with `frame_interval`.
    fn start_with_sparse_track(
        simulation: &mut Simulation,
        frame_interval: Duration,
        frame_bytes: usize,
    ) -> Result<Self> {
        let mesh = Self::start(simulation, Encoding::Constant)?;
        mesh.add_local_subscriber(simulation);
        mesh.limit_first_origin(simulation, 33);
        simulation.run_for(seconds(25))?;
        let pattern =
            TrackPattern { frame_interval, group_frames: 1, ..TrackPattern::with_frame_bytes(frame_bytes) };
        simulation.publish_track(mesh.publisher, "/league/score", pattern);
        simulation.run_for(frame_interval * (seconds(5).div_duration_f64(frame_interval) as u32 + 2))?;
        Ok(mesh)
    }

    fn fail_second_origin(&self, simulation: &mut Simulation, fault: SupplierFault) {
        match fault {
            SupplierFault::PowerLoss => simulation.world.power_off_node(self.origins[1]),
            SupplierFault::CutPublisherLink => simulation.world.cut_link(self.publisher, self.origins[1]),
            SupplierFault::SlowLink => {
                limit_link(simulation, [self.origins[1], self.hub], Some(CAMERA_RATE / 2))
            }
        }
    }

    /// Counts the origins to which the publisher announces tracks.
    fn count_active_origins(&self, world: &World) -> usize {
        let has_routes =
            |origin: &&NodeId| get_session(world, **origin, self.publisher).inbound.route_count > 0;
        self.origins.iter().filter(has_routes).count()
    }

    fn count_activations(&self, world: &World) -> u64 {
        world.get_metrics(self.publisher).counters["standby_sessions_activated"]
    }

    fn limit_first_origin(&self, simulation: &mut Simulation, percentage: usize) {
        limit_link(simulation, [self.origins[0], self.hub], Some(CAMERA_RATE * percentage / 100));
    }

    fn add_local_subscriber(&self, simulation: &mut Simulation) {
        let subscriber = simulation.world.add_subscriber("local-viewer", &self.origins[..1]);
        simulation.set_interest(subscriber, &["/league"]);
    }
}

#[test]
fn backlog_of_a_previous_origin_stops_arriving() {
    let byte_counts = run_cases(iproduct!([10, 33, 60], ENCODINGS), |simulation, &(percentage, encoding)| {
        let mesh = TwoOrigins::start(simulation, encoding)?;
        mesh.limit_first_origin(simulation, percentage);
        simulation.run_for(seconds(20))?;
        // What the slow link carries in 1 s, and its send buffer.
        let max_bytes = (CAMERA_RATE * 125 * percentage / 100 + BUFFER_SIZES[0]) as u64;
        check_at_most(
            "duplicate bytes",
            simulation.world.sum_relay_counter("duplicate_bytes_received"),
            max_bytes,
        )
    });
    print_maximum("duplicate bytes", byte_counts);
}

#[test]
fn slow_link_between_two_origins_carries_no_second_copy() {
    run_cases(iproduct!([10, 33, 60], ENCODINGS), |simulation, &(percentage, encoding)| {
        let mesh = TwoOrigins::start(simulation, encoding)?;
        mesh.add_local_subscriber(simulation);
        mesh.limit_first_origin(simulation, percentage);
        let start = simulation.world.now();
        simulation.run_for(seconds(70))?;
        check_recovery(simulation, start, seconds(20))?;
        check_duplicate_ratio(&simulation.world)
    });
}

/// The hub has paused the first origin's stream, and that origin's link has recovered unnoticed.
#[test]
fn paused_stream_replaces_a_supplier_that_fails() {
    run_cases(iproduct!(SUPPLIER_FAULTS, ENCODINGS), |simulation, &(fault, encoding)| {
        let mesh = TwoOrigins::start_with_pauses(simulation, encoding)?;
        let start = simulation.world.now();
        mesh.fail_second_origin(simulation, fault);
        simulation.run_for(seconds(15))?;
        check_recovery(simulation, start, seconds(2))
    });
}

#[test]
fn publisher_returns_to_one_origin_after_the_paused_link_recovers() {
    run_cases(ENCODINGS, |simulation, &encoding| {
        let mesh = TwoOrigins::start_with_pauses(simulation, encoding)?;
        let start = simulation.world.now();
        simulation.run_for(RETURN_TIME)?;
        check_settled(simulation, start)?;
        ensure!(mesh.count_active_origins(&simulation.world) == 1);
        Ok(())
    });
}

/// The link recovers at several phases of the probe interval, to twice the camera's rate or to no limit.
#[test]
fn second_origin_is_closed_within_seconds_of_a_recovery() {
    let cases = iproduct!([10, 33, 60], ENCODINGS, [0, 900, 1_700], [Some(2 * CAMERA_RATE), None]);
    let lags = run_cases(cases, |simulation, &(percentage, encoding, offset_ms, kilobit_rate)| {
        let mesh = TwoOrigins::start(simulation, encoding)?;
        mesh.add_local_subscriber(simulation);
        mesh.limit_first_origin(simulation, percentage);
        simulation.run_for(seconds(30) + millis(offset_ms))?;
        ensure!(mesh.count_active_origins(&simulation.world) == 2);
        limit_link(simulation, [mesh.origins[0], mesh.hub], kilobit_rate);
        let start = simulation.world.now();
        check_no_duplicates(simulation, seconds(10))?;
        ensure!(mesh.count_active_origins(&simulation.world) == 1);
        simulation.publish_track(mesh.publisher, "/league/audio", Encoding::Constant.build_pattern(128));
        check_no_duplicates(simulation, seconds(10))?;
        check_recovery(simulation, start, seconds(10))?;
        // The remaining origin's stream resumes within `MAX_SETTLED_LAG`, and a keyframe may then be due.
        let lag = measure_lag(simulation, "/", start..simulation.world.now());
        check_at_most("lag", lag, MAX_SETTLED_LAG + KEYFRAME_TRANSFER_TIME)
    });
    print_maximum("lag", lags);
}

/// Each pause expires twice, and its stream then tests the link.
#[test]
fn link_that_stays_slow_causes_no_further_move() {
    run_cases(iproduct!([10, 33, 60, 90], ENCODINGS), |simulation, &(percentage, encoding)| {
        let mesh = TwoOrigins::start(simulation, encoding)?;
        mesh.add_local_subscriber(simulation);
        mesh.limit_first_origin(simulation, percentage);
        simulation.run_for(seconds(30))?;
        let (start, old_count) = (simulation.world.now(), mesh.count_activations(&simulation.world));
        simulation.run_for(seconds(300))?;
        check_at_most("moves", mesh.count_activations(&simulation.world) - old_count, 0)?;
        check_settled(simulation, start)?;
        check_duplicate_ratio(&simulation.world)
    });
}

/// The slow link has a token bucket in each direction. Only the last size passes the largest probe, and causes one failed return.
#[test]
fn token_bucket_on_a_paused_link_causes_no_flapping() {
    run_cases(
        [(16_000, 0), (64_000, 0), (200_000, 0), (1_000_000, 2)],
        |simulation, &(burst_bytes, max_moves)| {
            let mesh = TwoOrigins::start_with_pauses(simulation, Encoding::Constant)?;
            let (start, old_count) = (simulation.world.now(), mesh.count_activations(&simulation.world));
            let link @ [origin, hub] = [mesh.origins[0], mesh.hub];
            let count_bytes = |world: &World| {
                [(origin, hub), (hub, origin)].map(|(from, to)| world.get_written_bytes(from, to) as i64)
            };
            let (kilobit_rate, mut token_counts) = (CAMERA_RATE / 3, [0; 2]);
            for _ in 0..80 * 125 {
                limit_link(
                    simulation,
                    link,
                    token_counts.iter().any(|count| *count <= 0).then_some(kilobit_rate),
                );
                let old_bytes = count_bytes(&simulation.world);
                simulation.run_for(millis(8))?;
                for (index, byte_count) in count_bytes(&simulation.world).into_iter().enumerate() {
                    let balance = kilobit_rate as i64 - (byte_count - old_bytes[index]);
                    token_counts[index] = (token_counts[index] + balance).min(burst_bytes);
                }
            }
            check_recovery(simulation, start, seconds(80))?;
            check_duplicate_ratio(&simulation.world)?;
            check_at_most("moves", mesh.count_activations(&simulation.world) - old_count, max_moves)
        },
    );
}

/// Both links of the publisher are full, so it tries each origin more than once.
#[test]
fn origin_to_which_the_publisher_returns_skips_what_the_other_has_supplied() {
    run_cases(iproduct!([33, 60, 80], ENCODINGS), |simulation, &(percentage, encoding)| {
        let mesh = TwoOrigins::start(simulation, encoding)?;
        simulation.oracle.conditions.allows_loss = true;
        for origin in mesh.origins {
            limit_link(simulation, [origin, mesh.publisher], Some(CAMERA_RATE * percentage / 100));
        }
        simulation.run_for(seconds(70))?;
        check_duplicate_ratio(&simulation.world)
    });
}

/// Once the camera's stream is paused, the slow link has capacity for a second copy of the audio.
#[test]
fn second_copy_stops_although_it_has_no_lag() {
    run_cases(iproduct!([33, 60], ENCODINGS), |simulation, &(percentage, encoding)| {
        let mesh = TwoOrigins::start(simulation, encoding)?;
        mesh.add_local_subscriber(simulation);
        mesh.limit_first_origin(simulation, percentage);
        simulation.run_for(seconds(25))?;
        simulation.publish_track(mesh.publisher, "/league/audio", Encoding::Constant.build_pattern(128));
        simulation.run_for(seconds(5))?;
        check_no_duplicates(simulation, seconds(20))
    });
}

#[test]
fn second_copy_stops_although_its_frame_interval_exceeds_a_lease() {
    run_cases(
        iproduct!(SPARSE_FRAME_INTERVALS, [200, 50_000]),
        |simulation, &(frame_interval, frame_bytes)| {
            TwoOrigins::start_with_sparse_track(simulation, frame_interval, frame_bytes)?;
            check_no_duplicates(simulation, seconds(20).max(frame_interval))
        },
    );
}

#[test]
fn new_track_of_a_publisher_with_two_origins_is_paused_at_its_first_duplicate() {
    run_cases(ENCODINGS, |simulation, &encoding| {
        let mesh = TwoOrigins::start_with_pauses(simulation, encoding)?;
        simulation.publish_track(mesh.publisher, "/league/audio", Encoding::Constant.build_pattern(128));
        simulation.run_for(millis(200))?;
        check_no_duplicates(simulation, seconds(5))
    });
}

/// The fault precedes a frame by `lead_ms`. That frame waits for half a lease at most.
#[test]
fn paused_sparse_stream_replaces_a_supplier_that_fails() {
    let cases = iproduct!(SUPPLIER_FAULTS, [millis(800), seconds(3)], [1, 300, 700]);
    let lags = run_cases(cases, |simulation, &(fault, frame_interval, lead_ms)| {
        let mesh = TwoOrigins::start_with_sparse_track(simulation, frame_interval, 200)?;
        limit_link(simulation, [mesh.origins[0], mesh.hub], None);
        simulation.run_for(frame_interval - millis(lead_ms))?;
        let start = simulation.world.now();
        mesh.fail_second_origin(simulation, fault);
        simulation.run_for(seconds(15))?;
        check_recovery(simulation, start, seconds(2))?;
        let lag = measure_lag(simulation, "/league/score", start..simulation.world.now());
        check_at_most("lag", lag, MAX_SETTLED_LAG)
    });
    print_maximum("lag", lags);
}

#[test]
fn full_links_of_both_origins_cause_few_duplicates() {
    run_cases(iproduct!([33, 60, 80], ENCODINGS), |simulation, &(percentage, encoding)| {
        let mesh = TwoOrigins::start(simulation, encoding)?;
        simulation.oracle.conditions.allows_loss = true;
        for origin in mesh.origins {
            limit_link(simulation, [origin, mesh.hub], Some(CAMERA_RATE * percentage / 100));
        }
        simulation.run_for(seconds(70))?;
        check_duplicate_ratio(&simulation.world)
    });
}
