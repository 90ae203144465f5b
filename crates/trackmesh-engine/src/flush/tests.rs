use super::*;
use crate::cpu_monitor::SAMPLE_INTERVAL;

const MILLISECOND: Duration = Duration::from_millis(1);

/// A driver that wakes in each millisecond.
struct Driver {
    queue: FlushQueue,
    /// For each session, the arrival of its oldest unwritten frame, and the bytes since.
    unwritten: Vec<Option<(Timestamp, usize)>>,
}

#[derive(Debug, Default)]
struct Totals {
    write_count: usize,
    max_burst_length: usize,
    max_delay: Duration,
}

impl Driver {
    fn new(session_count: usize, is_link: bool) -> Self {
        let mut queue = FlushQueue::new(Timestamp::ZERO);
        (0..session_count).for_each(|index| queue.open_session(Slot(index as u32), is_link));
        Self { queue, unwritten: vec![None; session_count] }
    }

    fn add_samples(&mut self, sample_count: usize, run_ratio: f32, host_busy_ratio: f32) {
        for _ in 0..sample_count {
            let sampled_at = self.queue.now + SAMPLE_INTERVAL;
            self.queue.set_time(sampled_at);
            let link_count = self.queue.states.iter().filter(|state| state.is_link).count();
            self.queue.set_cpu_load(
                CpuLoad { sampled_at, run_ratio, wait_ratio: 0.0, host_busy_ratio },
                link_count,
                self.unwritten.len(),
            );
        }
    }

    /// Gives all sessions a frame of `frame_bytes` every `interval_ms` for 2 s, and returns the totals of the last second.
    fn run(&mut self, interval_ms: usize, frame_bytes: usize, push: fn(&mut FlushQueue, Slot)) -> Totals {
        let (mut totals, mut writable) = (Totals::default(), SlotQueue::default());
        for time_ms in 0..2_000 {
            if time_ms == 1_000 {
                totals = Totals::default();
            }
            let (now, old_count) = (self.queue.now + MILLISECOND, totals.write_count);
            self.queue.set_time(now);
            for index in (0..self.unwritten.len()).filter(|_| time_ms % interval_ms == 0) {
                self.unwritten[index].get_or_insert((now, 0)).1 += frame_bytes;
                push(&mut self.queue, Slot(index as u32));
            }
            while let Some(slot) = {
                if self.queue.needs_flush() {
                    self.queue.flush_sessions(&Timers::default(), &mut writable);
                }
                writable.pop()
            } {
                let (arrival, byte_count) = self.unwritten[slot.index()].take().unwrap();
                self.queue.handle_write(slot, byte_count);
                totals.write_count += 1;
                totals.max_delay = totals.max_delay.max(now.duration_since(arrival));
            }
            totals.max_burst_length = totals.max_burst_length.max(totals.write_count - old_count);
        }
        totals
    }
}

fn push_for_join(queue: &mut FlushQueue, slot: Slot) {
    queue.handle_edit(slot, Duration::MAX);
    queue.push_group_start(slot);
}

#[test]
fn sparse_frames_and_full_packets_are_written_at_once() {
    for (session_count, interval_ms, frame_bytes) in [(1, 2, 100), (100, 125, 100), (20, 2, 12_500)] {
        let totals = Driver::new(session_count, false).run(interval_ms, frame_bytes, FlushQueue::push);
        assert_eq!(totals.max_delay, Duration::ZERO, "{session_count} sessions");
    }
}

#[test]
fn small_frames_beyond_the_budget_wait_until_they_fill_a_packet() {
    let totals = Driver::new(100, false).run(1, 500, FlushQueue::push);
    assert!(totals.write_count <= 40_000 && totals.max_delay <= 4 * MILLISECOND, "{totals:?}");
}

