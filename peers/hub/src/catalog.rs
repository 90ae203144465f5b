//! The published tracks. Every byte and due time is a function of the track and the frame index, so a
//! receiver can check a record without trusting any part of it.

use std::time::Instant;

use trackmesh_proto::Path;
use trackmesh_proto::limits::MAX_FRAGMENT_BYTES;

/// Each rendition of a camera, with its frames per second.
const RENDITIONS: [(&str, u32); 5] =
    [("720p", 30), ("1080p", 50), ("360p", 25), ("audio", 50), ("telemetry", 1)];
pub const CAMERA_TRACK_COUNT: usize = RENDITIONS.len();
pub const MATCH_CAMERA_COUNT: usize = 12;
pub const MATCH_TRACK_COUNT: usize = CAMERA_TRACK_COUNT * MATCH_CAMERA_COUNT;
/// A payload starts with its [`RecordId`], and continues with a slice of the pattern.
const HEADER_BYTES: usize = 12;
const PATTERN_OFFSET_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Traffic {
    /// A match night: 12,000 tracks of 200 B frames; each viewer has three tiles, and edits once a second
    Small,
    /// 240 tracks of 4.5 Mbit/s with 200 KB keyframes; each viewer has one, and changes it every 10 s
    Video,
}

/// The schedule and the frame sizes of one track.
#[derive(Clone, Copy)]
pub struct Track {
    first_frame_micros: u32,
    interval_micros: u32,
    keyframe_bytes: u32,
    frame_bytes: u16,
    group_frames: u8,
    /// The index of the first frame of group 1, from 1 to `group_frames`.
    second_group_start: u8,
}

impl Track {
    pub fn get_due_micros(&self, frame: u32) -> u64 {
        u64::from(self.first_frame_micros) + u64::from(frame) * u64::from(self.interval_micros)
    }

    /// Returns how many frames are due at or before `time_micros`.
    pub fn count_due_frames(&self, time_micros: u64) -> u32 {
        let elapsed_micros = time_micros.checked_sub(self.first_frame_micros.into());
        elapsed_micros.map_or(0, |micros| (micros / u64::from(self.interval_micros)) as u32 + 1)
    }

    pub fn get_group(&self, frame: u32) -> u32 {
        (frame + u32::from(self.group_frames - self.second_group_start)) / u32::from(self.group_frames)
    }

    /// Returns the index of the first frame of `group`.
    pub fn get_group_start(&self, group: u32) -> u32 {
        (group * u32::from(self.group_frames))
            .saturating_sub((self.group_frames - self.second_group_start).into())
    }

    /// Returns the first frame of the group that is open at `time_micros`.
    pub fn get_open_group_start(&self, time_micros: u64) -> u32 {
        self.get_group_start(self.get_group(self.count_due_frames(time_micros).saturating_sub(1)))
    }

    /// Black-screen time is defined for tracks of 25 frames/s or more.
    pub fn has_timed_joins(&self) -> bool {
        self.interval_micros <= 40_000
    }

