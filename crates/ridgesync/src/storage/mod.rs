//! The files of a data directory, and the recovery from their faults. docs/internals/storage.md describes them.

mod backup;
mod board_mirror;
mod disk_space;
mod failures;
mod log_mirror;
mod log_mirror_space;
mod loss_marker;
mod mirroring;
mod recovery;
mod store;
mod unsaved_revocations;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ridgesync_core::store::StoreError;
use ridgesync_core::{Change, Delivery, DeviceId, DotSet, Notice, Replica, ReplicaConfig, SignedNotice};

pub use self::backup::{BackupReport, create_backup};
use self::board_mirror::{BoardMirror, read_mirrored_entries};
use self::failures::Failures;
pub use self::log_mirror::update_log_mirror;
use self::log_mirror::{LogMirror, scan_mirrored_log};
use self::loss_marker::LossMarker;
use self::mirroring::{complete_mirror, confirm_mirror};
use self::recovery::{PendingSalvage, open_or_recover, restore_own_entries};
pub use self::recovery::{open_replica, open_replica_with};
use self::store::MirrorVerifier;
pub(crate) use self::store::{
    DirectoryLock, is_space_error, read_checksummed, read_intact_content, write_checksummed,
};
pub use self::store::{DiskReader, DiskStore, STORE_FORMAT_VERSION};
pub(crate) use self::unsaved_revocations::UnsavedRevocations;
use crate::Result;
use crate::changes::{PublishedState, Publisher};
use crate::clock::Clock;
use crate::identity::Identity;
use crate::restricted::{BoardAccess, ingest_notices};

/// A replica on its data directory. It owns durability: a view is published only after the store has synced it, and a
/// commit is confirmed only once a second file has it.
pub(crate) struct Storage {
    /// `None` only while the store is rebuilt, or after that has failed.
    replica: Option<Replica<DiskStore>>,
    config: ReplicaConfig,
    access: Arc<BoardAccess>,
    lock: DirectoryLock,
    clock: Arc<Clock>,
    publisher: Arc<Publisher>,
    counts: Arc<StorageCounts>,
    /// The number of rebuilds. What a session has read from an earlier store is void.
    generation: u64,
    published_commit_count: u64,
    failures: Failures,
    mirror_verifier: Option<MirrorVerifier>,
    /// The own entries that peers have reported as archived in this run, whether or not the store has recorded that.
    archived_own_dots: DotSet,
    board_mirror: BoardMirror,
    /// Only an archive writes it.
    log_mirror: LogMirror,
    /// The log at the time when the waiting commits began to wait for its copy.
    awaited_dots: Option<DotSet>,
    loss_marker: LossMarker,
    pending_salvage: PendingSalvage,
    unsaved_peer_names: Vec<(DeviceId, String)>,
    /// The notices that have arrived on a full disk, whether or not they have fit.
    unsaved_notices: BTreeMap<Notice, SignedNotice>,
}

/// Counts since the start.
#[derive(Default)]
pub(crate) struct StorageCounts {
    pub flush_count: AtomicU64,
    pub damage_count: AtomicU64,
}

