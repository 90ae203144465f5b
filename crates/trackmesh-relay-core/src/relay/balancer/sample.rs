//! Measuring the throughput of an upstream session for as long as it lags (R9).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::context::Context;
use crate::requester::{InboundTrack, Requester};
use crate::slot::Slot;
use crate::timer::Timer;
use crate::wire::Chunk;
use crate::{OriginId, Timestamp};

/// This lag, in [`Chunk::DELAY_UNIT`], starts a sample.
pub(super) const MIN_SAMPLED_LAG: u8 = 2;
pub(super) const SAMPLE_DURATION: Duration = Duration::from_millis(250);
/// These span a group of video, whose keyframe shows the capacity.
const MAX_RESULT_COUNT: usize = 10;
/// Two consecutive samples with this lag show a queue.
const MIN_QUEUE_LAG: u8 = 4;
/// This many consecutive samples with that lag show a standing queue.
const SATURATED_COUNT: usize = 5;
const MIN_SATURATED_LAG: u8 = 6;
/// The growth of the lag is measured over this many samples.
const GROWTH_SAMPLE_COUNT: usize = 3;

/// It has an entry only for the sessions that lag, so other chunks cost two comparisons.
#[derive(Debug, Default)]
pub(in crate::relay) struct Samples(BTreeMap<Slot, Sample>);

#[derive(Debug, Default)]
struct Sample {
    deadline: Timestamp,
    origins: BTreeMap<OriginId, Traffic>,
    /// The start and the bytes of the previous sample that had any, and of this one.
    periods: [(Timestamp, u64); 2],
    /// For the latest samples, newest first: the throughput over `periods`, and the lag.
    results: VecDeque<(i64, u8)>,
    /// The highest in the sample.
    link_delay: u8,
    /// Whether the link itself lagged in the last sample.
    has_link_queue: bool,
}

#[derive(Debug, Default)]
struct Traffic {
    byte_count: u64,
    reported_at: Timestamp,
    /// The highest in the sample, or else in the last one that had a report.
    lag: u8,
}

/// The origins that lag on one session. Others may not cross the bottleneck, so they do not count.
#[derive(Debug)]
pub(in crate::relay) struct Measurement {
    pub origins: BTreeSet<OriginId>,
    /// In bytes per second: the median recent throughput under a standing queue, and otherwise the highest.
    pub capacity: i64,
    /// Without a queue, `capacity` is only a lower bound.
    pub has_queue: bool,
    pub lag: Duration,
    /// By how many seconds `lag` has recently grown in each second.
    pub lag_growth: f64,
    pub has_link_queue: bool,
    /// Whether the link itself lags, or several origins do and no other has traffic.
    pub affects_all_origins: bool,
}

impl Sample {
    fn compute_lag_growth(&self) -> f64 {
        let index = (self.results.len() - 1).min(GROWTH_SAMPLE_COUNT);
        let [lag, old_lag] = [0, index].map(|index| Chunk::decode_delay(self.results[index].1).as_secs_f64());
        (lag - old_lag) / (SAMPLE_DURATION.as_secs_f64() * index.max(1) as f64)
    }

    /// Returns the median throughput under a standing queue. A burst from a cache downstream of the bottleneck exceeds it.
    fn find_saturated_capacity(&self) -> Option<i64> {
        let results =
            self.results.iter().take(SATURATED_COUNT).take_while(|(_, lag)| *lag >= MIN_SATURATED_LAG);
        let mut throughputs = Vec::from_iter(results.map(|(throughput, _)| *throughput));
        throughputs.sort_unstable();
        (throughputs.len() >= SATURATED_COUNT).then(|| throughputs[SATURATED_COUNT / 2])
    }
}

