//! A transit relay on a slow host gives its interest to its equals, by raising its transit cost (R13,
//! `journal/slow-hosts.md`).
//!
//! It decides by comparing itself with its neighbours, so a shortage that they share moves nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use super::RETURN_DELAY;
use crate::node::Node;
use crate::relay::role::Relay;
use crate::session::Session;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{HostLoad, SessionMessage};
use crate::{SessionId, Timestamp};

/// It breaks ties, and is less than a further link.
const SLOW_HOST_COST: u32 = 5;
/// The delay is the median of this many periods, so one pause, however long, does not change it.
const PERIOD_COUNT: usize = 5;
/// Two heartbeats, which may be early.
const MIN_PERIOD: Duration = Duration::from_millis(450);
/// A join passes a relay twice in each direction, and its slowest passes take several times the mean.
const MIN_SLOW_DELAY: Duration = Duration::from_millis(24);
/// A neighbour is fast if its delay is at most this relay's divided by this.
const MIN_DELAY_RATIO: u32 = 3;
/// A delay of the input of a thread that waits less for a core is that of its links, which R9 handles.
const MIN_WAIT_PERCENT: u8 = 10;
/// A neighbour must stay within the first with its part of this relay's work. It needs relief above the second.
const MAX_TARGET_RUN_PERCENT: usize = 65;
const MAX_RUN_PERCENT: u8 = 85;
/// One in this many neighbours is assumed to be an equal of this relay, and to take a part of its work.
const NEIGHBOURS_PER_EQUAL: usize = 4;
/// Fewer than one in this many neighbours may have raised their costs or be unusable. Cores are paired across regions, so
/// each that is avoided also idles its partners, and a raised cost is advertised for every origin.
const NEIGHBOURS_PER_AVOIDED: usize = 10;
/// The reported run time is rounded up to this.
const RUN_PERCENT_STEP: u8 = 10;

#[derive(Debug, Default)]
pub(in crate::relay) struct HostMonitor {
    /// The latest is first.
    period_delays: [Duration; PERIOD_COUNT],
    period_end: Timestamp,
    run_percent: f32,
    /// While the cost is raised, when it is restored unless the host is slow again.
    slow_until: Option<Timestamp>,
    /// The cost is not raised again before this time.
    hold_down_until: Timestamp,
    /// What each neighbour that is no edge has last reported, and has last been told.
    reports: BTreeMap<SessionId, [HostLoad; 2]>,
}

impl HostMonitor {
    /// Returns what the relay adds to its configured `transit_cost`.
    pub fn get_added_cost(&self) -> u32 {
        self.slow_until.map_or(0, |_| SLOW_HOST_COST)
    }

    pub fn record_report(&mut self, session: SessionId, load: HostLoad) {
        self.reports.entry(session).or_default()[0] = load;
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.reports.remove(&session);
    }

    fn compute_delay(&self) -> Duration {
        let mut delays = self.period_delays;
        *delays.select_nth_unstable(PERIOD_COUNT / 2).1
    }

    /// An increase is reported at once, so that the neighbours know of it before they could react to their own.
    fn build_report(&self) -> HostLoad {
        HostLoad {
            input_delay: round_delay(self.compute_delay().max(self.period_delays[0])),
            run_percent: (self.run_percent as u8).min(100).next_multiple_of(RUN_PERCENT_STEP),
            is_slow: self.slow_until.is_some(),
        }
    }

    /// `peers` has the load of each neighbour that is no edge. An unusable one counts as slow.
    fn update_state(&mut self, now: Timestamp, peers: &[HostLoad]) {
        let (delay, peer_count) = (self.compute_delay(), peers.len());
        let Some(slow_until) = &mut self.slow_until else {
            let added_percent = self.run_percent as usize / peer_count.div_ceil(NEIGHBOURS_PER_EQUAL).max(1);
            let is_fast = |peer: &&HostLoad| {
                peer.input_delay <= delay / MIN_DELAY_RATIO
                    && usize::from(peer.run_percent) + added_percent <= MAX_TARGET_RUN_PERCENT
            };
            // After a shortage that all have shared, the median of one relay is the last to fall.
            let is_slow = delay.min(self.period_delays[0]) >= MIN_SLOW_DELAY
                && now >= self.hold_down_until
                && NEIGHBOURS_PER_AVOIDED * peers.iter().filter(|peer| peer.is_slow).count() < peer_count
                && 3 * peers.iter().filter(is_fast).count() > 2 * peer_count;
            self.slow_until = is_slow.then_some(now + RETURN_DELAY);
            return;
        };
        if delay >= MIN_SLOW_DELAY / 2 {
            *slow_until = now + RETURN_DELAY;
        }
        let needs_relief = |peer: &&HostLoad| {
            peer.run_percent > MAX_RUN_PERCENT || peer.input_delay > round_delay(delay.max(MIN_SLOW_DELAY))
        };
        if 3 * peers.iter().filter(needs_relief).count() >= peer_count.max(1) {
            (self.slow_until, self.hold_down_until) = (None, now + RETURN_DELAY);
        } else if now >= *slow_until {
            self.slow_until = None;
        }
    }
}

