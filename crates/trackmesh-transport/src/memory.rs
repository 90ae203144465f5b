//! The memory that this process may use, and the default cache size that follows from it
//! (`journal/cache-size.md`).

use std::path::Path;

use trackmesh_engine::Limits;

use crate::cgroup::{list_cgroup_directories, read_number, read_text};

/// The rest is for tables, socket buffers, allocator overhead and the host's other processes.
const MEMORY_TO_CACHE_RATIO: u64 = 4;

/// Returns the default `cache_bytes`: a quarter of [`read_memory_limit`], or 1 GiB if that is unknown.
/// It is a bound and reserves nothing, so many small processes can share a host.
pub fn compute_default_cache_bytes() -> usize {
    let share = read_memory_limit().and_then(|limit| usize::try_from(limit / MEMORY_TO_CACHE_RATIO).ok());
    share.unwrap_or(Limits::default().cache_bytes)
}

/// Returns the least of the physical memory and the limits of this process's cgroup and its
/// ancestors, in bytes. Returns `None` on a system without Linux's `/proc`.
pub fn read_memory_limit() -> Option<u64> {
    read_limit_below(Path::new("/"))
}

fn read_limit_below(root: &Path) -> Option<u64> {
    let directories = list_cgroup_directories(root, "memory");
    directories
        .iter()
        .filter_map(|directory| read_cgroup_limit(directory))
        .chain(read_physical_memory(root))
        .min()
}

fn read_physical_memory(root: &Path) -> Option<u64> {
    read_field(root, "proc/meminfo", "MemTotal:")?.checked_mul(1024)
}

/// Version 1 also reports the limit of ancestors that a container cannot see.
fn read_cgroup_limit(directory: &Path) -> Option<u64> {
    let limits =
        ["memory.max", "memory.high", "memory.limit_in_bytes"].map(|name| read_number(directory, name));
    limits
        .into_iter()
        .flatten()
        .chain(read_field(directory, "memory.stat", "hierarchical_memory_limit "))
        .min()
}

/// Returns the number that follows `key` at the start of a line.
fn read_field(directory: &Path, file_name: &str, key: &str) -> Option<u64> {
    read_text(directory, file_name)
        .lines()
        .find_map(|line| line.strip_prefix(key)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cgroup::create_file_tree;

    const MEMINFO: (&str, &str) = ("proc/meminfo", "MemTotal:        8192 kB\nMemFree:  1 kB\n");
    const MOUNTS: (&str, &str) = (
        "proc/self/mountinfo",
        "1 0 0:1 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw\n\
         2 0 0:2 /docker/1f /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n",
    );

    fn read_limit_from(files: &[(&str, &str)]) -> Option<u64> {
        read_limit_below(create_file_tree(&[&[MOUNTS], files].concat()).path())
    }

    #[test]
    fn takes_the_least_of_physical_memory_and_every_ancestor_cgroup() {
        let service = ("proc/self/cgroup", "0::/media.slice/relay.service\n");
        let unlimited = ("sys/fs/cgroup/media.slice/relay.service/memory.max", "max\n");
        let slice_limit = ("sys/fs/cgroup/media.slice/memory.max", "4096\n");
        let container = ("proc/self/cgroup", "5:cpu,cpuacct:/docker/1f\n4:memory:/docker/1f\n");
        let container_limit = ("sys/fs/cgroup/memory/memory.limit_in_bytes", "2048\n");

        assert_eq!(read_limit_from(&[]), None);
        assert_eq!(read_limit_from(&[MEMINFO, service, unlimited]), Some(8 << 20));
        assert_eq!(read_limit_from(&[MEMINFO, service, unlimited, slice_limit]), Some(4096));
        assert_eq!(read_limit_from(&[MEMINFO, container, container_limit]), Some(2048));
    }

    #[test]
    fn finds_an_ancestor_inside_or_outside_a_mounted_subtree() {
        let nested = ("proc/self/cgroup", "4:memory:/docker/1f/media/relay\n");
        let inner_limit = ("sys/fs/cgroup/memory/media/memory.limit_in_bytes", "2048\n");
        let outer_limit = ("sys/fs/cgroup/memory/memory.stat", "rss 1\nhierarchical_memory_limit 1024\n");

        assert_eq!(read_limit_from(&[MEMINFO, nested, inner_limit]), Some(2048));
        assert_eq!(read_limit_from(&[MEMINFO, nested, outer_limit]), Some(1024));
    }

    #[test]
    fn follows_a_shared_hierarchy_at_any_mount_point() {
        let mounts =
            ("proc/self/mountinfo", r"2 0 0:2 /a\134x2db /my\040cgroup rw - cgroup none rw,cpu,memory");
        let (member, limit) =
            (("proc/self/cgroup", r"4:cpu,memory:/a\x2db/relay"), ("my cgroup/memory.limit_in_bytes", "512"));

        assert_eq!(read_limit_from(&[MEMINFO, mounts, member, limit]), Some(512));
    }
}
