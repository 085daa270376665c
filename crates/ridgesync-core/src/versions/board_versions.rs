//! The versions of one board's slots.

use std::sync::Arc;

use super::EpochNumber;
use super::checksum::compute_slot_checksum;
use crate::codec::delta::SlotClass;
use crate::items::{BoardState, ItemKey, Slot};

/// The slots in one chunk. Clones of a board share its chunks.
const CHUNK_LENGTH: usize = 32;

const NO_VERSION: u32 = u32::MAX;

/// Every version of the slots of one board. Cloning takes constant time, and a clone never changes.
#[derive(Clone, Default)]
pub struct BoardVersions(Arc<Contents>);

#[derive(Clone, Default)]
struct Contents {
    /// One for each key, ascending by key.
    rows: Vec<Row>,
    /// The versions that a later one has replaced.
    earlier: Vec<Version>,
    /// The slots in the order of their appending, [`CHUNK_LENGTH`] in each chunk.
    chunks: Vec<Arc<[Slot]>>,
    /// The slots that follow `chunks`, fewer than [`CHUNK_LENGTH`].
    last_slots: Vec<Slot>,
    last_epoch: EpochNumber,
    slot_bytes: u64,
}

/// The versions of one key.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub key_hash: u64,
    pub latest: Version,
}

/// A slot from one epoch on.
#[derive(Clone, Copy)]
pub(super) struct Version {
    pub epoch: EpochNumber,
    /// See [`compute_slot_checksum`]. It is 0 for a tombstone.
    pub checksum: u32,
    /// For a tombstone, that of the removed slot, which has the key.
    slot_index: u32,
    /// An index into [`Contents::earlier`], or [`NO_VERSION`].
    previous: u32,
    pub class: SlotClass,
    pub is_tombstone: bool,
}

impl BoardVersions {
    /// Records each slot that differs between `previous`, the board at its last appended epoch, and `current`, and a
    /// tombstone for each slot that `current` lacks. Returns the number of those versions.
    ///
    /// # Panics
    /// If the board has a version whose epoch is not below `epoch`, or if it lacks a slot of `previous`.
    pub fn append_epoch(&mut self, epoch: EpochNumber, previous: &BoardState, current: &BoardState) -> usize {
        let mut changes = previous.diff(current).filter(|(old, new)| old != new).peekable();
        if changes.peek().is_none() {
            return 0;
        }
        let contents = Arc::make_mut(&mut self.0);
        assert!(
            contents.rows.is_empty() || epoch > contents.last_epoch,
            "epoch {epoch} does not exceed the board's last epoch {}",
            contents.last_epoch
        );
        contents.last_epoch = epoch;
        let (mut new_rows, mut start, mut version_count) = (Vec::new(), 0, 0);
        for (old, new) in changes {
            let key = new.or(old).expect("a difference has a slot").key();
            let position = contents.find_row(start, key);
            let (Ok(index) | Err(index)) = position;
            assert!(
                position.is_ok() || old.is_none(),
                "previous has the slot {old:?}, which was not appended"
            );
            let replaced = position.ok().map(|index| contents.rows[index].latest);
            let latest = Version {
                epoch,
                checksum: new.map_or(0, compute_slot_checksum),
                slot_index: match (new, replaced) {
                    (Some(slot), _) => contents.push_slot(slot.clone()),
                    (None, replaced) => replaced.expect("a removed slot has a row").slot_index,
                },
                previous: replaced.map_or(NO_VERSION, |version| contents.push_earlier(version)),
                class: new.map_or(SlotClass::Hidden, SlotClass::from_slot),
                is_tombstone: new.is_none(),
            };
            match position {
                Ok(_) => contents.rows[index].latest = latest,
                Err(_) => new_rows.push((index, Row { key_hash: key.compute_hash(), latest })),
            }
            (start, version_count) = (index, version_count + 1);
        }
        contents.insert_rows(&new_rows);
        version_count
    }

    /// The rows, ascending by key.
    #[inline]
    pub(super) fn get_rows(&self) -> &[Row] {
        &self.0.rows
    }

    /// The version or the tombstone of `row` that `epoch` has.
    #[inline]
    pub(super) fn find_version<'a>(&'a self, row: &'a Row, epoch: EpochNumber) -> Option<&'a Version> {
        self.list_versions(row).find(|version| version.epoch <= epoch)
    }

    /// The version of `row` that `epoch` has, unless that is a tombstone.
    #[inline]
    pub(super) fn find_slot<'a>(&'a self, row: &'a Row, epoch: EpochNumber) -> Option<&'a Version> {
        self.find_version(row, epoch).filter(|version| !version.is_tombstone)
    }

    /// The slot of `version`, or the one that it has removed.
    #[inline]
    pub(super) fn get_slot(&self, version: &Version) -> &Slot {
        self.0.get_slot(version)
    }

