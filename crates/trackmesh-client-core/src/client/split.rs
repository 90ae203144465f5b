//! Dividing a client's tracks between several sessions, if no relay can carry them alone (L8, `journal/client-splits.md`).

use super::lag::BACKLOG_DURATION;
use super::overloads::REPORT_LIFETIME;
use super::selection::{SAMPLE_INTERVAL, is_in_same_partition};
use super::{Client, Link, RETURN_DELAY};
use crate::node::Node;
use crate::prober::MIN_RECOVERY_RATIO;
use crate::rate::Rate;
use crate::scope::Share;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::Track;
use crate::{PeerKind, Timestamp};

/// A split ends after this many reviews in which all sessions lag, and carry no more than the demand.
/// Unless it has shown a gain, they then share their bottleneck.
const MAX_OVERLOADED_REVIEWS: u32 = 2;
/// A relay that carries less of the demand cannot keep up with one share, which each session of a split has.
const MIN_CAPACITY_RATIO: f64 = 0.1;
/// Covers the error of [`Track::rate`].
const RATE_MARGIN: f64 = 1.1;
/// The part of a share's rate that remains after one second. A rate is briefly too low after its publisher has moved.
const RATE_DECAY: f64 = 0.9;
/// The utilisation that a reassignment of all the demand must save, because the records in flight arrive twice.
const MOVE_COST: f64 = 0.2;
/// The assumed ratio of the demand to the capacity of all sessions while a rate is unknown.
const ASSUMED_DEMAND_RATIO: f64 = 0.75;
const ALL_SHARES_MASK: usize = (1 << Share::COUNT) - 1;

/// The session that carries each share.
pub(crate) type ShareSlots = [Slot; Share::COUNT];

#[derive(Debug, Default)]
pub(super) struct Splitter {
    pub split: Option<Split>,
    /// The demand of each share, in bytes per second.
    rates: [f64; Share::COUNT],
    /// Has a bit for each share in which a subscriber has a track of unknown rate.
    unknown_rate_mask: usize,
    rates_updated_at: Timestamp,
    /// The size of a subscriber's interest set, which each share repeats.
    prefix_count: usize,
    /// No split starts before this time, because the last one did not help.
    retry_at: Timestamp,
}

#[derive(Debug)]
pub(super) struct Split {
    /// The older session comes first.
    slots: Vec<Slot>,
    /// In bytes per second.
    capacities: Vec<f64>,
    /// That of the fastest relay before the split.
    single_capacity: f64,
    /// The index in `slots` of each share. Each session has at least one, or it would have no interest to edit.
    assignment: [usize; Share::COUNT],
    reviewed_at: Timestamp,
    /// Those of the links at `reviewed_at`, and when they were sampled.
    byte_counts: (Vec<u64>, Timestamp),
    overloaded_review_count: u32,
    /// Whether the sessions together have carried more than `single_capacity` without lag.
    has_shown_gain: bool,
}

impl Splitter {
    /// Returns `rates`, with the rest of the assumed demand divided among the shares in `unknown_rate_mask`.
    /// `RATE` accompanies a chunk, and an overloaded relay sends those of the largest tracks last.
    fn estimate_rates(&self, total_capacity: f64) -> [f64; Share::COUNT] {
        let unknown_demand =
            (total_capacity * ASSUMED_DEMAND_RATIO - self.rates.iter().sum::<f64>()).max(0.0);
        std::array::from_fn(|index| match self.unknown_rate_mask >> index & 1 {
            0 => self.rates[index],
            _ => self.rates[index] + unknown_demand / f64::from(self.unknown_rate_mask.count_ones()),
        })
    }

