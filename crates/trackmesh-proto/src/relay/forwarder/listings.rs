//! From a peer's new prefix to its `SYNCED`: expanding it into demand, and waiting for its origins (R6, E5).

use std::time::Duration;

use super::{Forwarder, ForwarderEvent};
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::{Channel, Context};
use crate::relay::client_demand::Expansion;
use crate::relay::listing_waits::ListingKey;
use crate::responder::TrackProvider;
use crate::routing::Router;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::{OriginFilter, OriginId, Prefix};

/// How often an expansion that waits for an upstream, or for free entries, is tried again.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

impl Forwarder {
    /// Applies a client's queued changes to the demand.
    #[inline]
    pub fn expand_changes(&mut self, context: &mut Context, router: &Router, slot: Slot) {
        if self.has_had_request && self.client_demand.has_changes(slot) {
            let handle_added = |prefix| {
                self.events.push_back(ForwarderEvent::PrefixAdded(ListingKey {
                    prefix,
                    slot,
                    origin: OriginFilter::ANY,
                }))
            };
            let expansion =
                self.client_demand.expand_changes(context, &mut self.supply, router, slot, handle_added);
            self.schedule_expansion(
                context,
                Timer::ClientDemand(Channel { slot, plane: self.plane }),
                expansion,
                Some(slot),
            );
        }
    }

    pub fn expand_claims(&mut self, context: &mut Context, origin: OriginId) {
        let expansion = self.client_demand.expand_claims(context, &mut self.supply, origin);
        self.schedule_expansion(context, Timer::Claims(self.plane, origin), expansion, None);
        if expansion == Expansion::Finished {
            self.release_listings(context, origin, &Prefix::root());
        }
    }

    /// `client` is the one whose changes are being expanded, if any.
    fn schedule_expansion(
        &mut self,
        context: &mut Context,
        timer: Timer,
        expansion: Expansion,
        client: Option<Slot>,
    ) {
        match expansion {
            Expansion::Finished => {}
            Expansion::BudgetSpent => context.schedule_work(timer),
            Expansion::Congested | Expansion::Full => context.start_timer(timer, RETRY_INTERVAL),
        }
        // A session that is closing, or removing prefixes, may free enough entries.
        let is_freeing = |slot| self.is_closing(slot) || self.client_demand.is_removing(slot);
        if expansion == Expansion::Full && !self.fan_out.iter_slots().any(is_freeing) {
            // Inside a cut, either count may be too low.
            let count_prefixes = |slot: &Slot| {
                let interest = self.fan_out[*slot].get_state().get_interest();
                interest.get(OriginFilter::ANY).len().max(self.client_demand.count_prefixes(*slot))
            };
            let largest = self.fan_out.iter_slots().max_by_key(count_prefixes);
            // Clients with many prefixes must not exclude one with few.
            let is_small = |slot: &Slot| count_prefixes(slot) <= SLICE_LENGTH;
            let client = client.filter(|slot| !is_small(slot) || largest.as_ref().is_some_and(is_small));
            self.events.extend(client.or(largest).map(ForwarderEvent::ClientRefused));
        }
    }

    /// Lets clients' listings finish, because the relay has started (L3).
    pub fn enable_client_listings(&mut self, context: &mut Context) {
        self.listing_waits.finish_start();
        self.release_listings(context, self.supply.local_origin, &Prefix::root());
    }

    /// Examines the listings within `prefix` that wait for `origin`.
    pub(super) fn release_listings(&mut self, context: &mut Context, origin: OriginId, prefix: &Prefix) {
        if self.listing_waits.release(origin, prefix) {
            self.examine_released_listings(context);
        }
    }

    pub fn examine_released_listings(&mut self, context: &mut Context) {
        while self.listing_waits.has_releases() {
            match self.listing_waits.pop_released() {
                Some(key) => self.examine_listing(context, key),
                None => context.budget.spend(Work::Visit, 1),
            }
            if !context.budget.has_capacity() {
                return context.schedule_work(Timer::Listings(self.plane));
            }
        }
    }

    /// Lets a listing finish, or makes it wait for an origin whose upstream is not synced.
    pub fn examine_listing(&mut self, context: &mut Context, key: ListingKey) {
        let named_origin = key.origin.get_origin();
        let origins = if named_origin.is_some() {
            named_origin.as_slice()
        } else {
            self.client_demand.get_origins(&key.prefix)
        };
        // Edits leave in ascending order of origin, so the last origin tends to answer last.
        let unsynced_origin = origins.iter().copied().rfind(|origin| {
            context.budget.spend(Work::Visit, 1);
            !self.supply.is_synced(*origin, &key.prefix)
        });
        context.budget.spend(Work::Visit, 1);
        let awaited_origin = unsynced_origin.or_else(|| match named_origin {
            Some(_) => None,
            None if self.listing_waits.is_starting() => Some(self.supply.local_origin),
            None => self.client_demand.find_unexpanded_origin(context, &key.prefix),
        });
        match awaited_origin {
            Some(origin) => self.listing_waits.insert(key, origin),
            None => self.fan_out[key.slot].allow_synced(context, key.origin, key.prefix, origins),
        }
    }
}
