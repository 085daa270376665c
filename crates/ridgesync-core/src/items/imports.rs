//! The stamps of imports, which are below those of all ordinary writes.

use super::Slot;
use crate::Stamp;

/// The stamp of an import at the latest wall time. Second 0 marks a slot without a create, or the substitute for a
/// written-off one.
const FIRST_IMPORT_STAMP: u64 = 1 << Stamp::COUNTER_BITS;

impl Stamp {
    /// A stamp in the Unix seconds 1 to 256. It falls as `wall_s` rises, so the earlier of two imports wins.
    pub(crate) fn from_import_time(wall_s: u64) -> Self {
        Self(FIRST_IMPORT_STAMP + u64::from(u32::MAX).saturating_sub(wall_s))
    }

    /// This stamp, or the wall time of its import.
    pub fn resolve_import_time(self) -> Self {
        self.to_import_time().map_or(self, Self::from_seconds)
    }

    /// The inverse of [`Stamp::from_import_time`]. `None` for an ordinary stamp.
    fn to_import_time(self) -> Option<u64> {
        u64::from(u32::MAX).checked_sub(self.0.checked_sub(FIRST_IMPORT_STAMP)?)
    }
}

impl Slot {
    /// The stamp of the winning create, move or delete. That of an import is replaced by its wall time.
    pub(super) fn get_arrival_stamp(&self) -> Option<Stamp> {
        self.parse().location().map(|key| key.stamp.resolve_import_time())
    }
}
