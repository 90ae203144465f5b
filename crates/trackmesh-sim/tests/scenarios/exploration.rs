//! Every order of the actions of two sources, three epochs, a break and a crash, on a chain of three relays.

use std::time::Duration;

use trackmesh_proto::{DEFAULT_PRIORITY, Timestamp};
use trackmesh_sim::oracle::Publication;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

const PATTERN: TrackPattern =
    TrackPattern { frame_interval: millis(100), group_frames: 5, ..TrackPattern::with_frame_bytes(20) };
/// A claim, the interest that it draws, and an announcement cross the chain one after another in this time.
const PROPAGATION_TIME: Duration = millis(130);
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

/// `second_source` has the actions of source 1.
fn list_orders(second_source: &[Action]) -> Vec<Vec<Action>> {
    use Action::*;
    list_interleavings(&[&[Start(0), Start(0)], second_source, &[Cut, Heal], &[Crash]])
}

struct Epoch {
    track: TrackId,
    source_index: usize,
    /// The priority of its source, and the time of that source's first track on its own clock.
    rank: (u8, Timestamp),
}

/// A case whose actions have run.
struct Run<'a> {
    case: Case<'a>,
    /// By relay index.
    viewers: [NodeId; 3],
    /// In order of creation.
    epochs: Vec<Epoch>,
    heal_time: Timestamp,
}

impl<'a> Run<'a> {
    fn new(simulation: &mut Simulation, case: Case<'a>) -> Result<Self> {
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
        let cut_ends = match case.cut_node {
            Node::Source(index) => [sources[index], origins[index]],
            Node::Relay(index) => [relays[index], relays[index + 1]],
        };
        simulation.run_for(seconds(2))?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;

        let (mut epochs, mut start_times, mut heal_time) = (Vec::new(), [None; 2], Timestamp::ZERO);
        for (action, interval) in case.actions.iter().zip(case.intervals.into_iter().cycle()) {
            let now = simulation.world.now();
            match (*action, case.crashed_node) {
                (Action::Start(source_index), _) => {
                    let (source, Encoder { priority, skew }) =
                        (sources[source_index], encoders[source_index]);
                    simulation.stop_writing(source, true);
                    let rank = (priority, *start_times[source_index].get_or_insert(now + skew));
                    epochs.push(Epoch {
                        track: simulation.publish_track(source, CAMERA, PATTERN),
                        source_index,
                        rank,
                    });
                }
                (Action::End(index), _) => simulation.stop_writing(sources[index], true),
                (Action::Cut, _) => Break::Silent.inject(&mut simulation.world, cut_ends),
                (Action::Heal, _) => {
                    Break::Silent.repair(&mut simulation.world, cut_ends);
                    heal_time = now;
                }
                (Action::Crash, Node::Relay(index)) => simulation.world.restart_node(relays[index]),
                (Action::Crash, Node::Source(index)) => {
                    simulation.world.restart_node(sources[index]);
                    start_times[index] = None;
                }
            }
            simulation.run_for(interval)?;
        }
        Ok(Self { case, viewers, epochs, heal_time })
    }

    /// Returns whether the break, and whether the crash, lies between the source of `epoch` and a relay.
    fn find_faults(&self, epoch: &Epoch, relay_index: usize) -> [bool; 2] {
        let origin_index = [0, self.case.relay_index][epoch.source_index];
        let (first, last) = (origin_index.min(relay_index), origin_index.max(relay_index));
        [(self.case.cut_node, first..last), (self.case.crashed_node, first..last + 1)].map(
            |(node, indexes)| match node {
                Node::Source(index) => index == epoch.source_index,
                Node::Relay(index) => indexes.contains(&index),
            },
        )
    }

