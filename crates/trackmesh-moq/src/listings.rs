//! The announced broadcasts, and their listing for each scope that viewers have, which those viewers share.
//!
//! It repeats the table of the MoQ library, because a cursor of that takes 2 KB for each broadcast.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use moq_net::{Hop, Path, PathOwned, origin};
use parking_lot::Mutex;
use tokio::sync::watch;

/// How long a change is kept for viewers that have yet to read it. It exceeds the longest break that a session survives.
const MAX_CHANGE_AGE: Duration = Duration::from_secs(60);

/// The hops of an announcement. All gateways share the last, and an earlier one only tells it from the previous announcement.
pub(crate) type Route = Arc<[Hop]>;

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(crate) enum Format {
    /// Has the number of the draft.
    Lite(u64),
    Transport,
}

/// Its names are absolute.
#[derive(Clone, Eq, Ord, PartialEq, PartialOrd)]
struct Scope {
    root: PathOwned,
    /// The subtrees that are granted, at or below `root`.
    prefixes: Vec<PathOwned>,
    includes_hidden: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Listings(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    routes: BTreeMap<Box<str>, Route>,
    listings: BTreeMap<Arc<Scope>, (Weak<Listing>, Arc<SharedState>)>,
    /// The scopes of `listings`, by each of their prefixes.
    scopes: BTreeMap<Box<str>, BTreeSet<Arc<Scope>>>,
}

pub(crate) struct Listing {
    listings: Listings,
    scope: Arc<Scope>,
    state: Arc<SharedState>,
}

/// Receivers are notified of each change.
type SharedState = watch::Sender<State>;

/// One announcement of a broadcast, from its start to its retraction.
#[derive(Clone)]
pub(crate) struct Entry {
    /// Increases with each announcement of the listing.
    pub serial: u64,
    pub suffix: PathOwned,
    pub hops: Route,
}

#[derive(Clone)]
pub(crate) enum Change {
    /// A new entry, or another route for one.
    Announcement(Entry),
    Retraction(Entry),
}

/// The start of an announcement stream.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub messages: Bytes,
    /// Those of its entries, in the order of `messages`, which is ascending.
    pub serials: Arc<[u64]>,
    /// That of the first change that it lacks.
    pub change_index: u64,
}

#[derive(Default)]
pub(crate) struct State {
    entries: BTreeMap<u64, Entry>,
    serials: HashMap<PathOwned, u64>,
    next_serial: u64,
    changes: VecDeque<(Instant, Change)>,
    first_change_index: u64,
    /// Those of the current entries, by format.
    snapshots: Mutex<HashMap<Format, Snapshot>>,
}

/// A viewer has not read a change for [`MAX_CHANGE_AGE`].
pub(crate) struct ExpiredChange;

/// Returns the entries of `map` whose name is `name`, above it or below it. The longest ancestors come first.
fn iter_overlapping<'a, T>(
    map: &'a BTreeMap<Box<str>, T>,
    name: &'a str,
) -> impl Iterator<Item = (&'a str, &'a T)> {
    let first_descendant = if name.is_empty() { "\0".into() } else { format!("{name}/") };
    let descendants = map
        .range(first_descendant.into_boxed_str()..)
        .take_while(move |(other, _)| Path::new(other).has_prefix(name));
    iter_ancestors(name)
        .filter_map(|ancestor| map.get_key_value(ancestor))
        .chain(descendants)
        .map(|(name, value)| (&**name, value))
}

/// Returns `name`, and then each shorter prefix down to the empty one.
fn iter_ancestors(name: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(name), |name| {
        (!name.is_empty()).then(|| name.rsplit_once('/').map_or("", |(parent, _)| parent))
    })
}

