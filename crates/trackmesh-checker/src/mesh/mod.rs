//! Checks the admin API's responses of one host's relays.

mod admin;
mod agreement;
mod duplicates;
mod interest;
mod monitor;
mod moves;
mod origin_changes;
mod sampling;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use trackmesh_trace::{MILLISECOND, Micros};

pub use self::admin::AdminError;
pub(crate) use self::admin::Counters;
use self::admin::{Session, SessionKind};
pub(crate) use self::agreement::LinkStates;
pub use self::agreement::RestartSummary;
use self::agreement::{Fingerprint, TimedState};
use self::duplicates::CounterSample;
pub(crate) use self::duplicates::{Duplicates, check_duplicates};
use self::interest::{FinalDemand, Finding};
use self::monitor::LinkSample;
pub use self::monitor::{LinkInterval, MonitoredLink};
pub use self::moves::InterestMoves;
pub(crate) use self::moves::MoveSeries;
use self::moves::{MoveSample, find_round_length};
pub use self::sampling::{Endpoint, Sample};
use self::sampling::{RESTART_WINDOW, has_restart_during, list_sampled_restarts};
use crate::checker::Oracle;
use crate::violation::Violations;
use crate::{Checker, PartialReport, RelayUsage, ViolationKind};
pub(crate) use origin_changes::OriginChange;

/// Bounds the states kept for one end of a link at rest.
const MAX_STATES: usize = 6;

#[derive(Default)]
struct RelayState {
    sample: CounterSample,
    move_sample: MoveSample,
    usage: RelayUsage,
    /// What was wrong in the last sample at rest.
    last_findings: BTreeSet<Finding>,
    /// What was wrong in two consecutive samples, and so was not a change in flight.
    confirmed_findings: BTreeSet<Finding>,
}

/// Checks the relays of one host. Agreement with other hosts is checked when reports merge.
pub struct MeshChecker {
    oracle: Arc<Oracle>,
    relay_indices: FxHashMap<String, usize>,
    round_length: Option<Micros>,
    /// Fixed once the trace has ended.
    final_demand: Option<FinalDemand>,
    relays: BTreeMap<usize, RelayState>,
    /// Keyed by (relay, peer), as is `monitored_intervals`.
    outbound_samples: FxHashMap<(usize, usize), LinkSample>,
    monitored_intervals: BTreeMap<(usize, usize), Vec<LinkInterval>>,
    report: PartialReport,
}

impl MeshChecker {
    pub fn new(checker: &Checker) -> Self {
        let trace = &checker.0.trace;
        let monitored_links = trace.links.iter().filter(|link| link.is_monitored);
        let monitored_ends = monitored_links.flat_map(|link| [(link.from, link.to), (link.to, link.from)]);
        Self {
            oracle: checker.0.clone(),
            relay_indices: trace.relays.iter().map(|relay| relay.id.clone()).zip(0..).collect(),
            round_length: find_round_length(trace),
            final_demand: None,
            relays: BTreeMap::new(),
            outbound_samples: FxHashMap::default(),
            monitored_intervals: monitored_ends.map(|ends| (ends, Vec::new())).collect(),
            report: PartialReport::default(),
        }
    }

    /// Records the body of `GET /v1/sessions`. From [`Checker::get_rest_time`], it must be at rest.
    pub fn record_sessions(&mut self, relay: usize, at: Micros, json: &[u8]) -> Result<(), AdminError> {
        let sessions: Vec<Session> = serde_json::from_slice(json)?;
        let (mut fingerprints, mut findings) = (BTreeMap::new(), BTreeSet::new());
        let sampled_restarts = list_sampled_restarts(&self.oracle);
        for session in sessions.iter().filter(|session| session.kind == SessionKind::Relay) {
            match self.relay_indices.get(&session.peer) {
                Some(&peer) if !fingerprints.contains_key(&peer) => {
                    let fingerprint = compute_fingerprint(session, relay < peer);
                    fingerprints.insert(peer, fingerprint);
                    self.record_outbound_traffic(relay, peer, at, session);
                    self.record_restart_state(&sampled_restarts, relay, peer, at, session, fingerprint);
                }
                _ => {
                    _ = findings.insert((
                        ViolationKind::WrongSessionState,
                        format!("has an extra session to {}", session.peer),
                    ))
                }
            }
        }
        if at < self.oracle.get_end_time() {
            return Ok(());
        }
        let demand = self.final_demand.get_or_insert_with(|| FinalDemand::new(&self.oracle));
        if (demand.stop_time..demand.rest_time).contains(&at) {
            let findings = demand.list_late_stops(&self.oracle, relay, at, &sessions);
            self.relays.entry(relay).or_default().confirmed_findings.extend(findings);
        } else if at >= demand.rest_time {
            findings.extend(demand.check_sessions(&self.oracle, &sessions));
            self.record_rest_state(relay, fingerprints, findings);
        }
        Ok(())
    }

    /// Records the body of `GET /metrics`.
    pub fn record_metrics(&mut self, relay: usize, at: Micros, text: &str) -> Result<(), AdminError> {
        let counters = Counters::parse(text)?;
        let state = self.relays.entry(relay).or_default();
        let round_start = self.round_length.map(|length| at - at % length);
        let moves = state.move_sample.update_totals(round_start.unwrap_or(at), &counters, text);
        self.report.duplicates.extend(state.sample.update_counters(
            relay,
            at,
            counters,
            moves.has_path_change(),
        ));
        if round_start.is_some() {
            self.report.moves.add_moves(moves);
        }
        Ok(())
    }

