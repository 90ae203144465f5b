//! The relay's routes-only interest around each local track, in the other origins that claim it (S2).

use std::collections::BTreeMap;

use crate::context::Context;
use crate::relay::demand::Change;
use crate::relay::forwarder::Forwarder;
use crate::routing::{Router, compute_exact_claim};
use crate::store::TrackId;
use crate::{Limits, Path, Prefix};

/// A watched prefix takes one demand entry for each origin that overlaps it, so it is budgeted this many.
const ENTRIES_PER_PREFIX: usize = 1024;
/// Keeps the first prefixes exact under a small `max_relay_entries`.
const MIN_TIER_LENGTH: usize = 16;

#[derive(Debug, Default)]
pub(super) struct LocalWatch {
    /// For each exact claim: its number of local tracks, and the watched prefix that contains it.
    claims: BTreeMap<Prefix, (usize, Prefix)>,
    /// For each watched prefix: its number of `claims`.
    claim_counts: BTreeMap<Prefix, usize>,
    /// For each watched prefix that another origin has yet to list: the tracks that wait for that.
    unsynced_prefixes: BTreeMap<Prefix, Vec<TrackId>>,
}

impl LocalWatch {
    pub fn count_local_track(
        &mut self,
        context: &mut Context,
        forwarder: &mut Forwarder,
        router: &Router,
        path: &Path,
        change: Change,
    ) {
        let claim = compute_exact_claim(path);
        let changed_prefix = match change {
            Change::Add => self.add_track(&context.limits, claim),
            Change::Remove => self.remove_track(&claim),
        };
        let Some(prefix) = changed_prefix else { return };
        let local_origin = forwarder.get_inbound_state().local_origin;
        if change == Change::Remove {
            self.unsynced_prefixes.remove(&prefix);
        } else if !router.is_prefix_resolved(&prefix) || router.has_other_origin(&prefix, local_origin) {
            self.unsynced_prefixes.insert(prefix.clone(), Vec::new());
        }
        forwarder.change_local_watch(context, prefix, change);
    }

    /// Makes the counted track `id` wait for [`Self::mark_synced`]. Returns false if its `path` is already listed.
    pub fn insert_waiting_track(&mut self, id: TrackId, path: &Path) -> bool {
        let (_, prefix) = &self.claims[&compute_exact_claim(path)];
        self.unsynced_prefixes.get_mut(prefix).map(|ids| ids.push(id)).is_some()
    }

    /// Returns the tracks that have waited for `prefix`. Some may have been freed.
    pub fn mark_synced(&mut self, prefix: &Prefix) -> Vec<TrackId> {
        self.unsynced_prefixes.remove(prefix).unwrap_or_default()
    }

    /// Returns the prefix that enters the watch, if any.
    fn add_track(&mut self, limits: &Limits, claim: Prefix) -> Option<Prefix> {
        if let Some((track_count, _)) = self.claims.get_mut(&claim) {
            *track_count += 1;
            return None;
        }
        // Each tier has shorter prefixes than the last, which bounds the watch at `3 * tier_length + 1`.
        let tier_length = (limits.max_relay_entries / ENTRIES_PER_PREFIX).max(MIN_TIER_LENGTH);
        let prefix = match self.claim_counts.len() / tier_length {
            0 => claim.clone(),
            1 => claim.truncate(2),
            2 => claim.truncate(1),
            _ => Prefix::root(),
        };
        self.claims.insert(claim, (1, prefix.clone()));
        let claim_count = self.claim_counts.entry(prefix.clone()).or_default();
        *claim_count += 1;
        (*claim_count == 1).then_some(prefix)
    }

    /// Returns the prefix that leaves the watch, if any.
    fn remove_track(&mut self, claim: &Prefix) -> Option<Prefix> {
        let (track_count, _) = self.claims.get_mut(claim).expect("a removed track was added");
        *track_count -= 1;
        if *track_count > 0 {
            return None;
        }
        let (_, prefix) = self.claims.remove(claim)?;
        let claim_count = self.claim_counts.get_mut(&prefix).expect("the prefix of a claim is watched");
        *claim_count -= 1;
        if *claim_count > 0 {
            return None;
        }
        self.claim_counts.remove(&prefix);
        Some(prefix)
    }
}
