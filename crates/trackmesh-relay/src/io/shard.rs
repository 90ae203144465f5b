//! The sockets of one thread: its system calls and its cryptography. It knows nothing of the protocol.

use std::io;
use std::mem::{replace, take};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Token};
use rustc_hash::FxHashMap;
use trackmesh_proto::{SessionId, SharedRuns};
use trackmesh_transport::{Connection, ReadStatus, leave_core};

use super::channel::MessageBatch;
use super::poller::Poller;
use super::turn_queue::{Priority, TurnQueue};

/// Bounds how long commands and socket events wait while the queue is not empty.
const TURNS_PER_POLL: usize = 32;

/// What the protocol thread asks of a shard. A shard executes commands in order.
pub(super) enum Command {
    Insert(SessionId, Socket),
    /// Answered by [`Event::Removed`].
    Remove(SessionId),
    /// The payload and the runs are one batch. Answered by [`Event::Written`].
    Write(SessionId, SharedRuns),
    SetInputPaused(SessionId, bool),
    MarkAsLink(SessionId),
    /// Answered by [`Event::BarrierPassed`] once each socket that is readable now has had a turn.
    Barrier,
    /// Has the core of the protocol thread, which a worker should not share.
    LeaveCore(usize),
}

/// What a shard reports, in order.
pub(super) enum Event {
    /// The payload is plaintext.
    Input(SessionId),
    /// The socket has accepted every batch so far, which are `batch_count` since the last such event.
    Written { session: SessionId, batch_count: u8, next_batch_bytes: usize },
    /// No input follows.
    Failed(SessionId, io::Error),
    /// The last event of a session from this shard.
    Removed(SessionId, Socket),
    /// `busy_duration` is the time since the shard started in which its thread did not sleep.
    BarrierPassed { busy_duration: Duration },
}

/// A connection with the state that moves between shards with it.
pub(super) struct Socket {
    pub connection: Connection,
    pub is_link: bool,
    pub is_input_paused: bool,
    has_failed: bool,
    /// The batches that the socket has not accepted in full.
    blocked_batch_count: u8,
}

impl Socket {
    pub fn new(connection: Connection, is_link: bool) -> Self {
        Self { connection, is_link, is_input_paused: false, has_failed: false, blocked_batch_count: 0 }
    }

    fn write_batch(&mut self, session: SessionId, batch: &[u8], events: &mut MessageBatch<Event>) {
        self.connection.write(batch);
        if !self.connection.is_blocked() {
            let (batch_count, next_batch_bytes) =
                (take(&mut self.blocked_batch_count), self.connection.get_batch_bytes());
            events.push(Event::Written { session, batch_count, next_batch_bytes });
        }
    }
}

/// Events are edge-triggered, so each flag stays set until a call shows otherwise.
struct Entry {
    socket: Socket,
    is_queued: bool,
    is_readable: bool,
    /// Whether the socket has reported room since it last refused bytes.
    is_writable: bool,
    is_hung_up: bool,
}

impl Entry {
    fn should_read(&self) -> bool {
        self.is_readable && !self.socket.is_input_paused && !self.socket.has_failed
    }

    fn should_write(&self) -> bool {
        self.is_writable && self.socket.blocked_batch_count > 0
    }

    fn schedule_turn(&mut self, id: SessionId, has_backlog: bool, queue: &mut TurnQueue<Task>) {
        if (self.should_read() || self.should_write()) && !replace(&mut self.is_queued, true) {
            queue.push(Task::Transfer(id), Priority::new(self.socket.is_link, has_backlog));
        }
    }
}

enum Task {
    /// One read, and one write of the bytes that the socket has refused.
    Transfer(SessionId),
    Barrier,
}

pub(super) struct Shard {
    pub poller: Poller,
    pub events: MessageBatch<Event>,
    entries: FxHashMap<SessionId, Entry>,
    queue: TurnQueue<Task>,
    assembled_batch: Vec<u8>,
    started_at: Instant,
}

