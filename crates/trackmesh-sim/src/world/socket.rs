//! Links, the connections on them, and the movement of bytes between their sockets.

use std::hash::Hasher;

use bytes::Bytes;
use trackmesh_proto::{SessionId, Timestamp};

use super::cpu_cost::{TRANSFER_COST, Transfer};
use super::later_version::Rewriter;
use super::pipe::Pipe;
use super::{DiallerId, LinkConfig, NodeId, Task, World};

/// Arrays of two are indexed by side: 0 is the dialler and 1 is the listener.
pub(super) struct Link {
    pub nodes: [NodeId; 2],
    pub config: LinkConfig,
    /// The number of cuts in force on what each side sends.
    pub cut_counts: [u32; 2],
    pub written_bytes: [u64; 2],
    pub connections: Vec<u32>,
}

impl Link {
    pub fn new(nodes: [NodeId; 2], config: LinkConfig) -> Self {
        Self { nodes, config, cut_counts: [0; 2], written_bytes: [0; 2], connections: Vec::new() }
    }
}

pub(super) struct Connection {
    pub link: usize,
    pub dialler: DiallerId,
    /// The index of `link` in the dialler's policy.
    pub target: usize,
    pub sockets: [Socket; 2],
}

#[derive(Default)]
pub(super) struct Socket {
    pub output: Pipe,
    /// The start of a written message, kept only while messages are inspected.
    pub uninspected_output: Vec<u8>,
    /// On a host, the start of a message for each kind of [`Transfer`].
    pub partial_messages: [Vec<u8>; 2],
    pub rewriter: Rewriter,
    /// `None` before the process accepts the connection and after it closes the socket.
    pub session: Option<SessionId>,
    pub is_closed: bool,
    /// Whether the session has output that waits for room.
    pub is_blocked: bool,
    /// The earliest next read of a process with a limited read rate.
    pub next_read_at: Timestamp,
}

/// One end of a connection. A task with a stale id causes at most a spurious wake-up.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct SocketId {
    pub connection: u32,
    pub is_listener: bool,
}

impl SocketId {
    pub fn get_side(self) -> usize {
        self.is_listener.into()
    }

    pub fn get_peer(self) -> Self {
        Self { is_listener: !self.is_listener, ..self }
    }
}

impl World {
    pub(super) fn get_connection(&self, socket: SocketId) -> &Connection {
        &self.connections[socket.connection as usize]
    }

    pub(super) fn get_socket_mut(&mut self, socket: SocketId) -> &mut Socket {
        &mut self.connections[socket.connection as usize].sockets[socket.get_side()]
    }

    pub(super) fn get_link(&self, socket: SocketId) -> &Link {
        &self.links[self.get_connection(socket).link]
    }

    /// Returns the node of `socket`, and that of its peer.
    pub(super) fn get_end_nodes(&self, socket: SocketId) -> [NodeId; 2] {
        [socket, socket.get_peer()].map(|end| self.get_link(end).nodes[end.get_side()])
    }

    pub(super) fn write_bytes(&mut self, socket: SocketId, bytes: &[u8]) {
        let rewritten_bytes = self.rewrite_batch(socket, bytes);
        let bytes = rewritten_bytes.as_deref().unwrap_or(bytes);
        if bytes.is_empty() {
            return;
        }
        self.digest.write_u64(self.now.as_micros());
        self.digest.write(bytes);
        self.inspect_batch(socket, bytes);
        self.add_work(self.get_end_nodes(socket)[0], TRANSFER_COST);
        self.add_message_work(socket, Transfer::Write, bytes);
        let link = self.get_connection(socket).link;
        self.links[link].written_bytes[socket.get_side()] += bytes.len() as u64;
        self.get_socket_mut(socket).output.write(Bytes::copy_from_slice(bytes));
        self.transmit_segments(socket);
    }

    /// Transmits what capacity and the window allow, and wakes a writer that waits for room.
    pub(super) fn transmit_segments(&mut self, id: SocketId) {
        let Some(connection) = self.connections.get_mut(id.connection as usize) else { return };
        let link = &self.links[connection.link];
        let socket = &mut connection.sockets[id.get_side()];
        let uplink = &mut self.nodes[link.nodes[id.get_side()].0].uplink;
        while let Some((free_at, arrival)) =
            socket.output.transmit_segment(self.now, &link.config, uplink.as_mut(), &mut self.rng)
        {
            self.tasks.push(std::cmp::Reverse((arrival, Task::Read(id.get_peer()))));
            if free_at > self.now {
                self.tasks.push(std::cmp::Reverse((free_at, Task::Transmit(id))));
            }
        }
        if socket.is_blocked
            && socket.output.get_room(&link.config) > 0
            && let Some(session) = socket.session
        {
            socket.is_blocked = false;
            let node = link.nodes[id.get_side()];
            self.get_process_mut(node).driver.writable.push(session);
            self.wake_node(node);
        }
    }

    pub(super) fn mark_readable(&mut self, socket: SocketId) {
        if let Some(connection) = self.connections.get(socket.connection as usize)
            && connection.sockets[socket.get_side()].session.is_some()
        {
            let node = self.links[connection.link].nodes[socket.get_side()];
            self.get_process_mut(node).driver.readable.push(socket);
            self.wake_node(node);
        }
    }

    /// Closes `id`. The peer reads the end of the stream after the unsent bytes.
    pub(super) fn close_socket(&mut self, id: SocketId) {
        let socket = self.get_socket_mut(id);
        socket.session = None;
        socket.is_closed = true;
        if self.get_socket_mut(id.get_peer()).is_closed {
            let link = self.connections.remove(id.connection as usize).link;
            self.links[link].connections.retain(|connection| *connection != id.connection);
        } else {
            self.get_socket_mut(id).output.write(Bytes::new());
            self.transmit_segments(id);
        }
    }
}
