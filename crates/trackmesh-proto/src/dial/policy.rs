//! The dial state machine.

use std::collections::VecDeque;
use std::time::Duration;

use super::backoff::{Backoff, CLIENT_CLOSED_PORT_CEILING, RELAY_CLOSED_PORT_CEILING};
use super::{ConnectFailure, DialAction, Precondition, StopReason};
use crate::{CloseCode, CloseReason, Timers, Timestamp};

/// Bounds name resolution, the TCP handshake and the TLS handshake together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one address of a name is tried before the next is tried beside it (RFC 8305).
const ADDRESS_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Decides which of its targets to dial and when, and keeps a session with one of them.
///
/// A *round* tries each target once, in order. The next attempt starts when one fails, or beside it
/// after the attempt delay. The first to connect gets the session, and the others are cancelled. A
/// session that closes before it is established is a failed attempt. Rounds are separated by a
/// backoff, and the round after an established session starts with the next target. An attempt may
/// outlast its round, so that a silent target does not delay the retry of one that has failed.
///
/// After construction and after each `handle_*` call, the driver executes every
/// [`poll_action`](Self::poll_action) in order. It calls [`handle_timeout`](Self::handle_timeout) once
/// [`poll_timeout`](Self::poll_timeout) has passed; the first deadline already has.
#[derive(Debug)]
pub struct DialPolicy {
    role: Role,
    phase: Phase,
    targets: Vec<Target>,
    /// The target with which a round starts.
    first_target: usize,
    /// Why the last session closed. A client counts only established sessions.
    last_close: Option<CloseCode>,
    backoff: Backoff,
    actions: VecDeque<DialAction>,
}

#[derive(Clone, Copy, Debug)]
enum Role {
    Client { attempt_delay: Duration, attempt_delay_after_timeout: Duration },
    Relay,
    Resolver,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Phase {
    Dialling {
        next_attempt_at: Timestamp,
    },
    /// No further session is needed.
    Connected,
    BackingOff {
        deadline: Timestamp,
    },
    AwaitingPrecondition,
    Stopped,
}

#[derive(Clone, Copy, Debug)]
struct Target {
    state: TargetState,
    /// Whether it has closed a session as `draining` since one was last established with any target.
    is_draining: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum TargetState {
    Idle,
    Connecting {
        deadline: Timestamp,
    },
    InSession {
        opened_at: Timestamp,
    },
    /// Not dialled again in this round.
    Failed(ConnectFailure),
    /// It connected, and closed the session before establishing it. It is not dialled again until the
    /// other attempts have failed or one has timed out, because each connection would cancel them.
    Rejected,
}

impl DialPolicy {
    /// Returns the policy of a client with `relay_count` relays. It stops if its first round fails, or
    /// at a refusal.
    pub fn for_client(relay_count: usize, timers: &Timers, seed: u64) -> Self {
        // The long delay respects the order of the relays (L1). After a timeout, any relay that answers
        // is better than waiting: it may work only until the silent one recovers.
        let role = Role::Client {
            attempt_delay: timers.unusable_timeout,
            attempt_delay_after_timeout: timers.heartbeat_interval,
        };
        Self::new(role, relay_count, Backoff::new(seed, CLIENT_CLOSED_PORT_CEILING))
    }

    /// Returns the policy of a relay for one peer, which is target 0. It stops only at a self-dial.
    pub fn for_peer(seed: u64) -> Self {
        Self::new(Role::Relay, 1, Backoff::new(seed, RELAY_CLOSED_PORT_CEILING))
    }

    /// Returns the policy within one attempt: a single round over the addresses of a name.
    pub fn for_addresses(address_count: usize) -> Self {
        Self::new(Role::Resolver, address_count, Backoff::new(0, CLIENT_CLOSED_PORT_CEILING))
    }

