//! Finding the group that was open when a denial was lifted, before which a track stays withheld (D14).

use std::collections::BTreeMap;
use std::time::Duration;

use super::forwarder::Forwarder;
use crate::context::Context;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::wire::{Query, QueryBody, SeekTarget};
use crate::{Epoch, Path, Prefix, PrefixSet, Scope, Timestamp};

#[derive(Default)]
pub(super) struct Lifts {
    /// The prefixes that were denied until each recent change. Some cache may still have their records from then.
    former_prefixes: Vec<(Timestamp, PrefixSet)>,
    /// When each prefix was last allowed again. An origin's `cache_duration` is unknown, so none is forgotten.
    times: BTreeMap<Prefix, Timestamp>,
    /// The time of the lift of each track whose publisher is being asked. Each has a [`Timer::Lift`].
    questions: BTreeMap<TrackId, Timestamp>,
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
                let join = forwarder.get_supply().store[id].join;
                forwarder.withhold_groups(id, join);
                if !forwarder.get_supply().store[id].is_ended {
                    // Later groups of the denied period may be on their way.
                    forwarder.set_lift_pending(context, id, true);
                    self.start_question(context, id, context.now);
                }
            }
        }
        if !prefixes.is_empty() {
            self.former_prefixes.push((context.now, prefixes));
        }
    }

    fn start_question(&mut self, context: &mut Context, id: TrackId, lifted_at: Timestamp) {
        self.questions.insert(id, lifted_at);
        context.start_timer(Timer::Lift(id), Duration::ZERO);
    }

    /// Keeps a `SEEK` for an age from reaching into a lifted denial. That of a relay is limited only at the origin.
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
        let Some(id) =
            store.find(path, epoch).filter(|id| lifted_at + store[*id].get_age(context.now) > context.now)
        else {
            return;
        };
        if store[id].get_join_time(context.now) <= lifted_at {
            forwarder.withhold_groups(id, store[id].join);
        } else {
            // Its readers may be failing over, and need the groups after the lift.
            self.start_question(context, id, lifted_at);
        }
    }

    /// Handles [`Timer::Lift`]. Only a publisher has the times of publication.
    pub fn send_question(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        let Some(&lifted_at) = self.questions.get(&id) else { return };
        let (supply, age) = (forwarder.get_supply(), context.now.duration_since(lifted_at));
        let routes = (supply.upstreams.iter_classes())
            .flat_map(|class| supply.iter_selected_routes(id, class))
            .filter(|route| route.scope.has_records());
        let route = routes.max_by_key(|route| route.state);
        if age >= get_max_age(context) {
            self.remove_track(context, id);
        } else {
            context.start_timer(Timer::Lift(id), context.timers.unusable_timeout);
        }
        match route.filter(|_| age < get_max_age(context)) {
            Some(route) => {
                let track = &supply.store[id];
                let body = QueryBody::Seek {
                    path: track.path.clone(),
                    epoch: track.epoch,
                    target: SeekTarget::Age(age),
                };
                context
                    .try_send_query(route.slot, Query::new(to_query_id(lifted_at), route.scope, body).into());
            }
            // No record is on its way.
            None => forwarder.set_lift_pending(context, id, false),
        }
    }

    /// Handles a `POSITION` that answers a question of this relay.
    pub fn handle_answer(&mut self, context: &mut Context, forwarder: &mut Forwarder, answer: &Query) {
        if let QueryBody::Position { path, epoch, start, is_retained, .. } = &answer.body
            && let Some(id) = forwarder.get_supply().store.find(path, *epoch)
            && self.questions.get(&id).is_some_and(|lifted_at| to_query_id(*lifted_at) == answer.query_id)
        {
            self.remove_track(context, id);
            if *is_retained {
                forwarder.withhold_groups(id, *start);
            }
            forwarder.set_lift_pending(context, id, false);
        }
    }

    pub fn remove_track(&mut self, context: &mut Context, id: TrackId) {
        if self.questions.remove(&id).is_some() {
            context.timer_table.stop(Timer::Lift(id));
        }
    }
}
