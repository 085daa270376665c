//! The heads that a tablet's boards had at its commits. They say which boards have a part of a commit's causal past.

use std::collections::BTreeMap;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::recovery::list_changed_values;
use crate::{BoardId, Dot, DotSet};

/// A record that would exceed this many boards and heads lists none.
const MAX_LISTED_COUNT: usize = 4_096;

/// The content of a [`RecoveryRecord::BoardHeads`](super::RecoveryRecord::BoardHeads).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirroredHeads {
    dot: Dot,
    /// The sequence number of the writer's previous record, or 0.
    previous_sequence: u32,
    /// The changes since that record. A board that was left has `None`.
    boards: Vec<(BoardId, Option<Vec<Dot>>)>,
}

/// The heads of boards just before the own entry `dot`. Those of any other board are unknown.
#[derive(Clone, Debug, Default)]
pub(crate) struct CommitHeads {
    pub dot: Dot,
    pub boards: OrdMap<BoardId, DotSet>,
}

impl CommitHeads {
    /// The record that leads from `previous` to these heads.
    pub fn create_record(&self, previous: &Self) -> MirroredHeads {
        let empty = Self::default();
        let previous = if previous.dot.writer == self.dot.writer { previous } else { &empty };
        let (mut boards, mut listed_count) = (Vec::new(), 0);
        for (board, heads) in list_changed_values(&previous.boards, &self.boards) {
            let heads = heads.map(|heads| Vec::from_iter(heads.last_dots()));
            listed_count += 1 + heads.as_ref().map_or(0, Vec::len);
            if listed_count > MAX_LISTED_COUNT {
                return MirroredHeads { dot: self.dot, previous_sequence: 0, boards: Vec::new() };
            }
            boards.push((board, heads));
        }
        MirroredHeads { dot: self.dot, previous_sequence: previous.dot.sequence, boards }
    }

    /// If the record before `record` is missing, only the boards that `record` lists stay known.
    pub fn apply_record(&mut self, record: MirroredHeads) {
        if (self.dot.writer, self.dot.sequence) != (record.dot.writer, record.previous_sequence) {
            self.boards.clear();
        }
        self.dot = record.dot;
        for (board, heads) in record.boards {
            match heads {
                Some(heads) => self.boards.insert(board, DotSet::from_prefixes(heads)),
                None => self.boards.remove(&board),
            };
        }
    }

    /// The heads of each known board, if they are those before the entry `dot`.
    pub fn list_heads_before(&self, dot: Dot) -> BTreeMap<BoardId, Vec<Dot>> {
        let boards = self.boards.iter().filter(|_| self.dot == dot);
        boards.map(|(board, heads)| (*board, heads.last_dots().collect())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WriterId;

    /// The heads before the entry `sequence`. Each pair is a board and the sequence number of its head.
    fn create_heads(sequence: u32, boards: impl IntoIterator<Item = (u64, u32)>) -> CommitHeads {
        let create_pair =
            |(board, head)| (BoardId(board), DotSet::from_prefixes([Dot::new(WriterId(2), head)]));
        CommitHeads {
            dot: Dot::new(WriterId(1), sequence),
            boards: boards.into_iter().map(create_pair).collect(),
        }
    }

    #[test]
    fn a_missing_or_long_record_leaves_no_outdated_heads() {
        let long = create_heads(4, (1..5_000).map(|board| (board, 9)));
        let states = [
            CommitHeads::default(),
            create_heads(1, [(1, 1), (2, 1), (3, 1), (4, 1)]),
            create_heads(2, [(1, 2), (2, 1), (4, 1)]),
            create_heads(3, [(1, 2), (2, 3), (4, 1)]),
            long,
        ];
        let apply_records = |indexes: &[usize]| {
            let mut heads = CommitHeads::default();
            indexes
                .iter()
                .for_each(|&index| heads.apply_record(states[index].create_record(&states[index - 1])));
            heads
        };
        assert_eq!(apply_records(&[1, 2, 3]).boards, states[3].boards);
        assert_eq!(apply_records(&[1, 3]).boards, create_heads(3, [(2, 3)]).boards);
        assert!(apply_records(&[1, 2]).list_heads_before(states[3].dot).is_empty());
        assert!(apply_records(&[1, 2, 3, 4]).boards.is_empty());
    }
}
