//! What all clients share: a session with each relay, of which as few as possible are active (L5).
//!
//! The driver redials after `SessionEvent::Closed`. Every method of a client also works while there is no session.

mod token;

use self::token::Renewal;
pub use self::token::TokenSizeError;
pub(crate) use self::token::check_token;
use crate::ClientConfig;
use crate::CloseCode;
use crate::CloseReason;
use crate::PeerKind;
use crate::Timestamp;
use crate::context::Context;
use crate::node::Node;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::wire::Hello;
use crate::wire::SessionMessage;
use crate::wire::Token;

pub(crate) struct Client {
    config: ClientConfig,
    /// The active sessions come first, in the order of their activation.
    links: Vec<Link>,
    primary: Option<Slot>,
    renewal: Renewal,
    has_changed: bool,
}

#[derive(Debug)]
struct Link {
    slot: Slot,
    is_active: bool,
    /// Whether its relay cannot confirm a flush, so that another is needed beside it.
    is_degraded: bool,
    is_draining: bool,
    /// When its relay lost the last origin that it could reach, unless it has found another.
    partition_lost_at: Option<Timestamp>,
    /// When it is activated or closed, unless the partitions change again.
    change_at: Option<Timestamp>,
}

fn close_unused_session(node: &mut Node, slot: Slot, detail: &str) {
    node.sessions[slot].is_standby = true;
    node.pending_closes.push((node.sessions[slot].id, CloseReason::new(CloseCode::Shutdown, detail)));
}

impl Client {
    pub fn new(config: ClientConfig) -> Self {
        Self { config, links: Vec::new(), primary: None, renewal: Renewal::Done, has_changed: false }
    }

    pub fn build_node(&self, now: Timestamp) -> Node {
        let mut timers = self.config.timers.clone();
        // A client's flush is one write, not one for each neighbour, so it can afford a shorter wait.
        timers.flush_interval /= 2;
        Node::new(Context::new(now, timers, self.config.limits.clone()))
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.config
    }

    /// Returns the oldest active session that works, or else the oldest active one.
    pub fn get_primary(&self) -> Option<Slot> {
        self.primary
    }

    pub fn iter_active_slots(&self) -> impl Iterator<Item = Slot> + Clone {
        self.links.iter().filter(|link| link.is_active).map(|link| link.slot)
    }

    /// Returns whether a standby session is in another partition than the active ones.
    pub fn has_pending_activation(&self) -> bool {
        self.links.iter().any(|link| !link.is_active && link.change_at.is_some())
    }

    pub fn wake_sessions(&self, context: &mut Context) {
        self.iter_active_slots().for_each(|slot| context.urgent.push(slot));
    }

    pub fn build_hello(&self, kind: PeerKind) -> Hello {
        let ClientConfig { name, token, max_lag, .. } = &self.config;
        Hello { max_lag: *max_lag, token: Token(token.clone()), ..Hello::new(kind, name) }
    }

    pub fn handle_opened(&mut self, node: &mut Node, slot: Slot) {
        node.sessions[slot].is_standby = true;
        self.links.push(Link {
            slot,
            is_active: false,
            is_degraded: false,
            is_draining: false,
            partition_lost_at: None,
            change_at: None,
        });
        self.has_changed = true;
    }

    pub fn handle_closed(&mut self, context: &mut Context, slot: Slot) {
        self.links.retain(|link| link.slot != slot);
        self.primary.take_if(|primary| *primary == slot);
        if matches!(self.renewal, Renewal::Sent { slot: other, .. } if other == slot) {
            self.schedule_renewal(context);
        }
        self.has_changed = true;
    }

    /// Follows a session's establishment, a change of its usability, and [`Timer::Standby`].
    pub fn mark_changed(&mut self) {
        self.has_changed = true;
    }

    pub fn set_degraded(&mut self, slot: Slot, is_degraded: bool) {
        self.get_link(slot).is_degraded = is_degraded;
    }

    fn get_link(&mut self, slot: Slot) -> &mut Link {
        self.has_changed = true;
        self.links.iter_mut().find(|link| link.slot == slot).expect("each open session has a link")
    }

    pub fn handle_message(
        &mut self,
        node: &mut Node,
        slot: Slot,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        let link = self.get_link(slot);
        match message {
            SessionMessage::GoAway { .. } => link.is_draining = true,
            SessionMessage::Partition(partition) => {
                link.partition_lost_at = partition.is_none().then(|| node.now());
                node.sessions[slot].peer.as_mut().expect("the session is established").partition = partition
            }
            message => return Err(CloseReason::unexpected_message(&message)),
        }
        Ok(())
    }

    /// Activates and closes sessions. Returns whether anything has changed since the last call.
    #[inline]
    pub fn select_sessions(&mut self, node: &mut Node) -> bool {
        let has_changed = std::mem::take(&mut self.has_changed);
        if has_changed {
            (0..self.links.len()).for_each(|index| self.review_link(node, index));
            let deadline = self.links.iter().filter_map(|link| link.change_at).min();
            node.context.timer_table.set(Timer::Standby, deadline.unwrap_or(Timestamp::MAX));
            self.primary = match self.renewal {
                Renewal::Sent { slot, .. } => Some(slot),
                _ => self.iter_active_slots().min_by_key(|slot| !node.sessions[*slot].is_working()),
            };
            self.wake_sessions(&mut node.context);
        }
        has_changed
    }

    fn review_link(&mut self, node: &mut Node, index: usize) {
        let (now, link) = (node.now(), &self.links[index]);
        let is_working = |link: &Link| node.sessions[link.slot].is_working();
        let get_partition = |link: &Link| node.sessions[link.slot].get_peer().partition;
        // The working active sessions that are preferable to this one.
        let others = self.links.iter().enumerate().filter(|(other_index, other)| {
            other.is_active
                && is_working(other)
                && !other.is_degraded
                && (other.is_draining, *other_index) < (link.is_draining, index)
        });
        let is_redundant =
            is_working(link) && others.clone().any(|(_, other)| get_partition(other) == get_partition(link));
        // Partitions differ briefly while routing converges, and a new session needs as long for its listings.
        let settled_at = link.change_at.unwrap_or(now + node.timers().unusable_timeout);
        let change_at = match link.is_active {
            true => is_redundant.then_some(settled_at),
            false if !self.links[0].is_active && (is_working(link) || !self.links.iter().any(is_working)) => {
                Some(now)
            }
            false if !is_working(link) || is_redundant => None,
            false => {
                // The publisher's fallback may have become an origin only after the same delay.
                let get_deadline = |other: &Link| {
                    other
                        .partition_lost_at
                        .filter(|time| now < *time + node.timers().retention)
                        .map_or(settled_at, |time| settled_at.min(time + node.timers().unusable_timeout))
                };
                Some(others.map(|(_, other)| get_deadline(other)).fold(now, Ord::max))
            }
        };
        let link = &mut self.links[index];
        link.change_at = change_at.filter(|time| *time > now);
        if change_at == link.change_at {
            return;
        }
        if std::mem::replace(&mut link.is_active, true) {
            return close_unused_session(node, link.slot, "another session reaches the same relays");
        }
        node.sessions[link.slot].is_standby = false;
        node.context
            .statistics
            .add(Counter::StandbySessionsActivated, node.sessions[link.slot].peer.is_some().into());
        self.links.sort_by_key(|link| !link.is_active);
    }
}
