//! Sessions of real clients while they move between threads.

use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use trackmesh::{ClientOptions, Event, Publisher, Subscriber};
use trackmesh_proto::{
    CloseCode, CloseReason, Credential, RelayConfig, RelayCore, SessionOptions, Timestamp,
};
use trackmesh_transport::{Connection, configure_socket, read_clock};

use super::OpenSession;
use super::protocol_thread::ProtocolThread;
use super::relay_state::RelayState;
use super::shard::{MoveOrder, Selection};

const THREAD_COUNT: usize = 4;
const SHARD_COUNT: usize = 2 + THREAD_COUNT;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A relay without TLS, whose protocol thread is the caller's.
struct TestRelay {
    thread: ProtocolThread,
    listener: TcpListener,
    sessions: Vec<OpenSession>,
}

impl TestRelay {
    fn start() -> Self {
        let core = RelayCore::new(read_clock(), RelayConfig::new("r0".parse().unwrap()), 1);
        let mut thread =
            ProtocolThread::new(core, THREAD_COUNT..=THREAD_COUNT, tokio::sync::mpsc::channel(1).0).unwrap();
        thread.run_step(Duration::ZERO);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self { thread, listener, sessions: Vec::new() }
    }

    fn run_section<T>(&self, run: impl FnOnce(&mut RelayState, Timestamp) -> T) -> T {
        self.thread.shared.run_section(self.thread.shared.lock.lock_exclusive(), run)
    }

    fn accept_connections(&mut self) {
        while let Ok((socket, _)) = self.listener.accept() {
            socket.set_nonblocking(true).and_then(|()| configure_socket(&socket)).unwrap();
            let options = SessionOptions { credential: Credential::Trusted, ..SessionOptions::default() };
            let (connection, shard) = (Connection::new(socket, None), self.sessions.len() % SHARD_COUNT);
            let session =
                self.run_section(|state, now| state.open_session(now, (connection, &[]), options, shard));
            self.sessions.push(session);
        }
    }

    fn order_move(&self, source: usize, target: usize) {
        self.thread.pool.shards[source].order_move(MoveOrder {
            selection: Selection::All,
            targets: target..=target,
            is_urgent: true,
        });
    }

    /// Moves every session of one shard before each step.
    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = read_clock() + TEST_TIMEOUT;
        while !is_done(self) {
            assert!(read_clock() < deadline, "the condition is not met after {TEST_TIMEOUT:?}");
            self.accept_connections();
            let [source, target] = [(); 2].map(|()| fastrand::usize(..SHARD_COUNT));
            if !self.thread.pool.shards[source].is_moving() {
                self.order_move(source, target);
            }
            self.thread.run_step(Duration::from_millis(1));
        }
    }
}

/// Every tenth frame is larger than a batch and than the socket's unsent limit.
fn build_frame(index: usize) -> Vec<u8> {
    vec![index as u8; if index.is_multiple_of(10) { 300_000 } else { 1 + index }]
}

#[tokio::main(flavor = "current_thread")]
async fn exchange_frames(address: SocketAddr, subscriber_count: usize, frame_count: usize) {
    let publisher = Publisher::connect([address.to_string()], ClientOptions::default()).await.unwrap();
    let track = publisher.create_track("/a".parse().unwrap()).unwrap();
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..subscriber_count {
        let mut subscriber =
            Subscriber::connect([address.to_string()], ClientOptions::default()).await.unwrap();
        subscriber.handle().add_prefix("/a".parse().unwrap());
        tasks.spawn(async move {
            let mut index = 0;
            while index < frame_count {
                match subscriber.receive_event().await.unwrap() {
                    Event::Frame(frame) => {
                        assert!(frame.payload == build_frame(index), "frame {index}");
                        index += 1;
                    }
                    event => assert!(!matches!(event, Event::Gap(_)), "{event:?}"),
                }
            }
        });
    }
    for index in 0..frame_count {
        publisher
            .write_batch(|writer| writer.write_frame(track, index == 0, &build_frame(index)).map(drop))
            .unwrap();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    tasks.join_all().await;
}

#[test]
fn sessions_that_keep_moving_between_threads_lose_no_byte() {
    const SUBSCRIBER_COUNT: usize = 8;
    let mut relay = TestRelay::start();
    let address = relay.listener.local_addr().unwrap();
    let clients = std::thread::spawn(move || exchange_frames(address, SUBSCRIBER_COUNT, 300));

    relay.run_until(|_| clients.is_finished());

    clients.join().unwrap();
    // A damaged stream would have closed a session, and its client would have dialled again.
    assert_eq!(relay.sessions.len(), 1 + SUBSCRIBER_COUNT);
    assert!(relay.run_section(|state, _| state.move_count) > SUBSCRIBER_COUNT as u64);
}

#[test]
fn close_during_a_move_is_reported_when_the_socket_returns() {
    const SESSION_COUNT: usize = 100;
    let mut relay = TestRelay::start();
    let address = relay.listener.local_addr().unwrap();
    let _peers = Vec::from_iter((0..SESSION_COUNT).map(|_| std::net::TcpStream::connect(address).unwrap()));
    relay.run_until(|relay| relay.sessions.len() == SESSION_COUNT);

    (0..SHARD_COUNT).for_each(|source| relay.order_move(source, (source + 1) % SHARD_COUNT));
    relay.run_section(|state, now| state.close_all_sessions(now, &CloseReason::new(CloseCode::Shutdown, "")));

    relay.run_until(|relay| {
        relay.sessions.retain_mut(|session| {
            session
                .closed
                .try_recv()
                .map(|(close, _)| assert_eq!(close.reason.code, CloseCode::Shutdown))
                .is_err()
        });
        relay.sessions.is_empty()
    });
    assert!(relay.run_section(|state, _| state.shards.iter().all(|shard| shard.session_count == 0)));
}
