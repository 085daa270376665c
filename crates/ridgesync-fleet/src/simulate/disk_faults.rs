//! Injected failures of a simulated disk.

use std::sync::Mutex;

use rand::Rng;
use ridgesync_core::store::StoreError;
use ridgesync_core::{DotRange, DotSet};

use super::lock;
use super::time::Micros;

/// The most operations that succeed between the injection of a fault and its effect.
const MAX_OPERATION_DELAY: u32 = 40;

/// A change of a disk's behavior.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskEvent {
    /// Clears every pending failure.
    Heal,
    /// Entries cannot be added, except in the place of removed ones.
    FillUntilRemoval,
    /// Every write fails with [`StoreError::Full`].
    Fill,
    /// After `operation_count` reads and writes, one fails.
    FailOnce { operation_count: u32 },
    /// After `operation_count` reads and writes, the device crashes and loses its uncommitted writes.
    LosePower { operation_count: u32 },
    /// Damages the stored, archived entry with this index, modulo their count.
    DamageEntry { index: usize },
}

/// Draws `fault_count` faults before `end`, each followed by a [`DiskEvent::Heal`] no later than `end`.
pub fn draw_disk_events(fault_count: usize, end: Micros, rng: &mut impl Rng) -> Vec<(Micros, DiskEvent)> {
    let mut times: Vec<Micros> = (0..2 * fault_count).map(|_| rng.random_range(0..=end)).collect();
    times.sort_unstable();
    let draw_pair = |pair: &[Micros]| {
        let operation_count = rng.random_range(0..MAX_OPERATION_DELAY);
        let event = match rng.random_range(0..5) {
            0 => DiskEvent::FillUntilRemoval,
            1 => DiskEvent::Fill,
            2 => DiskEvent::FailOnce { operation_count },
            3 => DiskEvent::LosePower { operation_count },
            _ => DiskEvent::DamageEntry { index: rng.random::<u32>() as usize },
        };
        [(pair[0], event), (pair[1], DiskEvent::Heal)]
    };
    times.chunks(2).flat_map(draw_pair).collect()
}

/// The pending failure of one disk, shared by its store and its device.
#[derive(Default)]
pub struct DiskFaults(Mutex<FaultState>);

#[derive(Default)]
struct FaultState {
    pending: Option<DiskEvent>,
    /// The entries that fit in the space of those removed since the disk became full.
    free_entry_count: u64,
    has_lost_power: bool,
    /// The entries that fail their checksum until they are removed or replaced.
    damaged: DotSet,
}

impl DiskFaults {
    /// Replaces the pending failure.
    pub fn inject_event(&self, event: DiskEvent) {
        let mut state = lock(&self.0);
        (state.pending, state.free_entry_count) = (Some(event), 0);
    }

    /// Whether the power has failed since the last call. Until then, every operation fails.
    pub fn take_power_loss(&self) -> bool {
        std::mem::take(&mut lock(&self.0).has_lost_power)
    }

    /// The entries that fail their checksum.
    pub fn get_damaged(&self) -> DotSet {
        lock(&self.0).damaged.clone()
    }

    /// Replaces the set of damaged entries, and returns the previous one.
    pub fn change_damaged(&self, change: impl FnOnce(&DotSet) -> DotSet) -> DotSet {
        let mut state = lock(&self.0);
        let changed = change(&state.damaged);
        std::mem::replace(&mut state.damaged, changed)
    }

    /// The outcome of a scan of `ranges`.
    pub fn check_scan(&self, ranges: &[DotRange]) -> Result<(), StoreError> {
        self.check_read()?;
        let damaged = &lock(&self.0).damaged;
        if damaged.is_empty() {
            return Ok(());
        }
        let found = damaged.intersection(&ranges.iter().copied().collect());
        found.ranges().next().map_or(Ok(()), |range| Err(StoreError::DamagedEntries(range)))
    }

    /// The outcome of the next read.
    pub fn check_read(&self) -> Result<(), StoreError> {
        let state = &mut *lock(&self.0);
        match &mut state.pending {
            _ if state.has_lost_power => {}
            Some(DiskEvent::FailOnce { operation_count: 0 }) => state.pending = None,
            Some(DiskEvent::LosePower { operation_count: 0 }) => {
                (state.pending, state.has_lost_power) = (None, true);
            }
            Some(DiskEvent::FailOnce { operation_count } | DiskEvent::LosePower { operation_count }) => {
                *operation_count -= 1;
                return Ok(());
            }
            _ => return Ok(()),
        }
        Err(StoreError::Io("injected failure".into()))
    }

    /// The outcome of the next write, which adds `added_count` entries and removes `removed_count`.
    pub fn check_write(&self, added_count: u64, removed_count: u64) -> Result<(), StoreError> {
        self.check_read()?;
        let mut state = lock(&self.0);
        match state.pending {
            Some(DiskEvent::Fill) => return Err(StoreError::Full),
            Some(DiskEvent::FillUntilRemoval) => {
                let free_entry_count = (state.free_entry_count + removed_count).checked_sub(added_count);
                state.free_entry_count = free_entry_count.ok_or(StoreError::Full)?;
            }
            _ => {}
        }
        Ok(())
    }
}
