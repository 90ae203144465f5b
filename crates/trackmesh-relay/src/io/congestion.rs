//! Keeps BBR from stalling a connection that has spare capacity (journal/packet-loss.md).
//!
//! Every 10 s, Linux's BBR cuts the window to four packets for 200 ms, to drain its own queue and
//! measure the round-trip time. A sender below the link's capacity has no queue, so the probe only
//! delays live frames. Selecting the algorithm again restarts its timer and keeps the window.

use std::io;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use socket2::SockRef;

/// Half of BBR's probe interval.
const RESTART_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct BbrRestartTimer {
    /// `None` once the socket is known not to use BBR.
    deadline: Option<Instant>,
}

impl BbrRestartTimer {
    pub fn start() -> Self {
        Self { deadline: Some(Instant::now() + RESTART_INTERVAL) }
    }

    /// Call it only when the socket has accepted all output, so that a saturated link still probes.
    pub fn restart_if_due(&mut self, socket: &TcpStream) {
        if self.deadline.take_if(|deadline| Instant::now() >= *deadline).is_some()
            && restart_bbr(socket.into()).is_ok()
        {
            *self = Self::start();
        }
    }
}

fn restart_bbr(socket: SockRef<'_>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if socket.tcp_congestion()?.starts_with(b"bbr\0") {
        // The kernel ignores a request for the current algorithm. Reno is always available.
        socket.set_tcp_congestion(b"reno")?;
        return socket.set_tcp_congestion(b"bbr");
    }
    Err(io::Error::other(format!("{socket:?} does not use BBR")))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn keeps_each_allowed_algorithm_and_repeats_only_for_bbr() {
        let algorithms = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_allowed_congestion_control");
        for algorithm in algorithms.as_deref().unwrap_or("reno").split_whitespace() {
            let socket = TcpStream::from(Socket::new(Domain::IPV4, Type::STREAM, None).unwrap());
            SockRef::from(&socket).set_tcp_congestion(algorithm.as_bytes()).unwrap();
            let mut timer = BbrRestartTimer { deadline: Some(Instant::now()) };

            timer.restart_if_due(&socket);

            assert!(SockRef::from(&socket).tcp_congestion().unwrap().starts_with(algorithm.as_bytes()));
            assert_eq!(timer.deadline.is_some(), algorithm == "bbr");
        }
    }
}
