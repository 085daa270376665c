//! The facts of operations.

use super::fields::KnownField;
use super::shapes::OperationKind;
use super::stamps::{AgeModel, StoredStampModel, Timeline};
use crate::Stamp;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::items::OperationFacts;

/// What predicts the facts of an operation.
pub struct FactContext<'a> {
    pub kind: OperationKind,
    /// The stamp of the stream's last move to the slot, or 0.
    pub last_move: Stamp,
    /// Whether the item is a task from another board.
    pub has_moved: bool,
    /// The fields that the stream has for the slot. The transaction of a move often sets one.
    pub fields: &'a [KnownField],
    pub timeline: Timeline<'a>,
}

/// The models of facts.
#[derive(Default)]
pub struct FactModel {
    /// For each kind, `has_suffix` of its previous operation, or `None` if that had no facts.
    last_forms: [Option<bool>; OperationKind::ALL.len()],
    /// Whether the form is another, or an operation that is no departure ends a move.
    is_unexpected: BitModel,
    has_facts: BitModel,
    has_suffix: BitModel,
    /// By whether the stream has a move to the slot, and by whether the task is from another board.
    ended_moves: [[StoredStampModel; 2]; 2],
    ages: AgeModel,
}

impl FactModel {
    /// Codes `source`.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        source: Option<OperationFacts>,
        FactContext { kind, last_move, has_moved, fields, timeline }: FactContext<'_>,
    ) -> Option<OperationFacts> {
        coder.set_column(Column::SlotVersions);
        let (form, facts) = (&mut self.last_forms[kind as usize], source.unwrap_or_default());
        let is_departure = matches!(kind, OperationKind::MoveOut | OperationKind::DeleteTask);
        let is_unexpected = source.map(|facts| facts.has_suffix) != *form
            || (!is_departure && facts.ended_move != Stamp::ZERO);
        let is_unexpected = self.is_unexpected.code(coder, is_unexpected);
        if is_unexpected {
            let has_facts = self.has_facts.code(coder, source.is_some());
            *form = has_facts.then(|| self.has_suffix.code(coder, facts.has_suffix));
        }
        let mut result = OperationFacts { has_suffix: (*form)?, ended_move: Stamp::ZERO };
        if is_departure || is_unexpected {
            let earlier_writes =
                fields.iter().map(|field| field.stamp).filter(|stamp| *stamp < timeline.latest);
            let candidates = [last_move, Stamp::ZERO, earlier_writes.max().unwrap_or_default()];
            let model = &mut self.ended_moves[usize::from(last_move != Stamp::ZERO)][usize::from(has_moved)];
            result.ended_move = model.code(coder, facts.ended_move, &candidates, (&mut self.ages, timeline));
        }
        Some(result)
    }
}
