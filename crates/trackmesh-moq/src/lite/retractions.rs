//! Which retractions one viewer may not have received yet.
//!
//! A request names no announcement, so one that crosses a retraction would get the next encoder's track. A client also
//! takes an announcement that arrives together with the retraction for a change of route, and resumes its old tracks.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use moq_net::Path;
use parking_lot::Mutex;

/// Bounds the memory for a client's requested names. Beyond it, every name counts as requested.
const MAX_REQUESTED_NAMES: usize = 4096;

#[derive(Clone, Default)]
pub(super) struct Retractions(Arc<Mutex<State>>);

/// Has the hashes of broadcast names.
#[derive(Default)]
struct State {
    hasher: RandomState,
    /// Those that have been requested since their last retraction.
    requested: HashSet<u64>,
    has_overflowed: bool,
    unconfirmed: HashSet<u64>,
}

/// Requests for its broadcast are refused until it is dropped.
pub(super) struct UnconfirmedRetraction {
    retractions: Retractions,
    hash: u64,
}

impl Retractions {
    /// Records a request for a track of `broadcast`. Returns false if it may have crossed a retraction.
    pub(super) fn admit_request(&self, broadcast: &Path) -> bool {
        let mut state = self.0.lock();
        let hash = state.hasher.hash_one(broadcast.as_str());
        if state.unconfirmed.contains(&hash) {
            return false;
        }
        state.has_overflowed |= state.requested.len() >= MAX_REQUESTED_NAMES;
        if !state.has_overflowed {
            state.requested.insert(hash);
        }
        true
    }

    /// Returns `None` if the viewer has nothing of `broadcast`. Several of its announcement streams may have that name.
    pub(super) fn record_retraction(&self, broadcast: &Path) -> Option<UnconfirmedRetraction> {
        let mut state = self.0.lock();
        let hash = state.hasher.hash_one(broadcast.as_str());
        (state.requested.remove(&hash) || state.has_overflowed || state.unconfirmed.contains(&hash)).then(
            || {
                state.unconfirmed.insert(hash);
                UnconfirmedRetraction { retractions: self.clone(), hash }
            },
        )
    }
}

impl Drop for UnconfirmedRetraction {
    fn drop(&mut self) {
        self.retractions.0.lock().unconfirmed.remove(&self.hash);
    }
}
