//! Which tracks a session must next be told about, in bounded slices (E5).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, Range};

use rangemap::RangeSet;
use smallvec::SmallVec;

use crate::budget::SLICE_LENGTH;
use crate::interest::InterestSet;
use crate::store::{TrackId, TrackKey, TrackStore, to_key_range};
use crate::{Path, Prefix, PrefixSet, Scope};

/// A shorter round is no longer than the search for a recent listing.
const MIN_OVERTAKEN_LISTINGS: usize = 8;
/// Exceeds the joins of one link within one round trip through a busy upstream.
const MAX_RECENT_LISTINGS: usize = 32;

pub(super) type ScopedPrefix = (Scope, Prefix);

/// The pending route changes of one session. Each prefix that awaits `SYNCED` has a listing. They
/// are served in round-robin order, so that a small listing does not wait behind a large one. Every other slice is for
/// one of the newest, so that a join does not wait behind the hundreds of a failover either.
#[derive(Debug, Default)]
pub(super) struct Listings {
    by_prefix: BTreeMap<ScopedPrefix, Box<Listing>>,
    /// The listings that have output.
    runnable: BTreeSet<ScopedPrefix>,
    last_served: Option<ScopedPrefix>,
    /// The newest listings, oldest first.
    recent: VecDeque<ScopedPrefix>,
    /// Where the round continues, while `last_served` is one of `recent` that has gone ahead of its turn.
    round_position: Option<ScopedPrefix>,
    /// Tracks that may need a withdrawal, or an announcement within a synced prefix.
    changed_tracks: BTreeSet<TrackId>,
    /// The parts of the track index that unfinished listings have examined, and that have been covered since.
    /// The listing of a prefix that replaces theirs skips these.
    examined_keys: RangeSet<(Scope, TrackKey)>,
    /// The `new_tracks` of replaced listings, which may lie within `examined_keys`.
    inherited_tracks: BTreeSet<TrackId>,
    /// The tracks that are being examined.
    slice: VecDeque<TrackId>,
    /// How many tracks at the front of `slice` are sorted epochs.
    sorted_count: usize,
}

#[derive(Debug)]
struct Listing {
    /// The part of the track index still to examine, apart from the synced prefixes in it.
    keys: Option<Range<TrackKey>>,
    /// Tracks that became live after the listing began.
    new_tracks: BTreeSet<TrackId>,
    /// Whether part of the prefix was already synced, and so uses `Listings::changed_tracks`.
    is_partly_synced: bool,
    /// Whether it skips some of `Listings::examined_keys`, and so uses `Listings::inherited_tracks`.
    is_partly_examined: bool,
    /// The prefix's origins, once they have all been found synced.
    synced_scopes: Option<SmallVec<[Scope; 2]>>,
}

fn to_scoped_keys(scope: Scope, keys: Range<TrackKey>) -> Range<(Scope, TrackKey)> {
    (scope, keys.start)..(scope, keys.end)
}

impl Listings {
    pub fn len(&self) -> usize {
        self.by_prefix.len()
    }

    pub fn contains(&self, key: &ScopedPrefix) -> bool {
        self.by_prefix.contains_key(key)
    }

    pub fn remove(&mut self, key: &ScopedPrefix) {
        self.by_prefix.remove(key);
        self.runnable.remove(key);
        if let Some(index) = self.recent.iter().rposition(|other| other == key) {
            self.recent.remove(index);
        }
        if self.by_prefix.is_empty() {
            // An empty tree keeps its root, which would have left the CPU cache by the next edit.
            (self.by_prefix, self.runnable, self.recent, self.examined_keys) = Default::default();
        }
    }

    /// Removes the listing of a prefix that an edit has removed. The listings that replace it continue its work.
    pub fn remove_replaced(&mut self, key: &ScopedPrefix) {
        if self.is_partly_examined(key)
            && let Some(Listing { new_tracks, .. }) = self.by_prefix.get_mut(key).map(Box::as_mut)
        {
            if new_tracks.len() > self.inherited_tracks.len() {
                std::mem::swap(new_tracks, &mut self.inherited_tracks);
            }
            self.inherited_tracks.extend(new_tracks.iter());
        }
        self.remove(key);
    }

