//! The present value for each stored value of formats 6 and 7.
//!
//! It may drop a partial download or a cache that peers supply again, but never an only copy.

mod alerts;
mod board_mirror;
mod boards;
mod events;
mod freshness;
mod log;
mod relay;
mod snapshots;

use std::sync::Arc;

pub(super) use self::board_mirror::convert_board_mirror_record;
use super::cut_ids::SnapshotCutIds;
use super::store7;
use crate::items::BoardState;
use crate::state::{
    Counters, Event, Role, SavedBoard, State, StateImage, StoredFormat, has_format, read_save_point,
    take_value,
};
use crate::store::{StoreError, StoreReader, describe_damage};
use crate::types::clock::Clock;

/// The decoder of format 6 or 7.
pub(super) struct Format<const FORMAT: u32> {
    cut_ids: SnapshotCutIds,
}

impl<const FORMAT: u32> Default for Format<FORMAT> {
    fn default() -> Self {
        Self { cut_ids: SnapshotCutIds::new(snapshots::compute_stored_id) }
    }
}

impl<const FORMAT: u32> StoredFormat for Format<FORMAT> {
    fn get_version(&self) -> u32 {
        FORMAT
    }

    fn read_state(&mut self, store: &dyn StoreReader) -> Result<Option<State>, StoreError> {
        if !has_format(store, FORMAT)? {
            return Ok(None);
        }
        read_save_point(store, |table, mut bytes| {
            convert_state::<FORMAT>(table.use_for_serde(|| take_value(&mut bytes))?, &mut self.cut_ids)
        })
    }

    fn decode_board(&mut self, bytes: &[u8]) -> Result<SavedBoard, StoreError> {
        convert_board(bytes)
    }

    fn read_base_snapshots(&mut self, state: &mut State, store: &dyn StoreReader) -> Result<(), StoreError> {
        match FORMAT {
            6 => {
                state.decode_base_snapshots::<store7::SnapshotCut, _>(store, snapshots::convert_base_piece_6)
            }
            _ => {
                state.decode_base_snapshots::<store7::SnapshotCut, _>(store, snapshots::convert_base_piece_7)
            }
        }
    }

    fn take_counters(&mut self, record: &mut &[u8]) -> Result<Counters, StoreError> {
        take_value::<store7::Counters>(record).map(Counters::from)
    }

    fn take_events(&mut self, record: &mut &[u8], state: &mut State) -> Result<Vec<Event>, StoreError> {
        let stored = state.persistence().writer_table().use_for_serde(|| take_value(record))?;
        events::convert_event::<FORMAT>(stored, state, &mut self.cut_ids)
    }
}

/// Decodes a value of `Table::Boards`, of format 4 or a later one. A row does not record its format, and an upgrade rewrites
/// only the boards that it changes, so [`BoardState::from_saved_bytes`] must read the slots of every format.
pub(super) fn convert_board(mut bytes: &[u8]) -> Result<SavedBoard, StoreError> {
    let store7::SavedBoard { heads, slots } = take_value(&mut bytes)?;
    Ok(SavedBoard { heads, slots: BoardState::from_saved_bytes(&slots).map_err(describe_damage)? })
}

