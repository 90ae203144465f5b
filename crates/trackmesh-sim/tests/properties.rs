//! Seeded property tests of `PrefixSet` and of the cut, against naive models on plain text.

use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use trackmesh_proto::{EditError, EndReason, Event, Prefix};
use trackmesh_sim::oracle::{is_within, mesh, remove_nested};
use trackmesh_sim::*;

type Model = BTreeSet<String>;

/// `-` and `.` sort before `/`, and `0` after it, so text order and path order differ.
fn generate_path(min_depth: usize) -> impl Strategy<Value = String> {
    let segment = prop_oneof![Just("a"), select(&["a", "a-", "a.b", "a0", "é"][..])];
    let depth = prop_oneof![1 => Just(min_depth), 12 => 1..4_usize];
    depth
        .prop_flat_map(move |depth| vec(segment.clone(), depth))
        .prop_map(|segments| format!("/{}", segments.join("/")))
}

fn generate_prefixes() -> impl Strategy<Value = Vec<String>> {
    vec(generate_path(0), 0..7)
}

fn to_model<'a>(prefixes: impl IntoIterator<Item = &'a Prefix>) -> Model {
    prefixes.into_iter().map(ToString::to_string).collect()
}

fn is_covered(prefixes: &[String], path: &str) -> bool {
    prefixes.iter().any(|prefix| is_within(path, prefix))
}

/// Applies an edit by the letter of E4.
fn apply_model_edit(mut set: Model, remove: &[String], add: &[String]) -> Result<Model, &'static str> {
    if !remove.iter().all(|prefix| set.remove(prefix)) {
        return Err("unknown");
    }
    let members: Vec<&String> = set.iter().chain(add).collect();
    Some(remove_nested(&members)).filter(|result| result.len() == members.len()).ok_or("nested")
}

fn configure_cases(cases: u32) -> ProptestConfig {
    ProptestConfig {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    }
}

proptest! {
    #![proptest_config(configure_cases(2_000))]

    #[test]
    fn queries_match_the_model(prefixes in generate_prefixes(), text in generate_path(0)) {
        let (mut set, model, path) = (parse_prefixes(&prefixes), remove_nested(&prefixes), parse_path(&text));
        prop_assert_eq!(&to_model(set.iter()), &model);
        let covering = model.iter().find(|prefix| is_within(&text, prefix));
        let within: Model = model.iter().filter(|prefix| is_within(prefix, &text)).cloned().collect();
        prop_assert_eq!(set.contains(&path), model.contains(&text));
        prop_assert_eq!(set.find_covering(&path).map(Prefix::as_str), covering.map(String::as_str));
        prop_assert_eq!(set.find_overlapping(&path).is_some(), covering.is_some() || !within.is_empty());
        prop_assert_eq!(set.clone().insert(path.clone()), covering.is_none());
        prop_assert_eq!(&to_model(&set.remove_within(&path)), &within);
        prop_assert_eq!(to_model(set.iter()), &model - &within);
    }

    #[test]
    fn edits_are_checked_and_atomic(
        prefixes in generate_prefixes(),
        unknown_prefix in generate_path(0),
        removed_indices in vec(any::<Index>(), 0..3),
        add in vec(generate_path(0), 0..3),
    ) {
        let (mut set, model) = (parse_prefixes(&prefixes), remove_nested(&prefixes));
        let candidates: Vec<String> = model.iter().cloned().chain([unknown_prefix]).collect();
        let remove: Vec<String> = removed_indices.iter().map(|index| index.get(&candidates).clone()).collect();
        let expected = apply_model_edit(model.clone(), &remove, &add);

        let [remove, add] = [remove, add].map(|list| Vec::from_iter(list.iter().map(|text| parse_path(text))));
        let error = set.apply_edit(&remove, &add).err();

        let error = error.map(|error| if matches!(error, EditError::UnknownPrefix { .. }) { "unknown" } else { "nested" });
        prop_assert_eq!(error, expected.clone().err());
        prop_assert_eq!(to_model(set.iter()), expected.unwrap_or(model));
    }

    #[test]
    fn computed_edit_is_valid_and_minimal(old in generate_prefixes(), new in generate_prefixes()) {
        let (mut set, target) = (parse_prefixes(&old), parse_prefixes(&new));
        let (remove, add) = set.compute_edit(&target);
        prop_assert!(to_model(&remove).is_disjoint(&to_model(&add)));
        prop_assert_eq!(set.apply_edit(&remove, &add), Ok(()));
        prop_assert_eq!(set, target);
    }

    #[test]
    fn intersection_covers_what_both_sets_cover(
        first in generate_prefixes(),
        second in generate_prefixes(),
        paths in generate_prefixes(),
    ) {
        let intersection = parse_prefixes(&first).intersect(&parse_prefixes(&second));
        for path in paths.iter().chain(&first).chain(&second) {
            let expected = is_covered(&first, path) && is_covered(&second, path);
            prop_assert_eq!(intersection.covers(&parse_path(path)), expected, "{}", path);
        }
    }
}

proptest! {
    #![proptest_config(configure_cases(300))]

    /// E3. The oracle also checks that a route in both sets has no gap and no duplicate.
    #[test]
    fn cut_touches_only_routes_whose_coverage_changes(
        paths in proptest::collection::btree_set(generate_path(1), 1..12),
        interest_sets in vec(generate_prefixes(), 1..12),
    ) {
        let mut simulation = Simulation::new(0);
        let [origin, edge] = ["origin", "edge"].map(|id| simulation.world.add_relay(id));
        simulation.world.add_link(edge, origin, LinkConfig::with_delay(millis(15)));
        let publishers = [origin, edge].map(|relay| simulation.world.add_publisher("publisher", &[relay]));
        let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
        for (index, path) in paths.iter().enumerate() {
            simulation.publish_track(publishers[index % 2], path, TrackPattern::VIDEO);
        }
        simulation.run_for(seconds(1))?;

        let (mut old_routes, mut change_count) = (Model::new(), 0);
        for prefixes in interest_sets {
            simulation.observations.clear();
            simulation.set_interest(subscriber, &Vec::from_iter(prefixes.iter().map(String::as_str)));
            simulation.run_for(millis(130))?;

            let routes: Model = paths.iter().filter(|path| is_covered(&prefixes, path)).cloned().collect();
            let (mut started, mut ended) = (Vec::new(), Vec::new());
            for (_, _, observation) in &simulation.observations {
                let Observation::Subscriber(event) = observation else { continue };
                match event {
                    Event::TrackStarted { track, .. } => started.push(track),
                    Event::TrackEnded { track, reason: EndReason::Uncovered, .. } => ended.push(track),
                    _ => {}
                }
            }
            prop_assert_eq!(to_model(started), &routes - &old_routes);
            prop_assert_eq!(to_model(ended), &old_routes - &routes);
            change_count += (&routes ^ &old_routes).len() as u64;
            let inbound = simulation.world.list_sessions(subscriber).remove(0).inbound;
            prop_assert_eq!((inbound.route_count, inbound.route_change_count), (routes.len() as u64, change_count));
            old_routes = routes;
        }
        simulation.run_for(seconds(2))?;
        mesh::check_agreement(&simulation.world)?;
    }
}
