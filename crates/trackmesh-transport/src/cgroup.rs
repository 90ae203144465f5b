//! Locates the cgroups whose limits apply to this process, in version 1 and 2 hierarchies.

use std::fs;
use std::path::{Path, PathBuf};

/// Returns the directories of this process's cgroup for `controller`, and of its visible ancestors.
/// `root` is `/` except in tests.
pub(crate) fn list_cgroup_directories(root: &Path, controller: &str) -> Vec<PathBuf> {
    let [memberships, mounts] = ["proc/self/cgroup", "proc/self/mountinfo"].map(|name| read_text(root, name));
    let has_controller = |names: &str| names.split(',').any(|name| name == controller);
    let list_directories = |mount: &str| {
        // See proc_pid_mountinfo(5) and cgroups(7).
        let (mount, file_system) = mount.split_once(" - ")?;
        let [_, _, _, mount_root, mount_point, ..] = Vec::from_iter(mount.split(' '))[..] else {
            return None;
        };
        let is_unified = match Vec::from_iter(file_system.split(' '))[..] {
            ["cgroup2", ..] => true,
            ["cgroup", _, options] if has_controller(options) => false,
            _ => return None,
        };
        let (_, cgroup) = memberships
            .lines()
            .filter_map(|membership| membership.split_once(':')?.1.split_once(':'))
            .find(|(names, _)| if is_unified { names.is_empty() } else { has_controller(names) })?;
        // A container mounts only a subtree of the hierarchy.
        let cgroup = Path::new(cgroup).strip_prefix(unescape_path(mount_root)).ok()?;
        let mount_point = root.join(unescape_path(mount_point).trim_start_matches('/'));
        Some(Vec::from_iter(cgroup.ancestors().map(|ancestor| mount_point.join(ancestor))))
    };
    mounts.lines().filter_map(list_directories).flatten().collect()
}

/// Reverses the octal escapes of `mountinfo`. systemd's unit names contain backslashes.
fn unescape_path(path: &str) -> String {
    path.replace(r"\040", " ").replace(r"\134", r"\")
}

/// Returns an empty string if the file cannot be read.
pub(crate) fn read_text(directory: &Path, file_name: &str) -> String {
    fs::read_to_string(directory.join(file_name)).unwrap_or_default()
}

/// Returns `None` for a missing file, and for the `max` and `-1` that mean no limit.
pub(crate) fn read_number(directory: &Path, file_name: &str) -> Option<u64> {
    read_text(directory, file_name).trim().parse().ok()
}

/// Returns a directory with `files`, each of which is a relative path and its content.
#[cfg(test)]
pub(crate) fn create_file_tree(files: &[(&str, &str)]) -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    for (name, content) in files {
        let path = root.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
    root
}
