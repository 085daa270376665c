//! Operations on the item that a retry has created count for the item of the first commit.

use ridgesync_core::MemoryStore;
use serde_json::{Value, json};

use super::{
    ARCHIVE, MATE, TABLET, build_create, build_delete, build_move, build_set, commit_history, commit_request,
    create_fleet, find_outcome, restore_from_snapshots, restore_tablet,
};
use crate::fleet::Fleet;

/// The board and the fields of each item with `id` that `device` shows, with a suffix or without. None may be pending.
fn list_items(fleet: &Fleet, device: usize, id: &str) -> Vec<(char, Value)> {
    let (view, mut items) = (fleet.replicas[device].view(), Vec::new());
    for (&name, &board) in &fleet.boards {
        let Ok(slots) = view.get_board(board) else { continue };
        assert_eq!(slots.pending_tasks().count(), 0, "board {name} on device {device}");
        let shown = slots.items(board).filter(|(other, _)| other.split('~').next() == Some(id));
        items.extend(shown.map(|(_, item)| (name, json!(item.fields))));
    }
    items
}

/// Like [`list_items`] on the archive, once every device shows the same.
fn list_final_items(fleet: &mut Fleet, id: &str) -> Vec<(char, Value)> {
    find_outcome(fleet, "t");
    list_items(fleet, ARCHIVE, id)
}

fn build_replacement(fleet: &Fleet, status: &str) -> Value {
    json!([build_delete(fleet, 'X', "t")[0], build_create(fleet, "t", status)[0]])
}

fn build_note(fleet: &Fleet, board: char, name: &str) -> Value {
    json!([{"op": "set", "board": fleet.boards[&board], "item": "t", "fields": {name: 1}}])
}

