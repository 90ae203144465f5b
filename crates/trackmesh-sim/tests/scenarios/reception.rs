//! Checks of one subscriber's events for one epoch, which share no logic with the oracle.

use std::ops::RangeBounds;
use std::time::Duration;

use trackmesh_proto::{EndReason, Epoch, Event, Timestamp};
use trackmesh_sim::oracle::{Position, Publication, WrittenFrame};

use crate::common::*;
use crate::grid::*;

const NOTICE_TIMEOUT: Duration = seconds(3);
/// The longest publication time that a switch may leave without a frame or a notice.
const MAX_SWITCH_DURATION: Duration = seconds(1);

pub struct Reception<'a> {
    /// The subscriber, the path and the track, for error messages.
    label: String,
    written: &'a [WrittenFrame],
    events: Vec<(Timestamp, &'a Event)>,
    /// The arrival time and the index in `written` of each delivered frame.
    frames: Vec<(Timestamp, usize)>,
    /// The publication times that the path's other epochs have delivered, or reported in a gap or as lost.
    other_periods: Vec<[Timestamp; 2]>,
    /// As [`list_transitions`] returns them.
    pub transitions: Vec<String>,
    /// The index of the first frame that the checks require.
    first_index: usize,
    now: Timestamp,
}

impl<'a> Reception<'a> {
    /// Fails unless the frames are intact, in order and unique, and each `TrackStarted` names what follows it.
    pub fn new(simulation: &'a Simulation, subscriber: NodeId, track: TrackId) -> Result<Self> {
        let publication = simulation.oracle.history.get_publication(track);
        let transitions = list_transitions(simulation, subscriber, track);
        let name = simulation.world.get_name(subscriber);
        let mut reception = Self {
            label: format!(
                "{name}, {} {track:?} {:?}",
                publication.path,
                &transitions[..transitions.len().min(8)]
            ),
            written: &publication.frames,
            events: iter_timed_events(simulation, subscriber)
                .filter(|(_, event)| get_epoch(event) == Some(publication.epoch))
                .collect(),
            frames: Vec::new(),
            other_periods: list_other_periods(simulation, subscriber, publication),
            transitions,
            first_index: 0,
            now: simulation.world.now(),
        };
        reception.index_frames().with_context(|| reception.label.clone())?;
        Ok(reception)
    }

    /// Excludes from later checks the groups before the first `TrackStarted`, when the source was not selected.
    pub fn skip_frames_before_start(mut self) -> Self {
        if let Some((_, Event::TrackStarted { group, .. })) = self.events.first() {
            self.first_index = self.written.partition_point(|frame| frame.position.group < *group);
        }
        self
    }

    pub fn check_transitions(&self, expected: &[&str]) -> Result<()> {
        ensure!(self.transitions == expected, "{}: expected {expected:?}", self.label);
        Ok(())
    }

    pub fn check_last_transition(&self, expected: &[&str]) -> Result<()> {
        let is_expected = self.transitions.last().is_some_and(|last| expected.contains(&last.as_str()));
        ensure!(is_expected, "{}: expected one of {expected:?} last", self.label);
        Ok(())
    }

    /// Checks that every frame was delivered, and no gap reported.
    pub fn check_complete(&self) -> Result<()> {
        self.check_delivered(..)?;
        let gap = self.events.iter().find(|(_, event)| matches!(event, Event::Gap(_)));
        ensure!(gap.is_none(), "{}: unexpected {gap:?}", self.label);
        Ok(())
    }

    /// Checks that each frame was delivered if both it and the start of its group were written in `period`.
    pub fn check_delivered(&self, period: impl RangeBounds<Timestamp>) -> Result<()> {
        self.check_missing_frames("missing", |index| {
            let group_start = index - self.written[index].position.index as usize;
            [group_start, index].iter().any(|index| !period.contains(&self.written[*index].written_at))
        })
    }

    /// Checks that each missing frame is in a gap, in a skipped epoch or after a final `lost`, or that another epoch
    /// has replaced it.
    pub fn check_losses_reported(&self) -> Result<()> {
        let notices = self.events.iter().filter(|(_, event)| !matches!(event, Event::Frame(_))).collect_vec();
        self.check_missing_frames("missing without a notice", |index| {
            let next = self.frames.partition_point(|frame| frame.1 < index);
            let is_adjacent = |time: Timestamp| {
                self.frames[..next].last().is_none_or(|frame| frame.0 <= time)
                    && self.frames.get(next).is_none_or(|frame| time <= frame.0)
            };
            notices.iter().any(|(time, event)| match event {
                Event::Gap(gap) => {
                    (gap.first_group..=gap.last_group).contains(&self.written[index].position.group)
                }
                Event::TrackSkipped { .. } => next == 0,
                Event::TrackEnded { reason: EndReason::Superseded, .. } => {
                    is_adjacent(*time) && self.is_replaced(self.written[index].written_at)
                }
                Event::TrackEnded { reason: EndReason::Lost, .. } => {
                    next == self.frames.len() && self.check_last_transition(&["lost"]).is_ok()
                }
                _ => false,
            })
        })
    }

