//! Keeps the mirror complete and bounded, and reads it back for a recovery.

use std::collections::BTreeMap;

use ridgesync_core::store::{Store, StoreError, StoreReader, Table};
use ridgesync_core::{
    DeviceId, DotSet, Entry, EntryRef, Membership, RecoveryRecord, RecoveryState, Replica, View,
};

use super::board_mirror::BoardMirror;
use super::log_mirror::LogMirror;
use crate::DiskStore;
use crate::storage::store::{MirrorRecord, decode_mirror, read_mirror, read_mirror_end};

/// The mirror is trimmed when it has grown by this many bytes.
const TRIM_LENGTH: u64 = 16 << 20;

/// A trim keeps this many bytes of the latest records, since only one archive may have their entries.
const KEPT_LENGTH: usize = 4 << 20;

/// The records of the mirror, by kind.
#[derive(Default)]
pub(super) struct MirrorContents<'a> {
    entries: Vec<EntryRef<'a>>,
    pub requests: BTreeMap<&'a [u8], &'a [u8]>,
    pub peer_names: BTreeMap<DeviceId, &'a str>,
    pub state: RecoveryState,
}

impl<'a> MirrorContents<'a> {
    pub(super) fn decode(bytes: &'a [u8]) -> Self {
        let (mut contents, mut records) = (Self::default(), Vec::new());
        for record in decode_mirror(bytes) {
            match record {
                MirrorRecord::Entry { dot, stamp, body } => {
                    contents.entries.push(EntryRef { dot, stamp, body })
                }
                MirrorRecord::Request { key, value } => drop(contents.requests.insert(key, value)),
                MirrorRecord::Joined { board, name } => {
                    records.extend(name.map(|name| RecoveryRecord::Name {
                        board,
                        name: name.into(),
                        is_new: true,
                    }));
                    records.push(RecoveryRecord::Membership(board, Membership::Member));
                }
                // The record does not say whether an archive has the board.
                MirrorRecord::Left { board } => {
                    records.push(RecoveryRecord::Membership(board, Membership::Retained))
                }
                MirrorRecord::State(record) => records.push(record),
                MirrorRecord::PeerName { device, name } => drop(contents.peer_names.insert(device, name)),
                MirrorRecord::Commit { .. } => {}
            }
        }
        Self { state: records.into_iter().collect(), ..contents }
    }

    pub(super) fn copy_entries(&self) -> Vec<Entry> {
        self.entries.iter().map(|entry| entry.to_entry()).collect()
    }
}

/// Appends what the mirror lacks of the [required](find_required_dots) own entries, the request outcomes and the [`RecoveryState`].
///
/// A kill or a power loss can fall between a commit and its mirror records, the file can be damaged, and earlier
/// releases wrote fewer kinds of record.
pub(super) fn complete_mirror(
    store: &DiskStore,
    view: &View,
    board_mirror: &mut BoardMirror,
) -> Result<(), StoreError> {
    store.borrow_mirror().reopen_if_changed();
    if store.borrow_mirror().is_complete() {
        return Ok(());
    }
    // If the mirror is unreadable, every record is appended again.
    let content = read_mirror(&store.directory_lock().path).unwrap_or_default();
    let content = store.borrow_mirror().remove_failed_append(content);
    let records =
        encode_missing_records(&content, &find_required_dots(store, view, board_mirror), store, view)?;
    // A store in memory is no durable copy of what the file had.
    if content.is_empty() && !store.is_in_memory() && store.borrow_mirror().is_unreadable() {
        match store.replace_mirror(&records) {
            Ok(()) => return Ok(()),
            Err(error) => tracing::warn!(%error, "cannot write the unreadable mirror anew"),
        }
    }
    store.complete_mirror(&content, &records);
    Ok(())
}

/// Repeats an append that has failed. If it fails again, the last commits have only one copy, and so are not acknowledged.
pub(super) fn confirm_mirror(
    store: &DiskStore,
    view: &View,
    board_mirror: &mut BoardMirror,
) -> Result<(), StoreError> {
    let has_failed = || !store.is_in_memory() && store.borrow_mirror().has_failed_append();
    match has_failed() && (complete_mirror(store, view, board_mirror).is_err() || has_failed()) {
        true => Err(StoreError::OutcomeUnknown("cannot write the second copy to the mirror".into())),
        false => Ok(()),
    }
}

