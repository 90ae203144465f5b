//! Replaces the subscriber when a relay has closed it for a limit. Viewers cause its edits, and must not end the gateway.

use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use trackmesh::{ClientOptions, Error, Subscriber, SubscriberHandle};

use crate::config::GatewayConfig;

const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Reconnection {
    relays: Vec<String>,
    client_options: ClientOptions,
    token: watch::Receiver<Option<String>>,
    current_subscriber: watch::Sender<SubscriberHandle>,
    task: JoinSet<Result<Subscriber, Error>>,
}

impl Reconnection {
    pub(super) fn new(
        config: &GatewayConfig,
        token: watch::Receiver<Option<String>>,
        subscriber: &Subscriber,
    ) -> Self {
        Self {
            relays: config.relays.clone(),
            client_options: config.client_options.clone(),
            token,
            current_subscriber: watch::Sender::new(subscriber.handle()),
            task: JoinSet::new(),
        }
    }

    pub(super) fn watch_subscriber(&self) -> watch::Receiver<SubscriberHandle> {
        self.current_subscriber.subscribe()
    }

    pub(super) fn is_running(&self) -> bool {
        !self.task.is_empty()
    }

    /// Dials until a relay accepts or refuses the gateway.
    pub(super) fn start_dialling(&mut self) {
        let (relays, mut options, token) =
            (self.relays.clone(), self.client_options.clone(), self.token.clone());
        let fallback_token = self.current_subscriber.borrow().get_fallback_token();
        // A relay may accept the newest token later, so the next subscriber gets that as a renewal.
        if fallback_token.is_some() {
            self.token.mark_changed()
        } else {
            self.token.mark_unchanged()
        }
        self.task.spawn(async move {
            loop {
                options.token = fallback_token.clone().or_else(|| token.borrow().clone());
                match Subscriber::connect(&relays, options.clone()).await {
                    result @ (Ok(_) | Err(Error::Refused(_))) => return result,
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        });
    }

    /// Returns `None` unless it is running. Cancel-safe.
    pub(super) async fn receive_subscriber(&mut self) -> Option<Result<Subscriber, Error>> {
        let result = self.task.join_next().await?.expect("dialling does not panic");
        Some(result.and_then(|subscriber| {
            self.current_subscriber.send_replace(subscriber.handle());
            if self.token.has_changed().unwrap_or(false) {
                subscriber.renew_token(self.token.borrow().clone().unwrap_or_default())?;
            }
            Ok(subscriber)
        }))
    }
}