impl Samples {
    /// Counts a chunk of `byte_count` that has `lag`.
    #[inline]
    pub fn add_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        inbound: &InboundTrack,
        lag: u8,
        byte_count: usize,
    ) {
        if (lag >= MIN_SAMPLED_LAG || self.is_lagging(slot))
            && let Some(origin) = inbound.routes.iter_active().find_map(|(scope, _)| scope.get_origin())
        {
            self.add_report(context, slot, origin, lag, byte_count);
        }
    }

    /// Records the `lag` of `origin`, as a chunk of `byte_count` or a `LAG` message reports it.
    pub fn add_report(
        &mut self,
        context: &mut Context,
        slot: Slot,
        origin: OriginId,
        lag: u8,
        byte_count: usize,
    ) {
        let sample = self.start_sample(context, slot);
        let traffic = sample.origins.entry(origin).or_default();
        // The chunk that starts a sample was transmitted before it.
        if context.now > sample.periods[0].0 {
            traffic.byte_count += byte_count as u64;
        }
        let has_report = traffic.reported_at + SAMPLE_DURATION >= sample.deadline;
        (traffic.reported_at, traffic.lag) =
            (context.now, if has_report { lag.max(traffic.lag) } else { lag });
    }

    /// Starts a sample if the link of `requester` lags. On a very slow one, a chunk takes seconds.
    #[inline]
    pub fn check_link_delay(&mut self, context: &mut Context, slot: Slot, requester: &Requester) {
        if requester.get_link_delay() >= MIN_SAMPLED_LAG && iter_requested_origins(requester).next().is_some()
        {
            let sample = self.start_sample(context, slot);
            sample.link_delay = sample.link_delay.max(requester.get_link_delay());
        }
    }

    /// Returns the session's sample, which starts now unless it has one.
    fn start_sample(&mut self, context: &mut Context, slot: Slot) -> &mut Sample {
        self.0.entry(slot).or_insert_with(|| {
            let deadline = context.now + SAMPLE_DURATION;
            context.timer_table.set_if_earlier(Timer::Balance, deadline);
            Sample { periods: [(context.now, 0); 2], deadline, ..Sample::default() }
        })
    }

    #[inline]
    pub(super) fn is_lagging(&self, slot: Slot) -> bool {
        self.0.contains_key(&slot)
    }

    /// Returns the part of the origins on the session in `slot` that lag, unless the link of `requester` explains that.
    pub(super) fn get_late_ratio(&self, slot: Slot, requester: &Requester) -> f64 {
        self.0.get(&slot).filter(|sample| !sample.has_link_queue).map_or(0.0, |sample| {
            let late_count = sample.origins.values().filter(|traffic| traffic.lag >= MIN_SAMPLED_LAG).count();
            (late_count as f64 / iter_requested_origins(requester).count().max(1) as f64).min(1.0)
        })
    }

    pub(super) fn remove(&mut self, slot: Slot) {
        self.0.remove(&slot);
    }

    pub(super) fn iter_deadlines(&self) -> impl Iterator<Item = (Timestamp, Slot)> {
        self.0.iter().map(|(slot, sample)| (sample.deadline, *slot))
    }

    /// Ends the sample of the session that has `requester`. If it still lags, starts the next one.
    pub fn finish_sample(
        &mut self,
        now: Timestamp,
        slot: Slot,
        requester: &Requester,
    ) -> Option<Measurement> {
        let mut sample = self.0.remove(&slot)?;
        let link_delay = std::mem::take(&mut sample.link_delay).max(requester.get_link_delay());
        if link_delay >= MIN_SAMPLED_LAG {
            iter_requested_origins(requester)
                .for_each(|origin| _ = sample.origins.entry(origin).or_default());
        }
        let origin_count = sample.origins.len();
        sample.origins.retain(|_, traffic| {
            // Silence that lasts longer than the lag shows an empty queue.
            let is_idle = now > traffic.reported_at + Chunk::decode_delay(traffic.lag);
            traffic.lag = if is_idle { link_delay } else { link_delay.max(traffic.lag) };
            traffic.lag >= MIN_SAMPLED_LAG
        });
        let lag = sample.origins.values().map(|traffic| traffic.lag).max()?;
        sample.has_link_queue = link_delay >= MIN_SAMPLED_LAG;
        let [previous, mut current] = sample.periods;
        current.1 = sample.origins.values_mut().map(|traffic| std::mem::take(&mut traffic.byte_count)).sum();
        let throughput = (previous.1 + current.1) as f64 / now.duration_since(previous.0).as_secs_f64();
        sample.results.truncate(MAX_RESULT_COUNT - 1);
        sample.results.push_front((throughput as i64, lag));
        let saturated_capacity = sample.find_saturated_capacity();
        // On a very slow link, one chunk takes longer than a sample.
        if current.1 > 0 {
            sample.periods = [current, (now, 0)];
        }
        let measurement = Measurement {
            origins: sample.origins.keys().copied().collect(),
            capacity: saturated_capacity.or(sample.results.iter().map(|result| result.0).max())?.max(1),
            has_queue: sample.results.get(1).is_some_and(|result| result.1.min(lag) >= MIN_QUEUE_LAG),
            lag: Chunk::decode_delay(lag),
            has_link_queue: sample.has_link_queue,
            lag_growth: sample.compute_lag_growth(),
            affects_all_origins: link_delay >= MIN_SAMPLED_LAG || sample.origins.len() >= origin_count.max(2),
        };
        self.0.insert(slot, Sample { deadline: now + SAMPLE_DURATION, ..sample });
        Some(measurement)
    }
}

fn iter_requested_origins(requester: &Requester) -> impl Iterator<Item = OriginId> {
    let scopes = requester.get_state().get_interest().iter().map(|(scope, _)| scope);
    scopes.filter(|scope| scope.has_records()).filter_map(|scope| scope.get_origin())
}
