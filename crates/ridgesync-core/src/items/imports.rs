//! The stamps of imports, which are below those of all ordinary writes.

use super::Slot;
use crate::Stamp;

/// The second of an import at the latest wall time. Second 0 marks a slot without a create, or the substitute for a
/// written-off one.
const FIRST_IMPORT_SECOND: u64 = 1;

/// The counters of imports. A clock that was reset to 1970 issues the same seconds, with counters near 0, or near three
/// quarters of the range if they follow a later second.
const FIRST_IMPORT_COUNTER: u64 = 1 << (Stamp::COUNTER_BITS - 3);
const IMPORT_COUNTER_COUNT: u64 = 1 << (Stamp::COUNTER_BITS - 1);

impl Stamp {
    /// A stamp in the Unix seconds 1 to 512. It falls as `wall_s` rises, so the earlier of two imports wins.
    pub(crate) fn from_import_time(wall_s: u64) -> Self {
        let offset = u64::from(u32::MAX).saturating_sub(wall_s);
        let second = Self::from_seconds(FIRST_IMPORT_SECOND + offset / IMPORT_COUNTER_COUNT);
        Self::from_bits(second.to_bits() + FIRST_IMPORT_COUNTER + offset % IMPORT_COUNTER_COUNT)
    }

    /// This stamp, or the wall time of its import.
    pub fn resolve_import_time(self) -> Self {
        self.to_import_time().map_or(self, Self::from_seconds)
    }

    /// The inverse of [`Stamp::from_import_time`]. `None` for an ordinary stamp.
    fn to_import_time(self) -> Option<u64> {
        let index = u64::from(self.counter())
            .checked_sub(FIRST_IMPORT_COUNTER)
            .filter(|index| *index < IMPORT_COUNTER_COUNT)?;
        u64::from(u32::MAX)
            .checked_sub(self.seconds().checked_sub(FIRST_IMPORT_SECOND)? * IMPORT_COUNTER_COUNT + index)
    }
}

impl Slot {
    /// The stamp of the winning create, move or delete. That of an import is replaced by its wall time.
    pub(super) fn get_arrival_stamp(&self) -> Option<Stamp> {
        self.parse().location().map(|key| key.stamp.resolve_import_time())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::Stamp;

    proptest! {
        #[test]
        fn an_import_stamp_has_its_time_and_falls_with_it(wall_s in 0..u64::from(u32::MAX)) {
            let stamp = Stamp::from_import_time(wall_s);
            prop_assert_eq!(stamp.to_import_time(), Some(wall_s));
            prop_assert!(Stamp::from_import_time(wall_s + 1) < stamp);
        }

        #[test]
        fn the_stamps_of_reset_clocks_are_no_imports(times_s in prop::collection::vec(0..600_u64, 1..50)) {
            let mut stamp = Stamp::ZERO;
            for wall_s in times_s {
                stamp = stamp.follow_at(wall_s);
                prop_assert_eq!(stamp.to_import_time(), None);
            }
        }
    }
}
