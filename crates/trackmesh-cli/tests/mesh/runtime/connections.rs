//! Connections that stall, abort, declare large messages or exhaust descriptors.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use rustls::ClientConnection;
use socket2::SockRef;
use trackmesh_auth::get_server_name;
use trackmesh_proto::limits::MAX_MESSAGE_BYTES;
use trackmesh_proto::wire::Writer;
use trackmesh_transport::{build_client_config, parse_ca_roots};

use crate::harness::{
    Clients, ConfigDirectory, Issuer, JsonSubscriber, Relay, TIMEOUT, TRACKS, run_command, wait_until,
};

/// The first byte of a `HELLO` message.
const HELLO_TYPE: u8 = 1;

fn connect_and_write(relay: &Relay, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(&relay.address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(bytes).unwrap();
    stream
}

fn encode_hello_header(declared_bytes: u64) -> Vec<u8> {
    let mut header = vec![HELLO_TYPE];
    header.write_varint(declared_bytes);
    header
}

#[track_caller]
fn wait_for_close(mut stream: TcpStream) {
    if let Err(error) = stream.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
}

/// Returns the numeric field `index`, counted from 1, of the relay's `/proc/PID/stat`.
#[cfg(target_os = "linux")]
fn read_process_statistic(relay: &Relay, index: usize) -> u64 {
    let statistics = std::fs::read_to_string(format!("/proc/{}/stat", relay.process.get_pid())).unwrap();
    statistics.split(' ').nth(index - 1).unwrap().parse().unwrap()
}

#[test]
fn largest_encodable_length_is_refused() {
    let relay = Relay::start("r0", &[]);
    let mut clients = Clients::start(&[&relay], &[&relay]);

    wait_for_close(connect_and_write(&relay, &encode_hello_header(u64::MAX >> 1)));

    assert_eq!(relay.count_closes("message_too_large"), 1);
    clients.assert_lossless_delivery();
}

#[cfg(target_os = "linux")]
#[test]
fn declared_length_allocates_nothing_and_stalled_sessions_close() {
    const SESSION_COUNT: usize = 500;
    const RESIDENT_PAGES_FIELD: usize = 24;
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let relay = Relay::start("r0", &[]);
    let mut clients = Clients::start(&[&relay], &[&relay]);
    let initial_pages = read_process_statistic(&relay, RESIDENT_PAGES_FIELD);

    let header = encode_hello_header(MAX_MESSAGE_BYTES as u64);
    let streams: Vec<_> = (0..SESSION_COUNT).map(|_| connect_and_write(&relay, &header)).collect();
    run_command(&["ls", "--relay", &relay.address]).assert_success();

    let added_pages = read_process_statistic(&relay, RESIDENT_PAGES_FIELD).saturating_sub(initial_pages);
    assert!(added_pages as usize * 4096 < SESSION_COUNT * MAX_MESSAGE_BYTES / 2, "{added_pages} pages");
    streams.into_iter().for_each(wait_for_close);
    clients.assert_lossless_delivery();
}

#[cfg(target_os = "linux")]
#[test]
fn descriptor_exhaustion_causes_no_exit_spin_or_log_flood() {
    const CPU_TICK_FIELDS: [usize; 2] = [14, 15];
    const CPU_TICK: Duration = Duration::from_millis(10);
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let start = std::time::Instant::now();
    let relay = Relay::start("r0", &[]);
    let mut clients = Clients::start(&[&relay], &[&relay]);
    let pid = relay.process.get_pid().as_raw();
    rlimit::prlimit(pid, rlimit::Resource::NOFILE, Some((128, 128)), None).unwrap();

    let _streams: Vec<_> = (0..500).map(|_| connect_and_write(&relay, &[])).collect();

    relay.process.wait_for_stderr("cannot accept connections");
    wait_until("a client is admitted", || {
        run_command(&["ls", "--relay", &relay.address]).exit_code == Some(0)
    });
    // A spinning accept loop would use a whole core. Load on the machine only lowers the ratio.
    let tick_count: u64 = CPU_TICK_FIELDS.iter().map(|field| read_process_statistic(&relay, *field)).sum();
    assert!(CPU_TICK * (tick_count as u32) < start.elapsed() / 2, "{tick_count} ticks");
    assert!(relay.process.get_stderr().lines().count() < 60);
    clients.assert_lossless_delivery();
}

#[cfg(target_os = "linux")]
#[test]
fn clients_leave_descriptors_for_a_lost_link() {
    const DESCRIPTOR_LIMIT: u64 = 100;
    let mut hub = Relay::start("hub", &[]);
    let mut edge = Relay::start_with_flags("edge", &[&hub], &["--threads=1"]);
    edge.restart_with_descriptor_limit(DESCRIPTOR_LIMIT);
    edge.wait_for_session("hub");
    hub.process.kill();
    wait_until("the loss of the link", || edge.find_session("hub").is_none());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut subscribers = Vec::new();

    let connect = || runtime.block_on(trackmesh::Subscriber::connect([&edge.address], Default::default()));
    while let Ok(subscriber) = connect() {
        subscribers.push(subscriber);
    }

    assert!(edge.count_closes("too_many_sessions") > 0, "{} clients", subscribers.len());
    hub.restart();
    edge.wait_for_session("hub");
}

#[test]
fn client_is_admitted_among_stalled_and_aborted_handshakes() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "limits.max_sessions = 2");
    let relay = directory.start_relay("r0");
    let roots = parse_ca_roots(issuer.authority.pem.certificate.as_str().as_bytes()).unwrap();
    let client_config = Arc::new(build_client_config(roots));
    let stall_connection = |index: usize| {
        let mut stream = connect_and_write(&relay, &[]);
        let mut tls = ClientConnection::new(client_config.clone(), get_server_name()).unwrap();
        match index % 3 {
            0 => {}
            1 => _ = tls.write_tls(&mut stream).unwrap(),
            _ => _ = tls.complete_io(&mut stream).unwrap(),
        }
        stream
    };

    let stalled_streams: Vec<_> = (0..200).map(stall_connection).collect();
    for aborted_stream in (0..100).map(stall_connection) {
        SockRef::from(&aborted_stream).set_linger(Some(Duration::ZERO)).unwrap();
    }

    let [ca_flag, token_flag] = directory.get_client_flags();
    let mut clients = Clients::start_with_flags(&[&relay], &[&relay], &[&ca_flag, &token_flag]);
    stalled_streams.into_iter().for_each(wait_for_close);
    assert!(relay.process.get_stderr().lines().count() < 100);
    clients.assert_lossless_delivery();
}

