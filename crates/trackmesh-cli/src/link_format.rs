//! The text of a link's figures, for `status` and `top`.

use std::time::{Duration, SystemTime};

use trackmesh_admin::links::{LinkStatus, LinkTraffic};

use crate::output::format_optional;

/// Returns the bit rate, the lag and the main content.
pub fn format_traffic(traffic: &LinkTraffic) -> [String; 3] {
    let rate = traffic.bits_per_second as f64;
    let (scale, unit) =
        [(1e9, "G"), (1e6, "M")].into_iter().find(|(scale, _)| rate >= *scale).unwrap_or((1e3, "k"));
    let content = traffic.content.first().map(|main| format!("{} ({:.0}%)", main.prefix, 100.0 * main.ratio));
    [format!("{:.1} {unit}bit/s", rate / scale), format!("{} ms", traffic.lag_ms), format_optional(content)]
}

/// Returns since when `link` has been down, on this host's clock, and why.
pub fn format_outage(link: &LinkStatus) -> [String; 2] {
    let since = SystemTime::now().checked_sub(Duration::from_millis(link.duration_ms));
    let since = since.filter(|time| *time >= SystemTime::UNIX_EPOCH).map(humantime::format_rfc3339_seconds);
    [format_optional(since), format_optional(link.reason.as_ref())]
}
