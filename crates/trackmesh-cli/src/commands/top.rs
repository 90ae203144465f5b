//! `trackmesh top`

use trackmesh_admin::client::AdminAddress;
use trackmesh_admin::top::{MeshLink, Ranking, rank_links};

use super::verify::{check_reachable, print_relay_counts};
use crate::admin_args::AdminArgs;
use crate::client_args::run_client;
use crate::error::CliError;
use crate::link_format::{format_outage, format_traffic};
use crate::output::{print_json, print_line, print_table};

/// List the fullest and the slowest links of a running mesh, and those that are down
///
/// The fullest links have the highest bit rate. LAG is how long records wait to cross a link, and
/// grows once it is at its capacity. The exit status is 1 if a relay cannot be read.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    admin: AdminArgs,

    /// Links in each ranking
    #[arg(long, default_value_t = 10, value_name = "N")]
    count: usize,

    /// Admin addresses of further relays; a crawl finds only connected relays
    #[arg(value_name = "HOST:PORT")]
    other_addresses: Vec<AdminAddress>,
}

pub fn run(Args { admin, count, other_addresses }: Args) -> Result<(), CliError> {
    let client = admin.build_client()?;
    let addresses = [vec![admin.address], other_addresses].concat();
    run_client(async {
        let ranking = rank_links(&client, &addresses, count).await;
        let printed = if admin.json { print_json(&ranking) } else { print_ranking(&ranking) };
        check_reachable(&ranking.unreachable).and(printed)
    })
}

fn print_ranking(
    Ranking { relay_count, fullest, slowest, down, unreachable }: &Ranking,
) -> Result<(), CliError> {
    print_relay_counts(*relay_count, unreachable)?;
    for (title, links) in [("Fullest", fullest), ("Slowest", slowest)] {
        print_line(format_args!("\n{title}{}", if links.is_empty() { ": none" } else { "" }))?;
        if !links.is_empty() {
            print_table(
                ["FROM", "TO", "STATE", "RATE", "LAG", "MAIN CONTENT"],
                links.iter().map(format_open_link),
            )?;
        }
    }
    if down.is_empty() {
        return Ok(());
    }
    print_line("\nDown")?;
    print_table(["FROM", "TO", "STATE", "SINCE", "REASON"], down.iter().map(format_down_link))
}

fn format_open_link(MeshLink { relay, link }: &MeshLink) -> [String; 6] {
    let [rate, lag, content] = format_traffic(&link.outbound);
    [relay.clone(), link.peer.clone(), link.state.to_string(), rate, lag, content]
}

fn format_down_link(MeshLink { relay, link }: &MeshLink) -> [String; 5] {
    let [since, reason] = format_outage(link);
    [relay.clone(), link.peer.clone(), link.state.to_string(), since, reason]
}
