//! Expires the values of tasks that were deleted more than the retention period ago.

use super::Replica;
use crate::store::{Store, StoreError};
use crate::{BoardId, Dot, Stamp, Time};

/// An entry ends with the slot that takes it above this many bytes. The next tablet downloads it whole, to take custody.
const MAX_EXPIRY_LENGTH: usize = 8 << 10;

/// One call of [`Replica::maintain`] reads about this many slots.
const MAX_SCANNED_COUNT: usize = 50_000;

/// Where an archive is in its round over all boards.
#[derive(Debug, Default)]
pub(super) struct ExpiryProgress {
    next_board: BoardId,
    last_entry: Option<Dot>,
    /// Whether that entry is full, so that more slots are probably old enough.
    has_backlog: bool,
}

impl<S: Store> Replica<S> {
    /// On an archive, writes at most one entry of expiries, once another device stores the previous one. Returns whether
    /// it had that turn.
    pub(super) fn expire_some_slots(&mut self, now: Time) -> Result<bool, StoreError> {
        let has_turn = self
            .expiry
            .last_entry
            .is_none_or(|dot| !self.state.custody().collect_unforwarded().contains(dot));
        if has_turn {
            self.write_expiries(now, MAX_SCANNED_COUNT)?;
        }
        Ok(has_turn)
    }

    /// Like [`Replica::expire_some_slots`], without waiting for the next maintenance, if the last entry was full.
    pub(super) fn expire_backlog(&mut self, now: Time) -> Result<bool, StoreError> {
        Ok(self.expiry.has_backlog && self.expire_some_slots(now)?)
    }

    /// On an archive, restores every slot that waits for the log, and expires every slot that is old enough.
    pub(super) fn expire_all_slots(&mut self, now: Time) -> Result<(), StoreError> {
        self.restore_all_slots(now)?;
        self.expiry.next_board = BoardId::default();
        while self.write_expiries(now, usize::MAX)? {}
        Ok(())
    }

    /// Continues the round. Returns whether it has boards left.
    fn write_expiries(&mut self, now: Time, max_scanned_count: usize) -> Result<bool, StoreError> {
        let (state, horizon_s) = (&self.state, now.wall_s.saturating_sub(self.config.retention_s));
        self.expiry.has_backlog = false;
        // Two archives would each write the same expiries.
        let mut earlier_devices = state.freshness().meetings().range(..state.device());
        if !state.role().is_archive()
            || earlier_devices.any(|(_, &(met_s, is_archive))| is_archive && met_s > horizon_s)
        {
            return Ok(false);
        }
        let (mut slices, mut length, mut scanned_count) = (Vec::new(), 0, 0);
        let next_board = state.boards().range(self.expiry.next_board..).find_map(|(&board, slots)| {
            if scanned_count >= max_scanned_count {
                return Some(board);
            }
            scanned_count += slots.slot_count();
            let mut slice = Vec::new();
            for operation in
                slots.slots().filter_map(|slot| slot.build_expiry(Stamp::from_seconds(horizon_s)))
            {
                operation.write(&mut slice);
                if length + slice.len() > MAX_EXPIRY_LENGTH {
                    break;
                }
            }
            length += slice.len();
            slices.extend((!slice.is_empty()).then_some((board, slice)));
            (length > MAX_EXPIRY_LENGTH).then_some(board)
        });
        self.expiry.next_board = next_board.unwrap_or_default();
        self.expiry.has_backlog = length > MAX_EXPIRY_LENGTH;
        if !slices.is_empty() {
            let stamp = self.state.issue_successor();
            self.expiry.last_entry = Some(self.append_entry(stamp, None, &slices)?);
        }
        Ok(next_board.is_some())
    }
}
