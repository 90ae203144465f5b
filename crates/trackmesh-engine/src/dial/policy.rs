//! The dial state machine.

use std::collections::VecDeque;
use std::time::Duration;

use super::backoff::{Backoff, CLIENT_CLOSED_PORT_CEILING, MAX_REDIAL_DELAY, RELAY_CLOSED_PORT_CEILING};
use super::{ConnectFailure, DialAction, Precondition, StopReason};
use crate::{CloseCode, CloseReason, Timers, Timestamp};

/// Bounds the TCP handshake and the TLS handshake together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the delay that a relay can request.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);
/// How long one address of a name is tried before the next is tried beside it (RFC 8305).
const ADDRESS_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Decides when to dial each of its targets, and keeps a session with all of them.
///
/// The first attempts start in order: each when the one before has a result, or beside it after the
/// attempt delay. From the first established session, each target is redialled with its own backoff.
///
/// After construction and after each `handle_*` call, the driver executes every
/// [`poll_action`](Self::poll_action) in order. It calls [`handle_timeout`](Self::handle_timeout) once
/// [`poll_timeout`](Self::poll_timeout) has passed; the first deadline already has.
#[derive(Debug)]
pub struct DialPolicy {
    role: Role,
    targets: Vec<Target>,
    attempt_delay: Duration,
    retention: Duration,
    /// When the next target gets its first attempt.
    next_start_at: Timestamp,
    may_redial: bool,
    /// The reason to stop if no other first attempt succeeds.
    first_refusal: Option<CloseReason>,
    is_stopped: bool,
    actions: VecDeque<DialAction>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Role {
    Client,
    Relay,
    Resolver,
}

#[derive(Debug)]
struct Target {
    state: TargetState,
    backoff: Backoff,
    /// Until when it counts as a relay that accepts this client, although its established session has closed.
    accepts_until: Timestamp,
    /// Whether its next attempt is late because another target had a session.
    is_postponed: bool,
    is_crowded: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum TargetState {
    Unstarted,
    Connecting { deadline: Timestamp },
    InSession { opened_at: Timestamp, is_established: bool },
    BackingOff { deadline: Timestamp, precondition: Option<Precondition> },
    AwaitingPrecondition,
}

impl DialPolicy {
    /// Returns the policy of a client with `relay_count` relays. It stops if the first attempt on each
    /// fails, or at the refusal of an active session. A refused handshake does not stop it while another relay may return.
    pub fn for_client(relay_count: usize, timers: &Timers, seed: u64) -> Self {
        Self {
            retention: timers.retention,
            ..Self::new(Role::Client, relay_count, timers.unusable_timeout, seed)
        }
    }

    /// Returns the policy of a relay for one peer, which is target 0. It stops only at a self-dial.
    pub fn for_peer(seed: u64) -> Self {
        Self::new(Role::Relay, 1, Duration::ZERO, seed)
    }

    /// Returns the policy within one attempt: it tries the addresses of a name once, until one connects.
    pub fn for_addresses(address_count: usize) -> Self {
        Self::new(Role::Resolver, address_count, ADDRESS_ATTEMPT_DELAY, 0)
    }

    /// Stops the timeout of the attempt on `target`. The system's resolver has its own, for each name server.
    pub fn handle_lookup_started(&mut self, target: usize) {
        self.targets[target].state = TargetState::Connecting { deadline: Timestamp::MAX };
    }

    /// Starts the timeout of the attempt on `target` again.
    pub fn handle_lookup_finished(&mut self, now: Timestamp, target: usize) {
        self.targets[target].state = TargetState::Connecting { deadline: now + CONNECT_TIMEOUT };
    }

    /// Records that the attempt on `target` has connected.
    pub fn handle_connected(&mut self, now: Timestamp, target: usize) {
        self.targets[target].state = TargetState::InSession { opened_at: now, is_established: false };
        self.targets[target].is_postponed = false;
        self.actions.push_back(DialAction::OpenSession { target });
    }

    /// Records that the peer of the session with `target` has accepted it.
    pub fn handle_established(&mut self, now: Timestamp, target: usize) {
        if let TargetState::InSession { is_established, .. } = &mut self.targets[target].state {
            (*is_established, self.may_redial) = (true, true);
            self.start_next_target(now);
        }
    }

