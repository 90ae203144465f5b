//! Deriving upstream interest from downstream interest (R6).

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::scans::Scan;
use super::supply::Supply;
use crate::context::Context;
use crate::routing::Router;
use crate::wire::Edit;
use crate::{OriginId, Prefix};

/// The downstream interest of one plane, with nested prefixes kept. The `UpstreamSelector` holds its union.
#[derive(Debug, Default)]
pub(super) struct Demand {
    /// For each remote origin and prefix: how many neighbours want it, plus one if any client does.
    counts: BTreeMap<(OriginId, Prefix), usize>,
    client_prefixes: BTreeMap<Prefix, ClientPrefix>,
}

#[derive(Debug, Default)]
struct ClientPrefix {
    client_count: usize,
    /// The remote origins whose claims overlap the prefix, sorted.
    origins: SmallVec<[OriginId; 2]>,
}

impl Demand {
    /// Returns the remote origins that a client's `prefix` expands to.
    pub fn get_origins(&self, prefix: &Prefix) -> &[OriginId] {
        self.client_prefixes.get(prefix).map_or(&[], |entry| &entry.origins)
    }

    /// Additions come first, so that coverage common to both sets never leaves the union.
    pub fn apply_edit(&mut self, context: &mut Context, supply: &mut Supply, router: &Router, edit: &Edit) {
        let Some(origin) = edit.origin.get_origin() else {
            edit.add.iter().for_each(|prefix| self.add_client_prefix(context, supply, router, prefix));
            edit.remove.iter().for_each(|prefix| self.remove_client_prefix(context, supply, prefix));
            return;
        };
        if origin != supply.local_origin {
            edit.add.iter().for_each(|prefix| self.increment_count(context, supply, origin, prefix));
            edit.remove.iter().for_each(|prefix| self.decrement_count(context, supply, origin, prefix));
        }
    }

    fn add_client_prefix(
        &mut self,
        context: &mut Context,
        supply: &mut Supply,
        router: &Router,
        prefix: &Prefix,
    ) {
        let entry = self.client_prefixes.entry(prefix.clone()).or_default();
        entry.client_count += 1;
        if entry.client_count == 1 {
            entry.origins = router
                .find_origins(prefix)
                .into_iter()
                .filter(|origin| *origin != supply.local_origin)
                .collect();
            for origin in entry.origins.clone() {
                self.increment_count(context, supply, origin, prefix);
            }
        }
    }

    fn remove_client_prefix(&mut self, context: &mut Context, supply: &mut Supply, prefix: &Prefix) {
        let entry = self.client_prefixes.get_mut(prefix).expect("a removed prefix was added");
        entry.client_count -= 1;
        if entry.client_count == 0 {
            for origin in std::mem::take(&mut entry.origins) {
                self.decrement_count(context, supply, origin, prefix);
            }
            self.client_prefixes.remove(prefix);
        }
    }

    /// Expands the clients' prefixes again after the claims of `origin` have changed.
    pub fn apply_claims(
        &mut self,
        context: &mut Context,
        supply: &mut Supply,
        router: &Router,
        origin: OriginId,
    ) {
        if self.client_prefixes.is_empty() {
            return;
        }
        let mut overlapping = BTreeSet::new();
        for claim in router.get_claims(origin).iter().flat_map(|claims| claims.iter()) {
            let ancestors = claim.ancestor_keys().filter_map(|key| self.client_prefixes.get_key_value(key));
            let descendants =
                self.client_prefixes.range::<Prefix, _>(claim..).take_while(|entry| claim.contains(entry.0));
            overlapping.extend(ancestors.chain(descendants).map(|entry| entry.0.clone()));
        }
        let counted = self.list_counted_within(origin, &Prefix::root());
        for prefix in overlapping.iter().chain(&counted) {
            let Some(ClientPrefix { origins, .. }) = self.client_prefixes.get_mut(prefix) else { continue };
            match (origins.binary_search(&origin), overlapping.contains(prefix)) {
                (Err(index), true) => {
                    origins.insert(index, origin);
                    self.increment_count(context, supply, origin, prefix);
                }
                (Ok(index), false) => {
                    origins.remove(index);
                    self.decrement_count(context, supply, origin, prefix);
                    supply.scans.start(context, &supply.store, Scan::Refresh, origin, prefix.to_range());
                }
                _ => {}
            }
        }
    }

    fn increment_count(
        &mut self,
        context: &mut Context,
        supply: &mut Supply,
        origin: OriginId,
        prefix: &Prefix,
    ) {
        *self.counts.entry((origin, prefix.clone())).or_default() += 1;
        supply.upstreams.add_interest(context, &mut supply.fan_in, origin, prefix);
    }

    fn decrement_count(
        &mut self,
        context: &mut Context,
        supply: &mut Supply,
        origin: OriginId,
        prefix: &Prefix,
    ) {
        let key = (origin, prefix.clone());
        let count = self.counts.get_mut(&key).expect("a removed prefix was added");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&key);
            if supply.upstreams.remove_interest(context, &mut supply.fan_in, origin, prefix) {
                self.list_counted_within(origin, prefix).iter().for_each(|nested| {
                    supply.upstreams.add_interest(context, &mut supply.fan_in, origin, nested)
                });
            }
        }
    }

    fn list_counted_within(&self, origin: OriginId, prefix: &Prefix) -> Vec<Prefix> {
        let keys = self.counts.range((origin, prefix.clone())..).map(|(key, _)| key);
        keys.take_while(|key| key.0 == origin && prefix.contains(&key.1)).map(|key| key.1.clone()).collect()
    }
}
