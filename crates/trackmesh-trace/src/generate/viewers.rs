//! Viewers who change one of their cameras about once a second, and recorders that make no edits.

use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;

use super::matches::{Camera, Match};
use super::mesh::list_with_partner;
use super::plan::Plan;
use super::video::AUDIO_INDEX;
use super::{LINK_ROUTE_COUNT, Options};

/// Three cameras are about 500 frames/s.
const TILE_COUNT: usize = 3;
const EDIT_INTERVAL_MS: Range<u64> = 200..1_800;
/// All viewers of a region switch within this time of a goal.
pub(super) const SURGE_DURATION_MS: u64 = 300;

/// A goal that makes every viewer in `region` switch to the match.
pub(super) struct Surge {
    pub at_ms: u64,
    pub region: usize,
}

/// Adds the viewers, spread evenly over all edges. Returns each one's index and region.
pub(super) fn add_viewers(plan: &mut Plan) -> Vec<(usize, usize)> {
    let regions = plan.regions.clone();
    let edges: Vec<(usize, usize)> = (0..regions.len())
        .flat_map(|region| (0..regions[region].edges.len()).map(move |index| (region, index)))
        .collect();
    let viewer_count = plan.sizes.viewer_count;
    let add_viewer = |viewer: usize| {
        let (region, index) = edges[viewer * edges.len() / viewer_count];
        (
            plan.add_subscriber(
                format!("viewer-{}", viewer + 1),
                list_with_partner(&regions[region].edges, index),
            ),
            region,
        )
    };
    (0..viewer_count).map(add_viewer).collect()
}

/// Adds subscribers to edges of the largest region. Each takes the least popular matches, up to the routes of one link.
pub(super) fn add_recorders(plan: &mut Plan, matches: &[Match], recorder_count: usize) {
    let mut route_count = 0;
    let recorded_matches = matches.iter().rev().take_while(|game| {
        route_count += game.cameras.iter().map(|camera| camera.tracks.len()).sum::<usize>();
        route_count <= LINK_ROUTE_COUNT
    });
    let prefixes: Vec<_> = recorded_matches.map(|game| game.prefix.clone()).collect();
    let edges = plan.regions[0].edges.clone();
    for recorder in 0..recorder_count {
        let relays = list_with_partner(&edges, recorder * edges.len() / recorder_count);
        let subscriber = plan.add_subscriber(format!("recorder-{}", recorder + 1), relays);
        let at_ms = plan.get_edit_window().start + plan.draw_start_time();
        plan.set_interest(at_ms, subscriber, prefixes.clone());
    }
}

/// Adds viewers of `matches`. They make no edits during `quiet_windows`.
pub(super) fn watch_matches(
    plan: &mut Plan,
    options: &Options,
    matches: &[Match],
    surges: &[Surge],
    quiet_windows: &[Range<u64>],
) {
    let goal_matches: Vec<&Match> =
        surges.iter().map(|_| choose_by_popularity(&mut plan.rng, matches)).collect();
    let window = plan.get_edit_window();
    for (subscriber, region) in add_viewers(plan) {
        let mut edits: Vec<(u64, Option<&Match>)> = Vec::new();
        let mut at_ms = window.start + plan.draw_start_time();
        while at_ms < window.end {
            edits.push((at_ms, None));
            at_ms += plan.rng.u64(EDIT_INTERVAL_MS);
        }
        for (surge, goal_match) in
            surges.iter().zip(&goal_matches).filter(|(surge, _)| surge.region == region)
        {
            edits.push((surge.at_ms + plan.rng.u64(..SURGE_DURATION_MS), Some(goal_match)));
        }
        edits.retain(|(at_ms, _)| !quiet_windows.iter().any(|window| window.contains(at_ms)));
        edits.sort_by_key(|(at_ms, _)| *at_ms);

        let mut tiles = [(); TILE_COUNT].map(|()| Tile::choose_match(&mut plan.rng, matches));
        for (at_ms, goal_match) in edits {
            let prefixes = if options.video {
                let tracks = &change_camera(&mut plan.rng, matches, &mut tiles[0], goal_match).tracks;
                [subscriber % AUDIO_INDEX, AUDIO_INDEX]
                    .iter()
                    .filter_map(|index| tracks.get(*index).cloned())
                    .collect()
            } else {
                change_tile(&mut plan.rng, matches, &mut tiles, goal_match);
                tiles.iter().map(|tile| tile.prefix.clone()).collect()
            };
            plan.set_interest(at_ms, subscriber, prefixes);
        }
    }
}

/// One part of a viewer's screen: a whole match, a camera or one rendition.
struct Tile<'a> {
    game: &'a Match,
    prefix: &'a Arc<str>,
}

impl<'a> Tile<'a> {
    fn choose_match(rng: &mut Rng, matches: &'a [Match]) -> Self {
        let game = choose_by_popularity(rng, matches);
        Self::choose_camera(rng, game)
    }

    fn choose_camera(rng: &mut Rng, game: &'a Match) -> Self {
        Self { game, prefix: &choose_by_popularity(rng, &game.cameras).prefix }
    }
}

/// Moves `tile` to another camera, which it returns. Four times in five it is of the same match.
fn change_camera<'a>(
    rng: &mut Rng,
    matches: &'a [Match],
    tile: &mut Tile<'a>,
    goal_match: Option<&'a Match>,
) -> &'a Camera {
    let game = goal_match
        .unwrap_or_else(|| if rng.u8(..5) > 0 { tile.game } else { choose_by_popularity(rng, matches) });
    let other_cameras = list_other_cameras(game, tile.prefix);
    let camera =
        if other_cameras.is_empty() { &game.cameras[0] } else { *choose_by_popularity(rng, &other_cameras) };
    *tile = Tile { game, prefix: &camera.prefix };
    camera
}

fn list_other_cameras<'a>(game: &'a Match, prefix: &str) -> Vec<&'a Camera> {
    game.cameras.iter().filter(|camera| *camera.prefix != *prefix).collect()
}

/// Narrows a tile that shows a whole match. Otherwise flips, narrows, widens or changes a random one.
fn change_tile<'a>(
    rng: &mut Rng,
    matches: &'a [Match],
    tiles: &mut [Tile<'a>],
    goal_match: Option<&'a Match>,
) {
    let widened_index = tiles.iter().position(|tile| *tile.prefix == tile.game.prefix);
    let tile = &mut tiles[widened_index.unwrap_or_else(|| rng.usize(..TILE_COUNT))];
    if goal_match.is_some() || widened_index.is_some() {
        *tile = Tile::choose_camera(rng, goal_match.unwrap_or(tile.game));
        return;
    }
    let other_cameras = list_other_cameras(tile.game, tile.prefix);
    let own_camera = tile.game.cameras.iter().find(|camera| camera.prefix == *tile.prefix);
    match (rng.u8(..100), own_camera) {
        (..6, _) => tile.prefix = &tile.game.prefix,
        (6..18, Some(camera)) => tile.prefix = &camera.tracks[rng.usize(..camera.tracks.len())],
        (18..80, _) if !other_cameras.is_empty() => {
            tile.prefix = &choose_by_popularity(rng, &other_cameras).prefix
        }
        _ => *tile = Tile::choose_match(rng, matches),
    }
}

/// Draws from a Zipf distribution with exponent 1, by rounding its continuous form.
fn choose_by_popularity<'a, T>(rng: &mut Rng, items: &'a [T]) -> &'a T {
    let rank = (0.5 * (2.0 * items.len() as f64 + 1.0).powf(rng.f64())).round() as usize;
    &items[rank.clamp(1, items.len()) - 1]
}
