//! A [`trackmesh_proto::RelayWorker`] with its shard, and the thread that runs them.
//!
//! No worker waits for the relay's lock while it has its shard, other than by spinning. The protocol thread can therefore
//! take the turn of one whose thread is late (`journal/section-schedule.md`).

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use trackmesh_proto::Timestamp;
use trackmesh_transport::{leave_core, read_clock, sample_cpu};

use super::poller::Poller;
use super::relay_state::{SharedState, WorkerState};
use super::shard::{Deferral, Shard};

const LOAD_INTERVAL: Duration = Duration::from_millis(50);
/// How often a worker tests whether it shares the protocol thread's core.
const PLACEMENT_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct Worker {
    pub shard: Shard,
    /// The last result of `poll_timeout`.
    deadline: Timestamp,
    /// The busy share of the last [`LOAD_INTERVAL`]. Unlike the kernel's figures, it includes waits for the lock.
    load: f32,
    load_sample: (Timestamp, Duration),
    /// The end of the last step, if that has not got the lock.
    blocked_at: Option<Timestamp>,
}

impl Worker {
    pub fn new(shard: Shard) -> Self {
        Self { shard, deadline: Timestamp::MAX, load: 0.0, load_sample: Default::default(), blocked_at: None }
    }

    /// Starts a thread that runs until the process exits. Without sessions it rarely wakes.
    pub fn spawn(self, mut poller: Poller, shared: Arc<SharedState>) -> io::Result<Arc<Mutex<Self>>> {
        let worker = Arc::new(Mutex::new(self));
        let own_worker = worker.clone();
        let run_steps = move || {
            let (mut timeout, mut next_placement_at) = (Duration::MAX, Timestamp::ZERO);
            loop {
                let events = poller.poll_events(timeout);
                if read_clock() >= next_placement_at {
                    next_placement_at = read_clock() + PLACEMENT_INTERVAL;
                    leave_core(shared.protocol_core.load(Relaxed));
                }
                let mut worker = own_worker.lock();
                events.iter().for_each(|event| worker.shard.handle_event(event));
                timeout = worker.run_step(read_clock(), &shared);
            }
        };
        thread::Builder::new().name("trackmesh-work".into()).spawn(run_steps).map(|_| worker)
    }

    /// Follows a poll that ended at `start`, and holds the shared lock at most once. Returns how long the thread may sleep.
    pub fn run_step(&mut self, start: Timestamp, shared: &SharedState) -> Duration {
        self.finish_wait(start, shared);
        self.shard.handle.set_active(Some(start));
        self.shard.read_input(start);
        let mut is_blocked = false;
        if self.needs_lock(start) {
            // Output that is ready is written during a section.
            let may_spin = !self.shard.has_unwritten_output();
            is_blocked = !self.run_endpoint(shared, may_spin);
        }
        let is_active = !is_blocked && self.shard.has_endpoint_work();
        self.shard.handle.set_active(is_active.then(read_clock));
        if !is_active {
            shared.handle_idle_worker();
        }
        self.shard.write_output(if is_active && shared.should_defer_writes(start) {
            Deferral::Some
        } else {
            Deferral::None
        });
        self.shard.move_sessions(shared);
        let now = self.finish_step(start);
        if is_blocked && shared.lock.try_add_waiter(&self.shard.handle.notifier) {
            self.blocked_at = Some(now);
            return if self.shard.has_transfers() { Duration::ZERO } else { Duration::MAX };
        }
        match self.shard.has_transfers() || self.needs_lock(now) {
            true => Duration::ZERO,
            false => self.deadline.min(self.shard.get_move_time(shared)).duration_since(now),
        }
    }

    /// Runs one round on the protocol thread. If it `defers_writes`, it leaves the system calls to the worker's own thread.
    pub fn take_turn(&mut self, shared: &SharedState, defers_writes: bool) {
        let start = read_clock();
        self.finish_wait(start, shared);
        // Its thread has had a whole section for these.
        self.shard.write_output(Deferral::None);
        while self.run_endpoint(shared, false) {
            self.shard.write_output(if defers_writes { Deferral::All } else { Deferral::None });
            if !self.shard.is_building_output() {
                break;
            }
        }
        self.shard.handle.has_work.fetch_or(self.shard.has_endpoint_work(), SeqCst);
        self.finish_step(start);
    }

