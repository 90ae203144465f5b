//! Which hop made a join slow (`journal/join-timing.md`).
//!
//! Each relay times, on its own clock, every added prefix from its `EDIT` to its `SYNCED`: those that it serves, and
//! those that it requests. A reader pairs them into [`JoinHop`]s, and follows those upstream with [`divide_join`].

mod history;
mod hops;
mod log;
mod spans;
mod stages;

pub use self::history::JoinHistory;
pub use self::hops::{JoinHop, JoinRequest, JoinSpans};
pub use self::log::JoinLog;
pub use self::spans::OpenSpans;
pub use self::stages::{JoinStage, StageKind, divide_join};
pub use crate::local_health::{ThreadLoad, ThreadState};
