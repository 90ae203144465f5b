//! Sources, and their order (S1).

use std::hash::Hasher;

use crate::{CloseCode, CloseReason, Epoch, Path};

/// The `source_priority` of a source, and the `priority` of a track, unless one is given.
pub const DEFAULT_PRIORITY: u8 = 128;

/// Two epochs of a path that are both live for this long are concurrent. Otherwise the end of one is in flight (S3).
pub const OVERLAP_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);

/// Fails with `unauthorized` if `priority` exceeds `max_priority`, which is that of a [`crate::Grant`].
pub fn check_source_priority(priority: u8, max_priority: u8) -> Result<(), CloseReason> {
    if priority <= max_priority {
        return Ok(());
    }
    let detail =
        format!("source priority {priority} exceeds the token's `max_source_priority` {max_priority}");
    Err(CloseReason::new(CloseCode::Unauthorized, detail))
}

/// The low bits of an epoch, which distinguish the publications of one path and source priority.
const EPOCH_SERIAL_BITS: u32 = 36;

fn compute_epoch_mask(path: &Path) -> u64 {
    let mut hasher = fnv::FnvHasher::default();
    hasher.write(path.as_str().as_bytes());
    hasher.finish()
}

/// A path and an epoch identify a track in the whole mesh. An epoch therefore encodes its source priority, so that
/// every origin can tell who may publish it.
impl Epoch {
    pub fn from_source_priority(path: &Path, priority: u8, serial: u64) -> Self {
        let serial = serial % (1 << EPOCH_SERIAL_BITS);
        Self(compute_epoch_mask(path) ^ (u64::from(priority) << EPOCH_SERIAL_BITS | serial))
    }

    /// Returns 0 for an epoch that encodes none.
    pub fn get_source_priority(self, path: &Path) -> u8 {
        u8::try_from((self.0 ^ compute_epoch_mask(path)) >> EPOCH_SERIAL_BITS).unwrap_or(0)
    }
}

/// One encoder: a publisher, or one broadcast at a gateway. Of two live sources of a path, the greater is delivered.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Source {
    pub priority: u8,
    /// Microseconds since the Unix epoch, on the publisher's clock.
    pub start_time: u64,
    /// A random number.
    pub id: u64,
}

impl Source {
    pub const MAX: Self = Self { priority: u8::MAX, start_time: u64::MAX, id: u64::MAX };

    /// An encoder that moves to another gateway changes only its `start_time`.
    fn is_same_encoder(self, other: Self) -> bool {
        (self.priority, self.id) == (other.priority, other.id)
    }
}

/// The sources that have been on air for one path or broadcast, for logs and metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct SourceHistory {
    current: Option<Source>,
    greatest: Option<Source>,
}

impl SourceHistory {
    pub fn is_empty(&self) -> bool {
        self.current.is_none()
    }

    /// Records that `source` is on air. Returns the previous source if that is a switch.
    pub fn record_source(&mut self, source: Source) -> Option<Source> {
        self.greatest = self.greatest.max(Some(source));
        self.current.replace(source).filter(|previous| !previous.is_same_encoder(source))
    }

    /// Returns whether a greater source than the current one has been on air.
    pub fn is_backup_on_air(&self) -> bool {
        self.current.zip(self.greatest).is_some_and(|(current, greatest)| !current.is_same_encoder(greatest))
    }
}
