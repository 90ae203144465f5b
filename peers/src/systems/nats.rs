//! Core NATS with `max_pending: 256MB`. Relays link as leaf nodes, because a NATS cluster forwards
//! for one hop only.

use std::collections::HashMap;
use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use async_nats::{Client, ConnectOptions, Subject};
use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use serde_json::json;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Publisher, RelaySpec, Subscriber, System};
use crate::environment::Environment;
use crate::frames::{FrameHeader, Selector};
use crate::recorder::Recorder;

pub struct Nats {
    /// A ping every 250 ms. The default is every 2 minutes.
    pub has_fast_failover: bool,
}

struct NatsPublisher {
    client: Client,
    subjects: Vec<Subject>,
}

struct NatsSubscriber {
    client: Client,
    /// Dropping a value unsubscribes.
    subscriptions: HashMap<Selector, DropGuard>,
    recorder: Arc<Recorder>,
}

#[async_trait]
impl System for Nats {
    fn get_name(&self) -> &'static str {
        if self.has_fast_failover { "nats-tuned" } else { "nats" }
    }

    fn build_command(&self, environment: &Environment, relay: &RelaySpec) -> Result<Command> {
        let tls = json!({
            "cert_file": environment.get_certificate_path(relay.index),
            "key_file": environment.get_key_path(relay.index),
        });
        let urls: Vec<_> =
            relay.peers.iter().map(|peer| format!("tls://127.0.0.1:{}", peer.secondary_port)).collect();
        let leaf_nodes = if urls.is_empty() {
            json!({"listen": format!("127.0.0.1:{}", relay.secondary_port), "tls": tls})
        } else {
            // Both ends of a diamond try the transit relays in the same order.
            let tls = json!({"ca_file": environment.get_ca_path()});
            json!({"remotes": [{"urls": urls, "no_randomize": true, "tls": tls}]})
        };
        let config = json!({
            "listen": format!("127.0.0.1:{}", relay.port),
            "tls": tls,
            "max_pending": 256 << 20,
            "ping_interval": if self.has_fast_failover { "250ms" } else { "2m" },
            "leafnodes": leaf_nodes,
        });
        let mut command = Command::new("nats-server");
        command
            .arg("--config")
            .arg(environment.write_file(&format!("r{}.conf", relay.index), format!("{config:#}"))?);
        Ok(command)
    }

    async fn connect_publisher(
        &self,
        environment: &Environment,
        port: u16,
        track_count: usize,
    ) -> Result<Box<dyn Publisher>> {
        let subjects = (0..track_count).map(|index| format_subject(Selector::Track(index))).collect();
        Ok(Box::new(NatsPublisher { client: connect_client(environment, port).await?, subjects }))
    }

    async fn connect_subscriber(
        &self,
        environment: &Environment,
        port: u16,
        recorder: Arc<Recorder>,
    ) -> Result<Box<dyn Subscriber>> {
        let client = connect_client(environment, port).await?;
        Ok(Box::new(NatsSubscriber { client, subscriptions: HashMap::new(), recorder }))
    }
}

async fn connect_client(environment: &Environment, port: u16) -> Result<Client> {
    // The client drops messages when a subscription's queue is full, so the queue is large.
    let options = ConnectOptions::new().subscription_capacity(1 << 22).require_tls(true);
    Ok(options
        .add_root_certificates(environment.get_ca_path())
        .connect(format!("tls://127.0.0.1:{port}"))
        .await?)
}

fn format_subject(selector: Selector) -> Subject {
    selector.format_pattern(">").replace('/', ".").into()
}

#[async_trait]
impl Publisher for NatsPublisher {
    async fn publish_frames(&mut self, frames: Vec<(FrameHeader, Bytes)>) -> Result<()> {
        for (header, payload) in frames {
            self.client.publish(self.subjects[header.track].clone(), payload).await?;
        }
        Ok(())
    }
}

#[async_trait]
impl Subscriber for NatsSubscriber {
    async fn edit_interest(&mut self, add: Selector, remove: Option<Selector>) -> Result<()> {
        let mut subscription = self.client.subscribe(format_subject(add)).await?;
        let (recorder, cancellation) = (self.recorder.clone(), CancellationToken::new());
        self.subscriptions.insert(add, cancellation.clone().drop_guard());
        tokio::spawn(async move {
            let mut is_draining = false;
            loop {
                tokio::select! {
                    message = subscription.next() => match message {
                        Some(message) => recorder.record_frame(&message.subject, &message.payload),
                        None => break,
                    },
                    // Draining, unlike unsubscribing, keeps the messages that the client has queued.
                    () = cancellation.cancelled(), if !is_draining => match subscription.drain().await {
                        Ok(()) => is_draining = true,
                        Err(_) => break,
                    },
                }
            }
        });
        if let Some(selector) = remove {
            self.subscriptions.remove(&selector);
        }
        Ok(())
    }
}
