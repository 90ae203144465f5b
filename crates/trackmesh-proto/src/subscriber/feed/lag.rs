//! Which tracks keep falling behind on one session (L8).

use std::collections::BTreeMap;

use super::{Feed, FeedEvent};
use crate::Timestamp;
use crate::client::{LagState, LagTrend, MIN_QUEUE_LAG};
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::Chunk;

/// It has an entry only for the tracks that lag, so other chunks cost two comparisons.
pub(super) type TrackLags = BTreeMap<(Slot, TrackId), LagTrend>;

impl Feed {
    /// Follows a chunk of track `id`.
    #[inline]
    pub(super) fn sample_lag(&mut self, now: Timestamp, slot: Slot, id: TrackId) {
        let lag = Chunk::decode_delay(self.store[id].queue_delay);
        if lag >= MIN_QUEUE_LAG || self.lags.contains_key(&(slot, id)) {
            self.update_lag(slot, id, |trend, min_start| trend.add_sample(now, lag, min_start));
        }
    }

    /// `add_sample` also gets the time before which lag does not count.
    pub(super) fn update_lag(
        &mut self,
        slot: Slot,
        id: TrackId,
        add_sample: impl FnOnce(&mut LagTrend, Timestamp) -> Option<LagState>,
    ) {
        let state = add_sample(self.lags.entry((slot, id)).or_default(), self.input_resumed_at);
        self.events.extend(state.map(|state| FeedEvent::TrackOverloaded(slot, id, state)));
    }
}
