//! What a subscriber received, in terms that any client can supply.

/// One subscriber event. Paths have a leading slash and no trailing slash.
#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// The oldest outstanding edit is in force. `prefixes` may be in any order.
    EditApplied { prefixes: &'a [&'a str] },
    /// Delivery begins with index `frame` of `group`, or with a gap that starts at `group`.
    TrackStarted { track: &'a str, epoch: u64, group: u64, frame: u64 },
    /// Frame `index` of `group`.
    Frame { track: &'a str, epoch: u64, group: u64, index: u64, payload: &'a [u8] },
    /// An inclusive range of groups was lost in whole or in part.
    Gap { track: &'a str, epoch: u64, first_group: u64, last_group: u64, reason: &'a str },
    /// There is no path to the publisher.
    TrackInterrupted { track: &'a str, epoch: u64 },
    /// Delivery is over.
    TrackEnded { track: &'a str, epoch: u64, reason: EndReason },
    /// The epoch is never delivered.
    TrackSkipped { track: &'a str, epoch: u64, is_final: bool },
    /// Tracks below `prefix` may have been missed, and cannot be named.
    PrefixGap { prefix: &'a str },
    /// The subscriber has stopped permanently, because its relay refused it.
    Refused { reason: &'a str },
}

/// Why delivery of a track ended.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum EndReason {
    Finished,
    Uncovered,
    Superseded,
    Lost,
}
