//! Faults that leave another path, or that end well within retention.

use std::ops::Range;

use fastrand::Rng;

use super::common::*;
use crate::plan::{Direction, Fault, Node, Plan, Seconds, list_ticks};

/// Sends a match from the first relay of `plan` to the last, with `fault` for 3 s. The publisher's
/// link and then the subscriber's follow the links of `plan`.
pub fn build_outage(rng: &mut Rng, mut plan: Plan, fault: Fault) -> Plan {
    add_match(&mut plan, &[0], 9.0);
    plan.add_subscriber(&[plan.relay_count - 1], &["/league"]);
    plan.add_outage(draw_outage_period(rng), fault);
    plan
}

/// In a diamond, the publisher lists relays 0 and 1, and the subscriber 3 and 2.
pub fn build_fallback(rng: &mut Rng, fault: Fault) -> Plan {
    let mut plan = create_fallback_diamond(9.0);
    plan.add_outage(draw_outage_period(rng), fault);
    plan
}

/// A client's first relay keeps running, but loses both `links` for 15 s.
pub fn build_isolated_relay(rng: &mut Rng, links: [usize; 2]) -> Plan {
    let mut plan = create_fallback_diamond(21.0);
    plan.add_subscriber(&[0], &["/league/match-0/cam-0"]);
    let start = draw_seconds(rng, 1.0..2.0);
    links.into_iter().for_each(|link| plan.add_outage(start..start + 15.0, create_cut(link)));
    plan
}

/// The transit relays of a diamond are dead in turn, each for `interval`.
pub fn build_alternating_crashes(interval: Seconds, round_trip: Seconds) -> Plan {
    let mut plan = create_diamond();
    plan.links.iter_mut().for_each(|link| link.round_trip = round_trip);
    plan.add_subscriber(&[3], &["/league"]);
    add_alternating_outages(&mut plan, interval, [1, 2].map(|relay| Fault::Kill(Node::Relay(relay))));
    plan
}

/// A subscriber lists relays 1 and 2, over links 2 and 3. `faults` silence them in turn.
pub fn build_alternating_silences(faults: [Fault; 2]) -> Plan {
    let mut plan = enable_security(create_mesh(3, [(1, 0), (2, 0)]));
    plan.add_subscriber(&[1, 2], &["/league"]);
    plan.links.iter_mut().for_each(|link| link.round_trip = 0.25);
    add_alternating_outages(&mut plan, 2.0, faults);
    plan
}

/// A random mesh whose clients have two relays each, with `edit_rate` edits a second if there is one.
/// Each of `round_count` rounds has `faults_per_round` overlapping faults.
pub fn build_random_faults(
    rng: &mut Rng,
    round_count: u32,
    faults_per_round: usize,
    edit_rate: Option<f64>,
) -> Plan {
    let mut plan = create_random_mesh(rng);
    let mut relays: Vec<_> = (0..plan.relay_count).collect();
    let period = 1.0..1.0 + 4.0 * f64::from(round_count);
    for _ in 0..MATCH_COUNT {
        rng.shuffle(&mut relays);
        add_match(&mut plan, &relays[..2], period.end + 4.0);
        plan.add_subscriber(&relays[2..4], &["/league"]);
    }
    let mut links: Vec<_> = (0..plan.links.len()).collect();
    for round_start in list_ticks(period.clone(), 0.25) {
        rng.shuffle(&mut relays);
        rng.shuffle(&mut links);
        for (&relay, &link) in relays.iter().zip(&links).take(faults_per_round) {
            let faults = [
                Fault::Kill(Node::Relay(relay)),
                Fault::Pause(Node::Relay(relay)),
                Fault::Reset { link },
                create_cut(link),
                Fault::Cut {
                    link,
                    direction: if rng.bool() { Direction::FromDialler } else { Direction::ToDialler },
                },
            ];
            let start = round_start + rng.f64();
            plan.add_outage(start..start + draw_seconds(rng, 0.2..3.0), faults[rng.usize(..faults.len())]);
        }
    }
    if let Some(edit_rate) = edit_rate {
        add_random_edits(&mut plan, rng, period, edit_rate);
    }
    plan
}

/// Drains and restarts 9 of 24 relays, one at a time, while subscribers edit. Four hubs form a ring,
/// and so do the edges, each of which also dials two hubs at unequal costs.
pub fn build_rolling_restart(rng: &mut Rng) -> Plan {
    let get_next_edge = |edge: usize| 4 + (edge - 3) % 20;
    let hub_links = (0..4).map(|hub| (hub, (hub + 1) % 4));
    let edge_links =
        (4..24).flat_map(|edge| [(edge, edge % 4), (edge, (edge + 1) % 4), (edge, get_next_edge(edge))]);
    let mut plan = create_mesh(24, hub_links.chain(edge_links));
    plan.links.iter_mut().for_each(|link| link.cost = rng.u32(5..40));
    for index in 0..3 * MATCH_COUNT {
        let edge = rng.usize(4..24);
        if index < MATCH_COUNT {
            add_match(&mut plan, &[edge, get_next_edge(edge)], 45.0);
        } else {
            plan.add_subscriber(&[edge, get_next_edge(edge)], &["/league"]);
        }
    }
    for (index, time) in list_ticks(1.0..19.0, 0.5).enumerate() {
        let relay = if index % 2 == 1 { index / 2 } else { rng.usize(4..24) };
        plan.add_outage(time..time, Fault::Drain { relay });
        plan.add_fault(time, Fault::WaitUntilReady { relay });
    }
    add_random_edits(&mut plan, rng, 1.0..21.0, 2.0);
    plan
}

fn create_fallback_diamond(end_time: Seconds) -> Plan {
    let mut plan = create_diamond();
    add_match(&mut plan, &[0, 1], end_time);
    plan.add_subscriber(&[3, 2], &["/league"]);
    plan
}

fn draw_outage_period(rng: &mut Rng) -> Range<Seconds> {
    let start = draw_seconds(rng, 1.0..2.0);
    start..start + 3.0
}

/// Publishes at relay 0, and alternates between `faults` for 24 s.
fn add_alternating_outages(plan: &mut Plan, interval: Seconds, faults: [Fault; 2]) {
    add_camera(plan, &[0], 0.0..30.0, VIDEO);
    let times: Vec<_> = list_ticks(2.0..26.1, 1.0 / interval).collect();
    for (&[start, end], fault) in times.array_windows().zip(faults.into_iter().cycle()) {
        plan.add_outage(start..end, fault);
    }
}
