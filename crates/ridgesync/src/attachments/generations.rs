//! The latest known generation of each archive. An archive starts a new one when it may lack attachments that it has confirmed, and
//! a tablet that learns of that keeps and offers each copy until it is confirmed again.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use ridgesync_core::varint::Reader;
use ridgesync_core::{ArchiveGeneration, AttachmentId, DeviceId};
use serde::{Deserialize, Serialize};

use super::format::{Flags, generate_addition_id};
use super::index::Index;
use super::store::{Attachments, open_file};
use crate::files::replace_file;
use crate::storage::{read_checksummed, write_checksummed};

pub(super) const FILE_NAME: &str = "attachment-generations";

/// Bounds what peers can make this device store.
const MAX_ARCHIVE_COUNT: usize = 256;

/// An archive that finds more files missing at a start begins a generation. One meeting carries the requests for this many.
const MAX_REQUESTED_LOSS_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Generations {
    path: PathBuf,
    record: Record,
    /// Whether the file has `record`.
    is_saved: bool,
    /// Whether this device has ever exchanged generations.
    pub is_in_use: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    by_archive: BTreeMap<DeviceId, u64>,
    /// The lineage of the data directory at the last start.
    lineage: u64,
}

impl Generations {
    /// Empty if the file in `data_directory` is missing or damaged.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let bytes = fs::read(&path).ok();
        let record = bytes
            .as_ref()
            .and_then(|bytes| postcard::from_bytes(read_checksummed(&mut Reader::new(bytes)).ok()?).ok());
        Self {
            path,
            is_saved: record.is_some(),
            is_in_use: bytes.is_some(),
            record: record.unwrap_or_default(),
        }
    }

    /// Starts a generation of `archive`, which is this device, unless its files are those of the last run.
    pub fn start_run(&mut self, archive: DeviceId, lineage: u64, lost_count: usize, wall_s: u64) {
        let known = self.record.by_archive.get(&archive).copied();
        if known.is_none() || lineage != self.record.lineage || lost_count > MAX_REQUESTED_LOSS_COUNT {
            self.record.by_archive.insert(archive, generate_addition_id(wall_s, known));
            (self.record.lineage, self.is_saved) = (lineage, false);
        }
    }

    /// Saves them first. On a full disk they last only for this run, so that the next start repeats their effect.
    pub fn list_saved(&mut self) -> Vec<ArchiveGeneration> {
        self.is_in_use = true;
        if !self.is_saved && !self.record.by_archive.is_empty() {
            let mut bytes = Vec::new();
            write_checksummed(
                &mut bytes,
                &postcard::to_stdvec(&self.record).expect("a map has a known length"),
            );
            self.is_saved = replace_file(&self.path, &bytes)
                .inspect_err(|error| tracing::debug!("cannot write {}: {error}", self.path.display()))
                .is_ok();
        }
        let entries = self.record.by_archive.iter();
        entries.map(|(&archive, &generation)| ArchiveGeneration { archive, generation }).collect()
    }

    /// The greatest generation that is missing from `stated`, if any.
    pub fn find_later(&self, stated: &[ArchiveGeneration]) -> Option<u64> {
        let later =
            self.record.by_archive.iter().filter(|&(&archive, &generation)| {
                !stated.contains(&ArchiveGeneration { archive, generation })
            });
        later.map(|(_, generation)| *generation).max()
    }

    /// Returns the greatest generation that is new. `device` answers an unknown one of its own with a greater one.
    fn merge(&mut self, stated: &[ArchiveGeneration], device: DeviceId, wall_s: u64) -> Option<u64> {
        let (by_archive, mut latest) = (&mut self.record.by_archive, None);
        for &ArchiveGeneration { archive, mut generation } in stated {
            let known = by_archive.get(&archive);
            // The bound leaves room for a greater one.
            if generation < u64::MAX / 2
                && known.map_or(by_archive.len() < MAX_ARCHIVE_COUNT, |known| generation > *known)
            {
                if archive == device {
                    generation = generate_addition_id(wall_s, Some(generation));
                }
                by_archive.insert(archive, generation);
                latest = latest.max(Some(generation));
            }
        }
        self.is_saved &= latest.is_none();
        latest
    }
}

impl Attachments {
    /// See [`AttachmentStore::merge_generations`](ridgesync_core::AttachmentStore::merge_generations).
    pub(super) fn learn_generations(&self, stated: &[ArchiveGeneration]) {
        let mut generations = self.generations.lock();
        let is_first = generations.record.by_archive.is_empty();
        let Some(generation) = generations.merge(stated, self.device, self.clock.now().wall_s) else {
            return;
        };
        // The first generations prove no loss, but nothing dates an earlier confirmation, such as one of release 0.7.
        if !self.is_archive {
            let mut index = self.index.lock();
            let is_affected = |id: &AttachmentId| {
                !is_first || index.get_entry(*id).is_some_and(|entry| entry.flags.is_archived)
            };
            let ids = Vec::from_iter(index.list_ids().filter(is_affected));
            index.confirmations.clear(&self.directory);
            self.void_confirmations(&mut index, &ids, generation);
        }
        generations.list_saved();
        self.publish_change();
    }

    /// Treats `ids`, which a file with the generations `stated` has brought, like the copies that this device had when it learned of later ones.
    pub(crate) fn void_outdated_confirmations(&self, ids: &[AttachmentId], stated: &[ArchiveGeneration]) {
        let later = self.generations.lock().find_later(stated);
        if let Some(generation) = later.filter(|_| !self.is_archive && !stated.is_empty()) {
            self.void_confirmations(&mut self.index.lock(), ids, generation);
            self.publish_change();
        }
    }

    /// Durably makes each of `ids` the unconfirmed addition `addition_id`. All devices choose the same, so one confirmation serves all.
    fn void_confirmations(&self, index: &mut Index, ids: &[AttachmentId], addition_id: u64) {
        let mut written = Vec::new();
        for &id in ids {
            let Some(mut entry) = index.remove_entry(id) else { continue };
            let is_complete = entry.download.is_none();
            let is_retained = is_complete && !entry.is_unsent();
            // The archive may have been its only other holder.
            let is_forwarded = entry.flags.is_forwarded && !entry.flags.is_archived;
            entry.flags = Flags { addition_id, is_archived: false, is_retained, is_forwarded, ..entry.flags };
            let path = self.get_path(id, is_complete);
            let _ = open_file(&path, id, entry.length).and_then(|file| file.write_header(entry.flags));
            written.push((path, id, entry.length));
            index.insert_entry(id, entry);
        }
        // After all writes, the first sync does most of the work.
        for (path, id, length) in written {
            let _ = open_file(&path, id, length).and_then(|file| file.file.sync_data());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_starts_a_generation_only_after_a_loss_and_exceeds_its_forgotten_ones() {
        let (archive, mut generations) = (DeviceId(1), Generations::default());
        let mut start_run = |lineage, lost_count| {
            generations.start_run(archive, lineage, lost_count, 100);
            generations.record.by_archive[&archive]
        };
        let first = start_run(7, 0);
        assert_eq!([start_run(7, 0), start_run(7, MAX_REQUESTED_LOSS_COUNT)], [first; 2]);
        let restored = start_run(8, 0);
        assert!(first < restored && restored < start_run(8, MAX_REQUESTED_LOSS_COUNT + 1));

        let forgotten = ArchiveGeneration { archive, generation: generate_addition_id(9_000, None) };
        assert!(generations.merge(&[forgotten], archive, 100) > Some(forgotten.generation));
        assert_eq!(generations.merge(&[forgotten], archive, 100), None);
    }
}
