//! The id of a broadcast's source. It stays the same when the encoder moves to another session or gateway.

use std::time::Duration;

use moq_net::Hop;
use tokio::time::Instant;
use trackmesh::Source;

use crate::ids::derive_id;

/// Bounds the time from a retraction until no gateway lists its source as live.
const RETRACTION_TIMEOUT: Duration = Duration::from_secs(20);

/// These bits are zero in the source id of an encoder that has no hop id.
const ANONYMOUS_ID_MASK: u64 = 0xffff;

/// Returns whether two sources of a broadcast have the same id, or are both anonymous and have the same priority.
pub(crate) fn may_be_same_encoder(first: Source, second: Source) -> bool {
    first.id == second.id
        || (first.id | second.id) & ANONYMOUS_ID_MASK == 0 && first.priority == second.priority
}

/// Chooses the source ids of one session.
#[derive(Default)]
pub(super) struct SourceIds {
    last_retraction: Option<Instant>,
}

impl SourceIds {
    pub(super) fn record_retraction(&mut self) {
        self.last_retraction = Some(Instant::now());
    }

    /// Returns the id for broadcast `name` of the encoder `first_hop`. It is random if the encoder is anonymous, or
    /// may have restarted the broadcast: its new group numbers must not continue the old ones.
    pub(super) fn choose_id(&self, name: &str, first_hop: Option<Hop>, priority: u8) -> u64 {
        let may_be_restart = self.last_retraction.is_some_and(|time| time.elapsed() < RETRACTION_TIMEOUT);
        let derive_source_id = |hop: Hop| derive_id(hop.id(), &format!("{priority} {name}"));
        match first_hop {
            None => derive_source_id(Hop::random()) & !ANONYMOUS_ID_MASK,
            Some(_) if may_be_restart => derive_source_id(Hop::random()),
            Some(hop) => derive_source_id(hop),
        }
    }
}
