//! What the core of a relay and its workers leave for each other (`journal/worker-responders.md`).

use std::time::Duration;

use crate::session::DeferredInput;
use crate::slot::{Slot, SlotQueue};
use crate::timer::Timer;
use crate::{CloseReason, SessionId, Timestamp};

/// Identifies a [`crate::RelayWorker`] of one relay. They count from 0.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct WorkerId(pub u8);

impl WorkerId {
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// The worker ignores a command for a session that it no longer has.
#[derive(Clone, Copy, Debug)]
pub enum WorkerCommand {
    /// The session has moved to the worker, or has been established.
    AddSession(Slot),
    /// The session has closed, or moved away.
    RemoveSession(Slot),
    /// The core has handled an edit of the session, which has this `max_lag`.
    FollowEdit(Slot, Duration),
    /// The session has output that is due.
    Wake(Slot),
    /// The liveness check of the session is due at this time.
    ScheduleCheck(Slot, Timestamp),
    /// A timer of one of the worker's sessions has expired in the core's table.
    ExpireTimer(Timer),
}

/// The effects of a worker's sessions on the rest of the relay, apart from those of their responders.
#[derive(Debug)]
pub enum WorkerRequest {
    /// A timer that the worker cannot handle has expired. That includes [`Timer::Input`] for input that it has left.
    ExpireTimer(Timer),
    /// The session can take more of the output that only the core can build.
    StageOutput(Slot),
    Close(SessionId, CloseReason),
    ChangeUsability(Slot, bool),
    /// The peer has sent `RESUME`.
    MarkResuming(Slot),
    RecordAck {
        slot: Slot,
        time: Timestamp,
        bytes_read: u64,
    },
    /// The input of the session is delayed (R9).
    CheckLinkDelay(Slot),
}

/// The messages of one thread that have yet to be passed on.
#[derive(Debug, Default)]
pub struct Mailbox {
    /// By [`WorkerId`].
    pub commands: Vec<Vec<WorkerCommand>>,
    /// The workers' sessions that have become urgent in this exclusive section.
    pub urgent_slots: SlotQueue,
    pub requests: Vec<WorkerRequest>,
    /// Whether some of `requests` cannot wait until the core runs for another reason.
    pub is_urgent: bool,
    /// The sessions whose input waits for the core take turns in the order of their slots.
    pub next_input_slot: u32,
}

impl Mailbox {
    pub fn push_command(&mut self, worker: WorkerId, command: WorkerCommand) {
        self.commands[worker.index()].push(command);
    }

    pub fn push_urgent_request(&mut self, request: WorkerRequest) {
        self.requests.push(request);
        self.is_urgent = true;
    }
}

/// The state with which the core and a worker take turns on one session's two byte streams.
#[derive(Debug, Default)]
pub struct SessionHandoff {
    /// Batches that the core has built. They count as sent, and precede all other output.
    pub staged_output: Vec<u8>,
    /// Whether the core has further output, for which it awaits [`WorkerRequest::StageOutput`].
    pub has_core_output: bool,
    /// Whether that may include `GRANT` or `ROUTING`, which a route change must not overtake.
    pub blocks_route_changes: bool,
    pub input_owner: InputOwner,
    /// Among the session's edits, for the flush queue of each thread that it moves to.
    pub shortest_max_lag: Option<Duration>,
    /// It precedes the session's partial input and backlog.
    pub deferred_input: Option<Box<DeferredInput>>,
}

impl SessionHandoff {
    /// Returns whether the core has yet to look at input that the worker has left to it, at least some before `time`.
    pub fn has_awaited_core_since(&self, time: Timestamp) -> bool {
        self.input_owner == InputOwner::AwaitedCore
            || (self.input_owner == InputOwner::Worker
                && self.deferred_input.as_ref().is_some_and(|input| input.started_at < time))
    }
}

/// Who decodes the next input of a worker's session.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum InputOwner {
    #[default]
    Worker,
    /// The core has been asked to, and has not run since.
    AwaitedCore,
    /// The core has left some of it for a later work budget.
    Core,
    /// The worker has asked the core to close the session.
    Nobody,
}
