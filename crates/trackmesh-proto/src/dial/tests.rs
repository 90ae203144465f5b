use std::time::Duration;

use super::*;
use crate::{CloseCode, CloseReason, Timers, Timestamp};
use Host::{Closed, Closing, Open, Silent};

/// How a target answers an attempt, with no delay.
#[derive(Clone, Copy)]
enum Host {
    Open,
    /// Accepts the connection, and closes the session before it is established.
    Closing(CloseCode),
    Closed,
    Silent,
}

struct Driver {
    policy: DialPolicy,
    hosts: Vec<Host>,
    now: Timestamp,
    is_precondition_met: bool,
    session_target: Option<usize>,
    /// The actions of the last `run_for`, with the milliseconds since its start.
    actions: Vec<(u128, DialAction)>,
}

impl Driver {
    fn new(policy: DialPolicy, hosts: &[Host]) -> Self {
        let (hosts, now) = (hosts.to_vec(), Timestamp::ZERO);
        Self { policy, hosts, now, is_precondition_met: true, session_target: None, actions: Vec::new() }
    }

    fn for_client(hosts: &[Host]) -> Self {
        Self::new(DialPolicy::for_client(hosts.len(), &Timers::default(), 1), hosts)
    }

    /// Returns a client whose established session with target 0 has just closed with `code`.
    fn for_closed_client(code: CloseCode, hosts: &[Host]) -> Self {
        let mut driver = Self::for_client(&vec![Open; hosts.len()]);
        driver.run_for(1_000);
        driver.close_session(code, true);
        driver.hosts = hosts.to_vec();
        driver
    }

    fn close_session(&mut self, code: CloseCode, was_established: bool) {
        let (target, reason) = (self.session_target.take().unwrap(), CloseReason::new(code, ""));
        self.policy.handle_session_closed(self.now, target, &reason, was_established);
    }

    fn run_for(&mut self, duration_ms: u64) {
        let (start, end) = (self.now, self.now + Duration::from_millis(duration_ms));
        self.actions.clear();
        while self.now < end {
            self.policy.handle_timeout(self.now);
            while let Some(action) = self.policy.poll_action() {
                self.execute_action(&action);
                self.actions.push((self.now.duration_since(start).as_millis(), action));
            }
            assert!(self.policy.poll_timeout() > self.now, "{:?}", self.policy);
            self.now = self.policy.poll_timeout().min(end);
        }
    }

    fn execute_action(&mut self, action: &DialAction) {
        match *action {
            DialAction::Connect { target } => match self.hosts[target] {
                Open | Closing(_) => self.policy.handle_connected(self.now, target),
                Closed => self.policy.handle_connect_failure(self.now, target, ConnectFailure::ClosedPort),
                Silent => {}
            },
            DialAction::OpenSession { target, is_last_resort } => {
                self.session_target = Some(target);
                if let (Closing(code), false) = (self.hosts[target], is_last_resort) {
                    self.close_session(code, false);
                }
            }
            DialAction::Await(_) if self.is_precondition_met => self.policy.handle_precondition_met(self.now),
            _ => {}
        }
    }

    fn list_times(&self, expected: DialAction) -> Vec<u128> {
        self.actions.iter().filter(|(_, action)| *action == expected).map(|(time, _)| *time).collect()
    }

    fn list_connect_times(&self, target: usize) -> Vec<u128> {
        self.list_times(DialAction::Connect { target })
    }
}

#[test]
fn closed_port_costs_no_time_and_silence_costs_one_attempt_delay() {
    let hosts = [Closed, Silent, Open, Open];
    for (mut driver, delay_ms) in
        [(Driver::for_client(&hosts), 750), (Driver::new(DialPolicy::for_addresses(4), &hosts), 250)]
    {
        driver.run_for(10_000);

        let expected = [
            (0, DialAction::Connect { target: 0 }),
            (0, DialAction::Connect { target: 1 }),
            (delay_ms, DialAction::Connect { target: 2 }),
            (delay_ms, DialAction::Cancel { target: 1 }),
            (delay_ms, DialAction::OpenSession { target: 2, is_last_resort: false }),
        ];
        assert_eq!(driver.actions, expected);
    }
}

#[test]
fn result_of_a_cancelled_attempt_is_ignored() {
    let mut driver = Driver::for_client(&[Silent, Open]);
    driver.run_for(1_000);

    driver.policy.handle_connected(driver.now, 0);
    driver.policy.handle_connect_failure(driver.now, 0, ConnectFailure::Other);

    assert_eq!((driver.policy.poll_action(), driver.policy.poll_timeout()), (None, Timestamp::MAX));
}

#[test]
fn first_connect_stops_once_every_relay_has_failed() {
    let mut driver = Driver::for_client(&[Closed, Closing(CloseCode::TooManySessions), Silent]);

    driver.run_for(20_000);

    assert_eq!([0, 1, 2].map(|target| driver.list_connect_times(target)), [[0]; 3]);
    assert_eq!(driver.actions.last(), Some(&(5_000, DialAction::Stop(StopReason::Unreachable))));
}

