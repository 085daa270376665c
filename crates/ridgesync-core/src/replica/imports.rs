//! Commits the creates of an import, which must not change an item that has not reached this device yet.
//!
//! Concurrent creates of one id on one board are one item. An import's creates write a stamp below those of all
//! ordinary writes, so the other create wins, as does every edit, move and delete that follows it.

use super::Replica;
use crate::error::{ReplicaError, check_limit};
use crate::items::limits::SizeLimits;
use crate::items::{Operation, SliceOperation, WriteTime, parse_slice};
use crate::store::Store;
use crate::{Dot, Stamp, Time};

impl<S: Store> Replica<S> {
    /// Like [`Replica::commit`] for a transaction of `creates`, but they lose to every concurrent write of their items.
    pub fn commit_import(&mut self, creates: &[Operation], now: Time) -> Result<Dot, ReplicaError> {
        self.commit_import_with_limits(creates, SizeLimits::Standard, now)
    }

    /// Like [`Replica::commit_import`], under `limits`.
    pub fn commit_import_with_limits(
        &mut self,
        creates: &[Operation],
        limits: SizeLimits,
        now: Time,
    ) -> Result<Dot, ReplicaError> {
        self.commit_slices(None, now, |state, stamp, _| {
            for (index, create) in creates.iter().enumerate() {
                let &Operation::Create { board, .. } = create else {
                    let message = format!("ops[{index}] is not a create: an import has only creates");
                    return Err(ReplicaError::InvalidRequest(message));
                };
                if state.get_board(board)?.is_closed() {
                    return Err(ReplicaError::BoardClosed(board));
                }
            }
            let time =
                Some(WriteTime { wall_s: now.wall_s, stamp: Stamp::from_import_time(now.wall_s).min(stamp) });
            let mut slices = limits.build_slices(&state.select_client_boards(), creates, stamp)?;
            for (_, slice) in &mut slices {
                let original = std::mem::take(slice);
                parse_slice(&original).for_each(|create| SliceOperation { time, ..create }.write(slice));
            }
            let length = slices.iter().map(|(_, slice)| slice.len()).sum();
            check_limit("encoded transaction length", length, limits.get_max_transaction_length())?;
            Ok(slices)
        })
    }
}
