use std::sync::atomic::{AtomicBool, Ordering};

use super::*;

/// The data directory `parent/data` and its token, in a temporary directory.
struct Device {
    root: tempfile::TempDir,
    directory: PathBuf,
}

impl Device {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("parent/data");
        fs::create_dir_all(&directory).unwrap();
        Self { root, directory }
    }

    fn start_in(&self, directory: &Path) -> (u64, LineageEvidence) {
        renew_lineage_with(directory, Some(&self.root.path().join("token")))
    }

    fn start(&self) -> u64 {
        self.start_in(&self.directory).0
    }

    fn start_after_reboot(&self) -> u64 {
        let _ = fs::remove_file(self.root.path().join("token"));
        self.start()
    }

    /// File times have the resolution of a timer tick.
    fn wait_for_later_file_time(&self) {
        let read_time = || {
            let probe = tempfile::NamedTempFile::new_in(self.root.path()).unwrap();
            read_times(probe.path()).unwrap()[0]
        };
        // A file that was read since its last change can get a time within the tick.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        while read_time() <= (now.as_secs() as i64, now.subsec_nanos().into()) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn list_paths(&self) -> Vec<PathBuf> {
        let paths = FILE_NAMES.map(|name| self.directory.join(name));
        paths.into_iter().flat_map(|path| [get_marker_path(&path), path]).collect()
    }

    fn move_away_and_back(&self, path: &Path) {
        let other_path = self.root.path().join("other");
        self.wait_for_later_file_time();
        fs::rename(path, &other_path).and_then(|()| fs::rename(&other_path, path)).unwrap();
    }
}

#[test]
fn a_restart_keeps_the_lineage_and_a_restore_ends_it() {
    for start in [Device::start, Device::start_after_reboot] {
        let device = Device::new();
        let first = start(&device);
        let backup = fs::read(device.directory.join(FILE_NAMES[0])).unwrap();
        device.wait_for_later_file_time();
        assert_eq!(start(&device), first);
        fs::write(device.directory.join(FILE_NAMES[0]), backup).unwrap();
        assert_ne!(start(&device), first);
    }
}

#[test]
fn a_start_from_other_files_ends_the_lineage() {
    let (device, other_directory) = (Device::new(), tempfile::tempdir().unwrap());
    let first = device.start();
    device.start_in(other_directory.path());
    let second = device.start();
    assert_ne!(second, first);
    assert_eq!(device.start_after_reboot(), second);
}

#[test]
fn a_reboot_ends_only_the_verified_period() {
    let device = Device::new();
    let (lineage, evidence) = device.start_in(&device.directory);
    assert_eq!(device.start_in(&device.directory), (lineage, evidence));
    assert_eq!(device.start_after_reboot(), lineage);
    let (_, next_evidence) = device.start_in(&device.directory);
    assert_ne!(next_evidence.verified_period, evidence.verified_period);
    assert_eq!(next_evidence.earlier_periods, [Some(evidence.verified_period), None, None, None]);
}

#[test]
fn a_restore_lists_the_lineages_of_the_token_and_of_the_backup() {
    let (device, backup) = (Device::new(), tempfile::tempdir().unwrap());
    let first = device.start();
    fs::copy(device.directory.join(FILE_NAMES[0]), backup.path().join(FILE_NAMES[0])).unwrap();
    let (second, evidence) = device.start_in(tempfile::tempdir().unwrap().path());
    let check_start = |replacement| {
        assert_eq!(
            device.start_in(backup.path()).1.earlier_lineages,
            [Some((second, replacement)), Some((first, Replacement::Unverified)), None, None]
        );
    };
    for _ in 0..2 {
        check_start(Replacement::AfterPeriod(evidence.verified_period));
    }
    fs::remove_file(device.root.path().join("token")).unwrap();
    check_start(Replacement::OnSameHost);
}

#[test]
fn one_missing_or_damaged_file_keeps_the_lineage() {
    let device = Device::new();
    let first = device.start();
    for path in device.list_paths() {
        fs::remove_file(&path).unwrap();
        assert_eq!(device.start_after_reboot(), first, "{path:?}");
    }
    for path in FILE_NAMES.map(|name| device.directory.join(name)) {
        for bit_index in 0..8 * 32 {
            let mut bytes = fs::read(&path).unwrap();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            fs::write(&path, bytes).unwrap();
            assert_eq!(device.start(), first, "{path:?}, bit_index {bit_index}");
        }
    }
}

#[test]
fn a_file_of_release_0_6_keeps_the_lineage() {
    let device = Device::new();
    let [path, marker_path] = ["lineage", "lineage.marker"].map(|name| device.directory.join(name));
    fs::write(&marker_path, "").unwrap();
    let MarkerIdentity { inode, change_time: (seconds, nanoseconds), .. } =
        read_marker(&marker_path).unwrap();
    fs::write(path, format!("7 {inode} {seconds}.{nanoseconds:09}\n")).unwrap();
    assert_eq!(device.start(), 7);
    assert!(parse_released_record(b"7 \x2c\x01 2 3.4\n").is_none());
}

#[test]
fn a_move_ends_the_lineage_unless_the_token_shows_no_other_start() {
    for moved in ["parent", "parent/data", "parent/data/lineage.marker"] {
        let device = Device::new();
        let (first, path) = (device.start(), device.root.path().join(moved));
        device.move_away_and_back(&path);
        assert_eq!(device.start(), first, "{moved}");
        device.move_away_and_back(&path);
        let second = device.start_after_reboot();
        assert_ne!(second, first, "{moved}");
        assert_eq!(device.start_after_reboot(), second, "{moved}");
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the result says whether files have birth times")]
fn a_recursive_chown_keeps_the_lineage_if_files_have_birth_times() {
    for start in [Device::start, Device::start_after_reboot] {
        let device = Device::new();
        let (first, metadata) = (start(&device), fs::metadata(&device.directory).unwrap());
        let owner = Some(std::os::unix::fs::MetadataExt::uid(&metadata));
        device.wait_for_later_file_time();
        for path in device.list_paths().iter().chain([&device.directory]) {
            std::os::unix::fs::chown(path, owner, None).unwrap();
        }
        assert_eq!(start(&device) == first, metadata.created().is_ok());
    }
}

#[test]
fn a_busy_parent_directory_keeps_the_lineage() {
    let (device, is_finished) = (Device::new(), AtomicBool::new(false));
    let first = device.start();
    let lineages = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                drop(tempfile::NamedTempFile::new_in(device.root.path().join("parent")));
            }
        });
        let lineages = Vec::from_iter((0..500).map(|_| device.start_after_reboot()));
        is_finished.store(true, Ordering::Relaxed);
        lineages
    });
    assert!(lineages.iter().all(|lineage| *lineage == first));
}