    /// Checks that `epoch` does not start after one that was created when it had already ended or crashed.
    fn check_order(&self, simulation: &Simulation, epoch: &Epoch, relay_index: usize) -> Result<()> {
        let (viewer, earlier) = (self.viewers[relay_index], epoch.get_publication(simulation));
        let [is_cut, _] = self.find_faults(epoch, relay_index);
        let last_start = Reception::new(simulation, viewer, epoch.track)?.find_last_start();
        let is_end_hidden =
            is_cut && last_start.is_ok_and(|(time, _)| time < self.heal_time + PROPAGATION_TIME);
        for other in self.epochs.iter().filter(|_| !is_end_hidden) {
            let later = other.get_publication(simulation);
            // Without a common clock, a delayed announcement looks like a later start.
            let is_ambiguous = !self.case.skew.is_zero()
                && other.source_index != epoch.source_index
                && (is_cut || may_overtake(later, earlier));
            if has_stopped_before(earlier, later) && !is_ambiguous {
                let starts = list_starts(simulation, viewer, &[epoch.track, other.track])?;
                ensure!(
                    starts.is_sorted(),
                    "{:?} follows {:?} on relay {relay_index}",
                    epoch.track,
                    other.track
                );
            }
        }
        Ok(())
    }

    /// Checks that each loss is reported, and that there is none without a concurrent epoch or a fault on the way.
    fn check_losses(&self, simulation: &Simulation, epoch: &Epoch, relay_index: usize) -> Result<()> {
        let reception = Reception::new(simulation, self.viewers[relay_index], epoch.track)?;
        if [self.case.cut_node, self.case.crashed_node] == [Node::Source(epoch.source_index); 2]
            && reception.transitions.is_empty()
        {
            // The epoch may have died with its publisher before any relay knew of it.
            return Ok(());
        }
        reception.check_last_transition(&["finished", "lost", "superseded", "skipped"])?;
        let publication = epoch.get_publication(simulation);
        let mut others = self
            .epochs
            .iter()
            .filter(|other| other.track != epoch.track)
            .map(|other| other.get_publication(simulation));
        if others
            .clone()
            .any(|other| !has_stopped_before(other, publication) && !has_stopped_before(publication, other))
        {
            reception.skip_frames_before_start().check_losses_reported()
        } else if self.find_faults(epoch, relay_index).contains(&true)
            || others.any(|other| may_overtake(other, publication))
        {
            reception.check_losses_reported()
        } else {
            reception.check_complete()
        }
    }
}

impl Epoch {
    fn get_publication<'a>(&self, simulation: &'a Simulation) -> &'a Publication {
        simulation.oracle.history.get_publication(self.track)
    }
}

fn has_stopped_before(earlier: &Publication, later: &Publication) -> bool {
    earlier.stopped_at.is_some_and(|time| time <= later.created_at)
}

/// Returns whether a subscriber can learn of `later` first, without any fault.
fn may_overtake(later: &Publication, earlier: &Publication) -> bool {
    later.publisher != earlier.publisher
        && (earlier.created_at..earlier.created_at + PROPAGATION_TIME).contains(&later.created_at)
}

fn explore_case(simulation: &mut Simulation, case: &Case) -> Result<()> {
    let run = Run::new(simulation, *case)?;
    simulation.run_for(RECOVERY_TIME + seconds(1))?;
    let settled_time = simulation.world.now();
    simulation.run_for(seconds(1))?;

    let tracks = run.epochs.iter().map(|epoch| epoch.track).collect_vec();
    let live_indexes = run.epochs.iter().positions(|epoch| epoch.get_publication(simulation).is_live());
    let expected = live_indexes.max_by_key(|index| run.epochs[*index].rank);
    for viewer in run.viewers {
        let selected = find_selected_epoch(simulation, viewer, &tracks, settled_time)?;
        let name = simulation.world.get_name(viewer);
        ensure!(selected == expected, "{name} gets epoch {selected:?}, expected {expected:?}");
    }

    simulation.end_all_tracks();
    // An origin, and then a subscriber, may each wait for one retention for a crashed publisher.
    simulation.end_faults(2 * RETENTION - RECOVERY_TIME)?;
    for (relay_index, viewer) in run.viewers.into_iter().enumerate() {
        list_starts(simulation, viewer, &tracks)?;
        for epoch in &run.epochs {
            run.check_order(simulation, epoch, relay_index)?;
            run.check_losses(simulation, epoch, relay_index)?;
        }
        if let Some(index) = expected {
            Reception::new(simulation, viewer, tracks[index])?.check_delivered(settled_time..)?;
        }
    }
    Ok(())
}

