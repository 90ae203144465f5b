//! The protocol state machine, and its side of each session: it turns the shards' events into input, and output
//! into their commands. It does no I/O.

use std::collections::VecDeque;
use std::mem::{replace, take};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::{
    CloseCode, CloseReason, Credential, Endpoint, OutputStatus, PeerKind, RelayCore, RelayId, SessionEvent,
    SessionId, SessionOptions, SharedRuns, Timestamp,
};
use trackmesh_transport::Connection;

use super::balancer::Move;
use super::channel::MessageBatch;
use super::session_cost::SessionCost;
use super::shard::{Command, Event, Socket};
use super::turn_queue::{Priority, TurnQueue};
use super::{ClosedSession, EstablishedSession, OpenSession};

/// Bounds how long a move keeps a shard from its other sessions: about 2 µs for each.
const MAX_SESSIONS_PER_MOVE: usize = 1024;
/// A move costs a session its position in the queues, so one that kept moving under overload would never be served.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(2);
/// With two batches, one link gets half of what many saturated inputs do (`journal/cache-collapse.md`).
const MAX_FAVOURED_BATCH_COUNT: u8 = 12;

pub(super) struct Scheduler {
    pub core: RelayCore,
    /// The first is that of the protocol thread.
    pub shards: Vec<ShardState>,
    sessions: FxHashMap<SessionId, Session>,
    /// The sessions that are not read until the state machine has decoded more of their input.
    paused_sessions: VecDeque<SessionId>,
    id_conflicts: mpsc::Sender<RelayId>,
}

#[derive(Default)]
pub(super) struct ShardState {
    /// The commands that have not been passed to the shard.
    pub commands: MessageBatch<Command>,
    /// The sessions that have output. An entry is stale unless its session is queued on this shard.
    output_queue: TurnQueue<SessionId>,
    pub session_count: usize,
    pub is_barrier_pending: bool,
    /// As of the last barrier.
    pub busy_duration: Duration,
    /// See [`RelayCore::is_evicting_unsent_records`].
    pub favours_output: bool,
}

impl ShardState {
    /// Returns whether [`Scheduler::write_batch`] has work.
    pub fn has_output(&self) -> bool {
        !self.output_queue.is_empty() && !self.commands.is_full()
    }

    pub fn count_queued_sessions(&self) -> usize {
        self.output_queue.len()
    }
}

struct Session {
    /// The shard that has the socket, or that gets it next.
    shard: usize,
    /// Whether [`Event::Removed`] is awaited. No command is sent meanwhile.
    is_removing: bool,
    /// Until then, it moves only if all sessions of its shard do.
    next_move_at: Timestamp,
    is_link: bool,
    is_input_paused: bool,
    has_output: bool,
    /// Whether the last batch left output behind.
    has_backlog: bool,
    is_queued: bool,
    /// The batches that the socket has not accepted yet.
    pending_batch_count: u8,
    batch_bytes: usize,
    cost: SessionCost,
    observer: Box<Observer>,
}

/// The other end of an [`OpenSession`]. A failed send loses only a notification that nobody awaits.
struct Observer {
    established_sender: Option<oneshot::Sender<EstablishedSession>>,
    /// Reported when the socket returns.
    close: Option<ClosedSession>,
    closed_sender: oneshot::Sender<(ClosedSession, Connection)>,
    proof_sender: watch::Sender<Vec<u8>>,
}

/// Returns whether a session is known to be between relays before its `HELLO`.
pub(super) fn is_relay_link(options: &SessionOptions) -> bool {
    options.is_dialler || matches!(options.credential, Credential::Relay(_))
}

impl Scheduler {
    pub fn new(core: RelayCore, id_conflicts: mpsc::Sender<RelayId>) -> Self {
        let (sessions, paused_sessions) = Default::default();
        Self { core, shards: vec![ShardState::default()], sessions, paused_sessions, id_conflicts }
    }

    pub fn open_session(
        &mut self,
        now: Timestamp,
        connection: Connection,
        options: SessionOptions,
        shard: usize,
    ) -> OpenSession {
        let (established_sender, established) = oneshot::channel();
        let (closed_sender, closed) = oneshot::channel();
        let (proof_sender, certificate_proofs) = watch::channel(Vec::new());
        let observer = Observer {
            established_sender: Some(established_sender),
            close: None,
            closed_sender,
            proof_sender,
        };
        let is_link = is_relay_link(&options);
        let session = Session {
            shard,
            is_removing: false,
            next_move_at: Timestamp::ZERO,
            is_link,
            is_input_paused: false,
            has_output: false,
            has_backlog: false,
            is_queued: false,
            pending_batch_count: 0,
            batch_bytes: connection.get_batch_bytes(),
            cost: SessionCost::default(),
            observer: Box::new(observer),
        };
        let id = self.core.open_session(now, options);
        self.sessions.insert(id, session);
        self.shards[shard].session_count += 1;
        self.shards[shard].commands.push(Command::Insert(id, Socket::new(connection, is_link)));
        OpenSession { id, established, closed, certificate_proofs }
    }

