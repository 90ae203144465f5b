//! Copies one MoQ track into one mesh track.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use moq_net::{Datagram, Error, SessionError, frame, group, kio, track};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use trackmesh_service::log_limited;

use super::broadcast_state::BroadcastCopy;
use super::catalog::Catalog;
use super::durations::{MAX_AGE, get_drain_timeout};
use super::group_queue::GroupQueue;
use super::mesh_track::MeshTrack;
use super::track_start::{OVERLAP_FETCH_TIMEOUT, REORDER_DURATION, find_track_start, resume_track};
use crate::lite::Draft;
use crate::message::{MAX_PAYLOAD_BYTES, Message};
use crate::names::{COMPRESSED_CATALOG_NAME, is_catalog_name};
use crate::origin::MAX_RECOVERY_AGE;
use crate::refusal::Refusal;

/// A migrated encoder sends this much more than its overlap, because a fetch of each further group takes a round trip.
const OVERLAP_MARGIN: Duration = Duration::from_secs(2);
/// After a track's end, missing groups are awaited until none has arrived for this long. The encoder may have skipped them.
const LATE_GROUP_TIMEOUT: Duration = Duration::from_secs(2);
const LATE_GROUP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A video or audio track that the catalogs no longer name has a mesh frame this often, so that it does not stall its
/// source. The catalog may have overtaken its last groups, so it ends only after the drain timeout without input.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(100);
/// The MoQ groups that begin in this first part of a media track share mesh group 0. A viewer must
/// read the catalog before it can subscribe, and would otherwise miss the first audio groups.
const FIRST_GROUP_DURATION: Duration = Duration::from_secs(2);
/// How long a video or audio track stays out of the mesh while its first group is sought. Viewers' requests wait 2 s.
const MAX_CREATION_DELAY: Duration = Duration::from_millis(750);

/// How one subscription ended.
#[derive(Eq, PartialEq)]
pub(super) enum CopyOutcome {
    /// It had no group and no datagram.
    Unserved,
    Aborted,
    Finished,
}

