//! A client of the admin API. It sends its token only over TLS, to a relay or a gateway of the configured CA.

use std::cmp::Reverse;
use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;

use axum::BoxError;
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::{HeaderMap, Request, header};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use trackmesh::TlsConfig;
use trackmesh_proto::join_timing::JoinHop;
use trackmesh_proto::status::{OriginStatus, SessionStatus, TrackStatus};
use trackmesh_proto::{Path, Prefix};
use trackmesh_transport::{AddressError, dial_plaintext, dial_tls, dial_tls_host, validate_address};

use crate::Relay;
use crate::api::{LastRecord, MAX_LIMIT, RelayStatus};
use crate::authentication::parse_token;
use crate::gateway::{GatewayStatus, ViewerSession};
use crate::http::is_loopback_authority;
use crate::links::LinkStatus;
use crate::listing::Listing;
use crate::preference::Preference;

/// Bounds one request, from name resolution to the end of the body.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds a body. Four million interest entries take about 300 MiB.
const MAX_BODY_BYTES: usize = 512 << 20;
/// The tracks in the first page of a path's epochs. A path sorts before its descendants.
const FIRST_PAGE_LENGTH: usize = 64;
/// Bounds the part of a refusal's body that an error quotes.
const MAX_QUOTED_BYTES: usize = 300;

/// `HOST:PORT` with an optional scheme. Without one, a loopback host is HTTP and any other is HTTPS.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct AdminAddress {
    authority: String,
    is_tls: bool,
    /// Whether its certificate names its host. A relay's has the same name on every host.
    is_gateway: bool,
}

impl AdminAddress {
    pub(crate) fn new(address: SocketAddr, is_tls: bool) -> Self {
        Self { authority: address.to_string(), is_tls, is_gateway: false }
    }

    pub(crate) fn get_authority(&self) -> &str {
        &self.authority
    }

    pub(crate) fn get_scheme(&self) -> &'static str {
        if self.is_tls { "https" } else { "http" }
    }
}

impl FromStr for AdminAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let text = text.strip_suffix('/').unwrap_or(text);
        let (authority, is_tls) = match text.split_once("://") {
            Some(("http", authority)) => (authority, false),
            Some(("https", authority)) => (authority, true),
            _ => (text, !is_loopback_authority(text)),
        };
        validate_address(authority)?;
        Ok(Self { authority: authority.into(), is_tls, is_gateway: false })
    }
}

impl From<SocketAddr> for AdminAddress {
    fn from(address: SocketAddr) -> Self {
        address.to_string().parse().expect("a socket address is HOST:PORT")
    }
}

impl fmt::Display for AdminAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}://{}", self.get_scheme(), self.authority)
    }
}

/// A request that failed or was refused.
#[derive(Debug, thiserror::Error)]
#[error("cannot read {url}: {cause}")]
pub struct AdminError {
    url: String,
    cause: BoxError,
}

impl AdminError {
    pub(crate) fn new(address: &str, cause: impl Into<BoxError>) -> Self {
        Self { url: format!("{address:?}"), cause: cause.into() }
    }

    /// Returns whether a server has answered, but not as the expected kind: it lacks the endpoint, or has another name.
    pub fn is_other_server(&self) -> bool {
        let cause = self.cause.to_string();
        cause.starts_with("404") || cause.contains("invalid peer certificate")
    }
}

/// The credentials for admin APIs that are not on loopback.
#[derive(Clone, Default)]
pub struct AdminClient {
    pub tls: Option<TlsConfig>,
    pub token: Option<String>,
}

impl AdminClient {
    /// Returns a client with the token of a request to `relay`, so that it reads nothing that the caller could not.
    pub(crate) fn from_request(relay: &dyn Relay, headers: &HeaderMap) -> Self {
        Self { tls: relay.get_tls().map(|tls| tls.client_config.into()), token: parse_token(headers) }
    }

    pub async fn get_relay(&self, address: &AdminAddress) -> Result<RelayStatus, AdminError> {
        self.get_json(address, "/v1/relay").await
    }

    pub async fn get_gateway(&self, address: &AdminAddress) -> Result<GatewayStatus, AdminError> {
        self.get_json(&AdminAddress { is_gateway: true, ..address.clone() }, "/v1/gateway").await
    }

    /// Returns a gateway's recent sessions whose subject, token id, id or address is `viewer`.
    pub async fn list_viewers(
        &self,
        address: &AdminAddress,
        viewer: &str,
    ) -> Result<Vec<ViewerSession>, AdminError> {
        let query =
            serde_urlencoded::to_string([("viewer", viewer)]).expect("a pair of strings is a valid query");
        self.get_json(&AdminAddress { is_gateway: true, ..address.clone() }, &format!("/v1/viewers?{query}"))
            .await
    }

    /// Parses the `admin_address` that `peer` reported, if that relay answers there.
    pub async fn locate_peer(&self, peer: &str, admin_address: &str) -> Result<AdminAddress, AdminError> {
        let address = parse_reported_address(admin_address)?;
        check_peer_id(peer, admin_address, &self.get_relay(&address).await?.id).map(|()| address)
    }

    pub async fn list_sessions(&self, address: &AdminAddress) -> Result<Vec<SessionStatus>, AdminError> {
        self.get_json(address, "/v1/sessions").await
    }

    /// Returns every session, with only the interest that covers `path`.
    pub(crate) async fn list_sessions_for(
        &self,
        address: &AdminAddress,
        path: &Path,
    ) -> Result<Vec<SessionStatus>, AdminError> {
        self.get_json(address, &format!("/v1/sessions?{}", encode_path("path", path))).await
    }

