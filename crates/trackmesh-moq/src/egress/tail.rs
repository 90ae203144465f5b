//! Whether a track has a tail: frames that are late, and that viewers are to get before their source is replaced.

use std::time::{Duration, Instant};

/// A track without a frame for this long has paused. The mesh takes as long to find that a source has stalled.
pub(super) const PAUSE_DURATION: Duration = Duration::from_millis(450);
/// The default retention, after which the subscriber has delivered or given up every late frame.
pub(super) const MAX_TAIL_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Tail {
    /// When the served epoch last had a frame, an interruption or its end.
    pub event_time: Option<Instant>,
    pub is_interrupted: bool,
    frame_time: Option<Instant>,
    /// That of the first frame after the last pause.
    resume_time: Option<Instant>,
}

pub(super) fn is_within(time: Option<Instant>, duration: Duration) -> bool {
    time.is_some_and(|time| time.elapsed() < duration)
}

impl Tail {
    pub(super) fn record_frame(&mut self) {
        let now = Instant::now();
        if self.frame_time.replace(now).is_some_and(|time| now - time >= PAUSE_DURATION) {
            self.resume_time = Some(now);
        }
        (self.event_time, self.is_interrupted) = (Some(now), false);
    }

    /// Records an interruption, or else the end.
    pub(super) fn record_stop(&mut self, is_interrupted: bool) {
        (self.event_time, self.is_interrupted) = (Some(Instant::now()), is_interrupted);
    }

    /// Returns whether delivery may still be behind after a pause.
    pub(super) fn is_recovering(&self) -> bool {
        self.is_interrupted || is_within(self.resume_time, MAX_TAIL_DURATION)
    }

    pub(super) fn has_recent_frame(&self) -> bool {
        is_within(self.frame_time, PAUSE_DURATION)
    }
}
