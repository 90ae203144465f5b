//! Removes the future events of a trace that is being replayed.

use std::sync::atomic::Ordering;

use trackmesh_trace::Micros;

use super::{Checker, Oracle};

impl Checker {
    /// Declares that the trace's faults after `at` are not imposed.
    pub fn cancel_faults_after(&self, at: Micros) {
        self.update_faults(|faults| faults.retain(|(fault_time, _)| *fault_time <= at));
    }

    /// Declares that the trace's edits and faults after `at`, which is not in the past, are not issued.
    /// Publishers must follow the trace until every subscriber's checker has finished.
    pub fn end_early(&self, at: Micros) {
        self.cancel_faults_after(at);
        for subscriber in 0..self.0.trace.subscribers.len() {
            let mut last_edit = self.0.lock_last_edit(subscriber);
            if last_edit.0 > at {
                *last_edit = self.0.edits.find_last_edit(subscriber, at);
            }
        }
        self.0.end_time.fetch_min(at, Ordering::SeqCst);
    }

    /// Returns the end of the trace, or the time given to [`Self::end_early`].
    pub fn get_end_time(&self) -> Micros {
        self.0.get_end_time()
    }
}

impl Oracle {
    pub fn get_end_time(&self) -> Micros {
        self.end_time.load(Ordering::SeqCst)
    }
}
