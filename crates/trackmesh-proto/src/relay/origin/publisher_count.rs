//! Tells each publisher how many publishers must report a crash of this relay (D12).

use std::collections::BTreeMap;

use crate::context::Context;
use crate::node::Node;
use crate::wire::SessionMessage;
use crate::{CloseCode, SessionId, Timestamp};

#[derive(Debug, Default)]
pub(in crate::relay) struct PublisherCount {
    /// The count that each publisher's session, active or standby, has last been sent.
    sent_counts: BTreeMap<SessionId, u64>,
    /// Set while the tracks of a departed publisher may be known only here: until a neighbour has acknowledged
    /// output from after this time.
    departure_deadline: Option<Timestamp>,
}

impl PublisherCount {
    fn count_publishers(&self) -> u64 {
        self.sent_counts.len() as u64 + u64::from(self.departure_deadline.is_some())
    }

    pub fn insert_session(&mut self, context: &mut Context, session: SessionId) {
        let count = self.count_publishers() + 1;
        self.sent_counts.insert(session, count);
        context.send_message(session.into(), SessionMessage::PublisherCount(count));
    }

    pub fn remove_session(&mut self, context: &Context, session: SessionId, code: CloseCode) {
        if self.sent_counts.remove(&session).is_some() {
            // A publisher that fails has not waited for interest in its last claims (D9).
            let deadline = match code {
                CloseCode::Shutdown => context.now,
                _ => context.now + context.timers.unusable_timeout,
            };
            self.departure_deadline = self.departure_deadline.max(Some(deadline));
        }
    }

    /// Sends `PUBLISHER_COUNT` where it has changed. A relay that `is_standalone` has no neighbour to wait for.
    pub fn send_changes(&mut self, node: &mut Node, is_standalone: bool) {
        let mut links = node.sessions.iter().filter(|session| session.has_relay_peer());
        self.departure_deadline.take_if(|deadline| {
            is_standalone || links.any(|session| session.detector.get_last_round_trip() > *deadline)
        });
        let count = self.count_publishers();
        for (session, sent_count) in &mut self.sent_counts {
            if std::mem::replace(sent_count, count) != count {
                node.context.send_message((*session).into(), SessionMessage::PublisherCount(count));
            }
        }
    }
}
