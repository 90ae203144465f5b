//! What the page needs from a running replay.

use std::net::SocketAddr;

use serde::Serialize;
use trackmesh::PrefixSet;

/// A running replay. A relay or viewer is named by its index in [`Layout`].
pub trait Demo: Send + Sync + 'static {
    fn list_stopped_relays(&self) -> Vec<usize>;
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
    /// The subscribers that the trace edits.
    pub scripted_viewer_count: usize,
    /// The track that `viewers` watch at the start.
    pub featured_track: String,
    /// Whether the demo runs until a signal.
    pub is_repeating: bool,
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

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Starting,
    Playing,
    Checking,
}

/// The replay so far.
#[derive(Clone, Debug, Serialize)]
pub struct Progress {
    pub phase: Phase,
    pub elapsed_ms: u64,
    pub duration_ms: u64,
    pub stopped_relays: Vec<usize>,
    /// `(at_ms, relay)` for each kill, whether the trace or the page issued it.
    pub kills: Vec<(u64, usize)>,
    /// The trace's kill, until it is issued or cancelled.
    pub planned_kill: Option<(u64, usize)>,
    pub frames_delivered: u64,
    pub gap_count: u64,
    /// The deliveries that are interrupted or lost now.
    pub interrupted_track_count: u64,
    /// The deliveries that have ended as `lost` since the start.
    pub lost_track_count: u64,
    pub waiting_join_count: u64,
    pub longest_open_join_ms: f64,
    /// Over the joins of the last minute and those that still wait, which enter with their wait so far.
    pub black_screen_p99_ms: Option<f64>,
    /// One entry for each second of the last minute that has samples, in order.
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
