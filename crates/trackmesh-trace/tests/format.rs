//! Parsing, validation, writing, and the frame schedule.

use std::sync::Arc;

use trackmesh_trace::{Action, Fault, MILLISECOND, Publication, SECOND, Trace, identify_payload};

const DECLARATIONS: &str = r#"{"type":"relay","id":"r1","region":"eu","transit_cost":7}
{"type":"link","from":"r2","to":"r1","kind":"peer","rtt_ms":0.5,"mbit_s":2.5}
{"type":"relay","id":"r2","region":"us","comment":"declared after its link"}
{"type":"publisher","id":"p1","relays":["r1"]}
{"type":"publisher","id":"p2","relays":["r2"]}
{"type":"subscriber","id":"s1","relays":["r2","r1"],"max_lag_ms":500}
"#;

fn create_text(events: &str) -> String {
    format!("{DECLARATIONS}{events}\n{{\"at_ms\":600000,\"type\":\"end\"}}\n")
}

fn parse_events(events: &str) -> Trace {
    Trace::read(create_text(events).as_bytes()).unwrap()
}

fn create_publish(at_ms: u64, publisher: &str, format: &str) -> String {
    format!(
        "{{\"at_ms\":{at_ms},\"type\":\"publish\",\"publisher\":\"{publisher}\",\"track\":\"/a\",{format}}}\n"
    )
}

fn parse_publication(format: &str) -> Publication {
    parse_events(&create_publish(0, "p1", format)).publications.remove(0)
}

#[test]
fn round_trips_every_record_type() {
    let trace = parse_events(
        r#"{"at_ms":0.25,"type":"publish","publisher":"p1","track":"/a \"b\"","fps":29.97,"group_frames":30.0,"frame_bytes":48,"keyframe_bytes":999,"priority":0,"source_priority":255}
        {"at_ms":1,"type":"interest","subscriber":"s1","prefixes":[]}
        {"at_ms":2,"type":"unpublish","publisher":"p1","track":"/a \"b\""}
        {"at_ms":3,"type":"invalid_edit","relay":"r1","add":["/a","/a/b"]}
        {"at_ms":3,"type":"rotate_certificate","relay":"r1"}
        {"at_ms":4,"type":"pause","relay":"r1"}
        {"at_ms":4,"type":"resume","relay":"r1"}
        {"at_ms":5,"type":"drain","relay":"r1"}
        {"at_ms":5,"type":"restart","relay":"r1"}
        {"at_ms":6,"type":"kill","relay":"r1"}
        {"at_ms":7,"type":"cut","from":"r1","to":"r2"}
        {"at_ms":7,"type":"heal","from":"r2","to":"r1"}
        {"at_ms":7,"type":"pause","publisher":"p1"}
        {"at_ms":7,"type":"resume","publisher":"p1"}
        {"at_ms":7,"type":"kill","publisher":"p1"}
        {"at_ms":8,"type":"partition","region":"us","until_ms":9}
        {"at_ms":9,"type":"power_loss","relays":["r2"],"until_ms":10}"#,
    );
    assert_eq!((trace.events.len(), trace.events[0].at), (17, 250));
    let Publication { priority, source_priority, .. } = trace.publications[0];
    assert_eq!((priority, source_priority, trace.subscribers[0].max_lag), (0, 255, Some(500 * MILLISECOND)));
    assert_eq!((trace.links[0].from, trace.links[0].cost, trace.links[0].rtt), (1, 10, 500));
    let mut text = Vec::new();
    trace.write(&mut text).unwrap();
    assert_eq!(Trace::read(&text[..]).unwrap(), trace);
}

#[test]
fn accepts_crlf_byte_order_mark_and_blank_lines() {
    let text = format!("\u{feff}{}", create_text("").replace('\n', " \r\n\t\r\n").trim_end());
    assert_eq!(Trace::read(text.as_bytes()).unwrap(), parse_events(""));
}

#[test]
fn drops_repeated_link() {
    assert_eq!(parse_events(DECLARATIONS.lines().nth(1).unwrap()), parse_events(""));
}

