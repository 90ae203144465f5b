//! The tiered meshes of the scenarios: peered cores, and clusters of hubs with multi-homed edges.

use super::options::{Options, Sizes};
use crate::{Link, LinkKind, MILLISECOND, Relay, Trace};

/// Each region's name, share of the relays, latitude and longitude.
pub(super) const REGIONS: [(&str, usize, f64, f64); 8] = [
    ("eu-west", 22, 51.5, -0.1),
    ("us-east", 18, 39.0, -77.5),
    ("ap-north", 15, 35.7, 139.7),
    ("sa-east", 12, -23.6, -46.6),
    ("eu-central", 10, 50.1, 8.7),
    ("us-west", 9, 37.3, -121.9),
    ("ap-south", 8, 1.4, 103.8),
    ("oceania", 6, -33.9, 151.2),
];
/// Each region of a cup final: its name, its share of the viewers, and its round trip to each earlier one in ms.
pub(super) const CUP_REGIONS: [(&str, f64, &[u32]); 4] = [
    ("eu-west", 0.4, &[]),
    ("us-east", 0.25, &[88]),
    ("sa-east", 0.2, &[134, 110]),
    ("ap-north", 0.15, &[135, 151, 250]),
];
const MAX_HUB_NEIGHBOURS: usize = 400;
/// The fewest hubs or cores that survive one failure.
pub(super) const MIN_TIER_SIZE: usize = 2;
/// Cores, hubs and edges.
const TIER_COUNT: usize = 3;
const MIN_REGION_SIZE: usize = TIER_COUNT * MIN_TIER_SIZE;
/// Exceeds the cost of any path that avoids edges.
const EDGE_TRANSIT_COST: u32 = 1_000;
pub(super) const LOCAL_LINK_COST: u32 = 10;

#[derive(Clone, Default)]
pub(super) struct Region {
    cores: Vec<usize>,
    /// The first two edges are linked to the first two hubs.
    pub hubs: Vec<usize>,
    /// Never empty.
    pub edges: Vec<usize>,
}

impl Region {
    /// Returns edges, hubs and cores. In each tier, a relay and its partner can replace each other.
    pub fn list_tiers(&self) -> [&[usize]; TIER_COUNT] {
        [&self.edges, &self.hubs, &self.cores]
    }
}

/// Returns `tier[index]` and, unless it is alone, a partner whose index has the other parity.
pub(super) fn list_with_partner(tier: &[usize], index: usize) -> Vec<usize> {
    let partner = tier.get(index ^ 1).or(tier[..index].last());
    [tier[index]].into_iter().chain(partner.copied()).collect()
}

/// Adds the relays and their links to `trace`. The first region is the largest.
pub(super) fn build_mesh(trace: &mut Trace, sizes: Sizes, options: &Options) -> Vec<Region> {
    let Sizes { relay_count, region_count, hub_count, .. } = sizes;
    let region_count = region_count.min(relay_count / MIN_REGION_SIZE).max(1);
    let weights = REGIONS[..region_count].iter().map(|(_, weight, _, _)| weight);
    let spare_count = relay_count.saturating_sub(region_count * MIN_REGION_SIZE);
    let total_weight: usize = weights.clone().sum();
    let mut sizes: Vec<usize> =
        weights.map(|weight| MIN_REGION_SIZE + spare_count * weight / total_weight).collect();
    sizes[0] = relay_count - sizes[1..].iter().sum::<usize>();

    let mut regions: Vec<Region> = Vec::new();
    for (index, &size) in sizes.iter().enumerate() {
        let hub_count = (hub_count * size).div_ceil(sizes[0]).min(size / TIER_COUNT).max(MIN_TIER_SIZE);
        let core_count = if region_count > 1 { hub_count } else { 0 };
        let region = build_region(trace, REGIONS[index].0, size, hub_count, core_count);
        for (other_index, other_region) in regions.iter().enumerate() {
            let rtt_ms = estimate_rtt_ms(index, other_index);
            // An earlier region has at least as many cores, so every core of both gets a link.
            for (&core, &other_core) in region.cores.iter().cycle().zip(&other_region.cores) {
                add_long_link(trace, [core, other_core], rtt_ms, options.link_delay);
            }
        }
        regions.push(region);
    }
    configure_links(trace, &regions, options);
    regions
}

/// Adds a mesh without cores, in which each hub is linked to the hub with its index in every other region.
pub(super) fn build_cup_mesh(trace: &mut Trace, sizes: Sizes, options: &Options) -> Vec<Region> {
    let mut regions: Vec<Region> = Vec::new();
    for (name, share, round_trips_ms) in CUP_REGIONS {
        let edge_count =
            ((options.get_edge_count() as f64 * share).round_ties_even() as usize).max(MIN_TIER_SIZE);
        let mut region = Region::default();
        let hubs = add_relays(trace, name, &mut region.hubs, "hub", sizes.hub_count, &[]);
        add_relays(trace, name, &mut region.edges, "edge", edge_count, &hubs);
        for (other_region, &rtt_ms) in regions.iter().zip(round_trips_ms) {
            for (&hub, &other_hub) in hubs.iter().zip(&other_region.hubs) {
                add_long_link(trace, [hub, other_hub], rtt_ms, !options.no_link_delay);
            }
        }
        regions.push(region);
    }
    configure_links(trace, &regions, options);
    regions
}

