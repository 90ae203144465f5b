//! Telling peers that this relay is a bottleneck for all of them (R9).

use std::time::Duration;

use super::sample::{MIN_SAMPLED_LAG, SAMPLE_DURATION};
use crate::context::Context;
use crate::node::Node;
use crate::reaction_budget::SHORTAGE_MEMORY;
use crate::relay::role::Relay;
use crate::session::{HeartbeatNeed, MAX_UNCROWDED_SESSIONS, SessionTable};
use crate::slot::Slot;
use crate::wire::{Chunk, Health, SessionMessage};
use crate::{SessionId, Timestamp};

/// The paths to this many origins stand for all of a relay's paths.
const SAMPLED_ORIGIN_COUNT: usize = 8;
/// Exceeds the links of a path across regions. It also ends a cycle of relays that sustain each other's distance.
const MAX_SHORTAGE_DISTANCE: usize = 6;
/// A relay is behind if a shortage of CPU upstream delays more than this part of its input.
const MIN_LATE_RATIO: f64 = 0.1;
/// Fewer readers of a relay that is short of CPU each leave it entirely.
const MIN_SHARING_READERS: usize = 4;
/// A dense relay tells its idle clients of a recovery once that has lasted this long.
const RECOVERY_DELAY: Duration = Duration::from_secs(4);
/// How often a relay with over [`MAX_UNCROWDED_SESSIONS`] ranks its subscribers by lag, while its own health is unchanged.
const CROWDED_VISIT_INTERVAL: Duration = Duration::from_millis(900);

/// What all clients are told.
#[derive(Debug, Default)]
pub(super) struct ClientReports {
    health: Health,
    next_visit_at: Timestamp,
    /// When idle clients may learn that `health` has improved.
    recovered_at: Timestamp,
}

/// A rank is encoded in place of the distance.
fn apply_rank(health: Health, full_uplink_rank: Option<u8>) -> Health {
    full_uplink_rank.map_or(health, |_| Health { full_uplink_rank, shortage_distance: 0, ..health })
}

/// Returns whether the relay has been short of CPU or paused during the last sample.
pub(super) fn is_short_of_cpu(context: &Context) -> bool {
    !context.local_health.is_healthy_since(context.now.saturating_sub(SAMPLE_DURATION))
}

/// Returns whether the relay has been paused for over a quarter of the last two samples. A process that is throttled
/// by signals, or whose virtual CPU is stolen, has many short pauses and little time in the run queue.
fn is_throttled(context: &Context) -> bool {
    context.local_health.sum_pauses(context.now.saturating_sub(2 * SAMPLE_DURATION)) > SAMPLE_DURATION / 2
}

/// Returns the position of `session` in the sorted `sessions`, scaled to the range of a byte.
fn find_rank(sessions: &[SessionId], session: SessionId) -> Option<u8> {
    sessions.binary_search(&session).ok().map(|index| ((256 * index + 128) / sessions.len()) as u8)
}

impl Relay {
    /// Sends `HEALTH` to each peer for which it has changed, and records that of each neighbour.
    pub fn report_health(&mut self, Node { context, sessions, .. }: &mut Node) {
        let (lagging_readers, shared_lag) =
            self.measure_output_lag(context, self.neighbours.values().copied());
        self.update_shortages(context, sessions);
        self.balancer.has_saturated_upstreams = self.has_saturated_upstreams(context, sessions);
        self.balancer.is_shortage_widespread = self.is_shortage_widespread(context, sessions);
        let has_saturated_next_hops = self.has_saturated_next_hops(context);
        let (now, balancer) = (context.now, &mut self.balancer);
        let is_short_of_cpu = is_short_of_cpu(context) || is_throttled(context);
        context.reactions.record_shortage(now, Slot::LOCAL, is_short_of_cpu.then_some(0));
        self.router.set_cpu_shortage(
            now,
            balancer.is_shortage_widespread || context.reactions.is_short_of_cpu(Slot::LOCAL),
        );
        // A relay that has recently been short of CPU itself may be so again.
        let shortage_distance =
            context.reactions.find_shortage(Slot::LOCAL).map_or(0, |distance| distance.max(1));
        // Queues that skip or expire are empty for a moment, all at once.
        balancer.uplink_full_until = balancer.uplink_full_until.max(now + shared_lag);
        let fan_out = self.forwarder.get_fan_out();
        let is_reader =
            |session: &&SessionId| fan_out[(**session).into()].get_state().count_active_routes() > 0;
        // A relay that does not run, although it is not saturated, has no capacity for its readers to divide.
        let is_saturated = context.local_health.has_shortage_since(now.saturating_sub(SAMPLE_DURATION));
        // One that waits for a core, but mostly sleeps and delays no reader, would only postpone their return (R7).
        let has_spare_time = lagging_readers.is_empty()
            && context.local_health.has_mostly_slept_since(now.saturating_sub(2 * SAMPLE_DURATION));
        let is_shared_bottleneck = match is_saturated && !has_spare_time {
            true => self.neighbours.values().filter(is_reader).count() >= MIN_SHARING_READERS,
            false => !is_short_of_cpu && now < balancer.uplink_full_until,
        };
        let has_saturated_upstreams = balancer.has_saturated_upstreams;
        let health =
            Health { is_short_of_cpu, has_saturated_upstreams, full_uplink_rank: None, shortage_distance };
        for &id in self.neighbours.values() {
            let rank = is_shared_bottleneck.then(|| find_rank(&lagging_readers, id).unwrap_or(u8::MAX));
            let (session, health) = (&mut sessions[Slot::from(id)], apply_rank(health, rank));
            if std::mem::replace(&mut session.reported_health, health) != health {
                context.send_message(id.into(), SessionMessage::Health(health));
            }
        }
        // A relay with few clients may not lag yet.
        let shortage_distance = if has_saturated_next_hops { 1 } else { shortage_distance };
        self.report_health_to_clients(context, sessions, Health { shortage_distance, ..health });
    }

