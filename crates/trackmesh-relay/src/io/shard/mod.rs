//! The sockets of the sessions that one endpoint owns: the core, or a worker.
//!
//! A thread repeats three calls, of which only the second needs the relay's lock, and makes no system call:
//!
//! 1. [`Shard::read_input`] executes commands and reads sockets.
//! 2. [`Shard::run_endpoint`] continues the current round: bounded input, the timers, and bounded output.
//! 3. [`Shard::write_output`] writes the batches that this has built.

mod moves;
mod round;
mod sockets;
mod timer_pacer;

use std::collections::VecDeque;
use std::io;
use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use crossbeam_queue::SegQueue;
use mio::Registry;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use trackmesh_proto::{SessionId, Timestamp};
use trackmesh_transport::Connection;

pub(super) use self::moves::{MoveOrder, Selection};
pub(super) use self::round::MAX_BARRIER_AGE;
use self::round::Phase;
pub(super) use self::sockets::Deferral;
use self::timer_pacer::TimerPacer;
use super::ClosedSession;
use super::lock::DurationCounter;
use super::message_batch::MessageBatch;
use super::poller::{Notifier, Poller};
use super::session_cost::SessionCost;
use super::turn_queue::{Priority, TurnQueue};

/// The index of the core's shard. Worker `n` has shard `n + 1`.
pub(super) const CORE_SHARD: usize = 0;

/// What other threads ask of a shard. It executes commands in order.
pub(super) enum Command {
    /// The shard's endpoint already owns the session.
    Insert(SessionId, Socket),
    /// Returns the connection of a closed session to the main thread.
    Close(SessionId, Box<ClosedSession>, oneshot::Sender<(ClosedSession, Connection)>),
    MarkAsLink(SessionId),
    Move(MoveOrder),
    /// Keeps the sessions that earlier orders have selected.
    CancelMoves,
}

/// The part of a shard that other threads use.
#[repr(align(128))]
pub(super) struct ShardHandle {
    pub commands: SegQueue<Command>,
    /// That of the shard's thread.
    pub notifier: Arc<Notifier>,
    /// Whether the shard's worker needs the lock, for work that a section has left or that it could not start.
    pub has_work: AtomicBool,
    /// While its worker holds the lock: when the current step started, in microseconds. Otherwise 0.
    pub step_started_at: AtomicU64,
    /// While its thread is awake and needs the lock again: when that last showed progress, in microseconds. Otherwise 0.
    pub active_at: AtomicU64,
    /// An estimate of the time that one batch for each queued session takes.
    pub backlog_micros: AtomicU64,
    /// The time that its thread has spent on it.
    pub busy_duration: DurationCounter,
    /// When the last barrier that has passed was queued, in microseconds.
    barrier_micros: AtomicU64,
    /// Whether its worker has left input unread in its last step, so that sleep does not show that it has had all.
    pub has_unread_input: AtomicBool,
    /// The orders that [`Self::order_move`] has sent, and that are not complete.
    pending_order_count: AtomicUsize,
}

impl ShardHandle {
    pub fn set_active(&self, now: Option<Timestamp>) {
        self.active_at.store(now.map_or(0, Timestamp::as_micros), SeqCst);
    }
}

/// A connection with the state that moves between shards with it.
pub(super) struct Socket {
    connection: Connection,
    pub is_link: bool,
    has_failed: bool,
    cost: SessionCost,
}

impl Socket {
    pub fn new(connection: Connection, is_link: bool) -> Self {
        Self { connection, is_link, has_failed: false, cost: SessionCost::default() }
    }
}

/// Events are edge-triggered, so each readiness flag stays set until a call shows otherwise.
struct Entry {
    socket: Socket,
    is_readable: bool,
    /// Whether the socket has reported room since it last refused bytes.
    is_writable: bool,
    is_hung_up: bool,
    /// It is not read until the endpoint has decoded more of its input.
    is_input_paused: bool,
    is_in_transfer_queue: bool,
    has_output: bool,
    /// Whether the last batch left output behind.
    has_backlog: bool,
    has_unwritten_batch: bool,
    is_in_output_queue: bool,
    /// When the balancer may select it. It is [`Timestamp::MAX`] before its first turn.
    next_move_at: Timestamp,
    is_selected: bool,
}

impl Entry {
    fn should_read(&self) -> bool {
        self.is_readable && !self.is_input_paused && !self.socket.has_failed
    }

    fn should_write(&self) -> bool {
        self.is_writable && self.socket.connection.is_blocked()
    }

    fn schedule_transfer(&mut self, id: SessionId, has_backlog: bool, queue: &mut TurnQueue<Task>) {
        if (self.should_read() || self.should_write()) && !replace(&mut self.is_in_transfer_queue, true) {
            queue.push(Task::Transfer(id), Priority::new(self.socket.is_link, has_backlog));
        }
    }

