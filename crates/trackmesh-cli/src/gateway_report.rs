//! The output of `trackmesh status` for a gateway, and of `trackmesh trace --viewer`.

use std::time::{Duration, UNIX_EPOCH};

use trackmesh_admin::configuration::ConfigurationStatus;
use trackmesh_admin::gateway::{GatewayStatus, ViewerSession, ViewerSubscription};

use crate::error::CliError;
use crate::output::{escape_controls, format_optional, print_line, print_table};

fn format_duration(milliseconds: u64) -> String {
    humantime::format_duration(Duration::from_secs(milliseconds / 1_000)).to_string()
}

/// Prints the line of `status` that relays and gateways have in common.
pub fn print_configuration(
    version: &str,
    configuration: Option<&ConfigurationStatus>,
) -> Result<(), CliError> {
    let Some(configuration @ ConfigurationStatus { digest, deny_list, .. }) = configuration else {
        return Ok(());
    };
    let list_version = deny_list.version.map(|version| format!(" (version {version})")).unwrap_or_default();
    print_line("")?;
    print_line(escape_controls(format!(
        "version {version}, group {}, configuration {digest}, token keys {}, deny list {}{list_version}",
        configuration.get_group(),
        format_optional(configuration.token_key_digest.as_ref()),
        deny_list.digest,
    )))
}

pub fn print_gateway(gateway: GatewayStatus) -> Result<(), CliError> {
    let GatewayStatus { listen_address, viewers, spare_viewers, encoders, other_broadcast_viewers, .. } =
        &gateway;
    let readiness =
        gateway.unready_reason.as_ref().map_or("ready".into(), |reason| format!("not ready ({reason})"));
    let certificate = gateway.certificate_expiry.map_or("generated certificate".into(), |seconds| {
        format!(
            "certificate expires {}",
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds))
        )
    });
    print_line(format_args!(
        "gateway on {listen_address}: {readiness}, up {}, {certificate}",
        format_duration(gateway.uptime_ms)
    ))?;
    let active_relay = escape_controls(format_optional(gateway.active_relay.as_ref()));
    print_line(format_args!("relays: {}; active: {active_relay}", gateway.relays.join(", ")))?;
    let percent = 100.0 * gateway.utilization_ratio;
    print_line(format_args!(
        "viewers: {viewers}, with room for {spare_viewers} more; encoders: {encoders}; workers busy: {percent:.0}%"
    ))?;
    print_configuration(&gateway.version, gateway.configuration.as_ref())?;
    if let Some(error) =
        gateway.configuration.as_ref().and_then(|configuration| configuration.deny_list.error.clone())
    {
        print_line(format_args!("warning: the deny list is stale: {}", escape_controls(error)))?;
    }
    if gateway.broadcasts.is_empty() {
        return Ok(());
    }
    print_line("")?;
    let rows =
        gateway.broadcasts.iter().map(|audience| [audience.broadcast.clone(), audience.viewers.to_string()]);
    let remainder =
        (*other_broadcast_viewers > 0).then(|| ["others".into(), other_broadcast_viewers.to_string()]);
    print_table(["BROADCAST", "VIEWERS"], rows.chain(remainder))
}

pub fn print_viewer(session: ViewerSession) -> Result<(), CliError> {
    let ViewerSession { id, address, transport, version, totals, .. } = &session;
    let start_time =
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(session.start_time_ms));
    let duration = format_duration(session.uptime_ms);
    let state = match session.end_reason.clone().map(escape_controls) {
        Some(reason) => format!("closed after {duration}: {reason}"),
        None => format!("open for {duration}"),
    };
    let subject = escape_controls(format_optional(session.subject.as_ref()));
    print_line(format_args!("session {id} of {subject} from {address} at {start_time}, {state}"))?;
    let round_trip = format_optional(session.rtt_ms.map(|rtt| format!("{rtt:.0} ms")));
    let position = if session.rewind_ms > 0 {
        format!("{:.1} s behind live", session.rewind_ms as f64 / 1e3)
    } else {
        "live".into()
    };
    print_line(format_args!(
        "{version} on {transport}, round trip {round_trip}, {position}; groups: {} delivered, {} skipped, {} aborted",
        totals.delivered_groups, totals.skipped_groups, totals.aborted_groups
    ))?;
    if session.subscriptions.is_empty() {
        return print_line("no recorded subscription; only those of moq-lite are recorded");
    }
    let titles = [
        "AT",
        "BROADCAST",
        "TRACK",
        "CATALOG",
        "MESH",
        "KEYFRAME",
        "QUEUE NOW/MAX",
        "GROUPS",
        "SKIPPED",
        "ABORTED",
        "STATE",
    ];
    print_table(titles, session.subscriptions.into_iter().map(format_subscription))
}

fn format_subscription(subscription: ViewerSubscription) -> [String; 11] {
    let ViewerSubscription { totals, state, .. } = subscription;
    let format_time = |time: Option<u64>| format_optional(time.map(|time| format!("{time} ms")));
    [
        format!("{:.1} s", subscription.start_ms as f64 / 1e3),
        subscription.broadcast,
        subscription.track,
        format_time(subscription.catalog_ms),
        format_time(subscription.mesh_ms),
        format_time(subscription.first_keyframe_ms),
        format!("{}/{} ms", subscription.queue_delay_ms, totals.max_queue_delay_ms),
        totals.delivered_groups.to_string(),
        totals.skipped_groups.to_string(),
        totals.aborted_groups.to_string(),
        subscription.error.map_or(state.clone(), |error| format!("{state}: {error}")),
    ]
}
