//! The versions of all boards over a range of epochs.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, PoisonError};

use super::checksum::finish_board_checksum;
use super::compact::{encode_modelled, encode_unmodelled};
use super::planning::{RebuiltSlots, plan_delta};
use super::{BoardChanges, BoardVersions, DeltaContext, DeltaMode, EpochNumber, encode_plain_delta};
use crate::BoardId;
use crate::codec::{ColumnBits, Lexicon, RetainedTable};
use crate::items::BoardState;

/// The slots of every board at each of a range of epochs. Cloning takes constant time, and a clone never changes.
#[derive(Clone, Default)]
pub struct VersionStore {
    boards: imbl::OrdMap<BoardId, BoardVersions>,
    epochs: Option<RangeInclusive<EpochNumber>>,
    /// That of the last lexicon with which any clone has assembled a delta.
    lexicon_table: Arc<Mutex<Option<RetainedTable>>>,
}

/// A [`VersionStore`] lacks the epochs of a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a delta from epoch {from} to epoch {to} is not within the stored epochs {stored:?}")]
pub struct UnknownEpoch {
    /// The first epoch of the request.
    pub from: EpochNumber,
    /// The last epoch of the request.
    pub to: EpochNumber,
    /// See [`VersionStore::get_epochs`].
    pub stored: Option<RangeInclusive<EpochNumber>>,
}

impl VersionStore {
    /// The versions of `board`. Any thread can append to them before [`VersionStore::commit_epoch`].
    pub fn get_board(&self, board: BoardId) -> BoardVersions {
        self.boards.get(&board).cloned().unwrap_or_default()
    }

    /// Makes `epoch` the last epoch. `boards` are those that it changes.
    ///
    /// # Panics
    /// Unless `epoch` exceeds the last epoch, and is at least that of each version of `boards`.
    pub fn commit_epoch(
        &mut self,
        epoch: EpochNumber,
        boards: impl IntoIterator<Item = (BoardId, BoardVersions)>,
    ) {
        let epochs = self.get_epochs();
        assert!(
            epochs.iter().all(|epochs| epoch > *epochs.end()),
            "epoch {epoch} does not follow {epochs:?}"
        );
        for (board, versions) in boards {
            assert!(!versions.has_version_after(epoch), "board {board} has a version after epoch {epoch}");
            self.boards.insert(board, versions);
        }
        self.epochs = Some(epochs.map_or(epoch, |epochs| *epochs.start())..=epoch);
    }

    /// The epochs at which a delta can start and end, or `None` before the first commit.
    pub fn get_epochs(&self) -> Option<RangeInclusive<EpochNumber>> {
        self.epochs.clone()
    }

    /// Drops the versions that only the epochs before `epoch` have. The last epoch stays. It reads every version.
    pub fn expire_before(&mut self, epoch: EpochNumber) {
        let Some((first, last)) = self.get_epochs().map(RangeInclusive::into_inner) else { return };
        if epoch > first {
            self.select_epochs(epoch.min(last), last, |_| true);
        }
    }

    /// Drops the versions of the epochs after `epoch`. If that precedes the first epoch, the store becomes empty.
    pub fn truncate_after(&mut self, epoch: EpochNumber) {
        match self.get_epochs().map(RangeInclusive::into_inner) {
            Some((first, last)) if first <= epoch => {
                self.select_epochs(first, epoch.min(last), |versions| versions.has_version_after(epoch));
            }
            _ => *self = Self::default(),
        }
    }

    /// The slots that `board` has at `epoch`, which must be stored.
    pub fn build_board(&self, board: BoardId, epoch: EpochNumber) -> BoardState {
        let mut state = BoardState::default();
        for slot in self.list_changes(board, None, epoch).slots {
            state.push_slot(slot).expect("rows are ascending by key");
        }
        state
    }

    /// Whether an epoch after `from` and up to `to` has changed a slot of `board`.
    pub fn has_changed(&self, board: BoardId, from: EpochNumber, to: EpochNumber) -> bool {
        let versions = self.get_board(board);
        versions.has_version_after(from) && versions.list_current(to).any(|(_, version)| version.epoch > from)
    }

    /// The number of versions and tombstones.
    pub fn count_versions(&self) -> usize {
        self.boards.values().map(BoardVersions::count_versions).sum()
    }

