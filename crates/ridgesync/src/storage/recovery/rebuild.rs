//! Replaces a damaged store, in whichever way the free space allows.

use std::path::{Path, PathBuf};
use std::{fs, io};

use ridgesync_core::store::{StoreError, Table};
use ridgesync_core::{Entry, EntryRef, Replica, ReplicaConfig, Time, View};

use super::refill::{Base, Recovery, Rows, borrow_rows, salvage_rows};
use super::{PENDING_DIRECTORY_NAME, SALVAGE_DIRECTORY_NAME, remove_directory};
use crate::files::{create_private_directory, sync_parent_directory};
use crate::storage::board_mirror::read_board_mirror;
use crate::storage::log_mirror::LogMirror;
use crate::storage::log_mirror_space::SpaceMeter;
use crate::storage::loss_marker::read_omitted_boards;
use crate::storage::store::{
    DamagedStore, DirectoryLock, MirrorRecord, STORE_DIRECTORY_NAME, append_to_mirror, is_space_error,
    read_mirror_for_recovery,
};
use crate::{DiskStore, Error, Result};

const QUARANTINE_DIRECTORY_NAME: &str = "quarantine";

/// What all attempts of one rebuild share. Each attempt removes the store of the one before.
struct Rebuild<'a> {
    lock: &'a DirectoryLock,
    config: &'a ReplicaConfig,
    base: Base<'a>,
    requests: Rows,
    salvage_path: PathBuf,
    now: Time,
}

/// Replaces the store, which must be closed, with a new one that holds what can be read of it. A running node
/// passes its `last_view`, whose state and boards the damage has not reached.
pub(in crate::storage) fn rebuild_replica(
    lock: &DirectoryLock,
    config: &ReplicaConfig,
    cause: &str,
    last_view: Option<&View>,
    now: Time,
) -> Result<Replica<DiskStore>> {
    let [store_path, salvage_path, quarantine_path] =
        [STORE_DIRECTORY_NAME, SALVAGE_DIRECTORY_NAME, QUARANTINE_DIRECTORY_NAME]
            .map(|name| lock.path.join(name));
    tracing::error!(cause, quarantine = %quarantine_path.display(), "rebuilding the store");
    let set_aside = || {
        remove_directory(&quarantine_path)?;
        if salvage_path.try_exists()? {
            return remove_directory(&store_path);
        }
        create_private_directory(&store_path)?;
        rename_durably(&store_path, &salvage_path)
    };
    set_aside().map_err(Error::for_path("set aside", &store_path))?;

    let damaged_store = DamagedStore::open(&salvage_path)?;
    let requests = salvage_rows(&damaged_store, Table::Requests)?;
    let mirrored_view = match last_view {
        None => read_board_mirror(&lock.path, config.device)?,
        Some(_) => None,
    };
    let base = last_view.map_or(mirrored_view.as_ref().map_or(Base::Store, Base::Mirrored), Base::Running);
    let rebuild = Rebuild { lock, config, base, requests, salvage_path, now };
    let copy_to_disk = || rebuild.copy_all_entries(rebuild.begin_on_disk(base)?, &damaged_store);
    let mut result = copy_to_disk();
    if is_full(&result) && config.is_archive && rebuild.shrink_log_mirror(&damaged_store)? {
        result = copy_to_disk();
    }
    if !is_full(&result) {
        drop(damaged_store);
        rebuild.move_salvage(result?, &quarantine_path)
    } else if config.is_archive {
        // An archive keeps `salvage` until an operator adds space.
        rebuild.copy_all_entries(rebuild.begin_in_memory()?, &damaged_store)
    } else {
        rebuild.rebuild_full_tablet(damaged_store)
    }
}

/// Frees the space of the store that the last rebuild has replaced.
pub(in crate::storage) fn remove_quarantine(data_directory: &Path) {
    if let Err(error) = remove_directory(&data_directory.join(QUARANTINE_DIRECTORY_NAME)) {
        tracing::warn!(%error, "cannot remove the quarantined store");
    }
}

