//! Follows one track from a relay to its publisher, and says where and why it stops.

use std::collections::HashSet;
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use trackmesh_proto::status::{DirectionStatus, OriginStatus, RouteStatus, SessionStatus, TrackStatus};
use trackmesh_proto::{Path, Prefix, Scope};

use crate::client::{AdminAddress, AdminClient, AdminError};
use crate::preference::Preference;

#[derive(Clone, Debug, Serialize)]
pub struct Trace {
    /// From the relay that was asked toward the publisher.
    pub hops: Vec<Hop>,
    pub diagnosis: Diagnosis,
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

/// The fault that is nearest to the publisher, as far as the trace reached.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "state")]
pub enum Diagnosis {
    Flowing { publisher: String },
    Unclaimed { relay: String },
    NotPublished { relay: String },
    OriginUnreachable { relay: String, origin_relay: String },
    SilentPeer { relay: String, peer: String },
    AdminUnreachable { relay: String, error: String },
    RoutingLoop { relay: String },
    Ended { publisher: String },
    Held { publisher: String },
    PublisherIdle { publisher: String, idle_ms: u64 },
    Lagging { relay: String, peer: String, lag_ms: u64 },
    NotRequested { relay: String },
    NotAnnounced { relay: String, peer: String },
}

/// Traces `path` from the relay at `address`. Lag or silence above `max_delay` is a fault.
pub async fn trace_track(
    client: &AdminClient,
    address: &AdminAddress,
    path: &Path,
    max_delay: Duration,
) -> Result<Trace, AdminError> {
    let tracer = Tracer { client, path, max_delay };
    let start = tracer.read_relay(address, client.get_relay(address).await?.id).await?;
    // A claim may be wider than an origin's tracks, so each origin with a covering claim is tried.
    let claimants =
        start.origins.iter().filter(|origin| origin.claims.iter().any(|claim| covers(claim, path)));
    let routes = start.epochs.iter().flat_map(|track| &track.upstreams);
    let mut tried_origins = HashSet::new();
    let candidates = routes.map(|route| &*route.origin).chain(claimants.map(|origin| &*origin.origin));
    let mut candidates = candidates.filter(|origin| tried_origins.insert(*origin));
    let mut best = tracer.follow_origin(start.clone(), candidates.next().unwrap_or_default()).await;
    for origin in candidates {
        if best.get_preference().is_some_and(|preference| preference.is_live) {
            break;
        }
        let trace = tracer.follow_origin(start.clone(), origin).await;
        if trace.get_relevance() > best.get_relevance() {
            best = trace;
        }
    }
    Ok(best)
}

impl Trace {
    /// Returns that of the epoch at the hop nearest to the publisher that carries one.
    fn get_preference(&self) -> Option<Preference> {
        self.hops.iter().rev().find_map(|hop| hop.track.as_ref()).map(Preference::from)
    }

    fn get_relevance(&self) -> (Option<Preference>, bool) {
        (self.get_preference(), !matches!(self.diagnosis, Diagnosis::NotPublished { .. }))
    }
}

struct Tracer<'a> {
    client: &'a AdminClient,
    path: &'a Path,
    max_delay: Duration,
}

#[derive(Clone)]
struct RelaySnapshot {
    id: String,
    /// The preferred one is first.
    epochs: Vec<TrackStatus>,
    origins: Vec<OriginStatus>,
    sessions: Vec<SessionStatus>,
}

impl Tracer<'_> {
    async fn read_relay(&self, address: &AdminAddress, id: String) -> Result<RelaySnapshot, AdminError> {
        let (mut epochs, origins, sessions) = tokio::try_join!(
            self.client.list_epochs(address, self.path),
            self.client.list_origins(address, self.path),
            self.client.list_sessions(address),
        )?;
        // A publisher's route names no origin, because its origin is the relay itself.
        if let Some(local) = origins.iter().find(|origin| origin.is_local) {
            let routes = epochs.iter_mut().flat_map(|track| &mut track.upstreams);
            for route in routes.filter(|route| is_any_origin(&route.origin)) {
                route.origin.clone_from(&local.origin);
            }
        }
        Ok(RelaySnapshot { id, epochs, origins, sessions })
    }

    async fn follow_origin(&self, start: RelaySnapshot, origin: &str) -> Trace {
        let mut hops = Vec::new();
        let diagnosis = match self.find_publisher(start, origin, &mut hops).await {
            Ok(publisher) => diagnose_delivery(&hops, publisher, self.max_delay),
            Err(diagnosis) => diagnosis,
        };
        Trace { hops, diagnosis }
    }

    /// Appends each relay toward `origin` to `hops`, and returns the publisher's name.
    async fn find_publisher(
        &self,
        mut relay: RelaySnapshot,
        origin: &str,
        hops: &mut Vec<Hop>,
    ) -> Result<String, Diagnosis> {
        loop {
            let upstream = relay.find_upstream(origin);
            hops.push(relay.build_hop(self.path, origin, upstream.as_ref().ok().copied(), hops.last()));
            let upstream = upstream?;
            let peer = upstream.peer.clone();
            if !upstream.is_usable {
                return Err(Diagnosis::SilentPeer { relay: relay.id, peer });
            }
            if upstream.kind == "client" {
                return Ok(peer);
            }
            if hops.iter().any(|hop| hop.relay == peer) {
                return Err(Diagnosis::RoutingLoop { relay: peer });
            }
            let next =
                async { self.read_relay(&self.client.locate_peer(upstream).await?, peer.clone()).await };
            relay = next
                .await
                .map_err(|error| Diagnosis::AdminUnreachable { relay: peer, error: error.to_string() })?;
        }
    }
}

