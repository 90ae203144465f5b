use crate::error::CliError;

/// Show the state of a relay
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args) -> Result<(), CliError> {
    Err(anyhow::anyhow!("this command is not implemented").into())
}
