//! Follows one track from a relay to its publisher, and says where and why it stops.

mod diagnosis;
mod endpoint;
mod unknown_path;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use trackmesh_proto::status::{
    DirectionStatus, LostOrigin, OriginStatus, RouteStatus, SessionStatus, TrackStatus,
};
use trackmesh_proto::{Path, Prefix, Scope};

pub use self::diagnosis::Diagnosis;
use self::diagnosis::diagnose_delivery;
pub(crate) use self::endpoint::get_trace;
use crate::client::{AdminAddress, AdminClient, AdminError};
use crate::preference::Preference;

/// The lag, or the time without a frame, that counts as a fault.
pub const DEFAULT_MAX_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize)]
pub struct Trace {
    /// From the relay that was asked toward the publisher.
    pub hops: Vec<Hop>,
    /// The path's publications at every origin that could be read. The selected one is first.
    pub sources: Vec<Source>,
    pub diagnosis: Diagnosis,
    /// `diagnosis` as a sentence.
    pub message: String,
}

/// One publication of the path, at its origin.
#[derive(Clone, Debug, Serialize)]
pub struct Source {
    pub publisher: String,
    pub relay: String,
    pub epoch: String,
    /// That of [`TrackStatus`], or `ended`.
    pub state: String,
    pub source_priority: u8,
    pub idle_ms: u64,
    /// Whether the hops and the diagnosis are those of this source.
    pub is_selected: bool,
}

/// One relay on the track's path.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Hop {
    pub relay: String,
    /// The relay or publisher that the track comes from, or would come from.
    pub upstream: Option<String>,
    /// The prefix that covers the track in this relay's interest on the upstream session.
    pub interest: Option<String>,
    /// Whether the interest of any peer of this relay covers the track.
    pub is_requested: bool,
    /// `None` if the relay does not carry the track.
    pub track: Option<TrackStatus>,
    /// The route to the previous hop; at the first hop, the route that lags most.
    pub downstream: Option<RouteStatus>,
}

/// Traces `path` from the relay at `address`. Lag or silence above `max_delay` is a fault.
pub async fn trace_track(
    client: &AdminClient,
    address: &AdminAddress,
    path: &Path,
    max_delay: Duration,
) -> Result<Trace, AdminError> {
    let mut tracer = Tracer { client, path, max_delay, relays: BTreeMap::new() };
    let start = tracer.read_relay(address, client.get_relay(address).await?.id).await?;
    let start = tracer.add_unrequested_origins(start).await;
    tracer.relays.insert(start.id.clone(), Ok(start.clone()));
    let mut origins = start.list_candidate_origins(path).into_iter();
    let mut best = tracer.follow_origin(start.clone(), origins.next().unwrap_or_default()).await;
    for origin in origins {
        let branch = tracer.follow_origin(start.clone(), origin).await;
        if branch.get_relevance() > best.get_relevance() {
            best = branch;
        }
    }
    if start.is_denied {
        best.diagnosis = Diagnosis::Denied { relay: start.id.clone() };
    }
    if best.hops.iter().all(|hop| hop.track.is_none())
        && matches!(
            best.diagnosis,
            Diagnosis::Unclaimed { .. }
                | Diagnosis::NotPublished { .. }
                | Diagnosis::EndedEarlier { .. }
                | Diagnosis::OriginUnreachable { .. }
        )
    {
        best = tracer.explain_unknown_path(address, &start, best).await;
    }
    let sources = tracer.list_sources(&best.hops);
    Ok(Trace { hops: best.hops, sources, message: best.diagnosis.to_string(), diagnosis: best.diagnosis })
}

/// The hops toward one origin.
struct Branch {
    hops: Vec<Hop>,
    diagnosis: Diagnosis,
}

impl Branch {
    fn get_relevance(&self) -> impl Ord + use<> {
        // The hop nearest to the publisher has the newest state.
        let preference = self.hops.iter().rev().find_map(|hop| hop.track.as_ref()).map(Preference::from);
        let specificity = match self.diagnosis {
            Diagnosis::NotPublished { idle_ms: None, .. } => (0, Reverse(0)),
            // The origin with the latest record had the track last.
            Diagnosis::NotPublished { idle_ms: Some(idle_ms), .. }
            | Diagnosis::EndedEarlier { idle_ms, .. } => (1, Reverse(idle_ms)),
            Diagnosis::Denied { .. } => (1, Reverse(0)),
            _ => (2, Reverse(0)),
        };
        let is_delivered =
            self.hops[0].track.is_some() && preference.is_some_and(|preference| preference.is_live);
        // Of the live epochs that reach the first hop, its own preference decides, as it does for its subscribers.
        let delivered = self.hops[0].track.as_ref().filter(|_| is_delivered).map(Preference::from);
        (delivered, preference.filter(|_| !is_delivered), specificity)
    }
}

struct Tracer<'a> {
    client: &'a AdminClient,
    path: &'a Path,
    max_delay: Duration,
    /// The snapshot or the error of each relay that has been read, by id.
    relays: BTreeMap<String, Result<Arc<RelaySnapshot>, String>>,
}

