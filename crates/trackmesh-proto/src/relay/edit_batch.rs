//! The edits in one input of one session. An input may hold hundreds, so the role sees only their net
//! effect, and does the work that grows with the number of origins once.

use std::collections::{BTreeMap, BTreeSet};

use crate::slot::Slot;
use crate::wire::Edit;
use crate::{OriginFilter, Prefix};

#[derive(Debug, Default)]
pub(super) struct EditBatch(BTreeMap<(Slot, OriginFilter), NetEdit>);

#[derive(Debug, Default)]
struct NetEdit {
    remove: Vec<Prefix>,
    add: BTreeSet<Prefix>,
}

impl EditBatch {
    pub fn push_edit(&mut self, slot: Slot, edit: Edit) {
        let net = self.0.entry((slot, edit.origin)).or_default();
        net.remove.extend(edit.remove.into_iter().filter(|prefix| !net.add.remove(prefix)));
        net.add.extend(edit.add);
    }

    /// Returns one edit for each origin. A prefix that was removed and added again is in both lists,
    /// because its listing has restarted.
    pub fn take_edits(&mut self, slot: Slot) -> impl Iterator<Item = Edit> {
        let net_edits = self.0.extract_if(.., move |key, _| key.0 == slot);
        net_edits.map(|((_, origin), net)| Edit { origin, remove: net.remove, add: Vec::from_iter(net.add) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PrefixSet;

    #[test]
    fn merges_repeated_widening_and_narrowing() {
        let [wide, narrow] = ["/league", "/league/match-17"].map(|prefix| prefix.parse::<Prefix>().unwrap());
        let [wide_set, narrow_set] = [&wide, &narrow].map(|prefix| PrefixSet::from_iter([prefix.clone()]));
        let mut batch = EditBatch::default();
        for _ in 0..3 {
            batch.push_edit(Slot(0), Edit::between(&narrow_set, &wide_set));
            batch.push_edit(Slot(0), Edit::between(&wide_set, &narrow_set));
        }

        let expected = Edit { origin: OriginFilter::ANY, remove: vec![narrow.clone()], add: vec![narrow] };
        assert_eq!(Vec::from_iter(batch.take_edits(Slot(0))), [expected]);
    }
}
