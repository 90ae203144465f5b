//! Whether each source is sending (S2). A publisher judges its writes, so that a stall outlasts its sessions, and an
//! origin judges their arrivals.

mod continuous_tracks;
mod intervals;
mod past_stalls;
mod sampled_tracks;

pub use self::continuous_tracks::TrackActivity;
use self::continuous_tracks::{ContinuousTracks, INITIAL_TIMEOUT};
use self::intervals::{IntervalHistory, MIN_INTERVAL};
pub use self::intervals::{MIN_RECOVERY_DURATION, STALL_INTERVAL_COUNT};
pub use self::past_stalls::MIN_PAST_STALL;
use self::past_stalls::PastStalls;
use self::sampled_tracks::SampledTracks;
use crate::Epoch;
use crate::Path;
use crate::Scope;
use crate::Seq;
use crate::Timestamp;
use crate::budget::SLICE_LENGTH;
use crate::budget::Work;
use crate::collections::HashMap;
use crate::context::Context;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::Track;
use crate::store::TrackId;
use crate::store::TrackStore;
use crate::timer::Timer;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Bounds the search for each new source.
const MAX_ABSENT_SOURCES: usize = 256;
/// How often an origin compares a source with its backups, if it is silent without a history or has an overdue track.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The number of paths that one such comparison covers.
const MAX_PROBED_PATHS: usize = 16;

#[derive(Debug, Default)]
pub struct StallDetector {
    /// By session and source id. A publisher chooses its ids, so they count only within its session.
    sources: HashMap<(Slot, u64), Activity>,
    /// The last sources that lost their tracks while stalled, by id. One that returns must still recover.
    absent_sources: VecDeque<(u64, Activity)>,
    /// The sessions that have only some of a publisher's tracks. Their silence does not show that a source has stalled.
    split_slots: BTreeSet<Slot>,
    /// Until when the silence of a session shows nothing, because its publisher is moving to another origin.
    pub handover_deadlines: HashMap<Slot, Timestamp>,
    pub past_stalls: PastStalls,
}

#[derive(Debug)]
struct Activity {
    state: State,
    track_count: usize,
    /// Includes the paths of all its tracks.
    paths: RangeInclusive<Path>,
    last_arrival: Timestamp,
    intervals: IntervalHistory,
    sampled_tracks: SampledTracks,
    /// Only an origin fills it, because a publisher does not know whether it has a backup.
    continuous_tracks: ContinuousTracks,
    track_failure: Option<TrackFailure>,
    /// Until when it stays stalled at its publisher, because one of its origins has sent `YIELD`.
    yields_until: Timestamp,
    probe: Option<Box<BackupProbe>>,
}

/// A continuous track of the source is overdue.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum TrackFailure {
    /// The source may be live, so that its other tracks are preferred to a greater source that is silent.
    WithoutBackup,
    /// A lesser source is live or held, so the source stays stalled.
    WithBackup,
}

/// What the backups of a source have written since its last arrival.
#[derive(Debug, Default)]
struct BackupProbe {
    /// Where the next comparison starts, if not at the source's first path.
    next_path: Option<Path>,
    positions: HashMap<TrackId, BackupPosition>,
}

#[derive(Clone, Copy, Debug)]
struct BackupPosition {
    /// Tells the held track from a later one that reuses its id.
    epoch: Epoch,
    end_seq: Seq,
    /// The number of comparisons that found a new record.
    advance_count: u32,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum State {
    /// It has announced tracks, and has never had a record.
    Starting,
    Sending {
        since: Timestamp,
    },
    /// It `has_slowed` if only one arrival followed its last stall.
    Stalled {
        has_slowed: bool,
    },
    Recovering {
        since: Timestamp,
        arrival_count: usize,
    },
}

impl State {
    fn is_sending(self) -> bool {
        matches!(self, Self::Sending { .. })
    }
}

impl Activity {
    /// Returns when the source stalls, or `None` if it has no history.
    fn get_deadline(&self) -> Option<Timestamp> {
        Some(self.last_arrival + self.intervals.get_timeout()?)
    }

    fn lacks_history(&self) -> bool {
        self.state.is_sending() && self.get_deadline().is_none()
    }

    /// Returns the paths of the source's tracks if their routes change.
    fn set_state(&mut self, state: State) -> Option<Range<Path>> {
        (std::mem::replace(&mut self.state, state).is_sending() != state.is_sending())
            .then(|| self.get_paths())
    }

    fn mark_stalled(&mut self, context: &mut Context, has_slowed: bool) -> Option<Range<Path>> {
        if matches!(self.state, State::Starting | State::Stalled { .. }) {
            return None;
        }
        context.statistics.increment(Counter::SourcesStalled);
        self.set_state(State::Stalled { has_slowed })
    }

