//! Keeps Linux's BBR from stalling a connection that has spare capacity.
//!
//! - Every 10 s, BBR cuts the window to four packets for 200 ms, to drain its own queue. A sender
//!   below the link's capacity has none, so the probe only delays live frames. Selecting the
//!   algorithm again restarts its timer and keeps the window (`journal/packet-loss.md`).
//! - BBR sizes the window for the minimum round-trip time. Where other traffic makes the actual one
//!   several times longer, its rate falls with every round trip. Reno replaces it meanwhile
//!   (`journal/shared-queues.md`).
//! - Neither applies to a running BBR on a path that has become longer and loses packets.

mod buffers;
mod lossy_path;
mod saturation;
mod tcp_info;

use std::time::{Duration, Instant};

use socket2::{SockRef, Socket};

use self::buffers::{Buffer, ReceiveMeter};
use self::lossy_path::LossyPathDetector;
use self::saturation::SaturationDetector;
use self::tcp_info::TcpInfo;

/// Half of BBR's probe interval.
const RESTART_INTERVAL: Duration = Duration::from_secs(5);
/// How often a restart that a lossy path has postponed is considered again.
const LOSS_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// How long Reno outlasts a backlog. BBR then keeps its window.
const RENO_DURATION: Duration = Duration::from_millis(50);
/// BBR's window is at most 2.89 times its rate times the minimum round-trip time.
const RENO_ENTRY_RTT_RATIO: f64 = 3.0;
/// The same factor after BBR's start-up phase.
const RENO_EXIT_RTT_RATIO: f64 = 2.0;
/// Until this much is acknowledged, the window is still small, and Reno starts without a rate interval.
const RAMP_UP_BYTES: u64 = 1 << 20;
/// Above this ratio, BBR's start-up phase less than doubles the window in a round trip.
const RAMP_UP_RTT_RATIO: f64 = 1.5;
/// Reno fills the buffer of a saturated link, which delays markers. BBR drains a queue above this.
const MAX_RENO_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// A shorter backlog is a burst. A larger send buffer would only let BBR's start-up phase overflow the path's queue.
const MIN_BUFFER_BACKLOG_DURATION: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Algorithm {
    Bbr,
    Reno,
}

/// Adjusts the buffers of one socket, and its congestion control if that is BBR. Each method takes a reference to it.
pub struct BbrSupervisor {
    /// `None` if the socket is configured with another algorithm, or the kernel has refused a change.
    algorithm: Option<Algorithm>,
    next_restart_at: Instant,
    saturation: SaturationDetector,
    lossy_path: LossyPathDetector,
    receive_meter: ReceiveMeter,
    /// Since when the socket has not accepted all output.
    backlog_start: Option<Instant>,
}

impl BbrSupervisor {
    /// Reads the socket's algorithm, which must not be changed by other means afterwards.
    pub fn new<'a>(socket: impl Into<SockRef<'a>>) -> Self {
        let is_bbr = socket.into().tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr\0"));
        let now = Instant::now();
        Self {
            algorithm: is_bbr.then_some(Algorithm::Bbr),
            next_restart_at: now + RESTART_INTERVAL,
            saturation: SaturationDetector::default(),
            lossy_path: LossyPathDetector::default(),
            receive_meter: ReceiveMeter::default(),
            backlog_start: None,
        }
    }

    /// Call it only when the socket has accepted all output, so that a saturated link still probes.
    pub fn handle_drained<'a>(&mut self, socket: impl Into<SockRef<'a>>) {
        self.saturation.handle_drained();
        self.backlog_start = None;
        if self.algorithm.is_some() && Instant::now() >= self.next_restart_at {
            let (now, socket) = (Instant::now(), &socket.into());
            if self.algorithm == Some(Algorithm::Bbr)
                && TcpInfo::read(socket).is_ok_and(|info| self.lossy_path.add_sample(now, info))
            {
                self.next_restart_at = now + LOSS_SAMPLE_INTERVAL;
            } else {
                self.start_algorithm(socket, Algorithm::Bbr);
            }
        }
    }

    /// Call it when the socket has refused output.
    pub fn handle_blocked<'a>(&mut self, socket: impl Into<SockRef<'a>>) {
        let (now, socket) = (Instant::now(), &socket.into());
        let Some(Ok(info)) = self.saturation.is_sample_due(now).then(|| TcpInfo::read(socket)) else {
            return;
        };
        if now >= *self.backlog_start.get_or_insert(now) + MIN_BUFFER_BACKLOG_DURATION {
            Buffer::Send.enlarge_if_full(socket, info, info.unacknowledged_bytes);
        }
        if let Some(is_saturated) =
            self.saturation.add_sample(now, info).or(is_ramping_up(info).then_some(false))
            && let Some(current) = self.algorithm
        {
            let is_lossy =
                self.lossy_path.add_sample(now, info) && !is_ramping_up(info) && current == Algorithm::Bbr;
            let selected =
                if is_saturated || is_lossy { Algorithm::Bbr } else { select_algorithm(current, info) };
            if selected == Algorithm::Reno {
                self.saturation.has_window_grown = true;
                self.next_restart_at = now + RENO_DURATION;
            }
            // Reno starts again at each sample, because one loss ends its slow start.
            if selected != current || selected == Algorithm::Reno {
                self.start_algorithm(socket, selected);
            }
        }
    }

    /// Call it after each read.
    pub fn handle_received<'a>(&mut self, socket: impl Into<SockRef<'a>>, byte_count: usize) {
        self.receive_meter.handle_received(&socket.into(), byte_count);
    }

    fn start_algorithm(&mut self, socket: &Socket, algorithm: Algorithm) {
        // The kernel ignores a request for the current algorithm. Starting BBR clears the slow-start
        // threshold, so that Reno then doubles the window in each round trip.
        let names: &[&[u8]] = match algorithm {
            Algorithm::Bbr => &[b"reno", b"bbr"],
            Algorithm::Reno => &[b"reno", b"bbr", b"reno"],
        };
        let result = names.iter().try_for_each(|name| socket.set_tcp_congestion(name));
        self.algorithm = result.is_ok().then_some(algorithm);
        if algorithm == Algorithm::Bbr {
            self.next_restart_at = Instant::now() + RESTART_INTERVAL;
        }
    }
}

