//! The flags of every command that reads the admin API.

use trackmesh_admin::client::{AdminAddress, AdminClient};

use crate::client_args::CredentialArgs;
use crate::error::CliError;

#[derive(clap::Args)]
pub struct AdminArgs {
    /// The admin address of a relay or, for `status` and `trace --viewer`, of a gateway. Any but a loopback address needs --ca and a token issued with --admin
    #[arg(long = "admin", env = "TRACKMESH_ADMIN", value_name = "HOST:PORT")]
    pub address: AdminAddress,

    #[command(flatten)]
    credentials: CredentialArgs,

    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl AdminArgs {
    pub fn build_client(&self) -> Result<AdminClient, CliError> {
        let token = self.credentials.read_token().map_err(CliError::Usage)?;
        Ok(AdminClient { tls: self.credentials.load_tls()?, token })
    }
}
