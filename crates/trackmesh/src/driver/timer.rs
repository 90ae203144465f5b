//! The driver's timer. Most steps leave the deadline as it is, and then do not touch the runtime's timer.

use std::pin::{Pin, pin};
use std::task::Context;
use std::time::Duration;

use tokio::task::coop::unconstrained;
use tokio::time::{Sleep, sleep};
use trackmesh_client_core::Timestamp;
use trackmesh_transport::to_instant;

/// Keeps `Timestamp::MAX`, the deadline of an idle state machine, within the range of `Instant`.
const MAX_SLEEP_DURATION: Duration = Duration::from_secs(3600);

pub(super) struct Timer {
    sleep: Pin<Box<Sleep>>,
    /// When `sleep` wakes the task.
    deadline: Timestamp,
}

impl Timer {
    pub fn new() -> Self {
        Self { sleep: Box::pin(sleep(Duration::ZERO)), deadline: Timestamp::ZERO }
    }

    /// Wakes the task of `context`, which is the same in every call, no later than `deadline`.
    pub fn schedule_wake(&mut self, context: &mut Context<'_>, now: Timestamp, deadline: Timestamp) {
        if deadline <= now {
            // The runtime's timer would wait for its next tick, up to 1 ms.
            return context.waker().wake_by_ref();
        }
        let deadline = deadline.min(now + MAX_SLEEP_DURATION);
        if deadline != self.deadline {
            self.deadline = deadline;
            self.sleep.as_mut().reset(to_instant(deadline).into());
            // A poll without cooperative budget would not register the waker.
            if pin!(unconstrained(self.sleep.as_mut())).poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
    }
}
