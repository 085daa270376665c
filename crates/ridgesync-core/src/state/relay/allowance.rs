//! Limits the archived data that a tablet of a large fleet stores for other devices in a day (journal/decisions/relay-demands.md).
//!
//! It is a token bucket that fills at [`Tuning::daily_relay_bytes`](crate::Tuning::daily_relay_bytes). Entries on their way
//! to an archive and the bundles of the fallback are never limited by it.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::Entry;
use crate::state::State;

pub(crate) const DAY_S: u64 = 86_400;

/// The bucket holds the bytes of this many days. All but one are reserved for the demands up to [`MAX_NEAR_RANK`].
const CAPACITY_DAYS: u64 = 3;
pub(crate) const MAX_NEAR_RANK: i16 = 1;

/// A fleet's entries are averaged over this many days.
const VOLUME_DAYS: u64 = 8;

/// The stored length that estimates assume for an entry.
pub(super) const ESTIMATED_ENTRY_BYTES: u64 = 512;

/// The bytes that the bucket lacked at a wall time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SpentAllowance {
    byte_count: u64,
    wall_s: u64,
}

/// The bytes of the entries that this run has stored, by the day of their stamps. Old history therefore does not count.
#[derive(Clone, Debug, Default)]
pub(crate) struct DailyVolume(OrdMap<u64, u64>);

impl DailyVolume {
    /// The bytes of the days up to `wall_s`, and the seconds since the first of them began, in whole days.
    fn sum_bytes(&self, wall_s: u64) -> (u64, u64) {
        let today = wall_s / DAY_S;
        let days = || self.0.range(today.saturating_sub(VOLUME_DAYS - 1)..=today);
        let day_count = days().next().map_or(1, |(first, _)| today - first + 1);
        (days().map(|(_, byte_count)| byte_count).sum(), day_count * DAY_S)
    }
}

/// Recent archive times, ascending and a day apart, each with the number of archived entries then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ArchivedCounts(Vec<(u64, u64)>);

/// The allowance of a tablet at one time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    daily_bytes: u64,
    spent_bytes: u64,
}

impl Allowance {
    /// The bytes that are left for a demand of `rank`.
    pub fn count_available_bytes(&self, rank: i16) -> u64 {
        let day_count = if rank <= MAX_NEAR_RANK { CAPACITY_DAYS } else { 1 };
        self.daily_bytes.saturating_mul(day_count).saturating_sub(self.spent_bytes)
    }

    /// Whether waiting would not make more bytes available.
    pub fn is_full(&self) -> bool {
        self.spent_bytes == 0 && self.daily_bytes > 0
    }
}

impl State {
    /// What limits this device if the fleet is large. It is `None` on an archive and on a device without boards of its own.
    pub fn get_allowance(&self, wall_s: u64) -> Option<Allowance> {
        let daily_bytes = self.settings.tuning.daily_relay_bytes;
        self.has_allowance().then(|| Allowance { daily_bytes, spent_bytes: self.count_spent_bytes(wall_s) })
    }

    /// Whether the fleet's recent entries exceed a tablet's allowance: by the bytes of those that this device has stored, or
    /// by the growth of the archived cut between archive times. A new device knows neither, and relies on its peers.
    pub fn is_fleet_large(&self, wall_s: u64) -> bool {
        let (byte_count, duration_s) = self.relay.daily_volume.sum_bytes(wall_s);
        let first = self.relay.archived_counts.0.first().zip(self.freshness.get_latest_news_s());
        byte_count > self.count_refilled_bytes(duration_s)
            || first.is_some_and(|(&(first_s, first_count), latest_s)| {
                let entry_count = self.archived().count_dots().saturating_sub(first_count);
                let allowed_bytes = self.count_refilled_bytes(latest_s.abs_diff(first_s).max(DAY_S));
                entry_count.saturating_mul(ESTIMATED_ENTRY_BYTES) > allowed_bytes
            })
    }

    /// Records that an archive had at most `entry_count` entries at its time `time_s`.
    pub(in crate::state) fn record_archived_count(&mut self, time_s: u64, entry_count: u64) {
        let counts = &mut self.relay.archived_counts.0;
        counts.retain(|(known_s, _)| known_s.abs_diff(time_s) < VOLUME_DAYS * DAY_S);
        // A refilling archive states too few entries.
        let entry_count = entry_count.max(self.custody.archived().count_dots());
        if !self.role.is_archive()
            && counts.last().is_none_or(|(last_s, _)| time_s >= last_s.saturating_add(DAY_S))
        {
            counts.push((time_s, entry_count));
        }
    }

    /// Adds the new `entries` to the volume by which [`State::is_fleet_large`] judges.
    pub fn record_daily_volume(&mut self, entries: &[Entry], wall_s: u64) {
        let (volume, today) = (&mut self.relay.daily_volume.0, wall_s / DAY_S);
        let is_recent = |day: u64| day.abs_diff(today) < VOLUME_DAYS;
        let get_day = |entry: &Entry| entry.stamp.seconds() / DAY_S;
        for run in entries.chunk_by(|left, right| get_day(left) == get_day(right)) {
            if is_recent(get_day(&run[0])) {
                *volume.entry(get_day(&run[0])).or_default() +=
                    run.iter().map(|entry| entry.as_ref().count_stored_bytes()).sum::<u64>();
            }
        }
        if volume.len() as u64 > 2 * VOLUME_DAYS {
            *volume = volume.clone().into_iter().filter(|(day, _)| is_recent(*day)).collect();
        }
    }

    /// The state of the bucket after `byte_count` more bytes, unless this device has none or that is no change. A small fleet
    /// spends it too, since only a peer may know that the fleet is large.
    pub fn compute_spent_allowance(&self, byte_count: u64, wall_s: u64) -> Option<SpentAllowance> {
        // What is in flight when the bucket runs empty overdraws it.
        let max_bytes = self.count_refilled_bytes((CAPACITY_DAYS + 1) * DAY_S);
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
