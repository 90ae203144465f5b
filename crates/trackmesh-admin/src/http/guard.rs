//! Refuses requests that pages of other sites cause, and restricts what our own pages may load.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

const RESPONSE_HEADERS: [(&str, &str); 5] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    ),
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "same-origin"),
    ("cache-control", "no-store"),
];

pub(super) async fn guard_request(State(is_loopback): State<bool>, request: Request, next: Next) -> Response {
    let mut response = match check_request_source(&request, is_loopback) {
        Ok(()) => next.run(request).await,
        Err(message) => (StatusCode::FORBIDDEN, message).into_response(),
    };
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// Returns whether the host of `HOST[:PORT]` is `localhost` or a loopback IP address.
pub fn is_loopback_authority(authority: &str) -> bool {
    authority.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
    })
}

fn check_request_source(request: &Request, is_loopback: bool) -> Result<(), &'static str> {
    let get_header = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    // A browser always sends `Host`, so a request without it is not from a page.
    let host = get_header("host");
    if is_loopback && host.is_some_and(|host| !is_loopback_authority(host)) {
        return Err("`Host` must be `localhost` or a loopback IP address");
    }
    let scheme = if is_loopback { "http://" } else { "https://" };
    if get_header("origin").is_some_and(|origin| host.is_none() || origin.strip_prefix(scheme) != host) {
        return Err("`Origin` names another site");
    }
    // Another site, such as a Grafana dashboard, may link to the page.
    let is_page_request = request.method() == Method::GET && request.uri().path() == "/";
    if !is_page_request && !matches!(get_header("sec-fetch-site"), None | Some("same-origin" | "none")) {
        return Err("`Sec-Fetch-Site` shows that another site caused the request");
    }
    Ok(())
}
