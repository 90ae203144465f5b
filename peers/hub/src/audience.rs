//! The viewers behind one neighbour, and the edits that keep its interest set equal to the union of their tiles.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use fastrand::Rng;

use crate::catalog::{CAMERA_TRACK_COUNT, Catalog, MATCH_CAMERA_COUNT, MATCH_TRACK_COUNT, Tile, Traffic};

/// A match's tiles are numbered: its tracks, then its cameras, then the match.
const MATCH_TILE_INDEX: usize = MATCH_TRACK_COUNT + MATCH_CAMERA_COUNT;
/// A new viewer has made this many edits, so that the mix of tiles does not drift during a step.
const INITIAL_EDIT_COUNT: usize = 12;

/// One edit, as tiles and as the tracks whose coverage it changes.
#[derive(Default)]
pub struct InterestChange {
    pub removed_tiles: Vec<Tile>,
    pub added_tiles: Vec<Tile>,
    pub removed_tracks: Vec<usize>,
    pub added_tracks: Vec<usize>,
}

#[derive(Clone)]
struct MatchInterest {
    viewer_counts: [u16; MATCH_TILE_INDEX + 1],
    /// Bit sets by tile index: the tiles with a viewer, and those in the interest set.
    watched_tiles: u128,
    requested_tiles: u128,
    covered_tracks: u128,
}

pub struct Audience {
    traffic: Traffic,
    generator: Rng,
    matches: Vec<MatchInterest>,
    changed_matches: Vec<usize>,
    /// A viewer who has not arrived, or has left, has no tile.
    viewers: Vec<Vec<Tile>>,
    viewer_count: usize,
    /// Multiplies the time between a viewer's edits.
    pub interval_factor: f64,
    edit_times: BinaryHeap<Reverse<(u64, usize)>>,
}

impl Audience {
    pub fn new(catalog: &Catalog, seed: u64) -> Self {
        let viewer_counts = [0; MATCH_TILE_INDEX + 1];
        let interest =
            MatchInterest { viewer_counts, watched_tiles: 0, requested_tiles: 0, covered_tracks: 0 };
        Self {
            traffic: catalog.traffic,
            generator: Rng::with_seed(seed),
            matches: vec![interest; catalog.count_matches()],
            changed_matches: Vec::new(),
            viewers: Vec::new(),
            viewer_count: 0,
            interval_factor: 1.0,
            edit_times: BinaryHeap::new(),
        }
    }

    /// Surplus viewers leave at once, and new ones arrive within `ramp_micros`.
    pub fn set_viewer_count(&mut self, now: u64, viewer_count: usize, ramp_micros: u64) {
        self.edit_times.retain(|entry| entry.0.1 < viewer_count);
        for viewer in viewer_count.min(self.viewer_count)..viewer_count.max(self.viewer_count) {
            let delay_micros = if viewer < viewer_count { self.generator.u64(..=ramp_micros) } else { 0 };
            self.edit_times.push(Reverse((now + delay_micros, viewer)));
        }
        self.viewers.resize(self.viewers.len().max(viewer_count), Vec::new());
        self.viewer_count = viewer_count;
    }

    pub fn get_next_edit_micros(&self) -> u64 {
        self.edit_times.peek().map_or(u64::MAX, |entry| entry.0.0)
    }

    /// Applies the earliest scheduled edit of a viewer. The change is empty if other viewers cover both tiles.
    pub fn apply_next_edit(&mut self) -> InterestChange {
        let Reverse((due_micros, viewer)) = self.edit_times.pop().expect("an edit is scheduled");
        let old_tiles = std::mem::take(&mut self.viewers[viewer]);
        if viewer < self.viewer_count {
            let (tiles, interval_micros) = match self.traffic {
                Traffic::Small => (self.draw_tiles(&old_tiles), self.generator.u64(200_000..1_800_000)),
                Traffic::Video => {
                    (vec![self.draw_unwatched_track()], self.generator.u64(2_000_000..18_000_000))
                }
            };
            let interval_micros = (interval_micros as f64 * self.interval_factor) as u64;
            // The first interval is partly over, so that arrivals do not synchronize the edits.
            let interval_micros =
                if old_tiles.is_empty() { self.generator.u64(..interval_micros) } else { interval_micros };
            self.edit_times.push(Reverse((due_micros + interval_micros, viewer)));
            tiles.iter().for_each(|tile| self.change_viewer_count(*tile, 1));
            self.viewers[viewer] = tiles;
        }
        old_tiles.iter().for_each(|tile| self.change_viewer_count(*tile, -1));
        let mut change = InterestChange::default();
        while let Some(match_index) = self.changed_matches.pop() {
            self.matches[match_index].update_request(match_index, &mut change);
        }
        change
    }

    fn change_viewer_count(&mut self, tile: Tile, difference: i16) {
        let (interest, index) = (&mut self.matches[tile.get_match()], get_tile_index(tile));
        let old_count = interest.viewer_counts[index];
        interest.viewer_counts[index] = old_count.wrapping_add_signed(difference);
        if old_count == 0 || interest.viewer_counts[index] == 0 {
            interest.watched_tiles ^= 1 << index;
            self.changed_matches.push(tile.get_match());
        }
    }

