//! The main thread's handle of the protocol thread.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use crossbeam_queue::SegQueue;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use trackmesh_proto::{CloseCode, CloseReason, Endpoint, RelayCore, RelayId, SessionOptions, Timestamp};
use trackmesh_transport::{Connection, read_clock};

use super::OpenSession;
use super::poller::Notifier;
use super::protocol_thread::ProtocolThread;
use super::scheduler::{Scheduler, is_relay_link};
use super::shard::Shard;

/// Far more than one protocol thread can keep busy.
const MAX_WORKERS: usize = 256;
/// Bounds the share of a round that new sessions take from running ones.
const OPENS_PER_ROUND: usize = 16;

type OpenRequest = (Connection, Vec<u8>, SessionOptions, oneshot::Sender<OpenSession>);

/// A [`RelayCore`] and the threads that drive it.
pub(crate) struct IoDriver {
    /// An eventually fair mutex, because a busy protocol thread releases it only for an instant.
    scheduler: Mutex<Scheduler>,
    /// They do not take the lock, which would admit only one session for each round of a busy thread.
    /// The first queue is for links between relays.
    open_requests: [SegQueue<OpenRequest>; 2],
    notifier: Arc<Notifier>,
}

impl IoDriver {
    /// Ids that two live relays share are sent to `id_conflicts`.
    pub fn new(
        core: RelayCore,
        max_threads: usize,
        id_conflicts: mpsc::Sender<RelayId>,
    ) -> io::Result<Arc<Self>> {
        let thread = ProtocolThread::new(Shard::new()?, (max_threads - 1).min(MAX_WORKERS));
        let driver = Arc::new(Self {
            scheduler: Mutex::new(Scheduler::new(core, id_conflicts)),
            open_requests: Default::default(),
            notifier: thread.shard.poller.notifier.clone(),
        });
        let thread_driver = driver.clone();
        thread::Builder::new().name("trackmesh-proto".into()).spawn(move || thread_driver.run(thread))?;
        Ok(driver)
    }

    /// Starts a session on `connection`, from which `input` has been read.
    pub async fn open_session(
        &self,
        connection: Connection,
        input: Vec<u8>,
        options: SessionOptions,
    ) -> OpenSession {
        let (sender, receiver) = oneshot::channel();
        self.open_requests[usize::from(!is_relay_link(&options))].push((connection, input, options, sender));
        self.notifier.notify();
        receiver.await.expect("the protocol thread answers every request")
    }

    /// Calls `read` with the lock held, which stops the data path.
    pub fn read_core<T>(&self, read: impl FnOnce(&RelayCore, Timestamp) -> T) -> T {
        read(&self.scheduler.lock().core, read_clock())
    }

    /// Calls `update` with the lock held, then has the protocol thread process its effects.
    pub fn update_core(&self, update: impl FnOnce(&mut RelayCore, Timestamp)) {
        update(&mut self.scheduler.lock().core, read_clock());
        self.notifier.notify();
    }

    pub fn close_all_sessions(&self, reason: &CloseReason) {
        self.scheduler.lock().close_all_sessions(read_clock(), reason);
        self.notifier.notify();
    }

    fn run(&self, mut thread: ProtocolThread) {
        loop {
            let mut scheduler = self.scheduler.lock();
            let requests = std::iter::from_fn(|| self.open_requests.iter().find_map(SegQueue::pop));
            for request in requests.take(OPENS_PER_ROUND) {
                open_session(&mut scheduler, request, thread.balancer.select_shard());
            }
            let timeout = thread.run_round(&mut scheduler);
            drop(scheduler);
            let has_requests = !self.open_requests.iter().all(SegQueue::is_empty);
            thread.poll_sockets(if has_requests { Duration::ZERO } else { timeout });
        }
    }
}

fn open_session(scheduler: &mut Scheduler, (connection, input, options, sender): OpenRequest, shard: usize) {
    let now = read_clock();
    let session = scheduler.open_session(now, connection, options, shard);
    scheduler.handle_input(now, session.id, &input);
    if let Err(session) = sender.send(session) {
        let reason = CloseReason::new(CloseCode::Shutdown, "the relay has abandoned the handshake");
        scheduler.core.close_session(now, session.id, reason);
    }
}
