//! Checks the events of `sub --json` as they arrive: order, coverage and explicit gaps (P1, P2, P4).

use std::collections::HashMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;

pub const SYNTHETIC_GROUP_FRAMES: usize = 5;

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct ReceivedFrame {
    pub group: usize,
    pub index: usize,
    pub payload: Vec<u8>,
}

#[derive(Default)]
pub struct History {
    /// Every event except `frame`.
    control_events: Vec<Value>,
    frames: HashMap<String, Vec<ReceivedFrame>>,
    interest: Vec<String>,
    /// The next frame of each started track.
    cursors: HashMap<String, Cursor>,
    /// By track and epoch: the next frame of each ended epoch whose path is still covered.
    ended_cursors: HashMap<(String, Value), (usize, usize)>,
}

struct Cursor {
    epoch: Value,
    group: usize,
    index: usize,
}

impl History {
    /// Panics if `event` is a duplicate, follows a silent loss, or lies outside the interest set.
    pub fn record_event(&mut self, event: &Value) {
        let track = event["track"].as_str().unwrap_or_default();
        let get_number = |field: &str| event[field].as_u64().unwrap() as usize;
        match event["event"].as_str().unwrap() {
            "frame" => {
                let (group, index) = (get_number("group"), get_number("frame"));
                let cursor = self.get_cursor(track, event);
                let is_next_group = cursor.index > 0 && (group, index) == (cursor.group + 1, 0);
                assert!(
                    is_next_group || (group, index) == (cursor.group, cursor.index),
                    "out of order: {event}"
                );
                (cursor.group, cursor.index) = (group, index + 1);
                let payload = BASE64_STANDARD.decode(event["payload"].as_str().unwrap()).unwrap();
                return self.frames.entry(track.into()).or_default().push(ReceivedFrame {
                    group,
                    index,
                    payload,
                });
            }
            "gap" => {
                let cursor = self.get_cursor(track, event);
                let valid_first_groups = cursor.group..=cursor.group + cursor.index.min(1);
                assert!(valid_first_groups.contains(&get_number("first_group")), "inexact gap: {event}");
                (cursor.group, cursor.index) = (get_number("last_group") + 1, 0);
            }
            "track_started" => {
                let cursor = Cursor {
                    epoch: event["epoch"].clone(),
                    group: get_number("group"),
                    index: get_number("frame"),
                };
                let old_cursor = self.ended_cursors.remove(&(track.into(), cursor.epoch.clone()));
                assert!(Some((cursor.group, cursor.index)) >= old_cursor, "repeats frames: {event}");
                assert!(self.cursors.insert(track.into(), cursor).is_none(), "already started: {event}");
            }
            "track_ended" => {
                let Cursor { epoch, group, index } =
                    self.cursors.remove(track).unwrap_or_else(|| panic!("not started: {event}"));
                self.ended_cursors.insert((track.into(), epoch), (group, index));
                self.forget_uncovered_epochs();
            }
            "edit_applied" | "switched" => {
                self.interest = serde_json::from_value(event["prefixes"].clone()).unwrap();
                self.forget_uncovered_epochs();
            }
            _ => {}
        }
        self.control_events.push(event.clone());
    }

    fn forget_uncovered_epochs(&mut self) {
        self.ended_cursors.retain(|(track, _), _| is_covered(&self.interest, track));
    }

    fn get_cursor(&mut self, track: &str, event: &Value) -> &mut Cursor {
        assert!(is_covered(&self.interest, track), "outside interest {:?}: {event}", self.interest);
        let cursor = self.cursors.get_mut(track).filter(|cursor| cursor.epoch == event["epoch"]);
        cursor.unwrap_or_else(|| panic!("not started: {event}"))
    }

    pub fn list_frames(&self, track: &str) -> &[ReceivedFrame] {
        self.frames.get(track).map_or(&[], Vec::as_slice)
    }

    pub fn count_frames(&self, track: &str) -> usize {
        self.list_frames(track).len()
    }

    /// Returns the events whose `event` field is `name`, which is not `frame`.
    pub fn list_events(&self, name: &str) -> Vec<&Value> {
        self.control_events.iter().filter(|event| event["event"] == name).collect()
    }

    /// Asserts that the synthetic `track` started once, and that its payloads count up by one.
    #[track_caller]
    pub fn assert_continuous(&self, track: &str) {
        let count_events =
            |name| self.list_events(name).iter().filter(|event| event["track"] == track).count();
        assert_eq!(["track_started", "gap"].map(count_events), [1, 0], "starts and gaps of {track}");
        let frames = self.list_frames(track);
        for (frame, frame_number) in frames.iter().zip(frames[0].group * SYNTHETIC_GROUP_FRAMES..) {
            assert_eq!(frame.payload.trim_ascii(), frame_number.to_string().as_bytes(), "{track}");
        }
    }
}

fn is_covered(interest: &[String], track: &str) -> bool {
    interest.iter().any(|prefix| std::path::Path::new(track).starts_with(prefix))
}

impl Drop for History {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- last events of a subscriber, without frames");
            self.control_events.iter().rev().take(30).rev().for_each(|event| eprintln!("{event}"));
        }
    }
}
