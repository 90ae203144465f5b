//! The TCP side of the listen address: WebSocket sessions, and the fingerprint that clients pin.
//!
//! MoQ clients expect both at the port of the QUIC listener. The WebSocket listener of `moq_tokio`
//! serves no other route and has no TLS, so it cannot be used.

use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue, SEC_WEBSOCKET_PROTOCOL};
use hyper::{Request, Response, StatusCode};
use hyper_tungstenite::HyperWebsocket;
use hyper_util::rt::TokioIo;
use moq_tokio::quic::DEFAULT_MAX_STREAMS;
use moq_tokio::tls::{Certificates, ReloadingServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::server::HandshakeError;
use crate::session::{Admission, SessionContext, SessionRequest};

/// Bounds each of the TLS, HTTP and MoQ handshakes.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct WebServer {
    pub context: Arc<SessionContext>,
    pub tls: Option<ReloadingServerConfig>,
    pub certificates: Certificates,
}

/// A WebSocket upgrade that has been accepted.
struct Upgrade {
    websocket: HyperWebsocket,
    protocol: String,
    admission: Admission,
}

type HttpResponse = Response<Full<Bytes>>;

impl WebServer {
    pub(crate) async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> Result<(), HandshakeError> {
        trackmesh_transport::configure_socket(&stream)?;
        let upgrade = match &self.tls {
            Some(tls) => {
                let stream =
                    timeout(HANDSHAKE_TIMEOUT, TlsAcceptor::from(tls.config()).accept(stream)).await??;
                self.serve_http(stream).await?
            }
            None => self.serve_http(stream).await?,
        };
        match upgrade {
            Some(upgrade) => serve_websocket_session(upgrade).await,
            None => Ok(()),
        }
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
        timeout(HANDSHAKE_TIMEOUT, connection.with_upgrades()).await??;
        Ok(upgrade_receiver.try_recv().ok())
    }

    fn handle_request(
        &self,
        mut request: Request<Incoming>,
        upgrade_sender: &mpsc::SyncSender<Upgrade>,
    ) -> Result<HttpResponse, StatusCode> {
        if hyper_tungstenite::is_upgrade_request(&request) {
            let protocol = select_protocol(&request).ok_or(StatusCode::BAD_REQUEST)?;
            let (mut response, websocket) =
                hyper_tungstenite::upgrade(&mut request, None).or(Err(StatusCode::BAD_REQUEST))?;
            response
                .headers_mut()
                .insert(SEC_WEBSOCKET_PROTOCOL, protocol.parse().or(Err(StatusCode::BAD_REQUEST))?);
            let uri = request.uri();
            let presented = SessionRequest { path: uri.path(), query: uri.query(), setup_token: None };
            let admission = self.context.admit_session(&presented).ok_or(StatusCode::UNAUTHORIZED)?;
            upgrade_sender
                .try_send(Upgrade { websocket, protocol, admission })
                .or(Err(StatusCode::BAD_REQUEST))?;
            Ok(response)
        } else if request.uri().path() == "/certificate.sha256" {
            let mut response = HttpResponse::new(self.certificates.fingerprints().concat().into());
            response.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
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

async fn serve_websocket_session(
    Upgrade { websocket, protocol, admission }: Upgrade,
) -> Result<(), HandshakeError> {
    let mut config = qmux::Config::default();
    (config.max_streams_bidi, config.max_streams_uni) = (DEFAULT_MAX_STREAMS, DEFAULT_MAX_STREAMS);
    let transport = qmux::ws::Upgraded::new(websocket.await?)
        .with_keep_alive(qmux::ws::KeepAlive::default())
        .with_session_config(config)
        .with_alpn(&protocol)
        .accept();
    let mut server = moq_net::Server::new();
    if let Some(origin) = admission.publishable.clone() {
        server = server.with_subscriber(origin);
    }
    if let Some(origin) = &admission.viewable {
        server = server.with_publisher(origin);
    }
    let transport = moq_tokio::transport::Session::new(crate::websocket::Session(transport));
    let handshake = server.accept(std::time::Instant::now(), transport);
    let (session, driver) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    tokio::spawn(moq_net::time::run(driver));
    admission.run_session(session).await;
    Ok(())
}
