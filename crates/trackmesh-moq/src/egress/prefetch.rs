//! Adds the recent groups to a MoQ track that has started without them.
//!
//! A viewer that comes from another gateway may have stopped before the group at which the first viewer started the
//! track. Its subscription waits for these groups. The gateway sees the start of a moq-lite subscription only, so it also
//! fetches them when a viewer of another version arrives, if no viewer can get them without asking.

use std::ops::Range;
use std::time::Duration;

use moq_net::{Timescale, Timestamp, group, track};
use tokio::time::Instant;
use trackmesh::{Epoch, Frame};

use super::backfill::{Backfill, MAX_BACKFILL_DURATION};
use super::fetch::{decode_groups, write_frames};
use super::starts::{DeclaredStart, StartBarrier, TrackStarts};
use crate::message::{Message, parse_timestamp};

/// A player begins with the lowest group that it has, so earlier groups follow the first one by at least this long.
const WRITE_DELAY: Duration = Duration::from_millis(100);
/// The number of earlier groups that viewers are told to expect: [`MAX_BACKFILL_DURATION`] of video in groups of 1 s.
const DECLARED_GROUP_COUNT: u64 = 5;

pub(super) struct Prefetch {
    pub backfill: Backfill,
    producer: track::Producer,
    /// `None` for a native track.
    timescale: Option<Timescale>,
    /// That of a native track's earlier frames, which are then too old for a viewer whose max age is zero.
    start_timestamp: Timestamp,
    write_time: Instant,
    /// The groups that are to be written next. The track has had those from its end on.
    pending_groups: Range<u64>,
    /// Dropping one lets its subscription begin.
    subscriptions: Vec<StartBarrier>,
    declared_start: Option<DeclaredStart>,
    /// Whether the recent groups would harm no viewer, but none needs them yet.
    is_optional: bool,
}

impl Prefetch {
    /// Must precede the creation of the track's first group `sequence`, whose first frame is `frame`. `info` is `None`
    /// for a native track. Returns `None` if there are no earlier groups.
    pub(super) fn new(
        producer: track::Producer,
        info: Option<&track::Info>,
        sequence: u64,
        frame: &Frame,
        starts: &TrackStarts,
    ) -> Option<Self> {
        let subscription = producer.subscription();
        let timescale = info.map(|info| info.timescale);
        let mut prefetch = (frame.group > 0).then(|| Self {
            backfill: Backfill::new(timescale),
            producer,
            timescale,
            start_timestamp: Timestamp::now(),
            write_time: Instant::now() + WRITE_DELAY,
            pending_groups: sequence..sequence,
            subscriptions: Vec::new(),
            declared_start: None,
            is_optional: false,
        })?;
        prefetch.backfill.frames.push(frame.clone());
        // A moq-transport or moq-lite 02 viewer that has joined the empty track has neither a start nor a max age.
        if let Some((subscription, info)) = subscription.zip(info)
            && (subscription.start.is_some() || subscription.max_age < info.max_age)
        {
            prefetch.is_optional = subscription.start.is_none() && !starts.expects_unnamed_start();
            if prefetch.is_optional {
                return Some(prefetch);
            }
            // A client abandons its open group if the track starts above it. That is right if the backfill has missed the group.
            if subscription.start.is_none_or(|start| start.group >= sequence) {
                let start = sequence.saturating_sub(DECLARED_GROUP_COUNT);
                prefetch.producer.start_at(start).ok()?;
                prefetch.declared_start = Some(starts.declare_start(&frame.track, start));
            }
            prefetch.extend_target(0, MAX_BACKFILL_DURATION);
        }
        Some(prefetch)
    }

    fn extend_target(&mut self, sequence: u64, max_age: Duration) {
        self.backfill.set_target(sequence, max_age);
        self.pending_groups.start = self.pending_groups.start.min(sequence);
    }

    /// Keeps `subscription` until the track has the groups from `sequence` that are younger than `max_age`.
    pub(super) fn hold_subscription(&mut self, sequence: u64, max_age: Duration, subscription: StartBarrier) {
        if sequence < self.pending_groups.end {
            self.extend_target(sequence, max_age);
            self.subscriptions.push(subscription);
        }
    }

    /// Keeps `session` until the track has the recent groups, unless they are never fetched in advance.
    pub(super) fn hold_session(&mut self, session: StartBarrier) {
        if self.is_optional {
            self.hold_subscription(0, MAX_BACKFILL_DURATION, session);
        }
    }

    pub(super) fn is_pending(&self) -> bool {
        !self.pending_groups.is_empty()
    }

    /// Returns whether no later subscription can need more.
    pub(super) fn is_exhausted(&self) -> bool {
        !self.is_pending() && (self.pending_groups.end == 0 || self.backfill.has_expired())
    }

