//! The cursors of a session that lag for lack of CPU (D11, `journal/late-rounds.md`).
//!
//! Each priority has a ring, and a round gives each of its cursors one turn. A turn has the records of the same period for
//! every track, so all lag alike. That period is as long as the notices allow, so a turn's cache misses serve many records.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Timestamp;
use crate::store::EntryId;

/// A ring starts a round at most this often, unless it is the lowest. One that takes longer is slow.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(250);
/// A ring that is served in this time needs no `OVERDUE`.
const TARGET_ROUND_DURATION: Duration = Duration::from_millis(1250);
/// A cursor is reported once it has had no turn for this long. A receiver ignores a shorter silence (D16).
const STARVATION_DURATION: Duration = Duration::from_millis(1600);

#[derive(Debug)]
struct Ring {
    priority: u8,
    /// Each has the time of its last turn.
    cursors: VecDeque<(EntryId, Timestamp)>,
    /// How many cursors at the front belong to the current round.
    remaining_count: usize,
    round_started_at: Timestamp,
    was_slow: bool,
    /// A turn has the bytes that its track publishes in this time.
    turn_period: Duration,
    /// What the first cursor has written of a turn that the end of a batch has interrupted.
    turn_bytes: usize,
    /// How many cursors at the front [`Rounds::poll_starved`] has returned.
    scanned_count: usize,
}

impl Ring {
    fn finish_round(&mut self, now: Timestamp) {
        let duration = now.duration_since(self.round_started_at).max(MIN_ROUND_DURATION / 2);
        let period = self.turn_period.mul_f32(TARGET_ROUND_DURATION.div_duration_f32(duration));
        self.turn_period = period.clamp(MIN_ROUND_DURATION, TARGET_ROUND_DURATION);
        self.was_slow = duration >= MIN_ROUND_DURATION;
    }

    fn is_round_due(&self, now: Timestamp) -> bool {
        now >= self.round_started_at + MIN_ROUND_DURATION
    }
}

#[inline]
fn count_turn_bytes(period: Duration, bytes_per_second: u64) -> usize {
    (bytes_per_second * period.as_millis() as u64 / 1000) as usize
}

/// The turn of the first cursor of a ring.
#[derive(Clone, Copy, Debug)]
pub(super) struct Turn {
    pub entry: EntryId,
    ring_index: usize,
}

/// No ring is empty. The highest priority is first.
#[derive(Debug, Default)]
pub(super) struct Rounds(Vec<Ring>);

impl Rounds {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn has_several_rings(&self) -> bool {
        self.0.len() > 1
    }

    /// Returns whether some cursors wait so long for their turns that no other may overtake them.
    pub fn is_slow(&self, now: Timestamp) -> bool {
        self.0.iter().any(|ring| ring.was_slow || now >= ring.cursors[0].1 + MIN_ROUND_DURATION)
    }

    pub fn push(&mut self, now: Timestamp, priority: u8, entry: EntryId) {
        let index = self.0.partition_point(|ring| ring.priority > priority);
        if self.0.get(index).is_none_or(|ring| ring.priority != priority) {
            let ring = Ring {
                priority,
                cursors: VecDeque::new(),
                remaining_count: 0,
                round_started_at: Timestamp::ZERO,
                was_slow: false,
                turn_period: MIN_ROUND_DURATION,
                turn_bytes: 0,
                scanned_count: 0,
            };
            self.0.insert(index, ring);
        }
        self.0[index].cursors.push_back((entry, now));
    }

    /// Selects the highest ring whose round is due or, `by_wait`, the one whose first cursor has waited longest.
    #[inline]
    fn select_ring(&self, now: Timestamp, by_wait: bool) -> Option<usize> {
        let last_index = self.0.len().checked_sub(1)?;
        let mut rings = self.0.iter();
        let index = match by_wait {
            true => rings.enumerate().min_by_key(|(_, ring)| ring.cursors[0].1).map(|(index, _)| index),
            false => rings.position(|ring| ring.remaining_count > 0 || ring.is_round_due(now)),
        };
        Some(index.unwrap_or(last_index))
    }

    /// Returns the next turn. [`Self::finish_turn`] or [`Self::suspend_turn`] must follow.
    #[inline]
    pub fn start_turn(&mut self, now: Timestamp, by_wait: bool) -> Option<Turn> {
        let ring_index = self.select_ring(now, by_wait)?;
        let ring = &mut self.0[ring_index];
        if ring.remaining_count == 0 {
            (ring.remaining_count, ring.round_started_at) = (ring.cursors.len(), now);
        }
        Some(Turn { entry: ring.cursors[0].0, ring_index })
    }

    /// Returns the bytes that are left of `turn`, whose track has `bytes_per_second`.
    #[inline]
    pub fn count_free_bytes(&self, turn: Turn, bytes_per_second: u64) -> usize {
        let ring = &self.0[turn.ring_index];
        count_turn_bytes(ring.turn_period, bytes_per_second).saturating_sub(ring.turn_bytes).max(1)
    }

    /// Returns the bytes of the turn with which a cursor enters the ring of `priority`.
    #[inline]
    pub fn count_first_bytes(&self, priority: u8, bytes_per_second: u64) -> usize {
        let ring = self.0.iter().find(|ring| ring.priority == priority);
        count_turn_bytes(ring.map_or(MIN_ROUND_DURATION, |ring| ring.turn_period), bytes_per_second).max(1)
    }

    /// Leaves the cursor first in its ring, after it has written `byte_count` bytes of its turn.
    pub fn suspend_turn(&mut self, turn: Turn, byte_count: usize) {
        self.0[turn.ring_index].turn_bytes += byte_count;
    }

