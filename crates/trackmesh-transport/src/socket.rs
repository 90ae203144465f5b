//! TCP socket options.

use std::io;
use std::net::SocketAddr;

use socket2::SockRef;
use tokio::net::TcpSocket;

use crate::congestion_control::request_bbr;

/// Bounds the kernel's unsent backlog, which delays a marker: 131 ms at 1 Mbit/s.
pub(crate) const MAX_UNSENT_BYTES: u32 = 16 * 1024;

/// Returns a socket that can bind or dial `address`.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A kernel that refuses an option only grows the window later.
    #[cfg(target_os = "linux")]
    let _ = enlarge_receive_window(&socket);
    Ok(socket)
}

/// Raises the initial receive window from 64 KiB to 1 MiB, so that a join needs no round trips to
/// grow it. Linux enlarges the buffer to fit `SO_RCVLOWAT`, and never shrinks it again. `SO_RCVBUF`
/// would disable autotuning, and is capped at `net.core.rmem_max`.
#[cfg(target_os = "linux")]
fn enlarge_receive_window(socket: &TcpSocket) -> nix::Result<()> {
    use nix::sys::socket::setsockopt;
    use nix::{libc, setsockopt_impl, sockopt_impl};

    sockopt_impl!(ReceiveLowWatermark, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);
    sockopt_impl!(WindowClamp, SetOnly, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, usize);
    setsockopt(socket, ReceiveLowWatermark, &(1 << 20))?;
    setsockopt(socket, ReceiveLowWatermark, &1)?;
    // Older kernels also set the window clamp, which would limit the window to 2 MiB for good.
    setsockopt(socket, WindowClamp, &0)
}

/// Asks for BBR, and sets `TCP_NODELAY` and, on Linux, `TCP_NOTSENT_LOWAT`.
/// `socket` is a reference to any TCP stream.
pub fn configure_socket<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<()> {
    let socket = socket.into();
    request_bbr(&socket);
    set_max_unsent_bytes(&socket, MAX_UNSENT_BYTES)?;
    socket.set_tcp_nodelay(true)
}

/// Sets `TCP_NOTSENT_LOWAT`, where the system has it.
#[cfg_attr(not(any(target_os = "android", target_os = "linux")), allow(unused_variables))]
pub(crate) fn set_max_unsent_bytes(socket: &socket2::Socket, byte_count: u32) -> io::Result<()> {
    cfg_select! {
        any(target_os = "android", target_os = "linux") => socket.set_tcp_notsent_lowat(byte_count),
        _ => Ok(()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::CongestionControl;

    #[test]
    fn replaces_the_kernel_default_with_bbr_if_that_is_allowed() {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.set_tcp_congestion(b"reno").unwrap();

        configure_socket(&socket).unwrap();

        let expected_name = if "bbr".parse::<CongestionControl>().is_ok() { "bbr" } else { "reno" };
        assert!(socket.tcp_congestion().unwrap().starts_with(expected_name.as_bytes()));
    }
}
