//! Expires the values of tasks that were deleted more than the retention period ago.

use crate::items::SlotFilter;
use crate::replica::log::append_entry;
use crate::replica::staging::Staging;
use crate::store::{Store, StoreError};
use crate::{BoardId, Dot, Stamp, Time};

/// An entry ends with the slot that takes it above this many bytes. The next tablet downloads it whole, to take custody.
/// A meeting on an uplink takes one such entry, which expires about 900 tasks.
const MAX_EXPIRY_LENGTH: usize = 32 << 10;

/// One step reads about this many slots.
const MAX_SCANNED_COUNT: usize = 50_000;

/// Where an archive is in its round over all boards.
#[derive(Debug, Default)]
pub struct SlotExpiry {
    next_board: BoardId,
    last_entry: Option<Dot>,
    /// Whether that entry is full, so that more slots are probably old enough.
    has_backlog: bool,
}

impl SlotExpiry {
    /// On an archive, writes at most one entry of expiries, once another device stores the previous one. Returns whether
    /// it had that turn.
    pub fn run_step(&mut self, staging: &mut Staging<impl Store>, now: Time) -> Result<bool, StoreError> {
        let has_turn =
            self.last_entry.is_none_or(|dot| !staging.state.custody().collect_unforwarded().contains(dot));
        if has_turn {
            self.write_expiries(staging, now, MAX_SCANNED_COUNT)?;
        }
        Ok(has_turn)
    }

    /// Like [`SlotExpiry::run_step`], without waiting for the next maintenance, if the last entry was full.
    pub fn expire_backlog(
        &mut self,
        staging: &mut Staging<impl Store>,
        now: Time,
    ) -> Result<bool, StoreError> {
        Ok(self.has_backlog && self.run_step(staging, now)?)
    }

    /// On an archive, expires every slot that is old enough.
    pub fn expire_all_slots(
        &mut self,
        staging: &mut Staging<impl Store>,
        now: Time,
    ) -> Result<(), StoreError> {
        self.next_board = BoardId::default();
        while self.write_expiries(staging, now, usize::MAX)? {}
        Ok(())
    }

    /// Continues the round. Returns whether it has boards left.
    fn write_expiries(
        &mut self,
        staging: &mut Staging<impl Store>,
        now: Time,
        max_scanned_count: usize,
    ) -> Result<bool, StoreError> {
        let (state, horizon_s) =
            (&staging.state, now.wall_s.saturating_sub(staging.state.settings().retention_s));
        self.has_backlog = false;
        // Two archives would each write the same expiries.
        let mut earlier_devices = state.freshness().meetings().range(..state.device());
        if !state.role().is_archive()
            || earlier_devices.any(|(_, &(met_s, is_archive))| is_archive && met_s > horizon_s)
        {
            return Ok(false);
        }
        let (mut slices, mut length, mut scanned_count) = (Vec::new(), 0, 0);
        let next_board = state.boards().range(self.next_board..).find_map(|(&board, slots)| {
            if scanned_count >= max_scanned_count {
                return Some(board);
            }
            scanned_count += slots.slot_count();
            let mut slice = Vec::new();
            for operation in slots
                .select_slots(SlotFilter::Expirable)
                .filter_map(|slot| slot.build_expiry(Stamp::from_seconds(horizon_s)))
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
        self.next_board = next_board.unwrap_or_default();
        self.has_backlog = length > MAX_EXPIRY_LENGTH;
        if !slices.is_empty() {
            let stamp = staging.state.issue_successor();
            self.last_entry = Some(append_entry(staging, stamp, None, &slices)?);
        }
        Ok(next_board.is_some())
    }
}