    /// Records that the attempt on `target` has connected. A dropped attempt is ignored.
    pub fn handle_connected(&mut self, now: Timestamp, target: usize) {
        if !self.targets[target].is_connecting() {
            return;
        }
        self.targets[target].state = TargetState::InSession { opened_at: now };
        self.phase = Phase::Connected;
        for (index, other) in self.targets.iter_mut().enumerate().filter(|(_, other)| other.is_connecting()) {
            other.state = TargetState::Idle;
            self.actions.push_back(DialAction::Cancel { target: index });
        }
        let is_last_resort = self.targets[target].is_draining;
        self.actions.push_back(DialAction::OpenSession { target, is_last_resort });
    }

    /// Records that the attempt on `target` has failed. A dropped attempt is ignored.
    pub fn handle_connect_failure(&mut self, now: Timestamp, target: usize, failure: ConnectFailure) {
        if !self.targets[target].is_connecting() {
            return;
        }
        if matches!(self.phase, Phase::Dialling { .. }) {
            self.targets[target].state = TargetState::Failed(failure);
            self.advance_round(now);
        } else {
            // The attempt's round has ended, and the next has not started.
            self.targets[target].state = TargetState::Idle;
        }
    }

    /// Records that the session with `target` has closed with `reason`.
    ///
    /// # Panics
    ///
    /// If `target` has no session from [`DialAction::OpenSession`].
    pub fn handle_session_closed(
        &mut self,
        now: Timestamp,
        target: usize,
        reason: &CloseReason,
        was_established: bool,
    ) {
        let state = std::mem::replace(&mut self.targets[target].state, TargetState::Idle);
        let TargetState::InSession { opened_at } = state else {
            panic!("`target` {target} is {state:?}, expected a session")
        };
        let (code, duration) = (reason.code, now.duration_since(opened_at));
        match (self.role, code) {
            (Role::Relay, CloseCode::SelfDial) => self.stop_dialling(StopReason::Refused(reason.clone())),
            (Role::Relay, _) => {
                if !was_established && code != CloseCode::DuplicateSession {
                    self.actions.push_back(DialAction::ReportFailedRound);
                }
                self.finish_session(now, target, code, duration);
            }
            _ if code.is_refusal() => self.stop_dialling(StopReason::Refused(reason.clone())),
            _ => {
                if was_established {
                    self.targets.iter_mut().for_each(|other| other.is_draining = false);
                    self.finish_session(now, target, code, duration);
                } else {
                    self.targets[target].state = TargetState::Rejected;
                    self.advance_round(now);
                }
                self.targets[target].is_draining |= code == CloseCode::Draining;
            }
        }
    }

    /// Starts the round that [`DialAction::Await`] has delayed, if there is one.
    pub fn handle_precondition_met(&mut self, now: Timestamp) {
        if self.phase == Phase::AwaitingPrecondition {
            self.advance_round(now);
        }
    }

    /// Processes every timer whose deadline is at or before `now`.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        for target in 0..self.targets.len() {
            if self.targets[target].get_deadline().is_some_and(|deadline| deadline <= now) {
                self.actions.push_back(DialAction::TimeOut { target, timeout: CONNECT_TIMEOUT });
                for other in self.targets.iter_mut().filter(|other| other.state == TargetState::Rejected) {
                    other.state = TargetState::Failed(ConnectFailure::Other);
                }
                self.handle_connect_failure(now, target, ConnectFailure::Other);
            }
        }
        match self.phase {
            Phase::Dialling { next_attempt_at } if next_attempt_at <= now => self.advance_round(now),
            Phase::BackingOff { deadline } if deadline <= now => self.finish_backoff(now),
            _ => {}
        }
    }

    /// Returns the oldest action that the driver has not executed.
    pub fn poll_action(&mut self) -> Option<DialAction> {
        self.actions.pop_front()
    }

    /// Returns the deadline for `handle_timeout`, or [`Timestamp::MAX`] if there is none.
    pub fn poll_timeout(&self) -> Timestamp {
        let phase_deadline = match self.phase {
            Phase::Dialling { next_attempt_at: deadline } | Phase::BackingOff { deadline } => deadline,
            Phase::Connected | Phase::AwaitingPrecondition | Phase::Stopped => Timestamp::MAX,
        };
        self.targets.iter().filter_map(Target::get_deadline).fold(phase_deadline, Ord::min)
    }

