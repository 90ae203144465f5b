//! Divides `--cache-mib` between the groups of encoders and those that are kept for viewers.
//!
//! An encoder's frame is cached twice: by the MoQ library until it has been copied, and by the mesh's publisher until
//! no break can lose it. Either may have to hold a whole break. Encoders come first, since all viewers depend on them.

use std::ops::Deref;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use moq_net::cache::{self, Pool};
use parking_lot::Mutex;
use trackmesh::Publisher;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// The share of the budget that each of the two caches of encoders may use. Viewers get what those leave.
const ENCODER_CACHE_SHARE: f64 = 3.0 / 8.0;
/// The weight of the previous estimate of a rate, at each update.
const RATE_SMOOTHING: f64 = 0.8;

/// What a session adds to the heap, roughly.
const SESSION_BYTES: u64 = 128 << 10;
/// Free memory is returned to the system once the use has fallen by this much, and by a quarter.
const MIN_RELEASED_BYTES: u64 = 16 << 20;

pub(crate) struct MemoryBudget {
    total_bytes: u64,
    pub viewer_pool: Pool,
    pub encoder_pool: Pool,
    encoders: Mutex<Vec<Encoder>>,
    /// What all caches held at the last update.
    used_bytes: AtomicU64,
}

/// The publisher of one encoder's session.
pub(crate) struct MeteredPublisher {
    publisher: Publisher,
    /// Payload since the last update.
    written_bytes: AtomicU64,
}

impl MeteredPublisher {
    pub(crate) fn record_write(&self, byte_count: usize) {
        self.written_bytes.fetch_add(byte_count as u64, Relaxed);
    }
}

impl Deref for MeteredPublisher {
    type Target = Publisher;

    fn deref(&self) -> &Publisher {
        &self.publisher
    }
}

struct Encoder {
    publisher: Weak<MeteredPublisher>,
    /// In bytes per second. `None` before the first write.
    rate: Option<f64>,
}

/// One publisher's rate in bytes per second, and the bytes in its cache.
type CacheUsage = (f64, u64);

impl MemoryBudget {
    pub(crate) fn new(total_bytes: u64) -> Self {
        let create_pool = |bytes| {
            Pool::new(cache::Config::default().with_capacity(bytes).with_expiry(cache::DEFAULT_EXPIRY))
        };
        Self {
            total_bytes,
            viewer_pool: create_pool(total_bytes),
            encoder_pool: create_pool((total_bytes as f64 * ENCODER_CACHE_SHARE) as u64),
            encoders: Mutex::default(),
            used_bytes: AtomicU64::new(0),
        }
    }