#[test]
fn reduces_interest_to_union_of_whole_segments() {
    let prefixes = r#"["/m/1/cam","m/1/","/m/17","/m/1-b","/m/1","/cafe\u0301/x","/caf\u00e9"]"#;
    let trace =
        parse_events(&format!(r#"{{"at_ms":0,"type":"interest","subscriber":"s1","prefixes":{prefixes}}}"#));
    let expected = ["/caf\u{e9}", "/m/1", "/m/1-b", "/m/17"].map(Arc::from).into();
    assert_eq!(trace.events[0].action, Action::Interest { subscriber: 0, prefixes: expected });
}

#[test]
fn republishing_ends_only_epoch_of_same_publisher() {
    let format = r#""fps":10,"group_frames":5,"frame_bytes":48"#;
    let events = [(0, "p1"), (1_000, "p2"), (2_000, "p1"), (2_000, "p1")];
    let trace =
        parse_events(&events.map(|(at_ms, publisher)| create_publish(at_ms, publisher, format)).concat());
    let frame_counts: Vec<u64> = trace.publications.iter().map(|epoch| epoch.frame_count).collect();
    assert_eq!(frame_counts, [20, 5_990, 1, 5_980]);
    assert_eq!(trace.events[2].action, Action::Unpublish { publication: 0 });
}

/// Returns the trace of `p1`'s events, which publish at 10 fps.
fn parse_publisher_events(events: &[(u64, &str)]) -> Trace {
    let format = r#""fps":10,"group_frames":5,"frame_bytes":48"#;
    let create_event =
        |(at_ms, name): &(u64, &str)| create_publish(*at_ms, "p1", format).replacen("publish", name, 1);
    parse_events(&events.iter().map(create_event).collect::<String>())
}

/// Returns the process, the start in seconds and the frame count of each publication.
fn list_epochs(trace: &Trace) -> Vec<(usize, u64, u64)> {
    trace.publications.iter().map(|epoch| (epoch.process, epoch.start / SECOND, epoch.frame_count)).collect()
}

#[test]
fn starts_new_process_at_restart_or_publish_after_kill() {
    for name in ["restart", "publish"] {
        let trace = parse_publisher_events(&[
            (0, "publish"),
            (1_000, "kill"),
            (2_000, "kill"),
            (3_000, name),
            (5_000, "restart"),
            (9_000, "pause"),
        ]);
        assert_eq!(list_epochs(&trace), [(0, 0, 10), (1, 3, 20), (2, 5, 40)]);
    }
}

#[test]
fn defers_frames_and_events_of_paused_publisher() {
    let trace = parse_publisher_events(&[
        (0, "publish"),
        (1_000, "pause"),
        (2_000, "publish"),
        (3_000, "resume"),
        (4_000, "pause"),
        (9_000, "kill"),
    ]);
    assert_eq!(list_epochs(&trace), [(0, 0, 30), (0, 3, 10)]);
    let epoch = &trace.publications[0];
    assert_eq!([9, 10, 29].map(|frame| epoch.get_frame_time(frame) / MILLISECOND), [900, 3_000, 3_000]);
    assert_eq!(
        [0, SECOND, 3 * SECOND - 1, 3 * SECOND].map(|now| epoch.count_frames_due(now)),
        [1, 10, 10, 30]
    );
}

#[test]
fn keeps_only_applicable_faults() {
    let events = ["resume", "restart", "kill", "kill", "pause", "rotate_certificate", "restart"];
    let trace =
        parse_events(&events.map(|name| format!(r#"{{"at_ms":0,"type":"{name}","relay":"r1"}}"#)).join("\n"));
    let [kill, restart] = [Fault::Kill { relay: 0 }, Fault::Restart { relay: 0 }].map(Action::Fault);
    assert!(trace.events.iter().map(|event| &event.action).eq([&kill, &restart, &kill, &restart]));
}

#[test]
fn names_line_and_value_of_invalid_record() {
    let publish = |format| create_publish(0, "p1", format);
    let cases = [
        (r#"{"type":"relay","id":"r1"}"#, r#"line 7: `id` is "r1""#),
        (r#"{"type":"relay","id":"../r"}"#, r#"line 7: `id` is "../r""#),
        (r#"{"type":"link","from":"r1","to":"r9"}"#, r#"line 7: `to` is "r9""#),
        (r#"{"type":"link","from":"r2","to":"r1"}"#, r#"line 7: `to` is "r1""#),
        (r#"{"type":"link","from":"r1","to":"r1"}"#, r#"line 7: `to` is "r1""#),
        (r#"{"type":"link","from":"r1","to":"r2","cost":0}"#, "line 7: `cost` is 0"),
        (
            r#"{"type":"link","from":"r1","to":"r2","cost":"ten"}"#,
            r#"line 7: `cost`: invalid type: string "ten""#,
        ),
        (r#"{"type":"subscriber","id":"s2","relays":[]}"#, "line 7: `relays` is []"),
        (r#"{"type":"subscriber","id":"s2","relays":["r1"],"max_lag_ms":0}"#, "line 7: `max_lag_ms` is 0"),
        (r#"{"at_ms":0,"type":"kill","publisher":"r1"}"#, r#"line 7: `publisher` is "r1""#),
        (&publish(r#""fps":1,"group_frames":1,"frame_bytes":8,"priority":256"#), "line 7: `priority` is 256"),
        (r#"{"at_ms":0,"type":"explode"}"#, "line 7: `type`: unknown variant `explode`"),
        (r#"{"at_ms":0,"type":"kill""#, "line 7: invalid JSON"),
        (r#"{"type":"kill","relay":"r1"}"#, "line 7: field `at_ms` is missing"),
        (r#"{"at_ms":-5,"type":"kill","relay":"r1"}"#, "line 7: `at_ms` is -5"),
        (r#"{"at_ms":600001,"type":"kill","relay":"r1"}"#, "line 8: `at_ms` is 600000"),
        (r#"{"at_ms":0,"type":"end"}"#, "line 8: a record follows"),
        (
            "{\"at_ms\":0,\"type\":\"kill\",\"relay\":\"r1\"}\n{\"type\":\"relay\"}",
            "line 8: a declaration follows",
        ),
        (
            r#"{"at_ms":0,"type":"interest","subscriber":"s1","prefixes":["/a//b"]}"#,
            r#"line 7: `prefixes` is "/a//b""#,
        ),
        (r#"{"at_ms":0,"type":"interest","subscriber":"s1","prefixes":[""]}"#, r#"line 7: `prefixes` is """#),
        (r#"{"at_ms":0,"type":"unpublish","publisher":"p1","track":"/a"}"#, r#"line 7: `track` is "/a""#),
        (r#"{"at_ms":0,"type":"invalid_edit","relay":"r1","add":["/a"]}"#, r#"line 7: `add` is ["/a"]"#),
        (r#"{"at_ms":0,"type":"partition","region":"x","until_ms":1}"#, r#"line 7: `region` is "x""#),
        (&publish(r#""fps":1,"group_frames":1.5,"frame_bytes":48"#), "line 7: `group_frames` is 1.5"),
        (&publish(r#""fps":0,"group_frames":1,"frame_bytes":48"#), "line 7: `fps` is 0"),
        (&publish(r#""fps":1,"group_frames":0,"frame_bytes":48"#), "line 7: `group_frames` is 0"),
        (&publish(r#""fps":1,"group_frames":1,"frame_bytes":7"#), "line 7: `frame_bytes` is 7"),
    ];
    for (record, expected) in cases {
        let message = Trace::read(create_text(record).as_bytes()).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{record}: {message}");
    }
    assert!(Trace::read(DECLARATIONS.as_bytes()).unwrap_err().to_string().contains("no `end` event"));
}

#[test]
fn counts_due_frames_consistently_with_frame_times() {
    for (fps, expected_count) in
        [("29.97", 17_982), ("30", 18_000), ("0.1", 60), ("0.0016", 1), ("333.3", 199_980)]
    {
        let publication = parse_publication(&format!(r#""fps":{fps},"group_frames":1,"frame_bytes":48"#));
        assert_eq!(publication.frame_count, expected_count, "fps {fps}");
        for frame_number in 1..expected_count {
            let at = publication.get_frame_time(frame_number);
            assert_eq!(
                [at - 1, at].map(|now| publication.count_frames_due(now)),
                [frame_number, frame_number + 1]
            );
        }
        assert_eq!(publication.count_frames_due(u64::MAX), expected_count);
    }
    let publication = parse_publication(r#""fps":25,"group_frames":50,"frame_bytes":48"#);
    assert_eq!(publication.get_frame_time(3), 120 * MILLISECOND);
    assert_eq!([2 * SECOND - 1, 2 * SECOND].map(|now| publication.get_newest_group(now)), [0, 1]);
}

#[test]
fn detects_any_change_to_payload() {
    let publication =
        parse_publication(r#""fps":1,"group_frames":4,"frame_bytes":51,"keyframe_bytes":150000"#);
    let mut payload = Vec::new();
    publication.write_payload(4, &mut payload);
    assert!(payload.len() == 150_000 && publication.verify_payload(4, &payload));
    payload[16_384..49_152].rotate_left(16_384);
    assert!(!publication.verify_payload(4, &payload), "two fragments are swapped");

    publication.write_payload(5, &mut payload);
    assert_eq!((payload.len(), identify_payload(&payload)), (51, Some((0, 5))));
    assert!(publication.verify_payload(5, &payload) && !publication.verify_payload(6, &payload));
    for index in 0..payload.len() {
        let mut corrupt_payload = payload.clone();
        corrupt_payload[index] ^= 1;
        assert!(
            !publication.verify_payload(5, &corrupt_payload)
                && !publication.verify_payload(5, &payload[..index])
        );
    }
}
