//! The shape of a cup final, and of restart waves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clap::ValueEnum;
use trackmesh_trace::generate::{Failure, Options, Scenario, generate_trace};
use trackmesh_trace::{Action, Fault, MILLISECOND, Micros, SECOND, Trace};

fn list_faults(trace: &Trace) -> Vec<(Micros, &Fault)> {
    let faults = trace.events.iter().filter_map(|event| match &event.action {
        Action::Fault(fault) => Some((event.at, fault)),
        _ => None,
    });
    faults.collect()
}

#[test]
fn writes_valid_trace_for_each_failure_and_size() {
    for (&failure, size) in Failure::value_variants().iter().zip([1, 2, 7, 30, 100]) {
        let options = Options {
            failure: Some(failure),
            subscribers: Some(size),
            edges: Some(size),
            matches: Some(size),
            hubs: 2 + size % 3,
            duration: Some(Duration::from_secs(size as u64)),
            ..Options::new(Scenario::CupFinal)
        };
        let (trace, mut text) = (generate_trace(&options).unwrap(), Vec::new());
        trace.write(&mut text).unwrap();
        assert!(Trace::read(&text[..]).unwrap() == trace, "{options:?}");
        assert!(generate_trace(&options).unwrap() == trace, "{options:?}");
        assert!(generate_trace(&Options { seed: 2, ..options }).unwrap() != trace);
    }
}

#[test]
fn a_third_of_the_viewers_switch_within_a_second_of_each_goal() {
    let trace = generate_trace(&Options::new(Scenario::CupFinal)).unwrap();
    assert_eq!((trace.relays.len(), trace.publications.len(), trace.subscribers.len()), (18, 3_546, 10_000));
    let paths = BTreeSet::from_iter(trace.publications.iter().map(|publication| &publication.track));
    let mut replay_joins_by_second = BTreeMap::<u64, usize>::new();
    for event in &trace.events {
        let Action::Interest { prefixes, .. } = &event.action else { continue };
        assert!(prefixes.len() == 2 && prefixes.iter().all(|prefix| paths.contains(prefix)), "{prefixes:?}");
        if prefixes[1].contains("/replay-") {
            *replay_joins_by_second.entry(event.at / SECOND).or_default() += 1;
        }
    }
    assert_eq!(Vec::from_iter(replay_joins_by_second.keys().copied()), [14, 23]);
    assert!(
        replay_joins_by_second.values().all(|count| (3_300..3_700).contains(count)),
        "{replay_joins_by_second:?}"
    );
}

#[test]
fn every_client_has_a_relay_outside_the_site_that_fails() {
    let options =
        Options { failure: Some(Failure::SiteFreeze), edges: Some(13), ..Options::new(Scenario::CupFinal) };
    let trace = generate_trace(&options).unwrap();
    let is_paused = |relay: &usize| {
        list_faults(&trace).contains(&(23_300 * MILLISECOND, &Fault::Pause { relay: *relay }))
    };
    let paused_relays = Vec::from_iter((0..trace.relays.len()).filter(is_paused));
    assert_eq!(paused_relays.len(), 1 + 3);
    let mut clients = trace.publishers.iter().chain(&trace.subscribers);
    assert!(clients.all(|client| client.relays.iter().any(|relay| !paused_relays.contains(relay))));
}

#[test]
fn restart_waves_crash_each_hub_once_and_no_partners_together() {
    let duration = Some(Duration::from_secs(36));
    let options = Options { relays: Some(200), duration, ..Options::new(Scenario::MatchNight) };
    let trace = generate_trace(&Options { restart_waves: Some(8), ..options.clone() }).unwrap();
    let (faults, mut edge_crash_count) = (list_faults(&trace), 0);
    for (relay, declaration) in trace.relays.iter().enumerate() {
        let kills = Vec::from_iter(faults.iter().filter(|entry| *entry.1 == Fault::Kill { relay }));
        let is_edge = declaration.id.contains("edge");
        assert!(kills.len() == 1 || is_edge && kills.is_empty(), "{declaration:?}");
        edge_crash_count += usize::from(is_edge) * kills.len();
        for &(at, _) in kills {
            let number: u64 = declaration.id.rsplit('-').next().unwrap().parse().unwrap();
            assert!((number % 2..8).step_by(2).any(|wave| at == (14_000 + wave * 1_200) * MILLISECOND));
            assert!(faults.contains(&(at + 500 * MILLISECOND, &Fault::Restart { relay })));
        }
    }
    assert!((30..70).contains(&edge_crash_count), "{edge_crash_count}");
    let error = generate_trace(&Options { restart_waves: Some(19), ..options }).unwrap_err();
    assert!(error.to_string().contains("`--restart-waves` is 19, expected 2 to 18"), "{error}");
}
