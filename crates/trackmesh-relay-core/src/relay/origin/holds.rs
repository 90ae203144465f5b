//! Which local tracks are held, because a greater source of their path is or may be live (S2).

use crate::InterestClass;
use crate::Path;
use crate::Scope;
use crate::Source;
use crate::Timestamp;
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::relay::forwarder::Forwarder;
use crate::relay::inbound_state::InboundState;
use crate::responder::TrackProvider;
use crate::source::OVERLAP_TIMEOUT;
use crate::store::Rank;
use crate::store::TrackId;
use crate::timer::Timer;
use std::collections::BTreeSet;
use std::time::Duration;

#[derive(Debug, Default)]
pub(in crate::relay) struct Holds {
    /// The epochs of the paths that have several. Entries of [`List::Running`] may be outdated.
    lists: BTreeSet<(Path, List, Rank, TrackId)>,
    /// Each with the time at which the track's last hold ended.
    keys: HashMap<TrackId, (Path, Rank, Timestamp)>,
    /// The new local tracks whose paths another origin has yet to list. Each has a [`Timer::Hold`].
    unlisted_tracks: BTreeSet<TrackId>,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum List {
    /// It is live or held at some origin, and has not ended.
    Running,
    /// It has a local publisher, has not ended, and has no greater running epoch.
    Sending,
    /// It is held, or will be when its [`Timer::Hold`] expires.
    Preempted,
}

fn get_availability(inbound_state: &InboundState, id: TrackId) -> Availability {
    inbound_state.get_availability(id, Scope::ANY.with_class(InterestClass::ROUTES_ONLY))
}

impl Holds {
    pub fn remove_track(&mut self, context: &mut Context, id: TrackId) {
        if let Some((path, rank, _)) = self.keys.remove(&id) {
            [List::Running, List::Sending, List::Preempted]
                .iter()
                .for_each(|list| _ = self.lists.remove(&(path.clone(), *list, rank, id)));
        }
        self.unlisted_tracks.remove(&id);
        context.timer_table.stop(Timer::Hold(id));
    }

    /// Holds track `id` until [`Self::finish_listing`], for at most `timeout`.
    pub(super) fn await_listing(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        id: TrackId,
        timeout: Duration,
    ) {
        self.unlisted_tracks.insert(id);
        context.start_timer(Timer::Hold(id), timeout);
        forwarder.set_held(context, id, true);
    }

    pub(super) fn finish_listing(&mut self, context: &mut Context, id: TrackId) {
        if self.unlisted_tracks.contains(&id) {
            context.start_timer(Timer::Hold(id), Duration::ZERO);
        }
    }

    /// Handles [`Timer::Hold`].
    pub fn handle_timeout(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        self.unlisted_tracks.remove(&id);
        self.apply_hold(context, forwarder, id);
    }

    /// Holds track `id` if it is in [`List::Preempted`], and otherwise releases it.
    fn apply_hold(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        if self.unlisted_tracks.contains(&id) {
            return;
        }
        let mut is_preempted = false;
        if let Some((path, rank, released_at)) = self.keys.get_mut(&id) {
            is_preempted = self.lists.contains(&(path.clone(), List::Preempted, *rank, id));
            if forwarder.get_inbound_state().is_held[id] {
                *released_at = context.now;
            }
        }
        context.timer_table.stop(Timer::Hold(id));
        forwarder.set_held(context, id, is_preempted);
    }

    pub(super) fn update_track(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        let store = &forwarder.get_inbound_state().store;
        if store[id].path_id.is_none() && !self.keys.contains_key(&id) {
            return;
        }
        let (path, initial) =
            (store[id].path.clone(), store[id].path_id.and_then(|path_id| store.get_initial_track(path_id)));
        for id in initial.filter(|initial| !self.keys.contains_key(initial)).into_iter().chain([id]) {
            self.index_track(context, forwarder, id);
        }
        let greatest = self.find_greatest_rank(forwarder.get_inbound_state(), &path);
        let released = Vec::from_iter(
            self.iter_list(&path, List::Preempted).rev().take_while(|entry| Some(entry.0) >= greatest),
        );
        for (rank, id) in released {
            self.lists.remove(&(path.clone(), List::Preempted, rank, id));
            self.lists.insert((path.clone(), List::Sending, rank, id));
            self.apply_hold(context, forwarder, id);
        }
        let preempted =
            Vec::from_iter(self.iter_list(&path, List::Sending).take_while(|entry| Some(entry.0) < greatest));
        for (rank, id) in preempted {
            self.lists.remove(&(path.clone(), List::Sending, rank, id));
            self.lists.insert((path.clone(), List::Preempted, rank, id));
            // Subscribers play a running track until they have switched.
            match self.find_live_start(context.now, forwarder.get_inbound_state(), id) {
                Some(time) if context.now >= time + OVERLAP_TIMEOUT => {
                    context.start_timer(Timer::Hold(id), 2 * OVERLAP_TIMEOUT)
                }
                _ => self.apply_hold(context, forwarder, id),
            }
        }
    }

    /// Returns since when track `id` has been live at this origin.
    fn find_live_start(
        &self,
        now: Timestamp,
        inbound_state: &InboundState,
        id: TrackId,
    ) -> Option<Timestamp> {
        let track = &inbound_state.store[id];
        let slot = inbound_state.find_publisher(id).filter(|_| {
            !inbound_state.is_held[id] && get_availability(inbound_state, id) == Availability::Live
        })?;
        let sending_since = inbound_state.stall_detector.find_sending_start(slot, track)?;
        Some(sending_since.max(self.keys[&id].2).max(now.saturating_sub(track.get_age(now))))
    }

    fn index_track(&mut self, context: &mut Context, forwarder: &mut Forwarder, id: TrackId) {
        let (inbound_state, track) =
            (forwarder.get_inbound_state(), &forwarder.get_inbound_state().store[id]);
        let (path, rank, _) =
            self.keys.entry(id).or_insert_with(|| (track.path.clone(), track.get_rank(), Timestamp::ZERO));
        let to_key = |list| (path.clone(), list, *rank, id);
        match get_availability(inbound_state, id) >= Availability::Held {
            true => self.lists.insert(to_key(List::Running)),
            false => self.lists.remove(&to_key(List::Running)),
        };
        if track.is_ended || inbound_state.find_publisher(id).is_none() {
            self.lists.remove(&to_key(List::Sending));
            self.lists.remove(&to_key(List::Preempted));
            self.apply_hold(context, forwarder, id);
        } else if !self.lists.contains(&to_key(List::Preempted)) {
            self.lists.insert(to_key(List::Sending));
        }
    }

    fn find_greatest_rank(&mut self, inbound_state: &InboundState, path: &Path) -> Option<Rank> {
        loop {
            let (rank, id) = self.iter_list(path, List::Running).next_back()?;
            if get_availability(inbound_state, id) >= Availability::Held {
                return Some(rank);
            }
            self.lists.remove(&(path.clone(), List::Running, rank, id));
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
