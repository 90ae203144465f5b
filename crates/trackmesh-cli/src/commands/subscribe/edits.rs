//! Requests the edits, switches and fetches on stdin. They are sent even while stdout blocks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use serde::Deserialize;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use trackmesh::{Epoch, Prefix, PrefixSet, SubscriberHandle};

use crate::error::CliError;
use crate::json_lines::{parse_record, spawn_stdin_reader};

/// Reading stops at this many edits without a printed `edit_applied`: 200 s of an edit storm.
const MAX_PENDING_EDITS: u32 = 10_000;
/// How long the edits before an invalid line have to be applied before `sub` exits.
const PENDING_EDITS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum Record {
    Interest {
        prefixes: Vec<String>,
    },
    RawEdit {
        #[serde(default)]
        remove: Vec<String>,
        #[serde(default)]
        add: Vec<String>,
    },
    Switch {
        from: String,
        to: String,
    },
    Fetch {
        track: String,
        epoch: String,
        group: u64,
    },
}

pub struct EditReader {
    /// Each pending edit holds one permit.
    permits: Arc<Semaphore>,
    input_error: JoinHandle<CliError>,
}

impl EditReader {
    /// Requests `initial_prefixes` unless the set is empty, then each edit on stdin.
    pub fn spawn(subscriber: SubscriberHandle, initial_prefixes: PrefixSet) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_PENDING_EDITS as usize));
        if !initial_prefixes.is_empty() {
            permits.forget_permits(1);
            subscriber.set_interest(initial_prefixes);
        }
        let (runtime, reader_permits) = (Handle::current(), permits.clone());
        let input_result = spawn_stdin_reader(std::io::stdin(), move |line| {
            let permit = runtime.block_on(reader_permits.acquire())?;
            request_edit(&subscriber, parse_record(line)?)?;
            permit.forget();
            Ok(())
        });
        let all_permits = permits.clone().acquire_many_owned(MAX_PENDING_EDITS);
        let input_error = tokio::spawn(async {
            let Err(error) = input_result.await else { return std::future::pending().await };
            let _ = tokio::time::timeout(PENDING_EDITS_TIMEOUT, all_permits).await;
            error
        });
        Self { permits, input_error }
    }

    pub fn record_applied_edit(&self) {
        self.permits.add_permits(1);
    }

    /// Waits for an invalid line, and then for the edits before it. Cancel-safe.
    pub async fn wait_for_error(&mut self) -> CliError {
        (&mut self.input_error).await.unwrap_or_else(CliError::from)
    }
}

fn request_edit(subscriber: &SubscriberHandle, record: Record) -> Result<u64, CliError> {
    Ok(match record {
        Record::Interest { prefixes } => subscriber.set_interest(parse_prefixes(&prefixes)?),
        Record::Fetch { track, epoch, group } => {
            let epoch = u64::from_str_radix(&epoch, 16)
                .with_context(|| format!("`epoch` {epoch:?} is not hexadecimal"));
            subscriber.request_groups(
                track.parse().map_err(CliError::usage)?,
                Epoch(epoch.map_err(CliError::Usage)?),
                group.min(u64::MAX - 1)..group.saturating_add(1),
            )
        }
        Record::Switch { from, to } => subscriber
            .switch_track(from.parse().map_err(CliError::usage)?, to.parse().map_err(CliError::usage)?),
        Record::RawEdit { remove, add } => {
            subscriber.request_raw_edit(parse_prefixes(&remove)?, parse_prefixes(&add)?)
        }
    })
}

fn parse_prefixes<C: FromIterator<Prefix>>(prefixes: &[String]) -> Result<C, CliError> {
    prefixes.iter().map(|prefix| prefix.parse().map_err(CliError::usage)).collect()
}
