//! A second copy of an archive's log, since a commit there follows all that the archive shows.
//!
//! It is a directory of numbered *segments* with [`MirrorRecord::Entry`] records. A full segment is synced and gets a file with
//! its dots, so only a recovery reads it again. A client's commit first appends and syncs what is missing. Maintenance keeps that
//! part short, so receiving entries does not wait for the copy. On a disk without space for it, the copy stays incomplete.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::varint::Reader;
use ridgesync_core::{Dot, DotRange, DotSet, Entry, EntryRef, Replica};

use super::log_mirror_space::SpaceMeter;
use crate::DiskStore;
use crate::files::{create_private_directory, open_private_file, sync_directory, sync_parent_directory};
use crate::storage::store::{
    MirrorRecord, convert_io_error, decode_mirror, is_space_error, read_checksummed, read_intact_content,
    write_checksummed,
};

pub(super) const DIRECTORY_NAME: &str = "log-mirror";
const DOTS_EXTENSION: &str = "dots";

/// A segment is full from this length on.
const SEGMENT_LENGTH: u64 = 4 << 20;

/// The entries of the first batch, and the most of any. A batch has about [`SEGMENT_LENGTH`] bytes if its entries resemble the last ones.
const FIRST_BATCH_COUNT: u32 = 64;
const MAX_BATCH_COUNT: u32 = 2_048;

/// Maintenance appends the missing entries once they exceed this count.
const MAX_LAG_COUNT: u64 = 1 << 14;

/// From this many missing bytes on, the writer appends them as soon as it is idle, and commits wait for that in units.
const MAX_LAG_LENGTH: u64 = 16 << 20;

/// Completes the log mirror of a stopped archive, which a running one does in idle time.
pub fn update_log_mirror(replica: &Replica<DiskStore>) -> crate::Result<()> {
    let (view, store) = (replica.view(), replica.store());
    if view.is_archive() {
        LogMirror::new(&store.directory_lock().path, true).sync_entries(view.whole_dots(), store)?;
    }
    Ok(())
}

pub(super) struct LogMirror {
    directory: PathBuf,
    /// `None` until the segments have been read, and after a failure.
    content: Option<Content>,
    /// No segment below this number gets an append.
    min_segment_number: u64,
    /// Whether acknowledged commits can follow entries that have no synced copy.
    pub(super) needs_completion: bool,
    /// Whether the last append was left out for lack of space.
    is_suspended: bool,
    /// The free bytes that appends leave for a write that has not fitted, until the copy is complete again.
    min_free_bytes: u64,
    batch_count: u32,
    /// The store's `entry_byte_count` when an append last left nothing that fits.
    copied_byte_count: u64,
}

struct Content {
    /// The length of each segment, by its number.
    lengths: BTreeMap<u64, u64>,
    dots: DotSet,
    /// The number and the dots of the segment that gets the next append.
    open_segment: (u64, DotSet),
    needs_sync: bool,
}

impl LogMirror {
    pub(super) fn new(data_directory: &Path, has_own_entries: bool) -> Self {
        Self {
            directory: data_directory.join(DIRECTORY_NAME),
            content: None,
            min_segment_number: 0,
            needs_completion: has_own_entries,
            is_suspended: false,
            min_free_bytes: 0,
            batch_count: FIRST_BATCH_COUNT,
            copied_byte_count: 0,
        }
    }

    /// Appends some of the missing `dots`, and syncs after the last. Returns whether more remain and may fit.
    pub(super) fn extend_copy(&mut self, dots: &DotSet, store: &DiskStore) -> Result<bool, StoreError> {
        let has_more = self.append_batch(dots, store).inspect_err(|_| {
            // A recovery or the next maintenance resumes the copy.
            self.needs_completion = true;
            self.mark_copied(store);
        })?;
        if !has_more {
            self.mark_copied(store);
        }
        if !has_more && self.needs_completion && !self.is_suspended {
            self.sync_entries(dots, store)?;
            (self.needs_completion, self.min_free_bytes) = (self.is_suspended, 0);
        }
        Ok(has_more)
    }