#[test]
fn reconnect_starts_with_the_next_relay_and_staggers_less_after_a_timeout() {
    for (code, delay_ms) in [(CloseCode::ConnectionLost, 750), (CloseCode::ReceiveTimeout, 250)] {
        let mut driver = Driver::for_closed_client(code, &[Silent; 3]);

        driver.run_for(4_000);

        let start = driver.list_connect_times(1)[0];
        assert!(start <= 20, "{start}");
        assert_eq!(
            [2, 0].map(|target| driver.list_connect_times(target)),
            [[start + delay_ms], [start + 2 * delay_ms]]
        );
    }
}

#[test]
fn closed_port_is_redialled_while_a_silent_attempt_is_pending() {
    let mut driver = Driver::for_closed_client(CloseCode::ConnectionLost, &[Closed, Silent]);

    driver.run_for(5_000);

    let times = driver.list_connect_times(0);
    assert!(times.len() > 20 && times.windows(2).all(|pair| pair[1] - pair[0] <= 200), "{times:?}");
    assert_eq!(driver.list_connect_times(1).len(), 1);
}

#[test]
fn relay_that_rejects_sessions_does_not_cancel_a_slow_attempt() {
    let hosts = [Silent, Closing(CloseCode::TooManySessions), Closed];
    let mut driver = Driver::for_closed_client(CloseCode::ConnectionLost, &hosts);

    driver.run_for(4_900);

    assert_eq!([0, 1].map(|target| driver.list_connect_times(target).len()), [1, 1]);
}

#[test]
fn overlapping_silent_attempts_do_not_exclude_a_relay_that_rejected_a_session() {
    let hosts = [Silent, Closing(CloseCode::TooManySessions), Silent];
    let mut driver = Driver::for_closed_client(CloseCode::ConnectionLost, &hosts);
    driver.run_for(1_000);

    driver.hosts[1] = Open;
    driver.run_for(4_200);

    assert_eq!(driver.session_target, Some(1));
}

#[test]
fn draining_relay_is_a_last_resort_until_another_session_is_established() {
    let mut driver = Driver::for_closed_client(CloseCode::Draining, &[Closing(CloseCode::Draining), Closed]);
    driver.run_for(100);
    assert_eq!(driver.session_target, Some(0));

    let mut driver = Driver::for_closed_client(CloseCode::Draining, &[Open, Open]);
    driver.run_for(100);
    driver.close_session(CloseCode::ConnectionLost, true);
    driver.run_for(100);
    assert_eq!(driver.list_times(DialAction::OpenSession { target: 0, is_last_resort: false }).len(), 1);
}

#[test]
fn refusal_stops_a_client_and_only_a_self_dial_stops_a_relay() {
    for code in [CloseCode::Unauthenticated, CloseCode::SelfDial] {
        let hosts = [Closing(code), Open];
        let drivers = [Driver::for_client(&hosts), Driver::new(DialPolicy::for_peer(1), &hosts)];

        let stop_flags = drivers.map(|mut driver| {
            driver.run_for(1_000);
            driver.actions.last()
                == Some(&(0, DialAction::Stop(StopReason::Refused(CloseReason::new(code, "")))))
        });

        assert_eq!(stop_flags, [code == CloseCode::Unauthenticated, code == CloseCode::SelfDial]);
    }
}

#[test]
fn relay_redials_a_peer_that_has_never_answered() {
    for (host, expected_counts) in
        [(Silent, 2..3), (Closed, 100..400), (Closing(CloseCode::ConnectionLost), 10..30)]
    {
        let mut driver = Driver::new(DialPolicy::for_peer(1), &[host]);

        driver.run_for(6_000);

        assert!(expected_counts.contains(&driver.list_connect_times(0).len()), "{:?}", driver.actions);
        assert!(!driver.list_times(DialAction::ReportFailedRound).is_empty());
    }
}

#[test]
fn redial_waits_for_resumed_input_or_for_the_end_of_a_duplicate_link() {
    let client = Driver::for_closed_client(CloseCode::SendTimeout, &[Open]);
    let relay = Driver::new(DialPolicy::for_peer(1), &[Closing(CloseCode::DuplicateSession)]);
    for (mut driver, precondition) in
        [(client, Precondition::InputResumed), (relay, Precondition::PeerUnlinked)]
    {
        driver.is_precondition_met = false;
        driver.run_for(60_000);
        assert_eq!(driver.actions.last().unwrap().1, DialAction::Await(precondition));

        driver.policy.handle_precondition_met(driver.now);

        assert_eq!(driver.policy.poll_action(), Some(DialAction::Connect { target: 0 }));
    }
}