    /// Returns the `mask` that minimises the higher of the two utilisations, and that utilisation. Both sessions get some
    /// of the shares in `pair_mask`.
    fn assign_shares(
        rates: [f64; Share::COUNT],
        capacities: [f64; 2],
        pair_mask: usize,
        old_mask: Option<usize>,
    ) -> (usize, f64) {
        // The demand of each mask. An idle share counts a little, so that it goes where capacity is spare.
        let mut demands = vec![0.0];
        for rate in rates {
            (0..demands.len()).for_each(|mask| demands.push(demands[mask] + rate.max(1.0)));
        }
        let full_mask = demands.len() - 1;
        let compute_utilisation =
            |mask: usize| (demands[full_mask ^ mask] / capacities[0]).max(demands[mask] / capacities[1]);
        let compute_cost = |mask: usize| {
            compute_utilisation(mask)
                + MOVE_COST * demands[mask ^ old_mask.unwrap_or(mask)] / demands[full_mask]
        };
        let masks = (1..pair_mask).filter(|mask| mask & !pair_mask == 0);
        let mask = masks.min_by(|left, right| compute_cost(*left).total_cmp(&compute_cost(*right)));
        mask.map(|mask| (mask, compute_utilisation(mask))).expect("each session of the pair has a share")
    }
}

impl Split {
    /// Balances the shares within each pair of sessions.
    fn reassign_shares(&mut self, rates: [f64; Share::COUNT]) {
        let count = self.slots.len();
        for pair in (0..count).flat_map(|first| (first + 1..count).map(move |second| [first, second])) {
            let old_assignment = self.assignment;
            let shares = (0..Share::COUNT).filter(|share| pair.contains(&old_assignment[*share]));
            let (mut pair_rates, mut pair_mask, mut old_mask) = ([0.0; Share::COUNT], 0, 0);
            for share in shares.clone() {
                pair_rates[share] = rates[share];
                pair_mask |= 1 << share;
                old_mask |= usize::from(old_assignment[share] == pair[1]) << share;
            }
            let (mask, _) = Splitter::assign_shares(
                pair_rates,
                pair.map(|index| self.capacities[index]),
                pair_mask,
                Some(old_mask),
            );
            shares.for_each(|share| self.assignment[share] = pair[mask >> share & 1]);
        }
    }
}

impl Client {
    /// Returns `None` unless the client is split. The sessions of a split are active, work, and are in one partition.
    /// The result changes only in `handle_closed`, and in a `select_sessions` that returns true.
    pub fn get_split(&self) -> Option<ShareSlots> {
        self.splitter.split.as_ref().map(|split| split.assignment.map(|index| split.slots[index]))
    }

    /// Returns what the sessions of a split carry together, in bytes per second.
    pub(super) fn get_split_capacity(&self) -> Option<f64> {
        self.splitter.split.as_ref().map(|split| split.capacities.iter().sum())
    }

    pub(super) fn is_in_split(&self, slot: Slot) -> bool {
        self.splitter.split.as_ref().is_some_and(|split| split.slots.contains(&slot))
    }

    /// Returns whether the client has left an overloaded relay, so that the next overload may split it.
    pub fn needs_rates(&self) -> bool {
        self.splitter.split.is_some()
            || self.links.iter().any(|link| !link.is_active() && self.overloads.has_reports(link.relay_index))
    }

    /// Precedes `select_sessions`. `iter_tracks` returns the tracks whose records the client sends or receives.
    #[inline]
    pub fn update_share_rates<'a, I: Iterator<Item = &'a Track>>(
        &mut self,
        now: Timestamp,
        iter_tracks: impl FnOnce() -> I,
    ) {
        if (self.has_changed || now >= self.sampled_at + SAMPLE_INTERVAL) && self.needs_rates() {
            let age = now.duration_since(std::mem::replace(&mut self.splitter.rates_updated_at, now));
            let (mut rates, decay) = ([0.0; Share::COUNT], RATE_DECAY.powf(age.as_secs_f64()));
            self.splitter.unknown_rate_mask = 0;
            for track in iter_tracks().filter(|track| !track.is_ended) {
                if self.kind == PeerKind::Subscriber && track.rate == Rate::default() {
                    self.splitter.unknown_rate_mask |= 1 << track.share.index();
                }
                rates[track.share.index()] += track.rate.to_bytes_per_second() as f64;
            }
            self.splitter.rates =
                std::array::from_fn(|index| (self.splitter.rates[index] * decay).max(rates[index]));
        }
    }

