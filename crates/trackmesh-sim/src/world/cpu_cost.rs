//! The CPU time of a node's work, for hosts with limited cores (`journal/simulated-cpu.md`).

use std::time::Duration;

use trackmesh_proto::wire::{Message, SessionMessage, TrackMessage};

use super::{SocketId, World, take_message};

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

#[derive(Clone, Copy)]
pub(super) enum Transfer {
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
        let mut cost = KILOBYTE_COST * bytes.len() as u32 / 1000;
        let buffer = &mut self.get_socket_mut(socket).partial_messages[transfer as usize];
        buffer.extend_from_slice(bytes);
        let mut remainder = &buffer[..];
        while let Some(message) = take_message(&mut remainder) {
            cost += compute_message_cost(&message);
        }
        buffer.drain(..buffer.len() - remainder.len());
        self.add_work(node, cost);
    }
}

/// The sender and the receiver each have this cost.
fn compute_message_cost(message: &Message<'_>) -> Duration {
    match message {
        Message::Chunk(chunk) => RECORD_COST * chunk.iter_records().count() as u32,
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
