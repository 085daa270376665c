//! A restored device repeats the creation of a board.

use super::*;

const RELAY: usize = 3;

fn create_board(fleet: &mut Fleet, name: &str, request_id: &str) -> BoardId {
    let board = fleet.replicas[TABLET].create_board_once(name, Some(request_id)).unwrap();
    fleet.flush(TABLET);
    board
}

/// Gives the archive the label of `board` without any entry, as an interrupted meeting can.
fn upload_label(fleet: &mut Fleet, board: BoardId) {
    let mut deliveries = fleet.replicas[TABLET].view().create_bootstrap(&[board]);
    deliveries.retain(|delivery| matches!(delivery, Delivery::Labels(_)));
    apply_deliveries(&mut fleet.replicas[ARCHIVE], deliveries, fleet.now).unwrap();
}

fn is_active(fleet: &Fleet, device: usize, board: BoardId) -> bool {
    fleet.replicas[device].view().get_board(board).is_ok()
}

fn list_items(fleet: &Fleet, device: usize, name: char, items: &[String]) -> Option<Vec<String>> {
    let (view, board) = (fleet.replicas[device].view(), fleet.boards[&name]);
    let slots = view.get_board(board).ok()?;
    Some(items.iter().filter(|item| slots.get_item(board, item).is_some()).cloned().collect())
}

/// Creates one item on X and N in one transaction if `device` shows both, and then adds it to `items`.
fn create_item(fleet: &mut Fleet, device: usize, items: &mut Vec<String>) {
    let boards = ['X', 'N'].map(|name| fleet.boards[&name]);
    if boards.iter().all(|board| is_active(fleet, device, *board)) {
        let item = format!("item-{}", items.len());
        let build_create =
            |board| json!({"op": "create", "board": board, "item": item, "counters": {"count": 1}});
        fleet.commit(device, json!(boards.map(build_create)));
        items.push(item);
    }
}

fn check_atomicity(fleet: &Fleet, items: &[String], seed: u64) {
    for device in 0..fleet.replicas.len() {
        if let [Some(left), Some(right)] = ['X', 'N'].map(|name| list_items(fleet, device, name, items)) {
            assert_eq!(left, right, "seed {seed}, device {device}");
        }
    }
}

/// The tablet writes only if `writes_on_tablet`, since a restore would lose its unsent items.
fn run_random_steps(fleet: &mut Fleet, seed: u64, writes_on_tablet: bool, items: &mut Vec<String>) {
    for _ in 0..fleet.random.random_range(0..14) {
        let [device, peer] = [0; 2].map(|_| fleet.random.random_range(0..RELAY + 1));
        let (byte_limit, relay) = (fleet.random.random_range(20..600), fleet.random.random_bool(0.3));
        match fleet.random.random_range(0..10) {
            0..=1 if writes_on_tablet || device != TABLET => create_item(fleet, device, items),
            2 => fleet.compact(device),
            3 if device != peer => _ = fleet.meet_briefly(device, peer, byte_limit),
            _ if device != peer => _ = fleet.run_meeting(device, peer, relay),
            _ => {}
        }
        check_atomicity(fleet, items, seed);
    }
}

fn run_repeated_creation(seed: u64) -> bool {
    let (mut fleet, mut items) = (Fleet::new(&["XY", "XY", "*", "X"]), Vec::new());
    fleet.random = ChaCha8Rng::seed_from_u64(seed);
    let backup = fleet.replicas[TABLET].store().clone();
    let board = create_board(&mut fleet, "N", "create");
    fleet.boards.insert('N', board);
    fleet.change_replica_set(MATE, "N", "");
    match seed % 3 {
        0 => upload_label(&mut fleet, board),
        variant => {
            create_item(&mut fleet, TABLET, &mut items);
            fleet.run_meeting(TABLET, [MATE, ARCHIVE][variant as usize - 1], true);
        }
    }
    restore_tablet(&mut fleet, &backup);
    create_item(&mut fleet, ARCHIVE, &mut items);
    if fleet.random.random() {
        fleet.run_meeting(RELAY, ARCHIVE, false);
        fleet.run_meeting(TABLET, RELAY, false);
    }
    run_random_steps(&mut fleet, seed, false, &mut items);
    assert_eq!(create_board(&mut fleet, "N", "create"), board, "seed {seed}");
    let is_active_at_once = is_active(&fleet, TABLET, board);
    create_item(&mut fleet, TABLET, &mut items);
    check_atomicity(&fleet, &items, seed);
    if fleet.random.random() {
        fleet.restart(TABLET);
    }
    run_random_steps(&mut fleet, seed, true, &mut items);
    fleet.change_replica_set(RELAY, "N", "");
    (0..2).for_each(|_| fleet.meet_all());
    assert_eq!(fleet.replicas[ARCHIVE].view().list_boards().len(), 3, "seed {seed}");
    for device in 0..fleet.replicas.len() {
        assert_eq!(
            list_items(&fleet, device, 'N', &items).as_ref(),
            Some(&items),
            "seed {seed}, device {device}"
        );
        assert_eq!(fleet.hash_board(device, 'N'), fleet.hash_board(ARCHIVE, 'N'), "seed {seed}");
    }
    is_active_at_once
}

