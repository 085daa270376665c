//! What becomes of the operations that have followed a void or written-off entry. `duplicates` explains void ones.
//!
//! A move or a repair loses the versions that it has copied. An edit or a move keeps its item, even if only that entry
//! had overruled its delete.

use super::repair_scope::RepairScope;
use super::reserved_names::Target;
use super::{
    Address, Birth, BoardMap, Content, Effect, ItemKey, Location, LoggedOperation, Register, SliceOperation,
    SlotData,
};
use crate::{BoardId, Dot, Stamp};

impl SliceOperation<'_> {
    /// Makes this operation, from an entry with `entry_stamp`, one on the item with this birth and incarnation. A void create with
    /// `void_stamp` had begun its own item, so lower versions belong to an earlier one with the same birth.
    pub(crate) fn redirect(
        &mut self,
        (birth, incarnation): (Birth, Stamp),
        entry_stamp: Stamp,
        void_stamp: Stamp,
    ) {
        let own_stamps = Vec::from_iter(self.list_stamps(entry_stamp));
        self.birth = birth;
        if !self.effect.is_plain_delete() {
            self.incarnation = incarnation;
        }
        let is_departure = matches!(self.effect, Effect::MoveOut { .. }) || self.effect.is_delete();
        if let Some(facts) =
            self.facts.as_mut().filter(|facts| is_departure && facts.ended_move == Stamp::ZERO)
        {
            facts.ended_move = Stamp::MAX;
        }
        if let Effect::MoveOut { content, .. } | Effect::MoveIn { content } | Effect::Repair { content, .. } =
            &mut self.effect
        {
            let is_kept = |stamp: Stamp| stamp >= void_stamp || own_stamps.contains(&stamp);
            content.created = Stamp::ZERO;
            content.fields.retain(|field| is_kept(field.stamp));
            content.absent.retain(|field| is_kept(field.stamp));
        }
    }

    /// Removes the copied versions that satisfy `is_void` from this operation, which is on `board` in an entry with `entry_stamp`.
    /// `void_stamps` are those of the void writes to its item.
    pub(crate) fn remove_void_versions(
        &mut self,
        (board, entry_stamp): (BoardId, Stamp),
        void_stamps: &[Stamp],
        is_void: impl Fn(Stamp) -> bool,
    ) {
        let (own_dot, own_stamps) = (self.dot, Vec::from_iter(self.list_stamps(entry_stamp)));
        let is_own =
            |stamp: Stamp| stamp.dot().map_or(own_stamps.contains(&stamp), |dot| Some(dot) == own_dot);
        let is_void = |stamp: Stamp| !is_own(stamp) && is_void(stamp);
        // The copy that counts has probably brought the task here instead, so this departure ends every lower arrival.
        if let Some(facts) = self.facts.as_mut().filter(|facts| is_void(facts.ended_move)) {
            facts.ended_move = Stamp::MAX;
        }
        self.remove_versions(board, void_stamps, is_void);
    }

    /// The written-off transactions among those whose values or keys this operation copies, as `find_lost` maps them.
    pub(crate) fn list_lost_sources(
        &self,
        find_lost: impl Fn(Dot) -> Option<Dot>,
    ) -> impl Iterator<Item = Dot> {
        let keys = if let Effect::Repair { locations, .. } = &self.effect { &locations[..] } else { &[] };
        let content = self.effect.content().into_iter().flat_map(|content| {
            let absent = content.absent.iter().flat_map(|field| [field.stamp, field.address.stamp]);
            content.fields.iter().map(|field| field.stamp).chain(absent).chain([content.created])
        });
        let dots = keys.iter().map(|key| key.stamp).chain(content).filter_map(Stamp::dot);
        dots.filter(|dot| Some(*dot) != self.dot).filter_map(find_lost)
    }

    /// Removes the versions that this operation on `board` has copied from the transactions that satisfy `is_lost`. It still
    /// names the move that it ends, which a reissue can bring back.
    pub(crate) fn remove_lost_versions(&mut self, board: BoardId, is_lost: impl Fn(Dot) -> bool) {
        let own_dot = self.dot;
        self.remove_versions(board, &[], |stamp| {
            stamp.dot().is_some_and(|dot| Some(dot) != own_dot && is_lost(dot))
        });
    }

    /// The values that the removed versions had overwritten are then stranded, so an ordinary repair carries them.
    fn remove_versions(&mut self, board: BoardId, void_stamps: &[Stamp], is_void: impl Fn(Stamp) -> bool) {
        // The author's count can include void slices.
        self.stated_count = None;
        if let Effect::Repair { locations, .. } = &mut self.effect
            && locations.iter().any(|key| is_void(key.stamp))
        {
            locations.clear();
        }
        if let Effect::MoveOut { content, .. }
        | Effect::MoveIn { content, .. }
        | Effect::Repair { content, .. } = &mut self.effect
        {
            content.remove_void_versions(board, void_stamps, is_void);
        }
    }
}

