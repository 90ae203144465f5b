//! An edge's filter: the prefixes whose origins it asks its neighbours for (R10).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::local_claims::MIN_CLAIM_DEPTH;
use super::message::Entry;
use super::neighbour_table::NeighbourIndex;
use super::origin::OriginIndex;
use super::{Router, RoutingEvent};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::{Prefix, Timestamp};

/// Beyond this many, an edge adds only `/`. It then needs much of the table anyway.
pub const MAX_FILTER_PREFIXES: usize = 2048;
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
/// A prefix is removed once this many sweeps in a row have found it unused.
const MAX_IDLE_SWEEPS: u8 = 2;
/// How long the first answer waits for the others. Without them, R1 selects another hub than the other edges, and each
/// such hub pulls its own copy of the tracks.
pub const MARKER_TIMEOUT: Duration = Duration::from_millis(10);
/// Bounds the changes in one message, and thereby its size.
const MAX_MESSAGE_CHANGES: usize = MAX_MESSAGE_BYTES / 2 / (crate::limits::MAX_PATH_BYTES + 8);

struct FilterEntry {
    /// The version of the filter that has added it.
    version: u64,
    added_at: Timestamp,
    idle_sweep_count: u8,
}

#[derive(Default)]
pub struct Filter {
    /// One may contain another.
    entries: BTreeMap<Prefix, FilterEntry>,
    /// Counts the additions.
    version: u64,
    /// The version whose paths have arrived, and that whose claims have too.
    answered_version: u64,
    resolved_version: u64,
    /// The version whose known origins clients may use. It is at least `resolved_version`.
    usable_version: u64,
    /// A later version that a neighbour with the whole table has answered, and the end of its wait for the others.
    partial_answer: Option<(u64, Timestamp)>,
    sweep_deadline: Option<Timestamp>,
}

impl Filter {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get_deadline(&self) -> Timestamp {
        let deadlines =
            self.partial_answer.map(|(_, deadline)| deadline).into_iter().chain(self.sweep_deadline);
        deadlines.min().unwrap_or(Timestamp::MAX)
    }

    /// Returns the first version that covered `prefix`.
    fn find_version(&self, prefix: &Prefix) -> Option<u64> {
        prefix.ancestor_keys().filter_map(|key| self.entries.get(key)).map(|entry| entry.version).min()
    }
}

/// The state of this relay's filter at one neighbour.
#[derive(Default)]
pub struct SentFilter {
    /// Each prefix, and whether it is added. `FILTER_END` follows the last.
    changes: VecDeque<(Prefix, bool)>,
    pub answered_version: u64,
}

impl SentFilter {
    pub fn has_output(&self) -> bool {
        !self.changes.is_empty()
    }
}

/// Iterates over the values whose prefix contains `prefix` or lies within it.
pub fn iter_overlapping<'a, T>(
    entries: &'a BTreeMap<Prefix, T>,
    prefix: &'a Prefix,
) -> impl Iterator<Item = &'a T> {
    let within = entries.range::<Prefix, _>(prefix..).take_while(|(key, _)| prefix.contains(key));
    prefix.ancestor_keys().filter_map(|key| entries.get(key)).chain(within.map(|(_, value)| value))
}

/// Returns the prefix that a filter has for `prefix`. A viewer who changes the camera of a match needs no other.
fn compute_filter_prefix(prefix: &Prefix) -> Prefix {
    prefix.truncate(prefix.segments().count().min(MIN_CLAIM_DEPTH))
}

impl Router {
    /// Returns whether this relay gets only the origins in its filter.
    pub fn is_edge(&self) -> bool {
        self.is_edge
    }

    /// Returns whether this relay gets the origins that overlap `prefix`, or has asked for them.
    pub fn is_prefix_requested(&self, prefix: &Prefix) -> bool {
        !self.is_edge || self.filter.find_version(prefix).is_some()
    }

    /// Returns whether [`Self::find_origins`] is as complete for `prefix` as at the neighbours.
    pub fn is_prefix_resolved(&self, prefix: &Prefix) -> bool {
        !self.is_edge
            || self.filter.find_version(prefix).is_some_and(|version| version <= self.filter.resolved_version)
    }

