//! Admits one MoQ session, whatever its transport, and runs it to its end.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use moq_net::goaway::Goaway;
use moq_net::web_transport_trait::Stats;
use moq_net::{Role, SessionError, web_transport_trait};
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tracing::Instrument;
use trackmesh::CloseCode;
use trackmesh_proto::{Authorizer, EXPIRY_CHECK_INTERVAL};
use trackmesh_service::{log_limited, redact_tokens};

use crate::access::Access;
use crate::context::{Context, Phase};
use crate::group_expiry::GroupExpiry;
use crate::ietf;
use crate::ingest::Ingest;
use crate::join_meter::DRIVER_JOIN_POLL_COUNT;
use crate::link::{Link, resize_windows};
use crate::lite::{Draft, ViewerResources, serve_requests};
use crate::names::get_broadcast_name;
use crate::refusal::Refusal;
use crate::replay::Replay;
use crate::session_table::{Activity, LinkStats, SessionKind, SessionStatus};
use crate::transport::FilteredTransport;
use crate::viewer_log::ViewerLog;

/// The time between two updates of a session's counters and buffer sizes.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// How long a refused client has to follow `--overflow-url`, before it is closed.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The failure of one client's handshake.
pub(crate) type HandshakeError = Box<dyn std::error::Error + Send + Sync>;

/// An established session.
pub(crate) struct ClientSession {
    client: Client,
    /// `None` for a client that may not publish.
    ingest: Option<Box<Ingest>>,
    overload_signal: oneshot::Receiver<()>,
}

struct Client {
    context: Arc<Context>,
    id: u64,
    session: moq_net::Session,
    link: Link,
    /// Unlike those of `session`, these do not wake its driver.
    read_stats: Box<dyn Fn() -> LinkStats + Send + Sync>,
    access: Access,
    _replay: Option<Replay>,
}