impl Content<'_> {
    /// Removes the versions on `board` whose stamps satisfy `is_void`, and the minimum versions that `void_stamps` can have caused.
    pub(super) fn remove_void_versions(
        &mut self,
        board: BoardId,
        void_stamps: &[Stamp],
        is_void: impl Fn(Stamp) -> bool,
    ) {
        // The minimum version of a location does not name the later key that it derives from. A device that still knows of one
        // writes it again.
        self.absent.retain(|field| {
            Target::parse(field.name) != Some(Target::Location)
                || void_stamps.iter().all(|stamp| stamp.successor() < field.stamp)
        });
        let registers = Vec::from_iter(self.registers(board));
        self.fields.clear();
        self.absent.clear();
        if is_void(self.created) {
            self.created = Stamp::ZERO;
        }
        for mut register in registers {
            if is_void(register.stamp) {
                let address = Address { stamp: Stamp::ZERO, ..register.address };
                register = Register { stamp: Stamp::ZERO, address, value: None, ..register };
            } else if register.value.is_none() && is_void(register.address.stamp) {
                // The value has not left under a void key.
                register.address.stamp = Stamp::ZERO;
            }
            self.push(register);
        }
    }
}

impl SlotData<'_> {
    /// The stamps of the fields and the location keys.
    pub(crate) fn list_versions(&self) -> impl Iterator<Item = Stamp> {
        let fields = self.content.registers(BoardId::default()).map(|register| register.stamp);
        fields.chain(self.locations.iter().map(|key| key.stamp))
    }
}

/// The stamp of the winning delete of the item of `key` on `board`, if a void arrival with `arrival_stamp` had beaten it.
pub(crate) fn find_overruled_delete(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    arrival_stamp: Stamp,
) -> Option<Stamp> {
    let winner = RepairScope::new(boards, key.birth.board().into_iter().chain([board]), key).find_winner()?;
    (winner.board.is_none() && winner.stamp <= arrival_stamp).then_some(winner.stamp)
}

/// The slices of the repair that shows the item of `key` on `board` again, if an edit there causally follows its delete with `delete_stamp`.
/// `log` has the operations on `key`. `follows_all` says whether a dot follows each of some entries, given with their stamps.
///
/// Its key is just above the delete, so every write that beats the delete also beats the repair. Each slot of the item
/// gets it, since no key need lead from `board` to those that have the delete.
pub(crate) fn build_undeletion<E>(
    boards: &BoardMap,
    (board, key): (BoardId, ItemKey<'_>),
    delete_stamp: Stamp,
    log: &[LoggedOperation<'_>],
    mut follows_all: impl FnMut(Dot, &[(Dot, Stamp)]) -> Result<bool, E>,
) -> Result<Vec<(BoardId, Vec<u8>)>, E> {
    let deletes =
        log.iter().filter(|logged| logged.operation.effect.is_delete() && logged.stamp == delete_stamp);
    let deletes = Vec::from_iter(deletes.map(|logged| logged.entry));
    let is_edit = |logged: &&LoggedOperation<'_>| {
        logged.board == board && matches!(logged.operation.effect, Effect::Update { .. })
    };
    for edit in log.iter().filter(is_edit) {
        if !deletes.is_empty() && follows_all(edit.entry.0, &deletes)? {
            let winner = Location::new(Some(board), delete_stamp.follow_at(0));
            let scope = RepairScope::new(boards, key.birth.board().into_iter().chain([board]), key);
            let mut slices = Vec::from_iter(scope.slots().iter().map(|(board, slot)| {
                (*board, slot.encode_repair_with_keys(Content::default(), [winner].into_iter().collect()))
            }));
            slices.sort();
            return Ok(slices);
        }
    }
    Ok(Vec::new())
}

#[cfg(test)]
mod tests {
    use super::super::AbsentField;
    use super::super::reserved_names::{MINIMUM_PREFIX, format_name};
    use super::*;

    #[test]
    fn a_minimum_location_is_removed_if_it_can_derive_from_a_void_move() {
        let name = format_name(MINIMUM_PREFIX, BoardId(2));
        for (void_stamp, expected_count) in
            [(Stamp::from_bits(9), 1), (Stamp::from_bits(10), 0), (Stamp::from_bits(20), 0)]
        {
            let mut content = Content::default();
            content.absent.push(AbsentField {
                name: &name,
                stamp: Stamp::from_bits(10).successor(),
                address: Address::default(),
            });
            let mut operation = SliceOperation {
                item: b"t",
                birth: Birth::Unknown,
                incarnation: Stamp::ZERO,
                stated_count: None,
                time: None,
                field_stamps: Vec::new(),
                dot: None,
                facts: None,
                effect: Effect::Repair { content, locations: Default::default() },
            };
            operation.remove_void_versions((BoardId(1), Stamp::from_bits(30)), &[void_stamp], |stamp| {
                stamp == void_stamp
            });
            assert_eq!(operation.effect.content().unwrap().absent.len(), expected_count, "{void_stamp:?}");
        }
    }
}