    /// Appends some of the missing `dots` within the measured space, without a sync. Returns whether more remain and may fit.
    pub(super) fn append_batch(&mut self, dots: &DotSet, store: &DiskStore) -> Result<bool, StoreError> {
        self.append_part(dots, store, SpaceMeter::new(store).as_ref())
    }

    /// Whether the entries of `store` that have no copy may be too long for one unit of work.
    pub(super) fn has_long_lag(&self, store: &DiskStore) -> bool {
        // A rebuilt store counts from its own start.
        store.entry_byte_count.abs_diff(self.copied_byte_count) >= MAX_LAG_LENGTH
    }

    /// Ends [`LogMirror::has_long_lag`] until `store` has grown again.
    pub(super) fn mark_copied(&mut self, store: &DiskStore) {
        self.copied_byte_count = store.entry_byte_count;
    }

    /// Whether an earlier commit can follow a missing one of `dots`, or the next commit would have to append too many.
    pub(super) fn is_lagging(&mut self, dots: &DotSet) -> bool {
        self.reload_if_changed();
        self.needs_completion
            || (dots.count_dots() > MAX_LAG_COUNT
                && self.select_missing_dots(dots).count_dots() > MAX_LAG_COUNT)
    }

    /// Notices a segment that a rebuild or another program has removed or truncated.
    pub(super) fn reload_if_changed(&mut self) {
        self.needs_completion |=
            self.content.take_if(|content| content.lengths != list_segments(&self.directory)).is_some();
    }

    /// Those of `dots` that no segment has.
    pub(super) fn select_missing_dots(&mut self, dots: &DotSet) -> DotSet {
        dots.difference(&self.load_content().dots)
    }

    /// Appends some of the missing `dots` from `store`, without a sync. Returns whether more remain and may fit.
    fn append_part(
        &mut self,
        dots: &DotSet,
        store: &dyn StoreReader,
        meter: Option<&SpaceMeter>,
    ) -> Result<bool, StoreError> {
        // Otherwise each commit would read a batch in vain.
        if self.is_suspended && !self.has_space(SEGMENT_LENGTH, meter) {
            return Ok(false);
        }
        self.is_suspended = false;
        let missing = self.select_missing_dots(dots);
        let (batch_count, length) = (u64::from(self.batch_count), self.get_length());
        if let Some(ranges) = missing.split_ranges(Dot::default(), self.batch_count).next() {
            self.append_entries(&ranges, store, meter)?;
            let entry_length =
                self.get_length().saturating_sub(length) / batch_count.min(missing.count_dots());
            let next_count = (SEGMENT_LENGTH / entry_length.max(1)).min(4 * batch_count);
            self.batch_count = next_count.clamp(1, MAX_BATCH_COUNT.into()) as u32;
        }
        Ok(!self.is_suspended && missing.count_dots() > batch_count)
    }

    /// Makes a copy of each of `dots` in `store` durable, as far as the measured space allows.
    pub(super) fn sync_entries(&mut self, dots: &DotSet, store: &DiskStore) -> Result<(), StoreError> {
        self.sync_entries_with(dots, store, SpaceMeter::new(store).as_ref())
    }

    fn sync_entries_with(
        &mut self,
        dots: &DotSet,
        store: &dyn StoreReader,
        meter: Option<&SpaceMeter>,
    ) -> Result<(), StoreError> {
        let mut append_and_sync = || {
            while self.append_part(dots, store, meter)? {}
            self.write_open_segment(|content, path| content.sync_segment(path))
        };
        // The second attempt writes another segment.
        append_and_sync()
            .or_else(|error| if let StoreError::Io(_) = error { append_and_sync() } else { Err(error) })
    }

