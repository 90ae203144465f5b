//! Follows a live track, to learn its newest group and the time at which each timestamp was live.

use std::time::Duration;

use moq_net::{Error, Timestamp, group, track};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// For how long frames are read. The first are the burst of the open group, and understate the live timestamp.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(1500);

pub(super) fn to_seconds(timestamp: Timestamp) -> f64 {
    Duration::from(timestamp).as_secs_f64()
}

#[derive(Clone, Copy)]
pub(super) struct LiveEdge {
    pub newest_sequence: u64,
    /// Whether the track has ended cleanly, so that no group follows the newest.
    pub is_finished: bool,
    /// The arrival of the frame that has had the least delay, and its timestamp in seconds.
    reference: (Instant, f64),
}

impl LiveEdge {
    /// Returns the edge after the first frame of `group`, which has `timestamp`.
    pub(super) fn new(group: &group::Consumer, timestamp: Timestamp) -> Self {
        Self {
            newest_sequence: group.sequence,
            is_finished: false,
            reference: (Instant::now(), to_seconds(timestamp)),
        }
    }

    /// Returns the timestamp that is live now, in seconds.
    pub(super) fn get_live_time(&self) -> f64 {
        self.reference.1 + self.reference.0.elapsed().as_secs_f64()
    }

    pub(super) fn record_frame(&mut self, timestamp: Timestamp) {
        if to_seconds(timestamp) > self.get_live_time() {
            self.reference = (Instant::now(), to_seconds(timestamp));
        }
    }
}

/// Updates `edge` until the track fails. `group` is the current group of `track`.
pub(super) async fn follow_track(
    mut track: track::Subscriber,
    group: group::Consumer,
    edge: &watch::Sender<LiveEdge>,
) -> Error {
    let (mut open_group, deadline) = (Some(group), Instant::now() + MEASUREMENT_DURATION);
    loop {
        tokio::select! {
            biased;
            Some(result) = async { Some(timeout_at(deadline, open_group.as_mut()?.read_frame()).await) } => match result {
                Ok(Ok(Some(frame))) => edge.send_modify(|edge| edge.record_frame(frame.timestamp)),
                _ => open_group = None,
            },
            result = track.recv_group() => match result {
                Ok(Some(group)) if group.sequence > edge.borrow().newest_sequence => {
                    edge.send_modify(|edge| edge.newest_sequence = group.sequence);
                    open_group = (Instant::now() < deadline).then_some(group);
                }
                Ok(Some(_)) => {}
                Ok(None) => {
                    edge.send_modify(|edge| edge.is_finished = true);
                    return std::future::pending().await;
                }
                Err(error) => return error,
            },
        }
    }
}
