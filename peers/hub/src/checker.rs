//! Checks every record that one neighbour receives, and times its joins.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use trackmesh_proto::wire::{Chunk, JoinPoint, Overdue, RecordKind, TrackMessage};
use trackmesh_proto::{Alias, Seq};

use crate::catalog::{Catalog, RecordId, RecordShape, Track, parse_track};
use crate::statistics::Statistics;

/// A join whose group had closed this long before the edit did not start at the open group.
const MAX_JOIN_STALENESS_MICROS: u64 = 1_000_000;
/// One track that is this far behind fails a step, whatever the percentiles.
const MAX_TRACK_LAG_MICROS: u64 = 2_000_000;
/// A report counts the frames and joins that have waited longer than these, with their wait so far.
const OVERDUE_FRAME_MICROS: u64 = 150_000;
const OVERDUE_JOIN_MICROS: u64 = 25_000;
/// A report samples at most about this many of a track's overdue frames.
const MAX_OVERDUE_SAMPLES: u32 = 4;
/// A track with a frame due must have a frame or a notice within this time (P4).
const NOTICE_TIMEOUT_MICROS: u64 = 3_000_000;
/// A subscriber interrupts a silent track after an `OVERDUE` with this delay (D16).
const MIN_NOTICE_DELAY: Duration = Duration::from_millis(1500);
const MAX_ALIAS: u64 = 1 << 24;

#[derive(Clone, Copy, Default)]
struct Cursor {
    /// When an edit last added the track.
    covered_micros: u64,
    /// When the track was last covered or had a record, in milliseconds. It is `u32::MAX` after a notice.
    heard_ms: u32,
    next_seq: u32,
    next_frame: u32,
    /// While a join lasts: 1 more than the first frame of the group that was open at the edit. Otherwise 0.
    join_frame_count: u32,
    next_fragment: u8,
    /// Whether no frame has been completed since the cursor skipped to a group start.
    has_skipped: bool,
    is_requested: bool,
    /// Whether the interest set covers the track at this position of the hub's stream.
    is_covered: bool,
    is_active: bool,
}

impl Cursor {
    fn skip_to(&mut self, seq: Seq, frame: u32) {
        (self.next_seq, self.next_frame, self.next_fragment, self.has_skipped) =
            (seq.0 as u32, frame, 0, true);
    }

    /// Counts a silence that has lasted too long at `now`, and starts the next at `heard_ms`.
    #[inline]
    fn end_silence(&mut self, schedule: &Track, statistics: &mut Statistics, now: u64, heard_ms: u32) {
        statistics.failures.late_notice_count += u64::from(self.is_notice_late(schedule, now));
        self.heard_ms = heard_ms;
    }

    #[inline]
    fn is_notice_late(&self, schedule: &Track, now: u64) -> bool {
        now > u64::from(self.heard_ms) * 1000 + NOTICE_TIMEOUT_MICROS
            && now > schedule.get_due_micros(self.next_frame) + NOTICE_TIMEOUT_MICROS
            && self.is_requested
    }
}

fn to_ms(micros: u64) -> u32 {
    (micros / 1000) as u32
}

/// The tracks whose coverage changes at an edit's marker.
struct PendingEdit {
    removed_tracks: Vec<usize>,
    added_tracks: Vec<usize>,
}

pub struct Checker {
    cursors: Vec<Cursor>,
    /// Indexed by alias.
    tracks: Vec<Option<u16>>,
    pending_edits: VecDeque<PendingEdit>,
}

impl Checker {
    pub fn new(catalog: &Catalog) -> Self {
        let cursors = vec![Cursor::default(); catalog.tracks.len()];
        Self { cursors, tracks: Vec::new(), pending_edits: VecDeque::new() }
    }

    /// Records an edit that was due at `due_micros`. A join that it cancels counts with its wait so far.
    pub fn handle_edit(
        &mut self,
        catalog: &Catalog,
        statistics: &mut Statistics,
        due_micros: u64,
        (removed_tracks, added_tracks): (Vec<usize>, Vec<usize>),
    ) {
        for &track in &removed_tracks {
            let cursor = &mut self.cursors[track];
            cursor.end_silence(&catalog.tracks[track], statistics, due_micros, u32::MAX);
            cursor.is_requested = false;
            if std::mem::take(&mut cursor.join_frame_count) > 0 && catalog.tracks[track].has_timed_joins() {
                statistics.black_screen.add_samples(due_micros.saturating_sub(cursor.covered_micros), 1);
            }
        }
        for &track in &added_tracks {
            let cursor = &mut self.cursors[track];
            (cursor.is_requested, cursor.covered_micros, cursor.heard_ms) =
                (true, due_micros, to_ms(due_micros));
            cursor.join_frame_count = catalog.tracks[track].get_open_group_start(due_micros) + 1;
        }
        self.pending_edits.push_back(PendingEdit { removed_tracks, added_tracks });
    }

