//! A world with frame sources, checked by the oracle at every step.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use trackmesh_proto::{DEFAULT_PRIORITY, Timestamp, TrackHandle, TrackOptions};

use crate::oracle::{Oracle, mesh};
use crate::{
    CheckResult, NodeConfig, NodeId, Observation, TrackId, World, millis, parse_path, parse_prefixes,
};

/// How often progress and cache sizes are checked while frames are being written.
const CHECK_INTERVAL: Duration = millis(250);

/// When a source writes frames, and how large they are.
#[derive(Clone, Copy, Debug, PartialEq, serde::Deserialize, serde::Serialize)]
pub struct TrackPattern {
    pub frame_interval: Duration,
    pub group_frames: usize,
    pub frame_bytes: usize,
    /// The size of the first frame of each group.
    pub keyframe_bytes: usize,
    /// The track stays live but idle after this many frames.
    pub max_frame_count: usize,
    pub priority: u8,
}

impl TrackPattern {
    /// 25 frames of 200 bytes per second, in groups of one second.
    pub const VIDEO: Self = Self {
        frame_interval: millis(40),
        group_frames: 25,
        frame_bytes: 200,
        keyframe_bytes: 200,
        max_frame_count: usize::MAX,
        priority: DEFAULT_PRIORITY,
    };

    /// Returns [`Self::VIDEO`] with frames of `frame_bytes`.
    pub const fn with_frame_bytes(frame_bytes: usize) -> Self {
        Self { frame_bytes, keyframe_bytes: frame_bytes, ..Self::VIDEO }
    }
}

