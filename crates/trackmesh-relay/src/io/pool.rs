//! Runs transfers, which are the system calls and the cryptography. The protocol thread runs them
//! itself until a backlog pays for waking a worker.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crossbeam_queue::SegQueue;
use mio::Waker;

use trackmesh_transport::ReadStatus;

use super::scheduler::Transfer;

/// The duration of a small transfer, and of waking a thread.
const MIN_TRANSFER_DURATION: Duration = Duration::from_micros(15);
/// The work of one thread, done or queued, that pays for waking another.
const WORK_PER_WAKE: Duration = Duration::from_micros(750);
/// Keeps a worker busy while the protocol thread processes a large input.
const PENDING_TRANSFERS_PER_WORKER: usize = 8;
/// How long a thread polls an empty queue before it sleeps.
const SPIN_DURATION: Duration = Duration::from_micros(50);
/// Far more than one protocol thread can keep busy.
const MAX_WORKERS: usize = 256;

type FinishedTransfer = (Transfer, io::Result<ReadStatus>);

/// The protocol thread's end of the pool.
pub(super) struct TransferPool {
    shared: Arc<Shared>,
    workers: Vec<Thread>,
    /// Transfers that were submitted and not yet popped.
    outstanding_count: usize,
    /// The protocol thread's time in transfers since it last slept or woke a worker.
    inline_duration: Duration,
}

/// A session has at most one transfer, which bounds both queues.
struct Shared {
    pending: SegQueue<Transfer>,
    finished: SegQueue<FinishedTransfer>,
    /// Indexed by worker, whether or not it has been started.
    is_running: Box<[AtomicBool]>,
    running_count: AtomicUsize,
    /// Whether the next finished transfer must interrupt the protocol thread's poll.
    should_wake_poller: AtomicBool,
    waker: Arc<Waker>,
}

impl TransferPool {
    pub fn new(max_workers: usize, waker: Arc<Waker>) -> Self {
        let (pending, finished, running_count, should_wake_poller) = Default::default();
        let is_running = (0..max_workers.min(MAX_WORKERS)).map(|_| AtomicBool::new(false)).collect();
        Self {
            shared: Arc::new(Shared {
                pending,
                finished,
                is_running,
                running_count,
                should_wake_poller,
                waker,
            }),
            workers: Vec::new(),
            outstanding_count: 0,
            inline_duration: Duration::ZERO,
        }
    }

    /// Queues `transfer`, behind which `task_count` tasks wait, and runs any that no worker has room for.
    pub fn submit_transfer(&mut self, transfer: Transfer, task_count: usize) {
        self.shared.pending.push(transfer);
        self.outstanding_count += 1;
        while let worker_count = self.shared.running_count.load(SeqCst)
            && self.shared.pending.len() > worker_count * PENDING_TRANSFERS_PER_WORKER
        {
            let work =
                self.inline_duration + MIN_TRANSFER_DURATION * (task_count / (worker_count + 1)) as u32;
            if task_count == 0 || work < WORK_PER_WAKE || !self.wake_worker() {
                self.run_pending_transfer();
            }
        }
    }

    pub fn pop_finished(&mut self) -> Option<FinishedTransfer> {
        self.shared.finished.pop().inspect(|_| self.outstanding_count -= 1)
    }

    /// Runs a pending transfer if there is one. Returns true if the caller may block in its poll,
    /// which any transfer that is still running will interrupt.
    pub fn prepare_sleep(&mut self) -> bool {
        if self.outstanding_count > 0 {
            self.run_pending_transfer();
            let Shared { finished, should_wake_poller, .. } = &*self.shared;
            if spin_until_queued(finished) {
                return false;
            }
            should_wake_poller.store(true, SeqCst);
            return finished.is_empty();
        }
        self.inline_duration = Duration::ZERO;
        true
    }

    fn run_pending_transfer(&mut self) {
        let start = Instant::now();
        self.shared.run_pending_transfer();
        self.inline_duration += start.elapsed();
    }

    /// Returns false if every worker is running, or a thread cannot be started.
    fn wake_worker(&mut self) -> bool {
        let shared = self.shared.clone();
        let Some(index) = shared.is_running.iter().position(|flag| !flag.load(SeqCst)) else { return false };
        if index == self.workers.len() {
            let builder = thread::Builder::new().name("trackmesh-io".into());
            let Ok(handle) = builder.spawn(move || shared.run_worker(index)) else { return false };
            self.workers.push(handle.thread().clone());
        }
        self.inline_duration = Duration::ZERO;
        self.shared.running_count.fetch_add(1, SeqCst);
        self.shared.is_running[index].store(true, SeqCst);
        self.workers[index].unpark();
        true
    }
}

impl Shared {
    /// A transfer that is queued as the worker parks is run by the protocol thread.
    fn run_worker(&self, index: usize) {
        loop {
            while !self.is_running[index].load(SeqCst) {
                thread::park();
            }
            while spin_until_queued(&self.pending) {
                self.run_pending_transfer();
                if self.should_wake_poller.swap(false, SeqCst) {
                    self.waker.wake().expect("the waker's descriptor is open");
                }
            }
            self.running_count.fetch_sub(1, SeqCst);
            self.is_running[index].store(false, SeqCst);
        }
    }

    fn run_pending_transfer(&self) {
        let Some(mut transfer) = self.pending.pop() else { return };
        let (connection, plaintext) = (&mut transfer.connection, &mut transfer.plaintext);
        if transfer.should_write {
            connection.write(plaintext);
            plaintext.clear();
        }
        let result = if transfer.should_read {
            connection.read(|input| plaintext.extend_from_slice(input))
        } else {
            Ok(ReadStatus::Empty)
        };
        self.finished.push((transfer, result));
    }
}

/// Returns whether `queue` had an item within [`SPIN_DURATION`].
fn spin_until_queued<T>(queue: &SegQueue<T>) -> bool {
    let mut deadline = None;
    while queue.is_empty() {
        let now = Instant::now();
        if now >= *deadline.get_or_insert(now + SPIN_DURATION) {
            return false;
        }
        std::hint::spin_loop();
    }
    true
}
