//! What a subscriber must have received on a stable mesh (P1, E2, E5, D6, D8).

use trackmesh_proto::{EndReason, Timestamp};

use super::delivery::Track;
use super::network::FAILOVER_TIME;
use super::prefix_gap::LOST_ORIGIN_TIMEOUT;
use super::{CheckResult, Context, Publication, SubscriberModel, is_within};

impl SubscriberModel {
    /// Checks that every edit and every record from before `horizon` has taken effect.
    pub fn check_progress(&self, context: &Context, horizon: Timestamp) -> CheckResult {
        self.check_uncovered_tracks_ended()?;
        self.check_switches_end(horizon)?;
        let edit = self.pending_edits.front().filter(|(requested_at, _)| *requested_at <= horizon);
        ensure!(edit.is_none(), "edit is not applied", "{edit:?}");
        for (prefix, added_at) in &self.prefixes {
            ensure!(added_at.is_none_or(|time| time > horizon), "prefix is not synced", "{prefix}");
        }
        for track in self.iter_unreported_tracks(context) {
            ensure!(get_report_deadline(&track) >= horizon, "epoch lost silently", "{track}");
        }
        for path in context.history.iter_paths() {
            let Some(covered_since) = self.coverage.get_start(path).filter(|time| *time <= horizon) else {
                continue;
            };
            let epochs = context.history.iter_epochs(path);
            if epochs.clone().any(|epoch| epoch.stopped_at.unwrap_or(epoch.created_at) > horizon) {
                continue;
            }
            let active = epochs.clone().find(|epoch| self.active_epochs.get(path) == Some(&epoch.epoch));
            let mut live_epochs = epochs.clone().filter(|epoch| epoch.is_live()).peekable();
            if live_epochs.peek().is_none() {
                self.check_stopped_path(context, horizon, active)?;
            } else if live_epochs.all(|epoch| epoch.find_head(horizon).is_some()) {
                self.check_live_path(context, horizon, path, active)?;
            }
            for publication in epochs.filter(|epoch| !epoch.is_live()) {
                let track = Track { context, publication, subscriber: self.node, covered_since };
                self.check_stopped_epoch(&track)?;
                if let Some(delivery) = self.deliveries.get(&publication.epoch) {
                    let prefix_gaps = self.prefix_gaps.iter().filter(|(prefix, _)| is_within(path, prefix));
                    let prefix_gap_at = prefix_gaps.map(|(_, time)| *time).max();
                    track.check_replacements(delivery, &self.list_started_epochs(&track), prefix_gap_at)?;
                }
            }
        }
        Ok(())
    }

    /// Checks that no started track has stalled without a notice. This holds during faults too.
    pub fn check_stalls(&self, context: &Context) -> CheckResult {
        self.active_epochs.iter().try_for_each(|(path, epoch)| {
            let publication = context.history.find_publication(path, *epoch).expect("an active epoch exists");
            self.get_track(context, publication).check_stall_is_reported(&self.deliveries[epoch])
        })
    }

