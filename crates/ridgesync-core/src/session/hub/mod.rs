//! What the sessions of one device share.

mod copy_offers;
mod epochs;
mod large_pieces;
mod lexicons;
mod paths;
mod recent_views;
mod repair_claims;
mod reported_boards;
mod reservation;
mod scheduler;
mod transfer_groups;
mod unarchived_index;
mod visible_bounds;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use self::copy_offers::CopyOffers;
pub(super) use self::large_pieces::{LargePiece, LargePieces};
pub(super) use self::lexicons::LastTraining;
use self::lexicons::LexiconCache;
pub use self::paths::ProtocolPath;
pub(super) use self::recent_views::RecentView;
use self::recent_views::RecentViews;
pub(super) use self::repair_claims::RepairClaims;
use self::reported_boards::ReportedBoards;
use self::reservation::PlannedBytes;
pub(super) use self::reservation::Reservation;
pub(super) use self::scheduler::{Crew, LinkState, Scheduler, Turn, TurnKind};
use self::transfer_groups::TransferGroups;
pub(super) use self::transfer_groups::{EncodedTransfer, TransferGroup};
use self::unarchived_index::UnarchivedIndex;
use self::visible_bounds::VisibleBounds;
use super::history::SharedHistory;
use super::link::RateMeter;
use crate::epochs::{Sealer, SharedEpochs};
use crate::{DeviceId, DotSet, Session, Time, View};

/// Coordinates the sessions of one device. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct Hub(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    last_session_id: AtomicU64,
    session_count: AtomicU64,
    /// On an archive, the visible cut of the peer of each session with another archive.
    archive_cuts: Mutex<BTreeMap<u64, DotSet>>,
    /// On an archive, the peer of each complete session with another archive, and the monotonic time of its last bytes.
    archive_contacts: Mutex<BTreeMap<u64, (DeviceId, u64)>>,
    scheduler: Mutex<Scheduler>,
    history: SharedHistory,
    unarchived_index: Mutex<UnarchivedIndex>,
    visible_bounds: Mutex<VisibleBounds>,
    /// Each open download of the rows of bounds holds a reference.
    rows_download_token: Arc<()>,
    repair_claims: Mutex<RepairClaims>,
    copy_offers: Mutex<CopyOffers>,
    recent_views: Mutex<RecentViews>,
    transfer_groups: Mutex<TransferGroups>,
    reported_boards: Mutex<ReportedBoards>,
    /// Of the responses of relay data, and of those on the peers' active boards.
    planned_bytes: PlannedBytes,
    catch_up_bytes: PlannedBytes,
    large_pieces: LargePieces,
    lexicons: Mutex<LexiconCache>,
    epochs: Arc<SharedEpochs>,
    /// The sealer that the sessions run, unless the host has it.
    sealer: Mutex<Option<Sealer>>,
    /// For each peer, the unfinished measurement that its next session continues.
    partial_measurements: Mutex<BTreeMap<DeviceId, RateMeter>>,
    path_counts: [AtomicU64; ProtocolPath::ALL.len()],
}

impl Hub {
    /// Changes whenever the device's other sessions must be polled.
    pub fn version(&self) -> u64 {
        lock(&self.0.scheduler).version + self.0.epochs.get_version()
    }

    /// How often the sessions have taken `path`.
    pub fn get_path_count(&self, path: ProtocolPath) -> u64 {
        self.0.path_counts[path as usize].load(Ordering::Relaxed)
    }

    /// On an archive, the earliest last meeting with another archive to which it has no complete, responsive session.
    pub fn find_archive_disconnection_s(&self, view: &View, now: Time) -> Option<u64> {
        let connected = view.is_archive().then(|| self.list_connected_archives(now))?;
        let disconnected = view.list_met_archives().filter(|(archive, _)| !connected.contains(archive));
        disconnected.map(|(_, met_s)| met_s).min()
    }

    /// The peers of this archive's complete, responsive sessions with other archives.
    fn list_connected_archives(&self, now: Time) -> Vec<DeviceId> {
        let is_responsive = |received_ms| now.monotonic_ms < received_ms + Session::MIN_REPORTED_SILENCE_MS;
        let contacts = lock(&self.0.archive_contacts);
        contacts
            .values()
            .filter(|(_, received_ms)| is_responsive(received_ms))
            .map(|(peer, _)| *peer)
            .collect()
    }

    pub(super) fn register(&self) -> Registration {
        let id = self.0.last_session_id.fetch_add(1, Ordering::Relaxed) + 1;
        self.0.session_count.fetch_add(1, Ordering::Relaxed);
        Registration { hub: self.clone(), id }
    }
}

