//! The attachments that a device must have: all of an archive's, and those that were added on a tablet. The list is outside their
//! directory, so that the node and a backup notice a file that is missing.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::AttachmentId;

use crate::files::replace_file;

pub(super) const FILE_NAME: &str = "attachment-inventory";

/// An id, the byte of its state or 0, and a CRC-32. The last intact record of an id counts.
const RECORD_LENGTH: usize = 21;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Custody {
    /// This device has stored it, and has not removed it.
    Kept = 1,
    /// An operator has removed it from this archive, or cancelled its request. No reference makes the archive request it.
    Dismissed = 2,
}

#[derive(Default)]
pub(super) struct Inventory {
    path: PathBuf,
    states: BTreeMap<AttachmentId, Custody>,
    /// The records in the file, or `None` if it must be written anew.
    record_count: Option<usize>,
}

impl Inventory {
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let (bytes, mut states) = (fs::read(&path).unwrap_or_default(), BTreeMap::new());
        let (records, rest) = bytes.as_chunks::<RECORD_LENGTH>();
        for record in records {
            let id = AttachmentId(*record.first_chunk().expect("a record starts with an id"));
            let mut candidates = [None, Some(Custody::Kept), Some(Custody::Dismissed)].into_iter();
            match candidates.find(|state| encode_record(id, *state) == record) {
                Some(Some(state)) => _ = states.insert(id, state),
                Some(None) => _ = states.remove(&id),
                None => {}
            }
        }
        Self { path, states, record_count: rest.is_empty().then_some(records.len()) }
    }

    pub fn get_state(&self, id: AttachmentId) -> Option<Custody> {
        self.states.get(&id).copied()
    }

    pub fn list_kept(&self) -> impl Iterator<Item = AttachmentId> {
        self.states.iter().filter(|(_, state)| **state == Custody::Kept).map(|(id, _)| *id)
    }

    /// Gives `ids` the `state`. `Kept` is not synced, since each start adds the files that it finds.
    pub fn set_states(&mut self, ids: &[AttachmentId], state: Option<Custody>) {
        let mut bytes = Vec::new();
        for &id in ids {
            let previous = match state {
                Some(state) => self.states.insert(id, state),
                None => self.states.remove(&id),
            };
            if previous != state {
                bytes.extend(encode_record(id, state));
            }
        }
        if bytes.is_empty() {
            return;
        }
        let append_records = || {
            let mut file = OpenOptions::new().append(true).open(&self.path)?;
            file.write_all(&bytes)?;
            if state == Some(Custody::Kept) { Ok(()) } else { file.sync_data() }
        };
        self.record_count = (self.record_count.filter(|_| append_records().is_ok()))
            .map(|count| count + bytes.len() / RECORD_LENGTH);
        self.rewrite_if_needed();
    }

    /// Writes the file anew if a write has failed, or if most of its records are outdated.
    pub fn rewrite_if_needed(&mut self) {
        if self.record_count.is_none_or(|count| count > 2 * self.states.len() + 1_024) {
            let result = write_states(&self.path, self.states.iter().map(|(id, state)| (*id, *state)));
            self.record_count = result
                .inspect_err(|error| tracing::warn!("cannot write {}: {error}", self.path.display()))
                .ok()
                .map(|()| self.states.len());
        }
    }

    /// Writes to `data_directory` the states that `later` still has.
    pub fn copy_unchanged(&self, later: &Self, data_directory: &Path) -> io::Result<()> {
        let states = self.states.iter().map(|(id, state)| (*id, *state));
        let unchanged = states.filter(|(id, state)| later.get_state(*id) == Some(*state));
        if self.states.is_empty() { Ok(()) } else { write_states(&data_directory.join(FILE_NAME), unchanged) }
    }
}

fn write_states(path: &Path, states: impl Iterator<Item = (AttachmentId, Custody)>) -> io::Result<()> {
    replace_file(path, &Vec::from_iter(states.flat_map(|(id, state)| encode_record(id, Some(state)))))
}

fn encode_record(id: AttachmentId, state: Option<Custody>) -> Vec<u8> {
    let mut record = id.0.to_vec();
    record.push(state.map_or(0, |state| state as u8));
    record.extend(crc32fast::hash(&record).to_le_bytes());
    record
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_record_loses_no_other() {
        let (directory, ids) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(|byte| AttachmentId([byte; 16])));
        let mut inventory = Inventory::load(directory.path());
        inventory.set_states(&ids[..2], Some(Custody::Kept));
        inventory.set_states(&ids[..1], None);
        OpenOptions::new().append(true).open(&inventory.path).unwrap().write_all(b"torn").unwrap();
        Inventory::load(directory.path()).set_states(&ids[2..], Some(Custody::Dismissed));
        let inventory = Inventory::load(directory.path());
        assert_eq!(
            ids.map(|id| inventory.get_state(id)),
            [None, Some(Custody::Kept), Some(Custody::Dismissed)]
        );
    }
}
