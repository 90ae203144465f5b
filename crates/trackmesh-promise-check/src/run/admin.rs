//! Reads a relay's admin API.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::recorder::Recorder;
use crate::history::{Counters, Sample, Session};
use crate::plan::Seconds;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct AdminClient {
    agent: ureq::Agent,
    address: SocketAddr,
}

#[derive(Deserialize)]
struct RelayStatus {
    counters: Counters,
}

impl AdminClient {
    pub fn new(address: SocketAddr) -> Self {
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(REQUEST_TIMEOUT)).build();
        Self { agent: config.into(), address }
    }

    pub async fn is_ready(&self) -> bool {
        self.get_body("/readyz").await.is_some()
    }

    pub async fn list_sessions(&self) -> Result<Option<Vec<Session>>> {
        self.get_json("/v1/sessions").await
    }

    /// Samples the relay from `start` on, whenever it answers. Returns only for a malformed answer.
    pub async fn record_samples(self, relay: usize, start: Seconds, recorder: Recorder) -> Result<()> {
        recorder.sleep_until(start).await;
        loop {
            let request_time = recorder.get_time();
            if let Some(RelayStatus { counters }) = self.get_json("/v1/relay").await?
                && let Some(sessions) = self.list_sessions().await?
                && let Some(tracks) = self.get_json("/v1/tracks").await?
            {
                recorder.update_history(|history, time| {
                    history.samples[relay].push(Sample {
                        period: request_time..time,
                        counters,
                        sessions,
                        tracks,
                    });
                });
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    async fn get_json<T: DeserializeOwned + Send + 'static>(&self, path: &str) -> Result<Option<T>> {
        let Some(body) = self.get_body(path).await else { return Ok(None) };
        // A body can exceed 100 MB, and the runtime's threads also run the proxies.
        let value = tokio::task::spawn_blocking(move || serde_json::from_str(&body)).await?;
        value.map(Some).with_context(|| format!("cannot parse the response to GET {path}"))
    }

    /// Returns `None` unless the relay answers with status 200.
    async fn get_body(&self, path: &str) -> Option<String> {
        let request = self.agent.get(format!("http://{}{path}", self.address));
        tokio::task::spawn_blocking(|| request.call().ok()?.body_mut().with_config().read_to_string().ok())
            .await
            .ok()?
    }
}