    /// Iterates over the stopped epochs that began while covered, and that an event has yet to name (P4).
    pub fn iter_unreported_tracks<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = Track<'a>> {
        let is_named = |epoch| {
            self.deliveries.contains_key(epoch)
                || self.finished_epochs.contains(epoch)
                || self.skipped_epochs.contains_key(epoch)
        };
        let publications = context.history.iter_publications();
        let unreported = publications.filter(move |epoch| !epoch.is_live() && !is_named(&epoch.epoch));
        unreported.map(|publication| self.get_track(context, publication)).filter(|track| {
            let Publication { path, created_at, .. } = track.publication;
            let has_prefix_gap =
                self.prefix_gaps.iter().any(|(prefix, time)| is_within(path, prefix) && time >= created_at);
            track.is_covered_from_start()
                && track.publication.frames.first().is_some_and(|frame| {
                    !has_prefix_gap && track.has_surviving_witness(frame)
                        || track.was_deliverable(frame, track.covered_since)
                })
        })
    }

    fn check_live_path(
        &self,
        context: &Context,
        horizon: Timestamp,
        path: &str,
        active: Option<&Publication>,
    ) -> CheckResult {
        let mut deliveries =
            context.history.iter_epochs(path).filter_map(|epoch| self.deliveries.get(&epoch.epoch));
        if active.is_none()
            && deliveries.any(|delivery| {
                delivery.end_reason == Some(EndReason::Superseded) && delivery.ended_at > Some(horizon)
            })
        {
            return Ok(());
        }
        let active = active.filter(|publication| publication.is_live());
        ensure!(active.is_some(), "live track is not started", "{path}");
        let active = active.expect("checked above");
        let delivery = &self.deliveries[&active.epoch];
        // A change of epoch can happen at any time, and the new one then needs time to catch up.
        let is_catching_up = context.history.iter_epochs(path).count() > 1 && delivery.started_at > horizon;
        let is_current = active.find_frame(delivery.cursor).is_none_or(|frame| frame.written_at > horizon);
        ensure!(is_current || is_catching_up, "track is stalled", "{path} {:?} {delivery:?}", active.epoch);
        self.get_track(context, active).check_selection(horizon)
    }

    /// A track without a publisher has ended, or is interrupted and has had no route for less than one retention.
    fn check_stopped_path(
        &self,
        context: &Context,
        horizon: Timestamp,
        active: Option<&Publication>,
    ) -> CheckResult {
        let Some(Publication { path, epoch, stopped_at, .. }) = active else { return Ok(()) };
        let delivery = &self.deliveries[epoch];
        // An idle track may have had a route again after its interruption.
        let route_lost_at = delivery
            .interrupted_at
            .max(stopped_at.map(|time| time + FAILOVER_TIME))
            .max(context.conditions.stable_since);
        let is_waiting = delivery
            .interrupted_at
            .and(route_lost_at)
            .is_some_and(|time| time + context.conditions.retention > horizon);
        ensure!(is_waiting, "stopped track does not end", "{path} {epoch:?} {delivery:?}");
        Ok(())
    }

    /// Every group that a live path could carry has arrived, however short the epoch was, and also after `lost`.
    fn check_stopped_epoch(&self, track: &Track) -> CheckResult {
        let epoch = &track.publication.epoch;
        let (cursor, required_since) = match self.deliveries.get(epoch) {
            Some(delivery) if delivery.end_reason.is_none_or(|reason| reason == EndReason::Lost) => {
                (delivery.cursor, delivery.required_since)
            }
            None if self.finished_epochs.contains(epoch) || track.may_await_insertion() => return Ok(()),
            None if !self.skipped_epochs.get(epoch).is_some_and(|skip| skip.is_final) => {
                (track.find_required_start(), track.covered_since)
            }
            // The event that ended or skipped the epoch has been checked.
            _ => return Ok(()),
        };
        let Some(cursor) = track.find_selected_start(cursor) else { return Ok(()) };
        let mut frames = track.publication.iter_group_remainders(cursor);
        let Some(frame) = frames.find(|frame| track.was_deliverable(frame, required_since)) else {
            return Ok(());
        };
        let is_overtaken =
            track.is_overtaken(&self.list_started_epochs(track), frame.written_at.max(required_since));
        ensure!(is_overtaken, "required track is missed", "{track} lacks {:?}", frame.position);
        Ok(())
    }
}

/// Returns when the stopped `track` must have been named: when it expires, or when its lost origin is forgotten.
fn get_report_deadline(track: &Track) -> Timestamp {
    let Context { now, network, conditions, .. } = *track.context;
    let Publication { publisher, created_at, stopped_at, .. } = *track.publication;
    let mut lifetimes =
        network.iter_relays(publisher).flat_map(|relay| network.iter_lifetimes(relay, created_at..now));
    let timeout = if lifetimes.any(|lifetime| lifetime.end <= now) {
        LOST_ORIGIN_TIMEOUT
    } else {
        // Its origin offers a detached track for one retention, and the subscriber awaits it for another.
        if track.publication.is_finished {
            conditions.retention
        } else {
            2 * conditions.retention + FAILOVER_TIME
        }
    };
    stopped_at.max(conditions.stable_since).unwrap_or(now) + timeout
}
