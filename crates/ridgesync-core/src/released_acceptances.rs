//! Converts the acceptances of release 0.4.0 whose authors had a clock that was behind the accepted write.
//!
//! Such a field has the author's wall time, so a slot cannot tell it from one that a later conflict with the same id has
//! followed. The stamps of the entries in the log can.

use std::collections::BTreeMap;

use crate::conflicts::ConflictRecord;
use crate::items::{SliceOperation, parse_slice};
use crate::state::State;
use crate::{BoardId, Stamp};

/// For each item id, its operations: the board, the stamp of the entry, and the encoding.
type OperationLog = BTreeMap<Vec<u8>, Vec<(BoardId, Stamp, Vec<u8>)>>;

impl State {
    /// The ids of the items on `board` whose operations [`State::build_acceptance_repairs`] needs.
    pub fn list_reopened_items(&self, board: BoardId) -> Vec<Vec<u8>> {
        self.list_reopened_conflicts(board).iter().map(|record| record.get_key().id.to_vec()).collect()
    }

    /// A slice on `board` for each open conflict whose writes all precede its acceptance in `log`.
    pub fn build_acceptance_repairs(&self, board: BoardId, log: &OperationLog) -> Vec<Vec<u8>> {
        let find_latest_stamp = |id: &[u8], is_match: &dyn Fn(Stamp, &SliceOperation<'_>) -> bool| {
            let matches = log.get(id)?.iter().filter(|(other, stamp, bytes)| {
                *other == board && parse_slice(bytes).any(|operation| is_match(*stamp, &operation))
            });
            matches.map(|(_, stamp, _)| *stamp).max()
        };
        let build_slice = |record: &ConflictRecord<'_>| {
            let [(key, _), (released_key, _)] = record.build_acceptances();
            let accepted = find_latest_stamp(b"", &|_, operation| operation.has_acceptance(&released_key))?;
            find_latest_stamp(record.get_key().id, &|stamp, operation| record.is_caused_by(stamp, operation))
                .filter(|&caused| caused < accepted)?;
            self.boards.get(&board)?.encode_acceptance_repair(&key, accepted)
        };
        self.list_reopened_conflicts(board).iter().filter_map(build_slice).collect()
    }
}
