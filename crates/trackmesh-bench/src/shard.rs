//! The phases of one shard: start the relays, connect the clients, play, check agreement, drain.

mod injection;

use std::num::NonZero;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;
use trackmesh_checker::{Checker, Endpoint, PartialReport};
use trackmesh_trace::{Action, Event, MILLISECOND, Micros, SECOND, Trace};

pub(crate) use self::injection::Injection;
use crate::admin::{Sampler, list_unready_relays};
use crate::client::{ConnectedClients, RunningClients};
use crate::clock::TraceClock;
use crate::credentials::Credentials;
use crate::fleet::Fleet;
use crate::network::{RelayLocation, start_proxies};
use crate::observations::Observations;
use crate::pool::RuntimePool;
use crate::progress::Progress;
use crate::usage::UsageSampler;

const READINESS_TIMEOUT: Duration = Duration::from_secs(120);
/// A larger audience gets more threads than half of the cores. More threads make each read dearer, and
/// fewer saturate at a goal (`journal/subscriber-groups.md`).
const SUBSCRIBERS_PER_THREAD: usize = 1_500;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_INTERVAL: Micros = 2 * SECOND;
const AGREEMENT_INTERVAL: Micros = 300 * MILLISECOND;
/// How long before the agreement timeout several shards start and stop sampling sessions. They stop
/// early because ending the tracks changes the routes.
const SHARDED_AGREEMENT_LEADS: [Micros; 2] = [2 * SECOND, 600 * MILLISECOND];
/// How long relays outlive the drain timeout, so that a shard that is late still has its paths.
const SHARDED_SHUTDOWN_DELAY: Micros = SECOND;

/// Settings that every shard of a replay shares.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ReplayOptions {
    /// The `trackmesh` binary.
    pub executable: PathBuf,
    /// Whether proxies add the links' `rtt_ms`. False when the network has that delay itself.
    pub emulates_delay: bool,
    /// Where to keep the relays' logs. `None` discards them at the end.
    pub log_directory: Option<PathBuf>,
    /// Configuration keys for every relay, beside those that the trace determines.
    pub relay_settings: toml::Table,
    /// The share of the relays that are stopped for most of every period. The checker is not told.
    pub starved_percent: u8,
}

/// One process's share of a replay.
pub(crate) struct Shard {
    pub index: usize,
    /// The index of its machine. The shards of a local replay share one.
    pub host: usize,
    pub trace: Arc<Trace>,
    pub checker: Checker,
    /// The location of every relay of the trace.
    pub locations: Vec<RelayLocation>,
    pub credentials: Credentials,
    pub options: ReplayOptions,
    /// The size of the pools of threads for publishers and for proxies.
    pub thread_count: usize,
    pub subscriber_thread_count: usize,
    pub progress: Arc<Progress>,
    /// When to continue although links are down, because other hosts start regardless. Without it,
    /// a link that stays down is an error.
    pub readiness_deadline: Option<SystemTime>,
    /// Whether a relay's unexpected exit is only recorded, because other hosts depend on this one. Otherwise it is an error.
    pub outlives_crashes: bool,
}

/// A shard whose trace time is running.
struct Playback<'a> {
    shard: &'a Shard,
    clock: TraceClock,
    fleet: Fleet<'a>,
    child_exits: Signal,
    clients: RunningClients,
    sampler: Sampler,
    sampling: JoinSet<Result<()>>,
    usage_sampler: UsageSampler,
    report: PartialReport,
}

impl Shard {
    pub fn new(
        index: usize,
        trace: Arc<Trace>,
        locations: Vec<RelayLocation>,
        credentials: Credentials,
        options: ReplayOptions,
    ) -> Self {
        let (checker, thread_count) = (Checker::new(trace.clone()), count_cores().div_ceil(2));
        let subscriber_thread_count = count_subscriber_threads(trace.subscribers.len());
        let (progress, readiness_deadline) = Default::default();
        Self {
            index,
            host: 0,
            outlives_crashes: false,
            trace,
            checker,
            locations,
            credentials,
            options,
            thread_count,
            subscriber_thread_count,
            progress,
            readiness_deadline,
        }
    }

    pub fn has_relay(&self, relay: usize) -> bool {
        self.locations[relay].shard == self.index
    }

