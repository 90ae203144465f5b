//! What the sessions and the admin API of one gateway share.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use trackmesh_auth::{AccessPolicy, parse_unverified_expiry};

use crate::certificate::Certificate;
use crate::config::GatewayConfig;
use crate::egress::EgressHandle;
use crate::load::Load;
use crate::session_table::SessionTable;

pub(crate) struct Context {
    pub config: GatewayConfig,
    /// The gateway's own current token.
    pub token: watch::Sender<Option<String>>,
    pub certificate: Arc<Certificate>,
    pub policy: watch::Sender<AccessPolicy>,
    pub phase: watch::Sender<Phase>,
    pub egress: EgressHandle,
    pub sessions: SessionTable,
    pub load: Load,
}

impl Context {
    /// Returns the Unix time at which the gateway's own token expires, and the gateway exits.
    pub(crate) fn get_token_expiry(&self) -> Option<Duration> {
        self.token.borrow().as_deref().and_then(parse_unverified_expiry)
    }
}

#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub(crate) enum Phase {
    #[default]
    Serving,
    /// Clients have this long to move to another gateway.
    Draining(Duration),
    Stopping,
}
