//! Runs a trace in virtual time. It checks the order and payload of each frame, and counts what the subscribers get.
//!
//! The oracle is too slow for a mesh that can saturate a host with realistic costs, so this does without it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_proto::{
    ClientConfig, CloseCode, EndReason, Epoch, Event, Frame, Path, Prefix, RelayConfig, SessionEvent,
    Timestamp, TrackHandle, TrackOptions,
};
use trackmesh_trace::{Action, Client, Fault, MILLISECOND, Micros, Trace, identify_payload};

use crate::{LinkConfig, NodeConfig, NodeId, Observation, World, parse_path, parse_prefixes, seconds};

/// The round trip of a link inside a region.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);
/// The relays have this long to connect before the trace starts.
const START_DELAY: Duration = seconds(2);
/// Frames and events that are due within one step are issued together.
const STEP: Micros = 5 * MILLISECOND;
/// A running track with a frame due must have a frame or a notice within this time (P4).
const NOTICE_TIMEOUT: Duration = seconds(3);

/// Relays have the same index in the world as in the trace.
pub struct Replay<'a> {
    pub world: World,
    trace: &'a Trace,
    publishers: Vec<NodeId>,
    subscribers: Vec<NodeId>,
    /// The time of the trace up to which all is issued.
    time: Micros,
    event_count: usize,
    /// By publication.
    handles: FxHashMap<usize, TrackHandle>,
    /// The time, publication and number of each track's next frame.
    due_frames: BinaryHeap<Reverse<(Micros, usize, u64)>>,
    /// The number of the frame that each subscriber must get next, unless a notice precedes it.
    expected_frames: FxHashMap<(NodeId, Epoch), u64>,
    /// Since when each running track has had a frame due, and neither a frame nor a notice.
    silence_starts: FxHashMap<(NodeId, Epoch), Timestamp>,
    /// Each subscriber's prefixes, with the time of their addition and the tracks that have had a frame since.
    interests: FxHashMap<NodeId, Vec<(Prefix, Timestamp, FxHashSet<Path>)>>,
}

/// The first frame of a track that an edit has newly covered, or a late notice.
#[derive(Debug)]
pub struct Wait {
    pub subscriber: NodeId,
    pub track: Path,
    /// The time in the trace: that of the edit or the track's start, or that of the frame which was due.
    pub started_at: Duration,
    pub duration: Duration,
}

/// What happened in one period.
#[derive(Debug, Default)]
pub struct Totals {
    pub frame_count: usize,
    pub gap_count: usize,
    pub interruption_count: usize,
    pub lost_track_count: usize,
    /// Each end of a session counts.
    pub timeout_count: usize,
    /// The age of each delivered group start that follows another frame of its track, in ascending order.
    pub delays: Vec<Duration>,
    /// In ascending order of `duration`.
    pub joins: Vec<Wait>,
    /// The silences that have ended after more than 3 s.
    pub late_notices: Vec<Wait>,
}

impl Totals {
    pub fn get_delay(&self, quantile: f64) -> Duration {
        find_quantile(&self.delays, quantile).copied().unwrap_or_default()
    }

    pub fn get_join_wait(&self, quantile: f64) -> Duration {
        find_quantile(&self.joins, quantile).map_or(Duration::ZERO, |join| join.duration)
    }
}

fn find_quantile<T>(sorted_values: &[T], quantile: f64) -> Option<&T> {
    sorted_values.get((sorted_values.len().saturating_sub(1) as f64 * quantile) as usize)
}

