//! What a `query_id` says about the sender's purpose. An answer repeats the id of its query.

use crate::Timestamp;

const FIRST_LOSS_EXTENT_ID: u64 = 1 << 60;
const FIRST_STALL_ID: u64 = 1 << 61;
const FIRST_FETCH_ID: u64 = 1 << 62;

/// The `query_id` of a subscriber's `SEEK`. Each variant has its own range of values.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum SeekId {
    /// Finds the group at which a delivery starts or continues.
    Start { sent_at: Timestamp },
    /// Finds the extent of a loss.
    LossExtent { sent_at: Timestamp },
    /// Finds the start or the end of a stall, in the step of its recovery that began at `started_at`.
    Stall { started_at: Timestamp, is_end: bool },
    /// Serves a fetch of the application. A relay limits the rate of these separately.
    Fetch { number: u64 },
}

impl From<SeekId> for u64 {
    fn from(id: SeekId) -> Self {
        match id {
            SeekId::Start { sent_at } => sent_at.as_micros(),
            SeekId::LossExtent { sent_at } => FIRST_LOSS_EXTENT_ID + sent_at.as_micros(),
            SeekId::Stall { started_at, is_end } => {
                FIRST_STALL_ID + 2 * started_at.as_micros() + u64::from(is_end)
            }
            SeekId::Fetch { number } => FIRST_FETCH_ID + number,
        }
    }
}

impl From<u64> for SeekId {
    fn from(id: u64) -> Self {
        match id {
            ..FIRST_LOSS_EXTENT_ID => Self::Start { sent_at: Timestamp::from_micros(id) },
            FIRST_LOSS_EXTENT_ID..FIRST_STALL_ID => {
                Self::LossExtent { sent_at: Timestamp::from_micros(id - FIRST_LOSS_EXTENT_ID) }
            }
            FIRST_STALL_ID..FIRST_FETCH_ID => Self::Stall {
                started_at: Timestamp::from_micros((id - FIRST_STALL_ID) / 2),
                is_end: id % 2 == 1,
            },
            FIRST_FETCH_ID.. => Self::Fetch { number: id - FIRST_FETCH_ID },
        }
    }
}

/// The purpose of a probe. The probes of each purpose count their `query_id` from its value, so that they can share a session.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[repr(u64)]
pub enum ProbePurpose {
    /// Tests a path before interest or a client moves to it (R9).
    Migration = 0,
    /// Tests whether a paused path has recovered.
    PausedPath = 1 << 40,
    /// Tests several links at once.
    Batch = 1 << 41,
}

impl ProbePurpose {
    pub fn from_query_id(query_id: u64) -> Self {
        [Self::Batch, Self::PausedPath]
            .into_iter()
            .find(|purpose| query_id >= *purpose as u64)
            .unwrap_or(Self::Migration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seek_ids_have_the_values_of_release_0_5() {
        let time = Timestamp::from_micros(7);
        for (id, value) in [
            (SeekId::Start { sent_at: time }, 7),
            (SeekId::LossExtent { sent_at: time }, (1 << 60) + 7),
            (SeekId::Stall { started_at: time, is_end: true }, (1 << 61) + 15),
            (SeekId::Fetch { number: 7 }, (1 << 62) + 7),
        ] {
            assert_eq!((u64::from(id), SeekId::from(value)), (value, id));
        }
    }
}
