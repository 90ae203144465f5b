//! A gateway process, and MoQ clients for it.

use std::time::Duration;

use moq_tokio::Connection;
use moq_tokio::moq_net::{self, Timestamp, broadcast, group, origin, track};
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::{Process, Relay, TIMEOUT};

pub struct Gateway {
    pub address: String,
    pub admin_address: String,
    pub process: Process,
}

/// One MoQ session, which publishes `published` and views `viewed`.
pub struct MoqClient {
    pub connection: Connection,
    pub viewed: origin::Consumer,
    pub published: origin::Producer,
}

/// A broadcast whose catalog names its one media track.
pub struct Camera {
    pub video: track::Producer,
    pub catalog: track::Producer,
    pub broadcast: broadcast::Producer,
}

pub const VIDEO_TRACK: &str = "video/hd";
pub const VIDEO_TIMESCALE: u64 = 90_000;

/// Panics if `future` is not complete after [`TIMEOUT`].
pub async fn await_with_timeout<T>(description: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future)
        .await
        .unwrap_or_else(|_| panic!("timeout waiting for {description}"))
}

pub fn build_config(version: &str) -> moq_tokio::connect::Config {
    let mut config = moq_tokio::connect::Config::default();
    config.version = vec![version.parse().unwrap()];
    config
}

