//! Tells a restart from a restore, for [`ReplicaConfig::lineage`](ridgesync_core::ReplicaConfig::lineage).
//!
//! Each start creates an empty marker file anew, and writes a [`StartRecord`] with that marker's inode number and times to the
//! file `lineage`. A copy of the marker has others, and so has a later marker that a restore leaves in place. There are two such
//! pairs of files. One that is missing or damaged says nothing, so the other decides.
//!
//! A move and a snapshot of the file system keep the marker. So each start also leaves a token in memory, which any other start
//! of the device replaces. After a reboot the lineage continues unless a directory has moved, but its verified period ends. A
//! new lineage lists those of the files and of the token, so that their stores can learn from peers that they were replaced.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use ridgesync_core::varint::Reader;
use ridgesync_core::{LineageEvidence, Replacement};
use serde::{Deserialize, Serialize};

use crate::DeviceInfo;
use crate::files::{open_memory_directory, open_private_file};
use crate::storage::{read_checksummed, write_checksummed};
use crate::system_random::generate_random;

const FILE_NAMES: [&str; 2] = ["lineage", "lineage-copy"];
const MARKER_EXTENSION: &str = "marker";

/// The time after which a directory that seems to have moved is read again.
const STAT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Seconds and nanoseconds.
type FileTime = (i64, i64);

/// What a start has written to each pair of files.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct StartRecord {
    lineage: u64,
    evidence: LineageEvidence,
    /// `None` in release 0.6.
    token: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct MarkerIdentity {
    inode: u64,
    change_time: FileTime,
    /// Unlike `change_time`, `chown` keeps it. `None` if the file system has none.
    birth_time: Option<SystemTime>,
}

/// What an intact file and its marker prove.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    /// No other start of the device has followed this one, as far as can be known.
    Restarted(StartRecord),
    /// One of them has been copied or moved, or the device has started from other files.
    Replaced,
}

/// The lineage of the last start in `data_directory`, or a new one if its files may have been replaced since. Call it
/// before any file is created there, which would hide a move.
pub(crate) fn renew_lineage(data_directory: &Path, info: &DeviceInfo) -> (u64, LineageEvidence) {
    let token_path = open_memory_directory("starts", data_directory)
        .map(|directory| directory.join(format!("{}-{}", info.fleet, info.device.0)));
    renew_lineage_with(data_directory, token_path.as_deref())
}

fn renew_lineage_with(data_directory: &Path, token_path: Option<&Path>) -> (u64, LineageEvidence) {
    let paths = FILE_NAMES.map(|name| data_directory.join(name));
    let (last_token, last_lineage) = token_path.and_then(read_token).unzip();
    let findings = Vec::from_iter(paths.iter().filter_map(|path| read_evidence(path, last_token)));
    let (lineage, evidence) = match findings[..] {
        [first @ Evidence::Restarted(last), ..] if findings.iter().all(|other| *other == first) => {
            // Without the token, this can be a later snapshot that has returned, whose commit another has repeated.
            (last.lineage, last_token.map_or_else(|| begin_next_period(last.evidence), |_| last.evidence))
        }
        _ => {
            let earlier_lineages = list_earlier_lineages(&paths, last_lineage);
            // After a kill between the writes below, no pair may continue the lineage that has ended.
            paths.iter().rev().for_each(|path| drop(fs::remove_file(path)));
            let (verified_period, earlier_periods) = (generate_random(), [None; 4]);
            (generate_random(), LineageEvidence { verified_period, earlier_periods, earlier_lineages })
        }
    };
    let token: u64 = generate_random();
    // The next start draws a new lineage if one of these is outdated, so they need no sync.
    let target = format!("{token}-{lineage}-{}", evidence.verified_period);
    if let Some(Err(error)) = token_path.map(|path| write_token(path, &target)) {
        tracing::debug!(%error, ?token_path, "cannot write the token of the start");
    }
    for path in &paths {
        if let Err(error) = write_record(path, StartRecord { lineage, evidence, token: Some(token) }) {
            tracing::debug!(%error, path = %path.display(), "cannot write the lineage");
        }
    }
    (lineage, evidence)
}

/// The `evidence` after a reboot. Replaced lineages can have had further periods before the next commit.
fn begin_next_period(mut evidence: LineageEvidence) -> LineageEvidence {
    evidence.earlier_periods.rotate_right(1);
    evidence.earlier_periods[0] = Some(evidence.verified_period);
    evidence.verified_period = generate_random();
    for (_, replacement) in evidence.earlier_lineages.iter_mut().flatten() {
        if let Replacement::AfterPeriod(_) = replacement {
            *replacement = Replacement::OnSameHost;
        }
    }
    evidence
}

/// `None` if `path` or its marker is missing or damaged.
fn read_evidence(path: &Path, last_token: Option<u64>) -> Option<Evidence> {
    let (record, recorded) = read_record(path)?;
    let marker = read_marker(&get_marker_path(path)).ok()?;
    let is_unchanged = marker.change_time == recorded.change_time;
    let is_same_marker = marker.inode == recorded.inode
        && (is_unchanged || marker.birth_time.is_some() && marker.birth_time == recorded.birth_time);
    let is_last_start = || match last_token {
        Some(_) => Ok(last_token == record.token),
        None if is_unchanged => is_in_moved_directory(path).map(|is_moved| !is_moved),
        // `chown -R` also changes the directories. Unlike a move of the marker, it keeps their modification times.
        None => read_times(&path.with_file_name("."))
            .map(|[changed, modified]| marker.change_time.min(changed) > modified),
    };
    let is_restart = is_same_marker && is_last_start().unwrap_or(false);
    Some(if is_restart { Evidence::Restarted(record) } else { Evidence::Replaced })
}

