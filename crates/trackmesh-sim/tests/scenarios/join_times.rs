//! The `join_time` histogram.

use crate::common::*;
use crate::fixtures::CAMERA;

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
