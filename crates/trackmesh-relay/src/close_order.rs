//! The order in which a crashed relay's peers learn of the crash (`journal/site-failures.md`).
//!
//! Linux closes the sockets of a dead process from the highest descriptor down, at 10 to 50 µs each. Links and publishers
//! connect first, so their peers would wait for thousands of viewers' sockets before they fail over.

use std::io;
use std::net::TcpStream;

/// It is above the subscribers of all but the largest edges, and keeps the kernel's table at 128 KiB.
#[cfg(target_os = "linux")]
const MIN_EARLY_DESCRIPTOR: i32 = 15 * 1024;

/// Returns the same socket under a descriptor that is closed early, if the descriptor limit allows one.
pub(crate) fn move_to_early_descriptor(socket: TcpStream) -> io::Result<TcpStream> {
    #[cfg(target_os = "linux")]
    if let Ok(descriptor) = rustix::io::fcntl_dupfd_cloexec(&socket, MIN_EARLY_DESCRIPTOR) {
        return Ok(descriptor.into());
    }
    Ok(socket)
}
