//! The reader-writer lock of a relay's state (`journal/section-schedule.md`).
//!
//! Workers hold it shared, and every other use is an exclusive section. A worker never blocks in it, because the lock
//! could then pass to a thread that has no processor core. The request count only affects the order of the holders.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use trackmesh_proto::Timestamp;
use trackmesh_transport::read_clock;

use super::poller::Notifier;

/// A request sleeps after this time.
const MAX_SPIN_DURATION: Duration = Duration::from_micros(500);
/// A section that is this late waits without a timeout. The workers that it blocks free cores for the preempted ones.
const MAX_SECTION_DELAY: Duration = Duration::from_millis(10);

/// A sum of durations, to which any thread adds.
#[derive(Default)]
pub(super) struct DurationCounter(AtomicU64);

impl DurationCounter {
    pub fn add(&self, duration: Duration) {
        self.0.fetch_add(duration.as_micros() as u64, Relaxed);
    }

    pub fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

pub(super) struct RelayLock<T> {
    /// The threads that wait for an exclusive section.
    request_count: AtomicUsize,
    /// The time for which workers have waited for sections.
    pub shared_wait: DurationCounter,
    /// The time for which sections have waited.
    pub exclusive_wait: DurationCounter,
    /// The threads that sleep until the lock is available.
    waiters: Mutex<Vec<Arc<Notifier>>>,
    /// It is boxed so that its cache line is not that of `request_count`, which workers read after each step.
    state: Box<RwLock<T>>,
}

impl<T> RelayLock<T> {
    pub fn new(state: T) -> Self {
        let (request_count, shared_wait, exclusive_wait, waiters) = Default::default();
        Self { request_count, shared_wait, exclusive_wait, waiters, state: Box::new(RwLock::new(state)) }
    }

    /// Returns whether a worker should release the lock.
    #[inline]
    pub fn is_requested(&self) -> bool {
        self.request_count.load(Relaxed) > 0
    }

    pub fn is_available(&self) -> bool {
        !self.is_requested() && !self.state.is_locked_exclusive()
    }

    pub fn try_lock_shared(&self, spin_duration: Duration) -> Option<RwLockReadGuard<'_, T>> {
        let try_lock = || if self.is_requested() { None } else { self.state.try_read() };
        try_lock().or_else(|| {
            let start = read_clock();
            let guard = spin_until(start + spin_duration, try_lock);
            self.shared_wait.add(read_clock().duration_since(start));
            guard
        })
    }

    /// Has `notifier` called when the present request or section ends. Returns false if there is none.
    pub fn try_add_waiter(&self, notifier: &Arc<Notifier>) -> bool {
        let mut waiters = self.waiters.lock();
        let is_available = self.is_available();
        if !is_available && !waiters.iter().any(|waiter| Arc::ptr_eq(waiter, notifier)) {
            waiters.push(notifier.clone());
        }
        !is_available
    }

    /// Must follow the release of an exclusive guard.
    pub fn wake_waiters(&self) {
        let waiters = std::mem::take(&mut *self.waiters.lock());
        waiters.iter().for_each(|waiter| waiter.notify());
    }

    pub fn lock_exclusive(&self) -> RwLockWriteGuard<'_, T> {
        self.request_exclusive(Timestamp::MAX).expect("the request has no deadline")
    }

    /// Returns `None` after `timeout`, unless the section has been due since `due_at` for too long. The workers then continue.
    pub fn try_lock_exclusive(
        &self,
        due_at: Timestamp,
        timeout: Duration,
    ) -> Option<RwLockWriteGuard<'_, T>> {
        match read_clock() {
            now if now >= due_at + MAX_SECTION_DELAY => Some(self.lock_exclusive()),
            _ if timeout.is_zero() => None,
            now => self.request_exclusive(now + timeout),
        }
    }

    fn request_exclusive(&self, deadline: Timestamp) -> Option<RwLockWriteGuard<'_, T>> {
        let try_lock = || if self.state.is_locked() { None } else { self.state.try_write() };
        try_lock().or_else(|| {
            let start = read_clock();
            self.request_count.fetch_add(1, Relaxed);
            let guard =
                spin_until(deadline.min(start + MAX_SPIN_DURATION), try_lock).or_else(|| match deadline {
                    Timestamp::MAX => Some(self.state.write()),
                    _ => self.state.try_write_for(deadline.duration_since(read_clock())),
                });
            self.request_count.fetch_sub(1, Relaxed);
            self.exclusive_wait.add(read_clock().duration_since(start));
            if guard.is_none() {
                self.wake_waiters();
            }
            guard
        })
    }
}

fn spin_until<T>(deadline: Timestamp, try_lock: impl Fn() -> Option<T>) -> Option<T> {
    loop {
        (0..16).for_each(|_| std::hint::spin_loop());
        let guard = try_lock();
        if guard.is_some() || read_clock() >= deadline {
            return guard;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_that_times_out_does_not_block_other_workers() {
        let lock = RelayLock::new(());
        let _preempted_holder = lock.state.read();

        assert!(
            lock.try_lock_exclusive(read_clock() + Duration::from_secs(3600), 2 * MAX_SPIN_DURATION)
                .is_none()
        );

        assert!(!lock.is_requested() && lock.state.try_read().is_some());
    }

    #[test]
    fn worker_that_sleeps_during_a_section_is_woken_without_the_lock() {
        let (lock, mut poller) = (RelayLock::new(()), crate::io::poller::Poller::new().unwrap());
        assert!(!lock.try_add_waiter(&poller.notifier));
        let section = lock.lock_exclusive();
        assert!(lock.try_lock_shared(Duration::ZERO).is_none() && lock.try_add_waiter(&poller.notifier));

        drop(section);
        lock.wake_waiters();

        let (start, timeout) = (read_clock(), Duration::from_secs(60));
        poller.poll_events(timeout);
        assert!(read_clock() < start + timeout && !lock.state.is_locked());
    }
}
