//! Derives the local origin's claims from its tracks (R5).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::claims::{ClaimList, MAX_CLAIM_BYTES, MAX_CLAIMS, count_claim_bytes};
use crate::{Path, Prefix, PrefixSet, Timestamp};

/// A claim outlives its last track by one to two intervals.
pub const EXPIRY_INTERVAL: Duration = Duration::from_secs(15);
/// A track's exact claim omits its last segments, typically the camera and the rendition.
const OMITTED_SEGMENT_COUNT: usize = 2;
/// Shorter prefixes, such as `/league`, are typically shared by all origins.
pub const MIN_CLAIM_DEPTH: usize = 2;

pub enum ClaimChange {
    Append(Prefix),
    /// The list reached a limit, and these wider or fewer claims replace it.
    Compact(PrefixSet),
    /// Claims expired or became narrower.
    Expire(PrefixSet),
}

pub struct LocalClaims {
    /// The union of the local claim list.
    claims: PrefixSet,
    /// The number of live tracks for each exact claim.
    track_counts: BTreeMap<Prefix, usize>,
    /// Claims within which an exact claim lost its last track in the current interval.
    recent_claims: PrefixSet,
    pub deadline: Timestamp,
}

impl LocalClaims {
    pub fn new() -> Self {
        Self {
            claims: PrefixSet::new(),
            track_counts: BTreeMap::new(),
            recent_claims: PrefixSet::new(),
            deadline: Timestamp::MAX,
        }
    }

    /// Returns the change that makes the local claim `list` cover `path`, if it does not.
    pub fn add_track(&mut self, path: &Path, list: &ClaimList) -> Option<ClaimChange> {
        let claim = compute_exact_claim(path);
        let track_count = self.track_counts.entry(claim.clone()).or_default();
        *track_count += 1;
        if *track_count > 1 || !self.claims.insert(claim.clone()) {
            return None;
        }
        let prefixes = list.get_prefixes();
        if prefixes.len() < MAX_CLAIMS
            && count_claim_bytes(prefixes.iter().chain([&claim])) <= MAX_CLAIM_BYTES
        {
            return Some(ClaimChange::Append(claim));
        }
        self.claims = self.compact_claims();
        Some(ClaimChange::Compact(self.claims.clone()))
    }

    pub fn remove_track(&mut self, now: Timestamp, path: &Path) {
        let claim = compute_exact_claim(path);
        let Some(track_count) = self.track_counts.get_mut(&claim) else { return };
        *track_count -= 1;
        if *track_count == 0 {
            self.track_counts.remove(&claim);
            let covering_claim = self.claims.find_covering(&claim).expect("claims cover every track");
            self.recent_claims.insert(covering_claim.clone());
            self.deadline = self.deadline.min(now + EXPIRY_INTERVAL);
        }
    }

    /// Replaces each claim that is not recent by the exact claims within it, if they fit.
    pub fn handle_timeout(&mut self, now: Timestamp) -> Option<ClaimChange> {
        if now < self.deadline {
            return None;
        }
        let recent_claims = std::mem::take(&mut self.recent_claims);
        self.deadline = if recent_claims.is_empty() { Timestamp::MAX } else { now + EXPIRY_INTERVAL };
        let mut set = SizedSet::new(self.claims.clone());
        for claim in self.claims.iter().filter(|claim| recent_claims.find_overlapping(claim).is_none()) {
            // No claim of the iterator contains another, so a truncated list has no headroom.
            set.replace_within(claim, self.iter_exact_claims(claim).take(MAX_CLAIMS));
            if !set.has_headroom() && set.prefixes.find_overlapping(claim).is_some() {
                set.replace_within(claim, [claim]);
            }
        }
        let previous_claims = std::mem::replace(&mut self.claims, set.prefixes);
        (previous_claims != self.claims).then(|| ClaimChange::Expire(self.claims.clone()))
    }

    /// Merges claims below `/`. If that is not enough, drops those without tracks, then claims `/`.
    fn compact_claims(&mut self) -> PrefixSet {
        let mut set = SizedSet::new(self.claims.clone());
        for ancestor in list_shared_ancestors(&set.prefixes) {
            set.replace_within(&ancestor, [&ancestor]);
            if set.has_headroom() {
                return set.prefixes;
            }
        }
        for claim in set.prefixes.clone().iter() {
            if self.iter_exact_claims(claim).next().is_none() {
                set.replace_within(claim, []);
                self.recent_claims.remove_within(claim);
            }
        }
        if set.has_headroom() { set.prefixes } else { PrefixSet::all() }
    }

    /// Iterates over the exact claims within `prefix` that no other exact claim contains.
    fn iter_exact_claims<'a>(&'a self, prefix: &'a Prefix) -> impl Iterator<Item = &'a Prefix> {
        let find_from = |start: &Prefix| Some(self.track_counts.range::<Prefix, _>(start..).next()?.0);
        std::iter::successors(find_from(prefix), move |claim| find_from(&claim.to_upper_bound()))
            .take_while(|claim| prefix.contains(claim))
    }
}

/// Returns the claim that covers `path` while no limit applies.
pub fn compute_exact_claim(path: &Path) -> Prefix {
    match path.segments().count() {
        ..=MIN_CLAIM_DEPTH => path.clone(),
        depth => path.truncate((depth - OMITTED_SEGMENT_COUNT).max(MIN_CLAIM_DEPTH)),
    }
}

/// Lists the prefixes below `/` that contain several claims: deepest first, then by claim count.
fn list_shared_ancestors(claims: &PrefixSet) -> Vec<Prefix> {
    let mut groups = BTreeMap::new();
    for claim in claims.iter() {
        for (depth, key) in claim.ancestor_keys().enumerate().skip(1) {
            if key != claim.as_key() {
                groups.entry(key).or_insert((depth, 0, claim)).1 += 1;
            }
        }
    }
    let mut groups: Vec<_> = groups.into_values().filter(|(_, claim_count, _)| *claim_count > 1).collect();
    groups.sort_by_key(|&(depth, claim_count, _)| Reverse((depth, claim_count)));
    groups.into_iter().map(|(depth, _, claim)| claim.truncate(depth)).collect()
}

/// A prefix set and its encoded size.
struct SizedSet {
    prefixes: PrefixSet,
    byte_count: usize,
}

impl SizedSet {
    fn new(prefixes: PrefixSet) -> Self {
        Self { byte_count: count_claim_bytes(prefixes.iter()), prefixes }
    }

    /// Returns whether a quarter of each limit is free, which amortises sending the whole list.
    fn has_headroom(&self) -> bool {
        self.prefixes.len() <= MAX_CLAIMS / 4 * 3 && self.byte_count <= MAX_CLAIM_BYTES / 4 * 3
    }

    /// Replaces the members within `prefix` by `members`, which are sorted and lie within it.
    fn replace_within<'a>(&mut self, prefix: &Prefix, members: impl IntoIterator<Item = &'a Prefix>) {
        self.byte_count -= count_claim_bytes(&self.prefixes.remove_within(prefix));
        let added = members.into_iter().filter(|member| self.prefixes.insert((*member).clone()));
        self.byte_count += count_claim_bytes(added);
    }
}
