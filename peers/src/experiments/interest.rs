//! Joins and edits by a subscriber that is one relay away from the publisher's.

use std::time::Duration;

use anyhow::Result;

use super::{LOAD_A, Metrics};
use crate::driver::{Driver, Workload};
use crate::environment::Environment;
use crate::frames::{Selector, TRACKS_PER_MATCH, read_clock, sleep_until};
use crate::mesh::PAIR;
use crate::recorder::Durations;
use crate::systems::System;

const WARM_UP: Duration = Duration::from_secs(1);
/// Each track is joined once, so an uncached join never finds it at the subscriber's relay.
const JOIN_COUNT: usize = 200;
const EDIT_COUNT: u32 = 500;
/// The time between two joins or edits.
const INTERVAL: Duration = Duration::from_millis(10);
/// Exceeds one group, which a system without a cache needs for a decodable frame.
const JOIN_TIMEOUT: Duration = Duration::from_millis(1200);

pub async fn measure_joins(
    environment: &Environment,
    system: &dyn System,
    is_cached: bool,
) -> Result<Metrics> {
    // A subscriber that takes every track keeps them cached at its relay.
    let workload =
        Workload { topology: PAIR, track_count: JOIN_COUNT, subscriber_count: is_cached.into(), ..LOAD_A };
    let driver = Driver::start(environment, system, workload).await?;
    let (mut subscriber, recorder) = driver.connect_subscriber().await?;
    let publication = driver.start_publishing(WARM_UP).await?;
    let mut join_times = Vec::new();
    for index in 0..JOIN_COUNT {
        let scheduled_time = publication.start_time + INTERVAL * (index as u32 + 1);
        // The timer's rounding is not the system's delay, but a slow earlier join is.
        let is_late = read_clock() > scheduled_time;
        sleep_until(scheduled_time).await;
        join_times.push(if is_late { scheduled_time } else { read_clock() });
        subscriber.edit_interest(Selector::Track(index), None).await?;
    }
    tokio::time::sleep(JOIN_TIMEOUT).await;
    publication.finish(&driver.recorders).await?;

    let (mut decodable_times, mut any_frame_times) = (Durations::default(), Durations::default());
    for (track, join_time) in recorder.lock_history().tracks.iter().zip(join_times) {
        decodable_times.record_sample(track.first_group_start_arrival.map(|time| time - join_time));
        any_frame_times.record_sample(track.first_arrival.map(|time| time - join_time));
    }
    Ok(vec![
        ("p50_ms", decodable_times.get_quantile_ms(0.5)),
        ("p99_ms", decodable_times.get_quantile_ms(0.99)),
        ("any_frame_p50_ms", any_frame_times.get_quantile_ms(0.5)),
    ])
}

/// Alternates between one match and both, and checks the frames of the match that is always covered.
pub async fn measure_edits(environment: &Environment, system: &dyn System) -> Result<Metrics> {
    let workload =
        Workload { topology: PAIR, track_count: 2 * TRACKS_PER_MATCH, subscriber_count: 0, ..LOAD_A };
    let driver = Driver::start(environment, system, workload).await?;
    let (mut subscriber, recorder) = driver.connect_subscriber().await?;
    let (mut current, mut next) = (Selector::Match(0), Selector::All);
    subscriber.edit_interest(current, None).await?;
    let publication = driver.start_publishing(WARM_UP).await?;
    for index in 0..EDIT_COUNT {
        sleep_until(publication.start_time + INTERVAL * index).await;
        subscriber.edit_interest(next, Some(current)).await?;
        (current, next) = (next, current);
    }
    let sequences = publication.finish(std::slice::from_ref(&recorder)).await?;

    let history = recorder.lock_history();
    let tracks = &history.tracks[..TRACKS_PER_MATCH];
    Ok(vec![
        ("frames", (sequences.clone().count() * tracks.len()) as f64),
        ("lost", tracks.iter().map(|track| track.count_lost(sequences.clone())).sum::<u64>() as f64),
        ("duplicates", tracks.iter().map(|track| track.duplicate_count).sum::<u64>() as f64),
    ])
}
