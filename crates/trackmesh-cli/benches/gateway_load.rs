//! Offers viewers of one 3 Mbit/s broadcast to a MoQ server on this machine, and checks every frame.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use clap::Parser;
use moq_tokio::moq_net::{Timestamp, Version, group, origin, track};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

const FRAME_RATE: u64 = 30;
const FRAME_BYTES: usize = 12_500;
/// That of 48 kHz Opus or AAC at 128 kbit/s. Each audio frame is a group.
const AUDIO_FRAME_RATE: u64 = 50;
const AUDIO_FRAME_BYTES: usize = 320;
/// The UDP sockets of the viewers. One alone would limit them.
const CLIENT_COUNT: usize = 32;
const CLIENT_CACHE_BYTES: u64 = 2 << 20;
/// A frame that is later than this counts as lost.
const MAX_DELAY: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Args {
    /// `https://127.0.0.1:PORT/` for WebTransport, or `wss://127.0.0.1:PORT/` for WebSocket
    url: url::Url,
    /// The PEM certificate that verifies the server. Without it, use `http://` or `ws://`
    #[arg(long)]
    ca: Option<PathBuf>,
    /// The viewers watch a replay that is this far behind, and arrive that much later
    #[arg(long, default_value_t = 0)]
    rewind_seconds: u64,
    /// The viewers' MoQ version, such as `moq-transport-17`
    #[arg(long)]
    moq_version: Option<Version>,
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
    /// Adds an audio track
    #[arg(long)]
    audio: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy)]
struct TrackFormat {
    name: &'static str,
    frame_rate: u64,
    frame_bytes: usize,
    frames_per_group: u64,
}

const VIDEO: TrackFormat = TrackFormat {
    name: "video",
    frame_rate: FRAME_RATE,
    frame_bytes: FRAME_BYTES,
    frames_per_group: FRAME_RATE,
};
const AUDIO: TrackFormat = TrackFormat {
    name: "audio",
    frame_rate: AUDIO_FRAME_RATE,
    frame_bytes: AUDIO_FRAME_BYTES,
    frames_per_group: 1,
};

impl TrackFormat {
    fn get_frame_time(self, start_time: Instant, frame_number: u64) -> Instant {
        start_time + Duration::from_secs(frame_number) / self.frame_rate as u32
    }
}

fn create_client(args: &Args, version: Option<Version>) -> anyhow::Result<moq_tokio::Client> {
    let mut config = moq_tokio::connect::Config::default();
    (config.bind, config.once) = (Some("127.0.0.1:0".parse()?), Some(true));
    config.websocket.enabled = Some(args.url.scheme().starts_with("ws"));
    (config.tls.root, config.version) = (Vec::from_iter(args.ca.clone()), Vec::from_iter(version));
    Ok(config.init(Default::default())?)
}

async fn publish_broadcast(
    client: moq_tokio::Client,
    url: url::Url,
    formats: &[TrackFormat],
    start_time: Instant,
) -> anyhow::Result<()> {
    let origin = moq_tokio::origin::spawn();
    let (broadcast, mut tasks) = (origin.create_broadcast("load")?, JoinSet::new());
    let mut catalog = broadcast.create_track("catalog.json", None)?;
    let entries =
        formats.iter().map(|format| (format.name, serde_json::json!({ "renditions": { format.name: {} } })));
    catalog.write_frame(Timestamp::now(), serde_json::Value::from_iter(entries).to_string())?;
    for &format in formats {
        tasks.spawn(publish_frames(broadcast.create_track(format.name, None)?, format, start_time));
    }
    broadcast.announce(origin::Route::default())?;
    let _connection = client.with_publisher(&origin).connect(url);
    tasks.join_next().await.context("no track")??
}

async fn publish_frames(
    track: track::Producer,
    format: TrackFormat,
    start_time: Instant,
) -> anyhow::Result<()> {
    let mut frame_numbers = 0..;
    loop {
        sleep_until(format.get_frame_time(start_time, frame_numbers.start)).await;
        let mut group = track.append_group()?;
        for frame_number in frame_numbers.by_ref().take(format.frames_per_group as usize) {
            sleep_until(format.get_frame_time(start_time, frame_number)).await;
            group.write_frame(
                Timestamp::now(),
                Bytes::from(frame_number.to_be_bytes().repeat(format.frame_bytes / 8)),
            )?;
        }
        group.finish()?;
    }
}

