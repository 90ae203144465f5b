//! Zenoh with reliable, blocking publishers and a data queue of 16. Scouting, shared memory and
//! timestamping are off, and a router accepts more than its default of 1,000 sessions.

use std::any::Any;
use std::collections::HashMap;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use async_trait::async_trait;
use bytes::Bytes;
use serde_json::{Value, json};
use zenoh::Session;
use zenoh::qos::{CongestionControl, Reliability};
use zenoh::sample::Sample;
use zenoh_ext::{
    AdvancedPublisher, AdvancedPublisherBuilderExt, AdvancedSubscriberBuilderExt, CacheConfig,
    MissDetectionConfig, RecoveryConfig,
};

use super::{Publisher, RelaySpec, Subscriber, System};
use crate::environment::Environment;
use crate::frames::{FRAME_RATE, FrameHeader, Selector};
use crate::recorder::Recorder;

pub struct Zenoh {
    /// A 1 s lease, and the recovery extension with 10 s of frames cached at the publisher.
    pub has_fast_failover: bool,
}

enum TrackPublisher {
    Plain(zenoh::pubsub::Publisher<'static>),
    Recovering(Box<AdvancedPublisher<'static>>),
}

struct ZenohPublisher {
    tracks: Vec<TrackPublisher>,
    _session: Session,
}

struct ZenohSubscriber {
    /// Dropping a value unsubscribes.
    subscriptions: HashMap<Selector, Box<dyn Any + Send>>,
    session: Session,
    recorder: Arc<Recorder>,
    has_recovery: bool,
}

impl Zenoh {
    fn build_config(&self, environment: &Environment, mode: &str, peer_ports: &[u16]) -> Value {
        json!({
            "mode": mode,
            "listen": {"endpoints": []},
            "connect": {"endpoints": peer_ports.iter().map(|port| format_endpoint(*port)).collect::<Vec<_>>()},
            "scouting": {"multicast": {"enabled": false}, "gossip": {"enabled": false}, "delay": 0},
            "timestamping": {"enabled": false},
            "transport": {
                "shared_memory": {"enabled": false},
                "unicast": {"max_sessions": 20_000},
                "link": {
                    "tx": {"lease": if self.has_fast_failover { 1_000 } else { 10_000 }, "queue": {"size": {"data": 16}}},
                    "tls": {"root_ca_certificate": environment.get_ca_path()},
                },
            },
        })
    }

    async fn open_session(&self, environment: &Environment, port: u16) -> Result<Session> {
        let config = self.build_config(environment, "client", &[port]).to_string();
        zenoh::open(zenoh::Config::from_json5(&config).map_err(convert_error)?).await.map_err(convert_error)
    }
}

fn format_endpoint(port: u16) -> String {
    format!("tls/127.0.0.1:{port}")
}

fn convert_error(error: zenoh::Error) -> anyhow::Error {
    anyhow!(error)
}

#[async_trait]
impl System for Zenoh {
    fn get_name(&self) -> &'static str {
        if self.has_fast_failover { "zenoh-tuned" } else { "zenoh" }
    }

    fn build_command(&self, environment: &Environment, relay: &RelaySpec) -> Result<Command> {
        let peer_ports: Vec<u16> = relay.peers.iter().map(|peer| peer.port).collect();
        let mut config = self.build_config(environment, "router", &peer_ports);
        config["listen"]["endpoints"] = json!([format_endpoint(relay.port)]);
        let tls = &mut config["transport"]["link"]["tls"];
        tls["listen_certificate"] = json!(environment.get_certificate_path(relay.index));
        tls["listen_private_key"] = json!(environment.get_key_path(relay.index));
        let mut command = Command::new("zenohd");
        command.args(["--no-multicast-scouting", "--config"]);
        command.arg(environment.write_file(&format!("r{}.json5", relay.index), config)?);
        Ok(command)
    }

    async fn connect_publisher(
        &self,
        environment: &Environment,
        port: u16,
        track_count: usize,
    ) -> Result<Box<dyn Publisher>> {
        let session = self.open_session(environment, port).await?;
        let mut tracks = Vec::new();
        for index in 0..track_count {
            let builder = session
                .declare_publisher(Selector::Track(index).format_name())
                .congestion_control(CongestionControl::Block)
                .reliability(Reliability::Reliable);
            tracks.push(if self.has_fast_failover {
                let builder = builder
                    .cache(CacheConfig::default().max_samples(10 * FRAME_RATE as usize))
                    .sample_miss_detection(MissDetectionConfig::default());
                TrackPublisher::Recovering(Box::new(builder.await.map_err(convert_error)?))
            } else {
                TrackPublisher::Plain(builder.await.map_err(convert_error)?)
            });
        }
        Ok(Box::new(ZenohPublisher { tracks, _session: session }))
    }

    async fn connect_subscriber(
        &self,
        environment: &Environment,
        port: u16,
        recorder: Arc<Recorder>,
    ) -> Result<Box<dyn Subscriber>> {
        let session = self.open_session(environment, port).await?;
        let has_recovery = self.has_fast_failover;
        Ok(Box::new(ZenohSubscriber { subscriptions: HashMap::new(), session, recorder, has_recovery }))
    }
}

#[async_trait]
impl Publisher for ZenohPublisher {
    async fn publish_frames(&mut self, frames: Vec<(FrameHeader, Bytes)>) -> Result<()> {
        for (header, payload) in frames {
            match &self.tracks[header.track] {
                TrackPublisher::Plain(publisher) => publisher.put(payload).await,
                TrackPublisher::Recovering(publisher) => publisher.put(payload).await,
            }
            .map_err(convert_error)?;
        }
        Ok(())
    }
}

#[async_trait]
impl Subscriber for ZenohSubscriber {
    async fn edit_interest(&mut self, add: Selector, remove: Option<Selector>) -> Result<()> {
        let recorder = self.recorder.clone();
        let record_sample = move |sample: Sample| {
            recorder.record_frame(sample.key_expr().as_str(), &sample.payload().to_bytes())
        };
        let builder = self.session.declare_subscriber(add.format_pattern("**"));
        let subscription: Box<dyn Any + Send> = if self.has_recovery {
            let builder = builder.recovery(RecoveryConfig::default()).callback(record_sample);
            Box::new(builder.await.map_err(convert_error)?)
        } else {
            Box::new(builder.callback(record_sample).await.map_err(convert_error)?)
        };
        self.subscriptions.insert(add, subscription);
        if let Some(selector) = remove {
            self.subscriptions.remove(&selector);
        }
        Ok(())
    }
}
