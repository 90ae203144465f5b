//! Carries the router's decisions over to the forwarder and the recalls.

use super::role::Relay;
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::routing::RoutingEvent;
use crate::timer::Timer;
use crate::wire::SessionMessage;
use crate::{OriginId, SessionEvent};

impl Relay {
    /// Runs the router's work and handles its events. It follows every call that changes the router.
    pub fn apply_routing_events(&mut self, node: &mut Node) {
        while let Some(event) = self.poll_routing_event(&mut node.context) {
            self.handle_routing_event(node, event);
        }
        if !self.router.has_stale_origins() {
            self.forwarder.get_supply_mut().upstreams.clear_closed_sessions();
        }
        let origins = self.router.take_changed_origins();
        self.forwarder.check_assignments(&mut node.context, &self.router, origins);
        let partition = self.router.get_partition();
        if std::mem::replace(&mut self.partition, partition) != partition {
            for session in node.sessions.iter().filter(|session| self.admission.is_client(session.id)) {
                node.context.send_message(session.id.into(), SessionMessage::Partition(partition));
            }
        }
        while let Some(session) = self.router.poll_writable() {
            node.context.urgent.push(session.into());
        }
        match self.router.poll_timeout() {
            deadline if deadline <= node.now() => node.context.schedule_work(Timer::Routing),
            deadline => node.context.timer_table.set(Timer::Routing, deadline),
        }
        if !self.is_transit_enabled && self.router.count_synced_neighbours() >= self.config.peer_count {
            self.enable_transit(node);
        }
    }

    pub fn enable_transit(&mut self, node: &mut Node) {
        if !std::mem::replace(&mut self.is_transit_enabled, true) {
            self.router.enable_transit(node.now());
            self.apply_routing_events(node);
        }
    }

    /// Runs the router's pending work until it has an event, or the work budget is spent.
    fn poll_routing_event(&mut self, context: &mut Context) -> Option<RoutingEvent> {
        loop {
            if let Some(event) = self.router.poll_event() {
                return Some(event);
            }
            let (budget, has_demand) = (&mut context.budget, |origin| self.forwarder.has_demand(origin));
            if !(budget.has_capacity() && self.router.run_step(context.now, budget, has_demand)) {
                self.router.reconcile_edges(context.now);
                return self.router.poll_event();
            }
        }
    }

    fn handle_routing_event(&mut self, node: &mut Node, event: RoutingEvent) {
        let context = &mut node.context;
        context.budget.spend(Work::Visit, 1);
        match event {
            RoutingEvent::UpstreamChanged { origin } => self.follow_origin(context, origin, None),
            RoutingEvent::ClaimsChanged { origin, retained_count } => {
                self.follow_origin(context, origin, Some(retained_count))
            }
            RoutingEvent::OriginForgotten { origin } => self.follow_origin(context, origin, Some(0)),
            RoutingEvent::SeqnoRequested { origin, session, seqno } => {
                if self.can_be_secondary(origin, session) {
                    self.router.grant_seqno(context.now, origin, session, seqno);
                }
            }
            RoutingEvent::FilterAnswered => self.forwarder.handle_filter_answer(context, &self.router),
            RoutingEvent::FilterSweepDue => {
                let has_transit_interest = self
                    .neighbours
                    .values()
                    .any(|session| self.forwarder.has_transit_interest((*session).into()));
                self.router.sweep_filter(context.now, has_transit_interest, |paths| {
                    self.forwarder.find_client_prefix(paths)
                });
                context.budget.exhaust();
            }
            RoutingEvent::FilterExtended { session, prefix } => {
                self.recalls.send_forgotten_histories(context, &self.router, session, &prefix)
            }
            RoutingEvent::OriginMatched { session, origin } => {
                self.recalls.send_history(context, &self.router, session, origin, true)
            }
            RoutingEvent::EdgePromoted => {
                for session in self.neighbours.values() {
                    self.recalls.send_histories(context, &self.router, *session, true);
                }
            }
            RoutingEvent::RelayIdConflict { id } => {
                node.events.push_back(SessionEvent::RelayIdConflict { id })
            }
        }
    }

    fn follow_origin(&mut self, context: &mut Context, origin: OriginId, first_new_claim: Option<usize>) {
        // It searches about ten tables that have every origin.
        context.budget.spend(Work::Change, 3);
        if origin != self.origin {
            self.forwarder.follow_router(context, &self.router, origin, first_new_claim);
        }
        self.recalls.follow_router(context, &self.router, self.forwarder.get_inbound_state(), origin);
    }
}