impl RelaySnapshot {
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
        ids.find_map(|id| self.sessions.iter().find(|session| session.id == id)).ok_or_else(|| match origin {
            None => Diagnosis::Unclaimed { relay },
            Some(origin) if origin.is_local => Diagnosis::NotPublished { relay },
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

/// Examines a path that reaches `publisher`, from the publisher down.
fn diagnose_delivery(hops: &[Hop], publisher: String, max_delay: Duration) -> Diagnosis {
    let is_excessive = |delay_ms| Duration::from_millis(delay_ms) > max_delay;
    match hops.last().and_then(|hop| hop.track.as_ref()) {
        Some(track) if track.is_ended => return Diagnosis::Ended { publisher },
        Some(track) if track.state == "held" => return Diagnosis::Held { publisher },
        Some(track) if is_excessive(track.idle_ms) => {
            return Diagnosis::PublisherIdle { publisher, idle_ms: track.idle_ms };
        }
        _ => {}
    }
    if !hops[0].is_requested {
        return Diagnosis::NotRequested { relay: hops[0].relay.clone() };
    }
    for hop in hops.iter().rev() {
        let relay = hop.relay.clone();
        if hop.track.is_none() {
            return Diagnosis::NotAnnounced { relay, peer: hop.upstream.clone().unwrap_or_default() };
        }
        if let Some(route) = hop.downstream.as_ref().filter(|route| is_excessive(route.lag_ms)) {
            return Diagnosis::Lagging { relay, peer: route.peer.clone(), lag_ms: route.lag_ms };
        }
    }
    Diagnosis::Flowing { publisher }
}

fn is_any_origin(origin: &str) -> bool {
    origin == Scope::ANY.to_string()
}

fn covers(prefix: &str, path: &Path) -> bool {
    prefix.parse::<Prefix>().is_ok_and(|prefix| prefix.contains(path))
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&match self {
            Self::Flowing { publisher } => format!("the track flows from publisher {publisher:?}"),
            Self::Unclaimed { relay } => {
                format!(
                    "{relay} knows no origin for the path: nobody publishes it, or the mesh is partitioned"
                )
            }
            Self::NotPublished { relay } => {
                format!("{relay} is the origin of nearby paths, but no publisher there has this track")
            }
            Self::OriginUnreachable { relay, origin_relay } => {
                format!("{relay} has no path to {origin_relay}, the track's origin")
            }
            Self::SilentPeer { relay, peer } => format!("{relay} hears nothing from its upstream {peer:?}"),
            Self::AdminUnreachable { relay, error } => {
                format!("the trace cannot continue at {relay}: {error}")
            }
            Self::RoutingLoop { relay } => {
                format!("the path returned to {relay}; trace again in case it was moving")
            }
            Self::Ended { publisher } => format!("publisher {publisher:?} has ended the track"),
            Self::Held { publisher } => format!(
                "publisher {publisher:?} is a held backup, and the trace found no path to the main source"
            ),
            Self::PublisherIdle { publisher, idle_ms } => {
                format!("publisher {publisher:?} is connected, but has sent no frame for {idle_ms} ms")
            }
            Self::Lagging { relay, peer, lag_ms } => {
                format!("{peer:?} is {lag_ms} ms behind {relay}: the link or the receiver is overloaded")
            }
            Self::NotRequested { relay } => {
                format!("the track is live and reachable, but no session of {relay} has interest in it")
            }
            Self::NotAnnounced { relay, peer } => {
                format!("the track is requested, but {relay} has no route for it from {peer}")
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_flowing_hops() -> [Hop; 3] {
        [("viewer", "edge", "hub"), ("edge", "hub", "venue"), ("hub", "venue", "encoder")].map(
            |(peer, relay, upstream)| Hop {
                relay: relay.into(),
                upstream: Some(upstream.into()),
                is_requested: true,
                track: Some(TrackStatus::default()),
                downstream: Some(RouteStatus { peer: peer.into(), ..RouteStatus::default() }),
                ..Hop::default()
            },
        )
    }

    #[test]
    fn reports_the_lagging_link_nearest_to_the_publisher() {
        let mut hops = build_flowing_hops();
        hops[0].downstream.as_mut().unwrap().lag_ms = 5_000;
        hops[1].downstream.as_mut().unwrap().lag_ms = 3_000;

        let expected = Diagnosis::Lagging { relay: "hub".into(), peer: "edge".into(), lag_ms: 3_000 };
        assert_eq!(diagnose_delivery(&hops, "encoder".into(), Duration::from_secs(2)), expected);
    }

    #[test]
    fn reports_a_held_backup() {
        let mut hops = build_flowing_hops();
        hops[2].track.as_mut().unwrap().state = "held".into();

        let expected = Diagnosis::Held { publisher: "encoder".into() };
        assert_eq!(diagnose_delivery(&hops, "encoder".into(), Duration::from_secs(2)), expected);
    }

    #[test]
    fn reports_the_first_relay_without_a_requested_route() {
        let mut hops = build_flowing_hops();
        (hops[0].track, hops[1].track) = (None, None);

        let expected = Diagnosis::NotAnnounced { relay: "hub".into(), peer: "venue".into() };
        assert_eq!(diagnose_delivery(&hops, "encoder".into(), Duration::from_secs(2)), expected);
    }
}