#[test]
fn busy_thread_or_host_spreads_few_writes_over_the_longest_delay() {
    for (run_ratio, host_busy_ratio, link_count) in [(0.89, 0.0, 0), (0.05, 0.35, 81)] {
        let mut driver = Driver::new(4_000, false);
        (0..link_count).for_each(|index| driver.queue.open_session(Slot(4_000 + index), true));
        driver.add_samples(3, run_ratio, host_busy_ratio);
        let totals = driver.run(20, 100, FlushQueue::push);
        assert!(totals.write_count <= 4_000 * 26 && totals.max_delay <= MAX_SUBSCRIBER_DELAY, "{totals:?}");
        assert!(totals.max_burst_length <= 500, "{totals:?}");

        driver.add_samples(20, 0.1, 0.1);
        assert!(driver.run(20, 100, FlushQueue::push).max_delay <= LINK_DELAY);
    }
}

#[test]
fn load_delays_neither_links_nor_the_group_starts_of_joins() {
    let cases = [
        (true, FlushQueue::push as fn(&mut FlushQueue, Slot), LINK_DELAY),
        (true, FlushQueue::push_group_start, GROUP_START_DELAY),
        (false, push_for_join, GROUP_START_DELAY),
        (false, FlushQueue::push_group_start, MAX_SUBSCRIBER_DELAY),
    ];
    for (index, (is_link, push, max_delay)) in cases.into_iter().enumerate() {
        let mut driver = Driver::new(50, is_link);
        driver.add_samples(3, 1.0, 1.0);
        let totals = driver.run(2, 100, push);
        assert!((max_delay / 2..=max_delay).contains(&totals.max_delay), "case {index}: {totals:?}");
    }
}

#[test]
fn host_without_idle_cores_stretches_the_delay_only_of_many_subscribers() {
    let cases = [(100, 0.9, 2_700, 40), (4_000, 0.9, 34_000, 120), (4_000, 1.0, 21_000, 200)];
    for (session_count, host_busy_ratio, max_write_count, max_delay_ms) in cases {
        let mut driver = Driver::new(session_count, false);
        driver.add_samples(8, 0.3, host_busy_ratio);
        let totals = driver.run(20, 100, FlushQueue::push);
        assert!(totals.write_count <= max_write_count, "{totals:?}");
        assert!(totals.max_delay <= (max_delay_ms + 1) * MILLISECOND, "{totals:?}");
    }
}

#[test]
fn loaded_hub_batches_group_starts_unless_the_link_has_just_edited() {
    let mut driver = Driver::new(400, true);
    assert!(driver.run(10, 100, FlushQueue::push_group_start).max_delay <= LINK_DELAY);
    driver.add_samples(4, 0.3, 0.4);
    let totals = driver.run(10, 100, FlushQueue::push_group_start);
    assert!(totals.write_count <= 400 * 18 && totals.max_delay <= 63 * MILLISECOND, "{totals:?}");
    assert!(driver.run(10, 100, push_for_join).max_delay <= LINK_DELAY);
}

#[test]
fn other_write_ends_the_wait() {
    let (mut queue, mut writable) = (Driver::new(1, false).queue, SlotQueue::default());
    queue.push(Slot(0));
    queue.handle_write(Slot(0), 100);
    assert_eq!(queue.flush_sessions(&Timers::default(), &mut writable), None);
    assert_eq!(writable.pop(), None);
}

#[test]
fn saturated_thread_stretches_the_delay_only_of_thousands_of_subscribers() {
    for (session_count, max_write_count, max_delay_ms) in [(500, 13_000, 40), (10_000, 55_000, 200)] {
        let mut driver = Driver::new(session_count, false);
        driver.add_samples(8, 1.0, 0.0);
        let totals = driver.run(20, 100, FlushQueue::push);
        assert!(totals.write_count <= max_write_count, "{totals:?}");
        assert!(totals.max_delay <= (max_delay_ms + 1) * MILLISECOND, "{totals:?}");
    }
}

#[test]
fn starved_worker_of_a_crowded_relay_stretches_the_delay_of_its_share() {
    let mut driver = Driver::new(1_250, false);
    driver.add_samples(8, 1.0, 0.0);
    let totals = driver.run(20, 100, FlushQueue::push);
    assert!(totals.write_count <= 1_250 * 6 && totals.max_delay <= 201 * MILLISECOND, "{totals:?}");
}