/// One session's handle. Dropping it releases what the session has claimed.
#[derive(Debug)]
pub(super) struct Registration {
    hub: Hub,
    pub id: u64,
}

impl Registration {
    pub fn lock_scheduler(&self) -> MutexGuard<'_, Scheduler> {
        lock(&self.hub.0.scheduler)
    }

    pub fn lock_archive_cuts(&self) -> MutexGuard<'_, BTreeMap<u64, DotSet>> {
        lock(&self.hub.0.archive_cuts)
    }

    pub fn get_history(&self) -> &SharedHistory {
        &self.hub.0.history
    }

    pub fn lock_unarchived_index(&self) -> MutexGuard<'_, UnarchivedIndex> {
        lock(&self.hub.0.unarchived_index)
    }

    pub fn lock_visible_bounds(&self) -> MutexGuard<'_, VisibleBounds> {
        lock(&self.hub.0.visible_bounds)
    }

    /// A reference that a download of the rows of bounds holds while it is open.
    pub fn clone_rows_download_token(&self) -> Arc<()> {
        self.hub.0.rows_download_token.clone()
    }

    pub fn lock_repair_claims(&self) -> MutexGuard<'_, RepairClaims> {
        lock(&self.hub.0.repair_claims)
    }

    pub fn lock_copy_offers(&self) -> MutexGuard<'_, CopyOffers> {
        lock(&self.hub.0.copy_offers)
    }

    pub fn lock_recent_views(&self) -> MutexGuard<'_, RecentViews> {
        lock(&self.hub.0.recent_views)
    }

    /// The number of the device's sessions, this one included.
    pub fn count_sessions(&self) -> u64 {
        self.hub.0.session_count.load(Ordering::Relaxed)
    }

    pub fn lock_transfer_groups(&self) -> MutexGuard<'_, TransferGroups> {
        lock(&self.hub.0.transfer_groups)
    }

    pub fn get_partial_measurement(&self, peer: DeviceId) -> RateMeter {
        lock(&self.hub.0.partial_measurements).get(&peer).copied().unwrap_or_default()
    }

    pub fn set_partial_measurement(&self, peer: DeviceId, meter: Option<RateMeter>) {
        let mut measurements = lock(&self.hub.0.partial_measurements);
        match meter {
            Some(meter) => measurements.insert(peer, meter),
            None => measurements.remove(&peer),
        };
    }

    pub fn lock_lexicons(&self) -> MutexGuard<'_, LexiconCache> {
        lock(&self.hub.0.lexicons)
    }

    pub fn lock_reported_boards(&self) -> MutexGuard<'_, ReportedBoards> {
        lock(&self.hub.0.reported_boards)
    }

    pub fn get_planned_bytes(&self) -> &PlannedBytes {
        &self.hub.0.planned_bytes
    }

    pub fn get_large_pieces(&self) -> &LargePieces {
        &self.hub.0.large_pieces
    }

    pub fn get_catch_up_bytes(&self) -> &PlannedBytes {
        &self.hub.0.catch_up_bytes
    }

    pub fn count_path(&self, path: ProtocolPath) {
        self.hub.0.path_counts[path as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_path_count(&self, path: ProtocolPath) -> u64 {
        self.hub.get_path_count(path)
    }

    /// Records that this archive's complete session with `archive` has received bytes at `received_ms`.
    pub fn record_archive_contact(&self, archive: DeviceId, received_ms: u64) {
        lock(&self.hub.0.archive_contacts).insert(self.id, (archive, received_ms));
    }

    pub fn find_archive_disconnection_s(&self, view: &View, now: Time) -> Option<u64> {
        self.hub.find_archive_disconnection_s(view, now)
    }

    pub fn list_connected_archives(&self, now: Time) -> Vec<DeviceId> {
        self.hub.list_connected_archives(now)
    }

    /// Changes this session's row in the scheduler, if it has one.
    pub fn update_link(&self, update: impl FnOnce(&mut LinkState)) {
        self.lock_scheduler().update_link(self.id, update);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.hub.0.session_count.fetch_sub(1, Ordering::Relaxed);
        self.lock_archive_cuts().remove(&self.id);
        lock(&self.hub.0.archive_contacts).remove(&self.id);
        self.lock_scheduler().remove_link(self.id);
        self.lock_repair_claims().remove_session(self.id);
        self.lock_copy_offers().remove_session(self.id);
        self.remove_peer_epoch_status();
    }
}

/// The shared values only steer the sessions, so a panic in one session leaves them usable.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