    /// Each video viewer has a track of its own on the session, so the bit rate is proportional to the viewers.
    fn draw_unwatched_track(&mut self) -> Tile {
        let track_count = self.matches.len() * MATCH_TRACK_COUNT;
        let start = self.generator.usize(..track_count);
        let track = (start..track_count).chain(0..start).find(|track| {
            self.matches[track / MATCH_TRACK_COUNT].viewer_counts[track % MATCH_TRACK_COUNT] == 0
        });
        Tile::from_track(track.unwrap_or(start))
    }

    fn draw_tiles(&mut self, old_tiles: &[Tile]) -> Vec<Tile> {
        let (mut tiles, edit_count) = match old_tiles {
            [] => (Vec::from_iter((0..3).map(|_| self.draw_camera(None))), INITIAL_EDIT_COUNT),
            _ => (old_tiles.to_vec(), 1),
        };
        for _ in 0..edit_count {
            let overview = tiles.iter().position(|tile| tile.track_count == MATCH_TRACK_COUNT);
            let index = overview.unwrap_or_else(|| self.generator.usize(..tiles.len()));
            tiles[index] = self.draw_next_tile(tiles[index]);
        }
        tiles
    }

    /// The shares of widenings, narrowings, flips and changes of match are those of `bench generate match-night`.
    fn draw_next_tile(&mut self, tile: Tile) -> Tile {
        let match_index = tile.get_match();
        match (self.generator.u8(..100), tile.track_count) {
            (_, MATCH_TRACK_COUNT) => self.draw_camera(Some(match_index)),
            (..6, _) => get_tile(match_index, MATCH_TILE_INDEX),
            (6..18, CAMERA_TRACK_COUNT) => {
                Tile::from_track(tile.first_track + self.generator.usize(..CAMERA_TRACK_COUNT))
            }
            (18..80, _) => std::iter::repeat_with(|| self.draw_camera(Some(match_index)))
                .find(|camera| *camera != tile)
                .expect("the iterator is infinite"),
            _ => self.draw_camera(None),
        }
    }

    fn draw_camera(&mut self, match_index: Option<usize>) -> Tile {
        let match_index = match_index.unwrap_or_else(|| self.draw_zipf(self.matches.len()));
        get_tile(match_index, MATCH_TRACK_COUNT + self.draw_zipf(MATCH_CAMERA_COUNT))
    }

    fn draw_zipf(&mut self, count: usize) -> usize {
        ((0.5 * (2.0 * count as f64 + 1.0).powf(self.generator.f64())).round() as usize).clamp(1, count) - 1
    }
}

impl MatchInterest {
    /// Requests the watched tiles that no wider one covers, and appends the difference to `change`.
    fn update_request(&mut self, match_index: usize, change: &mut InterestChange) {
        let (mut requested_tiles, mut covered_tracks) = (0, 0);
        for index in iter_bits_descending(self.watched_tiles) {
            let tile = get_tile(0, index);
            let tracks = ((1 << tile.track_count) - 1) << tile.first_track;
            if covered_tracks & tracks == 0 {
                requested_tiles |= 1 << index;
                covered_tracks |= tracks;
            }
        }
        let to_tiles = |bits| iter_bits_descending(bits).map(|index| get_tile(match_index, index));
        change.removed_tiles.extend(to_tiles(self.requested_tiles & !requested_tiles));
        change.added_tiles.extend(to_tiles(requested_tiles & !self.requested_tiles));
        change
            .removed_tracks
            .extend(to_tiles(self.covered_tracks & !covered_tracks).map(|tile| tile.first_track));
        change
            .added_tracks
            .extend(to_tiles(covered_tracks & !self.covered_tracks).map(|tile| tile.first_track));
        (self.requested_tiles, self.covered_tracks) = (requested_tiles, covered_tracks);
    }
}

fn iter_bits_descending(mut bits: u128) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = bits.checked_ilog2()?;
        bits ^= 1 << index;
        Some(index as usize)
    })
}

fn get_tile(match_index: usize, tile_index: usize) -> Tile {
    let (offset, track_count) = match tile_index {
        ..MATCH_TRACK_COUNT => (tile_index, 1),
        MATCH_TILE_INDEX => (0, MATCH_TRACK_COUNT),
        _ => ((tile_index - MATCH_TRACK_COUNT) * CAMERA_TRACK_COUNT, CAMERA_TRACK_COUNT),
    };
    Tile { first_track: match_index * MATCH_TRACK_COUNT + offset, track_count }
}

fn get_tile_index(tile: Tile) -> usize {
    let offset = tile.first_track % MATCH_TRACK_COUNT;
    match tile.track_count {
        1 => offset,
        CAMERA_TRACK_COUNT => MATCH_TRACK_COUNT + offset / CAMERA_TRACK_COUNT,
        _ => MATCH_TILE_INDEX,
    }
}
