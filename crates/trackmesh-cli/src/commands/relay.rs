//! `trackmesh relay`.

use trackmesh_auth::AuthError;
use trackmesh_relay::{Config, Flags, run_relay};
use trackmesh_service::Signals;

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
    Signals::defer_reload()?;
    let config = Config::load(args.flags).map_err(|error| {
        match error.downcast_ref().is_some_and(AuthError::is_transient) {
            true => CliError::Failure(error),
            false => CliError::Usage(error),
        }
    })?;
    Ok(run_relay(config)?)
}
