//! From a peer's new prefix to its `SYNCED`: expanding it into demand, and waiting for its origins (R6, E5).

use std::time::Duration;

use smallvec::SmallVec;

use super::{Forwarder, ForwarderEvent};
use crate::budget::Work;
use crate::context::Context;
use crate::relay::client_demand::Expansion;
use crate::relay::inbound_state::InboundState;
use crate::relay::listing_waits::ListingKey;
use crate::responder::TrackProvider;
use crate::routing::Router;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::{Path, Prefix, Scope};

/// How often an expansion that waits for an upstream, or for free entries, is tried again.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// Replaces [`RETRY_INTERVAL`] while the demand is full and no client is about to free entries.
const FULL_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How often the origins with new claims are examined, until they have listed their routes.
const NEW_CLAIMS_INTERVAL: Duration = Duration::from_millis(100);

impl Forwarder {
    /// Applies a client's queued changes to the demand.
    #[inline]
    pub fn expand_changes(&mut self, context: &mut Context, router: &Router, slot: Slot) {
        for class in self.inbound_state.upstreams.iter_classes() {
            let Some(demand) = self.client_demands.get_mut(&class).filter(|demand| demand.has_changes(slot))
            else {
                continue;
            };
            let mut added = Vec::new();
            let expansion =
                demand.expand_changes(context, &mut self.inbound_state, router, (slot, class), |prefix| {
                    added.push(prefix)
                });
            if expansion == Expansion::Unresolved {
                let prefixes = demand.list_unrequested_prefixes(router, slot);
                self.events.extend(prefixes.into_iter().map(ForwarderEvent::OriginsRequested));
            }
            for prefix in added {
                self.examine_listing(
                    context,
                    ListingKey { prefix, slot, scope: Scope::ANY.with_class(class) },
                );
            }
            self.schedule_expansion(context, Timer::ClientDemand(slot), expansion);
            if expansion == Expansion::Full && (slot == Slot::LOCAL || !self.refuse_client(Some(slot))) {
                context.start_timer(Timer::ClientDemand(slot), FULL_RETRY_INTERVAL);
            }
        }
    }

    pub fn expand_claims(&mut self, context: &mut Context, scope: Scope) {
        let (demand, mut ancestor) =
            (self.client_demands.entry(scope.get_class()).or_default(), None::<Prefix>);
        let claims = demand.get_updated_claims(scope).filter(|_| scope.has_records()).cloned();
        let expansion = demand.expand_claims(context, &mut self.inbound_state, scope, |prefix| {
            ancestor = Some(prefix.find_common_ancestor(ancestor.as_ref().unwrap_or(prefix)));
        });
        if let Some(claims) = claims.filter(|_| ancestor.is_some()) {
            self.inbound_state.new_claims.insert(context.now, scope, &claims);
            context.timer_table.set_if_earlier(Timer::NewClaims, context.now + NEW_CLAIMS_INTERVAL);
        }
        if let Some((origin, prefix)) = scope.get_origin().zip(ancestor).filter(|_| scope.has_records()) {
            self.events.push_back(ForwarderEvent::ClaimsExpanded(origin, prefix));
        }
        self.schedule_expansion(context, Timer::Claims(scope), expansion);
        match expansion {
            Expansion::Finished => self.release_listings(context, scope, &Prefix::root()),
            Expansion::Full if !self.refuse_client(None) => {
                context.start_timer(Timer::Claims(scope), FULL_RETRY_INTERVAL)
            }
            Expansion::Full | Expansion::BudgetSpent | Expansion::Congested | Expansion::Unresolved => {}
        }
    }

    /// Handles [`Timer::NewClaims`].
    pub fn expire_new_claims(&mut self, context: &mut Context) {
        self.inbound_state.expire_new_claims(context);
        if !self.inbound_state.new_claims.is_empty() {
            context.start_timer(Timer::NewClaims, NEW_CLAIMS_INTERVAL);
        }
        self.fan_out.retry_deferred_announcements(context, &self.inbound_state);
    }

    fn schedule_expansion(&self, context: &mut Context, timer: Timer, expansion: Expansion) {
        match expansion {
            Expansion::Finished | Expansion::Unresolved => {}
            Expansion::BudgetSpent => context.schedule_work(timer),
            Expansion::Congested | Expansion::Full => context.start_timer(timer, RETRY_INTERVAL),
        }
    }

