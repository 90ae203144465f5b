//! Prints events as JSON Lines.

#![deny(clippy::wildcard_enum_match_arm)]

use std::convert::Infallible;
use std::io::{self, Write};

use base64::Engine;
use serde::Serialize;
use trackmesh::{CloseReason, Error, Event, Frame, Notification, Path, PrefixSet, Subscriber};

use super::edits::EditReader;
use crate::base64_engine::create_base64_engine;
use crate::error::CliError;
use crate::stdout_buffer::StdoutBuffer;

/// Every output line except `frame`.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Record<'a> {
    EditApplied { prefixes: Vec<&'a str>, edit_id: Option<u64> },
    Switched { switch_id: u64, from: &'a str, to: &'a str, prefixes: Vec<&'a str> },
    SwitchFailed { switch_id: u64, from: &'a str, to: &'a str, reason: &'a str, detail: String },
    Synced { prefix: &'a str },
    TrackStarted { track: &'a str, epoch: String, group: u64, frame: u64 },
    PrefixGap { prefix: &'a str, reason: &'a str },
    Gap { track: &'a str, epoch: String, first_group: u64, last_group: u64, reason: &'a str },
    TrackInterrupted { track: &'a str, epoch: String },
    TrackResumed { track: &'a str, epoch: String },
    TrackSkipped { track: &'a str, epoch: String, is_final: bool },
    TrackEnded { track: &'a str, epoch: String, reason: &'a str },
    Fetched { fetch_id: u64, payloads: Vec<String> },
    FetchFailed { fetch_id: u64, reason: &'a str, detail: String },
    SessionClosed { reason: &'a str, detail: &'a str },
}

/// Prints events until an error. Output is flushed whenever no further event is ready. If the subscriber `has_max_lag`,
/// it is flushed after each event, so that a backlog stays where its age is known.
pub async fn print_events(
    subscriber: &mut Subscriber,
    mut edits: EditReader,
    has_max_lag: bool,
) -> Result<Infallible, CliError> {
    let (mut stdout, base64) = (StdoutBuffer::default(), create_base64_engine());
    loop {
        let mut next = tokio::select! {
            biased;
            error = edits.wait_for_error() => return Err(error),
            notification = subscriber.receive_notification() => notification.map(Some),
        };
        while let Ok(Some(notification)) = next {
            if let Notification::Event(
                Event::EditApplied { edit_id: Some(_), .. }
                | Event::Fetched { .. }
                | Event::Switched { .. }
                | Event::SwitchFailed { .. },
            ) = notification
            {
                edits.record_applied_edit();
            }
            match &notification {
                Notification::Event(event) => encode_event(&mut stdout.bytes, event, &base64)?,
                Notification::SessionClosed(reason) => encode_close(&mut stdout.bytes, reason)?,
                _ => unreachable!("`notification` is {notification:?}, which has no match arm"),
            }
            next = if has_max_lag || stdout.is_full() {
                Ok(None)
            } else {
                subscriber.try_receive_notification()
            };
        }
        if let Err(Error::Refused(reason)) = &next {
            encode_close(&mut stdout.bytes, reason)?;
        }
        stdout.flush().await?;
        next?;
    }
}

fn encode_event(output: &mut Vec<u8>, event: &Event, base64: &impl Engine) -> io::Result<()> {
    let record = match event {
        Event::Frame(frame) => return encode_frame(output, frame, base64),
        Event::EditApplied { edit_id, prefixes, .. } => {
            Record::EditApplied { prefixes: sort_prefixes(prefixes), edit_id: *edit_id }
        }
        Event::Switched { switch_id, from, to, prefixes, .. } => Record::Switched {
            switch_id: *switch_id,
            from: from.as_str(),
            to: to.as_str(),
            prefixes: sort_prefixes(prefixes),
        },
        Event::SwitchFailed { switch_id, from, to, error, .. } => Record::SwitchFailed {
            switch_id: *switch_id,
            from: from.as_str(),
            to: to.as_str(),
            reason: error.into(),
            detail: error.to_string(),
        },
        &Event::Fetched { fetch_id, ref result, .. } => match result {
            Ok(frames) => Record::Fetched {
                fetch_id,
                payloads: frames.iter().map(|frame| base64.encode(&frame.payload)).collect(),
            },
            Err(error) => Record::FetchFailed { fetch_id, reason: error.into(), detail: error.to_string() },
        },
        Event::Synced { prefix, .. } => Record::Synced { prefix: prefix.as_str() },
        Event::TrackStarted { track, epoch, group, frame, .. } => Record::TrackStarted {
            track: track.as_str(),
            epoch: epoch.to_string(),
            group: *group,
            frame: *frame,
        },
        Event::PrefixGap { prefix, reason, .. } => {
            Record::PrefixGap { prefix: prefix.as_str(), reason: reason.into() }
        }
        Event::Gap(gap) => Record::Gap {
            track: gap.track.as_str(),
            epoch: gap.epoch.to_string(),
            first_group: gap.first_group,
            last_group: gap.last_group,
            reason: gap.reason.into(),
        },
        Event::TrackSkipped { track, epoch, is_final, .. } => {
            Record::TrackSkipped { track: track.as_str(), epoch: epoch.to_string(), is_final: *is_final }
        }
        Event::TrackInterrupted { track, epoch, .. } => {
            Record::TrackInterrupted { track: track.as_str(), epoch: epoch.to_string() }
        }
        Event::TrackResumed { track, epoch, .. } => {
            Record::TrackResumed { track: track.as_str(), epoch: epoch.to_string() }
        }
        Event::TrackEnded { track, epoch, reason, .. } => {
            Record::TrackEnded { track: track.as_str(), epoch: epoch.to_string(), reason: reason.into() }
        }
        _ => unreachable!("`event` is {event:?}, which has no match arm"),
    };
    encode_record(output, &record)
}

fn sort_prefixes(prefixes: &PrefixSet) -> Vec<&str> {
    let mut prefixes: Vec<_> = prefixes.iter().map(Path::as_str).collect();
    prefixes.sort();
    prefixes
}

fn encode_close(output: &mut Vec<u8>, reason: &CloseReason) -> io::Result<()> {
    encode_record(output, &Record::SessionClosed { reason: reason.code.into(), detail: &reason.detail })
}

fn encode_record(output: &mut Vec<u8>, record: &Record<'_>) -> io::Result<()> {
    serde_json::to_writer(&mut *output, record)?;
    output.write_all(b"\n")
}

/// Encodes the payload in place. As a serde field it would be copied, and scanned for escapes.
fn encode_frame(output: &mut Vec<u8>, frame: &Frame, base64: &impl Engine) -> io::Result<()> {
    let Frame { track, epoch, group, index, payload, .. } = frame;
    output.write_all(br#"{"event":"frame","track":"#)?;
    serde_json::to_writer(&mut *output, track.as_str())?;
    write!(output, r#","epoch":"{epoch}","group":{group},"frame":{index},"payload":""#)?;
    let payload_offset = output.len();
    output.resize(payload_offset + payload.len().div_ceil(3) * 4, 0);
    base64.encode_slice(payload, &mut output[payload_offset..]).map_err(io::Error::other)?;
    output.write_all(b"\"}\n")
}