    /// Returns the time and the `frame` of the last `TrackStarted`.
    pub fn find_last_start(&self) -> Result<(Timestamp, u64)> {
        let start = self.events.iter().rev().find_map(|(time, event)| match event {
            Event::TrackStarted { frame, .. } => Some((*time, *frame)),
            _ => None,
        });
        start.with_context(|| format!("{}: no start", self.label))
    }

    /// Returns the longest time between two frames.
    pub fn get_longest_stall(&self) -> Duration {
        self.frames.windows(2).map(|pair| pair[1].0.duration_since(pair[0].0)).max().unwrap_or_default()
    }

    /// Returns the longest time from a frame to the next event or to now, if it is within [`NOTICE_TIMEOUT`].
    pub fn check_silence(&self) -> Result<Duration> {
        let next_times = self.events.iter().skip(1).map(|(time, _)| *time).chain([self.now]);
        let frames =
            self.events.iter().zip(next_times).filter(|(entry, _)| matches!(entry.1, Event::Frame(_)));
        let silence = frames.map(|((time, _), next_time)| next_time.duration_since(*time)).max();
        check_at_most("time without a frame or a notice", silence.unwrap_or_default(), NOTICE_TIMEOUT)
            .with_context(|| self.label.clone())
    }

    /// Returns the arrival time of the first frame delivered at or after `time`.
    pub fn find_arrival_after(&self, time: Timestamp) -> Result<Timestamp> {
        let arrival_time = self.frames.iter().map(|frame| frame.0).find(|arrival_time| *arrival_time >= time);
        arrival_time.with_context(|| format!("{}: no frame after {time:?}", self.label))
    }

    /// Returns whether another epoch of the path delivered or reported a frame from about `time`.
    fn is_replaced(&self, time: Timestamp) -> bool {
        self.other_periods
            .iter()
            .any(|[start, end]| *start <= time + MAX_SWITCH_DURATION && time <= *end + MAX_SWITCH_DURATION)
    }

    fn check_missing_frames(&self, description: &str, is_excused: impl Fn(usize) -> bool) -> Result<()> {
        let is_delivered = |index: &usize| self.frames.binary_search_by_key(index, |frame| frame.1).is_ok();
        let missing = (self.first_index..self.written.len())
            .filter(|index| !is_delivered(index) && !is_excused(*index));
        let missing = missing.map(|index| (index, self.written[index].written_at)).collect_vec();
        ensure!(
            missing.is_empty(),
            "{}: {} of {} frames are {description}, from {:?} to {:?}",
            self.label,
            missing.len(),
            self.written.len(),
            missing[0],
            missing[missing.len() - 1]
        );
        Ok(())
    }