fn is_ramping_up(info: TcpInfo) -> bool {
    info.acknowledged_bytes < RAMP_UP_BYTES
}

fn select_algorithm(current: Algorithm, info: TcpInfo) -> Algorithm {
    let ratio = match current {
        _ if is_ramping_up(info) => RAMP_UP_RTT_RATIO,
        Algorithm::Bbr => RENO_ENTRY_RTT_RATIO,
        Algorithm::Reno => RENO_EXIT_RTT_RATIO,
    };
    let reno_rtts = info.min_rtt.mul_f64(ratio)..info.min_rtt + MAX_RENO_QUEUE_DELAY;
    if reno_rtts.contains(&info.smoothed_rtt) { Algorithm::Reno } else { Algorithm::Bbr }
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Type};

    use super::Algorithm::{Bbr, Reno};
    use super::*;

    #[test]
    fn returns_to_bbr_and_never_changes_another_configured_algorithm() {
        let names = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_allowed_congestion_control");
        for name in names.as_deref().unwrap_or("reno").split_whitespace() {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            let read_name = || socket.tcp_congestion().unwrap();
            socket.set_tcp_congestion(name.as_bytes()).unwrap();
            let mut supervisor = BbrSupervisor::new(&socket);
            if name == "bbr" {
                supervisor.start_algorithm(&socket, Reno);
                assert!(read_name().starts_with(b"reno"));
            }
            supervisor.next_restart_at = Instant::now();

            supervisor.handle_drained(&socket);

            assert!(read_name().starts_with(name.as_bytes()));
            assert_eq!(supervisor.algorithm, (name == "bbr").then_some(Bbr));
        }
    }

    #[test]
    fn selects_reno_at_a_shorter_queue_while_the_connection_ramps_up() {
        let [smoothed_rtt, min_rtt] = [160, 100].map(Duration::from_millis);
        for (acknowledged_bytes, expected) in [(RAMP_UP_BYTES - 1, Reno), (RAMP_UP_BYTES, Bbr)] {
            assert_eq!(
                select_algorithm(
                    Bbr,
                    TcpInfo { smoothed_rtt, min_rtt, acknowledged_bytes, ..TcpInfo::default() }
                ),
                expected
            );
        }
    }

    #[test]
    fn selects_reno_only_while_the_queue_is_long_and_bounded() {
        let cases = [
            (Bbr, 60, 2, Reno),
            (Bbr, 250, 100, Bbr),
            (Bbr, 400, 2, Bbr),
            (Reno, 250, 100, Reno),
            (Reno, 150, 100, Bbr),
            (Reno, 400, 2, Bbr),
        ];
        for (current, rtt_ms, min_rtt_ms, expected) in cases {
            let [smoothed_rtt, min_rtt] = [rtt_ms, min_rtt_ms].map(Duration::from_millis);
            let info =
                TcpInfo { smoothed_rtt, min_rtt, acknowledged_bytes: RAMP_UP_BYTES, ..TcpInfo::default() };
            assert_eq!(select_algorithm(current, info), expected, "{current:?} with {info:?}");
        }
    }
}
