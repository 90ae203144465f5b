//! What the transport knows of a client.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::time::timeout_at;
use web_transport_moq::noq;

/// A WebTransport session is not closed before this age. Chromium's renderer crashes if the close arrives while the
/// page is finishing its first stream (`journal/gateway-refusals.md`).
const MIN_WEBTRANSPORT_LIFETIME: Duration = Duration::from_millis(500);

/// It carries 640 Mbit/s at a round trip of 200 ms.
const ENCODER_RECEIVE_WINDOW: u32 = 16 << 20;
/// The bounds of a session's unacknowledged data: 20 and 640 Mbit/s at a round trip of 200 ms.
pub(crate) const MIN_SEND_WINDOW: u64 = 512 << 10;
const MAX_SEND_WINDOW: u64 = 16 << 20;

#[derive(Clone, Copy, serde::Serialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub(crate) enum Transport {
    Quic,
    #[expect(clippy::enum_variant_names, reason = "it is the protocol's name")]
    WebTransport,
    WebSocket,
}

pub(crate) struct Link {
    pub address: SocketAddr,
    pub worker_index: usize,
    pub transport: Transport,
    /// The path and query of its URL. Raw QUIC has them in `SETUP` instead.
    pub target: String,
    pub connection: Option<noq::Connection>,
    /// When the transport accepted the session.
    pub start_time: Instant,
}

impl Link {
    pub(crate) async fn wait_until_closable(&self) {
        if let (Transport::WebTransport, Some(connection)) = (self.transport, &self.connection) {
            let deadline = self.start_time + MIN_WEBTRANSPORT_LIFETIME;
            drop(timeout_at(deadline.into(), connection.closed()).await);
        }
    }
}

/// Fits the buffers of `connection` to its role, and to the `send_bytes` that it should have in flight.
pub(crate) fn resize_windows(connection: &noq::Connection, is_encoder: bool, send_bytes: u64) {
    connection.set_send_window(send_bytes.clamp(MIN_SEND_WINDOW, MAX_SEND_WINDOW));
    if is_encoder {
        connection.set_receive_window(ENCODER_RECEIVE_WINDOW.into());
    }
}
