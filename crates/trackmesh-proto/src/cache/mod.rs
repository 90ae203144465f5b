//! The records of one track, stored as they are sent (D1).

mod group_index;
mod log;
mod segment;

pub(crate) use group_index::GroupIndex;
pub(crate) use log::Log;
pub(crate) use segment::{CachedRecord, MAX_SEGMENT_BYTES, RecordRun, Segment};
