//! The session messages that are not built from state, for one session (D11).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use crate::SessionId;
use crate::batch::Batch;
use crate::session::LinkShares;
use crate::wire::{Query, SessionMessage};

/// From this size, a queue drops the messages that their senders repeat. It holds about 4,096 `SEEK`s.
const MAX_REPEATED_BYTES: usize = 512 * 1024;
/// A sender may have this many queries although others have queued [`MAX_REPEATED_BYTES`].
const RESERVED_QUERY_COUNT: usize = 4;
/// Bounds the queries of all senders, the reserved ones included.
const MAX_QUERY_BYTES: usize = 4 * MAX_REPEATED_BYTES;
/// A session is closed once its messages that cannot be dropped exceed this.
pub const MAX_OUTBOX_BYTES: usize = 8 * 1024 * 1024;
/// The memory of a queued message, other than its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = 32;

#[derive(Debug)]
struct EncodedMessage(Box<[u8]>);

impl EncodedMessage {
    fn new(message: SessionMessage<'_>) -> Self {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        Self(bytes.into())
    }

    fn count_bytes(&self) -> usize {
        MESSAGE_OVERHEAD_BYTES + self.0.len()
    }
}

#[derive(Debug, Default)]
pub struct Outbox {
    messages: VecDeque<EncodedMessage>,
    message_bytes: usize,
    /// By the session on which the question entered the mesh. No queue is empty.
    queries: BTreeMap<Option<SessionId>, VecDeque<EncodedMessage>>,
    query_bytes: usize,
    last_sender: Option<SessionId>,
}

fn get_sender(query: &Query) -> Option<SessionId> {
    query.return_path.first().copied()
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.queries.is_empty()
    }

    pub fn count_query_bytes(&self) -> usize {
        self.query_bytes
    }

    pub fn has_overflowed(&self) -> bool {
        self.message_bytes > MAX_OUTBOX_BYTES
    }

    pub fn has_message_capacity(&self) -> bool {
        self.message_bytes < MAX_REPEATED_BYTES
    }

    pub fn has_query_capacity(&self, query: &Query) -> bool {
        let sender_count = self.queries.get(&get_sender(query)).map_or(0, VecDeque::len);
        self.query_bytes
            < if sender_count < RESERVED_QUERY_COUNT { MAX_QUERY_BYTES } else { MAX_REPEATED_BYTES }
    }

    pub fn push_message(&mut self, message: SessionMessage<'_>) {
        let message = EncodedMessage::new(message);
        self.message_bytes += message.count_bytes();
        self.messages.push_back(message);
    }

    /// Drops `query` if there is no capacity for it.
    pub fn try_push_query(&mut self, query: Box<Query>) {
        if self.has_query_capacity(&query) {
            let (sender, message) = (get_sender(&query), EncodedMessage::new(SessionMessage::Query(query)));
            self.query_bytes += message.count_bytes();
            self.queries.entry(sender).or_default().push_back(message);
        }
    }

    /// Returns whether `shares` allow any of the queued output.
    pub fn has_due_output(&self, shares: &LinkShares, has_records: bool) -> bool {
        (!self.messages.is_empty() && shares.control.count_free_bytes(has_records) > 0)
            || (!self.queries.is_empty()
                && shares.query_window.is_open()
                && shares.queries.count_free_bytes(has_records) > 0)
    }

    /// Writes what `shares` allow: the messages, and then the queries that fit in the send window.
    pub fn write_output(&mut self, batch: &mut Batch<'_>, shares: &mut LinkShares, has_records: bool) {
        shares.control.limit_output(batch, has_records, |batch| {
            while batch.has_capacity()
                && let Some(message) = self.messages.pop_front()
            {
                self.message_bytes -= message.count_bytes();
                batch.write_encoded_message(&message.0);
            }
        });
        shares.queries.limit_output(batch, has_records, |batch| {
            while batch.has_capacity()
                && shares.query_window.is_open()
                && batch.count_free_window_bytes() > 0
                && let Some(query) = self.pop_query()
            {
                self.query_bytes -= query.count_bytes();
                shares.query_window.add_bytes(query.0.len());
                batch.write_encoded_message(&query.0);
            }
        });
    }

    /// Serves the senders in round-robin order.
    fn pop_query(&mut self) -> Option<EncodedMessage> {
        let later_senders = self.queries.range((Bound::Excluded(self.last_sender), Bound::Unbounded));
        self.last_sender = *later_senders.chain(&self.queries).next()?.0;
        let queue = self.queries.get_mut(&self.last_sender)?;
        let query = queue.pop_front();
        if queue.is_empty() {
            self.queries.remove(&self.last_sender);
        }
        query
    }
}