/// Rounds up to two significant bits of milliseconds, so that reports change rarely. A delay that is always fast is 0.
fn round_delay(delay: Duration) -> Duration {
    let delay_ms = if delay < MIN_SLOW_DELAY / MIN_DELAY_RATIO { 0 } else { delay.as_millis() as u64 };
    Duration::from_millis(
        delay_ms.next_multiple_of(1 << delay_ms.checked_ilog2().unwrap_or(0).saturating_sub(1)),
    )
}

fn is_transit_relay(session: &Session) -> bool {
    session.get_peer().is_edge == Some(false)
}

impl Relay {
    /// Follows each heartbeat.
    pub fn monitor_host(&mut self, node: &mut Node) {
        let (now, monitor) = (node.now(), &mut self.balancer.host_monitor);
        if self.router.is_edge() || now < monitor.period_end {
            return;
        }
        let (Node { context, sessions, .. }, links) = (&mut *node, self.neighbours.values());
        let load = context.local_health.measure_load(now);
        // A slow sender or a full link delays one link, and a slow host all of them.
        let mut delays = Vec::from_iter(
            links.clone().filter_map(|id| sessions[Slot::from(*id)].link_delay.take_mean_delay()),
        );
        delays.sort_unstable();
        // Links without records have no `CLOCK`, as after their interest has left.
        let delay =
            delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or(monitor.compute_delay());
        // R12 moves only the excess of a relay whose own work delays it.
        let is_starved =
            load.wait_percent >= MIN_WAIT_PERCENT && usize::from(load.run_percent) <= MAX_TARGET_RUN_PERCENT;
        monitor.period_delays.rotate_right(1);
        monitor.period_delays[0] = if is_starved { delay } else { Duration::ZERO };
        monitor.period_end = now + MIN_PERIOD;
        monitor.run_percent = monitor.run_percent.midpoint(load.run_percent.into());

        let peers = links.map(|id| &sessions[Slot::from(*id)]).filter(|session| is_transit_relay(session));
        let get_load = |session: &Session| {
            let load = monitor.reports.get(&session.id).map_or_else(HostLoad::default, |loads| loads[0]);
            HostLoad { is_slow: load.is_slow || !session.is_usable, ..load }
        };
        let peer_loads = Vec::from_iter(peers.clone().map(get_load));
        let old_cost = monitor.get_added_cost();
        monitor.update_state(now, &peer_loads);
        let report = monitor.build_report();
        for session in peers {
            let [peer_report, sent_report] = monitor.reports.entry(session.id).or_default();
            // Only a relay with a delay compares itself, so a healthy mesh sends nothing.
            let is_needed =
                [*peer_report, report].iter().any(|load| load.is_slow || !load.input_delay.is_zero());
            let report = if is_needed { report } else { HostLoad::default() };
            if std::mem::replace(sent_report, report) != report {
                context.send_message(session.id.into(), SessionMessage::HostLoad(report));
            }
        }
        if monitor.get_added_cost() != old_cost {
            context.statistics.add(Counter::SlowHostDetections, report.is_slow.into());
            self.apply_transit_cost(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cost_is_raised_only_while_the_delay_lasts() {
        for (delays_ms, expected_cost) in [([40, 40, 40, 0, 0], SLOW_HOST_COST), ([0, 0, 40, 40, 40], 0)] {
            let period_delays = delays_ms.map(Duration::from_millis);
            let mut monitor = HostMonitor { period_delays, ..HostMonitor::default() };
            monitor.update_state(Timestamp::ZERO, &[HostLoad::default(); 3]);
            assert_eq!(monitor.get_added_cost(), expected_cost, "{delays_ms:?}");
        }
    }

    #[test]
    fn cost_is_not_raised_once_a_tenth_of_the_neighbours_have_raised_theirs() {
        for (slow_count, expected_cost) in [(2, SLOW_HOST_COST), (3, 0)] {
            let period_delays = [Duration::from_millis(40); PERIOD_COUNT];
            let mut monitor = HostMonitor { period_delays, ..HostMonitor::default() };
            let peers = Vec::from_iter(
                (0..27).map(|index| HostLoad { is_slow: index < slow_count, ..HostLoad::default() }),
            );
            monitor.update_state(Timestamp::ZERO, &peers);
            assert_eq!(monitor.get_added_cost(), expected_cost, "{slow_count} neighbours are slow");
        }
    }
}
