//! Checks the events of one track path during one unbroken span of coverage.

use std::cmp::Ordering;
use std::fmt::Arguments;
use std::ops::RangeInclusive;

use trackmesh_trace::{Micros, Publication, to_milliseconds};

use super::context::Context;
use super::coverage::CoveringEdit;
use super::end::check_end_reason;
use super::join::Join;
use super::missing::{Cursor, Obligation};
use crate::EndReason;
use crate::ViolationKind::{self, *};
use crate::checker::Oracle;
use crate::oracle::count_bytes_due;
use crate::tolerance::{DELIVERY_TIMEOUT, MAX_GROUP_BYTES, ORDER_TOLERANCE};

/// The span from `TrackStarted` to `TrackEnded`.
#[derive(Clone, Copy)]
enum Delivery {
    Idle,
    /// Epochs are random, so the publication is unknown until a payload identifies it.
    /// `next_group` exceeds `start_group` after a gap notice.
    Starting {
        epoch: u64,
        started_at: Micros,
        start_group: u64,
        next_group: u64,
    },
    Running(Cursor),
}

pub(super) struct TrackState {
    track: usize,
    edit: CoveringEdit,
    delivery: Delivery,
    /// The last delivery of each publication other than the running one.
    ended_cursors: Vec<Cursor>,
    pub last_frame_at: Option<Micros>,
    /// Whether an interruption notice has arrived since the last frame.
    pub is_interrupted: bool,
    /// The subscriber's number of applied edits at the last frame or start.
    edit_count: u64,
    is_join_pending: bool,
}

impl TrackState {
    pub fn new(track: usize, edit: CoveringEdit) -> Self {
        let (ended_cursors, last_frame_at, is_interrupted, edit_count) = Default::default();
        Self {
            track,
            edit,
            delivery: Delivery::Idle,
            ended_cursors,
            last_frame_at,
            is_interrupted,
            edit_count,
            is_join_pending: true,
        }
    }

    /// Returns the epoch that is being delivered.
    pub fn get_epoch(&self) -> Option<u64> {
        match self.delivery {
            Delivery::Idle => None,
            Delivery::Starting { epoch, .. } | Delivery::Running(Cursor { epoch, .. }) => Some(epoch),
        }
    }

    pub fn is_drained(&self, oracle: &Oracle) -> bool {
        self.get_epoch().is_none()
            && self.list_publications(oracle).all(|publication| {
                let required_frames =
                    self.get_obligation(oracle, publication).list_required_frames(publication.frame_count);
                required_frames.into_iter().all(|(_, deadline)| deadline < oracle.trace.end)
            })
    }

    pub fn start_delivery(&mut self, context: &mut Context, epoch: u64, group: u64) {
        let is_finished =
            |cursor: &Cursor| cursor.epoch == epoch && matches!(cursor.end, Some((_, EndReason::Finished)));
        if self.get_epoch().is_some() || self.ended_cursors.iter().any(is_finished) {
            let path = context.oracle.catalog.get_path(self.track).to_owned();
            self.record_discontinuity(
                context,
                EventOutOfOrder,
                format_args!("{path} started again at group {group}"),
            );
        }
        self.delivery =
            Delivery::Starting { epoch, started_at: context.now, start_group: group, next_group: group };
        (self.is_interrupted, self.edit_count) = (false, context.applied_edit_count);
    }

    /// Checks the order of a frame of the current epoch, whose payload is already verified.
    pub fn check_frame(
        &mut self,
        oracle: &Oracle,
        context: &mut Context,
        publication: &Publication,
        frame_number: u64,
    ) {
        self.identify_publication(oracle, context, publication);
        let path = &publication.track;
        let cursor = match &mut self.delivery {
            Delivery::Running(cursor) if cursor.publication == publication.index => cursor,
            _ => {
                return context.record_violation(
                    WrongPayload,
                    format_args!("{path} mixes two publications in one epoch"),
                );
            }
        };
        let (expected, started_at) = (cursor.next_frame, cursor.started_at);
        cursor.next_frame = expected.max(frame_number + 1);
        let detail = format_args!("{path} has frame number {frame_number}, expected {expected}");
        match frame_number.cmp(&expected) {
            Ordering::Less => return self.record_discontinuity(context, DuplicateFrame, detail),
            Ordering::Greater => self.record_discontinuity(context, SkippedFrames, detail),
            Ordering::Equal => {}
        }
        (self.last_frame_at, self.is_interrupted, self.edit_count) =
            (Some(context.now), false, context.applied_edit_count);
        let published_at = publication.get_frame_time(frame_number);
        if published_at >= started_at {
            context.report.record_delivery(published_at, context.now);
        }
        if self.is_join_pending && publication.is_group_start(frame_number) {
            let join = Join::find(oracle, self.track, self.edit);
            self.is_join_pending =
                join.is_some_and(|join| !join.try_complete(context, publication, frame_number));
        }
    }

