//! The protocol state machine, and the order in which its sessions and timers are served.
//!
//! A session is in the queue at most once, and its turn is one batch written and one buffer read.
//! One that needs another turn does not wait behind the whole queue: a hub's upstream link may carry
//! as much as its 400 other links together.

use std::collections::VecDeque;
use std::io;
use std::mem::{replace, take};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use trackmesh_proto::{
    CloseCode, CloseReason, Endpoint, OutputStatus, RelayCore, RelayId, SessionEvent, SessionId,
    SessionOptions, Timestamp,
};

use trackmesh_transport::ReadStatus;

use super::{ClosedSession, Connection, EstablishedSession, OpenSession};

/// Bounds how long a socket event waits to be noticed while the queue is not empty.
const TASKS_PER_POLL: usize = 32;
/// The same bound for long tasks, such as thousands of announcements.
const MAX_POLL_INTERVAL: Duration = Duration::from_micros(500);
/// The sessions with one kind of [`Backlog`] share one turn in this many. Reading a full buffer takes
/// about as long as that many small writes.
const BACKLOG_TURN_INTERVAL: usize = 8;

pub(super) struct Scheduler {
    pub core: RelayCore,
    sessions: FxHashMap<SessionId, Session>,
    queue: VecDeque<Task>,
    /// The queued sessions with each kind of [`Backlog`].
    backlog_counts: [usize; 2],
    tasks_since_poll: usize,
    poll_deadline: Timestamp,
    /// Emptied buffers of finished transfers.
    free_buffers: Vec<Vec<u8>>,
    are_timers_queued: bool,
    id_conflicts: mpsc::Sender<RelayId>,
}

enum Task {
    Timers,
    Transfer(SessionId, Option<Backlog>),
}

/// What a session's previous turn left undone.
#[derive(Clone, Copy)]
enum Backlog {
    Input,
    Output,
}

/// Work that does not involve the state machine.
pub(super) enum Job {
    /// Poll the sockets, then call [`Scheduler::finish_poll`].
    Poll,
    /// Write and read, then call [`Scheduler::finish_transfer`].
    Transfer(Transfer),
}

pub(super) struct Transfer {
    pub id: SessionId,
    pub connection: Connection,
    /// The batch to write, and afterwards the input that was read.
    pub plaintext: Vec<u8>,
    pub should_write: bool,
    pub should_read: bool,
}

struct Session {
    /// `None` while a [`Transfer`] has it.
    connection: Option<Connection>,
    is_queued: bool,
    is_readable: bool,
    /// Whether the socket has reported room since the last write began.
    is_writable: bool,
    is_hung_up: bool,
    has_output: bool,
    backlog: Option<Backlog>,
    /// The close that is reported when `connection` returns.
    close: Option<ClosedSession>,
    established_sender: Option<oneshot::Sender<EstablishedSession>>,
    closed_sender: oneshot::Sender<(ClosedSession, Connection)>,
    proof_sender: watch::Sender<Vec<u8>>,
}

impl Scheduler {
    pub fn new(core: RelayCore, id_conflicts: mpsc::Sender<RelayId>) -> Self {
        Self {
            core,
            sessions: FxHashMap::default(),
            queue: VecDeque::new(),
            backlog_counts: [0; 2],
            tasks_since_poll: 0,
            poll_deadline: Timestamp::MAX,
            free_buffers: Vec::new(),
            are_timers_queued: false,
            id_conflicts,
        }
    }

    pub fn count_tasks(&self) -> usize {
        self.queue.len()
    }

    pub fn open_session(
        &mut self,
        now: Timestamp,
        connection: Connection,
        options: SessionOptions,
    ) -> OpenSession {
        let (established_sender, established) = oneshot::channel();
        let (closed_sender, closed) = oneshot::channel();
        let (proof_sender, certificate_proofs) = watch::channel(Vec::new());
        let session = Session {
            connection: Some(connection),
            is_queued: false,
            is_readable: false,
            is_writable: false,
            is_hung_up: false,
            has_output: false,
            backlog: None,
            close: None,
            established_sender: Some(established_sender),
            closed_sender,
            proof_sender,
        };
        let id = self.core.open_session(now, options);
        self.sessions.insert(id, session);
        // The TLS handshake may have read the first input already.
        self.mark_readable(id);
        OpenSession { id, established, closed, certificate_proofs }
    }

    pub fn mark_readable(&mut self, id: SessionId) {
        self.update_session(id, |session| session.is_readable = true);
    }

    pub fn close_all_sessions(&mut self, now: Timestamp, reason: &CloseReason) {
        self.sessions.keys().for_each(|id| self.core.close_session(now, *id, reason.clone()));
    }

    pub fn close_failed_session(&mut self, now: Timestamp, id: SessionId, error: &io::Error) {
        self.core.close_session(now, id, CloseReason::new(CloseCode::ConnectionLost, error.to_string()));
    }

    pub fn take_job(&mut self, now: Timestamp) -> Job {
        loop {
            self.collect_core_events(now);
            if self.tasks_since_poll == 0 {
                self.poll_deadline = now + MAX_POLL_INTERVAL;
            }
            let is_poll_due = self.tasks_since_poll >= TASKS_PER_POLL || now >= self.poll_deadline;
            let Some(task) = self.queue.pop_front_if(|_| !is_poll_due) else { return Job::Poll };
            self.tasks_since_poll += 1;
            match task {
                Task::Timers => {
                    self.are_timers_queued = false;
                    if self.core.poll_timeout() <= now {
                        self.core.handle_timeout(now);
                    }
                }
                Task::Transfer(id, backlog) => {
                    if let Some(backlog) = backlog {
                        self.backlog_counts[backlog as usize] -= 1;
                    }
                    if let Some(transfer) = self.start_transfer(now, id) {
                        return Job::Transfer(transfer);
                    }
                }
            }
        }
    }

