//! Prints events for a person: one line for each change, and one line a second for the frames.

#![deny(clippy::wildcard_enum_match_arm)]

use std::convert::Infallible;
use std::io::Write;
use std::time::Duration;

use tokio::time::{Instant, MissedTickBehavior, interval_at};
use trackmesh::{Event, Gap, Notification, Path, Subscriber};

use crate::error::CliError;
use crate::stdout_buffer::StdoutBuffer;

const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);

/// The label and the details of one output line.
type Line = (&'static str, String);

/// Prints events until an error.
pub async fn print_events(subscriber: &mut Subscriber) -> Result<Infallible, CliError> {
    let start = Instant::now();
    let mut summary = Summary { start, track_count: 0, frame_count: 0, payload_bytes: 0 };
    let mut summary_timer = interval_at(start + SUMMARY_INTERVAL, SUMMARY_INTERVAL);
    summary_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut stdout = StdoutBuffer::default();
    loop {
        let (label, details) = tokio::select! {
            biased;
            _ = summary_timer.tick() => summary.take_line(),
            line = receive_line(subscriber, &mut summary) => line?,
        };
        writeln!(stdout.bytes, "{:8.3}s  {label:<11}  {details}", start.elapsed().as_secs_f64())?;
        stdout.flush().await?;
    }
}

/// Adds frames to `summary` until another event arrives. Cancel-safe.
async fn receive_line(subscriber: &mut Subscriber, summary: &mut Summary) -> Result<Line, CliError> {
    loop {
        let event = match subscriber.receive_notification().await? {
            Notification::Event(event) => event,
            Notification::SessionClosed(reason) => return Ok(("closed", format!("{reason}; reconnecting"))),
            notification => unreachable!("`notification` is {notification:?}, which has no match arm"),
        };
        return Ok(match event {
            Event::Frame(frame) => {
                summary.frame_count += 1;
                summary.payload_bytes += frame.payload.len();
                continue;
            }
            Event::EditApplied { prefixes, .. } => {
                ("interest", prefixes.iter().map(Path::as_str).collect::<Vec<_>>().join(" "))
            }
            Event::Synced { prefix, .. } => ("synced", prefix.to_string()),
            Event::TrackStarted { track, epoch, group, frame, .. } => {
                summary.track_count += 1;
                let position = if frame > 0 { format!("frame {frame} of ") } else { String::new() };
                ("started", format!("{track} at {position}group {group} of epoch {epoch}"))
            }
            Event::Gap(Gap { track, first_group, last_group, reason, .. }) => {
                ("gap", format!("{track} groups {first_group} to {last_group}: {reason}"))
            }
            Event::PrefixGap { prefix, reason, .. } => ("gap", format!("tracks below {prefix}: {reason}")),
            Event::TrackInterrupted { track, .. } => ("interrupted", track.to_string()),
            Event::TrackResumed { track, .. } => ("resumed", track.to_string()),
            Event::TrackSkipped { track, epoch, .. } => ("skipped", format!("epoch {epoch} of {track}")),
            Event::TrackEnded { track, reason, .. } => {
                summary.track_count -= 1;
                ("ended", format!("{track}: {reason}"))
            }
            Event::Fetched { .. } | Event::Switched { .. } | Event::SwitchFailed { .. } => {
                unreachable!("only `sub --json` requests groups and switches")
            }
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        });
    }
}

/// The started tracks, and the frames since `start`.
struct Summary {
    start: Instant,
    track_count: usize,
    frame_count: usize,
    payload_bytes: usize,
}

impl Summary {
    fn take_line(&mut self) -> Line {
        let seconds = self.start.elapsed().as_secs_f64();
        let frame_rate = self.frame_count as f64 / seconds;
        let kilobit_rate = self.payload_bytes as f64 * 8e-3 / seconds;
        *self = Self { start: Instant::now(), frame_count: 0, payload_bytes: 0, ..*self };
        let noun = if self.track_count == 1 { "track" } else { "tracks" };
        (
            "receiving",
            format!("{} {noun}, {frame_rate:.0} frames/s, {kilobit_rate:.0} kbit/s", self.track_count),
        )
    }
}
