//! Reduces the tracks of each link to the few prefixes that have most of its bytes.

use std::collections::HashMap;
use std::time::Duration;

use trackmesh_proto::status::TrackTraffic;

use super::Content;

const MAX_PREFIXES: usize = 3;
/// A prefix with this part of a link's bytes says little, so its children replace it.
const SPLIT_RATIO: f64 = 0.9;
/// It is not replaced if even its largest child is below this.
const MIN_CHILD_RATIO: f64 = 0.02;

#[derive(Clone, Debug, Default)]
pub(super) struct TrackSummary {
    pub content: Vec<Content>,
    pub max_queue_delay: Duration,
}

/// The keys are those of [`TrackTraffic::links`].
pub(super) type TrackSummaries = HashMap<(u64, bool), TrackSummary>;

pub(super) fn summarize_links<'a>(tracks: impl Iterator<Item = &'a TrackTraffic>) -> TrackSummaries {
    let mut links = HashMap::<_, Vec<_>>::new();
    for track in tracks {
        track.links.iter().for_each(|link| links.entry(*link).or_default().push(track));
    }
    let summarize_tracks = |tracks: Vec<&TrackTraffic>| TrackSummary {
        max_queue_delay: tracks.iter().map(|track| track.queue_delay).max().unwrap_or_default(),
        content: find_main_prefixes(tracks),
    };
    links.into_iter().map(|(link, tracks)| (link, summarize_tracks(tracks))).collect()
}

fn find_main_prefixes(mut tracks: Vec<&TrackTraffic>) -> Vec<Content> {
    let total_rate: f64 = tracks.iter().map(|track| track.bytes_per_second).sum();
    let mut depth = 0;
    loop {
        let mut children = HashMap::new();
        for track in &tracks {
            children.entry(track.path.segments().nth(depth)).or_insert((0.0, &track.path)).0 +=
                track.bytes_per_second;
        }
        let mut children =
            Vec::from_iter(children.into_values().map(|(rate, path)| (rate / total_rate, path)));
        children.sort_unstable_by(|left, right| right.0.total_cmp(&left.0).then_with(|| left.1.cmp(right.1)));
        let (ratio, path) = children[0];
        if ratio < MIN_CHILD_RATIO {
            let ratio = children.iter().map(|(ratio, _)| ratio).sum::<f64>().min(1.0);
            return vec![Content { prefix: path.truncate(depth).to_string(), ratio }];
        }
        let Some(segment) = path.segments().nth(depth).filter(|_| ratio >= SPLIT_RATIO) else {
            let largest = children.into_iter().take(MAX_PREFIXES);
            return largest
                .map(|(ratio, path)| Content { prefix: path.truncate(depth + 1).to_string(), ratio })
                .collect();
        };
        tracks.retain(|track| track.path.segments().nth(depth) == Some(segment));
        depth += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_the_largest_children_of_the_prefix_with_nearly_all_bytes() {
        let small_paths = Vec::from_iter((0..64).map(|index| format!("/a/{index}")));
        let cases: [(&[(&str, f64)], &str); 5] = [
            (&Vec::from_iter(small_paths.iter().map(|path| (path.as_str(), 1.0))), "/a 1"),
            (&[("/a/b/c", 5.0)], "/a/b/c 1"),
            (&[("/a/x/1", 30.0), ("/a/x/2", 30.0), ("/a/y", 35.0), ("/b", 5.0)], "/a/x 0.6, /a/y 0.35"),
            (&[("/a", 95.0), ("/a/b", 5.0)], "/a 0.95, /a/b 0.05"),
            (&[("/a", 1.0), ("/b", 2.0), ("/c", 3.0), ("/d/e", 4.0)], "/d 0.4, /c 0.3, /b 0.2"),
        ];
        for (rates, expected) in cases {
            let tracks = Vec::from_iter(rates.iter().map(|&(path, bytes_per_second)| TrackTraffic {
                path: path.parse().unwrap(),
                bytes_per_second,
                queue_delay: Duration::ZERO,
                links: vec![(7, true)],
            }));

            let content = &summarize_links(tracks.iter())[&(7, true)].content;

            let entries = content.iter().map(|Content { prefix, ratio }| format!("{prefix} {ratio}"));
            assert_eq!(Vec::from_iter(entries).join(", "), expected);
        }
    }
}
