//! Collects a scenario's clients and events in any order. Times are whole milliseconds.

use std::ops::Range;
use std::sync::Arc;

use super::mesh::{LOCAL_LINK_COST, Region, build_cup_mesh, build_mesh};
use super::options::Sizes;
use super::{Options, Scenario};
use crate::builder::TraceBuilder;
use crate::path::build_prefixes;
use crate::{
    Action, Client, DEFAULT_PRIORITY, Fault, FrameFormat, MILLISECOND, Micros, Publication, PublisherFault,
    Trace,
};

enum PlannedAction {
    Publish { publisher: usize, track: Arc<str>, format: FrameFormat, priority: u8 },
    Unpublish { publisher: usize, track: Arc<str> },
    PublisherFault { publisher: usize, kind: PublisherFault },
    RestartPublisher { publisher: usize },
    Other(Action),
}

/// Two edges whose cheapest path is through `hub`. In a mesh of under four relays there is no
/// hub, and with one relay the edges are equal.
#[derive(Clone, Copy)]
pub(super) struct EdgePair {
    pub edges: [usize; 2],
    pub hub: Option<usize>,
}

pub(super) struct Plan {
    pub sizes: Sizes,
    pub regions: Vec<Region>,
    pub rng: fastrand::Rng,
    pub builder: TraceBuilder,
    /// Indexed by publisher.
    pub source_priorities: Vec<u8>,
    fps_scale: f64,
    max_lag: Option<Micros>,
    actions: Vec<(u64, PlannedAction)>,
}

impl Plan {
    pub fn new(options: &Options, sizes: Sizes) -> Self {
        let mut builder = TraceBuilder::default();
        let build_mesh = if options.scenario == Scenario::CupFinal { build_cup_mesh } else { build_mesh };
        let regions = build_mesh(&mut builder.trace, sizes, options);
        let rng = fastrand::Rng::with_seed(options.seed);
        let (source_priorities, actions) = Default::default();
        let max_lag = options.max_lag.map(|max_lag| max_lag.as_micros() as Micros);
        Self {
            sizes,
            regions,
            rng,
            builder,
            source_priorities,
            fps_scale: options.fps_scale,
            max_lag,
            actions,
        }
    }

    /// Returns the time at `percent` of the duration.
    pub fn get_time(&self, percent: u64) -> u64 {
        self.sizes.duration_ms * percent / 100
    }

    /// Returns the interval for edits. Tracks start before it, and the mesh comes to rest after it.
    pub fn get_edit_window(&self) -> Range<u64> {
        let margin_ms = self.get_time(10).min(2_000);
        margin_ms..self.sizes.duration_ms - margin_ms
    }

    /// Draws a time before the edit window, so that the groups of different tracks are out of phase.
    pub fn draw_start_time(&mut self) -> u64 {
        self.rng.u64(..self.get_edit_window().start)
    }

    /// Makes the first two edges of `region` prefer its first hub, and monitors their links.
    pub fn create_edge_pair(&mut self, region: usize) -> EdgePair {
        let Region { edges, hubs, .. } = &self.regions[region];
        let pair = EdgePair { edges: [edges[0], edges[1 % edges.len()]], hub: hubs.first().copied() };
        self.prefer_first_hub(region, &pair.edges, &pair.edges[1..]);
        pair
    }

    /// Makes `edges` prefer the first hub of `region`, and monitors the links of those in `monitored_edges`.
    pub fn prefer_first_hub(&mut self, region: usize, edges: &[usize], monitored_edges: &[usize]) {
        for link in self.builder.trace.links.iter_mut().filter(|link| edges.contains(&link.from)) {
            link.is_monitored = monitored_edges.contains(&link.from);
            if Some(&link.to) == self.regions[region].hubs.first() {
                link.cost = LOCAL_LINK_COST / 2;
            }
        }
    }

    pub fn add_publisher(&mut self, id: String, relays: Vec<usize>) -> usize {
        self.builder.trace.publishers.push(Client { id, relays, max_lag: None });
        self.source_priorities.push(DEFAULT_PRIORITY);
        self.builder.trace.publishers.len() - 1
    }

