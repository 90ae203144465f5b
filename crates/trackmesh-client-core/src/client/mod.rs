//! What all clients share: a session with each relay, of which as few as possible are active (L5).
//!
//! The driver redials after `SessionEvent::Closed`. Every method of a client also works while there is no session.

mod lag;
mod overloads;
mod probes;
mod selection;
mod shared_bottleneck;
mod split;
mod standby_checks;
mod token;

use std::time::Duration;

pub(crate) use self::lag::LagSample;
use self::lag::{BACKLOG_DURATION, LagTrend};
pub(crate) use self::overloads::Overload;
use self::overloads::Overloads;
pub(crate) use self::split::ShareSlots;
use self::split::Splitter;
pub use self::token::TokenSizeError;
pub(crate) use self::token::check_token;
use self::token::{Renewal, Tokens};
use crate::ClientConfig;
use crate::CloseCode;
use crate::CloseReason;
use crate::OriginId;
use crate::PeerKind;
use crate::SessionId;
use crate::Timestamp;
use crate::context::Context;
use crate::limits::MAX_PROBE_ROUTE_LENGTH;
use crate::local_health::MIN_OVERLOAD_LAG;
use crate::node::Node;
use crate::prober::ProbePath;
use crate::slot::Slot;
use crate::wire::Hello;
use crate::wire::SessionMessage;
use crate::wire::Token;

/// The longest time for which a report keeps a client away from a relay, unless probes confirm it.
const RETURN_DELAY: Duration = Duration::from_secs(150);

/// What is known of an overload. The default of each field means unknown.
#[derive(Default)]
pub(crate) struct OverloadReport {
    path: Option<ProbePath>,
    /// The lowest on `path`, in bytes per second.
    path_throughput: u64,
    lag: Duration,
}

pub(crate) struct Client {
    kind: PeerKind,
    config: ClientConfig,
    /// The active sessions come first, in the order of their activation.
    links: Vec<Link>,
    primary: Option<Slot>,
    tokens: Tokens,
    has_changed: bool,
    overloads: Overloads,
    /// When the client returns to its first relay, unless there is another overload.
    return_at: Option<Timestamp>,
    sampled_at: Timestamp,
    splitter: Splitter,
}

#[derive(Debug)]
struct Link {
    slot: Slot,
    /// The index of its relay in the client's list.
    relay_index: usize,
    activated_at: Option<Timestamp>,
    is_draining: bool,
    /// Whether its relay is at the far end of the last path that `OVERLOAD` has reported, and so needs no path.
    is_path_end: bool,
    /// Until when reports of paths with another far end count. A move to its relay would not avoid those.
    other_paths_until: Timestamp,
    /// When its relay lost the last origin that it could reach, unless it has found another.
    partition_lost_at: Option<Timestamp>,
    /// When it is activated or closed, unless the partitions change again.
    change_at: Option<Timestamp>,
    /// The lag of the session itself.
    lag: LagTrend,
    /// That of its relay's `HEALTH`, at the last sample.
    full_uplink_rank: Option<u8>,
    /// The bytes that both ends had read at the last sample.
    byte_count: u64,
    /// In bytes per second, between the last two samples.
    throughput: f64,
    /// That of the last overload, or infinite if it had none.
    path_throughput: f64,
    /// That of its relay's `HELLO`.
    max_share_prefixes: Option<u64>,
    renewal: Renewal,
    /// That of the last token that it has presented, unless that was refused.
    token_version: u64,
}

impl Link {
    fn has_origin(&self, node: &Node, origin: Option<OriginId>) -> bool {
        node.sessions[self.slot].peer.as_ref().is_some_and(|peer| peer.origin == origin)
    }

    fn is_active(&self) -> bool {
        self.activated_at.is_some()
    }
}

fn close_unused_session(node: &mut Node, slot: Slot, detail: &str) {
    node.sessions[slot].is_standby = true;
    node.pending_closes.push((node.sessions[slot].id, CloseReason::new(CloseCode::Shutdown, detail)));
}

impl Client {
    pub fn new(kind: PeerKind, config: ClientConfig) -> Self {
        Self {
            kind,
            config,
            links: Vec::new(),
            primary: None,
            tokens: Tokens::default(),
            has_changed: false,
            overloads: Overloads::default(),
            return_at: None,
            sampled_at: Timestamp::ZERO,
            splitter: Splitter::default(),
        }
    }

    pub fn build_node(&self, now: Timestamp) -> Node {
        let mut timers = self.config.timers.clone();
        // A client's flush is one write, not one for each neighbour, so it can afford a shorter wait.
        timers.flush_interval /= 2;
        Node::new(Context::new(now, timers, self.config.limits.clone()))
    }

    pub fn list_hot_memory(&self, list: &mut crate::cache::PrefetchList) {
        list.add_value(&self.links[..self.links.len().min(2)]);
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.config
    }

