//! Topologies and workloads that several cases share.

use std::ops::Range;

use fastrand::Rng;

use crate::plan::{Direction, Edit, Fault, Format, Node, Plan, Seconds, list_ticks};

pub const VIDEO: Format = Format { frame_rate: 30.0, group_frames: 15, frame_bytes: 400 };
/// Frames that take several records each.
const LARGE_FRAMES: Format = Format { frame_rate: 4.0, group_frames: 4, frame_bytes: 40_000 };
/// The number of matches that `add_random_edits` chooses from.
pub const MATCH_COUNT: usize = 3;

pub fn create_mesh(relay_count: usize, links: impl IntoIterator<Item = (usize, usize)>) -> Plan {
    let mut plan = Plan { relay_count, ..Plan::default() };
    for (dialler, relay) in links {
        plan.add_link(Node::Relay(dialler), relay);
    }
    plan
}

/// Link `index` joins relays `index` and `index + 1`.
pub fn create_chain(relay_count: usize) -> Plan {
    create_mesh(relay_count, (1..relay_count).map(|relay| (relay, relay - 1)))
}

/// Relay 0 reaches relay 3 through relay 1 (links 0 and 1) or, at a higher cost, through relay 2
/// (links 2 and 3).
pub fn create_diamond() -> Plan {
    let mut plan = create_mesh(4, [(0, 1), (3, 1), (0, 2), (3, 2)]);
    plan.links[2..].iter_mut().for_each(|link| link.cost = 20);
    plan
}

/// A ring of 5 to 8 relays with random chords, costs and delays. No single fault partitions it.
pub fn create_random_mesh(rng: &mut Rng) -> Plan {
    let relay_count = rng.usize(5..=8);
    let ring = (0..relay_count).map(|relay| (relay, (relay + 1) % relay_count));
    let chords = (2..relay_count - 1).step_by(2).map(|relay| (relay, rng.usize(..relay - 1)));
    let mut plan = create_mesh(relay_count, ring.chain(chords));
    for link in &mut plan.links {
        link.cost = rng.u32(5..30);
        link.round_trip = draw_seconds(rng, 0.0..0.04);
    }
    plan
}

pub fn enable_security(plan: Plan) -> Plan {
    Plan { is_secured: true, ..plan }
}

/// Makes an edge of each relay that a client dials.
pub fn enable_edges(plan: Plan) -> Plan {
    let client_links = plan.links.iter().filter(|link| !matches!(link.dialler, Node::Relay(_)));
    Plan { edge_relays: client_links.map(|link| link.relay).collect(), ..plan }
}

pub fn create_cut(link: usize) -> Fault {
    Fault::Cut { link, direction: Direction::Both }
}

pub fn create_format(bit_rate: f64) -> Format {
    Format { frame_bytes: (bit_rate / 8.0 / VIDEO.frame_rate) as usize, ..VIDEO }
}

pub fn draw_seconds(rng: &mut Rng, range: Range<Seconds>) -> Seconds {
    range.start + rng.f64() * (range.end - range.start)
}

/// Adds a publisher of `/league/camera`, and returns its index.
pub fn add_camera(plan: &mut Plan, relays: &[usize], period: Range<Seconds>, format: Format) -> usize {
    let publisher = plan.add_publisher(relays);
    plan.add_publication(publisher, "/league/camera", period, format);
    publisher
}

/// Adds a publisher of seven tracks below `/league/match-N`, where N is the returned publisher index.
pub fn add_match(plan: &mut Plan, relays: &[usize], end_time: Seconds) -> usize {
    let publisher = plan.add_publisher(relays);
    for camera in 0..3 {
        for rendition in ["low", "high"] {
            let path = format!("/league/match-{publisher}/cam-{camera}/{rendition}");
            plan.add_publication(publisher, &path, f64::from(camera) * 0.17..end_time, VIDEO);
        }
    }
    plan.add_publication(
        publisher,
        &format!("/league/match-{publisher}/stills"),
        0.0..end_time,
        LARGE_FRAMES,
    );
    publisher
}

/// Adds `rate` tracks a second below `/league/match-N/clips`, each of which lasts 1 s.
pub fn add_clips(plan: &mut Plan, publisher: usize, period: Range<Seconds>, rate: f64) {
    let format = Format { frame_rate: 4.0, group_frames: 2, frame_bytes: 100 };
    for (index, time) in list_ticks(period, rate).enumerate() {
        plan.add_publication(
            publisher,
            &format!("/league/match-{publisher}/clips/{index}"),
            time..time + 1.0,
            format,
        );
    }
}

/// Makes every subscriber widen, narrow and switch its interest `rate` times a second.
pub fn add_random_edits(plan: &mut Plan, rng: &mut Rng, period: Range<Seconds>, rate: f64) {
    for subscriber in 0..plan.subscribers.len() {
        // One camera stays covered by every set, through prefixes of varying length.
        let constant_prefix = format!("/league/match-{}/cam-0", subscriber % MATCH_COUNT);
        for time in list_ticks(period.clone(), rate) {
            let mut prefixes: Vec<_> = (0..rng.usize(..4)).map(|_| draw_prefix(rng)).collect();
            prefixes.push(constant_prefix.clone());
            plan.add_edit(subscriber, time + rng.f64() / rate, Edit::Interest { prefixes });
        }
    }
}

fn draw_prefix(rng: &mut Rng) -> String {
    let match_prefix = format!("/league/match-{}", rng.usize(..MATCH_COUNT));
    match rng.usize(..10) {
        0 => "/league".into(),
        1..4 => match_prefix,
        4..8 => format!("{match_prefix}/cam-{}", rng.usize(..3)),
        _ => format!("{match_prefix}/cam-{}/high", rng.usize(..3)),
    }
}
