//! Match nights on hubs that are charged for their computation. Reactions to lag must not sustain it (R12, T16, T18).

use trackmesh_sim::HostId;
use trackmesh_sim::replay::{Replay, Totals};
use trackmesh_sim::world::Transfer;
use trackmesh_trace::Trace;
use trackmesh_trace::generate::{Options, Scenario, generate_trace};

use crate::common::*;
use crate::grid::*;

/// Returns an eighth of T18's mesh, with a thirtieth of its traffic.
fn generate_match_night(duration_s: u64, restart_waves: Option<u64>) -> Trace {
    let options = Options {
        relays: Some(24),
        regions: Some(2),
        origins: Some(24),
        tracks: Some(1_000),
        subscribers: Some(44),
        recorders: Some(4),
        backup_hub_cost: Some(20),
        peer_rings: true,
        publish_rate: 9_000,
        duration: Some(seconds(duration_s)),
        hub_crashes: restart_waves.is_none().then_some(0),
        restart_waves,
        seed: 5,
        ..Options::new(Scenario::MatchNight)
    };
    generate_trace(&options).expect("the options are valid")
}

/// Gives each hub and core its own host.
fn start_replay(trace: &Trace, cost_factor: f64) -> Result<(Replay<'_>, Vec<NodeId>, Vec<HostId>)> {
    let mut replay = Replay::new(trace, 1)?;
    let world = &mut replay.world;
    let relays = Vec::from_iter(world.iter_relays().filter(|relay| !world.get_name(*relay).contains("edge")));
    let config = HostConfig { core_count: 1, cost_factor };
    let hosts = relays.iter().map(|relay| world.add_host(config, &[*relay])).collect();
    Ok((replay, relays, hosts))
}

/// The first hub of a region is saturated by the opening joins and by each failover, and its partner is idle.
#[test]
fn restart_waves_on_nearly_saturated_hubs_lose_nothing() -> Result<()> {
    let trace = generate_match_night(30, Some(8));
    let (mut replay, ..) = start_replay(&trace, 15.0)?;
    let Totals { gap_count, lost_track_count, timeout_count, .. } = replay.run_until(seconds(28))?;
    assert_eq!([gap_count, lost_track_count, timeout_count], [0; 3]);
    assert_at_most("delay after the waves", replay.run_until(seconds(30))?.get_delay(0.99), millis(100));
    Ok(())
}

/// Every hub of a region would be saturated by its part of the load, so no move can help.
#[test]
fn reactions_cost_little_when_every_hub_is_saturated() -> Result<()> {
    let trace = generate_match_night(16, None);
    let run_trace = |allows_moves: bool| -> Result<(Totals, u64)> {
        let (mut replay, relays, _) = start_replay(&trace, 30.0)?;
        if !allows_moves {
            replay.world.report_permanent_cpu_shortage();
        }
        let totals = replay.run_until(seconds(16))?;
        let counts = relays.into_iter().flat_map(|relay| replay.world.take_message_counts(relay));
        let edit_count =
            counts.filter(|(key, _)| *key == (Transfer::Read, "EDIT")).map(|(_, count)| count).sum();
        Ok((totals, edit_count))
    };
    let (baseline, moves) = rayon::join(|| run_trace(false), || run_trace(true));
    let ((baseline, baseline_edit_count), (totals, edit_count)) = (baseline?, moves?);
    assert_at_most("required frames", baseline.frame_count * 95 / 100, totals.frame_count);
    assert_at_most("edits", edit_count, 2 * baseline_edit_count);
    assert_eq!([totals.lost_track_count, totals.timeout_count], [0; 2]);
    Ok(())
}

/// Every relay is an origin, so a link that times out costs far more than its records.
#[test]
fn mesh_of_origins_recovers_after_its_hubs_are_five_times_slower() -> Result<()> {
    const COST_FACTOR: f64 = 100.0;
    let trace = generate_trace(&Options {
        relays: Some(100),
        regions: Some(2),
        hubs: 4,
        origins: Some(100),
        tracks: Some(6_000),
        subscribers: Some(40),
        link_delay: true,
        publish_rate: 3_000,
        fps_scale: 0.3,
        duration: Some(seconds(26)),
        hub_crashes: Some(0),
        seed: 3,
        ..Options::new(Scenario::MatchNight)
    })?;
    let (mut replay, _, hosts) = start_replay(&trace, COST_FACTOR)?;
    for (end, slowdown) in [(5, 1.0), (10, 5.0), (20, 1.0)] {
        hosts.iter().for_each(|host| replay.world.set_cost_factor(*host, slowdown * COST_FACTOR));
        let Totals { lost_track_count, timeout_count, .. } = replay.run_until(seconds(end))?;
        assert_eq!([lost_track_count, timeout_count], [0; 2]);
    }
    assert_eq!(replay.world.sum_relay_counter("origins_lost"), 0);
    assert_at_most("median delay 10 s later", replay.run_until(seconds(22))?.get_delay(0.5), millis(500));
    Ok(())
}

/// Each client has a fallback behind the same two hubs, so no move can help.
#[test]
fn clients_stay_during_and_after_a_shortage_at_both_hubs() -> Result<()> {
    const COST_FACTOR: f64 = 24.0;
    let trace = generate_trace(&Options {
        relays: Some(12),
        regions: Some(1),
        origins: Some(4),
        tracks: Some(1_000),
        subscribers: Some(50),
        publish_rate: 20_000,
        duration: Some(seconds(24)),
        hub_crashes: Some(0),
        seed: 5,
        ..Options::new(Scenario::MatchNight)
    })?;
    let (mut replay, _, hosts) = start_replay(&trace, COST_FACTOR)?;
    for (end, slowdown) in [(5, 1.0), (13, 5.0), (22, 1.0)] {
        hosts.iter().for_each(|host| replay.world.set_cost_factor(*host, slowdown * COST_FACTOR));
        assert_at_most("late notices", replay.run_until(seconds(end))?.late_notices.len(), 0);
    }
    let world = &replay.world;
    let publishers =
        world.iter_nodes().filter(|node| matches!(world.get_config(*node), NodeConfig::Publisher(_)));
    assert_eq!(publishers.map(|node| world.get_metrics(node).counters["load_moves"]).sum::<u64>(), 0);
    Ok(())
}
