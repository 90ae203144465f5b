//! The id of a broadcast's source. It stays the same when the encoder moves to another session or gateway.

use std::time::Duration;

use moq_net::Hop;
use tokio::time::Instant;

use crate::ids::derive_id;

/// Bounds the time from a retraction until no gateway lists its source as live.
const RETRACTION_TIMEOUT: Duration = Duration::from_secs(20);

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
        let hop = first_hop.filter(|hop| *hop != Hop::UNKNOWN && !may_be_restart).unwrap_or_else(Hop::random);
        derive_id(hop.id(), &format!("{priority} {name}"))
    }
}
