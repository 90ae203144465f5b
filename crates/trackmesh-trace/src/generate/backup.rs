//! A main and a backup encoder of the same tracks.

use std::sync::Arc;

use super::plan::Plan;
use super::viewers::add_viewers;
use super::{BackupLocation, Options};
use crate::{DEFAULT_PRIORITY, PublisherFault};

const PREFIX: &str = "/match";

/// The backup starts while the main encoder has viewers. The main one crashes, restarts, freezes and resumes.
pub(super) fn plan_backup_encoder(plan: &mut Plan, options: &Options) {
    let (edges, edit_ms) = (plan.regions[0].edges.clone(), plan.get_edit_window().start);
    // With equal costs, the paths would differ between the runs whose link traffic is compared.
    plan.prefer_first_hub(0, &edges, &edges);
    let main = add_encoder(plan, "main", edges[0], 0, DEFAULT_PRIORITY);
    for (subscriber, _) in add_viewers(plan) {
        plan.set_interest(edit_ms, subscriber, vec![PREFIX.into()]);
    }
    let backup_relay = match options.backup.unwrap_or(BackupLocation::OtherRelay) {
        BackupLocation::OtherRelay => edges.last(),
        BackupLocation::SameRelay => edges.first(),
        BackupLocation::None => None,
    };
    if let Some(&relay) = backup_relay {
        add_encoder(plan, "backup", relay, edit_ms, DEFAULT_PRIORITY / 2);
    }
    if !options.no_faults {
        plan.add_publisher_fault(plan.get_time(25), main, PublisherFault::Kill);
        plan.restart_publisher(plan.get_time(40), main);
        plan.add_publisher_fault(plan.get_time(55), main, PublisherFault::Pause);
        plan.add_publisher_fault(plan.get_time(75), main, PublisherFault::Resume);
    }
}

fn add_encoder(plan: &mut Plan, id: &str, relay: usize, start_ms: u64, source_priority: u8) -> usize {
    let publisher = plan.add_publisher(id.into(), vec![relay]);
    plan.source_priorities[publisher] = source_priority;
    for index in 0..plan.sizes.track_count {
        let (at_ms, format) = (start_ms + plan.draw_start_time(), plan.create_format(30.0, 1.0, 200));
        plan.publish_track(at_ms, publisher, &Arc::from(format!("{PREFIX}/track-{index}")), format);
    }
    publisher
}
