//! Reads a track once for all of a worker's viewers that are at its live edge.
//!
//! A cursor of the MoQ library costs more for each group than sending it does (`journal/gateway-viewers-per-core.md`).

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use moq_net::{Datagram, group, kio, track};
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use trackmesh::Path;

use super::shared_group::SharedGroup;

/// Bounds the arrivals that a feed keeps: 20 s of audio.
const MAX_ARRIVALS: usize = 1024;

/// What a track does next. `G` is a group.
#[derive(Clone)]
pub(super) enum TrackEvent<G> {
    Group(G),
    Datagram(Datagram),
    /// The sequence after the last group, which may be still to come.
    FinalSequence(u64),
    End(moq_net::Result<()>),
}

/// A cursor of the MoQ library.
pub(super) struct TrackCursor {
    pub track: track::Consumer,
    pub subscriber: track::Subscriber,
    has_final_sequence: bool,
}

/// A viewer's subscription.
pub(super) trait FeedMember: Send + Sync {
    /// `age` is the time by which a late group is behind the newest, and `None` for another event.
    fn handle_event(self: Arc<Self>, event: TrackEvent<Arc<SharedGroup>>, age: Option<Duration>);
}

/// The feeds of one worker.
#[derive(Clone, Default)]
pub(crate) struct Feeds(Arc<Mutex<HashMap<Path, Weak<Feed>>>>);

pub(super) struct Feed {
    feeds: Feeds,
    path: Path,
    state: Mutex<State>,
    task: AbortHandle,
}

struct State {
    cursor: TrackCursor,
    members: Vec<Weak<dyn FeedMember>>,
    /// The sequences that were the highest so far, each with its time.
    arrivals: VecDeque<(u64, Instant)>,
    has_ended: bool,
}

impl TrackCursor {
    pub(super) fn new(track: track::Consumer, subscriber: track::Subscriber) -> Self {
        Self { track, subscriber, has_final_sequence: false }
    }

    /// Returns groups in the order of their arrival, and before any other event.
    pub(super) fn poll_event(&mut self, waiter: &kio::Waiter) -> Poll<TrackEvent<group::Consumer>> {
        let mut poll_track = || {
            let group = self.subscriber.poll_recv_group(waiter)?;
            if let Poll::Ready(Some(group)) = group {
                return Poll::Ready(Ok(TrackEvent::Group(group)));
            } else if let Poll::Ready(Some(datagram)) = self.subscriber.poll_recv_datagram(waiter)? {
                return Poll::Ready(Ok(TrackEvent::Datagram(datagram)));
            } else if !self.has_final_sequence
                && let Poll::Ready(sequence) = self.subscriber.poll_finished(waiter)?
            {
                self.has_final_sequence = true;
                return Poll::Ready(Ok(TrackEvent::FinalSequence(sequence)));
            }
            group.map(|_| Ok(TrackEvent::End(Ok(()))))
        };
        poll_track().map(|result| result.unwrap_or_else(|error| TrackEvent::End(Err(error))))
    }

    /// Returns another consumer of the whole `group`. That of a cursor ends it cleanly once it is older than the max age.
    pub(super) fn detach_group(&self, group: group::Consumer) -> group::Consumer {
        // A cached group is returned by the first poll.
        self.track.fetch_group(group.sequence, None).now_or_never().and_then(Result::ok).unwrap_or(group)
    }
}

impl Feeds {
    /// Returns a feed of the track of `cursor` that has passed on all that the track has, unless the track is ending.
    /// If `cursor` has no event after this call, both are at the same position.
    pub(super) fn open_feed(&self, path: &Path, cursor: &TrackCursor) -> Option<Arc<Feed>> {
        let feed = self.0.lock().get(path).and_then(Weak::upgrade);
        let feed = feed.filter(|feed| feed.state.lock().cursor.subscriber.is_clone(&cursor.subscriber));
        let feed = feed.or_else(|| self.create_feed(path, cursor.track.clone()))?;
        let mut state = feed.state.lock();
        let is_open =
            state.poll_cursor(&kio::Waiter::noop()).is_pending() && !state.cursor.has_final_sequence;
        drop(state);
        is_open.then_some(feed)
    }

