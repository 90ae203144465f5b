//! Who may have a session, and when a client's token expires.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crate::context::Context;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::session::Session;
use crate::timer::Timer;
use crate::wire::{Hello, SessionMessage};
use crate::{
    Authorizer, CloseCode, CloseReason, Credential, Grant, OriginId, RelayId, SessionId, TokenIdentity,
    TokenSessions,
};

/// Bounds how long a session outlives its token after a step of the wall clock.
pub const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Admission {
    authorizer: Option<Arc<dyn Authorizer>>,
    /// One for each admitted publisher, subscriber and watcher.
    grants: BTreeMap<SessionId, Grant>,
    /// The tokens that have not expired. A step of the wall clock keeps their order, so only the first is polled.
    expiries: BTreeSet<(SystemTime, SessionId)>,
    pub token_sessions: TokenSessions<SessionId>,
}

impl Admission {
    pub fn set_authorizer(&mut self, authorizer: Arc<dyn Authorizer>) {
        self.authorizer = Some(authorizer);
    }

    pub fn count_clients(&self) -> usize {
        self.grants.len()
    }

    pub fn is_client(&self, session: SessionId) -> bool {
        self.grants.contains_key(&session)
    }

    pub fn get_grant(&self, session: SessionId) -> Option<&Grant> {
        self.grants.get(&session)
    }

    /// Returns the grant of a client that presents `token`.
    pub fn verify_client(&self, session: &Session, token: &str) -> Result<Grant, CloseReason> {
        match (&session.options.credential, &self.authorizer) {
            // A relay's certificate already gives access to every track.
            (Credential::Trusted | Credential::Relay(_), _) => Ok(Grant::unrestricted()),
            (Credential::Anonymous, Some(authorizer)) => check_grant(authorizer.authorize(token)?),
            (Credential::Anonymous, None) => {
                Err(CloseReason::new(CloseCode::Unauthenticated, "this relay has no token keys"))
            }
        }
    }

    /// Sets or replaces the grant of a client's session.
    pub fn set_grant(&mut self, context: &mut Context, session: &mut Session, grant: Grant) {
        if matches!(session.options.credential, Credential::Anonymous) {
            session.token_identity = Some(grant.identity.clone().into());
        }
        self.remove_expiry(context, session.id);
        self.expiries.extend(grant.identity.expiry.map(|expiry| (expiry, session.id)));
        let delay = self.read_check_delay(session.id, &grant).or(grant.lifetime);
        context.start_timer(Timer::Token(session.id), delay.unwrap_or(Duration::MAX));
        self.grants.insert(session.id, grant);
    }

    /// Starts [`Timer::Token`] again, unless the token has expired by the authorizer's clock.
    pub fn try_defer_expiry(&mut self, context: &mut Context, session: SessionId) -> bool {
        let delay = self.get_grant(session).and_then(|grant| self.read_check_delay(session, grant));
        let delay = delay.filter(|delay| !delay.is_zero());
        match delay {
            Some(delay) => context.start_timer(Timer::Token(session), delay),
            None => self.remove_expiry(context, session),
        }
        delay.is_some()
    }

    fn read_check_delay(&self, session: SessionId, grant: &Grant) -> Option<Duration> {
        let lifetime = self.authorizer.as_ref()?.read_lifetime(&grant.identity)?;
        let entry = grant.identity.expiry.map(|expiry| (expiry, session));
        let has_earlier_token = entry
            .is_some_and(|entry| self.expiries.first() != Some(&entry) && self.expiries.contains(&entry));
        Some(if has_earlier_token { lifetime } else { lifetime.min(EXPIRY_CHECK_INTERVAL) })
    }

    /// Stops polling for the token of `session`, and starts for the token that then expires first.
    fn remove_expiry(&mut self, context: &mut Context, session: SessionId) {
        if let Some(expiry) = self.get_grant(session).and_then(|grant| grant.identity.expiry)
            && self.expiries.remove(&(expiry, session))
            && let Some(&(_, first)) = self.expiries.first().filter(|first| **first > (expiry, session))
            && let Some(delay) = self.read_check_delay(first, &self.grants[&first])
        {
            context.start_timer(Timer::Token(first), delay);
        }
    }

    /// Fails if `session` was admitted with a token that the authorizer no longer accepts.
    pub fn check_token(&self, session: &Session) -> Result<(), CloseReason> {
        session.token_identity.as_ref().map_or(Ok(()), |identity| self.check_identity(identity))
    }

