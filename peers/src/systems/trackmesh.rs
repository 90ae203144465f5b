//! trackmesh with default settings.

use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;
use trackmesh::{ClientOptions, Event, SubscriberHandle, TlsConfig, TrackHandle};

use super::{Publisher, RelaySpec, Subscriber, System};
use crate::environment::Environment;
use crate::frames::{FrameHeader, Selector};
use crate::recorder::Recorder;

pub struct Trackmesh;

struct TrackmeshPublisher {
    client: trackmesh::Publisher,
    tracks: Vec<TrackHandle>,
}

struct TrackmeshSubscriber {
    client: SubscriberHandle,
    _receiver: AbortOnDropHandle<()>,
}

#[async_trait]
impl System for Trackmesh {
    fn get_name(&self) -> &'static str {
        "trackmesh"
    }

    fn build_command(&self, environment: &Environment, relay: &RelaySpec) -> Result<Command> {
        let mut command = Command::new("trackmesh");
        command.args([
            "relay",
            &format!("--id=r{}", relay.index),
            &format!("--listen=127.0.0.1:{}", relay.port),
        ]);
        command.arg(format!("--admin=127.0.0.1:{}", relay.secondary_port));
        command.arg("--tls-ca").arg(environment.get_ca_path());
        command.arg("--tls-cert").arg(environment.get_certificate_path(relay.index));
        command.arg("--tls-key").arg(environment.get_key_path(relay.index));
        command.arg("--token-key").arg(environment.get_path("token.pub"));
        command.args(relay.peers.iter().map(|peer| format!("--peer=127.0.0.1:{}", peer.port)));
        Ok(command)
    }

    async fn connect_publisher(
        &self,
        environment: &Environment,
        port: u16,
        track_count: usize,
    ) -> Result<Box<dyn Publisher>> {
        let client =
            trackmesh::Publisher::connect([format!("127.0.0.1:{port}")], build_options(environment)?).await?;
        let tracks = (0..track_count)
            .map(|index| Ok(client.create_track(Selector::Track(index).format_name().parse()?)?))
            .collect::<Result<_>>()?;
        Ok(Box::new(TrackmeshPublisher { client, tracks }))
    }

    async fn connect_subscriber(
        &self,
        environment: &Environment,
        port: u16,
        recorder: Arc<Recorder>,
    ) -> Result<Box<dyn Subscriber>> {
        let mut subscriber =
            trackmesh::Subscriber::connect([format!("127.0.0.1:{port}")], build_options(environment)?)
                .await?;
        let client = subscriber.handle();
        let receiver = tokio::spawn(async move {
            while let Ok(event) = subscriber.receive_event().await {
                if let Event::Frame(frame) = event {
                    recorder.record_frame(frame.track.as_str(), &frame.payload);
                }
            }
        });
        Ok(Box::new(TrackmeshSubscriber { client, _receiver: AbortOnDropHandle::new(receiver) }))
    }
}

/// Assigns fields, so that this driver also builds against release 0.3.0 for a comparison.
fn build_options(environment: &Environment) -> Result<ClientOptions> {
    let mut options = ClientOptions::default();
    options.token = Some(environment.token.clone());
    options.tls = Some(TlsConfig::from_ca_file(environment.get_ca_path())?);
    Ok(options)
}

#[async_trait]
impl Publisher for TrackmeshPublisher {
    async fn publish_frames(&mut self, frames: Vec<(FrameHeader, Bytes)>) -> Result<()> {
        self.client.wait_for_capacity().await?;
        Ok(self.client.write_batch(|writer| {
            frames.iter().try_for_each(|(header, payload)| {
                writer.write_frame(self.tracks[header.track], header.is_group_start(), payload)
            })
        })?)
    }
}

#[async_trait]
impl Subscriber for TrackmeshSubscriber {
    async fn edit_interest(&mut self, add: Selector, remove: Option<Selector>) -> Result<()> {
        let mut interest = self.client.get_requested_interest();
        if let Some(selector) = remove {
            interest.remove(&selector.format_name().parse()?);
        }
        interest.insert(add.format_name().parse()?);
        self.client.set_interest(interest);
        Ok(())
    }
}
