//! The queue in front of each direction of each limited link.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use trackmesh_trace::{Micros, SECOND, Trace};

use super::STEP;
use crate::tolerance::{RETENTION, USABLE_CAPACITY};

/// Makes any lag cost more than the utilisation of a whole path.
const LAG_WEIGHT: f64 = 1_000.0;
/// The cost of a channel that is exactly full. An idle or unlimited one costs nothing.
const FULL_CHANNEL_COST: f64 = 100.0;

/// One direction of a link.
#[derive(Clone, Copy)]
pub(super) struct Channel(usize);

impl Channel {
    pub fn new(link: usize, sender: usize, receiver: usize) -> Self {
        Self(2 * link + usize::from(sender < receiver))
    }
}

/// The bytes that one track puts on a channel in one step.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub priority: u8,
    pub due_at: Micros,
    pub byte_count: f64,
    /// The bytes of an average step, without a join.
    pub mean_bytes: f64,
}

/// Indexed by channel, with `None` for unlimited capacity.
pub(super) struct Queues(Vec<Option<Queue>>);

struct Queue {
    bytes_per_step: f64,
    /// Keyed by priority and due time, which is the order of service.
    batches: BTreeMap<(Reverse<u8>, Micros), Batch>,
    /// The loads of the current step.
    loads: Vec<Load>,
    /// The highest priority that did not fit in the last step, and the bytes that each of its tracks could get.
    fair_share: Option<(u8, f64)>,
}

#[derive(Default)]
struct Batch {
    offered_bytes: f64,
    unsent_bytes: f64,
}

impl Queues {
    pub fn new(trace: &Trace) -> Self {
        let create_queue = |mbit_s: f64| Queue {
            bytes_per_step: mbit_s * USABLE_CAPACITY * 1e6 / 8.0 * STEP as f64 / SECOND as f64,
            batches: BTreeMap::new(),
            loads: Vec::new(),
            fair_share: None,
        };
        Self(
            trace
                .links
                .iter()
                .flat_map(|link| [link.mbit_s; 2])
                .map(|mbit_s| mbit_s.map(create_queue))
                .collect(),
        )
    }

    /// Returns a cost that grows with the lag that `load` would have on `channel`, and then with its utilisation.
    pub fn compute_cost(&self, channel: Channel, load: Load) -> u64 {
        let Some(queue) = &self.0[channel.0] else { return 0 };
        let count_steps = |min_priority| {
            let batches = queue.batches.range(..=(Reverse(min_priority), Micros::MAX));
            batches.fold(load.byte_count, |sum, (_, batch)| sum + batch.unsent_bytes) / queue.bytes_per_step
        };
        let lag_steps = (count_steps(load.priority) - 1.0).max(0.0);
        // The conversion saturates, so that the sum over a path cannot overflow.
        u64::from((FULL_CHANNEL_COST * (LAG_WEIGHT * lag_steps + count_steps(0))) as u32)
    }

    pub fn add_load(&mut self, channel: Channel, load: Load) {
        if let Some(queue) = &mut self.0[channel.0] {
            let batch = queue.batches.entry((Reverse(load.priority), load.due_at)).or_default();
            batch.offered_bytes += load.byte_count;
            batch.unsent_bytes += load.byte_count;
            queue.loads.push(load);
        }
    }

    /// Sends what each channel can in the step that ends at `end`, and drops what has outlived retention.
    pub fn serve_step(&mut self, end: Micros) {
        for queue in self.0.iter_mut().flatten() {
            queue.fair_share = find_fair_share(std::mem::take(&mut queue.loads), queue.bytes_per_step);
            let mut spare_bytes = queue.bytes_per_step;
            queue.batches.retain(|(_, due_at), batch| {
                let sent_bytes = batch.unsent_bytes.min(spare_bytes);
                spare_bytes -= sent_bytes;
                batch.unsent_bytes -= sent_bytes;
                batch.unsent_bytes > 0.0 && end <= due_at + STEP + RETENTION
            });
        }
    }

    /// Returns the bytes that a track of `priority` could get on `channel` in the last step, if small tracks suffer last.
    pub fn get_fair_share(&self, channel: Channel, priority: u8) -> f64 {
        match self.0[channel.0].as_ref().and_then(|queue| queue.fair_share) {
            Some((limited_priority, _)) if priority < limited_priority => 0.0,
            Some((limited_priority, byte_count)) if priority == limited_priority => byte_count,
            _ => f64::INFINITY,
        }
    }

    /// Returns the due time of the oldest unsent byte of `priority` on `channel`.
    pub fn find_oldest_time(&self, channel: Channel, priority: u8) -> Option<Micros> {
        let keys = (Reverse(priority), 0)..=(Reverse(priority), Micros::MAX);
        let ((_, due_at), batch) = self.0[channel.0].as_ref()?.batches.range(keys).next()?;
        Some(due_at + ((1.0 - batch.unsent_bytes / batch.offered_bytes) * STEP as f64) as Micros)
    }
}

/// Returns the highest priority of `loads` that exceeds `spare_bytes`, and its max-min fair share.
fn find_fair_share(mut loads: Vec<Load>, mut spare_bytes: f64) -> Option<(u8, f64)> {
    loads.sort_by(|left, right| {
        right.priority.cmp(&left.priority).then(left.mean_bytes.total_cmp(&right.mean_bytes))
    });
    for class in loads.chunk_by(|left, right| left.priority == right.priority) {
        for (index, load) in class.iter().enumerate() {
            let share = spare_bytes / (class.len() - index) as f64;
            if load.mean_bytes > share {
                return Some((load.priority, share));
            }
            spare_bytes -= load.mean_bytes;
        }
    }
    None
}