    /// Returns whether interest in `prefix` may go to the origins that are known. A slow neighbour may yet add others.
    pub fn is_prefix_usable(&self, prefix: &Prefix) -> bool {
        !self.is_edge
            || self.filter.find_version(prefix).is_some_and(|version| version <= self.filter.usable_version)
    }

    /// Returns since when the filter has had all of its prefixes that overlap `prefix`.
    pub fn find_filter_time(&self, prefix: &Prefix) -> Option<Timestamp> {
        iter_overlapping(&self.filter.entries, prefix).map(|entry| entry.added_at).max()
    }

    /// Asks every neighbour for the origins that overlap `prefix`. [`RoutingEvent::FilterAnswered`] follows.
    pub fn request_prefix(&mut self, now: Timestamp, prefix: &Prefix) {
        if !self.is_prefix_requested(prefix) {
            self.renew_filter_prefix(now, prefix);
        }
    }

    /// Handles [`RoutingEvent::FilterSweepDue`]. `find_used_prefix` returns the first prefix of a client in a range.
    ///
    /// It also adds the used prefixes that only a wider one covers, so that this one can be removed.
    pub fn sweep_filter(
        &mut self,
        now: Timestamp,
        has_transit_interest: bool,
        find_used_prefix: impl Fn(&Range<Prefix>) -> Option<Prefix>,
    ) {
        self.filter.entries.values_mut().for_each(|entry| entry.idle_sweep_count += 1);
        if self.check_demotion(now, has_transit_interest) {
            self.renew_filter_prefix(now, &Prefix::root());
        }
        let mut range = Prefix::root().to_range();
        for index in 0..=MAX_FILTER_PREFIXES {
            let Some(prefix) = find_used_prefix(&range).map(|prefix| compute_filter_prefix(&prefix)) else {
                break;
            };
            range.start = prefix.to_upper_bound();
            self.renew_filter_prefix(now, &if index < MAX_FILTER_PREFIXES { prefix } else { Prefix::root() });
        }
        let idle_entries =
            self.filter.entries.extract_if(.., |_, entry| entry.idle_sweep_count == MAX_IDLE_SWEEPS);
        for (prefix, _) in Vec::from_iter(idle_entries) {
            self.queue_filter_change(&prefix, false);
        }
        self.schedule_filter_sweep(now);
    }

    /// Adds the filter's prefix for `prefix`, or marks it as used.
    fn renew_filter_prefix(&mut self, now: Timestamp, prefix: &Prefix) {
        let (filter, mut prefix) = (&mut self.filter, compute_filter_prefix(prefix));
        if filter.len() >= MAX_FILTER_PREFIXES && !filter.entries.contains_key(&prefix) {
            prefix = Prefix::root();
        }
        if let Some(entry) = filter.entries.get_mut(&prefix) {
            entry.idle_sweep_count = 0;
            return;
        }
        filter.version += 1;
        filter.entries.insert(
            prefix.clone(),
            FilterEntry { version: filter.version, added_at: now, idle_sweep_count: 0 },
        );
        self.queue_filter_change(&prefix, true);
        self.schedule_filter_sweep(now);
        self.has_edge_changes = true;
    }

    fn schedule_filter_sweep(&mut self, now: Timestamp) {
        if self.filter.len() > 0 {
            self.filter.sweep_deadline.get_or_insert(now + SWEEP_INTERVAL);
        }
    }

    fn queue_filter_change(&mut self, prefix: &Prefix, is_added: bool) {
        let servers = self.neighbours.iter().filter(|(_, neighbour)| neighbour.serves_filters);
        for index in Vec::from_iter(servers.map(|(index, _)| index)) {
            self.neighbours[index].sent_filter.changes.push_back((prefix.clone(), is_added));
            self.neighbours.mark_writable(index);
        }
    }

    /// Queues the whole filter for a new neighbour.
    pub(super) fn queue_filter(&mut self, index: NeighbourIndex) {
        let neighbour = &mut self.neighbours[index];
        if neighbour.serves_filters {
            neighbour.sent_filter.changes =
                self.filter.entries.keys().map(|prefix| (prefix.clone(), true)).collect();
        }
    }