/// Copies `input` until it ends. If it is a catalog, it updates the named tracks of `broadcast`.
/// `was_absent` says whether the client has aborted or refused the previous request.
pub(super) async fn copy_track(
    broadcast: &BroadcastCopy,
    input: track::Consumer,
    output: &mut MeshTrack,
    was_absent: bool,
) -> Result<CopyOutcome, Refusal> {
    let is_catalog = is_catalog_name(input.name());
    let mut catalog = (is_catalog && input.name() != COMPRESSED_CATALOG_NAME).then(Catalog::default);
    // Only the newest group of a catalog is valid.
    let max_age = if is_catalog {
        Duration::ZERO
    } else {
        broadcast.overlap_duration.map_or(MAX_AGE, |overlap| overlap + OVERLAP_MARGIN)
    };
    let (version, is_migration) = (broadcast.version, broadcast.overlap_duration.is_some() && !was_absent);
    // Both would copy earlier groups.
    let [is_migration, was_absent] =
        [is_migration, was_absent].map(|flag| flag && !broadcast.was_denied(input.name()));
    let creation_delay = if is_migration { OVERLAP_FETCH_TIMEOUT } else { MAX_CREATION_DELAY };
    let is_continuous = broadcast.is_continuous(input.name()).await;
    let path = output.get_path().clone();
    let find_start = |sequence| {
        let mut lift_age = broadcast.lifted_denials.get_lift_age(&path);
        // The length of an IETF backlog is only an estimate, so the copy that follows a denial has none.
        if !version.is_lite() && broadcast.was_denied(input.name()) {
            lift_age = lift_age.map(|age| if age < MAX_AGE { Duration::ZERO } else { age });
        }
        let overlap_duration = broadcast.overlap_duration.filter(|_| is_migration);
        find_track_start(&input, sequence, version, overlap_duration, was_absent, lift_age)
    };
    let wait_for_removal = || async {
        broadcast.wait_for_catalogs(|tracks| is_continuous && !tracks.is_continuous(input.name())).await;
        sleep(KEEPALIVE_INTERVAL).await;
    };
    // Without a start, moq-lite 03 to 05 begin at the newest group. They fetch earlier ones slowly, or not at all.
    let needs_backlog = was_absent && version.is_lite()
        || is_migration && Draft::from_version(version).is_some_and(Draft::starts_at_newest_group);
    let start = (needs_backlog && !is_catalog).then_some(track::Position::group(0));
    let mut request = pin!(async {
        tokio::select! {
            result = input.subscribe(track::Subscription::default().with_max_age(max_age).with_start(start)) => result.ok(),
            () = wait_for_removal() => None,
        }
    });
    let subscription = match timeout(creation_delay, &mut request).await {
        Ok(subscription) => subscription,
        Err(_) if is_continuous => output.mark_absent(true).map(|()| request)?.await,
        Err(_) => request.await,
    };
    let Some(mut subscription) = subscription else { return Ok(CopyOutcome::Unserved) };
    let (mut queue, mut open_group, mut track_result) = (GroupQueue::default(), None, None);
    let mut needs_first_groups = !is_catalog && output.get_last_sequence().is_none();
    let mut first_item = None;
    // An encoder may accept every name. Its empty track must not displace that of another publisher.
    if needs_first_groups
        && !is_continuous
        && broadcast.foreign_track_names.iter().any(|name| name == input.name())
    {
        tokio::select! {
            biased;
            () = broadcast.wait_for_catalogs(|tracks| tracks.contains_track(input.name())) => {}
            result = receive_item(&mut subscription) => match result {
                Ok(Some(item)) => first_item = Some(item),
                _ => return Ok(CopyOutcome::Unserved),
            },
        }
    }
    // An encoder that has no input yet must not displace a live one.
    if !needs_first_groups {
        let result = tokio::select! { result = subscription.recv_group() => result, () = wait_for_removal() => Ok(None) };
        let Ok(Some(group)) = result else { return Ok(CopyOutcome::Unserved) };
        let sequence = find_resumption(&input, output, is_continuous).await.max(if is_catalog {
            group.sequence
        } else {
            0
        });
        queue.set_start(match is_catalog || output.get_last_sequence().is_some() {
            true => resume_track(&input, sequence, group.sequence, version).await,
            false => find_start(group.sequence).await,
        });
        queue.push_group(remove_age_limit(&input, group).await);
    }
    let first_group_duration = if !is_catalog && output.get_last_sequence().is_none() && !is_migration {
        FIRST_GROUP_DURATION
    } else {
        Duration::ZERO
    };
    let (info, creation_deadline) = (subscription.info().clone(), Instant::now() + creation_delay);
    let (mut outcome, start_signal) = (CopyOutcome::Unserved, Notify::new());
    // An epoch replaces that of the encoder's previous session even if it has no frame yet.
    let (result, ()) = tokio::join!(
        async {
            drop(timeout_at(creation_deadline, start_signal.notified()).await);
            output.write_info(info, is_continuous, first_group_duration)
        },
        async {
            if is_continuous
                && needs_first_groups
                && let Ok(Ok(Some(group))) = timeout_at(creation_deadline, subscription.recv_group()).await
            {
                queue.set_start(find_start(group.sequence).await);
                queue.push_group(remove_age_limit(&input, group).await);
                needs_first_groups = false;
            }
            start_signal.notify_one();
        }
    );
    result?;
    let mut recovery_age = (!is_catalog).then_some(MAX_RECOVERY_AGE);
    let mut silence_start = None;
    loop {
        if open_group.is_none() && queue.is_empty() && !is_catalog && matches!(track_result, Some(Ok(_))) {
            let mut late_groups = pin!(receive_late_groups(&input, &mut queue));
            loop {
                tokio::select! {
                    () = &mut late_groups => break,
                    () = wait_for_removal() => output.write_keepalive(false)?,
                }
            }
        }
        if open_group.is_none() {
            open_group = queue.pop_group(track_result.is_some());
            match (&open_group, &track_result) {
                (Some(group), _) if is_catalog && output.is_late(group.sequence) => {
                    open_group = None;
                    continue;
                }
                (Some(group), _) => {
                    output.start_group(group.sequence)?;
                    outcome = CopyOutcome::Aborted;
                    if let Some(max_age) = recovery_age.take() {
                        // Updating fails only if the track has closed, which the next read reports.
                        let _ = subscription.update(subscription.subscription().with_max_age(max_age));
                    }
                }
                // An IETF encoder closes its session with NO_ERROR before the ends of its tracks are sent.
                (None, Some(result @ (Ok(_) | Err(Error::Session(SessionError::Cancel))))) => {
                    if let Err(error) = result {
                        broadcast.wait_for_reconnection(error).await;
                    }
                    output.write_message(&Message::TrackEnd)?;
                    return Ok(CopyOutcome::Finished);
                }
                (None, Some(Err(error))) => {
                    tracing::debug!(track = input.name(), ?error, "the client aborted the track");
                    broadcast.wait_for_reconnection(error).await;
                    return Ok(outcome);
                }
                (None, None) => {}
            }
        }
        broadcast.publisher.wait_for_capacity().await?;
        let reorder_deadline = queue.get_reorder_deadline().filter(|_| open_group.is_none());
        let repetition_time = output.get_repetition_time().filter(|_| !is_continuous && open_group.is_none());
        let receive_next_item = async {
            match first_item.take() {
                Some(item) => Ok(Some(item)),
                None => receive_item(&mut subscription).await,
            }
        };
        tokio::select! {
            () = async { sleep_until(repetition_time.unwrap_or_else(Instant::now)).await }, if repetition_time.is_some() => {
                output.write_last_group()?
            }
            () = async { sleep_until(reorder_deadline.unwrap_or_else(Instant::now)).await }, if reorder_deadline.is_some() => {}
            () = wait_for_removal(), if is_continuous => {
                if silence_start.get_or_insert_with(Instant::now).elapsed() >= get_drain_timeout(version) {
                    output.end_epoch();
                    return Ok(outcome);
                }
                output.write_keepalive(open_group.is_some())?;
                continue;
            }
            result = receive_next_item, if track_result.is_none() && !queue.is_full() => match result {
                Ok(Some(Item::Datagram(datagram))) => {
                    output.write_datagram(datagram, open_group.is_some())?;
                    outcome = CopyOutcome::Aborted;
                }
                Ok(Some(Item::Group(group))) => {
                    if std::mem::take(&mut needs_first_groups) {
                        queue.set_start(find_start(group.sequence).await);
                    }
                    queue.push_group(remove_age_limit(&input, group).await);
                }
                result => track_result = Some(result),
            },
            Some((sequence, index, result)) = read_frame(open_group.as_mut(), &queue) => match result {
                Ok(Some(mut frame)) => {
                    frame.timestamp = queue.limit_timestamp(sequence, frame.timestamp);
                    if let Some(catalog) = &mut catalog {
                        let tracks = catalog.apply_frame(index, &frame.payload)?;
                        broadcast.named_tracks.send_modify(|named| named.replace_catalog(input.name(), tracks));
                    }
                    if frame.payload.len() <= MAX_PAYLOAD_BYTES {
                        output.write_group_frame(sequence, frame)?;
                    } else {
                        let (track, byte_count) = (input.name(), frame.payload.len());
                        log_limited!(warn, 1, track, sequence, byte_count, "aborted a group: a frame exceeds 16 MiB");
                        open_group = None;
                        output.end_group(sequence, false)?;
                    }
                }
                result => {
                    open_group = None;
                    if let Err(error) = &result {
                        tracing::debug!(track = input.name(), sequence, index, ?error, "aborted a group");
                        broadcast.wait_for_reconnection(error).await;
                    }
                    output.end_group(sequence, result.is_ok())?;
                }
            },
        }
        silence_start = None;
    }
}

