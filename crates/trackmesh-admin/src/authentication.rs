//! The token check for a listener that is not loopback.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt};

use crate::Credentials;

pub(crate) async fn require_admin_token(
    State(credentials): State<Arc<dyn Credentials>>,
    request: Request,
    next: Next,
) -> Response {
    let token = parse_token(request.headers()).unwrap_or_default();
    let message = match credentials.get_token_verifier().map(|verifier| verifier.verify_token(&token)) {
        Some(Ok(verified)) if verified.permissions.is_admin => return next.run(request).await,
        Some(Ok(_)) => "the token has no `admin` claim; use `trackmesh token issue --admin`".into(),
        Some(Err(reason)) => reason.detail,
        None => "this server has no token key".into(),
    };
    // The Basic challenge makes a browser prompt for the token, which it sends as the password.
    let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="trackmesh admin token""#)];
    (StatusCode::UNAUTHORIZED, challenge, message).into_response()
}

pub(crate) fn parse_token(headers: &HeaderMap) -> Option<String> {
    match headers.typed_get::<Authorization<Bearer>>() {
        Some(bearer) => Some(bearer.token().into()),
        None => headers.typed_get::<Authorization<Basic>>().map(|basic| basic.password().into()),
    }
    // The service discovery of Prometheus 2.42 sends no scheme unless its `authorization` has a `type`.
    .or_else(|| Some(headers.get(header::AUTHORIZATION)?.to_str().ok()?.into()))
}