/// The tablet replaces `t`, the mate sets its field `early`, and the restored tablet replaces it again.
fn repeat_replacement() -> (Fleet, MemoryStore) {
    let (mut fleet, backup) = create_fleet();
    let (request, edit) = (build_replacement(&fleet, "new"), build_note(&fleet, 'X', "early"));
    commit_history(&mut fleet, &[(TABLET, &request), (MATE, &edit)]);
    restore_from_snapshots(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    (fleet, backup)
}

#[test]
fn a_retried_delete_and_create_leave_one_task_that_follows_a_move() {
    let (mut fleet, backup) = create_fleet();
    let requests = [build_delete(&fleet, 'X', "t"), build_create(&fleet, "t", "new")];
    commit_history(&mut fleet, &[(TABLET, &requests[0]), (TABLET, &requests[1])]);
    restore_from_snapshots(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &requests[0], "0");
    commit_request(&mut fleet, TABLET, &requests[1], "1");
    let move_request = build_move(&fleet, 'X', 'Y');
    commit_request(&mut fleet, TABLET, &move_request, "move");
    assert_eq!(list_final_items(&mut fleet, "t"), [('Y', json!({"status": "new"}))]);
}

#[test]
fn edits_and_moves_of_the_retried_task_count_in_every_order_of_meetings() {
    for (author, is_archive_first, is_moved, is_restarted) in
        (0..16).map(|bits| ([TABLET, MATE][bits & 1], bits & 2 > 0, bits & 4 > 0, bits & 8 > 0))
    {
        let (mut fleet, _) = repeat_replacement();
        fleet.run_meeting(TABLET, MATE, true);
        let board = if is_moved { 'Y' } else { 'X' };
        let edits =
            [build_note(&fleet, 'X', "a"), build_move(&fleet, 'X', board), build_note(&fleet, board, "b")];
        for (index, edit) in edits.iter().enumerate() {
            commit_request(&mut fleet, author, edit, &format!("edit {index}"));
        }
        if is_restarted {
            fleet.restart(author);
        }
        let expected = [(board, json!({"status": "new", "early": 1, "a": 1, "b": 1}))];
        let other = TABLET + MATE - author;
        for device in if is_archive_first { [other, author] } else { [author, other] } {
            fleet.run_meeting(device, ARCHIVE, true);
            [device, ARCHIVE]
                .into_iter()
                .for_each(|device| assert_eq!(list_items(&fleet, device, "t").len(), 1));
        }
        assert_eq!(list_final_items(&mut fleet, "t"), expected);
        assert_eq!(fleet.replicas[ARCHIVE].view().list_keyed_conflicts(..).count(), 0);
    }
}

#[test]
fn a_delete_of_the_retried_task_deletes_the_only_one() {
    let (mut fleet, _) = repeat_replacement();
    let delete = build_delete(&fleet, 'X', "t");
    commit_request(&mut fleet, TABLET, &delete, "delete");
    assert_eq!(list_final_items(&mut fleet, "t"), []);
}

#[test]
fn a_user_who_deletes_either_of_two_tasks_keeps_one() {
    for deleted_board in ['X', 'Z'] {
        let (mut fleet, _) = create_fleet();
        fleet.commit(MATE, build_delete(&fleet, 'X', "t"));
        fleet.meet_all();
        let backup = fleet.replicas[TABLET].store().clone();
        let (request, departure) = (build_create(&fleet, "t", "new"), build_move(&fleet, 'X', 'Z'));
        commit_history(&mut fleet, &[(TABLET, &request), (MATE, &departure)]);
        restore_from_snapshots(&mut fleet, &backup);
        commit_request(&mut fleet, TABLET, &request, "0");
        fleet.run_meeting(TABLET, MATE, true);
        assert_eq!(list_items(&fleet, MATE, "t").len(), 2);
        let kept_board = if deleted_board == 'X' { 'Z' } else { 'X' };
        for edit in [build_delete(&fleet, deleted_board, "t"), build_note(&fleet, kept_board, "a")] {
            commit_request(&mut fleet, MATE, &edit, &edit.to_string());
        }
        assert_eq!(list_final_items(&mut fleet, "t"), [(kept_board, json!({"status": "new", "a": 1}))]);
    }
}

#[test]
fn a_later_task_with_the_birth_of_the_retried_one_keeps_its_own_edits() {
    for is_concurrent in [false, true] {
        let (mut fleet, _) = repeat_replacement();
        if !is_concurrent {
            fleet.meet_all();
        }
        let (replacement, edit) = (build_replacement(&fleet, "other"), build_note(&fleet, 'X', "a"));
        commit_request(&mut fleet, MATE, &replacement, "replacement");
        fleet.run_meeting(TABLET, MATE, true);
        commit_request(&mut fleet, TABLET, &edit, "edit");
        assert_eq!(list_final_items(&mut fleet, "t"), [('X', json!({"status": "other", "a": 1}))]);
    }
}

#[test]
fn a_retry_with_the_birth_of_an_earlier_task_takes_only_the_edits_that_follow_it() {
    let (mut fleet, backup) = create_fleet();
    let stale = fleet.add_device("X");
    let replacements = ["first", "second"].map(|status| build_replacement(&fleet, status));
    commit_history(&mut fleet, &[(TABLET, &replacements[0])]);
    commit_request(&mut fleet, TABLET, &replacements[1], "1");
    fleet.run_meeting(TABLET, ARCHIVE, true);
    restore_tablet(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &replacements[1], "1");
    for (device, edit) in [
        (stale, build_note(&fleet, 'X', "stale")),
        (TABLET, build_note(&fleet, 'X', "a")),
        (TABLET, build_move(&fleet, 'X', 'Y')),
    ] {
        commit_request(&mut fleet, device, &edit, &edit.to_string());
    }
    assert_eq!(list_final_items(&mut fleet, "t"), [('Y', json!({"status": "second", "a": 1}))]);
}

#[test]
fn a_draw_from_a_retried_supply_counts_for_that_of_the_first_commit() {
    let (mut fleet, backup) = create_fleet();
    let create =
        json!({"op": "create", "board": fleet.boards[&'X'], "item": "supply", "counters": {"count": 40}});
    let request = json!([build_delete(&fleet, 'X', "supply")[0], create]);
    commit_history(&mut fleet, &[(TABLET, &request)]);
    fleet.add(MATE, "X");
    restore_from_snapshots(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    fleet.add(TABLET, "X");
    assert_eq!(list_final_items(&mut fleet, "supply").iter().filter(|(board, _)| *board == 'X').count(), 1);
    assert_eq!([TABLET, MATE, ARCHIVE].map(|device| fleet.get_count(device, 'X')), [Some(42); 3]);
}

#[test]
fn one_edit_of_all_tasks_of_a_large_retry_is_redirected() {
    let (mut fleet, _) = create_fleet();
    let ids = Vec::from_iter((0..150).map(|index| index.to_string()));
    let creates = Vec::from_iter(ids.iter().map(|id| build_create(&fleet, id, "new")[0].clone()));
    fleet.commit(TABLET, creates.clone().into());
    fleet.meet_all();
    let backup = fleet.replicas[TABLET].store().clone();
    let request = ids.iter().map(|id| build_delete(&fleet, 'X', id)[0].clone()).chain(creates).collect();
    commit_history(&mut fleet, &[(TABLET, &request)]);
    restore_from_snapshots(&mut fleet, &backup);
    commit_request(&mut fleet, TABLET, &request, "0");
    let edit = ids.iter().map(|id| build_set(&fleet, id, "done")[0].clone()).collect();
    commit_request(&mut fleet, TABLET, &edit, "edit");
    fleet.meet_all();
    for id in &ids {
        assert_eq!(list_items(&fleet, TABLET, id), [('X', json!({"status": "done"}))]);
    }
}