    pub fn check_gap(
        &mut self,
        oracle: &Oracle,
        context: &mut Context,
        groups: RangeInclusive<u64>,
        reason: &str,
    ) {
        *context.report.gap_counts.entry(reason.into()).or_default() += 1;
        self.infer_publication(oracle, context);
        match &mut self.delivery {
            Delivery::Starting { next_group, .. } if groups.start() == next_group && !groups.is_empty() => {
                *next_group = groups.end().saturating_add(1);
            }
            _ => self.skip_groups(oracle, context, groups, reason),
        }
    }

    pub fn end_delivery(&mut self, oracle: &Oracle, context: &mut Context, reason: EndReason) {
        let path = oracle.catalog.get_path(self.track);
        if reason == EndReason::Uncovered
            && context.pending_edits.front().is_none_or(|edit| edit.ranges.contains(self.track))
        {
            context.record_violation(DiscontinuityAtEdit, format_args!("{path} ended, but stays covered"));
        }
        let Some(cursor) = self.close_delivery(oracle, context, Some(reason)) else { return };
        check_end_reason(oracle, context, cursor, reason, self.list_publications(oracle));
    }

    /// Checks what is missing at `until`, when an edit uncovers the track or the replay ends.
    pub fn finish(mut self, oracle: &Oracle, context: &mut Context, until: Micros, is_uncovered: bool) {
        self.close_delivery(oracle, context, None);
        // Nothing can be overdue sooner, and an edit storm uncovers thousands of tracks at a time.
        if until > self.edit.requested_at + DELIVERY_TIMEOUT {
            self.check_missing_frames(oracle, context, until);
        }
        if self.is_join_pending
            && let Some(join) = Join::find(oracle, self.track, self.edit)
        {
            join.record_incomplete(context, until.min(context.now), is_uncovered);
        }
    }

    fn check_missing_frames(&self, oracle: &Oracle, context: &mut Context, until: Micros) {
        for publication in self.list_publications(oracle) {
            let obligation = self.get_obligation(oracle, publication);
            let cursor = obligation.find_cursor();
            let (kind, next_frame) =
                cursor.map_or((MissingTrack, 0), |cursor| (MissingTail, cursor.next_frame));
            let is_silent = !self.is_interrupted
                && cursor.is_some_and(|cursor| matches!(cursor.end, None | Some((_, EndReason::Uncovered))));
            let (path, publisher) = (&publication.track, Some(publication.publisher));
            for (due, deadline) in obligation.list_required_frames(publication.frame_count) {
                let until = until.min(deadline);
                let silence = due.start.max(self.last_frame_at.unwrap_or(0))..until;
                let detail = format_args!(
                    "{path} lacks frames from number {next_frame}, due since {} ms",
                    to_milliseconds(due.start)
                );
                context.check_shortfall(kind, publisher, due.clone(), until, detail);
                if is_silent {
                    context.check_shortfall(SilentStall, publisher, silence, until, detail);
                }
            }
        }
    }

    fn close_delivery(
        &mut self,
        oracle: &Oracle,
        context: &mut Context,
        end_reason: Option<EndReason>,
    ) -> Option<Cursor> {
        self.infer_publication(oracle, context);
        let Delivery::Running(cursor) = std::mem::replace(&mut self.delivery, Delivery::Idle) else {
            return None;
        };
        self.ended_cursors.reserve_exact(1);
        self.ended_cursors.push(Cursor { end: end_reason.map(|reason| (context.now, reason)), ..cursor });
        Some(cursor)
    }

    /// Identifies the publication of a starting delivery without a payload, if only one fits.
    fn infer_publication(&mut self, oracle: &Oracle, context: &mut Context) {
        let Delivery::Starting { epoch, started_at, .. } = self.delivery else { return };
        let known_epoch = self.ended_cursors.iter().any(|cursor| cursor.epoch == epoch).then_some(epoch);
        let candidates: Vec<&Publication> = (self.list_publications(oracle))
            .filter(|publication| publication.start <= started_at + ORDER_TOLERANCE)
            .filter(|publication| {
                self.get_obligation(oracle, publication).find_cursor().map(|cursor| cursor.epoch)
                    == known_epoch
            })
            .take(2)
            .collect();
        if let [publication] = candidates[..] {
            self.identify_publication(oracle, context, publication);
        }
    }

