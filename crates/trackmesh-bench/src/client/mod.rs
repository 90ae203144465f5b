//! The publishers and subscribers of one shard, and the thread that issues their events.

mod process;
mod publisher;
mod subscriber;

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::{Arc, mpsc as blocking};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use process::EmulatedProcess;
use publisher::{PublisherCommand, PublisherTask};
use rustc_hash::FxHashMap;
use subscriber::{CommandSender, SubscriberCommand, SubscriberThread, send_invalid_edit};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::{JoinError, JoinSet};
use trackmesh::{ClientOptions, Publisher, Subscriber};
use trackmesh_checker::{Checker, PartialReport};
use trackmesh_trace::{Action, Client, Event, Fault, InvalidEdit, Micros, Trace};

use crate::clock::TraceClock;
use crate::pool::RuntimePool;
use crate::shard::Shard;

const MAX_CONCURRENT_CONNECTS: usize = 64;

/// Clients that have their sessions, and wait for the start time.
pub(crate) struct ConnectedClients {
    publishers: Vec<Connection>,
    subscriber_threads: Vec<SubscriberThread>,
    /// The thread of each subscriber, and its index there.
    subscribers: FxHashMap<usize, (usize, usize)>,
    /// The threads of the publishers, and the one that polls the subscribers' dials.
    pools: [RuntimePool; 2],
    processes: FxHashMap<ProcessId, EmulatedProcess>,
}

/// A client's index in the trace, and the number of its process.
type ProcessId = (usize, usize);

/// A publisher, and the runtime that drives its sessions.
struct Connection {
    id: ProcessId,
    client: Publisher,
    runtime: Handle,
}

/// Clients that are playing the trace.
pub(crate) struct RunningClients {
    dispatcher: Arc<Dispatcher>,
    tasks: JoinSet<Result<PartialReport>>,
    /// Dropping it stops the scheduler thread.
    scheduler_guard: blocking::Sender<()>,
    _pools: [RuntimePool; 2],
}

/// The command queues of the local clients. The trace's events bound them.
#[derive(Default)]
struct Dispatcher {
    /// Dropped first, so that no subscriber sees the publishers close.
    subscriber_threads: Vec<CommandSender>,
    /// The thread of each subscriber, and its index there.
    subscribers: FxHashMap<usize, (usize, usize)>,
    publishers: FxHashMap<ProcessId, UnboundedSender<PublisherCommand>>,
    /// The publishers that have a fault in the trace.
    processes: FxHashMap<ProcessId, EmulatedProcess>,
}

impl ConnectedClients {
    /// Connects the clients whose first relay is in `shard`. A publisher's later processes connect too, and
    /// are idle until their first track.
    pub async fn connect(shard: &Shard) -> Result<Self> {
        let trace = &*shard.trace;
        let is_local = |client: &Client| shard.has_relay(client.relays[0]);
        let mut processes = FxHashMap::default();
        for event in &trace.events {
            if let Action::Fault(Fault::Publisher { publisher, process, .. }) = event.action
                && is_local(&trace.publishers[publisher])
                && let Entry::Vacant(entry) = processes.entry((publisher, process))
            {
                entry.insert(EmulatedProcess::start()?);
            }
        }
        let mut pools = [RuntimePool::new("publisher", shard.thread_count), RuntimePool::new("dialler", 1)];

        let first_processes = (0..trace.publishers.len()).map(|index| (index, 0));
        let ids: BTreeSet<ProcessId> = first_processes
            .chain((0..trace.publications.len()).map(|index| get_process_id(trace, index)))
            .collect();
        let runtimes =
            ids.into_iter().filter(|id| is_local(&trace.publishers[id.0])).map(|id| {
                match processes.get(&id) {
                    Some(process) => Ok((id, process.runtime.clone())),
                    None => Ok((id, pools[0].select_runtime()?)),
                }
            });
        let runtimes = runtimes.collect::<Result<_>>()?;
        let options = shard.credentials.build_client_options()?;
        let publishers = connect_publishers(shard, &options, runtimes).await?;

        let (mut subscribers, mut settings) = (FxHashMap::default(), Vec::new());
        let local_subscribers = trace.subscribers.iter().enumerate().filter(|(_, client)| is_local(client));
        for (position, (index, client)) in local_subscribers.enumerate() {
            let thread_index = position % shard.subscriber_thread_count;
            if thread_index == settings.len() {
                settings.push(Vec::new());
            }
            subscribers.insert(index, (thread_index, settings[thread_index].len()));
            let (addresses, options) = build_settings(shard, &options, client);
            settings[thread_index].push((index, addresses, options));
        }
        let mut threads = Vec::new();
        for settings in settings {
            let shared = (shard.trace.clone(), shard.checker.clone(), shard.progress.clone());
            threads.push(SubscriberThread::start(settings, shared, pools[1].select_runtime()?));
        }
        let subscriber_threads = try_join_all(threads).await?;
        Ok(Self { publishers, subscriber_threads, subscribers, pools, processes })
    }

