//! Faults that delay every relay alike, so that no other path is better.

use super::common::*;
use crate::plan::{Fault, Format, Node, Plan, Seconds};

const HUB_COUNT: usize = 3;
const ORIGIN_COUNT: usize = 4;
const BACKUP_HUB_COST: u32 = 20;
/// Linux prefers a thread that sleeps often, so a quarter of this number delays frames by under 0.5 s.
const BUSY_LOOP_COUNT: usize = 512;
/// A mesh is back to normal this long after a shortage of CPU.
const RECOVERY_TIME: Seconds = 10.0;

/// All 13 relays are stopped together for 1.5 s, as by a pause of their virtual machine.
pub fn build_common_pause() -> Plan {
    let mut plan = create_hub_mesh(6, 5, VIDEO, 14.0);
    (0..plan.relay_count).for_each(|relay| plan.add_outage(5.0..6.5, Fault::Pause(Node::Relay(relay))));
    for link in plan.links.iter_mut().filter(|link| link.cost == BACKUP_HUB_COST) {
        link.idle_from = Some(12.0);
    }
    plan
}

/// 30 relays and their clients share two cores, on which busy loops run for 5 s.
pub fn build_busy_cores() -> Plan {
    let format = Format { frame_rate: 25.0, group_frames: 25, frame_bytes: 200 };
    let overload_period = 5.0..10.0;
    let recovered_at = overload_period.end + RECOVERY_TIME;
    let mut plan = create_hub_mesh(23, 100, format, recovered_at + 4.0);
    plan.add_outage(overload_period, Fault::StartBusyLoops { thread_count: BUSY_LOOP_COUNT });
    plan.publications.iter_mut().for_each(|publication| publication.on_time_from = Some(recovered_at));
    Plan { shared_core_count: Some(2), sampling_start: recovered_at, ..plan }
}

/// Every origin and edge dials every hub, and an edge prefers one. Each origin has a publisher of `track_count` tracks,
/// and each edge a subscriber of two publishers. Every client has a fallback.
fn create_hub_mesh(edge_count: usize, track_count: usize, format: Format, end_time: Seconds) -> Plan {
    let first_edge = HUB_COUNT + ORIGIN_COUNT;
    let mut plan = create_mesh(first_edge + edge_count, []);
    for relay in HUB_COUNT..plan.relay_count {
        for hub in 0..HUB_COUNT {
            let link = plan.add_link(Node::Relay(relay), hub);
            if relay >= first_edge && relay % HUB_COUNT != hub {
                plan.links[link].cost = BACKUP_HUB_COST;
            }
        }
    }
    let format_prefix = |index: usize| format!("/league/match-{}", index % ORIGIN_COUNT);
    for index in 0..ORIGIN_COUNT {
        let publisher = plan.add_publisher(&[index, index + 1].map(|index| HUB_COUNT + index % ORIGIN_COUNT));
        for track in 0..track_count {
            let path = format!("{}/cam-{track}", format_prefix(index));
            plan.add_publication(publisher, &path, track as f64 / track_count as f64..end_time, format);
        }
    }
    for index in 0..edge_count {
        let prefixes = [index, index + 1].map(format_prefix);
        plan.add_subscriber(
            &[index, index + 1].map(|index| first_edge + index % edge_count),
            &prefixes.each_ref().map(String::as_str),
        );
    }
    plan
}
