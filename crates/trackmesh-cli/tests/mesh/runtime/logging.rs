//! What a relay logs, and that logging never stops it.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Child;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use socket2::SockRef;
use tempfile::NamedTempFile;

use crate::harness::{
    ConfigDirectory, Issuer, Process, ReservedAddress, TIMEOUT, run_command, wait_for_value, wait_until,
};

/// A relay whose stderr is full from its start, and is read only through `stderr`.
struct BlockedRelay {
    child: Child,
    stderr: UnixStream,
    config_file: NamedTempFile,
    listen: ReservedAddress,
}

impl BlockedRelay {
    fn start() -> Self {
        let (stderr, mut writer) = UnixStream::pair().unwrap();
        stderr.set_read_timeout(Some(TIMEOUT)).unwrap();
        writer.set_nonblocking(true).unwrap();
        while writer.write(&[b'\n'; 512]).is_ok() {}
        writer.set_nonblocking(false).unwrap();
        let (config_file, listen) = (NamedTempFile::new().unwrap(), ReservedAddress::reserve());
        let child = Process::create_command(env!("CARGO_BIN_EXE_trackmesh"))
            .args(["relay", "--id", "hub", "--listen", &listen.address, "--config"])
            .arg(config_file.path())
            .stderr(OwnedFd::from(writer))
            .spawn()
            .unwrap();
        let relay = Self { child, stderr, config_file, listen };
        wait_until("the relay serves a client", || relay.is_serving());
        relay
    }

    fn is_serving(&self) -> bool {
        run_command(&["ls", "--relay", &self.listen.address]).exit_code == Some(0)
    }

    fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id().cast_signed()), signal).unwrap();
    }
}

impl Drop for BlockedRelay {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[test]
fn serves_clients_and_exits_while_stderr_is_full() {
    let mut relay = BlockedRelay::start();

    relay.send_signal(Signal::SIGTERM);

    assert!(wait_for_value("the relay exits", || relay.child.try_wait().unwrap()).success());
}

#[test]
fn counts_the_lines_that_a_full_stderr_loses() {
    const RELOAD_COUNT: usize = 8;
    let relay = BlockedRelay::start();
    // Each failed reload quotes the line, so a few of them fill the queue.
    std::fs::write(&relay.config_file, format!("unknown = '{}'", "x".repeat(300_000))).unwrap();

    for _ in 0..RELOAD_COUNT {
        relay.send_signal(Signal::SIGHUP);
        assert!(relay.is_serving());
    }

    let (mut lines, mut written_count) = (BufReader::new(&relay.stderr).lines().map(Result::unwrap), 0);
    let report = lines.find(|line| {
        written_count += usize::from(line.contains("reload failed"));
        line.contains("log lines were dropped")
    });
    let dropped_count: usize = report.unwrap().split_once("dropped_count=").unwrap().1.parse().unwrap();
    assert_eq!((written_count, dropped_count), (4, RELOAD_COUNT - 4));
}

#[test]
fn logs_no_warning_for_a_connection_without_a_byte() {
    let relay = ConfigDirectory::create_with_tls("hub", &Issuer::generate(), "").start_relay("hub");

    // A linger time of zero closes with a reset.
    for linger in [None, Some(Duration::ZERO)] {
        SockRef::from(&TcpStream::connect(&relay.address).unwrap()).set_linger(linger).unwrap();
    }
    let mut plaintext_client = TcpStream::connect(&relay.address).unwrap();
    plaintext_client.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();

    relay.process.wait_for_stderr(&format!("address={}", plaintext_client.local_addr().unwrap()));
    assert_eq!(relay.process.get_stderr().matches("handshake failed").count(), 1);
}
