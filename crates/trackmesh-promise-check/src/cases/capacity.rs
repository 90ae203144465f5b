//! Links that are too slow for their traffic.

use std::ops::Range;

use super::common::*;
use crate::plan::{Plan, Seconds};

/// With an idle second path, lag is low again this long after an overload begins.
const SETTLING_TIME: Seconds = 5.0;
/// A track that its size or priority gives room on a full link is on time this long after the overload begins.
const SCHEDULING_TIME: Seconds = 3.0;

/// A 3 Mbit/s track crosses a diamond whose cheaper path has half of that on link `slow_link`. That link
/// is cut during `cut_period`.
pub fn build_slow_cheapest_path(slow_link: usize, cut_period: Option<Range<Seconds>>) -> Plan {
    let mut plan = create_diamond();
    plan.links[slow_link].bit_rate = Some(1.5e6);
    add_camera(&mut plan, &[0], 0.0..30.0, create_format(3e6));
    plan.publications[0].on_time_from = Some(SETTLING_TIME);
    if let Some(period) = cut_period {
        plan.add_outage(period, create_cut(slow_link));
    }
    plan.add_subscriber(&[3], &["/league"]);
    plan
}

/// Relay 0 is the hub of two origins (links 0 and 1) and two edges (links 2 and 3). The publisher lists both origins
/// (links 4 and 5), and the subscriber both edges (links 6 and 7). Link `slow_link` carries half of a 3 Mbit/s track.
pub fn build_slow_first_relay(slow_link: usize) -> Plan {
    let mut plan = create_mesh(5, (1..5).map(|relay| (relay, 0)));
    add_camera(&mut plan, &[1, 2], 0.0..25.0, create_format(3e6));
    plan.publications[0].on_time_from = Some(SETTLING_TIME);
    plan.add_subscriber(&[3, 4], &["/league"]);
    plan.links[slow_link].bit_rate = Some(1.5e6);
    plan
}

/// One origin has 20 matches, and each path of a diamond can carry 60% of them.
pub fn build_two_partial_paths() -> Plan {
    let mut plan = create_diamond();
    plan.links.iter_mut().for_each(|link| link.bit_rate = Some(2.4e6));
    let publisher = plan.add_publisher(&[0]);
    for index in 0..20 {
        plan.add_publication(
            publisher,
            &format!("/league/match-{index}/camera"),
            0.0..35.0,
            create_format(2e5),
        );
    }
    plan.add_subscriber(&[3], &["/league"]);
    plan
}

/// Audio, one large track and 30 thumbnails, 14 Mbit/s in all, share the only link of 5 Mbit/s.
pub fn build_overloaded_link(max_lag_ms: Option<u32>) -> Plan {
    let mut plan = create_chain(2);
    plan.links[0].bit_rate = Some(5e6);
    let publisher = add_camera(&mut plan, &[0], 0.0..18.0, create_format(5e6));
    plan.add_publication(publisher, "/league/audio", 0.0..18.0, create_format(192e3));
    plan.publications[1].on_time_from = Some(SCHEDULING_TIME);
    for index in 0..30 {
        plan.add_publication(publisher, &format!("/league/thumbnail-{index}"), 0.0..18.0, create_format(3e5));
    }
    let subscriber = plan.add_subscriber(&[1], &["/league"]);
    plan.subscribers[subscriber].max_lag_ms = max_lag_ms;
    plan
}

/// The same, but the large track has 3 Mbit/s, and its priority is between those of audio and thumbnails.
pub fn build_priorities() -> Plan {
    let mut plan = build_overloaded_link(None);
    plan.publications[1].priority = Some(200);
    let camera = &mut plan.publications[0];
    (camera.format, camera.priority, camera.on_time_from) =
        (create_format(3e6), Some(150), Some(2.0 * SCHEDULING_TIME));
    plan
}

pub fn enlarge_buffers(mut plan: Plan) -> Plan {
    plan.links.iter_mut().for_each(|link| link.has_large_buffer = true);
    plan
}