    fn index_frames(&mut self) -> Result<()> {
        let (mut is_started, mut start) = (false, None);
        for (event_index, &(time, event)) in self.events.iter().enumerate() {
            let needs_start = !matches!(event, Event::TrackStarted { .. } | Event::TrackSkipped { .. });
            ensure!(is_started == needs_start, "`is_started` is {is_started} at {time:?}, before {event:?}");
            match event {
                Event::TrackStarted { group, frame, .. } => {
                    (is_started, start) = (true, Some(Position { group: *group, index: *frame }));
                }
                Event::Frame(frame) => {
                    let position = Position { group: frame.group, index: frame.index };
                    let index = self.written.binary_search_by_key(&position, |frame| frame.position).ok();
                    let index = index.filter(|index| self.written[*index].payload == frame.payload);
                    let index =
                        index.with_context(|| format!("{position:?} differs from what was written"))?;
                    let next_index = self.frames.last().map_or(0, |frame| frame.1 + 1);
                    ensure!(index >= next_index, "{position:?} is repeated or out of order at {time:?}");
                    ensure!(
                        index == next_index || frame.index == 0,
                        "{position:?} lacks the frame before it"
                    );
                    // A subscriber that continues after the last frame of a group cannot know that it is the last.
                    let find_index = |start| self.written.partition_point(|frame| frame.position < start);
                    ensure!(
                        start.take().is_none_or(|start| find_index(start) == index),
                        "{position:?} is not the start"
                    );
                    self.frames.push((time, index));
                }
                Event::Gap(gap) => {
                    ensure!(
                        start.take().is_none_or(|start| start.group == gap.first_group),
                        "{gap:?} is not the start"
                    );
                }
                Event::TrackEnded { .. } => is_started = false,
                Event::TrackSkipped { is_final, .. } => {
                    let is_skip = |entry: &(_, &Event)| matches!(entry.1, Event::TrackSkipped { .. });
                    ensure!(self.events[..event_index].iter().all(is_skip), "a started epoch is skipped");
                    ensure!(
                        !is_final || event_index + 1 == self.events.len(),
                        "an event follows a final skip"
                    );
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn list_other_periods(
    simulation: &Simulation,
    subscriber: NodeId,
    publication: &Publication,
) -> Vec<[Timestamp; 2]> {
    let others = simulation.oracle.history.iter_publications();
    let mut periods = Vec::new();
    for other in others.filter(|other| other.path == publication.path && other.epoch != publication.epoch) {
        let find_time = |group, index| {
            let count = other.frames.partition_point(|frame| frame.position < Position { group, index });
            other.frames[..count].last().map_or(other.created_at, |frame| frame.written_at)
        };
        let mut last_time = other.created_at;
        let events = iter_timed_events(simulation, subscriber);
        for (time, event) in events.filter(|(_, event)| get_epoch(event) == Some(other.epoch)) {
            let period = match event {
                Event::Frame(frame) => [find_time(frame.group, frame.index + 1); 2],
                Event::Gap(gap) => [find_time(gap.first_group, 1), find_time(gap.last_group + 1, 0)],
                Event::TrackEnded { reason: EndReason::Lost, .. } => [last_time, time],
                _ => continue,
            };
            last_time = period[1];
            periods.push(period);
        }
    }
    periods
}

pub fn iter_timed_events(
    simulation: &Simulation,
    subscriber: NodeId,
) -> impl Iterator<Item = (Timestamp, &Event)> {
    simulation.observations.iter().filter_map(move |(time, node, observation)| match observation {
        Observation::Subscriber(event) if *node == subscriber => Some((*time, event)),
        _ => None,
    })
}

/// Lists the index in `tracks`, which are epochs of one path, of each `TrackStarted`. Fails if two overlap.
pub fn list_starts(simulation: &Simulation, subscriber: NodeId, tracks: &[TrackId]) -> Result<Vec<usize>> {
    let epochs =
        tracks.iter().map(|track| simulation.oracle.history.get_publication(*track).epoch).collect_vec();
    let (mut starts, mut is_started) = (Vec::new(), false);
    for event in iter_events(simulation, subscriber) {
        match (event, epochs.iter().position(|epoch| Some(*epoch) == get_epoch(event))) {
            (Event::TrackStarted { .. }, Some(index)) => {
                ensure!(!is_started, "epoch {index} starts before the last of {starts:?} has ended");
                starts.push(index);
                is_started = true;
            }
            (Event::TrackEnded { .. }, Some(_)) => is_started = false,
            _ => {}
        }
    }
    Ok(starts)
}

/// Checks that [`list_starts`] returns `expected`.
pub fn check_starts(
    simulation: &Simulation,
    subscriber: NodeId,
    tracks: &[TrackId],
    expected: &[usize],
) -> Result<()> {
    let (starts, name) =
        (list_starts(simulation, subscriber, tracks)?, simulation.world.get_name(subscriber));
    ensure!(starts == expected, "{name} starts {tracks:?} in the order {starts:?}, expected {expected:?}");
    Ok(())
}

/// Returns the index in `tracks` of the epoch that has delivered frames since `time`. Fails if several have.
pub fn find_selected_epoch(
    simulation: &Simulation,
    subscriber: NodeId,
    tracks: &[TrackId],
    time: Timestamp,
) -> Result<Option<usize>> {
    let receptions: Vec<_> =
        tracks.iter().map(|track| Reception::new(simulation, subscriber, *track)).try_collect()?;
    let is_selected = |reception: &Reception| reception.frames.last().is_some_and(|frame| frame.0 >= time);
    let indexes = receptions.iter().positions(is_selected).collect_vec();
    ensure!(
        indexes.len() <= 1,
        "{} got the epochs {indexes:?} after {time:?}",
        simulation.world.get_name(subscriber)
    );
    Ok(indexes.first().copied())
}

fn get_epoch(event: &Event) -> Option<Epoch> {
    match event {
        Event::Frame(frame) => Some(frame.epoch),
        Event::Gap(gap) => Some(gap.epoch),
        Event::TrackStarted { epoch, .. }
        | Event::TrackInterrupted { epoch, .. }
        | Event::TrackEnded { epoch, .. }
        | Event::TrackSkipped { epoch, .. } => Some(*epoch),
        _ => None,
    }
}
