//! The relay process: it drives a [`trackmesh_proto::RelayCore`] and makes no protocol decision.
//!
//! The calling thread accepts, dials, handles signals and serves the admin API on a single-threaded
//! tokio runtime. After its TLS handshake, a connection moves to the I/O threads of the `io` module.
//!
//! ```no_run
//! # fn example(flags: trackmesh_relay::Flags) -> anyhow::Result<()> {
//! trackmesh_relay::run_relay(trackmesh_relay::Config::load(flags)?)
//! # }
//! ```

mod acceptor;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod allocator;
mod block_reserve;
mod close_order;
mod config;
mod diagnostics;
mod dialler;
mod discovery;
mod handshake;
mod handshake_pool;
mod io;
mod lifecycle;
mod link_certificates;
mod relay;
mod session;

pub use config::{Config, Flags};
pub use lifecycle::run_relay;
