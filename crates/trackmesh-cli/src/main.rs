//! The `trackmesh` command. Data goes to stdout; logs and errors go to stderr.

mod admin_args;
mod base64_engine;
mod client_args;
mod clip_args;
mod commands;
mod error;
mod gateway_args;
mod gateway_report;
mod json_lines;
mod link_format;
mod logging;
mod output;
mod stdout_buffer;

use std::process::ExitCode;

use clap::Parser;

use crate::error::finish_command;

/// A relay mesh for live media.
#[derive(Parser)]
#[command(
    name = "trackmesh",
    version,
    after_help = "Exit status: 0 success, 1 failure, 2 bad usage or input."
)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::LogArgs,
}

fn main() -> ExitCode {
    if let Err(error) = trackmesh_bench::bind_lifetime_to_replayer() {
        return finish_command(Err(error.into()));
    }
    let cli = Cli::parse();
    cli.logging.install_subscriber();
    finish_command(cli.command.run())
}
