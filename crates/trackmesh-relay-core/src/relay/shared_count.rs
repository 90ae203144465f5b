//! A reference count that workers may change under the shared lock, as long as it stays above zero.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use super::demand::Change;

/// It publishes no other data, and the lock orders it with the core's accesses, so every operation is relaxed.
#[derive(Debug, Default)]
pub(super) struct SharedCount(AtomicU32);

impl SharedCount {
    pub fn new(count: u32) -> Self {
        Self(count.into())
    }

    pub fn get(&self) -> usize {
        self.0.load(Relaxed) as usize
    }

    pub fn apply_change(&self, change: Change) {
        match change {
            Change::Add => _ = self.0.fetch_add(1, Relaxed),
            Change::Remove => assert!(self.0.fetch_sub(1, Relaxed) > 0, "a removal follows its addition"),
        }
    }

    /// Applies `change`, unless the count would become zero. Returns whether it has.
    pub fn try_apply_change(&self, change: Change) -> bool {
        let update =
            |count: u32| if change == Change::Add { Some(count + 1) } else { (count > 1).then(|| count - 1) };
        self.0.fetch_update(Relaxed, Relaxed, update).is_ok()
    }
}