impl Listings {
    /// Announces the broadcast `name`, or retracts it if `route` is `None`.
    pub(crate) fn set_route(&self, name: &str, route: Option<Route>) {
        let (name, Table { routes, listings, scopes }) = (Path::new(name), &mut *self.0.lock());
        match route {
            Some(route) => routes.insert(name.as_str().into(), route),
            None => routes.remove(name.as_str()),
        };
        for scope in iter_overlapping(scopes, name.as_str()).flat_map(|(_, scopes)| scopes) {
            listings[scope].1.send_if_modified(|state| {
                let change = scope
                    .find_route(routes, &name)
                    .and_then(|(suffix, route)| state.update_entry(suffix, route));
                change.map(|change| state.push_change(change)).is_some()
            });
        }
    }

    /// Returns the listing of all that `origin` has. Each of its patterns must be a subtree.
    pub(crate) fn open_listing(&self, origin: &origin::Consumer, includes_hidden: bool) -> Arc<Listing> {
        let root = origin.root().to_owned();
        let prefixes = origin.allowed().iter().map(|pattern| root.join(pattern.head())).collect();
        let (scope, Table { routes, listings, scopes }) =
            (Arc::new(Scope { root, prefixes, includes_hidden }), &mut *self.0.lock());
        if let Some(listing) = listings.get(&scope).and_then(|(listing, _)| listing.upgrade()) {
            return listing;
        }
        let mut state = State::default();
        for prefix in &scope.prefixes {
            scopes.entry(prefix.as_str().into()).or_default().insert(scope.clone());
            for (name, _) in iter_overlapping(routes, prefix.as_str()) {
                scope
                    .find_route(routes, &Path::new(name))
                    .map(|(suffix, route)| state.update_entry(suffix, route));
            }
        }
        let listing = Arc::new(Listing {
            listings: self.clone(),
            scope: scope.clone(),
            state: SharedState::new(state).into(),
        });
        listings.insert(scope, (Arc::downgrade(&listing), listing.state.clone()));
        listing
    }
}

impl Scope {
    /// Returns the suffix under which `name`, which overlaps one of the prefixes, is listed, with the route that this has.
    /// An announcement covers the names below it, so the longest one above the root is listed as the empty suffix.
    /// As in the MoQ library, a segment below a prefix that begins with a dot hides a name.
    fn find_route(
        &self,
        routes: &BTreeMap<Box<str>, Route>,
        name: &Path,
    ) -> Option<(PathOwned, Option<Route>)> {
        let Some(suffix) = name.strip_prefix(&self.root).filter(|suffix| !suffix.is_empty()) else {
            let route = iter_ancestors(self.root.as_str()).find_map(|ancestor| routes.get(ancestor));
            return Some((PathOwned::default(), route.cloned()));
        };
        let mut rests = self.prefixes.iter().filter_map(|prefix| name.strip_prefix(prefix));
        let is_hidden = rests.any(|rest| rest.parts().any(|part| part.starts_with('.')));
        (self.includes_hidden || !is_hidden).then(|| (suffix.to_owned(), routes.get(name.as_str()).cloned()))
    }
}

impl Listing {
    pub(crate) fn watch_changes(&self) -> watch::Receiver<State> {
        self.state.subscribe()
    }

    /// `encode_entries` is called once for all viewers with the same `format`, until the next change.
    pub(crate) fn get_snapshot(
        &self,
        format: Format,
        encode_entries: impl FnOnce(Vec<&Entry>) -> Vec<u8>,
    ) -> Snapshot {
        let State { entries, changes, first_change_index, snapshots, .. } = &*self.state.borrow();
        let encode_snapshot = || Snapshot {
            messages: encode_entries(entries.values().collect()).into(),
            serials: entries.keys().copied().collect(),
            change_index: *first_change_index + changes.len() as u64,
        };
        snapshots.lock().entry(format).or_insert_with(encode_snapshot).clone()
    }

    /// Returns `None` if change `index` has yet to happen.
    pub(crate) fn get_change(&self, index: u64) -> Result<Option<Change>, ExpiredChange> {
        let state = self.state.borrow();
        let offset = index.checked_sub(state.first_change_index).ok_or(ExpiredChange)?;
        Ok(state.changes.get(offset as usize).map(|(_, change)| change.clone()))
    }
}

