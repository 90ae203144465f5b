//! A client's interest set and its queue of edits, across sessions.

use std::collections::VecDeque;

use crate::wire::Edit;
use crate::{PrefixSet, Timestamp};

/// One change to the interest set.
#[derive(Debug)]
pub(super) struct Request {
    /// `None` for the cut that a narrower grant causes.
    pub edit_id: Option<u64>,
    pub requested_at: Timestamp,
    pub edit: Edit,
}

/// The state of the edit that gives a new session the applied set. The application does not see it.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
enum Restore {
    #[default]
    Due,
    InFlight,
    Done,
}

#[derive(Debug, Default)]
pub(super) struct Interest {
    /// The set in force.
    pub applied: PrefixSet,
    /// The set after all valid requests.
    pub requested: PrefixSet,
    requests: VecDeque<Request>,
    /// How many of `requests` the current session has been given.
    sent_count: usize,
    restore: Restore,
    last_edit_id: u64,
}

impl Interest {
    pub fn push_request(&mut self, now: Timestamp, edit: Edit) -> u64 {
        // An invalid raw edit changes nothing here, and goes to the relay to be refused.
        self.requested.apply_edit(&edit.remove, &edit.add).ok();
        self.last_edit_id += 1;
        self.requests.push_back(Request { edit_id: Some(self.last_edit_id), requested_at: now, edit });
        self.last_edit_id
    }

    pub fn has_edits_in_flight(&self) -> bool {
        self.sent_count > 0 || self.restore == Restore::InFlight
    }

    pub fn send_requests(&mut self, mut send_edit: impl FnMut(Edit)) {
        if self.restore == Restore::Due {
            self.restore = Restore::Done;
            if !self.applied.is_empty() {
                self.restore = Restore::InFlight;
                send_edit(Edit::between(&PrefixSet::new(), &self.applied));
            }
        }
        for request in self.requests.range(self.sent_count..) {
            send_edit(request.edit.clone());
        }
        self.sent_count = self.requests.len();
    }

    /// Returns the request that the marker answers, unless it answers the restoring edit.
    pub fn handle_marker(&mut self) -> Option<Request> {
        if std::mem::replace(&mut self.restore, Restore::Done) == Restore::InFlight {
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

    pub fn handle_closed(&mut self) {
        (self.sent_count, self.restore) = (0, Restore::Due);
    }

    /// Cuts the applied set to `grant`, and returns that change if there is one. Queued requests
    /// lose the revoked coverage too; whatever else they ask for is left for the relay to judge.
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
                *edit = Edit::between(&self.requested, &target);
                self.requested = target;
            }
        }
        Some(Request { edit_id: None, requested_at: now, edit: Edit::between(&old_applied, &self.applied) })
    }
}
