//! The invariants of docs/internals/architecture.md that the state alone can show.

use super::State;
use crate::{BoardSet, DotSet};

impl State {
    /// Checks the state, and the step to it from `previous`. The cost follows the numbers of devices and of changed
    /// boards, not the length of the history. The error names the invariant and a dot or board that breaks it.
    pub fn check_invariants(&self, previous: &Self) -> Result<(), String> {
        if self.volatile.lowering_count == previous.volatile.lowering_count {
            check_subset("the previous visible cut", &previous.visible, "visible", &self.visible)?;
        }
        check_subset("the previous archived cut", &previous.archived, "archived", &self.archived)?;
        check_subset("dependencies", &self.dependencies, "visible", &self.visible)?;
        let added = self.visible.difference(&previous.visible);
        // Custody: an unarchived entry becomes visible only while the log holds it whole.
        let unarchived = added.difference(&self.archived).difference(&self.volatile.removed);
        check_subset("the newly visible, unarchived dots", &unarchived, "whole", &self.whole)?;
        if self.expired != previous.expired {
            check_subset("expired", &self.expired, "the archived part of visible", &self.find_evictable())?;
            check_subset("expired", &self.expired, "relay_floor", &self.relay_floor)?;
        }
        if let Some(range) = self.unforwarded.iter().find(|range| range.writer.device() != self.device) {
            return Err(format!("unforwarded has {}, which another device committed", range.first_dot()));
        }
        self.check_boards(previous)
    }

    fn check_boards(&self, previous: &Self) -> Result<(), String> {
        if (&self.active, &self.joining, self.boards.len())
            == (&previous.active, &previous.joining, previous.boards.len())
        {
            return Ok(());
        }
        if let Some(board) = self.active.intersection(&self.joining).iter().next() {
            return Err(format!("board {board} is both active and joining"));
        }
        let activated: BoardSet = self.active.difference(&previous.active);
        if let Some(board) = activated.iter().find(|board| !self.boards.contains_key(board)) {
            return Err(format!("active board {board} has no slots"));
        }
        if self.active.len() != self.boards.len() {
            return Err(format!(
                "{} boards are active, but {} have slots",
                self.active.len(),
                self.boards.len()
            ));
        }
        Ok(())
    }
}

fn check_subset(name: &str, dots: &DotSet, superset_name: &str, superset: &DotSet) -> Result<(), String> {
    if dots.is_subset(superset) {
        return Ok(());
    }
    let dot = dots.difference(superset).iter().next().unwrap_or_default();
    Err(format!("{dot} is in {name} but not in {superset_name}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BoardId, Cut, DeviceId, Dot, WriterId};

    #[test]
    fn each_violation_is_named() {
        let create_dots = |sequences: &[u32]| -> DotSet {
            sequences.iter().map(|&sequence| Dot::new(WriterId::new(DeviceId(1), 5), sequence)).collect()
        };
        let create_cut = |sequences: &[u32]| Cut::try_from(create_dots(sequences)).unwrap();
        let previous =
            State { visible: create_cut(&[1]), whole: create_dots(&[1, 2, 4]), ..State::default() };
        let check = |change: &dyn Fn(&mut State)| {
            let mut state = previous.clone();
            change(&mut state);
            state.check_invariants(&previous).err().unwrap_or_default()
        };
        let boards = BoardSet::from_iter([BoardId(7)]);
        assert_eq!(check(&|state| state.visible = create_cut(&[1, 2])), "");
        assert_eq!(
            check(&|state| state.visible = create_cut(&[])),
            "100000005-1 is in the previous visible cut but not in visible"
        );
        assert!(
            check(&|state| state.visible = create_cut(&[1, 2, 3]))
                .starts_with("100000005-3 is in the newly visible")
        );
        assert!(
            check(&|state| state.dependencies = create_dots(&[1, 2]))
                .starts_with("100000005-2 is in dependencies")
        );
        assert!(check(&|state| state.expired = create_cut(&[1])).starts_with("100000005-1 is in expired"));
        assert!(
            check(&|state| state.unforwarded = create_dots(&[1]).ranges().collect())
                .starts_with("unforwarded has")
        );
        assert_eq!(
            check(&|state| state.active = boards.clone()),
            "active board 0000000000000007 has no slots"
        );
        assert!(
            check(&|state| (state.active, state.joining) = (boards.clone(), boards.clone()))
                .ends_with("active and joining")
        );
    }
}
