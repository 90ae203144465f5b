//! Probing all untried paths at once, because a trial of each slow one takes over a second (R9).

use std::collections::BTreeMap;
use std::time::Duration;

use super::probes::MAX_PADDED_COUNT;
use crate::context::Context;
use crate::limits::PADDING_BYTES;
use crate::prober::{ProbePath, Prober};
use crate::wire::ProbePurpose;
use crate::wire::Query;
use crate::{OriginId, SessionId, Timestamp};

/// Fewer paths are tried in turn within `max_lag`.
const MIN_PATH_COUNT: usize = 4;
const MAX_PATH_COUNT: usize = 64;
/// The first probes together have the size of this much of the demand, because their paths may share the bottleneck.
const SURVEY_DURATION: Duration = Duration::from_millis(250);
/// How long the results count. Each survey that finds only slow paths doubles the time until the next.
const SURVEY_LIFETIME: Duration = Duration::from_secs(10);
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct ProbeBatch {
    probers: BTreeMap<SessionId, Prober>,
    started_at: Timestamp,
    doubling_count: u32,
    /// The size of the largest probe, in padded queries.
    max_padded_count: u32,
}

impl ProbeBatch {
    fn is_current(&self, now: Timestamp) -> bool {
        !self.probers.is_empty() && now < self.started_at + SURVEY_LIFETIME * (1 << self.doubling_count)
    }

    /// Tests whether the path from `origin` through each of `sessions` carries `demand`, in bytes per second. It omits
    /// those that the current survey has.
    pub fn start_probes(
        &mut self,
        context: &mut Context,
        origin: OriginId,
        sessions: &[SessionId],
        demand: f64,
    ) {
        if !self.is_current(context.now) {
            if sessions.len() < MIN_PATH_COUNT {
                return;
            }
            let was_futile = !self.probers.is_empty() && self.probers.values().all(has_failed);
            self.doubling_count =
                if was_futile { MAX_DOUBLING_COUNT.min(self.doubling_count + 1) } else { 0 };
            let padded_count =
                demand * SURVEY_DURATION.as_secs_f64() / (PADDING_BYTES * sessions.len()) as f64;
            self.max_padded_count = (padded_count as u32).clamp(1, MAX_PADDED_COUNT);
            (self.started_at, self.probers) = (context.now, BTreeMap::new());
        }
        for &session in sessions {
            if self.probers.len() < MAX_PATH_COUNT && !self.probers.contains_key(&session) {
                let prober = self.probers.entry(session).or_insert(Prober::new(ProbePurpose::Batch));
                prober.start_probe(
                    context,
                    session.into(),
                    ProbePath::FromOrigin(origin),
                    demand,
                    self.max_padded_count,
                );
            }
        }
    }

    pub fn handle_answer(&mut self, context: &mut Context, session: SessionId, answer: &Query) {
        if let Some(prober) = self.probers.get_mut(&session) {
            prober.handle_answer(context, session.into(), answer);
        }
    }

    /// Returns whether the path through `session` has failed its probe, or has yet to pass it.
    pub fn is_slow(&self, now: Timestamp, session: SessionId) -> bool {
        now < self.started_at + SURVEY_LIFETIME && self.probers.get(&session).is_some_and(has_failed)
    }

    /// Returns whether the latest survey is recent, and no path has passed it.
    pub fn has_only_slow_paths(&self, now: Timestamp) -> bool {
        !self.probers.is_empty() && self.probers.keys().all(|session| self.is_slow(now, *session))
    }
}

fn has_failed(prober: &Prober) -> bool {
    prober.is_path_full() || prober.is_unanswered()
}
