//! The system calls and the cryptography of a shard.

use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Token};
use trackmesh_proto::{SessionId, Timestamp};
use trackmesh_transport::{ReadStatus, read_clock};

use super::round::Phase;
use super::{Command, Entry, Input, Shard, ShardHandle, Socket, Task};
use crate::io::turn_queue::Priority;

/// Far less than the large writes of a round, so that a relay does not read more video than it can forward.
const INPUT_BYTES_PER_ROUND: usize = 256 * 1024;
const READS_PER_ROUND: usize = 128;
/// This much of subscribers' input has about four edits, which take half as long as a full read of small records.
const CLIENT_BYTES_PER_LINK_TURN: usize = 256;
/// The output of this many calls takes about as long to write as a hub's exclusive section lasts.
const MAX_DEFERRED_CALL_COUNT: usize = 16;
/// Bounds the output that the protocol thread builds in one turn of a late worker.
const MAX_UNWRITTEN_CALL_COUNT: usize = 4;
/// Each takes about 2 µs.
const COMMANDS_PER_CALL: usize = 256;
const BARRIER_INTERVAL: Duration = Duration::from_millis(25);

/// How much output stays unwritten, so that the shard's thread has work during the next exclusive section.
#[derive(Clone, Copy)]
pub enum Deferral {
    None,
    /// That of the last few calls, if further output is queued.
    Some,
    All,
}

impl ShardHandle {
    /// Returns whether its endpoint has had the input that was readable shortly before `time`.
    pub fn has_read_input(&self, time: Timestamp) -> bool {
        time <= Timestamp::from_micros(self.barrier_micros.load(Relaxed)) + 2 * BARRIER_INTERVAL
            || (self.notifier.is_sleeping() && !self.has_unread_input.load(Relaxed))
    }
}

impl Shard {
    /// Queues the socket of `event`, if it is in this shard.
    pub fn handle_event(&mut self, event: &Event) {
        let id = SessionId(event.token().0 as u64);
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.is_hung_up |= event.is_read_closed() || event.is_error();
        entry.is_readable |= event.is_readable() || entry.is_hung_up;
        if event.is_writable() && entry.socket.connection.is_blocked() {
            entry.is_writable = true;
            entry.socket.connection.handle_writable();
        }
        entry.schedule_transfer(id, false, &mut self.transfer_queue);
    }

    /// Call it after each poll.
    pub fn read_input(&mut self, now: Timestamp) {
        for _ in 0..COMMANDS_PER_CALL {
            let Some(command) = self.handle.commands.pop() else { break };
            self.execute_command(now, command);
        }
        if now >= self.barrier_passed_at + BARRIER_INTERVAL && self.pending_barrier.is_none() {
            self.pending_barrier = Some(now);
            self.transfer_queue.push(Task::Barrier, Priority::Normal);
        }
        for _ in 0..READS_PER_ROUND {
            match self.may_read().then(|| self.pop_transfer()).flatten() {
                Some(Task::Transfer(id)) => self.run_transfer(now, id),
                Some(Task::Barrier) => self.input.push(Input::Barrier),
                None => break,
            }
        }
    }

    /// Edits cost far more for each byte than records, so a share of the turns alone would let them starve the links.
    fn pop_transfer(&mut self) -> Option<Task> {
        if let Some(byte_count) = self.client_input_bytes.checked_sub(CLIENT_BYTES_PER_LINK_TURN) {
            let task = self.transfer_queue.pop_link();
            self.client_input_bytes = if task.is_some() { byte_count } else { 0 };
            return task.or_else(|| self.transfer_queue.pop());
        }
        self.transfer_queue.pop()
    }

    /// Sockets are read at the start of a round, once the endpoint has had all earlier input. Any further backlog stays
    /// in the kernel, where it can be reordered, and where a session's bytes accumulate into one read.
    pub(super) fn may_read(&self) -> bool {
        self.phase == Phase::Read && !self.input.has_reached(READS_PER_ROUND, INPUT_BYTES_PER_ROUND)
    }

    pub(super) fn has_output_capacity(&self) -> bool {
        self.unwritten_output.len() < MAX_UNWRITTEN_CALL_COUNT
    }

