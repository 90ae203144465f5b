//! The frame schedule and the payloads of one epoch of a track.

use std::ops::Range;
use std::sync::Arc;

use crate::{Micros, SECOND};

/// A payload starts with the publication index and the frame number, each a little-endian `u32`.
pub(crate) const PAYLOAD_HEADER_BYTES: usize = 8;
/// The `priority` and the `source_priority` of a `publish` record that omits them.
pub const DEFAULT_PRIORITY: u8 = 128;

/// The rate and sizes of a track's frames.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FrameFormat {
    pub fps: f64,
    pub group_frames: u64,
    pub frame_bytes: usize,
    /// The size of the first frame of each group.
    pub keyframe_bytes: usize,
}

impl FrameFormat {
    /// Returns the mean payload bits per second.
    pub fn compute_bit_rate(&self) -> f64 {
        let group_bytes = self.keyframe_bytes as u64 + (self.group_frames - 1) * self.frame_bytes as u64;
        8.0 * self.fps * group_bytes as f64 / self.group_frames as f64
    }
}

/// One epoch of a track. Frames are numbered from 0 across groups.
#[derive(Clone, Debug, PartialEq)]
pub struct Publication {
    /// The index in [`crate::Trace::publications`].
    pub index: usize,
    pub publisher: usize,
    /// The number of times that the publisher was killed before `start`.
    pub process: usize,
    pub track: Arc<str>,
    pub format: FrameFormat,
    /// A congested link serves higher priorities first.
    pub priority: u8,
    /// The publications of one process with one `source_priority` are one source.
    pub source_priority: u8,
    pub start: Micros,
    /// The time of the `unpublish` event, the time since which the process does not run, or the end of the trace.
    pub end: Micros,
    /// Counts frame 0 and every later frame that is scheduled before `end`.
    pub frame_count: u64,
    /// The pauses of the process between `start` and `end`, in ascending time.
    pub pauses: Vec<Range<Micros>>,
}

impl Publication {
    /// Returns a publication with default priorities, which is not yet in a trace.
    pub(crate) fn new(publisher: usize, track: Arc<str>, format: FrameFormat) -> Self {
        let (index, process, start, end, frame_count, pauses) = Default::default();
        let [priority, source_priority] = [DEFAULT_PRIORITY; 2];
        Self {
            index,
            publisher,
            process,
            track,
            format,
            priority,
            source_priority,
            start,
            end,
            frame_count,
            pauses,
        }
    }

    /// Returns when frame `frame_number` is written: on schedule, or at the end of a pause.
    #[inline]
    pub fn get_frame_time(&self, frame_number: u64) -> Micros {
        let defer_time = |time, pause: &Range<Micros>| if pause.contains(&time) { pause.end } else { time };
        self.pauses.iter().fold(self.get_scheduled_time(frame_number), defer_time)
    }

    /// Returns the number of frames that are written at or before `now`.
    pub fn count_frames_due(&self, now: Micros) -> u64 {
        let rewind_limit =
            |limit, pause: &Range<Micros>| if limit <= pause.end { pause.start.min(limit) } else { limit };
        self.count_frames_before(self.pauses.iter().rfold(now.saturating_add(1), rewind_limit))
    }

    pub fn is_group_start(&self, frame_number: u64) -> bool {
        frame_number.is_multiple_of(self.format.group_frames)
    }

    /// Returns the number of the first frame of `group`.
    pub fn get_first_frame(&self, group: u64) -> u64 {
        group.saturating_mul(self.format.group_frames)
    }

    /// Returns the newest group whose first frame is scheduled at or before `now`, or else 0.
    pub fn get_newest_group(&self, now: Micros) -> u64 {
        self.count_frames_due(now).saturating_sub(1) / self.format.group_frames
    }

    pub fn get_frame_bytes(&self, frame_number: u64) -> usize {
        if self.is_group_start(frame_number) { self.format.keyframe_bytes } else { self.format.frame_bytes }
    }

    /// Replaces the contents of `payload` with frame `frame_number`.
    pub fn write_payload(&self, frame_number: u64, payload: &mut Vec<u8>) {
        payload.resize(self.get_frame_bytes(frame_number), 0);
        let (mut word, step) = self.get_payload_progression(frame_number);
        let (chunks, remainder) = payload.as_chunks_mut();
        for chunk in chunks {
            *chunk = word.to_le_bytes();
            word = word.wrapping_add(step);
        }
        remainder.copy_from_slice(&word.to_le_bytes()[..remainder.len()]);
    }

    /// Returns whether the length and every byte of `payload` are those of frame `frame_number`.
    pub fn verify_payload(&self, frame_number: u64, payload: &[u8]) -> bool {
        let (mut word, step) = self.get_payload_progression(frame_number);
        let (chunks, remainder) = payload.as_chunks();
        let mut difference = 0;
        for chunk in chunks {
            difference |= u64::from_le_bytes(*chunk) ^ word;
            word = word.wrapping_add(step);
        }
        difference == 0
            && word.to_le_bytes().starts_with(remainder)
            && payload.len() == self.get_frame_bytes(frame_number)
    }

    /// A payload is an arithmetic progression of 64-bit words. Returns its first word, which is the
    /// header, and its step. The step is odd, so no word repeats and misplaced fragments show.
    fn get_payload_progression(&self, frame_number: u64) -> (u64, u64) {
        let header = self.index as u64 | frame_number << 32;
        (header, (!header ^ header >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1)
    }

    pub(crate) fn set_end(&mut self, end: Micros) {
        self.end = end;
        self.frame_count = u64::from(u32::MAX);
        self.frame_count = self.count_frames_before(end).max(1);
    }

    /// Rounds to a microsecond.
    #[inline]
    pub fn get_scheduled_time(&self, frame_number: u64) -> Micros {
        self.start.saturating_add((frame_number as f64 * SECOND as f64 / self.format.fps + 0.5) as Micros)
    }

    fn count_frames_before(&self, limit: Micros) -> u64 {
        let elapsed_seconds = limit.saturating_sub(self.start) as f64 / SECOND as f64;
        // The estimate is never too high; the loop makes it consistent with `get_scheduled_time`.
        let mut count = ((elapsed_seconds * self.format.fps) as u64).min(self.frame_count);
        while count < self.frame_count && self.get_scheduled_time(count) < limit {
            count += 1;
        }
        count
    }
}

/// Returns the publication index and the frame number in the header of `payload`.
#[inline]
pub fn identify_payload(payload: &[u8]) -> Option<(usize, u64)> {
    let header = u64::from_le_bytes(*payload.first_chunk::<PAYLOAD_HEADER_BYTES>()?);
    Some((header as u32 as usize, header >> 32))
}