#[test]
fn a_repeated_creation_gives_one_board_with_all_writes_and_keeps_transactions_atomic() {
    let active_count = (0..600).filter(|seed| run_repeated_creation(*seed)).count();
    assert!((100..500).contains(&active_count), "the board was active at once in {active_count} seeds");
}

#[test]
fn another_name_or_request_id_gives_another_board() {
    let (mut fleet, backup) = create_fleet();
    let first = create_board(&mut fleet, "N", "create");
    for (name, request_id) in [("N", "other"), ("M", "create")] {
        restore_tablet(&mut fleet, &backup);
        assert_ne!(create_board(&mut fleet, name, request_id), first);
    }
}

#[test]
fn a_new_board_of_a_restored_tablet_is_active_unless_its_cut_has_unknown_own_entries() {
    for has_own_entries in [true, false] {
        let mut fleet = Fleet::new(&["XY", "X", "*"]);
        let backup = fleet.replicas[TABLET].store().clone();
        fleet.add(TABLET, "Y");
        fleet.run_meeting(TABLET, ARCHIVE, false);
        fleet.change_replica_set(TABLET, "", "Y");
        fleet.add(ARCHIVE, "X");
        fleet.run_meeting(MATE, ARCHIVE, false);
        restore_tablet(&mut fleet, &backup);
        fleet.change_replica_set(TABLET, "", "Y");
        fleet.run_meeting(TABLET, if has_own_entries { ARCHIVE } else { MATE }, false);
        assert_eq!(fleet.get_count(TABLET, 'X'), Some(1));
        let board = create_board(&mut fleet, "N", "create");
        assert_eq!(is_active(&fleet, TABLET, board), has_own_entries);
        fleet.run_meeting(TABLET, ARCHIVE, false);
        assert!(is_active(&fleet, TABLET, board) && is_active(&fleet, ARCHIVE, board));
    }
}

#[test]
fn an_archive_shows_a_requested_board_with_its_creation_entry_or_the_revocation_of_its_creator() {
    for is_revoked in [false, true] {
        let (mut fleet, _) = create_fleet();
        let board = create_board(&mut fleet, "N", "create");
        upload_label(&mut fleet, board);
        assert!(fleet.replicas[ARCHIVE].view().list_boards().iter().all(|info| info.id != board));
        match is_revoked {
            true => fleet.revoke_devices(ARCHIVE, [TABLET as u32]),
            false => _ = fleet.run_meeting(TABLET, ARCHIVE, false),
        }
        assert!(is_active(&fleet, ARCHIVE, board));
    }
}

#[test]
fn the_boards_of_an_import_have_consecutive_ids() {
    let (mut fleet, _) = create_fleet();
    let [first, second] =
        [1, 2].map(|hash| create_board(&mut fleet, "N", &format!("import-board-{hash:032x}-1")));
    assert_eq!(second.0, first.0 + 1);
}

#[test]
fn a_retry_joins_the_returned_board_once() {
    let (mut fleet, backup) = create_fleet();
    let board = create_board(&mut fleet, "N", "request");
    fleet.meet_all();
    restore_tablet(&mut fleet, &backup);
    fleet.meet_all();
    assert_eq!(create_board(&mut fleet, "N", "request"), board);
    fleet.meet_all();
    fleet.commit(TABLET, json!([{"op": "create", "board": board, "item": "task"}]));
    fleet.replicas[TABLET].change_replica_set(&[], &[board]).unwrap();
    assert_eq!(create_board(&mut fleet, "N", "request"), board);
    assert!(fleet.replicas[TABLET].view().list_joining_boards().is_empty());
}
