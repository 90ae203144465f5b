//! What a subscriber must have received on a stable mesh (P1, E2, E5, D6, D8).

use trackmesh_proto::{EndReason, Timestamp};

use super::{CheckResult, Context, Publication, SubscriberModel};
use crate::{millis, seconds};

impl SubscriberModel {
    /// Checks that every edit and every record from before `horizon` has taken effect.
    pub fn check_progress(&self, context: &Context, horizon: Timestamp) -> CheckResult {
        self.check_uncovered_tracks_ended()?;
        let edit = self.pending_edits.front().filter(|(requested_at, _)| *requested_at <= horizon);
        ensure!(edit.is_none(), "edit is not applied", "{edit:?}");
        for (prefix, added_at) in &self.prefixes {
            ensure!(added_at.is_none_or(|time| time > horizon), "prefix is not synced", "{prefix}");
        }
        for path in context.history.iter_paths() {
            let Some(covered_since) = self.coverage.get_start(path).filter(|time| *time <= horizon) else {
                continue;
            };
            let mut epochs = context.history.iter_epochs(path);
            for epoch in epochs.clone().filter(|epoch| is_required(context, covered_since, epoch)) {
                self.check_epoch_is_reported(context, horizon, epoch)?;
            }
            if epochs.clone().any(|epoch| epoch.stopped_at.unwrap_or(epoch.created_at) > horizon) {
                continue;
            }
            let active = epochs.clone().find(|epoch| self.active_epochs.get(path) == Some(&epoch.epoch));
            let mut live_epochs = epochs.clone().filter(|epoch| epoch.is_live()).peekable();
            if live_epochs.peek().is_none() {
                let newest = epochs.next_back().expect("a path has a publication");
                self.check_stopped_path(context, horizon, active)?;
                self.check_owed_track(context, covered_since, newest)?;
            } else if live_epochs.all(|epoch| epoch.find_head(horizon).is_some()) {
                self.check_live_path(horizon, path, active)?;
                self.check_epoch_choice(context, horizon, path)?;
            }
        }
        Ok(())
    }

    fn check_live_path(&self, horizon: Timestamp, path: &str, active: Option<&Publication>) -> CheckResult {
        let active = active.filter(|publication| publication.is_live());
        ensure!(active.is_some(), "live track is not started", "{path}");
        let active = active.expect("checked above");
        let delivery = &self.deliveries[&active.epoch];
        // A change of epoch can happen at any time, and the new one then needs time to catch up.
        let is_catching_up = active.is_overlapped && delivery.started_at > horizon;
        let is_current = active.find_frame(delivery.cursor).is_none_or(|frame| frame.written_at > horizon);
        ensure!(is_current || is_catching_up, "track is stalled", "{path} {:?} {delivery:?}", active.epoch);
        Ok(())
    }

    /// The youngest epoch is delivered unless it falls silent (D10). A fault that delays an
    /// announcement distorts the age in it, so this holds only on a mesh that has had none.
    fn check_epoch_choice(&self, context: &Context, horizon: Timestamp, path: &str) -> CheckResult {
        let mut epochs = context.history.iter_epochs(path).rev();
        let (Some(youngest), Some(previous)) = (epochs.next(), epochs.next()) else { return Ok(()) };
        let times = youngest.frames.iter().map(|frame| frame.written_at).chain([context.now]);
        let is_due = context.conditions.stable_since == Some(Timestamp::ZERO)
            && youngest.is_live()
            && previous.created_at + seconds(1) < youngest.created_at
            && youngest.created_at + seconds(1) < horizon
            && times.clone().zip(times.skip(1)).all(|(earlier, later)| later < earlier + millis(500));
        ensure!(!is_due || self.active_epochs[path] == youngest.epoch, "older epoch is delivered", "{path}");
        Ok(())
    }

    /// A track without a publisher has ended, or was interrupted less than one retention ago.
    fn check_stopped_path(
        &self,
        context: &Context,
        horizon: Timestamp,
        active: Option<&Publication>,
    ) -> CheckResult {
        let Some(Publication { path, epoch, .. }) = active else { return Ok(()) };
        let delivery = &self.deliveries[epoch];
        let is_waiting =
            delivery.interrupted_at.is_some_and(|time| time + context.conditions.retention > horizon);
        ensure!(is_waiting, "stopped track does not end", "{path} {epoch:?} {delivery:?}");
        Ok(())
    }

    /// A required epoch has an event by the time that it expires, even if another preempts it (P4).
    fn check_epoch_is_reported(
        &self,
        context: &Context,
        horizon: Timestamp,
        track: &Publication,
    ) -> CheckResult {
        let Publication { path, epoch, stopped_at, .. } = track;
        let is_expired = stopped_at.is_some_and(|time| time + context.conditions.retention < horizon);
        let is_reported = self.deliveries.contains_key(epoch) || self.skipped_epochs.contains(epoch);
        ensure!(!is_expired || is_reported, "epoch lost silently", "{path} {epoch:?}");
        Ok(())
    }

    /// A track that was covered for its whole life arrives, however short it was (D6, D7).
    fn check_owed_track(
        &self,
        context: &Context,
        covered_since: Timestamp,
        track: &Publication,
    ) -> CheckResult {
        let is_required = is_required(context, covered_since, track) && !track.is_overlapped;
        let delivery = self.deliveries.get(&track.epoch);
        let is_delivered = delivery.is_some_and(|delivery| {
            if track.is_finished {
                delivery.end_reason == Some(EndReason::Finished)
            } else {
                track.find_frame(delivery.cursor).is_none()
            }
        });
        ensure!(
            !is_required || is_delivered,
            "required track is missed",
            "{} {:?} {delivery:?}",
            track.path,
            track.epoch
        );
        Ok(())
    }
}

/// Returns whether `track` was covered from its start, and the mesh must have been able to supply it.
fn is_required(context: &Context, covered_since: Timestamp, track: &Publication) -> bool {
    covered_since < track.created_at
        && !(track.is_retained || track.frames.is_empty() || context.conditions.allows_loss)
}