async fn forward_bytes(
    reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    mut is_open: watch::Receiver<bool>,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        tokio::select! {
            result = reader.readable() => result?,
            _ = is_open.wait_for(|_| false) => return Ok(()),
        }
        drop(is_open.wait_for(|is_open| *is_open).await);
        match reader.try_read(&mut buffer) {
            Ok(0) => return Ok(()),
            Ok(byte_count) => writer.write_all(&buffer[..byte_count]).await?,
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}

impl Gateway {
    pub fn start(relay: &Relay, flags: &[&str]) -> Self {
        Self::start_with_address(&relay.address, flags)
    }

    pub fn start_with_address(relay_address: &str, flags: &[&str]) -> Self {
        Self::start_with_spawner(relay_address, flags, |arguments| Process::spawn(arguments))
    }

    #[cfg(target_os = "linux")]
    pub fn start_with_descriptor_limit(relay: &Relay, limit: u64, flags: &[&str]) -> Self {
        Self::start_with_spawner(&relay.address, flags, |arguments| {
            Process::spawn_with_descriptor_limit(limit, arguments)
        })
    }

    pub fn start_with_spawner(
        relay_address: &str,
        flags: &[&str],
        spawn_process: impl FnOnce(&[&str]) -> Process,
    ) -> Self {
        let arguments = [
            "gateway",
            "--log-format=json",
            "--listen=127.0.0.1:0",
            "--admin=127.0.0.1:0",
            "--relay",
            relay_address,
        ];
        let process = spawn_process(&[&arguments, flags].concat());
        process.wait_for_stderr("gateway is listening");
        let log = process.get_stderr();
        let line = log.lines().find(|line| line.contains("gateway is listening")).unwrap();
        let record: serde_json::Value = serde_json::from_str(line).unwrap();
        let [address, admin_address] = ["address", "admin"].map(|key| record[key].as_str().unwrap().into());
        Self { address, admin_address, process }
    }

    pub fn request_admin(&self, path: &str) -> Result<String, ureq::Error> {
        ureq::get(format!("http://{}{path}", self.admin_address))
            .config()
            .proxy(None)
            .build()
            .call()?
            .body_mut()
            .read_to_string()
    }

    /// `series` has no `trackmesh_` prefix.
    #[track_caller]
    pub fn wait_for_metric(&self, series: &str, expected: u64) {
        let line = format!("trackmesh_{series} {expected}");
        crate::harness::wait_until(&line, || {
            self.request_admin("/metrics")
                .unwrap()
                .lines()
                .any(|actual| actual.trim_end_matches(".0") == line)
        });
    }

    /// Connects new viewers until one's first frame of track `name` is `expected`.
    pub async fn wait_for_payload(&self, broadcast: &str, name: &str, expected: &str) {
        let read_payload = async || {
            let viewer = self.connect_client();
            let mut track = viewer.subscribe_track(broadcast, name).await.ok()?;
            Some(read_frame(&mut track.recv_group().await.ok()??).await.ok()??.payload)
        };
        await_with_timeout(&format!("frame {expected:?} of {name}"), async {
            while read_payload().await.is_none_or(|payload| payload != expected) {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        })
        .await;
    }

    /// Connects by WebTransport, and pins the certificate whose fingerprint the gateway serves.
    pub fn connect_client(&self) -> MoqClient {
        self.connect_url("http", "/")
    }

    pub fn connect_url(&self, scheme: &str, path_and_query: &str) -> MoqClient {
        self.connect_with_config(scheme, path_and_query, moq_tokio::connect::Config::default())
    }

    pub fn connect_with_config(
        &self,
        scheme: &str,
        path_and_query: &str,
        config: moq_tokio::connect::Config,
    ) -> MoqClient {
        self.connect_with_origin(scheme, path_and_query, config, moq_tokio::origin::spawn())
    }

    pub fn connect_with_version(&self, scheme: &str, path_and_query: &str, version: &str) -> MoqClient {
        self.connect_with_config(scheme, path_and_query, build_config(version))
    }

    /// Connects by WebSocket, through a proxy that holds both directions while the result is false, and closes when that is dropped.
    pub async fn connect_through_proxy(&mut self) -> (MoqClient, watch::Sender<bool>) {
        let link = watch::Sender::new(true);
        (self.connect_with_links(Default::default(), link.subscribe(), link.subscribe()).await, link)
    }

    /// The same with a switch for each direction.
    pub async fn connect_with_links(
        &mut self,
        config: moq_tokio::connect::Config,
        is_uplink_open: watch::Receiver<bool>,
        is_downlink_open: watch::Receiver<bool>,
    ) -> MoqClient {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = std::mem::replace(&mut self.address, listener.local_addr().unwrap().to_string());
        let client = self.connect_with_config("ws", "/", config);
        self.address = address;
        let (client_reader, client_writer) =
            await_with_timeout("the client", listener.accept()).await.unwrap().0.into_split();
        let (server_reader, server_writer) = TcpStream::connect(&self.address).await.unwrap().into_split();
        tokio::spawn(forward_bytes(client_reader, server_writer, is_uplink_open));
        tokio::spawn(forward_bytes(server_reader, client_writer, is_downlink_open));
        client
    }

    /// Sessions that share `viewed` are one viewer, which moves between them.
    pub fn connect_with_origin(
        &self,
        scheme: &str,
        path_and_query: &str,
        config: moq_tokio::connect::Config,
        viewed: origin::Producer,
    ) -> MoqClient {
        self.connect_with_origins(scheme, path_and_query, config, viewed, moq_tokio::origin::spawn())
    }

    pub fn connect_with_origins(
        &self,
        scheme: &str,
        path_and_query: &str,
        mut config: moq_tokio::connect::Config,
        viewed: origin::Producer,
        published: origin::Producer,
    ) -> MoqClient {
        // Another test may have installed the provider.
        let _ = moq_tokio::crypto::install_default();
        config.bind = Some("127.0.0.1:0".parse().unwrap());
        config.once = Some(true);
        config.websocket.enabled = Some(scheme.starts_with("ws"));
        let client = config
            .init(Default::default())
            .unwrap()
            .with_publisher(&published)
            .with_subscriber(viewed.clone());
        let url: url::Url = format!("{scheme}://{}{path_and_query}", self.address).parse().unwrap();
        MoqClient { connection: client.connect(url), viewed: viewed.consume(), published }
    }
}

impl MoqClient {
    pub fn publish_camera(&self, name: &str) -> Camera {
        self.publish_camera_with(name, origin::Route::default())
    }

    pub fn publish_camera_with(&self, name: &str, route: origin::Route) -> Camera {
        let camera = self.create_camera(name);
        camera.broadcast.announce(route).unwrap();
        camera
    }

    /// Returns a camera that is not announced yet.
    pub fn create_camera(&self, name: &str) -> Camera {
        let broadcast = self.published.create_broadcast(name).unwrap();
        let info = track::Info::default().with_timescale(moq_net::Timescale::new(VIDEO_TIMESCALE).unwrap());
        let video = broadcast.create_track(VIDEO_TRACK, info).unwrap();
        let mut catalog = broadcast.create_track("catalog.json", None).unwrap();
        let content = serde_json::json!({"video": {"renditions": {VIDEO_TRACK: {}}}});
        catalog.write_frame(Timestamp::now(), content.to_string()).unwrap();
        Camera { video, catalog, broadcast }
    }

    pub async fn subscribe_track(&self, broadcast: &str, track: &str) -> moq_net::Result<track::Subscriber> {
        let broadcast = await_with_timeout("the broadcast", self.viewed.routed_broadcast(broadcast)).await?;
        let preferences = track::Subscription::default().with_max_age(Duration::from_secs(5));
        await_with_timeout("the subscription", broadcast.track(track)?.subscribe(preferences)).await
    }

    /// Waits for the announcement of `name` itself, which an ancestor's would otherwise stand for.
    pub async fn wait_for_announcement(&self, name: &str) {
        let mut announcements = self.viewed.announced();
        while await_with_timeout(name, announcements.next()).await.unwrap().prefix.as_str() != name {}
    }

    /// Waits for the gateway to close the session, and asserts that the error contains `expected_text`.
    pub async fn assert_closed(&self, expected_text: &str) {
        let error = await_with_timeout("the close", self.connection.closed()).await.unwrap_err();
        assert!(format!("{error:?}").contains(expected_text), "{error:?} lacks {expected_text:?}");
    }
}

impl Camera {
    /// Starts group `sequence` with one frame, whose timestamp is `sequence` too.
    pub fn start_group(&self, sequence: u64, payload: &str) -> group::Producer {
        let mut group = self.video.create_group(group::Info { sequence }).unwrap();
        group.write_frame(Timestamp::from_scale(sequence, VIDEO_TIMESCALE).unwrap(), payload).unwrap();
        group
    }
}

/// Returns the next group, after asserting its sequence and reading its first frame.
pub async fn expect_group(track: &mut track::Subscriber, sequence: u64, payload: &str) -> group::Consumer {
    let mut group = await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap();
    assert_eq!(group.sequence, sequence);
    assert_eq!(read_frame(&mut group).await.unwrap().unwrap().payload, payload);
    group
}

pub async fn read_frame(group: &mut group::Consumer) -> moq_net::Result<Option<moq_net::frame::Frame>> {
    await_with_timeout("a frame", group.read_frame()).await
}
