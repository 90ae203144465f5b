//! Valid and invalid edits.

use fastrand::Rng;

use super::common::*;
use crate::plan::{Edit, Fault, Node, Plan};

/// Applies `interest_sets` in turn at the end of a chain, beside a subscriber that never edits.
pub fn build_edit_sequence(rng: &mut Rng, interest_sets: &[&[&str]]) -> Plan {
    let mut plan = create_chain(3);
    plan.links[0].round_trip = 0.04;
    for _ in 0..2 {
        add_match(&mut plan, &[0], interest_sets.len() as f64 * 0.5 + 4.0);
    }
    plan.add_subscriber(&[1], &["/league/match-1/cam-2"]);
    let subscriber = plan.add_subscriber(&[2], interest_sets[0]);
    for (index, prefixes) in interest_sets.iter().enumerate().skip(1) {
        plan.add_edit(subscriber, (index as f64 + rng.f64()) * 0.5, Edit::from_prefixes(prefixes));
    }
    plan
}

/// Four subscribers at opposite ends of a diamond edit 50 times a second each, while `clip_rate`
/// tracks a second start and end at each of three publishers.
pub fn build_storm(rng: &mut Rng, clip_rate: f64) -> Plan {
    let mut plan = create_diamond();
    plan.links.iter_mut().for_each(|link| link.round_trip = 0.03);
    for relay in [0, 3, 0] {
        let publisher = add_match(&mut plan, &[relay], 9.0);
        add_clips(&mut plan, publisher, 0.0..4.0, clip_rate);
    }
    for relay in [3, 0, 3, 0] {
        plan.add_subscriber(&[relay], &["/league"]);
    }
    add_random_edits(&mut plan, rng, 0.5..5.0, 50.0);
    plan
}

pub fn build_storm_with_crash(rng: &mut Rng) -> Plan {
    let mut plan = build_storm(rng, 210.0);
    plan.add_subscriber(&[3], &["/league/match-0"]);
    plan.add_fault(draw_seconds(rng, 2.0..4.0), Fault::Kill(Node::Relay(1)));
    plan
}

pub fn build_invalid_edits(rng: &mut Rng) -> Plan {
    let mut plan = create_chain(2);
    add_match(&mut plan, &[0], 6.0);
    let edits = [
        Edit::from_changes(&[], &["/league/match-0/cam-1"]),
        Edit::from_changes(&[], &["/league"]),
        Edit::from_changes(&[], &["/league/match-0"]),
        Edit::from_changes(&[], &["/cup", "/cup/final"]),
        Edit::from_changes(&["/cup"], &[]),
        Edit::from_changes(&["/league/match-0/cam-1"], &[]),
        Edit::from_changes(&["/league"], &["/cup"]),
        // The only valid edit, whose session must continue.
        Edit::from_changes(&["/league/match-0"], &["/league/match-0/cam-1", "/league/match-0/cam-10"]),
    ];
    for edit in edits {
        let subscriber = plan.add_subscriber(&[1], &["/league/match-0"]);
        plan.add_edit(subscriber, draw_seconds(rng, 1.0..2.0), edit);
    }
    plan
}
