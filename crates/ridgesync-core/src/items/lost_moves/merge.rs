//! How operations and differences change what a slot knows of lost moves.

use super::{LostMove, LostMoves, Verdict};
use crate::items::{Birth, Effect, Location, SliceOperation, SlotData, SlotDifference};
use crate::{BoardId, Stamp};

/// The keys of a slot before a change of its location map.
#[derive(Clone, Copy)]
pub struct PreviousKeys {
    winner: Option<Location>,
    /// See [`SlotData::find_winning_move`].
    winning_move: Option<Stamp>,
    /// The stamp of the last known create or move on the slot's board, or 0.
    last_arrival: Stamp,
}

impl SliceOperation<'_> {
    /// Whether it moves a task to `board`, which has its slice. A move in the transaction of a create arrives as that create.
    #[inline]
    pub fn is_move_to(&self, board: BoardId) -> bool {
        match self.effect {
            Effect::MoveIn { .. } => true,
            Effect::Create { .. } => {
                self.birth.board().is_some_and(|first| first != board) && !self.is_substitute_create()
            }
            _ => false,
        }
    }

    /// The stamp of the move that this departure ends, if it names one.
    pub fn get_ended_move(&self) -> Option<Stamp> {
        self.facts.map(|facts| facts.ended_move).filter(|ended| *ended != Stamp::MAX)
    }

    /// Whether it is a move out or a delete.
    #[inline]
    pub fn is_departure(&self) -> bool {
        matches!(self.effect, Effect::MoveOut { .. }) || self.effect.is_delete()
    }
}

impl LostMoves {
    /// Turns the result of applying a run of slices to an empty slot into its part of a difference. `sender` has also applied
    /// the base and any later slices, whose moves to the board satisfy `is_later_move`. Those can have ended `last_move` of the run.
    pub(in crate::items) fn finish_run(
        &mut self,
        sender: &Self,
        last_move: Option<Stamp>,
        is_later_move: impl Fn(Stamp) -> bool,
    ) {
        let lost_in_run = self.own_move.filter(|lost| Some(lost.stamp) == last_move);
        self.own_move = sender.own_move.filter(|lost| !is_later_move(lost.stamp)).or(lost_in_run);
        self.undecided_through = sender.undecided_through;
    }

    fn leave_undecided(&mut self, stamp: Stamp) {
        self.undecided_through = self.undecided_through.max(stamp);
    }

    /// Takes over what a device has found in its log: no departure ends the last move to the board, which has `stamp`.
    fn learn_lost_move(&mut self, stamp: Stamp) {
        self.own_move = self.own_move.max(Some(LostMove::new(stamp)));
        self.undecided_through = self.undecided_through.min(stamp.predecessor());
    }

    /// Ends the own move if it is at most `stamp`. Unless that `is_certain`, the slot will not retract its mark.
    fn end_own_move(&mut self, stamp: Stamp, is_certain: bool) {
        if let Some(ended) = self.own_move.take_if(|lost| lost.stamp <= stamp).filter(|_| !is_certain) {
            self.leave_undecided(ended.stamp);
        }
    }
}

