//! The state that the workers share: the protocol state machine, and which worker owns each session.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use trackmesh::transport::read_clock;
use trackmesh_proto::{
    CloseReason, Endpoint, RelayCore, RelayId, SessionEvent, SessionId, SessionOptions, Timestamp,
};

use super::worker::{Session, Worker};
use super::{Connection, OpenSession};

/// Another worker starts when every running one has this many sessions.
const SESSIONS_PER_WORKER: usize = 16;

/// A [`RelayCore`] and the worker threads that drive it.
pub(crate) struct IoPool {
    pub(super) state: Mutex<State>,
    max_threads: usize,
}

pub(super) struct State {
    pub core: RelayCore,
    pub mailboxes: Vec<Mailbox>,
    worker_indexes: FxHashMap<SessionId, usize>,
    clashes: mpsc::Sender<RelayId>,
}

pub(super) struct Mailbox {
    /// At most four for each session.
    pub commands: Vec<Command>,
    /// When the worker wakes by itself; `None` while it runs.
    pub wake_time: Option<Timestamp>,
    waker: mio::Waker,
    session_count: usize,
}

pub(super) enum Command {
    Add(SessionId, Session),
    Write(SessionId),
    Report(SessionEvent),
}

impl IoPool {
    /// Ids that two live relays share are sent to `clashes`.
    pub fn new(core: RelayCore, max_threads: usize, clashes: mpsc::Sender<RelayId>) -> io::Result<Arc<Self>> {
        let state = State { core, mailboxes: Vec::new(), worker_indexes: FxHashMap::default(), clashes };
        let pool = Arc::new(Self { state: Mutex::new(state), max_threads });
        pool.start_worker(&mut pool.state.lock())?;
        Ok(pool)
    }

    /// Starts a session on `connection`.
    pub fn open_session(self: &Arc<Self>, connection: Connection, options: SessionOptions) -> OpenSession {
        let (established_sender, established) = oneshot::channel();
        let (closed_sender, closed) = oneshot::channel();
        let state = &mut *self.state.lock();
        let counts = state.mailboxes.iter().map(|mailbox| mailbox.session_count);
        let (session_count, mut worker_index) = counts.zip(0..).min().expect("one worker always runs");
        if session_count >= SESSIONS_PER_WORKER && state.mailboxes.len() < self.max_threads {
            worker_index = self.start_worker(state).unwrap_or(worker_index);
        }
        let id = state.core.open_session(read_clock(), options);
        state.worker_indexes.insert(id, worker_index);
        let mailbox = &mut state.mailboxes[worker_index];
        mailbox.session_count += 1;
        mailbox.send_command(Command::Add(id, Session::new(connection, established_sender, closed_sender)));
        OpenSession { id, established, closed }
    }

    /// Calls `read` with the lock held, which stops the data path.
    pub fn read_core<T>(&self, read: impl FnOnce(&RelayCore, Timestamp) -> T) -> T {
        read(&self.state.lock().core, read_clock())
    }

    /// Calls `update` with the lock held, then has a worker process its effects.
    pub fn update_core(&self, update: impl FnOnce(&mut RelayCore, Timestamp)) {
        let state = &mut *self.state.lock();
        update(&mut state.core, read_clock());
        state.mailboxes[0].wake_worker();
    }

    pub fn close_all_sessions(&self, reason: &CloseReason) {
        let ids: Vec<_> = self.state.lock().worker_indexes.keys().copied().collect();
        self.update_core(|core, now| {
            ids.into_iter().for_each(|id| core.close_session(now, id, reason.clone()))
        });
    }

    fn start_worker(self: &Arc<Self>, state: &mut State) -> io::Result<usize> {
        let worker_index = state.mailboxes.len();
        let waker = Worker::spawn(self.clone(), worker_index)?;
        state.mailboxes.push(Mailbox { commands: Vec::new(), wake_time: None, waker, session_count: 0 });
        Ok(worker_index)
    }
}

impl State {
    /// Passes writable sessions and session events to the workers that own them.
    pub fn dispatch_commands(&mut self, now: Timestamp) {
        while let Some(id) = self.core.poll_writable(now) {
            self.mailboxes[self.worker_indexes[&id]].send_command(Command::Write(id));
        }
        while let Some(event) = self.core.poll_session_event() {
            let worker_index = match event {
                SessionEvent::Established { session, .. } => self.worker_indexes[&session],
                SessionEvent::Closed { session, .. } => {
                    let worker_index = self.worker_indexes.remove(&session).expect("a session closes once");
                    self.mailboxes[worker_index].session_count -= 1;
                    worker_index
                }
                SessionEvent::RelayIdClash { id } => {
                    // A full channel drops only a log line.
                    let _ = self.clashes.try_send(id);
                    continue;
                }
            };
            self.mailboxes[worker_index].send_command(Command::Report(event));
        }
    }
}

impl Mailbox {
    fn send_command(&mut self, command: Command) {
        self.commands.push(command);
        self.wake_worker();
    }

    fn wake_worker(&mut self) {
        if self.wake_time.take().is_some() {
            self.waker.wake().expect("the waker's descriptor is open");
        }
    }
}