    pub fn start(self, shard: &Shard, clock: TraceClock) -> Result<RunningClients> {
        let mut dispatcher =
            Dispatcher { processes: self.processes, subscribers: self.subscribers, ..Dispatcher::default() };
        let mut tasks = JoinSet::new();
        for Connection { id, client, runtime } in self.publishers {
            let (sender, commands) = unbounded_channel();
            dispatcher.publishers.insert(id, sender);
            let task = PublisherTask::new(id.0, client, shard.trace.clone(), clock, shard.progress.clone());
            tasks.spawn_on(task.run(commands).map_ok(|()| PartialReport::default()), &runtime);
        }
        for SubscriberThread { commands, report } in self.subscriber_threads {
            commands.send_command(SubscriberCommand::Start(clock));
            dispatcher.subscriber_threads.push(commands);
            tasks.spawn(async { report.await? });
        }
        let (dispatcher, trace, checker) = (Arc::new(dispatcher), shard.trace.clone(), shard.checker.clone());
        let (scheduler, (guard, stop_signal)) = (dispatcher.clone(), blocking::channel());
        let thread = std::thread::Builder::new().name("scheduler".into());
        thread.spawn(move || scheduler.dispatch_on_schedule(&trace, &checker, clock, &stop_signal))?;
        Ok(RunningClients { dispatcher, tasks, scheduler_guard: guard, _pools: self.pools })
    }
}

fn get_process_id(trace: &Trace, publication: usize) -> ProcessId {
    (trace.publications[publication].publisher, trace.publications[publication].process)
}

/// Returns the addresses of the relays of `client`, and its options.
fn build_settings(shard: &Shard, options: &ClientOptions, client: &Client) -> (Vec<String>, ClientOptions) {
    let addresses = client.relays.iter().map(|relay| shard.locations[*relay].address.to_string());
    let mut options = options.clone().with_name(&client.id);
    options.max_lag = client.max_lag.map(Duration::from_micros);
    (addresses.collect(), options)
}

/// Connects one publisher on each of `runtimes`.
async fn connect_publishers(
    shard: &Shard,
    options: &ClientOptions,
    runtimes: Vec<(ProcessId, Handle)>,
) -> Result<Vec<Connection>> {
    let connections = stream::iter(runtimes).map(|(id, runtime)| async move {
        let publisher = &shard.trace.publishers[id.0];
        let (addresses, options) = build_settings(shard, options, publisher);
        let client = runtime.spawn(Publisher::connect(addresses, options));
        let client = client.await?.with_context(|| format!("publisher {:?} cannot connect", publisher.id))?;
        anyhow::Ok(Connection { id, client, runtime })
    });
    connections.buffer_unordered(MAX_CONCURRENT_CONNECTS).try_collect().await
}

impl RunningClients {
    /// Issues a client's event that is not in the trace.
    pub fn inject_event(&self, trace: &Trace, event: &Event) {
        self.dispatcher.dispatch_event(trace, event);
    }

