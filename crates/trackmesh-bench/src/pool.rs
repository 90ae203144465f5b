//! Threads that each run their own Tokio runtime, so that a client's tasks share one core's cache.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Handle, Runtime};

/// A busy thread looks for input this often, as a network card coalesces its interrupts. On loopback, waking it for
/// each write would cost the writer more than the write. The wait counts in every measured time.
const MIN_WAKE_INTERVAL: Duration = Duration::from_micros(500);
/// So many wake-ups may come sooner, so a thread at light load never waits.
const MAX_WAKE_BURST: u32 = 40;

/// A saturated thread must finish the tasks of one poll before the next. Otherwise its queue of 256 overflows into
/// another that is rarely served, and some clients do not run for seconds.
const MAX_IO_EVENT_COUNT: usize = 64;
const TASKS_PER_IO_POLL: u32 = 1_024;

/// Dropping the pool cancels its tasks.
pub(crate) struct RuntimePool {
    thread_name: String,
    max_thread_count: usize,
    runtimes: Vec<Runtime>,
    selection_count: usize,
}

impl RuntimePool {
    pub fn new(thread_name: &str, max_thread_count: usize) -> Self {
        Self { thread_name: thread_name.into(), max_thread_count, runtimes: Vec::new(), selection_count: 0 }
    }

    /// Returns the runtimes in round-robin order, and starts each on first use.
    pub fn select_runtime(&mut self) -> Result<Handle> {
        let index = self.selection_count % self.max_thread_count;
        if index == self.runtimes.len() {
            // Only this scheduler runs a woken task next, so that a client's events are checked while they are cached.
            let mut builder = Builder::new_multi_thread();
            builder
                .worker_threads(1)
                .thread_name(&self.thread_name)
                .max_io_events_per_tick(MAX_IO_EVENT_COUNT)
                .event_interval(TASKS_PER_IO_POLL)
                .on_thread_park(limit_wake_rate)
                .enable_all();
            self.runtimes.push(builder.build().context("cannot start a runtime")?);
        }
        self.selection_count += 1;
        Ok(self.runtimes[index].handle().clone())
    }
}

impl Drop for RuntimePool {
    fn drop(&mut self) {
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
}

/// Runs whenever a thread has no more work. It is a token bucket of wake-ups.
pub(crate) fn limit_wake_rate() {
    thread_local! {
        static NEXT_WAKE_AT: Cell<Instant> = Cell::new(Instant::now());
    }
    let now = Instant::now();
    let wake_at = NEXT_WAKE_AT.get().max(now) + MIN_WAKE_INTERVAL;
    NEXT_WAKE_AT.set(wake_at);
    std::thread::sleep(wake_at.saturating_duration_since(now + MIN_WAKE_INTERVAL * MAX_WAKE_BURST));
}
