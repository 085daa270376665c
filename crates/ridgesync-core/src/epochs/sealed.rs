//! The epochs that an archive has sealed, as sessions read them.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::chain::find_last_number;
use super::{Chain, EpochId, EpochRecord};
use crate::items::{BoardMap, BoardState};
use crate::state::State;
use crate::types::board_set::BoardFilter;
use crate::types::parallel::map_items;
use crate::types::serialization::serialize;
use crate::versions::{BoardVersions, EpochNumber, VersionStore};
use crate::{BoardId, BoardSet, Cut, Dot, DotRange, DotSet, Stamp};

/// An epoch keeps its whole frontier once the epochs since the last such one have added this many ranges for each device.
const RANGES_PER_DEVICE: usize = 2;

/// The entries that the sealed boards are computed without.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusions {
    /// The written-off dots of the cut.
    pub write_offs: DotSet,
    /// The void copies of the cut, and the ids of the redirections and lost versions that apply.
    pub void_dots: DotSet,
}

impl Exclusions {
    /// Both kinds in one set, as a snapshot names them.
    pub fn to_dots(&self) -> DotSet {
        self.write_offs.union(&self.void_dots)
    }
}

/// A cut, and the dots of its maximal entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Frontier {
    pub cut: Cut,
    pub heads: DotSet,
}

/// The values of an epoch that have a small size.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub exclusions: Arc<Exclusions>,
    pub max_stamp: Stamp,
    /// The wrapping sum of the hashes of all sealed slots.
    pub slot_digest: u128,
}

impl Summary {
    /// The id of the epoch with this summary and `cut`, which follows `parent`.
    pub fn compute_id(&self, parent: EpochId, cut: &Cut) -> EpochId {
        let Exclusions { write_offs, void_dots } = &*self.exclusions;
        let hashes = [cut, write_offs, void_dots].map(DotSet::compute_hash);
        EpochId(xxhash_rust::xxh3::xxh3_128(&serialize(&(parent, hashes, self.slot_digest))).to_le_bytes())
    }
}

/// One sealed epoch. Archives that have an epoch with the same id have the same cut and the same slots there.
#[derive(Debug, Default)]
pub struct Epoch {
    number: EpochNumber,
    /// `None` for epoch 0.
    record: Option<Arc<EpochRecord>>,
    pub(super) summary: Summary,
    /// The last epoch up to this one that keeps its whole frontier, and that frontier.
    full_frontier: (EpochNumber, Arc<Frontier>),
    /// The ranges that the epochs after that one have added.
    added_range_count: usize,
    added: Box<[DotRange]>,
    /// The dots that are heads of either this epoch or its parent, but not both.
    changed_heads: Box<[Dot]>,
    /// For each board, the added entries whose first slice is on it.
    entry_counts: Box<[(BoardId, u32)]>,
}

impl Epoch {
    /// Its name on all devices.
    pub fn id(&self) -> EpochId {
        self.record.as_ref().map_or(EpochId::default(), |record| record.id)
    }

    /// Its position in the chain, by which the [`VersionStore`] names it.
    pub fn number(&self) -> EpochNumber {
        self.number
    }

    /// The time at which its author wrote it.
    pub fn wall_s(&self) -> u64 {
        self.record.as_ref().map_or(0, |record| record.wall_s)
    }

    /// The entries that its boards are computed without.
    pub fn exclusions(&self) -> &Exclusions {
        &self.summary.exclusions
    }

    /// The greatest stamp of the entries in its cut.
    pub fn max_stamp(&self) -> Stamp {
        self.summary.max_stamp
    }

    /// Whether its cut was a whole flushed view of its author, and so has all repairs.
    pub fn is_repaired(&self) -> bool {
        self.record.as_ref().is_none_or(|record| record.is_repaired)
    }

    /// Whether the earlier epochs can expire while it stays.
    pub(super) fn has_full_frontier(&self) -> bool {
        self.full_frontier.0 == self.number
    }
}

/// What sealing one epoch has computed from its parent.
pub(super) struct SealedChanges {
    pub id: EpochId,
    pub frontier: Frontier,
    pub summary: Summary,
    pub added: DotSet,
    pub entry_counts: Box<[(BoardId, u32)]>,
}

/// A chain of epochs, with the versions of those that have not expired. Cloning takes constant time, and a clone never changes.
#[derive(Clone)]
pub struct SealedEpochs {
    chain: Chain,
    /// The end of `chain`. It is not empty, and its first epoch has a full frontier.
    epochs: imbl::Vector<Arc<Epoch>>,
    numbers_by_id: imbl::OrdMap<EpochId, EpochNumber>,
    /// Those of the latest epoch.
    frontier: Frontier,
    boards: BoardMap,
    versions: VersionStore,
}

impl SealedEpochs {
    /// The last epoch of the chain.
    pub fn get_latest(&self) -> &Epoch {
        self.epochs.last().expect("the latest epoch never expires")
    }

    /// The oldest epoch that has not expired.
    pub fn get_first(&self) -> &Epoch {
        &self.epochs[0]
    }