    /// Returns the limit of all publishers' caches together.
    pub(crate) fn get_publisher_bytes(&self) -> u64 {
        (self.total_bytes as f64 * ENCODER_CACHE_SHARE) as u64
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Sets the cache limit of `publisher` for as long as the result exists.
    pub(crate) fn register_publisher(&self, publisher: Publisher) -> Arc<MeteredPublisher> {
        let publisher = Arc::new(MeteredPublisher { publisher, written_bytes: AtomicU64::new(0) });
        self.encoders.lock().push(Encoder { publisher: Arc::downgrade(&publisher), rate: None });
        publisher
    }

    /// Returns the rate of all encoders, in bytes per second.
    fn update_limits(&self, elapsed: Duration) -> f64 {
        let (mut publishers, mut usages) = (Vec::new(), Vec::new());
        self.encoders.lock().retain_mut(|encoder| {
            let Some(metered) = encoder.publisher.upgrade() else { return false };
            let rate = metered.written_bytes.swap(0, Relaxed) as f64 / elapsed.as_secs_f64();
            encoder.rate = match encoder.rate {
                Some(old_rate) => Some(RATE_SMOOTHING * old_rate + (1.0 - RATE_SMOOTHING) * rate),
                None => (rate > 0.0).then_some(rate),
            };
            let cached_bytes = metered.publisher.get_metrics().gauges.get("cache_bytes").copied();
            usages.push((encoder.rate.unwrap_or(0.0), cached_bytes.unwrap_or(0)));
            publishers.push(metered);
            true
        });
        for (metered, limit) in publishers.iter().zip(divide_cache(self.get_publisher_bytes(), &usages)) {
            metered.publisher.set_cache_bytes(limit.try_into().unwrap_or(usize::MAX));
        }
        let encoder_bytes = self.encoder_pool.used() + usages.iter().map(|(_, bytes)| bytes).sum::<u64>();
        self.viewer_pool.resize(self.total_bytes - encoder_bytes.min(2 * self.get_publisher_bytes()));
        self.used_bytes.store(encoder_bytes + self.viewer_pool.used(), Relaxed);
        usages.iter().map(|(rate, _)| rate).sum()
    }
}

/// Returns limits with which all publishers hold the same duration. Until the next update, each may also use all that
/// is free, and has at least a small part of `total_bytes`, so that a track's start is not lost.
fn divide_cache(total_bytes: u64, usages: &[CacheUsage]) -> impl Iterator<Item = u64> {
    let total_rate = usages.iter().map(|(rate, _)| rate).sum::<f64>().max(1.0);
    let free_bytes = total_bytes.saturating_sub(usages.iter().map(|(_, bytes)| bytes).sum());
    let min_bytes = total_bytes / usages.len().max(1) as u64 / 2;
    usages.iter().map(move |(rate, cached_bytes)| {
        let share = (total_bytes as f64 * rate / total_rate) as u64;
        let is_nearly_full = free_bytes < total_bytes / 4;
        share.max(min_bytes).max(if is_nearly_full { 0 } else { cached_bytes + free_bytes })
    })
}

/// Returns glibc's free pages to the system. By itself it returns only those at the top of a heap.
fn release_free_memory() {
    // SAFETY: `malloc_trim` takes no pointer, and may be called from any thread at any time.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "no safe wrapper of `malloc_trim` is maintained")]
    let _ = unsafe { nix::libc::malloc_trim(0) };
}

/// Applies the budget, returns memory after a peak, and warns while it holds less than one retention of the encoders' frames.
pub(crate) async fn follow_memory(
    budget: &MemoryBudget,
    retention: Duration,
    count_sessions: impl Fn() -> usize,
) {
    let (mut warning_time, mut peak_bytes, mut is_release_due) = (None::<Instant>, 0, false);
    loop {
        let start_time = Instant::now();
        tokio::time::sleep(UPDATE_INTERVAL).await;
        let rate = budget.update_limits(start_time.elapsed());
        let used_bytes = budget.get_used_bytes() + SESSION_BYTES * count_sessions() as u64;
        // It is due one interval after the fall, when closed connections have been freed too.
        if std::mem::take(&mut is_release_due) {
            tokio::task::spawn_blocking(release_free_memory);
        }
        peak_bytes = used_bytes.max(peak_bytes);
        if peak_bytes - used_bytes >= MIN_RELEASED_BYTES.max(peak_bytes / 4) {
            (peak_bytes, is_release_due) = (used_bytes, true);
        }
        let required_bytes = rate * retention.as_secs_f64() / ENCODER_CACHE_SHARE;
        if required_bytes > budget.total_bytes as f64
            && warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
        {
            warning_time = Some(Instant::now());
            tracing::warn!(
                encoder_mbit_s = (rate * 8e-6) as u64,
                retention_ms = retention.as_millis() as u64,
                required_mib = (required_bytes as u64).div_ceil(1 << 20),
                "the cache holds less than one retention, so a break can lose frames; raise `--cache-mib`"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_encoder_may_use_the_whole_cache() {
        assert!(divide_cache(1000, &[(50.0, 0)]).eq([1000]));
        assert!(divide_cache(1000, &[(50.0, 990)]).eq([1000]));
    }

    #[test]
    fn full_cache_holds_the_same_duration_of_each_encoder() {
        assert!(divide_cache(1000, &[(70.0, 500), (30.0, 500)]).eq([700, 300]));
    }

    #[test]
    fn new_encoder_has_room_for_its_first_frames() {
        assert!(divide_cache(1000, &[(70.0, 100), (0.0, 0)]).eq([1000, 900]));
        assert!(divide_cache(1000, &[(70.0, 1000), (0.0, 0)]).eq([1000, 250]));
    }
}
