//! `trackmesh sub`

mod edits;
mod json;
mod text;

use std::time::Duration;

use trackmesh::{Prefix, Subscriber};

use crate::client_args::{ClientArgs, convert_error, run_client};
use crate::error::CliError;

/// Subscribe to the tracks below prefixes
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  trackmesh sub --relay 127.0.0.1:4443 /league/match-17
  echo '{"type":"interest","prefixes":["/league"]}' | trackmesh sub --relay 127.0.0.1:4443 --json"#)]
pub struct Args {
    #[command(flatten)]
    client: ClientArgs,

    /// Print every event as JSON Lines, and read `interest`, `raw_edit`, `switch` and `fetch` records from stdin
    #[arg(long)]
    json: bool,

    /// Lag at which the relay skips to the newest group, such as 500ms [default: just under retention]
    #[arg(long, env = "TRACKMESH_MAX_LAG", value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_lag: Option<Duration>,

    /// Start tracks at the newest group that is at least this old, such as 30s, or at the oldest retained one
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    rewind: Duration,

    /// The initial interest set; `/` selects every track
    #[arg(value_name = "PREFIX", required_unless_present = "json")]
    prefixes: Vec<Prefix>,
}

pub fn run(args: Args) -> Result<(), CliError> {
    let mut options = args.client.build_options("sub")?.with_rewind(args.rewind);
    options.max_lag = args.max_lag;
    run_client(async {
        let mut subscriber =
            Subscriber::connect(&args.client.relays, options.clone()).await.map_err(convert_error)?;
        let handle = subscriber.handle();
        args.client.credentials.spawn_token_renewal(options.token, move |token| handle.renew_token(token));
        let print_events = async {
            let prefixes = args.prefixes.into_iter().collect();
            if args.json {
                let edits = edits::EditReader::spawn(subscriber.handle(), prefixes);
                json::print_events(&mut subscriber, edits, args.max_lag.is_some()).await
            } else {
                subscriber.set_interest(prefixes);
                text::print_events(&mut subscriber).await
            }
        };
        let Err(error) = print_events.await;
        subscriber.close().await;
        Err(error)
    })
}
