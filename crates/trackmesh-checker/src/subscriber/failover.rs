//! Backup time: from an encoder's crash or freeze to the first frame of another source.

use trackmesh_trace::Publication;

use super::context::Context;
use super::history::History;
use crate::checker::Oracle;
use crate::oracle::Downtime;

/// Records a sample if the delivery of `backup`, whose first frame arrives now, replaces a source that
/// stopped while it was being delivered and while `backup` was live.
pub(super) fn record_failover(
    oracle: &Oracle,
    context: &mut Context,
    history: &History,
    backup: &Publication,
) {
    let Some(previous) = history.list_cursors().next_back() else { return };
    let (main, now) = (&oracle.trace.publications[previous.publication], context.now);
    let is_cause = |Downtime { interval, .. }: &&Downtime| {
        (previous.started_at.max(backup.start)..=now.min(main.end)).contains(&interval.start)
            && previous.advanced_at < interval.end
    };
    if main.publisher != backup.publisher
        && let Some(downtime) = oracle.sources.get_downtimes(main).iter().find(is_cause)
    {
        let report = &mut context.report;
        let times =
            if downtime.is_crash { &mut report.crash_backup_times } else { &mut report.freeze_backup_times };
        times.record(now - downtime.interval.start);
    }
}
