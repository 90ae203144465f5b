//! Threads that each run their own Tokio runtime, so that a client's tasks share one core's cache.

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Handle, Runtime};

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
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(1).thread_name(&self.thread_name).enable_all();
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
