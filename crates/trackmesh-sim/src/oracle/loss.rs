//! The physical limits of P1: whether a frame could have reached a subscriber.

use std::time::Duration;

use trackmesh_proto::{GapReason, Timestamp};

use super::delivery::Track;
use super::network::{FAILOVER_TIME, Period, subtract_duration};
use super::{Position, WrittenFrame};
use crate::{NodeConfig, NodeId, millis};

/// To keep a lag within `max_lag`, a frame that has yet to cross a slow link is skipped this much earlier.
const SKIP_MARGIN: Duration = millis(150);

/// Why a group could not be delivered.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
enum LossExemption {
    Retention,
    CacheBudget,
    Capacity,
    MaxLag,
    MaxGroupBytes,
    HolderStopped,
}

/// Consecutive groups that a subscriber does not get whole.
pub(super) struct Loss {
    pub start: Position,
    pub last_group: u64,
    /// Since when the subscriber has needed the epoch's records.
    pub required_since: Timestamp,
    /// See [`super::delivery::Delivery::lagged_at`].
    pub lagged_at: Option<Timestamp>,
    pub gap_reason: Option<GapReason>,
}

impl Loss {
    /// Returns the loss, without a gap event, of everything from `start`.
    pub fn from_tail(start: Position, required_since: Timestamp) -> Self {
        Self { start, last_group: u64::MAX, required_since, lagged_at: None, gap_reason: None }
    }
}

