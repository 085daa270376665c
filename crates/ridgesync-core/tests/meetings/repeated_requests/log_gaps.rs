//! An archive excludes a retry that it shows, although no device returns the entries that its log has lost.

use super::*;

/// The archive shows the retry of a draw and an edit of `t`. It loses one of the entries below, and then gets the first commit.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LostEntry {
    OtherTask,
    SupplyCreate,
    OtherDraw,
    TaskEdit,
    /// The retry has overwritten it.
    LaterEdit,
    Retry,
}

fn exclude_retry(lost: LostEntry) -> (Fleet, Dot) {
    let (mut fleet, _) = create_fleet();
    let board = fleet.boards[&'X'];
    let build_draw =
        |delta| json!({"op": "add", "board": board, "item": "hose", "counter": "count", "delta": delta});
    let mut dots = [
        build_create(&fleet, "other", "open"),
        json!([{"op": "create", "board": board, "item": "hose", "counters": {"count": 40}}]),
        json!([build_draw(-1)]),
        json!([{"op": "set", "board": board, "item": "t", "fields": {"note": "kept"}}]),
    ]
    .map(|operations| fleet.commit(MATE, operations))
    .to_vec();
    fleet.meet_all();
    let backup = fleet.replicas[TABLET].store().clone();
    let request = json!([build_draw(-3), build_set(&fleet, "t", "started")[0]]);
    let first = commit_request(&mut fleet, TABLET, &request, "request");
    let first = read_entries(&fleet, TABLET, first);
    fleet.now.wall_s += 10;
    dots.push(fleet.commit(MATE, build_set(&fleet, "t", "done")));
    fleet.copy_entry(dots[4], MATE, ARCHIVE);
    restore_tablet(&mut fleet, &backup);
    dots.push(commit_request(&mut fleet, TABLET, &request, "request"));
    fleet.copy_entry(dots[5], TABLET, ARCHIVE);
    // The author issues the notice, which the archive needs if it lacks a copy.
    deliver(&mut fleet, TABLET, first.clone());
    deliver(&mut fleet, ARCHIVE, Delivery::Damaged(dots[lost as usize].into()));
    deliver(&mut fleet, ARCHIVE, first);
    fleet.restart(ARCHIVE);
    (fleet, dots[lost as usize])
}

#[test]
fn a_board_keeps_what_a_gap_has_written_and_loses_the_retry() {
    use LostEntry::*;
    for lost in [OtherTask, SupplyCreate, OtherDraw, TaskEdit] {
        let (mut fleet, _) = exclude_retry(lost);
        let board = fleet.boards[&'X'];
        let slots = fleet.replicas[ARCHIVE].view().boards()[&board].clone();
        let get_item = |id| slots.get_item(board, id).unwrap();
        assert_eq!(get_item("hose").counters["count"], 36, "{lost:?}");
        assert_eq!(json!(get_item("t").fields), json!({"status": "done", "note": "kept"}), "{lost:?}");
        assert_eq!(fleet.get_status(ARCHIVE).missing_count, 0, "{lost:?}");
        fleet.meet_all();
        assert_eq!(fleet.replicas[MATE].view().boards()[&board], slots, "{lost:?}");
    }
}

#[test]
fn an_archive_lists_a_gap_as_missing_if_that_has_a_copy() {
    let (mut fleet, retry) = exclude_retry(LostEntry::Retry);
    deliver(&mut fleet, TABLET, Delivery::Damaged(retry.into()));
    fleet.run_meeting(TABLET, ARCHIVE, false);
    assert_eq!(fleet.get_status(ARCHIVE).missing[0].first, retry);
    let notice = SignedNotice { notice: Notice::WriteOff { range: retry.into() }, signature: Vec::new() };
    deliver(&mut fleet, ARCHIVE, Delivery::Notices(vec![notice]));
    assert_eq!(find_outcome(&mut fleet, "t"), Some(('X', json!("done"))));
    assert_eq!(fleet.get_status(ARCHIVE).missing_count, 0);
}

#[test]
fn an_edit_that_the_retry_has_overwritten_returns_with_its_entry() {
    let (mut fleet, edit) = exclude_retry(LostEntry::LaterEdit);
    fleet.copy_entry(edit, MATE, ARCHIVE);
    let board = fleet.boards[&'X'];
    let task = fleet.replicas[ARCHIVE].view().boards()[&board].get_item(board, "t").unwrap();
    assert_eq!(json!(task.fields["status"]), "done");
}
