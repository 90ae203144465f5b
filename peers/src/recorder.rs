//! Checks and times every frame that one subscriber receives.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use fixedbitset::FixedBitSet;
use hdrhistogram::Histogram;

use crate::frames::{FrameFormat, FrameHeader, read_clock};

pub struct Recorder {
    format: FrameFormat,
    /// The sum over tracks of the highest sequence received plus one. Loss does not hold it back.
    progress: AtomicU64,
    history: Mutex<History>,
}

pub struct History {
    pub tracks: Vec<TrackHistory>,
    /// Those of which every frame must arrive.
    pub expected_tracks: Range<usize>,
    /// Frames scheduled before this time are warm-up, and are not timed.
    pub timing_start: Duration,
    pub delivery_times: Durations,
    pub frame_count: u64,
    pub corrupt_count: u64,
}

#[derive(Clone, Default)]
pub struct TrackHistory {
    received: FixedBitSet,
    next_sequence: u64,
    pub duplicate_count: u64,
    pub first_arrival: Option<Duration>,
    pub first_group_start_arrival: Option<Duration>,
    pub last_arrival: Option<Duration>,
    /// The longest time between two arrivals.
    pub longest_stall: Duration,
}

impl Recorder {
    pub fn new(track_count: usize, format: FrameFormat) -> Arc<Self> {
        let history = History {
            tracks: vec![TrackHistory::default(); track_count],
            expected_tracks: 0..track_count,
            timing_start: Duration::ZERO,
            delivery_times: Durations::default(),
            frame_count: 0,
            corrupt_count: 0,
        };
        Arc::new(Self { format, progress: AtomicU64::new(0), history: Mutex::new(history) })
    }

    pub fn record_frame(&self, track_name: &str, payload: &[u8]) {
        let header = FrameHeader::check_payload(track_name, payload, self.format);
        let history = &mut *self.lock_history();
        let Some(header) = header else {
            history.corrupt_count += 1;
            return;
        };
        let track = &mut history.tracks[header.track];
        track.received.grow((header.sequence as usize + 1).next_power_of_two());
        if track.received.put(header.sequence as usize) {
            track.duplicate_count += 1;
            return;
        }
        let now = read_clock();
        track.first_arrival.get_or_insert(now);
        if header.is_group_start() {
            track.first_group_start_arrival.get_or_insert(now);
        }
        let previous_arrival = track.last_arrival.replace(now).unwrap_or(now);
        if header.scheduled_time >= history.timing_start {
            track.longest_stall = track.longest_stall.max(now - previous_arrival);
            history.delivery_times.record_sample(Some(now.saturating_sub(header.scheduled_time)));
        }
        let advance = (header.sequence + 1).saturating_sub(track.next_sequence);
        track.next_sequence += advance;
        self.progress.fetch_add(advance, Ordering::Relaxed);
        history.frame_count += 1;
    }

    pub fn get_progress(&self) -> u64 {
        self.progress.load(Ordering::Relaxed)
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("no thread panics while it holds the history")
    }
}

impl TrackHistory {
    pub fn count_lost(&self, sequences: Range<u64>) -> u64 {
        sequences.filter(|sequence| !self.received.contains(*sequence as usize)).count() as u64
    }
}

/// A distribution of durations, in which an operation that never completed counts as infinite.
pub struct Durations {
    microseconds: Histogram<u64>,
    pub incomplete_count: u64,
}

impl Default for Durations {
    fn default() -> Self {
        Self { microseconds: Histogram::new(3).expect("3 digits are valid"), incomplete_count: 0 }
    }
}

impl Durations {
    pub fn record_sample(&mut self, sample: Option<Duration>) {
        match sample {
            Some(duration) => self.microseconds += duration.as_micros() as u64,
            None => self.incomplete_count += 1,
        }
    }

    pub fn add_samples(&mut self, other: &Self) {
        self.microseconds += &other.microseconds;
        self.incomplete_count += other.incomplete_count;
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let complete_count = self.microseconds.len() as f64;
        match quantile * (complete_count + self.incomplete_count as f64) / complete_count {
            share @ ..=1.0 => self.microseconds.value_at_quantile(share) as f64 / 1e3,
            _ => f64::INFINITY,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_lost_duplicate_and_corrupt_frames() {
        let format = FrameFormat::Uniform(200);
        let recorder = Recorder::new(2, format);
        let build_payload = |sequence| {
            FrameHeader { track: 1, sequence, scheduled_time: read_clock(), format }.build_payload()
        };
        for sequence in [0, 2, 2] {
            recorder.record_frame("cam-1", &build_payload(sequence));
        }
        let mut altered = build_payload(3).to_vec();
        altered[199] ^= 1;
        recorder.record_frame("cam-1", &altered);
        recorder.record_frame("cam-1", &build_payload(3)[..199]);
        recorder.record_frame("cam-0", &build_payload(3));

        let history = recorder.lock_history();
        assert_eq!((history.frame_count, history.corrupt_count), (2, 3));
        assert_eq!((history.tracks[1].count_lost(0..4), history.tracks[1].duplicate_count), (2, 1));
    }

    #[test]
    fn counts_incomplete_operations_as_infinite() {
        let mut durations = Durations::default();
        for index in 0..100 {
            durations.record_sample((index < 98).then_some(Duration::from_millis(1)));
        }
        assert_eq!((durations.get_quantile_ms(0.5), durations.get_quantile_ms(0.99)), (1.0, f64::INFINITY));
    }
}
