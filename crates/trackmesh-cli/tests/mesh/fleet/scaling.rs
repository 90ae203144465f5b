//! The life of 50 edges that share one configuration template.

use std::fs;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use trackmesh::{ClientOptions, EndReason, Event, Subscriber, TlsConfig};
use trackmesh_auth::Permissions;

use crate::harness::{
    ConfigDirectory, HubName, Issuer, JsonSubscriber, ListServer, Relay, ReservedAddress, TIMEOUT,
    TLS_SETTINGS, reload_relay, run_command, spawn_synthetic_publisher, wait_for_value,
};

const EDGE_COUNT: usize = 50;
const TRACKS: [&str; 3] = ["/league/match-1/cam-1", "/league/match-17/cam-1", "/league/match-17/cam-2"];
const DENIED_TRACK: &str = TRACKS[0];

/// What one edge's viewer has received.
#[derive(Default)]
struct Progress {
    /// The number in the last payload of each of [`TRACKS`].
    frame_numbers: [Option<u64>; 3],
    is_denied: bool,
}

/// Checks every event, and panics at a gap, a repeated frame, or the end of a track that is not denied.
async fn receive_tracks(mut subscriber: Subscriber, progress: tokio::sync::watch::Sender<Progress>) {
    subscriber.add_prefix("/league".parse().unwrap());
    loop {
        let event = subscriber.receive_event().await.unwrap();
        progress.send_modify(|progress| match event {
            Event::Frame(frame) => {
                let index = TRACKS.iter().position(|track| *track == frame.track.as_str()).unwrap();
                let number = str::from_utf8(frame.payload.trim_ascii()).unwrap().parse().unwrap();
                let previous = progress.frame_numbers[index].replace(number);
                assert!(previous.is_none_or(|previous| previous + 1 == number), "{previous:?}, {frame:?}");
                assert!(index > 0 || !progress.is_denied, "{frame:?}");
            }
            Event::TrackEnded { track, reason: EndReason::Denied, .. } if track.as_str() == DENIED_TRACK => {
                progress.is_denied = true;
            }
            Event::Gap { .. } | Event::PrefixGap { .. } | Event::TrackEnded { .. } => panic!("{event:?}"),
            _ => {}
        });
    }
}