    fn create_feed(&self, path: &Path, track: track::Consumer) -> Option<Arc<Feed>> {
        let subscriber = track.subscribe(None).now_or_never()?.ok()?;
        let (cursor, (members, arrivals, has_ended)) =
            (TrackCursor::new(track, subscriber), Default::default());
        let feed = Arc::new_cyclic(|feed: &Weak<Feed>| {
            let feed = feed.clone();
            // The task is on this thread, so it first runs once the feed exists.
            let task = tokio::spawn(kio::wait(move |waiter| {
                feed.upgrade().map_or(Poll::Ready(()), |feed| feed.state.lock().poll_cursor(waiter))
            }));
            let state = State { cursor, members, arrivals, has_ended }.into();
            Feed { feeds: self.clone(), path: path.clone(), state, task: task.abort_handle() }
        });
        self.0.lock().insert(path.clone(), Arc::downgrade(&feed));
        Some(feed)
    }
}

impl Feed {
    /// `member` gets every later event, until it is dropped or removed.
    pub(super) fn add_member(&self, member: Weak<dyn FeedMember>) {
        let members = &mut self.state.lock().members;
        if members.len() == members.capacity() {
            members.retain(|member| member.strong_count() > 0);
            members.reserve(members.len());
        }
        members.push(member);
    }

    pub(super) fn remove_member(&self, member: &Weak<dyn FeedMember>) {
        self.state.lock().members.retain(|other| !other.ptr_eq(member));
    }

    /// Makes the feed accept groups up to `max_age`, which the track also sees as its viewers' max age.
    pub(super) fn raise_max_age(&self, max_age: Duration) {
        let subscriber = &mut self.state.lock().cursor.subscriber;
        if subscriber.subscription().max_age < max_age {
            // Updating fails only if the track has ended.
            let _ = subscriber.update(track::Subscription::default().with_max_age(max_age));
        }
    }
}

impl State {
    /// Is ready once the track has ended.
    fn poll_cursor(&mut self, waiter: &kio::Waiter) -> Poll<()> {
        while !self.has_ended {
            let mut age = None;
            let event = match std::task::ready!(self.cursor.poll_event(waiter)) {
                TrackEvent::Group(group) => {
                    age = self.record_arrival(group.sequence, Instant::now());
                    let group = self.cursor.detach_group(group);
                    if group.index() > 0 {
                        continue;
                    }
                    TrackEvent::Group(SharedGroup::start(group))
                }
                TrackEvent::Datagram(datagram) => TrackEvent::Datagram(datagram),
                TrackEvent::FinalSequence(sequence) => TrackEvent::FinalSequence(sequence),
                TrackEvent::End(result) => {
                    self.has_ended = true;
                    TrackEvent::End(result)
                }
            };
            self.members.retain(|member| {
                member.upgrade().map(|member| member.handle_event(event.clone(), age)).is_some()
            });
        }
        Poll::Ready(())
    }

    /// For a late group, returns the time between the arrivals of its successor and of the newest group.
    fn record_arrival(&mut self, sequence: u64, now: Instant) -> Option<Duration> {
        let successor_index = self.arrivals.partition_point(|(other, _)| *other <= sequence);
        if let Some(((_, successor_time), (_, newest_time))) =
            self.arrivals.get(successor_index).zip(self.arrivals.back())
        {
            return Some(*newest_time - *successor_time);
        }
        if self.arrivals.len() == MAX_ARRIVALS {
            self.arrivals.pop_front();
        }
        self.arrivals.push_back((sequence, now));
        None
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.task.abort();
        let mut feeds = self.feeds.0.lock();
        if feeds.get(&self.path).is_some_and(|feed| feed.strong_count() == 0) {
            feeds.remove(&self.path);
        }
    }
}
