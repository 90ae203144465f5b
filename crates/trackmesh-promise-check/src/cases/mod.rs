//! The table of cases. A case only builds a plan: it has no assertions of its own.

mod breaks;
mod capacity;
mod common;
mod edits;
mod failover;
mod isolation;
mod overload;
mod sources;

use anyhow::{Result, ensure};
use fastrand::Rng;

use self::common::{VIDEO, create_chain, create_cut, create_diamond, enable_edges, enable_security};
use self::{breaks::*, capacity::*, edits::*, failover::*, isolation::*, overload::*, sources::*};
use crate::plan::Direction::{FromDialler, ToDialler};
use crate::plan::Fault::{Cut, Drain, Kill, Pause, Reset, StopReading};
use crate::plan::Node::{Publisher, Relay, Subscriber};
use crate::plan::Plan;

pub struct Case {
    pub name: &'static str,
    pub build_plan: PlanBuilder,
}

type PlanBuilder = fn(&mut Rng) -> Plan;

const CASES: &[(&str, PlanBuilder)] = &[
    ("isolation-epochs-without-relay", |_| build_epochs_without_relay()),
    ("isolation-huge-interest-sets", |_| build_huge_interest_sets()),
    ("isolation-link-prefix-limit", |_| build_link_prefix_limit()),
    ("isolation-watchers-at-large-origin", |_| build_watchers_at_large_origin()),
    ("isolation-idle-epochs", |_| build_idle_epochs()),
    ("isolation-many-parked-epochs", |_| build_many_parked_epochs()),
    ("capacity-slow-cheapest-path", |_| build_slow_cheapest_path(1, None)),
    ("capacity-slow-first-link-buffered", |_| enlarge_buffers(build_slow_cheapest_path(0, None))),
    ("capacity-slow-path-then-cut", |_| build_slow_cheapest_path(1, Some(12.0..30.0))),
    ("capacity-slow-first-origin", |_| build_slow_first_relay(0)),
    ("capacity-slow-first-edge", |_| build_slow_first_relay(2)),
    ("capacity-slow-publisher-link", |_| build_slow_first_relay(4)),
    ("capacity-slow-publisher-link-buffered", |_| enlarge_buffers(build_slow_first_relay(4))),
    ("capacity-slow-subscriber-link", |_| build_slow_first_relay(6)),
    ("capacity-two-partial-paths", |_| build_two_partial_paths()),
    ("capacity-two-partial-paths-buffered", |_| enlarge_buffers(build_two_partial_paths())),
    ("capacity-overloaded-link", |_| build_overloaded_link(None)),
    ("capacity-priorities", |_| build_priorities()),
    ("capacity-priorities-buffered-tls", |_| enable_security(enlarge_buffers(build_priorities()))),
    ("capacity-max-lag", |_| build_overloaded_link(Some(500))),
    ("capacity-max-lag-buffered", |_| enlarge_buffers(build_overloaded_link(Some(500)))),
    ("flapping-slow-crashes", |_| build_alternating_crashes(2.0, 0.25)),
    ("flapping-fast-crashes", |_| build_alternating_crashes(0.8, 0.15)),
    ("flapping-subscriber-links-tls", |_| build_alternating_silences([2, 3].map(create_cut))),
    ("flapping-subscriber-relays-tls", |_| build_alternating_silences([1, 2].map(Relay).map(Pause))),
    ("mesh-rolling-restart", build_rolling_restart),
    ("mesh-edits", |rng| build_random_faults(rng, 1, 0, Some(10.0))),
    ("mesh-single-faults-tls", |rng| enable_security(build_random_faults(rng, 3, 1, None))),
    ("mesh-overlapping-faults", |rng| build_random_faults(rng, 6, 3, None)),
    ("mesh-overlapping-faults-and-edits", |rng| build_random_faults(rng, 6, 3, Some(0.5))),
    ("break-beyond-retention", |rng| build_break(rng, 12.0, VIDEO)),
    ("break-with-open-group", build_open_group),
    ("break-hides-retained-track", |rng| build_track_inside_break(rng, 4.0)),
    ("break-hides-expired-track", |rng| build_track_inside_break(rng, 17.0)),
    ("break-of-publisher-link", |rng| move_break(build_track_inside_break(rng, 17.0), Publisher(0))),
    ("break-of-subscriber-link", |rng| move_break(build_track_inside_break(rng, 17.0), Subscriber(0))),
    ("break-with-origin-restart", build_origin_restart_inside_break),
    ("break-with-edit", build_edit_inside_break),
    ("break-of-reading", |_| build_blocked_reader()),
    ("break-with-publisher-crash", |_| build_publisher_crash_inside_break(false)),
    ("break-with-publisher-crash-and-late-reader", |_| build_publisher_crash_inside_break(true)),
    ("edit-widen", |rng| {
        build_edit_sequence(
            rng,
            &[&["/league/match-0/cam-0/low"], &["/league/match-0/cam-0"], &["/league/match-0"], &["/"]],
        )
    }),
    ("edit-narrow", |rng| {
        let cameras = ["/league/match-0/cam-0", "/league/match-0/cam-1"];
        build_edit_sequence(rng, &[&["/"], &["/league/match-0"], &cameras, &["/league/match-0/cam-0/low"]])
    }),
    ("edit-remove-all", |rng| build_edit_sequence(rng, &[&["/league"], &[], &["/league"], &[]])),
    ("edit-storm-tls", |rng| enable_security(build_storm(rng, 10.0))),
    ("edit-storm-with-crash", build_storm_with_crash),
    ("edit-invalid", build_invalid_edits),
    ("edit-invalid-tls", |rng| enable_security(build_invalid_edits(rng))),
    ("chain-restart", |rng| build_outage(rng, create_chain(3), Kill(Relay(1)))),
    ("chain-origin-restart", |rng| build_outage(rng, create_chain(3), Kill(Relay(0)))),
    ("chain-pause", |rng| build_outage(rng, create_chain(3), Pause(Relay(1)))),
    ("chain-reset", |rng| build_outage(rng, create_chain(3), Reset { link: 0 })),
    ("chain-publisher-pause", |rng| build_outage(rng, create_chain(3), Pause(Publisher(0)))),
    ("chain-subscriber-crash", |rng| build_outage(rng, create_chain(3), Kill(Subscriber(0)))),
    ("chain-blocked-reader", |rng| build_outage(rng, create_chain(3), StopReading { subscriber: 0 })),
    ("diamond-crash-tls", |rng| enable_security(build_outage(rng, create_diamond(), Kill(Relay(1))))),
    ("diamond-pause", |rng| build_outage(rng, create_diamond(), Pause(Relay(1)))),
    ("diamond-drain", |rng| build_outage(rng, create_diamond(), Drain { relay: 1 })),
    ("diamond-cut", |rng| build_outage(rng, create_diamond(), create_cut(0))),
    ("diamond-cut-downstream", |rng| {
        build_outage(rng, create_diamond(), Cut { link: 1, direction: ToDialler })
    }),
    ("diamond-cut-upstream", |rng| {
        build_outage(rng, create_diamond(), Cut { link: 1, direction: FromDialler })
    }),
    ("fallback-origin-crash", |rng| build_fallback(rng, Kill(Relay(0)))),
    ("fallback-origin-pause-tls", |rng| enable_security(build_fallback(rng, Pause(Relay(0))))),
    ("fallback-origin-drain", |rng| build_fallback(rng, Drain { relay: 0 })),
    ("fallback-origin-isolated", |rng| build_isolated_relay(rng, [0, 2])),
    ("fallback-origin-crash-after-finish", |_| build_origin_crash_after_finish()),
    ("fallback-edge-crash-tls", |rng| enable_security(build_fallback(rng, Kill(Relay(3))))),
    ("fallback-edge-pause", |rng| build_fallback(rng, Pause(Relay(3)))),
    ("fallback-edge-drain", |rng| build_fallback(rng, Drain { relay: 3 })),
    ("fallback-edge-isolated", |rng| build_isolated_relay(rng, [1, 3])),
    ("edges-diamond-crash", |rng| enable_edges(build_outage(rng, create_diamond(), Kill(Relay(1))))),
    ("edges-fallback-origin-crash", |rng| enable_edges(build_fallback(rng, Kill(Relay(0))))),
    ("edges-fallback-edge-isolated", |rng| enable_edges(build_isolated_relay(rng, [1, 3]))),
    ("edges-break-hides-expired-track", |rng| enable_edges(build_track_inside_break(rng, 17.0))),
    ("edges-backup-after-origin-crash", |_| enable_edges(build_backup(2, Some(Kill(Relay(0)))))),
    ("edges-overlapping-faults-and-edits", |rng| enable_edges(build_random_faults(rng, 6, 3, Some(0.5)))),
    ("epoch-sequence", |_| build_consecutive_epochs()),
    ("epoch-after-lagging-tail", |_| build_epoch_after_lagging_tail()),
    ("epoch-from-distant-origin", |_| build_distant_older_epoch()),
    ("source-brief-second", |_| build_second_source(2.4..3.2, None)),
    ("source-crash", |_| build_second_source(1.0..12.0, Some(Kill(Publisher(1))))),
    ("source-pause", |_| build_second_source(1.0..12.0, Some(Pause(Publisher(1))))),
    ("source-race", |_| build_racing_sources()),
    ("backup-unselected", |_| build_backup(2, None)),
    ("backup-after-crash", |_| build_backup(2, Some(Kill(Publisher(0))))),
    ("backup-after-crash-on-same-relay", |_| build_backup(0, Some(Kill(Publisher(0))))),
    ("backup-after-pause-tls", |_| enable_security(build_backup(2, Some(Pause(Publisher(0)))))),
    ("backup-after-freeze", |_| build_frozen_encoder()),
    ("backup-after-origin-crash", |_| build_backup(2, Some(Kill(Relay(0))))),
    ("backup-in-partition", |_| build_backup(2, Some(create_cut(0)))),
    ("overload-common-pause", |_| build_common_pause()),
    ("overload-busy-cores", |_| build_busy_cores()),
];

/// Returns the cases that match one of `patterns`, or all if there is no pattern.
pub fn select_cases(patterns: &[String]) -> Result<Vec<Case>> {
    let is_match = |name: &str, pattern: &str| {
        pattern.strip_suffix('*').map_or(name == pattern, |prefix| name.starts_with(prefix))
    };
    let mut cases: Vec<_> = CASES.iter().map(|&(name, build_plan)| Case { name, build_plan }).collect();
    for pattern in patterns {
        ensure!(
            cases.iter().any(|case| is_match(case.name, pattern)),
            "no case matches `{pattern}`; see --list"
        );
    }
    cases.retain(|case| patterns.is_empty() || patterns.iter().any(|pattern| is_match(case.name, pattern)));
    Ok(cases)
}
