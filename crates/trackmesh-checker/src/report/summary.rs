//! The report as text for a terminal.

use std::fmt;

use super::phase_tables::{write_join_tables, write_phase_tables};
use super::{Report, SlowJoins};

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        macro_rules! write_row {
            ($label:expr, $($argument:tt)*) => {
                writeln!(formatter, "{:<16}{}", $label, format_args!($($argument)*))?
            };
        }
        let Self { relay_count, track_count, subscriber_count, black_screen_ms: joins, .. } = self;
        let Self { frames_published, frames_delivered, gap_count, busiest_relay, .. } = self;
        write_phase_tables(formatter, self)?;
        write_join_tables(formatter, &self.slow_joins)?;
        write_row!("mesh", "{relay_count} relays, {track_count} tracks, {subscriber_count} subscribers");
        write_row!("frames", "{frames_published} published, {frames_delivered} delivered, {gap_count} gaps");
        write_row!(
            "stalls",
            "{} tracks interrupted, {} lost, {} joins still waiting, longest stall {:.1} ms",
            self.interrupted_track_count,
            self.lost_track_count,
            self.waiting_join_count,
            self.longest_stall_ms
        );
        if self.interrupted_track_count > 0 {
            write_row!("  interruption", "{}", self.interruption_ms);
        }
        if self.prefix_gap_count > 0 {
            write_row!("  prefix gaps", "{}", self.prefix_gap_count);
        }
        write_row!("black screen", "{}", joins.all);
        write_row!("  cached", "{}", joins.cached);
        write_row!("  cold", "{}", joins.cold);
        if joins.limit.max > 0.0 {
            write_row!("  cold excess", "{}", joins.cold_excess);
            write_row!("  round trips", "{}", joins.limit);
        }
        if joins.worst_second_p99 > 0.0 {
            write_row!("  worst second", "p99 {:7.2} ms", joins.worst_second_p99);
        }
        let SlowJoins { count, cold_count, mean, .. } = self.slow_joins;
        if count > 0 {
            write_row!(
                "  slowest 1%",
                "{count} joins, {cold_count} cold: {:.1} ms to the marker, {:.1} to a frame, {:.1} to the newest group; round trip {:.1}",
                mean.marker_ms,
                mean.first_frame_ms,
                mean.newest_group_ms,
                mean.round_trip_ms
            );
        }
        write_row!("  no frame", "{} censored, {} incomplete", joins.censored, joins.incomplete);
        write_row!("marker", "{}", self.marker_ms);
        write_row!("stop", "{}", self.stop_ms);
        write_row!("delivery", "{}", self.delivery_ms);
        write_row!("schedule lag", "{}", self.schedule_lag_ms);
        write_row!(
            "link overhead",
            "{:.3}% duplicate bytes, {:.1} header bytes per frame, {} control bytes",
            self.duplicate_byte_ratio * 100.0,
            self.header_bytes_per_frame,
            self.control_bytes
        );
        write_row!(
            "relays",
            "{:.1} s of CPU ({:.1} s on {}), largest peak RSS {} MiB",
            self.relay_cpu_s,
            busiest_relay.cpu_s,
            busiest_relay.id,
            self.relay_rss_max_bytes >> 20
        );
        if !self.faults.is_empty() {
            write_row!(
                "faults",
                "{} events, slowest frame that arrived {:.1} ms",
                self.faults.len(),
                self.failover_stall_ms
            );
        }
        for (label, times) in
            [("backup, crash", self.backup_ms.crash), ("backup, freeze", self.backup_ms.freeze)]
        {
            if times.count > 0 {
                write_row!(label, "{times}");
            }
        }
        for restart in &self.restarts {
            let agreement = restart
                .agreement_ms
                .map(|time| format!(", {} were seen to agree {time} ms later", restart.agreed_count));
            write_row!(
                "restart",
                "{}: {} of {} neighbours reconnected in {} ms{}",
                restart.relay,
                restart.reconnected_count,
                restart.neighbour_count,
                restart.reconnect_ms,
                agreement.unwrap_or_default()
            );
        }
        for link in self.monitored_links.iter().filter(|link| link.control_bytes_per_edit > 0.0) {
            write_row!(
                "link",
                "{} to {}: {} routes, {} s of edit storm, at most {:.0} control bytes per edit",
                link.sender,
                link.receiver,
                link.max_route_count,
                link.storm_interval_count,
                link.control_bytes_per_edit
            );
        }
        for crash in &self.relay_crashes {
            write_row!("CRASH", "{} at {:.0} ms: {}", crash.relay, crash.at_ms, crash.status);
            for line in crash.log.lines() {
                write_row!("", "  {}", line.replace(char::is_control, "\u{fffd}"));
            }
        }
        for (kind, summary) in &self.violation_kinds {
            write_row!("VIOLATION", "{kind} {:?}: {}", summary.promises, summary.count);
            for example in &summary.examples {
                write_row!("", "  {}", example.replace(char::is_control, "\u{fffd}"));
            }
        }
        let counts: Vec<_> =
            self.violations.iter().map(|(promise, count)| format!("{promise:?} {count}")).collect();
        write!(formatter, "{:<16}{}", "violations", counts.join(", "))
    }
}
