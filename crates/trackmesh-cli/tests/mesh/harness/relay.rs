//! A relay process and its admin API.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::Value;
use socket2::{Domain, Socket, Type};
use trackmesh_proto::status::{DirectionStatus, SessionStatus, TrackStatus};

use super::{Process, TIMEOUT, wait_for_value, wait_until};

/// A loopback port that refuses connections until a relay listens on it.
///
/// The socket is bound and does not listen. Linux then lets a relay bind the port, and never picks
/// it for another socket, so a killed relay's address cannot lead to the relay of another test.
pub struct ReservedAddress {
    pub address: String,
    _socket: Socket,
}

impl ReservedAddress {
    pub fn reserve() -> Self {
        Self::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap()
    }

    /// Returns one port, and its reservations on `127.0.1.1` and the following addresses.
    #[cfg(target_os = "linux")]
    pub fn reserve_on_several_hosts<const COUNT: usize>() -> (u16, [Self; COUNT]) {
        wait_for_value("a port is free on each address", || {
            let (mut port, mut reservations) = (0, Vec::new());
            for host in 1..=COUNT as u8 {
                let reservation = reservations.push_mut(Self::bind(([127, 0, 1, host], port).into()).ok()?);
                port = reservation.address.parse::<SocketAddr>().unwrap().port();
            }
            Some((port, reservations.try_into().ok()?))
        })
    }

    fn bind(address: SocketAddr) -> std::io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&address.into())?;
        socket.set_reuse_address(true)?;
        Ok(Self { address: socket.local_addr()?.as_socket().unwrap().to_string(), _socket: socket })
    }
}

pub struct Relay {
    pub id: String,
    pub address: String,
    pub admin_address: String,
    pub process: Process,
    arguments: Vec<String>,
    _reservations: [ReservedAddress; 2],
}

impl Relay {
    /// Starts a relay that dials `peers`, and waits until it is ready and has those sessions.
    pub fn start(id: &str, peers: &[&Relay]) -> Self {
        Self::start_with_flags(id, peers, &[])
    }

    pub fn start_with_flags(id: &str, peers: &[&Relay], flags: &[&str]) -> Self {
        let peer_flags: Vec<_> = peers.iter().flat_map(|peer| ["--peer", &peer.address]).collect();
        let mut relay = Self::spawn(id, ReservedAddress::reserve(), &[&peer_flags, flags].concat());
        relay.wait_until_ready();
        for peer in peers {
            relay.wait_for_session(&peer.id);
        }
        relay
    }

    /// Starts a relay on `listen` without waiting for it.
    pub fn spawn(id: &str, listen: ReservedAddress, flags: &[&str]) -> Self {
        Self::spawn_with_command(Process::create_command(env!("CARGO_BIN_EXE_trackmesh")), id, listen, flags)
    }

    /// Like [`Self::spawn`], with a `command` that runs `trackmesh`.
    pub fn spawn_with_command(
        mut command: Command,
        id: &str,
        listen: ReservedAddress,
        flags: &[&str],
    ) -> Self {
        let admin = ReservedAddress::reserve();
        let (address, admin_address) = (listen.address.clone(), admin.address.clone());
        let arguments = ["relay", "--id", id, "--listen", &address, "--admin", &admin_address];
        let arguments: Vec<_> = arguments.iter().chain(flags).map(ToString::to_string).collect();
        let process = Process::spawn_command(command.args(&arguments));
        Self { id: id.into(), address, admin_address, process, arguments, _reservations: [listen, admin] }
    }

    /// Kills the process if it is running, and starts another with the same arguments.
    pub fn restart(&mut self) {
        self.process.kill();
        self.process = Process::spawn(&self.arguments);
        self.wait_until_ready();
    }

    #[cfg(target_os = "linux")]
    pub fn restart_with_descriptor_limit(&mut self, limit: u64) {
        self.process.kill();
        self.process = Process::spawn_with_descriptor_limit(limit, &self.arguments);
        self.wait_until_ready();
    }

    #[track_caller]
    pub fn wait_until_ready(&mut self) {
        wait_until(&format!("relay {} is ready", self.id), || {
            assert!(self.process.is_running(), "relay {} has exited", self.id);
            matches!(self.request_admin("/readyz"), Ok((200, _)))
        });
    }