/// Scripts publish and edit through this type, so that the oracle knows, and use `world` for the rest.
pub struct Simulation {
    pub world: World,
    pub oracle: Oracle,
    /// Everything that has been observed and checked.
    pub observations: Vec<(Timestamp, NodeId, Observation)>,
    /// Indexed by [`TrackId`].
    sources: Vec<(TrackHandle, TrackPattern)>,
    due_frames: BinaryHeap<Reverse<(Timestamp, TrackId)>>,
    next_check_at: Timestamp,
    frozen_publishers: BTreeSet<NodeId>,
    /// For a publisher, the relay that crashes in the instant in which its flush succeeds.
    pub(crate) crashes_after_flush: BTreeMap<NodeId, NodeId>,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        Self {
            world: World::new(seed),
            oracle: Oracle::default(),
            observations: Vec::new(),
            sources: Vec::new(),
            due_frames: BinaryHeap::new(),
            next_check_at: Timestamp::ZERO,
            frozen_publishers: BTreeSet::new(),
            crashes_after_flush: BTreeMap::new(),
        }
    }

    /// Tells the oracle that faults begin: sessions may close and delivery may stall.
    pub fn begin_faults(&mut self) {
        self.oracle.conditions.stable_since = None;
    }

    /// Runs for `recovery_time`, declares the mesh stable, and checks that delivery has caught up.
    pub fn end_faults(&mut self, recovery_time: Duration) -> CheckResult {
        self.run_for(recovery_time)?;
        self.oracle.conditions.stable_since.get_or_insert(self.world.now());
        self.run_for(self.oracle.conditions.propagation_bound)
    }

    /// Starts a new epoch of `path`, and writes the first frame of `pattern`.
    pub fn publish_track(&mut self, publisher: NodeId, path: &str, pattern: TrackPattern) -> TrackId {
        self.publish_track_with(publisher, path, pattern, TrackOptions::default())
    }

    /// Like [`Self::publish_track`], with `options`. The priority is that of `pattern`.
    pub fn publish_track_with(
        &mut self,
        publisher: NodeId,
        path: &str,
        pattern: TrackPattern,
        options: TrackOptions,
    ) -> TrackId {
        let options = options.with_priority(pattern.priority);
        let result = self.world.update_publisher(publisher, |core, now| {
            core.create_track_with(now, parse_path(path), options)
                .map(|handle| (handle, core.get_source(handle).id))
        });
        let ((handle, source_id), now) = (result.expect("`path` is a track path"), self.world.now());
        let (name, epoch) = (self.world.get_name(publisher), handle.epoch());
        self.world.log_line(format_args!("{name} publishes {path} {epoch:?} {pattern:?}"));
        let NodeConfig::Publisher(config) = self.world.get_config(publisher) else {
            unreachable!("`publisher` has created a track")
        };
        let track = self.oracle.history.create_track(now, publisher, config, path, epoch, source_id);
        self.sources.push((handle, pattern));
        self.run_source(track);
        track
    }

    pub fn write_frame(&mut self, track: TrackId, is_group_start: bool, byte_count: usize) {
        let payload = self.oracle.history.append_frame(self.world.now(), track, is_group_start, byte_count);
        let (publisher, handle) =
            (self.oracle.history.get_publication(track).publisher, self.sources[track.0].0);
        self.world
            .update_publisher(publisher, |core, now| core.write_frame(now, handle, is_group_start, payload))
            .expect("a live track accepts a frame");
    }

    /// Ends `track`, unless it has ended or its publisher has stopped.
    pub fn end_track(&mut self, track: TrackId) {
        let (publication, handle) = (self.oracle.history.get_publication(track), self.sources[track.0].0);
        if publication.is_live() {
            let name = self.world.get_name(publication.publisher);
            self.world.log_line(format_args!("{name} ends {} {:?}", publication.path, publication.epoch));
            self.world
                .update_publisher(publication.publisher, |core, now| core.end_track(now, handle))
                .expect("a live track can be ended");
            self.oracle.history.end_track(self.world.now(), track);
        }
    }

    pub fn end_all_tracks(&mut self) {
        (0..self.sources.len()).for_each(|index| self.end_track(TrackId(index)));
    }

    /// Stops every source. The tracks stay live.
    pub fn stop_sources(&mut self) {
        self.due_frames.clear();
    }

    /// Stops the sources of one running publisher, and ends its tracks if `ends_tracks`.
    pub fn stop_writing(&mut self, publisher: NodeId, ends_tracks: bool) {
        for track in (0..self.sources.len()).map(TrackId) {
            if self.oracle.history.get_publication(track).publisher == publisher {
                self.sources[track.0].1.max_frame_count = 0;
                if ends_tracks {
                    self.end_track(track);
                }
            }
        }
    }

    /// Sets whether the sources of `publisher` omit their frames, as a frozen encoder does. Its sessions stay open.
    pub fn set_frozen(&mut self, publisher: NodeId, is_frozen: bool) {
        if is_frozen {
            self.frozen_publishers.insert(publisher);
        } else {
            self.frozen_publishers.remove(&publisher);
        }
    }

    /// Sets whether the continuous `track` alone omits its frames, which counts as a pause of its source.
    pub fn set_track_frozen(&mut self, track: TrackId, is_frozen: bool) {
        self.oracle.history.set_track_frozen(self.world.now(), track, is_frozen);
    }

    /// Replaces the interest of a subscriber or a watcher with the union of `prefixes`.
    pub fn set_interest(&mut self, client: NodeId, prefixes: &[&str]) {
        self.world.log_line(format_args!("{} requests {prefixes:?}", self.world.get_name(client)));
        let interest = parse_prefixes(prefixes);
        if let NodeConfig::Watcher(_) = self.world.get_config(client) {
            self.oracle.record_watch(self.world.now(), client, prefixes);
            self.world.update_watcher(client, |core, now| core.set_interest(now, interest));
        } else {
            self.oracle.record_edit(self.world.now(), client, prefixes);
            self.world.update_subscriber(client, |core, now| core.set_interest(now, interest));
        }
    }

    /// Asks `subscriber` to replace the prefix `from` by the track `to`.
    pub fn switch_track(&mut self, subscriber: NodeId, from: &str, to: &str) {
        self.world.log_line(format_args!("{} switches from {from} to {to}", self.world.get_name(subscriber)));
        let [from_path, to_path] =
            [from, to].map(|path| path.parse().expect("`from` and `to` are valid paths"));
        let switch_id =
            self.world.update_subscriber(subscriber, |core, now| core.switch_track(now, from_path, to_path));
        self.oracle.record_switch(self.world.now(), subscriber, switch_id, [from, to]);
    }

    /// Runs for `duration`, and checks progress at the end.
    pub fn run_for(&mut self, duration: Duration) -> CheckResult {
        self.run_until(self.world.now() + duration)?;
        self.oracle.check_progress(&self.world)
    }

    pub fn run_until(&mut self, deadline: Timestamp) -> CheckResult {
        self.check_observations()?;
        loop {
            let frame_time = self.due_frames.peek().map(|Reverse((time, _))| *time);
            let sample_time =
                self.oracle.has_traffic_checks().then_some(self.next_check_at.max(self.world.now()));
            let Some(time) = frame_time.into_iter().chain(sample_time).min().filter(|time| *time <= deadline)
            else {
                return self.run_world_until(deadline);
            };
            if time > self.world.now() {
                self.run_world_until(time)?;
            }
            if frame_time == Some(time)
                && let Some(Reverse((_, track))) = self.due_frames.pop()
            {
                self.run_source(track);
            }
            if time >= self.next_check_at {
                self.next_check_at = time + CHECK_INTERVAL;
                self.oracle.check_progress(&self.world)?;
                self.oracle.check_traffic(&self.world)?;
                mesh::check_cache_budgets(&self.world)?;
            }
        }
    }

    /// Runs until `check` passes, trying every `interval`. Returns its error after `timeout`.
    pub fn wait_until(
        &mut self,
        interval: Duration,
        timeout: Duration,
        check: impl Fn(&World) -> CheckResult,
    ) -> CheckResult {
        let deadline = self.world.now() + timeout;
        while self.world.now() < deadline && check(&self.world).is_err() {
            self.run_for(interval)?;
        }
        check(&self.world)
    }

    /// Passes the script's faults and the unread observations to the oracle.
    pub fn check_observations(&mut self) -> CheckResult {
        self.world.start_added_nodes();
        self.oracle.record_network(&self.world);
        self.drain_observations()
    }

    fn drain_observations(&mut self) -> CheckResult {
        while let Some((node, observation)) = self.world.poll_observation() {
            let result = self.oracle.check_observation(&self.world, node, &observation);
            result.map_err(|violation| violation.add_context(&self.world, node))?;
            if let Observation::Flushed { .. } = observation
                && let Some(relay) = self.crashes_after_flush.remove(&node)
            {
                self.oracle.prepare_for_fault(&self.world);
                self.world.crash_node(relay);
            }
            self.observations.push((self.world.now(), node, observation));
        }
        Ok(())
    }

    fn run_world_until(&mut self, deadline: Timestamp) -> CheckResult {
        while self.world.run_step(deadline) {
            if self.world.take_cpu_backlog_change() {
                self.oracle.record_network(&self.world);
            }
            self.drain_observations()?;
        }
        Ok(())
    }

    fn run_source(&mut self, track: TrackId) {
        let (publication, pattern) = (self.oracle.history.get_publication(track), self.sources[track.0].1);
        let frame_count = publication.frames.len();
        if !publication.is_live() || frame_count >= pattern.max_frame_count {
            return;
        }
        if self.world.is_running(publication.publisher)
            && !self.frozen_publishers.contains(&publication.publisher)
            && !self.oracle.history.is_track_frozen(track)
        {
            let is_group_start = frame_count % pattern.group_frames == 0;
            let byte_count = if is_group_start { pattern.keyframe_bytes } else { pattern.frame_bytes };
            self.write_frame(track, is_group_start, byte_count);
        }
        self.due_frames.push(Reverse((self.world.now() + pattern.frame_interval, track)));
    }
}
