//! How long a database in memory may grow.

use std::fs;
use std::path::Path;

/// A database in memory may take half of the system's available memory, or this many bytes if that is more.
const MIN_MEMORY_LIMIT: u64 = 1 << 30;

/// The names in one version of Linux's control groups.
struct CgroupVersion {
    /// As in `/proc/self/cgroup`, and the subdirectory of `/sys/fs/cgroup`.
    controller: &'static str,
    limit_file_name: &'static str,
    /// The keys in `memory.stat` of what the kernel cannot reclaim without swapping.
    usage_keys: [&'static str; 2],
}

const CGROUP_VERSIONS: [CgroupVersion; 2] = [
    CgroupVersion { controller: "", limit_file_name: "memory.max", usage_keys: ["anon", "shmem"] },
    CgroupVersion {
        controller: "memory",
        limit_file_name: "memory.limit_in_bytes",
        usage_keys: ["total_rss", "total_shmem"],
    },
];

/// The most bytes of a database in memory. `root` has `proc` and `sys`.
pub(super) fn compute_memory_limit(root: &Path) -> u64 {
    let available_bytes = read_value(&root.join("proc/meminfo"), "MemAvailable:").unwrap_or(0) << 10;
    // The kernel kills a process at its cgroup's limit, and the rest of the node needs memory too.
    let cgroup_limits = CGROUP_VERSIONS.iter().filter_map(|version| version.read_available_bytes(root));
    cgroup_limits.map(|bytes| bytes / 4 * 3).fold((available_bytes / 2).max(MIN_MEMORY_LIMIT), u64::min)
}

impl CgroupVersion {
    /// The least that the limits of this process's cgroup and its ancestors leave.
    fn read_available_bytes(&self, root: &Path) -> Option<u64> {
        let memberships = fs::read_to_string(root.join("proc/self/cgroup")).ok()?;
        let path = memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|name| name == self.controller).then_some(Path::new(path))
        })?;
        let read_group = |path| {
            let directory = root.join("sys/fs/cgroup").join(self.controller).join(path);
            let limit_bytes: u64 =
                fs::read_to_string(directory.join(self.limit_file_name)).ok()?.trim().parse().ok()?;
            let usage =
                self.usage_keys.iter().filter_map(|key| read_value(&directory.join("memory.stat"), key));
            Some(limit_bytes.saturating_sub(usage.sum()))
        };
        // A container can have its own cgroup mounted as the root.
        path.ancestors().filter_map(read_group).min()
    }
}

/// The number after the word `key` in the file at `path`.
fn read_value(path: &Path, key: &str) -> Option<u64> {
    fs::read_to_string(path).ok()?.split_whitespace().skip_while(|word| *word != key).nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit on a system that has 16 GiB available, and `files`.
    fn compute_limit_with(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (name, content) in
            [("proc/meminfo", "MemFree: 4 kB\nMemAvailable:  16777216 kB\n")].iter().chain(files)
        {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, content)).unwrap();
        }
        compute_memory_limit(root.path())
    }

    #[test]
    fn without_a_cgroup_limit_the_available_memory_decides() {
        let unlimited = [("proc/self/cgroup", "0::/node\n"), ("sys/fs/cgroup/node/memory.max", "max\n")];
        assert_eq!(compute_limit_with(&unlimited), 8 << 30);
        assert_eq!(compute_limit_with(&[("proc/meminfo", "MemAvailable: 1000 kB\n")]), MIN_MEMORY_LIMIT);
    }

    #[test]
    fn the_ancestor_with_the_least_available_memory_decides() {
        let files = [
            ("proc/self/cgroup", "0::/slice/node\n"),
            ("sys/fs/cgroup/slice/node/memory.max", "8000\n"),
            ("sys/fs/cgroup/slice/memory.max", "9000\n"),
            ("sys/fs/cgroup/slice/memory.stat", "anon_thp 7\nanon 4000\nfile 3000\nshmem 1000\n"),
        ];
        assert_eq!(compute_limit_with(&files), 3_000);
    }

    #[test]
    fn a_container_has_its_limit_of_version_1_at_the_root() {
        let files = [
            ("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/node\n0::/\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "9000\n"),
            ("sys/fs/cgroup/memory/memory.stat", "rss 5\ntotal_rss 1000\n"),
        ];
        assert_eq!(compute_limit_with(&files), 6_000);
    }
}
