use crate::error::CliError;

/// List live tracks
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args) -> Result<(), CliError> {
    Err(anyhow::anyhow!("this command is not implemented").into())
}
