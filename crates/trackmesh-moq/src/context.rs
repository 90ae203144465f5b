//! What the sessions and the admin API of one gateway share.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use trackmesh_auth::{AccessPolicy, parse_unverified_expiry};
use trackmesh_service::{ReloadTarget, set_reload_failed};

use crate::certificate::Certificate;
use crate::config::GatewayConfig;
use crate::descriptors::DescriptorBudget;
use crate::egress::EgressHandle;
use crate::lite::Feeds;
use crate::load::Load;
use crate::memory::MemoryBudget;
use crate::session_table::SessionTable;
use crate::viewer_log::ViewerMetrics;

const RENEWAL_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Context {
    pub config: GatewayConfig,
    /// The gateway's own current token.
    pub token: watch::Sender<Option<String>>,
    pub certificate: Arc<Certificate>,
    pub policy: watch::Sender<AccessPolicy>,
    /// Notified at each SIGHUP.
    pub reloads: Notify,
    pub phase: watch::Sender<Phase>,
    pub egress: EgressHandle,
    pub sessions: SessionTable,
    pub token_limiter: crate::token_limiter::TokenLimiter,
    pub viewer_metrics: Arc<ViewerMetrics>,
    /// The bound address.
    pub listen_address: std::net::SocketAddr,
    /// By worker.
    pub loads: Vec<Load>,
    /// By worker.
    pub feeds: Vec<Feeds>,
    pub memory: MemoryBudget,
    pub descriptors: DescriptorBudget,
}

impl Context {
    /// Returns the Unix time at which the gateway's own token expires, and the gateway exits.
    pub(crate) fn get_token_expiry(&self) -> Option<Duration> {
        self.get_usable_token().as_deref().and_then(parse_unverified_expiry)
    }

    /// Returns the newest token, or the previous one if the relays refuse that.
    pub(crate) fn get_usable_token(&self) -> Option<String> {
        self.egress.get_fallback_token().or_else(|| self.token.borrow().clone())
    }

    /// Offers `token` to the relays, on every session that uses the gateway's own token.
    pub(crate) fn renew_token(&self, token: &str) -> Result<(), trackmesh::Error> {
        self.egress.renew_token(token)?;
        self.token.send_replace(Some(token.into()));
        Ok(())
    }

    /// At each reload, repeats a refused renewal if every relay now accepts its token. New encoders get the token of
    /// a renewal at once, so it is first tried on separate sessions.
    pub(crate) async fn retry_refused_renewals(self: Arc<Self>) {
        loop {
            self.reloads.notified().await;
            let token = self.token.borrow().clone();
            if let Some(token) = token.filter(|_| self.egress.get_fallback_token().is_some())
                && self.is_accepted_everywhere(&token).await
                && self.token.borrow().as_ref() == Some(&token)
            {
                self.renew_token(&token).expect("an earlier call accepted the size of `token`");
            }
        }
    }

    async fn is_accepted_everywhere(&self, token: &str) -> bool {
        let mut options = self.config.client_options.clone();
        options.token = Some(token.into());
        for relay in &self.config.relays {
            if trackmesh::Subscriber::connect([relay], options.clone()).await.is_err() {
                return false;
            }
        }
        true
    }

    /// Reports each renewal that the relays refuse, for as long as they do.
    pub(crate) async fn monitor_renewals(self: Arc<Self>) {
        let mut was_refused = false;
        loop {
            tokio::time::sleep(RENEWAL_POLL_INTERVAL).await;
            let is_refused = self.egress.get_fallback_token().is_some();
            set_reload_failed(ReloadTarget::TokenRenewal, is_refused);
            if !std::mem::replace(&mut was_refused, is_refused) && is_refused {
                tracing::warn!("a relay refuses the token in `--token-file`; keeping the previous token");
            }
        }
    }
}

#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub(crate) enum Phase {
    #[default]
    Serving,
    /// Clients have this long to move to another gateway.
    Draining(Duration),
    Stopping,
    /// Follows `Stopping` if the process exits without waiting for its encoders' tracks.
    Exiting,
}

impl Phase {
    pub(crate) fn has_stopped(&self) -> bool {
        matches!(self, Self::Stopping | Self::Exiting)
    }
}
