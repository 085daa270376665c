//! The keys of the changed items of which the receiver has no slot: each [`IdGroup`], and then the other ids.

use super::boards::{BoardSymbol, BoardTable};
use super::id_groups::{AlphabetModel, IdGroup, extract_pattern};
use super::plan::{LengthBudget, SLOT_OVERHEAD};
use crate::codec::columns::Column;
use crate::codec::entropy::counts::DenseCounts;
use crate::codec::entropy::numbers::{BitModel, NumberModel, SignedModel, UnaryModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::tables::get_or_grow;
use crate::codec::entropy::vocabulary::Interner;
use crate::codec::models::id_patterns::{IdPatternModel, NumberedId};
use crate::items::{Birth, ItemKey};
use crate::types::prefetch::{PREFETCH_COUNT, prefetch_bytes};
use crate::{BoardId, DecodeError};

/// The ids of further patterns have no group.
const MAX_GROUP_COUNT: usize = 256;

/// The classes of the distance between two ids.
const GAP_CLASS_COUNT: usize = 14;

/// A birth board at most this far above that of the previous id can go as their distance.
const MAX_BIRTH_DISTANCE: u32 = 7;

/// Keys whose ids are adjacent in memory.
#[derive(Default)]
pub struct NewKeys {
    ids: Vec<u8>,
    /// For each key, the end of its id and its birth.
    keys: Vec<(usize, Birth)>,
}

/// An encoder's keys of one group, ascending: the prefix of each, and its index.
type Members = Vec<(u64, u32)>;

#[derive(Default)]
struct BirthModel {
    kinds: [UnaryModel<3>; 3],
    generations: UnaryModel<2>,
    /// Ids that one device has numbered in turn were often created on the same or on adjacent boards.
    is_near: [BitModel; GAP_CLASS_COUNT],
    distances: [UnaryModel<{ MAX_BIRTH_DISTANCE as usize }>; GAP_CLASS_COUNT],
    frequencies: DenseCounts,
    kind: usize,
    board: BoardSymbol,
}

/// Codes `keys`. Returns their indices in the order of coding, and the table of their birth boards and `scope`.
pub fn encode_new_items(
    coder: &mut impl Coder,
    scope: &[BoardId],
    keys: &[ItemKey<'_>],
) -> Result<(Vec<u32>, BoardTable), DecodeError> {
    let births = foldhash::HashSet::from_iter(keys.iter().filter_map(|key| key.birth.board()));
    let mut births = Vec::from_iter(births.into_iter().filter(|board| scope.binary_search(board).is_err()));
    births.sort_unstable();
    let budget = &mut LengthBudget::new(usize::MAX);
    coder.set_column(Column::Births);
    let (boards, groups) = (BoardTable::code(coder, scope, &births, budget)?, group_keys(keys));
    code_keys(coder, (keys, &groups), &boards, budget)?;
    Ok((groups.iter().flat_map(|(_, members)| members).map(|&(_, index)| index).collect(), boards))
}

/// Reverses [`encode_new_items`].
pub fn decode_new_items(
    coder: &mut impl Coder,
    scope: &[BoardId],
    budget: &mut LengthBudget,
) -> Result<(NewKeys, BoardTable), DecodeError> {
    let boards = BoardTable::code(coder, scope, &[], budget)?;
    Ok((code_keys(coder, (&[], &[]), &boards, budget)?, boards))
}

/// Divides `keys` into groups. The last one has no model.
fn group_keys(keys: &[ItemKey<'_>]) -> Vec<(Option<IdGroup>, Members)> {
    let (mut patterns, mut pattern, mut all_members) =
        (Interner::default(), Vec::new(), Vec::<Members>::new());
    for (index, key) in (0..).zip(keys) {
        extract_pattern(key.id, &mut pattern);
        let symbol = patterns.find(&pattern).unwrap_or_else(|| patterns.push(&pattern));
        get_or_grow(&mut all_members, symbol as usize).push((0, index));
    }
    let (mut groups, mut others) = (Vec::new(), Members::new());
    for mut members in all_members {
        let ids = members.iter().map(|&(_, index)| keys[index as usize].id);
        match (groups.len() < MAX_GROUP_COUNT).then(|| IdGroup::from_ids(ids)).flatten() {
            Some(group) => {
                members
                    .iter_mut()
                    .for_each(|(prefix, index)| *prefix = group.compute_prefix(keys[*index as usize].id));
                groups.push((Some(group), members));
            }
            None => others.append(&mut members),
        }
    }
    groups.push((None, others));
    for (_, members) in &mut groups {
        members.sort_unstable_by(|left, right| {
            left.0.cmp(&right.0).then_with(|| keys[left.1 as usize].cmp(&keys[right.1 as usize]))
        });
    }
    groups
}

fn code_keys<C: Coder>(
    coder: &mut C,
    (keys, groups): (&[ItemKey<'_>], &[(Option<IdGroup>, Members)]),
    boards: &BoardTable,
    budget: &mut LengthBudget,
) -> Result<NewKeys, DecodeError> {
    let (mut output, mut counts, mut alphabets) =
        (NewKeys::default(), NumberModel::default(), AlphabetModel::default());
    let (mut births, mut others) = (BirthModel::default(), OtherIds::default());
    coder.set_column(Column::NewIds);
    let group_count = counts.code_count(coder, groups.len().saturating_sub(1));
    DecodeError::check_limit("the number of id patterns", group_count, MAX_GROUP_COUNT)?;
    for group_index in 0..=group_count {
        let (source, members) =
            groups.get(group_index).map_or((None, &[][..]), |(group, members)| (group.as_ref(), members));
        coder.set_column(Column::NewIds);
        let mut group =
            (group_index < group_count).then(|| IdGroup::code(coder, source, &mut alphabets)).transpose()?;
        let count = counts.code_count(coder, members.len());
        for index in 0..count {
            coder.check_input()?;
            if let Some(batch) = members.get(index..).filter(|_| index % PREFETCH_COUNT == 0) {
                prefetch_bytes(batch.iter().take(PREFETCH_COUNT).map(|&(_, index)| keys[index as usize].id));
            }
            coder.set_column(Column::NewIds);
            let (prefix, key) = members
                .get(index)
                .map_or_else(Default::default, |&(prefix, index)| (prefix, keys[index as usize]));
            let (id, gap) = match &mut group {
                Some(group) => {
                    group.code_id(coder, key.id, prefix);
                    (&group.id[..], group.gap)
                }
                None => (others.code_id(coder, key.id, count)?, u64::MAX),
            };
            coder.set_column(Column::Births);
            let birth = births.code(coder, key.birth, get_width(gap, GAP_CLASS_COUNT - 1), boards)?;
            if !C::IS_ENCODER {
                budget.add_length(id.len() + SLOT_OVERHEAD / 2)?;
                output.push_key(ItemKey { id, birth });
            }
        }
    }
    Ok(output)
}

/// The ids without a group.
#[derive(Default)]
struct OtherIds {
    model: IdPatternModel,
    previous: Option<NumberedId>,
    numbers: SignedModel,
}

impl OtherIds {
    /// Codes `id`, one of `count` ascending ones.
    fn code_id(&mut self, coder: &mut impl Coder, id: &[u8], count: usize) -> Result<&[u8], DecodeError> {
        if let Some(mut numbered) = self.model.code(coder, id, (self.previous.map(|id| id.pattern), count))? {
            let previous = self.previous.filter(|previous| previous.pattern == numbered.pattern);
            numbered.number =
                self.numbers.code_relative(coder, numbered.number, previous.map_or(0, |id| id.number));
            self.model.set_id(numbered);
            self.previous = Some(numbered);
        }
        Ok(&self.model.id)
    }
}

impl BirthModel {
    #[inline]
    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Birth,
        gap_class: usize,
        boards: &BoardTable,
    ) -> Result<Birth, DecodeError> {
        let kind = match source {
            Birth::Task { .. } => 0,
            Birth::Supply { .. } => 1,
            Birth::Unknown => 2,
        };
        self.kind = self.kinds[self.kind].code(coder, kind).min(2) as usize;
        if self.kind == 2 {
            return Ok(Birth::Unknown);
        }
        let generation = self.generations.code(coder, source.generation().into()) as u32;
        if self.kind == 1 {
            return Ok(Birth::Supply { generation });
        }
        let symbol = source.board().and_then(|board| boards.find_symbol(board)).unwrap_or(0);
        let (distance, count) = (symbol.wrapping_sub(self.board), boards.count_boards() as u32);
        if count == 0 {
            return Err(DecodeError::Malformed("a delta has a task, but names no board"));
        }
        self.board = match self.is_near[gap_class].code(coder, distance <= MAX_BIRTH_DISTANCE) {
            true => self.board.saturating_add(self.distances[gap_class].code(coder, distance.into()) as u32),
            false => self.frequencies.code(coder, (symbol, count), 16),
        };
        DecodeError::check_limit("the index of a birth board", self.board, count - 1)?;
        Ok(Birth::Task { board: boards.get_id(self.board), generation })
    }
}

impl NewKeys {
    #[inline]
    pub fn push_key(&mut self, key: ItemKey<'_>) {
        self.ids.extend_from_slice(key.id);
        self.keys.push((self.ids.len(), key.birth));
    }

    pub fn list_keys(&self) -> impl Iterator<Item = ItemKey<'_>> {
        let mut start = 0;
        (self.keys.iter()).map(move |&(end, birth)| ItemKey {
            id: &self.ids[std::mem::replace(&mut start, end)..end],
            birth,
        })
    }
}
