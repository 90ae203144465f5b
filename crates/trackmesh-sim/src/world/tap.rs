//! Optional inspection of the messages that nodes write.

use std::time::Duration;
use trackmesh_proto::wire::Announce;
use trackmesh_proto::wire::TrackMessage;

use rustc_hash::FxHashMap;
use trackmesh_proto::Timestamp;
use trackmesh_proto::wire::{Message, Record, SessionMessage};

use super::{NodeId, SocketId, World};

/// Finds, on the wire, payloads that one relay is sent twice. Their first bytes identify them.
pub(super) struct DuplicateDetector {
    window: Duration,
    send_times: FxHashMap<(NodeId, [u8; 16]), Timestamp>,
    duplicate_bytes: u64,
}

impl DuplicateDetector {
    fn inspect_payload(&mut self, now: Timestamp, receiver: NodeId, payload: &[u8]) {
        if let Some(key) = payload.first_chunk()
            && let Some(sent_at) = self.send_times.insert((receiver, *key), now)
            && now < sent_at + self.window
        {
            self.duplicate_bytes += payload.len() as u64;
        }
    }
}

/// Removes the first message from `bytes`, if it is whole and valid.
pub fn take_message<'a>(bytes: &mut &'a [u8]) -> Option<Message<'a>> {
    let (message, byte_count) = Message::decode(bytes).ok()??;
    *bytes = &bytes[byte_count..];
    Some(message)
}

impl World {
    /// Starts to count payloads that are sent to a relay which was sent them within `window`.
    /// Call it before any connection opens.
    pub fn enable_duplicate_detection(&mut self, window: Duration) {
        self.duplicate_detector =
            Some(DuplicateDetector { window, send_times: FxHashMap::default(), duplicate_bytes: 0 });
    }

    /// Returns the bytes counted since [`Self::enable_duplicate_detection`].
    pub fn get_duplicate_bytes(&self) -> u64 {
        self.duplicate_detector.as_ref().map_or(0, |detector| detector.duplicate_bytes)
    }

    /// Inspects the messages that `batch` completes.
    pub(super) fn inspect_batch(&mut self, socket: SocketId, batch: &[u8]) {
        let [sender, receiver] = self.get_end_nodes(socket);
        let detects_duplicates = self.duplicate_detector.is_some() && self.is_relay(receiver);
        if !(self.is_verbose || detects_duplicates) {
            return;
        }
        let bytes = [&self.get_socket_mut(socket).uninspected_output, batch].concat();
        let mut remainder = &bytes[..];
        while let Some(message) = take_message(&mut remainder) {
            if self.is_verbose {
                let text = describe_message(&message);
                self.log_line(format_args!(
                    "{} -> {} {text}",
                    self.get_name(sender),
                    self.get_name(receiver)
                ));
            }
            if let (Message::Chunk(chunk), Some(detector)) = (message, &mut self.duplicate_detector)
                && detects_duplicates
            {
                chunk
                    .iter_records()
                    .for_each(|record| detector.inspect_payload(self.now, receiver, record.payload));
            }
        }
        self.get_socket_mut(socket).uninspected_output = remainder.to_vec();
    }
}

fn describe_message(message: &Message<'_>) -> String {
    match message {
        Message::Chunk(chunk) => {
            let describe_record = |Record { kind, has_more_fragments, payload }| {
                format!(
                    "{kind:?}, {} bytes{}",
                    payload.len(),
                    if has_more_fragments { ", more fragments" } else { "" }
                )
            };
            format!(
                "Chunk alias {} {}",
                chunk.alias,
                Vec::from_iter(chunk.iter_records().map(describe_record)).join("; ")
            )
        }
        Message::Session(SessionMessage::Routing(body)) => format!("Routing {}", body.escape_ascii()),
        Message::Session(message) => format!("{message:?}"),
        Message::Track(TrackMessage::Announce(Announce {
            scope,
            alias,
            path,
            epoch,
            state,
            is_ended,
            join,
            next_seq,
            end_seq,
            ..
        })) => format!(
            "Announce {scope:x?} alias {alias} {path} {epoch:?} {state:?}, is_ended {is_ended}, {join:?}, seqs {next_seq}..{end_seq}"
        ),
        Message::Track(message) => format!("{message:?}"),
    }
}
