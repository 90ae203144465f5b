//! Seeded, deterministic trace generators.

mod backup;
mod cup_final;
mod matches;
mod mesh;
mod options;
mod plan;
mod stress;
mod video;
mod viewers;

use std::sync::Arc;

use self::backup::plan_backup_encoder;
use self::cup_final::plan_cup_final;
use self::matches::publish_matches;
use self::options::Sizes;
pub use self::options::{BackupLocation, Failure, Options, Scenario};
use self::plan::Plan;
use self::stress::{TrackSet, add_edit_storm, add_snapshot_flood, align_to_storm_edit};
use self::viewers::{SURGE_DURATION_MS, Surge, add_recorders, add_viewers, watch_matches};
use crate::error::check_range;
use crate::{Action, Fault, InvalidEdit, RecordError, Trace};

/// The routes on one link at full scale.
const LINK_ROUTE_COUNT: usize = 10_000;
/// The shortest wave of a rolling restart, unless the trace has no room for two.
const RESTART_WAVE_MS: u64 = 10_000;
/// The times of `--restart-waves`. The first wave of a 36 s trace is at 14 s.
const FIRST_CRASH_WAVE_PER_MILLE: u64 = 389;
const CRASH_WAVE_INTERVAL_MS: u64 = 1_200;
const CRASH_WAVE_DOWNTIME_MS: u64 = 500;
const CRASHED_EDGE_SHARE: f64 = 0.3;

/// Generates the trace that `options` describe. The error names an option that is out of range.
pub fn generate_trace(options: &Options) -> Result<Trace, RecordError> {
    let mut plan = Plan::new(options, Sizes::new(options)?);
    match options.scenario {
        Scenario::MatchNight => plan_match_night(&mut plan, options)?,
        Scenario::CupFinal => plan_cup_final(&mut plan, options),
        Scenario::EditStorm => plan_edit_storm(&mut plan),
        Scenario::SnapshotFlood => plan_snapshot_flood(&mut plan),
        Scenario::RestartCascade => plan_restart_cascade(&mut plan, options)?,
        Scenario::Diamond => plan_diamond(&mut plan, options),
        Scenario::BackupEncoder => plan_backup_encoder(&mut plan, options),
    }
    if let Some(wave_count) = options.restart_waves {
        add_restart_waves(&mut plan, wave_count)?;
    }
    add_invalid_edits(&mut plan);
    Ok(plan.finish())
}

fn plan_match_night(plan: &mut Plan, options: &Options) -> Result<(), RecordError> {
    let (mut track_count, last_region) = (plan.sizes.track_count, plan.regions.len() - 1);
    if options.scale_failures {
        let stress_track_count = (track_count / 4).min(LINK_ROUTE_COUNT);
        let [storm_pair, flood_pair] = [0, last_region].map(|region| plan.create_edge_pair(region));
        add_edit_storm(plan, storm_pair, stress_track_count);
        add_snapshot_flood(plan, flood_pair, stress_track_count);
        track_count -= 2 * stress_track_count;
    }
    let matches = publish_matches(plan, track_count, options)?;
    let surges = [(25, last_region.min(1)), (40, 0), (60, 0)]
        .map(|(percent, region)| Surge { at_ms: plan.get_time(percent), region });
    watch_matches(plan, options, &matches, &surges, &[]);
    add_recorders(plan, &matches, options.recorders.unwrap_or(0));
    let hub = plan.regions[0].hubs.first().copied();
    if options.rolling_restart {
        add_rolling_restart(plan);
    } else if let Some(crash_count) = options.hub_crashes {
        for crash_index in 0..crash_count {
            let period_ms = plan.sizes.duration_ms / 3 / crash_count;
            let kill_ms = surges[1].at_ms + SURGE_DURATION_MS / 2 + crash_index * period_ms;
            plan.kill_relay(kill_ms, hub, Some(period_ms / 3));
        }
    } else if let Some((relay, run_percent)) = hub.zip(options.slow_hub) {
        plan.add_action(surges[1].at_ms, Action::Fault(Fault::Throttle { relay, run_percent }));
        plan.add_action(plan.get_time(90), Action::Fault(Fault::Resume { relay }));
    } else {
        let kill_ms = align_to_storm_edit(plan, surges[2].at_ms + SURGE_DURATION_MS / 2);
        plan.kill_relay(kill_ms, hub, options.scale_failures.then(|| plan.get_time(10)));
    }
    Ok(())
}

fn plan_edit_storm(plan: &mut Plan) {
    let pair = plan.create_edge_pair(0);
    let track_sets = add_edit_storm(plan, pair, plan.sizes.track_count);
    watch_steady_tracks(plan, &track_sets);
    plan.kill_relay(align_to_storm_edit(plan, plan.get_time(60)), pair.hub, None);
}

fn plan_snapshot_flood(plan: &mut Plan) {
    let pair = plan.create_edge_pair(0);
    let track_set = add_snapshot_flood(plan, pair, plan.sizes.track_count);
    watch_steady_tracks(plan, &[track_set]);
}

