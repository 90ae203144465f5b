//! The records of one track, stored as they are sent (D1).

mod buffer;
mod group_index;
mod log;
mod memory;
mod prefetch_list;
mod segment;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicU32;

pub use buffer::{prefetch, prefetch_for_write, prefetch_slice};
pub use group_index::GroupIndex;
pub use log::{Log, Retention};
pub use memory::CacheBlock;
pub use prefetch_list::PrefetchList;
pub use segment::{CachedRecord, MAX_SEGMENT_BYTES, RecordRun, Segment, SegmentWriter, TrackStatus};