/// Performs the MoQ handshake. Returns `None` if the client is refused.
pub(crate) async fn accept_session<S>(
    context: Arc<Context>,
    transport: S,
    link: Link,
) -> Result<Option<ClientSession>, HandshakeError>
where
    S: web_transport_trait::Session<SendStream: 'static, RecvStream: 'static>,
{
    let transport = FilteredTransport::new(transport, context.loads[link.worker_index].join_meter.clone());
    let measured_transport = transport.clone();
    let read_stats = Box::new(move || {
        let stats = web_transport_trait::Session::stats(&measured_transport);
        LinkStats { rtt: stats.rtt(), bytes_sent: stats.bytes_sent(), bytes_received: stats.bytes_received() }
    });
    let adapter = moq_tokio::transport::Session::new(transport.clone());
    let mut handshake = moq_net::Server::new().accept_request(Instant::now(), adapter).await?;
    let target = if handshake.path().is_empty() { &link.target } else { handshake.path() };
    let overflow_url = context
        .config
        .overflow_url
        .as_ref()
        .map(|url| format!("{}/{}", url.trim_end_matches('/'), target.trim_start_matches('/')));
    let (access, role) = (context.authorize_client(target, handshake.token()), handshake.role());
    let refuse_client = |refusal: Refusal| {
        context.sessions.record_refusal(&refusal);
        refusal.to_wire_error()
    };
    let admission = async {
        let (mut access, kind) = admit_client(&context, link.worker_index, access?, role).await?;
        if let Some(limit) = access.grant.identity.session_limit {
            let permit =
                context.token_limiter.acquire_permit(limit, link.address.ip(), link.connection.clone());
            access.token_permit = Some(Box::pin(permit).await?);
        }
        Ok((access, kind))
    };
    let (access, kind) = match admission.await {
        Ok(admission) => admission,
        Err(refusal) => {
            let overflow_url = overflow_url
                .filter(|_| matches!(refusal, Refusal::Overloaded | Refusal::TooManySessions { .. }));
            let error = refuse_client(refusal);
            if let Some(url) = overflow_url {
                let (session, driver) = handshake.ok().await?;
                tokio::spawn(moq_net::time::run(driver).in_current_span());
                redirect_client(&session, url).await;
                session.abort(error);
            } else {
                link.wait_until_closable().await;
                handshake.close(error);
            }
            return Ok(None);
        }
    };

    let root_name = get_broadcast_name(&access.root);
    let may_publish = !access.publishable.is_empty() && role != Some(Role::Subscriber);
    let ingest = may_publish.then(|| Box::new(Ingest::new(context.clone(), &access)));
    if let Some(Ok(origin)) =
        ingest.as_ref().map(|ingest| ingest.origin.scope(root_name, &access.publishable))
    {
        handshake = handshake.with_subscriber(origin);
    }
    let viewed_origin = context
        .egress
        .origin
        .scope(root_name, &access.viewable)
        .ok()
        .filter(|_| role != Some(Role::Publisher));
    let replayed_origin = viewed_origin.clone().filter(|_| !access.rewind.is_zero());
    let replay =
        replayed_origin.map(|origin| Replay::start(context.clone(), origin, access.rewind)).transpose()?;
    let replay_origin = replay.as_ref().map(|replay| replay.origin.clone());
    if let Some(origin) = replay_origin.as_ref().or(viewed_origin.as_ref()) {
        handshake = handshake.with_publisher(origin);
    }
    let has_hop_id = handshake.peer_hop().is_some();
    let (session, driver) = handshake.ok().await?;
    let meter = context.loads[link.worker_index].join_meter.clone();
    let log = Arc::new(ViewerLog::new(context.viewer_metrics.clone()));
    let (draft, traffic) =
        (Draft::from_version(session.version()), context.loads[link.worker_index].traffic.clone());
    if viewed_origin.is_some() && !draft.is_some_and(Draft::names_start) {
        context.egress.starts.prepare_all_starts().await;
    }
    if let Some(draft) = ietf::wire::Draft::from_version(session.version()) {
        transport.expire_groups(GroupExpiry::new(draft, traffic));
        if let Some(origin) = viewed_origin.filter(|_| has_hop_id && replay.is_none()) {
            ietf::serve_namespaces(&transport, draft, origin, context.egress.listings.clone());
        }
    } else if let Some((origin, draft)) = viewed_origin.zip(draft) {
        let resources = ViewerResources {
            origin,
            replay_origin,
            listings: context.egress.listings.clone(),
            starts: context.egress.starts.clone(),
            feeds: context.feeds[link.worker_index].clone(),
            traffic,
            log: log.clone(),
        };
        serve_requests(&transport, draft, link.connection.is_none(), resources);
    }
    tokio::spawn(meter.measure_polls(DRIVER_JOIN_POLL_COUNT, moq_net::time::run(driver).in_current_span()));
    let status = SessionStatus {
        id: 0,
        address: link.address,
        worker_index: link.worker_index,
        kind,
        transport: link.transport,
        version: session.version().to_string(),
        path: redact_tokens(access.root.as_str()).into(),
        token_id: access.grant.identity.id.clone(),
        subject: access.grant.identity.subject.clone(),
        source_priority: access.source_priority,
        rewind_ms: access.rewind.as_millis() as u64,
        log,
        activity: Activity::default(),
    };
    let entry = context.sessions.insert_session(status, context.config.max_sessions);
    match entry {
        Ok((id, overload_signal)) => {
            let client = Client { context, id, session, link, read_stats, access, _replay: replay };
            Ok(Some(ClientSession { client, ingest, overload_signal }))
        }
        Err(refusal) => {
            let error = refuse_client(refusal);
            link.wait_until_closable().await;
            session.abort(error);
            Ok(None)
        }
    }
}

/// Returns once the client has left for `url`, or has had the time to.
async fn redirect_client(session: &moq_net::Session, url: String) {
    // Sending fails only on a version without `GOAWAY`, or for a URL that is too long.
    let _ = session.drain().send(Goaway::redirect(url));
    drop(timeout(REDIRECT_TIMEOUT, session.closed()).await);
}

/// An encoder is admitted at any load, because all of its viewers depend on it.
async fn admit_client(
    context: &Context,
    worker_index: usize,
    access: Access,
    role: Option<Role>,
) -> Result<(Access, SessionKind), Refusal> {
    if *context.phase.borrow() != Phase::Serving {
        return Err(Refusal::Draining);
    } else if context.sessions.count_sessions() >= context.config.max_sessions {
        return Err(Refusal::TooManySessions { max_sessions: context.config.max_sessions });
    }
    if !access.publishable.is_empty() && role.map_or(access.is_authenticated, |role| role == Role::Publisher)
    {
        return Ok((access, SessionKind::Publisher));
    }
    context.loads[worker_index].admit_viewer(context.sessions.count_worker_viewers(worker_index)).await?;
    Ok((access, SessionKind::Subscriber))
}

