//! Which of a client's sessions are active (L5, L8).

use std::time::Duration;

use super::overloads::REPORT_LIFETIME;
use super::shared_bottleneck::Deferral;
use super::{Client, Link, Overloads, RETURN_DELAY, close_unused_session};
use crate::node::Node;
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::wire::{Health, SessionMessage};
use crate::{PeerKind, Timestamp};

/// The shortest time between two samples of throughput. Heartbeats cause them, so they need no timer.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(750);

impl Client {
    /// Activates and closes sessions. Returns whether anything has changed since the last call.
    #[inline]
    pub fn select_sessions(&mut self, node: &mut Node) -> bool {
        if node.now() >= self.sampled_at + SAMPLE_INTERVAL {
            self.sample_sessions(node);
        }
        let has_changed = self.has_changed;
        while std::mem::take(&mut self.has_changed) {
            self.update_split(node);
            (0..self.links.len()).for_each(|index| self.reconcile_link(node, index));
            let deadline = self.links.iter().filter_map(|link| link.change_at).min();
            node.context.timer_table.set(Timer::Standby, deadline.unwrap_or(Timestamp::MAX));
            self.primary = self.iter_active_slots().min_by_key(|slot| !node.sessions[*slot].is_working());
            self.abandon_stalled_renewals(node);
            self.wake_sessions(&mut node.context);
            self.check_standbys(node);
            self.probe_standbys(node);
        }
        has_changed
    }

    /// Measures each session's throughput, expires overloads, and returns to the first relay when that is due.
    fn sample_sessions(&mut self, node: &mut Node) {
        let now = node.now();
        let duration = now.duration_since(std::mem::replace(&mut self.sampled_at, now));
        self.has_changed |= self.splitter.split.is_some();
        for link in &mut self.links {
            let session = &node.sessions[link.slot];
            let byte_count = session.bytes_read + session.detector.count_acknowledged_bytes();
            link.throughput = (byte_count - link.byte_count) as f64 / duration.as_secs_f64();
            (link.byte_count, link.full_uplink_rank) = (byte_count, session.peer_health.full_uplink_rank);
            // The reports may expire, or a relay's `HEALTH` may have changed.
            self.has_changed |= link.is_active() && self.overloads.has_reports(link.relay_index);
            let lifetime = if link.is_active() { REPORT_LIFETIME } else { RETURN_DELAY };
            self.overloads.expire_reports(now, link.relay_index, lifetime);
        }

        let candidates = self
            .links
            .iter()
            .enumerate()
            .filter(|(_, link)| node.sessions[link.slot].is_working() && !link.is_draining);
        if self.return_at.is_some_and(|time| now >= time)
            && node.context.local_health.is_healthy_since(now.saturating_sub(duration))
            && let Some((index, link)) = candidates.min_by_key(|(_, link)| link.relay_index)
            && node.sessions[link.slot].peer_health == Health::default()
        {
            self.return_at = None;
            (self.overloads, self.splitter.split) = (Overloads::default(), None);
            // As the oldest active session, it makes the others redundant.
            self.links[..=index].rotate_right(1);
            self.activate_link(node, 0);
            self.has_changed = true;
        }
    }

    /// Returns whether the link at `index` makes the one at `other_index` redundant, if they are in one partition.
    fn is_preferable(&self, node: &Node, index: usize, other_index: usize) -> bool {
        let (link, other) = (&self.links[index], &self.links[other_index]);
        let session = &node.sessions[link.slot];
        !session.is_standby
            && session.is_working()
            && match link.is_draining == other.is_draining {
                true if !other.is_active() && !self.may_move_to(node, other) => true,
                true if self.is_in_split(link.slot) && self.overloads.has_reports(other.relay_index) => true,
                true => self
                    .overloads
                    .is_better(link.relay_index, other.relay_index, other.is_active())
                    .unwrap_or(index < other_index),
                false => other.is_draining,
            }
    }

