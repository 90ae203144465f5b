//! Reads the relays' admin APIs, for readiness and for the checker.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use axum::body::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use trackmesh_admin::client::{AdminAddress, AdminClient};
use trackmesh_checker::{Checker, Endpoint, MeshChecker, PartialReport, Sample};
use trackmesh_proto::join_timing::JoinHop;

use crate::clock::TraceClock;
use crate::fleet::ProcessUsage;
use crate::observations::RelayHops;
use crate::shard::Shard;

/// Bounds the descriptors that one round of requests uses.
const MAX_CONCURRENT_REQUESTS: usize = 128;

/// Passes the admin API's answers to a [`MeshChecker`]. Clones share it.
#[derive(Clone)]
pub(crate) struct Sampler {
    addresses: Arc<[AdminAddress]>,
    mesh: Arc<Mutex<MeshChecker>>,
    /// The relay and the body of each answer to `GET /v1/joins`. Parsing them would delay the replay.
    join_bodies: Arc<Mutex<Vec<(usize, Bytes)>>>,
    checker: Checker,
    clock: TraceClock,
}

/// Returns those of `relays` that are not ready or lack a session with a neighbour.
pub(crate) async fn list_unready_relays(shard: &Shard, relays: Vec<usize>) -> Vec<usize> {
    let links = shard.trace.links.iter();
    let neighbours: &BTreeSet<_> =
        &links.flat_map(|link| [(link.from, link.to), (link.to, link.from)]).collect();
    let checks = stream::iter(relays).map(|relay| async move {
        let neighbour_count = neighbours.range((relay, 0)..(relay + 1, 0)).count() as u64;
        let status = AdminClient::default().get_relay(&shard.locations[relay].admin_address.into()).await;
        let is_ready = status.is_ok_and(|status| {
            status.is_ready && status.gauges.get("relay_sessions") == Some(&neighbour_count)
        });
        (!is_ready).then_some(relay)
    });
    checks.buffered(MAX_CONCURRENT_REQUESTS).filter_map(std::future::ready).collect().await
}

impl Sampler {
    pub fn new(shard: &Shard, clock: TraceClock) -> Self {
        let addresses = shard.locations.iter().map(|location| location.admin_address.into()).collect();
        let mesh = Arc::new(Mutex::new(MeshChecker::new(&shard.checker)));
        Self { addresses, mesh, join_bodies: Arc::default(), checker: shard.checker.clone(), clock }
    }

    /// Takes each of `samples` at its time. A paused relay delays no other relay's sample.
    pub async fn take_scheduled_samples(self, samples: Vec<Sample>) -> Result<()> {
        let mut requests = JoinSet::new();
        for sample in samples {
            self.clock.sleep_until(sample.at).await;
            requests.spawn(self.clone().take_sample(sample.relay, sample.endpoint));
            while let Some(result) = requests.try_join_next() {
                result??;
            }
        }
        requests.join_all().await.into_iter().collect()
    }

    pub async fn sample_relays(&self, relays: &[usize], endpoint: Endpoint) -> Result<()> {
        let requests = stream::iter(relays).map(|relay| self.clone().take_sample(*relay, endpoint));
        requests.buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
    }

    pub fn is_agreed(&self) -> bool {
        self.lock_mesh().is_agreed()
    }

    pub fn take_join_hops(&self) -> Result<RelayHops> {
        let (mut relay_hops, start_us) = (RelayHops::new(), self.clock.compute_unix_start());
        for (relay, body) in self.lock_join_bodies().drain(..) {
            let mut hops: Vec<JoinHop> =
                serde_json::from_slice(&body).context("/v1/joins has an invalid body")?;
            hops.iter_mut().for_each(|hop| hop.shift_times(-start_us));
            // A hop that was open at an earlier request has since got its end.
            let earlier_hops = relay_hops.entry(relay).or_default();
            let keys = BTreeSet::from_iter(hops.iter().map(|hop| (hop.edit_id, &hop.peer, &hop.prefix)));
            earlier_hops.retain(|hop| !keys.contains(&(hop.edit_id, &hop.peer, &hop.prefix)));
            earlier_hops.append(&mut hops);
        }
        Ok(relay_hops)
    }

    pub fn finish(self, usages: Vec<ProcessUsage>) -> PartialReport {
        let mut mesh = std::mem::replace(&mut *self.lock_mesh(), MeshChecker::new(&self.checker));
        for usage in usages {
            mesh.record_process_exit(usage.relay, usage.cpu_time.as_secs_f64(), usage.peak_rss_bytes);
        }
        mesh.finish()
    }

    /// A failed request is not an error: the checker knows which relays must have answered.
    async fn take_sample(self, relay: usize, endpoint: Endpoint) -> Result<()> {
        let address = &self.addresses[relay];
        // Clients' sessions are checked only after the trace's end, and an edge may have thousands.
        let end_time = self.checker.get_end_time();
        let is_playing = self.clock.now() < end_time;
        let target = match endpoint {
            Endpoint::Sessions if is_playing => "/v1/sessions?relays_only=true",
            Endpoint::Sessions => "/v1/sessions",
            Endpoint::Metrics => "/metrics",
            Endpoint::Joins => "/v1/joins",
        };
        let Ok(body) = AdminClient::default().get_body(address, target).await else { return Ok(()) };
        let now = self.clock.now();
        let result = match endpoint {
            Endpoint::Sessions if is_playing => {
                self.lock_mesh().record_sessions(relay, now.min(end_time - 1), &body)
            }
            Endpoint::Sessions => self.lock_mesh().record_sessions(relay, now, &body),
            Endpoint::Metrics => self.lock_mesh().record_metrics(relay, now, str::from_utf8(&body)?),
            Endpoint::Joins => {
                self.lock_join_bodies().push((relay, body));
                Ok(())
            }
        };
        result.with_context(|| format!("{address}{target} has an invalid body"))
    }

    fn lock_join_bodies(&self) -> MutexGuard<'_, Vec<(usize, Bytes)>> {
        self.join_bodies.lock().expect("no update of the bodies panics")
    }

    fn lock_mesh(&self) -> MutexGuard<'_, MeshChecker> {
        self.mesh.lock().expect("the checker does not panic")
    }
}
