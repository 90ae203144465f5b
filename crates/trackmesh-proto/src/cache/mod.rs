//! The records of one track, stored as they are sent (D1).

mod buffer;
mod group_index;
mod log;
mod memory;
#[allow(dead_code, reason = "for readers on other threads (`journal/shared-logs.md`)")]
mod reader;
mod segment;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicU32;

pub(crate) use buffer::{prefetch, prefetch_for_write, prefetch_slice};
pub(crate) use group_index::GroupIndex;
pub(crate) use log::{Log, Retention};
#[allow(unused_imports, reason = "for readers on other threads (`journal/shared-logs.md`)")]
pub(crate) use reader::{LogReader, ReadStop};
pub(crate) use segment::{
    CachedRecord, MAX_SEGMENT_BYTES, RecordRun, Segment, SegmentSlice, SegmentWriter, TrackStatus,
};
