//! What subscribers and watchers report to the application (D8).

use bytes::Bytes;

use crate::{
    Epoch, FetchError, GapReason, Path, Prefix, PrefixGapReason, PrefixSet, Source, SourceState, SwitchError,
};

/// One event of a subscriber. While a path stays covered, no frame arrives twice.
#[derive(Clone, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub enum Event {
    /// An edit is in force. Earlier events obey the old set, and later events obey `prefixes`.
    ///
    /// There is one for each edit, in order, with `edit_id` counting from 1. `edit_id` is `None`
    /// when a renewed token with a narrower grant has cut the interest set.
    #[non_exhaustive]
    EditApplied {
        edit_id: Option<u64>,
        prefixes: PrefixSet,
    },
    /// `to` has replaced `from` in the interest set, which is now `prefixes`. The next events are the end of `from` if it
    /// had started, the start of `to`, and the first frame of its new group.
    #[non_exhaustive]
    Switched {
        switch_id: u64,
        from: Path,
        to: Path,
        prefixes: PrefixSet,
    },
    /// A switch has ended without an effect, so `from` continues.
    #[non_exhaustive]
    SwitchFailed {
        switch_id: u64,
        from: Path,
        to: Path,
        error: SwitchError,
    },
    /// Every track that was live within `prefix` when it was added has been announced.
    #[non_exhaustive]
    Synced {
        prefix: Prefix,
    },
    /// Delivery begins at index `frame` of `group`, or with a `Gap` whose `first_group` is `group`. `frame` is 0,
    /// unless an epoch that ended as lost or superseded continues inside a group.
    #[non_exhaustive]
    TrackStarted {
        track: Path,
        epoch: Epoch,
        group: u64,
        frame: u64,
        /// The encoder that publishes the epoch.
        source: Source,
    },
    /// The answer to a request for past groups: all their frames, in order. It does not affect delivery.
    #[non_exhaustive]
    Fetched {
        fetch_id: u64,
        result: Result<Vec<Frame>, FetchError>,
    },
    Frame(Frame),
    Gap(Gap),
    /// Tracks below `prefix` may have begun and ended during a break, and cannot be named.
    #[non_exhaustive]
    PrefixGap {
        prefix: Prefix,
        reason: PrefixGapReason,
    },
    /// There is no path to the publisher, or the track is silent while its path lags. Delivery continues without loss
    /// if the path recovers in time.
    #[non_exhaustive]
    TrackInterrupted {
        track: Path,
        epoch: Epoch,
    },
    /// An interrupted track has a path again, and is only idle. A frame or a gap also ends an interruption.
    #[non_exhaustive]
    TrackResumed {
        track: Path,
        epoch: Epoch,
    },
    #[non_exhaustive]
    TrackEnded {
        track: Path,
        epoch: Epoch,
        reason: EndReason,
    },
    /// An epoch that began while its path was covered has ended or become unreachable, and was not delivered: another
    /// source was selected, a later epoch has started, or it expired during a break.
    #[non_exhaustive]
    TrackSkipped {
        track: Path,
        epoch: Epoch,
        /// Whether the epoch is known to have ended, so that it has no further event. Otherwise its publisher has crashed
        /// or is cut off, and may return, as after [`EndReason::Lost`].
        is_final: bool,
    },
}

/// One whole frame.
#[derive(Clone, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub struct Frame {
    pub track: Path,
    pub epoch: Epoch,
    /// The group's number in the epoch, from 0.
    pub group: u64,
    /// The frame's index in the group, from 0.
    pub index: u64,
    pub payload: Bytes,
}

impl Frame {
    /// Builds a frame, such as for a test of the code that consumes it.
    pub fn new(track: Path, epoch: Epoch, group: u64, index: u64, payload: Bytes) -> Self {
        Self { track, epoch, group, index, payload }
    }
}

/// Groups that were lost in whole or in part. The next frame is frame 0 of `last_group + 1`.
#[derive(Clone, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub struct Gap {
    pub track: Path,
    pub epoch: Epoch,
    pub first_group: u64,
    /// Inclusive.
    pub last_group: u64,
    pub reason: GapReason,
}

/// Why delivery of a track ended. Only `Finished` implies that every group was delivered or in a gap.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, strum::Display, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum EndReason {
    /// The publisher ended the track.
    Finished,
    /// The interest set no longer covers the track.
    Uncovered,
    /// Another epoch of the path replaces this one (D10).
    Superseded,
    /// The track was interrupted for longer than retention, or until an epoch that does not replace its missing frames.
    Lost,
    /// The track is below a prefix of a relay's deny list. It starts again if the entry is removed.
    Denied,
}

/// One event of a watcher, which lists live paths and pulls no frames (E8).
#[derive(Clone, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub enum ListingEvent {
    /// `track` has at least one live epoch.
    #[non_exhaustive]
    Added { track: Path },
    /// `track` no longer has a live epoch, or is no longer covered.
    #[non_exhaustive]
    Removed { track: Path },
    /// An epoch of `track` has changed its state. It is reported only on request.
    #[non_exhaustive]
    SourceChanged {
        track: Path,
        source: Source,
        is_continuous: bool,
        previous_state: SourceState,
        state: SourceState,
    },
    /// The initial listing of `prefix` is complete.
    #[non_exhaustive]
    Synced { prefix: Prefix },
}