    /// Queues the sessions in `events`, and the timers after them (L2).
    pub fn finish_poll(&mut self, events: &mio::Events) {
        for event in events {
            self.update_session(SessionId(event.token().0 as u64), |session| {
                session.is_hung_up |= event.is_read_closed() || event.is_error();
                session.is_readable |= event.is_readable() || session.is_hung_up;
                session.is_writable |= event.is_writable();
                session
                    .connection
                    .iter_mut()
                    .filter(|_| event.is_writable())
                    .for_each(Connection::handle_writable);
            });
        }
        self.tasks_since_poll = 0;
        if !replace(&mut self.are_timers_queued, true) {
            self.queue.push_back(Task::Timers);
        }
    }

    /// Passes the input of `transfer` to the protocol.
    pub fn finish_transfer(&mut self, now: Timestamp, transfer: Transfer, result: io::Result<ReadStatus>) {
        let Transfer { id, connection, mut plaintext, .. } = transfer;
        // A session with a full backlog decodes that instead of reading.
        let is_backlog_full = !self.core.has_input_capacity(id);
        if is_backlog_full || !plaintext.is_empty() {
            self.core.handle_input(now, id, &plaintext);
            plaintext.clear();
        }
        if let Err(error) = &result {
            self.close_failed_session(now, id, error);
        }
        self.update_session(id, |session| {
            if is_backlog_full || matches!(result, Ok(ReadStatus::Full)) {
                session.backlog = Some(Backlog::Input);
            }
            session.connection = Some(connection);
            // Events are edge-triggered: new data raises one, but an end of stream already reported does not.
            session.is_readable |= match result {
                Ok(ReadStatus::Full) => true,
                Ok(ReadStatus::Partial) => session.is_hung_up,
                Ok(ReadStatus::Empty) | Err(_) => false,
            };
        });
        self.free_buffers.push(plaintext);
    }

    /// Returns `None` if the session closed while it was queued.
    fn start_transfer(&mut self, now: Timestamp, id: SessionId) -> Option<Transfer> {
        let session = self.sessions.get_mut(&id)?;
        let connection = session.connection.take().expect("a queued session has its connection");
        let mut plaintext = self.free_buffers.pop().unwrap_or_default();
        let should_write = session.should_write(&connection);
        if should_write && !connection.is_blocked() {
            let status = self.core.poll_output(now, id, &mut plaintext, connection.get_batch_bytes());
            session.has_output = status == OutputStatus::More;
        }
        session.backlog = session.has_output.then_some(Backlog::Output);
        (session.is_queued, session.is_writable) = (false, false);
        Some(Transfer {
            id,
            connection,
            plaintext,
            should_write,
            should_read: self.core.has_input_capacity(id) && take(&mut session.is_readable),
        })
    }

    fn collect_core_events(&mut self, now: Timestamp) {
        while let Some(id) = self.core.poll_writable(now) {
            self.update_session(id, |session| session.has_output = true);
        }
        // A failed send loses only a notification that nobody awaits, or a repeated log line.
        while let Some(event) = self.core.poll_session_event() {
            match event {
                SessionEvent::Established { session, peer, kind, token_identity } => {
                    self.update_session(session, |session| {
                        _ = session
                            .established_sender
                            .take()
                            .map(|sender| sender.send(EstablishedSession { peer, kind, token_identity }));
                    })
                }
                SessionEvent::Closed {
                    session,
                    peer,
                    token_identity,
                    reason,
                    is_remote,
                    final_output,
                    ..
                } => {
                    let close = ClosedSession { peer, token_identity, reason, is_remote, final_output };
                    self.update_session(session, |session| session.close = Some(close));
                }
                SessionEvent::CertificateReceived { session, proof } => {
                    self.update_session(session, |session| _ = session.proof_sender.send(proof))
                }
                SessionEvent::RelayIdConflict { id } => _ = self.id_conflicts.try_send(id),
                SessionEvent::TokenRefused { .. } => unreachable!("only a client emits this event"),
            }
        }
    }

    /// Applies `update`, then releases the session if it has closed, or queues it if it has work.
    fn update_session(&mut self, id: SessionId, update: impl FnOnce(&mut Session)) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        update(session);
        let Some(connection) = &session.connection else { return };
        if let Some(close) = session.close.take() {
            if let Some(Session { connection: Some(connection), closed_sender, .. }) =
                self.sessions.remove(&id)
            {
                _ = closed_sender.send((close, connection));
            }
        } else if (session.is_readable || session.should_write(connection))
            && !replace(&mut session.is_queued, true)
        {
            let index = session.backlog.map_or(usize::MAX, |backlog| {
                self.backlog_counts[backlog as usize] += 1;
                self.backlog_counts[backlog as usize] * BACKLOG_TURN_INTERVAL
            });
            self.queue.insert(index.min(self.queue.len()), Task::Transfer(id, session.backlog));
        }
    }
}

impl Session {
    fn should_write(&self, connection: &Connection) -> bool {
        if connection.is_blocked() { self.is_writable } else { self.has_output }
    }
}