#[derive(Clone)]
struct RelaySnapshot {
    id: String,
    /// The preferred one is first.
    epochs: Vec<TrackStatus>,
    origins: Vec<OriginStatus>,
    sessions: Vec<SessionStatus>,
    /// The time since the last record of a path that has no epoch.
    idle_ms: Option<u64>,
    /// Whether that record ended its track.
    is_ended: bool,
    lost_origin: Option<LostOrigin>,
    is_denied: bool,
    is_outside_filter: bool,
}

impl Tracer<'_> {
    async fn read_relay(&self, address: &AdminAddress, id: String) -> Result<Arc<RelaySnapshot>, AdminError> {
        let (mut epochs, origins, sessions, last_record) = tokio::try_join!(
            self.client.list_epochs(address, self.path),
            self.client.list_origins(address, self.path),
            self.client.list_sessions_for(address, self.path),
            self.client.get_last_record(address, self.path),
        )?;
        // A publisher's route names no origin, because its origin is the relay itself.
        if let Some(local) = origins.iter().find(|origin| origin.is_local) {
            let routes = epochs.iter_mut().flat_map(|track| &mut track.upstreams);
            for route in routes.filter(|route| is_any_origin(&route.origin)) {
                route.origin.clone_from(&local.origin);
            }
        }
        let idle_ms = last_record.idle_ms.filter(|_| epochs.is_empty());
        Ok(Arc::new(RelaySnapshot {
            id,
            epochs,
            origins,
            sessions,
            idle_ms,
            is_ended: last_record.is_ended,
            lost_origin: last_record.lost_origin,
            is_denied: last_record.is_denied,
            is_outside_filter: last_record.is_outside_filter,
        }))
    }

    /// Reads the relay at the other end of `session`, once for all origins.
    async fn read_peer(&mut self, session: &SessionStatus) -> Result<Arc<RelaySnapshot>, String> {
        if let Some(result) = self.relays.get(&session.peer) {
            return result.clone();
        }
        let address = self.client.locate_peer(&session.peer, &session.admin_address).await;
        let result = async { self.read_relay(&address?, session.peer.clone()).await }.await;
        self.relays.entry(session.peer.clone()).or_insert(result.map_err(|error| error.to_string())).clone()
    }

    /// Gives an edge that has not asked for the path's origins those of a neighbour, which it would then get (R10).
    async fn add_unrequested_origins(&mut self, edge: Arc<RelaySnapshot>) -> Arc<RelaySnapshot> {
        let links = edge.sessions.iter().filter(|session| session.kind == "relay" && session.is_usable);
        for link in links.filter(|_| edge.is_outside_filter) {
            let Some(neighbour) = self.read_peer(link).await.ok().filter(|relay| !relay.is_outside_filter)
            else {
                continue;
            };
            let is_unknown =
                |other: &&OriginStatus| edge.origins.iter().all(|known| known.origin != other.origin);
            let origins = neighbour.origins.iter().filter(is_unknown).map(|origin| OriginStatus {
                is_local: false,
                upstream_session: origin.cost.map(|_| link.id),
                ..origin.clone()
            });
            return Arc::new(RelaySnapshot {
                origins: edge.origins.iter().cloned().chain(origins).collect(),
                lost_origin: neighbour.lost_origin.clone(),
                ..(*edge).clone()
            });
        }
        edge
    }

    fn list_sources(&self, selected_hops: &[Hop]) -> Vec<Source> {
        let selected = selected_hops.last().and_then(|hop| Some((&hop.relay, &hop.track.as_ref()?.epoch)));
        let mut sources = Vec::new();
        for relay in self.relays.values().flatten() {
            sources.extend(relay.epochs.iter().filter_map(|track| {
                let mut sessions =
                    track.upstreams.iter().filter_map(|route| relay.find_session(route.session));
                Some(Source {
                    publisher: sessions.find(|session| session.kind == "client")?.peer.clone(),
                    relay: relay.id.clone(),
                    epoch: track.epoch.clone(),
                    state: if track.is_ended { "ended" } else { &track.state }.into(),
                    source_priority: track.source_priority,
                    idle_ms: track.idle_ms,
                    is_selected: selected == Some((&relay.id, &track.epoch)),
                })
            }));
        }
        sources.sort_by_key(|source| !source.is_selected);
        sources
    }

    async fn follow_origin(&mut self, start: Arc<RelaySnapshot>, origin: &str) -> Branch {
        let mut hops = Vec::new();
        let diagnosis = match self.find_publisher(start, origin, &mut hops).await {
            Ok(publisher) => diagnose_delivery(&hops, publisher, self.max_delay),
            Err(diagnosis) => diagnosis,
        };
        Branch { hops, diagnosis }
    }

    /// Appends each relay toward `origin` to `hops`, and returns the publisher's name.
    async fn find_publisher(
        &mut self,
        mut relay: Arc<RelaySnapshot>,
        origin: &str,
        hops: &mut Vec<Hop>,
    ) -> Result<String, Diagnosis> {
        loop {
            let upstream = relay.find_upstream(origin);
            hops.push(relay.build_hop(self.path, origin, upstream.as_ref().ok().copied(), hops.last()));
            let upstream = upstream?;
            let peer = upstream.peer.clone();
            if !upstream.is_usable {
                return Err(Diagnosis::SilentPeer { relay: relay.id.clone(), peer });
            }
            if upstream.kind == "client" && relay.is_denied {
                return Err(Diagnosis::Denied { relay: relay.id.clone() });
            }
            if upstream.kind == "client" {
                return Ok(peer);
            }
            if hops.iter().any(|hop| hop.relay == peer) {
                return Err(Diagnosis::RoutingLoop { relay: peer });
            }
            let next = self.read_peer(upstream).await;
            relay =
                next.map_err(|error| Diagnosis::AdminUnreachable { relay: peer, error: error.to_string() })?;
        }
    }
}

