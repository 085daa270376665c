//! The location map of a repair of a [`KnownTask`]: a flag for each key that both sides expect, and then the others.

use smallvec::SmallVec;

use super::known_tasks::{KEY_SOURCE_COUNT, KeySource, KnownKey, KnownTask};
use super::repairs::{HISTORY_COUNT, RepairContext};
use crate::codec::entropy::numbers::{BitModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::check_count;
use crate::codec::models::boards::{BoardIndex, BoardModel, BoardRole};
use crate::codec::models::stamps::{AgeModel, Timeline};
use crate::items::Location;
use crate::{DecodeError, Stamp};

/// The first classes of keys are the [`KeySource`]s. These follow: the key of the create, another on the board of the
/// operation, and any other.
const CREATE_CLASS: usize = KEY_SOURCE_COUNT;
const OWN_CLASS: usize = CREATE_CLASS + 1;
const OTHER_CLASS: usize = OWN_CLASS + 1;
pub const KEY_CLASS_COUNT: usize = OTHER_CLASS + 1;

/// A key of the current repair.
#[derive(Clone, Copy)]
pub struct CodedKey {
    pub location: Location,
    /// `None` for a delete.
    pub board: Option<BoardIndex>,
    /// How it was predicted. Below [`KEY_CLASS_COUNT`].
    pub class: usize,
}

pub type CodedKeys = SmallVec<[CodedKey; 4]>;

#[derive(Default)]
pub struct RepairKeyModel {
    /// By the task's history, by the key's class, by whether it names the board of the operation, and by whether the map
    /// has an earlier candidate.
    is_present: [[[[BitModel; 2]; 2]; KEY_CLASS_COUNT]; HISTORY_COUNT],
    /// By the task's history, and by the class of the greatest candidate that the map has.
    other_counts: [[UnaryModel<3>; KEY_CLASS_COUNT]; HISTORY_COUNT],
    is_delete: BitModel,
    /// For the keys that precede the entries, and for the others.
    ages: [AgeModel; 2],
    /// These two are by the key's class, and by that of the winner. The winner itself has the last index.
    has_verdict: [[BitModel; KEY_CLASS_COUNT + 1]; KEY_CLASS_COUNT],
    /// Also by whether the key has a verdict.
    is_settled: [[BitModel; 2]; KEY_CLASS_COUNT],
    is_retracted: [BitModel; KEY_CLASS_COUNT],
}

impl RepairKeyModel {
    /// Codes `sources`, which are strictly ascending by board, and returns them in that order. `task` has its create stamp.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        sources: &[Location],
        (task, context): (&mut KnownTask, RepairContext),
        boards: &mut BoardModel,
    ) -> Result<CodedKeys, DecodeError> {
        let mut keys = self.code_candidates(coder, sources, (task, context), boards);
        self.code_other_keys(coder, (sources, &mut keys), context, boards)?;
        keys.sort_by_key(|key| key.location.board);
        self.code_flags(coder, sources, &mut keys);
        let winner = find_winner(&keys).map(|key| key.location);
        task.add_repair_keys(keys.iter().filter_map(|&CodedKey { location, board, .. }| {
            let source = match location.is_settled {
                _ if Some(location) == winner => KeySource::Winner,
                true => KeySource::Settled,
                false => KeySource::Open,
            };
            Some(KnownKey { board: board?, stamp: location.stamp, source })
        }));
        Ok(keys)
    }

    /// Codes those of `sources` that `task` has, that of its create, and that of the board of the operation.
    fn code_candidates<C: Coder>(
        &mut self,
        coder: &mut C,
        sources: &[Location],
        (task, context): (&KnownTask, RepairContext),
        boards: &BoardModel,
    ) -> CodedKeys {
        let (dated, undated): (SmallVec<[_; 4]>, SmallVec<[_; 4]>) = task
            .list_keys()
            .map(|key| (key.board, key.stamp, key.source as usize))
            .partition(|(_, stamp, _)| *stamp != Stamp::ZERO);
        let create = task.birth_board.map(|board| (board, task.created, CREATE_CLASS));
        let own = (context.own_board, Stamp::ZERO, OWN_CLASS);
        let (mut keys, mut rejected) = (CodedKeys::new(), SmallVec::<[(BoardIndex, Stamp); 8]>::new());
        for (board, stamp, class) in dated.into_iter().chain(create).chain(undated).chain([own]) {
            if rejected.contains(&(board, stamp)) || keys.iter().any(|key| key.board == Some(board)) {
                continue;
            }
            let id = Some(boards.get_id(board));
            let source = sources.binary_search_by_key(&id, |source| source.board).ok();
            let source_stamp = source.map(|index| sources[index].stamp);
            let models =
                &mut self.is_present[context.history][class][usize::from(board == context.own_board)];
            let is_present = source_stamp.is_some_and(|other| stamp == Stamp::ZERO || stamp == other);
            if !models[usize::from(keys.is_empty())].code(coder, is_present) {
                rejected.push((board, stamp));
                continue;
            }
            let stamp = match stamp == Stamp::ZERO {
                true => self.code_stamp(coder, source_stamp.unwrap_or_default(), class, context),
                false => stamp,
            };
            keys.push(CodedKey { location: Location::new(id, stamp), board: Some(board), class });
        }
        keys
    }

    /// Codes those of `sources` that `keys` lack, and adds them.
    fn code_other_keys<C: Coder>(
        &mut self,
        coder: &mut C,
        (sources, keys): (&[Location], &mut CodedKeys),
        context: RepairContext,
        boards: &mut BoardModel,
    ) -> Result<(), DecodeError> {
        let is_other = |source: &&Location| keys.iter().all(|key| key.location.board != source.board);
        let others: SmallVec<[&Location; 4]> = sources.iter().filter(is_other).collect();
        let class = find_winner(keys).map_or(OTHER_CLASS, |key| key.class);
        let count = self.other_counts[context.history][class].code(coder, others.len() as u64);
        for index in 0..check_count(count.try_into().unwrap_or(usize::MAX))? {
            coder.check_input()?;
            let (id, stamp) =
                others.get(index).map(|source| (source.board, source.stamp)).unwrap_or_default();
            let board = match self.is_delete.code(coder, id.is_none()) {
                true => None,
                false => {
                    Some(boards.code(coder, id.unwrap_or_default(), context.group, BoardRole::Destination)?)
                }
            };
            let stamp = self.code_stamp(coder, stamp, OTHER_CLASS, context);
            let location = Location::new(board.map(|board| boards.get_id(board)), stamp);
            keys.push(CodedKey { location, board, class: OTHER_CLASS });
        }
        Ok(())
    }

    fn code_stamp<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        class: usize,
        context: RepairContext,
    ) -> Stamp {
        let timeline = Timeline { latest: context.stamp, likely_stamps: &[] };
        self.ages[usize::from(class >= OWN_CLASS)].code(coder, stamp, Stamp::ZERO, timeline)
    }

    /// Gives `keys` the flags of `sources`, which have the same order.
    fn code_flags<C: Coder>(&mut self, coder: &mut C, sources: &[Location], keys: &mut CodedKeys) {
        let Some(winner) = find_winner(keys) else { return };
        for (index, CodedKey { location, class, .. }) in keys.iter_mut().enumerate() {
            let source = sources.get(index).copied().unwrap_or(*location);
            let is_winner = location.rank() == winner.location.rank();
            let winner_class = if is_winner { KEY_CLASS_COUNT } else { winner.class };
            let has_verdict = self.has_verdict[*class][winner_class].code(coder, source.has_verdict());
            location.is_retracted = has_verdict && self.is_retracted[*class].code(coder, source.is_retracted);
            location.is_superseded = has_verdict && !location.is_retracted;
            location.is_settled =
                self.is_settled[*class][usize::from(has_verdict)].code(coder, source.is_settled);
        }
    }
}

/// The greatest of `keys`.
pub fn find_winner(keys: &[CodedKey]) -> Option<CodedKey> {
    keys.iter().copied().max_by_key(|key| key.location.rank())
}