    /// Moves the cursor to the end of its ring if it `is_kept`, and otherwise removes it.
    #[inline]
    pub fn finish_turn(&mut self, now: Timestamp, turn: Turn, is_kept: bool) {
        let ring = &mut self.0[turn.ring_index];
        ring.cursors.pop_front();
        ring.cursors.extend(is_kept.then_some((turn.entry, now)));
        ring.remaining_count = ring.remaining_count.saturating_sub(1);
        (ring.turn_bytes, ring.scanned_count) = (0, ring.scanned_count.saturating_sub(1));
        if ring.cursors.is_empty() {
            self.0.remove(turn.ring_index);
        } else if ring.remaining_count == 0 {
            ring.finish_round(now);
        }
    }

    /// Iterates over the cursors that get the next turns.
    pub fn iter_turns(&self, now: Timestamp, by_wait: bool) -> impl Iterator<Item = EntryId> + Clone {
        let ring = self.select_ring(now, by_wait).map(|index| &self.0[index]);
        ring.into_iter().flat_map(|ring| &ring.cursors).map(|(entry, _)| *entry)
    }

    /// Iterates over the first `length` cursors of each ring.
    pub fn iter_oldest(&self, length: usize) -> impl Iterator<Item = EntryId> {
        self.0.iter().flat_map(move |ring| ring.cursors.iter().take(length)).map(|(entry, _)| *entry)
    }

    /// Makes [`Self::poll_starved`] return every cursor again.
    pub fn restart_scan(&mut self) {
        self.0.iter_mut().for_each(|ring| ring.scanned_count = 0);
    }

    /// Returns the next cursor that has had no turn for [`STARVATION_DURATION`], and for how long.
    pub fn poll_starved(&mut self, now: Timestamp) -> Option<(EntryId, Duration)> {
        self.0.iter_mut().find_map(|ring| {
            let (entry, time) = ring
                .cursors
                .get(ring.scanned_count)
                .filter(|cursor| now >= cursor.1 + STARVATION_DURATION)?;
            ring.scanned_count += 1;
            Some((*entry, now.duration_since(*time)))
        })
    }

    /// Removes all cursors.
    pub fn drain(&mut self) -> impl Iterator<Item = EntryId> {
        self.0.drain(..).flat_map(|ring| ring.cursors).map(|(entry, _)| entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES_PER_SECOND: u64 = 1_000;

    /// Runs one cursor of each of `priorities` for 20 s, on a thread that sends `capacity` times one track's rate.
    /// Returns each cursor's bytes and its longest wait for a turn in the second half, in which the turns have adapted.
    fn run_rounds(priorities: &[u8], capacity: u64) -> Vec<(u64, Duration)> {
        let (mut rounds, mut now) = (Rounds::default(), Timestamp::ZERO);
        let mut cursors = vec![(0, now, Duration::ZERO); priorities.len()];
        (0..)
            .zip(priorities)
            .for_each(|(index, priority)| rounds.push(now, *priority, EntryId::from_index(index)));
        while now.as_micros() < 20_000_000 {
            let turn = rounds.start_turn(now, false).unwrap();
            let (sent_bytes, served_at, longest_wait) = &mut cursors[turn.entry.index()];
            let waiting_bytes = now.as_micros() * BYTES_PER_SECOND / 1_000_000 - *sent_bytes;
            let byte_count = waiting_bytes.min(rounds.count_free_bytes(turn, BYTES_PER_SECOND) as u64);
            if now.as_micros() > 10_000_000 {
                *longest_wait = now.duration_since(*served_at).max(*longest_wait);
            }
            (*sent_bytes, *served_at) = (*sent_bytes + byte_count, now);
            now = now + Duration::from_micros(1 + byte_count * 1_000_000 / (capacity * BYTES_PER_SECOND));
            rounds.finish_turn(now, turn, true);
        }
        cursors.into_iter().map(|(sent_bytes, _, longest_wait)| (sent_bytes, longest_wait)).collect()
    }

    #[test]
    fn equal_cursors_lag_alike_and_get_the_longest_turns_that_need_no_notice() {
        for capacity in [25, 50, 75] {
            for (sent_bytes, longest_wait) in run_rounds(&[0; 100], capacity) {
                assert!(sent_bytes.abs_diff(200 * capacity) < 1_000, "{capacity}: {sent_bytes} bytes");
                assert!(
                    (Duration::from_secs(1)..STARVATION_DURATION).contains(&longest_wait),
                    "{longest_wait:?}"
                );
            }
        }
    }

    #[test]
    fn higher_priority_gets_all_its_records_in_short_rounds() {
        let priorities = Vec::from_iter((0..100).map(|index| u8::from(index < 10)));
        for &(sent_bytes, longest_wait) in &run_rounds(&priorities, 25)[..10] {
            assert!(
                sent_bytes > 19_500 && longest_wait < 2 * MIN_ROUND_DURATION,
                "{sent_bytes}, {longest_wait:?}"
            );
        }
    }

    #[test]
    fn starved_cursor_is_returned_once_in_each_scan() {
        let (mut rounds, entry) = (Rounds::default(), EntryId::from_index(0));
        let now = Timestamp::ZERO + STARVATION_DURATION;
        rounds.push(Timestamp::ZERO, 0, entry);
        rounds.push(now, 0, EntryId::from_index(1));
        for _ in 0..2 {
            let cursors = Vec::from_iter(std::iter::from_fn(|| rounds.poll_starved(now)));
            assert_eq!(cursors, [(entry, STARVATION_DURATION)]);
            rounds.restart_scan();
        }
    }
}
