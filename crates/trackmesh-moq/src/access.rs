//! Decides what a client may do, from its URL and from the web page that opened it.

use std::time::Duration;

use hyper::HeaderMap;
use hyper::header::ORIGIN;
use moq_net::{Pattern, Patterns, setup};
use percent_encoding::percent_decode_str;
use trackmesh::{CloseCode, Prefix, PrefixSet};
use trackmesh_admin::http::is_loopback_authority;
use trackmesh_auth::compute_default_source_priority;
use trackmesh_proto::{Authorizer, Grant, check_source_priority};

use crate::context::Context;
use crate::names::parse_broadcast_prefix;
use crate::refusal::{Refusal, truncate_text};
use crate::token_limiter::TokenPermit;
use crate::url_query::UrlQuery;

/// What an accepted client has requested and been granted.
pub(crate) struct Access {
    pub grant: Grant,
    /// The token with which it publishes, so that the relay checks the grant as well. `None` is the gateway's own.
    pub token: Option<String>,
    pub is_authenticated: bool,
    /// The client's broadcast names, and the two sets of patterns, are relative to it.
    pub root: Prefix,
    pub publishable: Patterns,
    pub viewable: Patterns,
    pub source_priority: u8,
    /// How far behind the live edge it views.
    pub rewind: Duration,
    /// Set at its admission, if the token has `max_sessions`.
    pub token_permit: Option<TokenPermit>,
}

impl Context {
    /// Refuses a web page that would act with the gateway's credentials. Other programs send no `Origin`.
    pub(crate) fn check_page_origin(&self, headers: &HeaderMap) -> Result<(), Refusal> {
        let Some(origin) = headers.get(ORIGIN) else { return Ok(()) };
        let (origin, config) = (String::from_utf8_lossy(origin.as_bytes()), &self.config);
        let is_allowed = if config.allowed_origins.is_empty() {
            let is_local =
                origin.split_once("://").is_some_and(|(_, authority)| is_loopback_authority(authority));
            !config.access.token_keys.is_empty() || is_local && config.client_options.token.is_none()
        } else {
            config.allowed_origins.iter().any(|allowed| allowed.eq_ignore_ascii_case(&origin))
        };
        if is_allowed { Ok(()) } else { Err(Refusal::ForbiddenOrigin(truncate_text(&origin))) }
    }

    /// `target` is the percent-encoded path and query of the client's URL. Its `jwt` overrides `setup_token`.
    pub(crate) fn authorize_client(
        &self,
        target: &str,
        setup_token: Option<&setup::Token>,
    ) -> Result<Access, Refusal> {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let query = UrlQuery::parse(query)?;
        let verifier = self.policy.borrow().token_verifier.clone();
        let (grant, token) = match &verifier {
            Some(verifier) => {
                let token = query
                    .token
                    .or(setup_token.map(|token| String::from_utf8_lossy(&token.value).into()))
                    .unwrap_or_default();
                (verifier.authorize(&token)?, Some(token))
            }
            None => (Grant::unrestricted(), None),
        };
        let root = parse_broadcast_prefix(percent_decode_str(path).decode_utf8_lossy().trim_matches('/'))?;
        let [publishable, viewable] =
            [&grant.publish, &grant.subscribe].map(|granted| build_patterns(granted, &root));
        if publishable.is_empty() && viewable.is_empty() {
            let detail = format!("the token grants nothing below path {root}");
            return Err(Refusal::from_close_code(CloseCode::Unauthorized, detail));
        }
        let source_priority =
            query.source_priority.unwrap_or_else(|| compute_default_source_priority(token.as_deref()));
        check_source_priority(source_priority, grant.max_source_priority)?;
        Ok(Access {
            grant,
            token,
            is_authenticated: verifier.is_some(),
            root,
            publishable,
            viewable,
            source_priority,
            rewind: query.rewind.unwrap_or_default(),
            token_permit: None,
        })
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