    /// Sets the highest number of prefixes that a subscriber's queued edits can need.
    pub fn set_prefix_count(&mut self, prefix_count: usize) {
        self.has_changed |= self.splitter.split.is_some() && prefix_count > self.splitter.prefix_count;
        self.splitter.prefix_count = prefix_count;
    }

    /// Returns whether the relay in `slot` accepts the interest set in each share, and beside them in full.
    pub fn accepts_shares(&self, slot: Slot) -> bool {
        let prefix_count = Some((self.splitter.prefix_count * (Share::COUNT + 1)) as u64);
        self.kind == PeerKind::Publisher
            || self.links.iter().any(|link| link.slot == slot && link.max_share_prefixes >= prefix_count)
    }

    /// Starts, changes or ends the split.
    pub(super) fn update_split(&mut self, node: &mut Node) {
        self.splitter.split = match self.splitter.split.take() {
            Some(split) => self.reconcile_split(node, split),
            None => self.plan_split(node),
        };
        while let Some(index) =
            self.links.iter().position(|link| !link.is_active() && self.is_in_split(link.slot))
        {
            self.activate_link(node, index);
        }
    }

    /// Iterates over the standby sessions to which an overload may move the client.
    fn iter_standbys<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = &'a Link> + Clone {
        self.links.iter().filter(|link| {
            !link.is_active() && node.sessions[link.slot].is_working() && self.may_move_to(node, link)
        })
    }

    /// Lists the standby sessions that share the tracks of `active` in a split, fastest first.
    fn list_split_standbys<'a>(&'a self, node: &'a Node, active: &Link) -> Vec<&'a Link> {
        let get_capacity = |link: &Link| self.overloads.get_throughput(link.relay_index);
        let mut standbys =
            Vec::from_iter(self.iter_standbys(node).filter(|link| self.may_split(node, [active, link])));
        standbys.sort_by(|left, right| get_capacity(right).total_cmp(&get_capacity(left)));
        standbys.truncate(Share::COUNT - 1);
        standbys
    }

    fn may_split(&self, node: &Node, links: [&Link; 2]) -> bool {
        is_in_same_partition(node, links[0], links[1])
            && links.iter().all(|link| !link.is_draining && self.accepts_shares(link.slot))
    }

    /// Returns a split in which the demand fits, if every relay is too slow alone.
    fn plan_split(&self, node: &Node) -> Option<Split> {
        let (now, active) = (node.now(), self.links.first()?);
        let start = now.saturating_sub(BACKLOG_DURATION);
        if now < self.splitter.retry_at
            || self.iter_active_slots().count() != 1
            || !self.overloads.has_reports_since(active.relay_index, start)
            || node.context.local_health.has_shortage_since(start)
            || self.iter_standbys(node).any(|link| !self.overloads.has_reports(link.relay_index))
        {
            return None;
        }
        let mut links = [vec![active], self.list_split_standbys(node, active)].concat();
        let min_throughput = MIN_CAPACITY_RATIO * self.splitter.rates.iter().sum::<f64>();
        let is_useful = |link: &Link| self.overloads.estimate_capacity(link.relay_index) >= min_throughput;
        if links.iter().filter(|link| is_useful(link)).count() > 1 {
            // Otherwise the client first returns to one of the others.
            links.retain(|link| is_useful(link) && is_useful(active));
        }
        let capacities = links.iter().map(|link| self.overloads.get_throughput(link.relay_index));
        let (single_capacity, count) = (capacities.clone().fold(0.0, f64::max), links.len() as f64);
        let rates = self.splitter.estimate_rates(count * single_capacity);
        let demand = rates.iter().sum::<f64>();
        if !(single_capacity..count * single_capacity).contains(&demand)
            || rates.iter().any(|rate| *rate > single_capacity)
            || links.len() == 2
                && Splitter::assign_shares(rates, [single_capacity; 2], ALL_SHARES_MASK, None).1 > 1.0
        {
            return None;
        }
        // A lower throughput may date from a move of the client at the other end, so the first review decides.
        let min_capacity = (demand * RATE_MARGIN - single_capacity) / (count - 1.0);
        let capacities =
            Vec::from_iter(capacities.map(|capacity| capacity.max(min_capacity).min(single_capacity)));
        let assignment = match capacities[..] {
            [first, second] => {
                let (mask, _) = Splitter::assign_shares(rates, [first, second], ALL_SHARES_MASK, None);
                std::array::from_fn(|share| mask >> share & 1)
            }
            _ => std::array::from_fn(|share| share % links.len()),
        };
        let mut split = Split {
            slots: links.iter().map(|link| link.slot).collect(),
            capacities,
            single_capacity,
            assignment,
            byte_counts: (links.iter().map(|link| link.byte_count).collect(), self.sampled_at),
            reviewed_at: now,
            overloaded_review_count: 0,
            has_shown_gain: false,
        };
        if links.len() > 2 {
            // The first pass leaves the older sessions uneven.
            (0..2).for_each(|_| split.reassign_shares(rates));
        }
        Some(split)
    }

    /// Returns what replaces `split`, or `None` if it ends.
    fn reconcile_split(&mut self, node: &mut Node, mut split: Split) -> Option<Split> {
        let links = split.slots.iter().map(|slot| self.links.iter().find(|link| link.slot == *slot));
        let (now, links) = (node.now(), links.collect::<Option<Vec<_>>>()?);
        if !links[1..].iter().all(|link| self.may_split(node, [links[0], link]))
            || self.iter_active_slots().count() != links.len()
        {
            return None;
        }
        if now < split.reviewed_at + REPORT_LIFETIME {
            return Some(split);
        }
        split.reviewed_at = now;
        let byte_counts = Vec::from_iter(links.iter().map(|link| link.byte_count));
        let (old_counts, sampled_at) =
            std::mem::replace(&mut split.byte_counts, (byte_counts.clone(), self.sampled_at));
        let duration = self.sampled_at.duration_since(sampled_at).max(SAMPLE_INTERVAL).as_secs_f64();
        let (demand, start) = (self.splitter.rates.iter().sum::<f64>(), now.saturating_sub(BACKLOG_DURATION));
        let is_overloaded = Vec::from_iter(
            links.iter().map(|link| self.overloads.has_reports_since(link.relay_index, start)),
        );
        if !is_overloaded.contains(&true) {
            split.overloaded_review_count = 0;
            split.has_shown_gain |= demand > split.single_capacity * RATE_MARGIN;
            return (demand * MIN_RECOVERY_RATIO > split.capacities[0].min(split.single_capacity))
                .then_some(split);
        }
        split.capacities = Vec::from_iter((0..links.len()).map(|index| {
            let throughput = (byte_counts[index] - old_counts[index]) as f64 / duration;
            match is_overloaded[index] {
                true => throughput.max(links[index].throughput).min(links[index].path_throughput).max(1.0),
                // Only a full path shows its capacity.
                false => (split.capacities[index] * MIN_RECOVERY_RATIO)
                    .min(split.single_capacity)
                    .max(throughput * RATE_MARGIN),
            }
        }));
        let (old_assignment, total_capacity) = (split.assignment, split.capacities.iter().sum::<f64>());
        if !is_overloaded.contains(&false) && total_capacity < demand * RATE_MARGIN {
            // One session alone would spare the subscribers that are not behind its full path.
            let remote_links =
                links.iter().filter(|link| self.overloads.has_only_remote_reports(link.relay_index));
            if (1..links.len()).contains(&remote_links.count()) {
                self.splitter.retry_at = now + RETURN_DELAY;
                return None;
            }
            split.overloaded_review_count += 1;
            let has_gain =
                split.has_shown_gain || total_capacity > split.single_capacity * MIN_RECOVERY_RATIO;
            if has_gain || split.overloaded_review_count < MAX_OVERLOADED_REVIEWS {
                return Some(split);
            }
            self.splitter.retry_at = now + 4 * RETURN_DELAY;
            return None;
        }
        split.reassign_shares(self.splitter.rates);
        node.context.statistics.add(Counter::LoadMoves, (split.assignment != old_assignment).into());
        Some(split)
    }
}
