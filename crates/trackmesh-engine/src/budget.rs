//! The one bound on the work of a call. Whatever grows with a table is done in slices, and continues
//! in a later call once the budget is spent, so that no session delays another for long.

use std::cell::Cell;
use std::time::Duration;

thread_local! {
    /// The work that all budgets have recorded on this thread. No decision depends on it.
    static THREAD_WORK: Cell<u64> = const { Cell::new(0) };
}

/// Returns the estimated CPU time of all the steps that endpoints have counted on this thread. It is deterministic, so
/// the simulator charges it to its hosts, and a test may bound it.
pub fn get_counted_work() -> Duration {
    Duration::from_nanos(THREAD_WORK.get())
}

/// Adds steps to [`get_counted_work`] that something other than a budget bounds.
#[inline]
pub(crate) fn record_work(work: Work, step_count: usize) {
    THREAD_WORK.set(THREAD_WORK.get().wrapping_add(step_count.saturating_mul(work as usize) as u64));
}

/// In the unit of [`Work`], which is about one nanosecond.
const BASE_BUDGET: usize = SLICE_LENGTH * Work::Change as usize;
/// A busy process calls less often, so late work gets its delay in addition, up to this.
const MAX_BUDGET: usize = 6 * BASE_BUDGET;
/// The items that are listed, prefetched and visited between two tests of the budget.
pub const SLICE_LENGTH: usize = if cfg!(feature = "small-slices") { 2 } else { FULL_SLICE_LENGTH };
const FULL_SLICE_LENGTH: usize = 256;

/// A step of work. The discriminant is its estimated cost.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Testing a field of a track or cursor.
    Read = 32,
    /// Looking up the state of a track, and perhaps changing it.
    Visit = 500,
    /// Handling or writing one control message or route change.
    Change = 2_000,
}

/// It counts steps and not time, so a run is deterministic.
#[derive(Debug)]
pub struct WorkBudget {
    remaining: usize,
}

impl Default for WorkBudget {
    fn default() -> Self {
        Self::with_delay(Duration::ZERO)
    }
}

impl WorkBudget {
    pub const UNLIMITED: Self = Self { remaining: usize::MAX };

    /// Returns the budget for work that has been due for `delay`.
    pub fn with_delay(delay: Duration) -> Self {
        let late_budget = delay.as_nanos() / (FULL_SLICE_LENGTH / SLICE_LENGTH) as u128;
        Self { remaining: (BASE_BUDGET as u128 + late_budget).min(MAX_BUDGET as u128) as usize }
    }

    pub fn with_steps(work: Work, step_count: usize) -> Self {
        Self { remaining: step_count * work as usize }
    }

    #[inline]
    pub fn has_capacity(&self) -> bool {
        self.remaining > 0
    }

    #[inline]
    pub fn spend(&mut self, work: Work, step_count: usize) {
        self.remaining = self.remaining.saturating_sub(step_count.saturating_mul(work as usize));
        record_work(work, step_count);
    }

    /// Leaves at most a third of the base budget. Steps on tables that exceed the CPU cache take three times their estimate.
    pub fn limit_for_large_table(&mut self) {
        self.remaining = self.remaining.min(BASE_BUDGET / 3);
    }

    /// Spends what `other` has spent since it was the default budget.
    pub fn subtract_spent_work(&mut self, other: &Self) {
        self.remaining = self.remaining.saturating_sub(BASE_BUDGET.saturating_sub(other.remaining));
    }

    /// Leaves all further work for a later call.
    pub fn exhaust(&mut self) {
        self.remaining = 0;
    }
}