fn convert_state<const FORMAT: u32>(
    stored: store7::State<FORMAT>,
    cut_ids: &mut SnapshotCutIds,
) -> Result<State, StoreError> {
    let store7::State {
        log,
        remote,
        visibility,
        replica_set,
        custody,
        retention,
        relay,
        directory,
        freshness,
        ..
    } = stored;
    let mut image = StateImage {
        saved_format: stored.persistence.saved_format,
        device: stored.device,
        role: stored.role.into(),
        counters: stored.counters.into(),

        whole: log.whole,
        coverage: log.coverage.into(),
        unindexed_requests: log.unindexed_requests,

        known_cuts: convert_items(remote.cuts),
        known_dots: remote.dots,
        foreign_writes: remote.foreign_writes.into(),
        archived_bounds: remote.archived_bounds.into(),
        repaired_cuts: remote.repaired_cuts,

        visible: visibility.cut,
        dependencies: visibility.dependencies,
        own_dependencies: visibility.own_dependencies,
        cut_before_lowering: visibility.cut_before_lowering,
        recovered_transactions: visibility.recovered_transactions,
        detached: visibility.detached.into(),
        unlisted_transactions: visibility.unlisted_transactions.into(),
        foreign_written_boards: visibility.foreign_written_boards.0,

        active: replica_set.active,
        joining: replica_set.joining,
        hidden: replica_set.hidden,

        archived: custody.archived,
        unforwarded: custody.unforwarded,
        pinned_dots: custody.pinned_dots,
        upstream_dots: custody.upstream_dots,
        copy_holders: custody.copy_holders.into(),

        transfer: stored.transfers.staged.map(|transfer| Arc::new(transfer.into())),
        lost_transfer_count: stored.transfers.lost_count,
        replacements: stored.replacements.into(),
        repair_deadlines: stored.repairs.deadlines,
        move_check_scope: stored.repairs.move_check_scope.map(Into::into),

        notices: stored.notices.all,
        applied_write_offs: stored.notices.applied_write_offs,
        unverified_write_offs: stored.notices.unverified_write_offs,

        retention_checkpoints: retention.checkpoints,
        expired: retention.expired,
        relay_floor: retention.relay_floor,
        trimmed_cut: retention.trimmed_cut,
        archive_expired: retention.archive_expired,
        retention_clock: retention.clock.into(),

        neighborhood: relay.neighborhood.into(),
        refill_arrivals_s: relay.refill_arrivals_s,
        join_request_version: relay.join_request_version,
        has_counted_foreign_bytes: relay.has_counted_foreign_bytes,
        fallback: relay.fallback.0.into(),

        names: directory.names,
        directory: directory.boards,
        unshared_boards: directory.unshared_boards,
        labels: directory.labels.into(),

        archive_times: freshness.archive_times,
        lag: freshness.lag.into(),
        lag_cut: freshness.lag_cut,
        meetings: freshness.meetings,
        reports: convert_values(freshness.reports),

        alerts: stored.alerts.into(),
        ..StateImage::default()
    };
    for (board, closing) in replica_set.closings {
        image.closings.set_closing(board, closing.into());
    }
    snapshots::convert_snapshots(stored.snapshots, &mut image, cut_ids)?;
    Ok(image.into())
}

fn convert_items<Stored, Present: From<Stored>, List: FromIterator<Present>>(items: Vec<Stored>) -> List {
    items.into_iter().map(Present::from).collect()
}

/// Converts the value of each key and value pair.
pub(super) fn convert_values<Key, Stored, Present: From<Stored>, Map>(
    pairs: impl IntoIterator<Item = (Key, Stored)>,
) -> Map
where
    Map: FromIterator<(Key, Present)> + IntoIterator<Item = (Key, Present)>,
{
    pairs.into_iter().map(|(key, value)| (key, value.into())).collect()
}

#[expect(clippy::boxed_local, reason = "the stored events have boxes")]
fn convert_box<Stored, Present: From<Stored>>(stored: Box<Stored>) -> Box<Present> {
    Box::new((*stored).into())
}

impl From<store7::Role> for Role {
    fn from(stored: store7::Role) -> Self {
        match stored {
            store7::Role::Tablet => Self::Tablet,
            store7::Role::Gateway => Self::Gateway,
            store7::Role::Archive => Self::Archive,
        }
    }
}

impl From<store7::Counters> for Counters {
    fn from(stored: store7::Counters) -> Self {
        let clock = Clock { latest: stored.latest_stamp };
        Self::new(clock, stored.cursor, [stored.foreign_bytes, stored.custody_bytes], stored.repair_count)
    }
}