    pub(super) fn encode_filter(&mut self, index: NeighbourIndex, body: &mut Vec<u8>) {
        let changes = &mut self.neighbours[index].sent_filter.changes;
        let change_count = changes.len().min(MAX_MESSAGE_CHANGES);
        changes
            .drain(..change_count)
            .for_each(|(prefix, is_added)| Entry::Filter { prefix, is_added }.encode(body));
        if change_count > 0 && changes.is_empty() {
            changes.shrink_to(super::IDLE_QUEUE_CAPACITY);
            Entry::FilterEnd { version: self.filter.version }.encode(body);
        }
    }

    pub(super) fn handle_filter_timeout(&mut self, now: Timestamp) {
        if let Some((version, _)) = self.filter.partial_answer.take_if(|(_, deadline)| *deadline <= now) {
            self.raise_usable_version(version);
        }
        if self.filter.sweep_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.events.push_back(RoutingEvent::FilterSweepDue);
        }
    }

    /// Follows the markers, and the changes of the neighbours that owe them.
    pub(super) fn update_answered_version(&mut self, now: Timestamp) {
        let iter_servers = || {
            let neighbours = self.neighbours.iter().map(|(_, neighbour)| neighbour);
            let servers = neighbours.filter(|neighbour| neighbour.is_usable && neighbour.serves_filters);
            servers.map(|server| (server.sent_filter.answered_version, server.transit.received_digest))
        };
        let filter = &mut self.filter;
        let common_version = iter_servers().map(|(version, _)| version).fold(filter.version, u64::min);
        filter.answered_version = filter.answered_version.max(common_version);
        // The answer of a neighbour with the whole table stands for those that reach the same origins.
        let tables = iter_servers()
            .filter_map(|(version, digest)| Some((version, digest.filter(|digest| !digest.is_stub)?)));
        let Some((version, best)) = tables.max_by_key(|(version, _)| *version) else { return };
        let version = version.min(filter.version);
        let others = iter_servers()
            .filter(|(_, digest)| digest.is_some_and(|digest| digest.reachability != best.reachability));
        let partial_version =
            others.map(|(version, _)| version).fold(version.min(filter.usable_version), u64::min);
        filter.answered_version = filter.answered_version.max(partial_version);
        if version > filter.usable_version {
            filter.partial_answer.get_or_insert((version, now + MARKER_TIMEOUT));
        }
    }

    /// An answer counts once no claims are outstanding. Returns whether one does now.
    pub(super) fn update_resolved_version(&mut self) -> bool {
        let is_resolved =
            self.filter.resolved_version < self.filter.answered_version && self.claims_request_count == 0;
        if is_resolved {
            self.filter.resolved_version = self.filter.answered_version;
            self.raise_usable_version(self.filter.resolved_version);
        }
        is_resolved
    }

    fn raise_usable_version(&mut self, version: u64) {
        let filter = &mut self.filter;
        filter.usable_version = filter.usable_version.max(version);
        filter.partial_answer.take_if(|(version, _)| *version <= filter.usable_version);
        self.events.push_back(RoutingEvent::FilterAnswered);
        self.has_edge_changes = true;
    }

    /// Returns whether no client can use `origin` yet, because its answer is incomplete.
    pub(super) fn is_origin_unresolved(&self, origin: OriginIndex) -> bool {
        let claims = self.origins[origin].claims.get_prefixes();
        let mut entries = claims.iter().flat_map(|claim| iter_overlapping(&self.filter.entries, claim));
        self.filter.usable_version < self.filter.version
            && entries.all(|entry| entry.version > self.filter.usable_version)
    }

    /// Returns whether this relay is an edge, and its filter overlaps no claim of `origin`.
    pub(super) fn is_outside_filter(&self, origin: OriginIndex) -> bool {
        let claims = self.origins[origin].claims.get_prefixes();
        self.is_edge
            && !claims.is_empty()
            && claims.iter().all(|claim| iter_overlapping(&self.filter.entries, claim).next().is_none())
    }
}