impl<'a> Replay<'a> {
    /// No node starts before [`Self::run_until`], so the caller can add hosts.
    pub fn new(trace: &'a Trace, seed: u64) -> Result<Self> {
        let mut world = World::new(seed);
        for relay in &trace.relays {
            let config = RelayConfig::new(relay.id.parse()?);
            world.add_node(NodeConfig::Relay(RelayConfig { transit_cost: relay.transit_cost, ..config }));
        }
        for link in &trace.links {
            let config = LinkConfig {
                cost: Some(link.cost),
                bytes_per_second: link.mbit_s.map(|mbit_s| (mbit_s * 125_000.0) as u64),
                ..LinkConfig::with_delay(Duration::from_micros(link.rtt).max(MIN_ROUND_TRIP) / 2)
            };
            world.add_link(NodeId(link.from), NodeId(link.to), config);
        }
        let mut add_client = |role: fn(ClientConfig) -> NodeConfig, client: &Client| {
            let (name, max_lag) = (client.id.clone(), client.max_lag.map(Duration::from_micros));
            let node = world.add_node(role(ClientConfig { name, max_lag, ..ClientConfig::default() }));
            client
                .relays
                .iter()
                .for_each(|relay| world.add_link(node, NodeId(*relay), LinkConfig::default()));
            node
        };
        let publishers =
            trace.publishers.iter().map(|client| add_client(NodeConfig::Publisher, client)).collect();
        let subscribers =
            trace.subscribers.iter().map(|client| add_client(NodeConfig::Subscriber, client)).collect();
        let (time, event_count, handles, due_frames, expected_frames) = Default::default();
        Ok(Self {
            world,
            trace,
            publishers,
            subscribers,
            time,
            event_count,
            handles,
            due_frames,
            expected_frames,
            silence_starts: FxHashMap::default(),
            interests: FxHashMap::default(),
        })
    }

    /// Continues until `end`, a time of the trace.
    pub fn run_until(&mut self, end: Duration) -> Result<Totals> {
        let mut totals = Totals::default();
        while Duration::from_micros(self.time) < end {
            self.time += STEP;
            while self.world.run_step(Timestamp::from_micros(self.time) + START_DELAY) {
                while let Some((node, observation)) = self.world.poll_observation() {
                    self.count_observation(&mut totals, node, observation)?;
                }
            }
            while let Some(event) =
                self.trace.events.get(self.event_count).filter(|event| event.at <= self.time)
            {
                self.event_count += 1;
                self.write_due_frames(event.at)?;
                self.apply_action(&event.action)?;
            }
            self.write_due_frames(self.time)?;
        }
        totals.delays.sort_unstable();
        totals.joins.sort_by_key(|join| join.duration);
        Ok(totals)
    }

    fn apply_action(&mut self, action: &Action) -> Result<()> {
        let (world, trace) = (&mut self.world, self.trace);
        match *action {
            Action::Publish { publication: index } => {
                let publication = &trace.publications[index];
                let options = TrackOptions::default().with_priority(publication.priority);
                let handle = world
                    .update_publisher(self.publishers[publication.publisher], |core, now| {
                        core.create_track_with(now, parse_path(&publication.track), options)
                    })?;
                self.handles.insert(index, handle);
                self.due_frames.push(Reverse((publication.start, index, 0)));
            }
            Action::Unpublish { publication } => {
                let handle = self.handles.remove(&publication).context("the track is not published")?;
                let publisher = self.publishers[trace.publications[publication].publisher];
                world.update_publisher(publisher, |core, now| core.end_track(now, handle))?;
            }
            Action::Interest { subscriber, ref prefixes } => {
                let prefixes = parse_prefixes(prefixes);
                let interest = self.interests.entry(self.subscribers[subscriber]).or_default();
                interest.retain(|(prefix, ..)| prefixes.iter().any(|kept| kept == prefix));
                for prefix in prefixes.iter() {
                    if interest.iter().all(|(other, ..)| other != prefix) {
                        interest.push((prefix.clone(), world.now(), FxHashSet::default()));
                    }
                }
                _ = world.update_subscriber(self.subscribers[subscriber], |core, now| {
                    core.set_interest(now, prefixes)
                });
            }
            Action::InvalidEdit(_) | Action::RotateCertificate { .. } => {}
            Action::Fault(Fault::Kill { relay }) => world.crash_node(NodeId(relay)),
            Action::Fault(Fault::Restart { relay }) => world.restart_node(NodeId(relay)),
            Action::Fault(Fault::Pause { relay }) => world.pause_node(NodeId(relay)),
            Action::Fault(Fault::Resume { relay }) => world.resume_node(NodeId(relay)),
            Action::Fault(ref fault) => bail!("the fault {fault:?} is not simulated"),
        }
        Ok(())
    }

