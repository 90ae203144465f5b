//! Makes the kernel pass each QUIC packet to the worker that has its connection, whatever the client's address.
//!
//! The first byte of a connection id, modulo the number of workers, is the index of the socket. A client's own first id
//! is random, so new connections are spread evenly. The group of `moq_sock` cannot be used: it refuses a port that
//! another gateway of the same user has on another address.

use std::io;
use std::net::UdpSocket;
use std::time::Duration;

use ring::rand::{SecureRandom, SystemRandom};
use web_transport_moq::noq::{ConnectionId, ConnectionIdGenerator};

/// One byte selects the worker. Only Linux can steer packets.
pub(crate) const MAX_WORKERS: usize = if cfg!(target_os = "linux") { 256 } else { 1 };
const ID_BYTES: usize = 8;

#[cfg(not(target_os = "linux"))]
pub(crate) fn attach_steering(_socket: &UdpSocket, _worker_count: usize) -> io::Result<()> {
    Ok(())
}

/// Attaches the rule to the `SO_REUSEPORT` group of `socket`, which has `worker_count` sockets.
#[cfg(target_os = "linux")]
pub(crate) fn attach_steering(socket: &UdpSocket, worker_count: usize) -> io::Result<()> {
    use nix::libc::{self, sock_filter, sock_fprog};
    use nix::sys::socket::setsockopt;
    use nix::sys::socket::sockopt::AttachReusePortCbpf;

    let build = |code: u32, k: u32| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let load_byte = |offset| build(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, offset);
    let [reduce, finish] = [
        build(libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, worker_count as u32),
        build(libc::BPF_RET | libc::BPF_A, 0),
    ];
    // RFC 8999: the top bit marks a long header, whose id is at offset 6. That of a short header is at offset 1.
    let skip_if_long = sock_filter { jt: 3, ..build(libc::BPF_JMP | libc::BPF_JGE | libc::BPF_K, 0x80) };
    let mut program =
        [load_byte(0), skip_if_long, load_byte(1), reduce, finish, load_byte(6), reduce, finish];
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    Ok(setsockopt(socket, AttachReusePortCbpf, &program)?)
}

pub(crate) struct WorkerIdGenerator {
    pub worker_index: usize,
    pub worker_count: usize,
}

impl ConnectionIdGenerator for WorkerIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id = [0; ID_BYTES];
        SystemRandom::new().fill(&mut id).expect("the system has a source of randomness");
        let multiple = usize::from(id[0]) % (MAX_WORKERS / self.worker_count);
        id[0] = (multiple * self.worker_count + self.worker_index) as u8;
        ConnectionId::new(&id)
    }

    fn cid_len(&self) -> usize {
        ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::listeners::bind_udp_sockets;

    #[test]
    fn packets_from_any_address_reach_the_worker_of_their_id() -> io::Result<()> {
        let sockets = bind_udp_sockets("127.0.0.1:0".parse().unwrap(), 3)?;
        for (worker_index, socket) in sockets.iter().enumerate().cycle().take(30) {
            socket.set_read_timeout(Some(Duration::from_secs(10)))?;
            let id = WorkerIdGenerator { worker_index, worker_count: 3 }.generate_cid();
            for header in [&b"\x40"[..], b"\xc0\0\0\0\x01\x08"] {
                let (packet, mut buffer) = ([header, &id].concat(), [0; 32]);
                UdpSocket::bind("127.0.0.1:0")?.send_to(&packet, socket.local_addr()?)?;
                let length = socket.recv(&mut buffer)?;
                assert_eq!(buffer[..length], packet);
            }
        }
        Ok(())
    }
}