    /// Returns the oldest active session that works, or else the oldest active one.
    pub fn get_primary(&self) -> Option<Slot> {
        self.primary
    }

    pub fn iter_active_slots(&self) -> impl Iterator<Item = Slot> + Clone {
        self.links.iter().filter(|link| link.is_active()).map(|link| link.slot)
    }

    /// Returns whether a standby session is about to be activated, because its relay is in another partition.
    pub fn has_pending_activation(&self) -> bool {
        self.links.iter().any(|link| !link.is_active() && link.change_at.is_some())
    }

    pub fn wake_sessions(&self, context: &mut Context) {
        self.iter_active_slots().for_each(|slot| context.urgent.push(slot));
    }

    pub fn build_hello(&self, relay_index: usize) -> Hello {
        let (ClientConfig { name, max_lag, .. }, (_, token)) = (&self.config, self.select_token(relay_index));
        Hello {
            max_lag: *max_lag,
            token: Token(token.into()),
            // Two addresses may lead to one relay, where the sessions must not replace each other.
            client_id: match self.config.client_id {
                client_id @ 1.. if !token.is_empty() => client_id.wrapping_add(relay_index as u64),
                _ => 0,
            },
            admin_address: self.config.admin_address.clone(),
            accepts_token_refusal: true,
            ..Hello::new(self.kind, name)
        }
    }

    pub fn handle_opened(&mut self, node: &mut Node, slot: Slot) {
        node.sessions[slot].is_standby = true;
        self.links.push(Link {
            slot,
            relay_index: node.sessions[slot].options.relay_index,
            activated_at: None,
            is_draining: false,
            is_path_end: false,
            other_paths_until: Timestamp::ZERO,
            partition_lost_at: None,
            change_at: None,
            lag: LagTrend::default(),
            full_uplink_rank: None,
            byte_count: 0,
            throughput: 0.0,
            path_throughput: f64::INFINITY,
            max_share_prefixes: None,
            renewal: Renewal::Done,
            token_version: self.select_token(node.sessions[slot].options.relay_index).0,
        });
        self.has_changed = true;
    }

    pub fn handle_closed(&mut self, slot: Slot) {
        self.links.retain(|link| link.slot != slot);
        if self.is_in_split(slot) {
            self.splitter.split = None;
        }
        self.primary.take_if(|primary| *primary == slot);
        self.has_changed = true;
    }

    /// Follows a session's establishment, a change of its usability, and [`crate::timer::Timer::Standby`].
    pub fn mark_changed(&mut self) {
        self.has_changed = true;
    }

    /// Returns the least number of prefixes that a subscriber's relays accept.
    pub fn get_max_prefixes(&self) -> Option<usize> {
        self.links.iter().filter_map(|link| link.max_share_prefixes).min()?.try_into().ok()
    }

    /// Follows the establishment of a subscriber's session, and each change of its relay's limits.
    pub fn handle_established(&mut self, node: &Node, slot: Slot) {
        self.get_link(slot).max_share_prefixes = node.sessions[slot].get_peer().max_share_prefixes;
        self.has_changed = true;
    }

    /// Returns whether the relay in `slot` has sent `GOAWAY`.
    pub fn is_draining(&self, slot: Slot) -> bool {
        self.links.iter().any(|link| link.slot == slot && link.is_draining)
    }

    fn get_link(&mut self, slot: Slot) -> &mut Link {
        self.links.iter_mut().find(|link| link.slot == slot).expect("each open session has a link")
    }

    /// Adds `sample` to the lag of the session in `slot`, if that is active, and reports a lag that keeps growing.
    pub fn sample_session_lag(&mut self, context: &Context, slot: Slot, sample: LagSample) {
        let link = self.get_link(slot);
        if link.is_active()
            && let Some(lag) = link.lag.add_sample(context.now, sample, link.full_uplink_rank)
        {
            self.record_overload(
                context,
                slot,
                Overload::Session,
                OverloadReport { lag, ..OverloadReport::default() },
            );
        }
    }

    /// Records `overload` on the session in `slot`, unless the client may have caused it.
    pub fn record_overload(
        &mut self,
        context: &Context,
        slot: Slot,
        overload: Overload,
        overload_report: OverloadReport,
    ) {
        let (now, start) = (context.now, context.now.saturating_sub(BACKLOG_DURATION));
        let Link { relay_index, change_at, activated_at, throughput, .. } = *self.get_link(slot);
        let OverloadReport { path, path_throughput, lag } = overload_report;
        // The client's own move, pause or shortage of CPU causes a backlog, which is no evidence against a relay.
        if activated_at.is_none_or(|time| time > start)
            || change_at.is_some()
            || context.local_health.has_shortage_since(start)
            || context.local_health.do_pauses_explain(now, lag.max(MIN_OVERLOAD_LAG))
        {
            return;
        }
        let path_throughput = if path_throughput > 0 { path_throughput as f64 } else { f64::INFINITY };
        self.get_link(slot).path_throughput = path_throughput;
        self.has_changed |= !self.overloads.contains(relay_index, overload);
        self.overloads.insert(now, relay_index, overload, path, [throughput, path_throughput]);
        // Clients that left together return at different times, because their clocks differ.
        let jitter = fastrand::Rng::with_seed(now.as_micros()).f64() * 0.2;
        self.return_at = Some(now + RETURN_DELAY.mul_f64(1.0 - jitter));
    }