    /// With many clients, a change must not cause a burst of writes, least of all during a shortage of CPU.
    fn report_health_to_clients(
        &mut self,
        context: &mut Context,
        sessions: &mut SessionTable,
        health: Health,
    ) {
        let (now, is_dense, reports) = (context.now, sessions.is_dense(), &mut self.balancer.client_reports);
        if health != Health::default() {
            reports.recovered_at = now + RECOVERY_DELAY;
        }
        let is_recovering = is_dense && now < reports.recovered_at;
        let has_changed = std::mem::replace(&mut reports.health, health) != health;
        if !has_changed && sessions.len() > MAX_UNCROWDED_SESSIONS && now < reports.next_visit_at {
            return;
        }
        reports.next_visit_at = now + CROWDED_VISIT_INTERVAL;
        let lagging_subscribers = self.list_lagging_subscribers(context, sessions);
        let idle_interval = HeartbeatNeed::Idle.to_interval(&context.timers);
        for session in
            sessions.iter_mut().filter(|session| session.peer.is_some() && !session.has_relay_peer())
        {
            let (health, reported) =
                (apply_rank(health, find_rank(&lagging_subscribers, session.id)), session.reported_health);
            // An idle session has no write that a report could share, and its client already avoids this relay.
            let is_postponed = is_recovering
                && reported != Health::default()
                && reported.is_short_of_cpu >= health.is_short_of_cpu
                && session.heartbeats.get_local_request() >= idle_interval;
            if health != reported && !is_postponed {
                session.reported_health = health;
                let send = if is_dense { Context::defer_message } else { Context::send_message };
                send(context, session.id.into(), SessionMessage::Health(health));
            }
        }
    }

    /// Returns whether each loop-free path to other origins crosses a relay that is short of CPU,
    /// so that no client gains a path here.
    fn has_saturated_upstreams(&self, context: &Context, sessions: &SessionTable) -> bool {
        let is_short_of_cpu = |session: SessionId| context.reactions.is_short_of_cpu(session.into());
        // This also keeps a cycle of relays from sustaining each other's flags.
        if !self.neighbours.values().any(|session| is_short_of_cpu(*session)) {
            return false;
        }
        let origins =
            self.forwarder.get_inbound_state().upstreams.iter_remote_origins().take(SAMPLED_ORIGIN_COUNT);
        let mut upstreams = origins.flat_map(|origin| self.router.iter_loop_free_sessions(origin)).peekable();
        upstreams.peek().is_some()
            && upstreams.all(|session| {
                is_short_of_cpu(session) || sessions[Slot::from(session)].peer_health.has_saturated_upstreams
            })
    }

    /// Returns whether two or more of the neighbours that are no edges, and a third of them, are short of CPU.
    fn is_shortage_widespread(&self, context: &Context, sessions: &SessionTable) -> bool {
        let slots = self.neighbours.values().map(|session| Slot::from(*session));
        let slots = slots.filter(|slot| sessions[*slot].get_peer().is_edge != Some(true));
        let short_count = slots.clone().filter(|slot| context.reactions.is_short_of_cpu(*slot)).count();
        short_count >= 2 && 3 * short_count >= slots.count()
    }

