//! Which addresses of a DNS name a relay dials (`journal/fleet-discovery.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::Timestamp;

/// How long an address may have no link before the next is dialled beside it. A short stall of a hub then does not send
/// all of its edges to the others.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(2);
/// How long a link exists before it replaces another. A relay that has just started needs half of this to carry transit.
const SETTLING_DURATION: Duration = Duration::from_secs(3);

/// What the driver knows about an address that it dials.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum AddressState {
    /// Its relay has no usable link with this one, or drains.
    Unlinked,
    /// With the id of its relay.
    Linked(String),
    /// It leads to this relay itself.
    Own,
}

/// Keeps links with `count` relays of one name. Each relay ranks the addresses by a hash, so that relays spread evenly
/// without coordination, and a change of one address moves only its own links.
///
/// The driver calls [`Self::update_links`] after each change and at least once a second, and then dials exactly
/// [`Self::iter_dialled`].
#[derive(Debug)]
pub struct PeerSelection {
    seed: u64,
    /// The name's addresses, best first.
    ranking: Vec<SocketAddr>,
    dials: BTreeMap<SocketAddr, Dial>,
}

#[derive(Debug)]
struct Dial {
    state: AddressState,
    since: Timestamp,
    has_had_link: bool,
}

impl PeerSelection {
    /// `seed` differs between relays, and stays the same across a restart.
    pub fn new(seed: u64) -> Self {
        Self { seed, ranking: Vec::new(), dials: BTreeMap::new() }
    }

    /// Takes the result of a successful lookup. A relay may have an address in both families, so the family of the first
    /// address, which the system prefers, ranks before the other.
    pub fn set_addresses(&mut self, mut addresses: Vec<SocketAddr>) {
        let Some(is_ipv6_preferred) = addresses.first().map(SocketAddr::is_ipv6) else { return };
        addresses.sort_by_cached_key(|address| {
            (address.is_ipv6() != is_ipv6_preferred, compute_rank(self.seed, address.ip()), *address)
        });
        addresses.dedup();
        self.ranking = addresses;
    }

    /// Selects the best addresses until `count` of them have a link or may soon have one. A better address that fails
    /// stays dialled, so that its links return. Any other link stays until its replacement has settled.
    pub fn update_links(
        &mut self,
        now: Timestamp,
        count: usize,
        get_state: impl Fn(SocketAddr) -> AddressState,
    ) {
        for (address, dial) in &mut self.dials {
            let state = get_state(*address);
            if state != dial.state {
                *dial = Dial { has_had_link: true, state, since: now };
            }
        }
        let is_isolated = self.count_links() == 0;
        let mut surplus = std::mem::take(&mut self.dials);
        let (mut peers, mut viable_count, mut settled_count, mut unsettled_count) =
            (BTreeSet::new(), 0, 0, 0);
        for address in &self.ranking {
            if viable_count == count {
                break;
            }
            let new_dial = Dial { state: AddressState::Unlinked, since: now, has_had_link: false };
            let dial = surplus.remove(address).unwrap_or(new_dial);
            let age = now.duration_since(dial.since);
            match &dial.state {
                AddressState::Linked(peer) if peers.insert(peer.clone()) => {
                    viable_count += 1;
                    *if age >= SETTLING_DURATION { &mut settled_count } else { &mut unsettled_count } += 1;
                }
                AddressState::Unlinked => {
                    viable_count +=
                        usize::from(age < REPLACEMENT_DELAY && !(is_isolated && dial.has_had_link));
                    unsettled_count += 1;
                }
                AddressState::Linked(_) | AddressState::Own => {}
            }
            self.dials.insert(*address, dial);
        }
        let mut surplus = Vec::from_iter(surplus);
        surplus.sort_by_key(|(_, dial)| (!matches!(dial.state, AddressState::Linked(_)), dial.since));
        self.dials.extend(surplus.into_iter().take((count - settled_count).min(unsettled_count)));
    }

    pub fn iter_dialled(&self) -> impl Iterator<Item = SocketAddr> {
        self.dials.keys().copied()
    }

    /// Returns the number of different relays with a link.
    pub fn count_links(&self) -> usize {
        let peers = self.dials.values().filter_map(|dial| match &dial.state {
            AddressState::Linked(peer) => Some(peer),
            _ => None,
        });
        BTreeSet::from_iter(peers).len()
    }

    /// Returns the number of other relays that the name has, judging by its preferred family.
    pub fn count_candidates(&self) -> usize {
        let is_own = |address| self.dials.get(address).is_some_and(|dial| dial.state == AddressState::Own);
        let addresses =
            self.ranking.iter().take_while(|address| address.is_ipv6() == self.ranking[0].is_ipv6());
        addresses.filter(|address| !is_own(address)).count()
    }
}

