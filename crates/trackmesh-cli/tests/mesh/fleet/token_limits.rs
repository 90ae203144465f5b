//! The `max_sessions` claim at a relay. The simulator has the cases with dead sessions.

use crate::harness::{ConfigDirectory, Issuer, JsonSubscriber, run_command, wait_until};

#[test]
fn refuses_a_third_session_of_a_token_for_two() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls(
        "edge",
        &issuer,
        "timers.unusable_timeout = '20s'\ntimers.close_timeout = '21s'\ntimers.retention = '50s'",
    );
    let (relay, key) = (directory.start_relay("edge"), directory.get_path("token.key"));
    issuer.signer.private_key.write_file(&key).unwrap();
    let issue_token = |flag| run_command(&["token", "issue", "--key", &key, "--subscribe=/", flag]);
    issue_token("--max-sessions=0").assert_failure(2, &["--max-sessions"]);
    let [token, other_token] =
        [(); 2].map(|()| format!("--token={}", issue_token("--max-sessions=2").assert_success().trim()));
    let [ca, _] = directory.get_client_flags();
    let mut viewers = [(); 2].map(|()| JsonSubscriber::spawn(&[&relay], &[&ca, &token, "/"]));
    viewers.iter_mut().for_each(|viewer| _ = viewer.wait_for_event("edit_applied"));
    let list_tracks = |token| run_command(&["ls", "--relay", &relay.address, &ca, token]);

    list_tracks(&token).assert_failure(1, &["too_many_sessions", "the token's `max_sessions` is 2"]);

    list_tracks(&other_token).assert_success();
    viewers[0].process.kill();
    wait_until("the token has room", || list_tracks(&token).exit_code == Some(0));
}
