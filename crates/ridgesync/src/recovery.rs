//! Opening a data directory's replica, and recovering it from a damaged store.
//!
//! A store with damage outside log entries is renamed to `salvage`, a new one is filled from it and from
//! the mirrors, and it is then renamed to `quarantine`. A crash in between repeats the rebuild.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use ridgesync_core::store::{StoreError, StoreReader, Table};
use ridgesync_core::{
    BoardSet, Delivery, Entry, EntryRef, RecoveryState, Replica, ReplicaConfig, Time, View,
};

use crate::board_mirror::{self, read_board_mirror, read_mirrored_entries};
use crate::clock::Clock;
use crate::files::{create_private_directory, remove_temporary_file, sync_parent_directory};
use crate::loss_marker::{read_omitted_boards, set_loss_marker};
use crate::mirroring::MirrorContents;
use crate::store::{
    DamagedStore, DirectoryLock, MIRROR_FILE_NAME, MirrorRecord, STORE_DIRECTORY_NAME, UnreadMirrors,
    append_to_mirror, is_space_error, read_mirror, read_mirror_for_recovery,
};
use crate::{DiskStore, Error, Result, read_device_info};

const SALVAGE_DIRECTORY_NAME: &str = "salvage";
const PENDING_DIRECTORY_NAME: &str = "pending-salvage";
const QUARANTINE_DIRECTORY_NAME: &str = "quarantine";

/// The bytes of recovered entries that are written in one commit. The write-ahead log needs as much space again.
const BATCH_LENGTH: usize = 4 << 20;
const FULL_DISK_BATCH_LENGTH: usize = 128 << 10;

/// The key-value rows that are written in one commit.
const ROW_BATCH_COUNT: usize = 2_048;

/// Longer cached values are baselines and interrupted frames, whose loss costs only bytes.
const MAX_SALVAGED_VALUE_LENGTH: usize = 32 << 10;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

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