    /// Writes the fetched groups below `end_sequence` when they are due, and returns whether it has done so.
    /// Otherwise it may call `request_groups`, which returns a `fetch_id`.
    pub(super) fn poll_completion(
        &mut self,
        end_sequence: u64,
        request_groups: impl FnOnce(Epoch, Range<u64>) -> u64,
    ) -> bool {
        if !self.is_pending()
            || !self.backfill.poll_completion(request_groups)
            || Instant::now() < self.write_time
        {
            return false;
        }
        // A fetch of small groups reads far ahead, possibly into those that viewers had before a switch.
        let live_time =
            self.backfill.frames.last().and_then(|frame| match Message::decode(frame.payload.clone())? {
                Message::Frame { timestamp, .. } => parse_timestamp(timestamp, self.timescale?).ok(),
                _ => None,
            });
        let min_time = live_time.map_or(Duration::ZERO, Duration::from).saturating_sub(MAX_BACKFILL_DURATION);
        // The live groups do not depend on an earlier one that is malformed.
        let (_, mut groups) = decode_groups(self.backfill.frames.clone(), self.timescale).unwrap_or_default();
        groups.retain(|sequence, frames| {
            self.pending_groups.contains(sequence)
                && *sequence < end_sequence
                && frames.iter().any(|(timestamp, _)| Duration::from(*timestamp) >= min_time)
        });
        // These calls fail only if the track has closed, or a viewer's fetch has created the group.
        for (sequence, mut frames) in groups {
            if self.timescale.is_none() {
                frames.iter_mut().for_each(|(timestamp, _)| *timestamp = self.start_timestamp);
            }
            let _ = self
                .producer
                .create_group(group::Info { sequence })
                .and_then(|group| write_frames(group, frames));
        }
        let _ = self.producer.start_at(None);
        self.declared_start = None;
        self.pending_groups.end = self.pending_groups.start;
        self.subscriptions.clear();
        true
    }
}

#[cfg(test)]
mod tests {
    use moq_net::{broadcast, kio};

    use super::*;

    const LIVE_GROUP: u64 = 1000;

    /// Returns the frames of a mesh group that holds MoQ group `sequence`, which lasts 1 s.
    fn build_frames(sequence: u64) -> Vec<Frame> {
        let frame = Message::Frame { timestamp: sequence * 1000, payload: vec![0; 40_000].into() };
        let messages = (0..).zip([Message::GroupStart { sequence }, frame, Message::GroupEnd]);
        let path: trackmesh::Path = "/cam/hd".parse().unwrap();
        messages
            .map(|(index, message)| {
                Frame::new(path.clone(), Epoch(1), sequence, index, message.encode().into())
            })
            .collect()
    }

    fn start_prefetch(start: Option<u64>, max_age: Duration) -> (Option<Prefetch>, track::Subscriber) {
        let info = track::Info::default().with_timescale(Timescale::new(1000).unwrap());
        let producer = broadcast::Info::new().produce().create_track("hd", info.clone()).unwrap();
        let subscription = track::Subscription::default().with_max_age(max_age);
        let viewer = producer.subscribe(subscription.with_start(start.map(track::Position::group)));
        let starts = TrackStarts::new(tokio::sync::mpsc::unbounded_channel().0);
        (Prefetch::new(producer, Some(&info), LIVE_GROUP, &build_frames(LIVE_GROUP)[1], &starts), viewer)
    }

    #[tokio::test]
    async fn starts_in_advance_only_for_a_session_that_names_no_start() {
        for (max_age, is_fetched) in [(Duration::MAX, false), (Duration::from_secs(1), true)] {
            let mut prefetch = start_prefetch(None, max_age).0.unwrap();
            assert!(!prefetch.is_pending());
            prefetch.hold_session(tokio::sync::oneshot::channel().0.into());
            assert_eq!(prefetch.is_pending(), is_fetched, "max age {max_age:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn omits_the_older_groups_that_a_fetch_has_read_ahead() {
        let (prefetch, mut viewer) = start_prefetch(Some(1), Duration::MAX);
        let mut prefetch = prefetch.unwrap();
        prefetch.backfill.handle_fetch_result(Ok((980..LIVE_GROUP).flat_map(build_frames).collect()));
        tokio::time::sleep(WRITE_DELAY).await;

        assert!(prefetch.poll_completion(LIVE_GROUP, |_, groups| panic!("unexpected fetch of {groups:?}")));

        assert_eq!(viewer.recv_group().await.unwrap().unwrap().sequence, 995);
    }

    #[tokio::test(start_paused = true)]
    async fn writes_at_most_the_backfill_duration_after_the_write_delay() {
        let (prefetch, mut viewer) = start_prefetch(Some(1), Duration::MAX);
        let (mut prefetch, mut request) = (prefetch.unwrap(), None);
        loop {
            assert!(!prefetch.poll_completion(LIVE_GROUP, |_, groups| request.insert(groups).start));
            let Some(groups) = request.take() else { break };
            prefetch.backfill.handle_fetch_result(Ok(groups.flat_map(build_frames).collect()));
        }
        tokio::time::sleep(WRITE_DELAY).await;
        assert!(
            prefetch.poll_completion(LIVE_GROUP - 1, |_, groups| panic!("unexpected fetch of {groups:?}"))
        );

        let mut sequences = Vec::new();
        while let std::task::Poll::Ready(group) = viewer.poll_recv_group(&kio::Waiter::noop()) {
            sequences.push(group.unwrap().unwrap().sequence);
        }
        assert_eq!(sequences, [995, 996, 997, 998]);
    }
}
