//! Finding the group that was open when a denial was lifted, before which a track stays withheld (D14).

use std::collections::BTreeMap;
use std::time::Duration;

use super::forwarder::Forwarder;
use crate::context::Context;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::wire::{Query, QueryBody, SeekTarget};
use crate::{Epoch, Path, Prefix, PrefixSet, Scope, Timestamp};

/// That of a join time, which is rounded up.
const TIME_RESOLUTION: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Lifts {
    /// The prefixes that were denied until each recent change. Some cache may still have their records from then.
    former_prefixes: Vec<(Timestamp, PrefixSet)>,
    /// When each prefix was last allowed again. An origin's `cache_duration` is unknown, so none is forgotten.
    times: BTreeMap<Prefix, Timestamp>,
    /// The latest lift of each track. One that is unanswered has a [`Timer::Lift`].
    questions: BTreeMap<TrackId, Question>,
}

struct Question {
    path: Path,
    lifted_at: Timestamp,
    state: QuestionState,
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

/// Returns for how long a record may be cached. A segment expires as a whole, so a record can outlive its retention.
fn get_max_age(context: &Context) -> Duration {
    context.timers.retention.max(context.timers.cache_duration) + context.timers.retention / 2
}

/// Probes of backups have the id 0.
fn to_query_id(lifted_at: Timestamp) -> u64 {
    lifted_at.as_millis() + 1
}

impl Lifts {
    /// Keeps what was published below `prefixes` until now from being delivered.
    pub fn insert_prefixes(&mut self, context: &mut Context, forwarder: &mut Forwarder, prefixes: PrefixSet) {
        for prefix in prefixes.iter() {
            self.times.insert(prefix.clone(), context.now);
            let index = forwarder.get_supply().store.get_index();
            for id in Vec::from_iter(index.iter_range(Scope::ANY, prefix.to_range())) {
                self.start_question(context, forwarder, id, context.now);
            }
        }
        if !prefixes.is_empty() {
            self.former_prefixes.push((context.now, prefixes));
        }
    }

    /// Withholds track `id` until its first allowed group is known. Later groups of the denied period may be on their way.
    fn start_question(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        id: TrackId,
        lifted_at: Timestamp,
    ) {
        let track = &forwarder.get_supply().store[id];
        let (path, join, is_ended) = (track.path.clone(), track.join, track.is_ended);
        let has_denied_join = track.get_join_time(context.now) <= lifted_at + TIME_RESOLUTION;
        if has_denied_join {
            forwarder.withhold_groups(id, join);
        }
        let state = if has_denied_join && is_ended { QuestionState::Answered } else { QuestionState::Due };
        self.questions.insert(id, Question { path, lifted_at, state });
        self.set_state(context, forwarder, id, state);
    }

    fn set_state(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        id: TrackId,
        state: QuestionState,
    ) {
        let question = self.questions.get_mut(&id).expect("the caller has found the question");
        question.state = state;
        let deadline = match state {
            QuestionState::AwaitingRoute => question.lifted_at + get_max_age(context),
            QuestionState::Due => context.now,
            QuestionState::Sent | QuestionState::Repeated => context.now + context.timers.unusable_timeout,
            QuestionState::Answered => Timestamp::MAX,
        };
        context.timer_table.set(Timer::Lift(id), deadline);
        forwarder.set_lift_pending(context, id, state != QuestionState::Answered);
        let is_awaited = matches!(state, QuestionState::Due | QuestionState::Sent);
        forwarder.set_lift_awaited(context, (question.path.clone(), id), is_awaited);
    }

    /// Follows a change of the routes of track `id`.
    #[inline]
    pub fn handle_track_changed(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        if self.questions.get(&id).is_some_and(|question| question.state == QuestionState::AwaitingRoute) {
            self.set_state(context, forwarder, id, QuestionState::Due);
        }
    }

    /// Keeps a client's `SEEK` for an age from reaching into a lifted denial.
    pub fn limit_seek(&self, now: Timestamp, query: &mut QueryBody) {
        if let QueryBody::Seek { path, target: SeekTarget::Age(age), .. } = query
            && !self.times.is_empty()
        {
            let times =
                (0..=path.segments().count()).filter_map(|depth| self.times.get(&path.truncate(depth)));
            *age = times.map(|time| now.duration_since(*time)).fold(*age, Duration::min);
        }
    }

    /// Returns when a denial of `path` was lifted, if records from then may still be cached.
    #[inline]
    pub fn find_recent_time(&mut self, context: &Context, path: &Path) -> Option<Timestamp> {
        self.former_prefixes.retain(|(lifted_at, _)| context.now < *lifted_at + get_max_age(context));
        self.former_prefixes.iter().rfind(|(_, prefixes)| prefixes.covers(path)).map(|(time, _)| *time)
    }

    /// Follows an announcement of a track that this relay may not have carried at `lifted_at`.
    pub fn handle_announce(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        (path, epoch): (&Path, Epoch),
        lifted_at: Timestamp,
    ) {
        let store = &forwarder.get_supply().store;
        if let Some(id) = store.find(path, epoch)
            && lifted_at + store[id].get_age(context.now) > context.now
            && self.questions.get(&id).is_none_or(|question| question.lifted_at < lifted_at)
        {
            self.start_question(context, forwarder, id, lifted_at);
        }
    }

    /// Handles [`Timer::Lift`]. Only a publisher has the times of publication.
    pub fn send_question(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        let Some(&Question { lifted_at, state, .. }) = self.questions.get(&id) else { return };
        let (supply, age) = (forwarder.get_supply(), context.now.duration_since(lifted_at));
        let routes = (supply.upstreams.iter_classes().filter(|class| class.has_records()))
            .flat_map(|class| supply.iter_selected_routes(id, class));
        let state = match routes.max_by_key(|route| route.state) {
            _ if age >= get_max_age(context) => QuestionState::Answered,
            None => QuestionState::AwaitingRoute,
            Some(route) => {
                let (path, epoch) = (supply.store[id].path.clone(), supply.store[id].epoch);
                let body = QueryBody::Seek { path, epoch, target: SeekTarget::Age(age) };
                context
                    .try_send_query(route.slot, Query::new(to_query_id(lifted_at), route.scope, body).into());
                if state == QuestionState::Due { QuestionState::Sent } else { QuestionState::Repeated }
            }
        };
        self.set_state(context, forwarder, id, state);
    }

    /// Handles a `POSITION` that answers a question of this relay.
    pub fn handle_answer(&mut self, context: &mut Context, forwarder: &mut Forwarder, answer: &Query) {
        if let QueryBody::Position { path, epoch, start, is_retained, .. } = &answer.body
            && let Some(id) = forwarder.get_supply().store.find(path, *epoch)
            && let Some(question) = self.questions.get(&id)
            && question.state != QuestionState::Answered
            && to_query_id(question.lifted_at) == answer.query_id
        {
            if *is_retained {
                forwarder.withhold_groups(id, *start);
            }
            self.set_state(context, forwarder, id, QuestionState::Answered);
        }
    }

    pub fn remove_track(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        if let Some(question) = self.questions.remove(&id) {
            context.timer_table.stop(Timer::Lift(id));
            forwarder.set_lift_awaited(context, (question.path, id), false);
        }
    }
}
