//! The phases and the slowest hosts as tables for a terminal.

use std::fmt;

use super::phases::{Phase, Spread};
use super::{RelayWaits, Report, SlowJoins, StageWaits};

/// A shorter stage would be printed as 0.0.
const MIN_STAGE_MS: f64 = 0.05;

/// A column's heading, and the cell of each row.
type Column = (String, Vec<String>);

impl fmt::Display for Spread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.count {
            0 => write!(formatter, "-"),
            1 => write!(formatter, "{:.0}", self.max),
            _ => write!(formatter, "{:.0}/{:.0}/{:.0}", self.p50, self.p90, self.max),
        }
    }
}

pub(super) fn write_phase_tables(formatter: &mut fmt::Formatter<'_>, report: &Report) -> fmt::Result {
    let Some(whole_trace) = report.phases.last() else { return Ok(()) };
    let build_column = |heading: &str, format_cell: &dyn Fn(&Phase) -> String| -> Column {
        (heading.into(), report.phases.iter().map(format_cell).collect())
    };
    let build_labels = || {
        build_column("seconds", &|phase| {
            format!("{}..{} {}", phase.seconds.start, phase.seconds.end, phase.kind)
        })
    };
    let host_count = whole_trace.busy_percent.count;
    writeln!(
        formatter,
        "hosts: {host_count}; a/b/c is what half, 90% and all of the hosts or processes stay within"
    )?;
    let columns = [
        build_labels(),
        build_column("joins", &|phase| phase.black_screen_ms.count.to_string()),
        build_column("p50 ms", &|phase| format!("{:.0}", phase.black_screen_ms.p50)),
        build_column("p99 ms", &|phase| format!("{:.0}", phase.black_screen_ms.p99)),
        build_column("slowest join", &|phase| phase.slowest_join_ms.to_string()),
        build_column("slowest frame", &|phase| phase.slowest_frame_ms.to_string()),
        build_column("busy %", &|phase| phase.busy_percent.to_string()),
        build_column("stolen %", &|phase| phase.stolen_percent.to_string()),
        build_column("waiting %", &|phase| phase.wait_percent.to_string()),
        build_column("sent MB/s", &|phase| phase.sent_mb_s.to_string()),
        build_column("loopback MB/s", &|phase| phase.loopback_mb_s.to_string()),
        build_column("k segments/s", &|phase| format!("{:.0}", phase.segments_per_s / 1e3)),
    ];
    write_table(formatter, &columns)?;

    writeln!(
        formatter,
        "cores in all hosts; the busiest thread of each process, in % running and waiting for a core"
    )?;
    let (mut core_columns, mut thread_columns) = (vec![build_labels()], Vec::new());
    for role in whole_trace.roles.keys() {
        let build_role_column = |heading: String, format_cell: fn(&super::RoleSummary) -> String| {
            build_column(&heading, &|phase| phase.roles.get(role).map_or("-".into(), format_cell))
        };
        core_columns.push(build_role_column(format!("{role}s"), |role| format!("{:.1}", role.cores)));
        thread_columns
            .push(build_role_column(format!("{role} run"), |role| role.thread_run_percent.to_string()));
        thread_columns.push(build_role_column("wait".into(), |role| role.thread_wait_percent.to_string()));
    }
    let count_other_cores = |phase: &Phase| {
        (phase.busy_cores - phase.roles.values().map(|role| role.cores).sum::<f64>()).max(0.0)
    };
    core_columns.extend([
        build_column("other", &|phase| format!("{:.1}", count_other_cores(phase))),
        build_column("(kernel)", &|phase| format!("{:.1}", phase.kernel_cores)),
        build_column("stolen", &|phase| format!("{:.1}", phase.stolen_cores)),
        build_column("disk", &|phase| format!("{:.1}", phase.disk_wait_cores)),
        build_column("idle", &|phase| format!("{:.1}", phase.idle_cores)),
    ]);
    write_table(formatter, &[core_columns, thread_columns].concat())?;

    if host_count > 1 && !report.slowest_hosts.is_empty() {
        writeln!(formatter, "the hosts with the slowest joins, in the second of that join")?;
        let build_column = |heading: &str, format_cell: fn(&super::SlowHost) -> String| -> Column {
            (heading.into(), report.slowest_hosts.iter().map(format_cell).collect())
        };
        let columns = [
            build_column("host", |host| host.host.to_string()),
            build_column("second", |host| host.second.to_string()),
            build_column("join ms", |host| format!("{:.0}", host.slowest_join_ms)),
            build_column("subscribers", |host| host.subscriber_count.to_string()),
            build_column("busy %", |host| format!("{:.0}", host.busy_percent)),
            build_column("stolen %", |host| format!("{:.0}", host.stolen_percent)),
            build_column("waiting %", |host| format!("{:.0}", host.wait_percent)),
            build_column("schedule lag", |host| format!("{:.0}", host.max_schedule_lag_ms)),
            build_column("violations", |host| host.violation_count.to_string()),
            build_column("fault", |host| if host.has_fault { "yes" } else { "no" }.into()),
        ];
        write_table(formatter, &columns)?;
    }
    Ok(())
}

/// Writes nothing unless the relays have timed their joins.
pub(super) fn write_join_tables(formatter: &mut fmt::Formatter<'_>, joins: &SlowJoins) -> fmt::Result {
    if joins.stages.is_empty() {
        return Ok(());
    }
    writeln!(
        formatter,
        "where the mean join of the slowest 1% waited, and how long at busy and at starved relays"
    )?;
    let stages = Vec::from_iter(joins.stages.iter().filter(|stage| stage.mean_ms >= MIN_STAGE_MS));
    let build_column = |heading: &str, format_cell: fn(&StageWaits) -> String| -> Column {
        (heading.into(), stages.iter().copied().map(format_cell).collect())
    };
    let columns = [
        build_column("stage", |stage| stage.stage.into()),
        build_column("at", |stage| stage.role.map_or("-".into(), |role| role.to_string())),
        build_column("ms", |stage| format!("{:.1}", stage.mean_ms)),
        build_column("busy", |stage| format!("{:.1}", stage.busy_ms)),
        build_column("starved", |stage| format!("{:.1}", stage.starved_ms)),
    ];
    write_table(formatter, &columns)?;
    let build_column = |heading: &str, format_cell: fn(&RelayWaits) -> String| -> Column {
        (heading.into(), joins.relays.iter().map(format_cell).collect())
    };
    let columns = [
        build_column("relay", |relay| relay.relay.clone()),
        build_column("ms", |relay| format!("{:.1}", relay.mean_ms)),
        build_column("run %", |relay| format!("{:.0}", relay.run_percent)),
        build_column("wait %", |relay| format!("{:.0}", relay.wait_percent)),
    ];
    write_table(formatter, &columns)
}

/// Aligns the first column to the left and the others to the right. An empty line follows.
fn write_table(formatter: &mut fmt::Formatter<'_>, columns: &[Column]) -> fmt::Result {
    for row in 0..=columns[0].1.len() {
        for (index, (heading, cells)) in columns.iter().enumerate() {
            let width = cells.iter().map(String::len).fold(heading.len(), usize::max);
            let cell = row.checked_sub(1).map_or(heading, |row| &cells[row]);
            if index == 0 {
                write!(formatter, "{cell:<width$}")?
            } else {
                write!(formatter, "  {cell:>width$}")?
            }
        }
        writeln!(formatter)?;
    }
    writeln!(formatter)
}
