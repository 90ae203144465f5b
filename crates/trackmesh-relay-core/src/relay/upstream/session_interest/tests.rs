use fastrand::Rng;

use super::*;
use crate::budget::WorkBudget;
use crate::relay::demand::Change;
use crate::test_paths::list_paths;
use crate::{Limits, Timers, Timestamp};

const ORIGINS: [Scope; 2] = [Scope(1), Scope(2)];

/// A session's interest, and the set that its peer has after the built edits.
struct Model {
    context: Context,
    demand: Demand,
    interest: SessionInterest,
    applied: InterestSet,
}

impl Model {
    fn new() -> Self {
        let context = Context::new(Timestamp::ZERO, Timers::default(), Limits::default());
        let (demand, interest, applied) = Default::default();
        Self { context, demand, interest, applied }
    }

    fn set_mode(&mut self, scope: Scope, mode: Option<Mode>) {
        self.interest.set_mode(scope, mode);
        self.interest.mark_changed(self.demand.get(scope), scope, &Prefix::root());
    }

    fn toggle_demand(&mut self, scope: Scope, prefix: &Prefix) {
        let is_member = self.demand.get(scope).iter_range(&prefix.to_exact_range()).next().is_some();
        self.demand.apply_change(scope, prefix, if is_member { Change::Remove } else { Change::Add });
        if self.interest.modes.contains_key(&scope) {
            self.interest.mark_changed(self.demand.get(scope), scope, prefix);
        }
    }

    fn is_demanded(&self, scope: Scope, path: &Path) -> bool {
        self.interest.modes.contains_key(&scope) && self.demand.get(scope).find_outermost(path).is_some()
    }

    /// Builds and applies one edit, with a budget of `visit_count` visits. Returns its number of prefixes.
    fn apply_next_edit(&mut self, visit_count: usize) -> Option<usize> {
        let Self { context, demand, interest, applied } = self;
        context.budget = WorkBudget::with_steps(Work::Visit, visit_count);
        let edit = interest
            .build_small_edit(context, demand)
            .or_else(|| interest.build_large_edit(context, demand))?;
        applied.update(edit.scope, |applied| applied.apply_edit(&edit.remove, &edit.add)).unwrap();
        Some(edit.count_prefixes())
    }
}

fn check_random_changes(seed: u64, paths: &[Path]) {
    let (mut rng, mut model) = (Rng::with_seed(seed), Model::new());
    ORIGINS.into_iter().for_each(|scope| model.set_mode(scope, Some(Mode::Current)));
    // The paths that have been in demand ever since the peer covered them.
    let mut kept_paths = BTreeSet::new();
    for step in 0.. {
        assert!(step < 10_000, "seed {seed}: the edits do not end");
        let scope = ORIGINS[usize::from(rng.u8(..8) == 0)];
        match if step < 300 { rng.u8(..64) } else { u8::MAX } {
            0 => model.set_mode(scope, rng.choice([None, Some(Mode::Previous)]).unwrap()),
            1..3 => model.set_mode(scope, Some(Mode::Current)),
            3..10 => model.toggle_demand(scope, &paths[rng.usize(..4)]),
            10..30 => model.toggle_demand(scope, &paths[rng.usize(..paths.len())]),
            // The sets are too small for a key to be large by its size.
            30..38 => model.interest.large_prefixes.append(&mut model.interest.changed_prefixes),
            _ if model.apply_next_edit(rng.usize(1..8)).is_none() && step >= 300 => break,
            _ => {}
        }
        for (scope, path) in ORIGINS.into_iter().flat_map(|scope| paths.iter().map(move |path| (scope, path)))
        {
            if !model.is_demanded(scope, path) {
                kept_paths.remove(&(scope, path));
            } else if !model.applied.get(scope).covers(path) {
                assert!(!kept_paths.contains(&(scope, path)), "seed {seed}: {path} lost coverage");
            } else if model.interest.large_diff.is_none() {
                kept_paths.insert((scope, path));
            }
        }
    }
    for scope in ORIGINS {
        let applied = model.applied.get(scope);
        assert_eq!(applied, model.interest.get_requested(scope), "seed {seed}");
        assert!(applied.iter().all(|prefix| model.is_demanded(scope, prefix)), "seed {seed}");
        if model.interest.modes.get(&scope) == Some(&Mode::Current) {
            let expected = model.demand.get(scope).iter_range(&Prefix::root().to_range()).cloned().collect();
            assert_eq!(*applied, expected, "seed {seed}");
        }
    }
}

#[test]
fn interleaved_edits_are_valid_keep_coverage_and_converge() {
    let paths = list_paths();
    (0..1_000).for_each(|seed| check_random_changes(seed, &paths));
}

#[test]
fn independent_prefixes_leave_in_bounded_edits_wherever_a_budget_ends() {
    for first_visit_count in 1..8 {
        let (mut model, prefix_count) = (Model::new(), 8 * SLICE_LENGTH);
        (0..prefix_count)
            .for_each(|index| model.toggle_demand(ORIGINS[0], &format!("/{index}").parse().unwrap()));
        model.set_mode(ORIGINS[0], Some(Mode::Current));
        let visit_counts = [1, first_visit_count].into_iter().chain(std::iter::repeat(4 * SLICE_LENGTH));
        let edit_lengths = Vec::from_iter(visit_counts.map_while(|count| model.apply_next_edit(count)));
        assert_eq!(edit_lengths.iter().sum::<usize>(), prefix_count);
        assert!(edit_lengths.iter().all(|length| *length <= SLICE_LENGTH), "{edit_lengths:?}");
    }
}
