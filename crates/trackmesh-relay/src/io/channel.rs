//! Messages between two threads, in batches whose buffers return to the sender.
//!
//! A channel holds about a millisecond of work. A longer backlog stays with the sender, where it is ordered by
//! priority, and where a session's bytes accumulate into one message: being late makes a transfer cheaper.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crossbeam_queue::SegQueue;

use super::poller::Notifier;

const FULL_MESSAGE_COUNT: usize = 32;
const FULL_PAYLOAD_BYTES: usize = 128 * 1024;
/// Higher, because these bytes take no room in a CPU cache while they wait.
const FULL_REFERENCED_BYTES: usize = 512 * 1024;

/// Messages of type `M`, each with a payload that may be empty.
pub(super) struct MessageBatch<M> {
    /// Each with the end of its payload.
    messages: Vec<(M, usize)>,
    /// A message's payload is appended before the message is pushed.
    pub payloads: Vec<u8>,
    /// The bytes that the messages refer to, besides their payloads.
    pub referenced_bytes: usize,
}

impl<M> Default for MessageBatch<M> {
    fn default() -> Self {
        Self { messages: Vec::new(), payloads: Vec::new(), referenced_bytes: 0 }
    }
}

impl<M> MessageBatch<M> {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Returns whether no further read or write should be added. Other messages always are.
    pub fn is_full(&self) -> bool {
        self.messages.len() >= FULL_MESSAGE_COUNT
            || self.payloads.len() >= FULL_PAYLOAD_BYTES
            || self.referenced_bytes >= FULL_REFERENCED_BYTES
    }

    pub fn push(&mut self, message: M) {
        self.messages.push((message, self.payloads.len()));
    }

    /// Passes each message and its payload to `handle_message`, and empties the batch.
    pub fn drain(&mut self, mut handle_message: impl FnMut(M, &[u8])) {
        let mut start = 0;
        for (message, end) in self.messages.drain(..) {
            handle_message(message, &self.payloads[std::mem::replace(&mut start, end)..end]);
        }
        self.payloads.clear();
        self.referenced_bytes = 0;
    }
}

struct Shared<M> {
    sent: SegQueue<MessageBatch<M>>,
    returned: SegQueue<MessageBatch<M>>,
    /// Whether the next returned batch must notify the sender.
    is_sender_waiting: AtomicBool,
}

pub(super) struct Sender<M> {
    shared: Arc<Shared<M>>,
    /// The most recently returned batch is last, so that a short queue uses the same few buffers.
    free_batches: Vec<MessageBatch<M>>,
    receiver_notifier: Arc<Notifier>,
}

pub(super) struct Receiver<M> {
    shared: Arc<Shared<M>>,
    sender_notifier: Arc<Notifier>,
}

/// The notifiers are those of the two ends' threads.
pub(super) fn create_channel<M>(
    batch_count: usize,
    sender_notifier: Arc<Notifier>,
    receiver_notifier: Arc<Notifier>,
) -> (Sender<M>, Receiver<M>) {
    let (sent, returned, is_sender_waiting) = Default::default();
    let shared = Arc::new(Shared { sent, returned, is_sender_waiting });
    let free_batches = (0..batch_count).map(|_| MessageBatch::default()).collect();
    (Sender { shared: shared.clone(), free_batches, receiver_notifier }, Receiver { shared, sender_notifier })
}

impl<M> Sender<M> {
    /// Replaces `batch` by an empty one. If the channel is full, it keeps `batch`, and this thread is notified when
    /// there is room.
    pub fn try_send(&mut self, batch: &mut MessageBatch<M>) {
        if batch.is_empty() {
            return;
        }
        if self.free_batches.is_empty() && self.shared.returned.is_empty() {
            self.shared.is_sender_waiting.swap(true, SeqCst);
        }
        self.free_batches.extend(std::iter::from_fn(|| self.shared.returned.pop()));
        if let Some(free_batch) = self.free_batches.pop() {
            self.shared.sent.push(std::mem::replace(batch, free_batch));
            self.receiver_notifier.notify();
        }
    }
}

impl<M> Receiver<M> {
    pub fn is_empty(&self) -> bool {
        self.shared.sent.is_empty()
    }

    /// Passes the oldest batch, if there is one, to `drain_batch`, which empties it.
    pub fn receive_batch<T>(&self, drain_batch: impl FnOnce(&mut MessageBatch<M>) -> T) -> Option<T> {
        let mut batch = self.shared.sent.pop()?;
        let result = drain_batch(&mut batch);
        self.shared.returned.push(batch);
        if self.shared.is_sender_waiting.swap(false, SeqCst) {
            self.sender_notifier.notify();
        }
        Some(result)
    }
}
