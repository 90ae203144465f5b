//! When the records of running tracks are written (`journal/flush-policy.md`).
//!
//! A write costs far more than the records in it. A session is therefore written at once while a [`WriteBudget`] lasts,
//! and otherwise waits in a queue, for at most the delay of its [`FlushClass`]. Joins, markers and repairs bypass both.

mod budget;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use self::budget::WriteBudget;
use crate::session::MAX_UNCROWDED_SESSIONS;
use crate::slot::{Slot, SlotQueue};
use crate::{CpuLoad, Timers, Timestamp};

/// The longest wait of each [`FlushClass`]. That of a subscriber is [`LINK_DELAY`] without load.
const GROUP_START_DELAY: Duration = Duration::from_millis(4);
const LINK_DELAY: Duration = Duration::from_millis(16);
const MAX_SUBSCRIBER_DELAY: Duration = Duration::from_millis(40);
/// Group starts, and the subscribers of a saturated thread, wait this long for each waiting session: 25,000 writes a second.
const WRITE_INTERVAL: Duration = Duration::from_micros(40);
/// The links of a loaded relay, and the subscribers of a busy host, wait this long for each: 5,000 writes a second.
const LOADED_WRITE_INTERVAL: Duration = Duration::from_micros(200);
/// A relay with more links is a hub of a large mesh. Under load they wait for longer than [`LINK_DELAY`].
pub const MAX_UNBATCHED_LINKS: usize = (LINK_DELAY.as_micros() / LOADED_WRITE_INTERVAL.as_micros()) as usize;
/// While a relay batches, up to this many waiting subscribers are written together. More are spread over their delay.
const MAX_SHARED_FLUSH_LENGTH: usize = 2 * BATCH_LENGTH;
/// Three times the sum of the waits for batches on a path of six links.
const MIN_BATCHED_LAG: Duration = Duration::from_secs(1);
/// A publisher's small records wait although they fill a write, because only a whole interval merges those of one track.
const MAX_MERGED_RECORD_BYTES: usize = 1024;
const MERGED_WEIGHT_DIVISOR: usize = 16;
/// A group that starts this soon after an edit may have been the newest at that edit.
const JOIN_DURATION: Duration = Duration::from_millis(250);
/// The writes that share one wake-up, if that many sessions wait.
const BATCH_LENGTH: usize = 32;

/// In the order in which the classes get the budget.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum FlushClass {
    /// Output with a group start for which a join may be waiting.
    GroupStart,
    /// While the relay batches: a session that would skip records if they waited for a batch at each hop.
    ShortLag,
    /// A session to a relay. A path has several, whose delays add up.
    Link,
    /// The last hop.
    Subscriber,
}

impl FlushClass {
    const COUNT: usize = 4;
    const ALL: [Self; Self::COUNT] = [Self::GroupStart, Self::ShortLag, Self::Link, Self::Subscriber];
}

#[derive(Clone, Copy, Debug, Default)]
struct SlotState {
    is_link: bool,
    /// Whether it has requested records with a `max_lag` below [`MIN_BATCHED_LAG`].
    has_short_lag: bool,
    /// That of its one valid [`Entry`].
    class: Option<FlushClass>,
    /// Invalidates the entries of output that has been written for another reason.
    generation: u16,
    /// Until when a join of its last edit may wait for a group start.
    joining_until: Timestamp,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    slot: Slot,
    generation: u16,
    queued_at: Timestamp,
}

/// The sessions of one thread whose output may wait.
#[derive(Debug, Default)]
pub struct FlushQueue {
    now: Timestamp,
    states: Vec<SlotState>,
    queues: [VecDeque<Entry>; FlushClass::COUNT],
    /// The valid entries in each of `queues`.
    counts: [usize; FlushClass::COUNT],
    budget: WriteBudget,
    /// As of the last flush.
    subscriber_delay: Duration,
    /// What the number of links calls for. Above [`LINK_DELAY`], they are mostly the last links of their paths.
    hub_delay: Duration,
    /// That of L10, or zero.
    batch_interval: Duration,
    /// Whether this is a publisher, whose batches every later hop forwards.
    is_first_hop: bool,
    /// Whether the relay has many sessions, however few this thread serves.
    is_crowded: bool,
    /// The earliest time that [`Timers::flush_interval`] allows for the next flush.
    next_flush_at: Timestamp,
    /// The last result of [`Self::flush_sessions`].
    deadline: Option<Timestamp>,
    /// Whether a queue has since become empty, or stopped being so.
    has_new_deadline: bool,
}

