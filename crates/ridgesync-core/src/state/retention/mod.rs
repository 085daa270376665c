//! How much archived history a device still keeps.

mod clock;

use serde::{Deserialize, Serialize};

pub(crate) use self::clock::RetentionClock;
use super::invariants::check_subset;
use super::{State, StateImage};
use crate::{Cut, DotSet};

/// Invariant: only visible, archived history expires, and what has expired or was trimmed is not fetched again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// The archived part of the visible cut at earlier wall times, oldest first.
    checkpoints: Vec<(u64, Cut)>,
    /// The history that is past retention. Tablets have dropped it, except for their own entries.
    expired: Cut,
    /// The relay data that is not fetched again. Includes `expired`.
    relay_floor: Cut,
    /// The history whose whole entries have been trimmed to the neighborhood. They are not requested again.
    trimmed_cut: Cut,
    /// The history that an archive is known to serve no longer, from that archive or through tablets.
    archive_expired: Cut,
    clock: RetentionClock,
    /// Whether the log is known to have nothing to evict within `relay_floor`.
    #[serde(skip)]
    is_floor_trimmed: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RetentionEvent {
    CheckpointSet {
        wall_s: u64,
    },
    /// A wrong clock has dated the checkpoints after `max_date_s`.
    FutureCheckpointsRemoved {
        max_date_s: u64,
    },
    /// An archive's clock read `time_s` when this device's read `wall_s`.
    ArchiveClockLearned {
        time_s: u64,
        wall_s: u64,
    },
    /// An archive no longer serves the history below the cut.
    ExpiryLearned(Cut),
    /// The history below the cut is past retention.
    Expired(Cut),
    TrimmedToNeighborhood(Cut),
    TrimmedToActiveBoards(Cut),
}

impl RetentionEvent {
    pub(super) fn apply(self, state: &mut State) {
        let retention = &mut state.retention;
        match self {
            Self::CheckpointSet { wall_s } => state.set_retention_checkpoint(wall_s),
            Self::FutureCheckpointsRemoved { max_date_s } => {
                retention.checkpoints.retain(|(date_s, _)| *date_s <= max_date_s)
            }
            Self::ArchiveClockLearned { time_s, wall_s } => retention.learn_archive_clock(time_s, wall_s),
            Self::ExpiryLearned(cut) => {
                retention.archive_expired = retention.archive_expired.join(&cut);
                retention.mark_floor_untrimmed();
                let evictable = state.find_evictable();
                state.retention.raise_floor(&cut.meet(&evictable));
            }
            Self::Expired(cut) => {
                retention.expired = retention.expired.join(&cut);
                retention.raise_floor(&cut);
                retention.checkpoints.retain(|(_, checkpoint)| !checkpoint.is_subset(&retention.expired));
                state.remote.remove_cuts_within(&retention.expired);
            }
            Self::TrimmedToNeighborhood(cut) => retention.trimmed_cut = retention.trimmed_cut.join(&cut),
            Self::TrimmedToActiveBoards(cut) => {
                retention.is_floor_trimmed |= retention.relay_floor.is_subset(&cut);
                retention.raise_floor(&cut);
            }
        }
    }
}

impl Retention {
    getters! {
        checkpoints: &[(u64, Cut)],
        expired: &Cut,
        relay_floor: &Cut,
        trimmed_cut: &Cut,
        archive_expired: &Cut,
    }

    /// Whether trimming the cut `cut` may remove anything.
    pub fn has_history_within(&self, cut: &DotSet) -> bool {
        !(cut.is_empty() || self.is_floor_trimmed && cut.is_subset(&self.relay_floor))
    }

    /// The cut from which on history can still be had from relays.
    pub fn find_recent_cut(&self) -> Cut {
        let checkpoint = self.checkpoints.iter().nth_back(1);
        checkpoint.map_or(self.relay_floor.clone(), |(_, cut)| cut.join(&self.relay_floor))
    }

    pub(super) fn from_image(image: &StateImage) -> Self {
        Self {
            checkpoints: image.retention_checkpoints.clone(),
            expired: image.expired.clone(),
            relay_floor: image.relay_floor.clone(),
            trimmed_cut: image.trimmed_cut.clone(),
            archive_expired: image.archive_expired.clone(),
            clock: image.retention_clock.clone(),
            ..Self::default()
        }
    }

    pub(super) fn check_invariants(&self, state: &State, previous: &Self) -> Result<(), String> {
        if self.expired != previous.expired {
            check_subset("expired", &self.expired, "the archived part of visible", &state.find_evictable())?;
            check_subset("expired", &self.expired, "relay_floor", &self.relay_floor)?;
        }
        Ok(())
    }

    /// Records that the relay data within `cut` is not to be fetched again.
    pub(super) fn raise_floor(&mut self, cut: &Cut) {
        self.relay_floor = self.relay_floor.join(cut);
    }

    /// Records that the log may have relay data within `relay_floor`.
    pub(super) fn mark_floor_untrimmed(&mut self) {
        self.is_floor_trimmed = false;
    }

    /// Keeps the checkpoints and the expired history within the lowered visible `cut`.
    pub(super) fn limit_history(&mut self, cut: &Cut) {
        let checkpoints = self.checkpoints.iter_mut().map(|(_, checkpoint)| checkpoint);
        checkpoints.chain([&mut self.expired]).for_each(|other| *other = other.meet(cut));
    }

    pub(super) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        [&mut self.expired, &mut self.relay_floor, &mut self.archive_expired, &mut self.trimmed_cut]
            .into_iter()
            .chain(self.checkpoints.iter_mut().map(|(_, cut)| cut))
            .for_each(|cut| cut.replace_by_equal(&mut *visit));
    }
}

impl State {
    /// The history that this device shows and does not expect to get for other devices. A rebase can follow the news of an
    /// archive's expiry, which raises `relay_floor` only within the cut that is visible then.
    pub fn find_unrelayed_cut(&self) -> Cut {
        let Retention { relay_floor, archive_expired, .. } = &self.retention;
        if archive_expired.is_subset(relay_floor) {
            relay_floor.clone()
        } else {
            relay_floor.join(&archive_expired.meet(&self.find_evictable()))
        }
    }

    /// The number of retention checkpoints that are older than the retention period at `wall_s`.
    pub fn count_aged_checkpoints(&self, wall_s: u64) -> usize {
        let is_aged = |(date_s, _): &(u64, Cut)| {
            self.get_checkpoint_age_s(*date_s, wall_s) >= self.settings.retention_s
        };
        self.retention.checkpoints.iter().rposition(is_aged).map_or(0, |index| index + 1)
    }

    /// The history that has expired, or is older than the retention period at `wall_s`.
    pub fn find_aged_cut(&self, wall_s: u64) -> Cut {
        let Retention { checkpoints, expired, .. } = &self.retention;
        let latest = checkpoints[..self.count_aged_checkpoints(wall_s)].last();
        latest.map_or(expired.clone(), |(_, cut)| cut.join(expired))
    }
}
