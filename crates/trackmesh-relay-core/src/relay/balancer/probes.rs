//! Probing the paths that prevent a move, and routing the probes of relays and clients (R9, L8).

use super::health::is_short_of_cpu;
use super::load::Load;
use super::sample::MIN_SAMPLED_LAG;
use crate::context::Context;
use crate::node::Node;
use crate::prober::ProbePath;
use crate::relay::role::Relay;
use crate::slot::Slot;
use crate::wire::ProbePurpose;
use crate::wire::{Chunk, Query, QueryBody};
use crate::{OriginId, SessionId};

/// Bounds the padded queries of one of a relay's probes.
pub(super) const MAX_PADDED_COUNT: u32 = 128;

impl Relay {
    /// Probes the path to `origin` through `session`, whose measurement has prevented a move. Samples measure one that lags.
    pub(super) fn probe_path(&mut self, context: &mut Context, session: SessionId, origin: OriginId) {
        let balancer = &mut self.balancer;
        if !self.forwarder.get_samples().is_lagging(session.into())
            && let Some(measurement) = balancer.capacities.get_measurement(context.now, session)
        {
            let prober = balancer.probers.entry(session).or_default();
            if prober.try_start_trial(context.now) {
                return balancer.capacities.forget_measurement(session);
            }
            prober.start_probe(
                context,
                session.into(),
                ProbePath::FromOrigin(origin),
                measurement.capacity as f64,
                MAX_PADDED_COUNT,
            );
        }
    }

    /// Probes the paths that could take `load` from `source`, and that have no measurement.
    pub(super) fn probe_batch_paths(&mut self, context: &mut Context, source: SessionId, load: &Load) {
        let balancer = &mut self.balancer;
        if let Some(&origin) = load.list_origins().first() {
            let sessions = Vec::from_iter(self.router.iter_loop_free_sessions(origin).filter(|session| {
                *session != source
                    && !context.reactions.is_behind((*session).into())
                    && balancer.capacities.get_measurement(context.now, *session).is_none()
            }));
            balancer.probe_batch.start_probes(
                context,
                origin,
                &sessions,
                (load.capacity - load.get_spare_rate()) as f64,
            );
        }
    }

    /// Answers `PROBE` or `UPLINK_PROBE` at the end of its path, or returns the slot to which it goes on. A padded one is
    /// dropped where the path is known to be full. A client's path ends where the relay no longer knows its next hop.
    pub fn route_probe(&self, node: &mut Node, query: &mut Query, is_from_client: bool) -> Option<Slot> {
        let (now, inbound_state) = (node.now(), self.forwarder.get_inbound_state());
        let (is_padded, next_hop, is_lagging, answer) = match &mut query.body {
            QueryBody::Probe { is_padded } => {
                let slot = inbound_state.find_upstream_slot(query.scope);
                let is_lagging = slot.is_some_and(|slot| self.forwarder.get_samples().is_lagging(slot));
                let may_answer = is_from_client || query.scope == self.origin.into();
                (
                    *is_padded,
                    slot,
                    is_lagging,
                    may_answer.then_some(QueryBody::Padding { is_padded: *is_padded }),
                )
            }
            QueryBody::UplinkProbe { route, is_padded } => {
                let slot = route.pop().and_then(|session| node.find_slot(session));
                let slot = slot.filter(|slot| node.sessions[*slot].has_relay_peer());
                let lag = slot
                    .map(|slot| self.forwarder.get_fan_out()[slot].estimate_lag(now, &inbound_state.store));
                let is_lagging = lag.is_some_and(|lag| Chunk::encode_delay(lag) >= MIN_SAMPLED_LAG);
                (*is_padded, slot, is_lagging, Some(QueryBody::Padding { is_padded: false }))
            }
            body => unreachable!("{body:?} is not a probe"),
        };
        // Several slow links look like a full uplink, and only a survey finds the healthy one among them.
        let is_probe_batch = ProbePurpose::from_query_id(query.query_id) == ProbePurpose::Batch;
        let is_uplink_full = now < self.balancer.uplink_full_until && !is_probe_batch;
        if is_short_of_cpu(&node.context)
            || next_hop.is_some_and(|slot| !node.context.reactions.try_spend(slot, 1))
            || is_padded && (is_lagging || is_uplink_full)
            || is_probe_batch && is_from_client
        {
            return None;
        }
        if let (None, Some(answer)) = (next_hop, answer) {
            query.body = answer;
        }
        next_hop
    }

    /// Handles the answer to one of this relay's probes.
    pub fn handle_padding(&mut self, context: &mut Context, session: SessionId, answer: &Query) {
        if let Some(prober) = self.balancer.probers.get_mut(&session)
            && prober.handle_answer(context, session.into(), answer)
        {
            self.balancer.capacities.forget_measurement(session);
        }
        self.balancer.probe_batch.handle_answer(context, session, answer);
        if let Some(origin) = self.balancer.paused_paths.handle_answer(context, session.into(), answer) {
            self.forwarder.stop_pause_reports(session.into(), origin);
        }
    }
}