impl FlushQueue {
    pub fn new(now: Timestamp) -> Self {
        Self { now, ..Self::default() }
    }

    #[inline]
    pub fn set_time(&mut self, now: Timestamp) {
        self.now = now;
    }

    /// Follows the establishment of the session in `slot`. It `is_link` if its peer is a relay.
    pub fn open_session(&mut self, slot: Slot, is_link: bool) {
        if slot.index() >= self.states.len() {
            self.states.resize(slot.index() + 1, SlotState::default());
        }
        let state = &mut self.states[slot.index()];
        (state.is_link, state.has_short_lag, state.joining_until) = (is_link, false, Timestamp::ZERO);
    }

    /// Follows an edit from the established session in `slot`, which skips the records that are later than `max_lag`.
    pub fn handle_edit(&mut self, slot: Slot, max_lag: Duration) {
        let state = &mut self.states[slot.index()];
        state.has_short_lag |= max_lag < MIN_BATCHED_LAG;
        state.joining_until = self.now + JOIN_DURATION;
    }

    /// Queues the session in `slot`, unless it already waits.
    #[inline]
    pub fn push(&mut self, slot: Slot) {
        if let Some(state) = self.states.get(slot.index()).filter(|state| state.class.is_none()) {
            let class = match state.is_link {
                _ if state.has_short_lag && self.is_batching() => FlushClass::ShortLag,
                true => FlushClass::Link,
                false => FlushClass::Subscriber,
            };
            self.insert_entry(slot, class);
        }
    }

    /// Like [`Self::push`], for output that has the start of a group.
    pub fn push_group_start(&mut self, slot: Slot) {
        // A hub's links have so many group starts that they would set the rate of its writes.
        let may_have_join = |state: &SlotState| {
            (!self.is_batching() || state.has_short_lag)
                && (self.now < state.joining_until || (state.is_link && self.hub_delay <= LINK_DELAY))
        };
        match self.states.get(slot.index()) {
            Some(state) if may_have_join(state) && state.class != Some(FlushClass::GroupStart) => {
                self.remove(slot);
                self.insert_entry(slot, FlushClass::GroupStart);
            }
            _ => self.push(slot),
        }
    }

    /// Queues the session in `slot` if it is a link of a relay that batches. No join waits for that marker, which the
    /// answer or the next records carry.
    pub fn try_defer_marker(&mut self, slot: Slot) -> bool {
        let may_wait = self.is_batching() && self.states.get(slot.index()).is_some_and(|state| state.is_link);
        if may_wait {
            self.push(slot);
        }
        may_wait
    }

    /// Ends the wait of the session in `slot`, if it waits.
    #[inline]
    pub fn remove(&mut self, slot: Slot) {
        if let Some(state) = self.states.get_mut(slot.index())
            && let Some(class) = state.class.take()
        {
            state.generation = state.generation.wrapping_add(1);
            self.counts[class as usize] -= 1;
            self.has_new_deadline |= self.counts[class as usize] == 0;
        }
    }

    /// Returns the longest time for which the records of a subscriber now wait.
    #[inline]
    pub fn get_subscriber_delay(&self) -> Duration {
        self.subscriber_delay
    }

    #[inline]
    pub fn is_batching(&self) -> bool {
        !self.batch_interval.is_zero()
    }

    /// Returns what records with `payload_bytes` count toward a full write, which ends their session's wait.
    #[inline]
    pub fn weigh_payload(&self, payload_bytes: usize) -> usize {
        let is_merged = self.is_first_hop && self.is_batching() && payload_bytes <= MAX_MERGED_RECORD_BYTES;
        if is_merged { payload_bytes / MERGED_WEIGHT_DIVISOR } else { payload_bytes }
    }