impl Shard {
    pub fn new() -> io::Result<Self> {
        let (events, entries, queue, assembled_batch) = Default::default();
        Ok(Self {
            poller: Poller::new()?,
            events,
            entries,
            queue,
            assembled_batch,
            started_at: Instant::now(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns whether [`Self::run_turns`] has work.
    pub fn has_turns(&self) -> bool {
        !self.queue.is_empty() && !self.events.is_full()
    }

    /// Queues the sockets that have become ready. It waits for at most `timeout`, or until a notification.
    pub fn poll_sockets(&mut self, timeout: Option<Duration>) {
        for event in self.poller.poll_events(timeout) {
            let id = SessionId(event.token().0 as u64);
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            entry.is_hung_up |= event.is_read_closed() || event.is_error();
            entry.is_readable |= event.is_readable() || entry.is_hung_up;
            if event.is_writable() && entry.socket.blocked_batch_count > 0 {
                entry.is_writable = true;
                entry.socket.connection.handle_writable();
            }
            entry.schedule_turn(id, false, &mut self.queue);
        }
    }

    pub fn execute_commands(&mut self, commands: &mut MessageBatch<Command>) {
        commands.drain(|command, payload| match command {
            Command::Insert(id, socket) => self.insert_socket(id, socket),
            Command::Remove(id) => self.remove_socket(id),
            Command::Write(id, runs) => {
                let batch = if runs.is_empty() {
                    payload
                } else {
                    self.assembled_batch.clear();
                    runs.assemble_batch(payload, &mut self.assembled_batch);
                    &self.assembled_batch
                };
                let entry = self.entries.get_mut(&id).expect("a command follows the session's `Insert`");
                (entry.socket.blocked_batch_count, entry.is_writable) =
                    (entry.socket.blocked_batch_count + 1, false);
                entry.socket.write_batch(id, batch, &mut self.events);
            }
            Command::SetInputPaused(id, is_paused) => {
                self.update_socket(id, |socket| socket.is_input_paused = is_paused)
            }
            Command::MarkAsLink(id) => self.update_socket(id, |socket| socket.is_link = true),
            Command::LeaveCore(core) => leave_core(core),
            Command::Barrier => self.queue.push(Task::Barrier, Priority::Normal),
        });
    }

    /// Serves the first sockets of the queue, until `events` is full.
    pub fn run_turns(&mut self) {
        for _ in 0..TURNS_PER_POLL {
            match self.has_turns().then(|| self.queue.pop()).flatten() {
                Some(Task::Transfer(id)) => self.run_transfer(id),
                Some(Task::Barrier) => {
                    let busy_duration = self.started_at.elapsed().saturating_sub(self.poller.idle_duration);
                    self.events.push(Event::BarrierPassed { busy_duration });
                }
                None => break,
            }
        }
    }

    fn run_transfer(&mut self, id: SessionId) {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.is_queued) else { return };
        entry.is_queued = false;
        if entry.should_write() {
            entry.is_writable = false;
            entry.socket.write_batch(id, &[], &mut self.events);
        }
        if !entry.should_read() {
            return;
        }
        let result = entry.socket.connection.read(|input| {
            self.events.payloads.extend_from_slice(input);
            self.events.push(Event::Input(id));
        });
        match result {
            Ok(ReadStatus::Full) => {}
            // New data raises an event, but an end of stream that has been reported does not.
            Ok(ReadStatus::Partial) => entry.is_readable = entry.is_hung_up,
            Ok(ReadStatus::Empty) => entry.is_readable = false,
            Err(error) => {
                entry.socket.has_failed = true;
                self.events.push(Event::Failed(id, error));
            }
        }
        entry.schedule_turn(id, true, &mut self.queue);
    }

    fn insert_socket(&mut self, id: SessionId, socket: Socket) {
        let (source, interest) = (
            &mut SourceFd(&socket.connection.get_socket().as_raw_fd()),
            Interest::READABLE | Interest::WRITABLE,
        );
        if let Err(error) = self.poller.get_registry().register(source, Token(id.0 as usize), interest) {
            self.events.push(Event::Failed(id, error));
        }
        // The registration reports the socket's readiness, but not the input that a handshake has read.
        let is_readable = socket.connection.has_buffered_input();
        let mut entry =
            Entry { socket, is_queued: false, is_readable, is_writable: false, is_hung_up: false };
        entry.schedule_turn(id, false, &mut self.queue);
        self.entries.insert(id, entry);
    }

    fn remove_socket(&mut self, id: SessionId) {
        let Entry { socket, .. } =
            self.entries.remove(&id).expect("a command follows the session's `Insert`");
        // This fails only if the registration has.
        let _ =
            self.poller.get_registry().deregister(&mut SourceFd(&socket.connection.get_socket().as_raw_fd()));
        self.events.push(Event::Removed(id, socket));
    }

    fn update_socket(&mut self, id: SessionId, update: impl FnOnce(&mut Socket)) {
        let entry = self.entries.get_mut(&id).expect("a command follows the session's `Insert`");
        update(&mut entry.socket);
        entry.schedule_turn(id, true, &mut self.queue);
    }
}