/// Replaces the store, which must be closed, with a new one that holds what can be read of it. A running node
/// passes its `last_view`, whose state and boards the damage has not reached.
pub(crate) fn rebuild_replica(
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
    let remove_store = || remove_directory(&store_path).map_err(Error::for_path("remove", &store_path));
    let begin_recovery = |base| {
        remove_store()?;
        let store = DiskStore::open_locked(lock.clone(), config.device)?;
        Ok::<_, Error>(Recovery::begin(store, config, base, &requests, now)?)
    };
    let begin_recovery_in_memory = || {
        tracing::warn!("the disk has no space for a new store; the node only reads until it has");
        remove_store()?;
        let store = DiskStore::open_in_memory(lock.clone(), config.device, &salvage_path)?;
        Ok::<_, Error>(Recovery::begin(store, config, base, &requests, now)?)
    };
    let recover_all_entries = |mut recovery: Recovery| -> Result<Replica<DiskStore>> {
        // The reported boards and the arrivals describe the state of `last_view`.
        if last_view.is_some() {
            recovery
                .add_rows(Table::Baselines, borrow_rows(&salvage_rows(&damaged_store, Table::Baselines)?))?;
        }
        damaged_store.scan_entries(|entries| recovery.add_entries(entries))?;
        if config.is_archive && damaged_store.has_all_entries(&read_mirror_for_recovery(&lock.path)?) {
            recovery.omitted_boards = read_omitted_boards(&salvage_path);
        }
        Ok(recovery.finish()?)
    };
    let result = begin_recovery(base).and_then(recover_all_entries);
    // An archive keeps `salvage` until an operator adds space. A tablet starts with what the mirrors have.
    if is_full(&result) && config.is_archive {
        return begin_recovery_in_memory().and_then(recover_all_entries);
    }
    let (replica, target_path) = if is_full(&result) {
        tracing::warn!(
            "the disk has no space for two stores; the damaged store's entries follow when it has"
        );
        let recover = |base| Ok(begin_recovery(base)?.finish()?);
        let mut result = recover(base);
        // Without a save point of its boards a store needs less space, if the log alone gives them again.
        if let Some(view) = last_view.or(mirrored_view.as_ref()).filter(|_| is_full(&result)) {
            result = begin_recovery(Base::Store).and_then(recover_all_entries).and_then(|replica| match view
                .has_received_since(&replica.view())
            {
                true => Err(StoreError::Full.into()),
                false => Ok(replica),
            });
        }
        // Also returns the records of the entries in `source` that the device must keep, and that the mirror lacks.
        let recover_in_memory = |source: Option<&DamagedStore>| -> Result<_> {
            let mut recovery = begin_recovery_in_memory()?;
            let (view, mut records) = (recovery.replica.view(), Vec::new());
            if let Some(source) = source {
                source.scan_entries(|mut entries| {
                    entries.retain(|entry| view.needs_salvaged_entry(entry.as_ref()));
                    for EntryRef { dot, stamp, body } in entries.iter().map(Entry::as_ref) {
                        MirrorRecord::Entry { dot, stamp, body }.encode(&mut records);
                    }
                    recovery.add_entries(entries)
                })?;
            }
            Ok((recovery.finish()?, records))
        };
        if is_full(&result) {
            let (replica, records) = recover_in_memory(Some(&damaged_store))?;
            if matches!(base, Base::Store) || append_to_mirror(&lock.path, &records).is_err() {
                return Ok(replica);
            }
        }
        drop(damaged_store);
        if is_full(&result) {
            tracing::warn!(
                "deleting the damaged store, since the mirrors and the archives have all its entries"
            );
            remove_directory(&salvage_path)
                .and_then(|()| create_private_directory(&salvage_path))
                .map_err(Error::for_path("empty", &salvage_path))?;
            result = recover(base);
        }
        if is_full(&result) {
            return Ok(recover_in_memory(None)?.0);
        }
        let replica = result?;
        replica.store().release_reserve()?;
        let directory = lock.path.join(PENDING_DIRECTORY_NAME);
        create_private_directory(&directory).map_err(Error::for_path("create", &directory))?;
        (replica, directory.join(format!("{:016x}", rand::random::<u64>())))
    } else {
        drop(damaged_store);
        (result?, quarantine_path)
    };
    rename_durably(&salvage_path, &target_path)
        .and_then(|()| sync_parent_directory(&salvage_path))
        .map_err(Error::for_path("rename", &salvage_path))?;
    if replica.store().is_full() && !config.is_archive {
        remove_quarantine(&lock.path);
    }
    Ok(replica)
}

/// Copies the entries of the damaged stores for which a tablet's rebuild had no space.
#[derive(Default)]
pub(crate) struct PendingSalvage {
    /// The size of the archived cut at the last attempt that lacked space, and the free bytes that it needed.
    shortage: Option<(u64, u64)>,
}

impl PendingSalvage {
    /// Deletes each such store once the replica has all of its entries that no archive has, or that it must keep.
    /// If those do not all fit, copies the ones that are not optional relay data. `commit` stages a delivery and flushes.
    pub(crate) fn resume(
        &mut self,
        data_directory: &Path,
        view: &View,
        store: &dyn StoreReader,
        mut commit: impl FnMut(Delivery) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let Ok(directories) = fs::read_dir(data_directory.join(PENDING_DIRECTORY_NAME)) else {
            return Ok(());
        };
        let archived_count = view.archived_cut().count_dots();
        let fits = |byte_count| fs4::available_space(data_directory).unwrap_or(u64::MAX) >= byte_count;
        if self.shortage.is_some_and(|(count, byte_count)| count == archived_count && !fits(byte_count)) {
            return Ok(());
        }
        self.shortage = None;
        for path in directories.flatten().map(|directory| directory.path()) {
            let damaged_store = DamagedStore::open(&path)?;
            let (mut past, mut byte_counts) = (view.read_required_past(store)?, BTreeMap::new());
            damaged_store.scan_entries(|entries| {
                for entry in entries.iter().map(Entry::as_ref) {
                    past.add_entry(entry);
                    if view.needs_salvaged_entry(entry) {
                        byte_counts.insert(entry.dot, 2 * entry.body.len() as u64);
                    }
                }
                Ok(())
            })?;
            let (required, total_bytes) = (past.collect_dots(), byte_counts.values().sum());
            let mut lacking_bytes = None;
            if !fits(total_bytes) {
                byte_counts.retain(|dot, _| required.contains(*dot));
                let required_bytes = byte_counts.values().sum();
                if !fits(required_bytes) {
                    self.record_shortage(archived_count, required_bytes);
                    continue;
                }
                lacking_bytes = Some(total_bytes - required_bytes);
            }
            let is_needed = |entry: &Entry| entry.as_ref().is_whole() && byte_counts.contains_key(&entry.dot);
            let (mut batch, mut batch_length) = (Vec::new(), 0);
            damaged_store.scan_entries(|entries| {
                batch.extend(
                    entries.into_iter().filter(is_needed).inspect(|entry| batch_length += entry.body.len()),
                );
                if batch_length < BATCH_LENGTH {
                    return Ok(());
                }
                batch_length = 0;
                commit(Delivery::Recovered(std::mem::take(&mut batch)))
            })?;
            commit(Delivery::Recovered(batch))?;
            if let Some(byte_count) = lacking_bytes {
                self.record_shortage(archived_count, byte_count);
                continue;
            }
            drop(damaged_store);
            remove_directory(&path)
                .map_err(|error| StoreError::Io(format!("cannot remove {}: {error}", path.display())))?;
        }
        Ok(())
    }

