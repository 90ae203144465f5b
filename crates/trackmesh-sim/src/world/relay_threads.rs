//! A relay whose sessions are spread over workers. It interleaves their turns with the core's exclusive sections.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trackmesh_proto::{
    CloseReason, CpuLoad, Endpoint, OutputStatus, RelayCore, RelayWorker, SessionEvent, SessionId,
    SessionOptions, Timestamp, WorkerId,
};

use super::CallMeter;

/// One in this many exclusive sections moves a session.
const MOVE_INTERVAL: usize = 16;
/// On average, a move is abandoned after this many sections.
const MAX_MOVE_SECTION_COUNT: usize = 256;

/// How the relays of a world use workers. The default has none.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerConfig {
    pub worker_count: usize,
    /// The longest time for which a thread has not noticed what another has left for it.
    pub max_wake_delay: Duration,
    /// Whether each session stays on its first thread.
    pub pins_sessions: bool,
}

impl WorkerConfig {
    /// Reads `worker_count` from `SIM_WORKERS`, so that any test can run with workers.
    pub(super) fn from_environment() -> Self {
        let parse = |count: String| count.parse().expect("`SIM_WORKERS` is a number");
        Self { worker_count: std::env::var("SIM_WORKERS").map_or(0, parse), ..Self::default() }
    }
}

/// Between two calls all workers are attached, so that a test can read `core`.
pub(super) struct RelayThreads {
    pub core: RelayCore,
    config: WorkerConfig,
    workers: Vec<WorkerThread>,
    /// Separate from the world's, so that a seed has the same faults with any `config`.
    rng: fastrand::Rng,
    owners: BTreeMap<SessionId, Option<WorkerId>>,
    /// The move that needs further sections.
    unfinished_move: Option<(SessionId, Option<WorkerId>)>,
    /// When the core starts a section for the workers' requests.
    section_at: Timestamp,
    writable: VecDeque<SessionId>,
    now: Timestamp,
    calls: CallMeasurement,
}

/// One call of the simulator's driver is several calls of the core and of the workers.
struct CallMeasurement {
    meter: CallMeter,
    max_work: u64,
}

impl CallMeasurement {
    fn measure_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let (mut call, mut result) = (Some(call), None);
        let work = (self.meter)(&mut || result = call.take().map(|call| call()));
        self.max_work = self.max_work.max(work);
        result.expect("the meter makes the call")
    }
}

struct WorkerThread {
    worker: RelayWorker,
    run_at: Timestamp,
}

impl RelayThreads {
    pub fn new(now: Timestamp, mut core: RelayCore, config: WorkerConfig, seed: u64) -> Self {
        let create_worker = |_| WorkerThread { worker: core.add_worker(now), run_at: Timestamp::MAX };
        Self {
            workers: Vec::from_iter((0..config.worker_count).map(create_worker)),
            core,
            config,
            rng: fastrand::Rng::with_seed(seed).fork(),
            owners: BTreeMap::new(),
            unfinished_move: None,
            section_at: Timestamp::MAX,
            writable: VecDeque::new(),
            now,
            calls: CallMeasurement { meter: super::call_without_meter, max_work: 0 },
        }
    }

    /// Measures later calls with `meter`. With workers, it returns and resets the greatest work of the earlier ones.
    pub fn replace_call_meter(&mut self, meter: CallMeter) -> Option<u64> {
        let CallMeasurement { max_work, .. } =
            std::mem::replace(&mut self.calls, CallMeasurement { meter, max_work: 0 });
        (!self.workers.is_empty()).then_some(max_work)
    }

    pub fn as_endpoint(&mut self) -> &mut dyn Endpoint {
        if self.workers.is_empty() { &mut self.core } else { self }
    }

    /// Runs `update` in an exclusive section.
    pub fn update_core<T>(&mut self, now: Timestamp, update: impl FnOnce(&mut RelayCore) -> T) -> T {
        if self.workers.is_empty() {
            return update(&mut self.core);
        }
        (self.now, self.section_at) = (now, Timestamp::MAX);
        self.calls.measure_call(|| self.core.handle_worker_requests(now));
        let result = self.calls.measure_call(|| update(&mut self.core));
        self.calls.measure_call(|| match self.rng.u8(..4) {
            0 => self.core.decode_waiting_input(now),
            1 => self.core.continue_work(now),
            _ => false,
        });
        if let Some((session, owner)) = self.unfinished_move.take() {
            // The others are abandoned.
            if self.rng.usize(..MAX_MOVE_SECTION_COUNT) > 0 {
                self.continue_move(session, owner);
            }
        } else if !self.config.pins_sessions
            && !self.owners.is_empty()
            && self.rng.usize(..MOVE_INTERVAL) == 0
        {
            let session = self.owners.keys().nth(self.rng.usize(..self.owners.len()));
            self.move_session(*session.expect("the index is in range"));
        }
        self.writable.extend(std::iter::from_fn(|| self.core.poll_writable(now)));
        for index in 0..self.workers.len() {
            let (wake_at, WorkerThread { worker, run_at }) =
                (self.draw_wake_time(), &mut self.workers[index]);
            self.calls.measure_call(|| self.core.detach_worker(worker));
            if worker.poll_timeout() <= now || self.core.has_new_records(worker) {
                *run_at = wake_at.min(*run_at);
            }
            self.core.attach_worker(worker);
        }
        result
    }

