//! Which of the application's writes a relay has read (D9).

use std::collections::BTreeMap;

use crate::Timestamp;
use crate::session::Session;

/// A point in the application's sequence of writes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Checkpoint {
    pub write_count: u64,
    pub time: Timestamp,
}

#[derive(Debug)]
pub(super) struct Confirmations {
    /// Frames and track ends that the application has written.
    write_count: u64,
    /// Payload written since the session last had nothing to send.
    unsent_bytes: usize,
    /// For offsets in the session's output: the writes that precede each.
    checkpoints: BTreeMap<u64, Checkpoint>,
    /// The newest checkpoint that an earlier session's relay has read.
    confirmed: Checkpoint,
}

impl Confirmations {
    pub fn new(now: Timestamp) -> Self {
        Self {
            write_count: 0,
            unsent_bytes: 0,
            checkpoints: BTreeMap::new(),
            confirmed: Checkpoint { write_count: 0, time: now },
        }
    }

    pub fn count_writes(&self) -> u64 {
        self.write_count
    }

    /// Counts a write, and returns the point after it.
    #[inline]
    pub fn add_write(&mut self, now: Timestamp, byte_count: usize) -> Checkpoint {
        self.write_count += 1;
        self.unsent_bytes += byte_count;
        Checkpoint { write_count: self.write_count, time: now }
    }

    pub fn count_unsent_bytes(&self, session: Option<&Session>) -> usize {
        let bytes_sent = session.map_or(0, |session| session.detector.count_sent_bytes());
        let idle_offset = self.checkpoints.last_key_value().map_or(0, |(offset, _)| *offset);
        self.unsent_bytes.saturating_sub(bytes_sent.saturating_sub(idle_offset) as usize)
    }

    /// Returns the newest point that the relay of `session`, or of an earlier one, has read.
    pub fn get_confirmed(&self, session: Option<&Session>) -> Checkpoint {
        let offset = session.map(|session| session.detector.count_acknowledged_bytes());
        offset
            .and_then(|offset| self.checkpoints.range(..=offset).next_back())
            .map_or(self.confirmed, |entry| *entry.1)
    }

    /// Records that the first `stream_bytes` of `session` contain every write so far.
    pub fn handle_idle(&mut self, now: Timestamp, session: &Session, stream_bytes: u64) {
        self.unsent_bytes = 0;
        self.checkpoints.insert(stream_bytes, Checkpoint { write_count: self.write_count, time: now });
        while self
            .checkpoints
            .keys()
            .nth(1)
            .is_some_and(|offset| *offset <= session.detector.count_acknowledged_bytes())
        {
            self.checkpoints.pop_first();
        }
    }

    pub fn handle_closed(&mut self, session: &Session) {
        self.confirmed = self.get_confirmed(Some(session));
        self.checkpoints.clear();
    }
}
