//! Every order of the actions of two sources, three epochs, a break and a crash, on a chain of three relays.

use std::time::Duration;

use trackmesh_proto::{DEFAULT_PRIORITY, Timestamp};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

const PATTERN: TrackPattern =
    TrackPattern { frame_interval: millis(100), group_frames: 5, ..TrackPattern::with_frame_bytes(20) };
const PRIORITIES: [u8; 3] = [DEFAULT_PRIORITY - 1, DEFAULT_PRIORITY, DEFAULT_PRIORITY + 1];

/// Indexes refer to the two sources.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Ends the source's epoch, if it has one, and starts another.
    Start(usize),
    End(usize),
    Cut,
    Heal,
    /// The process restarts at once. A publisher has no track until its next `Start`.
    Crash,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Node {
    Source(usize),
    Relay(usize),
}

/// Source 0 is on relay 0, with the default priority. Each relay has a subscriber.
#[derive(Clone, Copy, Debug)]
struct Case<'a> {
    actions: &'a [Action],
    /// The times after the actions, in turn.
    intervals: [Duration; 2],
    /// That of source 1.
    priority: u8,
    /// How far the clock of source 0 is ahead.
    skew: Duration,
    /// The index of the relay of source 1.
    relay_index: usize,
    /// The link that breaks leads from this source to its relay, or from this relay to the next.
    cut_node: Node,
    crashed_node: Node,
}

/// Lists every merge of `sequences` that keeps the order within each.
fn list_interleavings(sequences: &[&[Action]]) -> Vec<Vec<Action>> {
    if sequences.iter().all(|sequence| sequence.is_empty()) {
        return vec![Vec::new()];
    }
    let mut interleavings = Vec::new();
    for (index, sequence) in sequences.iter().enumerate() {
        let Some((first, rest)) = sequence.split_first() else { continue };
        let mut remainder = sequences.to_vec();
        remainder[index] = rest;
        interleavings
            .extend(list_interleavings(&remainder).iter().map(|tail| [&[*first], &tail[..]].concat()));
    }
    interleavings
}

/// The priority of a source, and the time of its first track on its own clock.
type Rank = (u8, Timestamp);

/// Returns the subscribers, and each epoch with its source's rank in order of creation.
fn run_actions(simulation: &mut Simulation, case: &Case) -> Result<([NodeId; 3], Vec<(TrackId, Rank)>)> {
    let relays = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(20)));
    let encoders = [
        Encoder { skew: case.skew, ..Encoder::DEFAULT },
        Encoder { priority: case.priority, ..Encoder::DEFAULT },
    ];
    let origins = [relays[0], relays[case.relay_index]];
    let sources = [0, 1].map(|index| {
        encoders[index].add_publisher(&mut simulation.world, &format!("source-{index}"), origins[index])
    });
    let viewers = relays.map(|relay| add_viewer(simulation, relay, "/league"));
    let get_node = |node| match node {
        Node::Source(index) => sources[index],
        Node::Relay(index) => relays[index],
    };
    let cut_ends = match case.cut_node {
        Node::Source(index) => [sources[index], origins[index]],
        Node::Relay(index) => [relays[index], relays[index + 1]],
    };
    simulation.run_for(seconds(2))?;
    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;

    let (mut epochs, mut start_times) = (Vec::new(), [None; 2]);
    for (action, interval) in case.actions.iter().zip(case.intervals.into_iter().cycle()) {
        match *action {
            Action::Start(index) => {
                simulation.stop_writing(sources[index], true);
                let start_time =
                    *start_times[index].get_or_insert(simulation.world.now() + encoders[index].skew);
                epochs.push((
                    simulation.publish_track(sources[index], CAMERA, PATTERN),
                    (encoders[index].priority, start_time),
                ));
            }
            Action::End(index) => simulation.stop_writing(sources[index], true),
            Action::Cut => Break::Silent.inject(&mut simulation.world, cut_ends),
            Action::Heal => Break::Silent.repair(&mut simulation.world, cut_ends),
            Action::Crash => {
                simulation.world.restart_node(get_node(case.crashed_node));
                if let Node::Source(index) = case.crashed_node {
                    start_times[index] = None;
                }
            }
        }
        simulation.run_for(interval)?;
    }
    Ok((viewers, epochs))
}

fn explore_case(simulation: &mut Simulation, case: &Case) -> Result<()> {
    let (viewers, epochs) = run_actions(simulation, case)?;
    let tracks = epochs.iter().map(|(track, _)| *track).collect_vec();
    simulation.run_for(RECOVERY_TIME + seconds(1))?;
    let settled_time = simulation.world.now();
    simulation.run_for(seconds(1))?;

    let live_indexes =
        tracks.iter().positions(|track| simulation.oracle.history.get_publication(*track).is_live());
    let expected = live_indexes.max_by_key(|index| epochs[*index].1);
    for viewer in viewers {
        let (selected, name) = (
            find_selected_epoch(simulation, viewer, &tracks, settled_time)?,
            simulation.world.get_name(viewer),
        );
        ensure!(selected == expected, "{name} gets epoch {selected:?}, expected {expected:?}");
    }

    simulation.end_all_tracks();
    // An origin, and then a subscriber, may each wait for one retention for a crashed publisher.
    simulation.end_faults(2 * RETENTION - RECOVERY_TIME)?;
    for (relay_index, viewer) in viewers.into_iter().enumerate() {
        check_order(simulation, viewer, &tracks)?;
        tracks
            .iter()
            .try_for_each(|track| check_epoch(simulation, case, (relay_index, viewer), &tracks, *track))?;
        if let Some(index) = expected {
            Reception::new(simulation, viewer, tracks[index])?.check_delivered(settled_time..)?;
        }
    }
    Ok(())
}

