//! The announcements below one prefix, kept once for all viewers that may see the same ones.
//!
//! A cursor of the MoQ library copies every route, which takes 1.3 KB for each broadcast.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use moq_net::{Hop, PathOwned, Patterns, announce, kio, origin};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::AbortHandle;

use super::wire::Draft;

/// How long a change is kept for viewers that have yet to read it. It exceeds the longest break that a session survives.
const MAX_CHANGE_AGE: Duration = Duration::from_secs(60);

/// The root of a listing, and the names below it that are granted.
type Scope = (PathOwned, Patterns);

#[derive(Clone, Default)]
pub(crate) struct SharedListings(Arc<Mutex<HashMap<Scope, Weak<SharedListing>>>>);

pub(super) struct SharedListing {
    listings: SharedListings,
    scope: Scope,
    own_hop: Hop,
    state: Mutex<State>,
    changes: watch::Sender<()>,
    task: AbortHandle,
}

/// One announcement of a broadcast, from its start to its retraction.
#[derive(Clone)]
pub(super) struct Entry {
    /// Increases with each announcement of the listing.
    pub serial: u64,
    pub suffix: PathOwned,
    /// All gateways share a route's last hop. An earlier one only tells this announcement from the last.
    pub first_hop: Hop,
    pub cost: origin::Cost,
}

#[derive(Clone)]
pub(super) enum Change {
    /// A new entry, or another route for one.
    Announcement(Entry),
    Retraction(Entry),
}

/// The start of an announcement stream.
#[derive(Clone)]
pub(super) struct Snapshot {
    pub messages: Bytes,
    /// Those of its entries, in the order of `messages`, which is ascending.
    pub serials: Arc<[u64]>,
    /// That of the first change that it lacks.
    pub change_index: u64,
}

struct State {
    cursor: announce::Consumer,
    entries: BTreeMap<u64, Entry>,
    serials: HashMap<PathOwned, u64>,
    next_serial: u64,
    changes: VecDeque<(Instant, Change)>,
    first_change_index: u64,
    /// Those of the current entries.
    snapshots: HashMap<Draft, Snapshot>,
}

/// A viewer has not read a change for [`MAX_CHANGE_AGE`].
pub(super) struct ExpiredChange;

impl SharedListings {
    /// Returns the listing of all that `origin` has.
    pub(super) fn open_listing(&self, origin: &origin::Consumer) -> Arc<SharedListing> {
        let (scope, mut listings) = ((origin.root().to_owned(), origin.allowed()), self.0.lock());
        if let Some(listing) = listings.get(&scope).and_then(Weak::upgrade) {
            return listing;
        }
        let (entries, serials, next_serial, changes, first_change_index, snapshots) = Default::default();
        let cursor = origin.announced();
        let mut state =
            State { cursor, entries, serials, next_serial, changes, first_change_index, snapshots };
        state.apply_updates(&kio::Waiter::noop());
        state.changes = VecDeque::new();
        let listing = Arc::new_cyclic(|listing: &Weak<SharedListing>| {
            let listing = listing.clone();
            // The task is on this thread, so it first runs once the listing exists.
            let task = tokio::spawn(kio::wait(move |waiter| {
                listing.upgrade().inspect(|listing| listing.follow_cursor(waiter));
                Poll::<()>::Pending
            }));
            let (listings, scope, changes) = (self.clone(), scope.clone(), watch::Sender::new(()));
            SharedListing {
                listings,
                scope,
                own_hop: origin.hop(),
                state: state.into(),
                changes,
                task: task.abort_handle(),
            }
        });
        listings.insert(scope, Arc::downgrade(&listing));
        listing
    }
}

impl SharedListing {
    fn follow_cursor(&self, waiter: &kio::Waiter) {
        if self.state.lock().apply_updates(waiter) {
            self.changes.send_replace(());
        }
    }

    pub(super) fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    pub(super) fn get_snapshot(&self, draft: Draft) -> Snapshot {
        let State { entries, changes, first_change_index, snapshots, .. } = &mut *self.state.lock();
        let encode_snapshot = || {
            let mut messages = draft.encode_header(self.own_hop, entries.values().map(|entry| &entry.suffix));
            for Entry { suffix, first_hop, cost, .. } in
                entries.values().filter(|_| !draft.has_initial_list())
            {
                messages.extend(draft.encode_announcement(suffix, None, *cost, [*first_hop, self.own_hop]));
            }
            let change_index = *first_change_index + changes.len() as u64;
            Snapshot { messages: messages.into(), serials: entries.keys().copied().collect(), change_index }
        };
        snapshots.entry(draft).or_insert_with(encode_snapshot).clone()
    }

    /// Returns `None` if change `index` has yet to happen.
    pub(super) fn get_change(&self, index: u64) -> Result<Option<Change>, ExpiredChange> {
        let state = self.state.lock();
        let offset = index.checked_sub(state.first_change_index).ok_or(ExpiredChange)?;
        Ok(state.changes.get(offset as usize).map(|(_, change)| change.clone()))
    }
}

impl State {
    /// Returns whether there were any.
    fn apply_updates(&mut self, waiter: &kio::Waiter) -> bool {
        let (now, old_count) = (Instant::now(), self.changes.len());
        while let Poll::Ready(Some(update)) = self.cursor.poll_next(waiter) {
            let change = if update.kind.is_active() {
                let serial = *self.serials.entry(update.prefix.clone()).or_insert(self.next_serial);
                self.next_serial += 1;
                let first_hop = update.route.hops.as_slice().last().copied().unwrap_or(Hop::UNKNOWN);
                let entry = Entry { serial, suffix: update.prefix, first_hop, cost: update.route.cost };
                self.entries.insert(serial, entry.clone());
                Some(Change::Announcement(entry))
            } else {
                self.serials
                    .remove(&update.prefix)
                    .and_then(|serial| self.entries.remove(&serial))
                    .map(Change::Retraction)
            };
            self.changes.extend(change.map(|change| (now, change)));
        }
        if self.changes.len() == old_count {
            return false;
        }
        self.snapshots.clear();
        while self.changes.pop_front_if(|(time, _)| now - *time > MAX_CHANGE_AGE).is_some() {
            self.first_change_index += 1;
        }
        true
    }
}

impl Drop for SharedListing {
    fn drop(&mut self) {
        self.task.abort();
        let mut listings = self.listings.0.lock();
        if listings.get(&self.scope).is_some_and(|listing| listing.strong_count() == 0) {
            listings.remove(&self.scope);
        }
    }
}
