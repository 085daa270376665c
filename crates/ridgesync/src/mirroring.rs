//! Keeps the mirror complete and bounded, and reads it back for a recovery.

use std::collections::{BTreeMap, HashSet};

use ridgesync_core::store::{Store, StoreError, StoreReader, Table};
use ridgesync_core::{BoardId, BoardStatus, Dot, DotSet, Entry, EntryRef, ReplicaConfig, View};

use crate::DiskStore;
use crate::store::{MirrorRecord, decode_mirror, read_mirror};

/// The mirror is trimmed when it has grown by this many bytes.
const TRIM_LENGTH: u64 = 16 << 20;

/// A trim keeps this many bytes of the latest records, since only one archive may have their entries.
const KEPT_LENGTH: usize = 4 << 20;

/// The records of the mirror, by kind.
#[derive(Default)]
pub(crate) struct MirrorContents<'a> {
    entries: Vec<EntryRef<'a>>,
    pub requests: Vec<(&'a [u8], &'a [u8])>,
    /// Whether each board is in the replica set.
    pub memberships: BTreeMap<BoardId, bool>,
    pub created_boards: BTreeMap<BoardId, &'a str>,
}

impl<'a> MirrorContents<'a> {
    pub(crate) fn decode(bytes: &'a [u8]) -> Self {
        let mut contents = Self::default();
        for record in decode_mirror(bytes) {
            match record {
                MirrorRecord::Entry { dot, stamp, body } => {
                    contents.entries.push(EntryRef { dot, stamp, body })
                }
                MirrorRecord::Request { key, value } => contents.requests.push((key, value)),
                MirrorRecord::Joined { board, name } => {
                    contents.memberships.insert(board, true);
                    contents.created_boards.extend(name.map(|name| (board, name)));
                }
                MirrorRecord::Left { board } => drop(contents.memberships.insert(board, false)),
            }
        }
        contents
    }

    pub(crate) fn copy_entries(&self) -> Vec<Entry> {
        self.entries.iter().map(|entry| entry.to_entry()).collect()
    }
}

/// Appends what the mirror lacks of the unarchived own entries, their request ids and the replica set.
///
/// A kill or a power loss can fall between a commit and its mirror record, an append can fail, and tools
/// change the replica set of a stopped node.
pub(crate) fn complete_mirror(
    store: &DiskStore,
    view: &View,
    config: &ReplicaConfig,
) -> Result<(), StoreError> {
    if store.borrow_mirror().is_complete() {
        return Ok(());
    }
    // If the mirror is unreadable, every record is appended again.
    let content = read_mirror(&store.directory_lock().path).unwrap_or_default();
    let records = encode_missing_records(&content, store, view, config)?;
    store.borrow_mirror().append_missing(&content, &records);
    Ok(())
}

/// Drops the older records of a long mirror, once an archive has all of this device's entries.
pub(crate) fn trim_mirror(store: &DiskStore, view: &View, config: &ReplicaConfig) -> Result<(), StoreError> {
    if store.borrow_mirror().appended_length <= TRIM_LENGTH || view.count_unarchived() > 0 {
        return Ok(());
    }
    // Decoding skips the partial record at the start.
    let mut bytes = read_mirror(&store.directory_lock().path).unwrap_or_default();
    bytes.drain(..bytes.len().saturating_sub(KEPT_LENGTH));
    bytes.extend(encode_missing_records(&bytes, store, view, config)?);
    store.replace_mirror(&bytes)
}

fn encode_missing_records(
    mirror: &[u8],
    store: &DiskStore,
    view: &View,
    config: &ReplicaConfig,
) -> Result<Vec<u8>, StoreError> {
    let contents = MirrorContents::decode(mirror);
    let mut records = encode_replica_set(view, config, &contents);
    let unarchived = view.find_unarchived_own_dots();
    if unarchived.is_empty() {
        return Ok(records);
    }
    let missing = unarchived.difference(&contents.entries.iter().map(|entry| entry.dot).collect::<DotSet>());
    store.scan_dots(&missing, &mut |EntryRef { dot, stamp, body }| {
        MirrorRecord::Entry { dot, stamp, body }.encode(&mut records)
    })?;
    let mirrored_keys: HashSet<&[u8]> = contents.requests.iter().map(|(key, _)| *key).collect();
    store.scan_table(Table::Requests, &mut |key, value| {
        if postcard::from_bytes::<Dot>(value).is_ok_and(|dot| unarchived.contains(dot))
            && !mirrored_keys.contains(key)
        {
            MirrorRecord::Request { key, value }.encode(&mut records);
        }
    })?;
    Ok(records)
}

/// Encodes the records that bring `contents` to the replica set of `view`.
fn encode_replica_set(view: &View, config: &ReplicaConfig, contents: &MirrorContents<'_>) -> Vec<u8> {
    let mut records = Vec::new();
    for board in view.list_boards().iter().filter(|board| board.state != BoardStatus::Absent) {
        let name = board.name.as_deref().filter(|_| board.id.creator() == config.device);
        let is_recorded = contents.memberships.get(&board.id) == Some(&true)
            && (name.is_none() || contents.created_boards.contains_key(&board.id));
        if !is_recorded && (name.is_some() || !config.is_archive) {
            MirrorRecord::Joined { board: board.id, name }.encode(&mut records);
        }
    }
    for (&board, &is_member) in &contents.memberships {
        if is_member && view.get_board_info(board).state == BoardStatus::Absent {
            MirrorRecord::Left { board }.encode(&mut records);
        }
    }
    records
}
