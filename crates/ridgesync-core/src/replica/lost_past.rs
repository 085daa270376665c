//! Refuses a tablet's commit on a board that would show it without a part of its causal past.
//!
//! A recovery can restore own transactions without the received ones that they follow. A later commit follows both. So the
//! mirror has the [heads](CommitHeads) of the boards at each own entry that has dependencies, and a board is writable once the
//! visible cut has those.

use std::collections::BTreeMap;

use imbl::OrdMap;

use super::Replica;
use super::staging::Staging;
use crate::state::{CommitHeads, RecoveryRecord, RecoveryState};
use crate::store::{Store, StoreError, Table, describe_damage};
use crate::types::serialization::serialize;
use crate::{BoardId, DeviceId, Dot, DotSet, Entry};

/// The key of the [`RequiredDots`] of the last recovery in [`Table::Requests`], which has a second copy. It is no `request_id`.
const REQUIRED_DOTS_KEY: &[u8] = &[0xf8];

/// For each board, the dots that must be visible before a commit there. Any other board that this tablet has created needs none,
/// and the rest need all recovered transactions.
type RequiredDots = BTreeMap<BoardId, Vec<Dot>>;

impl<S: Store> Replica<S> {
    /// One record with the result of this run's [`RecoveryRecord::BoardHeads`], for a mirror that drops the earlier ones. Nothing
    /// may be staged.
    pub fn create_heads_record(&self) -> Option<RecoveryRecord> {
        let heads = &self.staging.mirrored_heads;
        (!heads.boards.is_empty())
            .then(|| RecoveryRecord::BoardHeads(heads.create_record(&CommitHeads::default())))
    }
}

/// Call it before the new own `entry` is shown.
pub fn mirror_board_heads(staging: &mut Staging<impl Store>, entry: &Entry) -> Result<(), StoreError> {
    let has_dependencies = entry.as_ref().dependencies().next().is_some();
    if has_dependencies && staging.state.role().is_tablet() && staging.store.is_persistent() {
        let heads = CommitHeads { dot: entry.dot, boards: collect_board_heads(staging)? };
        let record = RecoveryRecord::BoardHeads(heads.create_record(&staging.mirrored_heads));
        staging.store.mirror_state(vec![serialize(&record)]);
        staging.mirrored_heads = heads;
    }
    Ok(())
}

/// The heads of the next commit's causal past on each board for which they are known. That of a detached commit includes the
/// [`RequiredDots`].
fn collect_board_heads(staging: &Staging<impl Store>) -> Result<OrdMap<BoardId, DotSet>, StoreError> {
    let state = &staging.state;
    if state.find_waiting_own_dots().is_empty() {
        return Ok(state.visibility().board_heads().clone());
    }
    let Some(required) = read_required_dots(staging)? else { return Ok(OrdMap::new()) };
    let boards = state.visibility().board_heads().iter().filter_map(|(&board, heads)| {
        let dots = get_required_dots(&required, board, state.device())?;
        Some((board, heads.union(&DotSet::from_prefixes(dots.iter().copied()))))
    });
    Ok(boards.collect())
}

/// Stages what each board lacks at the end of a recovery from `copy`, if an own transaction is not visible.
pub fn record_lost_past(staging: &mut Staging<impl Store>, copy: &RecoveryState) -> Result<(), StoreError> {
    let state = &staging.state;
    let waiting = Vec::from_iter(state.find_waiting_own_dots().last_dots());
    if waiting.is_empty() {
        return Ok(());
    }
    let (mut latest, mut written) = (None, BTreeMap::new());
    staging.store.scan_dots(
        &state.whole().select_device(state.device()).difference(state.visible()),
        &mut |entry| {
            latest = latest.max(entry.dependencies().next().map(|_| (entry.stamp, entry.dot)));
            if !state.visibility().detached_dots().contains(entry.dot) {
                written.extend(entry.slices().map(|(board, _)| ((board, entry.dot.writer), entry.dot)));
            }
        },
    )?;
    let mut required = latest.map(|(_, dot)| copy.commit_heads.list_heads_before(dot)).unwrap_or_default();
    // A created board that the tablet has left can have writes that it never showed.
    for board in copy.foreign_written_boards.union(&copy.directory.difference(&copy.members)).iter() {
        required.entry(board).or_insert_with(|| waiting.clone());
    }
    for ((board, _), dot) in written {
        if board.creator() == state.device() || required.contains_key(&board) {
            required.entry(board).or_default().push(dot);
        }
    }
    staging.store.put_value(Table::Requests, REQUIRED_DOTS_KEY, Some(&serialize(&required)))
}

/// The first of `boards` that may lack a part of the causal past of the next commit.
pub fn find_incomplete_board(
    staging: &Staging<impl Store>,
    mut boards: impl Iterator<Item = BoardId>,
) -> Result<Option<BoardId>, StoreError> {
    let state = &staging.state;
    if state.find_waiting_own_dots().is_empty() {
        return Ok(None);
    }
    let Some(required) = read_required_dots(staging)? else { return Ok(None) };
    Ok(boards.find(|board| {
        get_required_dots(&required, *board, state.device())
            .is_none_or(|dots| !dots.iter().all(|dot| state.visible().contains(*dot)))
    }))
}

fn read_required_dots(staging: &Staging<impl Store>) -> Result<Option<RequiredDots>, StoreError> {
    let bytes = staging.store.get_value(Table::Requests, REQUIRED_DOTS_KEY)?;
    bytes.map(|bytes| postcard::from_bytes(&bytes).map_err(describe_damage)).transpose()
}

/// Returns `None` if `board` needs all recovered transactions of the tablet `device`.
fn get_required_dots(required: &RequiredDots, board: BoardId, device: DeviceId) -> Option<&[Dot]> {
    required.get(&board).map(Vec::as_slice).or((board.creator() == device).then_some(&[]))
}