    fn needs_lock(&self, now: Timestamp) -> bool {
        self.shard.handle.has_work.load(SeqCst) || self.shard.has_endpoint_work() || now >= self.deadline
    }

    /// A worker that sleeps until the lock is available counts as busy.
    fn finish_wait(&mut self, now: Timestamp, shared: &SharedState) {
        if let Some(blocked_at) = self.blocked_at.take() {
            self.shard.handle.busy_duration.add(now.duration_since(blocked_at));
            shared.lock.shared_wait.add(now.duration_since(blocked_at));
        }
    }

    /// Returns the time.
    fn finish_step(&mut self, start: Timestamp) -> Timestamp {
        self.shard.handle.has_unread_input.store(self.shard.has_unread_input(), Relaxed);
        let (busy_duration, now) = (&self.shard.handle.busy_duration, read_clock());
        busy_duration.add(now.duration_since(start));
        if now >= self.load_sample.0 + LOAD_INTERVAL {
            let (time, old_duration) = std::mem::replace(&mut self.load_sample, (now, busy_duration.get()));
            self.load = (self.load_sample.1 - old_duration).div_duration_f32(now.duration_since(time));
        }
        now
    }

    /// Returns false if the lock is unavailable.
    fn run_endpoint(&mut self, shared: &SharedState, may_spin: bool) -> bool {
        let (shard, cpu) = (&mut self.shard, sample_cpu(read_clock()).with_worker_load(self.load));
        let handle = shard.handle.clone();
        let spin_duration = if may_spin { shared.get_spin_duration(cpu) } else { Duration::ZERO };
        let Some(state) = shared.lock.try_lock_shared(spin_duration) else {
            handle.has_work.store(true, SeqCst);
            return false;
        };
        handle.has_work.store(false, SeqCst);
        let mut worker_state = state.workers[shard.index - 1].lock();
        let (WorkerState { worker, wakes_at, awaits_section }, now) = (&mut *worker_state, read_clock());
        let start_step = |now: Timestamp| handle.step_started_at.store(now.as_micros(), Relaxed);
        start_step(now);
        worker.run(now, &state.core, |turn| {
            cpu.report(turn, now);
            shard.run_endpoint(turn, |now| {
                start_step(now);
                shared.lock.is_requested()
            });
        });
        self.deadline = worker.poll_timeout();
        (*wakes_at, *awaits_section) = (self.deadline, shard.has_paused_input());
        let needs_core = worker.needs_core();
        drop(worker_state);
        drop(state);
        start_step(Timestamp::ZERO);
        if needs_core {
            shared.request_section(shard.has_paused_input());
        }
        shared.handle_release(now);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use trackmesh_proto::{RelayConfig, RelayCore, SessionOptions};
    use trackmesh_transport::Connection;

    use super::*;

    #[test]
    fn worker_sleeps_during_a_section_and_another_thread_takes_its_turn() {
        let (listener, poller) = (TcpListener::bind("127.0.0.1:0").unwrap(), Poller::new().unwrap());
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        let (mut peer, _) = listener.accept().unwrap();
        peer.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let core = RelayCore::new(read_clock(), RelayConfig::new("r0".parse().unwrap()), 1);
        let [core_shard, shard] = [0, 1].map(|index| Shard::new(index, &poller).unwrap());
        let shared = SharedState::new(core, &core_shard.handle, tokio::sync::mpsc::channel(1).0);
        let mut worker = Worker::new(shard);
        let _session = shared.run_section(shared.lock.lock_exclusive(), |state, now| {
            state.add_worker(now, worker.shard.handle.clone());
            let options = SessionOptions { is_dialler: true, ..SessionOptions::default() };
            state.open_session(now, (Connection::new(socket, None), &[]), options, 1)
        });

        let section = shared.lock.lock_exclusive();
        assert_eq!(worker.run_step(read_clock(), &shared), Duration::MAX);
        drop(section);
        assert!(worker.shard.handle.has_work.load(SeqCst));
        worker.take_turn(&shared, false);

        assert!(peer.read(&mut [0; 256]).unwrap() > 0, "the peer gets `HELLO`");
    }
}
