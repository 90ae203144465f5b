//! Keeping a session with each configured peer.

use std::num::NonZeroU32;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use trackmesh_proto::dial::{DialPolicy, MAX_REDIAL_DELAY};
use trackmesh_proto::{CloseCode, CloseReason, SessionId, SessionOptions};
use trackmesh_service::log_limited;
use trackmesh_transport::{Connector, DialEvent, Resolver};

use crate::config::{PeerConfig, RemoteAddress};
use crate::discovery::spawn_discovery;
use crate::handshake::{PeerIdentity, dial_peer};
use crate::io::Connection;
use crate::relay::Relay;
use crate::session::{Session, close_session};

/// How long the link to a removed peer stays, so that a peer added by the same reload connects first.
const REMOVAL_DELAY: Duration = Duration::from_secs(2);

/// One task for each peer, by its address and whether that has a `count`. It is `None` before the first update.
#[derive(Default)]
pub(crate) struct Diallers(Option<FxHashMap<(RemoteAddress, bool), PeerHandle>>);

impl Diallers {
    /// Starts, updates and stops tasks to match the configuration of `relay`.
    pub fn update_peers(&mut self, relay: &Arc<Relay>) {
        let is_starting = self.0.is_none();
        let (mut previous, handles) =
            (self.0.take().unwrap_or_default(), self.0.insert(FxHashMap::default()));
        for peer in &relay.get_config().peers {
            let key = (peer.address.clone(), peer.count.is_some());
            let handle = previous.remove(&key).unwrap_or_else(|| match peer.count {
                Some(_) => spawn_discovery(relay, peer, is_starting),
                None => spawn_dialler(relay, peer),
            });
            handle.update_peer(peer);
            handles.insert(key, handle);
        }
    }
}

/// Dropping it ends the peer's task.
pub(crate) struct PeerHandle(watch::Sender<PeerConfig>);

impl PeerHandle {
    /// Also returns the task's end.
    pub fn create(peer: &PeerConfig) -> (Self, watch::Receiver<PeerConfig>) {
        let (sender, receiver) = watch::channel(peer.clone());
        (Self(sender), receiver)
    }

    pub fn update_peer(&self, peer: &PeerConfig) {
        self.0.send_if_modified(|current| std::mem::replace(current, peer.clone()) != *peer);
    }
}

pub(crate) fn spawn_dialler(relay: &Arc<Relay>, peer: &PeerConfig) -> PeerHandle {
    let (handle, peer) = PeerHandle::create(peer);
    tokio::spawn(Dialler { relay: relay.clone(), peer }.run());
    handle
}

struct Dialler {
    relay: Arc<Relay>,
    peer: watch::Receiver<PeerConfig>,
}

impl Dialler {
    async fn run(mut self) {
        let address = self.peer.borrow().address.0.clone();
        let resolver = Resolver::new(&address);
        let create_connector = || Connector::new(DialPolicy::for_peer(fastrand::u64(..)));
        let mut connector = create_connector();
        let (mut peer_id, mut logged_error) = (String::new(), None);
        loop {
            let event = tokio::select! {
                biased;
                // The wait fails once the peer is removed from the configuration.
                _ = self.peer.wait_for(|_| false) => return,
                event = connector.receive_event(|_| dial_peer(self.relay.watch_config(), resolver.clone())) => event,
            };
            match event {
                DialEvent::Connected { target, stream: (connection, identity), .. } => {
                    let mut session = self.open_session(connection, identity).await;
                    self.relay.outages.record_connection(&address, session.get_id().0);
                    session.wait_for_hello().await;
                    if let Some(peer) = self.relay.neighbours.borrow().get(&session.get_id()) {
                        self.relay.set_own_address(&address, false);
                        self.relay.outages.record_answer(&address, peer);
                    }
                    let reason;
                    (peer_id, reason) = self.supervise_session(session).await;
                    if peer_id.is_empty() {
                        resolver.record_refusal();
                    } else {
                        connector.handle_established(target);
                        logged_error = None;
                    }
                    match peer_id.as_str() {
                        "" => self.relay.outages.record_dial_failure(&address, &reason),
                        peer => self.relay.outages.record_answer(&address, peer),
                    }
                    connector.handle_session_closed(target, &reason, false);
                }
                DialEvent::Failed => {
                    self.relay.set_own_address(&address, false);
                    let error = connector.take_failures().pop().map(|(_, error)| error.to_string());
                    error.iter().for_each(|error| self.relay.outages.record_dial_failure(&address, error));
                    if error != logged_error {
                        log_limited!(warn, 20, address, error, "cannot connect to peer; redialling");
                    }
                    logged_error = error;
                }
                DialEvent::Await(_) => {
                    self.wait_for_unlink(&peer_id).await;
                    connector.handle_precondition_met();
                }
                DialEvent::Stopped(_) => {
                    self.relay.outages.remove_address(&address);
                    if self.relay.set_own_address(&address, true) {
                        tracing::info!(address, "the peer is this relay itself");
                    }
                    // A name, or an address that is forwarded to the listener, can move to another relay.
                    if address.parse() == Ok(self.relay.bound_listen_address) {
                        return;
                    }
                    sleep(MAX_REDIAL_DELAY).await;
                    connector = create_connector();
                }
            }
        }
    }

    async fn open_session(&mut self, connection: Connection, identity: PeerIdentity) -> Session {
        let PeerConfig { address: RemoteAddress(address), cost, max_lag, .. } =
            self.peer.borrow_and_update().clone();
        let link_cost = cost.map(NonZeroU32::get);
        let options = SessionOptions { is_dialler: true, link_cost, max_lag, ..Default::default() };
        Session::open(&self.relay, connection, Vec::new(), identity, options, address).await
    }

    /// Waits until `session` closes, and closes it if the peer is removed.
    async fn supervise_session(&mut self, session: Session) -> (String, CloseReason) {
        let id = session.get_id();
        let mut closed = pin!(session.wait_for_close());
        tokio::select! {
            outcome = &mut closed => return outcome,
            () = self.apply_cost_changes(id) => {}
        }
        if let Ok(outcome) = timeout(REMOVAL_DELAY, &mut closed).await {
            return outcome;
        }
        close_session(&self.relay, id, CloseCode::Shutdown, "the peer was removed from the configuration");
        closed.await
    }

    /// Waits while another session links this relay to `peer`, and gives it the configured cost and `max_lag`.
    async fn wait_for_unlink(&mut self, peer: &str) {
        let mut neighbours = self.relay.neighbours.subscribe();
        while let Some(id) =
            { neighbours.borrow().iter().find_map(|(id, name)| (name == peer).then_some(*id)) }
        {
            self.peer.mark_changed();
            tokio::select! {
                _ = neighbours.wait_for(|neighbours| !neighbours.contains_key(&id)) => {}
                () = self.apply_cost_changes(id) => return self.set_link_options(id, None, None),
            }
        }
    }

    /// Returns when the peer is removed from the configuration.
    async fn apply_cost_changes(&mut self, id: SessionId) {
        while self.peer.changed().await.is_ok() {
            let PeerConfig { cost, max_lag, .. } = *self.peer.borrow();
            self.set_link_options(id, cost, max_lag);
        }
    }

    fn set_link_options(&self, id: SessionId, cost: Option<NonZeroU32>, max_lag: Option<Duration>) {
        self.relay.driver.update_core(|core, now| {
            core.set_link_cost(now, id, cost.map(NonZeroU32::get));
            core.set_max_lag(now, id, max_lag);
        });
    }
}