    /// Checks the first group of a starting delivery, now that its publication is known.
    #[inline]
    fn identify_publication(&mut self, oracle: &Oracle, context: &mut Context, publication: &Publication) {
        let Delivery::Starting { epoch, started_at, start_group, next_group } = self.delivery else { return };
        let (path, next_frame) = (&publication.track, publication.get_first_frame(start_group));
        let obligation = self.get_obligation(oracle, publication);
        let previous = obligation.find_cursor();
        if previous.is_some_and(|cursor| cursor.epoch != epoch) {
            context.record_violation(WrongPayload, format_args!("{path} has one publication in two epochs"));
        }
        for (due, deadline) in obligation.list_required_frames(next_frame.min(publication.frame_count)) {
            let expected = publication.get_newest_group(due.start);
            let detail = format_args!("{path} started at group {start_group}, expected {expected}");
            context.check_shortfall(LateStart, Some(publication.publisher), due, deadline, detail);
        }
        self.ended_cursors.retain(|cursor| cursor.publication != publication.index);
        self.delivery = Delivery::Running(Cursor {
            publication: publication.index,
            epoch,
            next_frame,
            first_started_at: previous.map_or(started_at, |cursor| cursor.first_started_at),
            started_at,
            end: None,
        });
        if next_group > start_group {
            self.skip_groups(oracle, context, start_group..=next_group - 1, "at the start");
        }
    }

    fn skip_groups(
        &mut self,
        oracle: &Oracle,
        context: &mut Context,
        groups: RangeInclusive<u64>,
        reason: &str,
    ) {
        let detail =
            format_args!("{} lost groups {groups:?} ({reason})", oracle.catalog.get_path(self.track));
        let Delivery::Running(cursor) = &mut self.delivery else {
            return context.record_violation(InexactGap, detail);
        };
        let publication = &oracle.trace.publications[cursor.publication];
        let (first_group, last_group) = (*groups.start(), *groups.end());
        let expected_group = cursor.next_frame / publication.format.group_frames;
        let newest_group = publication.get_newest_group(context.now + ORDER_TOLERANCE);
        let is_join = publication.get_frame_time(cursor.next_frame) < cursor.started_at;
        cursor.next_frame = cursor.next_frame.max(publication.get_first_frame(last_group.saturating_add(1)));
        if first_group != expected_group || !(first_group..=newest_group).contains(&last_group) {
            let detail = format_args!(
                "{detail}, but the next group is {expected_group} and the newest is {newest_group}"
            );
            return self.record_discontinuity(context, InexactGap, detail);
        }
        let get_group_time = |group| publication.get_frame_time(publication.get_first_frame(group));
        // One lost frame loses its group: the last one of the first group, the first one of the last.
        let due = get_group_time(first_group + 1).min(context.now)..get_group_time(last_group);
        let group_bytes = count_bytes_due(publication, publication.get_first_frame(first_group), due.start);
        if is_join && first_group == last_group && group_bytes > MAX_GROUP_BYTES {
            return;
        }
        let publisher = Some(publication.publisher);
        let needless_part = self
            .get_obligation(oracle, publication)
            .list_required_parts(due)
            .find(|due| context.check_shortfall(NeedlessGap, publisher, due.clone(), Micros::MAX, detail));
        if let Some(due) = needless_part
            && self.edit_count < context.applied_edit_count
        {
            context.check_shortfall(DiscontinuityAtEdit, publisher, due, Micros::MAX, detail);
        }
    }

    /// Records `kind`, and also a violation of P2 if an edit was applied since the last frame.
    fn record_discontinuity(&self, context: &mut Context, kind: ViolationKind, detail: Arguments<'_>) {
        context.record_violation(kind, detail);
        if self.edit_count < context.applied_edit_count {
            context.record_violation(DiscontinuityAtEdit, detail);
        }
    }

    fn list_publications<'a>(&self, oracle: &'a Oracle) -> impl Iterator<Item = &'a Publication> + use<'a> {
        oracle
            .catalog
            .get_publications(self.track..self.track + 1)
            .iter()
            .map(|index| &oracle.trace.publications[*index])
    }

    fn get_obligation<'a>(&'a self, oracle: &'a Oracle, publication: &'a Publication) -> Obligation<'a> {
        Obligation { oracle, publication, edit: self.edit, cursors: &self.ended_cursors }
    }
}