    /// An estimate of its memory, with the slots that it shares with boards.
    pub fn count_bytes(&self) -> u64 {
        self.boards.values().map(BoardVersions::count_bytes).sum()
    }

    /// The part of [`VersionStore::count_bytes`] for the versions that a later one has replaced, which expiry frees.
    pub fn count_replaced_bytes(&self) -> u64 {
        self.boards.values().map(BoardVersions::count_replaced_bytes).sum()
    }

    /// The wrapping sum of [`compute_board_checksum`](super::compute_board_checksum) over `boards` at `epoch`.
    pub fn compute_checksum(&self, boards: &[BoardId], epoch: EpochNumber) -> u64 {
        let compute_checksum = |&board: &BoardId| {
            let sum = self
                .get_board(board)
                .list_current(epoch)
                .map(|(_, version)| u64::from(version.checksum))
                .sum();
            finish_board_checksum(board, sum)
        };
        boards.iter().map(compute_checksum).fold(0, u64::wrapping_add)
    }

    /// The delta that takes the boards of `context` from the epoch `from` to the epoch `to`. A join ignores `from`.
    ///
    /// # Panics
    /// Unless the boards of `context` are strictly ascending.
    pub fn assemble_delta(
        &self,
        context: &DeltaContext<'_>,
        from: EpochNumber,
        to: EpochNumber,
    ) -> Result<Vec<u8>, UnknownEpoch> {
        self.assemble_delta_with_accounts(context, (from, to), None)
    }

    /// Like [`VersionStore::assemble_delta`]. It adds the bits of each column of the compact format to `bits`.
    pub fn assemble_delta_with_accounts(
        &self,
        context: &DeltaContext<'_>,
        (from, to): (EpochNumber, EpochNumber),
        bits: Option<&mut ColumnBits>,
    ) -> Result<Vec<u8>, UnknownEpoch> {
        assert!(context.boards.is_sorted_by(|left, right| left < right), "context.boards is not ascending");
        let start = (context.mode != DeltaMode::Join).then_some(from);
        let first = start.unwrap_or(to);
        if !self.get_epochs().is_some_and(|epochs| [*epochs.start(), first, to, *epochs.end()].is_sorted()) {
            return Err(UnknownEpoch { from: first, to, stored: self.get_epochs() });
        }
        let list_changes =
            || Vec::from_iter(context.boards.iter().map(|&board| self.list_changes(board, start, to)));
        let Some(models) = context.get_models() else { return Ok(encode_plain_delta(&list_changes())) };
        if let Some(table) = models.lexicon.map(Lexicon::retain_table) {
            *self.lexicon_table.lock().unwrap_or_else(PoisonError::into_inner) = Some(table);
        }
        let boards = Vec::from_iter(context.boards.iter().map(|&board| self.get_board(board)));
        let rebuilt_slots = RebuiltSlots::new(&boards, start);
        let (plan, tombstones) = plan_delta(context, (&boards, &rebuilt_slots), (start, to));
        Ok(encode_modelled(&plan, &tombstones, models, bits)
            .unwrap_or_else(|| encode_unmodelled(&list_changes())))
    }

    /// What the epochs after `from` and up to `to` have changed on `board`. Without `from`, that is every slot.
    fn list_changes(&self, board: BoardId, from: Option<EpochNumber>, to: EpochNumber) -> BoardChanges {
        let (versions, mut changes) = (self.get_board(board), BoardChanges::new(board));
        let mut buffers = Default::default();
        for (row, version) in versions.list_current(to).filter(|(_, version)| Some(version.epoch) > from) {
            match version.is_tombstone {
                false => changes.slots.push(versions.build_slot(row, to, &mut buffers).into_owned()),
                true => changes.removed.extend(from.map(|_| versions.get_latest_slot(row).key().into())),
            }
        }
        changes
    }

    /// Keeps only the epochs from `first` to `last`. Only a board that `may_change` can have others.
    fn select_epochs(
        &mut self,
        first: EpochNumber,
        last: EpochNumber,
        may_change: impl Fn(&BoardVersions) -> bool,
    ) {
        for (&board, versions) in self.boards.clone().iter().filter(|(_, versions)| may_change(versions)) {
            match versions.select_epochs(first, last) {
                selection if selection.count_versions() == 0 => self.boards.remove(&board),
                selection => self.boards.insert(board, selection),
            };
        }
        self.epochs = Some(first..=last);
    }
}
