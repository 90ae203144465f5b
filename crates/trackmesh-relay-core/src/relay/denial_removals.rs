//! Finding the group that was open when a denial was lifted, before which a track stays withheld (D14).

use std::collections::BTreeMap;
use std::time::Duration;

use super::forwarder::Forwarder;
use crate::context::Context;
use crate::interest::Availability;
use crate::responder::TrackProvider;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::wire::{JoinPoint, Query, QueryBody, SeekTarget};
use crate::{Epoch, Path, Prefix, Scope, Timestamp};

/// That of a join time, which is rounded up.
const TIME_RESOLUTION: Duration = Duration::from_millis(1);
/// An answer is late if it takes this much longer than the round trip to the publisher.
const MAX_ANSWER_DELAY: Duration = Duration::from_millis(100);
/// Bounds a neighbour's value at a century, so that no arithmetic on it overflows.
const MAX_LIFT_AGE: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

#[derive(Default)]
pub(super) struct DenialRemovals {
    /// When each prefix was last allowed again. An origin's `cache_duration` is unknown, so none is forgotten.
    times: BTreeMap<Prefix, LiftTime>,
    /// The latest lift of each track. One that is unanswered has a [`Timer::Lift`].
    seek_requests: BTreeMap<TrackId, SeekRequest>,
}

/// Microseconds on the local clock. It is negative if an earlier process lifted the denial before that clock's zero.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct LiftTime(i64);

impl LiftTime {
    pub fn from_age(now: Timestamp, age: Duration) -> Self {
        Self(now.as_micros() as i64 - age.min(MAX_LIFT_AGE).as_micros() as i64)
    }

    pub fn get_age(self, now: Timestamp) -> Duration {
        Duration::from_micros((now.as_micros() as i64 - self.0).max(0) as u64)
    }

    /// Probes of backups have the id 0.
    fn to_query_id(self) -> u64 {
        (self.0 / 1000).rem_euclid(1 << 48) as u64 + 1
    }
}

struct SeekRequest {
    path: Path,
    lifted_at: LiftTime,
    state: QuestionState,
    first_sent_at: Option<Timestamp>,
    /// The group that a late answer has named. The `SEEK` may have waited, which makes that group too new by as much.
    late_start: Option<JoinPoint>,
}

