//! The kernel's measurements of a TCP connection.

use std::io;
use std::mem::offset_of;
use std::net::TcpStream;
use std::time::Duration;

use nix::libc::{self, tcp_info};
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, sockopt_impl};

const RTT_INDEX: usize = offset_of!(tcp_info, tcpi_rtt) / size_of::<u32>();
const MIN_RTT_INDEX: usize = offset_of!(tcp_info, tcpi_min_rtt) / size_of::<u32>();

#[derive(Clone, Copy, Debug)]
pub(super) struct TcpInfo {
    pub smoothed_rtt: Duration,
    pub min_rtt: Duration,
}

impl TcpInfo {
    pub fn read(socket: &TcpStream) -> io::Result<Self> {
        // nix asserts that the kernel fills the whole value. Every kernel with BBR has this prefix.
        sockopt_impl!(TcpInfoPrefix, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; MIN_RTT_INDEX + 1]);
        let fields = getsockopt(socket, TcpInfoPrefix)?;
        let get_duration = |index: usize| Duration::from_micros(fields[index].into());
        Ok(Self { smoothed_rtt: get_duration(RTT_INDEX), min_rtt: get_duration(MIN_RTT_INDEX) })
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn reads_the_handshake_as_both_round_trip_times() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();

        let info = TcpInfo::read(&socket).unwrap();

        assert_eq!(info.smoothed_rtt, info.min_rtt);
        assert!(!info.min_rtt.is_zero());
    }
}
