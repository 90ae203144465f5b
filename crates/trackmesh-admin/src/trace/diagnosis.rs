//! Where and why a track stops.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::Hop;

/// The fault that is nearest to the publisher, as far as the trace reached.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "state")]
pub enum Diagnosis {
    Flowing {
        publisher: String,
    },
    Unclaimed {
        relay: String,
    },
    /// `idle_ms` is the time since the track's last record, if `relay` remembers one.
    NotPublished {
        relay: String,
        idle_ms: Option<u64>,
    },
    OriginUnreachable {
        relay: String,
        origin_relay: String,
    },
    /// `relay` has removed `origin_relay`, which had tracks within `claim`, as unreachable.
    OriginLost {
        relay: String,
        origin_relay: String,
        claim: String,
        lost_ms: u64,
    },
    /// The path is no track, and has `track_count` live tracks below it. `tracks` are up to ten of them.
    Prefix {
        track_count: u64,
        tracks: Vec<String>,
    },
    /// The deny list of `relay`, which is the origin or the relay that was asked, covers the path.
    Denied {
        relay: String,
    },
    SilentPeer {
        relay: String,
        peer: String,
    },
    AdminUnreachable {
        relay: String,
        error: String,
    },
    RoutingLoop {
        relay: String,
    },
    Ended {
        publisher: String,
    },
    /// `relay` no longer carries the track, which ended `idle_ms` ago, and so cannot name its publisher.
    #[serde(rename = "ended")]
    EndedEarlier {
        relay: String,
        idle_ms: u64,
    },
    Held {
        publisher: String,
    },
    PublisherIdle {
        publisher: String,
        idle_ms: u64,
    },
    Lagging {
        relay: String,
        peer: String,
        lag_ms: u64,
    },
    NotRequested {
        relay: String,
    },
    NotAnnounced {
        relay: String,
        peer: String,
    },
}

/// Examines a path that reaches `publisher`, from the publisher down.
pub(super) fn diagnose_delivery(hops: &[Hop], publisher: String, max_delay: Duration) -> Diagnosis {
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
        let upstream = hop.upstream.clone().unwrap_or_default();
        let Some(track) = &hop.track else { return Diagnosis::NotAnnounced { relay, peer: upstream } };
        // Only the receiver sees the wait in the buffers of a link. Behind a standing backlog, a writer also
        // waits in `wait_for_capacity`, before its frames have a time.
        if is_excessive(track.queue_delay_ms.max(track.publisher_backlog_ms)) {
            return Diagnosis::Lagging { relay: upstream, peer: relay, lag_ms: track.queue_delay_ms };
        }
        if let Some(route) = hop.downstream.as_ref().filter(|route| is_excessive(route.lag_ms)) {
            return Diagnosis::Lagging { relay, peer: route.peer.clone(), lag_ms: route.lag_ms };
        }
    }
    Diagnosis::Flowing { publisher }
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
            Self::NotPublished { relay, idle_ms: Some(idle_ms) } => {
                format!("the track's publisher has left {relay}; its last record arrived {idle_ms} ms ago")
            }
            Self::NotPublished { relay, idle_ms: None } => {
                format!("{relay} is the origin of nearby paths, but no publisher there has this track")
            }
            Self::OriginUnreachable { relay, origin_relay } => {
                format!("{relay} has no path to {origin_relay}, the track's origin")
            }
            Self::OriginLost { relay, origin_relay, claim, lost_ms } => format!(
                "{relay} lost {origin_relay}, an origin of {claim:?}, {} s ago, and no relay has the track now",
                lost_ms / 1000
            ),
            Self::Prefix { track_count, tracks } => {
                let paths = Vec::from_iter(tracks.iter().map(|path| format!("{path:?}"))).join(", ");
                let ellipsis = if *track_count > tracks.len() as u64 { ", ..." } else { "" };
                format!("the path is a prefix, not a track; live tracks below it ({track_count}): {paths}{ellipsis}")
            }
            Self::Denied { relay } => format!("the deny list of {relay} covers the path"),
            Self::SilentPeer { relay, peer } => format!("{relay} hears nothing from its upstream {peer:?}"),
            Self::AdminUnreachable { relay, error } => {
                format!("the trace cannot continue at {relay}: {error}")
            }
            Self::RoutingLoop { relay } => {
                format!("the path returned to {relay}; trace again in case it was moving")
            }
            Self::Ended { publisher } => format!("publisher {publisher:?} has ended the track"),
            Self::EndedEarlier { relay, idle_ms } => {
                format!("a publisher at {relay} ended the track {idle_ms} ms ago")
            }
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
    use trackmesh_proto::status::{RouteStatus, TrackStatus};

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
    fn reports_lag_that_is_in_the_buffers_of_a_link() {
        let mut hops = build_flowing_hops();
        hops[..2].iter_mut().for_each(|hop| hop.track.as_mut().unwrap().queue_delay_ms = 3_000);

        let expected = Diagnosis::Lagging { relay: "venue".into(), peer: "hub".into(), lag_ms: 3_000 };
        assert_eq!(diagnose_delivery(&hops, "encoder".into(), Duration::from_secs(2)), expected);
    }

    #[test]
    fn reports_the_standing_backlog_of_a_publisher() {
        let mut hops = build_flowing_hops();
        let track = hops[2].track.as_mut().unwrap();
        (track.queue_delay_ms, track.publisher_backlog_ms) = (900, 3_000);

        let expected = Diagnosis::Lagging { relay: "encoder".into(), peer: "venue".into(), lag_ms: 900 };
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