    fn append_entries(
        &mut self,
        ranges: &[DotRange],
        store: &dyn StoreReader,
        meter: Option<&SpaceMeter>,
    ) -> Result<(), StoreError> {
        let (mut records, mut dots, mut result) = (Vec::new(), Vec::new(), Ok(()));
        let mut append = |records: &mut Vec<u8>, dots: &mut Vec<Dot>| {
            if result.is_ok() && !self.is_suspended && !records.is_empty() {
                if self.has_space(records.len() as u64, meter) {
                    let dots = dots.drain(..).collect();
                    result =
                        self.write_open_segment(|content, path| content.append_records(path, records, &dots));
                } else {
                    self.suspend_appends();
                }
            }
            records.clear();
        };
        store.scan_entries(ranges, &mut |EntryRef { dot, stamp, body }| {
            MirrorRecord::Entry { dot, stamp, body }.encode(&mut records);
            dots.push(dot);
            if records.len() as u64 >= SEGMENT_LENGTH {
                append(&mut records, &mut dots);
            }
        })?;
        append(&mut records, &mut dots);
        if result.is_ok() && !self.is_suspended {
            // An entry that `store` lacks has no copy to make, and must not be asked for again.
            self.load_content().dots.insert_all(&ranges.iter().copied().collect());
        }
        result
    }

    fn has_space(&mut self, added_bytes: u64, meter: Option<&SpaceMeter>) -> bool {
        meter.is_none_or(|meter| meter.allows_growth(self.get_length(), added_bytes, self.min_free_bytes))
    }

    fn suspend_appends(&mut self) {
        self.needs_completion = true;
        if !std::mem::replace(&mut self.is_suspended, true) {
            tracing::warn!("the disk has no space for the whole log mirror; some entries have only one copy");
        }
    }

    /// The bytes of all segments.
    pub(super) fn get_length(&mut self) -> u64 {
        self.load_content().lengths.values().sum()
    }

    /// Keeps appends from taking `byte_count` more of the free space, or a segment's length if that is more.
    pub(super) fn increase_margin(&mut self, byte_count: u64) {
        self.min_free_bytes = (self.min_free_bytes + byte_count).max(SEGMENT_LENGTH);
        self.needs_completion = true;
    }

    /// Removes segments of at least `byte_count` bytes, if so many have only dots that `is_redundant` accepts. Returns their length.
    pub(super) fn remove_segments(
        &mut self,
        byte_count: u64,
        mut is_redundant: impl FnMut(&DotSet) -> bool,
    ) -> u64 {
        let mut removed_bytes = 0;
        // Peers are most likely to have the latest entries.
        for (number, length) in list_segments(&self.directory).into_iter().rev() {
            let path = get_segment_path(&self.directory, number);
            if removed_bytes < byte_count
                && is_redundant(&read_segment_dots(&path, length))
                && fs::remove_file(&path).is_ok()
            {
                let _ = fs::remove_file(path.with_extension(DOTS_EXTENSION));
                removed_bytes += length;
            }
        }
        if removed_bytes > 0 {
            self.content = None;
            self.suspend_appends();
        }
        removed_bytes
    }

    /// The bytes of the segments that have only `dots`.
    pub(super) fn measure_segments(&self, dots: &DotSet) -> u64 {
        let is_covered = |&(number, length): &(u64, u64)| {
            read_segment_dots(&get_segment_path(&self.directory, number), length).is_subset(dots)
        };
        list_segments(&self.directory).into_iter().filter(is_covered).map(|(_, length)| length).sum()
    }

    /// After a failure other than a full disk the segment's pages can count as clean, so its entries go to another.
    fn write_open_segment(
        &mut self,
        write: impl FnOnce(&mut Content, &Path) -> io::Result<()>,
    ) -> Result<(), StoreError> {
        let number = self.load_content().open_segment.0;
        let path = get_segment_path(&self.directory, number);
        write(self.load_content(), &path).map_err(|error| {
            if !is_space_error(&error) {
                tracing::warn!(%error, path = %path.display(), "cannot write the log mirror");
                let _ = fs::remove_file(&path);
                (self.content, self.min_segment_number) = (None, number + 1);
                self.needs_completion = true;
            }
            convert_io_error(error)
        })
    }

