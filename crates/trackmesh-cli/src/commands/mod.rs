//! One module for each command. The doc comment of its `Args` is the command's help text.

mod bench;
mod cert;
mod completions;
mod config;
mod demo;
mod gateway;
mod list;
mod publish;
mod relay;
mod status;
mod subscribe;
mod token;
mod top;
mod trace;
mod verify;

use crate::error::CliError;

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has one value")]
pub enum Command {
    Demo(demo::Args),
    Relay(relay::Args),
    Pub(publish::Args),
    Sub(subscribe::Args),
    Ls(list::Args),
    Gateway(gateway::Args),
    Clip(crate::clip_args::ClipArgs),
    Status(status::Args),
    Top(top::Args),
    Trace(trace::Args),
    Verify(verify::Args),
    Config(config::Args),
    Cert(cert::Args),
    Token(token::Args),
    Bench(bench::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> Result<(), CliError> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Relay(args) => relay::run(args),
            Self::Pub(args) => publish::run(args),
            Self::Sub(args) => subscribe::run(args),
            Self::Ls(args) => list::run(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Clip(_) => gateway::run_program(Some(crate::clip_args::CLIP_PROGRAM_NAME)),
            Self::Status(args) => status::run(args),
            Self::Top(args) => top::run(args),
            Self::Trace(args) => trace::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Config(args) => config::run(args),
            Self::Cert(args) => cert::run(args),
            Self::Token(args) => token::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
