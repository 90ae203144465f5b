//! Generated traces are valid, deterministic and have the stated shape.

use std::collections::BTreeSet;
use std::time::Duration;

use clap::ValueEnum;
use trackmesh_trace::generate::{Options, Scenario, generate_trace};
use trackmesh_trace::path::covers_path;
use trackmesh_trace::{Action, Fault, MILLISECOND, SECOND, Trace};

fn count_neighbours(trace: &Trace, relay: usize) -> usize {
    trace.links.iter().filter(|link| link.from == relay || link.to == relay).count()
}

fn list_killed_relays(trace: &Trace) -> Vec<usize> {
    let is_killed = |relay: &usize| {
        trace.events.iter().any(|event| event.action == Action::Fault(Fault::Kill { relay: *relay }))
    };
    (0..trace.relays.len()).filter(is_killed).collect()
}

#[test]
fn writes_valid_trace_at_any_size() {
    // A cup final has other size options, and its own tests.
    let scenarios =
        Scenario::value_variants().iter().copied().filter(|scenario| *scenario != Scenario::CupFinal);
    let mut variants: Vec<Options> = scenarios.map(Options::new).collect();
    variants.push(Options { rolling_restart: true, link_delay: true, ..Options::new(Scenario::MatchNight) });
    variants.push(Options {
        scale_failures: true,
        fps_scale: 0.3,
        regions: Some(8),
        ..Options::new(Scenario::MatchNight)
    });
    variants.push(Options { hubs: 64, ..Options::new(Scenario::MatchNight) });
    variants.push(Options { silent: true, ..Options::new(Scenario::Diamond) });
    variants.push(Options {
        video: true,
        fps_scale: 0.05,
        recorders: Some(3),
        hub_crashes: Some(100),
        peer_rings: true,
        ..Options::new(Scenario::MatchNight)
    });
    variants.push(Options {
        slow_hub: Some(10),
        backup_hub_cost: Some(20),
        first_hub_mbit_s: Some(1.5),
        max_lag: Some(Duration::from_millis(500)),
        ..Options::new(Scenario::MatchNight)
    });
    for variant in variants {
        for (relay_count, track_count) in
            [(1, 1), (2, 7), (3, 300), (4, 2), (5, 61), (13, 3), (21, 500), (83, 1)]
        {
            let duration = Some(Duration::from_secs(1 + relay_count as u64 % 4));
            let options =
                Options { relays: Some(relay_count), tracks: Some(track_count), duration, ..variant.clone() };
            let trace = generate_trace(&options).unwrap();
            let paths: BTreeSet<_> =
                trace.publications.iter().map(|publication| &publication.track).collect();
            assert_eq!((trace.relays.len(), paths.len()), (relay_count, track_count), "{options:?}");
            let mut text = Vec::new();
            trace.write(&mut text).unwrap();
            assert!(Trace::read(&text[..]).unwrap() == trace, "{options:?}");
            assert!(generate_trace(&options).unwrap() == trace, "{options:?}");
            assert!(generate_trace(&Options { seed: 2, ..options }).unwrap() != trace);
        }
    }
}