fn has_stopped_before(simulation: &Simulation, earlier: TrackId, later: TrackId) -> bool {
    let [earlier, later] = [earlier, later].map(|track| simulation.oracle.history.get_publication(track));
    earlier.stopped_at.is_some_and(|time| time <= later.created_at)
}

/// Checks that no epoch starts after one that was created when it had already ended. A crash is no end: it looks
/// like a pause at first.
fn check_order(simulation: &Simulation, viewer: NodeId, tracks: &[TrackId]) -> Result<()> {
    let starts = list_starts(simulation, viewer, tracks)?;
    let is_reversed = |[first, second]: [&usize; 2]| {
        simulation.oracle.history.get_publication(tracks[*second]).is_finished
            && has_stopped_before(simulation, tracks[*second], tracks[*first])
    };
    let name = simulation.world.get_name(viewer);
    ensure!(
        !starts.iter().array_combinations().any(is_reversed),
        "{name} starts the epochs in the order {starts:?}"
    );
    Ok(())
}

/// Checks that each loss is reported, and that there is none without a rival epoch or a fault on the way.
fn check_epoch(
    simulation: &Simulation,
    case: &Case,
    (relay_index, viewer): (usize, NodeId),
    tracks: &[TrackId],
    track: TrackId,
) -> Result<()> {
    let reception = Reception::new(simulation, viewer, track)?;
    let publisher = simulation.oracle.history.get_publication(track).publisher;
    let source_index = usize::from(simulation.world.get_name(publisher) == "source-1");
    let origin_index = [0, case.relay_index][source_index];
    let (first, last) = (origin_index.min(relay_index), origin_index.max(relay_index));
    let [is_source_cut, has_source_crashed] =
        [case.cut_node, case.crashed_node].map(|node| node == Node::Source(source_index));
    if is_source_cut && has_source_crashed && reception.transitions.is_empty() {
        // The epoch may have died with its publisher before any relay knew of it.
        return Ok(());
    }
    let has_fault = is_source_cut
        || has_source_crashed
        || (first..last).any(|index| case.cut_node == Node::Relay(index))
        || (first..=last).any(|index| case.crashed_node == Node::Relay(index));
    let has_rival = tracks.iter().any(|other| {
        *other != track
            && !has_stopped_before(simulation, *other, track)
            && !has_stopped_before(simulation, track, *other)
    });
    reception.check_last_transition(&["finished", "lost", "superseded", "skipped"])?;
    match (has_rival, has_fault) {
        (false, false) => reception.check_complete(),
        (false, true) => reception.check_losses_reported(),
        (true, _) => reception.skip_frames_before_start().check_losses_reported(),
    }
}

/// The values of the fields of [`Case`].
struct Grid<'a> {
    /// The actions of source 1.
    second_source: &'a [Action],
    intervals_millis: &'a [[u64; 2]],
    skews: &'a [Duration],
    cut_nodes: &'a [Node],
    crashed_nodes: &'a [Node],
}

fn explore_grid(grid: Grid) {
    use Action::*;
    let orders = list_interleavings(&[&[Start(0), Start(0)], grid.second_source, &[Cut, Heal], &[Crash]]);
    // Clocks matter only between equal priorities.
    let ranks = iproduct!(PRIORITIES, grid.skews)
        .filter(|(priority, skew)| skew.is_zero() || *priority == DEFAULT_PRIORITY);
    let cases = iproduct!(&orders, grid.intervals_millis, ranks, [0, 2], grid.cut_nodes, grid.crashed_nodes)
        .map(|(actions, intervals, (priority, &skew), relay_index, &cut_node, &crashed_node)| Case {
            actions,
            intervals: intervals.map(millis),
            priority,
            skew,
            relay_index,
            cut_node,
            crashed_node,
        });
    let crashes_idle_source = |case: &Case| match case.crashed_node {
        Node::Source(index) => {
            !case.actions.iter().take_while(|action| **action != Crash).contains(&Start(index))
        }
        Node::Relay(_) => false,
    };
    run_cases(cases.filter(|case| !crashes_idle_source(case)), explore_case);
}

#[test]
fn every_order_keeps_the_promises() {
    explore_grid(Grid {
        second_source: &[Action::Start(1)],
        intervals_millis: &[[30, 30], [730, 730], [130, 5_530]],
        skews: &[Duration::ZERO],
        cut_nodes: &[Node::Relay(0)],
        crashed_nodes: &[Node::Source(0), Node::Source(1), Node::Relay(0)],
    });
}

#[test]
#[ignore = "full size"]
fn every_order_keeps_the_promises_on_the_full_grid() {
    explore_grid(Grid {
        second_source: &[Action::Start(1), Action::End(1)],
        intervals_millis: &[[30, 30], [270, 270], [730, 730], [1_930, 10], [130, 5_530]],
        skews: &[Duration::ZERO, CLOCK_SKEW],
        cut_nodes: &[Node::Relay(0), Node::Source(0), Node::Source(1)],
        crashed_nodes: &[Node::Source(0), Node::Source(1), Node::Relay(0), Node::Relay(1)],
    });
}
