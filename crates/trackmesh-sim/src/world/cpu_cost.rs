//! The CPU time of a node's work, for hosts with limited cores (`journal/simulated-cpu.md`).

use std::mem;
use std::time::Duration;

use trackmesh_proto::wire::{Message, SessionMessage, TrackMessage};

use super::{NodeId, SocketId, World, take_message};

/// A context switch, a poll of the sockets and the timers.
pub(super) const ITERATION_COST: Duration = Duration::from_micros(12);
/// One read or write: a system call and a TLS record.
pub(super) const TRANSFER_COST: Duration = Duration::from_micros(8);
const KILOBYTE_COST: Duration = Duration::from_nanos(700);
/// Also that of each track in `OVERDUE`.
const RECORD_COST: Duration = Duration::from_nanos(400);
/// Any message but a chunk, and each route in `UNPARK`.
const CONTROL_COST: Duration = Duration::from_micros(3);
/// Each prefix in `EDIT`.
const PREFIX_COST: Duration = Duration::from_micros(15);

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Transfer {
    Read,
    Write,
}

impl World {
    /// Adds the work of reading or writing `bytes`, and that of the messages that they complete.
    pub(super) fn add_message_work(&mut self, socket: SocketId, transfer: Transfer, bytes: &[u8]) {
        let [node, _] = self.get_end_nodes(socket);
        if !self.has_host(node) {
            return;
        }
        let (mut data_cost, mut control_cost) = (KILOBYTE_COST * bytes.len() as u32 / 1000, Duration::ZERO);
        let mut buffer = mem::take(&mut self.get_socket_mut(socket).partial_messages[transfer as usize]);
        buffer.extend_from_slice(bytes);
        let (mut remainder, thread) = (&buffer[..], self.get_thread_mut(node));
        while let Some(message) = take_message(&mut remainder) {
            *thread.message_counts.entry((transfer, get_message_name(&message))).or_default() += 1;
            match &message {
                Message::Chunk(chunk) => data_cost += RECORD_COST * u32::from(chunk.record_count),
                message => control_cost += compute_control_cost(message),
            }
        }
        thread.control_cost += control_cost;
        buffer.drain(..buffer.len() - remainder.len());
        self.get_socket_mut(socket).partial_messages[transfer as usize] = buffer;
        self.add_work(node, data_cost);
    }

    /// Adds the control work of an iteration of `node`, in which its endpoint has counted `counted_work`. Both estimates
    /// include the handling of messages, and only the counted one includes scans, so the greater applies.
    pub(super) fn add_control_work(&mut self, node: NodeId, counted_work: Duration) {
        if self.has_host(node) {
            let message_cost = mem::take(&mut self.get_thread_mut(node).control_cost);
            self.add_work(node, message_cost.max(counted_work));
        }
    }
}

fn get_message_name(message: &Message<'_>) -> &'static str {
    match message {
        Message::Chunk(_) => "CHUNK",
        Message::Session(SessionMessage::Query(query)) => (&query.body).into(),
        Message::Session(message) => message.into(),
        Message::Track(message) => message.into(),
    }
}

/// The sender and the receiver each have this cost.
fn compute_control_cost(message: &Message<'_>) -> Duration {
    match message {
        Message::Track(TrackMessage::Edit { edit, .. }) => {
            CONTROL_COST + PREFIX_COST * (edit.remove.len() + edit.add.len()) as u32
        }
        Message::Track(TrackMessage::Unpark { runs, .. }) => {
            CONTROL_COST * runs.iter().map(|run| run.count).sum::<u64>() as u32
        }
        Message::Session(SessionMessage::Overdue(overdue)) => {
            CONTROL_COST + RECORD_COST * overdue.tracks.len() as u32
        }
        _ => CONTROL_COST,
    }
}
