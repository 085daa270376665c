//! Expires the slots of items that departed or were deleted more than the retention period ago.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::Replica;
use crate::items::{Birth, Effect, parse_slice};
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
        let has_turn =
            self.expiry.last_entry.is_none_or(|dot| !self.state.collect_unforwarded().contains(dot));
        if has_turn {
            self.write_expiries(now, MAX_SCANNED_COUNT)?;
        }
        Ok(has_turn)
    }

    /// Like [`Replica::expire_some_slots`], without waiting for the next maintenance, if the last entry was full.
    pub(super) fn expire_backlog(&mut self, now: Time) -> Result<bool, StoreError> {
        Ok(self.expiry.has_backlog && self.expire_some_slots(now)?)
    }

    /// On an archive, expires every slot that is old enough.
    pub(super) fn expire_all_slots(&mut self, now: Time) -> Result<(), StoreError> {
        self.expiry.next_board = BoardId::default();
        while self.write_expiries(now, usize::MAX)? {}
        Ok(())
    }

    /// Continues the round. Returns whether it has boards left.
    fn write_expiries(&mut self, now: Time, max_scanned_count: usize) -> Result<bool, StoreError> {
        let (state, horizon_s) = (&self.state, now.wall_s.saturating_sub(self.config.retention_s));
        self.expiry.has_backlog = false;
        // Two archives would each subtract the same tallies.
        let mut earlier_devices = state.meetings.range(..state.device);
        if !state.is_archive
            || earlier_devices.any(|(_, &(met_s, is_archive))| is_archive && met_s > horizon_s)
        {
            return Ok(false);
        }
        let (mut slices, mut length, mut scanned_count) = (Vec::new(), 0, 0);
        let next_board = state.boards.range(self.expiry.next_board..).find_map(|(&board, slots)| {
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
            let stamp = self.state.counters.clock.issue_successor();
            self.expiry.last_entry = Some(self.append_entry(stamp, None, &slices)?);
        }
        Ok(next_board.is_some())
    }

    /// Removes a tablet's expired slots. Those that the log still expires stay, because a sender derives the receiver's
    /// slots from its own. A save point must follow.
    pub(super) fn remove_expired_slots(&mut self) -> Result<(), StoreError> {
        let state = &mut self.state;
        if !state.boards.values().any(|slots| slots.slots().any(|slot| slot.is_expired())) {
            return Ok(());
        }
        let mut logged: BTreeMap<BoardId, HashSet<(Vec<u8>, Birth)>> = BTreeMap::new();
        self.store.scan_dots(&state.whole.union(&state.coverage.collect_dots()), &mut |entry| {
            for (board, slice) in entry.slices().filter(|(board, _)| state.active.contains(*board)) {
                // An entry has either only expiries or none.
                for operation in parse_slice(slice)
                    .take_while(|operation| matches!(operation.effect, Effect::Expire { .. }))
                {
                    logged.entry(board).or_default().insert((operation.item.to_vec(), operation.birth));
                }
            }
        })?;
        for (&board, slots) in &state.boards.clone() {
            let is_logged = |id: &[u8], birth| {
                logged.get(&board).is_some_and(|keys| keys.contains(&(id.to_vec(), birth)))
            };
            if let Some(remaining) = slots.remove_expired_slots(board, |key| is_logged(key.id, key.birth)) {
                state.boards.insert(board, remaining);
                state.volatile.unsaved_boards.insert(board);
            }
        }
        Ok(())
    }
}
