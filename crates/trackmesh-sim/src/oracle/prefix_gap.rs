//! When a subscriber may be told that it may have missed epochs which nobody can name (P4).

use std::collections::BTreeSet;
use std::time::Duration;

use trackmesh_proto::Timestamp;

use super::network::subtract_duration;
use super::{CheckResult, Context};
use crate::{NodeConfig, NodeId, seconds};

/// An origin that does not return is reported with `PrefixGap` within this time.
pub(super) const LOST_ORIGIN_TIMEOUT: Duration = seconds(60);

impl Context<'_> {
    /// Only a recent fault that can hide a whole epoch justifies a `PrefixGap`: the stop of a publisher's relay, or
    /// a break of one retention.
    pub fn check_prefix_gap(
        &self,
        subscriber: NodeId,
        prefix: &str,
        covered_since: Timestamp,
    ) -> CheckResult {
        let Context { now, world, network, history, conditions, .. } = *self;
        let recent_time = subtract_duration(now, LOST_ORIGIN_TIMEOUT + conditions.retention);
        let span = recent_time.max(covered_since)..now;
        let has_stopped =
            |relay, time| network.iter_lifetimes(relay, time..now).any(|lifetime| lifetime.end <= now);
        let has_break = |ends| {
            network.get_paths(ends).has_break(
                span.clone(),
                conditions.retention,
                conditions.propagation_bound,
            )
        };
        let publishers =
            world.iter_nodes().filter(|node| matches!(world.get_config(*node), NodeConfig::Publisher(_)));
        let origins = BTreeSet::from_iter(publishers.flat_map(|publisher| network.iter_relays(publisher)));
        let may_hide_epoch = origins.into_iter().any(|origin| {
            let mut receivers = network.iter_relays(subscriber).chain([subscriber]);
            has_stopped(origin, span.start) || receivers.any(|receiver| has_break([origin, receiver]))
        });
        // The time of a stop is known only to within the outage that follows it.
        let outage_start = subtract_duration(covered_since, conditions.retention).max(recent_time);
        let has_lost_origin = history.iter_publications().any(|epoch| {
            network
                .iter_relays(epoch.publisher)
                .any(|relay| has_stopped(relay, outage_start.max(epoch.created_at)))
        });
        ensure!(may_hide_epoch || has_lost_origin, "needless prefix gap", "{prefix}");
        Ok(())
    }
}
