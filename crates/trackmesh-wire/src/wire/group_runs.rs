//! The group starts of an ended track, which its `ANNOUNCE` and that of its successor list (D2).

use super::{JoinPoint, Reader, WireError, Writer};
use crate::limits::{MAX_PARAMETER_BYTES, MAX_SEQ};

/// `count` starts of consecutive groups, `stride` records apart. Neither is 0.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct GroupRun {
    pub first: JoinPoint,
    pub stride: u64,
    pub count: u64,
}

impl GroupRun {
    /// An upper bound of the runs in one parameter. Each takes at least 4 bytes.
    pub const MAX_ANNOUNCED_COUNT: usize = MAX_PARAMETER_BYTES / 4;

    fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let first = reader.read_join_point()?;
        let stride = reader.read_bounded("stride", MAX_SEQ - 1)? + 1;
        let count = reader.read_bounded("count", (MAX_SEQ - first.seq.0) / stride)? + 1;
        Ok(Self { first, stride, count })
    }
}

/// Returns the encoding of the leading `runs` that fit in `max_bytes`, if any do.
pub(super) fn encode_group_runs(runs: &[GroupRun], max_bytes: usize) -> Option<Vec<u8>> {
    let mut value = Vec::new();
    for run in runs {
        let length = value.len();
        value.write_join_point(run.first);
        value.write_varint(run.stride - 1);
        value.write_varint(run.count - 1);
        if value.len() > max_bytes {
            value.truncate(length);
            break;
        }
    }
    (!value.is_empty()).then_some(value)
}

pub(super) fn decode_group_runs(value: &mut Reader<'_>) -> Result<Box<[GroupRun]>, WireError> {
    std::iter::from_fn(|| (!value.is_empty()).then(|| GroupRun::decode(value)))
        .take(GroupRun::MAX_ANNOUNCED_COUNT)
        .collect()
}
