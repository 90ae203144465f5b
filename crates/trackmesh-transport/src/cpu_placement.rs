//! Separates two threads that the kernel keeps on one core.
//!
//! Where no core is idle, even if only for work of the lowest priority, Linux runs a thread on the core of its waker.
//! Two threads that wake each other then take turns on that core for good (`journal/threads.md`).

#[cfg(target_os = "linux")]
use nix::sched::{sched_getaffinity, sched_getcpu, sched_setaffinity};

/// Returns the core of the calling thread, where the system tells it.
pub fn get_current_core() -> Option<usize> {
    cfg_select! {
        target_os = "linux" => sched_getcpu().ok(),
        _ => None,
    }
}

/// Moves the calling thread to another of its cores, if it runs on `core`. Its affinity is the same afterwards.
pub fn leave_core(core: usize) {
    #[cfg(target_os = "linux")]
    if let thread = nix::unistd::Pid::from_raw(0)
        && get_current_core() == Some(core)
        && let Ok(allowed_cores) = sched_getaffinity(thread)
        && let mut other_cores = allowed_cores
        // The second call fails if there is no other core.
        && other_cores.unset(core).and_then(|()| sched_setaffinity(thread, &other_cores)).is_ok()
    {
        let _ = sched_setaffinity(thread, &allowed_cores);
    }
}