    /// Records the resources that one process of `relay` used. Call it once for every process.
    pub fn record_process_exit(&mut self, relay: usize, cpu_s: f64, peak_rss_bytes: u64) {
        let state = self.relays.entry(relay).or_default();
        self.report.counters.merge(std::mem::take(&mut state.sample).counters);
        state.move_sample = MoveSample::default();
        state.usage.cpu_s += cpu_s;
        state.usage.rss_max_bytes = state.usage.rss_max_bytes.max(peak_rss_bytes);
    }

    /// Returns whether the samples at rest so far show nothing that another round could resolve.
    pub fn is_agreed(&self) -> bool {
        let mut violations = Violations::default();
        self.report.link_states.check_agreement(&self.oracle, &mut violations);
        violations.totals.is_empty() && self.relays.values().all(|state| state.last_findings.is_empty())
    }

    pub fn finish(mut self) -> PartialReport {
        let get_id = |relay: usize| self.oracle.trace.relays[relay].id.clone();
        for (relay, state) in self.relays {
            for (kind, detail) in state.confirmed_findings.union(&state.last_findings) {
                self.report.violations.record(*kind, || format!("{} {detail}", get_id(relay)));
            }
            self.report.counters.merge(state.sample.counters);
            self.report.relay_usages.push(RelayUsage { id: get_id(relay), ..state.usage });
        }
        let monitored_ends =
            self.monitored_intervals.into_iter().filter(|(_, intervals)| !intervals.is_empty());
        let links = monitored_ends
            .map(|((relay, peer), intervals)| MonitoredLink::new(get_id(relay), get_id(peer), intervals));
        PartialReport { monitored_links: links.collect(), ..self.report }
    }

    fn record_outbound_traffic(&mut self, relay: usize, peer: usize, at: Micros, session: &Session) {
        let sample = LinkSample {
            at,
            session_id: session.id,
            has_interest: !session.outbound.interest.is_empty(),
            outbound: session.outbound.totals,
            inbound_control_bytes: session.inbound.totals.control_bytes,
        };
        let is_same_session = |previous: &LinkSample| {
            previous.session_id == session.id
                && previous.at < at
                && previous.at + session.uptime_ms * MILLISECOND >= at
        };
        let Some(previous) = self.outbound_samples.insert((relay, peer), sample).filter(is_same_session)
        else {
            return;
        };
        let interval = LinkInterval::new(&previous, &sample);
        if !previous.has_interest
            && interval.edits == 0
            && sample.outbound.frame_count > previous.outbound.frame_count
        {
            let detail = format!("sent frames to {}, which requested nothing", session.peer);
            self.relays
                .entry(relay)
                .or_default()
                .confirmed_findings
                .insert((ViolationKind::OutsideInterest, detail));
        }
        if let Some(intervals) = self.monitored_intervals.get_mut(&(relay, peer))
            && at < self.oracle.trace.end
        {
            intervals.push(interval);
        }
    }

    fn record_restart_state(
        &mut self,
        sampled_restarts: &[(Micros, usize)],
        relay: usize,
        peer: usize,
        at: Micros,
        session: &Session,
        fingerprint: Fingerprint,
    ) {
        let is_recent = |(restarted_at, restarted_relay): &&(Micros, usize)| {
            // An older session belongs to the previous process, which a lagging replayer kills late.
            [relay, peer].contains(restarted_relay)
                && !has_restart_during(&self.oracle, *restarted_relay, restarted_at + 1..at)
                && restarted_at + session.uptime_ms * MILLISECOND <= at
                && (*restarted_at..restarted_at + RESTART_WINDOW).contains(&at)
        };
        let Some((restarted_at, _)) = sampled_restarts.iter().rfind(is_recent) else { return };
        let at_ms = at / MILLISECOND;
        let ends = self.report.link_states.after_restart.entry(restarted_at / MILLISECOND).or_default();
        let (connected_ms, states) = ends.entry(relay).or_default().entry(peer).or_default();
        *connected_ms = at_ms.saturating_sub(session.uptime_ms);
        if let Some(TimedState(_, _, last_seen_ms)) = states.last_mut().filter(|state| state.0 == fingerprint)
        {
            *last_seen_ms = at_ms;
        } else {
            states.push(TimedState(fingerprint, at_ms, at_ms));
        }
    }

    fn record_rest_state(
        &mut self,
        relay: usize,
        fingerprints: BTreeMap<usize, Fingerprint>,
        findings: BTreeSet<Finding>,
    ) {
        let ends = self.report.link_states.at_rest.entry(relay).or_default();
        ends.retain(|peer, _| fingerprints.contains_key(peer));
        for (peer, fingerprint) in fingerprints {
            let states = ends.entry(peer).or_default();
            states.retain(|state| *state != fingerprint);
            states.insert(0, fingerprint);
            states.truncate(MAX_STATES);
        }
        let state = self.relays.entry(relay).or_default();
        state.confirmed_findings.extend(findings.intersection(&state.last_findings).cloned());
        state.last_findings = findings;
    }
}

/// Hashes both directions, in an order that `is_lower_end` makes equal for the two ends.
fn compute_fingerprint(session: &Session, is_lower_end: bool) -> Fingerprint {
    let mut directions = [&session.inbound, &session.outbound];
    directions.rotate_left(is_lower_end.into());
    let mut hasher = DefaultHasher::new();
    for direction in directions {
        (&direction.interest, direction.totals.route_count, &direction.route_digest).hash(&mut hasher);
    }
    hasher.finish() as Fingerprint
}
