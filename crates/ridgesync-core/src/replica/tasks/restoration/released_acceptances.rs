//! Converts the acceptances of release 0.4.0 whose authors had a clock that was behind the accepted write.
//!
//! Such a field has the author's wall time, so a slot cannot tell it from one that a later conflict with the same id has
//! followed. The dependencies in the log can.

use std::collections::BTreeMap;

use crate::causality::select_outside_past;
use crate::items::parse_slice;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::view::list_reopened_conflicts;
use crate::{BoardId, Dot, Stamp};

/// For each item id, its operations: the board, the stamp and the dot of the entry, and the encoding.
type OperationLog = BTreeMap<Vec<u8>, Vec<(BoardId, Stamp, Dot, Vec<u8>)>>;

/// The ids of the items on `board` whose operations [`build_acceptance_repairs`] needs.
pub fn list_reopened_items(state: &State, board: BoardId) -> Vec<Vec<u8>> {
    list_reopened_conflicts(state, board).iter().map(|record| record.get_key().id.to_vec()).collect()
}

/// A slice on `board` for each open conflict whose writes with later stamps than its acceptance are all in the causal past
/// of that acceptance.
pub fn build_acceptance_repairs(
    state: &State,
    board: BoardId,
    log: &OperationLog,
    store: &dyn StoreReader,
) -> Result<Vec<Vec<u8>>, StoreError> {
    let list_operations = |id: &[u8]| {
        let on_board = log.get(id).into_iter().flatten().filter(|(other, ..)| *other == board);
        on_board.filter_map(|(_, stamp, dot, bytes)| Some((*stamp, *dot, parse_slice(bytes).next()?)))
    };
    let mut slices = Vec::new();
    for record in list_reopened_conflicts(state, board) {
        let [(key, _), (released_key, _)] = record.build_acceptances();
        let acceptances =
            list_operations(b"").filter(|(.., operation)| operation.has_acceptance(&released_key));
        let Some((stamp, dot, acceptance)) = acceptances.max_by_key(|(stamp, ..)| *stamp) else {
            continue;
        };
        // A write that follows the acceptance has a greater entry stamp, but can have an equal wall time.
        let later_writes = list_operations(record.get_key().id).filter(|(entry_stamp, _, operation)| {
            record.is_caused_by(*entry_stamp, operation)
                && (*entry_stamp >= stamp || operation.get_stamp(*entry_stamp) > acceptance.get_stamp(stamp))
        });
        let writes = Vec::from_iter(later_writes.map(|(stamp, dot, _)| (dot, stamp)));
        let unseen = select_outside_past(store, dot, &writes, &mut { u64::MAX })?;
        if !writes.is_empty() && unseen.is_some_and(|unseen| unseen.is_empty()) {
            slices.extend(state.boards()[&board].encode_acceptance_repair(&key, stamp));
        }
    }
    Ok(slices)
}