    pub fn set_batch_interval(&mut self, interval: Duration, is_first_hop: bool) {
        self.has_new_deadline |= interval != self.batch_interval;
        (self.batch_interval, self.is_first_hop) = (interval, is_first_hop);
    }

    /// Returns 0 if the thread and its host have CPU time to spare for a large mesh, and at most 1.
    pub fn get_mesh_load(&self) -> f32 {
        self.budget.get_mesh_load()
    }

    /// The counts are those of the whole relay.
    pub fn set_cpu_load(&mut self, load: CpuLoad, link_count: usize, session_count: usize) {
        self.budget.is_in_large_mesh = link_count > MAX_UNBATCHED_LINKS || self.is_batching();
        self.is_crowded = session_count > MAX_UNCROWDED_SESSIONS;
        self.budget.handle_cpu_load(load);
        self.hub_delay = (LOADED_WRITE_INTERVAL * link_count as u32).mul_f32(self.budget.get_load());
    }

    /// Follows each write of `byte_count` bytes to the session in `slot`.
    #[inline]
    pub fn handle_write(&mut self, slot: Slot, byte_count: usize) {
        self.remove(slot);
        self.budget.add_written_bytes(byte_count);
    }

    /// Returns whether [`Self::flush_sessions`] has anything to do.
    #[inline]
    pub fn needs_flush(&self) -> bool {
        match self.deadline {
            None => self.counts != [0; FlushClass::COUNT],
            Some(deadline) => {
                self.has_new_deadline
                    || self.now >= deadline
                    || (self.now >= self.next_flush_at
                        && self.count_budgeted_sessions() > 0
                        && self.budget.has_token(self.now))
            }
        }
    }

    /// Returns whether the sessions of `class` are written before their deadline while the budget lasts.
    ///
    /// A relay that batches still forwards to its links at once if it can, so that the hops do not add their intervals.
    #[inline]
    fn is_budgeted(&self, class: FlushClass) -> bool {
        match class {
            _ if !self.is_batching() => true,
            FlushClass::Subscriber => self.counts[class as usize] > MAX_SHARED_FLUSH_LENGTH,
            _ => !self.is_first_hop,
        }
    }

    #[inline]
    fn count_budgeted_sessions(&self) -> usize {
        let classes = FlushClass::ALL.into_iter().filter(|class| self.is_budgeted(*class));
        classes.map(|class| self.counts[class as usize]).sum()
    }

    /// Moves the sessions that are due to `writable`, and returns when to call it again.
    pub fn flush_sessions(&mut self, timers: &Timers, writable: &mut SlotQueue) -> Option<Timestamp> {
        let (now, delays) = (self.now, self.compute_delays(timers));
        self.subscriber_delay = delays[FlushClass::Subscriber as usize];
        self.budget.refill_tokens(now);
        if now >= self.next_flush_at && self.release_due_sessions(delays, writable) {
            // Counting from the old time permits two flushes in a row after a quiet interval.
            self.next_flush_at = now.max(self.next_flush_at + timers.flush_interval);
        }
        // This rate spreads the writes of subscribers that got their records at the same time.
        let index = FlushClass::Subscriber as usize;
        let is_spreading = self.is_budgeted(FlushClass::Subscriber);
        let spread_count = if is_spreading { self.counts[index] } else { 0 };
        self.budget.set_min_rate(spread_count as f32 / delays[index].as_secs_f32().max(f32::EPSILON));

        let deadlines = FlushClass::ALL
            .map(|class| self.find_first_entry(class).map(|entry| entry.queued_at + delays[class as usize]));
        let batch_length = self.counts.iter().sum::<usize>().min(BATCH_LENGTH);
        let refilled_at =
            if is_spreading { now + self.budget.get_refill_time(batch_length) } else { Timestamp::MAX };
        let deadline = deadlines.into_iter().flatten().min();
        self.deadline = deadline.map(|deadline| deadline.min(refilled_at).max(self.next_flush_at));
        self.has_new_deadline = false;
        self.deadline
    }

