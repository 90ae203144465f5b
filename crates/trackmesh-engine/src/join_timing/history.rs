//! The spans that have ended on one thread: all recent ones, and the slowest of earlier seconds.

use std::collections::VecDeque;
use std::time::Duration;

use super::ThreadLoad;
use super::spans::Span;
use crate::Timestamp;

/// About 30 s of a hub with 400 edges, in 1 MiB and the text of the prefixes.
const MAX_RECENT_SPANS: usize = 16_384;
const RECENT_DURATION: Duration = Duration::from_secs(45);
/// Beyond that count, each second keeps this many of its slowest spans, and as many samples.
const SPANS_PER_SECOND: usize = 16;
const SAMPLE_INTERVAL: u64 = 256;
/// Beyond that duration, it keeps only spans that are slower than any round trip.
const MIN_SLOW_DURATION: Duration = Duration::from_millis(350);
const MAX_AGE_SECONDS: u64 = 180;

#[derive(Debug, Default)]
pub struct JoinHistory {
    /// In ascending order of their ends.
    recent_spans: VecDeque<Span>,
    older_seconds: VecDeque<OlderSecond>,
    evicted_count: u64,
    /// As of the last sample.
    pub load: ThreadLoad,
}

#[derive(Debug, Default)]
struct OlderSecond {
    second: u64,
    /// In descending order of duration.
    slowest_spans: Vec<Span>,
    sampled_spans: Vec<Span>,
}

impl JoinHistory {
    /// Follows each heartbeat.
    pub fn expire_spans(&mut self, now: Timestamp) {
        while let Some(span) = self.recent_spans.pop_front_if(|span| now >= span.ended_at + RECENT_DURATION) {
            if span.get_duration() >= MIN_SLOW_DURATION {
                self.get_older_second(span.ended_at).insert_if_slowest(span);
            }
        }
        let second = now.as_millis() / 1000;
        while self.older_seconds.pop_front_if(|older| second >= older.second + MAX_AGE_SECONDS).is_some() {}
        if self.recent_spans.is_empty() && self.older_seconds.is_empty() {
            (self.recent_spans, self.older_seconds) = Default::default();
        }
    }

    pub(super) fn iter_spans(&self) -> impl Iterator<Item = &Span> {
        let older_spans = self
            .older_seconds
            .iter()
            .flat_map(|second| second.slowest_spans.iter().chain(&second.sampled_spans));
        older_spans.chain(&self.recent_spans)
    }

    pub(super) fn push_span(&mut self, span: Span) {
        if self.recent_spans.len() == MAX_RECENT_SPANS
            && let Some(oldest_span) = self.recent_spans.pop_front()
        {
            self.evicted_count += 1;
            let is_sampled = self.evicted_count.is_multiple_of(SAMPLE_INTERVAL);
            let second = self.get_older_second(oldest_span.ended_at);
            if is_sampled && second.sampled_spans.len() < SPANS_PER_SECOND {
                second.sampled_spans.push(oldest_span);
            } else {
                second.insert_if_slowest(oldest_span);
            }
        }
        self.recent_spans.push_back(span);
    }

    fn get_older_second(&mut self, time: Timestamp) -> &mut OlderSecond {
        let second = time.as_millis() / 1000;
        if self.older_seconds.back().is_none_or(|last| last.second != second) {
            self.older_seconds.push_back(OlderSecond { second, ..OlderSecond::default() });
        }
        self.older_seconds.back_mut().expect("the second was just inserted")
    }
}

impl OlderSecond {
    fn insert_if_slowest(&mut self, span: Span) {
        let (spans, duration) = (&mut self.slowest_spans, span.get_duration());
        if spans.get(SPANS_PER_SECOND - 1).is_none_or(|last| last.get_duration() < duration) {
            spans.truncate(SPANS_PER_SECOND - 1);
            spans.insert(spans.partition_point(|other| other.get_duration() >= duration), span);
        }
    }
}
