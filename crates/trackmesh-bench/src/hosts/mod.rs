//! A replay on many machines with no coordinator: each host runs one shard and writes a partial report.

mod list;
mod outage;
mod time_sync;

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
pub use list::HostList;
pub use outage::Outage;
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use trackmesh_checker::{Checker, PartialReport, Report};
use trackmesh_trace::{Fault, Trace};

pub use crate::credentials::Credentials;
use crate::network::to_listen_address;
use crate::observations::{Observations, RelayHops};
use crate::process::run_until_signal;
use crate::shard::{ReplayOptions, Shard, count_subscriber_threads};

/// This long before the start, a host stops waiting for the others and connects its clients.
const CONNECT_ALLOWANCE: Duration = Duration::from_secs(3);

/// What every host, and the merge, must be given alike.
pub struct Deployment {
    trace: Arc<Trace>,
    hosts: HostList,
    relay_hosts: Vec<usize>,
    power_losses: Vec<Outage>,
    partitions: Vec<Outage>,
}

/// The settings of one host's run. All but `index` are the same on every host.
pub struct HostOptions {
    pub index: usize,
    /// Trace time 0, on the first host's clock.
    pub start_time: SystemTime,
    /// The first of two TCP ports for each local relay, and the UDP port of the first host's clock.
    pub base_port: u16,
    pub credentials: Credentials,
}

/// What one host observed.
#[derive(Deserialize, Serialize)]
pub struct HostReport {
    host_index: usize,
    /// Detects a host that was given another trace or host list.
    fingerprint: u64,
    start_time: SystemTime,
    /// How far the host's clock was ahead of the first host's; `None` if that host did not answer.
    clock_offset_micros: Option<i64>,
    observations: PartialReport,
    relay_hops: RelayHops,
}

impl HostReport {
    pub fn count_relay_crashes(&self) -> usize {
        self.observations.count_relay_crashes()
    }
}

impl Deployment {
    pub fn new(
        trace: Trace,
        hosts: HostList,
        power_losses: Vec<Outage>,
        partitions: Vec<Outage>,
    ) -> Result<Self> {
        power_losses
            .iter()
            .chain(&partitions)
            .try_for_each(|outage| hosts.check_index(outage.get_last_host()))?;
        Ok(Self {
            relay_hosts: hosts.place_relays(&trace),
            trace: trace.into(),
            hosts,
            power_losses,
            partitions,
        })
    }

    /// Runs one host's share of the trace.
    pub fn replay_on_host(&self, host: HostOptions, options: ReplayOptions) -> Result<HostReport> {
        let HostOptions { index, start_time, base_port, credentials } = host;
        let addresses = self.hosts.resolve_addresses(base_port)?;
        let reference_address = addresses[0];
        let locations = list::locate_relays(self.relay_hosts.clone(), addresses)?;
        let deadline = start_time - CONNECT_ALLOWANCE;
        let mut shard = Shard::new(index, self.trace.clone(), locations, credentials, options);
        (shard.host, shard.readiness_deadline, shard.outlives_crashes) = (index, Some(deadline), true);
        shard.subscriber_thread_count = count_subscriber_threads(shard.count_subscribers());
        self.declare_outages(&shard.checker);
        let mut clock_offset_micros = None;
        let Observations { report: observations, relay_hops } = run_until_signal(async {
            if index == 0 {
                let socket = UdpSocket::bind(to_listen_address(reference_address)).await;
                let socket = socket.with_context(|| format!("cannot bind UDP port {base_port}"))?;
                tokio::spawn(time_sync::answer_time_requests(socket));
            }
            let measurement = tokio::spawn(time_sync::measure_clock_offset(reference_address, deadline));
            let local_start_time = async {
                clock_offset_micros = measurement.await??;
                let offset = clock_offset_micros.unwrap_or(0);
                let magnitude = Duration::from_micros(offset.unsigned_abs());
                Ok(if offset < 0 { start_time - magnitude } else { start_time + magnitude })
            };
            shard.run(local_start_time, None).await
        })?;
        let fingerprint = self.compute_fingerprint();
        Ok(HostReport {
            host_index: index,
            fingerprint,
            start_time,
            clock_offset_micros,
            observations,
            relay_hops,
        })
    }

    /// Combines the reports of one run. Only a host that lost power may lack one.
    pub fn merge_reports(&self, reports: Vec<HostReport>) -> Result<Report> {
        let fingerprint = self.compute_fingerprint();
        let start_time = reports.first().map(|report| report.start_time);
        let mut has_report = vec![false; self.hosts.list_names().len()];
        let mut observations = Observations::default();
        for report in reports {
            let index = report.host_index;
            ensure!(report.fingerprint == fingerprint, "host {index} ran another trace or host list");
            ensure!(Some(report.start_time) == start_time, "host {index} had another start time");
            self.hosts.check_index(index)?;
            ensure!(!std::mem::replace(&mut has_report[index], true), "host {index} has two partial reports");
            if report.clock_offset_micros.is_none() {
                tracing::warn!("host {index} ran on its own clock, because the first host did not answer");
            }
            observations.merge(Observations { report: report.observations, relay_hops: report.relay_hops });
        }
        let has_lost_power = |host| self.power_losses.iter().any(|outage| outage.has_host(host));
        let missing_hosts =
            Vec::from_iter((0..has_report.len()).filter(|host| !has_report[*host] && !has_lost_power(*host)));
        ensure!(
            missing_hosts.is_empty(),
            "hosts {missing_hosts:?} have no partial report and no declared power loss"
        );
        let checker = Checker::new(self.trace.clone());
        self.declare_outages(&checker);
        Ok(observations.build_report(&self.trace, &checker))
    }

    fn declare_outages(&self, checker: &Checker) {
        for outage in &self.power_losses {
            let relays = outage.list_relays(&self.relay_hosts);
            checker.add_fault(outage.from, Fault::PowerLoss { relays, until: outage.until });
        }
        for outage in &self.partitions {
            let relays = outage.list_relays(&self.relay_hosts);
            checker.add_fault(outage.from, Fault::Partition { relays, until: outage.until });
        }
    }

    fn compute_fingerprint(&self) -> u64 {
        let mut hasher = rustc_hash::FxHasher::default();
        let Trace { relays, links, publishers, subscribers, publications, events, end } = &*self.trace;
        (&self.hosts, &self.relay_hosts, end).hash(&mut hasher);
        // `Debug` covers every field, including the floats, which lack `Hash`.
        format!("{relays:?}{links:?}{publishers:?}").hash(&mut hasher);
        subscribers.hash(&mut hasher);
        publications.iter().for_each(|publication| format!("{publication:?}").hash(&mut hasher));
        events.hash(&mut hasher);
        hasher.finish()
    }
}
