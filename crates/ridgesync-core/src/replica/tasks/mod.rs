//! The work that no request asks for, and its order.
//!
//! A task does a bounded step on the [`Staging`]. One that keeps progress between steps is a type with private fields, and a field
//! of [`Tasks`]. Any other is a function of the staged state. A task must be able to begin again: the store has no
//! progress, except that the restoration of slots has none left.

pub mod backlog;
pub mod births;
pub mod cached_values;
pub mod closed_boards;
pub mod due_slots;
pub mod earlier_transactions;
pub mod eviction;
pub mod fallback;
pub mod future_stamps;
pub mod gateway;
pub mod hidden_boards;
pub mod joins;
pub mod lost_moves;
pub mod publication;
pub mod refills;
pub mod repair;
pub mod replacement;
pub mod restoration;
pub mod retention;
pub mod slot_expiry;
pub mod snapshots;
pub mod transfers;
pub mod visible_cut;
pub mod write_offs;

use self::backlog::BacklogLimit;
use self::cached_values::CacheExpiry;
use self::closed_boards::{apply_board_updates, leave_closed_boards};
use self::due_slots::repair_slots;
use self::earlier_transactions::list_earlier_transactions;
use self::eviction::{enforce_relay_budget, release_transient_state};
use self::fallback::FallbackTrigger;
use self::future_stamps::FutureStamps;
use self::gateway::{measure_cached_boards, update_gateway_boards};
use self::hidden_boards::leave_kept_boards;
use self::joins::{install_snapshots, publish_join_request};
use self::lost_moves::MoveCheck;
use self::refills::maintain_refill_requests;
use self::repair::ImmediateRepair;
use self::replacement::replace_boards;
use self::restoration::SlotRestoration;
use self::retention::{make_room_for_history, update_retention_checkpoints};
use self::slot_expiry::SlotExpiry;
use self::snapshots::drop_unneeded_snapshots;
use self::transfers::TransferApplication;
use self::visible_cut::CutExtension;
use self::write_offs::apply_write_offs;
use super::alerts::{expire_alerts, follow_alert_scopes};
use super::deltas::maintain_deltas;
use super::duplicates::{index_released_entries, report_used_boards};
use super::staging::Staging;
use crate::Time;
use crate::state::{RelayEvent, State};
use crate::store::{Store, StoreError};

/// A task of [`Tasks::advance`].
#[derive(Clone, Copy, Debug)]
enum Task {
    ApplyWriteOffs,
    ApplyTransfer,
    ReplaceBoards,
    InstallSnapshots,
    ExtendVisibleCut,
    ListEarlierTransactions,
    RepairDueSlots,
    EndFullMerge,
    RestoreSlots,
    CheckReleasedMoves,
    LeaveKeptBoards,
    LeaveClosedBoards,
    ExpireSlots,
    IndexReleasedEntries,
}

/// Each call of [`Tasks::advance`] ends with the first task that has work, so a task runs only while those above it have none.
const ADVANCE_ORDER: [Task; 14] = [
    // Write-offs decide which entries count as empty, so they precede all that shows entries.
    Task::ApplyWriteOffs,
    // A transfer or a snapshot fits only certain cuts, so these three precede the growth of the cut. Joins wait for some of the
    // replacements.
    Task::ApplyTransfer,
    Task::ReplaceBoards,
    Task::InstallSnapshots,
    Task::ExtendVisibleCut,
    // The rest sees the final cut, so that it repeats no repair that has already arrived.
    Task::ListEarlierTransactions,
    // Repairs from the boards precede those that search the log for what is still incomplete.
    Task::RepairDueSlots,
    // The tasks above have repaired one part of a long upload, and those below wait for its last.
    Task::EndFullMerge,
    Task::RestoreSlots,
    Task::CheckReleasedMoves,
    // Leaves and expiry remove what repairs read.
    Task::LeaveKeptBoards,
    Task::LeaveClosedBoards,
    Task::ExpireSlots,
    // This reads the whole log once after an upgrade, and no other task waits for it.
    Task::IndexReleasedEntries,
];

/// The progress of all tasks.
#[derive(Debug)]
pub struct Tasks {
    /// Also runs before a commit or a leave reads the boards.
    pub repair: ImmediateRepair,
    /// Runs only before a commit.
    pub future_stamps: FutureStamps,
    /// See [`Replica::is_flush_due`](super::Replica::is_flush_due).
    pub is_flush_due: bool,
    transfer: TransferApplication,
    extension: CutExtension,
    restoration: SlotRestoration,
    move_check: MoveCheck,
    slot_expiry: SlotExpiry,
    cache_expiry: CacheExpiry,
    backlog_limit: BacklogLimit,
    fallback: FallbackTrigger,
}

impl Tasks {
    /// Tasks that have examined nothing of the flushed `state`.
    pub fn new(state: &State) -> Self {
        Self::with_repair(ImmediateRepair::new(state))
    }

    /// Has every task begin again with the flushed `state`, since its progress can refer to discarded mutations.
    pub fn roll_back(&mut self, state: &State) {
        *self = Self::with_repair(self.repair.restart(state));
    }

    pub fn record_flush(&mut self) {
        self.repair.record_flush();
        self.is_flush_due = false;
    }

