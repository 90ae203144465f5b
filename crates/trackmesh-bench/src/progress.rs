//! What a running shard shows on stderr and on the demo's page.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use trackmesh_checker::{OpenWaits, PartialReport};
use trackmesh_trace::{Action, Event, Fault, Micros, SECOND, Trace};

use crate::clock::TraceClock;

#[derive(Default)]
pub(crate) struct Progress {
    pub frames_delivered: AtomicU64,
    /// The demo's page. If there is one, subscribers update `ProgressState` while they run.
    pub page_url: Option<String>,
    state: Mutex<ProgressState>,
}

#[derive(Default)]
pub(crate) struct ProgressState {
    /// `None` until the start time is known.
    pub clock: Option<TraceClock>,
    pub report: PartialReport,
    /// What `report` lacks, by subscriber.
    pub open_waits: BTreeMap<usize, OpenWaits>,
    /// The time of the first injected fault.
    pub faults_cancelled_after: Option<Micros>,
    pub gap_count: u64,
    pub stopped_relays: BTreeSet<usize>,
    pub kills: Vec<(Micros, usize)>,
}

impl Progress {
    pub fn with_page(url: String) -> Self {
        Self { page_url: Some(url), ..Self::default() }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ProgressState> {
        self.state.lock().expect("no update of the progress panics")
    }

    /// Returns whether an injected fault has cancelled the trace's `event`.
    pub fn is_cancelled(&self, event: &Event) -> bool {
        matches!(event.action, Action::Fault(_))
            && self.lock_state().faults_cancelled_after.is_some_and(|at| at < event.at)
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
            "{} of {} s: {} frames delivered, {} of {} relays running{}",
            now / SECOND,
            trace.end / SECOND,
            self.frames_delivered.load(Ordering::Relaxed),
            trace.relays.len() - self.lock_state().stopped_relays.len(),
            trace.relays.len(),
            self.page_url.as_ref().map(|url| format!("; see {url}")).unwrap_or_default(),
        );
    }
}
