//! `pub` and `sub` processes.

use std::time::Instant;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::history::{History, SYNTHETIC_GROUP_FRAMES};
use super::{Process, Relay, TIMEOUT};

fn spawn_client(command: &[&str], relays: &[&Relay], arguments: &[&str]) -> Process {
    let addresses: Vec<_> = relays.iter().map(|relay| relay.address.as_str()).collect();
    Process::spawn(&[command, &["--relay", &addresses.join(",")], arguments].concat())
}

/// Starts `pub` with synthetic tracks at 100 frames/s. `arguments` are track paths and flags.
pub fn spawn_synthetic_publisher(relays: &[&Relay], arguments: &[&str]) -> Process {
    spawn_client(
        &["pub", "--fps", "100", "--group-frames", &SYNTHETIC_GROUP_FRAMES.to_string()],
        relays,
        arguments,
    )
}

/// A `pub --json` process.
pub struct JsonPublisher {
    pub process: Process,
}

impl JsonPublisher {
    pub fn spawn(relays: &[&Relay], flags: &[&str]) -> Self {
        Self { process: spawn_client(&["pub", "--json"], relays, flags) }
    }

    pub fn write_frame(&mut self, track: &str, is_group_start: bool, payload: &[u8]) {
        let payload = BASE64_STANDARD.encode(payload);
        let record =
            json!({"type": "frame", "track": track, "group_start": is_group_start, "payload": payload});
        self.process.write_stdin(format!("{record}\n"));
    }

    pub fn end_track(&mut self, track: &str) {
        self.process.write_stdin(format!("{}\n", json!({"type": "end", "track": track})));
    }
}

/// A `sub --json` process. Every event that it prints is checked against `history`.
pub struct JsonSubscriber {
    pub process: Process,
    pub history: History,
}

impl JsonSubscriber {
    /// `arguments` are prefixes and flags.
    pub fn spawn(relays: &[&Relay], arguments: &[&str]) -> Self {
        Self { process: spawn_client(&["sub", "--json"], relays, arguments), history: History::default() }
    }

    pub fn write_record(&mut self, record: &Value) {
        self.process.write_stdin(format!("{record}\n"));
    }

    /// Sends a whole interest set without waiting for its marker.
    pub fn request_interest(&mut self, prefixes: &[&str]) {
        self.write_record(&json!({"type": "interest", "prefixes": prefixes}));
    }

    /// Sends a sorted interest set, and waits until it is in force.
    #[track_caller]
    pub fn apply_interest(&mut self, prefixes: &[&str]) {
        self.request_interest(prefixes);
        assert_eq!(self.wait_for_event("edit_applied")["prefixes"], json!(prefixes));
    }

    #[track_caller]
    pub fn receive_event(&mut self) -> Value {
        let event = serde_json::from_str(&self.process.receive_line()).unwrap();
        self.history.record_event(&event);
        event
    }

    /// Returns the next event whose `event` field is `name`.
    #[track_caller]
    pub fn wait_for_event(&mut self, name: &str) -> Value {
        self.receive_until(name, |event, _| event["event"] == name)
    }

    /// Reads two more groups of each of the synthetic `tracks`.
    #[track_caller]
    pub fn wait_for_frames(&mut self, tracks: &[&str]) {
        let targets: Vec<_> = tracks
            .iter()
            .map(|track| (track, self.history.count_frames(track) + 2 * SYNTHETIC_GROUP_FRAMES))
            .collect();
        self.receive_until(&format!("frames of {tracks:?}"), |_, history| {
            targets.iter().all(|(track, frame_count)| history.count_frames(track) >= *frame_count)
        });
    }

    /// Reads all that has been printed and two more groups, and asserts that the synthetic `tracks` are continuous.
    /// Returns the number in the first one's last payload.
    #[track_caller]
    pub fn assert_continuous_until_now(&mut self, tracks: &[&str]) -> u64 {
        for line in self.process.take_printed_lines() {
            self.history.record_event(&serde_json::from_str(&line).unwrap());
        }
        self.wait_for_frames(tracks);
        tracks.iter().for_each(|track| self.history.assert_continuous(track));
        let payload = &self.history.list_frames(tracks[0]).last().unwrap().payload;
        str::from_utf8(payload.trim_ascii()).unwrap().parse().unwrap()
    }

    /// Returns the first event after which `condition` holds.
    #[track_caller]
    pub fn receive_until(
        &mut self,
        description: &str,
        condition: impl Fn(&Value, &History) -> bool,
    ) -> Value {
        let start = Instant::now();
        loop {
            let event = self.receive_event();
            if condition(&event, &self.history) {
                return event;
            }
            assert!(start.elapsed() < TIMEOUT, "timeout after {TIMEOUT:?}: {description}");
        }
    }
}