/// The values of the fields of [`Case`].
struct Grid<'a> {
    orders: &'a [Vec<Action>],
    intervals_millis: &'a [[u64; 2]],
    skews: &'a [Duration],
    cut_nodes: &'a [Node],
    crashed_nodes: &'a [Node],
}

fn explore_grid(grid: Grid) {
    use Action::*;
    // Clocks matter only between equal priorities.
    let ranks = iproduct!(PRIORITIES, grid.skews)
        .filter(|(priority, skew)| skew.is_zero() || *priority == DEFAULT_PRIORITY);
    let cases =
        iproduct!(grid.orders, grid.intervals_millis, ranks, [0, 2], grid.cut_nodes, grid.crashed_nodes).map(
            |(actions, intervals, (priority, &skew), relay_index, &cut_node, &crashed_node)| Case {
                actions,
                intervals: intervals.map(millis),
                priority,
                skew,
                relay_index,
                cut_node,
                crashed_node,
            },
        );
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
        orders: &list_orders(&[Action::Start(1)]),
        intervals_millis: &[[30, 30], [730, 730], [130, 5_530]],
        skews: &[Duration::ZERO],
        cut_nodes: &[Node::Relay(0)],
        crashed_nodes: &[Node::Source(0), Node::Source(1), Node::Relay(0)],
    });
}

#[test]
fn epoch_whose_end_is_behind_a_break_neither_resumes_nor_displaces_another() {
    use Action::*;
    let case = Case {
        actions: &[Start(0), Cut, Start(0), Start(1), Crash, Heal, End(1)],
        intervals: [millis(270); 2],
        priority: DEFAULT_PRIORITY + 1,
        skew: Duration::ZERO,
        relay_index: 2,
        cut_node: Node::Relay(0),
        crashed_node: Node::Relay(1),
    };
    let orders = list_orders(&[Start(1), End(1)]);
    let cases = iproduct!(&orders, PRIORITIES, [Node::Relay(0), Node::Source(1)]);
    run_cases(
        cases.map(|(actions, priority, cut_node)| Case { actions, priority, cut_node, ..case }),
        explore_case,
    );
}

#[test]
fn announcement_that_a_break_delays_keeps_the_order_of_epochs() {
    use Action::*;
    explore_orders(&[
        vec![Start(0), Cut, Start(0), Crash, Start(1), End(1), Heal],
        vec![Cut, Start(0), Start(0), Crash, Start(1), Heal, End(1)],
        vec![Cut, Start(1), End(1), Start(0), Start(0), Heal, Crash],
        vec![Cut, Start(1), End(1), Start(0), Start(0), Crash, Heal],
    ]);
}

#[test]
fn crashed_epoch_does_not_resume_after_its_successor() {
    use Action::*;
    explore_orders(&[vec![Start(0), Start(1), Cut, Crash, Start(0), Heal, End(1)]]);
}

#[test]
fn skip_is_not_final_if_its_publisher_may_return() {
    use Action::*;
    explore_orders(&[vec![Start(0), Start(1), Start(0), Cut, End(1), Crash, Heal]]);
}

#[test]
fn withdrawal_in_a_short_break_declares_no_tail_lost() {
    use Action::*;
    explore_orders(&[
        vec![Start(0), Start(1), Cut, End(1), Crash, Start(0), Heal],
        vec![Start(1), End(1), Start(0), Cut, Crash, Start(0), Heal],
    ]);
}

#[test]
#[ignore = "full size"]
fn every_order_keeps_the_promises_on_the_full_grid() {
    explore_orders(&list_orders(&[Action::Start(1), Action::End(1)]));
}

/// Runs `orders` with every value of the other fields.
fn explore_orders(orders: &[Vec<Action>]) {
    explore_grid(Grid {
        orders,
        intervals_millis: &[[30, 30], [270, 270], [730, 730], [1_930, 10], [130, 5_530]],
        skews: &[Duration::ZERO, CLOCK_SKEW],
        cut_nodes: &[Node::Relay(0), Node::Source(0), Node::Source(1)],
        crashed_nodes: &[Node::Source(0), Node::Source(1), Node::Relay(0), Node::Relay(1)],
    });
}
