//! Connections, listings and edits. Tracks are one link away from their subscriber.

use anyhow::{Result, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use trackmesh::{Path, PrefixSet, Publisher, Subscriber};

use crate::fixture::{Sample, SecureRelay, Stopwatch, receive_frames};

/// Each timed edit adds one of this many tracks, which lie outside `/league`.
const EDIT_COUNT: usize = 200;
const PAYLOAD: &[u8] = &[7; 200];

/// An item is a TLS connection with an accepted token.
pub async fn time_connections(subscriber_count: usize) -> Result<Sample> {
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let relay = SecureRelay::start()?;
    let stopwatch = Stopwatch::start();
    let mut subscribers = Vec::new();
    for _ in 0..subscriber_count {
        subscribers.push(relay.connect_subscriber().await?);
    }
    // `getrusage` would include the peak of the process that started this one.
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    eprintln!("peak RSS with {subscriber_count} subscribers: {}", peak_memory.trim());
    Ok(stopwatch.take_sample(subscriber_count))
}

/// An item is a listed track.
pub async fn time_listing(track_count: usize) -> Result<Sample> {
    let mesh = Mesh::start(track_count).await?;
    let mut command = mesh.edge.create_client_command(&["ls", "/league"]);
    let stopwatch = Stopwatch::start();
    let output = tokio::task::spawn_blocking(move || command.output()).await??;
    let sample = stopwatch.take_sample(track_count);
    ensure!(str::from_utf8(&output.stdout)?.lines().count() == track_count);
    Ok(sample)
}

/// An item is a prefix, from one edit that adds them all until each has delivered a frame.
pub async fn time_large_interest(prefix_count: usize) -> Result<Sample> {
    let mesh = Mesh::start(prefix_count).await?;
    let prefixes = list_tracks("league", prefix_count).collect();
    let stopwatch = Stopwatch::start();
    let _subscriber = mesh.join_all_tracks(prefixes).await?;
    Ok(stopwatch.take_sample(prefix_count))
}

pub async fn time_edits_beside_prefixes(prefix_count: usize) -> Result<Sample> {
    Mesh::start(prefix_count).await?.time_edits(list_tracks("league", prefix_count).collect()).await
}

pub async fn time_edits_beside_routes(route_count: usize) -> Result<Sample> {
    Mesh::start(route_count).await?.time_edits(PrefixSet::from_iter(["/league".parse()?])).await
}

/// Two relays, and `track_count` live tracks below `/league` with one frame each.
struct Mesh {
    track_count: usize,
    _publisher: Publisher,
    _origin: SecureRelay,
    edge: SecureRelay,
}

impl Mesh {
    async fn start(track_count: usize) -> Result<Self> {
        let (origin, edge) = SecureRelay::start_pair()?;
        let publisher = origin.connect_publisher().await?;
        let paths = list_tracks("league", track_count).chain(list_tracks("cup", EDIT_COUNT));
        for path in paths.chain(list_tracks("probe", 1)) {
            publisher.wait_for_capacity().await?;
            publisher.write_frame(publisher.create_track(path)?, true, PAYLOAD)?;
        }
        publisher.flush().await?;
        // The last track reaches the edge only after the origin's claims do.
        let mut probe = edge.connect_subscriber().await?;
        probe.set_interest(list_tracks("probe", 1).collect());
        receive_frames(&mut probe, 1, PAYLOAD).await?;
        Ok(Self { track_count, _publisher: publisher, _origin: origin, edge })
    }

    async fn join_all_tracks(&self, prefixes: PrefixSet) -> Result<Subscriber> {
        let mut subscriber = self.edge.connect_subscriber().await?;
        subscriber.set_interest(prefixes);
        receive_frames(&mut subscriber, self.track_count, PAYLOAD).await?;
        Ok(subscriber)
    }

    /// An item is an edit, until the first frame of its track. The same session has all other routes.
    async fn time_edits(&self, prefixes: PrefixSet) -> Result<Sample> {
        let mut subscriber = self.join_all_tracks(prefixes).await?;
        let stopwatch = Stopwatch::start();
        for track in list_tracks("cup", EDIT_COUNT) {
            subscriber.add_prefix(track);
            receive_frames(&mut subscriber, 1, PAYLOAD).await?;
        }
        Ok(stopwatch.take_sample(EDIT_COUNT))
    }
}

fn list_tracks(competition: &str, track_count: usize) -> impl Iterator<Item = Path> {
    (0..track_count).map(move |index| {
        format!("/{competition}/match-{}/cam-{}/720p", index / 30, index % 30).parse().expect("a valid path")
    })
}
