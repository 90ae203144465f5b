//! Checks the events of one track path during one unbroken span of coverage.

use std::cmp::Ordering;
use std::fmt::Arguments;
use std::ops::RangeInclusive;

use trackmesh_trace::{Micros, Publication, SECOND, to_milliseconds};

use super::completeness::{check_completeness, list_violations};
use super::context::Context;
use super::coverage::CoveringEdit;
use super::end::check_end_reason;
use super::failover::try_record_failover;
use super::gap::assess_gap;
use super::history::{Cursor, Entry, History, Start};
use super::interruption::{find_interruption_end, record_interruption};
use super::join::Join;
use super::missing::Obligation;
use crate::EndReason;
use crate::ViolationKind::{self, *};
use crate::checker::Oracle;
use crate::tolerance::{DELIVERY_TIMEOUT, NOTICE_TIMEOUT, ORDER_TOLERANCE};
use crate::violation::Shortfall;

#[derive(Clone, Copy)]
enum Delivery {
    Idle,
    Starting(Start),
    Running(Cursor),
}

pub(super) struct TrackState {
    history: History,
    delivery: Delivery,
    first_frame_at: Option<Micros>,
    pub last_frame_at: Option<Micros>,
    /// The time of the delivery's last event, or `Micros::MAX` from an interruption notice to the next frame.
    silent_since: Micros,
    /// The time of the last frame or start, from a notice of interruption or loss to the path's next frame.
    interrupted_since: Option<Micros>,
    /// The subscriber's number of applied edits at the last frame or start.
    edit_count: u64,
    is_join_pending: bool,
    /// Whether the delivery has had a frame, and whether it may still yield a sample of backup time.
    has_frame: bool,
    is_failover_pending: bool,
}

impl TrackState {
    pub fn new(track: usize, edit: CoveringEdit) -> Self {
        Self {
            history: History { track, edit, entries: Vec::new() },
            delivery: Delivery::Idle,
            first_frame_at: None,
            last_frame_at: None,
            silent_since: Micros::MAX,
            interrupted_since: None,
            edit_count: 0,
            is_join_pending: true,
            has_frame: false,
            is_failover_pending: false,
        }
    }

    /// Returns the epoch that is being delivered.
    pub fn get_epoch(&self) -> Option<u64> {
        match self.delivery {
            Delivery::Idle => None,
            Delivery::Starting(Start { epoch, .. }) | Delivery::Running(Cursor { epoch, .. }) => Some(epoch),
        }
    }

    /// Returns whether nothing would be missing at `until`.
    pub fn is_drained(&self, oracle: &Oracle, context: &Context, until: Micros) -> bool {
        self.get_epoch().is_none() && list_violations(oracle, context, &self.history, until).is_empty()
    }

    /// Returns whether the join that `edit` caused is recorded.
    pub fn has_joined(&self, edit: CoveringEdit) -> bool {
        self.history.edit == edit && !self.is_join_pending
    }

    pub fn is_interrupted(&self, oracle: &Oracle, context: &Context) -> bool {
        // The subscriber waits for the last frames beyond the end of the trace.
        let now = context.now.min(oracle.trace.end);
        self.interrupted_since.is_some() && find_interruption_end(oracle, context, &self.history, now) == now
    }

    pub fn start_delivery(
        &mut self,
        oracle: &Oracle,
        context: &mut Context,
        epoch: u64,
        group: u64,
        frame: u64,
    ) {
        let is_overlapping = self.get_epoch().is_some();
        self.close_delivery(oracle, context, None);
        self.history.remove_provisional_skip(epoch);
        let entry = self.history.find_entry(epoch);
        let is_final = matches!(
            entry,
            Some(
                Entry::Skipped { .. } | Entry::Delivered(Cursor { end: Some((_, EndReason::Finished)), .. })
            )
        );
        if is_overlapping || is_final {
            let detail = format_args!("{} started again at group {group}", self.get_path(oracle));
            self.record_discontinuity(context, EventOutOfOrder, detail);
        }
        let mut start = Start { epoch, started_at: context.now, group, frame, next_group: group };
        if let Some(Entry::Unidentified(previous)) = entry {
            self.history.entries.retain(|entry| entry.get_epoch() != epoch);
            if previous.next_group == group {
                start.group = previous.group;
            }
        }
        self.delivery = Delivery::Starting(start);
        (self.silent_since, self.edit_count) = (context.now, context.applied_edit_count);
        (self.has_frame, self.is_failover_pending) = (false, true);
    }

