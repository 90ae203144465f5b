//! A diamond mesh, and a builder for the history of its one subscriber.

use std::ops::Range;
use std::sync::Arc;

use serde_json::{Value, json};
use trackmesh_checker::*;
use trackmesh_trace::path::build_prefixes;
use trackmesh_trace::{MILLISECOND, Trace};

pub const RELAYS: [&str; 4] = ["origin", "left", "right", "edge"];
/// The path through `left` is the cheaper one.
pub const LINKS: [(&str, &str, u32); 4] =
    [("left", "origin", 5), ("edge", "left", 5), ("right", "origin", 10), ("edge", "right", 10)];
/// Publication 0 lasts for the whole trace: 40 groups of one second and 25 frames.
pub const TRACK: &str = "/m/1/cam";
pub const END_MS: u64 = 40_000;

pub fn create_checker(events: &[Value]) -> (Arc<Trace>, Checker) {
    create_checker_with_link(0, json!({}), events)
}

/// Adds `link_fields` to the link with `link_index`. `events` may be in any order, and may redeclare a client.
pub fn create_checker_with_link(
    link_index: usize,
    link_fields: Value,
    events: &[Value],
) -> (Arc<Trace>, Checker) {
    let select_fields = |index| if index == link_index { link_fields.clone() } else { json!({}) };
    create_checker_with_links(std::array::from_fn(select_fields), events)
}

/// Adds to each of `LINKS` its entry of `link_fields`.
pub fn create_checker_with_links(link_fields: [Value; 4], events: &[Value]) -> (Arc<Trace>, Checker) {
    let mut records =
        LINKS.map(|(from, to, cost)| json!({"type": "link", "from": from, "to": to, "cost": cost})).to_vec();
    for (link, fields) in records.iter_mut().zip(link_fields) {
        link.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    }
    records.extend(RELAYS.map(|id| json!({"type": "relay", "id": id})));
    records.push(json!({"type": "subscriber", "id": "viewer", "relays": ["edge"]}));
    records.extend(["main", "backup"].map(|id| json!({"type": "publisher", "id": id, "relays": ["origin"]})));
    records.push(create_publish(0, "main", TRACK));
    records.retain(|record| record["id"].is_null() || events.iter().all(|event| event["id"] != record["id"]));
    records.extend_from_slice(events);
    records.sort_by_key(|record| record["at_ms"].as_u64());
    records.push(json!({"at_ms": END_MS, "type": "end"}));
    let text: String = records.iter().map(|record| format!("{record}\n")).collect();
    let trace = Arc::new(Trace::read(text.as_bytes()).unwrap());
    (trace.clone(), Checker::new(trace))
}

pub fn create_publish(at_ms: u64, publisher: &str, track: &str) -> Value {
    json!({
        "at_ms": at_ms, "type": "publish", "publisher": publisher, "track": track,
        "fps": 25, "group_frames": 25, "frame_bytes": 200,
    })
}

pub fn create_unpublish(at_ms: u64, publisher: &str, track: &str) -> Value {
    json!({"at_ms": at_ms, "type": "unpublish", "publisher": publisher, "track": track})
}

pub fn create_relay_fault(at_ms: u64, fault_type: &str, relay: &str) -> Value {
    json!({"at_ms": at_ms, "type": fault_type, "relay": relay})
}

/// Returns faults of the publisher `main`.
pub fn create_encoder_faults(faults: &[(u64, &str)]) -> Vec<Value> {
    faults.iter().map(|(at_ms, name)| json!({"at_ms": at_ms, "type": name, "publisher": "main"})).collect()
}

/// Cuts both links of `origin` or `edge` during `times_ms`.
pub fn isolate_relay(relay: &str, times_ms: Range<u64>) -> Vec<Value> {
    let create_events = |(at_ms, name)| {
        ["left", "right"].map(|to| json!({"at_ms": at_ms, "type": name, "from": relay, "to": to}))
    };
    [(times_ms.start, "cut"), (times_ms.end, "heal")].map(create_events).concat()
}

/// Asserts the kinds in `report`, apart from those that say that the test supplied no results.
#[track_caller]
pub fn assert_kinds(report: &Report, expected: &[ViolationKind]) {
    let is_checked = |kind: &&ViolationKind| {
        !matches!(kind, ViolationKind::RelayNotChecked | ViolationKind::SubscriberNotChecked)
    };
    assert!(
        report.violation_kinds.keys().filter(is_checked).eq(expected),
        "expected {expected:?}:\n{report}"
    );
}

/// Feeds a checker. A publication's index serves as its epoch, and time only moves forward.
pub struct History {
    trace: Arc<Trace>,
    pub checker: Checker,
    pub subscriber: SubscriberChecker,
    now_ms: u64,
    /// The publication that track events refer to.
    publication: usize,
}

