//! Settings of a client.

use std::time::Duration;

use trackmesh_proto::{Limits, Timers};

use crate::TlsConfig;

#[derive(Clone, Default)]
pub struct ClientOptions {
    pub name: String,
    pub token: Option<String>,
    pub tls: Option<TlsConfig>,
    pub max_lag: Option<Duration>,
    pub timers: Timers,
    pub limits: Limits,
}
