//! Enlarges a socket's buffers beyond the kernel's autotuning limits, which cap a long link at one buffer in each round
//! trip: 85 Mbit/s at 250 ms by default (`journal/long-links.md`). A size is only a limit, and takes no memory.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use nix::sys::socket::{setsockopt, sockopt};
use nix::{libc, setsockopt_impl, sockopt_impl};
use socket2::Socket;
use trackmesh_engine::Timestamp;

use super::tcp_info::TcpInfo;
use crate::read_clock;

/// Carries 1 Gbit/s at 250 ms, with room for the kernel's overhead and for catching up.
const MAX_BUFFER_BYTES: usize = 128 << 20;
/// No default limit is reached with less in flight, or on a shorter path.
const MIN_FLIGHT_BYTES: usize = 1 << 20;
const MIN_RTT: Duration = Duration::from_millis(5);
/// The kernel's overhead is up to half of a buffer, so this share in flight nearly fills it.
const FULL_RATIO: f64 = 0.4;
/// Longer than a round trip, within which input arrives in bursts.
const RECEIVE_INTERVAL: Duration = Duration::from_millis(500);
const GROWTH_FACTOR: usize = 4;
const WARNING_INTERVAL_S: u64 = 60;

/// Measures what a socket receives in one round trip.
#[derive(Default)]
pub(super) struct ReceiveMeter {
    /// The clock is read only after [`MIN_FLIGHT_BYTES`], so that a light connection costs nothing.
    interval_start: Option<Instant>,
    byte_count: usize,
}

impl ReceiveMeter {
    pub fn handle_received(&mut self, socket: &Socket, byte_count: usize) {
        self.byte_count += byte_count;
        if self.byte_count < MIN_FLIGHT_BYTES {
            return;
        }
        let now = Instant::now();
        let interval = now - *self.interval_start.get_or_insert(now);
        if interval >= RECEIVE_INTERVAL {
            if let Ok(info) = TcpInfo::read(socket) {
                let flight_bytes = self.byte_count as f64 * info.min_rtt.div_duration_f64(interval);
                Buffer::Receive.enlarge_if_full(socket, info, flight_bytes as usize);
            }
            *self = Self { interval_start: Some(now), byte_count: 0 };
        }
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Buffer {
    Send,
    Receive,
}

impl Buffer {
    /// Enlarges the buffer if it limits the connection, or else logs the setting that would.
    pub fn enlarge_if_full(self, socket: &Socket, info: TcpInfo, flight_bytes: usize) {
        if flight_bytes < MIN_FLIGHT_BYTES || info.min_rtt < MIN_RTT {
            return;
        }
        let is_full = |byte_count: usize| flight_bytes as f64 >= FULL_RATIO * byte_count as f64;
        let buffer_bytes = self.get_size(socket);
        let is_limited = is_full(buffer_bytes)
            && buffer_bytes < MAX_BUFFER_BYTES
            && read_setting(self.get_autotuning_setting()).is_some_and(|max_bytes| buffer_bytes >= max_bytes)
            && !self.try_enlarge(socket, buffer_bytes);
        // The window's scale is fixed by the settings at the time of the TCP handshake.
        if is_limited || self == Self::Receive && is_full(2 * info.max_receive_window_bytes) {
            self.log_limit(socket, buffer_bytes, info.min_rtt);
        }
    }

    /// `CAP_NET_ADMIN` allows any size. Without it the limit is twice `net.core.wmem_max` or `rmem_max`.
    fn try_enlarge(self, socket: &Socket, buffer_bytes: usize) -> bool {
        sockopt_impl!(WindowClamp, SetOnly, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, usize);
        // The kernel doubles the value, and turns autotuning off.
        let value = (buffer_bytes * GROWTH_FACTOR).min(MAX_BUFFER_BYTES) / 2;
        let is_allowed =
            |setting| read_setting(setting).is_some_and(|max_value| 2 * max_value > buffer_bytes);
        match self {
            Self::Send => {
                setsockopt(socket, sockopt::SndBufForce, &value).is_ok()
                    || is_allowed("net.core.wmem_max") && socket.set_send_buffer_size(value).is_ok()
            }
            Self::Receive => {
                let is_enlarged = setsockopt(socket, sockopt::RcvBufForce, &value).is_ok()
                    || is_allowed("net.core.rmem_max") && socket.set_recv_buffer_size(value).is_ok();
                // Only autotuning would raise the clamp.
                is_enlarged && setsockopt(socket, WindowClamp, &self.get_size(socket)).is_ok()
            }
        }
    }

    fn get_size(self, socket: &Socket) -> usize {
        let result = match self {
            Self::Send => socket.send_buffer_size(),
            Self::Receive => socket.recv_buffer_size(),
        };
        result.unwrap_or(usize::MAX)
    }

    fn get_autotuning_setting(self) -> &'static str {
        match self {
            Self::Send => "net.ipv4.tcp_wmem",
            Self::Receive => "net.ipv4.tcp_rmem",
        }
    }

    fn log_limit(self, socket: &Socket, buffer_bytes: usize, rtt: Duration) {
        static NEXT_WARNING_S: AtomicU64 = AtomicU64::new(0);
        let now_s = read_clock().duration_since(Timestamp::ZERO).as_secs();
        let postpone_warning = |next_s| (now_s >= next_s).then_some(now_s + WARNING_INTERVAL_S);
        if NEXT_WARNING_S.fetch_update(Relaxed, Relaxed, postpone_warning).is_ok() {
            let address = socket.peer_addr().ok().and_then(|address| Some(address.as_socket()?.to_string()));
            tracing::warn!(
                address,
                ?rtt,
                buffer_bytes,
                setting = self.get_autotuning_setting(),
                "the kernel's TCP buffer limits the rate of a long link; raise the last value of `setting` to \
                 {MAX_BUFFER_BYTES}"
            );
        }
    }
}

/// Returns the last number of a `sysctl` setting.
fn read_setting(name: &str) -> Option<usize> {
    let text = std::fs::read_to_string(format!("/proc/sys/{}", name.replace('.', "/"))).ok()?;
    text.split_whitespace().last()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Type};

    use super::*;

    /// The sizes that a process may set depend on its capabilities and on the host's settings.
    #[test]
    fn buffer_grows_only_at_its_limit_and_never_shrinks() {
        let long_path =
            TcpInfo { min_rtt: 50 * MIN_RTT, max_receive_window_bytes: 1 << 30, ..TcpInfo::default() };
        for buffer in [Buffer::Send, Buffer::Receive] {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            let Some(limit_bytes) = read_setting(buffer.get_autotuning_setting()) else { return };
            let initial_bytes = buffer.get_size(&socket);
            buffer.enlarge_if_full(&socket, long_path, limit_bytes);
            assert_eq!(buffer.get_size(&socket), initial_bytes, "autotuning was turned off below its limit");

            let is_allowed = buffer.try_enlarge(&socket, limit_bytes);
            let buffer_bytes = buffer.get_size(&socket);
            assert!(if is_allowed {
                buffer_bytes > limit_bytes.min(MAX_BUFFER_BYTES - 1)
            } else {
                buffer_bytes == initial_bytes
            });
            buffer.enlarge_if_full(&socket, TcpInfo::default(), buffer_bytes);
            buffer.enlarge_if_full(&socket, long_path, buffer_bytes / 4);
            assert_eq!(buffer.get_size(&socket), buffer_bytes);
            buffer.enlarge_if_full(&socket, long_path, buffer_bytes);
            assert!(buffer.get_size(&socket) >= buffer_bytes);
        }
    }
}
