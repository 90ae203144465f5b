//! Copies one MoQ track into one mesh track.

use std::task::Poll;
use std::time::Duration;

use moq_net::{Datagram, Error, SessionError, frame, group, kio, track};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until, timeout_at};
use trackmesh::{Path, Publisher, TrackHandle, TrackOptions};

use super::broadcast::BroadcastCopy;
use super::catalog::{COMPRESSED_CATALOG_NAME, Catalog, CatalogTrack, is_catalog_name};
use super::group_queue::GroupQueue;
use super::track_start::{OVERLAP_FETCH_TIMEOUT, TrackStart, find_track_start};
use crate::message::Message;
use crate::refusal::Refusal;

/// How late a group may be before the client skips it.
pub(super) const MAX_AGE: Duration = Duration::from_secs(5);
/// The MoQ groups that begin in this first part of a media track share mesh group 0. A viewer must
/// read the catalog before it can subscribe, and would otherwise miss the first audio groups.
const FIRST_GROUP_DURATION: Duration = Duration::from_secs(2);
/// How long a video or audio track stays out of the mesh while its first group is sought. Viewers' requests wait 2 s.
const MAX_CREATION_DELAY: Duration = Duration::from_millis(750);

/// Copies `input` until it ends. If it is a catalog, its new tracks go to `track_sender`.
/// Returns false if the client does not serve the track.
pub(super) async fn copy_track(
    broadcast: &BroadcastCopy,
    input: track::Consumer,
    path: Path,
    track_sender: mpsc::Sender<Vec<CatalogTrack>>,
) -> Result<bool, Refusal> {
    let is_catalog = is_catalog_name(input.name());
    let mut catalog = (is_catalog && input.name() != COMPRESSED_CATALOG_NAME).then(Catalog::default);
    // Only the newest group of a catalog is valid.
    let max_age = if is_catalog { Duration::ZERO } else { MAX_AGE };
    let BroadcastCopy { version, is_migration, .. } = *broadcast;
    let first_group_duration = if is_catalog || is_migration { Duration::ZERO } else { FIRST_GROUP_DURATION };
    let Ok(mut subscription) = input.subscribe(track::Subscription::default().with_max_age(max_age)).await
    else {
        return Ok(false);
    };
    let (mut queue, mut open_group, mut track_result) = (GroupQueue::default(), None, None);
    // An encoder that has no input yet must not displace a live one.
    if is_catalog {
        let Ok(Some(group)) = subscription.recv_group().await else { return Ok(false) };
        queue.set_start(TrackStart { sequence: group.sequence, fetched_groups: Vec::new() });
        queue.push_group(remove_age_limit(&input, group).await);
    }
    let options = broadcast.build_track_options(input.name()).await;
    let (publisher, info) = (broadcast.publisher.clone(), subscription.info().clone());
    let creation_deadline =
        Instant::now() + if is_migration { OVERLAP_FETCH_TIMEOUT } else { MAX_CREATION_DELAY };
    let (mut needs_first_groups, start_signal) = (!is_catalog, Notify::new());
    // An epoch replaces that of the encoder's previous session even if it has no frame yet.
    let (output, ()) = tokio::join!(
        async {
            drop(timeout_at(creation_deadline, start_signal.notified()).await);
            MeshTrack::create(publisher, options, path, info, first_group_duration)
        },
        async {
            if options.continuous
                && let Ok(Ok(Some(group))) = timeout_at(creation_deadline, subscription.recv_group()).await
            {
                queue.set_start(find_track_start(&input, group.sequence, version, is_migration).await);
                queue.push_group(remove_age_limit(&input, group).await);
                needs_first_groups = false;
            }
            start_signal.notify_one();
        }
    );
    let mut output = output?;
    loop {
        if open_group.is_none() {
            open_group = queue.pop_group(track_result.is_some());
            match (&open_group, &track_result) {
                (Some(group), _) => output.start_group(group.sequence)?,
                // An IETF encoder closes its session with NO_ERROR before the ends of its tracks are sent.
                (None, Some(Ok(_) | Err(Error::Session(SessionError::Cancel)))) => {
                    output.write_message(&Message::TrackEnd)?;
                    return Ok(true);
                }
                (None, Some(Err(error))) => {
                    tracing::debug!(track = input.name(), ?error, "the client aborted the track");
                    return Ok(output.has_content);
                }
                (None, None) => {}
            }
        }
        output.publisher.wait_for_capacity().await?;
        let reorder_deadline = queue.get_reorder_deadline().filter(|_| open_group.is_none());
        tokio::select! {
            () = async { sleep_until(reorder_deadline.unwrap_or_else(Instant::now)).await }, if reorder_deadline.is_some() => {}
            result = receive_item(&mut subscription), if track_result.is_none() => match result {
                Ok(Some(Item::Datagram(datagram))) => output.write_datagram(datagram, open_group.is_some())?,
                Ok(Some(Item::Group(group))) => {
                    if std::mem::take(&mut needs_first_groups) {
                        queue.set_start(find_track_start(&input, group.sequence, version, is_migration).await);
                    }
                    queue.push_group(remove_age_limit(&input, group).await);
                }
                result => track_result = Some(result),
            },
            Some((index, result)) = read_frame(open_group.as_mut(), &queue) => match result {
                Ok(Some(frame::Frame { timestamp, payload })) => {
                    if let Some(catalog) = &mut catalog {
                        // The receiver outlives this task.
                        let _ = track_sender.send(catalog.list_new_tracks(index, &payload)?).await;
                    }
                    output.write_message(&Message::Frame { timestamp: timestamp.value(), payload })?;
                }
                result => {
                    if let (Some(group), Err(error)) = (open_group.take(), &result) {
                        tracing::debug!(track = input.name(), group.sequence, index, ?error, "aborted a group");
                    }
                    output.write_message(&result.map_or(Message::GroupAbort, |_| Message::GroupEnd))?;
                }
            },
        }
    }
}

