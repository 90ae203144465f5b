//! The peer's resume cursors (D4). They only save bandwidth, so dropping one is safe.

use std::hash::BuildHasher;

use super::Responder;
use crate::budget::SLICE_LENGTH;
use crate::collections::ShardedMap;
use crate::context::Context;
use crate::store::Track;
use crate::wire::Resume;
use crate::{Epoch, Path, Seq, Timestamp};

const ENTRY_OVERHEAD_BYTES: usize = 80;
/// Each listing of a failover empties the table, which would grow again in five steps.
const INITIAL_CAPACITY: usize = 56;

#[derive(Debug, Default)]
pub(super) struct ResumeCursors {
    /// By epoch and the hash of the path. A collision would cost the peer a fetch or some duplicates.
    cursors: ShardedMap<(Epoch, u64), ResumeCursor>,
    path_hasher: foldhash::quality::RandomState,
    /// The first of those that no edit has followed yet.
    new_cursors: Vec<Resume>,
    byte_count: usize,
    last_insert_at: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct ResumeCursor {
    pub seq: Seq,
    /// A reader waits at `seq` for as long as its route is pending (E7).
    pub required_until: Timestamp,
}

impl ResumeCursors {
    /// A table that holds `max_bytes` is emptied first.
    pub fn insert(&mut self, context: &mut Context, resume: Resume, max_bytes: usize) {
        if self.byte_count >= max_bytes {
            self.clear();
        }
        if self.cursors.is_empty() {
            self.cursors.reserve(INITIAL_CAPACITY);
        }
        let required_until = context.now + context.timers.get_pending_timeout() * resume.is_required.into();
        let (key, cursor) =
            (self.compute_key(resume.epoch, &resume.path), ResumeCursor { seq: resume.seq, required_until });
        if let Some(previous) = self.cursors.get_mut(&key) {
            // The peer's own cursor may follow a later one that it has passed on.
            *previous = cursor.max(*previous);
        } else {
            self.cursors.insert(key, cursor);
            self.byte_count += ENTRY_OVERHEAD_BYTES + resume.path.as_str().len();
        }
        self.last_insert_at = context.now;
        if resume.is_required && self.new_cursors.len() < SLICE_LENGTH {
            self.new_cursors.push(resume);
        }
    }

    pub fn remove(&mut self, track: &Track) -> Option<ResumeCursor> {
        if self.cursors.is_empty() {
            return None;
        }
        let cursor = self.cursors.remove(&self.compute_key(track.epoch, &track.path))?;
        self.byte_count = self.byte_count.saturating_sub(ENTRY_OVERHEAD_BYTES + track.path.as_str().len());
        Some(cursor)
    }

    fn compute_key(&self, epoch: Epoch, path: &Path) -> (Epoch, u64) {
        (epoch, self.path_hasher.hash_one(path))
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub fn expire(&mut self, context: &mut Context) {
        if context.now >= self.last_insert_at + context.timers.retention {
            self.clear();
        }
    }
}

impl Responder {
    /// Returns a slice of the required resume cursors that have arrived since the last call.
    pub fn take_new_resume_cursors(&mut self) -> Vec<Resume> {
        std::mem::take(&mut self.resume_cursors.new_cursors)
    }
}
