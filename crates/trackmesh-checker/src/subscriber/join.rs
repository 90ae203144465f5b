//! Black-screen time: from an edit to the first useful frame of each newly covered live track.

use trackmesh_trace::{Micros, Publication};

use super::context::Context;
use super::coverage::CoveringEdit;
use crate::checker::Oracle;
use crate::report::{JoinSample, JoinStages};

/// Slower tracks are not video, and have no black-screen time.
const MIN_VIDEO_FPS: f64 = 25.0;

/// One sample of black-screen time that is not yet recorded.
pub(super) struct Join<'a> {
    oracle: &'a Oracle,
    track: usize,
    /// The epoch of the highest source that was live at the edit.
    publication: &'a Publication,
    requested_at: Micros,
    applied_at: Micros,
    /// When the track's first frame arrived, if one has.
    first_frame_at: Option<Micros>,
}

impl<'a> Join<'a> {
    /// Returns the join that `edit` caused by newly covering `track`, if it was live video.
    pub fn find(oracle: &'a Oracle, track: usize, edit: CoveringEdit) -> Option<Self> {
        let is_live = |index: &&usize| {
            oracle.catalog.facts[**index].live_events.contains(&edit.event_index)
                && edit.requested_at <= oracle.trace.publications[**index].end
        };
        let publication = (oracle.catalog.get_publications(track..track + 1).iter().filter(is_live))
            .map(|index| &oracle.trace.publications[*index])
            .max_by_key(|publication| {
                (publication.source_priority, oracle.sources.get_source(publication))
            })?;
        (publication.format.fps >= MIN_VIDEO_FPS).then_some(Self {
            oracle,
            track,
            publication,
            requested_at: edit.requested_at,
            applied_at: edit.applied_at,
            first_frame_at: None,
        })
    }

    pub fn with_first_frame_time(self, first_frame_at: Option<Micros>) -> Self {
        Self { first_frame_at, ..self }
    }

    /// Records the sample, and returns true, if `frame_number` of `publication` starts the newest
    /// group that could have reached the subscriber by the edit, or a later one.
    pub fn try_complete(&self, context: &mut Context, publication: &Publication, frame_number: u64) -> bool {
        let latest_publish_time =
            self.requested_at.saturating_sub(self.get_round_trip(context, publication) / 2);
        let is_current = (publication.index == self.publication.index || publication.end > self.requested_at)
            && frame_number >= publication.get_first_frame(publication.get_newest_group(latest_publish_time));
        if is_current {
            let uncovered_at = context.find_uncovering_time(self.track);
            context.report.censored_join_count += u64::from(uncovered_at.is_some());
            self.record_sample(context, uncovered_at.unwrap_or(context.now));
        }
        is_current
    }

    /// Records a join that had no frame by `until`, when it was uncovered or the replay ended.
    /// If the track ended first, so did the wait.
    pub fn record_incomplete(&self, context: &mut Context, until: Micros, is_uncovered: bool) {
        let power_loss_time =
            self.oracle.read_outages().final_state.power_loss_times[self.get_origin(self.publication)];
        if power_loss_time.is_some_and(|at| at <= self.requested_at) {
            // The publisher had gone with its host, so the track was not live.
            return;
        }
        let track_end = self.publication.end.min(power_loss_time.unwrap_or(Micros::MAX));
        if is_uncovered && until <= track_end {
            context.report.censored_join_count += 1;
        } else {
            context.report.incomplete_join_count += 1;
        }
        let has_ended_early = track_end < self.oracle.trace.end;
        let is_waiting = !is_uncovered && (!has_ended_early || until < track_end);
        context.report.waiting_join_count += u64::from(is_waiting);
        self.record_sample(context, if has_ended_early { until.min(track_end) } else { until });
    }

    fn record_sample(&self, context: &mut Context, until: Micros) {
        let (relay, requested_at) = (context.get_relay(), self.requested_at);
        let round_trip = self.get_round_trip(context, self.publication);
        let is_cached = relay == self.get_origin(self.publication)
            || self.oracle.edits.is_covered_at_relay(
                relay,
                &self.publication.track,
                requested_at.saturating_sub(round_trip),
                requested_at,
            );
        let (report, wait) = (&mut context.report, until.saturating_sub(requested_at));
        report.get_second(requested_at).join_times.record(wait);
        let [marker_wait, frame_wait] =
            [self.applied_at, self.first_frame_at.unwrap_or(until).max(self.applied_at)]
                .map(|at| at.saturating_sub(requested_at).min(wait));
        let stages = JoinStages {
            marker: marker_wait,
            first_frame: frame_wait - marker_wait,
            newest_group: wait - frame_wait,
            round_trip: if is_cached { 0 } else { round_trip },
        };
        let (subscriber, publication) = (context.subscriber, self.publication.index);
        report.join_breakdown.record_join(JoinSample {
            requested_at,
            subscriber,
            publication,
            is_cached,
            stages,
        });
        report.join_limit_times.record(stages.round_trip);
        if is_cached {
            report.cached_join_times.record(wait);
        } else {
            report.cold_join_times.record(wait);
            report.cold_excess_times.record(wait.saturating_sub(round_trip));
        }
    }

    fn get_origin(&self, publication: &Publication) -> usize {
        self.oracle.trace.publishers[publication.publisher].relays[0]
    }

    fn get_round_trip(&self, context: &Context, publication: &Publication) -> Micros {
        self.oracle.get_round_trip(context.get_relay(), self.get_origin(publication))
    }
}
