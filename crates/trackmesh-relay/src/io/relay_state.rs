//! What the relay's lock protects: the core, its workers, and the shard of each session.

use std::mem::{replace, take};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::{Mutex, RwLockWriteGuard};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use trackmesh_proto::{
    CloseReason, Credential, Endpoint, PeerKind, RelayCore, RelayId, RelayWorker, SessionEvent, SessionId,
    SessionOptions, Timestamp,
};
use trackmesh_transport::{Connection, CpuSample, read_clock};

use super::lock::{DurationCounter, RelayLock};
use super::open_requests::OpenRequests;
use super::poller::Notifier;
use super::shard::{CORE_SHARD, Command, ShardHandle, Socket};
use super::{ClosedSession, EstablishedSession, OpenSession};

/// Covers a request and most sections.
const MAX_SPIN_DURATION: Duration = Duration::from_micros(1_500);
/// A thread that shares its core would spend its share on spinning.
const MIN_SPIN_DURATION: Duration = Duration::from_micros(50);
/// Exceeds most steps that send records.
pub(super) const RECORD_STEP_TIMEOUT: Duration = Duration::from_micros(800);
/// While the core is busy, so are the workers' listings and timers, whose steps take up to 2 ms.
const CONTROL_STEP_TIMEOUT: Duration = Duration::from_millis(3);

/// The state of all threads.
pub(super) struct SharedState {
    pub lock: RelayLock<RelayState>,
    /// The time in exclusive sections while workers had sessions.
    pub section_duration: DurationCounter,
    /// Whether another thread has left work for the core since its last section.
    pub has_core_work: AtomicBool,
    /// Whether a worker reads no more from some session until the core has decoded its input.
    pub has_paused_input: AtomicBool,
    /// Whether the core has work for another section, which starts once no worker is active.
    pub has_core_backlog: AtomicBool,
    /// Whether recent sections have been long for their input and timers, as in a failover or a storm of cold joins.
    pub is_core_busy: AtomicBool,
    /// Whether the protocol thread sleeps until a stalled worker releases the lock.
    pub awaits_release: AtomicBool,
    /// From when busy workers leave their output unwritten until the next section, in microseconds.
    deferral_start: AtomicU64,
    /// The core's `poll_timeout` at the end of the last section, in microseconds.
    core_deadline: AtomicU64,
    pub open_requests: OpenRequests,
    /// The end and the duration of the last section that moved sessions.
    pub last_move_section: Mutex<(Timestamp, Duration)>,
    /// The processor core on which the protocol thread last ran.
    pub protocol_core: AtomicUsize,
    protocol_notifier: Arc<Notifier>,
}

pub(super) struct RelayState {
    pub core: RelayCore,
    pub shards: Vec<ShardState>,
    /// Each is locked only by its own thread, while that holds the relay's lock shared.
    pub workers: Vec<Mutex<WorkerState>>,
    /// What the core's `poll_writable` has returned since its shard last looked.
    pub writable_sessions: Vec<SessionId>,
    pub move_count: u64,
    sessions: FxHashMap<SessionId, Session>,
    id_conflicts: mpsc::Sender<RelayId>,
}

pub(super) struct ShardState {
    pub handle: Arc<ShardHandle>,
    pub session_count: usize,
}

#[repr(align(128))]
pub(super) struct WorkerState {
    pub worker: RelayWorker,
    /// A section must wake the worker if it gives it an earlier deadline.
    pub wakes_at: Timestamp,
    /// Whether it has input that it cannot continue before a section.
    pub awaits_section: bool,
}

/// The other end of an [`OpenSession`]. A failed send loses only a notification that nobody awaits.
struct Session {
    shard: usize,
    is_link: bool,
    established_sender: Option<oneshot::Sender<EstablishedSession>>,
    closed_sender: oneshot::Sender<(ClosedSession, Connection)>,
    proof_sender: watch::Sender<Vec<u8>>,
}

/// Returns whether a session is known to be between relays before its `HELLO`.
pub(super) fn is_relay_link(options: &SessionOptions) -> bool {
    options.is_dialler || matches!(options.credential, Credential::Relay(_))
}

impl SharedState {
    pub fn new(core: RelayCore, core_shard: &Arc<ShardHandle>, id_conflicts: mpsc::Sender<RelayId>) -> Self {
        let (workers, writable_sessions, move_count, sessions) = Default::default();
        let shards = vec![ShardState { handle: core_shard.clone(), session_count: 0 }];
        let state =
            RelayState { core, shards, workers, writable_sessions, move_count, sessions, id_conflicts };
        let (section_duration, has_core_work, has_paused_input, core_deadline, open_requests, protocol_core) =
            Default::default();
        let (has_core_backlog, is_core_busy, awaits_release) = Default::default();
        let (lock, protocol_notifier) = (RelayLock::new(state), core_shard.notifier.clone());
        Self {
            lock,
            section_duration,
            has_core_work,
            has_paused_input,
            has_core_backlog,
            is_core_busy,
            awaits_release,
            deferral_start: AtomicU64::new(u64::MAX),
            core_deadline,
            open_requests,
            protocol_core,
            protocol_notifier,
            last_move_section: Mutex::default(),
        }
    }

