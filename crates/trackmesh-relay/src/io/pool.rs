//! Starting, waking and parking the I/O threads. Any thread serves any session, and one thread does
//! all the work until a backlog pays for waking another.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use tokio::sync::mpsc;
use trackmesh::transport::read_clock;
use trackmesh_proto::{CloseReason, Endpoint, RelayCore, RelayId, SessionOptions, Timestamp};

use super::scheduler::Scheduler;
use super::worker::Worker;
use super::{Connection, OpenSession};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS: usize = 1024;
/// Waking a thread costs about as much as one transfer, so this bounds that overhead.
const TRANSFERS_PER_WAKE: usize = 32;
/// Attempts to take the lock before sleeping on it. Together they last about as long as a wake-up.
const LOCK_SPIN_COUNT: usize = 1000;
/// When this many threads wait for the lock, it is the bottleneck, and the thread that has it parks.
const MAX_LOCK_WAITERS: usize = 2;

/// A [`RelayCore`] and the threads that drive it.
pub(crate) struct IoPool {
    /// Not a fair mutex: handing it to a sleeping thread stops the relay until that thread gets a core.
    state: Mutex<State>,
    /// I/O threads that wait for `state`.
    lock_waiter_count: AtomicUsize,
    /// Locked only by the thread that has the polling job.
    poller: Mutex<(Poll, Events)>,
    registry: Registry,
    waker: Waker,
    max_threads: usize,
}

pub(super) struct State {
    pub scheduler: Scheduler,
    /// The deadline of the thread that sleeps in the poller, if one does.
    poller_deadline: Option<Timestamp>,
    thread_count: usize,
    parked_threads: Vec<Thread>,
    /// Transfers since a thread was last woken or ran out of work.
    busy_transfer_count: usize,
}

pub(super) type StateGuard<'a> = MutexGuard<'a, State>;

impl IoPool {
    /// Ids that two live relays share are sent to `clashes`.
    pub fn new(core: RelayCore, max_threads: usize, clashes: mpsc::Sender<RelayId>) -> io::Result<Arc<Self>> {
        let poll = Poll::new()?;
        let pool = Arc::new(Self {
            state: Mutex::new(State {
                scheduler: Scheduler::new(core, clashes),
                poller_deadline: None,
                thread_count: 1,
                parked_threads: Vec::new(),
                busy_transfer_count: 0,
            }),
            lock_waiter_count: AtomicUsize::new(0),
            registry: poll.registry().try_clone()?,
            waker: Waker::new(poll.registry(), WAKER_TOKEN)?,
            poller: Mutex::new((poll, Events::with_capacity(MAX_EVENTS))),
            max_threads,
        });
        pool.spawn_thread()?;
        Ok(pool)
    }

    /// Starts a session on `connection`. Closing the socket ends its registration.
    pub fn open_session(&self, connection: Connection, options: SessionOptions) -> OpenSession {
        let descriptor = connection.as_raw_fd();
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
        read(&lock_mutex(&self.state).scheduler.core, read_clock())
    }

    /// Calls `update` with the lock held, then has an I/O thread process its effects.
    pub fn update_core(&self, update: impl FnOnce(&mut RelayCore, Timestamp)) {
        self.update_scheduler(|scheduler, now| update(&mut scheduler.core, now));
    }

    pub fn close_all_sessions(&self, reason: &CloseReason) {
        self.update_scheduler(|scheduler, now| scheduler.close_all_sessions(now, reason));
    }

    fn update_scheduler<T>(&self, update: impl FnOnce(&mut Scheduler, Timestamp) -> T) -> T {
        let mut state = lock_mutex(&self.state);
        let result = update(&mut state.scheduler, read_clock());
        self.wake_poller(&mut state);
        result
    }

    fn wake_poller(&self, state: &mut State) {
        if state.poller_deadline.take().is_some() {
            self.waker.wake().expect("the waker's descriptor is open");
        }
    }

    fn spawn_thread(self: &Arc<Self>) -> io::Result<()> {
        let pool = self.clone();
        thread::Builder::new().name("trackmesh-io".into()).spawn(move || Worker::run(&pool)).map(drop)
    }

    pub(super) fn lock_state(&self) -> StateGuard<'_> {
        self.lock_waiter_count.fetch_add(1, Ordering::Relaxed);
        let mut attempts = (0..LOCK_SPIN_COUNT).inspect(|_| std::hint::spin_loop());
        let state = attempts.find_map(|_| self.try_lock_state()).unwrap_or_else(|| lock_mutex(&self.state));
        self.lock_waiter_count.fetch_sub(1, Ordering::Relaxed);
        state
    }

    pub(super) fn try_lock_state(&self) -> Option<StateGuard<'_>> {
        self.state.try_lock().ok()
    }

    pub(super) fn is_lock_saturated(&self) -> bool {
        self.lock_waiter_count.load(Ordering::Relaxed) >= MAX_LOCK_WAITERS
    }

    /// Runs the polling job. It waits for an event or a timer if `may_sleep` and no task is queued.
    pub(super) fn poll_sockets(&self, mut state: StateGuard<'_>, may_sleep: bool) {
        let mut timeout = Duration::ZERO;
        if may_sleep && state.scheduler.count_tasks() == 0 {
            let deadline = state.scheduler.core.poll_timeout();
            timeout = deadline.duration_since(read_clock());
            (state.poller_deadline, state.busy_transfer_count) = (Some(deadline), 0);
        }
        drop(state);
        let (poll, events) = &mut *lock_mutex(&self.poller);
        while let Err(error) = poll.poll(events, Some(timeout)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "polling failed: {error}");
            timeout = Duration::ZERO;
        }
        let mut state = self.lock_state();
        state.poller_deadline = None;
        state.scheduler.finish_poll(events);
    }

    /// Counts `transfer_count` transfers as taken, releases the lock, and wakes or starts another
    /// thread if the backlog pays for it.
    pub(super) fn share_backlog(self: &Arc<Self>, mut state: StateGuard<'_>, transfer_count: usize) {
        state.busy_transfer_count += transfer_count;
        let task_count = state.scheduler.count_tasks();
        if task_count < 2
            || self.lock_waiter_count.load(Ordering::Relaxed) > 0
            || state.busy_transfer_count + task_count / state.count_running_threads() < TRANSFERS_PER_WAKE
        {
            return;
        }
        state.busy_transfer_count = 0;
        if state.poller_deadline.is_some() {
            self.wake_poller(&mut state);
        } else if let Some(thread) = state.parked_threads.pop() {
            drop(state);
            thread.unpark();
        } else if state.thread_count < self.max_threads {
            state.thread_count += usize::from(self.spawn_thread().is_ok());
        }
    }

    /// Another thread must be polling, or about to take a job.
    pub(super) fn park_thread(&self, mut state: StateGuard<'_>) {
        if state.poller_deadline > Some(state.scheduler.core.poll_timeout()) {
            self.wake_poller(&mut state);
        }
        state.busy_transfer_count = 0;
        state.parked_threads.push(thread::current());
        drop(state);
        thread::park();
        // After a spurious wake-up the thread is still listed.
        let id = thread::current().id();
        self.lock_state().parked_threads.retain(|thread| thread.id() != id);
    }
}

impl State {
    pub fn count_running_threads(&self) -> usize {
        self.thread_count - self.parked_threads.len()
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with the lock held")
}
