//! `trackmesh cert`

use std::path::{Path, PathBuf};

use anyhow::Context;
use trackmesh_auth::{CertificateAuthority, CertificatePair, Pem};
use trackmesh_proto::RelayId;

use crate::error::CliError;
use crate::output::print_line;

/// Create the mesh's certificate authority, and certificates for its relays and gateways
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,

    /// Directory for the new files; existing files are never overwritten
    #[arg(long = "output-dir", global = true, default_value = ".", value_name = "DIR")]
    output_directory: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write ca.pem, which every relay and client needs, and ca.key, which only `cert issue` needs
    Ca {
        #[arg(long, default_value = "10years", value_name = "DURATION")]
        lifetime: humantime::Duration,
    },
    /// Write ID.pem and ID.key for each relay id
    Issue {
        /// Directory that contains ca.pem and ca.key
        #[arg(long = "ca-dir", default_value = ".", value_name = "DIR")]
        ca_directory: PathBuf,

        /// A DNS name or IP address at which a browser opens the admin page; repeatable
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,

        #[arg(long, default_value = "90days", value_name = "DURATION")]
        lifetime: humantime::Duration,

        #[arg(required = true, value_name = "ID")]
        ids: Vec<RelayId>,
    },
    /// Write gateway.pem and gateway.key for a gateway's --listen-cert and --listen-key; they cannot act as a relay
    Gateway {
        /// Directory that contains ca.pem and ca.key
        #[arg(long = "ca-dir", default_value = ".", value_name = "DIR")]
        ca_directory: PathBuf,

        /// A DNS name or IP address in the URLs of MoQ clients; repeatable
        #[arg(long = "host", value_name = "HOST", required = true)]
        hosts: Vec<String>,

        #[arg(long, default_value = "90days", value_name = "DURATION")]
        lifetime: humantime::Duration,
    },
}

pub fn run(args: Args) -> Result<(), CliError> {
    let pairs = generate_pairs(args.command).map_err(CliError::Usage)?;
    let files = pairs.into_iter().flat_map(|(name, pair)| {
        [(format!("{name}.pem"), pair.certificate), (format!("{name}.key"), pair.private_key)]
    });
    write_credentials(&args.output_directory, files)
}

/// Creates all of `files` in `directory` and prints their paths, or creates none.
pub fn write_credentials(
    directory: &Path,
    files: impl IntoIterator<Item = (String, Pem)>,
) -> Result<(), CliError> {
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create directory {directory:?}"))
        .map_err(CliError::Usage)?;
    let files: Vec<_> = files.into_iter().map(|(name, pem)| (directory.join(name), pem)).collect();
    Pem::write_files(&files).map_err(CliError::usage)?;
    files.iter().try_for_each(|(path, _)| print_line(path.display()))
}

/// Returns each new pair with the stem of its file names.
fn generate_pairs(command: Command) -> anyhow::Result<Vec<(String, CertificatePair)>> {
    match command {
        Command::Ca { lifetime } => Ok(vec![("ca".into(), CertificateAuthority::generate(*lifetime)?.pem)]),
        Command::Issue { ca_directory, hosts, lifetime, ids } => {
            let authority = load_authority(&ca_directory)?;
            ids.iter()
                .map(|id| Ok((id.to_string(), authority.issue_relay_certificate(id, &hosts, *lifetime)?)))
                .collect()
        }
        Command::Gateway { ca_directory, hosts, lifetime } => Ok(vec![(
            "gateway".into(),
            load_authority(&ca_directory)?.issue_gateway_certificate(&hosts, *lifetime)?,
        )]),
    }
}

fn load_authority(directory: &Path) -> anyhow::Result<CertificateAuthority> {
    let read_file = |name| {
        Pem::read_file(directory.join(name)).context("no CA in --ca-dir; run `trackmesh cert ca` first")
    };
    let pair = CertificatePair { certificate: read_file("ca.pem")?, private_key: read_file("ca.key")? };
    Ok(CertificateAuthority::from_pem(pair)?)
}