    /// Has the protocol thread run a section, without waiting for more work if the caller `has_paused_input`.
    pub fn request_section(&self, has_paused_input: bool) {
        let flag = if has_paused_input { &self.has_paused_input } else { &self.has_core_work };
        if !flag.load(SeqCst) && !flag.swap(true, SeqCst) {
            self.protocol_notifier.notify();
        }
    }

    /// Follows a step after which a worker does not need the lock.
    pub fn handle_idle_worker(&self) {
        if self.has_core_backlog.load(SeqCst) {
            self.protocol_notifier.notify();
        }
    }

    /// Follows each release of the shared lock, which the caller has held since `locked_at`.
    pub fn handle_release(&self, locked_at: Timestamp) {
        if self.awaits_release.load(SeqCst) && read_clock() >= locked_at + RECORD_STEP_TIMEOUT {
            self.protocol_notifier.notify();
        }
    }

    /// Returns how long a worker waits for a section to end before it sleeps. A wake-up costs less than a long section.
    pub fn get_spin_duration(&self, cpu: CpuSample) -> Duration {
        match cpu.is_contended() || self.is_core_busy.load(Relaxed) {
            true => MIN_SPIN_DURATION,
            false => MAX_SPIN_DURATION,
        }
    }

    /// Returns how long a step of a worker may take before its thread counts as preempted, so that no section waits for it.
    pub fn get_step_timeout(&self) -> Duration {
        match self.is_core_busy.load(Relaxed) {
            true => CONTROL_STEP_TIMEOUT,
            false => RECORD_STEP_TIMEOUT,
        }
    }

    pub fn set_deferral_start(&self, time: Timestamp) {
        // A store would take the cache line from every worker.
        if self.deferral_start.load(Relaxed) != time.as_micros() {
            self.deferral_start.store(time.as_micros(), Relaxed);
        }
    }

    /// Returns whether a worker should keep its output, so that it has work during the next section.
    pub fn should_defer_writes(&self, now: Timestamp) -> bool {
        now.as_micros() >= self.deferral_start.load(Relaxed) && self.lock.is_available()
    }

    pub fn get_core_deadline(&self) -> Timestamp {
        Timestamp::from_micros(self.core_deadline.load(SeqCst))
    }

    /// Returns whether `deadline` precedes the previous one. The caller must have the lock exclusively.
    pub fn replace_core_deadline(&self, deadline: Timestamp) -> bool {
        deadline.as_micros() < self.core_deadline.swap(deadline.as_micros(), SeqCst)
    }

    /// Calls `run` with the workers attached to the core. It then releases `state`, and wakes each thread that has work.
    pub fn run_section<T>(
        &self,
        mut state: RwLockWriteGuard<'_, RelayState>,
        run: impl FnOnce(&mut RelayState, Timestamp) -> T,
    ) -> T {
        let (start, RelayState { core, workers, .. }) = (read_clock(), &mut *state);
        workers.iter_mut().for_each(|state| core.attach_worker(&mut state.get_mut().worker));
        if !workers.is_empty() {
            core.handle_worker_requests(start);
        }
        let result = run(&mut state, start);
        state.collect_core_events(read_clock());
        let notifiers = state.detach_workers();
        if state.has_worker_sessions() {
            self.section_duration.add(read_clock().duration_since(start));
        }
        let has_core_work =
            self.replace_core_deadline(state.core.poll_timeout()) || !state.writable_sessions.is_empty();
        drop(state);
        if has_core_work {
            self.request_section(false);
        }
        notifiers.iter().for_each(|notifier| notifier.notify());
        self.lock.wake_waiters();
        result
    }
}

impl RelayState {
    /// Adds the worker of the next shard, which has `handle`.
    pub fn add_worker(&mut self, now: Timestamp, handle: Arc<ShardHandle>) {
        let worker = self.core.add_worker(now);
        self.workers.push(Mutex::new(WorkerState {
            worker,
            wakes_at: Timestamp::MAX,
            awaits_section: false,
        }));
        self.shards.push(ShardState { handle, session_count: 0 });
    }

    pub fn has_worker_sessions(&self) -> bool {
        self.shards[CORE_SHARD].session_count < self.sessions.len()
    }

