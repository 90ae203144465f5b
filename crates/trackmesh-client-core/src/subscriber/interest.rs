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

/// Every active session gets each request, and the first marker for it applies it. No session therefore cuts a
/// route that the applied set still needs, and none waits for a slower one (P3).
#[derive(Debug, Default)]
pub(super) struct Interest {
    /// The set in force.
    pub applied: PrefixSet,
    /// The set after all valid requests.
    pub requested: PrefixSet,
    /// The set of which the granted part is requested, if the application has left that to the client.
    pub target: Option<PrefixSet>,
    /// That of the last renewal.
    grant: Option<PrefixSet>,
    requests: VecDeque<Request>,
    sessions: BTreeMap<Slot, SessionInterest>,
    last_edit_id: u64,
}

#[derive(Debug)]
struct SessionInterest {
    /// How many of `requests` the session has been given.
    sent_count: usize,
    /// Its next markers, whose edits are already applied.
    ignored_marker_count: usize,
}

impl Interest {
    pub fn push_request(&mut self, now: Timestamp, edit: Edit) -> u64 {
        self.last_edit_id += 1;
        self.push_numbered_request(now, self.last_edit_id, edit);
        self.last_edit_id
    }

    pub fn push_numbered_request(&mut self, now: Timestamp, edit_id: u64, edit: Edit) {
        // An invalid raw edit changes nothing here, and goes to the relay to be refused.
        self.requested.apply_edit(&edit.remove, &edit.add).ok();
        self.requests.push_back(Request { edit_id: Some(edit_id), requested_at: now, edit });
    }

    pub fn has_edits_in_flight(&self, slot: Slot) -> bool {
        self.sessions.values().any(|session| session.sent_count > 0)
            || self.sessions.get(&slot).is_some_and(|session| session.ignored_marker_count > 0)
    }

    /// Returns whether a request from `time` or earlier has yet to be applied.
    pub fn has_request_until(&self, time: Timestamp) -> bool {
        self.requests.front().is_some_and(|request| request.requested_at <= time)
    }

    /// Brings the active session in `slot` up to date.
    pub fn send_edits(&mut self, slot: Slot, mut send_edit: impl FnMut(Edit)) {
        let session = self.sessions.entry(slot).or_insert_with(|| {
            let has_prefixes = !self.applied.is_empty();
            if has_prefixes {
                send_edit(Edit::between(Scope::ANY, &PrefixSet::new(), &self.applied));
            }
            SessionInterest { sent_count: 0, ignored_marker_count: has_prefixes.into() }
        });
        self.requests.range(session.sent_count..).for_each(|request| send_edit(request.edit.clone()));
        session.sent_count = self.requests.len();
    }

    /// Returns the set after the edits that the session in `slot` has been given.
    pub fn build_sent_set(&self, slot: Slot) -> PrefixSet {
        let Some(session) = self.sessions.get(&slot) else { return PrefixSet::new() };
        let mut prefixes = self.applied.clone();
        for Request { edit, .. } in self.requests.range(..session.sent_count) {
            prefixes.apply_edit(&edit.remove, &edit.add).ok();
        }
        prefixes
    }

    /// Returns the request that a marker of the session in `slot` is the first to answer, if any.
    pub fn handle_marker(&mut self, slot: Slot) -> Option<Request> {
        if let count @ 1.. = &mut self.sessions.get_mut(&slot)?.ignored_marker_count {
            *count -= 1;
            return None;
        }
        for (other_slot, session) in self.sessions.iter_mut().filter(|(_, session)| session.sent_count > 0) {
            session.sent_count -= 1;
            session.ignored_marker_count += usize::from(*other_slot != slot);
        }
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
    }

    /// Returns the edit that requests the granted part of `target`, if there is a target.
    pub fn build_target_edit(&self) -> Option<Edit> {
        let target = self.target.as_ref()?;
        let granted = self.grant.as_ref().map(|grant| target.intersect(grant));
        Some(Edit::between(Scope::ANY, &self.requested, granted.as_ref().unwrap_or(target)))
    }

    /// Follows [`Self::restrict`]. With a target, no request exceeds `grant`, and the last one has all that it allows.
    pub fn follow_grant(&mut self, now: Timestamp, grant: &PrefixSet) {
        self.grant = Some(grant.clone());
        if self.target.is_none() {
            return;
        }
        let mut old_requested = self.applied.clone();
        self.requested = self.applied.clone();
        for Request { edit, .. } in &mut self.requests {
            if old_requested.apply_edit(&edit.remove, &edit.add).is_ok() {
                let granted = old_requested.intersect(grant);
                *edit = Edit::between(Scope::ANY, &self.requested, &granted);
                self.requested = granted;
            }
        }
        if let Some(edit) = self.build_target_edit().filter(|edit| !edit.add.is_empty()) {
            self.push_request(now, edit);
        }
    }

    /// Cuts the applied set to `grant`, and returns that change if there is one. Queued requests
    /// lose the revoked coverage too; whatever else they ask for is left for the relay to judge.
    /// That relay has made the same cut, and each other session follows with its own `GRANT`.
    pub fn restrict(&mut self, now: Timestamp, grant: &PrefixSet) -> Option<Request> {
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
