//! Adapts a generated match night to the page.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use trackmesh_trace::path::{build_prefixes, list_covering_prefixes};
use trackmesh_trace::{Action, Client, Event, Micros, Publication, SECOND, Trace};

/// Leaves time to open the page and read the announcement.
const LATEST_KILL_TIME: Micros = 30 * SECOND;
const LATEST_INVALID_EDIT_TIME: Micros = 2 * SECOND;

pub(super) struct Script {
    pub trace: Arc<Trace>,
    /// The subscriber index of the page's first viewer.
    pub first_viewer: usize,
    /// What the page shows, and its viewers watch, at the start.
    pub featured_track: Arc<str>,
}

impl Script {
    /// Gives each region one more subscriber, whose interest only the page edits.
    pub fn new(mut trace: Trace) -> Result<Self> {
        let publication = find_featured_publication(&trace).context("the trace publishes no track")?;
        let viewers = create_viewers(&trace, trace.publishers[publication.publisher].relays[0]);
        let (first_viewer, featured_track) = (trace.subscribers.len(), publication.track.clone());
        trace.subscribers.extend(viewers);
        let prefixes = build_prefixes(vec![featured_track.clone()]);
        let edits = (first_viewer..trace.subscribers.len()).map(|subscriber| Event {
            at: 0,
            action: Action::Interest { subscriber, prefixes: prefixes.clone() },
        });
        trace.events.splice(..0, edits);
        Ok(Self { trace: trace.into(), first_viewer, featured_track })
    }
}

/// Moves the kill and the invalid edits close to the start, for a replay that may end at any time.
pub(super) fn advance_faults(trace: &mut Trace) {
    for event in &mut trace.events {
        match event.action {
            Action::Fault(_) => event.at = event.at.min(LATEST_KILL_TIME),
            Action::InvalidEdit(_) => event.at = event.at.min(LATEST_INVALID_EDIT_TIME),
            _ => {}
        }
    }
    trace.events.sort_by_key(|event| event.at);
}

/// Of the tracks that are live from the first edit to the end, returns the one that most edits cover.
fn find_featured_publication(trace: &Trace) -> Option<&Publication> {
    let (mut edit_counts, mut first_edit_time) = (FxHashMap::<&str, u64>::default(), trace.end);
    for event in &trace.events {
        if let Action::Interest { prefixes, .. } = &event.action {
            first_edit_time = first_edit_time.min(event.at);
            prefixes.iter().for_each(|prefix| *edit_counts.entry(prefix).or_default() += 1);
        }
    }
    trace.publications.iter().rev().max_by_key(|publication| {
        let counts = list_covering_prefixes(&publication.track).filter_map(|prefix| edit_counts.get(prefix));
        // The maximum ties among a camera's tracks, so its first one wins, which is video.
        (publication.start <= first_edit_time && publication.end == trace.end, counts.max())
    })
}

/// Returns a client for each region, with the relays of the region's last subscriber that is not on `origin`.
fn create_viewers(trace: &Trace, origin: usize) -> Vec<Client> {
    let mut subscribers = Vec::from_iter(&trace.subscribers);
    subscribers.sort_by_key(|client| client.relays[0] != origin);
    let relays_by_region: BTreeMap<_, _> =
        subscribers.iter().map(|client| (&trace.relays[client.relays[0]].region, &client.relays)).collect();
    let create_viewer = |(region, relays): (_, &Vec<usize>)| Client {
        id: format!("viewer-{region}"),
        relays: relays.clone(),
        max_lag: None,
    };
    relays_by_region.into_iter().map(create_viewer).collect()
}

#[cfg(test)]
mod tests {
    use trackmesh_trace::generate::{Options, Scenario, generate_trace};

    use super::*;

    #[test]
    fn features_live_video_from_another_relay_at_every_size() {
        for (relay_count, track_count) in [(10, 200), (12, 500), (24, 2_000), (60, 6_000)] {
            let (relays, tracks) = (Some(relay_count), Some(track_count));
            let trace = generate_trace(&Options { relays, tracks, ..Options::new(Scenario::MatchNight) });
            let Script { trace, first_viewer, featured_track } = Script::new(trace.unwrap()).unwrap();
            let publication = trace.publications.iter().find(|epoch| epoch.track == featured_track).unwrap();
            assert!(publication.start < 2 * SECOND && publication.end == trace.end, "{publication:?}");
            assert!(featured_track.ends_with("0p"), "{featured_track} is not a video rendition");
            let origin = trace.publishers[publication.publisher].relays[0];
            assert!(trace.subscribers[first_viewer..].iter().all(|viewer| viewer.relays[0] != origin));
        }
    }
}
