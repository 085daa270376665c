//! Limits the archived data that a tablet stores for other devices in a day (journal/decisions/relay-demands.md).
//!
//! It is a token bucket that fills at [`Tuning::daily_relay_bytes`](crate::Tuning::daily_relay_bytes). Entries on their way
//! to an archive and the bundles of the fallback are never limited by it.

use serde::{Deserialize, Serialize};

use crate::state::State;

pub(crate) const DAY_S: u64 = 86_400;

/// The bucket holds the bytes of this many days. One is reserved for the nearest demands, and in a large fleet two.
const CAPACITY_DAYS: u64 = 3;

/// A demand is served whole, so it can overdraw the bucket. That delays the next one by at most this many days.
const MAX_DEBT_DAYS: u64 = 2;

/// The stored length that estimates assume for an entry.
pub(super) const ESTIMATED_ENTRY_BYTES: u64 = 512;

/// The bytes that the bucket lacked at a wall time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SpentAllowance {
    byte_count: u64,
    wall_s: u64,
}

/// The allowance of a tablet at one time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    daily_bytes: u64,
    spent_bytes: u64,
    /// See [`State::is_fleet_large`].
    pub is_fleet_large: bool,
}

impl Allowance {
    /// The bytes that are left for a demand of `rank`.
    pub fn count_available_bytes(&self, rank: i16) -> u64 {
        let day_count = CAPACITY_DAYS - if rank > 1 { 1 + u64::from(self.is_fleet_large) } else { 0 };
        self.daily_bytes.saturating_mul(day_count).saturating_sub(self.spent_bytes)
    }

    /// The bytes that are left for archived entries outside the demands. A sender reads the header of each entry to select the
    /// latest, so less than an hour's allowance counts as none.
    pub fn count_spare_bytes(&self) -> u64 {
        let byte_count = self.count_available_bytes(i16::MAX);
        if self.is_fleet_large || byte_count < self.daily_bytes / 24 { 0 } else { byte_count }
    }

    /// Whether waiting would not make more bytes available.
    pub fn is_full(&self) -> bool {
        self.spent_bytes == 0 && self.daily_bytes > 0
    }
}

impl State {
    /// `None` on an archive and on a device without boards of its own, which take every demand.
    pub fn get_allowance(&self, wall_s: u64) -> Option<Allowance> {
        self.has_allowance().then(|| Allowance {
            daily_bytes: self.settings.tuning.daily_relay_bytes,
            spent_bytes: self.count_spent_bytes(wall_s),
            is_fleet_large: self.is_fleet_large(wall_s),
        })
    }

    /// Whether the entries that were archived in the retention period exceed a tablet's allowance for that time.
    fn is_fleet_large(&self, wall_s: u64) -> bool {
        let first = self.retention.checkpoints().get(self.count_aged_checkpoints(wall_s).saturating_sub(1));
        let (age_s, earlier_count) = first.map_or((self.settings.retention_s, 0), |(date_s, cut)| {
            (self.get_checkpoint_age_s(*date_s, wall_s), cut.count_dots())
        });
        let entry_count = self.archived().count_dots().saturating_sub(earlier_count);
        entry_count.saturating_mul(ESTIMATED_ENTRY_BYTES) > self.count_refilled_bytes(age_s.max(DAY_S))
    }

    /// The state of the bucket after `byte_count` more bytes, unless this device has none or that is no change.
    pub fn compute_spent_allowance(&self, byte_count: u64, wall_s: u64) -> Option<SpentAllowance> {
        let max_bytes = self.count_refilled_bytes((CAPACITY_DAYS + MAX_DEBT_DAYS) * DAY_S);
        (self.has_allowance() && byte_count > 0).then(|| SpentAllowance {
            byte_count: self.count_spent_bytes(wall_s).saturating_add(byte_count).min(max_bytes),
            wall_s,
        })
    }

    fn has_allowance(&self) -> bool {
        self.role.is_tablet() && !(self.active().is_empty() && self.joining().is_empty())
    }

    /// A clock that is set back refills the bucket too. It would otherwise stay empty for as long as the clock's error.
    fn count_spent_bytes(&self, wall_s: u64) -> u64 {
        let spent = self.relay.spent_allowance;
        spent.byte_count.saturating_sub(self.count_refilled_bytes(spent.wall_s.abs_diff(wall_s)))
    }

    fn count_refilled_bytes(&self, duration_s: u64) -> u64 {
        let byte_count = u128::from(self.settings.tuning.daily_relay_bytes) * u128::from(duration_s);
        (byte_count / u128::from(DAY_S)).try_into().unwrap_or(u64::MAX)
    }
}
