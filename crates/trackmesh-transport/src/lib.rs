//! Dialling, TLS settings, socket options, the clock and the CPU monitor that trackmesh clients and relays share.
//!
//! This crate has no stable interface. Applications use the `trackmesh` crate.

#![warn(missing_docs)]

mod address;
mod cgroup;
mod clock;
#[cfg_attr(not(target_os = "linux"), path = "congestion/unsupported.rs")]
mod congestion;
mod congestion_control;
mod connection;
mod connector;
mod cpu_limit;
mod cpu_monitor;
mod cpu_placement;
mod dial;
mod memory;
mod resolver;
mod socket;
mod tls;

pub use address::{AddressError, validate_address};
pub use clock::{read_clock, read_thread_cpu_time, to_instant};
pub use congestion::BbrSupervisor;
pub use congestion_control::{CongestionControl, warn_if_bbr_unavailable};
pub use connection::{Connection, NonBlockingSocket, ReadStatus};
pub use connector::{Connector, DialEvent};
pub use cpu_limit::read_cpu_limit;
pub use cpu_monitor::{CpuSample, is_thread_saturated, report_cpu_saturation, sample_cpu};
pub use cpu_placement::{get_current_core, leave_core};
pub use dial::{dial_plaintext, dial_tls, dial_tls_host};
pub use memory::{compute_default_cache_bytes, read_memory_limit};
pub use resolver::Resolver;
pub use socket::{configure_socket, create_socket};
pub use tls::{
    RELAY_SERVER_NAME, RecordLayer, TlsConfig, TlsError, TlsHandshake, TlsPeer, build_client_config,
    create_crypto_provider, normalize_pem, parse_ca_roots,
};
