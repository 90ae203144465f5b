//! One I/O thread and its share of the sockets. System calls and cryptography run without the lock.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem, thread};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use trackmesh::transport::read_clock;
use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::{
    CloseCode, CloseReason, Endpoint, OutputStatus, PeerKind, SessionEvent, SessionId, Timestamp,
};

use super::connection::ReadStatus;
use super::pool::Command;
use super::{ClosedSession, Connection, IoPool};

const WAKER_TOKEN: Token = Token(usize::MAX);
/// One batch with its TLS framing.
const READ_BYTES: usize = MAX_BATCH_BYTES + 4096;
const MAX_EVENTS: usize = 1024;

pub(super) struct Worker {
    pool: Arc<IoPool>,
    index: usize,
    poll: Poll,
    sessions: FxHashMap<SessionId, Session>,
    readable: Vec<SessionId>,
    writable: Vec<SessionId>,
    scratch: Vec<u8>,
    plaintext: Vec<u8>,
}

pub(super) struct Session {
    connection: Connection,
    established: Option<oneshot::Sender<(String, PeerKind)>>,
    closed: oneshot::Sender<ClosedSession>,
    is_readable: bool,
    is_hung_up: bool,
    has_output: bool,
}

impl Session {
    pub fn new(
        connection: Connection,
        established: oneshot::Sender<(String, PeerKind)>,
        closed: oneshot::Sender<ClosedSession>,
    ) -> Self {
        let established = Some(established);
        Self { connection, established, closed, is_readable: true, is_hung_up: false, has_output: false }
    }
}

impl Worker {
    pub fn spawn(pool: Arc<IoPool>, index: usize) -> io::Result<Waker> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let (sessions, readable, writable, plaintext) = Default::default();
        let scratch = vec![0; READ_BYTES];
        let worker = Self { pool, index, poll, sessions, readable, writable, scratch, plaintext };
        thread::Builder::new().name("trackmesh-io".into()).spawn(move || worker.run())?;
        Ok(waker)
    }

    fn run(mut self) {
        let mut events = Events::with_capacity(MAX_EVENTS);
        loop {
            let timeout = self.prepare_sleep();
            self.poll_sockets(&mut events, timeout);
            self.read_sessions();
            self.process_commands();
            self.write_sessions();
        }
    }

    /// Returns how long to sleep. Only one sleeping worker waits for the next timer.
    fn prepare_sleep(&mut self) -> Option<Duration> {
        let state = &mut *self.pool.state.lock();
        let now = read_clock();
        state.dispatch_commands(now);
        let has_commands = !state.mailboxes[self.index].commands.is_empty();
        if has_commands || !self.readable.is_empty() || !self.writable.is_empty() {
            return Some(Duration::ZERO);
        }
        let deadline = state.core.poll_timeout();
        let mut wake_times = state.mailboxes.iter().filter_map(|mailbox| mailbox.wake_time);
        let is_covered = wake_times.any(|wake_time| wake_time <= deadline);
        state.mailboxes[self.index].wake_time = Some(if is_covered { Timestamp::MAX } else { deadline });
        (!is_covered).then(|| deadline.duration_since(now))
    }

    fn poll_sockets(&mut self, events: &mut Events, mut timeout: Option<Duration>) {
        while let Err(error) = self.poll.poll(events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "polling failed: {error}");
            timeout = Some(Duration::ZERO);
        }
        for event in events.iter() {
            let id = SessionId(event.token().0 as u64);
            let Some(session) = self.sessions.get_mut(&id) else { continue };
            session.is_hung_up |= event.is_read_closed() || event.is_error();
            if (event.is_readable() || session.is_hung_up) && !mem::replace(&mut session.is_readable, true) {
                self.readable.push(id);
            }
            if event.is_writable() && session.connection.is_blocked() {
                session.connection.write(&[]);
                if session.has_output && !session.connection.is_blocked() {
                    self.writable.push(id);
                }
            }
        }
    }

    /// Reads each readable session once.
    fn read_sessions(&mut self) {
        self.readable.retain(|&id| {
            let Some(session) = self.sessions.get_mut(&id) else { return false };
            self.plaintext.clear();
            let result = session.connection.read(&mut self.scratch, &mut self.plaintext);
            let core = &mut self.pool.state.lock().core;
            let now = read_clock();
            if !self.plaintext.is_empty() {
                core.handle_input(now, id, &self.plaintext);
            }
            session.is_readable = match result {
                Ok(ReadStatus::Empty) => false,
                Ok(ReadStatus::Partial) => session.is_hung_up,
                Ok(ReadStatus::Full) => true,
                Err(error) => {
                    core.close_session(now, id, describe_failure(&error));
                    false
                }
            };
            session.is_readable
        });
    }

    /// Runs the timers, which come after reads (L2), and empties this worker's mailbox.
    fn process_commands(&mut self) {
        let commands = {
            let state = &mut *self.pool.state.lock();
            let now = read_clock();
            state.mailboxes[self.index].wake_time = None;
            if state.core.poll_timeout() <= now {
                state.core.handle_timeout(now);
            }
            state.dispatch_commands(now);
            mem::take(&mut state.mailboxes[self.index].commands)
        };
        for command in commands {
            match command {
                Command::Add(id, session) => self.add_session(id, session),
                Command::Write(id) => {
                    let session = self.sessions.get_mut(&id).expect("`Closed` is a session's last command");
                    session.has_output = true;
                    if !session.connection.is_blocked() {
                        self.writable.push(id);
                    }
                }
                Command::Report(event) => self.report_event(event),
            }
        }
    }

    fn add_session(&mut self, id: SessionId, session: Session) {
        let source = &mut SourceFd(&session.connection.as_raw_fd());
        let interest = Interest::READABLE | Interest::WRITABLE;
        if let Err(error) = self.poll.registry().register(source, Token(id.0 as usize), interest) {
            self.pool.state.lock().core.close_session(read_clock(), id, describe_failure(&error));
        }
        self.sessions.insert(id, session);
        self.readable.push(id);
    }

    /// A receiver that has been dropped needs no notification.
    fn report_event(&mut self, event: SessionEvent) {
        match event {
            SessionEvent::Established { session, peer, kind } => {
                if let Some(sender) = self.sessions.get_mut(&session).and_then(|s| s.established.take()) {
                    let _ = sender.send((peer, kind));
                }
            }
            SessionEvent::Closed { session, peer, reason, is_remote, final_output } => {
                let Session { connection, closed, .. } =
                    self.sessions.remove(&session).expect("a session closes once");
                let _ = self.poll.registry().deregister(&mut SourceFd(&connection.as_raw_fd()));
                let _ = closed.send(ClosedSession { connection, peer, reason, is_remote, final_output });
            }
            SessionEvent::RelayIdClash { .. } => {}
        }
    }

    /// Writes one batch to each session that has output and room for it.
    fn write_sessions(&mut self) {
        self.writable.retain(|&id| {
            let Some(session) = self.sessions.get_mut(&id) else { return false };
            self.plaintext.clear();
            let max_bytes = session.connection.get_batch_bytes();
            let status =
                self.pool.state.lock().core.poll_output(read_clock(), id, &mut self.plaintext, max_bytes);
            session.has_output = status == OutputStatus::More;
            session.connection.write(&self.plaintext);
            session.has_output && !session.connection.is_blocked()
        });
    }
}

fn describe_failure(error: &io::Error) -> CloseReason {
    CloseReason::new(CloseCode::ConnectionLost, error.to_string())
}
