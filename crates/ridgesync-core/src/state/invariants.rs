//! Lets each part check what the state alone shows of its invariant.

use super::{State, StateImage};
use crate::DotSet;

impl State {
    /// Checks the state, and the step to it from `previous`. The cost follows the numbers of devices and of changed
    /// boards, not the length of the history. The error names the invariant and a dot or board that breaks it.
    ///
    /// A violation that `previous` has by itself must not block every write, so it is no error. All other checks still apply.
    pub fn check_invariants(&self, previous: &Self) -> Result<(), String> {
        let results = self.check_parts(previous, previous);
        if results.iter().all(Result::is_ok) {
            return Ok(());
        }
        let standalone = previous.check_parts_alone().into_iter().zip(self.check_parts_alone());
        results.into_iter().zip(standalone).try_for_each(|(result, (before, after))| {
            if before.is_err() && result == after { Ok(()) } else { result }
        })
    }

    /// The invariants that this state breaks by itself, at most one for each part.
    pub fn list_violations(&self) -> Vec<String> {
        self.check_parts_alone().into_iter().filter_map(Result::err).collect()
    }

    /// A part skips the values that equal those of `previous`, so this compares them with an empty state.
    fn check_parts_alone(&self) -> [Result<(), String>; 8] {
        self.check_parts(&StateImage::default().into(), self)
    }

    pub(super) fn check_parts(
        &self,
        previous: &Self,
        previous_for_custody: &Self,
    ) -> [Result<(), String>; 8] {
        [
            self.replica_set.check_invariants(&previous.replica_set),
            self.visibility.check_invariants(self, previous),
            self.custody.check_invariants(self, previous_for_custody),
            self.retention.check_invariants(self, &previous.retention),
            self.snapshots.check_invariants(&previous.snapshots),
            self.notices.check_invariants(&previous.notices),
            self.directory.check_invariants(&previous.directory),
            self.freshness.check_invariants(),
        ]
    }
}

pub(super) fn check_subset(
    name: &str,
    dots: &DotSet,
    superset_name: &str,
    superset: &DotSet,
) -> Result<(), String> {
    if dots.is_subset(superset) {
        return Ok(());
    }
    let dot = dots.difference(superset).iter().next().unwrap_or_default();
    Err(format!("{dot} is in {name} but not in {superset_name}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{ArchiveTime, Piece, Role, RunId};
    use crate::{BoardId, BoardSet, Cut, DeviceId, Dot, WriterId};

    #[test]
    fn each_violation_is_named() {
        let create_dots = |sequences: &[u32]| -> DotSet {
            sequences.iter().map(|&sequence| Dot::new(WriterId::new(DeviceId(1), 5), sequence)).collect()
        };
        let create_cut = |sequences: &[u32]| Cut::try_from(create_dots(sequences)).unwrap();
        let create_image = || StateImage {
            visible: create_cut(&[1]),
            whole: create_dots(&[1, 2, 4]),
            applied_write_offs: create_dots(&[4]),
            ..StateImage::default()
        };
        let check = |change: &dyn Fn(&mut StateImage)| {
            let mut image = create_image();
            change(&mut image);
            State::from(image).check_invariants(&create_image().into()).err().unwrap_or_default()
        };
        let boards = BoardSet::from_iter([BoardId(7)]);
        assert_eq!(check(&|image| image.visible = create_cut(&[1, 2])), "");
        assert_eq!(
            check(&|image| image.visible = create_cut(&[])),
            "100000005-1 is in the previous visible cut but not in visible"
        );
        assert!(
            check(&|image| image.visible = create_cut(&[1, 2, 3]))
                .starts_with("100000005-3 is in the newly visible")
        );
        assert!(
            check(&|image| image.dependencies = create_dots(&[1, 2]))
                .starts_with("100000005-2 is in dependencies")
        );
        assert!(check(&|image| image.expired = create_cut(&[1])).starts_with("100000005-1 is in expired"));
        assert!(
            check(&|image| image.unforwarded = create_dots(&[1]).ranges().collect())
                .starts_with("unforwarded has")
        );
        assert_eq!(
            check(&|image| image.active = boards.clone()),
            "active board 0000000000000007 has no slots"
        );
        assert!(
            check(&|image| (image.active, image.joining) = (boards.clone(), boards.clone()))
                .ends_with("active and joining")
        );
        assert!(check(&|image| image.role = Role::Gateway).starts_with("role is Gateway"));
        assert!(
            check(&|image| _ = image.retained.insert(BoardId(7), Piece::default()))
                .ends_with("has the unknown cut_id 0")
        );
        assert!(
            check(&|image| image.applied_write_offs = DotSet::new())
                .starts_with("100000005-4 is in the previous write-offs")
        );
        assert_eq!(
            check(&|image| _ = image.names.insert(BoardId(7), "A".into())),
            "the directory has 0 boards, but 1 names"
        );
        let create_time = |time_s| {
            (
                ArchiveTime {
                    archive: DeviceId(0),
                    run: RunId::default(),
                    time_s,
                    entry_count: 0,
                    disconnected_s: 0,
                },
                DotSet::new(),
            )
        };
        assert!(
            check(&|image| image.archive_times = [2, 1].map(create_time).into()).contains("not ascending")
        );
    }

    #[test]
    fn an_earlier_violation_is_listed_and_turns_no_other_check_off() {
        let dots: DotSet = [Dot::new(WriterId::new(DeviceId(1), 5), 1)].into_iter().collect();
        let create_state = |change: &dyn Fn(&mut StateImage)| {
            let mut image = StateImage {
                visible: dots.clone().try_into().unwrap(),
                whole: dots.clone(),
                role: Role::Gateway,
                ..StateImage::default()
            };
            image.retained.insert(BoardId(7), Piece::default());
            change(&mut image);
            State::from(image)
        };
        let previous = create_state(&|_| ());
        assert_eq!(previous.list_violations().len(), 2, "{:?}", previous.list_violations());
        let check = |change: &dyn Fn(&mut StateImage)| create_state(change).check_invariants(&previous);
        assert_eq!(check(&|image| _ = image.retained.insert(BoardId(8), Piece::default())), Ok(()));
        assert!(check(&|image| image.visible = Cut::new()).unwrap_err().contains("the previous visible cut"));
        let error = check(&|image| _ = image.names.insert(BoardId(7), "A".into())).unwrap_err();
        assert!(error.starts_with("the directory"), "{error}");
    }
}
