//! Sources, and their order (S1).

/// The `source_priority` of a source, and the `priority` of a track, unless one is given.
pub const DEFAULT_PRIORITY: u8 = 128;

/// Two epochs of a path that are both live for this long are concurrent. Otherwise the end of one is in flight (S3).
pub(crate) const OVERLAP_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);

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
    pub(crate) const MAX: Self = Self { priority: u8::MAX, start_time: u64::MAX, id: u64::MAX };
}
