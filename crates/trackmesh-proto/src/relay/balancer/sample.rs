//! The traffic of an upstream session while it lags, and which of it must move (R9).

use crate::OriginId;
use crate::Timestamp;
use crate::context::Context;
use crate::requester::InboundTrack;
use crate::scope::Share;
use crate::slot::Slot;
use crate::store::Track;
use crate::timer::Timer;
use crate::wire::Chunk;
use std::collections::BTreeMap;
use std::time::Duration;

/// A chunk with this lag, in [`Chunk::DELAY_UNIT`], starts a sample and keeps it going.
const MIN_SAMPLED_LAG: u8 = 2;
/// A keyframe on a link that is not full waits for less.
const MIN_OVERLOAD_LAG: Duration = Duration::from_millis(400);
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const SAMPLE_DURATION: Duration = Duration::from_millis(750);
/// The part of a full path's throughput that stays on it. The rest drains its queue.
const TARGET_UTILISATION: f64 = 0.85;

/// It has an entry only for the sessions that lag, so other chunks cost one comparison.
#[derive(Debug, Default)]
pub(in crate::relay) struct Samples(pub(super) BTreeMap<Slot, Sample>);

#[derive(Debug)]
pub(super) struct Sample {
    pub started_at: Timestamp,
    pub lagged_at: Timestamp,
    shares: BTreeMap<(OriginId, Share), ShareSample>,
}

#[derive(Debug)]
struct ShareSample {
    byte_count: u64,
    first_lag: u8,
    last_lag: u8,
}

/// Some shares of one origin, and the bytes per second that they need.
#[derive(Debug)]
pub(super) struct Move {
    pub origin: OriginId,
    pub shares: Vec<Share>,
    pub rate: f64,
}

impl Samples {
    /// Counts a chunk of a track whose `queue_delay` is current.
    #[inline]
    pub fn add_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        (track, inbound): (&Track, &InboundTrack),
        byte_count: usize,
    ) {
        if track.queue_delay >= MIN_SAMPLED_LAG || self.0.contains_key(&slot) {
            self.add_sampled_chunk(context, slot, (track, inbound), byte_count);
        }
    }

    fn add_sampled_chunk(
        &mut self,
        context: &mut Context,
        slot: Slot,
        (track, inbound): (&Track, &InboundTrack),
        byte_count: usize,
    ) {
        let Some(origin) = inbound.routes.iter_active().find_map(|(scope, _)| scope.get_origin()) else {
            return;
        };
        let (now, lag) = (context.now, track.queue_delay);
        let sample = self.0.entry(slot).or_insert_with(|| {
            context.schedule_work(Timer::Balance);
            Sample { started_at: now, lagged_at: now, shares: BTreeMap::new() }
        });
        let share = sample.shares.entry((origin, track.share)).or_insert(ShareSample {
            byte_count: 0,
            first_lag: lag,
            last_lag: lag,
        });
        (share.byte_count, share.last_lag) = (share.byte_count + byte_count as u64, lag);
        if lag >= MIN_SAMPLED_LAG {
            sample.lagged_at = now;
        }
    }
}

impl ShareSample {
    /// Returns the lag that it gains per second.
    fn get_growth(&self, duration: Duration) -> f64 {
        (f64::from(self.last_lag) - f64::from(self.first_lag)) * Chunk::DELAY_UNIT.div_duration_f64(duration)
    }
}

impl Sample {
    /// Returns the session's throughput in bytes per second.
    pub fn get_rate(&self, now: Timestamp) -> f64 {
        self.shares.values().map(|share| share.byte_count).sum::<u64>() as f64
            / now.duration_since(self.started_at).as_secs_f64()
    }

    /// Returns what must leave the session, which is nothing if its lag is small or is draining.
    pub fn plan_moves(&self, now: Timestamp, rng: &mut fastrand::Rng) -> Vec<Move> {
        let duration = now.duration_since(self.started_at);
        let is_overloaded = |share: &ShareSample| {
            Chunk::decode_delay(share.last_lag) >= MIN_OVERLOAD_LAG && share.get_growth(duration) > -0.05
        };
        if !self.shares.values().any(is_overloaded) {
            return Vec::new();
        }
        // Traffic without lag may not cross the bottleneck, so it neither moves nor counts.
        let (mut free_rate, mut origins) = (0.0, BTreeMap::<OriginId, Vec<(Share, f64)>>::new());
        for (&(origin, share), sample) in
            self.shares.iter().filter(|(_, sample)| sample.last_lag >= MIN_SAMPLED_LAG)
        {
            let rate = sample.byte_count as f64 / duration.as_secs_f64();
            free_rate += rate * TARGET_UTILISATION;
            origins
                .entry(origin)
                .or_default()
                .push((share, rate / (1.0 - sample.get_growth(duration)).clamp(0.1, 1.0)));
        }
        let (mut origins, min_split_rate, mut moves) = (Vec::from_iter(origins), free_rate / 4.0, Vec::new());
        rng.shuffle(&mut origins);
        for (origin, mut shares) in origins {
            let rate = shares.iter().map(|share| share.1).sum();
            if rate <= free_rate {
                free_rate -= rate;
                continue;
            }
            shares.sort_by(|left, right| right.1.total_cmp(&left.1));
            // A split multiplies the origin's prefixes, so it must keep a useful part.
            if free_rate < min_split_rate.max(rate / 8.0).max(shares[shares.len() - 1].1) {
                moves.push(Move { origin, shares: Share::iter_all().collect(), rate });
                continue;
            }
            // A share that has had no chunk may be starved by a higher priority.
            let unseen = Share::iter_all().filter(|share| !self.shares.contains_key(&(origin, *share)));
            let mut unseen = Vec::from_iter(unseen);
            for (share, rate) in shares {
                if rate <= free_rate {
                    free_rate -= rate;
                } else {
                    unseen.push(share);
                    moves.push(Move { origin, shares: std::mem::take(&mut unseen), rate });
                }
            }
        }
        moves
    }
}