#[test]
fn adds_50_edges_takes_a_broadcast_down_finds_the_drifted_edge_and_removes_them() {
    let (issuer, server, (name, addresses)) =
        (Issuer::generate(), ListServer::start("version = 1"), HubName::create::<4>());
    let common_settings = format!(
        "auth.deny_list = {:?}\nauth.deny_list_ca = {:?}\nauth.state_directory = 'state'\n",
        server.url,
        server.get_path("ca.pem")
    );
    let spawn_relay = |id: &str, listen, settings: &str| {
        let directory = ConfigDirectory::create_with_tls(id, &issuer, settings);
        let flags = ["--config", &directory.get_path("relay.toml")];
        (Relay::spawn_with_command(name.create_command(), id, listen, &flags), directory)
    };
    // The origin has no list, so that only each edge's own can end the track there.
    let (mut origin, origin_directory) = spawn_relay("origin", ReservedAddress::reserve(), "group = 'venue'");
    let hub_template = format!("{common_settings}peers = [{{ address = {:?} }}]", origin.address);
    name.set_addresses(&addresses.each_ref().map(|address| &address.address));
    let hubs = addresses
        .into_iter()
        .zip(1..)
        .map(|(address, number)| spawn_relay(&format!("hub-{number}"), address, &hub_template));
    let mut hubs = Vec::from_iter(hubs);
    origin.wait_until_ready();
    hubs.iter_mut().for_each(|(hub, _)| hub.wait_until_ready());
    let [ca, token] = origin_directory.get_client_flags();
    let _publisher = spawn_synthetic_publisher(&[&origin], &[&[&*ca, &token], &TRACKS[..]].concat());
    let mut recorder = JsonSubscriber::spawn(&[&hubs[0].0], &[&ca, &token, "/league/match-17"]);
    recorder.wait_for_frames(&TRACKS[1..]);

    // Add the edges, each with a viewer that falls back to a hub.
    let template = format!(
        "{common_settings}group = 'eu-edge'\ntransit_cost = 1000\npeers = [{{ address = {:?}, count = 2 }}]\n",
        name.address
    );
    let edges = (1..=EDGE_COUNT)
        .map(|number| spawn_relay(&format!("edge-{number}"), ReservedAddress::reserve(), &template));
    let mut edges = Vec::from_iter(edges);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let options = ClientOptions::default()
        .with_tls(TlsConfig::from_ca_pem(issuer.authority.pem.certificate.as_str().as_bytes()).unwrap())
        .with_token(
            issuer.signer.issue_token(&Permissions::all_tracks(), Duration::from_secs(3600)).unwrap(),
        );
    let viewers = Vec::from_iter(edges.iter_mut().zip(hubs.iter().cycle()).map(|((edge, _), (hub, _))| {
        edge.wait_until_ready();
        let subscriber =
            runtime.block_on(Subscriber::connect([&edge.address, &hub.address], options.clone()));
        let (sender, progress) = tokio::sync::watch::channel(Progress::default());
        runtime.spawn(receive_tracks(subscriber.unwrap(), sender));
        progress
    }));
    let wait_for_viewers = |condition: &dyn Fn(&Progress) -> bool| {
        for mut viewer in viewers.clone() {
            let wait = async {
                tokio::time::timeout(TIMEOUT, viewer.wait_for(condition)).await.map(|result| result.map(drop))
            };
            runtime.block_on(wait).expect("the viewer progresses").expect("the viewer has had no gap");
        }
    };
    wait_for_viewers(&|progress| progress.frame_numbers.iter().all(Option::is_some));
    let link_counts = wait_for_value("each edge has two links", || {
        let link_counts = Vec::from_iter(hubs.iter().map(|(hub, _)| hub.get_metric("relay_sessions") - 1));
        (link_counts.iter().sum::<u64>() == 2 * EDGE_COUNT as u64).then_some(link_counts)
    });
    // The port is not part of the ranking, so each run has the same counts.
    assert!(link_counts.iter().all(|count| (17..=33).contains(count)), "{link_counts:?}");
    let core_addresses =
        Vec::from_iter(hubs.iter().map(|(hub, _)| &hub.admin_address).chain([&origin.admin_address]));
    let edge_addresses = edges.iter().map(|(edge, _)| &edge.admin_address);
    origin.wait_for_targets("relay", &Vec::from_iter(edge_addresses.chain(core_addresses.clone())));

    // Take one broadcast down.
    server.set_list("prefixes = ['/league/match-1']\nversion = 2");
    wait_for_viewers(&|progress| progress.is_denied);
    let run_report = |command| -> Value {
        serde_json::from_str(&run_command(&[command, "--json", "--admin", &origin.admin_address]).stdout)
            .unwrap()
    };
    wait_for_value("every poller has the list", || {
        let report = run_report("verify");
        let list = &report["deny_lists"][0];
        (list["version"] == 2 && list["host_count"] == EDGE_COUNT + hubs.len())
            .then(|| assert_eq!(report["drift"], json!([])))
    });

    // Find the edge on which someone has edited the file.
    let (edge, directory) = &edges[36];
    fs::write(directory.get_path("relay.toml"), format!("{TLS_SETTINGS}{template}limits.max_sessions = 100"))
        .unwrap();
    reload_relay(edge, "reloaded");
    let expected_drift = json!({
        "hosts": ["edge-37"], "subject": "limits.max_sessions", "value": "100",
        "expected": "the default", "expected_count": EDGE_COUNT - 1, "scope": "group eu-edge",
    });
    assert_eq!(run_report("verify")["drift"], json!([expected_drift]));

    // Remove the edges.
    edges.iter().for_each(|(edge, _)| edge.process.send_signal(Signal::SIGTERM));
    edges.iter_mut().for_each(|(edge, _)| _ = edge.process.wait_for_exit().assert_success());
    origin.wait_for_targets("relay", &core_addresses);
    let ranking = run_report("top");
    assert_eq!([&ranking["relay_count"], &ranking["down"]], [&json!(hubs.len() + 1), &json!([])]);
    let last_number = recorder.assert_continuous_until_now(&TRACKS[1..]);
    wait_for_viewers(&|progress| {
        progress.frame_numbers[1..].iter().all(|number| *number > Some(last_number))
    });
}
