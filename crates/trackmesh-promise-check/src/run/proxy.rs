//! A TCP proxy on loopback that delays, rate-limits, cuts and resets one link.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::plan::{Direction, Link};

/// The queue in front of a rate-limited link. The kernel's default would hold many seconds of data.
const LIMITED_BUFFER_BYTES: u32 = 32 * 1024;
/// The kernel reduces it to `net.core.rmem_max`.
const LARGE_BUFFER_BYTES: u32 = 4 << 20;
/// How much unused time a rate-limited link may make up for, which compensates for late timers.
const MAX_BURST: Duration = Duration::from_millis(20);

/// A loopback port that refuses connections until a listener binds it, and that the kernel gives to
/// no other program meanwhile.
pub struct ReservedPort {
    pub address: SocketAddr,
    _socket: TcpSocket,
}

pub struct Proxy {
    pub port: ReservedPort,
    state: Arc<State>,
    accept_task: Option<JoinHandle<()>>,
}

struct State {
    link: Link,
    target: SocketAddr,
    cut: watch::Sender<Option<Direction>>,
    reset: Notify,
    connection_count: AtomicUsize,
}

impl ReservedPort {
    pub fn new() -> io::Result<Self> {
        let socket = create_socket(None)?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        Ok(Self { address: socket.local_addr()?, _socket: socket })
    }
}

impl Proxy {
    pub fn new(link: Link, target: SocketAddr) -> io::Result<Self> {
        let state = State {
            link,
            target,
            cut: watch::Sender::new(None),
            reset: Notify::new(),
            connection_count: 0.into(),
        };
        Ok(Self { port: ReservedPort::new()?, state: Arc::new(state), accept_task: None })
    }

    pub fn open_port(&mut self) -> io::Result<()> {
        let socket = create_socket(self.state.get_buffer_bytes())?;
        socket.bind(self.port.address)?;
        self.accept_task = Some(tokio::spawn(accept_connections(socket.listen(1024)?, self.state.clone())));
        Ok(())
    }

    /// Refuses new connections, as the port of a stopped relay does.
    pub async fn close_port(&mut self) {
        if let Some(task) = self.accept_task.take() {
            task.abort();
            _ = task.await;
        }
    }

    /// Withholds bytes in `direction`, or in none. They arrive after the cut, as TCP retransmits them.
    pub fn set_cut(&self, direction: Option<Direction>) {
        self.state.cut.send_replace(direction);
    }

    pub fn reset_connections(&self) {
        self.state.reset.notify_waiters();
    }

    pub fn count_reconnects(&self) -> usize {
        self.state.connection_count.load(Ordering::Relaxed).saturating_sub(1)
    }
}

fn create_socket(buffer_bytes: Option<u32>) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    if let Some(buffer_bytes) = buffer_bytes {
        socket.set_recv_buffer_size(buffer_bytes)?;
    }
    Ok(socket)
}

async fn accept_connections(listener: TcpListener, state: Arc<State>) {
    loop {
        let Ok((dialler, _)) = listener.accept().await else { continue };
        state.connection_count.fetch_add(1, Ordering::Relaxed);
        tokio::spawn(state.clone().forward_connection(dialler));
    }
}

impl State {
    fn get_buffer_bytes(&self) -> Option<u32> {
        self.link
            .bit_rate
            .map(|_| if self.link.has_large_buffer { LARGE_BUFFER_BYTES } else { LIMITED_BUFFER_BYTES })
    }

    async fn forward_connection(self: Arc<Self>, mut dialler: TcpStream) -> io::Result<()> {
        // The TCP handshake needs both directions, and takes one round trip.
        _ = self.cut.subscribe().wait_for(Option::is_none).await;
        sleep(Duration::from_secs_f64(self.link.round_trip)).await;
        let mut relay = create_socket(self.get_buffer_bytes())?.connect(self.target).await?;
        let (dialler_reader, dialler_writer) = dialler.split();
        let (relay_reader, relay_writer) = relay.split();
        let forwarding = async {
            tokio::join!(
                self.forward_bytes(dialler_reader, relay_writer, Direction::FromDialler),
                self.forward_bytes(relay_reader, dialler_writer, Direction::ToDialler),
            )
        };
        tokio::select! {
            _ = forwarding => Ok(()),
            () = self.reset.notified() => dialler.set_zero_linger().and(relay.set_zero_linger()),
        }
    }

    async fn forward_bytes(&self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>, direction: Direction) {
        // An empty chunk is the end of the stream, which is delayed and withheld like data.
        let (sender, mut receiver) = mpsc::channel::<(Instant, Vec<u8>)>(1024);
        let reading = async move {
            let mut buffer = vec![0; if self.link.bit_rate.is_some() { 4096 } else { 65536 }];
            let mut idle_time = Instant::now();
            loop {
                let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
                if let Some(bit_rate) = self.link.bit_rate {
                    idle_time = idle_time.max(Instant::now() - MAX_BURST)
                        + Duration::from_secs_f64(byte_count as f64 * 8.0 / bit_rate);
                    sleep_until(idle_time).await;
                }
                let arrival_time = Instant::now() + Duration::from_secs_f64(self.link.round_trip / 2.0);
                if sender.send((arrival_time, buffer[..byte_count].to_vec())).await.is_err()
                    || byte_count == 0
                {
                    break;
                }
            }
        };
        let writing = async move {
            let mut cut = self.cut.subscribe();
            while let Some((arrival_time, chunk)) = receiver.recv().await {
                if arrival_time > Instant::now() {
                    sleep_until(arrival_time).await;
                }
                _ = cut.wait_for(|&cut| cut != Some(direction) && cut != Some(Direction::Both)).await;
                if writer.write_all(&chunk).await.is_err() {
                    break;
                }
            }
            _ = writer.shutdown().await;
        };
        tokio::join!(reading, writing);
    }
}
