use crate::error::CliError;

/// Issue client tokens
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args) -> Result<(), CliError> {
    Err(anyhow::anyhow!("this command is not implemented").into())
}