    /// Follows the loss of coverage of `paths`, which must not be empty.
    pub fn forget_examined_paths(&mut self, scope: Scope, paths: &Range<Path>) {
        if !self.examined_keys.is_empty() {
            self.examined_keys.remove(to_scoped_keys(scope, to_key_range(paths.clone())));
        }
    }

    fn is_partly_examined(&self, (scope, prefix): &ScopedPrefix) -> bool {
        !self.examined_keys.is_empty()
            && self.examined_keys.overlaps(&to_scoped_keys(*scope, to_key_range(prefix.to_range())))
    }

    /// Starts the listing of an added prefix, unless it has one or `synced` covers it.
    pub fn insert(&mut self, key: ScopedPrefix, synced: &PrefixSet) {
        let is_partly_synced = synced.overlaps(&key.1);
        if !(is_partly_synced && synced.covers(&key.1)) {
            let keys = Some(to_key_range(key.1.to_range()));
            let is_partly_examined = self.is_partly_examined(&key);
            self.runnable.insert(key.clone());
            if self.by_prefix.len() >= MIN_OVERTAKEN_LISTINGS {
                self.recent.drain(..(self.recent.len() + 1).saturating_sub(MAX_RECENT_LISTINGS));
                self.recent.push_back(key.clone());
            }
            self.by_prefix.entry(key).or_insert(Box::new(Listing {
                keys,
                new_tracks: BTreeSet::new(),
                is_partly_synced,
                is_partly_examined,
                synced_scopes: None,
            }));
        }
    }

    /// Lets the listing of `scope` finish. Returns whether there is one.
    pub fn allow_synced(&mut self, key: ScopedPrefix, scopes: &[Scope]) -> bool {
        let Some(listing) = self.by_prefix.get_mut(&key) else { return false };
        listing.synced_scopes = Some(scopes.into());
        self.runnable.insert(key);
        true
    }

    #[inline]
    pub fn has_output(&self) -> bool {
        !(self.slice.is_empty()
            && self.changed_tracks.is_empty()
            && self.inherited_tracks.is_empty()
            && self.runnable.is_empty())
    }

    pub fn insert_changed_track(&mut self, id: TrackId) {
        self.changed_tracks.insert(id);
    }

    /// Adds a newly live track to the listing of the unsynced `scope`.
    pub fn insert_listed_track(&mut self, key: ScopedPrefix, id: TrackId) {
        // A prefix that a partly applied edit removes may be unsynced without a listing.
        let Some(listing) = self.by_prefix.get_mut(&key) else { return self.insert_changed_track(id) };
        // A listing with new tracks is runnable already.
        if listing.new_tracks.insert(id) && listing.new_tracks.len() == 1 {
            self.runnable.insert(key);
        }
    }

