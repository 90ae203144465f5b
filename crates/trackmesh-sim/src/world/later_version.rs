//! Makes a node look like a later wire version, by rewriting the messages on its connections.

use std::collections::VecDeque;

use trackmesh_proto::limits::MAX_MESSAGE_BYTES;
use trackmesh_proto::status::SessionStatus;
use trackmesh_proto::wire::{Message, Parameters, Reader, SessionMessage, TrackMessage, Writer};
use trackmesh_proto::{InterestClass, Scope};

use super::{NodeConfig, NodeId, SocketId, World, take_message};

/// This version knows no optional message, parameter or routing entry of this type.
const UNKNOWN_TYPE: u8 = 0x7e;
const UNKNOWN_VALUE: &[u8] = b"v4";
/// A mode that this version does not define.
const UNKNOWN_CLASS: InterestClass = InterestClass(1);

/// The state of one direction of a connection.
#[derive(Default)]
pub(super) struct Rewriter {
    partial_message: Vec<u8>,
    /// The end of each message that the peer has not acknowledged.
    message_ends: VecDeque<Offset>,
    acknowledged: Offset,
}

/// A position in the stream, before and after the rewrite.
#[derive(Clone, Copy, Default)]
struct Offset {
    original: u64,
    rewritten: u64,
}

impl Rewriter {
    fn push_message(&mut self, original_bytes: usize, rewritten_bytes: usize) {
        let start = self.message_ends.back().unwrap_or(&self.acknowledged);
        self.message_ends.push_back(Offset {
            original: start.original + original_bytes as u64,
            rewritten: start.rewritten + rewritten_bytes as u64,
        });
    }

    /// Converts the peer's `bytes_read` to a count of original bytes. A partly read message stays partly read.
    fn translate_ack(&mut self, bytes_read: u64) -> u64 {
        while let Some(end) = self.message_ends.pop_front_if(|end| end.rewritten <= bytes_read) {
            self.acknowledged = end;
        }
        let offset = self.acknowledged.original + (bytes_read - self.acknowledged.rewritten);
        self.message_ends.front().map_or(offset, |end| offset.min(end.original - 1))
    }
}

impl World {
    /// Makes `node` offer a higher version, and send unknown parameters, optional messages, routing entries
    /// and routing fields. A subscriber also requests an unknown class. Call it before `node` has a connection,
    /// which may be before it is added.
    pub fn emulate_later_version(&mut self, node: NodeId) {
        self.later_version_nodes.insert(node);
    }

    fn has_unknown_class(&self, node: NodeId) -> bool {
        self.later_version_nodes.contains(&node) && matches!(self.get_config(node), NodeConfig::Subscriber(_))
    }

    /// Clears the route digests of a session of `node` whose ends see different classes, because they hash the class.
    pub(super) fn mask_route_digests(&self, node: NodeId, session: &mut SessionStatus) {
        let mut added_nodes = self.later_version_nodes.range(..NodeId(self.nodes.len())).copied();
        if added_nodes
            .any(|end| self.has_unknown_class(end) && (end == node || self.get_name(end) == session.peer))
        {
            session.inbound.route_digest.clear();
            session.outbound.route_digest.clear();
        }
    }

    /// Returns the bytes that replace `batch`, or `None` if neither end emulates a later version.
    pub(super) fn rewrite_batch(&mut self, socket: SocketId, batch: &[u8]) -> Option<Vec<u8>> {
        let nodes = self.get_end_nodes(socket);
        let is_later = nodes.map(|node| self.later_version_nodes.contains(&node));
        if is_later == [false; 2] {
            return None;
        }
        let has_unknown_class = nodes.map(|node| self.has_unknown_class(node));
        let input = [&self.get_socket_mut(socket).rewriter.partial_message, batch].concat();
        let (mut remainder, mut output) = (&input[..], Vec::new());
        while let (input_length, Some(mut message)) = (remainder.len(), take_message(&mut remainder)) {
            let output_length = output.len();
            if let Message::Session(SessionMessage::Ack { bytes_read }) = &mut message {
                *bytes_read = self.get_socket_mut(socket.get_peer()).rewriter.translate_ack(*bytes_read);
            }
            if let Some(scope) = find_scope(&mut message) {
                *scope = scope.with_class(match (has_unknown_class, scope.get_class()) {
                    ([true, _], InterestClass::ALL_RECORDS) => UNKNOWN_CLASS,
                    ([_, true], UNKNOWN_CLASS) => InterestClass::ALL_RECORDS,
                    (_, class) => class,
                });
            }
            if is_later[0] {
                encode_with_extensions(message, &mut output);
            } else {
                message.encode(&mut output);
            }
            let rewriter = &mut self.get_socket_mut(socket).rewriter;
            rewriter.push_message(input_length - remainder.len(), output.len() - output_length);
        }
        self.get_socket_mut(socket).rewriter.partial_message = remainder.to_vec();
        Some(output)
    }
}

fn find_scope<'a>(message: &'a mut Message<'_>) -> Option<&'a mut Scope> {
    match message {
        Message::Session(SessionMessage::Query(query)) => Some(&mut query.scope),
        Message::Track(TrackMessage::Edit { edit, .. }) => Some(&mut edit.scope),
        Message::Track(TrackMessage::Announce(announce)) => Some(&mut announce.scope),
        Message::Track(TrackMessage::Fetch(fetch)) => Some(&mut fetch.range.scope),
        Message::Track(
            TrackMessage::Synced { scope, .. }
            | TrackMessage::Unpark { scope, .. }
            | TrackMessage::Withdraw { scope, .. },
        ) => Some(scope),
        _ => None,
    }
}

fn encode_with_extensions(mut message: Message<'_>, output: &mut Vec<u8>) {
    let build_parameters = || Parameters::new(UNKNOWN_TYPE, UNKNOWN_VALUE);
    match &mut message {
        Message::Session(SessionMessage::Hello(hello)) => {
            hello.max_version += 1;
            hello.parameters = build_parameters();
        }
        Message::Session(SessionMessage::Ack { .. }) | Message::Track(TrackMessage::Marker { .. }) => {
            SessionMessage::Unknown { message_type: UNKNOWN_TYPE, body: UNKNOWN_VALUE }.encode(output)
        }
        // The extensions at most double the entries.
        Message::Session(SessionMessage::Routing(body)) if body.len() < MAX_MESSAGE_BYTES / 3 => {
            return SessionMessage::Routing(&extend_routing_entries(body)).encode(output);
        }
        Message::Track(TrackMessage::Edit { edit, .. }) => edit.parameters = build_parameters(),
        Message::Track(TrackMessage::Announce(announce)) => announce.metadata.parameters = build_parameters(),
        _ => {}
    }
    message.encode(output);
}

/// Returns an unknown entry, then each entry of `body` with an appended field.
fn extend_routing_entries(body: &[u8]) -> Vec<u8> {
    let (mut reader, mut output) = (Reader::new(body), Vec::new());
    let entries =
        std::iter::from_fn(|| Some((reader.read_u8().ok()?, reader.read_body().ok()?.read_remaining())));
    for (entry_type, fields) in [(UNKNOWN_TYPE, &[][..])].into_iter().chain(entries) {
        output.write_framed(|body| {
            body.extend(fields.iter().chain(UNKNOWN_VALUE));
            entry_type
        });
    }
    output
}
