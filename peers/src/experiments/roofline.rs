//! The measured roofline: a sender that only encrypts and writes a load's payload bytes, with rustls
//! on one relay core. It receives nothing, and has no protocol and no cache.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use nix::sched::{CpuSet, sched_setaffinity};
use nix::time::ClockId;
use nix::unistd::Pid;
use rustls::{ServerConnection, StreamOwned};
use tokio::io;
use tokio_rustls::TlsConnector;
use trackmesh_auth::get_server_name;

use super::{Metrics, Timing};
use crate::driver::Workload;
use crate::environment::Environment;
use crate::frames::FRAME_RATE;

/// A paced sender writes this often, which is all the delay that the delivery target allows.
const FLUSH_INTERVAL: Duration = Duration::from_millis(5);
const UNPACED_WRITE_BYTES: usize = 64 * 1024;

type Sender = StreamOwned<ServerConnection, TcpStream>;

pub async fn measure_roofline(
    environment: &Environment,
    workload: Workload,
    timing: Timing,
) -> Result<Metrics> {
    let tls = environment.load_relay_tls(0)?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut senders, mut receivers) = (Vec::new(), Vec::new());
    for _ in 0..workload.subscriber_count {
        // Receivers run on the driver's runtime, so that waking one costs what it does for a relay.
        let socket = tokio::net::TcpStream::connect(listener.local_addr()?).await?;
        let handshake = TlsConnector::from(tls.client_config.clone()).connect(get_server_name(), socket);
        receivers.push(tokio::spawn(async { io::copy(&mut handshake.await?, &mut io::sink()).await }));
        let mut sender =
            StreamOwned::new(ServerConnection::new(tls.server_config.clone())?, listener.accept()?.0);
        sender.sock.set_nodelay(true)?;
        sender.conn.set_buffer_limit(None);
        sender.conn.complete_io(&mut sender.sock)?;
        senders.push(sender);
    }
    let core = environment.relay_cores[0];
    let sender_thread = std::thread::spawn(move || send_load(senders, core, workload, timing.duration));
    let (sent_bytes, cpu_time) = sender_thread.join().map_err(|_| anyhow!("the sender panicked"))??;
    let mut received_bytes = 0;
    for receiver in receivers {
        received_bytes += receiver.await??;
    }
    ensure!(received_bytes == sent_bytes, "received {received_bytes} bytes, expected {sent_bytes}");
    let frame_count = sent_bytes as f64 / workload.format.get_mean_bytes() as f64;
    Ok(vec![
        ("cpu_us_per_frame", 1e6 * cpu_time.as_secs_f64() / frame_count),
        ("kframes_per_s", frame_count / timing.duration.as_secs_f64() / 1e3),
    ])
}

/// Returns the bytes sent and the CPU time that sending took.
fn send_load(
    mut senders: Vec<Sender>,
    core: usize,
    workload: Workload,
    duration: Duration,
) -> Result<(u64, Duration)> {
    let mut cores = CpuSet::new();
    cores.set(core)?;
    sched_setaffinity(Pid::from_raw(0), &cores)?;
    let bytes_per_second = FRAME_RATE as usize * workload.track_count * workload.format.get_mean_bytes();
    let paced_write_bytes = (bytes_per_second as f64 * FLUSH_INTERVAL.as_secs_f64()) as usize;
    let batch = vec![1; if workload.is_paced { paced_write_bytes } else { UNPACED_WRITE_BYTES }];

    let (start_time, mut flush_count) = (Instant::now(), 0);
    while start_time.elapsed() < duration {
        for sender in &mut senders {
            sender.write_all(&batch)?;
        }
        flush_count += 1;
        if workload.is_paced {
            std::thread::sleep((FLUSH_INTERVAL * flush_count).saturating_sub(start_time.elapsed()));
        }
    }
    let cpu_time = ClockId::CLOCK_THREAD_CPUTIME_ID.now()?.into();
    for sender in &mut senders {
        sender.conn.send_close_notify();
        sender.flush()?;
    }
    Ok((u64::from(flush_count) * (senders.len() * batch.len()) as u64, cpu_time))
}
