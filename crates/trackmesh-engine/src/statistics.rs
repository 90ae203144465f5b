//! Running totals behind [`crate::status::Metrics`].

use strum::VariantArray;

use crate::status::{Histogram, Metrics};
use crate::{CloseCode, GapReason};

/// An event that is counted. The rare ones show which branches a test has reached.
#[derive(Clone, Copy, Debug, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Counter {
    FramesReceived,
    FramesSent,
    PayloadBytesReceived,
    PayloadBytesSent,
    DuplicateBytesReceived,
    HeaderBytesSent,
    ControlBytesReceived,
    ControlBytesSent,
    BatchesSent,
    EditsReceived,
    EditsSent,
    RoutesAnnounced,
    RoutesParked,
    RoutesUnparked,
    RoutesForgotten,
    RoutesWithdrawn,
    WithdrawalsDeferred,
    ResumeCursorsSent,
    ResumeCursorsUsed,
    FetchesSent,
    FetchesReceived,
    FetchesCancelled,
    StreamsPaused,
    GapsForwarded,
    /// Bytes evicted before their retention because the cache was over budget.
    CacheBytesEvicted,
    /// Tracks that were examined to find those bytes.
    EvictionVisits,
    /// Examinations of whether a listing may end with `SYNCED`.
    ListingVisits,
    #[strum(serialize = "tracks_orphaned")]
    TracksRetained,
    TracksInherited,
    #[strum(serialize = "standbys_promoted")]
    PreviousUpstreamsPromoted,
    SessionsUnusable,
    LocalStalls,
    SourcesStalled,
    TracksHeld,
    UpstreamChanges,
    LoadMoves,
    LoadPenalties,
    LoadProbes,
    LoadReturns,
    SlowHostDetections,
    FlushesConfirmed,
    RenewalsRefused,
    SeeksReceived,
    RefusalsSent,
    StandbySessionsActivated,
    /// Optional messages of a later version.
    MessagesIgnored,
}

#[derive(Debug)]
pub struct Statistics {
    counters: [u64; Counter::VARIANTS.len()],
    gaps: [u64; GapReason::VARIANTS.len()],
    closes: [u64; CloseCode::VARIANTS.len()],
    pub join_time: Histogram,
    pub marker_time: Histogram,
    pub lag: Histogram,
}

impl Default for Statistics {
    fn default() -> Self {
        let (gaps, closes, join_time, marker_time, lag) = Default::default();
        Self { counters: [0; _], gaps, closes, join_time, marker_time, lag }
    }
}

fn add_counts<const N: usize>(totals: &mut [u64; N], counts: [u64; N]) {
    totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
}

impl Statistics {
    #[inline]
    pub fn add(&mut self, counter: Counter, amount: u64) {
        self.counters[counter as usize] += amount;
    }

    #[inline]
    pub fn increment(&mut self, counter: Counter) {
        self.add(counter, 1);
    }

    pub fn get(&self, counter: Counter) -> u64 {
        self.counters[counter as usize]
    }

    pub fn count_gap(&mut self, reason: GapReason) {
        self.gaps[reason as usize] += 1;
    }

    pub fn count_close(&mut self, code: CloseCode) {
        self.closes[code as usize] += 1;
    }

    /// Adds the totals of `other`, and resets them.
    pub fn move_from(&mut self, other: &mut Self) {
        let Self { counters, gaps, closes, join_time, marker_time, lag } = std::mem::take(other);
        add_counts(&mut self.counters, counters);
        add_counts(&mut self.gaps, gaps);
        add_counts(&mut self.closes, closes);
        for (total, histogram) in
            [(&mut self.join_time, join_time), (&mut self.marker_time, marker_time), (&mut self.lag, lag)]
        {
            add_counts(&mut total.bucket_counts, histogram.bucket_counts);
            total.sum = total.sum.saturating_add(histogram.sum);
        }
    }

    pub fn to_metrics(&self) -> Metrics {
        Metrics {
            counters: Counter::VARIANTS.iter().map(Into::into).zip(self.counters).collect(),
            gauges: Default::default(),
            gaps: GapReason::VARIANTS.iter().map(Into::into).zip(self.gaps).collect(),
            closes: CloseCode::VARIANTS.iter().map(Into::into).zip(self.closes).collect(),
            join_time: self.join_time.clone(),
            marker_time: self.marker_time.clone(),
            lag: self.lag.clone(),
        }
    }
}