    fn get_paths(&self) -> Range<Path> {
        self.paths.start().clone()..self.paths.end().to_exact_range().end
    }
}

impl StallDetector {
    pub fn is_stalled(&self, slot: Slot, track: &Track) -> bool {
        self.sources.get(&(slot, track.metadata.source.id)).is_some_and(|source| !source.state.is_sending())
    }

    /// Returns whether the last [`Self::update_late_tracks`] found the continuous track `id` overdue, or nearly so.
    pub fn is_track_late(&self, slot: Slot, id: TrackId, track: &Track) -> bool {
        track.metadata.is_continuous
            && self
                .sources
                .get(&(slot, track.metadata.source.id))
                .is_some_and(|source| source.continuous_tracks.is_late(id))
    }

    /// Returns the continuous tracks of the source that have become late or have recovered since the last call.
    pub fn update_late_tracks(&mut self, now: Timestamp, slot: Slot, source_id: u64) -> Vec<TrackId> {
        let source = self.sources.get_mut(&(slot, source_id));
        source.map(|source| source.continuous_tracks.update_late_tracks(now)).unwrap_or_default()
    }

    /// Returns at most [`SLICE_LENGTH`] continuous tracks of the source.
    pub fn list_continuous_tracks(&self, slot: Slot, source_id: u64) -> Vec<TrackId> {
        let source = self.sources.get(&(slot, source_id));
        let mut ids =
            Vec::from_iter(source.into_iter().flat_map(|source| source.continuous_tracks.iter_ids()));
        ids.sort_unstable();
        ids.truncate(SLICE_LENGTH);
        ids
    }

    pub fn is_split(&self, slot: Slot) -> bool {
        self.split_slots.contains(&slot)
    }

    pub fn set_split(&mut self, slot: Slot, is_split: bool) {
        match is_split {
            true => self.split_slots.insert(slot),
            false => self.split_slots.remove(&slot),
        };
    }

    /// Returns whether the source has a running track on the session in `slot`.
    pub fn has_source(&self, slot: Slot, source_id: u64) -> bool {
        self.sources.contains_key(&(slot, source_id))
    }

    /// Returns since when the source of `track` has been sending on the session in `slot`.
    pub fn find_sending_start(&self, slot: Slot, track: &Track) -> Option<Timestamp> {
        let State::Sending { since } = self.sources.get(&(slot, track.metadata.source.id))?.state else {
            return None;
        };
        Some(since)
    }

    /// Counts a track of the publisher in `slot`, which `has_records` if they were sent elsewhere. Like
    /// the other methods, it returns the paths in which routes change.
    pub fn insert_track(
        &mut self,
        now: Timestamp,
        slot: Slot,
        track: &Track,
        has_records: bool,
    ) -> Option<Range<Path>> {
        let (path, state) =
            (&track.path, if has_records { State::Sending { since: now } } else { State::Starting });
        let source = self.sources.entry((slot, track.metadata.source.id)).or_insert_with(|| {
            let index = self
                .absent_sources
                .iter()
                .position(|(id, source)| *id == track.metadata.source.id && source.paths.contains(path));
            index
                .and_then(|index| self.absent_sources.remove(index))
                // The silence before the publisher's last move may have caused that stall.
                .filter(|_| !self.split_slots.contains(&slot))
                .map(|(_, source)| source)
                .unwrap_or_else(|| Activity {
                    state,
                    track_count: 0,
                    paths: path.clone()..=path.clone(),
                    last_arrival: now,
                    intervals: IntervalHistory::default(),
                    sampled_tracks: SampledTracks::default(),
                    continuous_tracks: ContinuousTracks::default(),
                    track_failure: None,
                    yields_until: Timestamp::ZERO,
                    probe: None,
                })
        });
        source.track_count += 1;
        source.paths = source.paths.start().min(path).clone()..=source.paths.end().max(path).clone();
        (source.state == State::Starting).then(|| source.set_state(state))?
    }

    /// Follows [`Self::insert_track`] at an origin, and gives a continuous track its own deadline.
    pub fn monitor_track(&mut self, now: Timestamp, store: &TrackStore, slot: Slot, id: TrackId) {
        let track = &store[id];
        if track.metadata.is_continuous && !track.is_ended {
            let source =
                self.sources.get_mut(&(slot, track.metadata.source.id)).expect("the track was inserted");
            source.continuous_tracks.insert_track(now, id);
        }
    }

