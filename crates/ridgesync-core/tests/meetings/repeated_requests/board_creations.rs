//! A board's creation that a restored device repeats gives one board, with the writes of both attempts.

use super::*;

const RELAY: usize = 3;

fn create_board(fleet: &mut Fleet, device: usize, name: &str, request_id: &str) -> BoardId {
    let board = fleet.replicas[device].create_board_once(name, Some(request_id)).unwrap();
    fleet.flush(device);
    board
}

/// Creates `item` on N if `device` shows that board, and then adds it to `items`.
fn create_item(fleet: &mut Fleet, device: usize, item: String, items: &mut Vec<String>) {
    let board = fleet.boards[&'N'];
    if fleet.replicas[device].view().get_board(board).is_ok() {
        fleet.commit(device, json!([{"op": "create", "board": board, "item": item}]));
        items.push(item);
    }
}

fn run_random_steps(fleet: &mut Fleet, random: &mut ChaCha8Rng, prefix: &str, items: &mut Vec<String>) {
    for index in 0..random.random_range(0..10) {
        let [device, peer] = [0; 2].map(|_| random.random_range(0..fleet.replicas.len()));
        match random.random_range(0..10) {
            0..=1 if device != TABLET => create_item(fleet, device, format!("{prefix}-{index}"), items),
            2 => _ = fleet.add(MATE, "X"),
            3 => fleet.compact(device),
            4 if device != peer => _ = fleet.meet_briefly(device, peer, random.random_range(20..400)),
            _ if device != peer => _ = fleet.run_meeting(device, peer, random.random()),
            _ => {}
        }
    }
}

#[test]
fn a_repeated_creation_gives_one_board_with_all_writes() {
    for seed in 0..600 {
        let (random, mut items) = (&mut ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let mut fleet = Fleet::new(&["XY", "XYZ", "*", "Z"]);
        let backup = fleet.replicas[TABLET].store().clone();
        let board = create_board(&mut fleet, TABLET, "N", "create");
        fleet.boards.insert('N', board);
        fleet.change_replica_set(MATE, "N", "");
        if random.random_bool(0.3) {
            // The name has reached the archive, and no entry has.
            let names = Delivery::Names(vec![(board, "N".to_owned())]);
            apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![names], fleet.now).unwrap();
        } else {
            create_item(&mut fleet, TABLET, "first".to_owned(), &mut items);
            fleet.run_meeting(TABLET, *[MATE, ARCHIVE].choose(random).unwrap(), true);
        }
        restore_tablet(&mut fleet, &backup);
        create_item(&mut fleet, ARCHIVE, "archive".to_owned(), &mut items);
        run_random_steps(&mut fleet, random, "before", &mut items);
        assert_eq!(create_board(&mut fleet, TABLET, "N", "create"), board, "seed {seed}");
        create_item(&mut fleet, TABLET, "second".to_owned(), &mut items);
        if random.random() {
            fleet.restart(TABLET);
        }
        run_random_steps(&mut fleet, random, "after", &mut items);
        [TABLET, RELAY].into_iter().for_each(|device| fleet.change_replica_set(device, "N", ""));
        (0..2).for_each(|_| fleet.meet_all());
        assert_eq!(fleet.replicas[ARCHIVE].view().list_boards().len(), 4, "seed {seed}");
        for (device, replica) in fleet.replicas.iter().enumerate() {
            let view = replica.view();
            let slots = view.get_board(board).unwrap();
            let missing = Vec::from_iter(items.iter().filter(|item| slots.get_item(board, item).is_none()));
            assert!(missing.is_empty(), "seed {seed}: device {device} lacks {missing:?}");
            assert_eq!(fleet.hash_board(device, 'N'), fleet.hash_board(ARCHIVE, 'N'), "seed {seed}");
        }
    }
}

#[test]
fn another_request_id_or_name_gives_another_board_after_a_restore() {
    let (mut fleet, backup) = create_fleet();
    let first = create_board(&mut fleet, TABLET, "N", "create");
    for (name, request_id) in [("N", "other"), ("M", "create")] {
        restore_tablet(&mut fleet, &backup);
        assert_ne!(create_board(&mut fleet, TABLET, name, request_id), first);
    }
}

#[test]
fn a_new_board_on_a_tablet_with_a_gap_needs_no_snapshot() {
    let mut fleet = Fleet::new(&["X", "XZ", "*"]);
    fleet.add(MATE, "Z");
    fleet.add(MATE, "X");
    for device in [MATE, TABLET] {
        fleet.run_meeting(device, ARCHIVE, false);
    }
    fleet.compact(TABLET);
    let board = create_board(&mut fleet, TABLET, "N", "create");
    fleet.boards.insert('N', board);
    fleet.add(MATE, "X");
    fleet.run_meeting(MATE, ARCHIVE, false);
    fleet.run_meeting(TABLET, MATE, false);
    assert_eq!(fleet.get_count(TABLET, 'X'), Some(2));
    assert!(!fleet.get_status(TABLET).needs_snapshots);
}