    pub fn close_all_sessions(&mut self, now: Timestamp, reason: &CloseReason) {
        self.sessions.keys().for_each(|id| self.core.close_session(now, *id, reason.clone()));
    }

    /// `payload` is that of `event`, which comes from `shard`.
    pub fn handle_event(&mut self, now: Timestamp, shard: usize, event: Event, payload: &[u8]) {
        match event {
            Event::Input(id) => self.handle_input(now, id, payload),
            Event::Written { session: id, batch_count, next_batch_bytes } => {
                let session = self.sessions.get_mut(&id).expect("an event precedes the session's `Removed`");
                session.pending_batch_count -= batch_count;
                session.batch_bytes = next_batch_bytes;
                session.schedule_output(id, &mut self.shards);
            }
            Event::Failed(id, error) => {
                self.core.close_session(
                    now,
                    id,
                    CloseReason::new(CloseCode::ConnectionLost, error.to_string()),
                );
                self.collect_core_events(now);
            }
            Event::Removed(id, socket) => self.handle_removed(id, socket),
            Event::BarrierPassed { busy_duration } => {
                (self.shards[shard].is_barrier_pending, self.shards[shard].busy_duration) =
                    (false, busy_duration);
            }
        }
    }

    pub fn handle_input(&mut self, now: Timestamp, id: SessionId, input: &[u8]) {
        self.core.handle_input(now, id, input);
        self.collect_core_events(now);
        let session = self.sessions.get_mut(&id).expect("an event precedes the session's `Removed`");
        session.cost.add_transfer(now, input.len());
        if session.is_queued && !session.is_link {
            self.shards[session.shard].output_queue.push(id, Priority::Reply);
        }
        if !self.core.has_input_capacity(id) && !replace(&mut session.is_input_paused, true) {
            session.send_command(Command::SetInputPaused(id, true), &mut self.shards);
            self.paused_sessions.push_back(id);
        }
    }

    pub fn has_paused_sessions(&self) -> bool {
        !self.paused_sessions.is_empty()
    }

    /// Decodes more of the input of one paused session, and resumes it if that has made room.
    pub fn decode_paused_session(&mut self, now: Timestamp) {
        let Some(id) = self.paused_sessions.pop_front() else { return };
        self.core.handle_input(now, id, &[]);
        if !self.core.has_input_capacity(id) {
            self.paused_sessions.push_back(id);
        } else if let Some(session) = self.sessions.get_mut(&id) {
            session.is_input_paused = false;
            session.send_command(Command::SetInputPaused(id, false), &mut self.shards);
        }
    }

    /// Adds the batch of the next session of `shard` to its commands. Returns false if it has none, or no room.
    pub fn write_batch(&mut self, now: Timestamp, shard: usize) -> bool {
        let state = &mut self.shards[shard];
        let (id, session) = loop {
            let Some(id) = state.has_output().then(|| state.output_queue.pop()).flatten() else {
                return false;
            };
            match self.sessions.get_mut(&id) {
                Some(session) if session.is_queued && session.shard == shard => break (id, session),
                _ => {}
            }
        };
        let output = &mut state.commands.payloads;
        let start = output.len();
        let (status, runs) = match shard {
            0 => (self.core.poll_output(now, id, output, start + session.batch_bytes), SharedRuns::default()),
            _ => self.core.poll_shared_output(now, id, output, start + session.batch_bytes),
        };
        session.has_output = status == OutputStatus::More;
        (session.is_queued, session.has_backlog) = (false, session.has_output);
        if let byte_count @ 1.. = output.len() - start + runs.count_bytes() {
            session.pending_batch_count += 1;
            session.cost.add_transfer(now, byte_count);
            state.commands.referenced_bytes += runs.count_bytes();
            state.commands.push(Command::Write(id, runs));
        }
        session.schedule_output(id, &mut self.shards);
        self.collect_core_events(now);
        true
    }