#[expect(clippy::large_enum_variant, reason = "it is only returned, never stored")]
enum Item {
    Group(group::Consumer),
    Datagram(Datagram),
}

/// Returns `None` at the end of the track.
async fn receive_item(subscription: &mut track::Subscriber) -> moq_net::Result<Option<Item>> {
    kio::wait(|waiter| match subscription.poll_recv_datagram(waiter) {
        Poll::Ready(Ok(Some(datagram))) => Poll::Ready(Ok(Some(Item::Datagram(datagram)))),
        _ => subscription.poll_recv_group(waiter).map_ok(|group| group.map(Item::Group)),
    })
    .await
}

/// Returns a reader of `group` that only the client can end. A subscription's reader reports a clean end
/// if it is waiting for a frame when the group exceeds `max_age`, so a partial group would look complete.
async fn remove_age_limit(input: &track::Consumer, group: group::Consumer) -> group::Consumer {
    // A cached group is returned by the first poll.
    match timeout_at(Instant::now(), input.fetch_group(group.sequence, None)).await {
        Ok(Ok(cached_group)) => cached_group,
        _ => group,
    }
}

/// Returns the index and the result of the next read from `group`, or `None` if there is no group.
async fn read_frame(
    group: Option<&mut group::Consumer>,
    queue: &GroupQueue,
) -> Option<(u64, moq_net::Result<Option<frame::Frame>>)> {
    let group = group?;
    let index = group.index();
    let result = match queue.get_deadline(group.sequence) {
        Some(deadline) => timeout_at(deadline, group.read_frame()).await.unwrap_or(Err(Error::Timeout)),
        None => group.read_frame().await,
    };
    Some((index, result))
}

/// Dropping it ends the mesh track. Viewers see an abort unless `TrackEnd` was written.
struct MeshTrack {
    publisher: Publisher,
    handle: TrackHandle,
    info: Message,
    first_group_end: Instant,
    /// Whether it has had a group or a datagram.
    has_content: bool,
}

impl MeshTrack {
    fn create(
        publisher: Publisher,
        options: TrackOptions,
        path: Path,
        info: track::Info,
        first_group_duration: Duration,
    ) -> Result<Self, trackmesh::Error> {
        let track = Self {
            handle: publisher.create_track_with(path, options)?,
            publisher,
            info: Message::TrackInfo(info),
            first_group_end: Instant::now() + first_group_duration,
            has_content: false,
        };
        // Viewers can subscribe once they have this, even if the first group is far off.
        track.write_message(&track.info)?;
        Ok(track)
    }

    fn start_group(&mut self, sequence: u64) -> Result<(), trackmesh::Error> {
        self.write_join_point(&Message::GroupStart { sequence })
    }

    fn write_datagram(
        &mut self,
        Datagram { sequence, timestamp, payload, .. }: Datagram,
        is_group_open: bool,
    ) -> Result<(), trackmesh::Error> {
        let message = Message::Datagram { sequence, timestamp: timestamp.value(), payload };
        if is_group_open { self.write_message(&message) } else { self.write_join_point(&message) }
    }

    /// Writes `message` in a new mesh group, or in group 0 while that lasts.
    fn write_join_point(&mut self, message: &Message) -> Result<(), trackmesh::Error> {
        self.has_content = true;
        if Instant::now() >= self.first_group_end {
            self.write_message(&self.info)?;
        }
        self.write_message(message)
    }

    fn write_message(&self, message: &Message) -> Result<(), trackmesh::Error> {
        self.publisher.write_frame(self.handle, matches!(message, Message::TrackInfo(_)), &message.encode())
    }
}

impl Drop for MeshTrack {
    fn drop(&mut self) {
        // This fails only if the publisher has closed, which has ended the track already.
        let _ = self.publisher.end_track(self.handle);
    }
}

#[cfg(test)]
mod tests {
    use moq_net::{Timestamp, origin};

    use super::*;

    #[tokio::test]
    async fn open_group_does_not_end_when_it_exceeds_the_max_age() -> moq_net::Result<()> {
        let origin = moq_tokio::origin::spawn();
        let broadcast = origin.create_broadcast("cam")?;
        let producer = broadcast.create_track("hd", None)?;
        broadcast.announce(origin::Route::default())?;
        let input = origin.consume().request_broadcast("cam").await?.track("hd")?;
        let mut subscription = input.subscribe(track::Subscription::default().with_max_age(MAX_AGE)).await?;
        let start_group = |sequence| {
            let mut group = producer.create_group(group::Info { sequence })?;
            let timestamp = Timestamp::from_secs(sequence * MAX_AGE.as_secs()).unwrap();
            group.write_frame(timestamp, "key").map(|()| group)
        };
        let _open_group = start_group(0)?;
        let mut group = remove_age_limit(&input, subscription.recv_group().await?.unwrap()).await;
        assert_eq!(group.read_frame().await?.unwrap().payload, "key");

        let _newer_groups = [start_group(1)?, start_group(2)?];

        assert!(group.poll_read_frame(&kio::Waiter::noop()).is_pending());
        Ok(())
    }
}