    fn record_shortage(&mut self, archived_count: u64, byte_count: u64) {
        let min_bytes = self.shortage.map_or(byte_count, |(_, other_bytes)| other_bytes.min(byte_count));
        self.shortage = Some((archived_count, min_bytes));
    }
}

/// Frees the space of the store that the last rebuild has replaced.
pub(crate) fn remove_quarantine(data_directory: &Path) {
    if let Err(error) = remove_directory(&data_directory.join(QUARANTINE_DIRECTORY_NAME)) {
        tracing::warn!(%error, "cannot remove the quarantined store");
    }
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
        let mirrored_view = read_board_mirror(&lock.path, config.device)?;
        let view = recovery.replica.view();
        let is_ahead = |mirrored: View| {
            mirrored.has_received_since(&view)
                || !(unread.is_empty() || mirrored.visible_cut().is_subset(view.visible_cut()))
        };
        if mirrored_view.is_some_and(is_ahead) {
            return Err(StoreError::Damaged("the lost commits have shown data that the mirror lacks".into()));
        }
        recovery.finish()
    };
    match recover() {
        // Only a rebuild can do without space.
        Err(StoreError::Full) if !config.is_archive => {
            Err(StoreError::Damaged("the disk has no space for the lost commits".into()).into())
        }
        result => Ok((result?, true)),
    }
}