    /// Returns whether [`DialAction::Stop`] has been queued.
    pub fn is_stopped(&self) -> bool {
        self.phase == Phase::Stopped
    }

    fn new(role: Role, target_count: usize, backoff: Backoff) -> Self {
        Self {
            role,
            phase: Phase::Dialling { next_attempt_at: Timestamp::ZERO },
            targets: vec![Target { state: TargetState::Idle, is_draining: false }; target_count],
            first_target: 0,
            last_close: None,
            backoff,
            actions: VecDeque::new(),
        }
    }

    /// Starts the next attempt, or ends the round.
    fn advance_round(&mut self, now: Timestamp) {
        let mut order = (self.first_target..self.targets.len()).chain(0..self.first_target);
        if let Some(target) = order.find(|target| self.targets[*target].state == TargetState::Idle) {
            self.targets[target].state = TargetState::Connecting { deadline: now + CONNECT_TIMEOUT };
            self.phase = Phase::Dialling { next_attempt_at: now + self.get_attempt_delay() };
            return self.actions.push_back(DialAction::Connect { target });
        }
        let can_retry = matches!(self.role, Role::Relay) || self.last_close.is_some();
        let has_attempt = self.targets.iter().any(Target::is_connecting);
        if can_retry && (!has_attempt || self.targets.iter().any(Target::has_failed)) {
            self.fail_round(now);
        } else if has_attempt {
            self.phase = Phase::Dialling { next_attempt_at: Timestamp::MAX };
        } else {
            self.stop_dialling(StopReason::Unreachable);
        }
    }

    fn get_attempt_delay(&self) -> Duration {
        let has_timed_out = self.last_close.is_some_and(CloseCode::is_timeout);
        match self.role {
            Role::Client { attempt_delay_after_timeout, .. } if has_timed_out => attempt_delay_after_timeout,
            Role::Client { attempt_delay, .. } => attempt_delay,
            Role::Relay => CONNECT_TIMEOUT,
            Role::Resolver => ADDRESS_ATTEMPT_DELAY,
        }
    }

    fn fail_round(&mut self, now: Timestamp) {
        if self.targets.iter().any(|target| target.state == TargetState::Failed(ConnectFailure::ClosedPort)) {
            self.backoff.handle_closed_port();
        }
        self.actions.push_back(DialAction::ReportFailedRound);
        self.start_backoff(now, Duration::ZERO);
    }

    fn finish_session(&mut self, now: Timestamp, target: usize, code: CloseCode, duration: Duration) {
        self.last_close = Some(code);
        self.first_target = (target + 1) % self.targets.len();
        self.start_backoff(now, duration);
    }

    fn start_backoff(&mut self, now: Timestamp, session_duration: Duration) {
        let has_attempt = self.targets.iter().any(Target::is_connecting);
        for target in &mut self.targets {
            if target.has_failed() || (target.state == TargetState::Rejected && !has_attempt) {
                target.state = TargetState::Idle;
            }
        }
        self.phase = Phase::BackingOff { deadline: now + self.backoff.next_delay(session_duration) };
    }

    fn finish_backoff(&mut self, now: Timestamp) {
        let precondition = match self.role {
            Role::Client { .. } => Precondition::InputResumed,
            Role::Relay if self.last_close.take() == Some(CloseCode::DuplicateSession) => {
                Precondition::PeerUnlinked
            }
            _ => return self.advance_round(now),
        };
        self.phase = Phase::AwaitingPrecondition;
        self.actions.push_back(DialAction::Await(precondition));
    }

    fn stop_dialling(&mut self, reason: StopReason) {
        self.phase = Phase::Stopped;
        self.actions.push_back(DialAction::Stop(reason));
    }
}

impl Target {
    fn get_deadline(&self) -> Option<Timestamp> {
        if let TargetState::Connecting { deadline } = self.state { Some(deadline) } else { None }
    }

    fn is_connecting(&self) -> bool {
        self.get_deadline().is_some()
    }

    fn has_failed(&self) -> bool {
        matches!(self.state, TargetState::Failed(_))
    }
}
