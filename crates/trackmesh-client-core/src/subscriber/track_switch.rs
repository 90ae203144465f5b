//! Replaces one track of the interest set by another, at the start of a group of the new one.
//!
//! A switch is two ordinary edits, which add the new track and later remove the old one, so relays know nothing of it.
//! This filter hides those edits and the surplus track, so that the application sees one atomic edit.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::event::{EndReason, Event, Frame, Gap};
use crate::wire::Edit;
use crate::{Epoch, Path, PrefixSet, Scope, Source, Timestamp};

/// The `edit_id` of the edits that switches make. Those of the application count from 1.
pub(super) const INTERNAL_EDIT_ID: u64 = 0;
/// How long a switch waits for a group. It is checked at least once a second.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a switch has not happened. It has not changed the interest set or the delivery of any track.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, strum::IntoStaticStr, thiserror::Error)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum SwitchError {
    /// The old track must itself be a prefix of the set, so a wider prefix does not count.
    #[error("`from` is not one of the prefixes of the interest set")]
    NotInInterest,
    /// The new track is covered already, at least in part.
    #[error("`to` overlaps the interest set, or the `to` of a pending switch")]
    Overlap,
    /// Both tracks are covered while the switch is pending.
    #[error("the interest set has the relay's `max_client_prefixes`, and a switch needs one more")]
    TooManyPrefixes,
    /// The new track has no publisher.
    #[error("no live track has the path `to`")]
    NotFound,
    /// The tracks below the new one would start inside a group.
    #[error("`to` has tracks below it, and must be the whole path of one track")]
    HasDescendants,
    /// The new track is idle, unreachable, or has longer groups.
    #[error("`to` has started no group within {SWITCH_TIMEOUT:?}")]
    Timeout,
    /// The old track has left the interest set, the new one has entered it, or another switch has the same old track.
    #[error("a later edit, switch or grant has replaced the switch")]
    Cancelled,
}

/// What the filter needs to know of the announced tracks.
pub(super) trait TrackListing {
    /// Returns the group of `epoch` that was open at its announcement.
    fn find_join_group(&self, track: &Path, epoch: Epoch) -> Option<u64>;
    fn has_live_epoch(&self, track: &Path) -> bool;
}

/// The epoch of each path that is between `TrackStarted` and `TrackEnded`, before the filter.
pub(super) type StartedEpochs = BTreeMap<Path, Epoch>;

#[derive(Debug)]
struct PendingSwitch {
    switch_id: u64,
    /// That of the [`HiddenPrefix`] of `to`.
    hidden_id: u64,
    from: Path,
    to: Path,
    deadline: Timestamp,
    /// Those within `from`.
    old_epochs: StartedEpochs,
    /// The source of the started epoch of `to`, and the first of its groups that is not from a cache.
    start: Option<(Source, u64)>,
    is_synced: bool,
}

/// A prefix that the relay delivers and the application does not see.
#[derive(Debug)]
struct HiddenPrefix {
    hidden_id: u64,
    prefix: Path,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Stage {
    /// The edit that adds the prefix is not yet applied, so its events belong to an earlier set.
    Adding,
    Covered,
    /// The edit that removes the prefix is applied, and the ends of its tracks follow.
    Removed,
}

/// It exists only while it has work, so that other subscribers pay nothing.
#[derive(Debug, Default)]
pub(super) struct SwitchFilter {
    /// The events for the application.
    pub output: VecDeque<Event>,
    pending: Vec<PendingSwitch>,
    /// The `to` of each switch until it succeeds, and then its `from`.
    hidden: Vec<HiddenPrefix>,
    last_hidden_id: u64,
    /// The prefixes to add or remove, with the stage that the edit brings.
    unsent_edits: VecDeque<(u64, Path, Stage)>,
    sent_edits: VecDeque<(u64, Stage)>,
    /// The set of the last `EditApplied`, before the filter.
    applied: PrefixSet,
}

fn get_track(event: &Event) -> Option<&Path> {
    match event {
        Event::EditApplied { .. }
        | Event::Fetched { .. }
        | Event::Switched { .. }
        | Event::SwitchFailed { .. } => None,
        Event::Synced { prefix } | Event::PrefixGap { prefix, .. } => Some(prefix),
        Event::TrackStarted { track, .. }
        | Event::Frame(Frame { track, .. })
        | Event::Gap(Gap { track, .. })
        | Event::TrackInterrupted { track, .. }
        | Event::TrackResumed { track, .. }
        | Event::TrackEnded { track, .. }
        | Event::TrackSkipped { track, .. } => Some(track),
    }
}

fn update_epochs(epochs: &mut StartedEpochs, event: &Event) {
    match event {
        Event::TrackStarted { track, epoch, .. } => _ = epochs.insert(track.clone(), *epoch),
        Event::TrackEnded { track, .. } => _ = epochs.remove(track),
        _ => {}
    }
}

impl SwitchFilter {
    pub fn is_idle(&self) -> bool {
        self.output.is_empty() && self.hidden.is_empty()
    }