/// Restarts the first hub after a second of downtime, and later its partner at once.
fn plan_restart_cascade(plan: &mut Plan, options: &Options) -> Result<(), RecordError> {
    let matches = publish_matches(plan, plan.sizes.track_count, options)?;
    let mut quiet_windows = Vec::new();
    for (hub_index, percent, downtime_ms) in [(0, 25, plan.get_time(4).min(1_000)), (1, 65, 0)] {
        let kill_ms = plan.get_time(percent);
        plan.kill_relay(kill_ms, plan.regions[0].hubs.get(hub_index).copied(), Some(downtime_ms));
        // Agreement after the restart can be observed only while no edit is in flight.
        quiet_windows.push(kill_ms + downtime_ms..kill_ms + downtime_ms + plan.get_time(15).min(4_000));
    }
    watch_matches(plan, options, &matches, &[], &quiet_windows);
    Ok(())
}

fn plan_diamond(plan: &mut Plan, options: &Options) {
    let pair = plan.create_edge_pair(0);
    let publisher = plan.add_publisher("publisher".into(), vec![pair.edges[0]]);
    for index in 0..plan.sizes.track_count {
        let (start_ms, format) = (plan.draw_start_time(), plan.create_format(30.0, 1.0, 200));
        plan.publish_track(start_ms, publisher, &format!("/diamond/track-{index}").into(), format);
    }
    for number in 1..=plan.sizes.viewer_count {
        let subscriber = plan.add_subscriber(format!("viewer-{number}"), vec![pair.edges[1]]);
        plan.set_interest(plan.get_edit_window().start, subscriber, vec!["/diamond".into()]);
    }
    let at_ms = plan.get_time(50);
    if !options.silent {
        plan.kill_relay(at_ms, pair.hub, None);
    } else if let Some(link) = plan.builder.trace.links.iter().position(|link| link.from == pair.edges[1]) {
        plan.add_action(at_ms, Action::Fault(Fault::Cut { link }));
    }
}

/// Adds viewers who make no further edits, and so show what the stress does to bystanders.
fn watch_steady_tracks(plan: &mut Plan, track_sets: &[TrackSet]) {
    for (subscriber, _) in add_viewers(plan) {
        let at_ms = plan.draw_start_time();
        plan.set_interest(
            at_ms,
            subscriber,
            track_sets.iter().map(|set| set.steady_prefix.clone()).collect(),
        );
    }
}

/// Rotates every certificate, then restarts every relay in waves that never include two partners.
fn add_rolling_restart(plan: &mut Plan) {
    let (start_ms, span_ms) = (plan.get_time(20), plan.get_time(70));
    let wave_count = (span_ms / RESTART_WAVE_MS / 2).max(1) * 2;
    let wave_ms = span_ms / wave_count;
    for region in plan.regions.clone() {
        for (&relay, index) in region.list_tiers().into_iter().flat_map(|tier| tier.iter().zip(0..)) {
            let rotation_ms = plan.rng.u64(plan.get_time(10)..start_ms);
            plan.add_action(rotation_ms, Action::RotateCertificate { relay });
            let drain_ms = start_ms + index % wave_count * wave_ms + plan.rng.u64(..wave_ms / 10);
            plan.add_action(drain_ms, Action::Fault(Fault::Drain { relay }));
            plan.add_action(drain_ms + wave_ms / 2, Action::Fault(Fault::Restart { relay }));
        }
    }
}

/// Replaces the relays' faults: every hub and core, and a share of the edges, crashes in one wave and restarts.
/// Relays of different parity, which replace each other, never crash together.
fn add_restart_waves(plan: &mut Plan, wave_count: u64) -> Result<(), RecordError> {
    let start_ms = plan.sizes.duration_ms * FIRST_CRASH_WAVE_PER_MILLE / 100_000 * 100;
    check_range(
        "--restart-waves",
        wave_count,
        2..=(plan.sizes.duration_ms - start_ms) / CRASH_WAVE_INTERVAL_MS,
    )?;
    plan.remove_relay_faults();
    for region in plan.regions.clone() {
        for (tier, share) in region.list_tiers().into_iter().zip([CRASHED_EDGE_SHARE, 1.0, 1.0]) {
            for (&relay, parity) in tier.iter().zip([1, 0].into_iter().cycle()) {
                if plan.rng.f64() < share {
                    let wave = parity + 2 * plan.rng.u64(..(wave_count - parity).div_ceil(2));
                    let at_ms = start_ms + wave * CRASH_WAVE_INTERVAL_MS;
                    plan.kill_relay(at_ms, Some(relay), Some(CRASH_WAVE_DOWNTIME_MS));
                }
            }
        }
    }
    Ok(())
}

/// Probes P5 with one unknown and one nested prefix.
fn add_invalid_edits(plan: &mut Plan) {
    let relay = plan.regions[0].edges[0];
    let [outer, inner] = ["/probe", "/probe/nested"].map(Arc::<str>::from);
    for (remove, add) in [(vec![outer.clone()], vec![]), (vec![], vec![outer, inner])] {
        plan.add_action(plan.get_time(10), Action::InvalidEdit(Box::new(InvalidEdit { relay, remove, add })));
    }
}
