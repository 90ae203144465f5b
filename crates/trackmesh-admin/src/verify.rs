//! Crawls a running mesh, and checks that both ends of every link between relays agree (P3), and that no
//! host has drifted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};
use trackmesh_proto::status::{DirectionStatus, SessionStatus};

use crate::client::{AdminAddress, AdminClient};
use crate::crawl::{Crawler, format_gateway_name};
use crate::drift::{DriftReport, Host};

const REREAD_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verification {
    pub relay_count: usize,
    pub gateway_count: usize,
    /// The ids of the relays in each connected part. More than one part is a partition.
    pub parts: Vec<Vec<String>>,
    pub agreed_link_count: usize,
    /// Links whose ends differ although neither has changed for half of the timeout.
    pub disagreements: Vec<Difference>,
    /// Links whose ends differed at every reading while edits or routes were in flight. P3 says
    /// nothing about them.
    pub changing_links: Vec<Difference>,
    /// The error for each relay id or address that could not be read.
    pub unreachable: BTreeMap<String, String>,
    #[serde(flatten)]
    pub configurations: DriftReport,
}

#[derive(Clone, Debug, Serialize)]
pub struct Difference {
    pub link: Link,
    pub detail: String,
}

/// Two relay ids, in ascending order.
pub type Link = [String; 2];

/// Checks every relay that is connected to one of `addresses`. The ends of a link that differs
/// are read again until they agree or `timeout` has passed.
pub async fn verify_mesh(
    client: &AdminClient,
    addresses: &[AdminAddress],
    timeout: Duration,
) -> Verification {
    let mut crawler = Crawler::<SessionStatus>::discover_relays(client, addresses).await;
    let gateways = crawler.read_gateways().await;
    let gateways = Vec::from_iter(gateways.iter().filter_map(|(address, status)| {
        let (name, status) = (format_gateway_name(address), status.as_ref()?);
        Some(Host { name, version: &status.version, configuration: status.configuration.as_ref() })
    }));
    let mut result = Verification { gateway_count: gateways.len(), ..Verification::default() };
    let relays = crawler.relays.iter().map(|(id, relay)| Host {
        name: id.clone(),
        version: &relay.status.version,
        configuration: relay.status.configuration.as_ref(),
    });
    result.configurations = DriftReport::compare_hosts(&Vec::from_iter(relays.chain(gateways)));
    let mut checks: BTreeMap<Link, LinkCheck> =
        crawler.list_links().map(|link| (link, LinkCheck::new())).collect();
    let start = Instant::now();
    let last_reading = loop {
        let now = Instant::now();
        checks.retain(|link, check| {
            let Some(ends) = crawler.get_sessions(link) else { return false };
            check.compare_ends(link, ends, now);
            result.agreed_link_count += usize::from(check.pending.is_empty());
            !check.pending.is_empty()
        });
        if checks.is_empty() || now - start >= timeout {
            break now;
        }
        sleep(REREAD_DELAY).await;
        crawler.read_links(checks.keys().flatten().collect()).await;
    };
    for (link, check) in checks {
        let oldest = check.pending.into_iter().min_by_key(|direction| direction.changed_at);
        let oldest = oldest.expect("agreed links were removed");
        let is_at_rest = last_reading - oldest.changed_at > timeout / 2;
        let list = if is_at_rest { &mut result.disagreements } else { &mut result.changing_links };
        list.push(Difference { link, detail: oldest.detail });
    }
    Verification {
        relay_count: crawler.relays.len(),
        parts: crawler.list_parts(),
        unreachable: crawler.unreachable,
        ..result
    }
}

