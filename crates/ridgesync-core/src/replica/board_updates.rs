//! Renaming and closing boards, and accepting conflicts. Each is a transaction on a board's properties.

use std::collections::{BTreeMap, BTreeSet};

use super::Replica;
use super::names::learn_stored_updates;
use crate::entry::MAX_ENTRY_LENGTH;
use crate::error::{ReplicaError, check_limit};
use crate::items::limits::{MAX_BOARD_COUNT, MAX_OPERATION_COUNT, MAX_TRANSACTION_LENGTH};
use crate::items::{BoardCipher, BoardUpdate, ConflictId, build_acceptance};
use crate::store::Store;
use crate::view::list_recorded_conflicts;
use crate::{BoardId, Dot, MAX_BOARD_NAME_LENGTH, Time};

impl<S: Store> Replica<S> {
    /// Stages a transaction that renames, closes or reopens the active `board`.
    pub fn update_board(
        &mut self,
        board: BoardId,
        update: BoardUpdate<'_>,
        request_id: Option<&str>,
        now: Time,
    ) -> Result<Dot, ReplicaError> {
        self.update_board_with(board, update, None, request_id, now)
    }

    /// Like [`Replica::update_board`]. A board whose values are sealed needs its `cipher`.
    pub fn update_board_with(
        &mut self,
        board: BoardId,
        update: BoardUpdate<'_>,
        cipher: Option<&dyn BoardCipher>,
        request_id: Option<&str>,
        now: Time,
    ) -> Result<Dot, ReplicaError> {
        let dot = self.commit_slices(request_id, now, |state, stamp, _| {
            if let Some(name) = update.name {
                check_limit("name length", name.len(), MAX_BOARD_NAME_LENGTH)?;
                if name.trim().is_empty() {
                    return Err(ReplicaError::InvalidRequest(format!(
                        "name is {name:?}: expected text that is not blank"
                    )));
                }
            }
            let slice = update.build_slice(state.get_board(board)?, cipher, stamp, now.wall_s);
            check_limit("length of the item fingerprints", slice.len(), MAX_TRANSACTION_LENGTH)?;
            Ok(vec![(board, slice)])
        })?;
        self.run_staged(|staging, _| learn_stored_updates(staging, &[dot].into_iter().collect()))?;
        Ok(dot)
    }

    /// Stages a transaction that accepts the conflicts `ids` on each board that they involve, stored here or not.
    pub fn accept_conflicts(
        &mut self,
        ids: &[ConflictId],
        request_id: Option<&str>,
        now: Time,
    ) -> Result<Dot, ReplicaError> {
        self.commit_slices(request_id, now, |state, stamp, _| {
            check_limit("conflict count", ids.len(), MAX_OPERATION_COUNT)?;
            if ids.is_empty() {
                return Err(ReplicaError::InvalidRequest(
                    "conflicts is empty: expected at least 1 id".to_owned(),
                ));
            }
            let requested: BTreeSet<_> = ids.iter().copied().collect();
            let (mut unknown, mut acceptances) = (requested.clone(), BTreeMap::<_, Vec<_>>::new());
            for record in list_recorded_conflicts(state, .., None)
                .filter(|record| requested.contains(&record.compute_id()))
            {
                unknown.remove(&record.compute_id());
                for board in record.list_involved_boards() {
                    acceptances.entry(board).or_default().extend(record.build_acceptances());
                }
            }
            if let Some(id) = unknown.first() {
                return Err(ReplicaError::ConflictNotFound(*id));
            }
            let active_count = acceptances.keys().filter(|&&board| state.get_board(board).is_ok()).count();
            check_limit("board count", active_count, MAX_BOARD_COUNT)?;
            let build_slice = |(board, acceptances): (BoardId, Vec<_>)| {
                let slots = state.boards().get(&board).cloned().unwrap_or_default();
                (board, build_acceptance(&slots, &acceptances, stamp, now.wall_s))
            };
            let slices: Vec<_> = acceptances.into_iter().map(build_slice).collect();
            let length = slices.iter().map(|(_, slice)| slice.len()).sum();
            check_limit("length of the acceptances", length, MAX_ENTRY_LENGTH / 2)?;
            Ok(slices)
        })
    }
}