    #[inline]
    pub fn check_chunk(
        &mut self,
        catalog: &Catalog,
        statistics: &mut Statistics,
        now: u64,
        chunk: &Chunk,
    ) -> Result<()> {
        let track = self.get_track(chunk.alias)?;
        let (cursor, schedule) = (&mut self.cursors[track], &catalog.tracks[track]);
        ensure!(cursor.is_active, "track {track} has a record and no active route");
        if let Some(seq) = chunk.first_seq {
            ensure!(
                seq.0 == u64::from(cursor.next_seq),
                "track {track} skips from seq {} to {}",
                cursor.next_seq,
                seq.0
            );
        }
        cursor.end_silence(schedule, statistics, now, to_ms(now));
        for record in chunk.iter_records() {
            let id = RecordId {
                track: track as u32,
                frame: cursor.next_frame,
                fragment: cursor.next_fragment.into(),
            };
            let started_group = match record.kind {
                RecordKind::Continuation => None,
                RecordKind::GroupStart { group } => Some(group),
                RecordKind::End { .. } => bail!("track {track} has ended"),
            };
            let shape = RecordShape {
                started_group,
                has_more_fragments: record.has_more_fragments,
                byte_count: record.payload.len(),
            };
            ensure!(
                shape == schedule.get_shape(id.frame, id.fragment)
                    && catalog.is_payload_of(id, record.payload),
                "expected {id:?}, received {shape:?} with a payload that starts with {:?}",
                record.payload.first_chunk::<12>()
            );
            cursor.next_seq += 1;
            if record.has_more_fragments {
                cursor.next_fragment += 1;
                continue;
            }
            (cursor.next_frame, cursor.next_fragment, cursor.has_skipped) = (id.frame + 1, 0, false);
            statistics.frame_count += 1;
            statistics.removed_frame_count += u64::from(!cursor.is_requested);
            let due_micros = schedule.get_due_micros(id.frame);
            if due_micros >= cursor.covered_micros {
                statistics.delivery.add_samples(now.saturating_sub(due_micros), 1);
            }
        }
        self.try_finish_join(catalog, statistics, now, track);
        Ok(())
    }

    pub fn check_overdue(
        &mut self,
        catalog: &Catalog,
        statistics: &mut Statistics,
        now: u64,
        overdue: &Overdue,
    ) -> Result<()> {
        for (alias, _) in
            overdue.tracks.iter().filter(|entry| Chunk::decode_delay(entry.1) >= MIN_NOTICE_DELAY)
        {
            let track = self.get_track(*alias)?;
            self.cursors[track].end_silence(&catalog.tracks[track], statistics, now, u32::MAX);
        }
        Ok(())
    }

    pub fn check_message(
        &mut self,
        catalog: &Catalog,
        statistics: &mut Statistics,
        now: u64,
        message: TrackMessage,
    ) -> Result<()> {
        match message {
            TrackMessage::Marker { edit_id } => {
                let edit = self
                    .pending_edits
                    .pop_front()
                    .with_context(|| format!("{edit_id:?} was not requested"))?;
                for track in edit.removed_tracks {
                    (self.cursors[track].is_covered, self.cursors[track].is_active) = (false, false);
                }
                edit.added_tracks.into_iter().for_each(|track| self.cursors[track].is_covered = true);
            }
            TrackMessage::Announce(announce) => {
                let track = parse_track(&announce.path).filter(|track| *track < self.cursors.len());
                let track = track.with_context(|| format!("{} was not published", announce.path))?;
                ensure!(announce.alias.0 < MAX_ALIAS, "{:?} exceeds the driver's limit", announce.alias);
                self.tracks.resize(self.tracks.len().max(announce.alias.0 as usize + 1), None);
                self.tracks[announce.alias.0 as usize] = Some(track as u16);
                let join = (announce.next_seq != self.get_next_seq(track)).then_some(announce.join);
                ensure!(
                    join.is_none_or(|join| join.seq == announce.next_seq),
                    "track {track} starts at neither its cursor nor its join point: {announce:?}"
                );
                self.activate_route(catalog, statistics, now, track, join)?;
            }
            TrackMessage::Unpark { runs, .. } => {
                for run in runs {
                    for alias in run.alias.0..run.alias.0 + run.count {
                        self.activate_route(
                            catalog,
                            statistics,
                            now,
                            self.get_track(Alias(alias))?,
                            run.join,
                        )?;
                    }
                }
            }
            TrackMessage::Withdraw { alias, .. } => {
                // The cursor of a covered track then falls behind, which the report counts.
                let track = self.get_track(alias)?;
                statistics.failures.withdrawal_count += u64::from(self.cursors[track].is_active);
                self.cursors[track].is_active = false;
            }
            TrackMessage::Gap { alias, gap, .. } => {
                statistics.overload_count += 1;
                statistics.failures.gap_count += 1;
                let track = self.get_track(alias)?;
                let (cursor, schedule) = (&mut self.cursors[track], &catalog.tracks[track]);
                ensure!(
                    gap.seqs.start.0 == u64::from(cursor.next_seq),
                    "track {track} has {gap:?} at seq {}",
                    cursor.next_seq
                );
                cursor.end_silence(schedule, statistics, now, to_ms(now));
                cursor.skip_to(gap.seqs.end, schedule.get_group_start(gap.last_group as u32 + 1));
            }
            _ => {}
        }
        Ok(())
    }