    pub fn get_shape(&self, frame: u32, fragment: u32) -> RecordShape {
        let group = self.get_group(frame);
        let is_keyframe = self.get_group_start(group) == frame;
        let frame_bytes = if is_keyframe { self.keyframe_bytes } else { self.frame_bytes.into() };
        let remaining_bytes = (frame_bytes as usize).saturating_sub(fragment as usize * MAX_FRAGMENT_BYTES);
        RecordShape {
            started_group: (is_keyframe && fragment == 0).then_some(group.into()),
            has_more_fragments: remaining_bytes > MAX_FRAGMENT_BYTES,
            byte_count: remaining_bytes.min(MAX_FRAGMENT_BYTES),
        }
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct RecordShape {
    pub started_group: Option<u64>,
    pub has_more_fragments: bool,
    pub byte_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct RecordId {
    pub track: u32,
    pub frame: u32,
    pub fragment: u32,
}

impl RecordId {
    fn encode(self) -> [u8; HEADER_BYTES] {
        let words = [self.track, self.frame, self.fragment].map(u32::to_le_bytes);
        words.as_flattened().try_into().expect("three words have 12 bytes")
    }
}

pub struct Catalog {
    pub traffic: Traffic,
    pub tracks: Vec<Track>,
    pattern: Vec<u8>,
    start: Instant,
}

impl Catalog {
    /// The first frames are due `first_frame_micros` after this call.
    pub fn new(traffic: Traffic, track_count: usize, first_frame_micros: u32, seed: u64) -> Self {
        let mut generator = fastrand::Rng::with_seed(seed);
        let tracks = Vec::from_iter((0..track_count).map(|index| {
            let fps = RENDITIONS[index % CAMERA_TRACK_COUNT].1;
            let (fps, group_frames, keyframe_bytes, frame_bytes) = match traffic {
                Traffic::Video => (30, 60, 200_000, 15_678),
                Traffic::Small if index % 500 == 130 => (fps, generator.u32(fps..=2 * fps), 12_500, 12_500),
                Traffic::Small => (fps, generator.u32(fps..=2 * fps), 200, 200),
            };
            Track {
                first_frame_micros: first_frame_micros + generator.u32(..1_000_000 / fps),
                interval_micros: 1_000_000 / fps,
                keyframe_bytes,
                frame_bytes,
                group_frames: group_frames as u8,
                second_group_start: generator.u8(1..=group_frames as u8),
            }
        }));
        let mut pattern = vec![0; MAX_FRAGMENT_BYTES + PATTERN_OFFSET_COUNT];
        generator.fill(&mut pattern);
        Self { traffic, tracks, pattern, start: Instant::now() }
    }

    pub fn read_clock_micros(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn count_matches(&self) -> usize {
        self.tracks.len() / MATCH_TRACK_COUNT
    }

    pub fn write_payload(&self, id: RecordId, byte_count: usize, output: &mut Vec<u8>) {
        output.extend_from_slice(&id.encode());
        output.extend_from_slice(self.get_body(id, byte_count - HEADER_BYTES));
    }

    pub fn is_payload_of(&self, id: RecordId, payload: &[u8]) -> bool {
        payload
            .split_first_chunk()
            .is_some_and(|(header, body)| *header == id.encode() && body == self.get_body(id, body.len()))
    }

    fn get_body(&self, id: RecordId, byte_count: usize) -> &[u8] {
        &self.pattern[(id.track + id.frame + id.fragment) as usize % PATTERN_OFFSET_COUNT..][..byte_count]
    }
}

/// A match, a camera or one track.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Tile {
    pub first_track: usize,
    pub track_count: usize,
}

impl Tile {
    pub fn from_track(track: usize) -> Self {
        Self { first_track: track, track_count: 1 }
    }

    pub fn get_match(self) -> usize {
        self.first_track / MATCH_TRACK_COUNT
    }

    pub fn build_prefix(self) -> Path {
        let camera = self.first_track % MATCH_TRACK_COUNT / CAMERA_TRACK_COUNT;
        let mut prefix = format!("/league-{}/match-{}", self.get_match() / 20 + 1, self.get_match() + 1);
        if self.track_count <= CAMERA_TRACK_COUNT {
            prefix += &format!("/cam-{}", camera + 1);
        }
        if self.track_count == 1 {
            prefix += &format!("/{}", RENDITIONS[self.first_track % CAMERA_TRACK_COUNT].0);
        }
        prefix.parse().expect("the prefix is valid")
    }
}

/// The inverse of [`Tile::build_prefix`] for one track.
pub fn parse_track(path: &Path) -> Option<usize> {
    let mut segments = path.as_str().rsplit('/');
    let name = segments.next()?;
    let rendition = RENDITIONS.iter().position(|entry| entry.0 == name)?;
    let mut parse_index = || segments.next()?.split_once('-')?.1.parse::<usize>().ok()?.checked_sub(1);
    Some(parse_index()? * CAMERA_TRACK_COUNT + parse_index()? * MATCH_TRACK_COUNT + rendition)
}
