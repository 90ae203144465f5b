//! The UDP side of the listen address: WebTransport and raw QUIC sessions.
//!
//! The listener of `moq_tokio` hides the `Origin` header and the connection's buffers, so it cannot be used.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Instant;

use hyper::StatusCode;
use moq_tokio::quic::DEFAULT_MAX_STREAMS;
use web_transport_moq::noq::crypto::rustls::{HandshakeData, QuicServerConfig};
use web_transport_moq::noq::{self, VarInt};
use web_transport_moq::proto::ConnectResponse;
use web_transport_moq::{Request, Session};

use crate::certificate::Certificate;
use crate::context::Context;
use crate::join_meter::JoinMeter;
use crate::link::{Link, MIN_SEND_WINDOW, Transport};
use crate::session::{ClientSession, HandshakeError, accept_session};
use crate::steering::WorkerIdGenerator;

/// The rest of a `ClientHello` that spans several packets. The repetitions of a client that waits are dropped.
const MAX_QUEUED_HANDSHAKE_BYTES: u64 = 6 << 10;
/// The search for a path's MTU then probes 1,326 and 1,452 bytes. The default takes five probes.
const MIN_MTU_STEP: u16 = 120;
/// What a client may have in flight before it publishes.
const INITIAL_RECEIVE_WINDOW: u32 = 256 << 10;

pub(crate) fn build_server_config(certificate: &Arc<Certificate>) -> io::Result<noq::ServerConfig> {
    let tls =
        certificate.build_server_config(moq_net::ALPNS.iter().copied().chain([web_transport_moq::ALPN]));
    let (defaults, max_streams) =
        (moq_tokio::quic::Config::default(), VarInt::from_u32(DEFAULT_MAX_STREAMS as u32));
    let mut transport = noq::TransportConfig::default();
    let mut mtu_discovery = noq::MtuDiscoveryConfig::default();
    mtu_discovery.minimum_change(MIN_MTU_STEP);
    transport
        .mtu_discovery_config(Some(mtu_discovery))
        .max_idle_timeout(defaults.idle_timeout.try_into().ok())
        .keep_alive_interval(Some(defaults.keep_alive))
        .max_concurrent_bidi_streams(max_streams)
        .max_concurrent_uni_streams(max_streams)
        .receive_window(INITIAL_RECEIVE_WINDOW.into())
        .send_window(MIN_SEND_WINDOW)
        .congestion_controller_factory(Arc::new(noq::congestion::Bbr3Config::default()));
    let mut config =
        noq::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).map_err(io::Error::other)?));
    config.transport_config(transport.into()).incoming_buffer_size(MAX_QUEUED_HANDSHAKE_BYTES);
    // Tokens serve only to skip a `Retry`, which the gateway never sends.
    config.validation_token.sent(0);
    Ok(config)
}

pub(crate) fn create_endpoint(
    socket: UdpSocket,
    server_config: noq::ServerConfig,
    worker_index: usize,
    worker_count: usize,
    join_meter: JoinMeter,
) -> io::Result<noq::Endpoint> {
    let mut config = noq::EndpointConfig::default();
    config.cid_generator(Arc::new(move || Box::new(WorkerIdGenerator { worker_index, worker_count })));
    noq::Endpoint::new(config, Some(server_config), socket, Arc::new(join_meter))
}

/// Returns `None` if the client is refused.
pub(crate) async fn accept_connection(
    context: Arc<Context>,
    worker_index: usize,
    incoming: noq::Incoming,
) -> Result<Option<ClientSession>, HandshakeError> {
    let address = incoming.remote_address();
    // The connection's task would enter the current span at each poll.
    let connection =
        tracing::dispatcher::with_default(&tracing::Dispatch::none(), || incoming.accept())?.await?;
    let handshake = connection.handshake_data().and_then(|data| data.downcast::<HandshakeData>().ok());
    let mut link = Link {
        address,
        worker_index,
        transport: Transport::Quic,
        target: String::new(),
        connection: Some(connection.clone()),
        start_time: Instant::now(),
    };
    let session = if handshake
        .and_then(|data| data.protocol)
        .is_some_and(|alpn| alpn == web_transport_moq::ALPN.as_bytes())
    {
        let request = Request::accept(connection).await?;
        if let Err(refusal) = context.check_page_origin(&request.headers) {
            context.sessions.record_refusal(&refusal);
            request.reject(StatusCode::FORBIDDEN).await?;
            return Ok(None);
        }
        link.transport = Transport::WebTransport;
        link.target = format!("{}?{}", request.url.path(), request.url.query().unwrap_or_default());
        let protocol = request.protocols.iter().find(|protocol| moq_net::ALPNS.contains(&protocol.as_str()));
        let response =
            protocol.map_or(ConnectResponse::OK, |protocol| ConnectResponse::OK.with_protocol(protocol));
        link.start_time = Instant::now();
        request.respond(response).await?
    } else {
        Session::raw(connection)
    };
    accept_session(context, session, link).await
}