    fn load_content(&mut self) -> &mut Content {
        self.content.get_or_insert_with(|| {
            let (lengths, mut dots) = (list_segments(&self.directory), DotSet::new());
            let next_number = lengths.keys().last().map_or(0, |number| number + 1);
            let mut open_segment = (next_number.max(self.min_segment_number), DotSet::new());
            for (&number, &length) in &lengths {
                let segment_dots = read_segment_dots(&get_segment_path(&self.directory, number), length);
                dots.insert_all(&segment_dots);
                if number + 1 == next_number && number >= self.min_segment_number {
                    open_segment = (number, segment_dots);
                }
            }
            // A killed node may have only written the last segment.
            Content { needs_sync: lengths.contains_key(&open_segment.0), lengths, dots, open_segment }
        })
    }
}

impl Content {
    fn append_records(&mut self, path: &Path, records: &[u8], dots: &DotSet) -> io::Result<()> {
        let directory = path.parent().expect("path is in the log mirror's directory");
        let number = self.open_segment.0;
        let length = self.lengths.get(&number).copied().unwrap_or(0);
        if length == 0 {
            create_private_directory(directory).and_then(|()| sync_parent_directory(directory))?;
            let _ = fs::remove_file(path.with_extension(DOTS_EXTENSION));
        }
        let mut file = open_private_file(path)?;
        if file.seek(SeekFrom::End(0))? != length {
            return Err(io::Error::other(format!("the segment's length is not {length}")));
        }
        if length == 0 {
            sync_directory(directory)?;
        }
        file.write_all(records).inspect_err(|_| drop(file.set_len(length)))?;
        let length = length + records.len() as u64;
        self.lengths.insert(number, length);
        self.dots.insert_all(dots);
        self.open_segment.1.insert_all(dots);
        self.needs_sync = true;
        if length >= SEGMENT_LENGTH {
            self.sync_segment(path)?;
            write_segment_dots(path, length, &self.open_segment.1);
            self.open_segment = (number + 1, DotSet::new());
        }
        Ok(())
    }

    fn sync_segment(&mut self, path: &Path) -> io::Result<()> {
        if self.needs_sync {
            // A sync that fails for lack of space has lost pages too.
            File::open(path)?.sync_data().map_err(|error| io::Error::other(error.to_string()))?;
        }
        self.needs_sync = false;
        Ok(())
    }
}

/// Calls `visit` with the readable entries outside `known_dots`, one segment at a time.
pub(super) fn scan_mirrored_log(
    data_directory: &Path,
    known_dots: &DotSet,
    mut visit: impl FnMut(Vec<Entry>) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let directory = data_directory.join(DIRECTORY_NAME);
    for (number, length) in list_segments(&directory) {
        let path = get_segment_path(&directory, number);
        if !read_listed_dots(&path, length).is_some_and(|dots| dots.is_subset(known_dots)) {
            let bytes = read_segment(&path);
            let entries = decode_entries(&bytes).filter(|entry| !known_dots.contains(entry.dot));
            visit(entries.map(EntryRef::to_entry).collect())?;
        }
    }
    Ok(())
}

fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(number.to_string())
}

/// The length of each segment that is not empty, by its number.
fn list_segments(directory: &Path) -> BTreeMap<u64, u64> {
    let describe_segment = |entry: fs::DirEntry| {
        let number = entry.file_name().to_str()?.parse::<u32>().ok()?;
        Some((number.into(), entry.metadata().ok()?.len())).filter(|(_, length)| *length > 0)
    };
    fs::read_dir(directory).into_iter().flatten().flatten().filter_map(describe_segment).collect()
}

/// A segment that cannot be read counts as empty. Peers and the database have its entries too.
fn read_segment(path: &Path) -> Vec<u8> {
    let result = read_intact_content(path).or_else(|_| read_intact_content(path));
    result.inspect_err(|error| tracing::warn!(%error, "cannot read the log mirror")).unwrap_or_default()
}

