//! `trackmesh status`

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use trackmesh_admin::api::RelayStatus;
use trackmesh_admin::links::{LinkState, LinkStatus};
use trackmesh_proto::status::{DirectionStatus, SessionStatus};

use crate::admin_args::AdminArgs;
use crate::client_args::run_client;
use crate::error::CliError;
use crate::gateway_report::{print_configuration, print_gateway};
use crate::link_format::{format_outage, format_traffic};
use crate::output::{escape_controls, format_optional, print_json, print_line, print_table};

/// Show a relay's sessions and links, or a gateway's load and audiences
///
/// IN is what the relay asked the peer for, and OUT is what the peer asked for.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    admin: AdminArgs,
}

pub fn run(Args { admin }: Args) -> Result<(), CliError> {
    let client = admin.build_client()?;
    run_client(async {
        let relay = match client.get_relay(&admin.address).await {
            Err(relay_error) if relay_error.is_other_server() => {
                return match client.get_gateway(&admin.address).await {
                    Ok(gateway) if admin.json => print_json(&serde_json::json!({ "gateway": gateway })),
                    Ok(gateway) => print_gateway(gateway),
                    Err(error) if error.is_other_server() => {
                        Err(anyhow::anyhow!("{relay_error}; as a gateway: {error}").into())
                    }
                    Err(error) => Err(error.into()),
                };
            }
            result => result?,
        };
        let mut sessions = client.list_sessions(&admin.address).await?;
        let links = client.list_links(&admin.address).await?;
        if admin.json {
            return print_json(&serde_json::json!({ "relay": relay, "sessions": sessions, "links": links }));
        }
        sessions.sort_by_cached_key(|session| (session.kind != "relay", session.peer.clone()));
        print_line(format_args!("{}\n", format_summary(&relay)))?;
        let titles = [
            "PEER",
            "KIND",
            "STATE",
            "UPTIME",
            "ROUTES IN/OUT",
            "FRAMES IN/OUT",
            "INTEREST IN",
            "INTEREST OUT",
            "SUBJECT",
            "TOKEN ID",
        ];
        print_table(titles, sessions.into_iter().map(format_session))?;
        print_links(&links)?;
        print_configuration(&relay.version, relay.configuration.as_ref())?;
        relay.warnings.iter().try_for_each(|warning| print_line(format_args!("\nwarning: {warning}")))
    })
}

fn print_links(links: &[LinkStatus]) -> Result<(), CliError> {
    if links.is_empty() {
        return Ok(());
    }
    print_line("")?;
    let (down_links, open_links): (Vec<_>, Vec<_>) =
        links.iter().partition(|link| link.state == LinkState::Down);
    if !open_links.is_empty() {
        let titles = [
            "LINK",
            "STATE",
            "RATE IN",
            "LAG IN",
            "MAIN CONTENT IN",
            "RATE OUT",
            "LAG OUT",
            "MAIN CONTENT OUT",
        ];
        print_table(titles, open_links.into_iter().map(format_link))?;
    }
    down_links.into_iter().try_for_each(|link| {
        let [since, reason] = format_outage(link).map(escape_controls);
        print_line(format_args!(
            "{} is down since {since} ({}): {reason}",
            link.peer,
            format_uptime(link.duration_ms)
        ))
    })
}

fn format_link(link: &LinkStatus) -> [String; 8] {
    let [rate_in, lag_in, content_in] = format_traffic(&link.inbound);
    let [rate_out, lag_out, content_out] = format_traffic(&link.outbound);
    [link.peer.clone(), link.state.to_string(), rate_in, lag_in, content_in, rate_out, lag_out, content_out]
}

fn format_summary(relay: &RelayStatus) -> String {
    let readiness =
        relay.unready_reason.as_ref().map_or("ready".into(), |reason| format!("not ready ({reason})"));
    let security = relay.certificate_expiry.map_or("no TLS".into(), |seconds| {
        let expiry = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds));
        format!("certificate expires {expiry}")
    });
    let uptime = format_uptime(relay.uptime_ms);
    format!("relay {} on {}: {readiness}, up {uptime}, {security}", relay.id, relay.listen_address)
}

fn format_session(session: SessionStatus) -> [String; 10] {
    let SessionStatus { inbound, outbound, .. } = session;
    [
        session.peer,
        session.kind,
        if session.is_usable { "up" } else { "silent" }.into(),
        format_uptime(session.uptime_ms),
        format!("{}/{}", inbound.route_count, outbound.route_count),
        format!("{}/{}", inbound.frame_count, outbound.frame_count),
        format_interest(&inbound),
        format_interest(&outbound),
        format_optional(session.subject),
        format_optional(session.token_id),
    ]
}

fn format_interest(direction: &DirectionStatus) -> String {
    let prefixes: BTreeSet<_> = direction.interest.iter().map(|entry| &entry.prefix).collect();
    let first = format_optional(prefixes.first());
    if prefixes.len() > 1 { format!("{first} (+{})", prefixes.len() - 1) } else { first }
}

fn format_uptime(uptime_ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(uptime_ms / 1_000)).to_string()
}