    /// Call it after each [`Self::run_endpoint`].
    pub fn write_output(&mut self, deferral: Deferral) {
        if !self.output.is_empty() {
            let free_output = self.free_output.pop().unwrap_or_default();
            self.unwritten_output.push_back(std::mem::replace(&mut self.output, free_output));
        }
        let start = read_clock();
        let kept_count = match deferral {
            Deferral::Some if !self.output_queue.is_empty() => MAX_DEFERRED_CALL_COUNT,
            Deferral::Some | Deferral::None => 0,
            Deferral::All => usize::MAX,
        };
        self.write_batches(start, kept_count);
        self.finish_output(read_clock().duration_since(start));
    }

    pub(super) fn write_batches(&mut self, now: Timestamp, kept_count: usize) {
        while self.unwritten_output.len() > kept_count
            && let Some(mut output) = self.unwritten_output.pop_front()
        {
            while output.pop(|id, batch| {
                let entry =
                    self.entries.get_mut(&id).expect("no session is removed before its batch is written");
                entry.socket.connection.write_in_place(batch);
                entry.socket.cost.add_write(now, batch.len());
                (entry.has_unwritten_batch, entry.is_writable) = (false, false);
                entry.schedule_output(id, &mut self.output_queue);
            }) {}
            self.free_output.push(output);
        }
    }

    fn execute_command(&mut self, now: Timestamp, command: Command) {
        match command {
            Command::Insert(id, socket) => self.insert_socket(id, socket),
            // A failed send loses only a notification that nobody awaits.
            Command::Close(id, close, sender) => {
                self.write_batches(now, 0);
                _ = sender.send((*close, self.remove_socket(id).connection));
            }
            Command::MarkAsLink(id) => {
                // A session that has moved since was marked by that move.
                self.entries.entry(id).and_modify(|entry| entry.socket.is_link = true);
            }
            Command::Move(order) => self.select_sessions(now, order),
            Command::CancelMoves => self.cancel_moves(),
        }
    }

    fn run_transfer(&mut self, now: Timestamp, id: SessionId) {
        let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.is_in_transfer_queue) else {
            return;
        };
        entry.is_in_transfer_queue = false;
        if entry.should_write() {
            entry.is_writable = false;
            entry.socket.connection.write(&[]);
            entry.schedule_output(id, &mut self.output_queue);
        }
        if !entry.should_read() {
            return;
        }
        let result = entry.socket.connection.read(|input| {
            entry.socket.cost.add_read(now, input.len());
            self.client_input_bytes += if entry.socket.is_link { 0 } else { input.len() };
            self.input.payloads.extend_from_slice(input);
            self.input.push(Input::Bytes(id));
        });
        match result {
            Ok(ReadStatus::Full) => {}
            // New data raises an event, but an end of stream that has been reported does not.
            Ok(ReadStatus::Partial) => entry.is_readable = entry.is_hung_up,
            Ok(ReadStatus::Empty) => entry.is_readable = false,
            Err(error) => {
                entry.socket.has_failed = true;
                self.input.push(Input::Failed(id, error));
            }
        }
        entry.schedule_transfer(id, true, &mut self.transfer_queue);
    }

    fn insert_socket(&mut self, id: SessionId, socket: Socket) {
        let source = &mut SourceFd(&socket.connection.get_socket().as_raw_fd());
        let interest = Interest::READABLE | Interest::WRITABLE;
        if let Err(error) = self.registry.register(source, Token(id.0 as usize), interest) {
            self.input.push(Input::Failed(id, error));
        }
        let mut entry = Entry {
            // The registration reports the socket's readiness, but not the input that a handshake has read.
            is_readable: socket.connection.has_buffered_input(),
            socket,
            is_writable: false,
            is_hung_up: false,
            is_input_paused: false,
            is_in_transfer_queue: false,
            // The endpoint may have reported its output before the socket arrived.
            has_output: true,
            has_backlog: false,
            has_unwritten_batch: false,
            is_in_output_queue: false,
            next_move_at: Timestamp::MAX,
            is_selected: false,
        };
        entry.schedule_transfer(id, false, &mut self.transfer_queue);
        entry.schedule_output(id, &mut self.output_queue);
        // A move has cost the session its position in a queue.
        if entry.is_in_output_queue {
            self.output_queue.push(id, Priority::Reply);
        }
        self.entries.insert(id, entry);
    }

    pub(super) fn remove_socket(&mut self, id: SessionId) -> Socket {
        let Entry { socket, .. } =
            self.entries.remove(&id).expect("a removal follows the session's `Insert`");
        // This fails only if the registration has.
        _ = self.registry.deregister(&mut SourceFd(&socket.connection.get_socket().as_raw_fd()));
        socket
    }
}
