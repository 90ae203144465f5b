//! Selecting the TCP congestion control algorithm. Every sender asks for BBR, because Cubic carries
//! under 5 Mbit/s at 100 ms and 0.1% loss (`journal/packet-loss.md`).

use std::io;
use std::str::FromStr;

use socket2::{Domain, SockRef, Socket, Type};

const BBR: &str = "bbr";

/// The name of a TCP congestion control algorithm that the kernel offers to this process.
#[derive(Clone, Debug)]
pub struct CongestionControl(String);

impl CongestionControl {
    /// Returns the algorithm that sockets get unless another is configured: BBR if the kernel allows
    /// it, or else the kernel's default. Returns `None` on a system that has no such socket option.
    pub fn detect_default() -> Option<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).ok()?;
        request_bbr(&socket);
        cfg_select! {
            any(target_os = "linux", target_os = "freebsd") => {
                let name = socket.tcp_congestion().ok()?;
                Some(Self(String::from_utf8_lossy(name.split(|byte| *byte == 0).next()?).into()))
            }
            _ => None,
        }
    }

    /// Returns the kernel's name for the algorithm.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Selects the algorithm for what `socket` sends.
    pub fn configure_socket(&self, socket: SockRef<'_>) -> io::Result<()> {
        set_algorithm(&socket, &self.0)
    }
}

impl FromStr for CongestionControl {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Socket::new(Domain::IPV4, Type::STREAM, None)
            .and_then(|socket| set_algorithm(&socket, name))
            .map_err(|error| {
                format!(
                    "congestion control {name:?} is unavailable ({error}); \
                 see `sysctl net.ipv4.tcp_allowed_congestion_control`"
                )
            })?;
        Ok(Self(name.into()))
    }
}

/// Logs a warning if the kernel does not allow BBR to this process. A sender calls it at start-up.
pub fn warn_if_bbr_unavailable() {
    if let Some(CongestionControl(congestion_control)) = CongestionControl::detect_default()
        && congestion_control != BBR
    {
        tracing::warn!(
            congestion_control,
            "BBR is unavailable, so packet loss will throttle long links; load the `tcp_bbr` module \
             and add `bbr` to `net.ipv4.tcp_allowed_congestion_control`"
        );
    }
}

/// Selects BBR if the kernel allows it. [`warn_if_bbr_unavailable`] reports a refusal.
pub(crate) fn request_bbr(socket: &Socket) {
    let _ = set_algorithm(socket, BBR);
}

fn set_algorithm(socket: &Socket, name: &str) -> io::Result<()> {
    cfg_select! {
        any(target_os = "linux", target_os = "freebsd") => socket.set_tcp_congestion(name.as_bytes()),
        _ => Err(io::Error::other(format!("this system cannot set {name:?} on {socket:?}"))),
    }
}
