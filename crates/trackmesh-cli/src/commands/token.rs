//! `trackmesh token`

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::builder::NonEmptyStringValueParser;
use tempfile::NamedTempFile;
use trackmesh::{Prefix, PrefixSet};
use trackmesh_auth::{
    AccessPolicy, AccessSettings, Pem, Permissions, TokenLabels, TokenSigner, VerifiedToken, trim_token,
};

use super::cert::write_credentials;
use crate::client_args::CredentialArgs;
use crate::error::CliError;
use crate::output::{print_json, print_line};

/// Create signing keys, and tokens for clients and operators
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write token.pub, which every relay needs, and token.key, which only `token issue` needs
    Keygen {
        /// Directory for the new files; existing files are never overwritten
        #[arg(long = "output-dir", default_value = ".", value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Sign a token
    Issue {
        /// The private key
        #[arg(long, default_value = "token.key", value_name = "FILE")]
        key: PathBuf,

        #[command(flatten)]
        grant: GrantArgs,

        /// Names this token in logs and in a deny list (the `jti` claim) [default: random]
        #[arg(long, value_parser = NonEmptyStringValueParser::new())]
        id: Option<String>,

        /// Names the holder in logs and in a deny list (the `sub` claim)
        #[arg(long, value_parser = NonEmptyStringValueParser::new())]
        subject: Option<String>,

        /// Restricts the token to relays and gateways with this --token-audience (the `aud` claim)
        #[arg(long, value_parser = NonEmptyStringValueParser::new())]
        audience: Option<String>,

        /// The highest source priority with which the holder may publish [default: any]
        #[arg(long, value_name = "0-255", allow_negative_numbers = true)]
        max_source_priority: Option<u8>,

        /// The most sessions that the token may have on one relay or gateway [default: any]
        #[arg(long, value_name = "COUNT", allow_negative_numbers = true)]
        max_sessions: Option<NonZeroU32>,

        /// Lets a gateway name its admin address to relays, for `verify` and /v1/targets
        #[arg(long)]
        gateway: bool,

        #[arg(long, default_value = "12h", value_name = "DURATION")]
        lifetime: humantime::Duration,

        /// Write the token, for its owner only, to a new file or over an older token [default: stdout]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Print what a token grants, or why a relay would refuse it
    #[command(mut_arg("ca", |arg| arg.hide(true)))]
    Check {
        /// PEM or JWKS file of public keys
        #[arg(long, default_value = "token.pub", value_name = "FILE")]
        key: PathBuf,

        /// An audience that the relay accepts; repeatable
        #[arg(long = "audience", value_name = "AUDIENCE")]
        audiences: Vec<String>,

        /// The relay's deny list
        #[arg(long, value_name = "FILE|URL")]
        deny_list: Option<PathBuf>,

        /// PEM bundle of the CAs that may certify the server of --deny-list [default: the system's]
        #[arg(long, value_name = "FILE")]
        deny_list_ca: Option<PathBuf>,

        #[command(flatten)]
        credentials: CredentialArgs,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
struct GrantArgs {
    /// Allow publishing within this prefix; repeatable
    #[arg(long, value_name = "PREFIX")]
    publish: Vec<Prefix>,

    /// Allow subscribing and listing within this prefix; repeatable
    #[arg(long, value_name = "PREFIX")]
    subscribe: Vec<Prefix>,

    /// Allow reading the admin API of every relay
    #[arg(long)]
    admin: bool,
}

pub fn run(args: Args) -> Result<(), CliError> {
    match args.command {
        Command::Keygen { output_directory } => {
            let TokenSigner { public_key, private_key, .. } = TokenSigner::generate()?;
            write_credentials(
                &output_directory,
                [("token.pub".into(), public_key), ("token.key".into(), private_key)],
            )
        }
        Command::Issue {
            key,
            grant,
            id,
            subject,
            audience,
            max_source_priority,
            max_sessions,
            gateway,
            lifetime,
            output,
        } => {
            let permissions = Permissions {
                publish: grant.publish.into_iter().collect(),
                subscribe: grant.subscribe.into_iter().collect(),
                is_admin: grant.admin,
            };
            let signer = Pem::read_file(key).and_then(TokenSigner::from_pem).map_err(CliError::usage)?;
            let labels =
                TokenLabels { id, subject, audience, max_source_priority, max_sessions, is_gateway: gateway };
            let token =
                signer.issue_labelled_token(&permissions, labels, *lifetime).map_err(CliError::usage)?;
            let Some(path) = output else { return print_line(token) };
            write_token_file(&path, &token)
                .with_context(|| format!("cannot write {path:?}"))
                .map_err(CliError::Usage)
        }
        Command::Check { key, audiences, deny_list, deny_list_ca, credentials } => {
            let settings = AccessSettings {
                token_keys: vec![key],
                token_audiences: audiences,
                deny_list,
                deny_list_ca,
                state_directory: None,
            };
            let policy = AccessPolicy::load(&settings).map_err(CliError::usage)?;
            let token =
                credentials.read_token().and_then(|token| token.context("pass --token-file or --token"));
            let token = token.map_err(CliError::Usage)?;
            let VerifiedToken { permissions, max_source_priority, lifetime, identity } =
                policy.get_verifier()?.verify_token(&token)?;
            let list_prefixes = |set: PrefixSet| set.iter().map(Prefix::to_string).collect::<Vec<_>>();
            print_json(&serde_json::json!({
                "token_id": identity.id,
                "subject": identity.subject,
                "publish": list_prefixes(permissions.publish),
                "subscribe": list_prefixes(permissions.subscribe),
                "admin": permissions.is_admin,
                "max_sessions": identity.session_limit.map(|limit| limit.max_sessions),
                "gateway": identity.is_gateway,
                "max_source_priority": max_source_priority,
                "remaining_seconds": lifetime.as_secs(),
            }))
        }
    }
}

/// Replaces `path` atomically, because a running client may be reading it. A new file has mode 0600.
fn write_token_file(path: &Path, token: &str) -> anyhow::Result<()> {
    // `eyJ` is the base64 of the first bytes of a JWT's header.
    let is_token = |content: Vec<u8>| {
        content.is_empty() || trim_token(&String::from_utf8_lossy(&content)).starts_with("eyJ")
    };
    let is_replaceable = !path.exists() || path.is_file() && is_token(fs::read(path)?);
    anyhow::ensure!(is_replaceable, "it exists and does not contain a token");
    let mut file = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    writeln!(file, "{token}")?;
    if let Ok(previous) = path.metadata()
        && let Err(error) = copy_ownership(&previous, file.as_file())
    {
        tracing::warn!(%error, ?path, "cannot keep the owner and group of the token file");
    }
    file.persist(path)?;
    Ok(())
}

/// Keeps `file` readable by the service that read `previous` as its owner, or through its mode. An empty file has
/// exposed no token, so it passes on no access for other users.
fn copy_ownership(previous: &Metadata, file: &File) -> io::Result<()> {
    fchown(file, Some(previous.uid()), Some(previous.gid()))?;
    let is_default_mode = previous.len() == 0 && previous.mode() & 0o004 != 0;
    let read_bits = if is_default_mode { 0 } else { previous.mode() & 0o044 };
    file.set_permissions(fs::Permissions::from_mode(0o600 | read_bits))
}
