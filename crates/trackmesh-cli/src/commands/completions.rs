//! `trackmesh completions`

use std::io::Write;

use clap::CommandFactory;

use crate::error::CliError;

/// Print a shell completion script
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(trackmesh completions bash)")]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> Result<(), CliError> {
    // `generate` panics on a write error, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "trackmesh", &mut script);
    std::io::stdout().write_all(&script).map_err(CliError::from_stdout_error)
}
