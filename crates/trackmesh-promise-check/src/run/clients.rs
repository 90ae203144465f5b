//! Feeds the clients' stdin on schedule, and records their stdout.
//!
//! A failed write ends a task without an error, because the client's exit is recorded and judged.

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout};
use tokio::sync::watch;

use super::recorder::Recorder;
use crate::payload::{FrameId, encode_payload};
use crate::plan::{Plan, Seconds, format_end_line, format_frame_line};

/// Writes the frames and ends of all publications of `publisher`, and then closes `stdin`.
pub async fn write_frames(
    mut stdin: ChildStdin,
    publisher: usize,
    plan: Arc<Plan>,
    recorder: Recorder,
) -> Result<()> {
    // An entry without a frame index is the end of its publication.
    let mut schedule = Vec::new();
    for (publication_index, publication) in plan.publications.iter().enumerate() {
        if publication.publisher == publisher {
            let frames = publication.list_frame_times().enumerate();
            schedule.extend(frames.map(|(index, time)| (time, publication_index, Some(index))));
            schedule.push((publication.period.end, publication_index, None));
        }
    }
    schedule.sort_by(|left, right| left.0.total_cmp(&right.0));

    for (time, publication, frame_index) in schedule {
        let (track, format) = (&plan.publications[publication].path, plan.publications[publication].format);
        let line = match frame_index {
            Some(index) => {
                let payload = encode_payload(FrameId { publication, index }, format.frame_bytes);
                format_frame_line(
                    track,
                    index % format.group_frames == 0,
                    &payload,
                    plan.publications[publication].priority,
                )
            }
            None => format_end_line(track),
        };
        recorder.sleep_until(time).await;
        recorder.update_history(|history, time| match frame_index {
            Some(_) => history.publications[publication].frame_times.push(time),
            None => history.publications[publication].end_time = Some(time),
        });
        if stdin.write_all(line.as_bytes()).await.is_err() {
            break;
        }
    }
    Ok(())
}

pub async fn write_edits(
    mut stdin: ChildStdin,
    subscriber: usize,
    plan: Arc<Plan>,
    recorder: Recorder,
) -> Result<()> {
    for (time, edit) in &plan.subscribers[subscriber].edits {
        recorder.sleep_until(*time).await;
        recorder.update_history(|history, time| history.subscribers[subscriber].edit_times.push(time));
        if stdin.write_all(edit.to_line().as_bytes()).await.is_err() {
            break;
        }
    }
    Ok(())
}

pub async fn record_events(
    stdout: ChildStdout,
    subscriber: usize,
    mut is_reading: watch::Receiver<bool>,
    recorder: Recorder,
) -> Result<()> {
    let mut reader = BufReader::with_capacity(65536, stdout);
    let mut line = String::new();
    // A killed subscriber can leave a partial last line.
    while reader.read_line(&mut line).await? > 0 && line.ends_with('\n') {
        is_reading.wait_for(|&is_reading| is_reading).await?;
        let event = serde_json::from_str(&line).with_context(|| format!("cannot parse the event {line}"))?;
        recorder.update_history(|history, time| history.subscribers[subscriber].events.push((time, event)));
        line.clear();
    }
    Ok(())
}

/// Writes `input` to a load client, and keeps its stdin open until it exits.
pub async fn drive_load_client(
    mut child: Child,
    input: &[(Seconds, String)],
    recorder: Recorder,
) -> Result<()> {
    let mut stdin = child.stdin.take().expect("stdin is piped");
    for (time, text) in input {
        recorder.sleep_until(*time).await;
        _ = stdin.write_all(text.as_bytes()).await;
    }
    if !child.wait().await?.success() {
        recorder.update_history(|history, _| history.failed_load_client_count += 1);
    }
    Ok(())
}