/// SplitMix64's finaliser, for each half of the address. A change would move the links of every upgraded relay.
fn compute_rank(seed: u64, address: IpAddr) -> u64 {
    let bits = match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    };
    [(bits >> 64) as u64, bits as u64].into_iter().fold(seed, |hash, word| {
        let hash = (hash ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ (hash >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let hash = (hash ^ (hash >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        hash ^ (hash >> 31)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(250);

    /// An edge in virtual time. Hub `n` has the addresses `10.0.0.n` and `::n`, and links one step after a dial.
    struct Edge {
        selection: PeerSelection,
        now: Timestamp,
        count: usize,
    }

    fn build_addresses(hubs: impl IntoIterator<Item = u8>) -> Vec<SocketAddr> {
        hubs.into_iter().map(|hub| ([10, 0, 0, hub], 4443).into()).collect()
    }

    fn get_hub(address: SocketAddr) -> u8 {
        match address.ip() {
            IpAddr::V4(address) => address.octets()[3],
            IpAddr::V6(address) => address.octets()[15],
        }
    }

    impl Edge {
        fn start(seed: u64, count: usize, addresses: Vec<SocketAddr>) -> Self {
            let mut edge = Self { selection: PeerSelection::new(seed), now: Timestamp::ZERO, count };
            edge.selection.set_addresses(addresses);
            edge.run_steps(20, &[]);
            edge
        }

        /// Returns the lowest number of links.
        fn run_steps(&mut self, step_count: usize, failed_hubs: &[u8]) -> usize {
            let link_counts = (0..step_count).map(|_| {
                self.now = self.now + STEP;
                self.selection.update_links(self.now, self.count, |address| match get_hub(address) {
                    0 => AddressState::Own,
                    hub if failed_hubs.contains(&hub) => AddressState::Unlinked,
                    hub => AddressState::Linked(hub.to_string()),
                });
                self.selection.count_links()
            });
            link_counts.min().unwrap()
        }

        fn list_hubs(&self) -> Vec<u8> {
            self.selection.iter_dialled().map(get_hub).collect()
        }
    }

    #[test]
    fn spreads_edges_evenly_and_moves_links_only_to_a_new_hub() {
        let mut link_counts = [0; 12];
        for seed in 0..2_000 {
            let mut edge = Edge::start(seed, 2, build_addresses(1..=10));
            let previous_hubs = edge.list_hubs();
            edge.selection.set_addresses(build_addresses((1..=11).rev()));
            assert_eq!(edge.run_steps(20, &[]), 2);
            assert!(edge.list_hubs().iter().all(|hub| *hub == 11 || previous_hubs.contains(hub)));
            edge.list_hubs().into_iter().for_each(|hub| link_counts[usize::from(hub)] += 1);
        }
        assert_eq!(link_counts.iter().sum::<usize>(), 4_000);
        assert!(link_counts[1..].iter().all(|count| (310..420).contains(count)), "{link_counts:?}");
    }

    #[test]
    fn keeps_its_links_until_the_new_addresses_of_the_name_answer() {
        let mut edge = Edge::start(1, 2, build_addresses(1..=2));
        edge.selection.set_addresses(build_addresses(3..=4));
        assert_eq!(edge.run_steps(100, &[3, 4]), 2);
        assert_eq!((edge.run_steps(20, &[]), edge.list_hubs()), (2, vec![3, 4]));
        edge.selection.set_addresses(Vec::new());
        assert_eq!((edge.run_steps(20, &[]), edge.list_hubs()), (2, vec![3, 4]));
        edge.selection.set_addresses(build_addresses([4]));
        assert_eq!((edge.run_steps(20, &[]), edge.list_hubs()), (1, vec![4]));
    }

    #[test]
    fn replaces_a_failed_hub_but_not_a_stalled_one_and_returns_to_it() {
        let mut edge = Edge::start(1, 2, build_addresses(1..=5));
        let hubs = edge.list_hubs();
        edge.run_steps(6, &hubs[..1]);
        assert_eq!(edge.list_hubs(), hubs);
        edge.run_steps(6, &hubs[..1]);
        assert_eq!((edge.selection.count_links(), edge.list_hubs().len()), (2, 3));
        assert_eq!((edge.run_steps(20, &[]), edge.list_hubs()), (2, hubs.clone()));
        edge.run_steps(2, &hubs);
        assert_eq!(edge.selection.count_links(), 2, "an isolated relay does not wait");
    }

    #[test]
    fn counts_neither_itself_nor_a_second_address_of_a_hub() {
        for seed in 0..50 {
            let mut addresses = build_addresses(0..=2);
            addresses.extend([1, 2].map(|hub| SocketAddr::from(([0, 0, 0, 0, 0, 0, 0, hub], 4443))));
            let mut edge = Edge::start(seed, 2, addresses);
            assert!(edge.selection.iter_dialled().all(|address| address.is_ipv4()));
            assert_eq!(edge.selection.count_links(), 2);
            edge.count = 3;
            edge.run_steps(20, &[]);
            assert_eq!((edge.selection.count_links(), edge.selection.count_candidates()), (2, 2));
        }
    }
}
