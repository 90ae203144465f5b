//! Probing the path of a stream that is paused because of its lag, so that its reports end when the path recovers
//! (D15, L8, `journal/second-copies.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use super::load::IDLE_TIMEOUT;
use crate::budget::Work;
use crate::context::Context;
use crate::prober::{ProbePath, Prober};
use crate::relay::inbound_state::InboundState;
use crate::slot::Slot;
use crate::wire::ProbePurpose;
use crate::wire::Query;
use crate::{OriginId, Timestamp};

/// A recovery was false if the path is reported again within this time. A publisher's failed return takes about half of it.
const PATH_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct PausedPaths(BTreeMap<(Slot, OriginId), PausedPath>);

#[derive(Debug)]
struct PausedPath {
    /// `None` after a recovery, so that a bottleneck which probes do not show causes only one failed return.
    prober: Option<Prober>,
    expires_at: Timestamp,
}

impl PausedPaths {
    /// Probes the path from `origin` through the session in `slot`, if that is due.
    pub fn probe_path(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        slot: Slot,
        origin: OriginId,
    ) {
        let now = context.now;
        if self.0.get(&(slot, origin)).is_none_or(|path| now >= path.expires_at) {
            self.0.retain(|_, path| now < path.expires_at);
        }
        let path = self.0.entry((slot, origin)).or_insert_with(|| PausedPath {
            prober: Some(Prober::new(ProbePurpose::PausedPath)),
            expires_at: now,
        });
        path.expires_at = now + PATH_TIMEOUT;
        if let Some(prober) = path.prober.as_mut().filter(|prober| prober.is_probe_due(now)) {
            let demand = measure_demand(context, inbound_state, slot);
            prober.start_growing_probe(context, slot, ProbePath::FromOrigin(origin), demand);
        }
    }

    /// Handles `PADDING` from the session in `slot`. Returns the origin whose path it shows to have recovered.
    pub fn handle_answer(&mut self, context: &mut Context, slot: Slot, answer: &Query) -> Option<OriginId> {
        let origin = answer.scope.get_origin()?;
        let path = self.0.get_mut(&(slot, origin))?;
        path.prober.take_if(|prober| prober.handle_answer(context, slot, answer)).map(|_| origin)
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.0.retain(|(path_slot, _), _| *path_slot != slot);
    }
}

/// Returns the bytes per second that the session in `slot` would carry without pauses.
fn measure_demand(context: &mut Context, inbound_state: &InboundState, slot: Slot) -> f64 {
    let mut demand = 0;
    for (inbound, stride) in inbound_state.fan_in[slot].iter_sampled_tracks() {
        context.budget.spend(Work::Visit, 1);
        let track = &inbound_state.store[inbound.id];
        if inbound.routes.has_live_stream()
            && track.log.get_last_write().is_some_and(|time| context.now <= time + IDLE_TIMEOUT)
        {
            demand += track.rate.to_bytes_per_second() * stride as i64;
        }
    }
    demand.max(1) as f64
}
