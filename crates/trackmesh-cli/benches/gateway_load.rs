//! Offers viewers of one 3 Mbit/s broadcast to a MoQ server on this machine, and checks every frame.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use bytes::{Buf, Bytes};
use clap::Parser;
use moq_tokio::moq_net::{Timestamp, origin, track};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

const FRAME_RATE: u64 = 30;
const FRAME_BYTES: usize = 12_500;
/// A frame that is later than this counts as lost.
const MAX_DELAY: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Args {
    /// `http://127.0.0.1:PORT/` for WebTransport, or `ws://127.0.0.1:PORT/` for WebSocket
    url: url::Url,
    /// The server's process id, for its CPU time and memory
    #[arg(long)]
    pid: u32,
    #[arg(long, default_value_t = 100)]
    viewers: u32,
    /// The viewers arrive evenly over this time
    #[arg(long, default_value_t = 10)]
    ramp_seconds: u64,
    #[arg(long, default_value_t = 10)]
    measured_seconds: u64,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

fn create_client(url: &url::Url) -> anyhow::Result<moq_tokio::Client> {
    let mut config = moq_tokio::connect::Config::default();
    (config.bind, config.once) = (Some("127.0.0.1:0".parse()?), Some(true));
    config.websocket.enabled = Some(url.scheme() == "ws");
    Ok(config.init(Default::default())?)
}

fn get_frame_time(start_time: Instant, frame_number: u64) -> Instant {
    start_time + Duration::from_secs(frame_number) / FRAME_RATE as u32
}

async fn publish_frames(url: url::Url, start_time: Instant) -> anyhow::Result<()> {
    let origin = moq_tokio::origin::spawn();
    let broadcast = origin.create_broadcast("load")?;
    let (video, mut catalog) =
        (broadcast.create_track("video", None)?, broadcast.create_track("catalog.json", None)?);
    catalog.write_frame(Timestamp::now(), r#"{"track":"video"}"#)?;
    broadcast.announce(origin::Route::default())?;
    let _connection = create_client(&url)?.with_publisher(&origin).connect(url);
    loop {
        let mut group = video.append_group()?;
        for frame_number in group.sequence * FRAME_RATE..(group.sequence + 1) * FRAME_RATE {
            sleep_until(get_frame_time(start_time, frame_number)).await;
            group.write_frame(
                Timestamp::now(),
                Bytes::from(frame_number.to_be_bytes().repeat(FRAME_BYTES / 8)),
            )?;
        }
        group.finish()?;
    }
}

/// Returns how many frames of `seconds` arrived in time, or the reason for which the session ended.
async fn count_frames(
    client: moq_tokio::Client,
    url: url::Url,
    start_time: Instant,
    seconds: std::ops::Range<u64>,
) -> Result<u64, String> {
    let (origin, frame_count) = (moq_tokio::origin::spawn(), Arc::new(AtomicU64::new(0)));
    let (connection, mut phase) = (client.with_subscriber(origin.clone()).connect(url), "refused");
    let read_groups = async {
        let track = origin.consume().routed_broadcast("load").await?.track("video")?;
        let mut track = track.subscribe(track::Subscription::default().with_max_age(MAX_DELAY)).await?;
        while let Some(mut group) = track.recv_group().await? {
            phase = "closed";
            let (frame_count, is_measured) = (frame_count.clone(), seconds.contains(&group.sequence));
            tokio::spawn(async move {
                for frame_number in group.sequence * FRAME_RATE.. {
                    let Ok(Some(mut frame)) = group.read_frame().await else { break };
                    assert_eq!(
                        (frame.payload.len() / 8, frame.payload.get_u64()),
                        (FRAME_BYTES / 8, frame_number)
                    );
                    let is_in_time = get_frame_time(start_time, frame_number).elapsed() < MAX_DELAY;
                    frame_count.fetch_add((is_measured && is_in_time).into(), Relaxed);
                }
            });
        }
        anyhow::Ok(())
    };
    let session = async {
        tokio::select! { result = connection.closed() => result, _ = read_groups => connection.closed().await }
    };
    match timeout_at(start_time + Duration::from_secs(seconds.end) + MAX_DELAY, session).await {
        Ok(result) => Err(format!("{phase}: {result:?}")),
        Err(_) => Ok(frame_count.load(Relaxed)),
    }
}

fn read_cpu_seconds(pid: u32) -> anyhow::Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    Ok(status.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Args { url, pid, viewers, ramp_seconds, measured_seconds, .. } = Args::parse();
    let _ = moq_tokio::crypto::install_default();
    let (start_time, client, mut tasks) = (Instant::now(), create_client(&url)?, JoinSet::new());
    let publisher = tokio::spawn(publish_frames(url.clone(), start_time));
    let seconds = ramp_seconds + 2..ramp_seconds + 2 + measured_seconds;
    for index in 0..viewers {
        sleep_until(start_time + Duration::from_secs(ramp_seconds) * index / viewers).await;
        tasks.spawn(count_frames(client.clone(), url.clone(), start_time, seconds.clone()));
    }
    let mut cpu_seconds = Vec::new();
    for second in [seconds.start, seconds.end] {
        sleep_until(start_time + Duration::from_secs(second)).await;
        cpu_seconds.push(read_cpu_seconds(pid)?);
    }
    let (mut admitted_count, mut frame_count, mut failures) = (0, 0, BTreeMap::<_, u32>::new());
    for result in tasks.join_all().await {
        match result {
            Ok(count) => (admitted_count, frame_count) = (admitted_count + 1, frame_count + count),
            Err(reason) => *failures.entry(reason).or_default() += 1,
        }
    }
    if publisher.is_finished() {
        publisher.await??;
    }
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak_memory =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no `VmHWM`")?.trim();
    let expected_count = admitted_count * measured_seconds * FRAME_RATE;
    let core_count = (cpu_seconds[1] - cpu_seconds[0]) / measured_seconds as f64;
    println!(
        "{admitted_count} of {viewers} viewers lost {} of {expected_count} frames",
        expected_count - frame_count
    );
    println!("{core_count:.2} cores, peak memory {peak_memory}, other viewers: {failures:?}");
    Ok(())
}