    /// Returns whether a client that moved here would get most origins through a neighbour that is short of CPU.
    fn has_saturated_next_hops(&self, context: &Context) -> bool {
        let upstreams = &self.forwarder.get_inbound_state().upstreams;
        let origins = upstreams.iter_remote_origins().take(SAMPLED_ORIGIN_COUNT);
        let slots = origins.filter_map(|origin| upstreams.get_slot(origin.into()));
        slots.map(|slot| if context.reactions.is_short_of_cpu(slot) { 1 } else { -1 }).sum::<i32>() > 0
    }

    /// Records the `HEALTH` of each neighbour, and from it this relay's own distance to a shortage of CPU (R12).
    fn update_shortages(&mut self, context: &mut Context, sessions: &SessionTable) {
        let (now, fan_in) = (context.now, &self.forwarder.get_inbound_state().fan_in);
        let (mut route_count, mut total_rate, mut late_rates) = (0, 0, [0; MAX_SHORTAGE_DISTANCE]);
        for &session in self.neighbours.values() {
            let (slot, peer_health) = (Slot::from(session), sessions[Slot::from(session)].peer_health);
            self.balancer.histories.entry(session).or_default().record_peer_health(peer_health);
            context.reactions.record_shortage(now, slot, peer_health.find_shortage());
            if peer_health.is_short_of_cpu && peer_health.full_uplink_rank.is_some() {
                self.router.defer_rebalance(session, now + SHORTAGE_MEMORY);
            }
            let inbound_count = fan_in[slot].get_state().count_active_routes();
            let rate = if inbound_count > 0 { fan_in[slot].estimate_total_rate() } else { 0 };
            (route_count, total_rate) = (route_count + inbound_count, total_rate + rate);
            // Without the peer's remembered shortages, so that the memories of a chain do not add up.
            if let Some(late_rate) =
                peer_health.find_shortage().and_then(|distance| late_rates.get_mut(usize::from(distance)))
            {
                *late_rate +=
                    (rate as f64 * self.forwarder.get_samples().get_late_ratio(slot, &fan_in[slot])) as i64;
            }
        }
        let mut late_rate = 0;
        let distance = late_rates.iter().position(|rate| {
            late_rate += rate;
            late_rate as f64 > total_rate as f64 * MIN_LATE_RATIO
        });
        context.reactions.record_shortage(now, Slot::LOCAL, distance.map(|distance| distance as u8 + 1));
        context.reactions.refill(now, route_count);
    }

    /// Lists the subscribers whose records lag, in order, if they are the majority and the cause may be the uplink (L8).
    fn list_lagging_subscribers(&self, context: &Context, sessions: &SessionTable) -> Vec<SessionId> {
        let clients = sessions.iter().filter(|session| session.peer.is_some() && !session.has_relay_peer());
        (!is_short_of_cpu(context) && !is_throttled(context))
            .then(|| {
                self.measure_output_lag(
                    context,
                    Vec::from_iter(clients.map(|session| session.id)).into_iter(),
                )
            })
            .filter(|(_, shared_lag)| !shared_lag.is_zero())
            .map_or_else(Vec::new, |(subscribers, _)| subscribers)
    }

    /// Lists the `peers` whose records lag, in order. Also returns the lag that more than half of those with interest
    /// in records have, and at least two.
    fn measure_output_lag(
        &self,
        context: &Context,
        peers: impl Iterator<Item = SessionId> + Clone,
    ) -> (Vec<SessionId>, Duration) {
        let (fan_out, store) = (self.forwarder.get_fan_out(), &self.forwarder.get_inbound_state().store);
        let responders = peers.map(|session| (session, &fan_out[session.into()]));
        let (mut sessions, mut lags): (Vec<_>, Vec<_>) = (responders.clone())
            .map(|(session, responder)| (session, responder.estimate_lag(context.now, store)))
            .filter(|(_, lag)| Chunk::encode_delay(*lag) >= MIN_SAMPLED_LAG)
            .unzip();
        let readers = responders.filter(|(_, responder)| {
            !lags.is_empty()
                && responder.get_state().get_interest().iter().any(|(scope, _)| scope.has_records())
        });
        let median_index = (readers.count() / 2).max(1);
        sessions.sort_unstable();
        lags.sort_unstable();
        (sessions, lags.into_iter().nth_back(median_index).unwrap_or_default())
    }
}
