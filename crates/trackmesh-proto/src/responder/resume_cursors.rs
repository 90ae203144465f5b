//! The peer's resume cursors (D4). They only save bandwidth, so dropping one is safe.

use std::collections::BTreeMap;

use super::Responder;
use crate::budget::SLICE_LENGTH;
use crate::context::Context;
use crate::store::Track;
use crate::wire::Resume;
use crate::{Epoch, Path, Seq, Timestamp};

const ENTRY_OVERHEAD_BYTES: usize = 80;

#[derive(Debug, Default)]
pub(super) struct ResumeCursors {
    cursors: BTreeMap<(Epoch, Path), ResumeCursor>,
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
            self.clear(context);
        }
        if resume.is_required && self.new_cursors.len() < SLICE_LENGTH {
            self.new_cursors.push(resume.clone());
        }
        let Resume { path, epoch, seq, is_required } = resume;
        let cursor = self.cursors.entry((epoch, path)).or_insert_with_key(|(_, path)| {
            self.byte_count += ENTRY_OVERHEAD_BYTES + path.as_str().len();
            ResumeCursor::default()
        });
        let required_until = context.now + context.timers.get_pending_timeout() * is_required.into();
        // The peer's own cursor may follow a later one that it has passed on.
        *cursor = ResumeCursor { seq, required_until }.max(*cursor);
        self.last_insert_at = context.now;
    }

    pub fn remove(&mut self, track: &Track) -> Option<ResumeCursor> {
        if self.cursors.is_empty() {
            return None;
        }
        let cursor = self.cursors.remove(&(track.epoch, track.path.clone()))?;
        self.byte_count -= ENTRY_OVERHEAD_BYTES + track.path.as_str().len();
        Some(cursor)
    }

    pub fn clear(&mut self, context: &mut Context) {
        context.free_in_slices(std::mem::take(self).cursors.into_iter());
    }

    pub fn expire(&mut self, context: &mut Context) {
        if context.now >= self.last_insert_at + context.timers.retention {
            self.clear(context);
        }
    }
}

impl Responder {
    /// Returns a slice of the required resume cursors that have arrived since the last call.
    pub fn take_new_resume_cursors(&mut self) -> Vec<Resume> {
        std::mem::take(&mut self.resume_cursors.new_cursors)
    }
}