/// Adds the frames of `seconds` that arrive in time to `frame_count`.
async fn read_frames(
    mut group: group::Consumer,
    format: TrackFormat,
    start_time: Instant,
    seconds: Range<u64>,
    frame_count: Arc<AtomicU64>,
) {
    for frame_number in group.sequence * format.frames_per_group.. {
        let Ok(Some(frame)) = group.read_frame().await else { break };
        let (words, _) = frame.payload.as_chunks();
        assert!(
            words.len() == format.frame_bytes / 8
                && words.iter().all(|word| *word == frame_number.to_be_bytes())
        );
        let is_in_time = format.get_frame_time(start_time, frame_number).elapsed() < MAX_DELAY;
        frame_count
            .fetch_add((seconds.contains(&(frame_number / format.frame_rate)) && is_in_time).into(), Relaxed);
    }
}

/// Returns how many frames of `seconds` arrived in time, or the reason for which the session ended.
async fn count_frames(
    client: moq_tokio::Client,
    url: url::Url,
    formats: &[TrackFormat],
    start_time: Instant,
    seconds: Range<u64>,
) -> Result<u64, String> {
    // Without a limit, each viewer would cache 30 s.
    let config = origin::Config::default();
    config.pool.resize(CLIENT_CACHE_BYTES);
    let (origin, frame_count) = (moq_tokio::origin::spawn_config(config), Arc::new(AtomicU64::new(0)));
    let (connection, mut phase) = (client.with_subscriber(origin.clone()).connect(url), "refused");
    let read_tracks = async {
        let (broadcast, mut tasks) = (origin.consume().routed_broadcast("load").await?, JoinSet::new());
        phase = "closed";
        for &format in formats {
            let request = broadcast
                .track(format.name)?
                .subscribe(track::Subscription::default().with_max_age(MAX_DELAY));
            let (seconds, frame_count) = (seconds.clone(), frame_count.clone());
            tasks.spawn(async move {
                let mut track = request.await?;
                while let Some(group) = track.recv_group().await? {
                    tokio::spawn(read_frames(
                        group,
                        format,
                        start_time,
                        seconds.clone(),
                        frame_count.clone(),
                    ));
                }
                anyhow::Ok(())
            });
        }
        anyhow::Ok(tasks.join_all().await)
    };
    let session = async {
        tokio::select! { result = connection.closed() => result, _ = read_tracks => connection.closed().await }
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
    let args = Args::parse();
    let Args { ref url, pid, viewers, ramp_seconds, measured_seconds, audio, rewind_seconds, .. } = args;
    let formats: &[_] = if audio { &[VIDEO, AUDIO] } else { &[VIDEO] };
    let _ = moq_tokio::crypto::install_default();
    let clients =
        (0..CLIENT_COUNT).map(|_| create_client(&args, args.moq_version)).collect::<Result<Vec<_>, _>>()?;
    let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
    let publisher =
        tokio::spawn(publish_broadcast(create_client(&args, None)?, url.clone(), formats, start_time));
    // A replay has the same frames that much later.
    let (start_time, mut url) = (start_time + Duration::from_secs(rewind_seconds), url.clone());
    url.set_query((rewind_seconds > 0).then(|| format!("rewind={rewind_seconds}s")).as_deref());
    let seconds = ramp_seconds + 2..ramp_seconds + 2 + measured_seconds;
    for index in 0..viewers {
        sleep_until(start_time + Duration::from_secs(ramp_seconds) * index / viewers).await;
        tasks.spawn(count_frames(
            clients[index as usize % CLIENT_COUNT].clone(),
            url.clone(),
            formats,
            start_time,
            seconds.clone(),
        ));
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
    let expected_count =
        admitted_count * measured_seconds * formats.iter().map(|format| format.frame_rate).sum::<u64>();
    let core_count = (cpu_seconds[1] - cpu_seconds[0]) / measured_seconds as f64;
    println!(
        "{admitted_count} of {viewers} viewers lost {} of {expected_count} frames",
        expected_count - frame_count
    );
    println!("{core_count:.3} cores, peak memory {peak_memory}, other viewers: {failures:?}");
    Ok(())
}
