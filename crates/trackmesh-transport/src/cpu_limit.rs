//! The CPU time that this process may use.

use std::path::Path;

use crate::cgroup::{list_cgroup_directories, read_number, read_text};

/// Returns the least of the cores on which this process may run and the quotas of its cgroup and its ancestors.
/// Unlike [`std::thread::available_parallelism`], it does not round a quota of 1.9 cores down to 1.
pub fn read_cpu_limit() -> f64 {
    read_quota_below(Path::new("/")).unwrap_or(f64::MAX).min(count_allowed_cores() as f64)
}

fn count_allowed_cores() -> usize {
    #[cfg(target_os = "linux")]
    if let Ok(cores) = nix::sched::sched_getaffinity(nix::unistd::Pid::this()) {
        return (0..nix::sched::CpuSet::count()).filter(|index| cores.is_set(*index) == Ok(true)).count();
    }
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn read_quota_below(root: &Path) -> Option<f64> {
    list_cgroup_directories(root, "cpu").iter().filter_map(|directory| read_quota(directory)).reduce(f64::min)
}

fn read_quota(directory: &Path) -> Option<f64> {
    let (quota, period) = match read_text(directory, "cpu.max").trim().split_once(' ') {
        Some((quota, period)) => (quota.parse().ok()?, period.parse().ok()?),
        None => (read_number(directory, "cpu.cfs_quota_us")?, read_number(directory, "cpu.cfs_period_us")?),
    };
    Some(quota as f64 / period as f64).filter(|core_count| core_count.is_normal())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cgroup::create_file_tree;

    #[test]
    fn reads_the_least_fractional_quota_of_either_version() {
        let unified = create_file_tree(&[
            ("proc/self/mountinfo", "1 0 0:1 / /cgroup rw shared:4 - cgroup2 cgroup2 rw\n"),
            ("proc/self/cgroup", "0::/media.slice/gateway.service\n"),
            ("cgroup/cpu.max", "400000 100000\n"),
            ("cgroup/media.slice/cpu.max", "190000 100000\n"),
            ("cgroup/media.slice/gateway.service/cpu.max", "max 100000\n"),
        ]);
        let legacy = create_file_tree(&[
            ("proc/self/mountinfo", "1 0 0:1 /pod /cpu rw - cgroup cgroup rw,cpu,cpuacct\n"),
            ("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/pod/gateway\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/gateway/cpu.cfs_quota_us", "25000\n"),
            ("cpu/gateway/cpu.cfs_period_us", "50000\n"),
        ]);

        let quotas = [unified, legacy, create_file_tree(&[])].map(|root| read_quota_below(root.path()));

        assert_eq!(quotas, [Some(1.9), Some(0.5), None]);
    }
}