    /// Records that the attempt on `target` has failed.
    pub fn handle_connect_failure(&mut self, now: Timestamp, target: usize, failure: ConnectFailure) {
        // Thousands of clients of a crashed relay would otherwise take the CPU time that their failover needs.
        let is_postponed = failure == ConnectFailure::ClosedPort && self.has_established_session();
        self.targets[target].is_postponed = is_postponed;
        if is_postponed {
            self.targets[target].backoff.postpone_dial();
        } else if failure == ConnectFailure::ClosedPort {
            self.targets[target].backoff.handle_closed_port();
        }
        self.actions.extend(self.may_redial.then_some(DialAction::ReportFailure));
        self.start_backoff(now, target, Duration::ZERO, None);
        self.postpone_crowded_target(now, target);
    }

    /// The dials of a crowded relay's clients would compete with their failover, and their handshakes with each other.
    fn postpone_crowded_target(&mut self, now: Timestamp, target: usize) {
        let has_other_session = self.has_established_session();
        if let Target {
            state: TargetState::BackingOff { deadline, .. },
            backoff,
            is_postponed,
            is_crowded: true,
            ..
        } = &mut self.targets[target]
            && has_other_session
        {
            (*deadline, *is_postponed) = (now + backoff.draw_crowded_delay(), true);
        }
    }

    /// Records whether `target` had thousands of clients. It precedes [`Self::handle_session_closed`] of an established session.
    pub fn set_crowded(&mut self, target: usize, is_crowded: bool) {
        self.targets[target].is_crowded = is_crowded;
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
        is_standby: bool,
    ) {
        let TargetState::InSession { opened_at, is_established } = self.targets[target].state else {
            panic!("`target` {target} is {:?}, expected a session", self.targets[target].state)
        };
        if reason.code.is_refusal() {
            self.targets[target].accepts_until = Timestamp::ZERO;
        } else if is_established {
            self.targets[target].accepts_until = now + self.retention;
        }
        let is_accepted_elsewhere =
            || self.has_established_session() || self.targets.iter().any(|other| now < other.accepts_until);
        let is_refused = match self.role {
            Role::Relay => reason.code == CloseCode::SelfDial,
            Role::Client | Role::Resolver => {
                reason.code.is_refusal() && !is_standby && (is_established || !is_accepted_elsewhere())
            }
        };
        let has_pending_attempt = self.targets.iter().enumerate().any(|(index, other)| {
            index != target
                && matches!(other.state, TargetState::Connecting { .. } | TargetState::InSession { .. })
        });
        if is_refused && !self.may_redial && has_pending_attempt {
            self.first_refusal.get_or_insert_with(|| reason.clone());
        } else if is_refused {
            return self.stop_dialling(StopReason::Refused(reason.clone()));
        }
        let precondition = (reason.code == CloseCode::DuplicateSession).then_some(Precondition::PeerUnlinked);
        self.actions.extend(
            (self.may_redial && !is_established && precondition.is_none())
                .then_some(DialAction::ReportFailure),
        );
        self.start_backoff(now, target, now.duration_since(opened_at), precondition);
        let has_other_session = self.has_established_session();
        match (reason.retry_after, &mut self.targets[target].state) {
            (Some(delay), TargetState::BackingOff { deadline, .. }) => {
                *deadline = now + delay.min(MAX_RETRY_AFTER)
            }
            (None, _) if is_established && !(is_standby && has_other_session) => {
                self.cancel_retry_delays(now)
            }
            _ => {}
        }
        if reason.retry_after.is_none() {
            self.postpone_crowded_target(now, target);
        }
    }

    /// A client that has lost its session resumes at once, even at a relay that has refused it as a new subscriber (L9).
    fn cancel_retry_delays(&mut self, now: Timestamp) {
        for Target { state, backoff, is_postponed, .. } in &mut self.targets {
            if let TargetState::BackingOff { deadline, .. } = state
                && (std::mem::take(is_postponed) || *deadline > now + MAX_REDIAL_DELAY)
            {
                *deadline = now + backoff.next_delay(Duration::MAX);
            }
        }
    }

    /// Starts the attempts that [`DialAction::Await`] has delayed.
    pub fn handle_precondition_met(&mut self, now: Timestamp) {
        while let Some(target) = self.find_target(TargetState::AwaitingPrecondition) {
            self.start_attempt(now, target);
        }
    }