impl Crawler<'_, SessionStatus> {
    /// Groups the relays that were read by whether usable sessions connect them.
    fn list_parts(&self) -> Vec<Vec<String>> {
        let mut neighbours = BTreeMap::from_iter(self.relays.keys().map(|id| (id, Vec::new())));
        for (id, relay) in &self.relays {
            for (peer, _) in relay.links.iter().filter(|(_, session)| session.is_usable) {
                neighbours.entry(id).or_default().push(peer);
                neighbours.entry(peer).or_default().push(id);
            }
        }
        let mut parts = Vec::new();
        for first_id in self.relays.keys() {
            let (mut pending, mut part) = (vec![first_id], BTreeSet::new());
            while let Some(id) = pending.pop() {
                let Some(peers) = neighbours.remove(id) else { continue };
                pending.extend(peers);
                part.extend(self.relays.contains_key(id).then(|| id.clone()));
            }
            parts.extend((!part.is_empty()).then(|| Vec::from_iter(part)));
        }
        parts
    }

    fn list_links(&self) -> impl Iterator<Item = Link> {
        self.relays.iter().flat_map(|(id, relay)| {
            relay.links.keys().map(move |peer| [id.min(peer).clone(), id.max(peer).clone()])
        })
    }

    /// Returns each end's session, or `None` if an end is unreachable or the link has closed.
    fn get_sessions(&self, [first, second]: &Link) -> Option<[Option<&SessionStatus>; 2]> {
        let ends = [self.relays.get(first)?.links.get(second), self.relays.get(second)?.links.get(first)];
        ends.iter().any(Option::is_some).then_some(ends)
    }
}

/// The directions of one link that have not yet been seen to agree. They are independent (E1).
struct LinkCheck {
    pending: Vec<DirectionCheck>,
}

struct DirectionCheck {
    /// The index in the [`Link`] of the end whose interest this is.
    requester_index: usize,
    is_watch: bool,
    detail: String,
    /// The sum of both ends' edit and route change counts.
    change_count: u64,
    changed_at: Instant,
}

impl LinkCheck {
    fn new() -> Self {
        let pending = [(0, false), (1, false), (0, true), (1, true)].map(|(requester_index, is_watch)| {
            DirectionCheck {
                requester_index,
                is_watch,
                detail: String::new(),
                change_count: 0,
                changed_at: Instant::now(),
            }
        });
        Self { pending: pending.into() }
    }

    fn compare_ends(&mut self, link: &Link, ends: [Option<&SessionStatus>; 2], now: Instant) {
        self.pending.retain_mut(|check| {
            let indexes = [check.requester_index, 1 - check.requester_index];
            let ids = indexes.map(|index| &*link[index]);
            let (detail, change_count) = match indexes.map(|index| ends[index]) {
                [Some(requester), Some(responder)] => {
                    let (label, views) = if check.is_watch {
                        ("watch", [&requester.watch_inbound, &responder.watch_outbound])
                    } else {
                        ("interest", [&requester.inbound, &responder.outbound])
                    };
                    let Some(difference) = describe_difference(ids, views) else { return false };
                    let counts = views.iter().map(|view| view.edit_count + view.route_change_count);
                    (format!("{label} of {}: {difference}", ids[0]), counts.sum())
                }
                [requester, _] => {
                    (format!("only {} has the session", ids[usize::from(requester.is_none())]), 0)
                }
            };
            if (&detail, change_count) != (&check.detail, check.change_count) {
                *check = DirectionCheck { detail, change_count, changed_at: now, ..*check };
            }
            true
        });
    }
}

/// Returns the first difference between the `views` that the relays `ids` have of one direction.
fn describe_difference(ids: [&str; 2], views: [&DirectionStatus; 2]) -> Option<String> {
    let [first_set, second_set] = views.map(|view| {
        view.interest.iter().map(|entry| (&entry.origin, &entry.prefix)).collect::<BTreeSet<_>>()
    });
    if let Some(entry @ (origin, prefix)) = first_set.symmetric_difference(&second_set).next() {
        let holder = ids[usize::from(second_set.contains(entry))];
        return Some(format!("only {holder} has prefix {prefix} for origin {origin}"));
    }
    let [first, second] =
        views.map(|view| format!("{} routes with digest {}", view.route_count, view.route_digest));
    (first != second).then(|| format!("{} has {first}, {} has {second}", ids[0], ids[1]))
}
