//! Clients that are demanding but within the limits. The promises must hold for a bystander.

use std::ops::Range;

use super::common::*;
use crate::plan::{Edit, LOAD_PREFIX, LoadClient, Plan, Seconds, format_frame_line, list_ticks};

/// A publisher that is cut off starts 1,120 epochs of one path, and one more after it has reconnected.
pub fn build_epochs_without_relay() -> Plan {
    let mut plan = create_bystander_chain(40.0);
    let publisher = plan.add_publisher(&[0]);
    plan.add_outage(0.5..29.5, create_cut(plan.links.len() - 1));
    for start in list_ticks(1.0..29.0, 40.0) {
        plan.add_publication(publisher, "/cup/camera", start..start + 0.02, VIDEO);
    }
    plan.add_publication(publisher, "/cup/camera", 35.0..40.0, VIDEO);
    let subscriber = plan.add_subscriber(&[1], &[]);
    plan.add_edit(subscriber, 34.0, Edit::from_prefixes(&["/cup"]));
    plan
}

/// Three subscribers each set 65,536 prefixes below a match that 24 origins claim.
pub fn build_huge_interest_sets() -> Plan {
    let mut plan = create_mesh(26, (1..26).map(|relay| (relay, 0)));
    for origin in 2..26 {
        let publisher = plan.add_publisher(&[origin]);
        plan.add_publication(publisher, &format!("{LOAD_PREFIX}/match/cam-{origin}"), 0.0..34.0, VIDEO);
    }
    plan.add_subscriber(&[1], &[&format!("{LOAD_PREFIX}/match/cam-2")]);
    for client in 0..3 {
        let edits = [
            (2.0, create_numbered_interest(client * 65_536..(client + 1) * 65_536)),
            (26.0, Edit::from_prefixes(&[])),
        ];
        add_load_subscriber(&mut plan, edits);
    }
    plan.sampling_start = 32.0;
    plan
}

/// Four subscribers, each within its own prefix limit, together exceed the limit of the link.
pub fn build_link_prefix_limit() -> Plan {
    let mut plan = create_bystander_chain(18.0);
    plan.relay_settings = "[limits]\nmax_client_prefixes = 60\nmax_relay_entries = 100\n";
    add_load_client(&mut plan, 0, 0.0, &format!("pub {LOAD_PREFIX}/match/camera"), Vec::new());
    for client in 0..4 {
        add_load_subscriber(&mut plan, [(2.0, create_numbered_interest(client * 50..(client + 1) * 50))]);
    }
    plan
}

/// Every 2 s, a watcher lists the 300,000 tracks of an origin.
pub fn build_watchers_at_large_origin() -> Plan {
    let mut plan = create_bystander_chain(30.0);
    let format_track =
        |index| format_frame_line(&format!("{LOAD_PREFIX}/match-{}/{index}", index / 1000), true, "", None);
    let batches = list_ticks(0.0..10.0, 30.0).zip(0..);
    let input =
        batches.map(|(time, batch)| (time, (batch * 1000..(batch + 1) * 1000).map(format_track).collect()));
    add_load_client(&mut plan, 0, 0.0, "pub --json", input.collect());
    for time in list_ticks(13.0..26.0, 0.5) {
        add_load_client(&mut plan, 0, time, &format!("ls {LOAD_PREFIX}"), Vec::new());
    }
    plan.sampling_start = 28.0;
    plan
}

/// 200 publishers each leave an idle epoch of one path, which the bystander also covers.
pub fn build_idle_epochs() -> Plan {
    let mut plan = create_bystander_chain(40.0);
    plan.add_edit(0, 0.0, Edit::from_prefixes(&["/league", LOAD_PREFIX]));
    let path = format!("{LOAD_PREFIX}/match/camera");
    for time in list_ticks(1.0..5.0, 50.0) {
        add_load_client(
            &mut plan,
            0,
            time,
            "pub --json",
            vec![(time, format_frame_line(&path, true, "", None))],
        );
    }
    add_load_client(&mut plan, 0, 6.0, &format!("pub --fps 1000 --frame-bytes 20 {path}"), Vec::new());
    plan
}

/// A subscriber repeatedly drops and covers 128 paths with 80 epochs each, while new epochs start.
pub fn build_many_parked_epochs() -> Plan {
    let mut plan = create_bystander_chain(20.0);
    plan.links[0].bit_rate = Some(20e6);
    plan.links[0].round_trip = 0.02;
    let arguments = format!("pub --count 128 --fps 1 --group-frames 1 --frame-bytes 8 {LOAD_PREFIX}/match");
    for time in list_ticks(0.0..4.0, 20.0) {
        add_load_client(&mut plan, 0, time, &arguments, Vec::new());
    }
    let frames: String = (0..128)
        .map(|index| format_frame_line(&format!("{LOAD_PREFIX}/match/{index}"), true, "", None))
        .collect();
    for time in list_ticks(7.5..16.0, 0.5).flat_map(|time| list_ticks(time..time + 0.04, 250.0)) {
        add_load_client(&mut plan, 0, 4.0, "pub --json", vec![(time, frames.clone())]);
    }
    let (cover, uncover) = (Edit::from_prefixes(&[LOAD_PREFIX]), Edit::from_prefixes(&[]));
    let toggles =
        list_ticks(6.0..16.0, 0.5).flat_map(|time| [(time, uncover.clone()), (time + 1.5, cover.clone())]);
    add_load_subscriber(&mut plan, [(0.0, cover.clone())].into_iter().chain(toggles));
    plan.sampling_start = 18.0;
    plan
}

/// Two relays, with the bystander's publisher on relay 0 and the bystander on relay 1.
fn create_bystander_chain(end_time: Seconds) -> Plan {
    let mut plan = create_chain(2);
    add_match(&mut plan, &[0], end_time);
    plan.add_subscriber(&[1], &["/league"]);
    plan
}

fn create_numbered_interest(indices: Range<usize>) -> Edit {
    Edit::Interest { prefixes: indices.map(|index| format!("{LOAD_PREFIX}/match/{index}")).collect() }
}

fn add_load_subscriber(plan: &mut Plan, edits: impl IntoIterator<Item = (Seconds, Edit)>) {
    let input = edits.into_iter().map(|(time, edit)| (time, edit.to_line())).collect();
    add_load_client(plan, 1, 0.0, "sub --json", input);
}

fn add_load_client(
    plan: &mut Plan,
    relay: usize,
    start: Seconds,
    arguments: &str,
    input: Vec<(Seconds, String)>,
) {
    plan.load_clients.push(LoadClient { relay, start, arguments: arguments.into(), input });
}
