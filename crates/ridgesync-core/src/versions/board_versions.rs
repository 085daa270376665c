//! The versions of one board's slots: the latest of each whole, and the others as patches of their successors.

use std::borrow::Cow;
use std::sync::Arc;

use super::EpochNumber;
use super::checksum::compute_slot_checksum;
use super::patches::{apply_patch, select_patch, write_patch};
use crate::codec::delta::SlotClass;
use crate::items::{BoardState, ItemKey, Slot};

/// The slots, or the patches, in one chunk. Clones of a board share the chunks that neither has changed.
const CHUNK_LENGTH: usize = 16;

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
    /// For each row, in the order of their creation, its latest slot or the one that its tombstone has removed.
    slot_chunks: Vec<Arc<[Slot]>>,
    /// The slots that follow `slot_chunks`, fewer than [`CHUNK_LENGTH`].
    last_slots: Vec<Slot>,
    /// For each of `earlier`, the patch that gives its slot from that of its successor.
    patch_chunks: Vec<Arc<[u8]>>,
    last_patches: Vec<u8>,
    last_epoch: EpochNumber,
    slot_bytes: u64,
    patch_bytes: u64,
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
    /// For the latest version, the index of its slot. For another, the offset of its patch in its chunk.
    position: u32,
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
            let mut latest = Version {
                epoch,
                checksum: new.map_or(0, compute_slot_checksum),
                position: 0,
                previous: NO_VERSION,
                class: new.map_or(SlotClass::Hidden, SlotClass::from_slot),
                is_tombstone: new.is_none(),
            };
            if position.is_ok() {
                contents.replace_version(index, latest, new);
            } else {
                latest.position = contents.push_slot(new.expect("a removed slot has a row").clone());
                new_rows.push((index, Row { key_hash: key.compute_hash(), latest }));
            }
            (start, version_count) = (index, version_count + 1);
        }
        contents.insert_rows(&new_rows);
        contents.release_spare_capacity();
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

    /// The latest slot of `row`, or the one that its tombstone has removed. It has the key.
    #[inline]
    pub(super) fn get_latest_slot(&self, row: &Row) -> &Slot {
        self.0.get_slot(row)
    }

    /// The slot of the version of `row` that `epoch` has, which must exist. `buffers` are scratch space.
    #[inline]
    pub(super) fn build_slot(
        &self,
        row: &Row,
        epoch: EpochNumber,
        buffers: &mut [Vec<u8>; 2],
    ) -> Cow<'_, Slot> {
        let (mut version, latest) = (&row.latest, self.get_latest_slot(row));
        if version.epoch <= epoch {
            return Cow::Borrowed(latest);
        }
        let ([source, target], mut is_latest) = (buffers, true);
        while version.epoch > epoch {
            let bytes = if std::mem::take(&mut is_latest) { latest.as_bytes() } else { &source[..] };
            apply_patch(bytes, self.0.get_patches(version.previous), target);
            std::mem::swap(source, target);
            version = &self.0.earlier[version.previous as usize];
        }
        Cow::Owned(Slot::from_saved_bytes(source))
    }

    /// The versions and tombstones that `epoch` has, ascending by key, each with its row.
    pub(super) fn list_current(&self, epoch: EpochNumber) -> impl Iterator<Item = (&Row, &Version)> {
        self.get_rows().iter().filter_map(move |row| Some((row, self.find_version(row, epoch)?)))
    }

    /// Loads the replaced versions and their patches into the CPU's cache. Their chains would miss it at each step.
    pub(super) fn prefetch_versions(&self) {
        std::hint::black_box(self.0.earlier.iter().step_by(2).fold(0, |sum, version| sum ^ version.epoch));
        for chunk in &self.0.patch_chunks {
            std::hint::black_box(chunk.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
        }
    }

    /// Whether a version may be later than `epoch`.
    pub(super) fn has_version_after(&self, epoch: EpochNumber) -> bool {
        self.0.last_epoch > epoch
    }

    pub(super) fn count_versions(&self) -> usize {
        self.0.rows.len() + self.0.earlier.len()
    }

    /// Its memory, with the latest slots, which boards may share.
    pub(super) fn count_bytes(&self) -> u64 {
        let row_bytes = self.0.rows.len() * (size_of::<Row>() + 2 * size_of::<Slot>());
        row_bytes as u64 + self.0.slot_bytes + self.count_replaced_bytes()
    }

    /// The memory of the versions that a later one has replaced.
    pub(super) fn count_replaced_bytes(&self) -> u64 {
        (self.0.earlier.len() * size_of::<Version>()) as u64 + self.0.patch_bytes
    }

    /// Keeps only what the epochs from `first` to `last` have.
    pub(super) fn select_epochs(&self, first: EpochNumber, last: EpochNumber) -> Self {
        let is_needed =
            |row: &Row| self.select_versions(row, first, last).count() == self.list_versions(row).count();
        if self.get_rows().iter().all(is_needed) {
            return self.clone();
        }
        let (mut contents, mut versions, mut buffers) =
            (Contents::default(), Vec::<&Version>::new(), Default::default());
        for row in self.get_rows() {
            versions.clear();
            versions.extend(self.select_versions(row, first, last));
            let Some(&latest) = versions.first() else { continue };
            let mut previous = NO_VERSION;
            for pair in versions.windows(2).rev() {
                let patch = select_patch(self.0.get_patches(pair[0].previous));
                previous = contents
                    .push_earlier(Version { previous, ..*pair[1] }, |output| output.extend_from_slice(patch));
            }
            let position = contents.push_slot(self.build_slot(row, last, &mut buffers).into_owned());
            contents.rows.push(Row { latest: Version { position, previous, ..*latest }, ..*row });
            contents.last_epoch = contents.last_epoch.max(latest.epoch);
        }
        contents.release_spare_capacity();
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
    fn get_slot(&self, row: &Row) -> &Slot {
        let index = row.latest.position as usize;
        let chunk = self.slot_chunks.get(index / CHUNK_LENGTH).map_or(&self.last_slots[..], |chunk| chunk);
        &chunk[index % CHUNK_LENGTH]
    }

    /// The patch of the element of `earlier` at `index`, and the rest of its chunk.
    #[inline]
    fn get_patches(&self, index: u32) -> &[u8] {
        let chunk = self
            .patch_chunks
            .get(index as usize / CHUNK_LENGTH)
            .map_or(&self.last_patches[..], |chunk| chunk);
        &chunk[self.earlier[index as usize].position as usize..]
    }

    /// The index of the row with `key`, or else of the next one. No row before `start` has a key of at least `key`.
    fn find_row(&self, start: usize, key: ItemKey<'_>) -> Result<usize, usize> {
        let position = self.rows[start..].binary_search_by(|row| self.get_slot(row).key().cmp(&key));
        position.map(|index| start + index).map_err(|index| start + index)
    }

    /// Makes `version` the latest of the row at `index`. It has `slot`, unless it is a tombstone.
    fn replace_version(&mut self, index: usize, version: Version, slot: Option<&Slot>) {
        let replaced = self.rows[index].latest;
        let (position, old) = (replaced.position as usize, self.get_slot(&self.rows[index]).clone());
        let new = slot.unwrap_or(&old);
        let previous =
            self.push_earlier(replaced, |output| write_patch(new.as_bytes(), old.as_bytes(), output));
        self.rows[index].latest = Version { position: replaced.position, previous, ..version };
        self.slot_bytes = self.slot_bytes + new.as_bytes().len() as u64 - old.as_bytes().len() as u64;
        let chunk =
            self.slot_chunks.get_mut(position / CHUNK_LENGTH).map_or(&mut self.last_slots[..], Arc::make_mut);
        chunk[position % CHUNK_LENGTH] = new.clone();
    }

    fn push_slot(&mut self, slot: Slot) -> u32 {
        let index = self.slot_chunks.len() * CHUNK_LENGTH + self.last_slots.len();
        self.slot_bytes += slot.as_bytes().len() as u64;
        self.last_slots.push(slot);
        if self.last_slots.len() == CHUNK_LENGTH {
            self.slot_chunks.push(std::mem::take(&mut self.last_slots).into());
        }
        u32::try_from(index).expect("a board has fewer than 2^32 slots")
    }

    /// Appends `version` to `earlier`, and returns its index. `write_patch` appends its patch.
    fn push_earlier(&mut self, version: Version, write_patch: impl FnOnce(&mut Vec<u8>)) -> u32 {
        let start = self.last_patches.len();
        write_patch(&mut self.last_patches);
        self.patch_bytes += (self.last_patches.len() - start) as u64;
        let position = u32::try_from(start).expect("the patches of a chunk have less than 4 GiB");
        self.earlier.push(Version { position, ..version });
        if self.earlier.len().is_multiple_of(CHUNK_LENGTH) {
            self.patch_chunks.push(std::mem::take(&mut self.last_patches).into());
        }
        u32::try_from(self.earlier.len()).expect("a board has fewer than 2^32 versions") - 1
    }

    /// A push to a cloned vector doubles its capacity, which the next clone would not use.
    fn release_spare_capacity(&mut self) {
        self.rows.shrink_to_fit();
        self.earlier.shrink_to_fit();
        self.slot_chunks.shrink_to_fit();
        self.last_slots.shrink_to_fit();
        self.patch_chunks.shrink_to_fit();
        self.last_patches.shrink_to_fit();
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
