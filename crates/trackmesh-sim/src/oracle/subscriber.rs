//! The safety of a subscriber's edits, listings and epochs (P2, E2, E5, D10).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use trackmesh_proto::{EndReason, Epoch, Event, Frame, Gap, PrefixSet, Timestamp};

use super::coverage::Coverage;
use super::delivery::{Delivery, Track};
use super::{CheckResult, Context, Position, is_within};

#[derive(Default)]
pub(super) struct SubscriberModel {
    /// The requested sets that await their `EditApplied`, each with the time of its request.
    pub pending_edits: VecDeque<(Timestamp, BTreeSet<String>)>,
    pub applied_edit_count: u64,
    /// The set in force. Each prefix that is not yet synced has the time at which it was added.
    pub prefixes: BTreeMap<String, Option<Timestamp>>,
    pub coverage: Coverage,
    pub deliveries: FxHashMap<Epoch, Delivery>,
    /// The epoch between `TrackStarted` and `TrackEnded`, for each path that has one.
    pub active_epochs: BTreeMap<String, Epoch>,
    pub skipped_epochs: BTreeSet<Epoch>,
}

impl SubscriberModel {
    pub fn check_event(&mut self, context: &Context, event: &Event) -> CheckResult {
        #[deny(clippy::wildcard_enum_match_arm)]
        let (path, epoch) = match event {
            Event::EditApplied { edit_id, prefixes, .. } => {
                return self.check_edit(context, *edit_id, prefixes);
            }
            Event::Synced { prefix, .. } => return self.check_synced(context, prefix.as_str()),
            Event::TrackStarted { track, epoch, .. }
            | Event::Frame(Frame { track, epoch, .. })
            | Event::Gap(Gap { track, epoch, .. })
            | Event::TrackInterrupted { track, epoch, .. }
            | Event::TrackSkipped { track, epoch, .. }
            | Event::TrackEnded { track, epoch, .. } => (track.as_str(), *epoch),
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        };
        let publication = context.history.find_publication(path, epoch);
        ensure!(publication.is_some(), "unpublished track", "{path} {epoch}");
        let publication = publication.expect("checked above");
        let is_uncovered_end = matches!(event, Event::TrackEnded { reason: EndReason::Uncovered, .. });
        let covered_since = self.coverage.get_start(path);
        ensure!(covered_since.is_some() || is_uncovered_end, "event outside the interest", "{path} {epoch}");
        ensure!(covered_since.is_none() || !is_uncovered_end, "covered track ends as uncovered", "{event:?}");
        let track = Track { context, publication, covered_since: covered_since.unwrap_or(Timestamp::MAX) };

        if let Event::TrackSkipped { .. } = event {
            let delivery = self.deliveries.get(&epoch);
            let is_unstarted =
                delivery.is_none_or(|delivery| delivery.end_reason == Some(EndReason::Uncovered));
            ensure!(is_unstarted, "started epoch is skipped", "{event:?} after {delivery:?}");
            self.skipped_epochs.insert(epoch);
            return track.check_skip();
        }
        if let Event::TrackStarted { group, .. } = *event {
            let other_epoch = self.active_epochs.insert(path.into(), epoch);
            ensure!(other_epoch.is_none(), "epochs interleave", "{event:?} while {other_epoch:?} is active");
            track.check_start(self.deliveries.get(&epoch), group)?;
            let cursor = Position { group, index: 0 };
            let delivery = Delivery {
                path: path.into(),
                started_at: context.now,
                first_group: group,
                cursor,
                interrupted_at: None,
                end_reason: None,
            };
            self.deliveries.insert(epoch, delivery);
            return Ok(());
        }
        ensure!(self.active_epochs.get(path) == Some(&epoch), "event without a start", "{path} {epoch}");
        let delivery = self.deliveries.get_mut(&epoch).expect("an active epoch has a delivery");
        match event {
            Event::Frame(frame) => track.check_frame(delivery, frame),
            Event::Gap(gap) => track.check_gap(delivery, gap),
            Event::TrackEnded { reason, .. } => {
                self.active_epochs.remove(path);
                track.check_end(delivery, *reason)
            }
            _ => track.check_interruption(delivery),
        }
    }

    fn check_edit(&mut self, context: &Context, edit_id: Option<u64>, prefixes: &PrefixSet) -> CheckResult {
        self.check_uncovered_tracks_ended()?;
        self.applied_edit_count += 1;
        let prefixes: BTreeSet<String> = prefixes.iter().map(ToString::to_string).collect();
        let expected = self.pending_edits.pop_front().map(|(_, prefixes)| prefixes);
        ensure!(
            edit_id == Some(self.applied_edit_count) && expected.as_ref() == Some(&prefixes),
            "wrong edit applied",
            "edit {edit_id:?} has {prefixes:?}, expected edit {} with {expected:?}",
            self.applied_edit_count
        );
        self.coverage.replace_prefixes(context.now, &prefixes);
        self.deliveries.retain(|_, delivery| {
            delivery.end_reason.is_none() || self.coverage.get_start(&delivery.path).is_some()
        });
        self.prefixes.retain(|prefix, _| prefixes.contains(prefix));
        for prefix in prefixes {
            self.prefixes.entry(prefix).or_insert(Some(context.now));
        }
        Ok(())
    }

    pub fn check_uncovered_tracks_ended(&self) -> CheckResult {
        let path = self.active_epochs.keys().find(|path| self.coverage.get_start(path).is_none());
        ensure!(path.is_none(), "uncovered track does not end", "{path:?}");
        Ok(())
    }

    fn check_synced(&mut self, context: &Context, prefix: &str) -> CheckResult {
        let was_member = self.prefixes.insert(prefix.into(), None).is_some();
        ensure!(was_member, "synced outside the interest", "{prefix}");
        let Some(horizon) = context.get_horizon() else { return Ok(()) };
        for path in context.history.iter_paths().filter(|path| is_within(path, prefix)) {
            let is_due = context.history.iter_epochs(path).any(|publication| {
                publication.is_live()
                    && !publication.is_overlapped
                    && publication.find_head(horizon).is_some()
            });
            ensure!(
                !is_due || self.active_epochs.contains_key(path),
                "synced too early",
                "{prefix} lacks {path}"
            );
        }
        Ok(())
    }
}
