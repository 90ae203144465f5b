//! Keeps the siblings of watched broadcasts in the interest set, so that a flip to one needs no round trip in the mesh.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use trackmesh::{Path, Prefix};

use super::viewed_tracks::ViewedTracks;
use crate::config::PrefetchConfig;
use crate::names::{get_broadcast_prefix, get_last_segment, get_track_name, is_catalog};

/// The time between two selections.
const SELECTION_INTERVAL: Duration = Duration::from_millis(300);
/// The least time over which a rate is measured. It spans the usual groups, which begin with a large frame.
const RATE_INTERVAL: Duration = Duration::from_secs(2);
/// The weight of a track's previous rate, at each measurement.
const RATE_SMOOTHING: f64 = 0.5;
/// Bounds the work of one selection for each parent, because all broadcasts may have the same one.
const MAX_TRACKS_PER_PARENT: usize = 1024;
/// The most tracks without a viewer, whatever their rate.
const MAX_PREFETCHED_TRACKS: usize = 1024;
/// A track of unknown rate counts as this share of the limit, so only a few start at once.
const UNKNOWN_RATE_SHARE: f64 = 1.0 / 8.0;

pub(super) struct SiblingPrefetch {
    config: PrefetchConfig,
    /// Each listed track, after the parent of its broadcast.
    listed_tracks: BTreeSet<(Prefix, Path)>,
    /// Those of the tracks below watched parents. A track that does not fit keeps its last rate, and is not tried again.
    meters: HashMap<Path, RateMeter>,
    selection_time: Instant,
    pub selection: Selection,
}

#[derive(Default)]
pub(super) struct Selection {
    /// Catalogs first. It has viewed tracks too, which then stay covered when their last viewer flips to a sibling.
    pub paths: Vec<Path>,
    /// The sum over those that have no viewer.
    pub bytes_per_second: f64,
    /// The tracks that the limits exclude.
    pub omitted_count: usize,
}

#[derive(Default)]
struct RateMeter {
    /// `None` until a selection follows the track's first frames, which are the burst of its open group.
    start_time: Option<Instant>,
    byte_count: usize,
    bytes_per_second: Option<f64>,
}

impl RateMeter {
    fn update_rate(&mut self, now: Instant, is_covered: bool) {
        match self.start_time.map(|time| now - time) {
            _ if !is_covered => (self.start_time, self.byte_count) = (None, 0),
            None => (self.start_time, self.byte_count) = ((self.byte_count > 0).then_some(now), 0),
            Some(duration) if duration >= RATE_INTERVAL => {
                let rate = std::mem::take(&mut self.byte_count) as f64 / duration.as_secs_f64();
                let previous_rate = self.bytes_per_second.unwrap_or(rate);
                self.bytes_per_second = Some(RATE_SMOOTHING * previous_rate + (1.0 - RATE_SMOOTHING) * rate);
                self.start_time = Some(now);
            }
            Some(_) => {}
        }
    }
}

fn get_parent(track: &Path) -> Prefix {
    get_broadcast_prefix(&get_broadcast_prefix(track))
}

impl SiblingPrefetch {
    pub(super) fn new(config: PrefetchConfig, now: Instant) -> Self {
        let (listed_tracks, meters, selection) = Default::default();
        Self { config, listed_tracks, meters, selection_time: now, selection }
    }

    pub(super) fn update_listing(&mut self, track: &Path, is_listed: bool) {
        let key = (get_parent(track), track.clone());
        _ = if is_listed { self.listed_tracks.insert(key) } else { self.listed_tracks.remove(&key) };
    }

    pub(super) fn record_frame(&mut self, track: &Path, byte_count: usize) {
        self.meters.get_mut(track).into_iter().for_each(|meter| meter.byte_count += byte_count);
    }