    /// Counts what is overdue at `now`, so that frames and joins that never arrive are in the percentiles.
    pub fn count_overdue(&mut self, catalog: &Catalog, statistics: &mut Statistics, now: u64) {
        for (cursor, schedule) in
            self.cursors.iter_mut().zip(&catalog.tracks).filter(|entry| entry.0.is_requested)
        {
            if cursor.is_notice_late(schedule, now) {
                cursor.end_silence(schedule, statistics, now, u32::MAX);
            }
            let wait_micros = now.saturating_sub(cursor.covered_micros);
            if cursor.join_frame_count > 0 && schedule.has_timed_joins() && wait_micros > OVERDUE_JOIN_MICROS
            {
                statistics.black_screen.add_samples(wait_micros, 1);
            }
            let first_frame = cursor.next_frame.max(schedule.count_due_frames(cursor.covered_micros));
            let end = schedule.count_due_frames(now.saturating_sub(OVERDUE_FRAME_MICROS));
            let stride = (end.saturating_sub(first_frame) / MAX_OVERDUE_SAMPLES).max(1);
            for frame in (first_frame..end).step_by(stride as usize) {
                let wait_micros = now - schedule.get_due_micros(frame);
                statistics.delivery.add_samples(wait_micros, stride.min(end - frame).into());
                statistics.overload_count +=
                    u64::from(frame == first_frame && wait_micros > MAX_TRACK_LAG_MICROS);
            }
        }
    }

    /// Continues `track` at its cursor, or at `join`, which must be the start of the open group.
    fn activate_route(
        &mut self,
        catalog: &Catalog,
        statistics: &mut Statistics,
        now: u64,
        track: usize,
        join: Option<JoinPoint>,
    ) -> Result<()> {
        let next_seq = self.get_next_seq(track);
        let (cursor, schedule) = (&mut self.cursors[track], &catalog.tracks[track]);
        ensure!(cursor.is_covered, "track {track} is announced outside the interest set");
        if !cursor.is_active {
            cursor.end_silence(schedule, statistics, now, to_ms(now));
        }
        if let Some(join) = join.filter(|join| join.seq != next_seq) {
            ensure!(
                !cursor.is_active,
                "track {track} stayed covered, and skips from {next_seq:?} to {join:?}"
            );
            ensure!(join.seq > next_seq, "track {track} returns from {next_seq:?} to {join:?}");
            let group = join.group as u32;
            cursor.skip_to(join.seq, schedule.get_group_start(group));
            ensure!(
                schedule.get_due_micros(cursor.next_frame) <= now,
                "track {track} joins at the future {join:?}"
            );
            let closed_micros = schedule.get_due_micros(schedule.get_group_start(group + 1));
            statistics.overload_count +=
                u64::from(closed_micros + MAX_JOIN_STALENESS_MICROS < cursor.covered_micros);
        }
        cursor.is_active = true;
        self.try_finish_join(catalog, statistics, now, track);
        Ok(())
    }

    /// A join ends when the session has the first frame of the group that was open at the edit, or of a later one.
    #[inline]
    fn try_finish_join(&mut self, catalog: &Catalog, statistics: &mut Statistics, now: u64, track: usize) {
        let (cursor, schedule) = (&mut self.cursors[track], &catalog.tracks[track]);
        if cursor.join_frame_count == 0 || cursor.next_frame < cursor.join_frame_count || cursor.has_skipped {
            return;
        }
        cursor.join_frame_count = 0;
        statistics.join_count += 1;
        if schedule.has_timed_joins() {
            statistics.black_screen.add_samples(now.saturating_sub(cursor.covered_micros), 1);
        }
    }

    fn get_next_seq(&self, track: usize) -> Seq {
        Seq(self.cursors[track].next_seq.into())
    }

    #[inline]
    fn get_track(&self, alias: Alias) -> Result<usize> {
        let track = self.tracks.get(alias.0 as usize).copied().flatten();
        track.map(usize::from).with_context(|| format!("{alias:?} was not announced"))
    }
}