    pub fn add_subscriber(&mut self, id: String, relays: Vec<usize>) -> usize {
        self.builder.trace.subscribers.push(Client { id, relays, max_lag: self.max_lag });
        self.builder.trace.subscribers.len() - 1
    }

    /// Returns a format with `fps` times the frame-rate scale, and groups of about `group_seconds`.
    pub fn create_format(&self, fps: f64, group_seconds: f64, frame_bytes: usize) -> FrameFormat {
        let fps = fps * self.fps_scale;
        let group_frames = (fps * group_seconds).round().max(1.0) as u64;
        FrameFormat { fps, group_frames, frame_bytes, keyframe_bytes: frame_bytes }
    }

    pub fn publish_track(&mut self, at_ms: u64, publisher: usize, track: &Arc<str>, format: FrameFormat) {
        self.publish_with_priority(at_ms, publisher, track, format, DEFAULT_PRIORITY);
    }

    pub fn publish_with_priority(
        &mut self,
        at_ms: u64,
        publisher: usize,
        track: &Arc<str>,
        format: FrameFormat,
        priority: u8,
    ) {
        self.actions
            .push((at_ms, PlannedAction::Publish { publisher, track: track.clone(), format, priority }));
    }

    pub fn unpublish_track(&mut self, at_ms: u64, publisher: usize, track: &Arc<str>) {
        self.actions.push((at_ms, PlannedAction::Unpublish { publisher, track: track.clone() }));
    }

    pub fn set_interest(&mut self, at_ms: u64, subscriber: usize, prefixes: Vec<Arc<str>>) {
        self.add_action(at_ms, Action::Interest { subscriber, prefixes: build_prefixes(prefixes) });
    }

    /// Kills `relay`, if there is one, and restarts it after `downtime_ms`, if that is given.
    pub fn kill_relay(&mut self, at_ms: u64, relay: Option<usize>, downtime_ms: Option<u64>) {
        let Some(relay) = relay else { return };
        self.add_action(at_ms, Action::Fault(Fault::Kill { relay }));
        if let Some(downtime_ms) = downtime_ms {
            self.add_action(at_ms + downtime_ms, Action::Fault(Fault::Restart { relay }));
        }
    }

    pub fn remove_relay_faults(&mut self) {
        self.actions.retain(|(_, action)| !matches!(action, PlannedAction::Other(Action::Fault(_))));
    }

    pub fn add_publisher_fault(&mut self, at_ms: u64, publisher: usize, kind: PublisherFault) {
        self.actions.push((at_ms, PlannedAction::PublisherFault { publisher, kind }));
    }

    pub fn restart_publisher(&mut self, at_ms: u64, publisher: usize) {
        self.actions.push((at_ms, PlannedAction::RestartPublisher { publisher }));
    }

    pub fn add_action(&mut self, at_ms: u64, action: Action) {
        self.actions.push((at_ms, PlannedAction::Other(action)));
    }

    pub fn finish(mut self) -> Trace {
        self.actions.retain(|(at_ms, _)| *at_ms < self.sizes.duration_ms);
        self.actions.sort_by_key(|(at_ms, _)| *at_ms);
        for (at_ms, action) in self.actions {
            let at = at_ms * MILLISECOND;
            match action {
                PlannedAction::Publish { publisher, track, format, priority } => {
                    let source_priority = self.source_priorities[publisher];
                    let publication = Publication {
                        priority,
                        source_priority,
                        ..Publication::new(publisher, track, format)
                    };
                    self.builder.publish_track(at, publication)
                }
                PlannedAction::Unpublish { publisher, track } => {
                    _ = self.builder.unpublish_track(at, publisher, track)
                }
                PlannedAction::PublisherFault { publisher, kind } => {
                    self.builder.add_publisher_fault(at, publisher, kind)
                }
                PlannedAction::RestartPublisher { publisher } => {
                    self.builder.restart_publisher(at, publisher)
                }
                PlannedAction::Other(action) => self.builder.add_action(at, action),
            }
        }
        self.builder.finish(self.sizes.duration_ms * MILLISECOND)
    }
}
