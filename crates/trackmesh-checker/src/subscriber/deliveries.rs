//! The delivery times of frames, which are the only result that every frame changes.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use trackmesh_trace::{Micros, SECOND};

use crate::PartialReport;
use crate::histogram::DenseHistogram;

/// Subscribers on one thread share one through its clones, so that it stays in the CPU cache.
/// The next of them that reports includes the samples of all.
#[derive(Clone, Default)]
pub struct DeliveryRecorder(Arc<Mutex<Deliveries>>);

#[derive(Default)]
struct Deliveries {
    times: DenseHistogram,
    /// The second of publication, the number of samples and the largest, in ascending order of seconds.
    seconds: Vec<(u64, u64, Micros)>,
}

impl DeliveryRecorder {
    #[inline]
    pub(super) fn record_delivery(&self, published_at: Micros, now: Micros) {
        let (deliveries, delay, second) =
            (&mut *self.lock(), now.saturating_sub(published_at), published_at / SECOND);
        deliveries.times.record(delay);
        let index = deliveries.seconds.iter().rposition(|entry| entry.0 <= second);
        match index.map(|index| &mut deliveries.seconds[index]).filter(|entry| entry.0 == second) {
            Some((_, count, max_delay)) => (*count, *max_delay) = (*count + 1, delay.max(*max_delay)),
            None => deliveries.seconds.insert(index.map_or(0, |index| index + 1), (second, 1, delay)),
        }
    }

    pub(super) fn move_samples(&self, report: &mut PartialReport) {
        let Deliveries { times, seconds } = std::mem::take(&mut *self.lock());
        report.delivery_times.merge(times.into());
        for (second, frame_count, max_delay) in seconds {
            report.get_second(second * SECOND).add_frames(frame_count, max_delay);
        }
    }

    #[inline]
    fn lock(&self) -> MutexGuard<'_, Deliveries> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
