//! Reports the link's rate and round trip to a viewer, whose player chooses its rendition and its buffer by them.
//!
//! The MoQ library samples them only when its session runs, and groups do not pass through that.

use std::convert::Infallible;
use std::time::Duration;

use moq_net::web_transport_trait::{SendStream, Session, Stats};
use tokio::time::{Instant, sleep};

use super::wire::Draft;

/// The time between two samples doubles from the first value, because a new connection's estimate rises quickly.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller change than [`MIN_CHANGE_SHARE`] is reported after this long.
const MAX_REPORT_AGE: Duration = Duration::from_secs(10);
const MIN_CHANGE_SHARE: f64 = 0.25;
/// The least changes that matter to a player, of the bits per second and of the round trip in milliseconds.
const MIN_CHANGES: [u64; 2] = [1, 5];

/// The bits per second and the round trip in milliseconds. Zero means unknown.
type Estimate = [u64; 2];

fn has_changed(old: Estimate, new: Estimate) -> bool {
    old.into_iter().zip(new).zip(MIN_CHANGES).any(|((old, new), min_change)| {
        (old == 0) != (new == 0)
            || old.abs_diff(new) >= min_change.max((old as f64 * MIN_CHANGE_SHARE) as u64)
    })
}

fn read_estimate(transport: &impl Session) -> Estimate {
    let stats = transport.stats();
    [stats.estimated_send_rate(), stats.rtt().map(|rtt| rtt.as_millis() as u64)]
        .map(|value| value.map_or(0, |value| value.max(1)))
}

/// Runs until the stream fails.
pub(super) async fn write_estimates<S: Session>(
    transport: &S,
    draft: Draft,
    writer: &mut S::SendStream,
) -> Option<Infallible> {
    let (mut reported, mut report_time, mut interval) =
        (Estimate::default(), Instant::now(), MIN_SAMPLE_INTERVAL);
    loop {
        let estimate = read_estimate(transport);
        if has_changed(reported, estimate) || estimate != reported && report_time.elapsed() >= MAX_REPORT_AGE
        {
            (reported, report_time) = (estimate, Instant::now());
            writer.write_chunk(draft.encode_estimate(estimate[0], estimate[1]).into()).await.ok()?;
        }
        sleep(interval).await;
        interval = MAX_SAMPLE_INTERVAL.min(2 * interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_first_value_or_a_change_of_a_quarter() {
        for (old, new, expected) in [
            ([0, 0], [0, 1], true),
            ([1000, 40], [760, 49], false),
            ([1000, 40], [750, 40], true),
            ([1000, 40], [1000, 50], true),
            ([1000, 1], [1000, 4], false),
        ] {
            assert_eq!(has_changed(old, new), expected, "{old:?} to {new:?}");
        }
    }
}
