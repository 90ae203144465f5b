//! Joining the parts of an edit, and checking them against the peer's policy (E1, E4).

use std::time::Duration;

use super::ResponderPolicy;
use crate::interest::DirectionState;
use crate::wire::Edit;
use crate::{CloseCode, CloseReason, EditId, Timestamp};

/// A burst of edits may use this much of the rate's allowance.
const EDIT_BURST_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct EditValidator {
    /// The parts received so far of an edit that spans several messages.
    partial_edit: Option<Edit>,
    /// The time up to which the edit rate's allowance is spent.
    allowance_spent: Timestamp,
}

impl EditValidator {
    /// Counts one of `part_count` messages that together cost as much as one edit.
    pub fn check_rate(
        &mut self,
        now: Timestamp,
        policy: &ResponderPolicy,
        part_count: u32,
    ) -> Result<(), CloseReason> {
        let Some(rate) = policy.max_edit_rate else { return Ok(()) };
        self.allowance_spent =
            now.max(self.allowance_spent) + Duration::from_secs(1) / rate.max(1) / part_count;
        if self.allowance_spent > now + EDIT_BURST_DURATION {
            let detail = format!("edits exceed `max_client_edit_rate` of {rate} per second");
            return Err(CloseReason::new(CloseCode::EditRateExceeded, detail));
        }
        Ok(())
    }

    /// Checks `part`, and returns the whole edit if it `is_last`.
    pub fn push_part(
        &mut self,
        policy: &ResponderPolicy,
        state: &DirectionState,
        edit_id: EditId,
        is_last: bool,
        mut part: Edit,
    ) -> Result<Option<Edit>, CloseReason> {
        let expected = state.last_edit_id + 1;
        if edit_id != expected {
            return Err(CloseReason::new(
                CloseCode::EditOutOfOrder,
                format!("`edit_id` is {edit_id}, expected {expected}"),
            ));
        }
        let edit = self.partial_edit.get_or_insert(Edit::new(part.scope));
        if part.scope.get_origin().is_none() == policy.names_origins || edit.scope != part.scope {
            return Err(CloseReason::violation(format!(
                "EDIT has `scope` {}, which is invalid here",
                part.scope
            )));
        }
        // Each class has its own routes on every link to an origin (E8). The shares of one class divide its routes.
        let class = part.scope.get_class().without_share();
        let is_second_class = |scope: crate::Scope| {
            scope.get_class().without_share() != class && scope.has_records() && part.scope.has_records()
        };
        if !policy.names_origins && state.get_interest().iter().any(|(scope, _)| is_second_class(scope)) {
            let detail = "a client's interest may have only one class with records";
            return Err(CloseReason::new(CloseCode::TooManyPrefixes, detail));
        }
        if let Some(prefix) = part.add.iter().find(|prefix| !policy.subscribe.covers(prefix)) {
            let detail = format!("`add` contains prefix {prefix}, which is outside the subscribe grant");
            return Err(CloseReason::new(CloseCode::Unauthorized, detail));
        }
        edit.remove.append(&mut part.remove);
        edit.add.append(&mut part.add);
        edit.parameters = part.parameters;
        let old_count = state.get_interest().len();
        let prefix_count =
            (old_count.saturating_sub(edit.remove.len()) + edit.add.len()).max(edit.remove.len());
        // A set above a limit that was lowered while the session was open may still shrink.
        if prefix_count > policy.max_prefixes.max(old_count) {
            let detail =
                format!("the edit needs {prefix_count} prefixes, the limit is {}", policy.max_prefixes);
            return Err(CloseReason::new(CloseCode::TooManyPrefixes, detail));
        }
        Ok(self.partial_edit.take_if(|_| is_last))
    }
}