    /// Starts a slice unless one is in progress: some changed tracks, and some of the next listing.
    /// Returns the number of synced prefixes and examined ranges that it has skipped.
    pub fn fill_slice(&mut self, store: &TrackStore, synced: &InterestSet) -> usize {
        if !self.slice.is_empty() {
            return 0;
        }
        self.last_served = self.select_listing();
        let (slice, mut skipped_count) = (&mut self.slice, 0);
        if let Some(key) = &self.last_served {
            let listing = self.by_prefix.get_mut(key).expect("a runnable listing exists");
            // New tracks are known to be live, whereas the index may hold thousands that are not.
            let new_count = SLICE_LENGTH / if listing.keys.is_none() { 1 } else { 2 };
            slice.extend(std::iter::from_fn(|| listing.new_tracks.pop_first()).take(new_count));
            while skipped_count < SLICE_LENGTH
                && let Some(remaining) = listing.keys.take()
            {
                let end = remaining.end.clone();
                let gap = self.examined_keys.gaps(&to_scoped_keys(key.0, remaining)).next();
                let Some(Range { start: (_, start), end: (_, gap_end) }) = gap else { break };
                let find_synced =
                    || synced.get(key.0).iter_range(&(start.0.clone()..gap_end.0.clone())).next();
                let synced_keys = listing
                    .is_partly_synced
                    .then(find_synced)
                    .flatten()
                    .map(|prefix| to_key_range(prefix.to_range()));
                let unsynced_end =
                    synced_keys.as_ref().map_or(&gap_end, |keys| &keys.start).max(&start).clone();
                let mut keys = store.get_index().iter_keys(key.0, start.clone()..unsynced_end);
                slice.extend(keys.by_ref().take(SLICE_LENGTH - slice.len()).map(|track| track.1));
                let next_key = keys.next().cloned();
                let is_full = next_key.is_some();
                let next_start = next_key.or(synced_keys.map(|keys| keys.end)).unwrap_or(gap_end);
                // The last slice is not recorded, so that a small listing costs no entry.
                if next_start < end {
                    let examined = to_scoped_keys(key.0, start..next_start.clone());
                    self.examined_keys.extend((!examined.is_empty()).then_some(examined));
                    listing.keys = Some(next_start..end);
                }
                if is_full {
                    break;
                }
                skipped_count += 1;
            }
        }
        slice.extend(std::iter::from_fn(|| self.changed_tracks.pop_first()).take(SLICE_LENGTH));
        slice.extend(std::iter::from_fn(|| self.inherited_tracks.pop_first()).take(SLICE_LENGTH));
        store.prefetch_tracks(slice.make_contiguous());
        skipped_count
    }

    fn select_listing(&mut self) -> Option<ScopedPrefix> {
        if self.round_position.is_none()
            && self.last_served.is_some()
            && let Some(key) = self.recent.iter().rfind(|key| self.runnable.contains(*key))
        {
            self.round_position = self.last_served.take();
            return Some(key.clone());
        }
        let start =
            self.round_position.take().or(self.last_served.take()).map_or(Bound::Unbounded, Bound::Excluded);
        self.runnable.range((start, Bound::Unbounded)).next().or(self.runnable.first()).cloned()
    }

    /// Returns the prefix of the listing that the slice serves, if it still has one. It is in the interest set.
    pub fn get_served_prefix(&self) -> Option<&ScopedPrefix> {
        self.last_served.as_ref().filter(|key| self.contains(key))
    }

    /// Returns the tracks of the slice, or only the first of them if it is partly examined.
    pub fn get_slice(&self) -> &[TrackId] {
        self.slice.as_slices().0
    }

    /// Returns the next track, and whether it comes from [`Self::prepend_epochs`].
    pub fn pop_track(&mut self) -> Option<(TrackId, bool)> {
        let is_sorted = self.sorted_count > 0;
        self.sorted_count -= usize::from(is_sorted);
        Some((self.slice.pop_front()?, is_sorted))
    }

    /// Counts the tracks from [`Self::prepend_epochs`] that have yet to be popped.
    pub fn count_sorted_epochs(&self) -> usize {
        self.sorted_count
    }

    /// Makes the sorted epochs `ids` of one path the next tracks of the slice.
    pub fn prepend_epochs(&mut self, ids: &[TrackId]) {
        ids.iter().rev().for_each(|id| self.slice.push_front(*id));
        self.sorted_count += ids.len();
    }

    /// Ends the slice if it is empty. Returns the listing's scope and `synced_origins` if it has no more tracks.
    pub fn finish_slice(&mut self) -> Option<(ScopedPrefix, SmallVec<[Scope; 2]>)> {
        let key = self.last_served.as_ref().filter(|_| self.slice.is_empty())?;
        let listing = self.by_prefix.get_mut(key)?;
        let awaits_changes = (listing.is_partly_synced && !self.changed_tracks.is_empty())
            || (listing.is_partly_examined && !self.inherited_tracks.is_empty());
        if awaits_changes || listing.keys.is_some() || !listing.new_tracks.is_empty() {
            return None;
        }
        self.runnable.remove(key);
        Some((key.clone(), listing.synced_scopes.take()?))
    }
}