    pub fn count_subscribers(&self) -> usize {
        self.trace.subscribers.iter().filter(|client| self.has_relay(client.relays[0])).count()
    }

    /// Runs the shard. It awaits `start_time` once its clients are connected, and applies
    /// `injections` as they arrive.
    pub async fn run(
        &self,
        start_time: impl Future<Output = Result<SystemTime>>,
        injections: Option<mpsc::Receiver<Injection>>,
    ) -> Result<Observations> {
        let child_exits = signal(SignalKind::child())?;
        let mut proxy_pool = RuntimePool::new("proxy", self.thread_count);
        let mut fleet = Fleet::start(self, start_proxies(self, &mut proxy_pool)?).await?;
        self.wait_until_ready(&mut fleet).await?;
        let clients = ConnectedClients::connect(self).await?;

        let clock = TraceClock::new(start_time.await?);
        self.progress.lock_state().clock = Some(clock);
        let (clients, sampler) = (clients.start(self, clock)?, Sampler::new(self, clock));
        let usage_sampler = UsageSampler::start(clock, self.trace.end, fleet.pids.clone())?;
        let (sampling, report) = Default::default();
        let mut playback = Playback {
            shard: self,
            clock,
            fleet,
            child_exits,
            clients,
            sampler,
            sampling,
            usage_sampler,
            report,
        };
        playback.schedule_samples(0)?;
        playback.play_events(injections.unwrap_or_else(|| mpsc::channel(1).1)).await?;
        let (sampler, relays) = (playback.sampler.clone(), playback.fleet.list_running_relays());
        tokio::try_join!(playback.check_agreement(), sampler.sample_relays(&relays, Endpoint::Joins))?;
        // After an early end, the tracks are still live.
        if clock.now() + self.checker.get_drain_timeout() >= self.trace.end {
            playback.supervise_until(self.trace.end).await?;
            playback.drain_subscribers().await?;
        }
        playback.sampling.try_join_next().transpose()?.transpose()?;
        playback.finish().await
    }

    /// Whether this is the only shard. Several shards keep to a fixed timetable after the trace's
    /// end, because none can see whether the others still need its relays and tracks.
    fn is_alone(&self) -> bool {
        self.locations.iter().all(|location| location.shard == self.index)
    }

