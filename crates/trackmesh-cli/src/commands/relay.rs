//! `trackmesh relay`.

use trackmesh_relay::{Config, Flags, run_relay};

use crate::error::CliError;

/// Run one relay
///
/// Relays and clients share the listener. Without credentials the relay uses plaintext and loopback
/// addresses only. SIGHUP reloads the configuration, SIGTERM drains traffic and exits, and SIGINT
/// exits at once.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    flags: Flags,
}

pub fn run(args: Args) -> Result<(), CliError> {
    Ok(run_relay(Config::load(args.flags).map_err(CliError::usage)?)?)
}