fn decode_entries(bytes: &[u8]) -> impl Iterator<Item = EntryRef<'_>> {
    decode_mirror(bytes).filter_map(|record| match record {
        MirrorRecord::Entry { dot, stamp, body } => Some(EntryRef { dot, stamp, body }),
        _ => None,
    })
}

fn read_segment_dots(path: &Path, length: u64) -> DotSet {
    read_listed_dots(path, length)
        .unwrap_or_else(|| decode_entries(&read_segment(path)).map(|entry| entry.dot).collect())
}

/// The dots that [`write_segment_dots`] has written, if the segment at `path` had `length` then.
fn read_listed_dots(path: &Path, length: u64) -> Option<DotSet> {
    let bytes = fs::read(path.with_extension(DOTS_EXTENSION)).ok()?;
    let (listed_length, ranges): (u64, Vec<DotRange>) =
        postcard::from_bytes(read_checksummed(&mut Reader::new(&bytes)).ok()?).ok()?;
    (listed_length == length).then(|| ranges.into_iter().collect())
}

/// The file only saves a read of the segment, so it needs no sync.
fn write_segment_dots(path: &Path, length: u64, dots: &DotSet) {
    let (content, mut bytes) = (postcard::to_stdvec(&(length, dots.list_ranges())), Vec::new());
    write_checksummed(&mut bytes, &content.expect("every field has a known length"));
    let path = path.with_extension(DOTS_EXTENSION);
    if let Err(error) = open_private_file(&path).and_then(|mut file| file.write_all(&bytes)) {
        tracing::debug!(%error, path = %path.display(), "cannot list the dots of a segment");
    }
}

#[cfg(test)]
mod tests {
    use ridgesync_core::store::Store;
    use ridgesync_core::{BoardId, MemoryStore, Stamp, WriterId};

    use super::*;

    /// A store with `entry_count` entries of 500 bytes, and their dots.
    fn create_store(entry_count: u32) -> (MemoryStore, DotSet) {
        let dots = (1..=entry_count).map(|sequence| Dot::new(WriterId(1), sequence));
        let create_entry = |dot| Entry::new(dot, Stamp::default(), Some(&[]), [(BoardId(1), &[7; 500][..])]);
        let mut store = MemoryStore::new();
        store.put_entries(&Vec::from_iter(dots.clone().map(create_entry))).unwrap();
        (store, dots.collect())
    }

    fn list_mirrored_dots(data_directory: &Path) -> Vec<Dot> {
        let mut dots = Vec::new();
        scan_mirrored_log(data_directory, &DotSet::new(), |entries| {
            dots.extend(entries.iter().map(|entry| entry.dot));
            Ok(())
        })
        .unwrap();
        dots.sort();
        dots
    }

    #[test]
    fn each_entry_is_appended_once_and_again_after_the_loss_of_any_file() {
        let (directory, (store, dots)) = (tempfile::tempdir().unwrap(), create_store(30_000));
        let mut mirror = LogMirror::new(directory.path(), false);
        assert!(mirror.is_lagging(&dots));
        assert!(mirror.append_part(&dots, &store, None).unwrap());
        LogMirror::new(directory.path(), false).sync_entries_with(&dots, &store, None).unwrap();
        assert!(!LogMirror::new(directory.path(), false).is_lagging(&dots));
        assert_eq!(list_mirrored_dots(directory.path()), Vec::from_iter(dots.iter()));
        for name in ["0", "1.dots", "1", "3"] {
            let file = open_private_file(&mirror.directory.join(name)).unwrap();
            file.set_len(file.metadata().unwrap().len() / 2).unwrap();
            mirror.is_lagging(&dots);
            mirror.sync_entries_with(&dots, &store, None).unwrap();
            assert_eq!(list_mirrored_dots(directory.path()), Vec::from_iter(dots.iter()), "{name}");
        }
        fs::remove_dir_all(&mirror.directory).unwrap();
        assert!(mirror.is_lagging(&dots));
    }
}
