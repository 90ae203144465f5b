use crate::error::CliError;

/// Generate and replay traces
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args) -> Result<(), CliError> {
    Err(anyhow::anyhow!("this command is not implemented").into())
}
