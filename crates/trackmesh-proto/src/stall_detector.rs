//! Whether each source is sending (S2). A publisher judges its writes, so that a stall outlasts its sessions, and an
//! origin judges their arrivals.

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
use std::collections::VecDeque;
use std::ops::Range;
use std::ops::RangeInclusive;
use std::time::Duration;

/// With one frame interval and a round trip, a backup is then on screen 0.7 s after a freeze.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(450);
/// A source stalls after this many of its longest recent intervals.
const STALL_INTERVAL_COUNT: u32 = 3;
/// Records within this time are one arrival, so that a burst does not displace the recent intervals.
const MIN_INTERVAL: Duration = Duration::from_millis(50);
/// A stalled source recovers with this many arrivals, which takes about 1 s at video rates.
const HISTORY_LENGTH: usize = 16;
/// Fewer intervals say nothing of a source's rate.
const MIN_HISTORY_LENGTH: usize = 4;
/// Bounds the search for each new source.
const MAX_ABSENT_SOURCES: usize = 256;
/// How often an origin compares a silent source that has no history with the backups that it holds.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The number of paths that one such comparison covers.
const MAX_PROBED_PATHS: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct StallDetector {
    /// By session and source id. A publisher chooses its ids, so they count only within its session.
    sources: HashMap<(Slot, u64), Activity>,
    /// The last sources that lost their tracks while stalled, by id. One that returns must still recover.
    absent_sources: VecDeque<(u64, Activity)>,
}

#[derive(Debug)]
struct Activity {
    state: State,
    track_count: usize,
    /// Includes the paths of all its tracks.
    paths: RangeInclusive<Path>,
    last_arrival: Timestamp,
    intervals: VecDeque<Duration>,
    probe: Option<Box<BackupProbe>>,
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
        let interval = self.intervals.iter().max().filter(|_| self.intervals.len() >= MIN_HISTORY_LENGTH)?;
        Some(self.last_arrival + (*interval * STALL_INTERVAL_COUNT).max(MIN_STALL_TIMEOUT))
    }

    /// Returns whether the last `interval_count` intervals fill the history, or are alike and as long in total.
    fn is_steady(&self, interval_count: usize) -> bool {
        let intervals = self.intervals.iter().rev().take(interval_count).copied();
        let are_alike = intervals.clone().max()
            <= intervals.clone().min().map(|interval| interval * STALL_INTERVAL_COUNT);
        interval_count >= HISTORY_LENGTH
            || (are_alike && intervals.sum::<Duration>() >= MIN_INTERVAL * HISTORY_LENGTH as u32)
    }

    /// Returns the paths of the source's tracks if their routes change.
    fn set_state(&mut self, state: State) -> Option<Range<Path>> {
        (std::mem::replace(&mut self.state, state).is_sending() != state.is_sending())
            .then(|| self.get_paths())
    }

    fn get_paths(&self) -> Range<Path> {
        self.paths.start().clone()..self.paths.end().to_exact_range().end
    }
}

impl StallDetector {
    pub fn is_stalled(&self, slot: Slot, track: &Track) -> bool {
        self.sources.get(&(slot, track.metadata.source.id)).is_some_and(|source| !source.state.is_sending())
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
                .map(|(_, source)| source)
                .unwrap_or_else(|| Activity {
                    state,
                    track_count: 0,
                    paths: path.clone()..=path.clone(),
                    last_arrival: now,
                    intervals: VecDeque::new(),
                    probe: None,
                })
        });
        source.track_count += 1;
        source.paths = source.paths.start().min(path).clone()..=source.paths.end().max(path).clone();
        (source.state == State::Starting).then(|| source.set_state(state))?
    }

    pub fn remove_track(&mut self, context: &mut Context, slot: Slot, track: &Track) {
        let source_id = track.metadata.source.id;
        let source = self.sources.get_mut(&(slot, source_id)).expect("the track was inserted");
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
        if store[id].is_ended {
            // The remaining tracks may be much slower, or idle.
            source.intervals.clear();
        }
        if now < source.last_arrival + MIN_INTERVAL && source.state != State::Starting {
            return None;
        }
        let interval = now.duration_since(std::mem::replace(&mut source.last_arrival, now));
        // A stall must not lengthen the timeout for the next.
        if !matches!(source.state, State::Starting | State::Stalled { has_slowed: false }) {
            if source.intervals.len() == HISTORY_LENGTH {
                source.intervals.pop_front();
            }
            source.intervals.push_back(interval);
        }
        source.probe = None;
        let deadline = source.get_deadline().unwrap_or(now + PROBE_INTERVAL);
        context.timer_table.set_if_earlier(Timer::Stall(slot, source_id), deadline);
        source.set_state(match source.state {
            State::Starting => State::Sending { since: now },
            State::Sending { .. } => source.state,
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
                let is_recovered = source.is_steady(arrival_count)
                    && (now >= since + context.timers.retention / 4 || !tracks.any(continues_group));
                if is_recovered {
                    State::Sending { since: now }
                } else {
                    State::Recovering { since, arrival_count: arrival_count + 1 }
                }
            }
        })
    }

    /// Follows [`Self::handle_timeout`] at an origin. Silence alone does not tell a source that hangs without a
    /// history from a catalog, so this returns some of its tracks, whose backups are to be probed.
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
            .filter(|source| source.state.is_sending() && source.get_deadline().is_none())
        else {
            return Vec::new();
        };
        context.start_timer(Timer::Stall(slot, source_id), PROBE_INTERVAL);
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
        let position = source.probe.as_mut()?.positions.entry(backup).or_insert(initial);
        if position.epoch != epoch {
            *position = initial;
        } else if end_seq > position.end_seq {
            *position = BackupPosition { advance_count: position.advance_count + 1, ..initial };
        }
        if position.advance_count < STALL_INTERVAL_COUNT {
            return None;
        }
        source.probe = None;
        context.statistics.increment(Counter::SourcesStalled);
        source.set_state(State::Stalled { has_slowed: false })
    }

    /// Handles [`Timer::Stall`].
    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        slot: Slot,
        source_id: u64,
    ) -> Option<Range<Path>> {
        let source = self.sources.get_mut(&(slot, source_id))?;
        let deadline = source.get_deadline()?;
        if context.now < deadline {
            context.timer_table.set(Timer::Stall(slot, source_id), deadline);
            return None;
        }
        context.statistics.increment(Counter::SourcesStalled);
        source.set_state(State::Stalled {
            has_slowed: matches!(source.state, State::Recovering { arrival_count: 1, .. }),
        })
    }
}
