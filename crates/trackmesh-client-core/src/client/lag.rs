//! Whether the queue of a session keeps growing, from its lag alone (L8).

use std::ops::Range;
use std::time::Duration;

use super::overloads::REPORT_LIFETIME;
use super::shared_bottleneck::Deferral;
use crate::Timestamp;
use crate::local_health::MIN_OVERLOAD_LAG;

/// A queue with less lag counts as empty. A send window (L7) allows 100 ms.
const MIN_QUEUE_LAG: Duration = Duration::from_millis(150);
/// The lag that a keyframe, a join, a move or a pause causes stops growing within this time.
pub(super) const BACKLOG_DURATION: Duration = Duration::from_millis(2250);

/// One observation of a session's queue.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LagSample {
    /// The time for which bytes have waited for the session's own link.
    Link(Duration),
    /// The time for which a record has waited on its whole path. A send window (L7) keeps the link's queue at the relay.
    Path(Duration),
    /// Groups were skipped or have expired.
    Skip,
    /// The relay has missed a heartbeat, and was silent from this time until now.
    Stall(Timestamp),
}

/// The latest period in which one queue has not been empty.
#[derive(Debug, Default)]
pub(super) struct LagTrend {
    period: Range<Timestamp>,
    /// The highest lag since the last skip or stall.
    max_lag: Option<Duration>,
    /// When the link itself last had any delay. In a period without one, the queue is upstream of the relay.
    link_delayed_at: Timestamp,
    /// Whether the period has had a `Path` sample, of which a `Link` sample is only a part.
    has_path_sample: bool,
    pub deferral: Deferral,
}

impl LagTrend {
    pub fn has_queue(&self, now: Timestamp) -> bool {
        now < self.period.end
    }

    /// Returns the lag that `sample` shows, if that grows in a period that has lasted for [`BACKLOG_DURATION`].
    /// With a `full_uplink_rank` from the relay, a [`Deferral`] decides instead.
    pub fn add_sample(
        &mut self,
        now: Timestamp,
        sample: LagSample,
        full_uplink_rank: Option<u8>,
    ) -> Option<Duration> {
        if !matches!(sample, LagSample::Link(Duration::ZERO) | LagSample::Path(_) | LagSample::Skip) {
            self.link_delayed_at = now;
        }
        let queued_at = now.saturating_sub(self.max_lag.unwrap_or_default());
        // The period lasts until the next such sample is due, although the queue may be empty meanwhile.
        let span = match sample {
            LagSample::Link(lag) | LagSample::Path(lag) if lag >= MIN_QUEUE_LAG => {
                now.saturating_sub(lag)..now + lag
            }
            LagSample::Link(_) | LagSample::Path(_) => return None,
            // Without a queue on the link, the relay has only forwarded the gap.
            LagSample::Skip if self.link_delayed_at < queued_at => return None,
            LagSample::Skip => queued_at..now + REPORT_LIFETIME,
            LagSample::Stall(start) => start..now + now.duration_since(start),
        };
        if span.start > self.period.end {
            (self.period, self.max_lag, self.has_path_sample) = (span.clone(), None, false);
            self.deferral.reset_baseline(now, now.duration_since(span.start));
        }
        self.period.end = self.period.end.max(span.end);
        self.has_path_sample |= matches!(sample, LagSample::Path(_));
        let (max_lag, growing_lag) = match sample {
            LagSample::Link(_) if full_uplink_rank.is_some() && self.has_path_sample => return None,
            LagSample::Link(lag) | LagSample::Path(lag) => {
                let is_overloaded = match full_uplink_rank {
                    Some(rank) => self.deferral.decide_move(now, lag, rank),
                    None => lag >= MIN_OVERLOAD_LAG && self.max_lag.is_some_and(|max_lag| lag > max_lag),
                };
                (self.max_lag.max(Some(lag)), is_overloaded.then_some(lag))
            }
            LagSample::Skip | LagSample::Stall(_) => (None, Some(now.duration_since(span.start))),
        };
        self.max_lag = max_lag;
        growing_lag.filter(|_| {
            self.link_delayed_at >= self.period.start && now >= self.period.start + BACKLOG_DURATION
        })
    }
}
