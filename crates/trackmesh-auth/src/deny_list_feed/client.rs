//! Conditional requests for one URL, on a connection that stays open between them.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Empty};
use hyper::body::{Body, Bytes, Incoming};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use rustls::client::Resumption;
use rustls::{ClientConfig, RootCertStore};
use tokio::time::timeout;
use trackmesh_transport::{TlsConfig, create_crypto_provider, dial_tls_host};

use super::url::HttpsUrl;
use crate::deny_list::MAX_FILE_BYTES;

/// An open connection may have died silently. After this long without an answer, the request is repeated on a new one.
const REUSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds a new connection up to the head of its first response, and each pause in a body.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds a whole body. The largest list then needs 4.5 Mbit/s.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_REDIRECTS: usize = 5;
/// File servers derive both validators from a time in seconds, so they miss a second change soon after the first.
const MIN_VALIDATOR_AGE: Duration = Duration::from_secs(2);

type BoxError = Box<dyn Error + Send + Sync>;

pub(super) struct HttpsClient {
    url: HttpsUrl,
    tls: TlsConfig,
    /// With the authority at its other end.
    connection: Option<(String, SendRequest<Empty<Bytes>>)>,
    /// The header that asks whether the last body is still current.
    condition: Option<(HeaderName, HeaderValue)>,
}

impl HttpsClient {
    pub fn new(url: HttpsUrl, roots: RootCertStore) -> Self {
        let mut config = ClientConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()
            .expect("ring supports TLS 1.2 and 1.3")
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.resumption = Resumption::in_memory_sessions(16);
        Self { url, tls: Arc::new(config).into(), connection: None, condition: None }
    }

    /// Returns the body, or `None` if the server confirms the one that the last call has returned.
    pub async fn fetch_body(&mut self) -> Result<Option<Vec<u8>>, String> {
        let result = self.follow_redirects().await;
        result.map_err(|error| {
            self.connection = None;
            let causes = std::iter::successors(Some::<&dyn Error>(&*error), |error| (*error).source());
            Vec::from_iter(causes.map(ToString::to_string)).join(": ")
        })
    }

    async fn follow_redirects(&mut self) -> Result<Option<Vec<u8>>, BoxError> {
        let mut url = self.url.clone();
        for _ in 0..=MAX_REDIRECTS {
            let (head, body) = self.send_request(&url).await?.into_parts();
            let location = head.headers.get(header::LOCATION).and_then(|value| value.to_str().ok());
            match (head.status, location) {
                (StatusCode::OK, _) => {
                    let body = timeout(BODY_TIMEOUT, read_body(body)).await;
                    let body = body.map_err(|_| format!("the body takes longer than {BODY_TIMEOUT:?}"))??;
                    self.condition = build_condition(&head.headers);
                    return Ok(Some(body));
                }
                (StatusCode::NOT_MODIFIED, _) if self.condition.is_some() => return Ok(None),
                (status, Some(location)) if status.is_redirection() => {
                    url = url
                        .resolve_location(location)
                        .map_err(|error| format!("redirect refused: {error}"))?;
                }
                (status, _) => return Err(format!("the server answers {status}").into()),
            }
        }
        Err(format!("the server redirects more than {MAX_REDIRECTS} times").into())
    }

    async fn send_request(&mut self, url: &HttpsUrl) -> Result<Response<Incoming>, BoxError> {
        let authority = url.format_authority();
        let mut request = Request::get(&url.path_and_query)
            .header(header::HOST, &authority)
            .header(header::USER_AGENT, concat!("trackmesh/", env!("CARGO_PKG_VERSION")))
            .header(header::CACHE_CONTROL, "max-age=0")
            .body(Empty::new())?;
        let authorization = url.authorization.clone().map(|value| (header::AUTHORIZATION, value));
        request.headers_mut().extend(self.condition.clone().into_iter().chain(authorization));
        if let Some((_, sender)) = self.connection.as_mut().filter(|(peer, _)| *peer == authority) {
            let exchange = async {
                sender.ready().await?;
                sender.send_request(request.clone()).await
            };
            if let Ok(Ok(response)) = timeout(REUSE_TIMEOUT, exchange).await {
                return Ok(response);
            }
        }
        let exchange = async {
            let stream = dial_tls_host(&format!("{}:{}", url.host, url.port), &self.tls).await?;
            let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
            // The task ends when `sender` and the response are dropped.
            tokio::spawn(connection);
            Ok(self.connection.insert((authority, sender)).1.send_request(request).await?)
        };
        timeout(RESPONSE_TIMEOUT, exchange)
            .await
            .map_err(|_| format!("no answer within {RESPONSE_TIMEOUT:?}"))?
    }
}

/// Fails if the body is shorter than its head has announced, or exceeds [`MAX_FILE_BYTES`].
async fn read_body(mut body: Incoming) -> Result<Vec<u8>, BoxError> {
    let mut bytes = Vec::new();
    while body.size_hint().lower().saturating_add(bytes.len() as u64) <= MAX_FILE_BYTES {
        let frame = timeout(RESPONSE_TIMEOUT, body.frame()).await;
        match frame.map_err(|_| format!("the body has stalled for {RESPONSE_TIMEOUT:?}"))? {
            Some(frame) => bytes.extend_from_slice(&frame?.into_data().unwrap_or_default()),
            None => return Ok(bytes),
        }
    }
    Err(format!("the list exceeds {MAX_FILE_BYTES} bytes").into())
}

fn build_condition(headers: &HeaderMap) -> Option<(HeaderName, HeaderValue)> {
    let parse_date = |name| httpdate::parse_http_date(headers.get(name)?.to_str().ok()?).ok();
    if let Some(modified) = parse_date(header::LAST_MODIFIED)
        && parse_date(header::DATE).is_none_or(|date| date < modified + MIN_VALIDATOR_AGE)
    {
        return None;
    }
    [(header::IF_NONE_MATCH, header::ETAG), (header::IF_MODIFIED_SINCE, header::LAST_MODIFIED)]
        .into_iter()
        .find_map(|(condition, validator)| Some((condition, headers.get(validator)?.clone())))
}
