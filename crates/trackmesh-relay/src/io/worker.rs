//! One I/O thread. It holds the lock to exchange plaintext with the protocol state machine, and
//! releases it for system calls and cryptography.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use trackmesh::transport::read_clock;
use trackmesh_proto::limits::MAX_BATCH_BYTES;

use super::IoPool;
use super::connection::ReadStatus;
use super::pool::StateGuard;
use super::scheduler::{Job, Transfer};

/// One batch with its TLS framing.
const READ_BYTES: usize = MAX_BATCH_BYTES + 4096;
/// Transfers that a thread takes at once while others run. It works through them, instead of
/// waiting, while another thread holds the lock.
const MAX_PREFETCH_COUNT: usize = 8;
/// With this many transfers left, a thread takes the lock if it is free.
const REFILL_THRESHOLD: usize = 4;

pub(super) struct Worker {
    pending: VecDeque<Transfer>,
    finished: Vec<(Transfer, io::Result<ReadStatus>)>,
    free_buffers: Vec<Vec<u8>>,
    scratch: Vec<u8>,
}

impl Worker {
    pub fn run(pool: &Arc<IoPool>) {
        let (pending, finished, free_buffers) = Default::default();
        let mut worker = Self { pending, finished, free_buffers, scratch: vec![0; READ_BYTES] };
        loop {
            let state = match worker.pending.len() {
                0 => Some(pool.lock_state()),
                count if count <= REFILL_THRESHOLD => pool.try_lock_state(),
                _ => None,
            };
            if let Some(state) = state {
                worker.exchange_transfers(pool, state);
            }
            if let Some(transfer) = worker.pending.pop_front() {
                worker.run_transfer(transfer);
            }
        }
    }

    /// Returns the finished transfers and takes new ones. With none to run, it polls or parks.
    fn exchange_transfers(&mut self, pool: &Arc<IoPool>, mut state: StateGuard<'_>) {
        let scheduler = &mut state.scheduler;
        for (transfer, result) in self.finished.drain(..) {
            self.free_buffers.push(scheduler.finish_transfer(read_clock(), transfer, result));
        }
        if self.pending.is_empty() && pool.is_lock_saturated() {
            return pool.park_thread(state);
        }
        let running_count = state.count_running_threads();
        let share = if running_count == 1 { 1 } else { state.scheduler.count_tasks() / running_count };
        let (now, old_count) = (read_clock(), self.pending.len());
        while self.pending.len() < (old_count + share).clamp(1, MAX_PREFETCH_COUNT) {
            match state.scheduler.take_job(now, &mut self.free_buffers) {
                Some(Job::Transfer(transfer)) => self.pending.push_back(transfer),
                Some(Job::Poll) => return pool.poll_sockets(state, self.pending.is_empty()),
                None if self.pending.is_empty() => return pool.park_thread(state),
                None => break,
            }
        }
        pool.share_backlog(state, self.pending.len() - old_count);
    }

    fn run_transfer(&mut self, mut transfer: Transfer) {
        let (connection, plaintext) = (&mut transfer.connection, &mut transfer.plaintext);
        if transfer.should_write {
            connection.write(plaintext);
            plaintext.clear();
        }
        let result = if transfer.should_read {
            connection.read(&mut self.scratch, plaintext)
        } else {
            Ok(ReadStatus::Empty)
        };
        self.finished.push((transfer, result));
    }
}
