//! Following each origin's upstream, and reporting one that does not list its routes (D4, E7).

use crate::InterestClass;
use crate::OriginId;
use crate::Prefix;
use crate::Scope;
use crate::budget::Work;
use crate::context::Context;
use crate::relay::forwarder::Forwarder;
use crate::relay::forwarder::ForwarderEvent;
use crate::relay::inbound_state::InboundState;
use crate::relay::scans::Scan;
use crate::relay::upstream::{UpstreamBacklog, UpstreamEvent};
use crate::requester::Requester;
use crate::routing::Router;
use crate::routing::Upstream;
use crate::session::SessionTable;
use crate::slot::Slot;
use crate::timer::Timer;
use std::collections::btree_map::Entry;

/// The typical size of one route's `RESUME` and `ANNOUNCE`.
const LISTED_ROUTE_BYTES: i64 = 128;
/// The listing of fewer routes takes at most about 1 s at 1 Mbit/s.
const MIN_LARGE_LISTING_ROUTES: usize = 1024;

/// Returns whether listing the routes of `requester` on another session takes more bytes than their records do in 1 s.
/// A link that can carry the records may then need seconds for the listing, during which they must not stop (R8).
fn is_listing_slow(requester: &Requester) -> bool {
    let route_count = requester.get_state().count_active_routes();
    route_count >= MIN_LARGE_LISTING_ROUTES
        && route_count as i64 * LISTED_ROUTE_BYTES > requester.estimate_total_rate()
}

impl Forwarder {
    /// Follows the router's decisions for the remote `origin`. With `first_new_claim`, its claims have changed from that index.
    pub fn follow_router(
        &mut self,
        context: &mut Context,
        router: &Router,
        origin: OriginId,
        first_new_claim: Option<usize>,
    ) {
        let has_new_claims = first_new_claim.is_some();
        if let Some(index) = first_new_claim {
            self.shared_claims.update_origin(context, router, &self.inbound_state.store, origin, index);
        }
        self.inbound_state.upstreams.set_next_hop(context, origin, router.get_upstream(origin));
        for class in self.inbound_state.upstreams.iter_classes() {
            context.budget.spend(Work::Visit, (class != InterestClass::ALL_RECORDS).into());
            let target = self.select_upstream(router, origin, class);
            let (scope, InboundState { demand, upstreams, fan_in, .. }) =
                (Scope::new(origin, class), &mut self.inbound_state);
            match (upstreams.get_upstream(scope), target) {
                (Upstream::Session(old), target @ Upstream::Session(new))
                    if old != new
                        && class.has_records()
                        && router.has_path_through(origin, old)
                        && !is_listing_slow(&fan_in[old.into()]) =>
                {
                    upstreams.start_handover(context, demand, scope, old.into(), target)
                }
                (_, Upstream::Unreachable) => {
                    upstreams.set_upstream(context, demand, scope, Upstream::Unreachable);
                    upstreams.set_loop_free(scope, router.are_upstreams_loop_free(context.now, origin));
                }
                (_, target) => upstreams.set_upstream(context, demand, scope, target),
            }
            self.handle_upstream_events(context);
            self.advance_handover(context, scope);
            if let Some(first_new_claim) = first_new_claim
                && self.client_demands.entry(class).or_default().set_claims(
                    context,
                    scope,
                    router.get_claims(origin).unwrap_or_default(),
                    first_new_claim,
                )
            {
                self.expand_claims(context, scope);
            }
            if has_new_claims
                && class.has_records()
                && !self.shared_claims.get_paths(context.now, scope).is_empty()
                && !self.inbound_state.has_listed_demand(context, scope)
            {
                self.await_listing(context, scope);
            }
            self.release_listings(context, scope, &Prefix::root());
        }
    }

    /// Handles [`Timer::Pacer`].
    pub fn request_delayed_prefixes(&mut self, context: &mut Context, sessions: &SessionTable) {
        let (now, InboundState { demand, upstreams, fan_in, .. }) = (context.now, &mut self.inbound_state);
        let get_backlog = |slot: Slot| {
            let (sent_at, state) = (fan_in[slot].get_oldest_edit_time(), fan_in[slot].get_state());
            UpstreamBacklog {
                marker_delay: now
                    .duration_since(sent_at.unwrap_or(now) + sessions[slot].send_window.get_round_trip()),
                is_listing: sent_at.is_some() || state.get_synced().len() < state.get_interest().len(),
            }
        };
        while let Some((scope, prefix)) = self
            .move_pacer
            .pop_due_prefix(context, |scope| upstreams.get_slot(scope).map(get_backlog).unwrap_or_default())
        {
            upstreams.mark_changed(context, demand, scope, &prefix);
        }
    }