    /// Handles a subscriber's `OVERLOAD`: a source lags on its way from `origin` to the relay in `slot`.
    pub fn handle_source_overload(
        &mut self,
        node: &Node,
        slot: Slot,
        origin: Option<OriginId>,
        source_id: u64,
        path_throughput: u64,
    ) {
        self.mark_path_end(node, origin);
        let overload_report = OverloadReport {
            path: origin.map(ProbePath::FromOrigin),
            path_throughput,
            ..OverloadReport::default()
        };
        self.record_overload(&node.context, slot, Overload::Source(source_id), overload_report);
    }

    /// Handles a publisher's `OVERLOAD`: its tracks lag on their way from `origin` to `relay`. If those are equal, it says that
    /// the tracks also have readers that are not behind a full path.
    pub fn handle_remote_overload(
        &mut self,
        node: &Node,
        origin: Option<OriginId>,
        relay: OriginId,
        path_throughput: u64,
        return_path: &[SessionId],
    ) {
        let [origin_link, relay_link] = [origin, Some(relay)].map(|origin| {
            let link = self.links.iter().find(|link| link.is_active() && link.has_origin(node, origin))?;
            Some((link.slot, link.relay_index))
        });
        let Some((slot, origin_index)) = origin_link else { return };
        if origin == Some(relay) {
            return self.overloads.record_timely_readers(node.now(), origin_index);
        }
        self.mark_path_end(node, Some(relay));
        let path =
            return_path.rchunks(MAX_PROBE_ROUTE_LENGTH).next().map(|route| ProbePath::Uplink(route.into()));
        let overload_report = OverloadReport { path, path_throughput, ..OverloadReport::default() };
        self.record_overload(&node.context, slot, Overload::Relay(relay), overload_report);
        // The path between two of its origins is full. Subscribers that `origin` supplies no longer report `relay`.
        if let Some((_, relay_index)) = relay_link {
            self.overloads.renew_reports(node.now(), relay_index);
        }
    }

    /// A standby session with `origin` needs no path through the mesh, so it is tried first.
    fn mark_path_end(&mut self, node: &Node, origin: Option<OriginId>) {
        for link in &mut self.links {
            link.is_path_end = link.has_origin(node, origin);
            if !link.is_path_end {
                link.other_paths_until = node.now() + overloads::REPORT_LIFETIME;
            }
        }
        self.links.sort_by_key(|link| (!link.is_active()).then_some(!link.is_path_end));
    }

    /// Returns whether the session in `slot` is itself overloaded.
    pub fn is_slow(&self, slot: Slot) -> bool {
        self.links
            .iter()
            .any(|link| link.slot == slot && self.overloads.contains(link.relay_index, Overload::Session))
    }

    /// Returns whether a publisher is leaving the session in `slot`, so that its silence there is no stall.
    /// The session may yet be kept, after a pause in its records.
    pub fn is_leaving(&self, slot: Slot) -> bool {
        self.links.iter().any(|link| link.slot == slot && link.is_active() && link.change_at.is_some())
    }

    /// Returns whether a publisher sends on the session in `slot`. A redundant one gets half of its remaining time, in which
    /// interest reaches the new origin. It gets none if its records would compete with those of the new session.
    pub fn may_send_records(&self, now: Timestamp, slot: Slot) -> bool {
        let close_time = self
            .links
            .iter()
            .find(|link| link.slot == slot && link.is_active())
            .and_then(|link| link.change_at);
        close_time
            .is_none_or(|time| now + self.config.timers.unusable_timeout / 2 < time && !self.is_slow(slot))
    }

    pub fn handle_message(
        &mut self,
        node: &mut Node,
        slot: Slot,
        message: SessionMessage<'_>,
    ) -> Result<(), CloseReason> {
        self.has_changed = true;
        let link = self.get_link(slot);
        match message {
            SessionMessage::GoAway { .. } => link.is_draining = true,
            SessionMessage::TokenRefused(reason) => self.handle_refusal(node, slot, reason)?,
            SessionMessage::Partition(partition) => {
                link.partition_lost_at = partition.is_none().then(|| node.now());
                node.sessions[slot].peer.as_mut().expect("the session is established").partition = partition
            }
            message => return Err(CloseReason::unexpected_message(&message)),
        }
        Ok(())
    }
}
