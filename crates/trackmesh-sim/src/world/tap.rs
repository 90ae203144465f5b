//! Optional inspection of the messages that nodes write.

use std::time::Duration;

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

/// Iterates over the messages at the start of `bytes` that are whole and valid.
pub fn iter_messages(mut bytes: &[u8]) -> impl Iterator<Item = Message<'_>> {
    std::iter::from_fn(move || {
        let (message, byte_count) = Message::decode(bytes).ok()??;
        bytes = &bytes[byte_count..];
        Some(message)
    })
}

impl World {
    /// Starts to count payloads that are sent to a relay which was sent them within `window`.
    pub fn enable_duplicate_detection(&mut self, window: Duration) {
        self.duplicate_detector =
            Some(DuplicateDetector { window, send_times: FxHashMap::default(), duplicate_bytes: 0 });
    }

    /// Returns the bytes counted since [`Self::enable_duplicate_detection`].
    pub fn get_duplicate_bytes(&self) -> u64 {
        self.duplicate_detector.as_ref().map_or(0, |detector| detector.duplicate_bytes)
    }

    pub(super) fn inspect_batch(&mut self, socket: SocketId, batch: &[u8]) {
        let [sender, receiver] =
            [socket, socket.get_peer()].map(|end| self.get_link(end).nodes[end.get_side()]);
        if self.is_verbose {
            for message in iter_messages(batch) {
                let text = describe_message(&message);
                self.log_line(format_args!(
                    "{} -> {} {text}",
                    self.get_name(sender),
                    self.get_name(receiver)
                ));
            }
        }
        if self.is_relay(receiver)
            && let Some(detector) = &mut self.duplicate_detector
        {
            for message in iter_messages(batch) {
                if let Message::Record(record) = message
                    && let Some(key) = record.payload.first_chunk()
                    && let Some(sent_at) = detector.send_times.insert((receiver, *key), self.now)
                    && self.now < sent_at + detector.window
                {
                    detector.duplicate_bytes += record.payload.len() as u64;
                }
            }
        }
    }
}

fn describe_message(message: &Message<'_>) -> String {
    match message {
        Message::Record(Record { alias, kind, has_more_fragments, payload }) => {
            let suffix = if *has_more_fragments { ", more fragments" } else { "" };
            format!("Record alias {alias} {kind:?}, {} bytes{suffix}", payload.len())
        }
        Message::Session(SessionMessage::Routing(body)) => format!("Routing {}", body.escape_ascii()),
        Message::Session(message) => format!("{message:?}"),
        Message::Plane(plane, message) => format!("{plane:?} {message:?}"),
    }
}
