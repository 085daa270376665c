//! Board ids, predicted from the boards that the author's group has used.
//!
//! Writers that use the same boards, such as the tablets of one crew, learn faster from shared counts. Each
//! writer starts as its own group. A group compares itself with one other at a time, and the two merge when
//! their pooled counts have predicted its boards much better than its own.

use foldhash::HashMap;

use crate::codec::entropy::counts::{DenseCounts, FIRST_COUNT, SparseCounts, UNIT};
use crate::codec::entropy::mixer::Mixer;
use crate::codec::entropy::numbers::{BitModel, SignedModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::writers::WriterIndex;
use crate::{BoardId, DecodeError, Stamp};

/// Board ids that share all but this many low bits usually have one creator.
const CLUSTER_BITS: u32 = 24;

const REJECTION_ODDS: f32 = 0.3;
const MERGE_ODDS: f32 = 300.0;
/// A group that has used boards more often than this stops comparing. Others can still merge into it.
const MAX_COMPARED_COUNT: u32 = 60;
const PRIOR_COUNT: u32 = 3;
const MAX_STAMP_COUNT: usize = 2048;

/// The boards of the scope by their index in it, then the other boards in the order of first appearance.
pub type BoardIndex = u32;
/// The index of a group in the order of creation.
pub type GroupIndex = u32;

/// What starts a group.
#[derive(Clone, Copy)]
pub enum Member {
    /// An author.
    Writer(WriterIndex),
    /// A board, which stands in for an unknown author: its writers tend to use the same other boards.
    Board(BoardIndex),
}

/// Why a board is named.
#[derive(Clone, Copy)]
pub enum BoardRole {
    /// It has a slice in a trimmed entry.
    TrimmedSlice,
    /// It has a slice in a whole entry.
    WholeSlice,
    /// It is a move's destination, or in a location map.
    Destination,
    /// It holds an earlier copy of an item. This is not counted as a use of the board.
    Source,
    /// It has created an item.
    Origin,
}

/// The boards of a stream.
#[derive(Default)]
pub struct BoardModel {
    ids: Vec<BoardId>,
    scope_length: usize,
    /// Only an encoder fills it, with the boards outside the scope.
    other_indices: HashMap<BoardId, BoardIndex>,
    /// Inside the scope, and outside.
    spaces: [Space; 2],
    source_mixers: [Mixer<1, 1>; 2],
    groups: Vec<Group>,
    /// The group that each member started.
    writer_groups: Vec<Option<GroupIndex>>,
    board_groups: Vec<Option<GroupIndex>>,
    is_outside: [[BitModel; BitModel::CLASS_COUNT]; 5],
    is_new: [BitModel; 5],
    is_near_last: BitModel,
    is_near_anchor: BitModel,
    offsets: [SignedModel; 2],
    /// One board of each cluster.
    anchors: Vec<BoardId>,
    /// Only an encoder fills it.
    anchor_indices: HashMap<u64, usize>,
    cell_count: usize,
}

#[derive(Default)]
struct Space {
    frequencies: DenseCounts,
    mixer: Mixer<1, 1>,
    /// The group that last used each board.
    last_users: Vec<GroupIndex>,
}

#[derive(Default)]
struct Group {
    /// The group that this one merged into, or its own index.
    parent: GroupIndex,
    counts: [SparseCounts; 2],
    /// The group under comparison, and the likelihood ratio in favor of merging with it.
    candidate: Option<(GroupIndex, f32)>,
    is_outside: BitModel,
    /// Whether its entries have more than one slice.
    is_wide: BitModel,
    last_new_board: Option<BoardId>,
    stamps: Vec<Stamp>,
}

impl BoardModel {
    /// Starts a stream on `scope`.
    pub fn new(scope: &[BoardId]) -> Self {
        Self { ids: scope.to_vec(), scope_length: scope.len(), ..Self::default() }
    }

    /// The scope.
    pub fn scope(&self) -> &[BoardId] {
        &self.ids[..self.scope_length]
    }

    /// The id of `board`.
    #[inline]
    pub fn get_id(&self, board: BoardIndex) -> BoardId {
        self.ids[board as usize]
    }

    /// The current group of `member`.
    #[inline]
    pub fn find_group(&mut self, member: Member) -> GroupIndex {
        let (groups, index) = match member {
            Member::Writer(index) => (&mut self.writer_groups, index),
            Member::Board(index) => (&mut self.board_groups, index),
        };
        let group = *get_or_grow(groups, index as usize).get_or_insert_with(|| {
            let parent = self.groups.len() as GroupIndex;
            self.groups.push(Group { parent, ..Group::default() });
            parent
        });
        self.find_root(group)
    }

    /// The history of whether the entries of `group` have more than one slice.
    #[inline]
    pub fn get_width_history(&mut self, group: GroupIndex) -> &mut BitModel {
        &mut self.groups[group as usize].is_wide
    }

    /// The stamps that [`BoardModel::record_stamp`] has kept for `group`.
    #[inline]
    pub fn get_stamps(&self, group: GroupIndex) -> &[Stamp] {
        &self.groups[group as usize].stamps
    }

    /// Notes that `group` wrote an entry with `stamp` that may have slices which the stream lacks.
    #[inline]
    pub fn record_stamp(&mut self, group: GroupIndex, stamp: Stamp) {
        let stamps = &mut self.groups[group as usize].stamps;
        if stamps.len() == MAX_STAMP_COUNT {
            stamps.drain(..MAX_STAMP_COUNT / 4);
            self.cell_count -= MAX_STAMP_COUNT / 4;
        }
        if stamps.last() < Some(&stamp) {
            stamps.push(stamp);
            self.cell_count += 1;
        }
    }

    /// Codes the board `id`, which a writer of `group` names.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        id: BoardId,
        group: GroupIndex,
        role: BoardRole,
    ) -> Result<BoardIndex, DecodeError> {
        let group_index = self.find_root(group);
        let scope_index = if C::IS_ENCODER { self.scope().binary_search(&id).ok() } else { None };
        let group = &mut self.groups[group_index as usize];
        let is_unfiltered =
            matches!(role, BoardRole::WholeSlice | BoardRole::Destination | BoardRole::Origin);
        let model =
            &mut self.is_outside[role as usize][if is_unfiltered { group.is_outside.get_class() } else { 0 }];
        let is_outside = self.scope_length == 0 || model.code(coder, scope_index.is_none());
        if is_unfiltered {
            group.is_outside.update(is_outside);
        }
        let (space, counts) =
            (&mut self.spaces[usize::from(is_outside)], &mut group.counts[usize::from(is_outside)]);
        let (first, count, symbol) = match is_outside {
            false => (0, self.scope_length as u32, scope_index.map(|index| index as u32)),
            true => {
                let known = if C::IS_ENCODER { self.other_indices.get(&id).copied() } else { None };
                (self.scope_length as u32, (self.ids.len() - self.scope_length) as u32, known)
            }
        };
        if is_outside && (count == 0 || self.is_new[role as usize].code_drifting(coder, symbol.is_none())) {
            space.frequencies.add(count, UNIT);
            counts.observe(count);
            space.last_users.resize(count as usize + 1, group_index);
            let id = self.code_new_board(coder, id, group_index)?;
            if C::IS_ENCODER {
                self.other_indices.insert(id, count);
            }
            self.ids.push(id);
            return Ok(first + count);
        }
        let symbol = (symbol.unwrap_or(0), count);
        if matches!(role, BoardRole::Source) {
            let mixer = &mut self.source_mixers[usize::from(is_outside)];
            return Ok(first + mixer.code_without_counting(coder, symbol, [&mut space.frequencies], [counts]));
        }
        let cell_count = counts.cells().len();
        let symbol = space.mixer.code(coder, symbol, [&mut space.frequencies], [&mut *counts], None);
        self.cell_count += counts.cells().len().saturating_sub(cell_count);
        self.compare_groups(group_index, usize::from(is_outside), symbol, count);
        Ok(first + symbol)
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.groups.len() * 150 + (self.ids.len() - self.scope_length) * 80 + self.cell_count * 12
    }

    #[inline]
    fn find_root(&mut self, start: GroupIndex) -> GroupIndex {
        let mut group = start;
        while self.groups[group as usize].parent != group {
            group = self.groups[group as usize].parent;
        }
        self.groups[start as usize].parent = group;
        group
    }

    /// Weighs the evidence that `symbol`, which `group` has just counted, gives for merging with its candidate.
    #[inline]
    fn compare_groups(&mut self, group: GroupIndex, space_index: usize, symbol: u32, symbol_count: u32) {
        let space = &mut self.spaces[space_index];
        space.last_users.resize(space.last_users.len().max(symbol as usize + 1), group);
        let last_user = std::mem::replace(&mut space.last_users[symbol as usize], group);
        if self.groups[group as usize].counts[space_index].total() > MAX_COMPARED_COUNT * UNIT {
            return;
        }
        let base_probability = (space.frequencies.get_count(symbol) + UNIT) as f32
            / (space.frequencies.total() as f32 + (symbol_count * UNIT) as f32);
        let (candidate, mut ratio) = self.groups[group as usize].candidate.unwrap_or((group, 0.0));
        let candidate = self.find_root(candidate);
        if candidate != group {
            let [own, other] =
                [group, candidate].map(|index| &self.groups[index as usize].counts[space_index]);
            let own_count = own.get_count(symbol).saturating_sub(UNIT);
            // A Pitman-Yor prediction: the discounted counts go to the base distribution.
            let predict = |count: u32, total: u32, length: usize| {
                let escape = (length as u32 * (UNIT - FIRST_COUNT) + PRIOR_COUNT * UNIT) as f32;
                (count as f32 + escape * base_probability) / (total as f32 + escape)
            };
            let length = own.cells().len() - usize::from(own_count == 0 && !own.cells().is_empty());
            let pooled = predict(
                own_count + other.get_count(symbol),
                own.total() + other.total(),
                length + other.cells().len(),
            );
            ratio *= pooled / predict(own_count, own.total(), length);
        }
        if candidate == group || ratio < REJECTION_ODDS {
            let last_user = self.find_root(last_user);
            self.groups[group as usize].candidate = Some((last_user, 1.0));
        } else if ratio < MERGE_ODDS {
            self.groups[group as usize].candidate = Some((candidate, ratio));
        } else {
            let merged = &mut self.groups[group as usize];
            merged.parent = candidate;
            let merged = std::mem::take(&mut merged.counts);
            self.groups[candidate as usize]
                .counts
                .iter_mut()
                .zip(&merged)
                .for_each(|(counts, other)| counts.merge(other));
        }
    }

    /// Codes an id relative to the group's last new board, to a board of the same cluster, or in full.
    fn code_new_board<C: Coder>(
        &mut self,
        coder: &mut C,
        id: BoardId,
        group: GroupIndex,
    ) -> Result<BoardId, DecodeError> {
        if self.anchors.is_empty() {
            self.anchors = self.scope().to_vec();
            self.anchors.dedup_by_key(|board| board.0 >> CLUSTER_BITS);
            self.anchor_indices = self
                .anchors
                .iter()
                .enumerate()
                .map(|(index, board)| (board.0 >> CLUSTER_BITS, index))
                .collect();
        }
        let last = self.groups[group as usize].last_new_board.or(self.ids.last().copied());
        let anchor = self.anchor_indices.get(&(id.0 >> CLUSTER_BITS)).copied();
        let id = BoardId(match last {
            Some(last) if self.is_near_last.code(coder, (id.0 ^ last.0) >> CLUSTER_BITS == 0) => {
                let has_history = self.groups[group as usize].last_new_board.is_some();
                self.offsets[usize::from(has_history)].code_relative(coder, id.0, last.0)
            }
            Some(_) if self.is_near_anchor.code(coder, anchor.is_some()) => {
                let anchor = self.anchors[coder.code_index(anchor.unwrap_or(0), self.anchors.len())?];
                self.offsets[0].code_relative(coder, id.0, anchor.0)
            }
            _ => {
                let id = coder.code_raw_bits(id.0, 64);
                self.anchor_indices.insert(id >> CLUSTER_BITS, self.anchors.len());
                self.anchors.push(BoardId(id));
                id
            }
        });
        self.groups[group as usize].last_new_board = Some(id);
        Ok(id)
    }
}
