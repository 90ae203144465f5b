//! Stdin of `pub --json` and `sub --json`: invalid lines, and valid lines as editors save them.

use nix::sys::signal::Signal;
use serde_json::json;
use trackmesh::limits::MAX_FRAME_BYTES;

use crate::harness::{JsonPublisher, JsonSubscriber, Relay, run_command};

#[test]
fn accepts_byte_order_marks_crlf_blank_lines_and_no_final_newline() {
    let relay = Relay::start("r0", &[]);
    let join_lines = |first: &str, second: &str| format!("\u{feff}{first}\r\n\r\n \t\n  {second} ");
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &[]);
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);

    subscriber.process.write_stdin(join_lines(
        r#"{"type":"interest","prefixes":["/a"]}"#,
        r#"{ "add": ["/b"], "type": "raw_edit" }"#,
    ));
    subscriber.process.close_stdin();
    subscriber.wait_for_event("edit_applied");
    assert_eq!(subscriber.wait_for_event("edit_applied")["prefixes"], json!(["/a", "/b"]));
    publisher.process.write_stdin(join_lines(
        r#"{"type":"frame","track":"/b","group_start":true,"payload":"AQ"}"#,
        r#"{"payload": "\/w==", "track": "\/b", "type": "frame"}"#,
    ));
    publisher.process.close_stdin();

    publisher.process.wait_for_exit().assert_success();
    subscriber.wait_for_event("track_ended");
    let frames = subscriber.history.list_frames("/b");
    assert_eq!(frames.iter().map(|frame| &frame.payload[..]).collect::<Vec<_>>(), [[1], [255]]);
}

#[test]
fn pub_delivers_accepted_records_then_names_the_invalid_line() {
    let relay = Relay::start("r0", &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/"]);
    subscriber.wait_for_event("synced");
    let encode_frame = |track: &str, payload: &str| {
        format!(r#"{{"type":"frame","track":"{track}","group_start":true,"payload":"{payload}"}}"#)
            .into_bytes()
    };
    let invalid_lines: [(Vec<u8>, &str); 15] = [
        (b"frame /a".into(), "expected a JSON object: frame /a"),
        (br#"{"type":"frame""#.into(), "EOF while parsing"),
        (br#"{"type":"stop","track":"/a"}"#.into(), "unknown variant `stop`"),
        (br#"{"type":"frame","track":"/a","groupstart":true}"#.into(), "unknown field `groupstart`"),
        (br#"{"type":"frame","track":"/a","group_start":true}"#.into(), "missing field `payload`"),
        (
            br#"{"type":"frame","track":"/a","group_start":false,"payload":""}"#.into(),
            "first frame of track /a",
        ),
        (br#"{"type":"frame","priority":256}"#.into(), "`priority` must be an integer from 0 to 255"),
        (br#"{"type":"frame","priority":"7"}"#.into(), "`priority` must be an integer from 0 to 255"),
        (br#"{"type":"end","track":"/a"}"#.into(), "track /a is not live"),
        (encode_frame("/a", "not base64"), "`payload` is not base64"),
        (encode_frame("/a//b", ""), "\"/a//b\" has an empty segment"),
        (encode_frame("/", ""), "`/` is not a track path"),
        (encode_frame("/a", &"AAAA".repeat(MAX_FRAME_BYTES / 3 + 1)), "the limit is 16777216"),
        (b"\xff\xfe{\0".into(), "must be UTF-8"),
        (vec![b'x'; 2 * MAX_FRAME_BYTES + 1], "line exceeds the limit"),
    ];

    for (index, (line, expected_message)) in invalid_lines.iter().enumerate() {
        let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
        let track = format!("/valid/{index}");
        publisher.write_frame(&track, true, b"accepted");
        publisher.process.write_stdin([b"\n", &line[..], b"\n"].concat());

        publisher.process.wait_for_exit().assert_failure(2, &["stdin line 3", expected_message]);
        assert_eq!(subscriber.wait_for_event("track_ended")["reason"], "finished");
        assert_eq!(subscriber.history.count_frames(&track), 1);
    }
    assert_eq!(subscriber.history.list_events("track_started").len(), invalid_lines.len());
}

#[test]
fn sub_applies_earlier_edits_then_names_the_invalid_line() {
    let relay = Relay::start("r0", &[]);
    let invalid_lines = [
        (r#"{"type":"interest"}"#, "missing field `prefixes`"),
        (r#"{"type":"interest","prefixes":"/a"}"#, "expected a sequence"),
        (r#"{"type":"interest","prefixes":["/a/../b"]}"#, "\"/a/../b\" has a `.` or `..` segment"),
        (r#"{"type":"raw_edit","delete":["/a"]}"#, "unknown field `delete`"),
    ];

    for (line, expected_message) in invalid_lines {
        let mut subscriber = JsonSubscriber::spawn(&[&relay], &[]);
        subscriber.request_interest(&["/a"]);
        subscriber.process.write_stdin(format!("{line}\n"));

        subscriber.wait_for_event("edit_applied");
        subscriber.process.wait_for_exit().assert_failure(2, &["stdin line 2", expected_message, line]);
    }
}

#[test]
fn signal_publishes_the_whole_lines_that_were_written_before_it() {
    let relay = Relay::start("r0", &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/"]);
    subscriber.wait_for_event("synced");
    // The last line has no newline, so only the end of stdin completes it.
    let publishers = [("/open", false), ("/closed", true)].map(|(track, closes_stdin)| {
        let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
        publisher.write_frame(track, true, b"first");
        subscriber.receive_until("the first frame", |_, history| history.count_frames(track) == 1);
        let line = json!({"type": "frame", "track": track, "payload": ""}).to_string();
        publisher.process.send_signal(Signal::SIGSTOP);
        publisher.process.write_stdin(vec![line; 1_000].join("\n"));
        if closes_stdin {
            publisher.process.close_stdin();
        }
        publisher.process.send_signal(Signal::SIGTERM);
        publisher.process.send_signal(Signal::SIGCONT);
        assert_eq!(subscriber.wait_for_event("track_ended")["reason"], "finished");
        assert_eq!(subscriber.history.count_frames(track), 1_000 + usize::from(closes_stdin));
        publisher
    });

    for mut publisher in publishers {
        publisher.process.wait_for_exit().assert_success();
    }
}

#[test]
fn pub_refuses_a_track_that_is_listed_twice() {
    let relay = Relay::start("r0", &[]);
    run_command(&["pub", "--relay", &relay.address, "--duration", "1s", "/a", "/b", "/a"])
        .assert_failure(2, &["track /a is listed twice"]);
}
