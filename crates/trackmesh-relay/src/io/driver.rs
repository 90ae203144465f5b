//! The protocol thread: it polls the sockets and runs the state machine, whose memory therefore
//! stays in one core's cache.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use trackmesh_proto::{CloseReason, Endpoint, RelayCore, RelayId, SessionOptions, Timestamp};
use trackmesh_transport::{read_clock, report_cpu_shortage};

use super::pool::TransferPool;
use super::scheduler::{Job, Scheduler};
use super::{Connection, OpenSession};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS: usize = 1024;

/// A [`RelayCore`] and the threads that drive it.
pub(crate) struct IoDriver {
    /// An eventually fair mutex, because a busy protocol thread releases it only for an instant.
    scheduler: Mutex<Scheduler>,
    registry: Registry,
    waker: Arc<Waker>,
}

impl IoDriver {
    /// Ids that two live relays share are sent to `id_conflicts`.
    pub fn new(
        core: RelayCore,
        max_threads: usize,
        id_conflicts: mpsc::Sender<RelayId>,
    ) -> io::Result<Arc<Self>> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        let pool = TransferPool::new(max_threads - 1, waker.clone());
        let scheduler = Mutex::new(Scheduler::new(core, id_conflicts));
        let driver = Arc::new(Self { scheduler, registry: poll.registry().try_clone()?, waker });
        let thread_driver = driver.clone();
        thread::Builder::new().name("trackmesh-proto".into()).spawn(move || thread_driver.run(poll, pool))?;
        Ok(driver)
    }

    /// Starts a session on `connection`. Closing the socket ends its registration.
    pub fn open_session(&self, connection: Connection, options: SessionOptions) -> OpenSession {
        let descriptor = connection.get_socket().as_raw_fd();
        self.update_scheduler(|scheduler, now| {
            let session = scheduler.open_session(now, connection, options);
            let (token, interest) = (Token(session.id.0 as usize), Interest::READABLE | Interest::WRITABLE);
            if let Err(error) = self.registry.register(&mut SourceFd(&descriptor), token, interest) {
                scheduler.close_failed_session(now, session.id, &error);
            }
            session
        })
    }

    /// Calls `read` with the lock held, which stops the data path.
    pub fn read_core<T>(&self, read: impl FnOnce(&RelayCore, Timestamp) -> T) -> T {
        read(&self.scheduler.lock().core, read_clock())
    }

    /// Calls `update` with the lock held, then has the protocol thread process its effects.
    pub fn update_core(&self, update: impl FnOnce(&mut RelayCore, Timestamp)) {
        self.update_scheduler(|scheduler, now| update(&mut scheduler.core, now));
    }

    pub fn close_all_sessions(&self, reason: &CloseReason) {
        self.update_scheduler(|scheduler, now| scheduler.close_all_sessions(now, reason));
    }

    fn update_scheduler<T>(&self, update: impl FnOnce(&mut Scheduler, Timestamp) -> T) -> T {
        let result = update(&mut self.scheduler.lock(), read_clock());
        self.waker.wake().expect("the waker's descriptor is open");
        result
    }

    fn run(&self, mut poll: Poll, mut pool: TransferPool) {
        let mut events = Events::with_capacity(MAX_EVENTS);
        loop {
            let mut scheduler = self.scheduler.lock();
            while let Some((transfer, result)) = pool.pop_finished() {
                scheduler.finish_transfer(read_clock(), transfer, result);
            }
            let (job, task_count) = (scheduler.take_job(read_clock()), scheduler.count_tasks());
            if let Job::Transfer(transfer) = job {
                drop(scheduler);
                pool.submit_transfer(transfer, task_count);
                continue;
            }
            let deadline = scheduler.core.poll_timeout();
            drop(scheduler);
            let may_sleep = task_count == 0 && pool.prepare_sleep();
            let mut timeout = if may_sleep { deadline.duration_since(read_clock()) } else { Duration::ZERO };
            while let Err(error) = poll.poll(&mut events, Some(timeout)) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "polling failed: {error}");
                timeout = Duration::ZERO;
            }
            let mut scheduler = self.scheduler.lock();
            report_cpu_shortage(&mut scheduler.core, read_clock());
            scheduler.finish_poll(&events);
        }
    }
}