    pub fn start_invalid_edit(&mut self, shard: &Shard, at: Micros, edit: InvalidEdit) -> Result<()> {
        let address = shard.locations[edit.relay].address.to_string();
        let options = shard.credentials.build_client_options()?.with_name("invalid-edit");
        let checker = shard.checker.clone();
        self.tasks.spawn(async move {
            // A relay that is down cannot be probed. The report counts the probes that were made.
            let Ok(subscriber) = Subscriber::connect([address], options).await else {
                return Ok(PartialReport::default());
            };
            let close_reason = send_invalid_edit(subscriber, &edit).await?;
            Ok(checker.check_invalid_edit(at, &edit, close_reason.as_deref()))
        });
        Ok(())
    }

    pub fn end_all_tracks(&self) {
        for publisher in self.dispatcher.publishers.values() {
            _ = publisher.send(PublisherCommand::EndAllTracks);
        }
    }

    /// Returns whether every subscriber has received everything that it must receive.
    pub async fn is_drained(&self) -> bool {
        for thread in &self.dispatcher.subscriber_threads {
            let (sender, reply) = oneshot::channel();
            thread.send_command(SubscriberCommand::CheckDrained(sender));
            if reply.await == Ok(false) {
                return false;
            }
        }
        true
    }

    /// Closes the clients, and returns what they observed.
    pub async fn finish(mut self) -> Result<PartialReport> {
        drop((self.dispatcher, self.scheduler_guard));
        let mut report = PartialReport::default();
        while let Some(result) = self.tasks.join_next().await {
            // Killing an `EmulatedProcess` cancels its task.
            if !result.as_ref().is_err_and(JoinError::is_cancelled) {
                report.merge(result?.context("a client failed")?);
            }
        }
        Ok(report)
    }
}

impl Dispatcher {
    /// Runs on its own thread, whose timer is more precise than the 1 ms of Tokio's.
    fn dispatch_on_schedule(
        &self,
        trace: &Trace,
        checker: &Checker,
        clock: TraceClock,
        stop_signal: &blocking::Receiver<()>,
    ) {
        for event in trace.events.iter().filter(|event| self.has_client(trace, &event.action)) {
            let delay = clock.to_instant(event.at).saturating_duration_since(Instant::now());
            if !delay.is_zero() && stop_signal.recv_timeout(delay) != Err(blocking::RecvTimeoutError::Timeout)
            {
                return;
            }
            if event.at <= checker.get_end_time() || !matches!(event.action, Action::Interest { .. }) {
                self.dispatch_event(trace, event);
            }
        }
    }

    fn has_client(&self, trace: &Trace, action: &Action) -> bool {
        match action {
            Action::Publish { publication } | Action::Unpublish { publication } => {
                self.publishers.contains_key(&get_process_id(trace, *publication))
            }
            Action::Fault(Fault::Publisher { publisher, process, .. }) => {
                self.processes.contains_key(&(*publisher, *process))
            }
            Action::Interest { subscriber, .. } => self.subscribers.contains_key(subscriber),
            _ => false,
        }
    }

    /// A send fails only if the client's task has failed, which `RunningClients::finish` reports.
    fn dispatch_event(&self, trace: &Trace, event: &Event) {
        let get_publisher = |publication: usize| &self.publishers[&get_process_id(trace, publication)];
        match event.action {
            Action::Publish { publication } => {
                _ = get_publisher(publication).send(PublisherCommand::Publish { publication });
            }
            Action::Unpublish { publication } => {
                _ = get_publisher(publication).send(PublisherCommand::Unpublish { publication });
            }
            Action::Fault(Fault::Publisher { publisher, process, kind }) => {
                self.processes[&(publisher, process)].impose_fault(kind)
            }
            Action::Interest { subscriber, ref prefixes } => {
                let (thread, member) = self.subscribers[&subscriber];
                let command =
                    SubscriberCommand::SetInterest { member, at: event.at, prefixes: prefixes.clone() };
                self.subscriber_threads[thread].send_command(command);
            }
            _ => {}
        }
    }
}
