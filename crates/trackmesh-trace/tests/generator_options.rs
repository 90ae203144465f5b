//! The effect of the generator's options for the mesh, for faults and for video.

use std::collections::BTreeSet;
use std::time::Duration;

use trackmesh_trace::generate::{Options, Scenario, generate_trace};
use trackmesh_trace::path::covers_path;
use trackmesh_trace::{Action, Fault, LinkKind, MILLISECOND, Prefixes, Publication, Trace};

fn generate_match_night(change_options: impl FnOnce(&mut Options)) -> Trace {
    let mut options = Options { tracks: Some(500), ..Options::new(Scenario::MatchNight) };
    change_options(&mut options);
    generate_trace(&options).unwrap()
}

fn list_faults(trace: &Trace) -> Vec<(u64, Fault)> {
    let faults = trace.events.iter().filter_map(|event| match &event.action {
        Action::Fault(fault) => Some((event.at / MILLISECOND, fault.clone())),
        _ => None,
    });
    faults.collect()
}

fn list_edits(trace: &Trace) -> impl Iterator<Item = &Prefixes> {
    trace.events.iter().filter_map(|event| match &event.action {
        Action::Interest { prefixes, .. } => Some(prefixes),
        _ => None,
    })
}

/// Returns the first epoch of each path.
fn list_tracks(trace: &Trace) -> Vec<&Publication> {
    let mut paths = BTreeSet::new();
    trace.publications.iter().filter(|epoch| paths.insert(&epoch.track)).collect()
}

fn find_first_hub(trace: &Trace) -> usize {
    trace.relays.iter().position(|relay| relay.id == "eu-west-hub-1").unwrap()
}

#[test]
fn gives_first_and_backup_hubs_their_own_cost_and_capacity() {
    let trace = generate_match_night(|options| {
        options.backup_hub_cost = Some(25);
        options.link_mbit_s = Some(100.0);
        options.first_hub_mbit_s = Some(2.0);
        options.peer_rings = true;
    });
    for link in &trace.links {
        let [from, to] = [link.from, link.to].map(|relay| &trace.relays[relay].id);
        let (cost, mbit_s) = match (from.contains("edge") && to.contains("hub"), to.ends_with("hub-1")) {
            (true, true) => (10, 2.0),
            (true, false) => (25, 100.0),
            (false, _) => (if from.contains("core") { link.cost } else { 10 }, 100.0),
        };
        assert_eq!((link.cost, link.mbit_s), (cost, Some(mbit_s)), "{from} to {to}");
    }
}

#[test]
fn peer_rings_give_each_edge_two_peers_in_its_region() {
    let trace = generate_match_night(|options| options.peer_rings = true);
    for (index, relay) in trace.relays.iter().enumerate().filter(|(_, relay)| relay.id.contains("edge")) {
        let links = trace.links.iter().filter(|link| link.kind == LinkKind::Peer);
        let ends = links.map(|link| [link.from, link.to]).filter(|ends| ends.contains(&index));
        let peers: BTreeSet<_> = ends.flatten().filter(|peer| *peer != index).collect();
        assert!(peers.iter().map(|peer| &trace.relays[*peer].region).eq([&relay.region; 2]), "{}", relay.id);
    }
}

#[test]
fn makes_every_relay_an_origin() {
    let trace = generate_match_night(|options| options.origins = Some(40));
    let origins = trace.publications.iter().map(|epoch| trace.publishers[epoch.publisher].relays[0]);
    assert_eq!(BTreeSet::from_iter(origins).len(), 40);
}

#[test]
fn crashes_first_hub_four_times_in_ten_seconds() {
    let trace = generate_match_night(|options| options.hub_crashes = Some(4));
    let relay = find_first_hub(&trace);
    let expected = [12_150, 14_650, 17_150, 19_650]
        .map(|at_ms| [(at_ms, Fault::Kill { relay }), (at_ms + 833, Fault::Restart { relay })]);
    assert_eq!(list_faults(&trace), expected.concat());
}

#[test]
fn throttles_first_hub_from_surge_of_its_region() {
    let trace = generate_match_night(|options| options.slow_hub = Some(10));
    let relay = find_first_hub(&trace);
    assert_eq!(
        list_faults(&trace),
        [(12_000, Fault::Throttle { relay, run_percent: 10 }), (27_000, Fault::Resume { relay })]
    );
}

#[test]
fn video_has_ladder_with_large_keyframes_and_audio_of_higher_priority() {
    let trace = generate_match_night(|options| options.video = true);
    for Publication { track, format, priority, .. } in &trace.publications {
        let (bit_rate, keyframe_bytes, expected_priority) = match track.rsplit('/').next().unwrap() {
            "1080p" => (6e6, 300_000, 128),
            "720p" => (3e6, 150_000, 128),
            "360p" => (0.5e6, 25_000, 128),
            "audio" => (128e3, 320, 192),
            _ => (384.0, 48, 128),
        };
        assert!((0.99..1.001).contains(&(format.compute_bit_rate() / bit_rate)), "{track}: {format:?}");
        assert_eq!((format.keyframe_bytes, *priority), (keyframe_bytes, expected_priority), "{track}");
    }
}

#[test]
fn video_viewer_takes_one_rendition_and_audio_of_one_camera() {
    let trace = generate_match_night(|options| {
        (options.video, options.max_lag) = (true, Some(Duration::from_millis(500)))
    });
    let mut renditions = BTreeSet::new();
    for prefixes in list_edits(&trace) {
        let (camera, rendition) = prefixes[0].rsplit_once('/').unwrap();
        assert_eq!(prefixes[1..], [format!("{camera}/audio").into()]);
        renditions.insert(rendition);
    }
    assert_eq!(renditions, ["1080p", "360p", "720p"].into());
    assert!(trace.subscribers.iter().all(|viewer| viewer.max_lag == Some(500 * MILLISECOND)));
}

#[test]
fn video_stays_within_one_camera_below_its_budget() {
    let trace = generate_match_night(|options| (options.video, options.video_mbit_s) = (true, Some(200.0)));
    let bit_rate: f64 = list_tracks(&trace).iter().map(|epoch| epoch.format.compute_bit_rate()).sum();
    assert!((190e6..=200e6).contains(&bit_rate), "{bit_rate}");
}

#[test]
fn recorder_takes_routes_of_one_link() {
    let trace = generate_match_night(|options| {
        (options.tracks, options.subscribers, options.recorders) = (Some(12_000), Some(0), Some(2))
    });
    let tracks = list_tracks(&trace);
    let count_routes = |prefixes: &Prefixes| {
        tracks.iter().filter(|epoch| prefixes.iter().any(|prefix| covers_path(prefix, &epoch.track))).count()
    };
    assert_eq!(Vec::from_iter(list_edits(&trace).map(count_routes)), [9_960; 2]);
}