impl SeekRequest {
    /// The `SEEK`s that follow a late answer have another id, because the earlier ones may have waited too.
    fn get_query_id(&self) -> u64 {
        self.lifted_at.to_query_id() + (u64::from(self.late_start.is_some()) << 49)
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum QuestionState {
    AwaitingRoute,
    Due,
    Sent,
    /// Listings no longer wait for the answer.
    Repeated,
    Answered,
}

/// Returns for how long after a lift a live stream or a recovery may have the denied period, so that a track waits for
/// its answer. A segment expires as a whole, so a record can outlive its retention.
fn get_max_age(context: &Context) -> Duration {
    context.timers.retention.max(context.timers.cache_duration) + context.timers.retention / 2
}

impl DenialRemovals {
    pub fn get_times(&self) -> &BTreeMap<Prefix, LiftTime> {
        &self.times
    }

    /// Records the lift of `prefixes` in linear time. Each that has tracks also needs [`Self::insert_prefix`].
    pub fn insert_times(&mut self, prefixes: Vec<Prefix>, lifted_at: LiftTime) {
        self.times.append(&mut prefixes.into_iter().map(|prefix| (prefix, lifted_at)).collect());
    }

    /// Keeps what was published below `prefix` until `lifted_at` from being delivered.
    pub fn insert_prefix(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        prefix: &Prefix,
        lifted_at: LiftTime,
    ) {
        self.times.insert(prefix.clone(), lifted_at);
        let index = forwarder.get_inbound_state().store.get_index();
        for id in Vec::from_iter(index.iter_range(Scope::ANY, prefix.to_range())) {
            if forwarder.get_inbound_state().store[id].get_age(context.now) >= lifted_at.get_age(context.now)
                && self.seek_requests.get(&id).is_none_or(|seek_request| seek_request.lifted_at <= lifted_at)
            {
                self.start_seek_request(context, forwarder, id, lifted_at);
            }
        }
    }

    /// Withholds track `id` until its first allowed group is known. Later groups of the denied period may be on their way.
    fn start_seek_request(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        id: TrackId,
        lifted_at: LiftTime,
    ) {
        let track = &forwarder.get_inbound_state().store[id];
        let (path, join, is_ended) = (track.path.clone(), track.join, track.is_ended);
        let has_denied_join =
            track.get_join_age(context.now) + TIME_RESOLUTION >= lifted_at.get_age(context.now);
        if has_denied_join {
            forwarder.withhold_groups(id, join);
        }
        let state = if has_denied_join && is_ended { QuestionState::Answered } else { QuestionState::Due };
        self.seek_requests
            .insert(id, SeekRequest { path, lifted_at, state, first_sent_at: None, late_start: None });
        self.set_state(context, forwarder, id, state);
    }

    fn set_state(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        id: TrackId,
        state: QuestionState,
    ) {
        let seek_request = self.seek_requests.get_mut(&id).expect("the caller has found the request");
        seek_request.state = state;
        // After that time, only a rewind into an origin's longer cache needs the answer.
        let remaining_time = get_max_age(context).saturating_sub(seek_request.lifted_at.get_age(context.now));
        let is_pending = state != QuestionState::Answered && !remaining_time.is_zero();
        let deadline = match state {
            QuestionState::AwaitingRoute if is_pending => context.now + remaining_time,
            QuestionState::Due => context.now,
            QuestionState::Sent | QuestionState::Repeated => context.now + context.timers.unusable_timeout,
            QuestionState::AwaitingRoute | QuestionState::Answered => Timestamp::MAX,
        };
        context.timer_table.set(Timer::Lift(id), deadline);
        forwarder.set_lift_pending(context, id, is_pending);
        let is_awaited = is_pending && matches!(state, QuestionState::Due | QuestionState::Sent);
        forwarder.set_lift_awaited(context, (seek_request.path.clone(), id), is_awaited);
    }

    /// Follows a change of the routes of track `id`.
    #[inline]
    pub fn handle_track_changed(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        if self
            .seek_requests
            .get(&id)
            .is_some_and(|seek_request| seek_request.state == QuestionState::AwaitingRoute)
        {
            self.set_state(context, forwarder, id, QuestionState::Due);
        }
    }

    /// Keeps a client's `SEEK` for an age from reaching into a lifted denial.
    pub fn limit_seek(&self, now: Timestamp, query: &mut QueryBody) {
        if let QueryBody::Seek { path, target: SeekTarget::Age(age), .. } = query
            && let Some(lifted_at) = self.find_time(path)
        {
            *age = lifted_at.get_age(now).min(*age);
        }
    }

    /// Returns when a denial of `path` was last lifted.
    #[inline]
    pub fn find_time(&self, path: &Path) -> Option<LiftTime> {
        if self.times.is_empty() {
            return None;
        }
        (0..=path.segments().count()).filter_map(|depth| self.times.get(&path.truncate(depth))).max().copied()
    }

    /// Follows an announcement of a track that this relay may not have carried at `lifted_at`.
    pub fn handle_announce(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        (path, epoch): (&Path, Epoch),
        lifted_at: LiftTime,
    ) {
        let store = &forwarder.get_inbound_state().store;
        if let Some(id) = store.find(path, epoch)
            && store[id].get_age(context.now) > lifted_at.get_age(context.now)
            && self.seek_requests.get(&id).is_none_or(|seek_request| seek_request.lifted_at < lifted_at)
        {
            self.start_seek_request(context, forwarder, id, lifted_at);
        }
    }

    /// Handles [`Timer::Lift`]. Only a publisher has the times of publication.
    pub fn send_seek_request(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        let Some(seek_request @ &mut SeekRequest { lifted_at, state, .. }) = self.seek_requests.get_mut(&id)
        else {
            return;
        };
        let (inbound_state, age) = (forwarder.get_inbound_state(), lifted_at.get_age(context.now));
        let routes = (inbound_state.upstreams.iter_classes().filter(|class| class.has_records()))
            .flat_map(|class| inbound_state.iter_selected_routes(id, class));
        let state = match routes.max_by_key(|route| route.state) {
            None => QuestionState::AwaitingRoute,
            Some(route) => {
                let (path, epoch) = (inbound_state.store[id].path.clone(), inbound_state.store[id].epoch);
                let body = QueryBody::Seek { path, epoch, target: SeekTarget::Age(age) };
                context.try_send_query(
                    route.slot,
                    Query::new(seek_request.get_query_id(), route.scope, body).into(),
                );
                seek_request.first_sent_at.get_or_insert(context.now);
                if state == QuestionState::Due { QuestionState::Sent } else { QuestionState::Repeated }
            }
        };
        self.set_state(context, forwarder, id, state);
    }

    /// Handles a `POSITION` or `HISTORY` that answers a question of this relay.
    pub fn handle_answer(&mut self, context: &mut Context, forwarder: &mut Forwarder, answer: &Query) {
        let (path, epoch, start, is_target) = match &answer.body {
            QueryBody::Position { path, epoch, start, is_retained, .. } => (path, epoch, start, *is_retained),
            QueryBody::History { path, epoch, expired_start: Some(start), .. } => (path, epoch, start, true),
            _ => return,
        };
        if let Some(id) = forwarder.get_inbound_state().store.find(path, *epoch)
            && let Some(seek_request) = self.seek_requests.get_mut(&id)
            && seek_request.state != QuestionState::Answered
            && seek_request.get_query_id() == answer.query_id
        {
            let round_trip =
                Duration::from_millis(forwarder.get_inbound_state().store[id].max_start_error_ms.into());
            let is_late = seek_request
                .first_sent_at
                .is_some_and(|time| context.now > time + round_trip + MAX_ANSWER_DELAY);
            if is_target && is_late && seek_request.late_start.is_none() {
                seek_request.late_start = Some(*start);
                if seek_request.state == QuestionState::Sent {
                    seek_request.state = QuestionState::Due;
                }
                return self.send_seek_request(context, forwarder, id);
            }
            // Each answer names the group of the lift or a later one.
            let start =
                seek_request.late_start.filter(|late| !is_target || late.seq < start.seq).unwrap_or(*start);
            let is_target = is_target || seek_request.late_start.is_some();
            // Without a publisher, a previous origin offers the groups before the oldest one of the origin that has answered.
            if is_target
                || forwarder.get_inbound_state().get_availability(id, Scope::ANY) != Availability::Live
            {
                forwarder.withhold_groups(id, start);
            }
            self.set_state(context, forwarder, id, QuestionState::Answered);
        }
    }

    pub fn remove_track(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        if let Some(seek_request) = self.seek_requests.remove(&id) {
            context.timer_table.stop(Timer::Lift(id));
            forwarder.set_lift_awaited(context, (seek_request.path, id), false);
        }
    }
}
