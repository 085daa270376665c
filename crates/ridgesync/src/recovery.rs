//! Opening a data directory's replica, and recovering it from a damaged store.
//!
//! A store with damage outside log entries is renamed to `salvage`, a new one is filled from it and from
//! the mirror, and it is then renamed to `quarantine`. A crash in between repeats the rebuild.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use ridgesync_core::store::{Store, StoreError, Table};
use ridgesync_core::{Delivery, Entry, Replica, ReplicaConfig, Time};

use crate::clock::Clock;
use crate::files::{create_private_directory, sync_parent_directory};
use crate::mirroring::MirrorContents;
use crate::store::{DamagedStore, DirectoryLock, STORE_DIRECTORY_NAME, read_mirror};
use crate::{DiskStore, Error, Result, read_device_info};

const SALVAGE_DIRECTORY_NAME: &str = "salvage";
const QUARANTINE_DIRECTORY_NAME: &str = "quarantine";

/// The salvaged entries that are written in one commit.
const SALVAGE_BATCH_LENGTH: usize = 50_000;

/// Opens the replica of a stopped node, for work without a runtime or sockets.
///
/// It holds the directory's lock until it is dropped. Call `save` and `flush` before that.
pub fn open_replica(data_directory: &Path) -> Result<Replica<DiskStore>> {
    open_replica_with(data_directory, |_| ())
}

/// Like [`open_replica`], with settings that `configure` changes from their defaults.
pub fn open_replica_with(
    data_directory: &Path,
    configure: impl FnOnce(&mut ReplicaConfig),
) -> Result<Replica<DiskStore>> {
    let info = read_device_info(data_directory)?;
    let mut config = ReplicaConfig::new(info.device, info.is_archive, rand::random());
    configure(&mut config);
    Ok(open_or_recover(&DirectoryLock::acquire(data_directory)?, &config, Clock::new(0).now())?.0)
}

/// Opens the replica, and also returns whether damage was found.
pub(crate) fn open_or_recover(
    lock: &DirectoryLock,
    config: &ReplicaConfig,
    now: Time,
) -> Result<(Replica<DiskStore>, bool)> {
    let salvage_path = lock.path.join(SALVAGE_DIRECTORY_NAME);
    let cause = if salvage_path.try_exists().map_err(Error::for_path("look up", &salvage_path))? {
        "an earlier rebuild was interrupted".to_owned()
    } else if !DiskStore::exists(&lock.path)? && !read_mirror(&lock.path)?.is_empty() {
        "the database is missing".to_owned()
    } else {
        // A rebuild drops a tablet's boards, so one failed or wrong read does not start it.
        let result = open_intact(lock, config, now).or_else(|error| match error {
            Error::Store(
                StoreError::Damaged(_) | StoreError::DamagedEntries(_) | StoreError::Unreadable(_),
            ) => {
                tracing::warn!(%error, "opening the store again");
                open_intact(lock, config, now)
            }
            _ => Err(error),
        });
        match result {
            Err(Error::Store(error @ (StoreError::Damaged(_) | StoreError::DamagedEntries(_)))) => {
                error.to_string()
            }
            Err(Error::Store(error @ StoreError::Unreadable(_)))
                if DiskStore::has_bad_sectors_in(&lock.path) =>
            {
                error.to_string()
            }
            result => return result,
        }
    };
    Ok((rebuild_replica(lock, config, &cause, now)?, true))
}

/// Replaces the store, which must be closed, with a new one that holds what can be read of it.
pub(crate) fn rebuild_replica(
    lock: &DirectoryLock,
    config: &ReplicaConfig,
    cause: &str,
    now: Time,
) -> Result<Replica<DiskStore>> {
    let [store_path, salvage_path, quarantine_path] =
        [STORE_DIRECTORY_NAME, SALVAGE_DIRECTORY_NAME, QUARANTINE_DIRECTORY_NAME]
            .map(|name| lock.path.join(name));
    tracing::error!(cause, quarantine = %quarantine_path.display(), "rebuilding the store; boards rejoin from peers");
    let set_aside = || {
        remove_directory(&quarantine_path)?;
        if salvage_path.try_exists()? {
            return remove_directory(&store_path);
        }
        create_private_directory(&store_path)?;
        rename_durably(&store_path, &salvage_path)
    };
    set_aside().map_err(Error::for_path("set aside", &store_path))?;

    let damaged_store = DamagedStore::open(&salvage_path);
    let mut store = DiskStore::open_locked(lock.clone(), config.device)?;
    damaged_store
        .scan_table(Table::Requests as u8, |key, value| store.put_value(Table::Requests, key, Some(value)))?;
    let mut replica = open_with_mirror(store, config, true, now)?;
    match salvage_entries(&mut replica, &damaged_store, now) {
        Err(StoreError::Full) => {
            tracing::warn!("the disk is full; the remaining entries must come from peers")
        }
        result => result?,
    }
    drop(damaged_store);
    rename_durably(&salvage_path, &quarantine_path).map_err(Error::for_path("rename", &salvage_path))?;
    Ok(replica)
}

