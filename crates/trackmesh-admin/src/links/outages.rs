//! Since when and why a relay lacks each link that it has had, or is configured to have.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Display;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trackmesh_proto::status::LinkSample;

use super::LinkStatus;

/// How long a lost peer is listed if this relay does not dial it. It may have been retired.
pub(crate) const LOSS_LIFETIME: Duration = Duration::from_secs(3600);
/// Bounds memory if peers keep changing their ids. The oldest loss is dropped first.
pub(crate) const MAX_LOSSES: usize = 4096;

/// The relay's driver reports each change of a link, and each failed dial.
#[derive(Default)]
pub struct Outages {
    /// By relay id.
    losses: Mutex<HashMap<String, (Failure, Loss)>>,
    /// By configured address.
    dials: Mutex<HashMap<String, Dial>>,
}

#[derive(Default)]
struct Dial {
    /// The relay that last answered at the address.
    peer: Option<String>,
    /// The time of the first failure since that answer, and the reason of the latest.
    failure: Option<Failure>,
    /// The id of the session that awaits an answer. It becomes a link before the answer is recorded.
    session: Option<u64>,
}

/// How the last session with a relay has ended.
pub struct Loss {
    pub admin_address: String,
    /// Whether either end has closed it on purpose.
    pub is_intended: bool,
    /// Whether the peer has shut down.
    pub is_drained: bool,
}

struct Failure {
    since: Instant,
    reason: String,
}

impl Outages {
    /// Records that the relay `peer` has answered at the configured `address`.
    pub fn record_answer(&self, address: &str, peer: &str) {
        self.dials.lock().insert(address.into(), Dial { peer: Some(peer.into()), ..Dial::default() });
    }

    /// Returns the relay that has last answered at `address`.
    pub fn get_peer(&self, address: &str) -> Option<String> {
        self.dials.lock().get(address)?.peer.clone()
    }

    pub fn record_connection(&self, address: &str, session: u64) {
        self.dials.lock().entry(address.into()).or_default().session = Some(session);
    }

    pub fn record_dial_failure(&self, address: &str, reason: impl Display) {
        let mut dials = self.dials.lock();
        let failure = &mut dials.entry(address.into()).or_default().failure;
        let since = failure.as_ref().map_or_else(Instant::now, |failure| failure.since);
        *failure = Some(Failure { since, reason: format!("cannot connect to {address}: {reason}") });
    }

    /// Forgets a configured `address` that is no longer dialled.
    pub fn remove_address(&self, address: &str) {
        self.dials.lock().remove(address);
    }

    /// Records that an established session with the relay `peer` has closed.
    pub fn record_loss(&self, peer: &str, reason: impl Display, loss: Loss) {
        let mut losses = self.losses.lock();
        if losses.len() == MAX_LOSSES {
            let oldest_time = losses.values().map(|(failure, _)| failure.since).min();
            losses.retain(|_, (failure, _)| Some(failure.since) > oldest_time);
        }
        losses.insert(peer.into(), (Failure { since: Instant::now(), reason: reason.to_string() }, loss));
    }

    /// Lists the peers that have none of `open_links`. `peer_addresses` are the configured ones.
    pub(super) fn list_down_links(
        &self,
        peer_addresses: &[String],
        open_links: &[LinkSample],
    ) -> Vec<LinkStatus> {
        let (losses, mut dials) = (self.losses.lock(), self.dials.lock());
        dials.retain(|address, _| peer_addresses.contains(address));
        let recent_losses = losses
            .iter()
            .filter(|(_, (failure, loss))| !loss.is_intended && failure.since.elapsed() < LOSS_LIFETIME);
        let mut peers = BTreeMap::from_iter(recent_losses.map(|(peer, _)| (peer, None)));
        let is_linked =
            |dial: &Dial| dial.session.is_some_and(|id| open_links.iter().any(|link| link.session == id));
        peers.extend(
            dials
                .iter()
                .filter(|(_, dial)| !is_linked(dial))
                .map(|(address, dial)| (dial.peer.as_ref().unwrap_or(address), Some(address))),
        );
        for link in open_links {
            peers.remove(&link.peer);
        }
        let build_status = |(peer, address): (&String, Option<&String>)| {
            let (failure, loss) = losses.get(peer).map(|(failure, loss)| (failure, loss)).unzip();
            let failures = [failure, address.and_then(|address| dials[address].failure.as_ref())];
            let failures = failures.iter().flatten();
            Some(LinkStatus {
                peer: peer.clone(),
                duration_ms: failures.clone().next()?.since.elapsed().as_millis() as u64,
                reason: Some(Vec::from_iter(failures.map(|failure| &*failure.reason)).join("; ")),
                redial_address: address.cloned(),
                last_admin_address: loss.map(|loss| loss.admin_address.clone()),
                is_drained: loss.is_some_and(|loss| loss.is_drained),
                ..LinkStatus::default()
            })
        };
        peers.into_iter().filter_map(build_status).collect()
    }
}
