//! The peer's resume cursors (D4). They only save bandwidth, so dropping one is safe.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::store::Track;
use crate::{Epoch, Path, Seq, Timestamp};

const ENTRY_OVERHEAD_BYTES: usize = 64;

#[derive(Debug, Default)]
pub(super) struct ResumeCursors {
    cursors: BTreeMap<(Epoch, Path), Seq>,
    byte_count: usize,
    last_insert_at: Timestamp,
}

impl ResumeCursors {
    /// A table that holds `max_bytes` is emptied first.
    pub fn insert(&mut self, context: &mut Context, key: (Epoch, Path), seq: Seq, max_bytes: usize) {
        if self.byte_count >= max_bytes {
            self.clear(context);
        }
        let entry_bytes = ENTRY_OVERHEAD_BYTES + key.1.as_str().len();
        if self.cursors.insert(key, seq).is_none() {
            self.byte_count += entry_bytes;
        }
        self.last_insert_at = context.now;
    }

    pub fn remove(&mut self, track: &Track) -> Option<Seq> {
        if self.cursors.is_empty() {
            return None;
        }
        let seq = self.cursors.remove(&(track.epoch, track.path.clone()))?;
        self.byte_count -= ENTRY_OVERHEAD_BYTES + track.path.as_str().len();
        Some(seq)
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