    /// Selects the tracks again if that is due.
    pub(super) fn update_selection(&mut self, now: Instant, viewed: &ViewedTracks) {
        if now < self.selection_time {
            return;
        }
        self.selection_time = now + SELECTION_INTERVAL;
        let mut watched = BTreeMap::<Prefix, Vec<&Path>>::new();
        viewed.iter_all_paths().for_each(|path| watched.entry(get_parent(path)).or_default().push(path));
        let previous_paths = BTreeSet::from_iter(std::mem::take(&mut self.selection).paths);
        let (mut previous_meters, mut candidates) = (std::mem::take(&mut self.meters), Vec::new());
        for (parent, viewed_paths) in &watched {
            let viewed_by_name: HashMap<_, _> =
                viewed_paths.iter().map(|path| (get_last_segment(path), *path)).collect();
            let entries = self.listed_tracks.range((parent.clone(), Path::root())..);
            for (_, path) in entries.take_while(|(other, _)| other == parent).take(MAX_TRACKS_PER_PARENT) {
                let mut meter = previous_meters.remove(path).unwrap_or_default();
                meter.update_rate(now, viewed.contains_track(path) || previous_paths.contains(path));
                self.meters.insert(path.clone(), meter);
                let viewed_namesake = viewed_by_name.get(get_last_segment(path)).copied();
                let is_chosen = match &self.config.track_names[..] {
                    [] => viewed_namesake.is_some(),
                    names => names.contains(&get_track_name(path)),
                };
                candidates.extend((is_chosen || is_catalog(path)).then_some((path, viewed_namesake)));
            }
        }
        // Running tracks precede new ones, so that the selection is stable at the limit.
        candidates.sort_by_key(|(path, _)| (!is_catalog(path), !previous_paths.contains(*path)));
        let (selection, max_rate) = (&mut self.selection, self.config.max_bytes_per_second);
        let (find_rate, mut prefetched_count) = (|path| self.meters.get::<Path>(path)?.bytes_per_second, 0);
        for (path, viewed_namesake) in candidates {
            if !viewed.contains_track(path) {
                let unknown_rate = if is_catalog(path) { 0.0 } else { max_rate * UNKNOWN_RATE_SHARE };
                let rate = find_rate(path).or_else(|| find_rate(viewed_namesake?)).unwrap_or(unknown_rate);
                if selection.bytes_per_second + rate > max_rate || prefetched_count == MAX_PREFETCHED_TRACKS {
                    selection.omitted_count += 1;
                    continue;
                }
                selection.bytes_per_second += rate;
                prefetched_count += 1;
            }
            selection.paths.push(path.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 4 cameras for 30 s, whose `hd` has 1,000 B/s, and returns the final selection without the catalogs.
    fn run_match(track_names: &[&str], max_bytes_per_second: f64, viewed_path: &str) -> Vec<String> {
        let track_names = track_names.iter().map(ToString::to_string).collect();
        let (mut now, mut viewed) = (Instant::now(), ViewedTracks::default());
        let mut prefetch = SiblingPrefetch::new(PrefetchConfig { track_names, max_bytes_per_second }, now);
        for broadcast in ["a/1", "a/2", "a/3", "a/4", "b/1"] {
            for name in ["catalog.json", "hd", "sd"] {
                prefetch.update_listing(&format!("/{broadcast}/{name}").parse().unwrap(), true);
            }
        }
        let viewed_path = viewed_path.parse().unwrap();
        viewed.update_track(&viewed_path, true);
        for _ in 0..100 {
            prefetch.update_selection(now, &viewed);
            for path in prefetch.selection.paths.clone() {
                prefetch.record_frame(&path, if get_last_segment(&path) == "hd" { 300 } else { 3 });
            }
            now += SELECTION_INTERVAL;
        }
        let (catalogs, media): (Vec<_>, Vec<_>) =
            prefetch.selection.paths.iter().cloned().partition(is_catalog);
        assert_eq!(catalogs.len(), 4);
        viewed.update_track(&viewed_path, false);
        prefetch.update_selection(now, &viewed);
        assert!(prefetch.selection.paths.is_empty() && prefetch.meters.is_empty());
        media.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn selects_the_viewed_or_the_named_rendition_within_the_rate() {
        assert_eq!(run_match(&[], 1e6, "/a/2/hd"), ["/a/1/hd", "/a/2/hd", "/a/3/hd", "/a/4/hd"]);
        assert_eq!(run_match(&["sd"], 1e6, "/a/2/hd"), ["/a/1/sd", "/a/2/sd", "/a/3/sd", "/a/4/sd"]);
        assert_eq!(run_match(&[], 2500.0, "/a/4/hd"), ["/a/1/hd", "/a/2/hd", "/a/4/hd"]);
    }
}
