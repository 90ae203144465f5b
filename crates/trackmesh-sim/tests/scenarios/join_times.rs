//! The `join_time` histogram, and the timing of each hop.

use std::collections::BTreeMap;

use trackmesh_proto::Prefix;
use trackmesh_proto::join_timing::{JoinHop, StageKind, divide_join};

use crate::common::*;
use crate::fixtures::{CAMERA, Chain, Encoder};

/// Returns the milliseconds of each relay and stage in the last join at `edge`, which has begun at `start_us`.
fn divide_last_join(world: &mut World, edge: NodeId, start_us: i64) -> BTreeMap<(String, StageKind), u64> {
    let (now_us, mut relay_hops) = (world.now().as_micros() as i64, BTreeMap::<String, Vec<JoinHop>>::new());
    for relay in Vec::from_iter(world.iter_relays().filter(|relay| world.is_running(*relay))) {
        let hops = world
            .update_relay(relay, |core, now| core.copy_join_spans().into_hops(&Prefix::root(), now, now_us));
        relay_hops.insert(world.get_name(relay).into(), hops);
    }
    let (edge, mut durations_us) = (world.get_name(edge), BTreeMap::new());
    let hop = relay_hops[edge].last().unwrap();
    for stage in
        divide_join(edge, hop, start_us..now_us, |relay| relay_hops.get(relay).map_or(&[], Vec::as_slice))
    {
        *durations_us.entry((stage.relay.to_owned(), stage.kind)).or_default() += stage.duration_us;
    }
    assert_eq!(durations_us.values().sum::<u64>(), hop.end_us.abs_diff(start_us));
    durations_us.into_iter().map(|(key, duration_us)| (key, duration_us / 1000)).collect()
}

/// The links have a delay of 10 ms, so the edit passes the relays within 25 ms, and the answer returns within 50.
#[test]
fn stages_name_the_relay_that_has_delayed_a_join() -> CheckResult {
    use StageKind::{ReadAnswer, ReadEdit};
    for (index, delay_ms, kind) in
        [(0, 0, ReadEdit), (1, 0, ReadEdit), (2, 0, ReadEdit), (1, 25, ReadAnswer), (2, 25, ReadAnswer)]
    {
        let simulation = &mut Simulation::new(1);
        let chain = Chain::start(simulation, Encoder::DEFAULT, &[]).unwrap();
        simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        let start_us = simulation.world.now().as_micros() as i64;
        simulation.set_interest(chain.subscriber, &[CAMERA]);
        if delay_ms > 0 {
            simulation.run_for(millis(delay_ms))?;
        }
        simulation.world.pause_node(chain.relays[index]);
        simulation.run_for(millis(300))?;
        simulation.world.resume_node(chain.relays[index]);
        simulation.run_for(millis(300))?;

        let durations_ms = divide_last_join(&mut simulation.world, chain.relays[2], start_us);
        let expected_key = (simulation.world.get_name(chain.relays[index]).to_owned(), kind);
        assert!(durations_ms.get(&expected_key) > Some(&270), "{expected_key:?}: {durations_ms:?}");
    }
    Ok(())
}

#[test]
fn stages_name_a_frozen_hub_that_the_edge_has_left() -> CheckResult {
    let simulation = &mut Simulation::new(1);
    let [origin, first_hub, second_hub, edge] =
        ["origin", "first-hub", "second-hub", "edge"].map(|id| simulation.world.add_relay(id));
    for (hub, cost) in [(first_hub, 10), (second_hub, 15)] {
        simulation.world.add_link(origin, hub, LinkConfig::default());
        simulation.world.add_link(edge, hub, LinkConfig { cost: Some(cost), ..LinkConfig::default() });
    }
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let viewer = simulation.world.add_subscriber("viewer", &[edge]);
    simulation.begin_faults();
    simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(8))?;
    let start_us = simulation.world.now().as_micros() as i64;
    simulation.world.pause_node(first_hub);
    simulation.set_interest(viewer, &[CAMERA]);
    simulation.run_for(seconds(4))?;

    let durations_ms = divide_last_join(&mut simulation.world, edge, start_us);
    let duration_ms = durations_ms.get(&("first-hub".into(), StageKind::NoAnswer)).copied().unwrap_or(0);
    assert!(10 * duration_ms > 8 * durations_ms.values().sum::<u64>(), "{durations_ms:?}");
    Ok(())
}

#[test]
fn join_time_counts_from_the_edit_that_covered_the_track() -> CheckResult {
    let simulation = &mut Simulation::new(1);
    let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(200)));
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let viewer = simulation.world.add_subscriber("viewer", &[edge]);
    simulation.begin_faults();
    simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(5))?;
    for prefixes in [&[CAMERA][..], &[CAMERA, "/cup"], &["/league"]].repeat(10) {
        simulation.set_interest(viewer, prefixes);
        simulation.run_for(millis(30))?;
    }
    let join_time = simulation.world.get_metrics(edge).join_time;
    assert_eq!(join_time.bucket_counts.iter().sum::<u64>(), 1);
    assert!((millis(400)..millis(500)).contains(&join_time.sum), "`sum` is {:?}", join_time.sum);
    Ok(())
}