    pub fn check_identity(&self, identity: &TokenIdentity) -> Result<(), CloseReason> {
        self.authorizer.as_ref().map_or(Ok(()), |authorizer| authorizer.check_identity(identity))
    }

    pub fn remove_session(&mut self, context: &mut Context, session: SessionId) {
        self.remove_expiry(context, session);
        self.grants.remove(&session);
        self.token_sessions.remove_session(session);
        context.timer_table.stop(Timer::Token(session));
    }
}

/// Refuses a grant that does not fit in `GRANT`. Normalisation can triple the prefixes of a valid token.
fn check_grant(grant: Grant) -> Result<Grant, CloseReason> {
    match SessionMessage::Grant(grant.subscribe.clone()).count_body_bytes() {
        ..=MAX_MESSAGE_BYTES => Ok(grant),
        byte_count => Err(CloseReason::new(
            CloseCode::TooManyPrefixes,
            format!("the `subscribe` grant has {byte_count} bytes in NFC, the limit is {MAX_MESSAGE_BYTES}"),
        )),
    }
}

/// Checks the identity of a peer that is a relay.
pub(super) fn check_relay(
    session: &Session,
    hello: &Hello,
    local_origin: OriginId,
) -> Result<(), CloseReason> {
    let id = hello.name.parse::<RelayId>().map_err(|error| CloseReason::violation(error.to_string()))?;
    let (code, detail) = match &session.options.credential {
        Credential::Anonymous => (CloseCode::Unauthenticated, format!("relay {id} presented no certificate")),
        Credential::Relay(certified_id) if *certified_id != id => {
            (CloseCode::IdentityMismatch, format!("relay {id} presented the certificate of {certified_id}"))
        }
        _ if hello.origin.is_none() => (CloseCode::ProtocolViolation, format!("relay {id} has `origin` 0")),
        _ if hello.origin == Some(local_origin) => {
            (CloseCode::SelfDial, format!("relay {id} dialled its own address"))
        }
        _ => return Ok(()),
    };
    Err(CloseReason::new(code, detail))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;
    use crate::wire::Token;
    use crate::{Endpoint, PeerKind, RelayConfig, RelayCore, SessionEvent, SessionOptions, Timestamp};

    /// A token is its expiry, in seconds of `wall_time`.
    #[derive(Default)]
    struct ClockAuthorizer {
        wall_time: AtomicU64,
        read_count: AtomicU64,
    }

    impl Authorizer for ClockAuthorizer {
        fn authorize(&self, token: &str) -> Result<Grant, CloseReason> {
            let expiry = Some(SystemTime::UNIX_EPOCH + Duration::from_secs(token.parse().unwrap()));
            Ok(Grant { identity: TokenIdentity { expiry, ..Default::default() }, ..Grant::unrestricted() })
        }

        fn read_lifetime(&self, identity: &TokenIdentity) -> Option<Duration> {
            self.read_count.fetch_add(1, Relaxed);
            let now = SystemTime::UNIX_EPOCH + Duration::from_secs(self.wall_time.load(Relaxed));
            Some(identity.expiry?.duration_since(now).unwrap_or_default())
        }
    }

    #[test]
    fn polls_one_token_and_closes_all_that_a_clock_step_expires() {
        let authorizer = Arc::new(ClockAuthorizer::default());
        let mut relay = RelayCore::new(Timestamp::ZERO, RelayConfig::new("relay".parse().unwrap()), 1);
        relay.set_authorizer(authorizer.clone());
        for expiry in 100..120 {
            let (id, mut input) =
                (relay.open_session(Timestamp::ZERO, SessionOptions::default()), Vec::new());
            let hello =
                Hello { token: Token(expiry.to_string()), ..Hello::new(PeerKind::Subscriber, "client") };
            SessionMessage::Hello(hello.into()).encode(&mut input);
            relay.handle_input(Timestamp::ZERO, id, &input);
        }
        let mut count_closes_until = |time_ms| {
            while relay.poll_timeout() <= Timestamp::ZERO + Duration::from_millis(time_ms) {
                relay.handle_timeout(relay.poll_timeout());
            }
            let events = std::iter::from_fn(|| relay.poll_session_event());
            events.filter(|event| matches!(event, SessionEvent::Closed { .. })).count()
        };
        authorizer.read_count.store(0, Relaxed);
        assert_eq!(count_closes_until(900), 0);
        authorizer.wall_time.store(104, Relaxed);
        assert_eq!(count_closes_until(1_100), 5);
        assert!(authorizer.read_count.load(Relaxed) <= 2 * 5);
    }
}
