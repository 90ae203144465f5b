//! `trackmesh pub`

mod health;
mod json;
mod stdin;
mod synthetic;

use std::time::Duration;

use anyhow::anyhow;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use trackmesh::{DEFAULT_PRIORITY, Publisher, TrackOptions};

use crate::client_args::{ClientArgs, convert_error, log_reconnect, run_client};
use crate::error::CliError;

/// After SIGINT or SIGTERM, the flush is cancelled once no relay has been usable for this long.
const SIGNAL_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const SESSION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Publish frames from stdin, or synthetic tracks
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  trackmesh pub --relay 127.0.0.1:4443 /league/match-17/cam-4/720p
  echo '{"type":"frame","track":"/league/score","group_start":true,"payload":"MS0w"}' |
    trackmesh pub --relay 127.0.0.1:4443 --json"#)]
pub struct Args {
    #[command(flatten)]
    client: ClientArgs,

    /// Read `frame` and `end` records from stdin as JSON Lines
    #[arg(long, conflicts_with = "SyntheticArgs")]
    json: bool,
    /// Of two live publishers of a path, subscribers get the higher; of equal ones, the later
    /// [default: 128, or the token's `max_source_priority` if that is lower]
    #[arg(long, value_name = "0-255", allow_negative_numbers = true)]
    source_priority: Option<u8>,
    /// The priority of each track. A full link serves higher ones first
    #[arg(long, value_name = "0-255", default_value_t = DEFAULT_PRIORITY, allow_negative_numbers = true)]
    priority: u8,
    /// Memory for frames that are sent again after a break, such as 4GiB; 10 s of output should fit
    /// [default: a quarter of the memory that the process may use]
    #[arg(long, env = "TRACKMESH_CACHE_BYTES", value_name = "SIZE", value_parser = parse_cache_bytes)]
    cache_bytes: Option<usize>,

    #[command(flatten)]
    synthetic: synthetic::SyntheticArgs,
}

pub fn run(args: Args) -> Result<(), CliError> {
    let mut options = args.client.build_options("pub")?;
    options.source_priority = args
        .source_priority
        .or(Some(trackmesh_auth::compute_default_source_priority(options.token.as_deref())));
    options.limits.cache_bytes = args.cache_bytes.unwrap_or(options.limits.cache_bytes);
    let track_options = TrackOptions::default().with_priority(args.priority);
    let synthetic_paths =
        args.synthetic.list_paths(options.limits.max_client_routes).map_err(CliError::Usage)?;
    run_client(async {
        let publisher =
            Publisher::connect(&args.client.relays, options.clone()).await.map_err(convert_error)?;
        let mut signals = StopSignals::register()?;
        if options.tls.is_some() {
            // Without TLS, every relay is on loopback.
            trackmesh_transport::warn_if_bbr_unavailable();
        }
        let stop = Notify::new();
        let write_tracks = async {
            if args.json {
                return json::publish_stdin(publisher.clone(), track_options, stop.notified()).await;
            }
            tokio::select! {
                result = args.synthetic.publish_tracks(&publisher, synthetic_paths, track_options) => result.map_err(convert_error),
                () = stop.notified() => Ok(()),
            }
        };
        tokio::select! {
            result = publish_and_finish(&publisher, write_tracks, &stop, &mut signals) => result,
            error @ trackmesh::Error::Refused(_) = log_session_closes(&publisher) => Err(error.into()),
            error = health::monitor_health(&publisher, args.json) => Err(error.into()),
            never = args.client.credentials.follow_token_file(options.token, |token| publisher.renew_token(token)) => match never {},
        }
    })
}

fn parse_cache_bytes(text: &str) -> Result<usize, &'static str> {
    let byte_count =
        text.parse::<bytesize::ByteSize>().ok().and_then(|size| usize::try_from(size.as_u64()).ok());
    byte_count
        .filter(|byte_count| *byte_count > 0)
        .ok_or("expected a positive byte count, or a size such as 512MiB")
}

/// Runs `write_tracks`, which a signal asks to `stop`. Then it delivers all accepted records, even after invalid input.
async fn publish_and_finish(
    publisher: &Publisher,
    write_tracks: impl Future<Output = Result<(), CliError>>,
    stop: &Notify,
    signals: &mut StopSignals,
) -> Result<(), CliError> {
    let publication = async {
        let write_result = write_tracks.await;
        publisher.finish().await?;
        write_result
    };
    let cancellation = async {
        signals.receive_signal().await;
        stop.notify_one();
        tracing::info!("waiting until the last frames have expired; a second signal exits at once");
        tokio::select! {
            () = signals.receive_signal() => {}
            () = wait_for_outage(publisher) => {}
        }
    };
    tokio::select! {
        result = publication => result,
        () = cancellation => Err(anyhow!("stopped before a relay confirmed every record").into()),
    }
}

/// Returns once `publisher` has had no usable session for [`SIGNAL_FLUSH_TIMEOUT`].
async fn wait_for_outage(publisher: &Publisher) {
    let mut usable_at = Instant::now();
    while usable_at.elapsed() < SIGNAL_FLUSH_TIMEOUT {
        sleep(SESSION_CHECK_INTERVAL).await;
        if publisher.get_session_status().is_some_and(|session| session.is_usable) {
            usable_at = Instant::now();
        }
    }
}

/// Logs each closed session, and returns the terminal error.
async fn log_session_closes(publisher: &Publisher) -> trackmesh::Error {
    loop {
        match publisher.receive_session_close().await {
            Ok(reason) => log_reconnect(&reason),
            Err(error) => return error,
        }
    }
}

struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    fn register() -> std::io::Result<Self> {
        Ok(Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? })
    }

    async fn receive_signal(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
        }
    }
}