#[test]
fn names_option_that_is_out_of_range() {
    let defaults = Options::new(Scenario::MatchNight);
    let cases = [
        (Options { relays: Some(0), ..defaults.clone() }, "`--relays` is 0"),
        (Options { origins: Some(41), ..defaults.clone() }, "`--origins` is 41, expected 1 to 40"),
        (Options { fps_scale: f64::NAN, ..defaults.clone() }, "`--fps-scale` is NaN"),
        (Options { silent: true, ..defaults.clone() }, "`--silent` is set, expected scenario diamond"),
        (Options { slow_hub: Some(100), ..defaults.clone() }, "`--slow-hub` is 100, expected 1 to 99"),
        (
            Options { slow_hub: Some(10), hub_crashes: Some(1), ..defaults.clone() },
            "`--slow-hub` is set, expected no --hub-crashes",
        ),
        (
            Options { video: true, video_mbit_s: Some(1.0), ..defaults.clone() },
            "`--video-mbit-s` is 1.0, expected at least 25",
        ),
    ];
    for (options, expected) in cases {
        let message = generate_trace(&options).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn full_scale_mesh_has_eight_regions_and_kills_hub_with_400_neighbours() {
    let options = Options {
        relays: Some(2_000),
        subscribers: Some(1),
        link_delay: true,
        ..Options::new(Scenario::MatchNight)
    };
    let trace = generate_trace(&options).unwrap();
    assert_eq!(trace.relays.iter().map(|relay| &relay.region).collect::<BTreeSet<_>>().len(), 8);
    assert_eq!(
        trace.publishers.iter().map(|publisher| publisher.relays[0]).collect::<BTreeSet<_>>().len(),
        200
    );
    assert_eq!(count_neighbours(&trace, list_killed_relays(&trace)[0]), 400);
    let round_trips: BTreeSet<_> =
        trace.links.iter().map(|link| link.rtt / MILLISECOND).filter(|rtt| *rtt > 0).collect();
    assert!(round_trips.first() == Some(&20) && round_trips.range(220..=250).count() > 0, "{round_trips:?}");
}

#[test]
fn links_each_edge_to_all_hubs_and_each_core_to_all_regions() {
    let options =
        Options { relays: Some(2_000), subscribers: Some(1), hubs: 20, ..Options::new(Scenario::MatchNight) };
    let trace = generate_trace(&options).unwrap();
    let find_relay = |id: &str| trace.relays.iter().position(|relay| relay.id == id).unwrap();
    assert_eq!(count_neighbours(&trace, find_relay("eu-west-edge-1")), 20);
    assert_eq!(count_neighbours(&trace, find_relay("oceania-edge-1")), 6);
    assert!(count_neighbours(&trace, list_killed_relays(&trace)[0]) >= 400);
    for core in (0..trace.relays.len()).filter(|relay| trace.relays[*relay].id.contains("core")) {
        let ends = trace.links.iter().map(|link| [link.from, link.to]).filter(|ends| ends.contains(&core));
        let regions: BTreeSet<_> = ends.flatten().map(|relay| &trace.relays[relay].region).collect();
        assert_eq!(regions.len(), 8, "{}", trace.relays[core].id);
    }
}

#[test]
fn restart_cascade_restarts_two_hubs_with_400_neighbours() {
    let trace = generate_trace(&Options::new(Scenario::RestartCascade)).unwrap();
    let neighbour_counts: Vec<_> =
        list_killed_relays(&trace).iter().map(|hub| count_neighbours(&trace, *hub)).collect();
    assert_eq!(neighbour_counts, [400, 400]);
}

#[test]
fn viewer_edits_once_per_second_and_requests_500_frames_per_second() {
    let trace =
        generate_trace(&Options { tracks: Some(1_200), ..Options::new(Scenario::MatchNight) }).unwrap();
    let mut frame_rates = Vec::new();
    for event in trace.events.iter().filter(|event| (20 * SECOND..28 * SECOND).contains(&event.at)) {
        let Action::Interest { prefixes, .. } = &event.action else { continue };
        let live = trace.publications.iter().filter(|epoch| (epoch.start..epoch.end).contains(&event.at));
        let covered = live.filter(|epoch| prefixes.iter().any(|prefix| covers_path(prefix, &epoch.track)));
        frame_rates.push(covered.map(|epoch| epoch.format.fps).sum::<f64>());
    }
    let edit_rate = frame_rates.len() as f64 / 8.0 / trace.subscribers.len() as f64;
    let frame_rate = frame_rates.iter().sum::<f64>() / frame_rates.len() as f64;
    assert!(
        (0.9..1.1).contains(&edit_rate) && (450.0..550.0).contains(&frame_rate),
        "{edit_rate} {frame_rate}"
    );
}

#[test]
fn publish_rate_bounds_published_frames() {
    let trace =
        generate_trace(&Options { publish_rate: 50_000, ..Options::new(Scenario::MatchNight) }).unwrap();
    let frame_count: u64 = trace.publications.iter().map(|publication| publication.frame_count).sum();
    assert!((40_000..=50_000).contains(&(frame_count / 30)), "{frame_count}");
}

#[test]
fn rolling_restart_leaves_each_client_a_relay() {
    let options = Options { relays: Some(43), rolling_restart: true, ..Options::new(Scenario::MatchNight) };
    let trace = generate_trace(&options).unwrap();
    let (mut stopped_relays, mut restart_count) = (BTreeSet::new(), 0);
    for event in &trace.events {
        match event.action {
            Action::Fault(Fault::Drain { relay }) => _ = stopped_relays.insert(relay),
            Action::Fault(Fault::Restart { relay }) => {
                restart_count += usize::from(stopped_relays.remove(&relay))
            }
            _ => continue,
        }
        for client in trace.publishers.iter().chain(&trace.subscribers) {
            assert!(
                client.relays.iter().any(|relay| !stopped_relays.contains(relay)),
                "{client:?} at {}",
                event.at
            );
        }
    }
    assert_eq!(restart_count, 43);
}
