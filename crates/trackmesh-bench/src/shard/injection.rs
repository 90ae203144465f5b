//! Changes to a trace while it plays.

use anyhow::Result;
use trackmesh_trace::{Action, Event, MILLISECOND, Micros};

use super::Playback;

/// The scheduler thread must see an early end before it is due.
const END_DELAY: Micros = 100 * MILLISECOND;

pub(crate) enum Injection {
    /// Issues the action now. A fault cancels the trace's later faults, which assume that there are no others.
    Action(Action),
    /// Stops the trace's edits and faults, and proceeds to the final checks.
    End,
}

impl Playback<'_> {
    pub(super) fn apply_injection(&mut self, injection: Injection) -> Result<()> {
        let (checker, now) = (&self.shard.checker, self.clock.now());
        match injection {
            Injection::Action(Action::Fault(fault)) => {
                self.shard.progress.lock_state().faults_cancelled_after.get_or_insert(now);
                checker.cancel_faults_after(now);
                checker.add_fault(now, fault.clone());
                self.issue_event(&Event { at: now, action: Action::Fault(fault) })?;
                self.schedule_samples(now)
            }
            Injection::Action(action) => self.issue_event(&Event { at: now, action }),
            Injection::End => {
                checker.end_early(now + END_DELAY);
                self.schedule_samples(now)
            }
        }
    }
}
