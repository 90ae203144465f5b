//! `trackmesh config`.

use std::io::{self, Write};
use std::path::PathBuf;

use trackmesh_relay::{Config, Flags};

use crate::error::CliError;

/// Check a relay configuration
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Load the settings, certificates and keys as `relay` would, and start nothing
    Check {
        /// TOML configuration file; the same as --config
        file: Option<PathBuf>,
        #[command(flatten)]
        flags: Flags,
    },
}

pub fn run(args: Args) -> Result<(), CliError> {
    let Command::Check { file, mut flags } = args.command;
    flags.config = file.or(flags.config);
    let summary = Config::check(flags).map_err(CliError::usage)?;
    writeln!(io::stdout(), "valid: {summary}").map_err(CliError::from_stdout_error)
}
