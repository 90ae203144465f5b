use crate::error::CliError;

/// Issue certificates
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args) -> Result<(), CliError> {
    Err(anyhow::anyhow!("this command is not implemented").into())
}
