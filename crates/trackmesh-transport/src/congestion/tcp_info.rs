//! The kernel's measurements of a TCP connection.

use std::io;
use std::mem::offset_of;
use std::time::Duration;

use nix::libc::{self, tcp_info};
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, sockopt_impl};
use socket2::Socket;

/// The part of `tcp_info` that every kernel with BBR has. nix asserts that the whole value is filled.
const PREFIX_BYTES: usize = offset_of!(tcp_info, tcpi_min_rtt) + size_of::<u32>();

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TcpInfo {
    pub smoothed_rtt: Duration,
    pub min_rtt: Duration,
    pub acknowledged_bytes: u64,
    /// Both counts wrap.
    pub sent_segment_count: u32,
    pub retransmission_count: u32,
    pub unacknowledged_bytes: usize,
    /// The largest window that this end can advertise.
    pub max_receive_window_bytes: usize,
}

impl TcpInfo {
    pub fn read(socket: &Socket) -> io::Result<Self> {
        sockopt_impl!(TcpInfoPrefix, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u8; PREFIX_BYTES]);
        let bytes = getsockopt(socket, TcpInfoPrefix)?;
        let read_u64 = |offset| u64::from_ne_bytes(copy_field(&bytes, offset));
        let read_u32 = |offset| u32::from_ne_bytes(copy_field(&bytes, offset));
        let read_time = |offset| Duration::from_micros(read_u32(offset).into());
        // The byte after `tcpi_options` has two bit fields, of which the second is the receive window's scale.
        let scales = bytes[offset_of!(tcp_info, tcpi_options) + 1];
        let receive_scale = if cfg!(target_endian = "little") { scales >> 4 } else { scales & 0xf };
        Ok(Self {
            smoothed_rtt: read_time(offset_of!(tcp_info, tcpi_rtt)),
            min_rtt: read_time(offset_of!(tcp_info, tcpi_min_rtt)),
            acknowledged_bytes: read_u64(offset_of!(tcp_info, tcpi_bytes_acked)),
            sent_segment_count: read_u32(offset_of!(tcp_info, tcpi_segs_out)),
            retransmission_count: read_u32(offset_of!(tcp_info, tcpi_total_retrans)),
            unacknowledged_bytes: read_u32(offset_of!(tcp_info, tcpi_unacked))
                .saturating_mul(read_u32(offset_of!(tcp_info, tcpi_snd_mss)))
                as usize,
            max_receive_window_bytes: usize::from(u16::MAX) << receive_scale,
        })
    }
}

fn copy_field<const SIZE: usize>(bytes: &[u8], offset: usize) -> [u8; SIZE] {
    *bytes[offset..].first_chunk().expect("the field is within `PREFIX_BYTES`")
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn reads_the_measurements_of_an_answered_request() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        socket.write_all(&[0; 1000]).unwrap();
        peer.read_exact(&mut [0; 1000]).unwrap();
        peer.write_all(&[0]).unwrap();
        socket.read_exact(&mut [0]).unwrap();

        let info = TcpInfo::read(&socket.into()).unwrap();

        assert_eq!(info.acknowledged_bytes, 1000);
        assert!(!info.min_rtt.is_zero() && info.min_rtt <= info.smoothed_rtt, "{info:?}");
    }
}
