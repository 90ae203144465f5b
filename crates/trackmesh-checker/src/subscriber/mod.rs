//! Checks one subscriber's events as they arrive.

mod completeness;
mod context;
mod coverage;
mod deliveries;
mod end;
mod failover;
mod gap;
mod history;
mod interruption;
mod join;
mod missing;
mod selection;
mod switches;
mod track;
mod waits;

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_trace::path::compare_paths;
use trackmesh_trace::{Micros, Prefixes, identify_payload, to_milliseconds};

use self::context::{Context, PendingEdit};
use self::coverage::Coverage;
pub use self::deliveries::DeliveryRecorder;
use self::track::TrackState;
pub use self::waits::OpenWaits;
use crate::ViolationKind::*;
use crate::checker::Oracle;
use crate::{Checker, EndReason, Event, PartialReport};

/// Checks one subscriber. Its memory follows the covered tracks, and valid frames take only the lock of its [`DeliveryRecorder`].
pub struct SubscriberChecker {
    oracle: Arc<Oracle>,
    context: Context,
    coverage: Coverage,
    /// The covered tracks that have started.
    tracks: FxHashMap<usize, TrackState>,
    /// Tracks that an edit uncovered during delivery, and whose `TrackEnded` has not yet followed.
    unended_tracks: FxHashSet<usize>,
}

impl SubscriberChecker {
    pub fn new(checker: &Checker, subscriber: usize) -> Self {
        let oracle = checker.0.clone();
        let context = Context {
            oracle: oracle.clone(),
            subscriber,
            now: 0,
            pending_edits: VecDeque::new(),
            applied_edit_count: 0,
            prefix_gaps: Vec::new(),
            frame_count: 0,
            deliveries: Default::default(),
            report: Box::default(),
        };
        // Fills the lazy tables now, so that building them is not measured as black-screen time.
        let relay = context.get_relay();
        oracle.edits.get_relay_demand(relay);
        oracle.get_round_trip(relay, relay);
        let (coverage, tracks, unended_tracks) = Default::default();
        Self { oracle, context, coverage, tracks, unended_tracks }
    }

    pub fn with_delivery_recorder(mut self, deliveries: DeliveryRecorder) -> Self {
        self.context.deliveries.recorder = deliveries;
        self
    }

    /// Records that the interest set was replaced by `prefixes`. `at` is the scheduled time.
    pub fn record_edit(&mut self, at: Micros, prefixes: &Prefixes) {
        let ranges = self.oracle.catalog.find_covered_ranges(prefixes);
        self.context.pending_edits.push_back(PendingEdit {
            requested_at: at,
            prefixes: prefixes.clone(),
            ranges,
        });
        let mut last_edit = self.oracle.lock_last_edit(self.context.subscriber);
        if at >= last_edit.0 {
            *last_edit = (at, prefixes.clone());
        }
    }

    pub fn record_event(&mut self, now: Micros, event: Event<'_>) {
        self.context.now = now;
        match event {
            Event::EditApplied { prefixes } => self.check_applied_edit(prefixes),
            Event::Frame { track, epoch, group, index, payload } => {
                self.check_frame(track, epoch, group, index, payload)
            }
            Event::TrackStarted { track, epoch, .. }
            | Event::Gap { track, epoch, .. }
            | Event::TrackInterrupted { track, epoch }
            | Event::TrackSkipped { track, epoch, .. }
            | Event::TrackEnded { track, epoch, .. } => self.check_track_event(track, epoch, event),
            Event::PrefixGap { prefix } => {
                self.context.report.prefix_gap_count += 1;
                self.context.prefix_gaps.push((now, self.oracle.catalog.find_covered_tracks(prefix)));
                self.context.check_wait(
                    NeedlessPrefixGap,
                    now..Micros::MAX,
                    format_args!("{prefix} has a gap"),
                );
            }
            Event::Refused { reason } => {
                self.context.record_violation(SubscriberRefused, format_args!("{reason}"))
            }
        }
    }

    /// Iterates over the state that the frames of a viewer's few tracks change, for a caller that prefetches it.
    pub fn iter_track_states(&self) -> impl Iterator<Item = &impl Sized> {
        self.tracks.values().take(4)
    }

    /// Returns whether every edit is applied and every required track has been delivered to its end.
    pub fn is_drained(&self) -> bool {
        let until = self.oracle.trace.end + self.oracle.get_drain_timeout();
        self.context.pending_edits.is_empty()
            && self.coverage.list_tracks().all(|(track, edit)| {
                self.tracks.get(&track).unwrap_or(&TrackState::new(track, edit)).is_drained(
                    &self.oracle,
                    &self.context,
                    until,
                )
            })
    }

    /// Returns the results since the previous call. They merge with those of [`Self::finish`].
    pub fn take_report(&mut self) -> PartialReport {
        self.context.take_report()
    }

    /// Checks what is still missing. After the end of the trace, nothing counts as in flight.
    pub fn finish(mut self, now: Micros) -> PartialReport {
        let end = self.oracle.trace.end;
        let until = if now < end { now } else { now.max(end + self.oracle.get_drain_timeout()) };
        self.context.now = now;
        self.check_unended_tracks();
        while let Some(edit) = self.context.pending_edits.pop_front() {
            self.apply_edit(edit, until);
        }
        for (track, edit) in self.coverage.list_tracks() {
            let state = self.tracks.remove(&track).unwrap_or_else(|| TrackState::new(track, edit));
            state.finish(&self.oracle, &mut self.context, until, false);
        }
        self.context.report.checked_subscribers.push(self.context.subscriber);
        self.context.take_report()
    }