    /// Returns the status code and the body of `GET path`.
    pub fn request_admin(&self, path: &str) -> Result<(u16, String), ureq::Error> {
        let request = ureq::get(format!("http://{}{path}", self.admin_address)).config();
        let mut response =
            request.proxy(None).http_status_as_error(false).timeout_global(Some(TIMEOUT)).build().call()?;
        Ok((response.status().as_u16(), response.body_mut().read_to_string()?))
    }

    pub fn list_sessions(&self) -> Vec<SessionStatus> {
        serde_json::from_str(&self.request_admin("/v1/sessions").unwrap().1).unwrap()
    }

    pub fn list_tracks(&self) -> Vec<TrackStatus> {
        serde_json::from_str(&self.request_admin("/v1/tracks").unwrap().1).unwrap()
    }

    /// Returns the value of `series`, which has no `trackmesh_` prefix.
    pub fn get_metric(&self, series: &str) -> u64 {
        let (prefix, (_, metrics)) =
            (format!("trackmesh_{series} "), self.request_admin("/metrics").unwrap());
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    /// Returns how many sessions have closed with `reason`.
    pub fn count_closes(&self, reason: &str) -> u64 {
        self.get_metric(&format!("session_closes_total{{reason={reason:?}}}"))
    }

    /// Returns the answer of `/v1/targets` once it has exactly `admin_addresses`.
    #[track_caller]
    pub fn wait_for_targets(&self, kind: &str, admin_addresses: &[&String]) -> Vec<Value> {
        let expected = BTreeSet::from_iter(admin_addresses.iter().map(|address| address.as_str()));
        wait_for_value(&format!("the {kind} targets are {expected:?}"), || {
            let (_, body) = self.request_admin(&format!("/v1/targets?kind={kind}")).unwrap();
            let groups: Vec<Value> = serde_json::from_str(&body).unwrap();
            let addresses =
                BTreeSet::from_iter(groups.iter().map(|group| group["targets"][0].as_str().unwrap()));
            (addresses == expected).then(|| groups.clone())
        })
    }

    /// Waits until this relay's links are exactly those with the sorted `peers`.
    #[track_caller]
    pub fn wait_for_links(&self, peers: &[&str]) {
        wait_until(&format!("relay {} has the links {peers:?}", self.id), || {
            let sessions = self.list_sessions().into_iter().filter(|session| session.kind == "relay");
            BTreeSet::from_iter(sessions.map(|session| session.peer)).iter().eq(peers)
        });
    }

    pub fn find_session(&self, peer: &str) -> Option<SessionStatus> {
        self.list_sessions().into_iter().find(|session| session.peer == peer)
    }

    #[track_caller]
    pub fn wait_for_session(&self, peer: &str) -> SessionStatus {
        wait_for_value(&format!("relay {} has a session with {peer}", self.id), || self.find_session(peer))
    }
}

/// Starts relays `r0`, `r1` and so on. Each dials the previous one.
pub fn start_chain<const LENGTH: usize>() -> [Relay; LENGTH] {
    let mut relays: Vec<Relay> = Vec::new();
    for index in 0..LENGTH {
        relays.push(Relay::start(&format!("r{index}"), relays.last().as_slice()));
    }
    relays.try_into().ok().unwrap()
}

/// Waits until both ends of a link agree on interest and routes, in both directions (P3).
#[track_caller]
pub fn wait_for_agreement(first: &Relay, second: &Relay) {
    let get_state =
        |direction: DirectionStatus| (direction.interest, direction.route_count, direction.route_digest);
    wait_until(&format!("relays {} and {} agree", first.id, second.id), || {
        let (first_end, second_end) =
            (first.wait_for_session(&second.id), second.wait_for_session(&first.id));
        [first_end.inbound, first_end.outbound].map(get_state)
            == [second_end.outbound, second_end.inbound].map(get_state)
    });
}

/// Sends SIGHUP, and asserts that the log line about the outcome contains `expected_text`.
#[track_caller]
pub fn reload_relay(relay: &Relay, expected_text: &str) {
    let log_offset = relay.process.get_stderr().len();
    relay.process.send_signal(Signal::SIGHUP);
    let line = wait_for_value("the relay logs the reload", || {
        relay.process.get_stderr()[log_offset..]
            .lines()
            .find(|line| line.contains("reload"))
            .map(String::from)
    });
    assert!(line.contains(expected_text), "expected {expected_text:?} in {line}");
}
