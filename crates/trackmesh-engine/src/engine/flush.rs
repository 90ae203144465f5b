//! Connects the [`crate::flush::FlushQueue`] to the timers and the driver.

use super::{Engine, Role};
use crate::CpuLoad;
use crate::cpu_monitor::SAMPLE_INTERVAL;
use crate::timer::Timer;

impl<R: Role> Engine<R> {
    /// Marks the sessions whose waiting output is due as writable, and sets the timer for the others.
    #[inline]
    pub(super) fn flush_deferred_output(&mut self) {
        let context = &mut self.node.context;
        if context.deferred.needs_flush() {
            match context.deferred.flush_sessions(&context.timers, &mut context.urgent) {
                Some(deadline) => context.timer_table.set(Timer::Flush, deadline),
                None => context.timer_table.stop(Timer::Flush),
            }
        }
    }

    /// Ignores a sample that is too early to show the effect of the last one, as another thread's may be.
    #[inline]
    pub fn set_cpu_load(&mut self, load: CpuLoad) {
        if load.sampled_at >= self.cpu_sampled_at + SAMPLE_INTERVAL {
            self.cpu_sampled_at = load.sampled_at;
            let interval = self.role.get_batch_interval(&self.node);
            self.node.context.deferred.set_batch_interval(interval, R::IS_CLIENT);
            self.node.context.deferred.set_cpu_load(load, self.role.count_links(), self.node.sessions.len());
            self.node.context.local_health.set_cpu_load(load);
            self.node.context.joins.history.load =
                self.node.context.local_health.measure_load(self.node.now());
            self.update(load.sampled_at, |role, node| role.handle_cpu_load(node, load));
        }
    }
}
