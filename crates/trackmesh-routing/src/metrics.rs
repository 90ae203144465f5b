//! The router's counters and gauges.

use strum::VariantArray;

use super::Router;
use super::origin::OriginIndex;
use crate::status::Metrics;

/// The snake-case name of each variant is its key in [`Metrics`]. `docs/routing.md` defines them.
#[derive(Clone, Copy, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Counter {
    RoutingMessagesSent,
    RoutingBytesSent,
    PathUpdatesSent,
    PathUpdatesReceived,
    PathRetractionsSent,
    PathRetractionsReceived,
    LoopingPathsReceived,
    SeqnoRequestsSent,
    SeqnoIncrements,
    ClaimUpdatesSent,
    ClaimUpdatesRedundant,
    ClaimUpdatesOutOfOrder,
    ClaimRequestsSent,
    ClaimRequestRetries,
    ClaimCompactions,
    UpstreamSettles,
    UpstreamRebalances,
    OriginsLost,
    OriginsForgotten,
    EdgePromotions,
    #[strum(serialize = "relay_id_clashes")]
    RelayIdConflicts,
}

#[derive(Default)]
pub struct Counters([u64; Counter::VARIANTS.len()]);

impl Counters {
    pub fn add(&mut self, counter: Counter, amount: u64) {
        self.0[counter as usize] += amount;
    }

    pub fn increment(&mut self, counter: Counter) {
        self.add(counter, 1);
    }
}

impl Router {
    /// Inserts the router's counters and gauges into `metrics`.
    pub fn add_metrics(&self, metrics: &mut Metrics) {
        metrics.counters.extend(Counter::VARIANTS.iter().map(<&str>::from).zip(self.counters.0));
        let has_no_local_claims = self.origins[OriginIndex::LOCAL].claims.is_empty();
        let gauges = [
            ("origins", self.origins.len() - usize::from(has_no_local_claims)),
            ("claims", self.claim_index.len()),
            ("claim_requests", self.claims_request_count),
            ("filter_prefixes", self.filter.len()),
            ("served_filter_prefixes", self.matcher.count_prefixes()),
            ("hop_lists", self.hop_table.len()),
            ("relay_id_conflicts", self.count_id_conflicts()),
        ];
        metrics.gauges.extend(gauges.map(|(name, size)| (name, size as u64)));
    }
}
