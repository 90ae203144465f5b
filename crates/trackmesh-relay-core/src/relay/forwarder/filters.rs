//! What an edge's filter needs from the forwarder (R10, R11).

use std::ops::Range;

use super::Forwarder;
use crate::Prefix;
use crate::context::Context;
use crate::routing::Router;
use crate::slot::Slot;

impl Forwarder {
    /// Continues the expansions and listings that have waited for the router's filter.
    pub fn handle_filter_answer(&mut self, context: &mut Context, router: &Router) {
        self.client_demands.values_mut().for_each(|demand| demand.handle_filter_answer(context, router));
        self.release_listings(context, self.inbound_state.local_origin.into(), &Prefix::root());
    }

    /// Returns the first prefix in `paths` of any client, or of the watch on local tracks.
    pub fn find_client_prefix(&self, paths: &Range<Prefix>) -> Option<Prefix> {
        self.client_demands.values().filter_map(|demand| demand.find_first_prefix(paths)).min().cloned()
    }

    /// Returns whether the neighbour in `slot` has interest in another origin than this relay.
    pub fn has_transit_interest(&self, slot: Slot) -> bool {
        let mut sets = self.fan_out[slot].get_state().get_interest().iter();
        sets.any(|(scope, prefixes)| !prefixes.is_empty() && !scope.matches(self.inbound_state.local_origin))
    }
}