impl Rebuild<'_> {
    /// Removes the log mirror's segments whose entries are all intact and synced in `damaged_store`, if their space can let the
    /// new store fit. Returns whether it has. An archive keeps `salvage` unchanged until a rebuild has ended, so a repeated
    /// one finds those entries again.
    fn shrink_log_mirror(&self, damaged_store: &DamagedStore) -> Result<bool> {
        self.remove_store()?;
        let mut log_mirror = LogMirror::new(&self.lock.path, false);
        if log_mirror.get_length() == 0 || damaged_store.sync_files().is_err() {
            return Ok(false);
        }
        let (intact_dots, intact_bytes) = damaged_store.measure_whole_entries()?;
        let redundant_bytes = log_mirror.measure_segments(&intact_dots);
        let entry_bytes = intact_bytes + log_mirror.get_length().saturating_sub(redundant_bytes);
        Ok(SpaceMeter::for_rebuild(&self.lock.path).allows_rebuild_removal(entry_bytes, redundant_bytes)
            && log_mirror.remove_segments(u64::MAX, |dots| dots.is_subset(&intact_dots)) > 0)
    }

    /// Starts a tablet that has no space for two stores with what the mirrors have.
    fn rebuild_full_tablet(&self, damaged_store: DamagedStore) -> Result<Replica<DiskStore>> {
        tracing::warn!(
            "the disk has no space for two stores; the damaged store's entries follow when it has"
        );
        let mut result = self.recover_from_mirrors();
        // Without a save point of its boards a store needs less space, if the log alone gives them again.
        if is_full(&result)
            && let Base::Running(view) | Base::Mirrored(view) = self.base
        {
            result = self.recover_from_log(view, &damaged_store);
        }
        if !is_full(&result) {
            drop(damaged_store);
            return self.defer_salvage(result?);
        }
        let (replica, records) = self.recover_in_memory(&damaged_store)?;
        if matches!(self.base, Base::Store) || append_to_mirror(&self.lock.path, &records).is_err() {
            return Ok(replica);
        }
        drop((replica, damaged_store));
        tracing::warn!("deleting the damaged store, since the mirrors and the archives have all its entries");
        remove_directory(&self.salvage_path)
            .and_then(|()| create_private_directory(&self.salvage_path))
            .map_err(Error::for_path("empty", &self.salvage_path))?;
        let result = self.recover_from_mirrors();
        if is_full(&result) { Ok(self.begin_in_memory()?.finish()?) } else { self.defer_salvage(result?) }
    }

    fn recover_from_mirrors(&self) -> Result<Replica<DiskStore>> {
        Ok(self.begin_on_disk(self.base)?.finish()?)
    }

    /// Fails with [`StoreError::Full`] if the log lacks data that `view` shows.
    fn recover_from_log(&self, view: &View, damaged_store: &DamagedStore) -> Result<Replica<DiskStore>> {
        let replica = self.copy_all_entries(self.begin_on_disk(Base::Store)?, damaged_store)?;
        if replica.view().is_behind(view) { Err(StoreError::Full.into()) } else { Ok(replica) }
    }

    /// Also returns the records of the entries in `damaged_store` that the device must keep, and that the mirror lacks.
    fn recover_in_memory(&self, damaged_store: &DamagedStore) -> Result<(Replica<DiskStore>, Vec<u8>)> {
        let mut recovery = self.begin_in_memory()?;
        let (view, mut records) = (recovery.replica.view(), Vec::new());
        damaged_store.scan_entries(|mut entries| {
            entries.retain(|entry| view.needs_salvaged_entry(entry.as_ref()));
            for EntryRef { dot, stamp, body } in entries.iter().map(Entry::as_ref) {
                MirrorRecord::Entry { dot, stamp, body }.encode(&mut records);
            }
            recovery.add_entries(entries)
        })?;
        Ok((recovery.finish()?, records))
    }

    fn copy_all_entries(
        &self,
        mut recovery: Recovery,
        damaged_store: &DamagedStore,
    ) -> Result<Replica<DiskStore>> {
        // The reported boards and the arrivals describe the state of the running node.
        if matches!(self.base, Base::Running(_)) {
            recovery
                .add_rows(Table::Baselines, borrow_rows(&salvage_rows(damaged_store, Table::Baselines)?))?;
        }
        damaged_store.scan_entries(|entries| recovery.add_entries(entries))?;
        if self.config.is_archive
            && damaged_store.has_all_entries(&read_mirror_for_recovery(&self.lock.path)?)
        {
            recovery.omitted_boards = read_omitted_boards(&self.salvage_path);
        }
        Ok(recovery.finish()?)
    }

    fn begin_on_disk(&self, base: Base<'_>) -> Result<Recovery> {
        self.remove_store()?;
        let store = DiskStore::open_locked(self.lock.clone(), self.config.device)?;
        Ok(Recovery::begin(store, self.config, base, &self.requests, self.now)?)
    }

    fn begin_in_memory(&self) -> Result<Recovery> {
        tracing::warn!("the disk has no space for a new store; the node only reads until it has");
        self.remove_store()?;
        let store = DiskStore::open_in_memory(self.lock.clone(), self.config.device, &self.salvage_path)?;
        Ok(Recovery::begin(store, self.config, self.base, &self.requests, self.now)?)
    }

    fn remove_store(&self) -> Result<()> {
        let store_path = self.lock.path.join(STORE_DIRECTORY_NAME);
        remove_directory(&store_path).map_err(Error::for_path("remove", &store_path))
    }

    /// Leaves the damaged store to [`PendingSalvage`](super::PendingSalvage).
    fn defer_salvage(&self, replica: Replica<DiskStore>) -> Result<Replica<DiskStore>> {
        replica.store().release_reserve()?;
        let directory = self.lock.path.join(PENDING_DIRECTORY_NAME);
        create_private_directory(&directory).map_err(Error::for_path("create", &directory))?;
        self.move_salvage(replica, &directory.join(format!("{:016x}", rand::random::<u64>())))
    }

    /// Ends the rebuild: no later start repeats it.
    fn move_salvage(&self, replica: Replica<DiskStore>, target_path: &Path) -> Result<Replica<DiskStore>> {
        rename_durably(&self.salvage_path, target_path)
            .and_then(|()| sync_parent_directory(&self.salvage_path))
            .map_err(Error::for_path("rename", &self.salvage_path))?;
        let store = replica.store();
        let lacks_space =
            if self.config.is_archive { self.lacks_log_mirror_space(store) } else { store.is_full() };
        if lacks_space {
            remove_quarantine(&self.lock.path);
        }
        Ok(replica)
    }

    /// Whether the disk has no room for a whole second copy of `store`. No rebuild reads `quarantine`, so that is none.
    fn lacks_log_mirror_space(&self, store: &DiskStore) -> bool {
        let length = LogMirror::new(&self.lock.path, false).get_length();
        let missing_bytes = store.get_used_length().saturating_sub(length);
        SpaceMeter::new(store).is_some_and(|meter| !meter.allows_growth(length, missing_bytes, 0))
    }
}

fn is_full<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Store(StoreError::Full)))
        || matches!(result, Err(Error::Io { cause, .. }) if is_space_error(cause))
}

fn rename_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).and_then(|()| sync_parent_directory(to))
}