impl ClientSession {
    pub(crate) async fn run_session(self) {
        let Self { client, mut ingest, overload_signal } = self;
        let Client { context, session, access: Access { grant, .. }, .. } = &client;
        let (token_id, subject) = (grant.identity.id.as_deref(), grant.identity.subject.as_deref());
        tracing::Span::current().record("token_id", token_id).record("subject", subject);
        log_limited!(info, 100, version = %session.version(), "session established");
        let no_broadcasts = watch::Sender::default();
        let broadcasts =
            ingest.as_ref().map_or_else(|| no_broadcasts.subscribe(), |ingest| ingest.watch_broadcasts());
        let mut has_sent_goaway = false;
        let result = tokio::select! {
            error = session.closed() => Ok(error),
            Some(Err(refusal)) = async { Some(Box::pin(ingest.as_mut()?.copy_broadcasts(session.version())).await) } => Err(refusal),
            Err(refusal) = client.follow_policy() => Err(refusal),
            Some(refusal) = async { Some(client.access.token_permit.as_ref()?.wait_for_replacement().await) } => Err(refusal),
            Ok(()) = overload_signal => Err(Refusal::Overloaded),
            () = client.follow_drain(&mut has_sent_goaway) => Err(Refusal::Draining),
            never = client.follow_activity(broadcasts) => match never {},
            () = client.wait_for_expiry() => {
                Err(Refusal::from_close_code(CloseCode::TokenExpired, "the client's token has expired"))
            }
        };
        let may_reconnect = match result {
            // The MoQ library closes a lost connection with an internal error, which can hide the transport's.
            Ok(moq_net::Error::Transport(_) | moq_net::Error::Session(SessionError::Internal)) => true,
            Ok(_) | Err(Refusal::Draining) => has_sent_goaway,
            // The newer session may be this encoder's.
            Err(Refusal::TokenInUse { .. }) => true,
            Err(_) => false,
        };
        let reason = match result {
            Ok(error) => error.to_string(),
            Err(refusal) => {
                context.sessions.record_refusal(&refusal);
                session.abort(refusal.to_wire_error());
                refusal.get_name().into()
            }
        };
        context.sessions.update_session(client.id, (client.read_stats)(), Vec::new());
        context.sessions.remove_session(client.id, reason);
        // The connection would keep the UDP port bound.
        drop(client);
        if let Some(ingest) = ingest {
            Box::pin(ingest.finish_broadcasts(may_reconnect)).await;
        }
    }
}

/// No wait for a change of the context fails, because the context owns each sender.
impl Client {
    /// Fails once a reload has revoked the client's token.
    async fn follow_policy(&self) -> Result<(), Refusal> {
        let mut policy = self.context.policy.subscribe();
        policy.mark_changed();
        while self.access.is_authenticated && policy.changed().await.is_ok() {
            policy.borrow().check_identity(&self.access.grant.identity)?;
        }
        Ok(())
    }

    /// Returns when the client's token has expired, by a clock that may be corrected meanwhile.
    async fn wait_for_expiry(&self) {
        let read_lifetime = || self.context.policy.borrow().read_lifetime(&self.access.grant.identity);
        while read_lifetime() != Some(Duration::ZERO) {
            sleep(read_lifetime().map_or(Duration::MAX, |lifetime| lifetime.min(EXPIRY_CHECK_INTERVAL)))
                .await;
        }
    }

    /// Sends `GOAWAY` when the gateway drains, and returns when it stops.
    async fn follow_drain(&self, has_sent_goaway: &mut bool) {
        let mut phase = self.context.phase.subscribe();
        if let Ok(&Phase::Draining(timeout)) =
            phase.wait_for(|phase| *phase != Phase::Serving).await.as_deref()
        {
            // Sending fails only on a version without `GOAWAY`.
            *has_sent_goaway = self.session.drain().send(Goaway::new().with_timeout(timeout)).is_ok();
        }
        drop(phase.wait_for(Phase::has_stopped).await);
    }

    async fn follow_activity(&self, mut broadcasts: watch::Receiver<Vec<String>>) -> Infallible {
        let Context { sessions, loads, .. } = &*self.context;
        let shares_payloads = Draft::from_version(self.session.version()).is_some();
        let mut applied_windows = None;
        loop {
            let names = broadcasts.borrow_and_update().clone();
            let is_encoder = !names.is_empty();
            let sent_byte_count = sessions.update_session(self.id, (self.read_stats)(), names);
            if let Some(connection) = &self.link.connection {
                // The MoQ library copies what it sends, so its window is one second of what the link has carried.
                let windows = (is_encoder, if shares_payloads { u64::MAX } else { sent_byte_count });
                if applied_windows.replace(windows) != Some(windows) {
                    resize_windows(connection, windows.0, windows.1);
                }
                if shares_payloads && !is_encoder {
                    loads[self.link.worker_index].traffic.record_delivery(sent_byte_count);
                }
            }
            let _ = timeout(UPDATE_INTERVAL, broadcasts.changed()).await;
        }
    }
}