    /// Returns the sessions with other relays.
    pub(crate) async fn list_neighbours(
        &self,
        address: &AdminAddress,
    ) -> Result<Vec<SessionStatus>, AdminError> {
        self.get_json(address, "/v1/sessions?relays_only=true").await
    }

    pub async fn list_joins(
        &self,
        address: &AdminAddress,
        prefix: &Prefix,
    ) -> Result<Vec<JoinHop>, AdminError> {
        self.get_json(address, &format!("/v1/joins?{}", encode_path("prefix", prefix))).await
    }

    pub async fn list_links(&self, address: &AdminAddress) -> Result<Vec<LinkStatus>, AdminError> {
        self.get_json(address, "/v1/links").await
    }

    pub(crate) async fn get_last_record(
        &self,
        address: &AdminAddress,
        path: &Path,
    ) -> Result<LastRecord, AdminError> {
        self.get_json(address, &format!("/v1/last-record?{}", encode_path("path", path))).await
    }

    pub(crate) async fn get_listing(
        &self,
        address: &AdminAddress,
        prefix: &Prefix,
    ) -> Result<Listing, AdminError> {
        self.get_json(
            address,
            &format!("/v1/listing?limit=0&example_count=10&{}", encode_path("prefix", prefix)),
        )
        .await
    }

    /// Returns the epochs of `path` for which the relay has a route. The one that a subscriber would get is first.
    pub async fn list_epochs(
        &self,
        address: &AdminAddress,
        path: &Path,
    ) -> Result<Vec<TrackStatus>, AdminError> {
        let (mut tracks, mut limit) = (Vec::<TrackStatus>::new(), FIRST_PAGE_LENGTH);
        loop {
            let offset = tracks.len();
            let target = format!("/v1/tracks?offset={offset}&limit={limit}&{}", encode_path("prefix", path));
            tracks.extend(self.get_json::<Vec<TrackStatus>>(address, &target).await?);
            if tracks.get(offset + limit - 1).is_none_or(|track| track.path != path.as_str()) {
                break;
            }
            limit = MAX_LIMIT;
        }
        let has_route = |track: &TrackStatus| !track.upstreams.is_empty() || !track.downstreams.is_empty();
        tracks.retain(|track| track.path == path.as_str() && has_route(track));
        tracks.sort_by_key(|track| Reverse(Preference::from(track)));
        Ok(tracks)
    }

    /// Returns the first of [`Self::list_epochs`].
    pub async fn find_track(
        &self,
        address: &AdminAddress,
        path: &Path,
    ) -> Result<Option<TrackStatus>, AdminError> {
        Ok(self.list_epochs(address, path).await?.into_iter().next())
    }

    pub async fn list_origins(
        &self,
        address: &AdminAddress,
        prefix: &Prefix,
    ) -> Result<Vec<OriginStatus>, AdminError> {
        self.get_json(address, &format!("/v1/origins?{}", encode_path("prefix", prefix))).await
    }

    /// Returns the body of `GET target`, which must succeed. `target` is a path with any query.
    pub async fn get_body(&self, address: &AdminAddress, target: &str) -> Result<Bytes, AdminError> {
        tokio::time::timeout(REQUEST_TIMEOUT, self.send_request(address, target))
            .await
            .unwrap_or_else(|_| Err(format!("no answer within {REQUEST_TIMEOUT:?}").into()))
            .map_err(|cause| AdminError { url: format!("{address}{target}"), cause })
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(
        &self,
        address: &AdminAddress,
        target: &str,
    ) -> Result<T, AdminError> {
        serde_json::from_slice(&self.get_body(address, target).await?)
            .map_err(|error| AdminError { url: format!("{address}{target}"), cause: error.into() })
    }

    async fn send_request(&self, address: &AdminAddress, target: &str) -> Result<Bytes, BoxError> {
        let mut request = Request::get(target).header(header::HOST, &address.authority);
        if !address.is_tls {
            return exchange_messages(dial_plaintext(&address.authority).await?, request.body(Empty::new())?)
                .await;
        }
        let tls =
            self.tls.as_ref().ok_or("HTTPS requires the mesh's CA certificate, and none is configured")?;
        if let Some(token) = &self.token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let stream = match address.is_gateway {
            true => dial_tls_host(&address.authority, tls).await?,
            false => dial_tls(&address.authority, tls).await?,
        };
        exchange_messages(stream, request.body(Empty::new())?).await
    }
}

pub(crate) fn parse_reported_address(admin_address: &str) -> Result<AdminAddress, AdminError> {
    admin_address.parse().map_err(|error: AddressError| AdminError::new(admin_address, error))
}

/// Fails unless `id`, which has answered at the `admin_address` of `peer`, is that peer.
pub(crate) fn check_peer_id(peer: &str, admin_address: &str, id: &str) -> Result<(), AdminError> {
    if id == peer {
        return Ok(());
    }
    Err(AdminError::new(
        admin_address,
        format!("relay {id:?} answers there; set `admin_advertise` on {peer}"),
    ))
}

async fn exchange_messages(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    request: Request<Empty<Bytes>>,
) -> Result<Bytes, BoxError> {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    // The task ends when `sender` and the response are dropped.
    tokio::spawn(connection);
    let (head, body) = sender.send_request(request).await?.into_parts();
    let body = Limited::new(body, MAX_BODY_BYTES).collect().await?.to_bytes();
    if !head.status.is_success() {
        let message = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BYTES)]);
        return Err(format!("{}: {:?}", head.status, message.trim()).into());
    }
    Ok(body)
}

fn encode_path(key: &str, path: &Path) -> String {
    serde_urlencoded::to_string([(key, path.as_str())]).expect("a pair of strings is a valid query")
}
