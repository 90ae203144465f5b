//! moq-relay, built without LAN discovery and iroh. A match is a broadcast. MoQ has no prefix
//! subscription, so a selector becomes one subscription for each track.

use std::collections::{HashMap, HashSet};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use moq_net::{Timestamp, broadcast, group, origin, track};
use moq_tokio::{Client, Connection};
use tokio_util::task::AbortOnDropHandle;
use url::Url;

use super::{Publisher, RelaySpec, Subscriber, System};
use crate::environment::Environment;
use crate::frames::{FrameHeader, Selector, TRACKS_PER_MATCH};
use crate::recorder::Recorder;

/// How late a group may be before a subscriber skips it.
const MAX_AGE: Duration = Duration::from_secs(2);

pub struct MoqRelay {
    /// An idle timeout of 1 s. The default is 10 s.
    pub has_fast_failover: bool,
}

struct MoqPublisher {
    tracks: Vec<(track::Producer, Option<group::Producer>)>,
    _broadcasts: Vec<broadcast::Producer>,
    _connection: Connection,
}

struct MoqSubscriber {
    origin: origin::Consumer,
    selectors: HashSet<Selector>,
    receivers: HashMap<usize, AbortOnDropHandle<Result<()>>>,
    recorder: Arc<Recorder>,
    _connection: Connection,
}

#[async_trait]
impl System for MoqRelay {
    fn get_name(&self) -> &'static str {
        if self.has_fast_failover { "moq-relay-tuned" } else { "moq-relay" }
    }

    /// One core carries none of the loads.
    fn get_core_count(&self) -> usize {
        4
    }

    fn build_command(&self, environment: &Environment, relay: &RelaySpec) -> Result<Command> {
        let mut command = Command::new("moq-relay");
        command.arg(format!("--listen=127.0.0.1:{}", relay.port));
        command.args(["--auth-public=**", "--log-level=error", "--connect-bind=127.0.0.1:0"]);
        command.arg("--connect-websocket-enabled=false");
        command.arg("--listen-tls-cert").arg(environment.get_certificate_path(relay.index));
        command.arg("--listen-tls-key").arg(environment.get_key_path(relay.index));
        command.arg("--connect-tls-root").arg(environment.get_ca_path());
        command.args(relay.peers.iter().map(|peer| format!("--cluster-connect={}", build_url(peer.port))));
        if self.has_fast_failover {
            command.args(["--quic-idle-timeout=1s", "--quic-keep-alive=250ms"]);
        }
        Ok(command)
    }

    async fn connect_publisher(
        &self,
        environment: &Environment,
        port: u16,
        track_count: usize,
    ) -> Result<Box<dyn Publisher>> {
        let origin = moq_tokio::origin::spawn();
        let (mut tracks, mut broadcasts) = (Vec::new(), Vec::new());
        for selector in (0..track_count.div_ceil(TRACKS_PER_MATCH)).map(Selector::Match) {
            let broadcast = origin.create_broadcast(selector.format_name())?;
            for index in selector.list_tracks(track_count) {
                tracks.push((broadcast.create_track(format_track_name(index), None)?, None));
            }
            broadcast.announce(origin::Route::default())?;
            broadcasts.push(broadcast);
        }
        let connection = build_client(environment)?.with_publisher(&origin).connect(build_url(port));
        Ok(Box::new(MoqPublisher {
            tracks,
            _broadcasts: broadcasts,
            _connection: connection.established().await?,
        }))
    }

    async fn connect_subscriber(
        &self,
        environment: &Environment,
        port: u16,
        recorder: Arc<Recorder>,
    ) -> Result<Box<dyn Subscriber>> {
        let origin = moq_tokio::origin::spawn();
        let connection = build_client(environment)?.with_subscriber(origin.clone()).connect(build_url(port));
        Ok(Box::new(MoqSubscriber {
            origin: origin.consume(),
            selectors: HashSet::new(),
            receivers: HashMap::new(),
            recorder,
            _connection: connection.established().await?,
        }))
    }
}

fn build_url(port: u16) -> Url {
    format!("https://127.0.0.1:{port}/").parse().expect("any port makes a valid URL")
}

fn format_track_name(index: usize) -> String {
    format!("cam-{index}")
}

fn build_client(environment: &Environment) -> Result<Client> {
    let mut config = moq_tokio::connect::Config::default();
    config.bind = Some("127.0.0.1:0".parse()?);
    config.tls.root = vec![environment.get_ca_path()];
    Ok(config.init(moq_tokio::quic::Config::default())?)
}

#[async_trait]
impl Publisher for MoqPublisher {
    async fn publish_frames(&mut self, frames: Vec<(FrameHeader, Bytes)>) -> Result<()> {
        for (header, payload) in frames {
            let (track, open_group) = &mut self.tracks[header.track];
            if header.is_group_start() {
                open_group.replace(track.append_group()?).map(|group| group.finish()).transpose()?;
            }
            open_group.as_mut().context("the track has no group")?.write_frame(Timestamp::now(), payload)?;
        }
        Ok(())
    }
}

#[async_trait]
impl Subscriber for MoqSubscriber {
    async fn edit_interest(&mut self, add: Selector, remove: Option<Selector>) -> Result<()> {
        self.selectors.insert(add);
        self.selectors.retain(|selector| Some(*selector) != remove);
        let track_count = self.recorder.lock_history().tracks.len();
        // A single track is a camera change, which needs only the newest group.
        let max_age = if matches!(add, Selector::Track(_)) { Duration::ZERO } else { MAX_AGE };
        for index in add.list_tracks(track_count) {
            self.receivers.entry(index).or_insert_with(|| {
                let receiver = receive_track(self.origin.clone(), index, max_age, self.recorder.clone());
                AbortOnDropHandle::new(tokio::spawn(receiver))
            });
        }
        if remove.is_some() {
            let selectors = &self.selectors;
            self.receivers.retain(|index, _| {
                selectors.iter().any(|kept| kept.list_tracks(track_count).contains(index))
            });
        }
        Ok(())
    }
}

async fn receive_track(
    origin: origin::Consumer,
    index: usize,
    max_age: Duration,
    recorder: Arc<Recorder>,
) -> Result<()> {
    let broadcast = origin.routed_broadcast(Selector::Match(index / TRACKS_PER_MATCH).format_name()).await?;
    let name = format_track_name(index);
    let mut track =
        broadcast.track(&name)?.subscribe(track::Subscription::default().with_max_age(max_age)).await?;
    while let Some(mut group) = track.recv_group().await? {
        let (recorder, name) = (recorder.clone(), name.clone());
        // Groups are read concurrently, so that a stalled group delays no other.
        tokio::spawn(async move {
            while let Ok(Some(frame)) = group.read_frame().await {
                recorder.record_frame(&name, &frame.payload);
            }
        });
    }
    Ok(())
}