#[cfg(target_os = "linux")]
#[test]
fn client_that_has_given_up_gets_no_key_exchange() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "");
    let relay = directory.start_relay("r0");
    let roots = parse_ca_roots(issuer.authority.pem.certificate.as_str().as_bytes()).unwrap();
    let client_config = Arc::new(build_client_config(roots));

    relay.process.send_signal(nix::sys::signal::Signal::SIGSTOP);
    let streams = Vec::from_iter([false, true].repeat(40).into_iter().map(|has_given_up| {
        let mut stream = connect_and_write(&relay, &[]);
        // The `ClientHello` then arrives in one segment with the end of the stream.
        SockRef::from(&stream).set_tcp_cork(has_given_up).unwrap();
        ClientConnection::new(client_config.clone(), get_server_name())
            .unwrap()
            .write_tls(&mut stream)
            .unwrap();
        if has_given_up {
            stream.shutdown(std::net::Shutdown::Write).unwrap();
        }
        (stream, has_given_up)
    }));
    relay.process.send_signal(nix::sys::signal::Signal::SIGCONT);

    for (mut stream, has_given_up) in streams {
        assert_eq!(stream.read(&mut [0]).unwrap_or(0), usize::from(!has_given_up));
    }
}

#[test]
fn peer_text_cannot_forge_a_log_line() {
    let relay = Relay::start_with_flags("r0", &[], &["--log-level", "debug"]);

    let _subscriber = JsonSubscriber::spawn(&[&relay], &[TRACKS[0], "--name", "x\"\nERROR \x1b[2Jforged"]);

    relay.process.wait_for_stderr(r#"peer="x\"\nERROR \u{1b}[2Jforged""#);
}
