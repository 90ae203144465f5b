//! The gateway's settings and accept loop.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tracing::Instrument;
use trackmesh::{ClientOptions, PrefixSet, Subscriber, Watcher};
use trackmesh_proto::Authorizer;

use crate::egress::Egress;
use crate::listeners::{bind_listeners, bind_quic_listener};
use crate::session::{SessionContext, serve_quic_session};
use crate::web::WebServer;

/// QUIC sessions and TCP connections together. A further one is closed at once.
const MAX_CONNECTIONS: usize = 16_384;
/// Keeps the accept loop from spinning while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Settings of a [`Gateway`].
pub struct GatewayConfig {
    /// The UDP address for QUIC and WebTransport, and the TCP address for WebSocket.
    pub listen: SocketAddr,
    /// Without files, QUIC uses a generated certificate that clients pin, and TCP is plaintext.
    pub certificate: Option<CertificateFiles>,
    /// Checks the tokens of MoQ clients. Without one, every client may do everything.
    pub authorizer: Option<Arc<dyn Authorizer>>,
    /// Relay addresses; later ones are fallbacks.
    pub relays: Vec<String>,
    /// The gateway's own credentials, which must allow subscribing to `prefixes`.
    pub client_options: ClientOptions,
    /// The part of the mesh that is announced to viewers.
    pub prefixes: PrefixSet,
    /// Tracks to request from every published broadcast, besides those that its catalog names.
    pub extra_track_names: Vec<String>,
}

/// The PEM files that the gateway serves. It reloads them when they change.
#[derive(Debug)]
pub struct CertificateFiles {
    pub certificate_chain: PathBuf,
    pub private_key: PathBuf,
}

/// Why a gateway could not start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("listen address {0} is not loopback, so it needs a TLS certificate and a token key")]
    MissingCredentials(SocketAddr),
    #[error(
        "cannot load TLS certificate {} and key {}, which must be PEM in UTF-8 with no byte order mark",
        .0.certificate_chain.display(),
        .0.private_key.display()
    )]
    Certificate(CertificateFiles, #[source] moq_tokio::tls::Error),
    #[error("cannot listen on TCP address {0}")]
    TcpListener(SocketAddr, #[source] io::Error),
    #[error("cannot listen on UDP address {0}")]
    QuicListener(SocketAddr, #[source] Box<moq_tokio::Error>),
    #[error(transparent)]
    Relay(#[from] trackmesh::Error),
}

/// A gateway that is listening and connected to its relay.
pub struct Gateway {
    quic_listener: moq_tokio::Listener,
    tcp_listener: TcpListener,
    web_server: Arc<WebServer>,
    egress: Egress,
}

impl Gateway {
    pub async fn start(config: GatewayConfig) -> Result<Self, GatewayError> {
        if !config.listen.ip().is_loopback() && (config.certificate.is_none() || config.authorizer.is_none())
        {
            return Err(GatewayError::MissingCredentials(config.listen));
        }
        // The moq crates use the process's provider. One that is already installed serves as well.
        // The mesh's own provider lacks P-384, and a QUIC client that offers it first fails to connect.
        let _ = moq_tokio::crypto::install_default();
        let mut quic_config = moq_tokio::listen::Config::default();
        let tls = if let Some(files) = config.certificate {
            quic_config.tls.cert.push(files.certificate_chain.clone());
            quic_config.tls.key.push(files.private_key.clone());
            let tls = quic_config.tls.server_config_reloading(vec![b"http/1.1".into()]);
            Some(tls.map_err(|error| GatewayError::Certificate(files, error))?)
        } else {
            quic_config.tls.generate.push("localhost".into());
            None
        };

        let (address, tcp_listener, quic_listener) =
            bind_listeners(config.listen, |address| bind_quic_listener(quic_config.clone(), address)).await?;

        let subscriber = Subscriber::connect(&config.relays, config.client_options.clone()).await?;
        let watcher = Watcher::connect(&config.relays, config.client_options.clone()).await?;
        watcher.set_interest(config.prefixes);
        let egress = Egress::new(subscriber, watcher);
        let context = Arc::new(SessionContext {
            authorizer: config.authorizer,
            relays: config.relays,
            client_options: config.client_options,
            extra_track_names: config.extra_track_names,
            egress_origin: egress.get_origin(),
        });
        let web_server = Arc::new(WebServer { context, tls, certificates: quic_listener.certificates() });
        tracing::info!(%address, "gateway is listening");
        Ok(Self { quic_listener, tcp_listener, web_server, egress })
    }

    /// Returns a function that replaces the gateway's own token.
    pub fn get_token_renewer(&self) -> impl Fn(&str) -> Result<(), trackmesh::Error> + use<> {
        let (subscriber, watcher) = (self.egress.subscriber.handle(), self.egress.watcher.handle());
        move |token| {
            subscriber.renew_token(token)?;
            watcher.renew_token(token)
        }
    }

    /// Serves clients until the relay refuses the gateway's own token or prefixes.
    pub async fn serve_clients(mut self) -> Result<Infallible, trackmesh::Error> {
        let mut egress = JoinSet::from_iter([self.egress.serve_tracks()]);
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                Some(result) = egress.join_next() => return result.expect("egress does not panic"),
                Some(_) = connections.join_next() => {}
                Some(request) = self.quic_listener.accept() => {
                    let peer = request.remote_addr();
                    let session = serve_quic_session(self.web_server.context.clone(), request);
                    spawn_connection(&mut connections, peer, session);
                }
                result = self.tcp_listener.accept() => match result {
                    Ok((stream, peer)) => {
                        let connection = self.web_server.clone().serve_connection(stream);
                        spawn_connection(&mut connections, Some(peer), connection);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a TCP connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }
}

/// The failure of one client's handshake.
pub(crate) type HandshakeError = Box<dyn std::error::Error + Send + Sync>;

fn spawn_connection(
    connections: &mut JoinSet<()>,
    peer: Option<SocketAddr>,
    connection: impl Future<Output = Result<(), HandshakeError>> + Send + 'static,
) {
    let span = tracing::warn_span!("client", peer = peer.map(tracing::field::display));
    if connections.len() >= MAX_CONNECTIONS {
        tracing::warn!(parent: &span, "too_many_sessions: the limit is {MAX_CONNECTIONS}");
        return;
    }
    let task = async {
        if let Err(error) = connection.await {
            tracing::debug!(%error, "handshake failed");
        }
    };
    connections.spawn(task.instrument(span));
}
