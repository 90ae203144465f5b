//! Skips what an encoder has sent on both its old session and its new one.

use std::time::{Duration, Instant};

use crate::message::Message;

/// A new session that is still behind the old one after this time is another encoder with the same `--hop`.
const MAX_OVERLAP_DURATION: Duration = Duration::from_secs(1);

pub(super) struct Overlap {
    /// The highest group or datagram from the old session.
    last_sequence: Option<u64>,
    /// The sequence and the frame count of the group that the old session left open.
    open_group: Option<(u64, usize)>,
    /// The repeated frames that remain in the new session's current group, or `None` if all of it is repeated.
    repeated_frame_count: Option<usize>,
    start_time: Instant,
    /// Whether a frame was skipped after [`MAX_OVERLAP_DURATION`], before any new group.
    pub has_diverged: bool,
    has_new_group: bool,
}

impl Overlap {
    pub(super) fn new(last_sequence: Option<u64>, open_group: Option<(u64, usize)>) -> Self {
        Self {
            last_sequence,
            open_group,
            repeated_frame_count: None,
            start_time: Instant::now(),
            has_diverged: false,
            has_new_group: false,
        }
    }

    /// Follows the new session's next `message`, and returns whether the old session had it too.
    pub(super) fn skip_message(&mut self, message: &Message) -> bool {
        match *message {
            Message::GroupStart { sequence } if Some(sequence) > self.last_sequence => {
                (self.repeated_frame_count, self.has_new_group) = (Some(0), true);
                false
            }
            Message::GroupStart { sequence } => {
                self.repeated_frame_count =
                    self.open_group.take_if(|(open, _)| *open == sequence).map(|(_, count)| count);
                true
            }
            Message::Frame { .. } => {
                let count = self.repeated_frame_count;
                self.repeated_frame_count = count.map(|count| count.saturating_sub(1));
                let is_repeated = count != Some(0);
                self.has_diverged |=
                    is_repeated && !self.has_new_group && self.start_time.elapsed() > MAX_OVERLAP_DURATION;
                is_repeated
            }
            Message::GroupEnd | Message::GroupAbort => self.repeated_frame_count.is_none(),
            Message::Datagram { sequence, .. } => Some(sequence) <= self.last_sequence,
            Message::TrackInfo(_) | Message::TrackEnd => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continues_the_open_group_at_its_next_frame() {
        let mut overlap = Overlap::new(Some(7), Some((7, 1)));
        let frame = &Message::Frame { timestamp: 0, payload: "frame".into() };
        for (sequence, expected) in [(6, [true; 4]), (7, [true, true, false, false]), (8, [false; 4])] {
            let messages = [&Message::GroupStart { sequence }, frame, frame, &Message::GroupEnd];
            assert_eq!(messages.map(|message| overlap.skip_message(message)), expected, "group {sequence}");
        }
    }
}
