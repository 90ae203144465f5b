//! Crawls a running mesh, and checks that both ends of every link between relays agree (P3).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, sleep};
use trackmesh_proto::status::{DirectionStatus, SessionStatus};

use crate::client::{AdminAddress, AdminClient, AdminError};

const MAX_CONCURRENT_REQUESTS: usize = 64;
const REREAD_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verification {
    pub relay_count: usize,
    pub agreed_link_count: usize,
    /// Links whose ends differ although neither has changed for half of the timeout.
    pub disagreements: Vec<Difference>,
    /// Links whose ends differed at every reading while edits or routes were in flight. P3 says
    /// nothing about them.
    pub changing_links: Vec<Difference>,
    /// The error for each relay id or address that could not be read.
    pub unreachable: BTreeMap<String, String>,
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
    let mut crawler = Crawler { client, relays: BTreeMap::new(), unreachable: BTreeMap::new() };
    crawler.discover_relays(addresses).await;
    let mut result = Verification::default();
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
        let ids = checks.keys().flatten();
        crawler.read_sessions(ids.map(|id| (id.clone(), crawler.relays[id].address.clone())).collect()).await;
    };
    for (link, check) in checks {
        let oldest = check.pending.into_iter().min_by_key(|direction| direction.changed_at);
        let oldest = oldest.expect("agreed links were removed");
        let is_at_rest = last_reading - oldest.changed_at > timeout / 2;
        let list = if is_at_rest { &mut result.disagreements } else { &mut result.changing_links };
        list.push(Difference { link, detail: oldest.detail });
    }
    Verification { relay_count: crawler.relays.len(), unreachable: crawler.unreachable, ..result }
}

struct Crawler<'a> {
    client: &'a AdminClient,
    relays: BTreeMap<String, RelaySnapshot>,
    unreachable: BTreeMap<String, String>,
}

struct RelaySnapshot {
    address: AdminAddress,
    /// Sessions with other relays, by peer.
    sessions: BTreeMap<String, SessionStatus>,
}

impl Crawler<'_> {
    async fn discover_relays(&mut self, addresses: &[AdminAddress]) {
        let client = self.client;
        let requests = addresses.iter().map(async |address| {
            (address.to_string(), client.get_relay(address).await.map(|relay| (relay.id, address.clone())))
        });
        let mut frontier: BTreeMap<_, _> = self.send_requests(requests).await.into_values().collect();
        while !frontier.is_empty() {
            self.read_sessions(frontier.clone()).await;
            let sessions =
                frontier.keys().filter_map(|id| self.relays.get(id)).flat_map(|relay| &relay.sessions);
            let new_sessions: BTreeMap<String, SessionStatus> = sessions
                .filter(|(peer, _)| !self.relays.contains_key(*peer) && !self.unreachable.contains_key(*peer))
                .map(|(peer, session)| (peer.clone(), session.clone()))
                .collect();
            let requests = new_sessions
                .into_iter()
                .map(async |(peer, session)| (peer, client.locate_peer(&session).await));
            frontier = self.send_requests(requests).await;
        }
    }

    async fn read_sessions(&mut self, addresses: BTreeMap<String, AdminAddress>) {
        let client = self.client;
        let requests = addresses.into_iter().map(async |(id, address)| {
            let sessions = client.list_sessions(&address).await.map(|sessions| {
                let relay_sessions = sessions.into_iter().filter(|session| session.kind == "relay");
                relay_sessions.map(|session| (session.peer.clone(), session)).collect()
            });
            (id, sessions.map(|sessions| RelaySnapshot { address, sessions }))
        });
        let snapshots = self.send_requests(requests).await;
        self.relays.extend(snapshots);
    }

    /// Returns the answers by relay, and records each relay that failed as unreachable.
    async fn send_requests<T>(
        &mut self,
        requests: impl Iterator<Item: Future<Output = (String, Result<T, AdminError>)>>,
    ) -> BTreeMap<String, T> {
        let mut results = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let mut answers = BTreeMap::new();
        while let Some((relay, result)) = results.next().await {
            match result {
                Ok(answer) => {
                    answers.insert(relay, answer);
                }
                Err(error) => {
                    self.relays.remove(&relay);
                    self.unreachable.insert(relay, error.to_string());
                }
            }
        }
        answers
    }

    fn list_links(&self) -> impl Iterator<Item = Link> {
        self.relays.iter().flat_map(|(id, relay)| {
            relay.sessions.keys().map(move |peer| [id.min(peer).clone(), id.max(peer).clone()])
        })
    }

    /// Returns each end's session, or `None` if an end is unreachable or the link has closed.
    fn get_sessions(&self, [first, second]: &Link) -> Option<[Option<&SessionStatus>; 2]> {
        let ends =
            [self.relays.get(first)?.sessions.get(second), self.relays.get(second)?.sessions.get(first)];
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