impl Track<'_> {
    /// Returns the first lost frame of the first group of `loss` that no physical limit excuses.
    pub fn find_avoidable_loss(&self, loss: &Loss) -> Option<Position> {
        let frames = self.publication.iter_group_remainders(loss.start);
        for frame in frames.take_while(|frame| frame.position.group <= loss.last_group) {
            let Some(excuse) = self.find_excuse(loss, frame) else { return Some(frame.position) };
            *self.context.excuse_counts.borrow_mut().entry(excuse.into()).or_default() += 1;
        }
        None
    }

    /// Returns whether a live path has had the time to carry `frame` from a process that held it.
    pub fn was_deliverable(&self, frame: &WrittenFrame, required_since: Timestamp) -> bool {
        let (context, source) = (self.context, self.get_source());
        let (start, bound) = (frame.written_at.max(required_since), context.conditions.propagation_bound);
        let deadline = context.now.min(frame.written_at + context.conditions.retention);
        let publisher_deadline = deadline.min(source.find_eviction_time(frame.written_at));
        let Some(stopped_at) = source.stopped_at else {
            return self.get_paths().can_transfer(start..publisher_deadline, bound);
        };
        // A publisher that reports success while it retains `frame` answers for every later loss of it.
        if source.is_flushed
            && ((start..publisher_deadline).contains(&stopped_at)
                || self.get_paths().can_transfer(start..publisher_deadline.min(stopped_at), bound))
        {
            return true;
        }
        let is_reachable = |(relay, lifetime): (NodeId, &Period)| {
            let paths = context.network.get_paths([relay, self.subscriber]);
            paths.can_transfer(start.max(stopped_at)..deadline.min(lifetime.end), bound)
        };
        !self.may_be_evicted()
            && (self.get_paths().can_transfer(start..publisher_deadline.min(stopped_at), bound)
                || self.has_reached_relay(frame) && self.iter_holders(frame).all(is_reachable))
    }

    /// Returns whether a process that knew of `frame` still runs, and has a path to the subscriber.
    pub fn has_surviving_witness(&self, frame: &WrittenFrame) -> bool {
        let (network, now) = (self.context.network, self.context.now);
        let is_connected = |node| network.get_paths([node, self.subscriber]).is_connected(now..now);
        if self.get_source().stopped_at.is_none() {
            return is_connected(self.publication.publisher);
        }
        self.has_reached_relay(frame)
            && self.iter_holders(frame).all(|(relay, lifetime)| lifetime.end > now && is_connected(relay))
    }

    fn find_excuse(&self, loss: &Loss, frame: &WrittenFrame) -> Option<LossExemption> {
        let (context, source) = (self.context, self.get_source());
        let allows_loss = context.conditions.allows_loss;
        match loss.gap_reason {
            Some(GapReason::Overload) if allows_loss && self.exceeds_max_lag(loss, frame) => {
                return Some(LossExemption::MaxLag);
            }
            Some(_) if allows_loss && self.is_oversized_join(loss, frame) => {
                return Some(LossExemption::MaxGroupBytes);
            }
            _ if self.was_deliverable(frame, loss.required_since) => return None,
            _ => {}
        }
        // The group that a subscriber joins may be older than retention, and expires when it closes.
        let may_expire = allows_loss || frame.written_at <= loss.required_since;
        let has_slow_link = allows_loss && self.get_paths().has_slow_link(frame.written_at..context.now);
        // A cache that cannot hold the backlog of a break may drop any part of it.
        let is_in_break = !self.get_paths().is_undisturbed(frame.written_at..context.now);
        let backlog_start = subtract_duration(frame.written_at, FAILOVER_TIME * u32::from(is_in_break));
        let has_failed = source.stopped_at.is_some() && !source.is_flushed;
        let excuses = [
            (
                LossExemption::Retention,
                may_expire && frame.written_at + context.conditions.retention <= context.now,
            ),
            (LossExemption::HolderStopped, has_failed && !self.has_surviving_witness(frame)),
            (LossExemption::CacheBudget, has_failed && self.may_be_evicted()),
            (
                LossExemption::CacheBudget,
                allows_loss && source.find_eviction_time(backlog_start) <= context.now,
            ),
            (
                LossExemption::Capacity,
                has_slow_link && !self.get_paths().has_spare_capacity(frame.written_at..context.now),
            ),
        ];
        excuses.into_iter().find(|(_, is_applicable)| *is_applicable).map(|(excuse, _)| excuse)
    }

    /// Returns whether the subscriber or a relay asked to skip at the lag that `loss` has reached, or the subscriber
    /// was that far behind after `frame` had been written.
    fn exceeds_max_lag(&self, loss: &Loss, frame: &WrittenFrame) -> bool {
        let max_lag = self.get_max_lag().into_iter().chain(self.get_paths().get_min_max_lag()).min();
        let first_frame = self.publication.find_frame(loss.start);
        first_frame
            .zip(max_lag)
            .is_some_and(|(first, max_lag)| self.has_reached_lag(first.written_at, max_lag))
            || loss.lagged_at >= Some(frame.written_at)
    }

    /// Returns the subscriber's own `max_lag`.
    pub fn get_max_lag(&self) -> Option<Duration> {
        match self.context.world.get_config(self.subscriber) {
            NodeConfig::Subscriber(config) => config.max_lag,
            _ => None,
        }
    }

    /// Returns whether a frame that has been due since `due_at` is now late by `max_lag`.
    pub fn has_reached_lag(&self, due_at: Timestamp, max_lag: Duration) -> bool {
        let (now, deadline) = (self.context.now, due_at + max_lag);
        deadline <= now || deadline <= now + SKIP_MARGIN && self.get_paths().has_slow_link(due_at..now)
    }

    /// Returns whether `frame` starts the group that the subscriber joins, and that exceeds a `max_group_bytes`.
    fn is_oversized_join(&self, loss: &Loss, frame: &WrittenFrame) -> bool {
        let (world, group) = (self.context.world, frame.position.group);
        let byte_count = self.publication.count_group_bytes(group);
        let is_exceeded = |relay| matches!(world.get_config(relay), NodeConfig::Relay(config) if byte_count > config.limits.max_group_bytes);
        frame.position.index == 0
            && group <= self.find_latest_join(loss.required_since)
            && world.iter_relays().any(is_exceeded)
    }

    /// The cache budget wins even over the only copy of a record (D1).
    fn may_be_evicted(&self) -> bool {
        let paths = self.get_paths();
        self.context.evicting_nodes.iter().any(|node| paths.contains_node(*node))
    }

    /// Returns whether the stopped publisher must have passed `frame` to a relay.
    fn has_reached_relay(&self, frame: &WrittenFrame) -> bool {
        let (network, source, publisher) =
            (self.context.network, self.get_source(), self.publication.publisher);
        let mut span = frame.written_at..frame.written_at + self.context.conditions.path_delay;
        if network.was_impaired([publisher; 2], subtract_duration(span.start, FAILOVER_TIME)..span.end) {
            span.end = span.end + FAILOVER_TIME;
        }
        source.is_flushed
            || Some(span.end) <= source.stopped_at
                && span.end <= source.find_eviction_time(span.start)
                && !self.get_paths().has_slow_link(span.clone())
                && network.find_first_relay(publisher, span).is_some()
    }

    /// Iterates over the relay processes to which the stopped publisher may have passed `frame`.
    fn iter_holders(&self, frame: &WrittenFrame) -> impl Iterator<Item = (NodeId, &Period)> {
        let network = self.context.network;
        let span = frame.written_at..self.get_source().stopped_at.unwrap_or(self.context.now);
        network.iter_relays(self.publication.publisher).flat_map(move |relay| {
            network.iter_lifetimes(relay, span.clone()).map(move |lifetime| (relay, lifetime))
        })
    }
}