    pub fn skip_epoch(&mut self, oracle: &Oracle, context: &mut Context, epoch: u64, is_final: bool) {
        self.history.remove_provisional_skip(epoch);
        let history = &self.history;
        let is_undelivered = |publication: &&Publication| {
            publication.start <= context.now + ORDER_TOLERANCE && history.find_cursor(publication).is_none()
        };
        let named_count = history.entries.len() - history.list_cursors().count()
            + usize::from(self.get_epoch().is_some_and(|current| history.find_entry(current).is_none()));
        if self.get_epoch() == Some(epoch)
            || history.find_entry(epoch).is_some()
            || history.list_publications(oracle).filter(is_undelivered).count() <= named_count
        {
            let path = self.get_path(oracle);
            let detail =
                format_args!("{path} skipped epoch {epoch:016x}, which was already named or never published");
            return context.record_violation(EventOutOfOrder, detail);
        }
        self.history.add_entry(Entry::Skipped { epoch, is_final });
        self.edit_count = context.applied_edit_count;
    }

    pub fn interrupt_delivery(&mut self, oracle: &Oracle, context: &mut Context) {
        self.check_silence(oracle, context, context.now);
        self.silent_since = Micros::MAX;
        self.begin_interruption(oracle);
    }

    /// Checks the order of a frame of the current epoch, whose payload is already verified.
    pub fn check_frame(
        &mut self,
        oracle: &Oracle,
        context: &mut Context,
        publication: &Publication,
        frame_number: u64,
    ) {
        if !self.has_frame {
            self.check_first_frame(oracle, context, publication);
        }
        let (path, now) = (&publication.track, context.now);
        self.check_silence(oracle, context, now);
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
        (cursor.next_frame, cursor.advanced_at, self.silent_since) =
            (expected.max(frame_number + 1), now, now);
        let detail = format_args!("{path} has frame number {frame_number}, expected {expected}");
        match frame_number.cmp(&expected) {
            Ordering::Less => return self.record_discontinuity(context, DuplicateFrame, detail),
            Ordering::Greater => self.record_discontinuity(context, SkippedFrames, detail),
            Ordering::Equal => {}
        }
        (self.last_frame_at, self.edit_count) = (Some(now), context.applied_edit_count);
        self.end_interruption(oracle, context, now);
        let published_at = publication.get_frame_time(frame_number);
        if published_at >= started_at {
            context.deliveries.record_delivery(published_at, now);
        }
        if self.is_failover_pending {
            self.is_failover_pending =
                !try_record_failover(oracle, context, &self.history, publication, frame_number);
        }
        if self.is_join_pending && publication.is_group_start(frame_number) {
            let join = Join::find(oracle, self.history.track, self.history.edit);
            self.is_join_pending = join.is_some_and(|join| {
                !join.with_first_frame_time(self.first_frame_at).try_complete(
                    context,
                    publication,
                    frame_number,
                )
            });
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
        self.check_silence(oracle, context, context.now);
        self.silent_since = self.silent_since.max(context.now);
        match &mut self.delivery {
            Delivery::Starting(start) if *groups.start() == start.next_group && !groups.is_empty() => {
                start.next_group = groups.end().saturating_add(1);
            }
            _ => self.skip_groups(oracle, context, groups, reason),
        }
    }

    pub fn end_delivery(&mut self, oracle: &Oracle, context: &mut Context, reason: EndReason) {
        if reason == EndReason::Uncovered
            && context.pending_edits.front().is_none_or(|edit| edit.ranges.contains(self.history.track))
        {
            let detail = format_args!("{} ended, but stays covered", self.get_path(oracle));
            context.record_violation(DiscontinuityAtEdit, detail);
        }
        self.check_silence(oracle, context, context.now);
        if reason == EndReason::Lost {
            context.report.lost_track_count += 1;
            self.begin_interruption(oracle);
        } else if reason == EndReason::Finished {
            self.end_interruption(oracle, context, context.now);
        }
        let Some(cursor) = self.close_delivery(oracle, context, Some(reason)) else { return };
        let obligation = self.get_obligation(oracle, context, &oracle.trace.publications[cursor.publication]);
        check_end_reason(obligation, context, cursor.next_frame, reason);
    }

    /// Checks what is missing at `until`, when an edit uncovers the track or the replay ends.
    pub fn finish(mut self, oracle: &Oracle, context: &mut Context, until: Micros, is_uncovered: bool) {
        self.check_silence(oracle, context, until);
        self.close_delivery(oracle, context, None);
        self.end_interruption(oracle, context, until.min(context.now));
        let History { track, edit, .. } = self.history;
        // Nothing can be overdue sooner, and an edit storm uncovers thousands of tracks at a time.
        if until > edit.requested_at + DELIVERY_TIMEOUT {
            check_completeness(oracle, context, &self.history, until);
        }
        if self.is_join_pending
            && let Some(join) = Join::find(oracle, track, edit)
        {
            join.with_first_frame_time(self.first_frame_at).record_incomplete(
                context,
                until.min(context.now),
                is_uncovered,
            );
        }
    }

    /// A track with a frame every 25 s has not stalled for that long when the next arrives on time.
    fn begin_interruption(&mut self, oracle: &Oracle) {
        let since = match self.delivery {
            Delivery::Idle => return,
            Delivery::Starting(start) => start.started_at,
            Delivery::Running(cursor) => {
                let due = oracle.trace.publications[cursor.publication].get_scheduled_time(cursor.next_frame);
                cursor.advanced_at.max(due.saturating_sub(SECOND))
            }
        };
        self.interrupted_since.get_or_insert(since);
    }

    #[inline]
    fn end_interruption(&mut self, oracle: &Oracle, context: &mut Context, until: Micros) {
        if let Some(since) = self.interrupted_since.take() {
            record_interruption(oracle, context, &self.history, since, until);
        }
    }

    #[cold]
    fn check_first_frame(&mut self, oracle: &Oracle, context: &mut Context, publication: &Publication) {
        self.has_frame = true;
        self.first_frame_at.get_or_insert(context.now);
        self.identify_publication(oracle, context, publication);
        let is_later = |other: &Publication| {
            other.index > publication.index
                && other.start >= publication.end
                && (other.publisher == publication.publisher
                    || other.start >= publication.start + ORDER_TOLERANCE)
        };
        if self.history.list_cursors().any(|cursor| is_later(&oracle.trace.publications[cursor.publication]))
        {
            let detail = format_args!("{} has an ended epoch after a later one", publication.track);
            context.record_violation(EventOutOfOrder, detail);
        }
    }

    /// Checks that no frame was overdue at `until` without a notice (P4).
    #[inline]
    fn check_silence(&mut self, oracle: &Oracle, context: &mut Context, until: Micros) {
        if until.saturating_sub(self.silent_since) > NOTICE_TIMEOUT {
            self.check_long_silence(oracle, context, until);
        }
    }

    #[cold]
    fn check_long_silence(&mut self, oracle: &Oracle, context: &mut Context, until: Micros) {
        self.infer_publication(oracle, context);
        let Delivery::Running(cursor) = self.delivery else { return };
        let publication = &oracle.trace.publications[cursor.publication];
        // After the last frame the end is due, but the replayer ends the last tracks at a time of its own.
        let due = publication.get_frame_time(cursor.next_frame).min(publication.end);
        if due < oracle.trace.end {
            let since = due.saturating_sub(ORDER_TOLERANCE).max(self.silent_since);
            let detail = format_args!(
                "{} had no frame and no notice since {} ms",
                publication.track,
                to_milliseconds(since)
            );
            let shortfall =
                self.get_obligation(oracle, context, publication).create_shortfall(SilentStall, since..due);
            context.check_shortfall(shortfall.end_at(until), detail);
        }
    }

    fn close_delivery(
        &mut self,
        oracle: &Oracle,
        context: &mut Context,
        end_reason: Option<EndReason>,
    ) -> Option<Cursor> {
        self.infer_publication(oracle, context);
        match std::mem::replace(&mut self.delivery, Delivery::Idle) {
            Delivery::Idle => {}
            Delivery::Starting(start) => self.history.add_entry(Entry::Unidentified(start)),
            Delivery::Running(cursor) => {
                let end = end_reason.map(|reason| (context.now, reason));
                self.history.add_entry(Entry::Delivered(Cursor { end, ..cursor }));
                return Some(cursor);
            }
        }
        None
    }

    /// Identifies the publication of a starting delivery without a payload, if only one fits.
    fn infer_publication(&mut self, oracle: &Oracle, context: &mut Context) {
        let Delivery::Starting(Start { epoch, started_at, .. }) = self.delivery else { return };
        let known_epoch = self.history.list_cursors().any(|cursor| cursor.epoch == epoch).then_some(epoch);
        let candidates: Vec<&Publication> = (self.history.list_publications(oracle))
            .filter(|publication| publication.start <= started_at + ORDER_TOLERANCE)
            .filter(|publication| {
                self.history.find_cursor(publication).map(|cursor| cursor.epoch) == known_epoch
            })
            .take(2)
            .collect();
        if let [publication] = candidates[..] {
            self.identify_publication(oracle, context, publication);
        }
    }

    /// Checks the position at which a delivery started, now that its publication is known.
    fn identify_publication(&mut self, oracle: &Oracle, context: &mut Context, publication: &Publication) {
        let Delivery::Starting(Start { epoch, started_at, group, frame, next_group }) = self.delivery else {
            return;
        };
        let (path, start_frame) =
            (&publication.track, publication.get_first_frame(group).saturating_add(frame));
        let previous = self.history.find_cursor(publication);
        if previous.is_some_and(|cursor| cursor.epoch != epoch) {
            context.record_violation(WrongPayload, format_args!("{path} has one publication in two epochs"));
        }
        let previous_frame = previous.map_or(0, |cursor| cursor.next_frame);
        if frame > 0 && start_frame > previous_frame {
            let detail =
                format_args!("{path} started at frame {frame} of group {group}, without its earlier frames");
            context.record_violation(SkippedFrames, detail);
        }
        let obligation = self.get_obligation(oracle, context, publication);
        for shortfall in obligation.list_postponed_frames(start_frame, started_at) {
            let since = to_milliseconds(shortfall.first_due);
            context.check_shortfall(shortfall, format_args!("{path} had a lower source since {since} ms"));
        }
        for shortfall in obligation.list_omitted_frames(start_frame) {
            let expected = publication.get_newest_group(shortfall.first_due);
            context.check_shortfall(
                shortfall,
                format_args!("{path} started at group {group}, expected {expected}"),
            );
        }
        self.delivery = Delivery::Running(Cursor {
            publication: publication.index,
            epoch,
            first_frame: start_frame,
            next_frame: start_frame.max(previous_frame),
            started_at,
            advanced_at: started_at,
            end: None,
        });
        if next_group > group {
            self.skip_groups(oracle, context, group..=next_group - 1, "at the start");
        }
    }

    fn skip_groups(
        &mut self,
        oracle: &Oracle,
        context: &mut Context,
        groups: RangeInclusive<u64>,
        reason: &str,
    ) {
        let detail = format_args!("{} lost groups {groups:?} ({reason})", self.get_path(oracle));
        let Delivery::Running(cursor) = &mut self.delivery else {
            return context.record_violation(InexactGap, detail);
        };
        let publication = &oracle.trace.publications[cursor.publication];
        let previous = *cursor;
        cursor.next_frame =
            cursor.next_frame.max(publication.get_first_frame(groups.end().saturating_add(1)));
        let obligation = self.get_obligation(oracle, context, publication);
        let lost_groups = match assess_gap(obligation, previous, groups.clone(), context.now) {
            Ok(lost_groups) => lost_groups,
            Err(cause) => {
                return self.record_discontinuity(context, InexactGap, format_args!("{detail}, but {cause}"));
            }
        };
        if let Some(shortfall) =
            lost_groups.into_iter().find(|shortfall| context.check_shortfall(*shortfall, detail))
            && self.edit_count < context.applied_edit_count
        {
            context.check_shortfall(Shortfall { kind: DiscontinuityAtEdit, ..shortfall }, detail);
        }
    }

    /// Records `kind`, and also a violation of P2 if an edit was applied since the last frame.
    fn record_discontinuity(&self, context: &mut Context, kind: ViolationKind, detail: Arguments<'_>) {
        context.record_violation(kind, detail);
        if self.edit_count < context.applied_edit_count {
            context.record_violation(DiscontinuityAtEdit, detail);
        }
    }

    fn get_path<'a>(&self, oracle: &'a Oracle) -> &'a str {
        oracle.catalog.get_path(self.history.track)
    }

    fn get_obligation<'a>(
        &'a self,
        oracle: &'a Oracle,
        context: &Context,
        publication: &'a Publication,
    ) -> Obligation<'a> {
        Obligation::new(oracle, context.subscriber, &self.history, publication)
    }
}
