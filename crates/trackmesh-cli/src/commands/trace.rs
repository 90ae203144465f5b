//! `trackmesh trace`

use std::time::{Duration, UNIX_EPOCH};

use trackmesh::Path;
use trackmesh_admin::client::AdminClient;
use trackmesh_admin::joins::{JoinTrace, TracedStage, trace_joins};
use trackmesh_admin::trace::{DEFAULT_MAX_DELAY, Diagnosis, Hop, Source, trace_track};

use crate::admin_args::AdminArgs;
use crate::client_args::run_client;
use crate::error::CliError;
use crate::gateway_report::print_viewer;
use crate::output::{escape_controls, format_optional, print_json, print_line, print_table};

/// Follow a track from a relay to its publisher, or show where it stops and why
///
/// HEAD is the next record that the relay expects, and IDLE is the time since the last one.
/// CURSOR is the next record for the downstream peer, and LAG is how long that record has waited.
/// A path with several sources has a second table, which shows the selected one.
/// The exit status is 1 unless the track flows.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    admin: AdminArgs,

    /// Lag, or time without a frame, that counts as a fault
    #[arg(long, default_value_t = DEFAULT_MAX_DELAY.into(), value_name = "DURATION")]
    max_delay: humantime::Duration,

    /// Instead, show what the slowest recent joins of the relay's clients have waited for, hop by hop
    #[arg(long, value_name = "COUNT", num_args = 0..=1, require_equals = true, default_missing_value = "5", conflicts_with = "max_delay")]
    slow_joins: Option<usize>,

    /// Instead, ask a gateway for the recent subscriptions of this token subject, token id, session id or address
    #[arg(long, value_name = "SUBJECT", conflicts_with_all = ["max_delay", "slow_joins", "path"])]
    viewer: Option<String>,

    /// The whole path of one track, or any prefix with --slow-joins
    #[arg(required_unless_present = "viewer")]
    path: Option<Path>,
}

pub fn run(Args { admin, max_delay, slow_joins, viewer, path }: Args) -> Result<(), CliError> {
    let client = admin.build_client()?;
    run_client(async {
        let Some(path) = path else {
            return trace_viewer(&client, &admin, &viewer.unwrap_or_default()).await;
        };
        if let Some(max_count) = slow_joins {
            let trace = trace_joins(&client, &admin.address, &path, max_count).await?;
            return if admin.json { print_json(&trace) } else { print_joins(trace) };
        }
        let trace = match trace_track(&client, &admin.address, &path, max_delay.into()).await {
            Err(error) if error.is_other_server() && client.get_gateway(&admin.address).await.is_ok() => {
                let message =
                    "is a gateway: use `--viewer SUBJECT`, or trace the path from the gateway's relay";
                return Err(CliError::usage(anyhow::anyhow!("`--admin` {} {message}", admin.address)));
            }
            result => result?,
        };
        if admin.json {
            print_json(&trace)?;
        } else {
            let titles = ["RELAY", "UPSTREAM", "INTEREST", "HEAD", "IDLE", "DOWNSTREAM", "CURSOR", "LAG"];
            print_table(titles, trace.hops.into_iter().map(format_hop))?;
            if trace.sources.iter().any(|source| !source.is_selected) {
                print_line("")?;
                let titles = ["SOURCE", "ORIGIN", "PRIORITY", "STATE", "IDLE", "SELECTED"];
                print_table(titles, trace.sources.into_iter().map(format_source))?;
            }
        }
        match trace.diagnosis {
            Diagnosis::Flowing { .. } if admin.json => Ok(()),
            diagnosis @ Diagnosis::Flowing { .. } => print_line(format_args!("{path}: {diagnosis}")),
            diagnosis => Err(anyhow::anyhow!("{path}: {diagnosis}").into()),
        }
    })
}

async fn trace_viewer(client: &AdminClient, admin: &AdminArgs, viewer: &str) -> Result<(), CliError> {
    let sessions = match client.list_viewers(&admin.address, viewer).await {
        Err(error) if error.is_other_server() && client.get_relay(&admin.address).await.is_ok() => {
            let message = "is a relay, and `--viewer` needs a gateway's admin address";
            return Err(CliError::usage(anyhow::anyhow!("`--admin` {} {message}", admin.address)));
        }
        result => result?,
    };
    if admin.json {
        print_json(&sessions)?;
    }
    if sessions.is_empty() {
        return Err(anyhow::anyhow!("the gateway has no open or recent session of {viewer:?}").into());
    }
    sessions
        .into_iter()
        .filter(|_| !admin.json)
        .try_for_each(|session| print_viewer(session).and_then(|()| print_line("")))
}

fn print_joins(JoinTrace { joins, errors }: JoinTrace) -> Result<(), CliError> {
    if joins.is_empty() {
        return print_line("the relay remembers no join of a client within this prefix");
    }
    for join in joins {
        print_line(format_args!(
            "{} {} added {}: {} {:.1} ms",
            humantime::format_rfc3339_millis(
                UNIX_EPOCH + Duration::from_micros(join.start_us.unsigned_abs())
            ),
            escape_controls(join.client),
            join.prefix,
            if join.is_synced { "synced after" } else { "not synced after" },
            join.duration_us as f64 / 1e3
        ))?;
        print_table(
            ["RELAY", "STAGE", "TIME", "THREAD", "RUN", "WAIT"],
            join.stages.into_iter().map(format_stage),
        )?;
        print_line("")?;
    }
    errors.into_iter().try_for_each(|(relay, error)| print_line(format_args!("{relay} is untimed: {error}")))
}

fn format_stage(TracedStage { kind, relay, duration_us, load }: TracedStage) -> [String; 6] {
    [
        relay,
        kind.into(),
        format!("{:.1} ms", duration_us as f64 / 1e3),
        format_optional(load.map(|load| load.get_state())),
        format_optional(load.map(|load| format!("{}%", load.run_percent))),
        format_optional(load.map(|load| format!("{}%", load.wait_percent))),
    ]
}

fn format_hop(hop: Hop) -> [String; 8] {
    let (track, route) = (hop.track.as_ref(), hop.downstream.as_ref());
    [
        hop.relay,
        format_optional(hop.upstream),
        format_optional(hop.interest),
        format_optional(track.map(|track| track.head_seq)),
        format_optional(track.map(|track| format!("{} ms", track.idle_ms))),
        format_optional(route.map(|route| &route.peer)),
        format_optional(route.map(|route| route.cursor)),
        format_optional(route.map(|route| format!("{} ms", route.lag_ms))),
    ]
}

fn format_source(source: Source) -> [String; 6] {
    [
        source.publisher,
        source.relay,
        source.source_priority.to_string(),
        source.state,
        format!("{} ms", source.idle_ms),
        if source.is_selected { "yes" } else { "no" }.into(),
    ]
}
