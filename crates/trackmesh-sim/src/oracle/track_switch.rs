//! A switch between tracks is one atomic edit, or has no effect. The other checks then apply to both tracks (P1 to P4).

use std::collections::BTreeSet;
use std::time::Duration;

use trackmesh_proto::{Event, PrefixSet, SwitchError, Timestamp};

use super::coverage::are_overlapping;
use super::subscriber::SubscriberModel;
use super::{CheckResult, Context, Position, is_within};
use crate::seconds;

/// The documented time after which a switch fails.
const SWITCH_TIMEOUT: Duration = seconds(10);

pub(super) struct SwitchRequest {
    pub from: String,
    pub to: String,
    pub requested_at: Timestamp,
    /// Whether the request contradicts the set at its time, or a later request contradicts it.
    pub is_refused: bool,
}

impl SubscriberModel {
    /// Returns the set after all requested edits and all completed switches.
    pub fn get_requested_prefixes(&self) -> BTreeSet<String> {
        let last_edit = self.pending_edits.back().map(|(_, prefixes)| prefixes.clone());
        last_edit.unwrap_or_else(|| self.prefixes.keys().cloned().collect())
    }

    /// Returns what the subscriber may have requested from its relays.
    pub fn build_demand(&self) -> BTreeSet<String> {
        let mut prefixes = self.get_requested_prefixes();
        prefixes.extend(self.switches.values().map(|switch| switch.to.clone()));
        prefixes
    }

    pub fn request_switch(&mut self, now: Timestamp, switch_id: u64, from: &str, to: &str) {
        self.switches.values_mut().for_each(|switch| switch.is_refused |= switch.from == from);
        let mut other_targets = self.switches.values().filter(|switch| !switch.is_refused);
        let is_refused = other_targets.any(|switch| are_overlapping(&switch.to, to));
        let request = SwitchRequest { from: from.into(), to: to.into(), requested_at: now, is_refused };
        self.switches.insert(switch_id, request);
        self.mark_contradicted_switches();
    }

    pub fn mark_contradicted_switches(&mut self) {
        let prefixes = self.get_requested_prefixes();
        for switch in self.switches.values_mut() {
            switch.is_refused |= !prefixes.contains(&switch.from)
                || prefixes.iter().any(|prefix| are_overlapping(prefix, &switch.to));
        }
    }

    pub fn check_switch(&mut self, context: &Context, switch_id: u64, prefixes: &PrefixSet) -> CheckResult {
        let switch = self.switches.remove(&switch_id).filter(|switch| !switch.is_refused);
        ensure!(switch.is_some(), "switch without a valid request", "switch {switch_id}");
        let switch = switch.expect("checked above");
        let mut expected = BTreeSet::from_iter(self.prefixes.keys().cloned());
        for set in self.pending_edits.iter_mut().map(|(_, set)| set).chain([&mut expected]) {
            ensure!(set.remove(&switch.from), "switch precedes an edit", "{set:?} lacks {}", switch.from);
            set.insert(switch.to.clone());
        }
        let prefixes: BTreeSet<String> = prefixes.iter().map(ToString::to_string).collect();
        ensure!(prefixes == expected, "wrong switch applied", "{prefixes:?}, expected {expected:?}");
        self.check_uncovered_tracks_ended()?;
        self.apply_prefixes(context, context.now, prefixes);
        self.unstarted_switch = Some(switch);
        Ok(())
    }

    /// Only the old track's ends and the new one's start come between a switch and its first frame, which is not from a cache.
    pub fn check_switch_boundary(&mut self, context: &Context, event: &Event) -> CheckResult {
        let Some(SwitchRequest { from, to, requested_at, .. }) = &self.unstarted_switch else {
            return Ok(());
        };
        match event {
            Event::TrackEnded { track, .. } if is_within(track.as_str(), from) => {}
            Event::TrackStarted { track, frame: 0, .. } if track.as_str() == to => {}
            Event::Frame(frame) if frame.track.as_str() == to && frame.index == 0 => {
                let publication = context.history.find_publication(to, frame.epoch);
                let start =
                    publication.and_then(|epoch| epoch.find_frame(Position { group: frame.group, index: 0 }));
                let is_stale = start.is_some_and(|start| {
                    let due_at = start.written_at + context.conditions.propagation_bound;
                    due_at < *requested_at
                        && context.get_horizon().is_some_and(|horizon| start.written_at < horizon)
                        && context.conditions.stable_since <= Some(start.written_at)
                });
                ensure!(!is_stale, "switch starts at a cached group", "{to} group {}", frame.group);
                self.unstarted_switch = None;
            }
            _ => ensure!(false, "switch is not atomic", "{event:?} precedes the first frame of {to}"),
        }
        Ok(())
    }

    pub fn check_switch_failure(
        &mut self,
        context: &Context,
        switch_id: u64,
        error: SwitchError,
    ) -> CheckResult {
        let switch = self.switches.remove(&switch_id);
        ensure!(switch.is_some(), "switch fails without a request", "switch {switch_id}");
        let SwitchRequest { to, requested_at, is_refused, .. } = switch.expect("checked above");
        let (bound, horizon) = (context.conditions.propagation_bound, context.get_horizon());
        let mut live_epochs = context.history.iter_epochs(&to).filter(|epoch| epoch.is_live());
        let is_justified = match error {
            SwitchError::NotInInterest | SwitchError::Overlap | SwitchError::Cancelled => is_refused,
            SwitchError::HasDescendants => {
                context.history.iter_paths().any(|path| *path != to && is_within(path, &to))
            }
            SwitchError::NotFound => {
                horizon.is_none_or(|horizon| live_epochs.all(|epoch| epoch.find_head(horizon).is_none()))
            }
            SwitchError::Timeout if context.now < requested_at + SWITCH_TIMEOUT => false,
            // A path with several epochs may deliver one that starts no group.
            SwitchError::Timeout => {
                let is_stable = context.conditions.stable_since.is_some_and(|time| time <= requested_at);
                let find_group =
                    |time| live_epochs.clone().next()?.find_head(time).map(|frame| frame.position.group);
                let groups = find_group(requested_at + bound).zip(horizon.and_then(find_group));
                !is_stable
                    || context.history.iter_epochs(&to).count() > 1
                    || groups.is_none_or(|(first, last)| first >= last)
            }
            _ => false,
        };
        ensure!(is_justified, "needless switch failure", "switch {switch_id} to {to}: {error}");
        Ok(())
    }

    pub fn check_switches_end(&self, horizon: Timestamp) -> CheckResult {
        let mut switches = self.switches.iter();
        let overdue =
            switches.find(|(_, switch)| switch.requested_at + SWITCH_TIMEOUT + seconds(1) < horizon);
        ensure!(overdue.is_none(), "switch has no outcome", "switch {:?}", overdue.map(|(id, _)| id));
        ensure!(self.unstarted_switch.is_none(), "switch is not atomic", "the new track has no frame");
        Ok(())
    }
}
