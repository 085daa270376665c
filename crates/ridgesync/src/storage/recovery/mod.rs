//! Opening a data directory's replica, and recovering it from a damaged store.
//!
//! A store with damage outside log entries is renamed to `salvage`, a new one is filled from it and from
//! the mirrors, and it is then renamed to `quarantine`. A crash in between repeats the rebuild.

mod pending_salvage;
mod rebuild;
mod refill;

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use ridgesync_core::store::StoreError;
use ridgesync_core::{Delivery, Replica, ReplicaConfig, Time};

pub(super) use self::pending_salvage::PendingSalvage;
pub(super) use self::rebuild::{rebuild_replica, remove_quarantine};
use self::refill::{Base, Recovery, Rows};
use super::board_mirror::{self, read_board_mirror};
use super::mirroring::MirrorContents;
use crate::clock::Clock;
use crate::files::remove_temporary_file;
use crate::storage::store::{
    DirectoryLock, MIRROR_FILE_NAME, UnreadMirrors, read_mirror, read_mirror_for_recovery,
};
use crate::system_random::generate_random;
use crate::{DiskStore, Error, Result, read_device_info};

const SALVAGE_DIRECTORY_NAME: &str = "salvage";
const PENDING_DIRECTORY_NAME: &str = "pending-salvage";

/// The bytes of recovered entries that are written in one commit. The write-ahead log needs as much space again.
const BATCH_LENGTH: usize = 4 << 20;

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
    let mut config = ReplicaConfig::new(info.device, info.is_archive, generate_random());
    configure(&mut config);
    Ok(open_or_recover(&DirectoryLock::acquire(data_directory)?, &config, Clock::new(0).now())?.0)
}

/// Opens the replica, and also returns whether damage was found.
pub(super) fn open_or_recover(
    lock: &DirectoryLock,
    config: &ReplicaConfig,
    now: Time,
) -> Result<(Replica<DiskStore>, bool)> {
    for name in [MIRROR_FILE_NAME, board_mirror::FILE_NAME] {
        remove_temporary_file(&lock.path.join(name));
    }
    let mut unread = UnreadMirrors::list(&lock.path);
    if let Err(error) = unread.merge_readable() {
        tracing::warn!(%error, "cannot merge an earlier mirror; each start tries again");
    }
    let mut result = open_or_rebuild(lock, config, &unread, now);
    if let Err(error) = &result
        && unread.add_unreadable_mirror()
    {
        tracing::error!(%error, "continuing without the unreadable mirror; each start tries to read it again");
        result = open_or_rebuild(lock, config, &unread, now).map(|(replica, _)| (replica, true));
    }
    if result.is_ok()
        && let Err(error) = unread.remove_merged()
    {
        tracing::warn!(%error, "cannot remove an earlier mirror");
    }
    result
}

fn open_or_rebuild(
    lock: &DirectoryLock,
    config: &ReplicaConfig,
    unread: &UnreadMirrors,
    now: Time,
) -> Result<(Replica<DiskStore>, bool)> {
    let salvage_path = lock.path.join(SALVAGE_DIRECTORY_NAME);
    let cause = if salvage_path.try_exists().map_err(Error::for_path("look up", &salvage_path))? {
        "an earlier rebuild was interrupted".to_owned()
    } else if !(DiskStore::exists(&lock.path)?
        || unread.is_empty() && read_mirror_for_recovery(&lock.path)?.is_empty())
    {
        "the database is missing".to_owned()
    } else {
        // A rebuild drops the trimmed entries, so one failed or wrong read does not start it.
        let result = open_intact(lock, config, unread, now).or_else(|error| match error {
            Error::Store(
                StoreError::Damaged(_) | StoreError::DamagedEntries(_) | StoreError::Unreadable(_),
            ) => {
                tracing::warn!(%error, "opening the store again");
                open_intact(lock, config, unread, now)
            }
            _ => Err(error),
        });
        let result = match result {
            Err(Error::Store(StoreError::Unreadable(_)))
                if DiskStore::truncate_unreadable_log(&lock.path) =>
            {
                open_intact(lock, config, unread, now).map(|(replica, _)| (replica, true))
            }
            result => result,
        };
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
    Ok((rebuild_replica(lock, config, &cause, None, now)?, true))
}

/// Stages again the mirror's entries that the log lacks, if the replica has dropped any of its own.
pub(super) fn restore_own_entries(replica: &mut Replica<DiskStore>, now: Time) -> Result<(), StoreError> {
    if !replica.store().take_own_removal() {
        return Ok(());
    }
    let mirror = read_mirror(&replica.store().directory_lock().path)?;
    replica.ingest(Delivery::Recovered(MirrorContents::decode(&mirror).copy_entries()), now)
}

fn open_intact(
    lock: &DirectoryLock,
    config: &ReplicaConfig,
    unread: &UnreadMirrors,
    now: Time,
) -> Result<(Replica<DiskStore>, bool)> {
    let store = DiskStore::open_locked(lock.clone(), config.device)?;
    if !store.has_lost_commits() && !unread.has_merged() {
        return Ok((Replica::open(reseed(config), store)?, false));
    }
    tracing::error!("the write-ahead log is damaged; restoring local writes from the mirror");
    store.check_integrity()?;
    let recover = || {
        let recovery = Recovery::begin(store, config, Base::Store, &Rows::new(), now)?;
        // A rebuild continues from the board mirror, which also keeps the change cursors of received data valid.
        let mirrored_view = read_board_mirror(&lock.path, config.device)?;
        if mirrored_view
            .as_ref()
            .is_some_and(|mirrored| mirrored.has_received_since(&recovery.replica.view()))
        {
            return Err(StoreError::Damaged("the lost commits have shown data that the mirror lacks".into()));
        }
        recovery.finish_showing(mirrored_view.as_ref())
    };
    match recover() {
        // Only a rebuild can do without space.
        Err(StoreError::Full) if !config.is_archive => {
            Err(StoreError::Damaged("the disk has no space for the lost commits".into()).into())
        }
        result => Ok((result?, true)),
    }
}

/// Each replica that is opened must get a writer id of its own.
fn reseed(config: &ReplicaConfig) -> ReplicaConfig {
    ReplicaConfig { seed: config.seed ^ generate_random::<u64>(), ..*config }
}

fn remove_directory(path: &Path) -> io::Result<()> {
    fs::remove_dir_all(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
