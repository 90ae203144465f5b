//! Fetches beyond a client's allowance of `SEEK`s wait, and delay none of its live tracks (D10).

use trackmesh_proto::{Event, TrackHandle};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;

const HISTORY: &str = "/league/history";

/// A subscriber, and a track with one group in each step of 40 ms.
struct Fetcher {
    subscriber: NodeId,
    publisher: NodeId,
    history: TrackHandle,
    group_count: u64,
}

fn create_track(world: &mut World, publisher: NodeId, path: &str) -> TrackHandle {
    world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(path)).unwrap())
}

fn write_group(world: &mut World, publisher: NodeId, track: TrackHandle) {
    world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame").unwrap());
}

impl Fetcher {
    /// Also returns the origin.
    fn start(world: &mut World) -> (Self, NodeId) {
        let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(10)));
        let (publisher, subscriber) =
            (world.add_publisher("publisher", &[origin]), world.add_subscriber("subscriber", &[edge]));
        request_interest(world, subscriber, &["/league"]);
        world.run_for(seconds(3));
        let history = create_track(world, publisher, HISTORY);
        let mut fetcher = Self { subscriber, publisher, history, group_count: 0 };
        (0..75).for_each(|_| _ = fetcher.run_step(world, 0));
        (fetcher, origin)
    }

    /// Requests `fetch_count` single groups that are 0.4 to 2 s old, and returns the events of the step.
    fn run_step(&mut self, world: &mut World, fetch_count: u64) -> Vec<Event> {
        write_group(world, self.publisher, self.history);
        self.group_count += 1;
        world.update_subscriber(self.subscriber, |core, now| {
            for group in (0..fetch_count).map(|index| self.group_count - 10 - index % 40) {
                core.request_groups(now, parse_path(HISTORY), self.history.epoch(), group..group + 1);
            }
        });
        let observations = collect_observations(world, millis(40)).into_iter();
        Vec::from_iter(observations.filter_map(|(_, observation)| match observation {
            Observation::Subscriber(event) => Some(event),
            _ => None,
        }))
    }
}

#[test]
fn every_fetch_of_a_burst_gets_its_group() {
    // The larger one takes 8 s.
    run_cases([200, 2_500], |simulation, &count| {
        let (mut fetcher, _) = Fetcher::start(&mut simulation.world);
        let events = (0..300)
            .flat_map(|step| fetcher.run_step(&mut simulation.world, if step == 0 { count } else { 0 }));
        let is_fetched =
            |event: &Event| matches!(event, Event::Fetched { result: Ok(frames), .. } if frames.len() == 1);
        let fetched_count = events.filter(is_fetched).count();
        ensure!(fetched_count as u64 == count, "`fetched_count` is {fetched_count}");
        Ok(())
    });
}

#[test]
fn fetches_delay_no_switch_of_their_subscriber() {
    run_cases(iproduct!([2, 16], [100, 107, 114, 121]), |simulation, &(fetch_count, stall_step)| {
        let world = &mut simulation.world;
        let (mut fetcher, origin) = Fetcher::start(world);
        let main = Encoder { priority: 200, ..Encoder::DEFAULT }.add_publisher(world, "main", origin);
        let [main_track, backup_track] =
            [main, fetcher.publisher].map(|node| create_track(world, node, CAMERA));
        for step in 0..stall_step + 25 {
            if step < stall_step {
                write_group(world, main, main_track);
            }
            write_group(world, fetcher.publisher, backup_track);
            let is_backup =
                |event: &Event| matches!(event, Event::Frame(frame) if frame.epoch == backup_track.epoch());
            if fetcher.run_step(world, fetch_count).iter().any(is_backup) && step >= stall_step {
                return Ok(());
            }
        }
        anyhow::bail!("the backup has no frame 1 s after the stall")
    });
}
