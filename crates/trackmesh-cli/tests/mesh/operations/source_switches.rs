//! The token's limit on the source priority, and the log lines and metrics of a switch.

use nix::sys::signal::Signal;

use super::credentials::Credentials;
use crate::harness::{JsonSubscriber, spawn_synthetic_publisher, wait_until};

const TRACK: &str = "/league/match-17/cam-4/720p";

#[test]
fn caps_the_source_priority_of_new_and_renewed_tokens() {
    let credentials = Credentials::generate();
    let relay = credentials.start_relay("venue", &[]);
    let issue_token = |max_priority| {
        credentials.issue_token("backup", &["--publish=/", "--max-source-priority", max_priority])
    };
    let flags = issue_token("100");

    spawn_synthetic_publisher(&[&relay], &flags.append_to(&[TRACK, "--source-priority=101"]))
        .wait_for_exit()
        .assert_failure(1, &["unauthorized", "101 exceeds the token's `max_source_priority` 100"]);
    assert_eq!(relay.list_tracks(), []);

    let mut publisher = spawn_synthetic_publisher(&[&relay], &flags.append_to(&[TRACK]));
    wait_until("the default is the limit", || {
        relay.list_tracks().iter().any(|track| track.source_priority == 100)
    });
    issue_token("99");
    publisher.wait_for_exit().assert_failure(1, &["100 exceeds the token's `max_source_priority` 99"]);
}

#[test]
fn reports_each_switch_at_both_origins() {
    let credentials = Credentials::generate();
    let venue = credentials.start_relay("venue", &[]);
    let studio = credentials.start_relay("studio", &[&venue]);
    let flags = credentials.issue_token("truck", &["--publish=/", "--subscribe=/", "--subject=truck-1"]);
    let spawn_main =
        || spawn_synthetic_publisher(&[&venue], &flags.append_to(&[TRACK, "--source-priority=200"]));
    let mut main = spawn_main();
    JsonSubscriber::spawn(&[&studio], &flags.append_to(&[TRACK])).wait_for_frames(&[TRACK]);
    let _backup = spawn_synthetic_publisher(&[&studio], &flags.append_to(&[TRACK, "--name=backup"]));
    wait_until("the backup is held", || {
        studio.list_tracks().iter().any(|track| track.state == "held" && track.age_ms > 600)
    });
    let wait_for_metrics = |switch_count, backup_count| {
        wait_until(&format!("{switch_count} switches, and {backup_count} backups on air"), || {
            [&venue, &studio]
                .map(|relay| ["source_switches_total", "backups_on_air"].map(|name| relay.get_metric(name)))
                == [[switch_count, 0], [switch_count, backup_count]]
        })
    };
    wait_for_metrics(0, 0);

    main.send_signal(Signal::SIGSTOP);
    wait_for_metrics(1, 1);
    main.kill();
    let _main = spawn_main();
    wait_for_metrics(2, 0);

    studio.process.wait_for_stderr(&format!(
        r#"source switched track="{TRACK}" source_priority=128 previous_source_priority=200 is_backup=true publisher="backup""#
    ));
    wait_until("the log names the main source's token", || {
        venue
            .process
            .get_stderr()
            .lines()
            .any(|line| line.contains("is_backup=false") && line.contains("truck-1"))
    });
}