/// The state from which a recovery continues.
#[derive(Clone, Copy)]
enum Base<'a> {
    /// That of the store, which is empty or has lost commits.
    Store,
    /// That of the board mirror, which can be older than the mirror.
    Mirrored(&'a View),
    /// The last one that the running node has flushed.
    Running(&'a View),
}

/// A replica that is being filled from the mirror and from a damaged store. A restart repeats it until it has finished.
struct Recovery {
    replica: Replica<DiskStore>,
    /// What the mirror has of the state, unless the replica continues from [`Base::Running`].
    mirrored_state: Option<RecoveryState>,
    is_from_view: bool,
    /// The named boards that an archive must not restore as empty. `None` stands for all boards.
    omitted_boards: Option<BoardSet>,
    batch: Vec<Entry>,
    batch_length: usize,
    now: Time,
}

impl Recovery {
    /// Opens a replica on `store`, and adds the `salvaged_requests` and what the mirrors hold.
    fn begin(
        store: DiskStore,
        config: &ReplicaConfig,
        base: Base<'_>,
        salvaged_requests: &Rows,
        now: Time,
    ) -> Result<Self, StoreError> {
        let data_directory = store.directory_lock().path.clone();
        let bytes = read_mirror_for_recovery(&data_directory)?;
        let mut mirror = MirrorContents::decode(&bytes);
        if config.is_archive {
            set_loss_marker(&store)?;
        }
        store.begin_recovery().or_else(|error| match error {
            StoreError::Full => store.release_reserve().and_then(|()| store.begin_recovery()),
            _ => Err(error),
        })?;
        let mut replica = match base {
            Base::Store => Replica::open(reseed(config), store)?,
            Base::Mirrored(view) | Base::Running(view) => {
                Replica::open_from_view(reseed(config), store, view)?
            }
        };
        let mirrored_state = (!matches!(base, Base::Running(_))).then(|| std::mem::take(&mut mirror.state));
        if let Some(state) = &mirrored_state {
            commit_change(&mut replica, |replica| replica.begin_recovery(state, now))?;
        }
        let is_from_view = !matches!(base, Base::Store);
        let mut recovery = Self {
            replica,
            mirrored_state,
            is_from_view,
            omitted_boards: None,
            batch: Vec::new(),
            batch_length: 0,
            now,
        };
        let entries = mirror.copy_entries();
        // The mirror can lack the last commit of the damaged store.
        let mut requests = mirror.requests;
        requests.extend(borrow_rows(salvaged_requests));
        recovery.add_rows(Table::Requests, requests)?;
        recovery.add_entries(entries)?;
        recovery.add_entries(read_mirrored_entries(&data_directory))?;
        recovery.commit_batch()?;
        Ok(recovery)
    }

    fn add_rows<'a>(
        &mut self,
        table: Table,
        rows: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<(), StoreError> {
        Vec::from_iter(rows).chunks(ROW_BATCH_COUNT).try_for_each(|rows| {
            commit_change(&mut self.replica, |replica| replica.store().restore_rows(table, rows))
        })
    }

    /// Adds the whole ones of `entries`. Trimmed ones mean nothing without their coverage, which lost rows void.
    fn add_entries(&mut self, entries: impl IntoIterator<Item = Entry>) -> Result<(), StoreError> {
        for entry in entries.into_iter().filter(|entry| entry.as_ref().is_whole()) {
            self.batch_length += entry.as_ref().body.len();
            self.batch.push(entry);
            let max_length =
                if self.replica.store().is_full() { FULL_DISK_BATCH_LENGTH } else { BATCH_LENGTH };
            if self.batch_length >= max_length {
                self.commit_batch()?;
            }
        }
        Ok(())
    }

    fn commit_batch(&mut self) -> Result<(), StoreError> {
        let batch = std::mem::take(&mut self.batch);
        self.batch_length = 0;
        commit_change(&mut self.replica, |replica| {
            replica.ingest(Delivery::Recovered(batch.clone()), self.now)
        })
    }

    fn finish(mut self) -> Result<Replica<DiskStore>, StoreError> {
        self.commit_batch()?;
        commit_change(&mut self.replica, |replica| {
            if self.is_from_view {
                replica.finish_recovery(None, self.now)?;
            }
            let Some(state) = &self.mirrored_state else { return Ok(()) };
            replica.finish_recovery(Some(state), self.now)?;
            self.omitted_boards
                .as_ref()
                .map_or(Ok(()), |omitted| replica.restore_empty_boards(state, omitted))
        })?;
        self.replica.store().end_recovery();
        Ok(self.replica)
    }
}

fn salvage_rows(damaged_store: &DamagedStore, table: Table) -> Result<Rows, StoreError> {
    let mut rows = Rows::new();
    damaged_store.scan_table(table as u8, |key, value| {
        rows.extend((value.len() <= MAX_SALVAGED_VALUE_LENGTH).then(|| (key.to_vec(), value.to_vec())));
        Ok(())
    })?;
    Ok(rows)
}

fn borrow_rows(rows: &Rows) -> impl Iterator<Item = (&[u8], &[u8])> {
    rows.iter().map(|(key, value)| (&key[..], &value[..]))
}

/// Stages `change` and flushes. On a full disk, does so again with the space of the reserve and the write-ahead log.
fn commit_change(
    replica: &mut Replica<DiskStore>,
    change: impl Fn(&mut Replica<DiskStore>) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let commit = |replica: &mut Replica<DiskStore>| change(replica).and_then(|()| replica.flush().map(drop));
    if !replica.store().is_full() {
        match commit(replica) {
            Err(StoreError::Full) => {}
            result => return result,
        }
    }
    replica.store().release_reserve()?;
    commit(replica)
}

fn is_full<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Store(StoreError::Full)))
        || matches!(result, Err(Error::Io { cause, .. }) if is_space_error(cause))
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
