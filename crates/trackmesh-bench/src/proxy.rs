//! A userspace TCP proxy that imposes delay, capacity and silent cuts on one link.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::clock::wait_until;

const MAX_CHUNK_BYTES: usize = 64 * 1024;
/// Bounds one direction's delay queue. Reading stops while it is full, as with a full TCP window.
const MAX_QUEUED_CHUNKS: usize = 2048;
/// An Ethernet segment. Loopback's 64 KiB segments would stall on a small receive buffer.
const SEGMENT_BYTES: usize = 1460;
/// How far a limited link may run ahead of its rate. Exceeds the timer resolution of 1 ms.
const BURST_DURATION: Duration = Duration::from_millis(4);
/// The queue in front of a limited link. The rest of a backlog stays with the sender.
const BUFFER_DURATION: Duration = Duration::from_millis(20);
const ACCEPT_BACKLOG: u32 = 128;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The properties of an emulated link. Each applies to both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkConditions {
    pub round_trip_time: Duration,
    /// `None` is unlimited.
    pub bytes_per_second: Option<f64>,
}

/// A listener on loopback that forwards each connection to one target. Dropping it closes them all.
#[derive(Debug)]
pub struct LinkProxy {
    address: SocketAddr,
    is_cut: watch::Sender<bool>,
    _accept_task: JoinSet<()>,
}

/// The state that all connections of a link share.
struct Link {
    target: SocketAddr,
    conditions: LinkConditions,
    is_cut: watch::Receiver<bool>,
    /// For each direction, when the bytes read so far have been transmitted.
    idle_times: [Mutex<Instant>; 2],
}

impl LinkProxy {
    /// Starts a proxy to `target` on the current Tokio runtime.
    pub fn start(target: SocketAddr, conditions: LinkConditions) -> io::Result<Self> {
        let any_port = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let socket = conditions.create_socket(any_port)?;
        socket.bind(any_port)?;
        let listener = socket.listen(ACCEPT_BACKLOG)?;
        let address = listener.local_addr()?;
        let is_cut = watch::Sender::new(false);
        let idle_times = [Instant::now(); 2].map(Mutex::new);
        let link = Link { target, conditions, is_cut: is_cut.subscribe(), idle_times };
        let mut accept_task = JoinSet::new();
        accept_task.spawn(Arc::new(link).accept_connections(listener));
        Ok(Self { address, is_cut, _accept_task: accept_task })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// While the link is cut, no data, new connection or close reaches either end. As with TCP
    /// retransmission, all of them arrive after the link heals.
    pub fn set_cut(&self, is_cut: bool) {
        self.is_cut.send_replace(is_cut);
    }
}

impl LinkConditions {
    /// Returns the bytes that a limited link carries in `duration`, at least one segment.
    fn compute_byte_count(self, duration: Duration) -> Option<usize> {
        self.bytes_per_second.map(|rate| ((rate * duration.as_secs_f64()) as usize).max(SEGMENT_BYTES))
    }

    fn create_socket(self, address: SocketAddr) -> io::Result<TcpSocket> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        if let Some(buffer_bytes) = self.compute_byte_count(BUFFER_DURATION) {
            let options = socket2::SockRef::from(&socket);
            options.set_recv_buffer_size(buffer_bytes.clamp(4 * SEGMENT_BYTES, 1 << 24))?;
            options.set_tcp_mss(SEGMENT_BYTES as u32)?;
        }
        Ok(socket)
    }
}

impl Link {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((stream, _)) => _ = connections.spawn(Arc::clone(&self).forward_connection(stream)),
                Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
            }
            while connections.try_join_next().is_some() {}
        }
    }

    /// An error closes `dialler`, which is how the dialler learns that the target is down.
    async fn forward_connection(self: Arc<Self>, mut dialler: TcpStream) -> io::Result<()> {
        self.wait_until_healed().await;
        let mut target = self.conditions.create_socket(self.target)?.connect(self.target).await?;
        let (dialler_reader, dialler_writer) = dialler.split();
        let (target_reader, target_writer) = target.split();
        tokio::join!(
            self.forward_bytes(dialler_reader, target_writer, &self.idle_times[0]),
            self.forward_bytes(target_reader, dialler_writer, &self.idle_times[1]),
        );
        Ok(())
    }

    /// Forwards one direction until it ends. An empty chunk is the end of the stream.
    async fn forward_bytes(
        &self,
        reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        idle_time: &Mutex<Instant>,
    ) {
        let (sender, mut receiver) = mpsc::channel::<(Instant, Vec<u8>)>(MAX_QUEUED_CHUNKS);
        let write_chunks = async move {
            while let Some((arrival_time, chunk)) = receiver.recv().await {
                wait_until(arrival_time).await;
                self.wait_until_healed().await;
                writer.write_all(&chunk).await?;
            }
            writer.shutdown().await
        };
        // A write error means that the receiver has gone, which the opposite direction reports.
        let (_, _) = tokio::join!(self.read_chunks(reader, sender, idle_time), write_chunks);
    }

    async fn read_chunks(
        &self,
        mut reader: ReadHalf<'_>,
        queue: mpsc::Sender<(Instant, Vec<u8>)>,
        idle_time: &Mutex<Instant>,
    ) {
        let burst_bytes = self.conditions.compute_byte_count(BURST_DURATION).unwrap_or(usize::MAX);
        let mut buffer = Vec::with_capacity(burst_bytes.min(MAX_CHUNK_BYTES));
        loop {
            buffer.clear();
            let byte_count = reader.read_buf(&mut buffer).await.unwrap_or(0);
            let mut departure_time = Instant::now();
            if let Some(rate) = self.conditions.bytes_per_second {
                let mut idle_time = idle_time.lock().await;
                *idle_time =
                    departure_time.max(*idle_time) + Duration::from_secs_f64(byte_count as f64 / rate);
                departure_time = *idle_time;
            }
            let arrival_time = departure_time + self.conditions.round_trip_time / 2;
            if queue.send((arrival_time, buffer.clone())).await.is_err() || byte_count == 0 {
                return;
            }
            wait_until(departure_time - BURST_DURATION).await;
            self.wait_until_healed().await;
        }
    }

    async fn wait_until_healed(&self) {
        if *self.is_cut.borrow() {
            // The sender is dropped only together with the tasks that wait here.
            _ = self.is_cut.clone().wait_for(|is_cut| !is_cut).await;
        }
    }
}
