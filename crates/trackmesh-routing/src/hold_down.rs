//! Delays the advertisements that mostly explore paths to a failed origin (R4).
//!
//! When a region fails, its retractions reach a core over hundreds of milliseconds. The core selects each remaining
//! path in turn, and would tell each to all its neighbours. Retractions are never delayed, and neither is the first
//! higher cost: a neighbour may have an equal path that has not failed.

use std::collections::VecDeque;
use std::time::Duration;

use super::neighbour::Flag;
use super::neighbour_table::{NeighbourIndex, Urgency};
use super::origin::OriginIndex;
use super::{IDLE_QUEUE_CAPACITY, Router};
use crate::Timestamp;

/// Exploration grows with the square of the neighbours, so a relay with fewer delays nothing.
const MIN_NEIGHBOUR_COUNT: usize = 8;

#[derive(Clone, Copy)]
enum Delayed {
    /// The path for a neighbour that has none from this relay, because it had a better one.
    Offer,
    /// The replacement of an advertised path. The neighbours' old one still leads through this relay, and works.
    Replacement,
}

impl Delayed {
    const ALL: [Self; 2] = [Self::Offer, Self::Replacement];

    fn get_delay(self) -> Duration {
        match self {
            // The relays of a region learn of one failure within this time.
            Self::Offer => Duration::from_millis(20),
            // The longest round trip between regions.
            Self::Replacement => Duration::from_millis(250),
        }
    }
}

/// For each kind of [`Delayed`]: the origins with their deadlines, in order.
#[derive(Default)]
pub struct HoldDowns([VecDeque<(Timestamp, OriginIndex)>; 2]);

/// What is delayed for one origin.
#[derive(Default)]
pub struct HoldDownState {
    is_delayed: [bool; 2],
    has_new_hops: bool,
    has_new_cost: bool,
    /// Whether a higher cost has been sent within the hold-down of its replacement.
    has_sent_cost: bool,
}

impl HoldDownState {
    pub fn is_active(&self) -> bool {
        self.is_delayed != [false; 2]
    }
}

impl HoldDowns {
    pub fn get_deadline(&self) -> Timestamp {
        self.0.iter().filter_map(|queue| Some(queue.front()?.0)).min().unwrap_or(Timestamp::MAX)
    }
}

impl Router {
    /// Returns whether advertisements of `origin` that follow a failure are delayed. A drain or a penalty is none.
    pub(super) fn has_hold_down(&self, origin: OriginIndex) -> bool {
        let state = &self.origins[origin];
        self.neighbours.count_unfiltered() >= MIN_NEIGHBOUR_COUNT
            && state.next_hop.is_some()
            && !state.is_degraded
    }

    /// Advertises a selected path that replaces a failed one.
    pub(super) fn delay_advertisement(&mut self, now: Timestamp, origin: OriginIndex, has_new_cost: bool) {
        let state = &mut self.origins[origin];
        if has_new_cost && !std::mem::replace(&mut state.hold_down.has_sent_cost, true) {
            state.hold_down.has_new_hops = false;
            self.neighbours.broadcast_output(origin, Flag::PathDue, Urgency::Immediate, |_, neighbour| {
                neighbour.has_flag(origin, Flag::Advertised)
            });
        } else {
            state.hold_down.has_new_hops = true;
            state.hold_down.has_new_cost |= has_new_cost;
        }
        if let Some(next_hop) = self.origins[origin].next_hop {
            self.reconcile_advertisement(now, origin, next_hop);
        }
        Delayed::ALL.into_iter().for_each(|kind| self.start_hold_down(now, origin, kind));
    }

    /// As [`Self::reconcile_advertisement`], after `neighbour` has retracted its path or made it worse.
    pub(super) fn delay_offer(&mut self, now: Timestamp, origin: OriginIndex, neighbour: NeighbourIndex) {
        if !self.neighbours[neighbour].has_flag(origin, Flag::Advertised) {
            self.start_hold_down(now, origin, Delayed::Offer);
        }
    }

    fn start_hold_down(&mut self, now: Timestamp, origin: OriginIndex, kind: Delayed) {
        if !std::mem::replace(&mut self.origins[origin].hold_down.is_delayed[kind as usize], true) {
            self.hold_downs.0[kind as usize].push_back((now + kind.get_delay(), origin));
        }
    }

    /// Ends one hold-down whose deadline is at or before `time`. Returns false if there is none.
    pub(super) fn finish_hold_down(&mut self, time: Timestamp) -> bool {
        let Some((kind, (_, origin))) = Delayed::ALL.into_iter().find_map(|kind| {
            Some((kind, self.hold_downs.0[kind as usize].pop_front_if(|entry| entry.0 <= time)?))
        }) else {
            return false;
        };
        let (queue, state) = (&mut self.hold_downs.0[kind as usize], &mut self.origins[origin].hold_down);
        if queue.is_empty() {
            queue.shrink_to(IDLE_QUEUE_CAPACITY);
        }
        state.is_delayed[kind as usize] = false;
        match kind {
            Delayed::Offer => self.reconcile_advertisements(origin, Urgency::Immediate),
            Delayed::Replacement => {
                let expired = std::mem::replace(
                    state,
                    HoldDownState { is_delayed: state.is_delayed, ..Default::default() },
                );
                if expired.has_new_hops {
                    self.advertise_path(origin, Urgency::Immediate, expired.has_new_cost);
                }
            }
        }
        true
    }
}
