//! Cores that all relays and clients of a plan share, and busy loops that compete for them.

use std::sync::Arc;
use std::{fs, hint, thread};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const CALLING_THREAD: Pid = Pid::from_raw(0);

pub struct SharedCores {
    cores: CpuSet,
    /// The busy loops run until this is dropped.
    busy_loop_guard: Arc<()>,
}

impl SharedCores {
    /// Selects the last `core_count` cores that this process may use.
    pub fn new(core_count: usize) -> Result<Self> {
        let (allowed_cores, mut cores) = (sched_getaffinity(CALLING_THREAD)?, CpuSet::new());
        let indices = (0..CpuSet::count()).rev().filter(|&index| allowed_cores.is_set(index) == Ok(true));
        indices.take(core_count).try_for_each(|index| cores.set(index))?;
        Ok(Self { cores, busy_loop_guard: Arc::default() })
    }

    /// Restricts every thread of the process `pid` to the cores. Its later threads inherit that.
    pub fn pin_process(&self, pid: Pid) -> Result<()> {
        for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread_id = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            match sched_setaffinity(thread_id, &self.cores) {
                // The thread has exited.
                Err(Errno::ESRCH) => {}
                result => {
                    result.with_context(|| format!("cannot set the CPU affinity of thread {thread_id}"))?
                }
            }
        }
        Ok(())
    }

    pub fn start_busy_loops(&self, thread_count: usize) {
        for _ in 0..thread_count {
            let (cores, guard) = (self.cores, Arc::downgrade(&self.busy_loop_guard));
            thread::spawn(move || {
                sched_setaffinity(CALLING_THREAD, &cores).expect("this process may use `cores`");
                while guard.strong_count() > 0 {
                    hint::spin_loop();
                }
            });
        }
    }

    pub fn stop_busy_loops(&mut self) {
        self.busy_loop_guard = Arc::default();
    }
}