impl History {
    pub fn new((trace, checker): (Arc<Trace>, Checker)) -> Self {
        Self { subscriber: SubscriberChecker::new(&checker, 0), trace, checker, now_ms: 0, publication: 0 }
    }

    /// Returns a history that covers `/m/1` from the start, and has received five groups of `TRACK`.
    pub fn with_five_groups(setup: (Arc<Trace>, Checker)) -> Self {
        Self::new(setup).edit_interest(&["/m/1"]).start_track(0, 0).receive_groups(0..5)
    }

    pub fn wait_until(mut self, at_ms: u64) -> Self {
        self.now_ms = self.now_ms.max(at_ms);
        self
    }

    pub fn request_edit(mut self, prefixes: &[&str]) -> Self {
        let prefixes = build_prefixes(prefixes.iter().copied().map(Arc::from).collect());
        self.subscriber.record_edit(self.now_ms * MILLISECOND, &prefixes);
        self
    }

    pub fn receive_marker(self, prefixes: &[&str]) -> Self {
        self.receive_event(Event::EditApplied { prefixes })
    }

    pub fn edit_interest(self, prefixes: &[&str]) -> Self {
        self.request_edit(prefixes).receive_marker(prefixes)
    }

    pub fn receive_event(mut self, event: Event<'_>) -> Self {
        self.subscriber.record_event(self.now_ms * MILLISECOND, event);
        self
    }

    pub fn start_track(self, publication: usize, group: u64) -> Self {
        self.start_track_at_frame(publication, group, 0)
    }

    pub fn start_track_at_frame(self, publication: usize, group: u64, frame: u64) -> Self {
        Self { publication, ..self }.receive_track_event(|track, epoch| Event::TrackStarted {
            track,
            epoch,
            group,
            frame,
        })
    }

    pub fn skip_track(self, publication: usize) -> Self {
        let track = self.trace.publications[publication].track.clone();
        self.receive_event(Event::TrackSkipped { track: &track, epoch: publication as u64, is_final: true })
    }

    pub fn receive_groups(self, groups: Range<u64>) -> Self {
        self.receive_frames(groups.start * 25..groups.end * 25)
    }

    /// Receives each frame 1 ms after its publication, or now if that is later.
    pub fn receive_frames(self, frames: Range<u64>) -> Self {
        frames.fold(self, |history, frame_number| history.receive_changed_frame(frame_number, |_| {}))
    }

    pub fn receive_changed_frame(self, frame_number: u64, change_payload: impl Fn(&mut Vec<u8>)) -> Self {
        let (publication, mut payload) = (self.trace.publications[self.publication].clone(), Vec::new());
        publication.write_payload(frame_number, &mut payload);
        change_payload(&mut payload);
        let (track, epoch, group_frames) =
            (&*publication.track, publication.index as u64, publication.format.group_frames);
        let (group, index) = (frame_number / group_frames, frame_number % group_frames);
        self.wait_until(publication.get_frame_time(frame_number) / MILLISECOND + 1)
            .receive_event(Event::Frame { track, epoch, group, index, payload: &payload })
    }

    pub fn receive_gap(self, first_group: u64, last_group: u64) -> Self {
        self.receive_track_event(|track, epoch| Event::Gap {
            track,
            epoch,
            first_group,
            last_group,
            reason: "expired",
        })
    }

    pub fn interrupt_track(self) -> Self {
        self.receive_track_event(|track, epoch| Event::TrackInterrupted { track, epoch })
    }

    pub fn end_track(self, reason: EndReason) -> Self {
        self.receive_track_event(|track, epoch| Event::TrackEnded { track, epoch, reason })
    }

    /// Receives every frame from the start of `group`, and the end of the track.
    pub fn receive_remainder(self, group: u64) -> Self {
        let publication = &self.trace.publications[self.publication];
        let frames = publication.get_first_frame(group)..publication.frame_count;
        self.receive_frames(frames).end_track(EndReason::Finished)
    }

    /// Passes the results through JSON, as a replay on several hosts does.
    pub fn finish_partial(self) -> PartialReport {
        serde_json::from_str(
            &json!(self.subscriber.finish(self.now_ms.max(END_MS) * MILLISECOND)).to_string(),
        )
        .unwrap()
    }

    pub fn build_report(self) -> Report {
        self.checker.clone().build_report(self.finish_partial())
    }

    #[track_caller]
    pub fn assert_kinds(self, expected: &[ViolationKind]) -> Report {
        let report = self.build_report();
        assert_kinds(&report, expected);
        report
    }

    fn receive_track_event(self, create_event: impl Fn(&str, u64) -> Event<'_>) -> Self {
        let (track, epoch) =
            (self.trace.publications[self.publication].track.clone(), self.publication as u64);
        self.receive_event(create_event(&track, epoch))
    }
}

/// Returns five groups of a history without faults.
pub fn start_history() -> History {
    History::with_five_groups(create_checker(&[]))
}
