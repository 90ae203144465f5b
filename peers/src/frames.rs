//! Track names and frame payloads, which are the same for every system.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};

pub const FRAME_RATE: u64 = 30;
pub const TRACKS_PER_MATCH: usize = 50;
const HEADER_BYTES: usize = 20;
const PATTERN_OFFSETS: usize = 4093;

/// Random bytes. A frame's body is the slice at an offset that depends on its header.
static PATTERN: LazyLock<Vec<u8>> = LazyLock::new(|| (0..1 << 18).map(|_| fastrand::u8(..)).collect());
static CLOCK_ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns the time on the clock that publishers and subscribers share.
pub fn read_clock() -> Duration {
    CLOCK_ORIGIN.elapsed()
}

pub async fn sleep_until(time: Duration) {
    tokio::time::sleep_until((*CLOCK_ORIGIN + time).into()).await;
}

/// What a subscriber asks for.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum Selector {
    All,
    Match(usize),
    Track(usize),
}

impl Selector {
    /// Returns a name such as `league/match-0/cam-17`.
    pub fn format_name(self) -> String {
        match self {
            Self::All => "league".into(),
            Self::Match(index) => format!("league/match-{index}"),
            Self::Track(index) => format!("league/match-{}/cam-{index}", index / TRACKS_PER_MATCH),
        }
    }

    /// Returns the name, followed by the segment `wildcard` unless it is a track's.
    pub fn format_pattern(self, wildcard: &str) -> String {
        match self {
            Self::Track(_) => self.format_name(),
            _ => format!("{}/{wildcard}", self.format_name()),
        }
    }

    pub fn list_tracks(self, track_count: usize) -> Range<usize> {
        match self {
            Self::All => 0..track_count,
            Self::Match(index) => index * TRACKS_PER_MATCH..track_count.min((index + 1) * TRACKS_PER_MATCH),
            Self::Track(index) => index..index + 1,
        }
    }
}

/// The sizes and groups of each track's frames.
#[derive(Clone, Copy, Debug)]
pub enum FrameFormat {
    /// Frames of this many bytes, in groups of 1 s.
    Uniform(usize),
    /// 4.5 Mbit/s, with 200 KB keyframes and groups of 2 s, which start at different times in each track.
    Video,
}

#[derive(Clone, Copy, Debug)]
pub struct FrameHeader {
    pub track: usize,
    /// The frame's index in its track.
    pub sequence: u64,
    pub scheduled_time: Duration,
    pub format: FrameFormat,
}

impl FrameFormat {
    pub fn get_mean_bytes(self) -> usize {
        match self {
            Self::Uniform(byte_count) => byte_count,
            Self::Video => 18_750,
        }
    }
}

impl FrameHeader {
    /// Returns whether the frame decodes alone.
    pub fn is_group_start(self) -> bool {
        match self.format {
            FrameFormat::Uniform(_) => self.sequence.is_multiple_of(FRAME_RATE),
            FrameFormat::Video => self.sequence == 0 || self.is_video_keyframe(),
        }
    }

    fn is_video_keyframe(self) -> bool {
        (self.sequence + 23 * (self.track as u64 + 1)).is_multiple_of(2 * FRAME_RATE)
    }

    pub fn build_payload(self) -> Bytes {
        let mut payload = Vec::with_capacity(HEADER_BYTES + self.get_body().len());
        payload.put_u32(self.track as u32);
        payload.put_u64(self.sequence);
        payload.put_u64(self.scheduled_time.as_nanos() as u64);
        payload.put_slice(self.get_body());
        payload.into()
    }

    /// Returns the header if `payload` is intact and belongs to the track named `track_name`.
    pub fn check_payload(track_name: &str, mut payload: &[u8], format: FrameFormat) -> Option<Self> {
        let header = Self {
            track: payload.try_get_u32().ok()? as usize,
            sequence: payload.try_get_u64().ok()?,
            scheduled_time: Duration::from_nanos(payload.try_get_u64().ok()?),
            format,
        };
        let named_track: usize = track_name.rsplit_once('-')?.1.parse().ok()?;
        (named_track == header.track && payload == header.get_body()).then_some(header)
    }

    fn get_body(self) -> &'static [u8] {
        let frame_bytes = match self.format {
            FrameFormat::Uniform(byte_count) => byte_count,
            FrameFormat::Video if self.is_video_keyframe() => 200_000,
            FrameFormat::Video => 15_678,
        };
        let offset = (self.track * 31).wrapping_add(self.sequence as usize) % PATTERN_OFFSETS;
        &PATTERN[offset..][..frame_bytes - HEADER_BYTES]
    }
}
