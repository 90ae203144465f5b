//! Requests a broadcast's media with its catalog, so that a cold join takes one round trip to the encoder.
//!
//! A player learns the track names from the catalog. The gateway already has them from the listing.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use trackmesh::Path;

use super::viewed_tracks::ViewedTracks;
use crate::names::{get_broadcast_prefix, get_last_segment, is_catalog};

/// Covers a round trip to another region for the catalog, and two between the viewer and the gateway.
const SPECULATION_DURATION: Duration = Duration::from_millis(1500);
/// The most tracks that one catalog's request adds. With more, no guess is worth its bandwidth.
const MAX_TRACKS_PER_CATALOG: usize = 8;
/// Bounds the tracks that have no viewer yet, however fast viewers request catalogs.
const MAX_SPECULATIVE_TRACKS: usize = 256;
/// Bounds the work of one request, because all broadcasts may have the same parent.
const MAX_INSPECTED_TRACKS: usize = 256;

/// The time until which each track stays in the interest set without a viewer.
#[derive(Default)]
pub(super) struct Speculation(HashMap<Path, Instant>);

impl Speculation {
    /// Adds those of `listed_tracks`, the tracks beside `catalog`, whose names viewers have in this broadcast or in a
    /// sibling. If there are none, it adds all.
    pub(super) fn add_broadcast(
        &mut self,
        catalog: &Path,
        listed_tracks: &HashSet<Path>,
        viewed: &ViewedTracks,
    ) {
        let parent = get_broadcast_prefix(&get_broadcast_prefix(catalog));
        let viewed_names: HashSet<_> =
            viewed.iter_paths_below(&parent).take(MAX_INSPECTED_TRACKS).map(get_last_segment).collect();
        let candidates = listed_tracks.iter().take(MAX_INSPECTED_TRACKS).filter(|path| !is_catalog(path));
        let (popular, others): (Vec<_>, Vec<_>) =
            candidates.partition(|path| viewed_names.contains(get_last_segment(path)));
        let paths = if popular.is_empty() { others } else { popular };
        if paths.len() <= MAX_TRACKS_PER_CATALOG && self.0.len() + paths.len() <= MAX_SPECULATIVE_TRACKS {
            let deadline = Instant::now() + SPECULATION_DURATION;
            self.0.extend(paths.into_iter().map(|path| (path.clone(), deadline)));
        }
    }

    pub(super) fn remove_expired_tracks(&mut self) {
        let now = Instant::now();
        self.0.retain(|_, deadline| now < *deadline);
    }

    pub(super) fn iter_paths(&self) -> impl Iterator<Item = &Path> {
        self.0.keys()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_speculative_names(listed_names: &str, viewed_paths: &[&str]) -> String {
        let (mut speculation, mut viewed) = (Speculation::default(), ViewedTracks::default());
        viewed_paths.iter().for_each(|path| viewed.update_track(&path.parse().unwrap(), true));
        let listed = listed_names.split(' ').map(|name| format!("/match/cam-2/{name}").parse().unwrap());
        speculation.add_broadcast(&"/match/cam-2/catalog.json".parse().unwrap(), &listed.collect(), &viewed);
        let mut names = Vec::from_iter(speculation.iter_paths().map(get_last_segment));
        names.sort();
        names.join(" ")
    }

    #[test]
    fn prefers_the_names_that_viewers_have_in_siblings() {
        let listed = "catalog.json hd sd audio";
        assert_eq!(list_speculative_names(listed, &[]), "audio hd sd");
        assert_eq!(list_speculative_names(listed, &["/match-2/cam-1/sd"]), "audio hd sd");
        assert_eq!(list_speculative_names(listed, &["/match/cam-1/sd", "/match/cam-3/audio"]), "audio sd");
        assert_eq!(list_speculative_names("1 2 3 4 5 6 7 8 9", &[]), "");
    }
}