    /// Runs one step of the first task in [`ADVANCE_ORDER`] that has work. Returns whether there may be more.
    pub fn advance(&mut self, staging: &mut Staging<impl Store>, now: Time) -> Result<bool, StoreError> {
        staging.state.record_wall_time(now.wall_s);
        for task in ADVANCE_ORDER {
            if self.run_step(task, staging, now)? {
                return Ok(true);
            }
        }
        // Only now is it known which snapshots this device still needs, and which it keeps for others.
        staging.downloads.record_idle_step();
        self.backlog_limit.run_postponed_check(staging, now)?;
        publish_join_request(staging, now)?;
        self.fallback.run_step(staging, now)?;
        measure_cached_boards(staging);
        drop_unneeded_snapshots(staging, now.wall_s)?;
        update_gateway_boards(staging, now)
    }

    /// Runs the tasks whose results every view must have.
    pub fn run_before_flush(&mut self, staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
        staging.invalidations.mark_inconsistencies();
        self.repair.run_step(staging)?;
        self.restoration.restore_staged_slots(staging, &mut self.repair, &mut self.move_check)?;
        // Both can replace boards, so the derived repairs, the labels and the closings follow.
        self.repair.run_step(staging)?;
        apply_board_updates(staging)?;
        follow_alert_scopes(staging)?;
        report_used_boards(staging)?;
        let has_writes = staging.state.counters() != staging.flushed().counters();
        self.restoration.record_completion(staging, has_writes)
    }

    /// Stages the progress that shortens the next start, after a save point.
    pub fn save_progress(&mut self, staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
        self.restoration.record_completion(staging, true)
    }

    /// Runs the tasks that the passing of time makes due.
    pub fn maintain(&mut self, staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
        let wall_s = now.wall_s;
        // Expiry comes first, since open requests, checkpoints and the neighborhood decide what eviction keeps.
        maintain_refill_requests(staging, staging.state.get_expiry_clock_s(wall_s))?;
        update_retention_checkpoints(staging, wall_s)?;
        if staging.state.relay().neighborhood().is_expiry_due(wall_s) {
            staging.record(RelayEvent::NeighborhoodExpired { wall_s })?;
        }
        self.cache_expiry.run_step(staging, wall_s)?;
        expire_alerts(staging, now)?;
        // Eviction.
        enforce_relay_budget(staging)?;
        make_room_for_history(staging, wall_s)?;
        self.backlog_limit.run_check(staging, now)?;
        release_transient_state(staging, wall_s)?;
        maintain_deltas(staging)?;
        // Repairs precede the expiry of the values that they read.
        while repair_slots(staging, &mut self.repair, now)? {}
        self.slot_expiry.run_step(staging, now)?;
        // The save point comes last, so that it has all of the above.
        if staging.state.persistence().is_save_point_due() { staging.write_save_point() } else { Ok(()) }
    }

    /// On an archive, restores every slot that waits for the log, and expires every slot that is old enough.
    pub fn expire_all_slots(
        &mut self,
        staging: &mut Staging<impl Store>,
        now: Time,
    ) -> Result<(), StoreError> {
        self.restoration.restore_all_slots(staging, &mut self.repair, now)?;
        self.slot_expiry.expire_all_slots(staging, now)
    }

    fn with_repair(repair: ImmediateRepair) -> Self {
        Self {
            repair,
            future_stamps: FutureStamps::default(),
            is_flush_due: false,
            transfer: TransferApplication::default(),
            extension: CutExtension::default(),
            restoration: SlotRestoration::default(),
            move_check: MoveCheck::default(),
            slot_expiry: SlotExpiry::default(),
            cache_expiry: CacheExpiry::default(),
            backlog_limit: BacklogLimit::default(),
            fallback: FallbackTrigger::default(),
        }
    }

    /// Returns whether `task` had work.
    fn run_step(
        &mut self,
        task: Task,
        staging: &mut Staging<impl Store>,
        now: Time,
    ) -> Result<bool, StoreError> {
        let repair = &mut self.repair;
        match task {
            Task::ApplyWriteOffs => apply_write_offs(staging),
            Task::ApplyTransfer => self.transfer.run_step(staging),
            Task::ReplaceBoards => replace_boards(staging),
            // No view has a defective board that the log can replace.
            Task::InstallSnapshots => Ok(install_snapshots(staging, &mut self.extension, now)?
                && replace_boards(staging).map(|_| true)?),
            Task::ExtendVisibleCut => self.extension.run_step(staging, repair, now),
            Task::ListEarlierTransactions => list_earlier_transactions(staging),
            Task::RepairDueSlots => repair_slots(staging, repair, now),
            Task::EndFullMerge => {
                let has_ended = self.extension.end_full_merge(staging);
                self.is_flush_due |= has_ended;
                Ok(has_ended)
            }
            Task::RestoreSlots => self.restoration.run_step(staging, repair, &mut self.move_check, now),
            Task::CheckReleasedMoves => self.move_check.run_step(staging, repair, now),
            Task::LeaveKeptBoards => leave_kept_boards(staging, repair),
            Task::LeaveClosedBoards => leave_closed_boards(staging, repair, now),
            Task::ExpireSlots => self.slot_expiry.expire_backlog(staging, now),
            Task::IndexReleasedEntries => index_released_entries(staging),
        }
    }
}
