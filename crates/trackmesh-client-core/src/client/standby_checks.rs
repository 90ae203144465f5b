//! When a client needs the heartbeats of a standby session (L1, L5).

use super::{Client, Link};
use crate::node::Node;
use crate::session::{HeartbeatNeed, SUSPICION_DELAY, Session};

impl Client {
    /// `has_work` is whether the application has anything for an active session to carry.
    #[inline]
    pub fn get_heartbeat_need(&self, node: &Node, session: &Session, has_work: bool) -> HeartbeatNeed {
        let is_needed = match session.is_standby {
            true => self.may_fail_over(node),
            false => has_work,
        };
        if is_needed || self.is_renewing() { HeartbeatNeed::Failover } else { HeartbeatNeed::Idle }
    }

    /// Checks all standby sessions at once if one may soon be needed. One at a time, each that has failed would add a timeout.
    pub fn check_standbys(&self, node: &mut Node) {
        if self.may_fail_over(node) {
            self.links
                .iter()
                .filter(|link| !link.is_active())
                .for_each(|link| node.context.urgent.push(link.slot));
        }
    }

    fn may_fail_over(&self, node: &Node) -> bool {
        // A delay from a shortage of CPU must not add heartbeats to relays that may share it.
        let is_explained = |session: &Session| session.has_shortage(&node.context);
        let is_lagging = |link: &Link| {
            link.is_active()
                && !is_explained(&node.sessions[link.slot])
                && (link.lag.has_queue(node.now()) || self.overloads.has_reports(link.relay_index))
        };
        self.links.iter().any(is_lagging)
            || self.primary.and_then(|slot| node.sessions.get(slot)).is_none_or(|session| {
                let max_silence = session.get_expected_interval(node.timers()) + SUSPICION_DELAY;
                !session.is_working()
                    || (session.detector.get_silence(node.now()) > max_silence && !is_explained(session))
            })
    }
}