    async fn wait_until_ready(&self, fleet: &mut Fleet<'_>) -> Result<()> {
        let deadline = self.readiness_deadline.unwrap_or_else(|| SystemTime::now() + READINESS_TIMEOUT);
        let mut relays = fleet.list_running_relays();
        tracing::info!("started {} relays; waiting for their links", relays.len());
        loop {
            relays = list_unready_relays(self, relays).await;
            fleet.reap_exited_relays()?;
            let Some(relay) = relays.first() else { return Ok(()) };
            if SystemTime::now() >= deadline {
                let first_relay = fleet.describe_relay(*relay);
                let message =
                    format!("{} relays are not ready or lack a link, such as {first_relay}", relays.len());
                if self.readiness_deadline.is_none() {
                    bail!(message);
                }
                tracing::warn!("{message}");
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl Playback<'_> {
    /// Issues the events that concern relays and links, until the end of the trace.
    async fn play_events(&mut self, mut injections: mpsc::Receiver<Injection>) -> Result<()> {
        let (shard, clock) = (self.shard, self.clock);
        let is_mesh_event = |event: &&Event| {
            matches!(
                event.action,
                Action::Fault(_) | Action::RotateCertificate { .. } | Action::InvalidEdit(_)
            )
        };
        let mut events =
            Vec::from_iter(shard.trace.events.iter().filter(is_mesh_event)).into_iter().peekable();
        let mut status_time = 0;
        loop {
            let end_time = shard.checker.get_end_time();
            tokio::select! {
                biased;
                () = clock.sleep_until(events.peek().map_or(end_time, |event| event.at.min(end_time))) => {
                    let Some(event) = events.next_if(|event| event.at <= end_time) else { return Ok(()) };
                    if !shard.progress.is_cancelled(event) {
                        self.issue_event(event)?;
                    }
                }
                _ = self.child_exits.recv() => self.fleet.reap_exited_relays()?,
                Some(injection) = injections.recv() => self.apply_injection(injection)?,
                () = clock.sleep_until(status_time) => {
                    shard.progress.log_status(&shard.trace, clock.now());
                    status_time += STATUS_INTERVAL;
                }
            }
        }
    }

    /// Replaces the scheduled samples by those that the checker needs from `start_time`.
    fn schedule_samples(&mut self, start_time: Micros) -> Result<()> {
        self.sampling.try_join_next().transpose()?.transpose()?;
        let mut samples = self.shard.checker.list_samples();
        samples.retain(|sample| sample.at >= start_time && self.shard.has_relay(sample.relay));
        self.sampling = JoinSet::from_iter([self.sampler.clone().take_scheduled_samples(samples)]);
        Ok(())
    }

    fn issue_event(&mut self, event: &Event) -> Result<()> {
        self.report.record_schedule_lag(self.clock.now().saturating_sub(event.at));
        match &event.action {
            Action::Fault(fault) => {
                self.fleet.impose_fault(fault)?;
                self.shard.progress.record_fault(event.at, fault);
            }
            Action::RotateCertificate { relay } => self.fleet.rotate_certificate(*relay)?,
            Action::InvalidEdit(edit) if self.shard.has_relay(edit.relay) => {
                self.clients.start_invalid_edit(self.shard, event.at, (**edit).clone())?;
            }
            _ => self.clients.inject_event(&self.shard.trace, event),
        }
        Ok(())
    }

    /// Samples every session once the mesh should be at rest (P3).
    async fn check_agreement(&mut self) -> Result<()> {
        tracing::info!("checking that both ends of every session agree");
        let (rest_time, is_alone) = (self.shard.checker.get_rest_time(), self.shard.is_alone());
        let deadline = rest_time + self.shard.checker.get_agreement_timeout();
        let round_times = if is_alone {
            [rest_time, deadline]
        } else {
            SHARDED_AGREEMENT_LEADS.map(|lead| deadline - lead)
        };
        for round_time in (round_times[0]..round_times[1]).step_by(AGREEMENT_INTERVAL as usize) {
            self.supervise_until(round_time).await?;
            self.sampler.sample_relays(&self.fleet.list_running_relays(), Endpoint::Sessions).await?;
            if is_alone && self.sampler.is_agreed() || self.clock.now() >= deadline {
                return Ok(());
            }
        }
        self.supervise_until(deadline).await
    }

    async fn drain_subscribers(&mut self) -> Result<()> {
        tracing::info!("ending every track and waiting for the last frames");
        self.clients.end_all_tracks();
        let deadline = self.clock.now() + self.shard.checker.get_drain_timeout();
        while self.clock.now() < deadline && !self.clients.is_drained().await {
            self.supervise_until(self.clock.now() + POLL_INTERVAL.as_micros() as Micros).await?;
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<Observations> {
        let checker = &self.shard.checker;
        self.sampler.sample_relays(&self.fleet.list_running_relays(), Endpoint::Metrics).await?;
        let usages = self.fleet.take_usages()?;
        if !self.shard.is_alone() {
            let drain_deadline =
                checker.get_rest_time() + checker.get_agreement_timeout() + checker.get_drain_timeout();
            self.supervise_until(drain_deadline + SHARDED_SHUTDOWN_DELAY).await?;
        }
        let relay_hops = self.sampler.take_join_hops()?;
        self.report.merge(self.sampler.finish(usages));
        self.report.merge(self.clients.finish().await?);
        self.report.merge(std::mem::take(&mut self.shard.progress.lock_state().report));
        self.fleet.crashes.drain(..).for_each(|crash| self.report.record_relay_crash(crash));
        self.report.record_host_usage(self.shard.host, self.usage_sampler.finish());
        Ok(Observations::new(self.shard, self.report, relay_hops))
    }

    /// Waits until `time`, while it handles the exits of relays.
    async fn supervise_until(&mut self, time: Micros) -> Result<()> {
        let mut timer = pin!(self.clock.sleep_until(time));
        loop {
            tokio::select! {
                () = &mut timer => return Ok(()),
                _ = self.child_exits.recv() => self.fleet.reap_exited_relays()?,
            }
        }
    }
}

/// Returns the threads for all `subscriber_count` subscribers of one machine.
pub(crate) fn count_subscriber_threads(subscriber_count: usize) -> usize {
    (subscriber_count / SUBSCRIBERS_PER_THREAD).clamp(count_cores().div_ceil(2), count_cores())
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}
