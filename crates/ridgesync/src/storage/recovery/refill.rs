//! Fills a store from the mirrors and from the rows of a damaged store.

use ridgesync_core::store::{StoreError, Table};
use ridgesync_core::{BoardSet, Delivery, Entry, RecoveryState, Replica, ReplicaConfig, Time, View};

use super::{BATCH_LENGTH, reseed};
use crate::DiskStore;
use crate::storage::board_mirror::read_mirrored_entries;
use crate::storage::log_mirror::scan_mirrored_log;
use crate::storage::loss_marker::set_loss_marker;
use crate::storage::mirroring::MirrorContents;
use crate::storage::store::{DamagedStore, read_mirror_for_recovery};

const FULL_DISK_BATCH_LENGTH: usize = 128 << 10;

/// The key-value rows that are written in one commit.
const ROW_BATCH_COUNT: usize = 2_048;

/// Longer cached values are baselines and interrupted frames, whose loss costs only bytes.
const MAX_SALVAGED_VALUE_LENGTH: usize = 32 << 10;

pub(super) type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// The state from which a recovery continues.
#[derive(Clone, Copy)]
pub(super) enum Base<'a> {
    /// That of the store, which is empty or has lost commits.
    Store,
    /// That of the board mirror, which can be older than the mirror.
    Mirrored(&'a View),
    /// The last one that the running node has flushed.
    Running(&'a View),
}

/// A replica that is being filled from the mirror and from a damaged store. A restart repeats it until it has finished.
pub(super) struct Recovery {
    pub(super) replica: Replica<DiskStore>,
    /// What the mirror has of the state, unless the replica continues from [`Base::Running`].
    mirrored_state: Option<RecoveryState>,
    is_from_view: bool,
    /// The named boards that an archive must not restore as empty. `None` stands for all boards.
    pub(super) omitted_boards: Option<BoardSet>,
    batch: Vec<Entry>,
    batch_length: usize,
    now: Time,
}

impl Recovery {
    /// Opens a replica on `store`, and adds the `salvaged_requests` and what the mirrors hold.
    pub(super) fn begin(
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
        let names =
            Vec::from_iter(mirror.peer_names.iter().map(|(device, name)| (*device, (*name).to_owned())));
        names.chunks(ROW_BATCH_COUNT).try_for_each(|names| {
            commit_change(&mut recovery.replica, |replica| replica.store().save_peer_names(names))
        })?;
        recovery.add_entries(entries)?;
        recovery.add_entries(read_mirrored_entries(&data_directory))?;
        recovery.commit_batch()?;
        Ok(recovery)
    }

    pub(super) fn add_rows<'a>(
        &mut self,
        table: Table,
        rows: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<(), StoreError> {
        Vec::from_iter(rows).chunks(ROW_BATCH_COUNT).try_for_each(|rows| {
            commit_change(&mut self.replica, |replica| replica.store().restore_rows(table, rows))
        })
    }

    /// Adds the whole ones of `entries`. Trimmed ones mean nothing without their coverage, which lost rows void.
    pub(super) fn add_entries(&mut self, entries: impl IntoIterator<Item = Entry>) -> Result<(), StoreError> {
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

    pub(super) fn finish(self) -> Result<Replica<DiskStore>, StoreError> {
        self.finish_showing(None)
    }

    /// Fails with [`StoreError::Damaged`], and leaves the recovery unfinished, if the result lacks anything of `shown`.
    pub(super) fn finish_showing(mut self, shown: Option<&View>) -> Result<Replica<DiskStore>, StoreError> {
        self.commit_batch()?;
        let (data_directory, view) =
            (self.replica.store().directory_lock().path.clone(), self.replica.view());
        scan_mirrored_log(&data_directory, view.whole_dots(), |entries| self.add_entries(entries))?;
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
        if shown.is_some_and(|shown| self.replica.view().is_behind(shown)) {
            return Err(StoreError::Damaged(
                "the mirror does not lead to the state of the board mirror".into(),
            ));
        }
        self.replica.store().end_recovery();
        Ok(self.replica)
    }
}

pub(super) fn salvage_rows(damaged_store: &DamagedStore, table: Table) -> Result<Rows, StoreError> {
    let mut rows = Rows::new();
    damaged_store.scan_table(table as u8, |key, value| {
        rows.extend((value.len() <= MAX_SALVAGED_VALUE_LENGTH).then(|| (key.to_vec(), value.to_vec())));
        Ok(())
    })?;
    Ok(rows)
}

pub(super) fn borrow_rows(rows: &Rows) -> impl Iterator<Item = (&[u8], &[u8])> {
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