/// Drops the older records of a long mirror, once an archive has all of this device's entries. `archived` has those
/// that peers have reported as archived, which a full disk can keep out of the view.
pub(super) fn trim_mirror(
    replica: &Replica<DiskStore>,
    archived: &DotSet,
    (board_mirror, log_mirror): (&mut BoardMirror, &mut LogMirror),
) -> Result<(), StoreError> {
    let (store, view) = (replica.store(), &replica.view());
    if store.borrow_mirror().appended_length <= TRIM_LENGTH
        || view.count_unarchived() > view.find_unarchived_own_dots().intersection(archived).count_dots()
        || !view.find_unarchived_own_dots().is_subset(archived)
    {
        return Ok(());
    }
    let data_directory = &store.directory_lock().path;
    // The mirror then has the only durable copy of another device's entry.
    let is_foreign = |record: MirrorRecord<'_>| matches!(record, MirrorRecord::Entry { dot, .. } if dot.writer.device() != store.device);
    if store.is_in_memory() && decode_mirror(&read_mirror(data_directory)?).any(is_foreign) {
        return Ok(());
    }
    if view.is_archive() && !prepare_archive_trim(store, view, log_mirror)? {
        return Ok(());
    }
    // Decoding skips the partial record at the start.
    let mut bytes = read_mirror_end(data_directory, KEPT_LENGTH)?;
    let required = match board_mirror.sync_visible_cut(store) {
        Some(cut) => view.find_own_dots_to_mirror(&cut).difference(&archived.intersection(&cut)),
        None => DotSet::new(),
    };
    bytes.extend(encode_missing_records(&bytes, &required, store, view)?);
    // The kept and later records of the boards' heads list only changes.
    if let Some(record) = replica.create_heads_record() {
        MirrorRecord::State(record).encode(&mut bytes);
    }
    store.replace_mirror(&bytes)
}

/// Copies an archive's own entries to `log_mirror`, and returns whether the mirror may omit them. If some do not fit there, it
/// may only on a full disk, and only after they have been read intact from a database on that disk.
fn prepare_archive_trim(
    store: &DiskStore,
    view: &View,
    log_mirror: &mut LogMirror,
) -> Result<bool, StoreError> {
    let own_dots = view.whole_dots().select_device(store.device);
    log_mirror.reload_if_changed();
    log_mirror.sync_entries(&own_dots, store)?;
    let uncopied_dots = log_mirror.select_missing_dots(&own_dots);
    if uncopied_dots.is_empty() {
        return Ok(true);
    }
    if !store.is_full() || store.is_in_memory() {
        return Ok(false);
    }
    let reader = store.reader();
    reader.release_memory();
    reader.verify_recent_entries()?;
    reader.scan_dots(&uncopied_dots, &mut |_| ()).map(|()| true)
}

/// The own entries that no archive is known to have, and those that lead from the durable state of `board_mirror` to `view`.
/// A commit that follows one of them can be shown only with it.
fn find_required_dots(store: &DiskStore, view: &View, board_mirror: &mut BoardMirror) -> DotSet {
    match board_mirror.sync_visible_cut(store) {
        Some(cut) => view.find_own_dots_to_mirror(&cut),
        None => view.find_unarchived_own_dots(),
    }
}

/// The records that `mirror` lacks, with those of the own entries `required`.
fn encode_missing_records(
    mirror: &[u8],
    required: &DotSet,
    store: &DiskStore,
    view: &View,
) -> Result<Vec<u8>, StoreError> {
    let (contents, mut records) = (MirrorContents::decode(mirror), Vec::new());
    for record in view.list_recovery_records(&contents.state) {
        MirrorRecord::State(record).encode(&mut records);
    }
    let mirrored: DotSet = contents.entries.iter().map(|entry| entry.dot).collect();
    store.scan_dots(&required.difference(&mirrored), &mut |EntryRef { dot, stamp, body }| {
        MirrorRecord::Entry { dot, stamp, body }.encode(&mut records)
    })?;
    // An archived entry need not return whole, so its row is as necessary as any other.
    store.scan_table(Table::Requests, &mut |key, value| {
        if contents.requests.get(key) != Some(&value) {
            MirrorRecord::Request { key, value }.encode(&mut records);
        }
    })?;
    // The names are only labels, so damaged ones are left out.
    for (device, name) in store.load_peer_names().unwrap_or_default() {
        if contents.peer_names.get(&device) != Some(&&*name) {
            MirrorRecord::PeerName { device, name: &name }.encode(&mut records);
        }
    }
    Ok(records)
}