    /// Selects a client to close, because the demand is full: `client`, whose changes are being expanded, or else the largest.
    /// Returns whether some client is about to free entries.
    fn refuse_client(&mut self, client: Option<Slot>) -> bool {
        // A session that is closing, or removing prefixes, may free enough entries.
        let is_freeing = |slot| self.client_demands.values().any(|demand| demand.is_removing(slot));
        if !self.closed_responders.is_empty() || self.fan_out.iter_slots().any(is_freeing) {
            return true;
        }
        // Inside a cut, either count may be too low.
        let count_prefixes = |slot: &Slot| -> usize {
            let interest = self.fan_out[*slot].get_state().get_interest();
            self.client_demands
                .iter()
                .map(|(class, demand)| {
                    interest.get(Scope::ANY.with_class(*class)).len().max(demand.count_prefixes(*slot))
                })
                .sum()
        };
        let largest =
            self.fan_out.iter_slots().max_by_key(count_prefixes).filter(|slot| count_prefixes(slot) > 0);
        self.events.extend(client.or(largest).map(ForwarderEvent::ClientRefused));
        client.or(largest).is_some()
    }

    /// Lets clients' listings finish, because the relay has started (L3).
    pub fn enable_client_listings(&mut self, context: &mut Context) {
        self.listing_waits.finish_start();
        self.release_listings(context, self.inbound_state.local_origin.into(), &Prefix::root());
    }

    /// Sets whether listings wait for track `id`, whose `path` may already have left the store.
    pub fn set_lift_awaited(&mut self, context: &mut Context, (path, id): (Path, TrackId), is_awaited: bool) {
        if is_awaited {
            self.awaited_lifts.insert((path, id));
        } else if self.awaited_lifts.remove(&(path, id)) && self.awaited_lifts.is_empty() {
            self.release_listings(context, self.inbound_state.local_origin.into(), &Prefix::root());
        }
    }

    /// Examines the listings within `prefix` that wait for `origin`.
    pub(super) fn release_listings(&mut self, context: &mut Context, scope: Scope, prefix: &Prefix) {
        if scope.iter_enclosing().any(|scope| self.inbound_state.new_claims.contains_scope(scope)) {
            self.fan_out.retry_deferred_announcements(context, &self.inbound_state);
        }
        if scope.iter_enclosing().filter(|scope| self.listing_waits.release(*scope, prefix)).count() > 0 {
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
                return context.schedule_work(Timer::Listings);
            }
        }
    }

    /// Lets a listing finish, or makes it wait for a scope whose upstream is not synced.
    pub(super) fn examine_listing(&mut self, context: &mut Context, key: ListingKey) {
        // A prefix that needs no listing was covered before.
        if key.slot != Slot::LOCAL && !self.fan_out[key.slot].has_listing(key.scope, &key.prefix) {
            return;
        }
        match self.find_synced_scopes(context, &key).map(SmallVec::<[Scope; 2]>::from_slice) {
            Err(awaited_scope) => {
                let InboundState { demand, upstreams, .. } = &mut self.inbound_state;
                for prefix in self.move_pacer.release_overlapping(awaited_scope, &key.prefix) {
                    context.budget.spend(Work::Visit, 1);
                    upstreams.mark_changed(context, demand, awaited_scope, &prefix);
                }
                self.listing_waits.insert(key, awaited_scope)
            }
            Ok(_) if key.slot == Slot::LOCAL => {
                self.events.push_back(ForwarderEvent::WatchSynced(key.prefix))
            }
            Ok(scopes) => self.fan_out[key.slot].allow_synced(context, key.scope, key.prefix, &scopes),
        }
    }

    /// Returns the scopes of a listing if it may finish. The error is a scope for which it must wait.
    pub(super) fn find_synced_scopes<'a>(
        &'a self,
        context: &mut Context,
        key: &'a ListingKey,
    ) -> Result<&'a [Scope], Scope> {
        context.statistics.increment(Counter::ListingVisits);
        let client_demand =
            self.client_demands.get(&key.scope.get_class()).filter(|_| key.scope.get_origin().is_none());
        let scopes = std::slice::from_ref(&key.scope);
        let scopes = client_demand.map_or(scopes, |demand| demand.get_scopes(&key.prefix));
        // Edits leave in ascending order of scope, so the last scope tends to answer last.
        let unsynced_scope = scopes.iter().copied().rfind(|scope| {
            context.budget.spend(Work::Visit, 1);
            !self.inbound_state.is_synced(*scope, &key.prefix)
        });
        context.budget.spend(Work::Visit, 1);
        let awaited_scope = unsynced_scope.or_else(|| match client_demand? {
            demand
                if key.slot != Slot::LOCAL && self.listing_waits.is_starting()
                    || demand.is_prefix_unresolved(&key.prefix) =>
            {
                Some(self.inbound_state.local_origin.into())
            }
            demand => demand.find_unexpanded_scope(context, &key.prefix),
        });
        let awaited_scope = awaited_scope.or_else(|| {
            let (path, _) = self.awaited_lifts.range((key.prefix.clone(), TrackId::default())..).next()?;
            (key.scope.has_records() && key.prefix.contains(path))
                .then(|| self.inbound_state.local_origin.into())
        });
        awaited_scope.map_or(Ok(scopes), Err)
    }
}
