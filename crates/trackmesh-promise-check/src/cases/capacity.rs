//! Links that are too slow for their traffic.

use std::ops::Range;

use super::common::*;
use crate::plan::{Plan, Seconds};

/// A 3 Mbit/s track crosses a diamond whose cheaper path has half of that on its last link. That link
/// is cut during `cut_period`.
pub fn build_slow_cheapest_path(cut_period: Option<Range<Seconds>>) -> Plan {
    let mut plan = create_diamond();
    plan.links[1].bit_rate = Some(1.5e6);
    add_camera(&mut plan, &[0], 0.0..30.0, create_format(3e6));
    if let Some(period) = cut_period {
        plan.add_outage(period, create_cut(1));
    }
    plan.add_subscriber(&[3], &["/league"]);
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
    for index in 0..30 {
        plan.add_publication(publisher, &format!("/league/thumbnail-{index}"), 0.0..18.0, create_format(3e5));
    }
    let subscriber = plan.add_subscriber(&[1], &["/league"]);
    plan.subscribers[subscriber].max_lag_ms = max_lag_ms;
    plan
}
