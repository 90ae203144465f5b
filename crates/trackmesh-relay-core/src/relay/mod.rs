//! The relay: it connects the router to the forwarder, and admits peers.

mod admission;
mod awaited_demand;
mod balancer;
mod batching;
mod client_demand;
mod delivery_reports;
mod demand;
mod denial_removals;
mod denials;
mod deny_list_replicas;
mod drain;
mod fan_in;
mod fan_out;
mod forwarder;
mod grant_history;
mod idle_links;
mod inbound_state;
mod lifecycle;
mod link_snapshot;
mod listing_waits;
mod load_admission;
mod local_tracks;
mod new_claims;
mod origin;
mod output;
mod partial_seeks;
mod peers;
mod queries;
mod quotas;
mod recalls;
mod role;
mod route_window;
mod routing_events;
mod scans;
mod shared_claims;
mod shared_count;
mod snapshot;
mod token_limits;
mod track_snapshot;
mod upstream;
mod worker;

use std::sync::Arc;
use std::time::Duration;

pub use self::admission::EXPIRY_CHECK_INTERVAL;
use self::role::Relay;
pub use self::track_snapshot::{TrackScan, TrackView};
pub use self::worker::{RelayWorker, WorkerTurn};
use crate::context::Context;
use crate::engine::{Engine, implement_endpoint};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::node::Node;
use crate::wire::SessionMessage;
use crate::{Authorizer, CacheShortfall, OriginId, Path, RelayConfig, SessionId, Timestamp};

/// The routing of a relay with no more links cannot keep a thread busy.
const MAX_UNFLOODED_LINKS: usize = 8;

/// The state machine of one relay process.
pub struct RelayCore(Engine<Relay>);

implement_endpoint!(RelayCore);

impl RelayCore {
    /// `seed` must be random for each process: it determines the incarnation.
    pub fn new(now: Timestamp, config: RelayConfig, seed: u64) -> Self {
        let origin = OriginId(fastrand::Rng::with_seed(seed).u64(1..=OriginId::MAX.0));
        let mut node = Node::new(Context::new(now, config.timers.clone(), config.limits.clone()));
        let relay = Relay::new(&mut node, config, origin);
        Self(Engine::new(node, relay))
    }

    /// Without an authorizer, every [`crate::Credential::Anonymous`] client is refused.
    pub fn set_authorizer(&mut self, authorizer: Arc<dyn Authorizer>) {
        self.0.role.admission.set_authorizer(authorizer);
    }

    /// Applies all of `config` except `id`, and closes the sessions whose tokens the authorizer no longer accepts.
    pub fn update_config(&mut self, now: Timestamp, config: RelayConfig) {
        self.0.update(now, |relay, node| {
            relay.config = RelayConfig { id: relay.config.id.clone(), ..config };
            relay.apply_config(node);
            relay.close_revoked_sessions(node);
        });
    }

    /// Changes this end's configured cost of a link, and tells the peer.
    pub fn set_link_cost(&mut self, now: Timestamp, session: SessionId, cost: Option<u32>) {
        self.0.update(now, |relay, node| relay.set_link_cost(node, session, cost));
    }

    /// Changes the lag at which the peer of a link skips to the newest group, and tells it.
    pub fn set_max_lag(&mut self, now: Timestamp, session: SessionId, max_lag: Option<Duration>) {
        self.0.update(now, |relay, node| relay.set_max_lag(node, session, max_lag));
    }

    /// Sends the proof of this relay's new certificate, if `session` is an established link and `proof` fits in a message.
    pub fn send_certificate(&mut self, now: Timestamp, session: SessionId, proof: Vec<u8>) {
        self.0.update(now, |_, node| {
            if let Some(slot) = node.find_slot(session).filter(|slot| node.sessions[*slot].has_relay_peer())
                && proof.len() <= MAX_MESSAGE_BYTES
            {
                node.context.send_message(slot, SessionMessage::Certificate(proof));
            }
        });
    }

    pub fn get_incarnation(&self) -> OriginId {
        self.0.role.origin
    }

    /// Returns whether a deny list entry covers `path`.
    pub fn is_denied(&self, path: &Path) -> bool {
        self.0.role.config.denied_prefixes.covers(path)
    }

    /// Returns whether an established session with relay `id` exists, whichever end dialled.
    pub fn has_neighbour(&self, id: &str) -> bool {
        self.0.role.iter_neighbours(&self.0.node).any(|session| session.get_peer().name == id)
    }

    /// Returns whether the link with relay `id` is usable, and that relay does not drain.
    pub fn has_lasting_link(&self, id: &str) -> bool {
        let relay = &self.0.role;
        relay.iter_neighbours(&self.0.node).any(|session| {
            session.get_peer().name == id
                && session.is_usable
                && !relay.recalls.has_received_goaway(session.id)
        })
    }

    /// True once neighbours and publishers have had time to connect (L3), false while it drains or is isolated.
    pub fn is_ready(&self) -> bool {
        matches!(self.0.role.phase, lifecycle::Phase::Ready) && !self.0.role.is_isolated(self.0.node.now())
    }

    /// Returns a value while `cache_bytes` keeps the cache from holding one retention.
    pub fn find_cache_shortfall(&self, now: Timestamp) -> Option<CacheShortfall> {
        self.0.role.forwarder.get_inbound_state().store.find_shortfall(&self.0.node.context, now)
    }

    /// Returns whether the cache has recently evicted records that a session had yet to send. Further input then displaces
    /// more of them, so a driver should favour output.
    pub fn is_evicting_unsent_records(&self) -> bool {
        self.0.role.forwarder.get_inbound_state().store.paces_fetches()
    }

    /// Returns whether running records wait for batches (L10).
    pub fn is_batching(&self) -> bool {
        !self.0.role.batching.interval.is_zero()
    }

    /// Returns whether the relay has many links, and has and requests no track, so that its output is routing.
    pub fn is_routing_only(&self) -> bool {
        let relay = &self.0.role;
        let inbound_state = relay.forwarder.get_inbound_state();
        // `demand` omits the interest in this relay's own tracks.
        relay.neighbours.len() > MAX_UNFLOODED_LINKS
            && inbound_state.demand.len() == 0
            && inbound_state.store.count_cache_bytes() == 0
    }

    /// Raises the transit cost, and tells clients that the process exits within `timeout`.
    pub fn start_drain(&mut self, now: Timestamp, timeout: Duration) {
        self.0.update(now, |relay, node| relay.start_drain(node, timeout));
    }

    /// Returns whether every peer has caught up with this relay's records, and no neighbour routes
    /// through this relay. Clients without a fallback are served until the process exits.
    pub fn is_drained(&self) -> bool {
        self.0.role.is_drained(&self.0.node)
    }
}