    /// Output is built only when the socket has accepted the previous batch, so that nothing queues ahead of a marker.
    fn schedule_output(&mut self, id: SessionId, queue: &mut TurnQueue<SessionId>) {
        let is_ready = self.has_output && !self.has_unwritten_batch && !self.socket.connection.is_blocked();
        if is_ready && !replace(&mut self.is_in_output_queue, true) {
            queue.push(id, Priority::new(self.socket.is_link, self.has_backlog));
        }
    }
}

enum Task {
    /// One read, and one write of the bytes that the socket has refused.
    Transfer(SessionId),
    /// It follows one turn of each socket that was readable when it was queued.
    Barrier,
}

enum Input {
    /// The payload is plaintext.
    Bytes(SessionId),
    /// No input of the session follows.
    Failed(SessionId, io::Error),
    Barrier,
}

pub(super) struct Shard {
    pub index: usize,
    pub handle: Arc<ShardHandle>,
    registry: Registry,
    entries: FxHashMap<SessionId, Entry>,
    /// An element of either queue is stale unless its entry says that it is queued.
    transfer_queue: TurnQueue<Task>,
    output_queue: TurnQueue<SessionId>,
    /// The input of subscribers that the links have had no turn for.
    client_input_bytes: usize,
    input: MessageBatch<Input>,
    output: MessageBatch<SessionId>,
    /// The output of earlier calls, oldest first, and their emptied buffers.
    unwritten_output: VecDeque<MessageBatch<SessionId>>,
    free_output: Vec<MessageBatch<SessionId>>,
    paused_sessions: VecDeque<SessionId>,
    /// Whether the endpoint takes no more of `input` before the next section.
    is_input_refused: bool,
    phase: Phase,
    timer_pacer: TimerPacer,
    /// The time and the batches that the current phase has taken.
    phase_duration: Duration,
    phase_batch_count: usize,
    /// The total time of all output phases.
    pub output_duration: Duration,
    /// When the endpoint had last received the input of every readable socket.
    barrier_passed_at: Timestamp,
    /// When the barrier that has yet to pass was queued.
    pending_barrier: Option<Timestamp>,
    /// False while the timers depend on input that other shards have yet to read.
    pub may_run_timers: bool,
    /// The selected sessions, each with its next shard, and the number of orders that they complete.
    moves: VecDeque<(SessionId, usize)>,
    order_count: usize,
    is_move_urgent: bool,
    /// Since when the lock has been unavailable for them.
    move_blocked_at: Option<Timestamp>,
}

impl Shard {
    /// The thread of `poller` must serve it.
    pub fn new(index: usize, poller: &Poller) -> io::Result<Self> {
        let (commands, has_work, busy_duration, pending_order_count) = Default::default();
        let notifier = poller.notifier.clone();
        let (entries, transfer_queue, output_queue, input, output, paused_sessions, moves) =
            Default::default();
        Ok(Self {
            index,
            handle: Arc::new(ShardHandle {
                commands,
                notifier,
                has_work,
                step_started_at: AtomicU64::new(0),
                active_at: AtomicU64::new(0),
                backlog_micros: AtomicU64::new(0),
                has_unread_input: AtomicBool::new(false),
                barrier_micros: AtomicU64::new(0),
                busy_duration,
                pending_order_count,
            }),
            registry: poller.get_registry().try_clone()?,
            entries,
            transfer_queue,
            output_queue,
            client_input_bytes: 0,
            input,
            output,
            unwritten_output: VecDeque::new(),
            free_output: Vec::new(),
            paused_sessions,
            is_input_refused: false,
            phase: Phase::Read,
            timer_pacer: TimerPacer::default(),
            phase_duration: Duration::ZERO,
            phase_batch_count: 0,
            output_duration: Duration::ZERO,
            barrier_passed_at: Timestamp::ZERO,
            pending_barrier: None,
            may_run_timers: true,
            moves,
            order_count: 0,
            is_move_urgent: false,
            move_blocked_at: None,
        })
    }

    /// Returns whether [`Self::read_input`] has work.
    pub fn has_transfers(&self) -> bool {
        !self.handle.commands.is_empty() || (!self.transfer_queue.is_empty() && self.may_read())
    }

    /// Returns whether [`Self::run_endpoint`] has work besides the timers.
    pub fn has_endpoint_work(&self) -> bool {
        !self.output_queue.is_empty()
            || (!self.is_input_refused && (!self.input.is_empty() || !self.may_read()))
    }

    /// Returns whether waiting for more work would not let [`Self::run_endpoint`] do more in one call.
    pub fn has_backlog(&self) -> bool {
        !self.may_read() || !self.output_queue.is_empty()
    }

    pub fn has_unread_input(&self) -> bool {
        !self.input.is_empty() || !self.transfer_queue.is_empty()
    }

    pub fn has_unwritten_output(&self) -> bool {
        !self.unwritten_output.is_empty()
    }

    /// Returns whether the round has further output to build, and room for it.
    pub fn is_building_output(&self) -> bool {
        self.phase == Phase::Output && self.has_output_capacity()
    }

    /// Returns whether some input waits until the core has done its part.
    pub fn has_paused_input(&self) -> bool {
        self.is_input_refused || !self.paused_sessions.is_empty()
    }
}
