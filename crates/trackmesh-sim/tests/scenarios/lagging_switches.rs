//! A subscriber that lags gets the backup for the time in which the main source was away (D8).

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::hidden_stalls::OUTAGES;
use crate::load_fixtures::limit_link;
use crate::source_switches::{MAIN, check_continuity};

#[test]
fn backup_replaces_an_outage_that_ends_before_a_full_link_carries_its_announcement() {
    let cases = iproduct!(OUTAGES, 0..3, [24, 60, 120], [0, 300, 900].map(millis));
    run_cases(cases, |simulation, &(outage, link_index, kilobit_rate, recovery_delay)| {
        let world = &mut simulation.world;
        let [origin, hub, edge] = add_chain(world, LinkConfig::with_delay(millis(5)));
        let main = MAIN.add_publisher(world, "main", origin);
        let backup = Encoder::DEFAULT.add_publisher(world, "backup", origin);
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        let pattern = TrackPattern { group_frames: 10, ..TrackPattern::with_frame_bytes(20_000) };
        let [track, _] = [main, backup].map(|publisher| simulation.publish_track(publisher, CAMERA, pattern));
        simulation.run_for(seconds(5))?;
        // The queue gives the link a send window, which then stays full.
        let link = [[origin, hub], [hub, edge], [edge, viewer]][link_index];
        limit_link(simulation, link, Some(2_400));
        simulation.run_for(seconds(3))?;
        limit_link(simulation, link, Some(kilobit_rate));
        simulation.run_for(millis(300))?;

        outage.stop_source(simulation, main, track);
        simulation.run_for(millis(2_500))?;
        outage.resume_source(simulation, main);
        simulation.run_for(recovery_delay)?;
        limit_link(simulation, link, None);

        simulation.run_for(seconds(6))?;
        check_continuity(simulation, viewer)
    });
}
