//! What shards hand to the merge: the checker's results, and the relays' timing of their joins.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trackmesh_checker::{Checker, HopLoad, HopWait, PartialReport, Report, SampledJoin};
use trackmesh_proto::Prefix;
use trackmesh_proto::join_timing::{JoinHop, JoinStage, StageKind, ThreadState, divide_join};
use trackmesh_trace::{MILLISECOND, Micros, Trace};

use crate::shard::Shard;

/// How far the clock of an edge may be behind that of its subscriber.
const MAX_CLOCK_ERROR: Micros = 5 * MILLISECOND;

/// The hops of each relay by ascending start, in trace time.
pub(crate) type RelayHops = BTreeMap<usize, Vec<JoinHop>>;

#[derive(Default, Deserialize, Serialize)]
pub(crate) struct Observations {
    pub report: PartialReport,
    pub relay_hops: RelayHops,
}

impl Observations {
    /// Drops the hops of `shard`'s own subscribers that no sampled join needs.
    pub fn new(shard: &Shard, report: PartialReport, mut relay_hops: RelayHops) -> Self {
        let subscribers = shard.trace.subscribers.iter().filter(|client| shard.has_relay(client.relays[0]));
        let mut joins = FxHashMap::from_iter(subscribers.map(|client| (client.id.as_str(), Vec::new())));
        for join in report.iter_sampled_joins() {
            joins.entry(&shard.trace.subscribers[join.subscriber].id).or_default().push(join);
        }
        for hops in relay_hops.values_mut() {
            hops.retain(|hop| {
                let joins = joins.get(hop.peer.as_str()).filter(|_| hop.is_client);
                joins.is_none_or(|joins| joins.iter().any(|join| does_hop_serve(&shard.trace, hop, join)))
            });
            hops.sort_by_key(|hop| hop.start_us);
        }
        Self { report, relay_hops }
    }

    /// `other` has other relays.
    pub fn merge(&mut self, other: Self) {
        self.report.merge(other.report);
        self.relay_hops.extend(other.relay_hops);
    }

    pub fn build_report(self, trace: &Trace, checker: &Checker) -> Report {
        let relay_indexes = trace.relays.iter().map(|relay| relay.id.as_str()).zip(0..).collect();
        let divider = JoinDivider { trace, relay_indexes, relay_hops: &self.relay_hops };
        checker.build_timed_report(self.report, |join| divider.list_waits(join))
    }
}

/// Returns whether a client's edit of `hop` could be that of `join`.
fn does_hop_serve(trace: &Trace, hop: &JoinHop, join: &SampledJoin) -> bool {
    let times =
        join.times.start.saturating_sub(MAX_CLOCK_ERROR) as i64..(join.times.end + MAX_CLOCK_ERROR) as i64;
    let parse_path = |text: &str| text.parse::<Prefix>().ok();
    times.contains(&hop.start_us)
        && hop.peer == trace.subscribers[join.subscriber].id
        && (parse_path(&hop.prefix).zip(parse_path(&trace.publications[join.publication].track)))
            .is_some_and(|(prefix, track)| prefix.contains(&track))
}

struct JoinDivider<'a> {
    trace: &'a Trace,
    relay_indexes: FxHashMap<&'a str, usize>,
    relay_hops: &'a RelayHops,
}

impl JoinDivider<'_> {
    fn get_hops(&self, relay: usize) -> &[JoinHop] {
        self.relay_hops.get(&relay).map_or(&[], Vec::as_slice)
    }

    /// The waits add up to the join's black-screen time.
    fn list_waits(&self, join: &SampledJoin) -> Vec<HopWait> {
        let find_hop = |&relay: &usize| {
            let hop = self
                .get_hops(relay)
                .iter()
                .find(|hop| hop.is_client && does_hop_serve(self.trace, hop, join));
            hop.map(|hop| (relay, hop))
        };
        let edge_hop = self.trace.subscribers[join.subscriber].relays.iter().filter_map(find_hop);
        let edge_hop = edge_hop.max_by_key(|(_, hop)| hop.start_us);
        let stages = edge_hop.map(|(edge, hop)| {
            let list_hops = |id| self.relay_indexes.get(id).map_or(&[][..], |relay| self.get_hops(*relay));
            divide_join(
                &self.trace.relays[edge].id,
                hop,
                join.times.start as i64..join.times.end as i64,
                list_hops,
            )
        });
        let mut waits = Vec::from_iter(stages.into_iter().flatten().map(|stage| self.convert_stage(stage)));
        let duration =
            join.times.end - join.times.start - waits.iter().map(|wait| wait.duration).sum::<Micros>();
        let stage = if edge_hop.is_some() { "first_frame" } else { StageKind::Untimed.into() };
        waits.push(HopWait { stage, relay: None, load: None, duration });
        waits.push(HopWait {
            stage: "newest_group",
            relay: None,
            load: None,
            duration: join.newest_group_wait,
        });
        waits
    }

    fn convert_stage(&self, JoinStage { kind, relay, load, duration_us }: JoinStage<'_>) -> HopWait {
        HopWait {
            stage: kind.into(),
            relay: self.relay_indexes.get(relay).copied().filter(|_| kind != StageKind::Link),
            load: load.map(|load| HopLoad {
                run_percent: load.run_percent,
                wait_percent: load.wait_percent,
                is_busy: load.get_state() == ThreadState::Busy,
                is_starved: load.get_state() == ThreadState::Starved,
            }),
            duration: duration_us,
        }
    }
}
