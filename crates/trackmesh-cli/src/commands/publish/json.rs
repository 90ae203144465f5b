//! Publishes the records on stdin.

use std::borrow::Cow;
use std::collections::HashMap;
use std::pin::pin;

use anyhow::{Context, anyhow};
use base64::Engine;
use serde::{Deserialize, Deserializer, de};
use tokio::runtime::Handle;
use trackmesh::limits::MAX_FRAME_BYTES;
use trackmesh::{Path, PublishError, Publisher, TrackHandle, TrackOptions};
use trackmesh_proto::limits::MAX_BATCH_BYTES;

use super::stdin::StoppableStdin;
use crate::base64_engine::create_base64_engine;
use crate::client_args::convert_error;
use crate::error::CliError;
use crate::json_lines::{parse_record, spawn_stdin_reader};

/// One input line. It is a struct because serde buffers the fields of an internally tagged enum.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Record<'a> {
    #[serde(rename = "type")]
    record_type: RecordType,
    #[serde(borrow)]
    track: Cow<'a, str>,
    #[serde(default)]
    group_start: bool,
    /// Only that of a track's first frame counts.
    #[serde(default, deserialize_with = "parse_priority")]
    priority: Option<u8>,
    /// Only that of a track's first frame counts.
    #[serde(default)]
    continuous: bool,
    #[serde(borrow)]
    payload: Option<Base64Text<'a>>,
}

/// serde borrows a `Cow` only when it is a field's outermost type.
#[derive(Deserialize)]
struct Base64Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RecordType {
    Frame,
    End,
}

fn parse_priority<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u8>, D::Error> {
    Option::deserialize(deserializer)
        .map_err(|_| de::Error::custom("`priority` must be an integer from 0 to 255"))
}

/// Publishes each line of stdin, no faster than the relay reads. After `stop`, it publishes the lines that have already been written.
pub async fn publish_stdin(
    publisher: Publisher,
    options: TrackOptions,
    stop: impl Future<Output = ()>,
) -> Result<(), CliError> {
    let (stdin, stop_pipe) = StoppableStdin::open()?;
    let runtime = Handle::current();
    let mut writer = RecordWriter {
        publisher,
        options,
        base64: create_base64_engine(),
        live_tracks: HashMap::new(),
        payload: Vec::new(),
    };
    let mut bytes_since_wait = 0;
    let mut reader = pin!(spawn_stdin_reader(stdin, move |line| {
        bytes_since_wait += line.len();
        if bytes_since_wait >= MAX_BATCH_BYTES {
            bytes_since_wait = 0;
            runtime.block_on(writer.publisher.wait_for_capacity())?;
        }
        writer.write_record(parse_record(line)?)
    }));
    tokio::select! {
        result = &mut reader => return result,
        () = stop => drop(stop_pipe),
    }
    reader.await
}

struct RecordWriter<E> {
    publisher: Publisher,
    options: TrackOptions,
    base64: E,
    /// Keyed by canonical path.
    live_tracks: HashMap<String, TrackHandle>,
    payload: Vec<u8>,
}

impl<E: Engine> RecordWriter<E> {
    fn write_record(&mut self, record: Record<'_>) -> Result<(), CliError> {
        match (record.record_type, record.payload) {
            (RecordType::Frame, Some(Base64Text(text))) => {
                self.decode_payload(&text).map_err(CliError::Usage)?;
                let priority = record.priority.unwrap_or(self.options.priority);
                let options = self.options.with_priority(priority).with_continuous(record.continuous);
                let track = self.find_or_create_track(&record.track, record.group_start, options)?;
                self.publisher.write_frame(track, record.group_start, &self.payload).map_err(convert_error)
            }
            (RecordType::End, None) => {
                let path: Path = record.track.parse().map_err(CliError::usage)?;
                let track = self.live_tracks.remove(path.as_str());
                let track = track.ok_or_else(|| CliError::Usage(anyhow!("track {path} is not live")))?;
                self.publisher.end_track(track).map_err(convert_error)
            }
            (RecordType::Frame, None) => Err(CliError::Usage(anyhow!("missing field `payload`"))),
            (RecordType::End, Some(_)) => Err(CliError::Usage(anyhow!("an `end` record takes no `payload`"))),
        }
    }

    fn decode_payload(&mut self, text: &str) -> anyhow::Result<()> {
        self.payload.clear();
        self.base64.decode_vec(text, &mut self.payload).context("`payload` is not base64")?;
        let byte_count = self.payload.len();
        anyhow::ensure!(byte_count <= MAX_FRAME_BYTES, PublishError::FrameTooLarge { byte_count });
        Ok(())
    }

    /// Creates a track only for a valid frame, because a new epoch supersedes another publisher's.
    fn find_or_create_track(
        &mut self,
        text: &str,
        is_group_start: bool,
        options: TrackOptions,
    ) -> Result<TrackHandle, CliError> {
        if let Some(track) = self.live_tracks.get(text) {
            return Ok(*track);
        }
        let path: Path = text.parse().map_err(CliError::usage)?;
        if let Some(track) = self.live_tracks.get(path.as_str()) {
            return Ok(*track);
        }
        if !is_group_start {
            return Err(CliError::Usage(anyhow!(
                "the first frame of track {path} must have `\"group_start\":true`"
            )));
        }
        let track = self.publisher.create_track_with(path.clone(), options).map_err(convert_error)?;
        self.live_tracks.insert(path.to_string(), track);
        Ok(track)
    }
}
