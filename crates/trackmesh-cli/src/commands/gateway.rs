//! `trackmesh gateway`

use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::error::CliError;
pub use crate::gateway_args::GatewayArgs as Args;

pub fn run(_args: Args) -> Result<(), CliError> {
    run_program(None)
}

/// Replaces this process with `trackmesh-gateway`, which parses the same arguments. `name` replaces its own.
pub fn run_program(name: Option<&str>) -> Result<(), CliError> {
    let path = std::env::current_exe()?.with_file_name("trackmesh-gateway");
    let error = Command::new(&path)
        .arg0(name.map_or(path.as_os_str(), AsRef::as_ref))
        .args(std::env::args_os().skip(1))
        .exec();
    let context =
        format!("cannot run {path:?}, which `cargo build` and `cargo install` put beside `trackmesh`");
    Err(anyhow::Error::new(error).context(context).into())
}