    /// The epochs that have not expired, ascending.
    pub fn list_epochs(&self) -> impl DoubleEndedIterator<Item = &Epoch> {
        self.epochs.iter().map(Arc::as_ref)
    }

    /// The epoch `id`, unless it has expired or is on another chain.
    pub fn find_by_id(&self, id: EpochId) -> Option<&Epoch> {
        self.numbers_by_id.get(&id).map(|&number| self.get_epoch(number))
    }

    /// The latest epoch whose cut is a subset of `dots`, unless that has expired.
    pub fn find_latest_within(&self, dots: &DotSet) -> Option<&Epoch> {
        let is_within = |number| self.get_epoch(number).full_frontier.1.cut.is_subset(dots);
        let (first, last) = (self.get_first().number, self.get_latest().number);
        let last = is_within(first).then(|| find_last_number(first, last, is_within))?;
        let contains_range =
            |range: &DotRange| dots.find_range(range.first_dot()).is_some_and(|own| own.last >= range.last);
        let start = self.get_epoch(last).full_frontier.0;
        let later = self.list_range(start, last).take_while(|epoch| epoch.added.iter().all(contains_range));
        Some(later.last().unwrap_or(self.get_epoch(start)))
    }

    /// The cut of `epoch`, which must be one of these.
    pub fn compute_cut(&self, epoch: &Epoch) -> Cut {
        if epoch.number == self.get_latest().number {
            return self.frontier.cut.clone();
        }
        let (start, frontier) = &epoch.full_frontier;
        let added = self.list_range(*start, epoch.number).flat_map(|epoch| epoch.added.iter().copied());
        frontier.cut.extend(&added.collect())
    }

    /// The vector of the maximal entries in the cut of `epoch`. Its causal past is that cut.
    pub fn compute_heads(&self, epoch: &Epoch) -> DotSet {
        DotSet::from_prefixes(self.compute_head_dots(epoch).iter())
    }

    /// A lower bound on the entries with a slice on `boards` that `to` adds to `from`. It stops at `max_count`.
    pub fn count_entries(&self, boards: &BoardSet, from: &Epoch, to: &Epoch, max_count: u64) -> u64 {
        let (filter, mut total_count) = (BoardFilter::new(boards), 0);
        for epoch in self.list_range(from.number, to.number) {
            let selected = epoch.entry_counts.iter().filter(|(board, _)| filter.contains(*board));
            total_count += selected.map(|(_, count)| u64::from(*count)).sum::<u64>();
            if total_count >= max_count {
                return max_count;
            }
        }
        total_count
    }

    /// The sealed boards at the latest epoch. Some can be empty.
    pub fn get_boards(&self) -> &BoardMap {
        &self.boards
    }

    /// The slots at each epoch that has not expired.
    pub fn get_versions(&self) -> &VersionStore {
        &self.versions
    }

    /// Whether `state` counts the same entries of the latest epoch as written off.
    pub(crate) fn has_write_offs_of(&self, state: &State) -> bool {
        has_same_write_offs(self.get_latest(), &self.frontier.cut, state)
    }

    /// The latest epoch whose entries `state` shows as they were sealed, unless that has expired.
    pub(super) fn find_latest_valid(&self, state: &State) -> Option<EpochNumber> {
        let is_valid = |number| {
            let epoch = self.get_epoch(number);
            let cut = self.compute_cut(epoch);
            cut.is_subset(state.visible()) && has_same_write_offs(epoch, &cut, state)
        };
        let (first, last) = (self.get_first().number, self.get_latest().number);
        if is_valid(last) {
            return Some(last);
        }
        is_valid(first).then(|| find_last_number(first, last, is_valid))
    }

    /// The chain whose only unexpired epoch is its last, which has the other arguments.
    pub(super) fn from_root(chain: Chain, frontier: Frontier, summary: Summary, boards: BoardMap) -> Self {
        let (number, id) = chain.get_head();
        let create_versions = |(&board, slots): (&BoardId, &BoardState)| {
            let mut versions = BoardVersions::default();
            versions.append_epoch(number, &BoardState::default(), slots);
            (board, versions)
        };
        let mut versions = VersionStore::default();
        let pairs = Vec::from_iter(&boards);
        versions.commit_epoch(number, map_items(&pairs, true, |pair| create_versions(*pair)));
        let epoch = Epoch {
            number,
            record: chain.get_record(number).cloned(),
            summary,
            full_frontier: (number, Arc::new(frontier.clone())),
            ..Epoch::default()
        };
        let (epochs, numbers_by_id) = (imbl::Vector::unit(Arc::new(epoch)), imbl::OrdMap::unit(id, number));
        Self { chain, epochs, numbers_by_id, frontier, boards, versions }
    }

    /// An estimate of the memory of the versions that the latest epoch has replaced.
    pub(super) fn count_history_bytes(&self) -> u64 {
        self.versions.count_replaced_bytes()
    }