impl StorageCounts {
    fn count_damage(&self) {
        self.damage_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl Storage {
    /// Recovers from any damage that prevents the start, and publishes the first view.
    pub(crate) fn open(
        lock: DirectoryLock,
        config: ReplicaConfig,
        access: Arc<BoardAccess>,
        clock: Arc<Clock>,
    ) -> Result<Self> {
        let (replica, was_damaged) = open_or_recover(&lock, &config, clock.now())?;
        if config.is_archive {
            replica.store().use_archive_caches();
        }
        let counts =
            StorageCounts { damage_count: u64::from(was_damaged).into(), ..StorageCounts::default() };
        let mirror_verifier = replica.store().borrow_mirror().adopt_recorded_digest();
        let mut board_mirror = BoardMirror::open(&replica);
        // Whatever the first view shows must have its second copy. `resume_upkeep` reports a failure.
        let _ = complete_mirror(replica.store(), &replica.view(), &mut board_mirror);
        Identity::repair_file(&lock.path);
        Ok(Self {
            board_mirror,
            publisher: Arc::new(Publisher::new(build_published_state(&replica, 0))),
            published_commit_count: replica.store().get_commit_count(),
            log_mirror: LogMirror::new(
                &lock.path,
                !replica.view().whole_dots().select_device(config.device).is_empty(),
            ),
            awaited_dots: None,
            loss_marker: LossMarker::open(&replica),
            replica: Some(replica),
            config,
            access,
            lock,
            clock,
            counts: Arc::new(counts),
            generation: 0,
            failures: Failures::default(),
            mirror_verifier,
            archived_own_dots: DotSet::new(),
            pending_salvage: PendingSalvage::default(),
            unsaved_peer_names: Vec::new(),
            unsaved_notices: BTreeMap::new(),
        })
    }

    pub(crate) fn publisher(&self) -> &Arc<Publisher> {
        &self.publisher
    }

    pub(crate) fn counts(&self) -> &Arc<StorageCounts> {
        &self.counts
    }

    pub(crate) fn generation(&self) -> u64 {
        self.generation
    }

    /// Whether a write has lacked space since the reserve was last allocated.
    pub(crate) fn is_full(&self) -> bool {
        self.store().is_full()
    }

    /// The names are only labels, so damaged ones are left out.
    pub(crate) fn load_peer_names(&self) -> Vec<(DeviceId, String)> {
        self.store().load_peer_names().unwrap_or_default()
    }

    /// The next maintenance stores `name`.
    pub(crate) fn record_peer_name(&mut self, device: DeviceId, name: String) {
        self.unsaved_peer_names.push((device, name));
    }

    /// Succeeds if the flushed commits, and the received data that they follow, have a synced second copy. Only then may they
    /// be acknowledged.
    pub(crate) fn confirm_commits(&mut self) -> Result<(), StoreError> {
        let (replica, board_mirror) = self.borrow_board_mirror();
        confirm_mirror(replica.store(), &replica.view(), board_mirror)?;
        board_mirror.sync_received_data(replica).map_err(|error| {
            StoreError::OutcomeUnknown(format!("cannot write the second copy to the board mirror: {error}"))
        })
    }

    pub(crate) fn ingest(&mut self, delivery: Delivery) -> Result<(), StoreError> {
        if let Delivery::Damaged(range) = delivery {
            tracing::error!(error = %StoreError::DamagedEntries(range), "dropping them, to fetch them again");
            self.counts.count_damage();
            let (mut entries, now) = (read_mirrored_entries(&self.lock.path), self.clock.now());
            let intact_dots = self.replica().view().whole_dots().difference(&DotSet::from_iter([range]));
            scan_mirrored_log(&self.lock.path, &intact_dots, |mirrored| {
                entries.extend(mirrored);
                Ok(())
            })?;
            entries.retain(|entry| (range.first_dot()..=range.last_dot()).contains(&entry.dot));
            self.replica().ingest(delivery, now)?;
            return self.replica().ingest(Delivery::Recovered(entries), now);
        }
        if let Delivery::Archived(cut) = &delivery {
            self.archived_own_dots = self.archived_own_dots.union(&cut.select_device(self.config.device));
        }
        let now = self.clock.now();
        match delivery {
            Delivery::Notices(notices) => {
                if self.is_full() {
                    self.unsaved_notices
                        .extend(notices.iter().map(|signed| (signed.notice.clone(), signed.clone())));
                }
                let access = self.access.clone();
                ingest_notices(self.replica(), notices, &access, now)
            }
            delivery => self.replica().ingest(delivery, now),
        }
    }

    /// Makes the staged changes durable, and publishes them. Publishing wakes every session, so a flush that changed nothing publishes nothing.
    pub(crate) fn flush(&mut self) -> Result<(), StoreError> {
        self.flush_with(false)
    }

    /// Like [`Storage::flush`], after clients' writes. An archive first makes a second copy of all that their entries follow,
    /// if the disk has space for one.
    pub(crate) fn flush_local_writes(&mut self) -> Result<(), StoreError> {
        let (replica, device) =
            (self.replica.as_mut().expect("the writer ends when a rebuild fails"), self.config.device);
        if self.config.is_archive && !replica.store().is_in_memory() {
            let (flushed, staged) = (replica.view(), replica.create_staged_view());
            let own = staged.whole_dots().select_device(device);
            if own != flushed.whole_dots().select_device(device) {
                // The mirror has the unarchived own entries, and a roll-back can still discard the staged ones.
                let dots = staged.whole_dots().difference(&own.difference(flushed.archived_cut()));
                self.log_mirror.sync_entries(&dots, replica.store()).inspect_err(|_| replica.roll_back())?;
                self.log_mirror.mark_copied(replica.store());
            }
        }
        self.flush()
    }

    /// Like [`Storage::flush`], and also publishes the state that is not stored.
    pub(crate) fn flush_and_publish(&mut self) -> Result<(), StoreError> {
        self.flush_with(true)
    }

    fn flush_with(&mut self, always_publishes: bool) -> Result<(), StoreError> {
        let now = self.clock.now();
        let replica = self.replica.as_mut().expect("the writer ends when a rebuild fails");
        restore_own_entries(replica, now)
            .and_then(|()| self.loss_marker.update_before_flush(replica))
            .inspect_err(|_| replica.roll_back())?;
        let mut update = None;
        let result = replica.flush_with(|replica| {
            update = self.board_mirror.prepare_update(replica)?;
            Ok(())
        });
        if let Some(update) = update {
            self.board_mirror.finish_update(update, result.is_ok());
        }
        let changes = result?;
        self.loss_marker.update_after_flush(replica);
        let commit_count = self.store().get_commit_count();
        let has_committed = std::mem::replace(&mut self.published_commit_count, commit_count) != commit_count;
        self.counts.flush_count.fetch_add(has_committed.into(), Ordering::Relaxed);
        if has_committed {
            self.limit_log_mirror();
        }
        let is_full_changed = self.publisher.get_state().is_disk_full != self.store().is_full();
        if has_committed || is_full_changed || always_publishes {
            self.publish(changes);
        }
        Ok(())
    }

    fn publish(&mut self, changes: Vec<Change>) {
        let generation = self.generation;
        let published = build_published_state(self.replica(), generation);
        self.publisher.publish(published, changes);
    }

    /// The replica, to stage changes. Only [`Storage::flush`] writes their second copies.
    pub(crate) fn replica(&mut self) -> &mut Replica<DiskStore> {
        self.replica.as_mut().expect("the writer ends when a rebuild fails")
    }

    fn store(&self) -> &DiskStore {
        self.replica.as_ref().expect("the writer ends when a rebuild fails").store()
    }
}

fn build_published_state(replica: &Replica<DiskStore>, generation: u64) -> PublishedState {
    let store = replica.store();
    PublishedState {
        view: replica.view(),
        reader: store.reader(),
        generation,
        is_disk_full: store.is_full(),
        checkpoint_error: store.get_checkpoint_error(),
    }
}
