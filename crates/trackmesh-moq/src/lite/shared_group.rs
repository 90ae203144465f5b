//! A worker's copy of one group's list of frames. Its viewers are woken by their own thread, and share no lock with
//! those of other workers. The payloads are those of the cache.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use moq_net::frame::Frame;
use moq_net::{StreamError, group, kio};
use parking_lot::Mutex;
use tokio::task::yield_now;

/// A frame is sent to this many viewers before the next are woken, so that their connections stay in the CPU's cache.
const WAKE_BATCH_SIZE: usize = 8;
/// After this long the remaining viewers are woken together, because other tasks run between two batches.
const MAX_BATCHING_DURATION: Duration = Duration::from_millis(20);

/// The next frame, or `None` after the last.
pub(super) type FrameResult = Result<Option<Frame>, StreamError>;

pub(super) struct SharedGroup {
    pub sequence: u64,
    state: Mutex<State>,
}

struct State {
    /// The end of a track waits for as long as its groups have a consumer.
    source: group::Consumer,
    frames: Vec<Frame>,
    end: Option<Result<(), StreamError>>,
    wakers: Vec<Waker>,
    /// The frame that was last requested with its header, by its index and whether the header has a timestamp.
    encoded_frame: Option<((usize, bool), Bytes)>,
}

/// One viewer's position in a group.
pub(super) enum GroupReader {
    Private(Box<group::Consumer>, kio::Park),
    Shared { group: Arc<SharedGroup>, index: usize, registration_index: Option<usize> },
}

impl SharedGroup {
    /// Copies the frames that `source` has, and follows it for as long as the result has a reader.
    pub(super) fn start(source: group::Consumer) -> Arc<Self> {
        let sequence = source.sequence;
        let state =
            State { source, frames: Vec::new(), end: None, wakers: Vec::new(), encoded_frame: None }.into();
        let group = Arc::new(Self { sequence, state });
        if !matches!(group.poll_source(&kio::Waiter::noop()), Poll::Ready((_, true))) {
            tokio::spawn(follow_source(Arc::downgrade(&group)));
        }
        group
    }

    /// Is ready at each change, with the readers to wake and whether the group has ended.
    fn poll_source(&self, waiter: &kio::Waiter) -> Poll<(Vec<Waker>, bool)> {
        let State { source, frames, end, wakers, .. } = &mut *self.state.lock();
        let old_count = frames.len();
        while end.is_none()
            && let Poll::Ready(result) = source.poll_read_frame(waiter)
        {
            match result {
                Ok(Some(frame)) => frames.push(frame),
                Ok(None) => *end = Some(Ok(())),
                Err(error) => (*frames, *end) = (Vec::new(), Some(Err(StreamError::from(&error)))),
            }
        }
        if end.is_none() && frames.len() == old_count {
            return Poll::Pending;
        }
        let capacity = if end.is_some() { 0 } else { wakers.len() };
        Poll::Ready((std::mem::replace(wakers, Vec::with_capacity(capacity)), end.is_some()))
    }
}

async fn follow_source(group: Weak<SharedGroup>) {
    loop {
        let poll_group = |waiter: &kio::Waiter| {
            group.upgrade().map_or(Poll::Ready((Vec::new(), true)), |group| group.poll_source(waiter))
        };
        let (wakers, has_ended) = kio::wait(poll_group).await;
        let deadline = Instant::now() + MAX_BATCHING_DURATION;
        for (index, waker) in wakers.into_iter().enumerate() {
            if index % WAKE_BATCH_SIZE == WAKE_BATCH_SIZE - 1 && Instant::now() < deadline {
                yield_now().await;
            }
            waker.wake();
        }
        if has_ended {
            return;
        }
    }
}

impl From<group::Consumer> for GroupReader {
    fn from(group: group::Consumer) -> Self {
        Self::Private(group.into(), kio::Park::default())
    }
}

impl From<Arc<SharedGroup>> for GroupReader {
    fn from(group: Arc<SharedGroup>) -> Self {
        Self::Shared { group, index: 0, registration_index: None }
    }
}

impl GroupReader {
    /// Returns the group's sequence, and the index of the next frame.
    pub(super) fn get_position(&self) -> (u64, u64) {
        match self {
            Self::Private(group, _) => (group.sequence, group.index()),
            Self::Shared { group, index, .. } => (group.sequence, *index as u64),
        }
    }

    /// Returns the number of frames that the group has so far.
    pub(super) fn count_frames(&self) -> usize {
        match self {
            Self::Private(group, _) => group.frame_count(),
            Self::Shared { group, .. } => group.state.lock().frames.len(),
        }
    }

    /// Returns the result of `encode_frame` for the frame that was last read. Viewers at the live edge share it.
    pub(super) fn share_encoding(&self, has_timestamp: bool, encode_frame: impl FnOnce() -> Bytes) -> Bytes {
        let Self::Shared { group, index, .. } = self else { return encode_frame() };
        match &mut group.state.lock().encoded_frame {
            Some((key, encoding)) if *key == (*index, has_timestamp) => encoding.clone(),
            entry => entry.insert(((*index, has_timestamp), encode_frame())).1.clone(),
        }
    }

    /// Only one task may call it. It is cancel-safe.
    pub(super) fn read_frame(&mut self) -> impl Future<Output = FrameResult> {
        poll_fn(move |context| match self {
            Self::Private(group, park) => {
                group.poll_read_frame(park.hold(context)).map_err(|error| StreamError::from(&error))
            }
            Self::Shared { group, index, registration_index } => {
                let State { frames, end, wakers, .. } = &mut *group.state.lock();
                if let Some(frame) = frames.get(*index) {
                    *index += 1;
                    return Poll::Ready(Ok(Some(frame.clone())));
                } else if let Some(end) = end {
                    return Poll::Ready(end.clone().map(|()| None));
                }
                // A waker stays in the list until the group has another frame.
                if registration_index.replace(*index) != Some(*index) {
                    wakers.push(context.waker().clone());
                }
                Poll::Pending
            }
        })
    }
}
