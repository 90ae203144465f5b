//! Sends the frames of one group to one viewer, in a task of its own.
//!
//! The MoQ library polls a viewer's whole session for each frame, copies it, and never gives up a group that a slow
//! link delays (`journal/gateway-viewers-per-core.md`). It therefore only opens the stream, ranks it and cancels it.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use moq_net::web_transport_trait::SendStream;
use moq_net::{StreamError, group};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use super::subscription::Subscription;
use crate::viewer_log::GroupOutcome;

/// The bounds of the time for which a group is still sent once a later one has begun. Between them it is the max age.
const MIN_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Frames that are ready together share a message up to this size.
const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// The commands for a group's task.
#[derive(Default)]
pub(super) struct GroupControl(Mutex<Commands>);

#[derive(Default)]
struct Commands {
    priority: Option<u8>,
    reset_code: Option<u32>,
    /// When a later group of the subscription began.
    successor_time: Option<Instant>,
    waker: Option<Waker>,
}

impl GroupControl {
    fn update_commands(&self, update: impl FnOnce(&mut Commands)) {
        let mut commands = self.0.lock();
        update(&mut commands);
        commands.waker.iter().for_each(Waker::wake_by_ref);
    }

    pub(super) fn set_priority(&self, priority: u8) {
        self.update_commands(|commands| commands.priority = Some(priority));
    }

    pub(super) fn reset_stream(&self, code: u32) {
        self.update_commands(|commands| _ = commands.reset_code.get_or_insert(code));
    }

    pub(super) fn mark_superseded(&self) {
        self.update_commands(|commands| commands.successor_time = Some(Instant::now()));
    }

    /// Returns the first value of `take`. Only the group's task may call it.
    async fn wait_for_command<T>(&self, mut take: impl FnMut(&mut Commands) -> Option<T>) -> T {
        poll_fn(|context| {
            let mut commands = self.0.lock();
            commands.waker.get_or_insert_with(|| context.waker().clone());
            take(&mut commands).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

/// Starts a task that writes `header` and `group` to `stream`. It ends when the viewer has the group, or at a reset.
pub(super) fn spawn_group<W: SendStream + 'static>(
    mut stream: W,
    header: Vec<u8>,
    group: group::Consumer,
    subscription: &Arc<Subscription>,
) -> (Arc<GroupControl>, JoinHandle<()>) {
    let control = Arc::new(GroupControl::default());
    let sequence = group.sequence;
    subscription.start_group(sequence, &control);
    let (task_control, subscription) = (control.clone(), subscription.clone());
    let task = tokio::spawn(async move {
        let (control, table) = (&*task_control, &*subscription.table);
        let record_outcome = |outcome| {
            let successor_time = control.0.lock().successor_time;
            table.log.record_group(
                &subscription.record,
                outcome,
                successor_time.map_or(Duration::ZERO, |time| time.elapsed()),
            );
        };
        let code = tokio::select! {
            biased;
            code = control.wait_for_command(|commands| commands.reset_code) => code,
            result = write_group(&mut stream, header, group, control, &subscription) => match result {
                Ok(()) => return record_outcome(GroupOutcome::Delivered),
                Err(error) => error.to_code(),
            },
            () = wait_for_expiry(control, &subscription) => {
                tracing::debug!(sequence, max_age = ?subscription.get_max_age(), "a slow viewer skips a group");
                table.traffic.record_skipped_group();
                record_outcome(GroupOutcome::Skipped);
                return stream.reset(StreamError::Old.to_code());
            }
        };
        // `Cancel` means that the viewer has unsubscribed, or has stopped the stream.
        if code != StreamError::Cancel.to_code() {
            record_outcome(GroupOutcome::Aborted);
        }
        stream.reset(code);
    });
    (control, task)
}

async fn wait_for_expiry(control: &GroupControl, subscription: &Subscription) {
    let successor_time = control.wait_for_command(|commands| commands.successor_time).await;
    // The viewer may raise its max age meanwhile.
    let get_deadline =
        || successor_time + subscription.get_max_age().clamp(MIN_DELIVERY_TIMEOUT, MAX_DELIVERY_TIMEOUT);
    while Instant::now() < get_deadline() {
        Box::pin(sleep_until(get_deadline())).await;
    }
}

/// `output` has the stream's header.
async fn write_group<W: SendStream>(
    stream: &mut W,
    mut output: Vec<u8>,
    mut group: group::Consumer,
    control: &GroupControl,
    subscription: &Subscription,
) -> Result<(), StreamError> {
    let (table, mut is_first_frame) = (&*subscription.table, true);
    let wait_for_priority = || control.wait_for_command(|commands| commands.priority.take());
    let (mut previous_timestamp, mut known_frame_count) = (0, 0);
    loop {
        // What is buffered is written before any wait.
        let result = match output.is_empty() {
            true => tokio::select! {
                biased;
                priority = wait_for_priority() => {
                    stream.set_priority(priority);
                    continue;
                }
                result = group.read_frame() => Some(result),
            },
            false => group.read_frame().now_or_never(),
        };
        let frame = match result.transpose().map_err(|error| StreamError::from(&error))? {
            Some(Some(frame)) => frame,
            Some(None) if output.is_empty() => break,
            _ => {
                write_chunk(stream, std::mem::take(&mut output).into()).await?;
                continue;
            }
        };
        let (timestamp, payload) = (frame.timestamp.value(), frame.payload);
        if !table.is_message_oriented {
            table.traffic.record_offer(payload.len());
            table.draft.encode_frame_header(&mut output, previous_timestamp, timestamp, payload.len())?;
            write_chunk(stream, std::mem::take(&mut output).into()).await?;
            // QUIC keeps a reference until the acknowledgement, so all viewers share the payload.
            write_chunk(stream, payload).await?;
        } else {
            // The frames that wait behind this one are taken to be of its size.
            let frame_count = group.frame_count().max(known_frame_count);
            table.traffic.record_offer(payload.len() * (frame_count - known_frame_count));
            table.traffic.record_delivery(payload.len() as u64);
            known_frame_count = frame_count;
            output.reserve(payload.len().min(MAX_MESSAGE_BYTES) + 16);
            table.draft.encode_frame_header(&mut output, previous_timestamp, timestamp, payload.len())?;
            let is_large = output.len() + payload.len() > MAX_MESSAGE_BYTES;
            if !is_large {
                output.extend_from_slice(&payload);
            }
            if is_large || group.index() >= frame_count as u64 {
                write_chunk(stream, std::mem::take(&mut output).into()).await?;
            }
            if is_large {
                write_chunk(stream, payload).await?;
            }
        }
        previous_timestamp = timestamp;
        if std::mem::take(&mut is_first_frame) {
            table.log.record_keyframe(&subscription.record);
        }
    }
    stream.finish().or(Err(StreamError::Cancel))?;
    loop {
        let priority = tokio::select! {
            _ = stream.closed() => return Ok(()),
            priority = wait_for_priority() => priority,
        };
        stream.set_priority(priority);
    }
}

/// Fails if the viewer has stopped the stream, or the session has closed.
async fn write_chunk<W: SendStream>(stream: &mut W, chunk: Bytes) -> Result<(), StreamError> {
    if chunk.is_empty() { Ok(()) } else { stream.write_chunk(chunk).await.or(Err(StreamError::Cancel)) }
}
