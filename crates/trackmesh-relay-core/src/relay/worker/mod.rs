//! A share of a relay's sessions, which one further thread serves (`journal/worker-responders.md`).

mod exclusive;
mod role;

use self::role::WorkerRole;
use super::RelayCore;
use super::fan_out::FanOutShard;
use crate::engine::{Engine, implement_endpoint};
use crate::handoff::WorkerCommand;
use crate::{Timestamp, WorkerId};

/// The sessions, responders and timers of one worker thread.
///
/// A driver puts the [`RelayCore`] behind a reader-writer lock. With the lock shared, all workers may [`run`](Self::run)
/// at once. Every use of the core itself needs an exclusive section, which has these steps:
///
/// 1. [`RelayCore::attach_worker`] for every worker, and then [`RelayCore::handle_worker_requests`].
/// 2. Any calls of the core, for any session.
/// 3. [`RelayCore::detach_worker`] for every worker. The first may make the core's timeout due.
///
/// Only a session's worker returns its output, and only the core emits its events. Either takes its input.
pub struct RelayWorker {
    id: WorkerId,
    /// `None` during [`Self::run`].
    engine: Option<Engine<()>>,
    /// `None` while the worker is attached.
    shard: Option<Box<FanOutShard>>,
    commands: Vec<WorkerCommand>,
}

/// A [`RelayWorker`] with read access to its core. It cannot open a session, and ignores those of other threads.
pub struct WorkerTurn<'a>(Engine<WorkerRole<'a>>);

implement_endpoint!(WorkerTurn<'_>);

/// The core needs 1 to 2 ms for this many cold joins.
const MAX_REQUEST_COUNT: usize = 96;

impl WorkerTurn<'_> {
    /// Returns whether the driver should pass no more input before the next exclusive section. New edits would otherwise
    /// take the time in which the core completes the earlier ones.
    pub fn is_core_behind(&self) -> bool {
        self.0.role.count_requests() >= MAX_REQUEST_COUNT
    }
}

const IS_DETACHED: &str = "the worker is detached";
const IS_NOT_RUNNING: &str = "no call of `run` has panicked";

impl RelayWorker {
    pub fn get_id(&self) -> WorkerId {
        self.id
    }

    /// Applies what `core` has changed since the last call, and then calls `serve`.
    pub fn run<T>(
        &mut self,
        now: Timestamp,
        core: &RelayCore,
        serve: impl FnOnce(&mut WorkerTurn<'_>) -> T,
    ) -> T {
        let role = WorkerRole::new(&core.0.role, self.shard.as_mut().expect(IS_DETACHED));
        let mut turn = WorkerTurn(self.engine.take().expect(IS_NOT_RUNNING).with_role(role));
        turn.0.update(now, |role, node| role.read_feed(&mut node.context));
        self.commands.drain(..).for_each(|command| turn.0.execute_command(command));
        let result = serve(&mut turn);
        self.engine = Some(turn.0.with_role(()));
        result
    }

    /// Returns when [`Self::run`] is next due, other than for input and [`RelayCore::has_new_records`].
    pub fn poll_timeout(&self) -> Timestamp {
        let engine = self.engine.as_ref().expect(IS_NOT_RUNNING);
        if self.commands.is_empty() { engine.poll_timeout() } else { engine.node.now() }
    }

    /// Returns whether it has requests for which the driver should start an exclusive section.
    pub fn needs_core(&self) -> bool {
        self.engine.as_ref().expect(IS_NOT_RUNNING).node.mailbox.is_urgent
            || self.shard.as_ref().is_some_and(|shard| shard.count_requests() > 0)
    }
}