    /// The versions and tombstones that `epoch` has, ascending by key.
    pub(super) fn list_current(&self, epoch: EpochNumber) -> impl Iterator<Item = &Version> {
        self.get_rows().iter().filter_map(move |row| self.find_version(row, epoch))
    }

    /// Loads the replaced versions into the CPU's cache. Their chains would miss it at each step.
    pub(super) fn prefetch_versions(&self) {
        std::hint::black_box(self.0.earlier.iter().step_by(2).fold(0, |sum, version| sum ^ version.epoch));
    }

    /// Whether a version may be later than `epoch`.
    pub(super) fn has_version_after(&self, epoch: EpochNumber) -> bool {
        self.0.last_epoch > epoch
    }

    pub(super) fn count_versions(&self) -> usize {
        self.0.rows.len() + self.0.earlier.len()
    }

    /// The memory of the tables and of the slots, which boards may share.
    pub(super) fn count_bytes(&self) -> u64 {
        let table_bytes = self.0.rows.len() * size_of::<Row>() + self.0.earlier.len() * size_of::<Version>();
        (table_bytes + self.count_versions() * 2 * size_of::<Slot>()) as u64 + self.0.slot_bytes
    }

    /// Keeps only what the epochs from `first` to `last` have.
    pub(super) fn select_epochs(&self, first: EpochNumber, last: EpochNumber) -> Self {
        let is_needed =
            |row: &Row| self.select_versions(row, first, last).count() == self.list_versions(row).count();
        if self.get_rows().iter().all(is_needed) {
            return self.clone();
        }
        let (mut contents, mut versions) = (Contents::default(), Vec::<&Version>::new());
        for row in self.get_rows() {
            versions.extend(self.select_versions(row, first, last));
            let mut latest: Option<Version> = None;
            while let Some(version) = versions.pop() {
                let slot_index = match latest.filter(|_| version.is_tombstone) {
                    Some(removed) => removed.slot_index,
                    None => contents.push_slot(self.get_slot(version).clone()),
                };
                let previous = latest.map_or(NO_VERSION, |version| contents.push_earlier(version));
                latest = Some(Version { slot_index, previous, ..*version });
                contents.last_epoch = contents.last_epoch.max(version.epoch);
            }
            contents.rows.extend(latest.map(|latest| Row { latest, ..*row }));
        }
        Self(Arc::new(contents))
    }

    /// The versions of `row`, the latest first.
    #[inline]
    fn list_versions<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = &'a Version> {
        let mut next = Some(&row.latest);
        // `successors` would load the previous version before the caller needs it.
        let mut previous = NO_VERSION;
        std::iter::from_fn(move || {
            let version = next.take().or_else(|| self.0.earlier.get(previous as usize))?;
            previous = version.previous;
            Some(version)
        })
    }

    /// The versions of `row` that an epoch from `first` to `last` has, the latest first, without a tombstone that `first` has.
    fn select_versions<'a>(
        &'a self,
        row: &'a Row,
        first: EpochNumber,
        last: EpochNumber,
    ) -> impl Iterator<Item = &'a Version> {
        let later =
            self.list_versions(row).filter(move |version| version.epoch > first && version.epoch <= last);
        later.chain(self.find_slot(row, first))
    }
}

impl Contents {
    #[inline]
    fn get_slot(&self, version: &Version) -> &Slot {
        let index = version.slot_index as usize;
        &self.chunks.get(index / CHUNK_LENGTH).map_or(&self.last_slots[..], |chunk| chunk)
            [index % CHUNK_LENGTH]
    }

    /// The index of the row with `key`, or else of the next one. No row before `start` has a key of at least `key`.
    fn find_row(&self, start: usize, key: ItemKey<'_>) -> Result<usize, usize> {
        let position = self.rows[start..].binary_search_by(|row| self.get_slot(&row.latest).key().cmp(&key));
        position.map(|index| start + index).map_err(|index| start + index)
    }

    fn push_slot(&mut self, slot: Slot) -> u32 {
        let index = self.chunks.len() * CHUNK_LENGTH + self.last_slots.len();
        self.slot_bytes += slot.as_bytes().len() as u64;
        self.last_slots.push(slot);
        if self.last_slots.len() == CHUNK_LENGTH {
            self.chunks.push(std::mem::take(&mut self.last_slots).into());
        }
        u32::try_from(index).expect("a board has fewer than 2^32 versions")
    }

    fn push_earlier(&mut self, version: Version) -> u32 {
        self.earlier.push(version);
        self.earlier.len() as u32 - 1
    }

    /// Inserts each of `new_rows` before the row that has its index now. The indices ascend.
    fn insert_rows(&mut self, new_rows: &[(usize, Row)]) {
        let mut end = self.rows.len();
        self.rows.reserve_exact(new_rows.len());
        self.rows.extend(new_rows.iter().map(|(_, row)| *row));
        for (count, &(index, row)) in new_rows.iter().enumerate().rev() {
            self.rows.copy_within(index..end, index + count + 1);
            (self.rows[index + count], end) = (row, index);
        }
    }
}