    /// Returns whether any session was due.
    fn release_due_sessions(
        &mut self,
        delays: [Duration; FlushClass::COUNT],
        writable: &mut SlotQueue,
    ) -> bool {
        let now = self.now;
        let is_budgeted = FlushClass::ALL.map(|class| self.is_budgeted(class));
        let waiting_counts = self.counts;
        self.release_sessions(writable, self.budget.count_tokens(), |class, _| is_budgeted[class as usize]);
        let expired_count = self.release_sessions(writable, usize::MAX, |class, queued_at| {
            now >= queued_at + delays[class as usize]
        });
        // Sessions that would soon need a wake-up of their own share this one.
        let early_limit = if expired_count > 0 { BATCH_LENGTH } else { 0 };
        self.release_sessions(writable, early_limit, |class, queued_at| {
            now >= queued_at + delays[class as usize] / 4 * 3
        });
        let index = FlushClass::Subscriber as usize;
        if !is_budgeted[index] && self.counts[index] < waiting_counts[index] {
            self.release_sessions(writable, usize::MAX, |class, _| class == FlushClass::Subscriber);
        }
        let budgeted_indexes = (0..self.counts.len()).filter(|index| is_budgeted[*index]);
        self.budget
            .spend_tokens(budgeted_indexes.map(|index| waiting_counts[index] - self.counts[index]).sum());
        self.counts != waiting_counts
    }

    /// Moves up to `max_count` sessions from the starts of the queues, while `is_due` holds. Returns how many.
    fn release_sessions(
        &mut self,
        writable: &mut SlotQueue,
        max_count: usize,
        is_due: impl Fn(FlushClass, Timestamp) -> bool,
    ) -> usize {
        let mut count = 0;
        for class in FlushClass::ALL {
            while count < max_count
                && let Some(entry) =
                    self.find_first_entry(class).filter(|entry| is_due(class, entry.queued_at))
            {
                self.remove(entry.slot);
                writable.push(entry.slot);
                count += 1;
            }
        }
        count
    }

    fn insert_entry(&mut self, slot: Slot, class: FlushClass) {
        let state = &mut self.states[slot.index()];
        state.class = Some(class);
        self.has_new_deadline |= self.counts[class as usize] == 0;
        self.counts[class as usize] += 1;
        self.queues[class as usize].push_back(Entry {
            slot,
            generation: state.generation,
            queued_at: self.now,
        });
    }

    /// Drops the invalid entries before it.
    fn find_first_entry(&mut self, class: FlushClass) -> Option<Entry> {
        let (queue, states) = (&mut self.queues[class as usize], &self.states);
        while queue.pop_front_if(|entry| states[entry.slot.index()].generation != entry.generation).is_some()
        {
        }
        queue.front().copied()
    }

    /// Returns the longest wait of each class.
    fn compute_delays(&self, timers: &Timers) -> [Duration; FlushClass::COUNT] {
        let [group_start_count, .., subscriber_count] = self.counts.map(|count| count as u32);
        let [group_start_delay, link_delay, delay] = [
            (WRITE_INTERVAL * group_start_count).clamp(GROUP_START_DELAY, LINK_DELAY),
            LINK_DELAY.max(self.hub_delay),
            LINK_DELAY + (MAX_SUBSCRIBER_DELAY - LINK_DELAY).mul_f32(self.budget.get_load()),
        ]
        .map(|delay| delay.min(timers.get_max_flush_delay()));
        // A crowded relay's threads share their cores, however few of its sessions each one serves.
        let stretch_delay = |factor, write_interval: Duration| match self.is_crowded {
            true => delay.mul_f32(factor),
            false => delay.mul_f32(factor).min(write_interval * subscriber_count),
        };
        // Writes would otherwise take all the time that handshakes and joins need.
        let thread_delay = stretch_delay(self.budget.get_stretch_factor(), WRITE_INTERVAL);
        let host_delay = stretch_delay(self.budget.get_host_stretch_factor(), LOADED_WRITE_INTERVAL);
        // With the default interval, a subscriber's heartbeat is every third of its writes.
        let subscriber_interval = self.batch_interval * 4 / 3;
        [
            group_start_delay,
            link_delay,
            link_delay.max(self.batch_interval),
            delay.max(thread_delay).max(host_delay).max(subscriber_interval),
        ]
    }
}