    /// Turns the `requested` set of the sessions into that of the application.
    pub fn remove_pending_tracks(&self, requested: &mut PrefixSet) {
        self.pending.iter().for_each(|switch| _ = requested.remove(&switch.to));
    }

    pub fn cancel_all_switches(&mut self) {
        self.fail_switches(|_| Some(SwitchError::Cancelled));
    }

    /// Cancels a pending switch from `from`. Its edit must be sent before [`Self::start_switch`].
    pub fn cancel_switch_from(&mut self, from: &Path) {
        self.fail_switches(|switch| (switch.from == *from).then_some(SwitchError::Cancelled));
    }

    /// `requested` is the set of the sessions, and `old_epochs` are those within `from`.
    pub fn start_switch(
        &mut self,
        now: Timestamp,
        switch_id: u64,
        [from, to]: [Path; 2],
        old_epochs: StartedEpochs,
        (requested, max_prefixes): (&PrefixSet, Option<usize>),
    ) {
        let error = if !requested.contains(&from) || self.pending.iter().any(|switch| switch.to == from) {
            SwitchError::NotInInterest
        } else if requested.find_overlapping(&to).is_some() {
            SwitchError::Overlap
        } else if max_prefixes.is_some_and(|max_prefixes| requested.len() >= max_prefixes) {
            SwitchError::TooManyPrefixes
        } else {
            let hidden_id = self.add_hidden_prefix(to.clone());
            let (deadline, start, is_synced) = (now + SWITCH_TIMEOUT, None, false);
            return self.pending.push(PendingSwitch {
                switch_id,
                hidden_id,
                from,
                to,
                deadline,
                old_epochs,
                start,
                is_synced,
            });
        };
        self.output.push_back(Event::SwitchFailed { switch_id, from, to, error });
    }

    /// Returns the `hidden_id`.
    fn add_hidden_prefix(&mut self, prefix: Path) -> u64 {
        self.last_hidden_id += 1;
        self.unsent_edits.push_back((self.last_hidden_id, prefix.clone(), Stage::Covered));
        self.hidden.push(HiddenPrefix { hidden_id: self.last_hidden_id, prefix, stage: Stage::Adding });
        self.last_hidden_id
    }

    /// Cancels the switches that the application's `prefixes` contradict, and adds the `to` of each other one.
    pub fn merge_interest(&mut self, prefixes: &mut PrefixSet) {
        self.fail_switches(|switch| {
            let is_compatible =
                prefixes.contains(&switch.from) && prefixes.find_overlapping(&switch.to).is_none();
            (!is_compatible).then_some(SwitchError::Cancelled)
        });
        self.pending.iter().for_each(|switch| _ = prefixes.insert(switch.to.clone()));
    }

    /// Returns the next edit of the sessions' `requested` set, which must be requested with [`INTERNAL_EDIT_ID`].
    pub fn poll_edit(&mut self, requested: &PrefixSet) -> Option<Edit> {
        let (hidden_id, prefix, stage) = self.unsent_edits.pop_front()?;
        self.sent_edits.push_back((hidden_id, stage));
        Some(match stage {
            Stage::Covered => Edit { add: vec![prefix], ..Edit::new(Scope::ANY) },
            // A grant may have narrowed the prefix.
            _ => Edit { remove: requested.iter_within(&prefix).cloned().collect(), ..Edit::new(Scope::ANY) },
        })
    }

    /// Moves `input` to [`Self::output`], and ends the switches that are due.
    pub fn filter_events(
        &mut self,
        now: Timestamp,
        input: &mut VecDeque<Event>,
        requested: &PrefixSet,
        listing: &impl TrackListing,
    ) {
        // Only a narrower grant removes `from` without cancelling its switch.
        self.fail_switches(|switch| (!requested.contains(&switch.from)).then_some(SwitchError::Cancelled));
        input.drain(..).for_each(|event| self.filter_event(event, listing));
        self.fail_switches(|switch| {
            if switch.is_synced && switch.start.is_none() && !listing.has_live_epoch(&switch.to) {
                Some(SwitchError::NotFound)
            } else {
                (now >= switch.deadline).then_some(SwitchError::Timeout)
            }
        });
    }

    /// Follows the ends of all tracks that the applied edits have uncovered.
    pub fn forget_removed_prefixes(&mut self) {
        self.hidden.retain(|hidden| hidden.stage != Stage::Removed);
    }

