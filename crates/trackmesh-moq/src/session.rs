//! Authorises one MoQ session, whatever its transport, and runs it to its end.

use std::sync::Arc;
use std::time::Duration;

use moq_net::{Pattern, Patterns, origin, setup};
use percent_encoding::percent_decode_str;
use trackmesh::{ClientOptions, CloseCode, Prefix, PrefixSet};
use trackmesh_proto::{Authorizer, Grant};

use crate::ingest::Ingest;
use crate::names::{get_broadcast_name, parse_broadcast_prefix};
use crate::refusal::Refusal;
use crate::server::HandshakeError;

/// Bounds the groups that one publisher has sent and the MoQ library still holds.
const INGEST_CACHE_BYTES: u64 = 256 << 20;

/// What all sessions share.
pub(crate) struct SessionContext {
    pub authorizer: Option<Arc<dyn Authorizer>>,
    pub relays: Vec<String>,
    pub client_options: ClientOptions,
    pub extra_track_names: Vec<String>,
    pub egress_origin: origin::Consumer,
}

/// What a client presented in its URL or in `SETUP`.
pub(crate) struct SessionRequest<'a> {
    /// Percent-encoded. The client's broadcast names are relative to it.
    pub path: &'a str,
    pub query: Option<&'a str>,
    pub setup_token: Option<&'a setup::Token>,
}

/// An authorised session. Its two origins reach only what the client's grant allows.
pub(crate) struct Admission {
    pub viewable: Option<origin::Consumer>,
    pub publishable: Option<origin::Producer>,
    ingest: Ingest,
    lifetime: Duration,
}

/// Returns an origin that caches at most about `cache_bytes` of groups.
pub(crate) fn spawn_origin(cache_bytes: u64) -> origin::Producer {
    let config = origin::Config::default();
    config.pool.resize(cache_bytes);
    moq_tokio::origin::spawn_config(config)
}

pub(crate) async fn serve_quic_session(
    context: Arc<SessionContext>,
    mut request: moq_tokio::server::Request,
) -> Result<(), HandshakeError> {
    let presented =
        SessionRequest { path: request.path(), query: request.query(), setup_token: request.token() };
    let Some(admission) = context.admit_session(&presented) else {
        return Ok(request.reject(moq_tokio::server::Reject::Unauthorized).await?);
    };
    if let Some(origin) = admission.publishable.clone() {
        request = request.with_subscriber(origin);
    }
    if let Some(origin) = &admission.viewable {
        request = request.with_publisher(origin);
    }
    admission.run_session(request.ok().await?).await;
    Ok(())
}

impl SessionContext {
    /// Logs the reason and returns `None` if the session is refused.
    pub(crate) fn admit_session(&self, request: &SessionRequest<'_>) -> Option<Admission> {
        self.authorize_session(request).inspect_err(|reason| tracing::warn!(%reason, "session refused")).ok()
    }

    fn authorize_session(&self, request: &SessionRequest<'_>) -> Result<Admission, Refusal> {
        let mut client_options = self.client_options.clone();
        let grant = match &self.authorizer {
            // The client publishes with its own token, so the relay checks the grant as well.
            Some(authorizer) => authorizer.authorize(client_options.token.insert(request.get_token()))?,
            None => Grant::unrestricted(),
        };
        let root =
            parse_broadcast_prefix(percent_decode_str(request.path).decode_utf8_lossy().trim_matches('/'))?;
        let root_name = get_broadcast_name(&root);

        let ingest_origin = spawn_origin(INGEST_CACHE_BYTES);
        let publishable = ingest_origin.scope(root_name, &build_patterns(&grant.publish, &root)).ok();
        let viewable = self.egress_origin.scope(root_name, &build_patterns(&grant.subscribe, &root)).ok();
        if publishable.is_none() && viewable.is_none() {
            let detail = format!("the token grants nothing below path {root}");
            return Err(Refusal::from_close_code(CloseCode::Unauthorized, detail));
        }
        Ok(Admission {
            viewable,
            publishable,
            ingest: Ingest::new(
                ingest_origin,
                self.relays.clone(),
                client_options,
                self.extra_track_names.clone(),
            ),
            lifetime: grant.lifetime.unwrap_or(Duration::MAX),
        })
    }
}

impl SessionRequest<'_> {
    /// Returns the `jwt` query parameter, or else the token in `SETUP`, or else an empty string.
    fn get_token(&self) -> String {
        let mut parameters = form_urlencoded::parse(self.query.unwrap_or_default().as_bytes());
        let query_token = parameters.find(|(name, _)| name == "jwt").map(|(_, token)| token);
        let setup_token = self.setup_token.map(|token| String::from_utf8_lossy(&token.value));
        query_token.or(setup_token).unwrap_or_default().into()
    }
}

/// Returns patterns, relative to `root`, for the part of `granted` below `root`. A prefix that a
/// MoQ pattern cannot express literally, such as one that contains `*`, grants nothing.
fn build_patterns(granted: &PrefixSet, root: &Prefix) -> Patterns {
    let prefixes = granted.intersect(&PrefixSet::from_iter([root.clone()]));
    prefixes
        .iter()
        .filter_map(|prefix| Pattern::subtree(&prefix.as_str()[root.as_str().len()..]).ok())
        .collect()
}

impl Admission {
    pub(crate) async fn run_session(mut self, session: moq_net::Session) {
        tracing::info!(version = %session.version(), "session established");
        let result = tokio::select! {
            error = session.closed() => Ok(error),
            Err(refusal) = self.ingest.copy_broadcasts() => Err(refusal),
            () = tokio::time::sleep(self.lifetime) => {
                Err(Refusal::from_close_code(CloseCode::TokenExpired, "the client's token has expired"))
            }
        };
        match result {
            Ok(error) => tracing::info!(reason = error.to_string(), "session closed"),
            Err(reason) => {
                tracing::warn!(%reason, "session refused");
                session.abort(reason.to_wire_error());
            }
        }
        self.ingest.finish_broadcasts().await;
    }
}
