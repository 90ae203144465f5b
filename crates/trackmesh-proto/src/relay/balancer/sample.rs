//! Measuring the throughput of an upstream session for as long as it lags (R9).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::requester::InboundTrack;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::wire::Chunk;
use crate::{OriginId, Timestamp};

/// A chunk with this lag, in [`Chunk::DELAY_UNIT`], starts a sample.
const MIN_SAMPLED_LAG: u8 = 2;
const SAMPLE_DURATION: Duration = Duration::from_millis(500);

/// It has an entry only for the sessions that lag, so other chunks cost two comparisons.
#[derive(Debug, Default)]
pub(in crate::relay) struct Samples(BTreeMap<Slot, Sample>);

#[derive(Debug, Default)]
struct Sample {
    started_at: Timestamp,
    deadline: Timestamp,
    origins: BTreeMap<OriginId, Traffic>,
    /// Those of the preceding samples.
    throughputs: [i64; 2],
    is_stalling: bool,
}

#[derive(Debug, Default)]
struct Traffic {
    byte_count: u64,
    last_chunk_at: Timestamp,
    /// The highest in the second half of the sample, or else that of the last chunk.
    lag: u8,
}

/// The origins that lag on one session. Others may not cross the bottleneck, so they do not count.
#[derive(Debug)]
pub(super) struct Measurement {
    pub origins: BTreeSet<OriginId>,
    /// The highest throughput of the last three samples, in bytes per second.
    pub capacity: i64,
    pub lag: Duration,
    /// Whether the peer keeps stalling and catching up, as when it is short of CPU time. All origins then count.
    pub is_stalling: bool,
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
        if lag >= MIN_SAMPLED_LAG || self.is_lagging(slot) {
            self.add_sampled_chunk(context, slot, inbound, lag, byte_count);
        }
    }

    fn add_sampled_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        inbound: &InboundTrack,
        lag: u8,
        byte_count: usize,
    ) {
        let Some(origin) = inbound.routes.iter_active().find_map(|(scope, _)| scope.get_origin()) else {
            return;
        };
        let sample = self.start_sample(context, slot);
        let traffic = sample.origins.entry(origin).or_default();
        // The chunk that starts a sample was transmitted before it.
        if context.now > sample.started_at {
            traffic.byte_count += byte_count as u64;
        }
        let is_second_half = traffic.last_chunk_at + SAMPLE_DURATION / 2 >= sample.deadline;
        (traffic.last_chunk_at, traffic.lag) =
            (context.now, if is_second_half { lag.max(traffic.lag) } else { lag });
    }

    /// Returns the session's sample, which starts now unless it has one.
    fn start_sample(&mut self, context: &mut Context, slot: Slot) -> &mut Sample {
        self.0.entry(slot).or_insert_with(|| {
            let deadline = context.now + SAMPLE_DURATION;
            context.timer_table.set_if_earlier(Timer::Balance, deadline);
            Sample { started_at: context.now, deadline, ..Sample::default() }
        })
    }

    pub(super) fn mark_stalling(&mut self, context: &mut Context, slot: Slot) {
        self.start_sample(context, slot).is_stalling = true;
    }

    #[inline]
    pub(super) fn is_lagging(&self, slot: Slot) -> bool {
        self.0.contains_key(&slot)
    }

    pub(super) fn remove(&mut self, slot: Slot) {
        self.0.remove(&slot);
    }

    pub(super) fn iter_deadlines(&self) -> impl Iterator<Item = (Timestamp, Slot)> {
        self.0.iter().map(|(slot, sample)| (sample.deadline, *slot))
    }

    /// Ends the sample of a session whose own link has `link_delay`. If it still lags, starts the next one.
    pub(super) fn finish_sample(
        &mut self,
        now: Timestamp,
        slot: Slot,
        link_delay: u8,
    ) -> Option<Measurement> {
        let mut sample = self.0.remove(&slot)?;
        let is_stalling = std::mem::take(&mut sample.is_stalling);
        sample.origins.retain(|_, traffic| {
            // Silence that lasts longer than the lag shows an empty queue.
            let is_idle = now > traffic.last_chunk_at + Chunk::decode_delay(traffic.lag);
            traffic.lag = if is_idle { link_delay } else { link_delay.max(traffic.lag) };
            traffic.lag >= MIN_SAMPLED_LAG || is_stalling
        });
        let lag = sample.origins.values().map(|traffic| traffic.lag).max()?;
        let byte_count =
            sample.origins.values_mut().map(|traffic| std::mem::take(&mut traffic.byte_count)).sum::<u64>();
        let throughput = (byte_count as f64 / now.duration_since(sample.started_at).as_secs_f64()) as i64;
        let measurement = Measurement {
            origins: sample.origins.keys().copied().collect(),
            capacity: sample.throughputs.into_iter().fold(throughput, i64::max),
            lag: Chunk::decode_delay(lag),
            is_stalling,
        };
        // On a very slow link, one chunk takes longer than a sample.
        if byte_count > 0 {
            sample.started_at = now;
        }
        let throughputs = [throughput, sample.throughputs[0]];
        self.0.insert(slot, Sample { deadline: now + SAMPLE_DURATION, throughputs, ..sample });
        Some(measurement)
    }
}
