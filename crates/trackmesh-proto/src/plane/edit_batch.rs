//! The edits in one input of one session. An input may hold thousands, so they share all work that
//! grows with the number of tracks or origins.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use crate::wire::Edit;
use crate::{OriginId, Path, Prefix, PrefixSet};

#[derive(Debug, Default)]
pub(super) struct EditBatch(BTreeMap<OriginId, NetEdit>);

#[derive(Debug, Default)]
struct NetEdit {
    remove: Vec<Prefix>,
    add: BTreeSet<Prefix>,
    /// Only output activates a route, so these paths have no active route until the input ends.
    uncovered_paths: RangeSet<Path>,
}

impl EditBatch {
    /// Adds `edit`, whose result is `interest`. Returns the paths that it uncovers and no earlier edit did.
    pub fn push_edit(&mut self, edit: Edit, interest: &PrefixSet) -> Vec<Range<Path>> {
        let (net, mut new_ranges) = (self.0.entry(edit.origin).or_default(), Vec::new());
        for prefix in edit.remove {
            for range in interest.list_uncovered_ranges(&prefix).into_iter().filter(|range| !range.is_empty())
            {
                new_ranges.extend(net.uncovered_paths.gaps(&range));
                net.uncovered_paths.insert(range);
            }
            if !net.add.remove(&prefix) {
                net.remove.push(prefix);
            }
        }
        net.add.extend(edit.add);
        new_ranges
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

    #[test]
    fn merges_repeated_widening_and_narrowing() {
        let [wide, narrow] = ["/league", "/league/match-17"].map(|prefix| prefix.parse::<Prefix>().unwrap());
        let [wide_set, narrow_set] = [&wide, &narrow].map(|prefix| PrefixSet::from_iter([prefix.clone()]));
        let (mut batch, mut ranges) = (EditBatch::default(), Vec::new());
        for _ in 0..3 {
            ranges.extend(batch.push_edit(Edit::between(&narrow_set, &wide_set), &wide_set));
            ranges.extend(batch.push_edit(Edit::between(&wide_set, &narrow_set), &narrow_set));
        }

        assert_eq!(ranges, narrow_set.list_uncovered_ranges(&wide));
        let expected = Edit { origin: OriginId::ANY, remove: vec![narrow.clone()], add: vec![narrow] };
        assert_eq!(Vec::from_iter(batch.take_edits()), [expected]);
        assert_eq!(batch.push_edit(Edit::between(&wide_set, &narrow_set), &narrow_set), ranges);
    }
}
