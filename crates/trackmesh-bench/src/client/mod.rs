//! The publishers and subscribers of one shard, and the thread that issues their events.

mod publisher;
mod subscriber;

use std::sync::{Arc, mpsc as blocking};
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use publisher::{PublisherCommand, PublisherTask};
use rustc_hash::FxHashMap;
use subscriber::{SubscriberCommand, SubscriberTask, send_invalid_edit};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use trackmesh::{ClientOptions, Publisher, Subscriber};
use trackmesh_checker::{PartialReport, SubscriberChecker};
use trackmesh_trace::{Action, Client, Event, InvalidEdit, Micros, Trace};

use crate::clock::TraceClock;
use crate::pool::RuntimePool;
use crate::shard::Shard;

const MAX_CONCURRENT_CONNECTS: usize = 64;

/// Clients that have their sessions, and wait for the start time.
pub(crate) struct ConnectedClients {
    publishers: Vec<Connection<Publisher>>,
    subscribers: Vec<(Connection<Subscriber>, SubscriberChecker)>,
    /// Publishers have their own threads, so that a burst of frames delays no subscriber.
    pools: [RuntimePool; 2],
}

/// A client with its index in the trace, and the runtime that drives its session.
struct Connection<C> {
    index: usize,
    client: C,
    runtime: Handle,
}

/// Clients that are playing the trace.
pub(crate) struct RunningClients {
    dispatcher: Arc<Dispatcher>,
    tasks: JoinSet<Result<PartialReport>>,
    /// Dropping it stops the scheduler thread.
    _scheduler_guard: blocking::Sender<()>,
    _pools: [RuntimePool; 2],
}

/// The command queues of the local clients. The trace's events bound them.
#[derive(Default)]
struct Dispatcher {
    publishers: FxHashMap<usize, UnboundedSender<PublisherCommand>>,
    subscribers: FxHashMap<usize, UnboundedSender<SubscriberCommand>>,
}

impl ConnectedClients {
    pub async fn connect(shard: &Shard) -> Result<Self> {
        let (publishers, publisher_pool) =
            connect_clients(shard, "publisher", &shard.trace.publishers, Publisher::connect).await?;
        let (subscribers, subscriber_pool) =
            connect_clients(shard, "subscriber", &shard.trace.subscribers, Subscriber::connect).await?;
        let subscribers = subscribers.into_iter().map(|connection| {
            let checker = SubscriberChecker::new(&shard.checker, connection.index);
            (connection, checker)
        });
        Ok(Self { publishers, subscribers: subscribers.collect(), pools: [publisher_pool, subscriber_pool] })
    }

    pub fn start(self, shard: &Shard, clock: TraceClock) -> Result<RunningClients> {
        let (mut dispatcher, mut tasks) = (Dispatcher::default(), JoinSet::new());
        for Connection { index, client, runtime } in self.publishers {
            let (sender, commands) = unbounded_channel();
            dispatcher.publishers.insert(index, sender);
            tasks.spawn_on(PublisherTask::new(client, shard.trace.clone(), clock).run(commands), &runtime);
        }
        for (Connection { index, client, runtime }, checker) in self.subscribers {
            let (sender, commands) = unbounded_channel();
            dispatcher.subscribers.insert(index, sender);
            let task = SubscriberTask::new(client, checker, clock, shard.progress.clone());
            tasks.spawn_on(task.run(commands), &runtime);
        }
        let (dispatcher, trace) = (Arc::new(dispatcher), shard.trace.clone());
        let (scheduler, (guard, stop_signal)) = (dispatcher.clone(), blocking::channel());
        let thread = std::thread::Builder::new().name("scheduler".into());
        thread.spawn(move || scheduler.dispatch_on_schedule(&trace, clock, &stop_signal))?;
        Ok(RunningClients { dispatcher, tasks, _scheduler_guard: guard, _pools: self.pools })
    }
}

/// Connects those of `clients` whose first relay is in the shard, on a new pool of threads.
async fn connect_clients<C: Send + 'static, F>(
    shard: &Shard,
    role: &str,
    clients: &[Client],
    connect: fn(Vec<String>, ClientOptions) -> F,
) -> Result<(Vec<Connection<C>>, RuntimePool)>
where
    F: Future<Output = Result<C, trackmesh::Error>> + Send + 'static,
{
    let indexes =
        Vec::from_iter((0..clients.len()).filter(|index| shard.has_relay(clients[*index].relays[0])));
    let mut pool = RuntimePool::new(role, shard.thread_count);
    let runtimes = indexes.iter().map(|_| pool.select_runtime()).collect::<Result<Vec<_>>>()?;
    let options = &shard.credentials.build_client_options()?;
    let connections = stream::iter(indexes.into_iter().zip(runtimes)).map(|(index, runtime)| async move {
        let Client { id, relays } = &clients[index];
        let addresses = relays.iter().map(|relay| shard.locations[*relay].address.to_string()).collect();
        let client = runtime.spawn(connect(addresses, options.clone().with_name(id)));
        let client = client.await?.with_context(|| format!("{role} {id:?} cannot connect"))?;
        anyhow::Ok(Connection { index, client, runtime })
    });
    Ok((connections.buffer_unordered(MAX_CONCURRENT_CONNECTS).try_collect().await?, pool))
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
        for subscriber in self.dispatcher.subscribers.values() {
            let (sender, reply) = oneshot::channel();
            _ = subscriber.send(SubscriberCommand::CheckDrained(sender));
            if reply.await == Ok(false) {
                return false;
            }
        }
        true
    }

    /// Closes the clients, and returns what they observed.
    pub async fn finish(mut self) -> Result<PartialReport> {
        drop(self.dispatcher);
        let mut report = PartialReport::default();
        while let Some(result) = self.tasks.join_next().await {
            report.merge(result?.context("a client failed")?);
        }
        Ok(report)
    }
}

impl Dispatcher {
    /// Runs on its own thread, whose timer is more precise than the 1 ms of Tokio's.
    fn dispatch_on_schedule(&self, trace: &Trace, clock: TraceClock, stop_signal: &blocking::Receiver<()>) {
        for event in trace.events.iter().filter(|event| self.has_client(trace, &event.action)) {
            let delay = clock.to_instant(event.at).saturating_duration_since(Instant::now());
            if !delay.is_zero() && stop_signal.recv_timeout(delay) != Err(blocking::RecvTimeoutError::Timeout)
            {
                return;
            }
            self.dispatch_event(trace, event);
        }
    }

    fn has_client(&self, trace: &Trace, action: &Action) -> bool {
        match action {
            Action::Publish { publication } | Action::Unpublish { publication } => {
                self.publishers.contains_key(&trace.publications[*publication].publisher)
            }
            Action::Interest { subscriber, .. } => self.subscribers.contains_key(subscriber),
            _ => false,
        }
    }

    /// A send fails only if the client's task has failed, which `RunningClients::finish` reports.
    fn dispatch_event(&self, trace: &Trace, event: &Event) {
        let get_publisher = |publication: usize| &self.publishers[&trace.publications[publication].publisher];
        match event.action {
            Action::Publish { publication } => {
                _ = get_publisher(publication).send(PublisherCommand::Publish { publication });
            }
            Action::Unpublish { publication } => {
                _ = get_publisher(publication).send(PublisherCommand::Unpublish { publication });
            }
            Action::Interest { subscriber, ref prefixes } => {
                let command = SubscriberCommand::SetInterest { at: event.at, prefixes: prefixes.clone() };
                _ = self.subscribers[&subscriber].send(command);
            }
            _ => {}
        }
    }
}