impl State {
    /// Returns `None` if the listing already has that route, or lacks the entry that `route` retracts.
    fn update_entry(&mut self, suffix: PathOwned, route: Option<Route>) -> Option<Change> {
        let Some(hops) = route else {
            return self.entries.remove(&self.serials.remove(&suffix)?).map(Change::Retraction);
        };
        let serial = *self.serials.entry(suffix.clone()).or_insert(self.next_serial);
        self.next_serial += 1;
        let entry = Entry { serial, suffix, hops };
        let previous = self.entries.insert(serial, entry.clone());
        previous.is_none_or(|previous| previous.hops != entry.hops).then_some(Change::Announcement(entry))
    }

    fn push_change(&mut self, change: Change) {
        let now = Instant::now();
        self.snapshots.get_mut().clear();
        while self.changes.pop_front_if(|(time, _)| now - *time > MAX_CHANGE_AGE).is_some() {
            self.first_change_index += 1;
        }
        self.changes.push_back((now, change));
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        let Table { listings, scopes, .. } = &mut *self.listings.0.lock();
        if listings.get(&self.scope).is_none_or(|(listing, _)| listing.strong_count() > 0) {
            return;
        }
        listings.remove(&self.scope);
        for prefix in &self.scope.prefixes {
            if scopes
                .get_mut(prefix.as_str())
                .is_some_and(|scopes| scopes.remove(&self.scope) && scopes.is_empty())
            {
                scopes.remove(prefix.as_str());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use moq_net::{Pattern, Patterns, kio};

    use super::*;

    const NAMES: [&str; 9] = ["", "a", "a/b", "a/b/c", "a/b-2", "a/bc", "a/.b/c", "a/d/e", "z"];

    /// The MoQ library, which serves the tracks of these names, is the reference.
    #[tokio::test]
    async fn lists_what_a_cursor_of_the_library_has_after_each_change() {
        let (origin, listings) =
            (crate::origin::spawn_origin(Hop::random(), Default::default()), Listings::default());
        let scopes = [
            ("", &[""][..]),
            ("a", &[""]),
            ("a/b/c", &[""]),
            ("", &["a/b", "a/d/e/f"]),
            ("a", &[".b", "bc"]),
        ];
        let views = scopes.map(|(root, prefixes)| {
            let patterns =
                Patterns::from_iter(prefixes.iter().map(|prefix| Pattern::subtree(prefix).unwrap()));
            origin.consume().scope(root, &patterns).unwrap()
        });
        let old_listings = views.each_ref().map(|view| listings.open_listing(view, false));
        let mut routes = HashMap::new();
        for step in 1..100 {
            let (name, hop) = (NAMES[step * step % 31 % NAMES.len()], Hop::new(step as u64).unwrap());
            if routes.remove(name).is_none() {
                let route = origin::Route::default().with_hops(vec![hop].try_into().unwrap());
                routes.insert(name, origin.dynamic(name, route).unwrap());
            }
            listings.set_route(name, routes.contains_key(name).then(|| [hop].into()));

            for (view, old_listing) in views.iter().zip(&old_listings) {
                let (mut cursor, mut expected) = (view.announced(), BTreeMap::new());
                while let std::task::Poll::Ready(Some(update)) = cursor.poll_next(&kio::Waiter::noop()) {
                    expected.insert(update.prefix, update.route.hops.as_slice()[0]);
                }
                let copy = Listings::default();
                copy.0.lock().routes = listings.0.lock().routes.clone();
                for listing in [old_listing, &copy.open_listing(view, false)] {
                    let state = listing.state.borrow();
                    let actual = state.entries.values().map(|entry| (entry.suffix.clone(), entry.hops[0]));
                    assert_eq!(BTreeMap::from_iter(actual), expected, "step {step}, root {}", view.root());
                }
            }
        }
        drop(old_listings);
        assert!(listings.0.lock().scopes.is_empty());
    }
}