    pub(super) fn get_chain(&self) -> &Chain {
        &self.chain
    }

    /// That of the latest epoch.
    pub(super) fn get_frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub(super) fn compute_frontier(&self, epoch: &Epoch) -> Frontier {
        Frontier { cut: self.compute_cut(epoch), heads: self.compute_head_dots(epoch) }
    }

    /// Appends `epochs`, which together have changed `boards`.
    pub(super) fn push_epochs(
        &mut self,
        epochs: impl Iterator<Item = (Arc<EpochRecord>, SealedChanges)>,
        boards: Vec<(BoardId, BoardState, BoardVersions)>,
    ) {
        epochs.for_each(|(record, changes)| self.push_epoch(record, changes));
        let versions = boards.into_iter().map(|(board, slots, versions)| {
            self.boards.insert(board, slots);
            (board, versions)
        });
        self.versions.commit_epoch(self.chain.get_last_number(), versions);
    }

    fn push_epoch(&mut self, record: Arc<EpochRecord>, changes: SealedChanges) {
        let SealedChanges { frontier, summary, added, entry_counts, .. } = changes;
        let (parent, added) = (self.get_latest(), Box::from_iter(added.ranges()));
        let (number, added_range_count) = (parent.number + 1, parent.added_range_count + added.len());
        let changed_heads = frontier.heads.symmetric_difference(&self.frontier.heads).iter().collect();
        let mut epoch =
            Epoch { number, record: Some(record.clone()), summary, entry_counts, ..Epoch::default() };
        if added_range_count >= RANGES_PER_DEVICE * frontier.cut.count_devices() || parent.number == 0 {
            epoch.full_frontier = (number, Arc::new(frontier.clone()));
        } else {
            let full_frontier = parent.full_frontier.clone();
            epoch = Epoch { full_frontier, added_range_count, added, changed_heads, ..epoch };
        }
        self.numbers_by_id.insert(record.id, number);
        self.chain.push_record(record);
        self.epochs.push_back(Arc::new(epoch));
        self.frontier = frontier;
    }

    /// Removes the epochs after `number`. If that one has expired, only epoch 0 remains.
    pub(super) fn truncate_after(&mut self, number: EpochNumber) {
        let (first, last) = (self.get_first().number, self.get_latest().number);
        if number < first {
            *self = Self::default();
        } else if number < last {
            self.frontier = self.compute_frontier(self.get_epoch(number));
            let boards = Vec::from_iter(self.boards.keys().copied());
            let build_board = |&board: &BoardId| {
                let has_changed = self.versions.has_changed(board, number, last);
                has_changed.then(|| (board, self.versions.build_board(board, number)))
            };
            self.boards.extend(map_items(&boards, true, build_board).into_iter().flatten());
            self.versions.truncate_after(number);
            self.chain.truncate_after(number);
            for epoch in self.epochs.split_off((number + 1 - first) as usize) {
                self.numbers_by_id.remove(&epoch.id());
            }
        }
    }

    /// Drops the versions of the epochs before `number`, which must have a full frontier.
    pub(super) fn expire_before(&mut self, number: EpochNumber) {
        assert!(self.get_epoch(number).has_full_frontier(), "epoch {number} has no full frontier");
        let kept = self.epochs.split_off((number - self.get_first().number) as usize);
        for epoch in std::mem::replace(&mut self.epochs, kept) {
            self.numbers_by_id.remove(&epoch.id());
        }
        self.versions.expire_before(number);
    }

    fn get_epoch(&self, number: EpochNumber) -> &Epoch {
        &self.epochs[(number - self.get_first().number) as usize]
    }

    /// The epochs after `start` and up to `end`.
    fn list_range(&self, start: EpochNumber, end: EpochNumber) -> impl Iterator<Item = &Epoch> {
        (start + 1..=end).map(|number| self.get_epoch(number))
    }

    fn compute_head_dots(&self, epoch: &Epoch) -> DotSet {
        if epoch.number == self.get_latest().number {
            return self.frontier.heads.clone();
        }
        let (start, frontier) = &epoch.full_frontier;
        let changes = self.list_range(*start, epoch.number).flat_map(|epoch| epoch.changed_heads.iter());
        let mut dots = Vec::from_iter(frontier.heads.iter().chain(changes.copied()));
        dots.sort_unstable();
        // A dot becomes a head once, and ceases to be one once.
        dots.chunk_by(PartialEq::eq).filter(|equal| equal.len() == 1).map(|equal| equal[0]).collect()
    }
}

/// Only the empty epoch 0.
impl Default for SealedEpochs {
    fn default() -> Self {
        Self::from_root(Chain::default(), Frontier::default(), Summary::default(), BoardMap::new())
    }
}

impl fmt::Debug for SealedEpochs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SealedEpochs({}..={})", self.get_first().number, self.get_latest().number)
    }
}

fn has_same_write_offs(epoch: &Epoch, cut: &Cut, state: &State) -> bool {
    epoch.exclusions().write_offs == state.notices().applied_write_offs().intersection(cut)
}
