//! The totals and the lag of a relay's links, for the admin API. No protocol decision uses them.

use std::time::Duration;

use super::RelayCore;
use crate::engine::Role;
use crate::session::Session;
use crate::status::LinkSample;
use crate::wire::SessionMessage;
use crate::{PeerKind, SessionId, Timestamp};

/// The cursors that one call examines for all lagging links together, in about 1 ms.
const MAX_SAMPLED_CURSORS: usize = 8192;
/// A link whose longest-queued cursors have waited less than this is not examined further.
const MIN_SAMPLED_LAG: Duration = Duration::from_millis(100);
/// A `LINK_LAG` or a `BACKLOG` that is not repeated counts for this long.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);

pub(super) fn get_reported_lag(now: Timestamp, session: &Session) -> Duration {
    let (lag, reported_at) = session.reported_lag;
    if now < reported_at + REPORT_LIFETIME { lag } else { Duration::ZERO }
}

impl RelayCore {
    /// Returns the totals and the lag of each session with a relay.
    pub fn sample_links(&self, now: Timestamp) -> Vec<LinkSample> {
        let (relay, store) = (&self.0.role, self.0.role.get_store());
        let mut samples = Vec::from_iter(self.0.node.sessions.iter().filter_map(|session| {
            let peer = session.peer.as_ref().filter(|peer| peer.kind == PeerKind::Relay)?;
            Some(LinkSample {
                session: session.id.0,
                peer: peer.name.clone(),
                admin_address: peer.admin_address.clone(),
                is_usable: session.is_usable,
                uptime: now.duration_since(session.opened_at),
                received_bytes: session.bytes_read,
                sent_bytes: session.detector.count_acknowledged_bytes(),
                outbound_lag: relay.get_responder(session.id.into())?.estimate_lag(now, store),
                inbound_lag: get_reported_lag(now, session),
            })
        }));
        let lagging =
            Vec::from_iter(samples.iter_mut().filter(|sample| sample.outbound_lag >= MIN_SAMPLED_LAG));
        let sample_length = MAX_SAMPLED_CURSORS / lagging.len().max(1);
        for sample in lagging {
            if let Some(responder) = relay.get_responder(SessionId(sample.session).into()) {
                sample.outbound_lag = responder.measure_lag(now, store, sample_length);
            }
        }
        samples
    }

    /// Sends the peer of `sample` its `outbound_lag`, which a receiver cannot measure. Call it once a second
    /// while the link lags.
    pub fn report_link_lag(&mut self, now: Timestamp, sample: &LinkSample) {
        let id = SessionId(sample.session);
        self.0.update(now, |_, node| {
            if node.sessions.get(id.into()).is_some_and(|session| session.id == id && session.is_usable) {
                node.context.try_send_message(id.into(), SessionMessage::LinkLag(sample.outbound_lag));
            }
        });
    }
}
