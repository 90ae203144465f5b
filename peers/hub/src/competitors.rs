//! Busy loops that take a share of each of the hub's cores, as other tenants of a host do.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sched::sched_setaffinity;
use nix::time::{ClockId, clock_gettime};
use nix::unistd::Pid;

use crate::usage::build_cpu_set;

/// The CPU time of one burst.
const BURST_DURATION: Duration = Duration::from_millis(3);

/// Dropping it ends the loops.
pub struct Competitors {
    _owner: Arc<()>,
}

impl Competitors {
    pub fn start(cores: &[usize], percent: u32) -> Result<Self> {
        let owner = Arc::new(());
        for &core in cores.iter().filter(|_| percent > 0) {
            let (cores, owner) = (build_cpu_set(&[core])?, Arc::downgrade(&owner));
            std::thread::Builder::new().name("competitor".into()).spawn(move || {
                sched_setaffinity(Pid::from_raw(0), &cores).expect("the hub may use this core");
                run_bursts(&owner, BURST_DURATION * 100 / percent);
            })?;
        }
        Ok(Self { _owner: owner })
    }
}

/// The intervals between bursts are random, so that the cores lose their time independently.
fn run_bursts(owner: &Weak<()>, mean_interval: Duration) {
    let read_cpu_time =
        || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("the clock exists"));
    let mut next_burst_at = Instant::now();
    while owner.strong_count() > 0 {
        next_burst_at += mean_interval.mul_f64(0.5 + fastrand::f64());
        std::thread::sleep(next_burst_at.saturating_duration_since(Instant::now()));
        let end = read_cpu_time() + BURST_DURATION;
        while read_cpu_time() < end {}
    }
}