impl RelaySnapshot {
    /// Lists the origins of the carried epochs, then the others with a covering claim, which may be wider than their tracks.
    fn list_candidate_origins(&self, path: &Path) -> Vec<&str> {
        let claimants =
            self.origins.iter().filter(|origin| origin.claims.iter().any(|claim| covers(claim, path)));
        let routes = self.epochs.iter().flat_map(|track| &track.upstreams);
        let origins = routes.map(|route| &*route.origin).chain(claimants.map(|origin| &*origin.origin));
        let mut listed_origins = HashSet::new();
        origins.filter(|origin| !self.has_restarted(origin) && listed_origins.insert(*origin)).collect()
    }

    /// Returns whether `origin` is unreachable, although a relay with its id is reachable.
    fn has_restarted(&self, origin: &str) -> bool {
        self.origins.iter().any(|old| {
            let mut links =
                self.sessions.iter().filter(|session| session.kind == "relay" && session.is_usable);
            (old.origin == origin && old.cost.is_none())
                && (self.origins.iter().any(|new| new.relay_id == old.relay_id && new.cost.is_some())
                    || links.any(|link| link.peer == old.relay_id))
        })
    }

    fn find_session(&self, id: u64) -> Option<&SessionStatus> {
        self.sessions.iter().find(|session| session.id == id)
    }

    /// Returns the preferred epoch among those from `origin`, or else among those that have lost their upstream.
    fn find_track(&self, origin: &str) -> Option<&TrackStatus> {
        let has_origin = |track: &&TrackStatus| track.upstreams.iter().any(|route| route.origin == origin);
        self.epochs
            .iter()
            .find(has_origin)
            .or_else(|| self.epochs.iter().find(|track| track.upstreams.is_empty()))
    }

    /// Returns the session with the track's route from `origin`, or else the next hop toward `origin`.
    fn find_upstream(&self, origin: &str) -> Result<&SessionStatus, Diagnosis> {
        let routes = self.find_track(origin).into_iter().flat_map(|track| &track.upstreams);
        let routes = routes.filter(|route| route.origin == origin);
        let origin = self.origins.iter().find(|status| status.origin == origin);
        let mut ids =
            routes.map(|route| route.session).chain(origin.and_then(|origin| origin.upstream_session));
        let relay = self.id.clone();
        ids.find_map(|id| self.find_session(id)).ok_or_else(|| match origin {
            None => Diagnosis::Unclaimed { relay },
            Some(origin) if origin.is_local && self.is_denied => Diagnosis::Denied { relay },
            Some(origin) if origin.is_local => match self.idle_ms {
                Some(idle_ms) if self.is_ended => Diagnosis::EndedEarlier { relay, idle_ms },
                idle_ms => Diagnosis::NotPublished { relay, idle_ms },
            },
            Some(origin) => Diagnosis::OriginUnreachable { relay, origin_relay: origin.relay_id.clone() },
        })
    }

    fn build_hop(
        &self,
        path: &Path,
        origin: &str,
        upstream: Option<&SessionStatus>,
        previous: Option<&Hop>,
    ) -> Hop {
        let find_interest = |direction: &DirectionStatus| {
            let entries = direction
                .interest
                .iter()
                .filter(|entry| entry.origin == origin || is_any_origin(&entry.origin));
            entries.map(|entry| &entry.prefix).find(|prefix| covers(prefix, path)).cloned()
        };
        let track = self.find_track(origin);
        let routes = track.iter().flat_map(|track| &track.downstreams);
        let routes = routes.filter(|route| previous.is_none_or(|hop| hop.relay == route.peer));
        Hop {
            relay: self.id.clone(),
            upstream: upstream.map(|session| session.peer.clone()),
            interest: upstream.and_then(|session| find_interest(&session.inbound)),
            is_requested: self.sessions.iter().any(|session| find_interest(&session.outbound).is_some()),
            track: track.cloned(),
            downstream: routes.max_by_key(|route| route.lag_ms).cloned(),
        }
    }
}

fn is_any_origin(origin: &str) -> bool {
    origin == Scope::ANY.to_string()
}

fn covers(prefix: &str, path: &Path) -> bool {
    prefix.parse::<Prefix>().is_ok_and(|prefix| prefix.contains(path))
}