fn read_record(path: &Path) -> Option<(StartRecord, MarkerIdentity)> {
    let bytes = fs::read(path).ok()?;
    match read_checksummed(&mut Reader::new(&bytes)) {
        Ok(content) => postcard::from_bytes(content).ok(),
        Err(_) => parse_released_record(&bytes),
    }
}

/// The token of the device's last start, its lineage, and how a start from other files replaces that.
fn read_token(path: &Path) -> Option<(u64, (u64, Replacement))> {
    let target = fs::read_link(path).ok()?;
    let fields: Option<Vec<u64>> = target.to_str()?.split('-').map(|field| field.parse().ok()).collect();
    let [token, lineage, verified_period] = fields?[..] else { return None };
    Some((token, (lineage, Replacement::AfterPeriod(verified_period))))
}

/// The `last_lineage` of the token, and those that the files at `paths` name, the latest first.
fn list_earlier_lineages(
    paths: &[PathBuf],
    last_lineage: Option<(u64, Replacement)>,
) -> [Option<(u64, Replacement)>; 4] {
    let mut lineages = Vec::from_iter(last_lineage);
    for (record, _) in paths.iter().filter_map(|path| read_record(path)) {
        let inherited = record.evidence.earlier_lineages.into_iter().flatten().map(|(lineage, _)| lineage);
        for lineage in [record.lineage].into_iter().chain(inherited) {
            if lineages.iter().all(|(listed, _)| *listed != lineage) {
                lineages.push((lineage, Replacement::Unverified));
            }
        }
    }
    std::array::from_fn(|index| lineages.get(index).copied())
}

/// Release 0.6 wrote `LINEAGE INODE SECONDS.NANOSECONDS` and a newline, without a checksum.
fn parse_released_record(bytes: &[u8]) -> Option<(StartRecord, MarkerIdentity)> {
    let fields = Vec::from_iter(str::from_utf8(bytes).ok()?.strip_suffix('\n')?.split([' ', '.']));
    let [lineage, inode, seconds, nanoseconds] = fields[..] else { return None };
    let change_time = (seconds.parse().ok()?, nanoseconds.parse().ok()?);
    Some((
        StartRecord { lineage: lineage.parse().ok()?, evidence: LineageEvidence::default(), token: None },
        MarkerIdentity { inode: inode.parse().ok()?, change_time, birth_time: None },
    ))
}

/// Whether the last change of a directory above `path` can be a move, and follows the last write of `path`. A move sets a
/// directory's change time, but not its modification time.
fn is_in_moved_directory(path: &Path) -> io::Result<bool> {
    let [_, write_time] = read_times(path)?;
    Ok(fs::canonicalize(path)?.ancestors().skip(1).any(|directory| {
        read_times(directory).is_ok_and(|times @ [changed, modified]| {
            // `stat` can fall between the updates of the two times, if another process creates a file there.
            changed > modified.max(write_time) && {
                std::thread::sleep(STAT_RETRY_DELAY);
                read_times(directory).is_ok_and(|later_times| later_times == times)
            }
        })
    }))
}

fn write_record(path: &Path, record: StartRecord) -> io::Result<()> {
    let marker_path = get_marker_path(path);
    let _ = fs::remove_file(path);
    let _ = fs::remove_file(&marker_path);
    open_private_file(&marker_path)?;
    let content = postcard::to_stdvec(&(record, read_marker(&marker_path)?)).map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    write_checksummed(&mut bytes, &content);
    open_private_file(path)?.write_all(&bytes)
}

fn get_marker_path(path: &Path) -> PathBuf {
    path.with_added_extension(MARKER_EXTENSION)
}

#[cfg(unix)]
use self::unix::{read_marker, read_times, write_token};

#[cfg(unix)]
mod unix {
    use std::os::unix::fs::{MetadataExt, symlink};

    use super::*;

    #[expect(clippy::disallowed_methods, reason = "without a birth time, the change time decides")]
    pub fn read_marker(path: &Path) -> io::Result<MarkerIdentity> {
        let metadata = fs::metadata(path)?;
        let change_time = (metadata.ctime(), metadata.ctime_nsec());
        Ok(MarkerIdentity { inode: metadata.ino(), change_time, birth_time: metadata.created().ok() })
    }

    /// The change time and the modification time.
    pub fn read_times(path: &Path) -> io::Result<[FileTime; 2]> {
        let metadata = fs::metadata(path)?;
        Ok([(metadata.ctime(), metadata.ctime_nsec()), (metadata.mtime(), metadata.mtime_nsec())])
    }

    /// The token is the target of a symbolic link, which takes no page of memory.
    pub fn write_token(path: &Path, token: &str) -> io::Result<()> {
        let _ = fs::remove_file(path);
        symlink(token, path)
    }
}

#[cfg(not(unix))]
fn read_marker(_: &Path) -> io::Result<MarkerIdentity> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(unix))]
fn read_times(_: &Path) -> io::Result<[FileTime; 2]> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(unix))]
fn write_token(_: &Path, _: &str) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, unix))]
mod tests;
