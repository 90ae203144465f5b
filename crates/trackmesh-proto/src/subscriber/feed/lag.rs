//! Which tracks keep falling behind on one session (L8).

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Feed, FeedEvent};
use crate::Timestamp;
use crate::client::{Backlogs, LagState, LagTrend, MIN_QUEUE_LAG};
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::Chunk;

const MAX_RECORD_WAIT: Duration = Duration::from_secs(1);

/// It has an entry only for the tracks that lag, so other chunks cost two comparisons.
pub(super) type TrackLags = BTreeMap<(Slot, TrackId), LagTrend>;

impl Feed {
    /// Follows a chunk of track `id`.
    #[inline]
    pub(super) fn sample_lag(&mut self, now: Timestamp, slot: Slot, id: TrackId) {
        let lag = Chunk::decode_delay(self.store[id].queue_delay);
        if lag >= MIN_QUEUE_LAG || self.lags.contains_key(&(slot, id)) {
            self.update_lag(slot, id, |trend, backlogs| trend.add_sample(now, lag, backlogs));
        }
    }

    /// Counts each sweep at which track `id` waits for due records or for a listing, because no chunk reports that lag.
    pub(super) fn sample_wait(&mut self, now: Timestamp, id: TrackId) {
        let track = &self.store[id];
        let is_silent = track.log.get_last_write().is_none_or(|time| now >= time + MAX_RECORD_WAIT);
        let due_route = self.iter_routes(id).take_while(|_| is_silent).max_by_key(|route| route.1).filter(
            |(link, (state, next_seq))| {
                link.requester.is_fetching(id) || (state.has_live_records() && *next_seq < track.known_end)
            },
        );
        let mut unlisted_links = self.links.iter().filter(|link| {
            link.is_working
                && link.requester.get_track(id).is_none()
                && !track.has_end_record()
                && link.requester.get_state().get_interest().get(self.scope).covers(&track.path)
                && !self.is_link_synced(link, &track.path)
        });
        if self.scope.has_records()
            && let Some(link) = due_route.map(|route| route.0).or_else(|| unlisted_links.next())
        {
            self.update_lag(link.slot, id, |trend, backlogs| trend.add_skip(now, backlogs));
        }
    }

    pub(super) fn update_lag(
        &mut self,
        slot: Slot,
        id: TrackId,
        add_sample: impl FnOnce(&mut LagTrend, Backlogs) -> Option<LagState>,
    ) {
        let state = add_sample(self.lags.entry((slot, id)).or_default(), self.backlogs);
        self.events.extend(
            state.map(|state| FeedEvent::SourceOverloaded(slot, self.store[id].metadata.source.id, state)),
        );
    }
}
