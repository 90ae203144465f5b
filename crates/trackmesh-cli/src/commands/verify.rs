//! `trackmesh verify`

use std::collections::BTreeMap;

use trackmesh_admin::client::AdminAddress;
use trackmesh_admin::verify::{Difference, Verification, verify_mesh};

use crate::admin_args::AdminArgs;
use crate::client_args::run_client;
use crate::error::CliError;
use crate::output::{print_json, print_line};

/// Check that both ends of every link in a running mesh agree on interest and routes (P3)
///
/// The exit status is 1 if the ends of a link disagree at rest, if the mesh is split, or if a relay cannot be read.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    admin: AdminArgs,

    /// How long to keep reading links whose ends differ
    #[arg(long, default_value = "4s", value_name = "DURATION")]
    timeout: humantime::Duration,

    /// Admin addresses of further relays that must answer; a crawl finds only connected relays
    #[arg(value_name = "HOST:PORT")]
    other_addresses: Vec<AdminAddress>,
}

pub fn run(Args { admin, timeout, other_addresses }: Args) -> Result<(), CliError> {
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
        printed
    })
}

pub fn check_reachable(unreachable: &BTreeMap<String, String>) -> Result<(), CliError> {
    if unreachable.is_empty() {
        return Ok(());
    }
    Err(anyhow::anyhow!("the result is incomplete: a relay is unreachable").into())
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
    let Verification { relay_count, parts, agreed_link_count, disagreements, changing_links, unreachable } =
        verification;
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
    ))
}
