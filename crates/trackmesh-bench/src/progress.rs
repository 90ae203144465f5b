//! What a running shard shows on stderr and on the demo's page.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use trackmesh_checker::PartialReport;
use trackmesh_trace::{Fault, Micros, SECOND, Trace};

use crate::clock::TraceClock;

#[derive(Default)]
pub(crate) struct Progress {
    pub frames_delivered: AtomicU64,
    /// Whether subscribers add to `ProgressState::report` while they run.
    pub has_live_report: bool,
    state: Mutex<ProgressState>,
}

#[derive(Default)]
pub(crate) struct ProgressState {
    /// `None` until the start time is known.
    pub clock: Option<TraceClock>,
    pub report: PartialReport,
    pub gap_count: u64,
    pub stopped_relays: BTreeSet<usize>,
    pub kills: Vec<(Micros, usize)>,
}

impl Progress {
    pub fn with_live_report() -> Self {
        Self { has_live_report: true, ..Self::default() }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ProgressState> {
        self.state.lock().expect("no update of the progress panics")
    }

    pub fn record_fault(&self, at: Micros, fault: &Fault) {
        let mut state = self.lock_state();
        match *fault {
            Fault::Kill { relay } | Fault::Drain { relay } if state.stopped_relays.insert(relay) => {
                state.kills.push((at, relay));
            }
            Fault::Restart { relay } => _ = state.stopped_relays.remove(&relay),
            _ => {}
        }
    }

    pub fn log_status(&self, trace: &Trace, now: Micros) {
        tracing::info!(
            "{} of {} s: {} frames delivered, {} of {} relays running",
            now / SECOND,
            trace.end / SECOND,
            self.frames_delivered.load(Ordering::Relaxed),
            trace.relays.len() - self.lock_state().stopped_relays.len(),
            trace.relays.len(),
        );
    }
}
