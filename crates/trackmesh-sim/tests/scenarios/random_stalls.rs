//! Several sources stall, restart and are cut off at random. Each second in which one wrote has a frame or a notice (D8).

use trackmesh_proto::{EndReason, Event, Timestamp};
use trackmesh_sim::oracle::Position;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::iter_timed_events;

const SCHEDULE_COUNT: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Stall,
    Restart,
    Cut,
}

#[derive(Clone, Copy, Debug)]
enum Target {
    Source(usize, Fault),
    Viewer,
}

#[derive(Debug)]
struct Schedule {
    source_count: usize,
    group_frames: usize,
    /// Each with its start and its end in milliseconds.
    faults: Vec<(Target, [u64; 2])>,
}

impl Schedule {
    fn generate(seed: u64, kinds: &[Fault], has_break: bool) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut draw = |min: u64, max: u64| rng.u64(min..max);
        let source_count = draw(2, 4) as usize;
        let mut faults = Vec::new();
        for index in 0..source_count {
            let (start, duration) = if index == 0 {
                (draw(1_000, 2_000), draw(2_000, 5_000))
            } else {
                (draw(0, 5_000), draw(500, 4_000))
            };
            let kind = kinds[draw(0, kinds.len() as u64) as usize];
            faults.push((Target::Source(index, kind), [start, start + duration]));
        }
        if has_break {
            faults.push((Target::Viewer, [draw(300, 2_500), draw(5_000, 7_800)]));
        }
        Self { source_count, group_frames: [1, 10, 30, 90][draw(0, 4) as usize], faults }
    }

    fn run(&self, simulation: &mut Simulation) -> Result<()> {
        let world = &mut simulation.world;
        let [first, edge, second] = add_chain(world, LinkConfig::with_delay(millis(10)));
        let sources = Vec::from_iter((0..self.source_count).map(|index| {
            let encoder = Encoder { priority: 200 - 50 * index as u8, ..Encoder::DEFAULT };
            let origin = [first, second, edge][index];
            [encoder.add_publisher(world, &format!("source-{index}"), origin), origin]
        }));
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        let pattern = TrackPattern { group_frames: self.group_frames, ..TrackPattern::VIDEO };
        let mut tracks =
            Vec::from_iter(sources.iter().map(|link| simulation.publish_track(link[0], CAMERA, pattern)));
        simulation.run_for(seconds(3))?;
        let start = simulation.world.now();
        let steps = self
            .faults
            .iter()
            .flat_map(|(target, times)| [(times[0], *target, true), (times[1], *target, false)]);
        for (time_ms, target, is_start) in steps.sorted_by_key(|step| step.0) {
            simulation.run_until(start + millis(time_ms))?;
            let set_cut = if is_start { Break::inject } else { Break::repair };
            match target {
                Target::Viewer => set_cut(Break::Silent, &mut simulation.world, [edge, viewer]),
                Target::Source(index, Fault::Cut) => {
                    set_cut(Break::Silent, &mut simulation.world, sources[index])
                }
                Target::Source(index, Fault::Stall) => simulation.set_frozen(sources[index][0], is_start),
                Target::Source(index, Fault::Restart) if is_start => simulation.end_track(tracks[index]),
                Target::Source(index, Fault::Restart) => {
                    tracks[index] = simulation.publish_track(sources[index][0], CAMERA, pattern)
                }
            }
        }
        simulation.run_for(seconds(6))?;
        check_coverage(simulation, viewer, start)
    }
}

/// Checks that no source has written for a second without a frame or a gap of some source at `viewer`, or its own
/// end as lost. The error has times in milliseconds from `start`.
fn check_coverage(simulation: &mut Simulation, viewer: NodeId, start: Timestamp) -> Result<()> {
    finish_tracks(simulation)?;
    let publications = Vec::from_iter(simulation.oracle.history.iter_publications());
    let to_millis = |time: Timestamp| time.duration_since(start).as_millis();
    let (mut times, mut deliveries, mut lost_epochs) = (Vec::new(), Vec::new(), Vec::new());
    for (arrival, event) in iter_timed_events(simulation, viewer) {
        let (epoch, positions) = match event {
            Event::Frame(frame) => (frame.epoch, [(frame.group, frame.index); 2]),
            Event::Gap(gap) => (gap.epoch, [(gap.first_group, 0), (gap.last_group, u64::MAX)]),
            Event::TrackEnded { epoch, reason: EndReason::Lost, .. } => {
                lost_epochs.push(*epoch);
                continue;
            }
            _ => continue,
        };
        let [first, last] = positions.map(|(group, index)| Position { group, index });
        let index = publications.iter().position(|entry| entry.epoch == epoch).context("unknown epoch")?;
        for frame in
            publications[index].frames.iter().filter(|frame| (first..=last).contains(&frame.position))
        {
            times.push(frame.written_at);
            deliveries.push((index, to_millis(frame.written_at), to_millis(arrival)));
        }
    }
    times.sort();
    let runs = deliveries.chunk_by(|left, right| left.0 == right.0);
    let runs = runs
        .map(|run| format!("#{} {}..{} at {}", run[0].0, run[0].1, run[run.len() - 1].1, run[0].2))
        .join(", ");
    for publication in publications.iter().filter(|entry| !lost_epochs.contains(&entry.epoch)) {
        let find_interval = |time| times.partition_point(|other| *other <= time);
        let frames = &publication.frames;
        for missing in frames.chunk_by(|left, right| {
            find_interval(left.written_at) == find_interval(right.written_at)
                && right.written_at < left.written_at + millis(100)
        }) {
            let [first, last] =
                [&missing[0], &missing[missing.len() - 1]].map(|frame| to_millis(frame.written_at));
            ensure!(last - first <= 1_000, "{first}..{last} ms is missing from {runs}");
        }
    }
    Ok(())
}

fn run_schedules(kinds: &[Fault], has_break: bool) {
    let schedules = (0..SCHEDULE_COUNT).map(|seed| Schedule::generate(seed, kinds, has_break));
    run_cases(schedules, |simulation, schedule| schedule.run(simulation));
}

#[test]
fn stalls_during_a_break_lose_nothing_silently() {
    run_schedules(&[Fault::Stall], true)
}

#[test]
fn stalls_beside_cut_sources_lose_nothing_silently() {
    run_schedules(&[Fault::Stall, Fault::Cut], false)
}

#[test]
fn stalls_restarts_and_cuts_lose_nothing_silently() {
    [false, true]
        .into_iter()
        .for_each(|has_break| run_schedules(&[Fault::Stall, Fault::Cut, Fault::Restart], has_break))
}
