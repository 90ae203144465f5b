//! Which local tracks are held, because a greater source of their path is live (S2).

use crate::InterestClass;
use crate::Path;
use crate::Scope;
use crate::Source;
use crate::Timestamp;
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::relay::forwarder::Forwarder;
use crate::relay::supply::Supply;
use crate::responder::TrackProvider;
use crate::source::OVERLAP_TIMEOUT;
use crate::store::Rank;
use crate::store::TrackId;
use crate::timer::Timer;
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(in crate::relay) struct Holds {
    /// The epochs of the paths that have several. Entries of [`List::Live`] may be outdated.
    lists: BTreeSet<(Path, List, Rank, TrackId)>,
    /// Each with the time at which the track last entered [`List::Live`].
    keys: HashMap<TrackId, (Path, Rank, Timestamp)>,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum List {
    /// It is live at some origin, and has not ended.
    Live,
    /// It has a local publisher, has not ended, and has no greater live epoch.
    Sending,
    /// It is held, or will be when its [`Timer::Hold`] expires.
    Preempted,
}

fn is_live(supply: &Supply, id: TrackId) -> bool {
    supply.get_availability(id, Scope::ANY.with_class(InterestClass::ROUTES_ONLY)) == Availability::Live
}

impl Holds {
    pub fn remove_track(&mut self, context: &mut Context, id: TrackId) {
        if let Some((path, rank, _)) = self.keys.remove(&id) {
            [List::Live, List::Sending, List::Preempted]
                .iter()
                .for_each(|list| _ = self.lists.remove(&(path.clone(), *list, rank, id)));
            context.timer_table.stop(Timer::Hold(id));
        }
    }

    pub(super) fn update_track(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        let store = &forwarder.get_supply().store;
        if store[id].path_id.is_none() && !self.keys.contains_key(&id) {
            return;
        }
        let (path, initial) =
            (store[id].path.clone(), store[id].path_id.and_then(|path_id| store.get_initial_track(path_id)));
        for id in initial.filter(|initial| !self.keys.contains_key(initial)).into_iter().chain([id]) {
            self.index_track(context, forwarder, id);
        }
        let greatest = self.find_greatest_rank(forwarder.get_supply(), &path);
        let released = Vec::from_iter(
            self.iter_list(&path, List::Preempted).rev().take_while(|entry| Some(entry.0) >= greatest),
        );
        for (rank, id) in released {
            self.lists.remove(&(path.clone(), List::Preempted, rank, id));
            self.lists.insert((path.clone(), List::Sending, rank, id));
            forwarder.set_held(context, id, false);
        }
        let preempted =
            Vec::from_iter(self.iter_list(&path, List::Sending).take_while(|entry| Some(entry.0) < greatest));
        for (rank, id) in preempted {
            self.lists.remove(&(path.clone(), List::Sending, rank, id));
            self.lists.insert((path.clone(), List::Preempted, rank, id));
            // Subscribers play a running track until they have switched.
            match !is_live(forwarder.get_supply(), id) || context.now < self.keys[&id].2 + OVERLAP_TIMEOUT {
                true => forwarder.set_held(context, id, true),
                false => context.start_timer(Timer::Hold(id), 2 * OVERLAP_TIMEOUT),
            }
        }
    }

    fn index_track(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        let (supply, track) = (forwarder.get_supply(), &forwarder.get_supply().store[id]);
        let is_new = !self.keys.contains_key(&id);
        let started_at = context.now.saturating_sub(track.get_age(context.now));
        let (path, rank, live_since) =
            self.keys.entry(id).or_insert_with(|| (track.path.clone(), track.get_rank(), started_at));
        let to_key = |list| (path.clone(), list, *rank, id);
        if !is_live(supply, id) {
            self.lists.remove(&to_key(List::Live));
        } else if self.lists.insert(to_key(List::Live)) && !is_new {
            *live_since = context.now;
        }
        if track.is_ended || supply.find_publisher(id).is_none() {
            self.lists.remove(&to_key(List::Sending));
            self.lists.remove(&to_key(List::Preempted));
            forwarder.set_held(context, id, false);
        } else if !self.lists.contains(&to_key(List::Preempted)) {
            self.lists.insert(to_key(List::Sending));
        }
    }

    fn find_greatest_rank(&mut self, supply: &Supply, path: &Path) -> Option<Rank> {
        loop {
            let (rank, id) = self.iter_list(path, List::Live).next_back()?;
            if is_live(supply, id) {
                return Some(rank);
            }
            self.lists.remove(&(path.clone(), List::Live, rank, id));
        }
    }

    fn iter_list(
        &self,
        path: &Path,
        list: List,
    ) -> impl DoubleEndedIterator<Item = (Rank, TrackId)> + use<'_> {
        let keys = (path.clone(), list, Rank::default(), TrackId::default())
            ..=(path.clone(), list, (Source::MAX, u64::MAX), TrackId::MAX);
        self.lists.range(keys).map(|key| (key.2, key.3))
    }
}