/// Returns the first group that `output` lacks, once `input` has delivered one. Ends the epoch if the client has
/// restarted its group numbers. Only a track that `is_continuous` is sure to have another group after its last.
async fn find_resumption(input: &track::Consumer, output: &mut MeshTrack, is_continuous: bool) -> u64 {
    let Some(last_sequence) = output.get_last_sequence() else { return 0 };
    let is_continued = || input.latest() >= Some(last_sequence + u64::from(!is_continuous));
    if !is_continued() {
        sleep(REORDER_DURATION).await;
    }
    if is_continued() {
        return last_sequence + 1;
    }
    output.end_epoch();
    0
}

/// Queues the missing groups of a finished track that arrive next. A subscription
/// ends with the last group, which a client sends before a backlog, so each poll needs a new one.
async fn receive_late_groups(input: &track::Consumer, queue: &mut GroupQueue) {
    let deadline = Instant::now() + LATE_GROUP_TIMEOUT;
    let preferences = track::Subscription::default().with_max_age(MAX_RECOVERY_AGE);
    while queue.has_missing_groups() && Instant::now() < deadline {
        let Ok(mut subscription) = input.subscribe(preferences.clone()).await else { break };
        while let Ok(Ok(Some(group))) = timeout_at(deadline, subscription.recv_group()).await {
            queue.push_group(remove_age_limit(input, group).await);
        }
        if !queue.is_empty() {
            break;
        }
        sleep(LATE_GROUP_POLL_INTERVAL).await;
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

/// Returns the sequence of `group`, and the index and the result of the next read from it, or `None` if there is no group.
async fn read_frame(
    group: Option<&mut group::Consumer>,
    queue: &GroupQueue,
) -> Option<(u64, u64, moq_net::Result<Option<frame::Frame>>)> {
    let group = group?;
    let index = group.index();
    let result = match queue.get_deadline(group.sequence) {
        Some(deadline) => timeout_at(deadline, group.read_frame()).await.unwrap_or(Err(Error::Timeout)),
        None => group.read_frame().await,
    };
    Some((group.sequence, index, result))
}

#[cfg(test)]
mod tests {
    use moq_net::{Timestamp, origin};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn receives_a_group_that_the_end_of_its_track_has_overtaken() -> moq_net::Result<()> {
        let broadcast = moq_net::broadcast::Info::new().produce();
        let (mut producer, mut queue) = (broadcast.create_track("hd", None)?, GroupQueue::default());
        let input = broadcast.consume().track("hd")?;
        producer.finish_at(3)?;
        queue.push_group(producer.create_group(group::Info { sequence: 2 })?.consume());
        queue.pop_group(true);
        let create_late_group = async {
            sleep(LATE_GROUP_TIMEOUT / 2).await;
            producer.create_group(group::Info { sequence: 1 })
        };

        let ((), _late_group) = tokio::join!(receive_late_groups(&input, &mut queue), create_late_group);

        assert_eq!(queue.pop_group(true).map(|group| group.sequence), Some(1));
        receive_late_groups(&input, &mut queue).await;
        assert!(queue.is_empty(), "group 0 does not exist");
        Ok(())
    }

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
