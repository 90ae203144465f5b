//! A gateway as a member of a fleet.

use nix::sys::signal::Signal;
use trackmesh_auth::{Permissions, TokenLabels};

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group};
use crate::harness::{ConfigDirectory, Issuer, ListServer, Relay, TIMEOUT, run_command};

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn takes_a_broadcast_down_from_a_polled_list() {
    let (server, relay) = (ListServer::start(""), Relay::start("r0", &[]));
    let ingest = Gateway::start(&relay, &["--group=ingest"]);
    let gateway = Gateway::start(&relay, &server.get_flags().each_ref().map(String::as_str));
    let (encoder, viewer) = (ingest.connect_client(), gateway.connect_client());
    let camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let _group = camera.start_group(0, "key");
    expect_group(&mut track, 0, "key").await;

    server.set_list("prefixes = ['/cam']\nversion = 1");

    assert!(!matches!(await_with_timeout("the end", track.recv_group()).await, Ok(Some(_))));
    gateway.wait_for_metric("deny_list_version", 1);
    let report = run_command(&["verify", "--admin", &relay.admin_address]).assert_success();
    assert!(report.contains("gateways: 2 read") && report.contains("deny.toml: version 1"), "{report}");
}

#[test]
fn is_listed_with_the_gateway_claim_until_it_is_drained() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("r0", &issuer, "");
    let relay = directory.start_relay("r0");
    let start_gateway = |is_gateway, flag| {
        let labels = TokenLabels { is_gateway, ..TokenLabels::default() };
        let token =
            issuer.signer.issue_labelled_token(&Permissions::all_tracks(), labels, 10 * TIMEOUT).unwrap();
        Gateway::start(&relay, &[&directory.get_client_flags()[0], "--token", &token, flag])
    };
    let [mut drained, mut crashed, drifted] =
        ["--max-sessions=9", "--max-sessions=9", "--max-sessions=5"].map(|flag| start_gateway(true, flag));
    let unlisted = start_gateway(false, "--max-sessions=9");
    relay.wait_for_targets("gateway", &[&drained, &crashed, &drifted].map(|gateway| &gateway.admin_address));

    let output = run_command(&["verify", "--admin", &relay.admin_address, &unlisted.admin_address]);
    let expected =
        format!("drift: gateway {}: max_sessions is 5, but 9 on 3 in group gateway\n", drifted.admin_address);
    assert!(output.stdout.ends_with(&expected), "{output:?}");

    crashed.process.kill();
    drained.process.send_signal(Signal::SIGTERM);
    drained.process.wait_for_exit().assert_success();
    relay.wait_for_targets("gateway", &[&crashed.admin_address, &drifted.admin_address]);
}