    /// Starts a session in `shard`, from whose `connection` the handshake has read `input`.
    pub fn open_session(
        &mut self,
        now: Timestamp,
        (connection, input): (Connection, &[u8]),
        options: SessionOptions,
        shard: usize,
    ) -> OpenSession {
        let (established_sender, established) = oneshot::channel();
        let (closed_sender, closed) = oneshot::channel();
        let (proof_sender, certificate_proofs) = watch::channel(Vec::new());
        let (is_link, established_sender) = (is_relay_link(&options), Some(established_sender));
        let id = self.core.open_session(now, options);
        self.sessions.insert(id, Session { shard, is_link, established_sender, closed_sender, proof_sender });
        assert!(self.try_move_session(now, id, shard), "a new session has no cursor");
        self.core.handle_input(now, id, input);
        self.insert_socket(id, Socket::new(connection, is_link), shard);
        OpenSession { id, established, closed, certificate_proofs }
    }

    /// Returns false once the session's `Close` has been sent to its shard.
    pub fn is_open(&self, id: SessionId) -> bool {
        self.sessions.contains_key(&id)
    }

    /// See [`RelayCore::try_move_session`]. If it returns true, [`Self::move_socket`] must follow.
    pub fn try_move_session(&mut self, now: Timestamp, id: SessionId, target: usize) -> bool {
        let worker = target.checked_sub(1).map(|index| self.workers[index].get_mut().worker.get_id());
        self.core.try_move_session(now, id, worker)
    }

    /// Passes the `socket` of an open session, which its shard has just removed, to shard `target`.
    pub fn move_socket(&mut self, id: SessionId, mut socket: Socket, target: usize) {
        let session = self.sessions.get_mut(&id).expect("the session is open");
        self.shards[replace(&mut session.shard, target)].session_count -= 1;
        socket.is_link = session.is_link;
        self.move_count += 1;
        self.insert_socket(id, socket, target);
    }

    fn insert_socket(&mut self, id: SessionId, socket: Socket, shard: usize) {
        self.shards[shard].session_count += 1;
        self.shards[shard].handle.commands.push(Command::Insert(id, socket));
    }

    pub fn close_all_sessions(&mut self, now: Timestamp, reason: &CloseReason) {
        self.sessions.keys().for_each(|id| self.core.close_session(now, *id, reason.clone()));
    }

    fn collect_core_events(&mut self, now: Timestamp) {
        self.writable_sessions.extend(std::iter::from_fn(|| self.core.poll_writable(now)));
        while let Some(event) = self.core.poll_session_event() {
            self.handle_session_event(event);
        }
    }

    /// Returns the notifiers of the shards that have work.
    fn detach_workers(&mut self) -> Vec<Arc<Notifier>> {
        let mut notifiers = Vec::new();
        for (index, ShardState { handle, session_count }) in self.shards.iter().enumerate() {
            let has_work = index.checked_sub(1).is_some_and(|index| {
                let WorkerState { worker, wakes_at, awaits_section } = self.workers[index].get_mut();
                self.core.detach_worker(worker);
                worker.poll_timeout() < *wakes_at
                    || *awaits_section
                    || (*session_count > 0 && self.core.has_new_records(worker))
            });
            if has_work || !handle.commands.is_empty() {
                handle.has_work.store(true, SeqCst);
                notifiers.push(handle.notifier.clone());
            }
        }
        notifiers
    }

    fn handle_session_event(&mut self, event: SessionEvent) {
        const SESSION_EXISTS: &str = "a session is removed at its `Closed`, which is its last event";
        match event {
            SessionEvent::Established { session: id, peer, kind, token_identity, admin_address } => {
                let session = self.sessions.get_mut(&id).expect(SESSION_EXISTS);
                if kind != PeerKind::Subscriber && !replace(&mut session.is_link, true) {
                    self.shards[session.shard].handle.commands.push(Command::MarkAsLink(id));
                }
                if let Some(sender) = take(&mut session.established_sender) {
                    _ = sender.send(EstablishedSession { peer, kind, token_identity, admin_address });
                }
            }
            SessionEvent::Closed {
                session: id,
                peer,
                token_identity,
                reason,
                is_remote,
                final_output,
                ..
            } => {
                let Session { shard, closed_sender, .. } = self.sessions.remove(&id).expect(SESSION_EXISTS);
                let close = Box::new(ClosedSession { peer, token_identity, reason, is_remote, final_output });
                self.shards[shard].session_count -= 1;
                self.shards[shard].handle.commands.push(Command::Close(id, close, closed_sender));
            }
            SessionEvent::CertificateReceived { session: id, proof } => {
                _ = self.sessions[&id].proof_sender.send(proof);
            }
            // A full queue loses only a repeated log line.
            SessionEvent::RelayIdConflict { id } => _ = self.id_conflicts.try_send(id),
            SessionEvent::TokenRefused { .. } => unreachable!("only a client emits this event"),
        }
    }
}
