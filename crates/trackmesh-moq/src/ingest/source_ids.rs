//! The id of a broadcast's source. It stays the same when the encoder moves to another session or gateway.

use std::collections::HashMap;
use std::time::Duration;

use moq_net::{Hop, Version};
use tokio::time::Instant;

use super::durations::get_drain_timeout;
use crate::ids::{ANONYMOUS_ID_MASK, RUN_ID_MASK, derive_id};

/// Bounds the time from the end of a retracted broadcast's tracks until no gateway lists its source as live.
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);

/// Chooses the source ids of one session.
#[derive(Default)]
pub(super) struct SourceIds {
    /// Until when a retracted broadcast may be listed, by [`get_name_bucket`].
    listing_deadlines: HashMap<u16, Instant>,
}

/// Bounds the memory for a client's retracted names. A collision only causes a random id.
fn get_name_bucket(name: &str) -> u16 {
    derive_id(0, name) as u16
}

impl SourceIds {
    pub(super) fn record_retraction(&mut self, name: &str, version: Version) {
        let deadline = Instant::now() + get_drain_timeout(version) + LISTING_TIMEOUT;
        self.listing_deadlines.insert(get_name_bucket(name), deadline);
    }

    /// Returns the id for broadcast `name` of the encoder `first_hop`, and whether it may continue an earlier session.
    /// It does not if the encoder is anonymous, or may have restarted the broadcast with other group numbers.
    pub(super) fn choose_id(&self, name: &str, first_hop: Option<Hop>, priority: u8) -> (u64, bool) {
        let deadline = self.listing_deadlines.get(&get_name_bucket(name));
        let may_be_restart = deadline.is_some_and(|deadline| Instant::now() < *deadline);
        let derive_source_id = |hop: Hop| derive_id(hop.id(), &format!("{priority} {name}"));
        match first_hop {
            None => (derive_source_id(Hop::random()) & !ANONYMOUS_ID_MASK, false),
            Some(hop) if may_be_restart => (derive_source_id(hop) ^ Hop::random().id() & RUN_ID_MASK, false),
            Some(hop) => (derive_source_id(hop), true),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn broadcast_that_follows_a_draining_one_is_no_continuation() {
        for version in ["moq-lite-04", "moq-lite-06"].map(|name| name.parse().unwrap()) {
            let mut ids = SourceIds::default();
            ids.record_retraction("cam", version);

            tokio::time::sleep(get_drain_timeout(version)).await;

            assert!(!ids.choose_id("cam", Some(Hop::random()), 128).1, "{version}");
        }
    }

    #[test]
    fn retraction_changes_the_id_of_its_own_broadcast_only() {
        let (mut ids, hop) = (SourceIds::default(), Some(Hop::random()));
        let [cam_1, cam_2] = ["cam-1", "cam-2"].map(|name| ids.choose_id(name, hop, 128));

        ids.record_retraction("cam-1", "moq-lite-06".parse().unwrap());

        assert_ne!(ids.choose_id("cam-1", hop, 128).0, cam_1.0);
        assert_eq!(ids.choose_id("cam-2", hop, 128), cam_2);
    }
}