/// Stages again the mirror's entries that the log lacks, if the replica has dropped any of its own.
pub(crate) fn restore_own_entries(replica: &mut Replica<DiskStore>, now: Time) -> Result<(), StoreError> {
    if !replica.store().take_own_removal() {
        return Ok(());
    }
    let mirror = read_mirror(&replica.store().directory_lock().path)?;
    replica.ingest(Delivery::Recovered(MirrorContents::decode(&mirror).copy_entries()), now)
}

fn open_intact(
    lock: &DirectoryLock,
    config: &ReplicaConfig,
    now: Time,
) -> Result<(Replica<DiskStore>, bool)> {
    let store = DiskStore::open_locked(lock.clone(), config.device)?;
    let lost_commit_count = store.lost_commit_count();
    if lost_commit_count == 0 {
        return Ok((Replica::open(reseed(config), store)?, false));
    }
    tracing::error!(
        lost_commit_count,
        "the write-ahead log is damaged; restoring local writes from the mirror"
    );
    store.check_integrity()?;
    Ok((open_with_mirror(store, config, false, now)?, true))
}

/// Opens a replica on `store`, and adds what the mirror holds in one commit.
fn open_with_mirror(
    mut store: DiskStore,
    config: &ReplicaConfig,
    is_store_empty: bool,
    now: Time,
) -> Result<Replica<DiskStore>> {
    let bytes = read_mirror(&store.directory_lock().path)?;
    let mirror = MirrorContents::decode(&bytes);
    for (key, value) in &mirror.requests {
        store.put_value(Table::Requests, key, Some(value))?;
    }
    let mut replica = Replica::open(reseed(config), store)?;
    let (joined, left): (Vec<_>, Vec<_>) =
        mirror.memberships.keys().partition(|board| mirror.memberships[board]);
    if !config.is_archive {
        replica.change_replica_set(&joined, &left)?;
    }
    let created_boards = mirror.created_boards.iter().filter(|(board, _)| mirror.memberships[board]);
    let (boards, names): (Vec<_>, _) =
        created_boards.map(|(&board, &name)| (board, (board, name.to_owned()))).unzip();
    replica.ingest(Delivery::Names(names), now)?;
    // No peer may have a board that this device created. Every board is empty at the empty cut, so it
    // starts there and its entries are applied again.
    if is_store_empty && !config.is_archive {
        replica.restore_boards(&boards)?;
    }
    replica.ingest(Delivery::Recovered(mirror.copy_entries()), now)?;
    while replica.advance(now)? {}
    replica.flush()?;
    Ok(replica)
}

/// Ingests the whole entries of `damaged_store`. Trimmed ones mean nothing without the lost state.
fn salvage_entries(
    replica: &mut Replica<DiskStore>,
    damaged_store: &DamagedStore,
    now: Time,
) -> Result<(), StoreError> {
    let mut batch = Vec::new();
    let mut commit_batch = |batch: &mut Vec<Entry>| {
        replica.ingest(Delivery::Recovered(std::mem::take(batch)), now)?;
        replica.flush().map(drop)
    };
    damaged_store.scan_entries(|entries| {
        batch.extend(entries.into_iter().filter(|entry| entry.as_ref().is_whole()));
        if batch.len() < SALVAGE_BATCH_LENGTH { Ok(()) } else { commit_batch(&mut batch) }
    })?;
    commit_batch(&mut batch)
}

/// Each replica that is opened must get a writer id of its own.
fn reseed(config: &ReplicaConfig) -> ReplicaConfig {
    ReplicaConfig { seed: config.seed ^ rand::random::<u64>(), ..*config }
}

fn remove_directory(path: &Path) -> io::Result<()> {
    fs::remove_dir_all(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn rename_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).and_then(|()| sync_parent_directory(to))
}