/// Adds a link between regions, whose cost is its round trip.
fn add_long_link(trace: &mut Trace, [from, to]: [usize; 2], rtt_ms: u32, has_delay: bool) {
    let link = add_link(trace, from, to, LinkKind::Peer);
    link.cost = rtt_ms;
    link.rtt = if has_delay { u64::from(rtt_ms) * MILLISECOND } else { 0 };
}

fn add_ring(trace: &mut Trace, relays: &[usize]) {
    let closing_pair = (relays.len() > 2).then(|| [relays[relays.len() - 1], relays[0]]);
    for [to, from] in relays.array_windows().copied().chain(closing_pair) {
        add_link(trace, from, to, LinkKind::Peer);
    }
}

/// Applies the options for rings, capacity and cost.
fn configure_links(trace: &mut Trace, regions: &[Region], options: &Options) {
    // The edges of a region without hubs are already peers.
    for region in regions.iter().filter(|region| options.peer_rings && !region.hubs.is_empty()) {
        add_ring(trace, &region.edges);
    }
    trace.links.iter_mut().for_each(|link| link.mbit_s = options.link_mbit_s);
    for links in trace.links.chunk_by_mut(|link, next| (link.from, link.kind) == (next.from, next.kind)) {
        if let [first_link, backup_links @ ..] = links
            && first_link.kind == LinkKind::Upstream
            && trace.relays[first_link.from].transit_cost == EDGE_TRANSIT_COST
        {
            first_link.mbit_s = options.first_hub_mbit_s.or(options.link_mbit_s);
            backup_links.iter_mut().for_each(|link| link.cost = options.backup_hub_cost.unwrap_or(link.cost));
        }
    }
}

fn build_region(trace: &mut Trace, name: &str, size: usize, hub_count: usize, core_count: usize) -> Region {
    let mut region = Region::default();
    let cores = add_relays(trace, name, &mut region.cores, "core", core_count, &[]);
    let full_cluster_size = MAX_HUB_NEIGHBOURS + 1 - core_count;
    let mut remaining_count = size - core_count;
    while remaining_count > 0 {
        // A remainder that is too small for its own hubs joins the last cluster.
        let cluster_size =
            if remaining_count < full_cluster_size + hub_count.pow(2).min(full_cluster_size / 2) {
                remaining_count
            } else {
                full_cluster_size
            };
        let has_hubs = cluster_size >= hub_count + MIN_TIER_SIZE;
        let hubs =
            add_relays(trace, name, &mut region.hubs, "hub", if has_hubs { hub_count } else { 0 }, &cores);
        add_relays(trace, name, &mut region.edges, "edge", cluster_size - hubs.len(), &hubs);
        remaining_count -= cluster_size;
    }
    region
}

/// Adds `count` relays to `tier` of region `name` that dial `upstreams`, and each other if they are peers. Returns them.
fn add_relays(
    trace: &mut Trace,
    name: &str,
    tier: &mut Vec<usize>,
    role: &str,
    count: usize,
    upstreams: &[usize],
) -> Vec<usize> {
    let (first_index, is_edge) = (tier.len(), role == "edge");
    for _ in 0..count {
        let (relay, id) = (trace.relays.len(), format!("{name}-{role}-{}", tier.len() + 1));
        trace.relays.push(Relay {
            id,
            region: name.into(),
            transit_cost: if is_edge { EDGE_TRANSIT_COST } else { 0 },
        });
        for &upstream in upstreams {
            add_link(trace, relay, upstream, LinkKind::Upstream);
        }
        for &peer in tier[first_index..].iter().filter(|_| !is_edge || upstreams.is_empty()) {
            add_link(trace, relay, peer, LinkKind::Peer);
        }
        tier.push(relay);
    }
    tier[first_index..].to_vec()
}

fn add_link(trace: &mut Trace, from: usize, to: usize, kind: LinkKind) -> &mut Link {
    trace.links.push_mut(Link {
        from,
        to,
        kind,
        cost: LOCAL_LINK_COST,
        rtt: 0,
        mbit_s: None,
        is_monitored: false,
    })
}

/// Returns 20 to 250 ms, in proportion to the great-circle distance between two regions.
fn estimate_rtt_ms(region: usize, other_region: usize) -> u32 {
    let [(latitude, longitude), (other_latitude, other_longitude)] =
        [region, other_region].map(|index| (REGIONS[index].2.to_radians(), REGIONS[index].3.to_radians()));
    let cosine = latitude.sin() * other_latitude.sin()
        + latitude.cos() * other_latitude.cos() * (longitude - other_longitude).cos();
    (12.0 + 82.0 * cosine.acos()).clamp(20.0, 250.0) as u32
}
