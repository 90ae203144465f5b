//! The TCP side of the listen address: WebSocket sessions, and the fingerprint that clients pin.
//!
//! MoQ clients expect both at the port of the QUIC listener. The WebSocket listener of `moq_tokio`
//! serves no other route and has no TLS, so it cannot be used.

use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONNECTION, HeaderValue, ORIGIN, SEC_WEBSOCKET_PROTOCOL};
use hyper::{Request, Response, StatusCode};
use hyper_tungstenite::HyperWebsocket;
use hyper_tungstenite::tungstenite::protocol::WebSocketConfig;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use crate::context::Context;
use crate::link::{Link, Transport};
use crate::refusal::Refusal;
use crate::session::{ClientSession, HandshakeError, accept_session};
use crate::websocket::accept_websocket;

/// The library clears its whole read buffer, 128 KiB by default, before each read.
const READ_BUFFER_BYTES: usize = 4 << 10;
/// A QMux message is one record of 16 KiB. The library's default is 64 MiB for each connection.
const MAX_MESSAGE_BYTES: usize = 1 << 20;

pub(crate) struct WebServer {
    context: Arc<Context>,
    tls: Option<TlsAcceptor>,
}

/// A WebSocket upgrade that has been accepted.
struct Upgrade {
    websocket: HyperWebsocket,
    protocol: String,
    target: String,
    is_browser: bool,
}

type HttpResponse = Response<Full<Bytes>>;

impl WebServer {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        let certificate = &context.certificate;
        Self {
            tls: certificate.files.is_some().then(|| certificate.build_server_config(["http/1.1"]).into()),
            context,
        }
    }

    /// Returns `None` if the client is refused, or requests no session.
    pub(crate) async fn accept_connection(
        self: Arc<Self>,
        worker_index: usize,
        stream: TcpStream,
    ) -> Result<Option<ClientSession>, HandshakeError> {
        trackmesh_transport::configure_socket(&stream)?;
        let address = stream.peer_addr()?;
        let upgrade = match &self.tls {
            Some(tls) => self.serve_http(tls.accept(stream).await?).await?,
            None => self.serve_http(stream).await?,
        };
        let Some(Upgrade { websocket, protocol, target, is_browser }) = upgrade else { return Ok(None) };
        let session = accept_websocket(websocket.await?, &protocol, is_browser);
        let link = Link {
            address,
            worker_index,
            transport: Transport::WebSocket,
            target,
            connection: None,
            start_time: Instant::now(),
        };
        accept_session(self.context.clone(), session, link).await
    }

    /// Answers requests until the connection closes or is upgraded.
    async fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> Result<Option<Upgrade>, HandshakeError> {
        let (upgrade_sender, upgrade_receiver) = mpsc::sync_channel(1);
        let service = hyper::service::service_fn(|request| {
            let response = self.handle_request(request, &upgrade_sender).unwrap_or_else(|status| {
                let mut response = HttpResponse::new(status.to_string().into());
                *response.status_mut() = status;
                response
            });
            std::future::ready(Ok::<_, Infallible>(response))
        });
        let connection =
            hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(stream), service);
        connection.with_upgrades().await?;
        Ok(upgrade_receiver.try_recv().ok())
    }

    fn handle_request(
        &self,
        mut request: Request<Incoming>,
        upgrade_sender: &mpsc::SyncSender<Upgrade>,
    ) -> Result<HttpResponse, StatusCode> {
        if hyper_tungstenite::is_upgrade_request(&request) {
            let target = request.uri().path_and_query().map(ToString::to_string).unwrap_or_default();
            let access = self
                .context
                .check_page_origin(request.headers())
                .and_then(|()| self.context.authorize_client(&target, None));
            access.inspect_err(|refusal| self.context.sessions.record_refusal(refusal)).map_err(
                |refusal| match refusal {
                    Refusal::ForbiddenOrigin(_) => StatusCode::FORBIDDEN,
                    Refusal::InvalidSourcePriority(_) | Refusal::InvalidParameter(_) => {
                        StatusCode::BAD_REQUEST
                    }
                    _ => StatusCode::UNAUTHORIZED,
                },
            )?;
            let protocol = select_protocol(&request).ok_or(StatusCode::BAD_REQUEST)?;
            let config = WebSocketConfig::default()
                .read_buffer_size(READ_BUFFER_BYTES)
                .max_message_size(Some(MAX_MESSAGE_BYTES))
                .max_frame_size(Some(MAX_MESSAGE_BYTES));
            let (mut response, websocket) =
                hyper_tungstenite::upgrade(&mut request, Some(config)).or(Err(StatusCode::BAD_REQUEST))?;
            response
                .headers_mut()
                .insert(SEC_WEBSOCKET_PROTOCOL, protocol.parse().or(Err(StatusCode::BAD_REQUEST))?);
            upgrade_sender
                .try_send(Upgrade {
                    websocket,
                    protocol,
                    target,
                    is_browser: request.headers().contains_key(ORIGIN),
                })
                .or(Err(StatusCode::BAD_REQUEST))?;
            Ok(response)
        } else if request.uri().path() == "/certificate.sha256" {
            let mut response = HttpResponse::new(self.context.certificate.get_fingerprint().into());
            response.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            Ok(response)
        } else {
            Err(StatusCode::NOT_FOUND)
        }
    }
}

/// Returns the newest subprotocol that the client offers: a QMux version, then a MoQ version.
fn select_protocol(request: &Request<Incoming>) -> Option<String> {
    let headers = request.headers().get_all(SEC_WEBSOCKET_PROTOCOL);
    let offered: Vec<&str> = headers
        .iter()
        .flat_map(HeaderValue::to_str)
        .flat_map(|list| list.split(','))
        .map(str::trim)
        .collect();
    let qmux_versions = qmux::Version::ALL.iter().filter(|version| version.is_qmux());
    let combined = moq_net::ALPNS
        .iter()
        .flat_map(|alpn| qmux_versions.clone().map(move |version| format!("{}{alpn}", version.prefix())));
    let mut supported = combined.chain(qmux::ALPNS.iter().map(ToString::to_string));
    supported.find(|protocol| offered.contains(&protocol.as_str()))
}
