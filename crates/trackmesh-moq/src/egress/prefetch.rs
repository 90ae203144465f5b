//! Adds the recent groups to a MoQ track that has started without them.
//!
//! A viewer that comes from another gateway may have stopped before the group at which the first viewer started the
//! track. The MoQ library shows only the aggregate subscription, which has no start if one viewer names none, so
//! these groups are fetched whether or not a viewer has named them.

use std::ops::Range;
use std::time::Duration;

use moq_net::{Timescale, group, track};
use tokio::time::Instant;
use trackmesh::{Epoch, Frame};

use super::backfill::{Backfill, MAX_BACKFILL_DURATION};
use super::fetch::{decode_groups, write_frames};
use crate::message::{Message, parse_timestamp};

/// A player begins with the lowest group that it has, so earlier groups follow the first one by at least this long.
const WRITE_DELAY: Duration = Duration::from_millis(100);
/// The number of earlier groups that viewers are told to expect: [`MAX_BACKFILL_DURATION`] of video in groups of 1 s.
const DECLARED_GROUP_COUNT: u64 = 5;

pub(super) struct Prefetch {
    pub backfill: Backfill,
    producer: track::Producer,
    timescale: Timescale,
    write_time: Instant,
}

impl Prefetch {
    /// Must precede the creation of the track's first group `sequence`, whose first frame is `frame`.
    /// Returns `None` if there are no earlier groups, or if a viewer that has not asked for them could get them.
    pub(super) fn new(
        mut producer: track::Producer,
        info: &track::Info,
        sequence: u64,
        frame: &Frame,
    ) -> Option<Self> {
        let subscription = producer.subscription()?;
        // A moq-transport or moq-lite 02 viewer that has joined the empty track has neither a start nor a max age.
        if frame.group == 0 || subscription.start.is_none() && subscription.max_age >= info.max_age {
            return None;
        }
        // A client abandons its open group if the track starts above it. That is right if the backfill has missed the group.
        if subscription.start.is_none_or(|start| start.group >= sequence) {
            producer.start_at(sequence.saturating_sub(DECLARED_GROUP_COUNT)).ok()?;
        }
        let mut backfill = Backfill::new(Some(info.timescale));
        backfill.set_target(0, MAX_BACKFILL_DURATION);
        backfill.frames.push(frame.clone());
        Some(Self { backfill, producer, timescale: info.timescale, write_time: Instant::now() + WRITE_DELAY })
    }

    /// Writes the fetched groups below `end_sequence` when they are due, and returns whether it has done so.
    /// Otherwise it may call `request_groups`, which returns a `fetch_id`.
    pub(super) fn poll_completion(
        &mut self,
        end_sequence: u64,
        request_groups: impl FnOnce(Epoch, Range<u64>) -> u64,
    ) -> bool {
        if !self.backfill.poll_completion(request_groups) || Instant::now() < self.write_time {
            return false;
        }
        // A fetch of small groups reads far ahead, possibly into those that viewers had before a switch.
        let live_time =
            self.backfill.frames.last().and_then(|frame| match Message::decode(frame.payload.clone())? {
                Message::Frame { timestamp, .. } => parse_timestamp(timestamp, self.timescale).ok(),
                _ => None,
            });
        let min_time = live_time.map_or(Duration::ZERO, Duration::from).saturating_sub(MAX_BACKFILL_DURATION);
        // The live groups do not depend on an earlier one that is malformed.
        let (_, mut groups) = decode_groups(std::mem::take(&mut self.backfill.frames), Some(self.timescale))
            .unwrap_or_default();
        groups.retain(|_, frames| frames.iter().any(|(timestamp, _)| Duration::from(*timestamp) >= min_time));
        // These calls fail only if the track has closed, or a viewer's fetch has created the group.
        for (sequence, frames) in groups.into_iter().filter(|(sequence, _)| *sequence < end_sequence) {
            let _ = self
                .producer
                .create_group(group::Info { sequence })
                .and_then(|group| write_frames(group, frames));
        }
        let _ = self.producer.start_at(None);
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
        (Prefetch::new(producer, &info, LIVE_GROUP, &build_frames(LIVE_GROUP)[1]), viewer)
    }

    #[tokio::test]
    async fn does_not_start_for_a_viewer_without_a_start_and_a_max_age() {
        assert!(start_prefetch(None, Duration::MAX).0.is_none());
        assert!(start_prefetch(None, Duration::from_secs(1)).0.is_some());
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
