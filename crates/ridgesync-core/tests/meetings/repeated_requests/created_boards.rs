//! A restored tablet repeats the creation of a board.

use super::*;

fn create_board(fleet: &mut Fleet, name: &str) -> BoardId {
    fleet.now.wall_s += 10;
    // A creation takes the time of the last advance.
    fleet.flush(TABLET);
    let board = fleet.replicas[TABLET].create_board_once(name, Some("request")).unwrap();
    fleet.flush(TABLET);
    board
}

fn create_task(fleet: &mut Fleet, device: usize, board: BoardId) {
    fleet.commit(device, json!([{"op": "create", "board": board, "item": "task"}]));
}

/// Lets all devices meet, and checks the boards that the archive and the mate, which stores none of them, list of `boards`.
fn check_listed_boards(fleet: &mut Fleet, boards: &[BoardId], expected: &[BoardId]) {
    (0..2).for_each(|_| fleet.meet_all());
    for device in [ARCHIVE, MATE] {
        let listed =
            BoardSet::from_iter(fleet.replicas[device].view().list_boards().iter().map(|info| info.id));
        let listed = Vec::from_iter(boards.iter().copied().filter(|board| listed.contains(*board)));
        assert_eq!(listed, expected, "device {device}");
    }
}

/// Creates a board with each of `names`, each time from the backup.
fn create_boards<const N: usize>(names: [&str; N]) -> (Fleet, [BoardId; N]) {
    let (mut fleet, backup) = create_fleet();
    let boards = names.map(|name| {
        fleet.meet_all();
        restore_tablet(&mut fleet, &backup);
        create_board(&mut fleet, name)
    });
    (fleet, boards)
}

#[test]
fn a_duplicate_is_listed_only_once_it_has_a_write() {
    let (mut fleet, boards @ [first, _, third]) = create_boards(["N"; 3]);
    check_listed_boards(&mut fleet, &boards, &[third]);
    create_task(&mut fleet, ARCHIVE, first);
    check_listed_boards(&mut fleet, &boards, &[first]);
    assert!(fleet.replicas[TABLET].view().list_boards().iter().any(|info| info.id == third));
    create_task(&mut fleet, TABLET, third);
    check_listed_boards(&mut fleet, &boards, &[first, third]);
}

#[test]
fn a_rename_lists_no_unused_duplicate() {
    let (mut fleet, boards @ [_, second]) = create_boards(["N"; 2]);
    let rename = BoardUpdate { name: Some("Renamed"), closed: None };
    fleet.replicas[TABLET].update_board(second, rename, None, fleet.now).unwrap();
    fleet.flush(TABLET);
    check_listed_boards(&mut fleet, &boards, &[second]);
}

#[test]
fn a_board_with_another_name_is_no_duplicate() {
    let (mut fleet, boards) = create_boards(["M", "N"]);
    check_listed_boards(&mut fleet, &boards, &boards);
}

#[test]
fn a_retry_joins_the_returned_board_once() {
    let (mut fleet, backup) = create_fleet();
    let board = create_board(&mut fleet, "N");
    fleet.meet_all();
    restore_tablet(&mut fleet, &backup);
    fleet.meet_all();
    assert_eq!(create_board(&mut fleet, "N"), board);
    fleet.meet_all();
    create_task(&mut fleet, TABLET, board);
    fleet.replicas[TABLET].change_replica_set(&[], &[board]).unwrap();
    assert_eq!(create_board(&mut fleet, "N"), board);
    assert!(fleet.replicas[TABLET].view().list_joining_boards().is_empty());
}