    fn check_applied_edit(&mut self, prefixes: &[&str]) {
        self.check_unended_tracks();
        let Some(edit) = self.context.pending_edits.pop_front() else {
            return self
                .context
                .record_violation(WrongInterest, format_args!("{prefixes:?} was not requested"));
        };
        let mut prefixes = prefixes.to_vec();
        prefixes.sort_by(|left, right| compare_paths(left, right));
        if !prefixes.iter().copied().eq(edit.prefixes.iter().map(|prefix| &**prefix)) {
            let detail = format_args!("the set in force is {prefixes:?}, expected {:?}", edit.prefixes);
            self.context.record_violation(WrongInterest, detail);
        }
        self.apply_edit(edit, self.context.now);
    }

    /// Applies `edit`, whose marker was outstanding until `applied_at`.
    fn apply_edit(&mut self, edit: PendingEdit, applied_at: Micros) {
        let (oracle, context) = (&*self.oracle, &mut self.context);
        let requested_at = edit.requested_at;
        context.applied_edit_count += 1;
        context.report.marker_times.record(context.now.saturating_sub(requested_at));
        let edit_name = format_args!("the edit at {} ms", to_milliseconds(requested_at));
        let detail = format_args!("{edit_name} had no marker until now");
        context.check_wait(EditNotApplied, requested_at..applied_at, detail);

        let removed = self.coverage.apply_edit(&edit.ranges, context.locate_edit(&edit, applied_at));
        let mut last_frame_at = None;
        for (track, covering_edit) in removed.list_tracks() {
            let state = self.tracks.remove(&track).unwrap_or_else(|| TrackState::new(track, covering_edit));
            last_frame_at = last_frame_at.max(state.last_frame_at);
            self.unended_tracks.extend(state.get_epoch().map(|_| track));
            state.finish(oracle, context, requested_at, true);
        }
        if let Some(last_frame_at) = last_frame_at {
            context.report.stop_times.record(last_frame_at.saturating_sub(requested_at));
            let detail = format_args!(
                "frames removed by {edit_name} arrived until {} ms",
                to_milliseconds(last_frame_at)
            );
            context.check_wait(LateStop, requested_at..last_frame_at, detail);
        }
    }

    fn check_unended_tracks(&mut self) {
        for track in self.unended_tracks.drain() {
            let detail =
                format_args!("{} was uncovered and did not end", self.oracle.catalog.get_path(track));
            self.context.record_violation(EventOutOfOrder, detail);
        }
    }

    fn check_frame(&mut self, path: &str, epoch: u64, group: u64, index: u64, payload: &[u8]) {
        let (oracle, context) = (&*self.oracle, &mut self.context);
        context.frame_count += 1;
        let frame = identify_payload(payload).and_then(|(publication, frame_number)| {
            let publication = oracle.trace.publications.get(publication)?;
            let is_valid = *publication.track == *path
                && index < publication.format.group_frames
                && frame_number == publication.get_first_frame(group).saturating_add(index)
                && frame_number < publication.frame_count
                && publication.verify_payload(frame_number, payload);
            is_valid.then_some((publication, frame_number))
        });
        let detail = format_args!("{path} epoch {epoch:016x} group {group} frame {index}");
        let Some((publication, frame_number)) = frame else {
            return context.record_violation(WrongPayload, detail);
        };
        let track = oracle.catalog.facts[publication.index].track;
        match self.tracks.get_mut(&track).filter(|state| state.get_epoch() == Some(epoch)) {
            Some(state) => state.check_frame(oracle, context, publication, frame_number),
            None if self.coverage.find_covering_edit(track).is_some() => {
                context.record_violation(EventOutOfOrder, detail)
            }
            None => context.record_violation(OutsideInterest, detail),
        }
    }

    fn check_track_event(&mut self, path: &str, epoch: u64, event: Event<'_>) {
        let (oracle, context) = (&*self.oracle, &mut self.context);
        let track = oracle.catalog.find_track(path);
        let is_uncovered_end = matches!(event, Event::TrackEnded { reason: EndReason::Uncovered, .. });
        if is_uncovered_end && track.is_some_and(|track| self.unended_tracks.remove(&track)) {
            return;
        }
        let Some((track, edit)) =
            track.and_then(|track| Some((track, self.coverage.find_covering_edit(track)?)))
        else {
            return context.record_violation(OutsideInterest, format_args!("{event:?}"));
        };
        let state = self.tracks.entry(track).or_insert_with(|| TrackState::new(track, edit));
        match event {
            Event::TrackStarted { group, frame, .. } => {
                state.start_delivery(oracle, context, epoch, group, frame)
            }
            Event::TrackSkipped { is_final, .. } => state.skip_epoch(oracle, context, epoch, is_final),
            _ if state.get_epoch() != Some(epoch) => {
                context.record_violation(EventOutOfOrder, format_args!("{event:?} has no `TrackStarted`"));
            }
            Event::Gap { first_group, last_group, reason, .. } => {
                state.check_gap(oracle, context, first_group..=last_group, reason)
            }
            Event::TrackEnded { reason, .. } => state.end_delivery(oracle, context, reason),
            _ => state.interrupt_delivery(oracle, context),
        }
    }
}
