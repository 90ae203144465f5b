//! Sends the frames of one group to one viewer, in a task of its own. It gives up a group that a slow link delays.

use std::cmp::Reverse;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use moq_net::StreamError;
use moq_net::web_transport_trait::{SendStream, Session};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::send_order::{Rank, RankedStream, SendOrder};
use super::shared_group::GroupReader;
use super::wire::{Draft, Preferences};
use crate::limits::clamp_delivery_timeout;
use crate::load::Traffic;
use crate::viewer_log::{GroupOutcome, TrackRecord, ViewerLog};

/// On WebSocket, a frame up to this size is one write with its header.
const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// Copying up to this much is cheaper than another write.
const MAX_COPIED_BYTES: usize = 1 << 10;

/// What the subscriptions of one session share.
pub(super) struct SessionSender<S> {
    pub transport: Arc<S>,
    pub draft: Draft,
    /// Whether each write is a message of its own, as on WebSocket.
    pub is_message_oriented: bool,
    pub traffic: Arc<Traffic>,
    pub log: Arc<ViewerLog>,
    pub order: Mutex<SendOrder<GroupControl>>,
}

/// The open groups of one subscription.
pub(super) struct GroupSender<S> {
    pub session: Arc<SessionSender<S>>,
    pub id: u64,
    record: Arc<TrackRecord>,
    state: Mutex<SenderState>,
    /// Notified when a group ends after [`Self::wait_until_sent`].
    completions: Notify,
}

struct SenderState {
    preferences: Preferences,
    /// Its control is `None` once it has ended.
    newest_group: Option<(u64, Option<GroupControl>)>,
    is_draining: bool,
}

/// The commands for a group's task.
#[derive(Clone, Default)]
pub(super) struct GroupControl(Arc<Mutex<Commands>>);

#[derive(Default)]
struct Commands {
    priority: Option<u8>,
    is_cancelled: bool,
    /// When a later group of the subscription began.
    successor_time: Option<Instant>,
    waker: Option<Waker>,
}

impl PartialEq for GroupControl {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl RankedStream for GroupControl {
    fn set_priority(&self, priority: u8) {
        self.update_commands(|commands| commands.priority = Some(priority));
    }
}

impl GroupControl {
    fn update_commands(&self, update: impl FnOnce(&mut Commands)) {
        let mut commands = self.0.lock();
        update(&mut commands);
        commands.waker.iter().for_each(Waker::wake_by_ref);
    }

    fn mark_superseded(&self) {
        self.update_commands(|commands| commands.successor_time = Some(Instant::now()));
    }

    /// Returns the first value of `take`. Only the group's task may call it.
    fn wait_for_command<T>(&self, take: fn(&mut Commands) -> Option<T>) -> impl Future<Output = T> {
        poll_fn(move |context| {
            let mut commands = self.0.lock();
            commands.waker.get_or_insert_with(|| context.waker().clone());
            take(&mut commands).map_or(Poll::Pending, Poll::Ready)
        })
    }
}

impl<S: Session<SendStream: 'static>> GroupSender<S> {
    pub(super) fn new(
        session: Arc<SessionSender<S>>,
        id: u64,
        preferences: Preferences,
        record: Arc<TrackRecord>,
    ) -> Self {
        let state = SenderState { preferences, newest_group: None, is_draining: false }.into();
        Self { session, id, record, state, completions: Notify::new() }
    }

    pub(super) fn get_preferences(&self) -> Preferences {
        self.state.lock().preferences
    }

    pub(super) fn set_preferences(&self, preferences: Preferences) {
        if std::mem::replace(&mut self.state.lock().preferences, preferences).priority != preferences.priority
        {
            self.session.order.lock().set_track_priority(self.id, preferences.priority);
        }
    }

    /// Returns the highest sequence that has been started.
    pub(super) fn get_newest_sequence(&self) -> Option<u64> {
        self.state.lock().newest_group.as_ref().map(|(sequence, _)| *sequence)
    }

    /// Starts a task that sends `group`. It supersedes the newest one so far, or is superseded by that.
    pub(super) fn start_group(self: &Arc<Self>, group: GroupReader) {
        let ((sequence, _), control, mut state) =
            (group.get_position(), GroupControl::default(), self.state.lock());
        if state.newest_group.as_ref().is_some_and(|(newest_sequence, _)| *newest_sequence > sequence) {
            control.mark_superseded();
        } else if let Some((_, Some(previous))) =
            state.newest_group.replace((sequence, Some(control.clone())))
        {
            previous.mark_superseded();
        }
        let rank =
            Rank { track_priority: state.preferences.priority, subscription_id: Reverse(self.id), sequence };
        self.session.order.lock().insert_stream(rank, control.clone());
        tokio::spawn(self.clone().send_group(group, control));
    }

    /// Returns once the viewer has every group, or has skipped it.
    pub(super) async fn wait_until_sent(&self) {
        self.state.lock().is_draining = true;
        while self.session.order.lock().iter_streams(self.id).next().is_some() {
            self.completions.notified().await;
        }
    }

    pub(super) fn cancel_groups(&self) {
        for control in self.session.order.lock().iter_streams(self.id) {
            control.update_commands(|commands| commands.is_cancelled = true);
        }
    }