    /// Starts to move sessions. Returns the fraction of the source's load that they make.
    pub fn move_sessions(&mut self, now: Timestamp, Move { source, target, fraction }: Move) -> f64 {
        let is_movable = |session: &Session| session.shard == source && !session.is_removing;
        let costs = self
            .sessions
            .values()
            .filter(|session| is_movable(session))
            .map(|session| session.cost.get_cost(now));
        let total_cost = costs.sum::<u64>();
        let (max_cost, mut moved_cost, mut moved_count) =
            ((total_cost as f64 * fraction).round() as u64, 0, 0);
        for (id, session) in self.sessions.iter_mut().filter(|(_, session)| is_movable(session)) {
            if let cost = session.cost.get_cost(now)
                && moved_cost + cost <= max_cost
                && (fraction >= 1.0 || now >= session.next_move_at)
                && moved_count < MAX_SESSIONS_PER_MOVE
            {
                (moved_cost, moved_count) = (moved_cost + cost, moved_count + 1);
                session.start_removal(*id, &mut self.shards);
                (session.shard, session.next_move_at) = (target, now + MIN_MOVE_INTERVAL);
            }
        }
        self.shards[source].session_count -= moved_count;
        self.shards[target].session_count += moved_count;
        moved_cost as f64 / total_cost.max(1) as f64
    }

    /// Passes the socket to its next shard, or to the main thread if the session has closed.
    fn handle_removed(&mut self, id: SessionId, mut socket: Socket) {
        let session = self.sessions.get_mut(&id).expect("a socket is removed once for each `Insert`");
        if let Some(close) = session.observer.close.take() {
            self.shards[session.shard].session_count -= 1;
            let session = self.sessions.remove(&id).expect("the session was just found");
            _ = session.observer.closed_sender.send((close, socket.connection));
            return;
        }
        (session.is_removing, socket.is_link, socket.is_input_paused) =
            (false, session.is_link, session.is_input_paused);
        session.send_command(Command::Insert(id, socket), &mut self.shards);
        session.schedule_output(id, &mut self.shards);
        if session.is_queued {
            self.shards[session.shard].output_queue.push(id, Priority::Reply);
        }
    }

    /// Call it after each other call of the state machine that takes `&mut self`.
    pub fn collect_core_events(&mut self, now: Timestamp) {
        while let Some(id) = self.core.poll_writable(now) {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.has_output = true;
                session.schedule_output(id, &mut self.shards);
            }
        }
        while let Some(event) = self.core.poll_session_event() {
            self.handle_session_event(event);
        }
    }

    fn handle_session_event(&mut self, event: SessionEvent) {
        const SESSION_EXISTS: &str = "a session is removed after its `Closed`, which is its last event";
        match event {
            SessionEvent::Established { session: id, peer, kind, token_identity } => {
                let session = self.sessions.get_mut(&id).expect(SESSION_EXISTS);
                if kind != PeerKind::Subscriber && !replace(&mut session.is_link, true) {
                    session.send_command(Command::MarkAsLink(id), &mut self.shards);
                }
                if let Some(sender) = take(&mut session.observer.established_sender) {
                    _ = sender.send(EstablishedSession { peer, kind, token_identity });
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
                let session = self.sessions.get_mut(&id).expect(SESSION_EXISTS);
                session.observer.close =
                    Some(ClosedSession { peer, token_identity, reason, is_remote, final_output });
                session.start_removal(id, &mut self.shards);
            }
            SessionEvent::CertificateReceived { session: id, proof } => {
                _ = self.sessions[&id].observer.proof_sender.send(proof);
            }
            // A full queue loses only a repeated log line.
            SessionEvent::RelayIdConflict { id } => _ = self.id_conflicts.try_send(id),
            SessionEvent::TokenRefused { .. } => unreachable!("only a client emits this event"),
        }
    }
}

impl Session {
    /// A command for a socket that is between shards is dropped, and [`Scheduler::handle_removed`] applies its effect.
    fn send_command(&self, command: Command, shards: &mut [ShardState]) {
        if !self.is_removing {
            shards[self.shard].commands.push(command);
        }
    }

    fn start_removal(&mut self, id: SessionId, shards: &mut [ShardState]) {
        self.send_command(Command::Remove(id), shards);
        (self.is_removing, self.is_queued) = (true, false);
    }

    /// Output is built only when the socket has accepted the previous batch, so that nothing queues ahead of a
    /// marker. A fast link has two batches, so that its worker need not wait for this thread.
    fn schedule_output(&mut self, id: SessionId, shards: &mut [ShardState]) {
        let max_pending_count = match self.batch_bytes > MAX_BATCH_BYTES && self.shard > 0 {
            true if self.is_link && shards[self.shard].favours_output => MAX_FAVOURED_BATCH_COUNT,
            true => 2,
            false => 1,
        };
        let is_ready = self.has_output && !self.is_removing && self.pending_batch_count < max_pending_count;
        if is_ready && !replace(&mut self.is_queued, true) {
            shards[self.shard].output_queue.push(id, Priority::new(self.is_link, self.has_backlog));
        }
    }
}
