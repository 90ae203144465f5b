//! A client's interest set and its queue of edits, across sessions.

use crate::PrefixSet;
use crate::Scope;
use crate::Timestamp;
use crate::slot::Slot;
use crate::wire::Edit;
use std::collections::BTreeMap;
use std::collections::VecDeque;

/// One change to the interest set.
#[derive(Debug)]
pub(super) struct Request {
    /// `None` for the cut that a narrower grant causes.
    pub edit_id: Option<u64>,
    pub requested_at: Timestamp,
    pub edit: Edit,
}

/// The primary session gets the requests, and its markers apply them. Other active sessions follow the applied set.
#[derive(Debug, Default)]
pub(super) struct Interest {
    /// The set in force.
    pub applied: PrefixSet,
    /// The set after all valid requests.
    pub requested: PrefixSet,
    requests: VecDeque<Request>,
    primary: Option<Slot>,
    /// How many of `requests` the primary session has been given.
    sent_count: usize,
    sessions: BTreeMap<Slot, SessionInterest>,
    last_edit_id: u64,
}

#[derive(Debug)]
struct SessionInterest {
    /// The set after the session's edits. The primary session's follows from the requests.
    prefixes: Option<PrefixSet>,
    /// Its next markers that answer no request.
    ignored_marker_count: usize,
}

impl Interest {
    pub fn push_request(&mut self, now: Timestamp, edit: Edit) -> u64 {
        // An invalid raw edit changes nothing here, and goes to the relay to be refused.
        self.requested.apply_edit(&edit.remove, &edit.add).ok();
        self.last_edit_id += 1;
        self.requests.push_back(Request { edit_id: Some(self.last_edit_id), requested_at: now, edit });
        self.last_edit_id
    }

    pub fn has_edits_in_flight(&self, slot: Slot) -> bool {
        self.sent_count > 0
            || self.sessions.get(&slot).is_some_and(|session| session.ignored_marker_count > 0)
    }

    pub fn set_primary(&mut self, slot: Option<Slot>) {
        let old_slot = std::mem::replace(&mut self.primary, slot).filter(|old_slot| Some(*old_slot) != slot);
        if let Some(session) = old_slot.and_then(|old_slot| self.sessions.get_mut(&old_slot)) {
            let prefixes = session.prefixes.get_or_insert_with(|| self.applied.clone());
            for Request { edit, .. } in self.requests.range(..self.sent_count) {
                prefixes.apply_edit(&edit.remove, &edit.add).ok();
            }
            session.ignored_marker_count += std::mem::take(&mut self.sent_count);
        }
    }

    /// Brings the active session in `slot` up to date.
    pub fn send_edits(&mut self, slot: Slot, mut send_edit: impl FnMut(Edit)) {
        let session = self
            .sessions
            .entry(slot)
            .or_insert(SessionInterest { prefixes: Some(PrefixSet::new()), ignored_marker_count: 0 });
        if let Some(prefixes) = &mut session.prefixes {
            // A removal does not wait for the marker of a slow primary session (P3).
            let target = match self.primary == Some(slot) {
                true => self.applied.clone(),
                false => self.applied.intersect(&self.requested),
            };
            if *prefixes != target {
                send_edit(Edit::between(Scope::ANY, prefixes, &target));
                *prefixes = target;
                session.ignored_marker_count += 1;
            }
        }
        if self.primary == Some(slot) {
            session.prefixes = None;
            self.requests.range(self.sent_count..).for_each(|request| send_edit(request.edit.clone()));
            self.sent_count = self.requests.len();
        }
    }

    /// Returns the request that a marker of the session in `slot` answers, if any.
    pub fn handle_marker(&mut self, slot: Slot) -> Option<Request> {
        if let count @ 1.. = &mut self.sessions.get_mut(&slot)?.ignored_marker_count {
            *count -= 1;
            return None;
        }
        self.sent_count -= 1;
        self.apply_oldest_request()
    }

    /// Applies the oldest request, unless there is none or it is invalid.
    pub fn apply_oldest_request(&mut self) -> Option<Request> {
        let edit = &self.requests.front()?.edit;
        self.applied.apply_edit(&edit.remove, &edit.add).ok()?;
        self.requests.pop_front()
    }

    pub fn handle_closed(&mut self, slot: Slot) {
        self.sessions.remove(&slot);
        if self.primary == Some(slot) {
            (self.primary, self.sent_count) = (None, 0);
        }
    }

    /// Cuts the applied set to `grant`, and returns that change if there is one. Queued requests
    /// lose the revoked coverage too; whatever else they ask for is left for the relay to judge.
    pub fn restrict(&mut self, now: Timestamp, grant: &PrefixSet) -> Option<Request> {
        // The relay of the primary session has cut its set too.
        if let Some(prefixes) = self.primary.and_then(|slot| self.sessions.get_mut(&slot)?.prefixes.as_mut())
        {
            *prefixes = prefixes.intersect(grant);
        }
        let permitted = self.applied.intersect(grant);
        if permitted == self.applied {
            return None;
        }
        let old_applied = std::mem::replace(&mut self.applied, permitted);
        let mut old_target = old_applied.clone();
        self.requested = self.applied.clone();
        for Request { edit, .. } in &mut self.requests {
            if old_target.apply_edit(&edit.remove, &edit.add).is_ok() {
                let granted = old_target.intersect(grant);
                let new_prefixes = old_target.iter().filter(|prefix| !old_applied.covers(prefix));
                let target = granted.iter().chain(new_prefixes).cloned().collect();
                *edit = Edit::between(Scope::ANY, &self.requested, &target);
                self.requested = target;
            }
        }
        Some(Request {
            edit_id: None,
            requested_at: now,
            edit: Edit::between(Scope::ANY, &old_applied, &self.applied),
        })
    }
}