    async fn send_group(self: Arc<Self>, mut group: GroupReader, control: GroupControl) {
        let (session, mut stream) = (&*self.session, None);
        let write_stream = async {
            let stream = stream.insert(session.transport.open_uni().await.or(Err(StreamError::Cancel))?);
            self.write_group(stream, &mut group, &control).await
        };
        let (outcome, error) = tokio::select! {
            biased;
            () = control.wait_for_command(|commands| commands.is_cancelled.then_some(())) => {
                (None, Some(StreamError::Cancel))
            }
            result = write_stream => match result {
                Ok(()) => (Some(GroupOutcome::Delivered), None),
                // The viewer has stopped the stream, or the session has closed.
                Err(StreamError::Cancel) => (None, Some(StreamError::Cancel)),
                Err(error) => (Some(GroupOutcome::Aborted), Some(error)),
            },
            () = self.wait_for_expiry(&control) => {
                tracing::debug!(max_age = ?self.get_preferences().max_age, "a slow viewer skips a group");
                session.traffic.record_skipped_group();
                (Some(GroupOutcome::Skipped), Some(StreamError::Old))
            }
        };
        if let Some((stream, error)) = stream.as_mut().zip(error) {
            stream.reset(error.to_code());
        }
        if let Some(outcome) = outcome {
            let queue_delay = control.0.lock().successor_time.map_or(Duration::ZERO, |time| time.elapsed());
            session.log.record_group(&self.record, outcome, queue_delay);
        }
        session.order.lock().remove_stream(&control);
        let mut state = self.state.lock();
        state
            .newest_group
            .iter_mut()
            .for_each(|(_, newest)| drop(newest.take_if(|newest| *newest == control)));
        if state.is_draining {
            self.completions.notify_one();
        }
    }

    async fn wait_for_expiry(&self, control: &GroupControl) {
        let successor_time = control.wait_for_command(|commands| commands.successor_time).await;
        // The viewer may raise its max age meanwhile.
        let get_deadline = || successor_time + clamp_delivery_timeout(self.get_preferences().max_age);
        while Instant::now() < get_deadline() {
            Box::pin(sleep_until(get_deadline())).await;
        }
    }

    /// Returns once the viewer has acknowledged the whole group.
    async fn write_group(
        &self,
        stream: &mut S::SendStream,
        group: &mut GroupReader,
        control: &GroupControl,
    ) -> Result<(), StreamError> {
        let (session, mut is_first_frame) = (&*self.session, true);
        let wait_for_priority = || control.wait_for_command(|commands| commands.priority.take());
        let (sequence, first_index) = group.get_position();
        let mut output = session.draft.encode_group_header(self.id, sequence, first_index);
        let (mut previous_timestamp, mut known_frame_count) = (0, first_index as usize);
        loop {
            let result = tokio::select! {
                biased;
                priority = wait_for_priority() => {
                    stream.set_priority(priority);
                    continue;
                }
                result = group.read_frame() => Some(result?),
                // What is buffered is written before any wait.
                () = std::future::ready(()), if !output.is_empty() => None,
            };
            let Some(Some(frame)) = result else {
                write_chunk(stream, std::mem::take(&mut output).into()).await?;
                if result.is_some() { break } else { continue }
            };
            let (timestamp, payload) = (frame.timestamp.value(), frame.payload);
            session.traffic.record_write(payload.len());
            if session.is_message_oriented {
                // The frames that wait behind this one are taken to be of its size.
                let frame_count = group.count_frames().max(known_frame_count);
                session.traffic.record_offer(payload.len() * (frame_count - known_frame_count));
                session.traffic.record_delivery(payload.len() as u64);
                known_frame_count = frame_count;
            } else {
                session.traffic.record_offer(payload.len());
            }
            let header = session.draft.encode_frame_header(previous_timestamp, timestamp, payload.len())?;
            if output.len() + payload.len() <= MAX_COPIED_BYTES {
                output.reserve(header.len() + payload.len());
                output.extend_from_slice(&header);
                output.extend_from_slice(&payload);
            } else if session.is_message_oriented && output.is_empty() && payload.len() <= MAX_MESSAGE_BYTES {
                let encode_frame = || [&header[..], &payload].concat().into();
                write_chunk(stream, group.share_encoding(session.draft.has_timestamps(), encode_frame))
                    .await?;
            } else {
                output.extend_from_slice(&header);
                write_chunk(stream, std::mem::take(&mut output).into()).await?;
                // QUIC keeps a reference until the acknowledgement, so all viewers share the payload.
                write_chunk(stream, payload).await?;
            }
            previous_timestamp = timestamp;
            if std::mem::take(&mut is_first_frame) {
                session.log.record_keyframe(&self.record);
            }
        }
        stream.finish().or(Err(StreamError::Cancel))?;
        loop {
            let priority = tokio::select! {
                biased;
                _ = stream.closed() => return Ok(()),
                priority = wait_for_priority() => priority,
            };
            stream.set_priority(priority);
        }
    }
}

/// Fails if the viewer has stopped the stream, or the session has closed.
async fn write_chunk<W: SendStream>(stream: &mut W, chunk: Bytes) -> Result<(), StreamError> {
    if chunk.is_empty() { Ok(()) } else { stream.write_chunk(chunk).await.or(Err(StreamError::Cancel)) }
}
