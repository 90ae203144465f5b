//! One event, and what the mesh does in the seconds after it.

use std::cell::Cell;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use trackmesh_proto::{Event, Timestamp};
use trackmesh_sim::oracle::mesh::check_agreement;
use trackmesh_sim::{Observation, World, millis, seconds};

use crate::mesh::Mesh;

pub const TABLE_HEADER: &str = "\
| Event | Last frame, ms | Last routing message, ms | Routing messages | Paths | Retractions | Claims | Promotions | Routing MB | Control MB \
| Busiest relay's CPU, ms | Longest call, ms | Calls over 2 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|";

/// Includes a redial, and the return of interest to a restarted relay (R7).
const PHASE_DURATION: Duration = seconds(6);
const AGREEMENT_TIMEOUT: Duration = seconds(1);
const SAMPLE_INTERVAL: Duration = millis(50);
const COUNTERS: [&str; 7] = [
    "routing_messages_sent",
    "path_updates_sent",
    "path_retractions_sent",
    "claim_updates_sent",
    "edge_promotions",
    "routing_bytes_sent",
    "control_bytes_sent",
];
/// The bound of T4.
const MAX_CALL_TIME: Duration = millis(2);

thread_local! {
    static LONG_CALL_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Returns the CPU time of `call` in microseconds. Unlike its wall-clock time, that excludes preemption.
pub fn measure_call(call: &mut dyn FnMut()) -> u64 {
    let read_clock =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is positive");
    let start = read_clock();
    call();
    let call_time = read_clock() - start;
    LONG_CALL_COUNT.set(LONG_CALL_COUNT.get() + usize::from(call_time > MAX_CALL_TIME));
    call_time.as_micros() as u64
}

#[derive(Default)]
pub struct Phase {
    start: Timestamp,
    probe_number: u8,
    frame_count: usize,
    gap_count: usize,
    last_frame_time: Timestamp,
    last_routing_time: Timestamp,
}

impl Phase {
    /// Applies an event, writes the probe frames, checks their delivery and P3, and prints a table row.
    pub fn measure<'a>(
        mesh: &mut Mesh<'a>,
        name: &str,
        apply_event: impl FnOnce(&mut Mesh<'a>),
    ) -> Result<(), Box<dyn std::error::Error>> {
        apply_event(mesh);
        let expected_count = mesh.write_probe_frames();
        let world = &mut mesh.world;
        let initial_totals = COUNTERS.map(|name| world.sum_relay_counter(name));
        let initial_times: Vec<_> = world.iter_relays().map(|relay| world.get_run_time(relay)).collect();

        let phase = Self::run(world, mesh.probe_number);

        let [
            message_count,
            path_count,
            retraction_count,
            claim_count,
            promotion_count,
            routing_bytes,
            control_bytes,
        ] = std::array::from_fn(|index| world.sum_relay_counter(COUNTERS[index]) - initial_totals[index]);
        let times =
            world.iter_relays().map(|relay| (world.get_run_time(relay) - initial_times[relay.0], relay));
        let (cpu_time, busiest_relay) = times.max().expect("the mesh has a relay");
        let relays = Vec::from_iter(world.iter_relays());
        let calls = relays.into_iter().map(|relay| (world.take_max_call_work(relay), relay));
        let (call_micros, slowest_relay) = calls.max().expect("the mesh has a relay");
        println!(
            "| {name} | {} | {} | {message_count} | {path_count} | {retraction_count} | {claim_count} | {promotion_count} | {:.1} | {:.1} | {} ({}) | {:.1} ({}) | {} |",
            phase.last_frame_time.duration_since(phase.start).as_millis(),
            phase.last_routing_time.duration_since(phase.start).as_millis(),
            routing_bytes as f64 / 1e6,
            control_bytes as f64 / 1e6,
            cpu_time.as_millis(),
            world.get_name(busiest_relay),
            call_micros as f64 / 1e3,
            world.get_name(slowest_relay),
            LONG_CALL_COUNT.take(),
        );
        let Self { frame_count, gap_count, .. } = phase;
        // A frame can overtake the removal of its prefix.
        if frame_count < expected_count || gap_count > 0 {
            return Err(format!(
                "{name}: {frame_count} frames and {gap_count} gaps, expected {expected_count} and 0"
            )
            .into());
        }
        if !mesh.has_cut_links {
            // Interest may still be returning to a cheaper path, so an edit can be in flight at any one instant (R7).
            let deadline = world.now() + AGREEMENT_TIMEOUT;
            while world.now() < deadline && check_agreement(world).is_err() {
                world.run_for(SAMPLE_INTERVAL);
            }
            check_agreement(world)?;
        }
        Ok(())
    }

    fn run(world: &mut World, probe_number: u8) -> Self {
        let mut phase = Self { start: world.now(), probe_number, ..Self::default() };
        let mut message_count = world.sum_relay_counter(COUNTERS[0]);
        while world.now() < phase.start + PHASE_DURATION {
            let deadline = world.now() + SAMPLE_INTERVAL;
            while world.run_step(deadline) {
                phase.count_deliveries(world);
            }
            let previous_count = std::mem::replace(&mut message_count, world.sum_relay_counter(COUNTERS[0]));
            if message_count != previous_count {
                phase.last_routing_time = world.now();
            }
        }
        phase
    }

    fn count_deliveries(&mut self, world: &mut World) {
        while let Some((_, observation)) = world.poll_observation() {
            match observation {
                Observation::Subscriber(Event::Frame(frame)) if frame.payload[0] == self.probe_number => {
                    self.frame_count += 1;
                    self.last_frame_time = world.now();
                }
                Observation::Subscriber(Event::Gap(_)) => self.gap_count += 1,
                _ => {}
            }
        }
    }
}
