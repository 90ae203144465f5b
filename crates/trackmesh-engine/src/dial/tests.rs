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
    /// Whether every target but the first is a standby.
    has_standbys: bool,
    /// The actions of the last `run_for`, with the milliseconds since its start.
    actions: Vec<(u128, DialAction)>,
}

impl Driver {
    fn new(policy: DialPolicy, hosts: &[Host]) -> Self {
        let (hosts, now) = (hosts.to_vec(), Timestamp::ZERO);
        Self { policy, hosts, now, is_precondition_met: true, has_standbys: true, actions: Vec::new() }
    }

    fn for_client(hosts: &[Host]) -> Self {
        Self::new(DialPolicy::for_client(hosts.len(), &Timers::default(), 1), hosts)
    }

    /// Returns a client whose established sessions have just closed with `code`.
    fn for_closed_client(code: CloseCode, hosts: &[Host]) -> Self {
        let mut driver = Self::for_client(&vec![Open; hosts.len()]);
        driver.run_for(1_000);
        (0..hosts.len()).for_each(|target| driver.close_session(target, code));
        driver.hosts = hosts.to_vec();
        driver
    }

    fn close_session(&mut self, target: usize, code: CloseCode) {
        self.policy.handle_session_closed(
            self.now,
            target,
            &CloseReason::new(code, ""),
            self.has_standbys && target > 0,
        );
    }

    fn run_for(&mut self, duration_ms: u64) {
        let (start, end) = (self.now, self.now + Duration::from_millis(duration_ms));
        self.actions.clear();
        while self.now < end {
            while let Some(action) = self.poll_action() {
                self.execute_action(&action);
                self.actions.push((self.now.duration_since(start).as_millis(), action));
            }
            assert!(self.policy.poll_timeout() > self.now, "{:?}", self.policy);
            self.now = self.policy.poll_timeout().min(end);
        }
    }

    /// The first established session makes overdue redials possible, so timers run again after the actions.
    fn poll_action(&mut self) -> Option<DialAction> {
        self.policy.poll_action().or_else(|| {
            self.policy.handle_timeout(self.now);
            self.policy.poll_action()
        })
    }

    fn execute_action(&mut self, action: &DialAction) {
        match *action {
            DialAction::Connect { target } => match self.hosts[target] {
                Open | Closing(_) => self.policy.handle_connected(self.now, target),
                Closed => self.policy.handle_connect_failure(self.now, target, ConnectFailure::ClosedPort),
                Silent => {}
            },
            DialAction::OpenSession { target } => match self.hosts[target] {
                Closing(code) => self.close_session(target, code),
                _ => self.policy.handle_established(self.now, target),
            },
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
            (delay_ms, DialAction::OpenSession { target: 2 }),
            (delay_ms, DialAction::Connect { target: 3 }),
            (delay_ms, DialAction::OpenSession { target: 3 }),
        ];
        assert_eq!(driver.actions[..expected.len()], expected);
    }
}

#[test]
fn first_connect_stops_once_every_relay_has_failed() {
    let mut driver = Driver::for_client(&[Closed, Closing(CloseCode::TooManySessions), Silent]);

    driver.run_for(20_000);

    assert_eq!([0, 1, 2].map(|target| driver.list_connect_times(target)), [[0]; 3]);
    assert_eq!(driver.actions.last(), Some(&(5_000, DialAction::Stop(StopReason::Unreachable))));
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
        assert!(!driver.list_times(DialAction::ReportFailure).is_empty());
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

#[test]
fn closed_port_is_redialled_slowly_only_while_another_relay_has_a_session() {
    let mut driver = Driver::for_client(&[Open, Closed]);
    driver.run_for(5_000);
    assert!(driver.list_connect_times(1).len() <= 12, "{:?}", driver.actions);
    driver.hosts[0] = Closed;
    driver.close_session(0, CloseCode::ConnectionLost);
    driver.run_for(2_000);
    let times = driver.list_connect_times(1);
    assert!(times[0] <= 20 && times.len() >= 10, "{times:?}");
}

#[test]
fn refused_standby_session_is_redialled() {
    let mut driver = Driver::for_client(&[Open, Closing(CloseCode::Unauthenticated)]);
    driver.run_for(3_000);
    assert_eq!(driver.list_connect_times(0), [0]);
    assert!(driver.list_connect_times(1).len() > 3 && !driver.policy.is_stopped(), "{:?}", driver.actions);
}

#[test]
fn refusal_by_a_fallback_stops_a_client_only_if_its_own_relay_refuses_or_stays_away() {
    let refusing = Closing(CloseCode::Unauthenticated);
    for (own_host, expected_range) in [(Closed, 10_000..12_000), (refusing, 0..2_000)] {
        let mut driver = Driver::for_client(&[Open, Closed]);
        driver.run_for(1_000);
        driver.close_session(0, CloseCode::HandshakeTimeout);
        (driver.hosts, driver.has_standbys) = (vec![own_host, refusing], false);

        driver.run_for(20_000);

        let (time_ms, action) = driver.actions.last().unwrap();
        assert!(matches!(action, DialAction::Stop(StopReason::Refused(_))), "{action:?}");
        assert!(expected_range.contains(time_ms), "{time_ms} ms");
    }
}

#[test]
fn refusal_by_a_fallback_awaits_the_first_attempt_on_an_earlier_relay() {
    let code = CloseCode::Unauthenticated;
    let mut driver = Driver::for_client(&[Silent, Closing(code)]);
    driver.has_standbys = false;

    driver.run_for(6_000);

    let expected = (5_000, DialAction::Stop(StopReason::Refused(CloseReason::new(code, ""))));
    assert_eq!(driver.actions.last(), Some(&expected));
}

#[test]
fn redials_a_crowded_relay_late_only_while_another_has_a_session() {
    let list_dial_times = |driver: &Driver| {
        let dials =
            driver.actions.iter().filter(|(_, action)| matches!(action, DialAction::Connect { target: 0 }));
        Vec::from_iter(dials.map(|(time_ms, _)| *time_ms))
    };
    let mut driver = Driver::for_client(&[Open, Open]);
    driver.run_for(1_000);
    driver.hosts = vec![Closed, Closed];

    driver.policy.set_crowded(0, true);
    driver.close_session(0, CloseCode::ConnectionLost);
    driver.run_for(20_000);

    let times_ms = [vec![0], list_dial_times(&driver)].concat();
    assert!(times_ms.len() > 5, "{times_ms:?}");
    assert!(times_ms.windows(2).all(|pair| (1_000..=4_001).contains(&(pair[1] - pair[0]))), "{times_ms:?}");

    driver.close_session(1, CloseCode::ConnectionLost);
    driver.run_for(3_000);

    assert!(list_dial_times(&driver).len() >= 3, "{:?}", driver.actions);
}