    pub fn remove_track(&mut self, context: &mut Context, store: &TrackStore, slot: Slot, id: TrackId) {
        let (track, source_id) = (&store[id], store[id].metadata.source.id);
        let source = self.sources.get_mut(&(slot, source_id)).expect("the track was inserted");
        source.continuous_tracks.remove_track(id);
        source.sampled_tracks.remove_track(id);
        source.track_count -= 1;
        if source.track_count == 0 {
            let source = self.sources.remove(&(slot, source_id)).expect("the source was found");
            if !track.is_ended && matches!(source.state, State::Stalled { .. } | State::Recovering { .. }) {
                self.absent_sources.truncate(MAX_ABSENT_SOURCES - 1);
                self.absent_sources.push_front((
                    source_id,
                    Activity { state: State::Stalled { has_slowed: false }, ..source },
                ));
            }
            context.timer_table.stop(Timer::Stall(slot, source_id));
        }
    }

    /// Follows live records of track `id`.
    #[inline]
    pub fn handle_records(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        slot: Slot,
        id: TrackId,
    ) -> Option<Range<Path>> {
        let (now, source_id) = (context.now, store[id].metadata.source.id);
        let source = self.sources.get_mut(&(slot, source_id))?;
        source.sampled_tracks.handle_records(now, id);
        if store[id].is_ended {
            source.sampled_tracks.remove_track(id);
            // The remaining tracks may be much slower, or idle.
            source.intervals = source.sampled_tracks.copy_intervals(now);
            source.continuous_tracks.remove_track(id);
        } else if store[id].metadata.is_continuous {
            let fragment_interval = source.continuous_tracks.detect_long_fragments(now, id);
            if let Some(time) = source.continuous_tracks.handle_records(now, id) {
                context.timer_table.set_if_earlier(Timer::Stall(slot, source_id), time);
            }
            // The source has never failed, so it needs no recovery.
            if let Some(interval) = fragment_interval
                && source.continuous_tracks.find_earliest_deadline().is_some_and(|time| now < time)
            {
                source.intervals.adopt_interval(interval);
                (source.last_arrival, source.track_failure, source.probe) = (now, None, None);
                return source.set_state(State::Sending { since: now });
            }
        }
        if now < source.last_arrival + MIN_INTERVAL && source.state != State::Starting {
            return None;
        }
        if source.get_deadline().is_some_and(|time| now >= time) && !self.split_slots.contains(&slot) {
            self.past_stalls.push_stall(source_id, source.last_arrival..now);
        }
        let interval = now.duration_since(std::mem::replace(&mut source.last_arrival, now));
        // A stall must not lengthen the timeout for the next.
        if !matches!(source.state, State::Starting | State::Stalled { has_slowed: false }) {
            source.intervals.push_interval(interval);
        }
        match &mut source.probe {
            Some(probe) if source.track_failure.is_some() => probe.positions.clear(),
            probe => *probe = None,
        }
        let deadline = source.get_deadline().unwrap_or(now + PROBE_INTERVAL);
        context.timer_table.set_if_earlier(Timer::Stall(slot, source_id), deadline);
        source.set_state(match source.state {
            State::Starting => State::Sending { since: now },
            State::Sending { .. } => source.state,
            State::Stalled { .. } if now < source.yields_until => source.state,
            State::Stalled { .. } if source.track_failure == Some(TrackFailure::WithBackup) => source.state,
            State::Stalled { .. } => State::Recovering { since: now, arrival_count: 1 },
            State::Recovering { since, arrival_count } => {
                // A subscriber that returns to the source needs a group start.
                let mut tracks = store
                    .get_index()
                    .iter_range(Scope::ANY, source.get_paths())
                    .take(SLICE_LENGTH)
                    .map(|id| &store[id]);
                let continues_group = |track: &Track| {
                    track.metadata.source.id == source_id
                        && track.get_join_time(context.now) < since
                        && track.log.get_last_write() >= Some(since)
                };
                let is_recovered = source.intervals.is_steady(arrival_count)
                    && (now >= since + context.timers.retention / 4 || !tracks.any(continues_group));
                if is_recovered {
                    State::Sending { since: now }
                } else {
                    State::Recovering { since, arrival_count: arrival_count + 1 }
                }
            }
        })
    }

    /// Follows [`Self::handle_timeout`] at an origin, and returns some tracks of the source whose backups are to be
    /// probed. Silence alone does not tell a source that hangs without a history from a catalog, and an overdue
    /// track stalls only a source that has a backup.
    pub fn select_probed_tracks(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        slot: Slot,
        source_id: u64,
    ) -> Vec<TrackId> {
        let Some(source) = self
            .sources
            .get_mut(&(slot, source_id))
            .filter(|source| source.track_failure.is_some() || source.lacks_history())
        else {
            return Vec::new();
        };
        context.timer_table.set_if_earlier(Timer::Stall(slot, source_id), context.now + PROBE_INTERVAL);
        let (paths, probe) = (source.get_paths(), source.probe.get_or_insert_default());
        let paths = probe.next_path.take().unwrap_or(paths.start)..paths.end;
        let (mut ids, slice_end) = store.get_index().list_slice(Scope::ANY, paths.clone());
        context.budget.spend(Work::Visit, ids.len());
        ids.retain(|id| {
            let track = &store[*id];
            track.path_id.is_some() && !track.is_ended && track.metadata.source.id == source_id
        });
        ids.dedup_by_key(|id| store[*id].path_id);
        let next_path = ids.get(MAX_PROBED_PATHS).map_or(slice_end, |id| store[*id].path.clone());
        probe.next_path = (next_path < paths.end).then_some(next_path);
        ids.truncate(MAX_PROBED_PATHS);
        ids
    }

