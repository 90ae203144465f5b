//! Backup time: from an encoder's crash or freeze to the first current frame of another source.

use trackmesh_trace::{Micros, Publication};

use super::context::Context;
use super::history::History;
use crate::checker::Oracle;
use crate::oracle::Downtime;

/// Records a sample if the delivery of `backup` replaces a source that stopped while it was being
/// delivered and while `backup` was live. Returns false, to be called for the next frame, if `frame_number`
/// is older than the group that was open at the fault.
#[cold]
pub(super) fn try_record_failover(
    oracle: &Oracle,
    context: &mut Context,
    history: &History,
    backup: &Publication,
    frame_number: u64,
) -> bool {
    let Some(downtime) = find_cause(oracle, history, backup, context.now) else { return true };
    let (report, fault_time) = (&mut context.report, downtime.interval.start);
    let is_current = frame_number >= backup.get_first_frame(backup.get_newest_group(fault_time));
    if is_current {
        let times =
            if downtime.is_crash { &mut report.crash_backup_times } else { &mut report.freeze_backup_times };
        times.record(context.now - fault_time);
    }
    is_current
}

fn find_cause<'a>(
    oracle: &'a Oracle,
    history: &History,
    backup: &Publication,
    now: Micros,
) -> Option<&'a Downtime> {
    let previous = history.list_cursors().next_back()?;
    let main = &oracle.trace.publications[previous.publication];
    oracle.sources.get_downtimes(main).iter().find(|Downtime { interval, .. }| {
        main.publisher != backup.publisher
            && (previous.started_at.max(backup.start)..=now.min(main.end)).contains(&interval.start)
            && previous.advanced_at < interval.end
    })
}