    fn draw_wake_time(&mut self) -> Timestamp {
        self.now + self.config.max_wake_delay.mul_f32(self.rng.f32().powi(3))
    }

    fn move_session(&mut self, session: SessionId) {
        let owner =
            self.workers.get(self.rng.usize(..=self.workers.len())).map(|thread| thread.worker.get_id());
        self.continue_move(session, owner);
    }

    fn continue_move(&mut self, session: SessionId, owner: Option<WorkerId>) {
        if self.calls.measure_call(|| self.core.try_move_session(self.now, session, owner)) {
            self.owners.entry(session).and_modify(|old_owner| *old_owner = owner);
        } else {
            self.unfinished_move = Some((session, owner));
        }
    }

    fn run_worker<T>(
        &mut self,
        now: Timestamp,
        index: usize,
        serve: impl FnOnce(&mut dyn Endpoint) -> T,
    ) -> T {
        self.now = now;
        let (wake_at, WorkerThread { worker, run_at }) = (self.draw_wake_time(), &mut self.workers[index]);
        self.core.detach_worker(worker);
        self.calls.measure_call(|| worker.run(now, &self.core, |_| {}));
        let (result, is_core_behind) = worker.run(now, &self.core, |turn| {
            let result = self.calls.measure_call(|| serve(turn));
            self.writable.extend(std::iter::from_fn(|| turn.poll_writable(now)));
            (result, turn.is_core_behind())
        });
        *run_at = worker.poll_timeout();
        if worker.needs_core() {
            self.section_at = self.section_at.min(wake_at);
        }
        self.core.attach_worker(worker);
        // A real driver passes no more input before that.
        if is_core_behind {
            self.update_core(now, |_| {});
        }
        result
    }

    fn call_owner<T>(
        &mut self,
        now: Timestamp,
        session: SessionId,
        call: impl FnOnce(&mut dyn Endpoint) -> T,
    ) -> T {
        match self.owners.get(&session).copied().flatten() {
            Some(worker) => self.run_worker(now, worker.index(), call),
            None => self.update_core(now, |core| call(core)),
        }
    }

    fn call_all(&mut self, now: Timestamp, call: impl Fn(&mut dyn Endpoint)) {
        self.update_core(now, |core| call(core));
        (0..self.workers.len()).for_each(|index| self.run_worker(now, index, &call));
    }
}

impl Endpoint for RelayThreads {
    fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId {
        let session = self.update_core(now, |core| core.open_session(now, options));
        self.owners.insert(session, None);
        self.move_session(session);
        self.update_core(now, |_| session)
    }

    fn handle_input(&mut self, now: Timestamp, session: SessionId, input: &[u8]) {
        self.call_owner(now, session, |endpoint| endpoint.handle_input(now, session, input));
    }

    fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
        match reason.code {
            trackmesh_proto::CloseCode::ConnectionLost => {
                self.call_owner(now, session, |endpoint| endpoint.close_session(now, session, reason))
            }
            _ => self.update_core(now, |core| core.close_session(now, session, reason)),
        }
    }

    fn set_cpu_shortage(&mut self, now: Timestamp, is_short_of_cpu: bool) {
        self.call_all(now, |endpoint| endpoint.set_cpu_shortage(now, is_short_of_cpu));
    }

    fn set_cpu_load(&mut self, load: CpuLoad) {
        self.call_all(self.now, |endpoint| endpoint.set_cpu_load(load));
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        let thread_count = self.workers.len() + 1;
        let first_index = self.rng.usize(..thread_count);
        // Threads run side by side, so on a slow host a record must not wait for one iteration at each.
        for index in (0..2 * thread_count).map(|offset| (first_index + offset) % thread_count) {
            match self.workers.get(index) {
                Some(thread) if thread.run_at <= now => {
                    self.run_worker(now, index, |turn| turn.handle_timeout(now))
                }
                None if self.section_at.min(self.core.poll_timeout()) <= now => {
                    self.update_core(now, |core| core.handle_timeout(now))
                }
                _ => {}
            }
        }
    }

    fn poll_writable(&mut self, _now: Timestamp) -> Option<SessionId> {
        self.writable.pop_front()
    }

    fn poll_output(
        &mut self,
        now: Timestamp,
        session: SessionId,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) -> OutputStatus {
        self.call_owner(now, session, |endpoint| endpoint.poll_output(now, session, batch, max_bytes))
    }

    fn poll_session_event(&mut self) -> Option<SessionEvent> {
        let event = self.core.poll_session_event();
        if let Some(SessionEvent::Closed { session, .. }) = &event {
            self.owners.remove(session);
        }
        event
    }

    fn poll_timeout(&self) -> Timestamp {
        if !self.writable.is_empty() {
            return self.now;
        }
        self.workers
            .iter()
            .map(|thread| thread.run_at)
            .fold(self.section_at.min(self.core.poll_timeout()), Ord::min)
    }
}