impl SlotData<'_> {
    /// Call it before a change of this slot on `board`.
    #[inline]
    pub(in crate::items) fn prepare_change(&mut self, board: BoardId) -> PreviousKeys {
        self.resolve_move_state(board);
        let last_arrival =
            find_arrival(&self.locations, board).max(self.lost_moves.own_move.map(|lost| lost.stamp));
        PreviousKeys {
            winner: self.location(),
            winning_move: self.find_winning_move(board),
            last_arrival: last_arrival.unwrap_or_default(),
        }
    }

    /// Records `operation`, which writes `stamp`, and whose keys are merged. Returns whether the slot has gained a key.
    #[inline]
    pub(in crate::items) fn record_moves(
        &mut self,
        (board, previous): (BoardId, PreviousKeys),
        (operation, stamp): (&SliceOperation<'_>, Stamp),
        is_stated: bool,
    ) -> bool {
        let state = &mut self.lost_moves;
        state.own_move = previous.winning_move.map(LostMove::new).or(state.own_move);
        let mut keys = &[][..];
        match (&operation.effect, operation.facts.filter(|facts| facts.ended_move != Stamp::MAX)) {
            (_, Some(facts)) if operation.is_departure() => {
                state.end_own_move(facts.ended_move, true);
                // That move is written off, and can be reissued.
                if facts.ended_move > previous.last_arrival {
                    state.leave_undecided(facts.ended_move);
                }
            }
            // Releases before 0.6 name no move, so the departure may end any lower one.
            (_, None) if operation.is_departure() => {
                state.end_own_move(stamp, is_stated);
                if !is_stated && previous.winner.is_none_or(|key| key.board != Some(board)) {
                    state.leave_undecided(stamp);
                }
            }
            (Effect::Repair { locations, .. }, facts) => {
                facts.into_iter().for_each(|facts| state.learn_lost_move(facts.ended_move));
                keys = locations;
            }
            _ if operation.is_move_to(board)
                && stamp > previous.last_arrival.max(state.undecided_through) =>
            {
                state.own_move = Some(LostMove::new(stamp));
            }
            _ => {}
        }
        let has_left = operation.is_departure() && state.own_move.is_none();
        self.merge_verdicts((board, previous), keys, has_left)
    }

    /// Like [`SlotData::record_moves`], for `difference`. If the slot `is_base`, it has no slice that the sender lacks.
    pub(in crate::items) fn record_transferred_moves(
        &mut self,
        (board, previous): (BoardId, PreviousKeys),
        difference: &SlotDifference<'_>,
        is_base: bool,
    ) -> bool {
        let Some(winner) = difference.change.location() else { return false };
        let (state, sent) = (&mut self.lost_moves, difference.change.get_own_move(board));
        state.leave_undecided(difference.change.lost_moves.undecided_through);
        state.own_move = previous.winning_move.map(LostMove::new).or(state.own_move);
        let [own_stamp, sent_stamp] = [state.own_move, sent].map(|lost| Some(lost?.stamp));
        if is_base {
            state.own_move = sent;
        } else if own_stamp == sent_stamp {
            state.own_move = state.own_move.max(sent);
        } else {
            // A difference does not name the moves that it ends, since that would cost bytes for every departure. An archive
            // has the slices, and decides.
            if difference.may_end_earlier_move {
                state.end_own_move(winner.stamp, false);
            }
            let arrival = find_arrival(&difference.change.locations, board).max(sent_stamp);
            let latest = self.locations.iter().map(|key| key.stamp).max();
            state.leave_undecided(arrival.filter(|_| arrival < latest).unwrap_or_default());
        }
        let has_left = is_base || difference.may_end_earlier_move;
        self.merge_verdicts((board, previous), &difference.change.list_stored_keys(), has_left)
    }

    /// Merges the verdicts among `keys`, and removes those under a lower winner. `has_left` says that the change ends the stay
    /// of the task on `board`, if it was there.
    #[inline]
    fn merge_verdicts(
        &mut self,
        (board, previous): (BoardId, PreviousKeys),
        keys: &[Location],
        has_left: bool,
    ) -> bool {
        let winner = self.location().map(|key| key.rank());
        let mut has_gained_key = false;
        if !self.lost_moves.verdicts.is_empty()
            && let Some(beaten) = previous.winner.filter(|key| Some(key.rank()) < winner)
        {
            let verdicts = std::mem::take(&mut self.lost_moves.verdicts);
            let has_stayed = beaten.board == Some(board) && !has_left;
            has_gained_key |= self.displace_verdicts(board, (beaten, &verdicts), has_stayed, keys);
        }
        if keys.iter().any(Location::has_verdict) {
            has_gained_key |= self.admit_verdicts(board, keys);
        }
        let Some(mut lost) = self.lost_moves.own_move.take().filter(|_| !self.is_located(board)) else {
            return has_gained_key;
        };
        let mark = Verdict { board, stamp: lost.stamp, is_retracted: false };
        let verdict = self.lost_moves.find_verdict(board);
        if verdict == Some(mark) {
            lost.marked_under = winner;
        } else if lost.needs_mark(board, keys) {
            lost.marked_under = None;
        }
        // A later arrival on the board stands for this one.
        let last_arrival = find_arrival(&self.locations, board).max(find_arrival(keys, board));
        self.lost_moves.own_move =
            (verdict <= Some(mark) && last_arrival <= Some(lost.stamp)).then_some(lost);
        has_gained_key
    }

    fn admit_verdicts(&mut self, board: BoardId, keys: &[Location]) -> bool {
        let Some(winner) = keys.iter().copied().max_by_key(Location::rank) else { return false };
        let verdicts = keys.iter().filter(|key| key.board != winner.board).filter_map(Verdict::from_key);
        if self.location().is_some_and(|key| key.rank() == winner.rank()) {
            verdicts.for_each(|verdict| self.lost_moves.merge_verdict(verdict));
            return false;
        }
        let has_stayed =
            winner.board == Some(board) && (self.is_located(board) || self.lost_moves.own_move.is_some());
        self.displace_verdicts(board, (winner, &Vec::from_iter(verdicts)), has_stayed, &[])
    }

    /// Handles `verdicts`, whose winner is `beaten` in this slot on `board`. If the task `has_stayed` under that key, their moves
    /// lose again, so the slot links their boards unless the repair with `keys` tells them. Returns whether it has gained a key.
    #[cold]
    fn displace_verdicts(
        &mut self,
        board: BoardId,
        (beaten, verdicts): (Location, &[Verdict]),
        has_stayed: bool,
        keys: &[Location],
    ) -> bool {
        let mut has_gained_key = false;
        for mark in verdicts.iter().filter(|verdict| !verdict.is_retracted) {
            let lost = LostMove { stamp: mark.stamp, marked_under: Some(beaten.rank()) };
            let is_told = || find_arrival(keys, mark.board).is_some() && lost.needs_mark(mark.board, keys);
            // Without a birth, the board can hold another item by now.
            if has_stayed && self.birth != Birth::Unknown && !is_told() {
                has_gained_key |= self.merge_locations(&[Location::new(Some(mark.board), mark.stamp)]);
            }
            // Other holders keep the mark until they have the compressed key. An own key causes that repair.
            if self.is_compressed && beaten.board != Some(board) {
                has_gained_key |= self.merge_locations(&[Location::new(Some(board), Stamp::ZERO)]);
            }
        }
        has_gained_key
    }
}

/// The greatest stamp of those of `keys` that name `board`.
#[inline]
fn find_arrival(keys: &[Location], board: BoardId) -> Option<Stamp> {
    keys.iter().filter(|key| key.board == Some(board)).map(|key| key.stamp).max()
}
