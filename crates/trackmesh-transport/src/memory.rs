//! The memory that this process may use, and the default cache size that follows from it
//! (`journal/cache-size.md`).

use std::fs;
use std::path::Path;

use trackmesh_proto::Limits;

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
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let cgroup_limits = memberships.lines().filter_map(|membership| read_cgroup_limit(root, membership));
    cgroup_limits.chain(read_physical_memory(root)).min()
}

fn read_physical_memory(root: &Path) -> Option<u64> {
    let text = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"))?;
    value.trim().parse::<u64>().ok()?.checked_mul(1024)
}

/// `membership` is a line of `/proc/self/cgroup`. A container may have its own cgroup mounted as the
/// root of the hierarchy, which is the last ancestor.
fn read_cgroup_limit(root: &Path, membership: &str) -> Option<u64> {
    let (controllers, cgroup) = membership.split_once(':')?.1.split_once(":/")?;
    let (mount_point, file_names): (_, &[_]) = match controllers {
        "" => ("sys/fs/cgroup", &["memory.max", "memory.high"]),
        "memory" => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"]),
        _ => return None,
    };
    let directories = Path::new(cgroup).ancestors().map(|ancestor| root.join(mount_point).join(ancestor));
    directories
        .flat_map(|directory| file_names.iter().map(move |name| directory.join(name)))
        .filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok())
        .min()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMINFO: (&str, &str) = ("proc/meminfo", "MemTotal:        8192 kB\nMemFree:  1 kB\n");

    fn read_limit_from(files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (name, content) in files {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        read_limit_below(root.path())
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
}
