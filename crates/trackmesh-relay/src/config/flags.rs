//! Command-line flags and their environment variables.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use trackmesh_admin::configuration::parse_group;
use trackmesh_auth::AccessSettings;
use trackmesh_proto::RelayId;
use trackmesh_transport::CongestionControl;

use super::file::{PeerConfig, Settings};
use super::values::{ListenAddress, RemoteAddress};

/// Settings that override the configuration file. A flag overrides its environment variable.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Flags {
    /// TOML configuration file, read again on SIGHUP
    #[arg(long, env = "TRACKMESH_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,

    /// Name of this relay, unique in the mesh [default: the id in its certificate]
    #[arg(long, env = "TRACKMESH_ID")]
    id: Option<RelayId>,

    /// Address for relays and clients; port 0 picks a free port [default: 127.0.0.1:4443]
    #[arg(long, env = "TRACKMESH_LISTEN", value_name = "ADDR")]
    listen: Option<ListenAddress>,

    /// Address of the admin HTTP API [default: 127.0.0.1:0]
    #[arg(long, env = "TRACKMESH_ADMIN", value_name = "ADDR")]
    admin: Option<ListenAddress>,

    /// Admin address to report to neighbours, for `trace` and `verify` [default: the bound address]
    #[arg(long, env = "TRACKMESH_ADMIN_ADVERTISE", value_name = "ADDR")]
    admin_advertise: Option<RemoteAddress>,

    /// Name of the relays that share these settings, which `verify` compares [default: hub or edge]
    #[arg(long, env = "TRACKMESH_GROUP", value_name = "NAME", value_parser = parse_group)]
    group: Option<String>,

    /// Relay to dial, as HOST:PORT; repeatable, and replaces the file's peers
    #[arg(long, env = "TRACKMESH_PEER", value_name = "ADDR", value_delimiter = ',')]
    peer: Vec<RemoteAddress>,

    /// Cost added to every path through this relay [default: 0]
    #[arg(long, env = "TRACKMESH_TRANSIT_COST", value_name = "COST")]
    transit_cost: Option<u32>,

    /// Maximum number of threads that serve sessions [default: the available cores]
    #[arg(long, env = "TRACKMESH_THREADS", value_name = "COUNT")]
    threads: Option<NonZeroUsize>,

    /// Number of those threads that are in use without load, up to the maximum [default: 1]
    #[arg(long, env = "TRACKMESH_MIN_THREADS", value_name = "COUNT")]
    min_threads: Option<NonZeroUsize>,

    /// TCP congestion control algorithm, such as cubic [default: bbr if allowed, else the kernel's]
    #[arg(long, env = "TRACKMESH_CONGESTION_CONTROL", value_name = "NAME")]
    congestion_control: Option<CongestionControl>,

    /// PEM bundle of the CAs that sign relay certificates
    #[arg(long, env = "TRACKMESH_TLS_CA", value_name = "FILE", help_heading = "Credentials")]
    tls_ca: Option<PathBuf>,

    /// This relay's PEM certificate
    #[arg(long, env = "TRACKMESH_TLS_CERT", value_name = "FILE", help_heading = "Credentials")]
    tls_cert: Option<PathBuf>,

    /// This relay's PEM private key
    #[arg(long, env = "TRACKMESH_TLS_KEY", value_name = "FILE", help_heading = "Credentials")]
    tls_key: Option<PathBuf>,

    #[command(flatten)]
    access: AccessSettings,
}

impl Flags {
    /// Returns the dotted names of the settings that were overridden.
    pub(super) fn override_settings(self, settings: &mut Settings) -> Vec<&'static str> {
        let mut keys = Vec::new();
        macro_rules! override_options {
            ($($($flag:ident).+ => $($key:ident).+),+) => {$(
                if self.$($flag).+.is_some() {
                    settings.$($key).+ = self.$($flag).+;
                    keys.push(stringify!($($key).+));
                }
            )+};
        }
        override_options!(
            id => id, listen => listen, admin => admin, admin_advertise => admin_advertise,
            transit_cost => transit_cost, threads => threads, min_threads => min_threads,
            congestion_control => congestion_control, group => group,
            tls_ca => tls.ca, tls_cert => tls.cert, tls_key => tls.key, access.deny_list => auth.deny_list,
            access.deny_list_ca => auth.deny_list_ca, access.state_directory => auth.state_directory
        );
        if !self.access.token_keys.is_empty() {
            settings.auth.token_keys = self.access.token_keys;
            keys.push("auth.token_keys");
        }
        if !self.access.token_audiences.is_empty() {
            settings.auth.token_audiences = self.access.token_audiences;
            keys.push("auth.token_audiences");
        }
        if !self.peer.is_empty() {
            let create_peer =
                |address| PeerConfig { address, cost: None, max_lag: None, count: None, min_count: None };
            settings.peers = self.peer.into_iter().map(create_peer).collect();
            keys.push("peers");
        }
        keys
    }
}
