//! Several epochs or sources of one path.

use std::ops::Range;

use super::common::*;
use crate::plan::{Fault, Format, Plan, Seconds, list_ticks};

pub fn build_consecutive_epochs() -> Plan {
    let mut plan = create_chain(3);
    let publisher = plan.add_publisher(&[0]);
    for start in list_ticks(0.0..5.0, 1.0) {
        plan.add_publication(publisher, "/league/camera", start..start + 1.0, VIDEO);
    }
    plan.add_subscriber(&[2], &["/league"]);
    plan
}

/// An epoch ends 3 s behind on a slow link, and its publisher starts the next at once.
pub fn build_epoch_after_lagging_tail() -> Plan {
    let mut plan = create_chain(2);
    plan.links[0].bit_rate = Some(1e6);
    let publisher = add_camera(&mut plan, &[0], 0.0..3.0, create_format(2e6));
    plan.add_publication(publisher, "/league/camera", 3.0..9.0, VIDEO);
    plan.add_subscriber(&[1], &["/league"]);
    plan
}

/// A short epoch on a distant origin is followed by one on the subscriber's relay.
pub fn build_distant_older_epoch() -> Plan {
    let mut plan = create_chain(2);
    plan.links[0].round_trip = 0.5;
    add_camera(&mut plan, &[0], 1.0..1.2, VIDEO);
    add_camera(&mut plan, &[1], 1.3..3.3, VIDEO);
    let publisher = plan.add_publisher(&[1]);
    plan.add_publication(publisher, "/league/score", 0.0..8.0, VIDEO);
    plan.add_subscriber(&[1], &["/league"]);
    plan
}

/// Publisher 1 publishes the path of publisher 0 during `period`, and suffers `fault` from 4 to 9 s.
pub fn build_second_source(period: Range<Seconds>, fault: Option<Fault>) -> Plan {
    let mut plan = create_chain(3);
    let format = Format { group_frames: 60, ..VIDEO };
    add_camera(&mut plan, &[0], 0.0..12.0, format);
    add_camera(&mut plan, &[2], period, format);
    plan.add_subscriber(&[1], &["/league"]);
    if let Some(fault) = fault {
        plan.add_outage(4.0..9.0, fault);
    }
    plan
}

/// A main encoder on relay 0 and a later backup on `backup_relay` each publish video, audio and a catalog of
/// one frame. Each relay of a chain has a subscriber. `fault` lasts from 3.3 to 6.3 s.
pub fn build_backup(backup_relay: usize, fault: Option<Fault>) -> Plan {
    let mut plan = create_chain(3);
    let formats = [
        ("video", Format { group_frames: 60, ..VIDEO }),
        ("audio", Format { frame_rate: 47.0, ..VIDEO }),
        ("catalog", Format { frame_rate: 0.01, ..VIDEO }),
    ];
    for (relay, start, priority) in [(0, 0.0, 200), (backup_relay, 1.0, 100)] {
        let publisher = plan.add_publisher(&[relay]);
        plan.publishers[publisher].source_priority = Some(priority);
        for (name, format) in formats {
            plan.add_publication(publisher, &format!("/league/camera/{name}"), start..12.0, format);
        }
    }
    for relay in 0..3 {
        plan.add_subscriber(&[relay], &["/league"]);
    }
    if let Some(fault) = fault {
        plan.add_outage(3.3..6.3, fault);
    }
    plan
}

/// The main encoder stays connected, but writes nothing for 3 s.
pub fn build_frozen_encoder() -> Plan {
    let mut plan = build_backup(2, None);
    for publication in plan.publications.iter_mut().filter(|publication| publication.publisher == 0) {
        publication.idle_period = 3.3..6.3;
    }
    plan
}

/// Two sources start 200 ms apart at opposite ends of a chain, while one link stalls for 330 ms.
pub fn build_racing_sources() -> Plan {
    let mut plan = create_chain(3);
    for (relay, start) in [(0, 2.0), (2, 2.2)] {
        let publisher = add_camera(&mut plan, &[relay], start..10.0, VIDEO);
        // With this track, interest has reached the origin before the race.
        plan.add_publication(publisher, &format!("/league/score-{relay}"), 0.0..10.0, VIDEO);
        plan.add_subscriber(&[relay], &["/league"]);
    }
    plan.add_outage(1.99..2.32, create_cut(0));
    plan
}
