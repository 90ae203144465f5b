//! Dividing a client's tracks between two sessions, if neither relay can carry them alone (L8).

use super::Client;
use crate::scope::Share;
use crate::slot::Slot;

/// The session that carries each share.
pub(crate) type ShareSlots = [Slot; Share::COUNT];

#[allow(dead_code)]
impl Client {
    /// Returns `None` unless the client is split. Both sessions of a split are active, work, and are in one partition.
    /// The result changes only in `handle_closed`, and in a `select_sessions` that returns true.
    pub fn get_split(&self) -> Option<ShareSlots> {
        None
    }

    /// Counts `byte_count` bytes of `share` that the application has published or received.
    pub fn count_share_bytes(&mut self, _share: Share, _byte_count: usize) {}
}