    pub(super) fn handle_upstream_events(&mut self, context: &mut Context) {
        while let Some(event) = self.inbound_state.upstreams.poll_event() {
            match event {
                UpstreamEvent::Changed(scope) => {
                    self.progress_times.remove(&scope);
                    let has_demand = self.inbound_state.demand.get(scope).len() > 0;
                    if has_demand || scope.get_class() == InterestClass::ALL_RECORDS {
                        self.start_scan(context, Scan::Refresh, scope, Prefix::root().to_range());
                    }
                    if has_demand {
                        self.await_listing(context, scope);
                        // A track may have expired while a lagging upstream had its announcement queued (D12).
                        if let Some((since, origin)) = self.find_lag_start(context).zip(scope.get_origin()) {
                            let duration = context.now.duration_since(since);
                            self.events.push_back(ForwarderEvent::ListingDelayed(origin, duration));
                        }
                    }
                }
                UpstreamEvent::Released(scope) => {
                    self.start_scan(context, Scan::RefreshUnlisted, scope, Prefix::root().to_range())
                }
            }
        }
    }

    fn await_listing(&self, context: &mut Context, scope: Scope) {
        // Further changes do not postpone it, so paths that fail in turn still cause a notice (P4).
        context
            .timer_table
            .set_if_earlier(Timer::Failover(scope), context.now + context.timers.get_pending_timeout());
    }

    /// Returns whether the upstream of `scope` has been reading resume cursors or activating routes within the
    /// pending timeout. It records the former.
    fn poll_listing_progress(&mut self, context: &Context, scope: Scope) -> bool {
        if self
            .inbound_state
            .upstreams
            .get_slot(scope)
            .is_some_and(|slot| self.inbound_state.fan_in[slot].has_cursor_backlog())
        {
            self.progress_times.insert(scope, context.now);
        }
        let advanced_at = self.progress_times.get(&scope);
        advanced_at.is_some_and(|time| context.now < *time + context.timers.get_pending_timeout())
    }

    /// Returns whether the previous upstream in `old_slot` has many routes, and their new listing advances.
    pub(super) fn poll_move_progress(&mut self, context: &Context, scope: Scope, old_slot: Slot) -> bool {
        self.inbound_state.fan_in[old_slot].get_state().count_routes() >= MIN_LARGE_LISTING_ROUTES
            && self.poll_listing_progress(context, scope)
    }

    /// Handles [`Timer::Failover`].
    pub fn check_failover(&mut self, context: &mut Context, scope: Scope) {
        if self.inbound_state.has_listed_demand(context, scope) {
            return self.finish_failover(context, scope);
        }
        // An overdue routes-only listing withdraws its pending routes, which a watcher takes for ended tracks.
        if (scope.has_records() || !self.poll_listing_progress(context, scope))
            && let Entry::Vacant(entry) = self.inbound_state.overdue_scopes.entry(scope)
        {
            entry.insert(context.now);
            self.start_scan(context, Scan::RefreshUnlisted, scope, Prefix::root().to_range());
        }
        context.start_timer(Timer::Failover(scope), context.timers.heartbeat_interval);
    }

    pub(super) fn finish_failover(&mut self, context: &mut Context, scope: Scope) {
        context.timer_table.stop(Timer::Failover(scope));
        if let Some((since, origin)) =
            self.inbound_state.overdue_scopes.remove(&scope).zip(scope.get_origin())
        {
            self.events.push_back(ForwarderEvent::ListingDelayed(origin, context.now.duration_since(since)));
        }
    }

    /// Routes from a silent publisher are stalled, and those from a silent previous upstream are not selected.
    pub fn set_usable(&mut self, context: &mut Context, slot: Slot, is_usable: bool) {
        self.inbound_state.fan_in.set_usable(slot, is_usable);
        self.refresh_session_routes(context, slot);
        self.refresh_local_paths(
            context,
            self.inbound_state.fan_in.is_publisher(slot).then(|| Prefix::root().to_range()),
        );
    }

    pub(super) fn refresh_session_routes(&mut self, context: &mut Context, slot: Slot) {
        let scopes =
            self.inbound_state.fan_in[slot].get_state().get_interest().iter().map(|(scope, _)| scope);
        for scope in Vec::from_iter(scopes.filter(|scope| scope.get_origin().is_some())) {
            self.start_scan(context, Scan::Refresh, scope, Prefix::root().to_range());
        }
    }

    /// Finishes the handover of `scope` if the marker that stops its old upstream has arrived.
    pub(super) fn advance_handover(&mut self, context: &mut Context, scope: Scope) {
        let stopped_slot = self.inbound_state.upstreams.get_stopped_slot(scope);
        if stopped_slot.is_some_and(|slot| !self.inbound_state.fan_in[slot].awaits_marker(scope)) {
            self.finish_handover(context, scope);
        }
    }
}
