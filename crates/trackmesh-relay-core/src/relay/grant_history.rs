//! The recent grants of each publisher. An ended track may complete under one that a renewal has replaced, while
//! that token is valid. The publisher thus gains nothing that it would not have had without the renewal.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::context::Context;
use crate::slot::Slot;
use crate::{Grant, Path, Timestamp, TokenIdentity};

/// Bounds the memory of a publisher that renews its token often.
const MAX_GRANT_COUNT: usize = 8;

/// For each session, the newest first, each with the end of its validity.
#[derive(Debug, Default)]
pub(super) struct GrantHistory(BTreeMap<Slot, VecDeque<(Grant, Timestamp)>>);

impl GrantHistory {
    /// The grants that it replaces last for at most as long as the publisher can retain a record (D9).
    pub fn insert_grant(&mut self, context: &Context, slot: Slot, grant: Grant) {
        let grants = self.0.entry(slot).or_default();
        grants.iter_mut().for_each(|entry| entry.1 = entry.1.min(context.now + context.timers.retention * 2));
        let deadline = context.now + grant.lifetime.unwrap_or(Duration::MAX);
        grants.push_front((grant, deadline));
        grants.truncate(MAX_GRANT_COUNT);
    }

    pub fn covers_path(&self, now: Timestamp, slot: Slot, path: &Path) -> bool {
        let mut grants = self.0.get(&slot).into_iter().flatten();
        grants.any(|(grant, deadline)| now < *deadline && grant.publish.covers(path))
    }

    /// Removes the grants whose token no longer `is_accepted`.
    pub fn retain_grants(&mut self, is_accepted: impl Fn(&TokenIdentity) -> bool) {
        self.0.values_mut().for_each(|grants| grants.retain(|(grant, _)| is_accepted(&grant.identity)));
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.0.remove(&slot);
    }
}
