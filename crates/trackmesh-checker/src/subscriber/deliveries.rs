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

/// One subscriber's samples on their way to a recorder. The frames of one read take its lock once.
#[derive(Default)]
pub(super) struct DeliveryBuffer {
    pub recorder: DeliveryRecorder,
    delivered_at: Micros,
    sample_count: usize,
    publication_times: [Micros; 12],
}

impl DeliveryBuffer {
    #[inline]
    pub fn record_delivery(&mut self, published_at: Micros, now: Micros) {
        if now != self.delivered_at || self.sample_count == self.publication_times.len() {
            self.flush_samples();
        }
        (self.delivered_at, self.publication_times[self.sample_count]) = (now, published_at);
        self.sample_count += 1;
    }

    pub fn move_samples(&mut self, report: &mut PartialReport) {
        self.flush_samples();
        self.recorder.move_samples(report);
    }

    fn flush_samples(&mut self) {
        let mut deliveries = self.recorder.lock();
        for published_at in &self.publication_times[..std::mem::take(&mut self.sample_count)] {
            deliveries.record_delivery(*published_at, self.delivered_at);
        }
    }
}

impl Deliveries {
    #[inline]
    fn record_delivery(&mut self, published_at: Micros, now: Micros) {
        let (delay, second) = (now.saturating_sub(published_at), published_at / SECOND);
        self.times.record(delay);
        let index = self.seconds.iter().rposition(|entry| entry.0 <= second);
        match index.map(|index| &mut self.seconds[index]).filter(|entry| entry.0 == second) {
            Some((_, count, max_delay)) => (*count, *max_delay) = (*count + 1, delay.max(*max_delay)),
            None => self.seconds.insert(index.map_or(0, |index| index + 1), (second, 1, delay)),
        }
    }
}

impl DeliveryRecorder {
    fn move_samples(&self, report: &mut PartialReport) {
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
