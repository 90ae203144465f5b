//! The sliced cut against set operations.

use fastrand::Rng;

use super::{Cut, CutStep, InterestSet};
use crate::test_paths::list_paths;
use crate::wire::Edit;
use crate::{Path, PrefixSet, Scope};

const SCOPE: Scope = Scope::ANY;

fn choose_paths(rng: &mut Rng, paths: &[Path], max_count: usize) -> Vec<Path> {
    (0..rng.usize(..=max_count)).map(|_| paths[rng.usize(..paths.len())].clone()).collect()
}

fn to_interest_set(prefixes: &PrefixSet) -> InterestSet {
    let mut set = InterestSet::default();
    set.update(SCOPE, |set| *set = prefixes.clone());
    set
}

#[test]
fn cut_matches_the_set_operations() {
    let paths = list_paths();
    for seed in 0..20_000 {
        let rng = &mut Rng::with_seed(seed);
        let [old, target, listed] = [(); 3].map(|()| PrefixSet::from_iter(choose_paths(rng, &paths, 10)));
        let old_synced = old.intersect(&listed);
        let mut edit = Edit::between(SCOPE, &old, &target);
        for prefix in old.iter().filter(|prefix| target.contains(prefix) && rng.bool()) {
            edit.remove.push(prefix.clone());
            edit.add.push(prefix.clone());
        }
        for prefixes in [&mut edit.remove, &mut edit.add] {
            prefixes.extend(choose_paths(rng, &paths, usize::from(seed % 4 == 0)));
            rng.shuffle(prefixes);
        }
        let mut new = old.clone();
        let expected_result = new.apply_edit(&edit.remove, &edit.add);

        let (mut interest, mut synced) = (to_interest_set(&old), to_interest_set(&old_synced));
        let (mut cut, mut uncovered, mut reported) = (Cut::new(edit.clone()), Vec::new(), Edit::new(SCOPE));
        let result = loop {
            match cut.advance(&mut interest, &mut synced) {
                Ok(None) => {}
                Ok(Some(CutStep::Uncovered(range))) => uncovered.push(range),
                Ok(Some(CutStep::Added(prefix))) => reported.add.push(prefix),
                Ok(Some(CutStep::Removed(prefix))) => {
                    assert_eq!(reported.add, edit.add, "seed {seed}");
                    reported.remove.push(prefix);
                }
                Ok(Some(CutStep::Finished)) => break Ok(()),
                Err(error) => break Err(error),
            }
        };
        assert_eq!(result, expected_result, "seed {seed}");
        if result.is_err() {
            assert!(uncovered.is_empty() && reported.count_prefixes() == 0, "seed {seed}");
            continue;
        }
        assert_eq!((&reported, interest.get(SCOPE)), (&edit, &new), "seed {seed}");
        assert_eq!(*synced.get(SCOPE), old_synced.intersect(&new), "seed {seed}");
        assert!(uncovered.iter().all(|range| range.start <= range.end), "seed {seed}");
        for path in &paths {
            let range_count = uncovered.iter().filter(|range| range.contains(path)).count();
            assert_eq!(
                range_count,
                usize::from(old.covers(path) && !new.covers(path)),
                "seed {seed}: {path}"
            );
        }
    }
}