    /// Processes every timer whose deadline is at or before `now`.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        for target in 0..self.targets.len() {
            match self.targets[target].state {
                state if self.get_deadline(state) > now => {}
                TargetState::Connecting { .. } => {
                    self.actions.push_back(DialAction::TimeOut { target, timeout: CONNECT_TIMEOUT });
                    self.handle_connect_failure(now, target, ConnectFailure::Other);
                }
                TargetState::BackingOff { precondition: Some(precondition), .. } => {
                    self.targets[target].state = TargetState::AwaitingPrecondition;
                    self.actions.push_back(DialAction::Await(precondition));
                }
                TargetState::Unstarted => self.start_next_target(now),
                _ => self.start_attempt(now, target),
            }
        }
    }

    /// Returns the oldest action that the driver has not executed.
    pub fn poll_action(&mut self) -> Option<DialAction> {
        self.actions.pop_front()
    }

    /// Returns the deadline for `handle_timeout`, or [`Timestamp::MAX`] if there is none.
    pub fn poll_timeout(&self) -> Timestamp {
        self.targets.iter().map(|target| self.get_deadline(target.state)).min().unwrap_or(Timestamp::MAX)
    }

    /// Returns whether [`DialAction::Stop`] has been queued.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    fn new(role: Role, target_count: usize, attempt_delay: Duration, seed: u64) -> Self {
        let ceiling =
            if role == Role::Relay { RELAY_CLOSED_PORT_CEILING } else { CLIENT_CLOSED_PORT_CEILING };
        let create_target = |index| Target {
            state: TargetState::Unstarted,
            backoff: Backoff::new(seed ^ index, ceiling),
            accepts_until: Timestamp::ZERO,
            is_postponed: false,
            is_crowded: false,
        };
        let targets = (0..target_count as u64).map(create_target).collect();
        let (next_start_at, is_stopped, actions) = Default::default();
        let mut policy = Self {
            role,
            targets,
            attempt_delay,
            retention: Duration::ZERO,
            next_start_at,
            may_redial: role == Role::Relay,
            first_refusal: None,
            is_stopped,
            actions,
        };
        if target_count == 0 {
            policy.stop_dialling(StopReason::Unreachable);
        }
        policy
    }

    fn get_deadline(&self, state: TargetState) -> Timestamp {
        match state {
            _ if self.is_stopped => Timestamp::MAX,
            TargetState::Unstarted => self.next_start_at,
            TargetState::Connecting { deadline } => deadline,
            TargetState::BackingOff { deadline, .. } if self.may_redial => deadline,
            _ => Timestamp::MAX,
        }
    }

    fn has_established_session(&self) -> bool {
        self.targets
            .iter()
            .any(|target| matches!(target.state, TargetState::InSession { is_established: true, .. }))
    }

    fn find_target(&self, state: TargetState) -> Option<usize> {
        self.targets.iter().position(|target| target.state == state)
    }

    fn start_next_target(&mut self, now: Timestamp) {
        if let Some(target) = self.find_target(TargetState::Unstarted) {
            self.next_start_at = now + self.attempt_delay;
            self.start_attempt(now, target);
        }
    }

    fn start_attempt(&mut self, now: Timestamp, target: usize) {
        self.targets[target].state = TargetState::Connecting { deadline: now + CONNECT_TIMEOUT };
        self.actions.push_back(DialAction::Connect { target });
    }

    fn start_backoff(
        &mut self,
        now: Timestamp,
        target: usize,
        session_duration: Duration,
        precondition: Option<Precondition>,
    ) {
        let precondition =
            if self.role == Role::Client { Some(Precondition::InputResumed) } else { precondition };
        let Target { state, backoff, .. } = &mut self.targets[target];
        *state =
            TargetState::BackingOff { deadline: now + backoff.next_delay(session_duration), precondition };
        self.start_next_target(now);
        if !self.may_redial
            && self.targets.iter().all(|target| matches!(target.state, TargetState::BackingOff { .. }))
        {
            let reason = self.first_refusal.take().map_or(StopReason::Unreachable, StopReason::Refused);
            self.stop_dialling(reason);
        }
    }

    fn stop_dialling(&mut self, reason: StopReason) {
        self.is_stopped = true;
        self.actions.push_back(DialAction::Stop(reason));
    }
}
