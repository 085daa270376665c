//! Orders new writes among those that releases 0.4 and 0.5 make above a stamp from the future.
//!
//! Those releases give such a write a position in a block of stamps, which grows with its wall time. It would beat every
//! later write that only appends an element.

use crate::Stamp;

const STAMPS_PER_SECOND: u64 = 1 << Stamp::COUNTER_BITS;
const POSITIONS_PER_SECOND: u64 = 8;

/// A stamp that is further above its position than a burst takes it is followed in the next block.
const MAX_BURST_LENGTH: u64 = 3_600 * POSITIONS_PER_SECOND;

/// 2027-01-01. An earlier clock took no block of more than a second.
const MIN_PLAUSIBLE_WALL_S: u64 = 1_798_761_600;

impl Stamp {
    /// This stamp, or the greater one that those releases give a write at `wall_s` that follows it. `released` is the latest
    /// stamp that they are known to have had, and only its block and the next have such writes.
    pub(crate) fn raise_to_released_position(self, released: Self, wall_s: u64) -> Self {
        self.find_released_position(released, wall_s).map_or(self, |position| self.max(position))
    }

    fn find_released_position(self, released: Self, wall_s: u64) -> Option<Self> {
        let lead_s = self.seconds().checked_sub(wall_s).filter(|lead_s| *lead_s > 0)?;
        let length = (2 * lead_s * POSITIONS_PER_SECOND).next_power_of_two().max(STAMPS_PER_SECOND);
        let start = self.to_bits() / length * length;
        if released == Self::ZERO
            || start > released.to_bits().saturating_add(length)
            || (length > STAMPS_PER_SECOND && wall_s < MIN_PLAUSIBLE_WALL_S)
        {
            return None;
        }
        let find_position = |block_count: u64| {
            let end = start.checked_add(block_count * length)?;
            Some(end - STAMPS_PER_SECOND / 4 - (end / STAMPS_PER_SECOND - wall_s) * POSITIONS_PER_SECOND)
        };
        let is_in_next_block = self.to_bits().saturating_sub(find_position(1)?) > MAX_BURST_LENGTH;
        find_position(1 + u64::from(is_in_next_block)).map(Self::from_bits)
    }
}