    /// Returns whether an overload may activate the standby session of `link`.
    pub(super) fn may_move_to(&self, node: &Node, link: &Link) -> bool {
        let health = node.sessions[link.slot].peer_health;
        // The reports of a shortage outlast it, so the relay must have recovered for a while.
        let may_help = !health.has_saturated_upstreams
            && health.shortage_distance == 0
            && !node.context.reactions.is_behind(link.slot)
            || link.is_path_end && node.now() >= link.other_paths_until
            || self.iter_active_slots().any(|slot| self.is_slow(slot));
        may_help && !health.is_short_of_cpu
    }

    fn reconcile_link(&mut self, node: &mut Node, index: usize) {
        let (now, link) = (node.now(), &self.links[index]);
        let is_working = |link: &Link| node.sessions[link.slot].is_working();
        let indices = (0..self.links.len()).filter(|other| self.is_preferable(node, *other, index));
        let others = indices.map(|other| &self.links[other]);
        let is_redundant = others.clone().any(|other| is_in_same_partition(node, link, other));
        // Partitions differ briefly while routing converges, and a new session needs as long for its listings.
        let settled_at = link.change_at.unwrap_or(now + node.timers().unusable_timeout);
        let change_at = match link.is_active() {
            true if self.is_in_split(link.slot) => None,
            // Only a close stops the records that would compete with those of the new session.
            true if self.kind == PeerKind::Subscriber && self.is_slow(link.slot) => {
                is_redundant.then_some(now)
            }
            // It carries no records. Its routes keep the backups held until the new origin's have reached theirs.
            true if is_redundant && self.is_slow(link.slot) => {
                Some(link.change_at.unwrap_or(now + node.timers().close_timeout))
            }
            true if is_redundant => Some(settled_at),
            // A difference of partitions alone counts only at the deadline, as it does for a standby session.
            true => link.change_at.filter(|time| now < *time && others.clone().next().is_some()),
            false
                if !self.links[0].is_active() && (is_working(link) || !self.links.iter().any(is_working)) =>
            {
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
                Some(others.map(get_deadline).fold(now, Ord::max))
            }
        };
        let link = &mut self.links[index];
        link.change_at = change_at.filter(|time| *time > now);
        if change_at == link.change_at {
            return;
        }
        match link.is_active() {
            true => close_unused_session(node, link.slot, "another session reaches the same relays"),
            false => self.activate_link(node, index),
        }
    }

    pub(super) fn activate_link(&mut self, node: &mut Node, index: usize) {
        self.request_due_grant(index);
        let is_overloaded = self.links.iter().any(|link| {
            link.is_active()
                && self.overloads.has_reports(link.relay_index)
                && is_in_same_partition(node, link, &self.links[index])
        });
        let slot = self.links[index].slot;
        let has_fallback = self.kind == PeerKind::Subscriber
            && self
                .links
                .iter()
                .any(|link| link.slot != slot && !link.is_draining && node.sessions[link.slot].is_working());
        let link = &mut self.links[index];
        if !link.is_active() {
            if has_fallback {
                node.context.send_message(slot, SessionMessage::HasFallback);
            }
            node.context.statistics.add(Counter::LoadMoves, is_overloaded.into());
            link.activated_at = Some(node.now());
            link.lag.deferral = Deferral::new(node.now());
            self.overloads.record_activation(node.now(), link.relay_index);
            let session = &mut node.sessions[link.slot];
            session.is_standby = false;
            node.context.statistics.add(Counter::StandbySessionsActivated, session.peer.is_some().into());

            self.links.sort_by_key(|link| !link.is_active());
            // An overloaded or draining session may have become redundant.
            self.has_changed = true;
        }
    }
}

/// Returns whether both sessions work, and their relays can reach each other.
pub(super) fn is_in_same_partition(node: &Node, link: &Link, other: &Link) -> bool {
    let [session, other] = [link, other].map(|link| &node.sessions[link.slot]);
    session.is_working() && other.is_working() && session.get_peer().partition == other.get_peer().partition
}
