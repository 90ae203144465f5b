//! The session messages that are not built from state, for one session (D11).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use crate::SessionId;
use crate::batch::Batch;
use crate::limits::MAX_BATCH_BYTES;
use crate::wire::{Query, SessionMessage};

/// Bounds the memory that a peer can make a relay queue for another.
const MAX_LENGTH: usize = 4096;
/// A sender may have this many queries although others have filled the queue, up to [`MAX_QUERY_COUNT`].
const RESERVED_QUERY_COUNT: usize = 4;
const MAX_QUERY_COUNT: usize = 4 * MAX_LENGTH;
/// While records wait, queries get one in this many bytes.
const BYTES_PER_QUERY_BYTE: usize = 5;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    messages: VecDeque<SessionMessage<'static>>,
    /// By the session on which the question entered the mesh. No queue is empty.
    queries: BTreeMap<Option<SessionId>, VecDeque<Box<Query>>>,
    query_count: usize,
    last_sender: Option<SessionId>,
}

fn get_sender(query: &Query) -> Option<SessionId> {
    query.return_path.first().copied()
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.queries.is_empty()
    }

    pub fn has_message_capacity(&self) -> bool {
        self.messages.len() < MAX_LENGTH
    }

    pub fn has_query_capacity(&self, query: &Query) -> bool {
        let sender_count = self.queries.get(&get_sender(query)).map_or(0, VecDeque::len);
        self.query_count < if sender_count < RESERVED_QUERY_COUNT { MAX_QUERY_COUNT } else { MAX_LENGTH }
    }

    pub fn push_message(&mut self, message: SessionMessage<'static>) {
        self.messages.push_back(message);
    }

    /// Drops `query` if there is no capacity for it.
    pub fn try_push_query(&mut self, query: Box<Query>) {
        if self.has_query_capacity(&query) {
            self.query_count += 1;
            self.queries.entry(get_sender(&query)).or_default().push_back(query);
        }
    }

    /// Writes the messages, and then the queries that `share` and the send window allow.
    pub fn write_output(&mut self, batch: &mut Batch<'_>, share: &mut QueryShare, has_records: bool) {
        while batch.has_capacity()
            && let Some(message) = self.messages.pop_front()
        {
            batch.write_session_message(message);
        }
        while batch.has_capacity()
            && batch.count_free_window_bytes() > 0
            && (!has_records || share.credit >= 0)
            && let Some(query) = self.pop_query()
        {
            let start = batch.len();
            batch.write_session_message(SessionMessage::Query(query));
            if has_records {
                share.credit -= (BYTES_PER_QUERY_BYTE * (batch.len() - start)) as isize;
            }
        }
    }

    /// Serves the senders in round-robin order.
    fn pop_query(&mut self) -> Option<Box<Query>> {
        let later_senders = self.queries.range((Bound::Excluded(self.last_sender), Bound::Unbounded));
        self.last_sender = *later_senders.chain(&self.queries).next()?.0;
        let queue = self.queries.get_mut(&self.last_sender)?;
        let query = queue.pop_front();
        if queue.is_empty() {
            self.queries.remove(&self.last_sender);
        }
        self.query_count -= 1;
        query
    }
}

/// A token bucket that limits queries to one in [`BYTES_PER_QUERY_BYTE`] bytes of a session.
#[derive(Debug, Default)]
pub(crate) struct QueryShare {
    /// In bytes of the session.
    credit: isize,
}

impl QueryShare {
    const MAX_CREDIT: isize = MAX_BATCH_BYTES as isize;

    #[inline]
    pub fn handle_batch(&mut self, byte_count: usize) {
        self.credit = (self.credit + byte_count as isize).min(Self::MAX_CREDIT);
    }
}