    fn filter_event(&mut self, event: Event, listing: &impl TrackListing) {
        if let Event::EditApplied { edit_id, prefixes } = event {
            return self.handle_applied(edit_id, prefixes);
        }
        let Some(track) = get_track(&event) else { return self.output.push_back(event) };
        for switch in self.pending.iter_mut().filter(|switch| switch.from.contains(track)) {
            update_epochs(&mut switch.old_epochs, &event);
        }
        let hides_track =
            |hidden: &&HiddenPrefix| hidden.stage != Stage::Adding && hidden.prefix.contains(track);
        let Some(hidden) = self.hidden.iter().find(hides_track) else { return self.output.push_back(event) };
        let Some(index) = self.pending.iter().position(|switch| switch.hidden_id == hidden.hidden_id) else {
            return;
        };
        let switch = &mut self.pending[index];
        match event {
            Event::Synced { .. } => switch.is_synced = true,
            Event::TrackStarted { track, .. } if track != switch.to => {
                let switch_id = switch.switch_id;
                self.fail_switches(|switch| {
                    (switch.switch_id == switch_id).then_some(SwitchError::HasDescendants)
                });
            }
            // A subscriber that rewinds starts before the group that was open.
            Event::TrackStarted { track, epoch, group, source, .. } => {
                switch.start =
                    Some((source, group.max(listing.find_join_group(&track, epoch).unwrap_or(0)) + 1));
            }
            // The epoch could return inside a group that the application has not had, unless it is covered anew.
            Event::TrackEnded { track, reason: EndReason::Superseded | EndReason::Lost, .. } => {
                (switch.start, switch.is_synced) = (None, false);
                self.unsent_edits.push_back((switch.hidden_id, track.clone(), Stage::Removed));
                self.pending[index].hidden_id = self.add_hidden_prefix(track);
            }
            Event::TrackEnded { .. } => switch.start = None,
            Event::Frame(frame) if frame.index == 0 => {
                if let Some((source, _)) = switch.start.filter(|(_, first_group)| frame.group >= *first_group)
                {
                    self.complete_switch(index, source, frame);
                }
            }
            _ => {}
        }
    }

    fn handle_applied(&mut self, edit_id: Option<u64>, prefixes: PrefixSet) {
        self.applied = prefixes;
        // The ends of the tracks that an edit uncovers precede the next edit.
        self.forget_removed_prefixes();
        if edit_id != Some(INTERNAL_EDIT_ID) {
            self.output.push_back(Event::EditApplied { edit_id, prefixes: self.build_visible_set() });
        } else if let Some((hidden_id, stage)) = self.sent_edits.pop_front() {
            self.hidden
                .iter_mut()
                .filter(|hidden| hidden.hidden_id == hidden_id)
                .for_each(|hidden| hidden.stage = stage);
        }
        let covered = self.hidden.iter().filter(|hidden| hidden.stage == Stage::Covered);
        let revoked_ids = Vec::from_iter(
            covered.filter(|hidden| !self.applied.contains(&hidden.prefix)).map(|hidden| hidden.hidden_id),
        );
        self.fail_switches(|switch| {
            revoked_ids.contains(&switch.hidden_id).then_some(SwitchError::Cancelled)
        });
    }

    fn build_visible_set(&self) -> PrefixSet {
        let mut prefixes = self.applied.clone();
        for hidden in self.hidden.iter().filter(|hidden| hidden.stage == Stage::Covered) {
            prefixes.remove_within(&hidden.prefix);
        }
        prefixes
    }

    /// `frame` starts a group of the `to` of pending switch `index`.
    fn complete_switch(&mut self, index: usize, source: Source, frame: Frame) {
        let PendingSwitch { switch_id, hidden_id, from, to, old_epochs, is_synced, .. } =
            self.pending.remove(index);
        self.hidden.retain(|hidden| hidden.hidden_id != hidden_id);
        self.hidden.push(HiddenPrefix { hidden_id, prefix: from.clone(), stage: Stage::Covered });
        self.unsent_edits.push_back((hidden_id, from.clone(), Stage::Removed));
        self.output.push_back(Event::Switched {
            switch_id,
            from,
            to: to.clone(),
            prefixes: self.build_visible_set(),
        });
        let reason = EndReason::Uncovered;
        self.output.extend(old_epochs.into_iter().map(|(track, epoch)| Event::TrackEnded {
            track,
            epoch,
            reason,
        }));
        let Frame { epoch, group, .. } = frame;
        self.output.push_back(Event::TrackStarted { track: to.clone(), epoch, group, frame: 0, source });
        self.output.push_back(Event::Frame(frame));
        self.output.extend(is_synced.then_some(Event::Synced { prefix: to }));
    }

    fn fail_switches(&mut self, find_error: impl Fn(&PendingSwitch) -> Option<SwitchError>) {
        self.pending.retain(|switch| {
            let Some(error) = find_error(switch) else { return true };
            let (switch_id, hidden_id, from, to) =
                (switch.switch_id, switch.hidden_id, switch.from.clone(), switch.to.clone());
            self.unsent_edits.push_back((hidden_id, to.clone(), Stage::Removed));
            self.output.push_back(Event::SwitchFailed { switch_id, from, to, error });
            false
        });
    }
}