    fn write_due_frames(&mut self, time: Micros) -> Result<()> {
        let mut payload = Vec::new();
        while let Some(&Reverse((due_at, index, number))) = self.due_frames.peek()
            && due_at <= time
        {
            self.due_frames.pop();
            let (publication, Some(&handle)) = (&self.trace.publications[index], self.handles.get(&index))
            else {
                continue;
            };
            publication.write_payload(number, &mut payload);
            self.world.update_publisher(self.publishers[publication.publisher], |core, now| {
                core.write_frame(now, handle, publication.is_group_start(number), &payload)
            })?;
            if number + 1 < publication.frame_count {
                self.due_frames.push(Reverse((publication.get_frame_time(number + 1), index, number + 1)));
            }
        }
        Ok(())
    }

    fn count_observation(
        &mut self,
        totals: &mut Totals,
        node: NodeId,
        observation: Observation,
    ) -> Result<()> {
        match observation {
            Observation::Subscriber(Event::Frame(frame)) => return self.check_frame(totals, node, &frame),
            Observation::Subscriber(Event::TrackStarted { epoch, .. }) => {
                _ = self.expected_frames.remove(&(node, epoch))
            }
            Observation::Subscriber(Event::Gap(gap)) => {
                totals.gap_count += 1;
                self.end_silence(totals, node, &gap.track, gap.epoch);
                self.expected_frames.remove(&(node, gap.epoch));
            }
            Observation::Subscriber(Event::TrackInterrupted { track, epoch, .. }) => {
                totals.interruption_count += 1;
                self.end_silence(totals, node, &track, epoch);
            }
            Observation::Subscriber(Event::TrackEnded { track, epoch, reason, .. }) => {
                self.end_silence(totals, node, &track, epoch);
                totals.lost_track_count += usize::from(reason == EndReason::Lost);
                self.expected_frames.remove(&(node, epoch));
            }
            Observation::Session(SessionEvent::Closed { reason, .. }) => {
                totals.timeout_count +=
                    usize::from(matches!(reason.code, CloseCode::ReceiveTimeout | CloseCode::SendTimeout))
            }
            _ => {}
        }
        Ok(())
    }

    fn end_silence(&mut self, totals: &mut Totals, subscriber: NodeId, track: &Path, epoch: Epoch) {
        if let Some(start) = self.silence_starts.remove(&(subscriber, epoch))
            && self.world.now() > start + NOTICE_TIMEOUT
        {
            totals.late_notices.push(self.build_wait(subscriber, track, start));
        }
    }

    fn build_wait(&self, subscriber: NodeId, track: &Path, start: Timestamp) -> Wait {
        let started_at = start.duration_since(Timestamp::ZERO + START_DELAY);
        Wait {
            subscriber,
            track: track.clone(),
            started_at,
            duration: self.world.now().duration_since(start),
        }
    }

    fn check_frame(&mut self, totals: &mut Totals, node: NodeId, frame: &Frame) -> Result<()> {
        let (index, number) = identify_payload(&frame.payload).context("the payload has no header")?;
        let (publication, track) = (&self.trace.publications[index], &frame.track);
        ensure!(publication.verify_payload(number, &frame.payload), "frame {number} of {track} is altered");
        let expected = self.expected_frames.insert((node, frame.epoch), number + 1);
        ensure!(
            expected.is_none_or(|expected| number == expected),
            "{track} has frame {number}, expected {expected:?}"
        );
        totals.frame_count += 1;
        self.end_silence(totals, node, track, frame.epoch);
        if number + 1 < publication.frame_count {
            let due_at = Timestamp::from_micros(publication.get_frame_time(number + 1)) + START_DELAY;
            self.silence_starts.insert((node, frame.epoch), due_at.max(self.world.now()));
        }
        if expected.is_none()
            && let Some((_, added_at, tracks)) = self
                .interests
                .get_mut(&node)
                .into_iter()
                .flatten()
                .find(|(prefix, ..)| prefix.contains(track))
            && tracks.insert(track.clone())
        {
            let start = (*added_at).max(Timestamp::from_micros(publication.start) + START_DELAY);
            totals.joins.push(self.build_wait(node, track, start));
        }
        if expected.is_some() && publication.is_group_start(number) {
            let written_at = Timestamp::from_micros(publication.get_frame_time(number)) + START_DELAY;
            totals.delays.push(self.world.now().duration_since(written_at));
        }
        Ok(())
    }
}
