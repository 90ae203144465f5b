//! The edits in one input of one session. An input may hold hundreds, so the role sees only their net
//! effect, and does the work that grows with the number of origins once.

use std::collections::{BTreeMap, BTreeSet};

use crate::wire::Edit;
use crate::{OriginId, Prefix};

#[derive(Debug, Default)]
pub(super) struct EditBatch(BTreeMap<OriginId, NetEdit>);

#[derive(Debug, Default)]
struct NetEdit {
    remove: Vec<Prefix>,
    add: BTreeSet<Prefix>,
}

impl EditBatch {
    pub fn push_edit(&mut self, edit: Edit) {
        let net = self.0.entry(edit.origin).or_default();
        net.remove.extend(edit.remove.into_iter().filter(|prefix| !net.add.remove(prefix)));
        net.add.extend(edit.add);
    }

    /// Returns one edit for each origin. A prefix that was removed and added again is in both lists,
    /// because its listing has restarted.
    pub fn take_edits(&mut self) -> impl Iterator<Item = Edit> + use<> {
        let net_edits = std::mem::take(&mut self.0).into_iter();
        net_edits.map(|(origin, net)| Edit { origin, remove: net.remove, add: Vec::from_iter(net.add) })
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
            batch.push_edit(Edit::between(&narrow_set, &wide_set));
            batch.push_edit(Edit::between(&wide_set, &narrow_set));
        }

        let expected = Edit { origin: OriginId::ANY, remove: vec![narrow.clone()], add: vec![narrow] };
        assert_eq!(Vec::from_iter(batch.take_edits()), [expected]);
    }
}
