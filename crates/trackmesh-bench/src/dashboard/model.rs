//! What the page needs from a running replay.

use std::net::SocketAddr;

use serde::Serialize;
use trackmesh::PrefixSet;

/// A running replay. A relay or viewer is named by its index in [`Layout`].
pub trait Demo: Send + Sync + 'static {
    fn get_progress(&self) -> Progress;
    /// Issues `action` now, as if the trace contained it. Its indexes are within the layout.
    fn apply_action(&self, action: Action) -> Result<(), String>;
}

/// The parts of the mesh that never change.
#[derive(Clone, Debug, Serialize)]
pub struct Layout {
    pub relays: Vec<RelayNode>,
    /// `(dialler, listener)`.
    pub links: Vec<(usize, usize)>,
    pub viewers: Vec<Viewer>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RelayNode {
    pub id: String,
    pub region: String,
    pub admin_address: SocketAddr,
}

/// A subscriber whose interest only the page edits.
#[derive(Clone, Debug, Serialize)]
pub struct Viewer {
    /// The client name that its relay reports.
    pub name: String,
    /// Its relay, then its fallbacks.
    pub relays: Vec<usize>,
}

/// The replay so far.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Progress {
    pub elapsed_ms: u64,
    pub duration_ms: u64,
    pub stopped_relays: Vec<usize>,
    /// `(at_ms, relay)` for each kill, whether the trace or the page issued it.
    pub kills: Vec<(u64, usize)>,
    pub frames_delivered: u64,
    pub gap_count: u64,
    /// One entry for each second that has samples, in order.
    pub black_screen: Vec<BlackScreenSecond>,
}

/// Black-screen times of the edits of one second.
#[derive(Clone, Debug, Serialize)]
pub struct BlackScreenSecond {
    pub second: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// What a person does on the page.
#[derive(Clone, Debug)]
pub enum Action {
    Kill { relay: usize },
    Restart { relay: usize },
    SetInterest { viewer: usize, prefixes: PrefixSet },
}
