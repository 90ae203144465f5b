//! `trackmesh verify`

use std::collections::BTreeMap;

use trackmesh_admin::client::AdminAddress;
use trackmesh_admin::drift::{DenyListUsage, Drift, DriftReport, StaleHosts};
use trackmesh_admin::verify::{Difference, Verification, verify_mesh};

use crate::admin_args::AdminArgs;
use crate::client_args::run_client;
use crate::error::CliError;
use crate::output::{escape_controls, print_json, print_line};

/// Bounds one line of the text report.
const MAX_NAMED_HOSTS: usize = 20;

/// Check that both ends of every link in a running mesh agree on interest and routes (P3), and that no host has drifted
///
/// The exit status is 1 if the ends of a link disagree at rest, if the mesh is split, if a host cannot be read, or if
/// its settings, keys or deny list differ from those of its peers. Another version is only named.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    admin: AdminArgs,

    /// How long to keep reading links whose ends differ
    #[arg(long, default_value = "4s", value_name = "DURATION")]
    timeout: humantime::Duration,

    /// Name the hosts that have drifted, but exit with 0 for them
    #[arg(long)]
    allow_drift: bool,

    /// Admin addresses of further relays or gateways that must answer; a crawl finds only connected ones
    #[arg(value_name = "HOST:PORT")]
    other_addresses: Vec<AdminAddress>,
}

pub fn run(Args { admin, timeout, allow_drift, other_addresses }: Args) -> Result<(), CliError> {
    let client = admin.build_client()?;
    let addresses = [vec![admin.address], other_addresses].concat();
    run_client(async {
        let verification = verify_mesh(&client, &addresses, timeout.into()).await;
        let printed = if admin.json { print_json(&verification) } else { print_findings(&verification) };
        if !verification.disagreements.is_empty() {
            return Err(anyhow::anyhow!("P3 is violated: the ends of a link disagree at rest").into());
        }
        check_reachable(&verification.unreachable)?;
        if let part_count @ 2.. = verification.parts.len() {
            return Err(anyhow::anyhow!("the mesh is split into {part_count} parts").into());
        }
        if verification.configurations.has_failure() && !allow_drift {
            return Err(
                anyhow::anyhow!("a host has drifted; set `group` on hosts that differ on purpose").into()
            );
        }
        printed
    })
}

pub fn check_reachable(unreachable: &BTreeMap<String, String>) -> Result<(), CliError> {
    if unreachable.is_empty() {
        return Ok(());
    }
    Err(anyhow::anyhow!("the result is incomplete: a relay or gateway is unreachable").into())
}

pub fn print_relay_counts(
    relay_count: usize,
    unreachable: &BTreeMap<String, String>,
) -> Result<(), CliError> {
    for (relay, error) in unreachable {
        print_line(format_args!("unreachable: {relay}: {error}"))?;
    }
    print_line(format_args!("relays: {relay_count} read, {} unreachable", unreachable.len()))
}

fn print_findings(verification: &Verification) -> Result<(), CliError> {
    let Verification {
        relay_count,
        parts,
        agreed_link_count,
        disagreements,
        changing_links,
        unreachable,
        ..
    } = verification;
    for (label, differences) in [("changing", changing_links), ("disagreement", disagreements)] {
        for Difference { link: [first, second], detail } in differences {
            print_line(format_args!("{label}: {first} - {second}: {detail}"))?;
        }
    }
    for (part, number) in parts.iter().zip(1..).filter(|_| parts.len() > 1) {
        print_line(format_args!("part {number}: {}", part.join(", ")))?;
    }
    print_relay_counts(*relay_count, unreachable)?;
    print_line(format_args!(
        "links: {agreed_link_count} agree, {} disagree, {} undecided because they kept changing",
        disagreements.len(),
        changing_links.len(),
    ))?;
    print_line(format_args!("gateways: {} read", verification.gateway_count))?;
    print_drift(&verification.configurations)
}

fn print_drift(DriftReport { drift, stale, deny_lists }: &DriftReport) -> Result<(), CliError> {
    for DenyListUsage { url, version, digest, entry_count, host_count } in deny_lists {
        let version = version.map(|version| format!("version {version}, ")).unwrap_or_default();
        let source = url.as_deref().unwrap_or("file");
        print_line(escape_controls(format!(
            "deny list {source}: {version}digest {digest}, entries {entry_count}, hosts {host_count}"
        )))?;
    }
    for Drift { hosts, subject, value, expected, expected_count, scope } in drift {
        print_line(escape_controls(format!(
            "drift: {}: {subject} is {value}, but {expected} on {expected_count} in {scope}",
            format_hosts(hosts)
        )))?;
    }
    for StaleHosts { hosts, error } in stale {
        print_line(escape_controls(format!("stale: {}: {error}", format_hosts(hosts))))?;
    }
    if drift.is_empty() && stale.is_empty() { print_line("drift: none") } else { Ok(()) }
}

fn format_hosts(hosts: &[String]) -> String {
    match hosts.split_at_checked(MAX_NAMED_HOSTS) {
        Some((named, others @ [_, ..])) => {
            format!("{} and {} more (see --json)", named.join(", "), others.len())
        }
        _ => hosts.join(", "),
    }
}
