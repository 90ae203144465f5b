//! Frame sizes of real video, and the budget that limits how many cameras have them.

use crate::{DEFAULT_PRIORITY, FrameFormat, RecordError};

/// The bit rate, the keyframe size and the priority of each track of a camera, in the order of its renditions.
const ENCODINGS: [(f64, Option<usize>, u8); 5] = [
    (3e6, Some(150_000), DEFAULT_PRIORITY),
    (6e6, Some(300_000), DEFAULT_PRIORITY),
    (0.5e6, Some(25_000), DEFAULT_PRIORITY),
    (128e3, None, 192),
    (384.0, None, DEFAULT_PRIORITY),
];
/// The tracks of a camera before this index are the steps of its ladder.
pub(super) const AUDIO_INDEX: usize = 3;

pub(super) fn get_priority(track_index: usize) -> u8 {
    ENCODINGS[track_index].2
}

/// Returns `format` with the sizes that give track `track_index` its bit rate at `nominal_fps`.
pub(super) fn resize_frames(format: FrameFormat, track_index: usize, nominal_fps: f64) -> FrameFormat {
    let (bit_rate, keyframe_bytes, _) = ENCODINGS[track_index];
    let (mean_bytes, frame_count) = ((bit_rate / 8.0 / nominal_fps) as usize, format.group_frames as usize);
    // A group that `--fps-scale` has shortened has no room for a whole keyframe.
    let keyframe_bytes = keyframe_bytes.unwrap_or(0).min(mean_bytes * frame_count / 2).max(mean_bytes);
    let frame_bytes = (mean_bytes * frame_count - keyframe_bytes).checked_div(frame_count - 1);
    FrameFormat { frame_bytes: frame_bytes.unwrap_or(mean_bytes), keyframe_bytes, ..format }
}

/// The part of `--video-mbit-s` that is not yet used, in bits per second.
pub(super) struct VideoBudget(f64);

impl VideoBudget {
    /// Subtracts `small_formats`, which are those of all tracks before any has video sizes.
    pub fn new<'a>(
        mbit_s: f64,
        small_formats: impl Iterator<Item = &'a FrameFormat>,
    ) -> Result<Self, RecordError> {
        let min_mbit_s = sum_bit_rates(small_formats) / 1e6;
        if mbit_s < min_mbit_s {
            let expected =
                format!("at least {}, or a lower `--tracks` or `--publish-rate`", min_mbit_s.ceil());
            return Err(RecordError::from_value("--video-mbit-s", mbit_s, expected));
        }
        Ok(Self((mbit_s - min_mbit_s) * 1e6))
    }

    /// Replaces the `formats` of one camera by `video_formats`, if the increase fits.
    pub fn upgrade_camera(&mut self, formats: &mut Vec<FrameFormat>, video_formats: Vec<FrameFormat>) {
        let increase = sum_bit_rates(video_formats.iter()) - sum_bit_rates(formats.iter());
        if increase <= self.0 {
            self.0 -= increase;
            *formats = video_formats;
        }
    }
}

fn sum_bit_rates<'a>(formats: impl Iterator<Item = &'a FrameFormat>) -> f64 {
    formats.map(FrameFormat::compute_bit_rate).sum()
}
