//! The trace's track paths, numbered so that each prefix covers one range of track indices.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use trackmesh_trace::path::{compare_paths, covers_path};
use trackmesh_trace::{Action, Publication, Trace};

/// The tracks that an interest set covers, as ascending, disjoint, non-empty ranges.
#[derive(Clone, Debug, Default)]
pub(crate) struct TrackRanges(pub Vec<Range<usize>>);

impl TrackRanges {
    pub fn contains(&self, track: usize) -> bool {
        self.0
            .get(self.0.partition_point(|range| range.end <= track))
            .is_some_and(|range| range.start <= track)
    }
}

pub(crate) struct PublicationFacts {
    pub track: usize,
    /// Indices of the trace events that are issued from its `publish` to its `unpublish`.
    pub live_events: Range<usize>,
}

pub(crate) struct Catalog {
    paths: Vec<Arc<str>>,
    tracks_by_path: FxHashMap<Arc<str>, usize>,
    /// Publication indices, by track and then by start.
    publications: Vec<usize>,
    /// Each track's first index in `publications`, followed by its length.
    offsets: Vec<usize>,
    /// Indexed by publication.
    pub facts: Vec<PublicationFacts>,
}

impl Catalog {
    pub fn new(trace: &Trace) -> Self {
        let mut sorted: Vec<&Publication> = trace.publications.iter().collect();
        sorted.sort_by(|left, right| compare_paths(&left.track, &right.track));
        let facts = sorted.iter().map(|_| PublicationFacts { track: 0, live_events: 0..usize::MAX });
        let publications = sorted.iter().map(|publication| publication.index).collect();
        let mut catalog = Self {
            paths: Vec::new(),
            tracks_by_path: FxHashMap::default(),
            publications,
            offsets: vec![0],
            facts: facts.collect(),
        };
        for (track, epochs) in sorted.chunk_by(|left, right| left.track == right.track).enumerate() {
            catalog.paths.push(epochs[0].track.clone());
            catalog.tracks_by_path.insert(epochs[0].track.clone(), track);
            catalog.offsets.push(catalog.offsets[track] + epochs.len());
            for publication in epochs {
                catalog.facts[publication.index].track = track;
            }
        }
        for (index, event) in trace.events.iter().enumerate() {
            match event.action {
                Action::Publish { publication } => catalog.facts[publication].live_events.start = index + 1,
                Action::Unpublish { publication } => catalog.facts[publication].live_events.end = index + 1,
                _ => {}
            }
        }
        catalog
    }

    pub fn get_path(&self, track: usize) -> &str {
        &self.paths[track]
    }

    pub fn find_track(&self, path: &str) -> Option<usize> {
        self.tracks_by_path.get(path).copied()
    }

    pub fn find_covered_tracks(&self, prefix: &str) -> Range<usize> {
        let start = self.paths.partition_point(|path| compare_paths(path, prefix).is_lt());
        start..start + self.paths[start..].partition_point(|path| covers_path(prefix, path))
    }

    pub fn find_covered_ranges(&self, prefixes: &[Arc<str>]) -> TrackRanges {
        TrackRanges(
            prefixes
                .iter()
                .map(|prefix| self.find_covered_tracks(prefix))
                .filter(|range| !range.is_empty())
                .collect(),
        )
    }

    /// Returns the publications of `tracks`. Those of one track are in the order of their starts.
    pub fn get_publications(&self, tracks: Range<usize>) -> &[usize] {
        &self.publications[self.offsets[tracks.start]..self.offsets[tracks.end]]
    }
}