    /// Returns whether only its backups can show that the source has stalled.
    pub fn lacks_history(&self, slot: Slot, source_id: u64) -> bool {
        self.sources.get(&(slot, source_id)).is_some_and(|source| source.lacks_history())
    }

    /// Returns whether the last [`Self::handle_timeout`] found a continuous track of the source overdue.
    pub fn has_overdue_track(&self, slot: Slot, source_id: u64) -> bool {
        self.sources.get(&(slot, source_id)).is_some_and(|source| source.track_failure.is_some())
    }

    /// Returns how old a backup must be to stall the source. If its overdue tracks have never begun, the backup may lack
    /// them too, which shows only after [`INITIAL_TIMEOUT`]. Its tracks may begin up to one probe apart.
    pub fn get_min_backup_age(&self, now: Timestamp, slot: Slot, source_id: u64) -> Duration {
        let source = self.sources.get(&(slot, source_id));
        match source
            .is_some_and(|source| source.state.is_sending() && !source.continuous_tracks.has_lost_track(now))
        {
            true => INITIAL_TIMEOUT + PROBE_INTERVAL,
            false => Duration::ZERO,
        }
    }

    /// Stalls a source that has an overdue track until its next probe, because its `track` has a backup.
    pub fn yield_to_backup(
        &mut self,
        context: &mut Context,
        slot: Slot,
        track: &Track,
    ) -> Option<Range<Path>> {
        let source = self.sources.get_mut(&(slot, track.metadata.source.id))?;
        source.track_failure = Some(TrackFailure::WithBackup);
        source.probe.get_or_insert_default().next_path = Some(track.path.clone());
        source.mark_stalled(context, false)
    }

    /// Handles `YIELD` at a publisher. The origin repeats it at each probe.
    pub fn handle_yield(&mut self, context: &mut Context, source_id: u64) -> Option<Range<Path>> {
        let source = self.sources.get_mut(&(Slot::LOCAL, source_id))?;
        source.yields_until = context.now + 2 * PROBE_INTERVAL;
        source.mark_stalled(context, false)
    }

    /// Records that `backup`, which `track` holds, has the records below `end_seq`. A burst of records
    /// counts once, so an equally slow backup never gets [`STALL_INTERVAL_COUNT`] ahead.
    pub fn observe_backup(
        &mut self,
        context: &mut Context,
        slot: Slot,
        track: &Track,
        (backup, epoch): (TrackId, Epoch),
        end_seq: Seq,
    ) -> Option<Range<Path>> {
        let source = self.sources.get_mut(&(slot, track.metadata.source.id))?;
        let initial = BackupPosition { epoch, end_seq, advance_count: 0 };
        let probe = source.probe.as_mut()?;
        let position = probe.positions.entry(backup).or_insert(initial);
        if position.epoch != epoch {
            *position = initial;
        } else if end_seq > position.end_seq {
            *position = BackupPosition { advance_count: position.advance_count + 1, ..initial };
            probe.next_path = Some(track.path.clone());
        }
        if position.advance_count < STALL_INTERVAL_COUNT || self.split_slots.contains(&slot) {
            return None;
        }
        source.probe = None;
        source.mark_stalled(context, false)
    }

    /// Handles [`Timer::Stall`].
    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        slot: Slot,
        source_id: u64,
    ) -> Option<Range<Path>> {
        let source = self.sources.get_mut(&(slot, source_id))?;
        let deadlines = [source.get_deadline(), source.continuous_tracks.find_earliest_deadline()];
        let times = deadlines.into_iter().chain([source.continuous_tracks.find_next_late_time(context.now)]);
        if let Some(deadline) = times.flatten().filter(|time| context.now < *time).min() {
            context.timer_table.set(Timer::Stall(slot, source_id), deadline);
        }
        let [is_silent, has_overdue_track] =
            deadlines.map(|time| time.is_some_and(|time| context.now >= time));
        source.track_failure = has_overdue_track.then_some(TrackFailure::WithoutBackup);
        let has_slowed = matches!(source.state, State::Recovering { arrival_count: 1, .. });
        (is_silent && !self.split_slots.contains(&slot)).then(|| source.mark_stalled(context, has_slowed))?
    }
}
