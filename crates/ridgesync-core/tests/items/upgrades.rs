//! Tasks that release 0.3 created, which have no birth.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use ridgesync_core::BoardId;
use ridgesync_core::items::limits::MAX_NAME_LENGTH;
use ridgesync_core::items::{Conflict, Effect, Location, Operation, TaskIndex, build_repair, parse_slice};
use serde_json::{Value, json};

use crate::network::*;

const W: BoardId = BoardId(4);

fn create_released_network(replica_sets: &[&[BoardId]]) -> Network {
    let mut network = Network::new(replica_sets);
    network.devices.iter_mut().for_each(|device| device.is_released = true);
    network
}

fn upgrade_all(network: &mut Network) {
    (0..network.devices.len()).for_each(|device| network.upgrade(device));
}

/// The fields of `t` if `device` shows it on `board`, and its known and missing fields if it is pending.
fn read_task(network: &Network, device: usize, board: BoardId) -> Value {
    let state = &network.devices[device].boards[&board];
    let pending = state.pending_tasks().next().map(|(_, task)| json!([task.fields, task.missing_fields]));
    pending.unwrap_or_else(|| json!(state.get_item(board, "t").map(|item| item.fields)))
}

#[test]
fn a_device_without_the_source_board_shows_one_copy_and_no_overwritten_value() {
    let name = "n".repeat(MAX_NAME_LENGTH);
    let mut network = create_released_network(&[&[X, Y], &[X, Z], &[Y, Z]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1), (&name, 1)])]);
    network.deliver_all();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(1, &[move_task(X, "t", Z)]);
    upgrade_all(&mut network);
    (1..3).for_each(|index| network.deliver(2, index));
    assert_eq!(read_task(&network, 2, Y), json!([{"a": 1, &name: 1}, []]));
    assert_eq!(read_task(&network, 2, Z), json!({"a": 1, &name: 1}));
    network.commit(2, &[set_field(Y, "t", &name, Some(2))]);
    assert_eq!(read_task(&network, 2, Z), json!([{"a": 1}, [&name]]));
    network.deliver_until_converged();
    network.assert_task("t", Z, json!({"a": 1, &name: 2}));
}

/// One transaction has created `t` on X and on Y, with the values of `a` in `values`. They have moved to Z and W.
/// Device 0 is an archive.
fn create_twins(values: [i64; 2], replica_set: &[BoardId]) -> Network {
    let mut network = create_released_network(&[&[X, Y, Z, W, BoardId(5)], replica_set]);
    network.make_archive(0);
    network.commit(0, &[create_task(X, "t", &[("a", values[0])]), create_task(Y, "t", &[("a", values[1])])]);
    network.commit(0, &[move_task(X, "t", Z)]);
    network.commit(0, &[move_task(Y, "t", W)]);
    network.deliver_all();
    upgrade_all(&mut network);
    network
}

#[test]
fn two_tasks_with_one_id_and_stamp_are_both_shown_if_their_values_or_boards_of_origin_differ() {
    for (values, replica_set) in [([1, 2], &[Z, W][..]), ([1, 1], &[X, Y, Z, W])] {
        let network = create_twins(values, replica_set);
        assert_eq!(
            [Z, W].map(|board| read_task(&network, 1, board)),
            values.map(|value| json!({"a": value}))
        );
        assert_eq!(network.repair_count, 0);
    }
}

#[test]
fn two_tasks_with_one_id_and_different_stamps_are_both_shown() {
    let mut network = create_released_network(&[&[X, Y, Z, W], &[Z, W]]);
    for (board, to) in [(X, Z), (Y, W)] {
        network.commit(0, &[create_task(board, "t", &[])]);
        network.commit(0, &[move_task(board, "t", to)]);
    }
    network.deliver_all();
    upgrade_all(&mut network);
    assert_eq!([Z, W].map(|board| read_task(&network, 1, board)), [json!({}), json!({})]);
}

#[test]
fn equal_tasks_with_one_id_and_stamp_are_pending_until_an_archive_tells_them_apart() {
    let mut network = create_twins([1, 1], &[Z, W]);
    assert_eq!(read_task(&network, 1, Z), json!([{"a": 1}, []]));
    network.deliver_until_converged();
    network.commit(1, &[set_field(W, "t", "a", Some(2))]);
    assert_eq!([Z, W].map(|board| read_task(&network, 1, board)), [json!({"a": 1}), json!({"a": 2})]);
}

#[test]
fn a_task_does_not_merge_with_the_slot_that_its_twin_has_left() {
    let mut network = create_twins([1, 2], &[X]);
    network.commit(0, &[move_task(W, "t", X)]);
    network.deliver_until_converged();
    assert_eq!([Z, X].map(|board| read_task(&network, 0, board)), [json!({"a": 1}), json!({"a": 2})]);
}

#[test]
fn an_edit_follows_a_concurrent_move_to_a_board_whose_slot_belongs_to_another_task() {
    let mut network = create_twins([1, 2], &[W, X]);
    network.commit(1, &[set_field(W, "t", "a", Some(3))]);
    network.commit(0, &[move_task(W, "t", X)]);
    network.deliver(1, network.log.len() - 1);
    assert_eq!(read_task(&network, 1, X), json!({"a": 3}));
    network.deliver_until_converged();
    assert_eq!(
        [Z, X, W].map(|board| read_task(&network, 0, board)),
        [json!({"a": 1}), json!({"a": 3}), json!(null)]
    );
    network.commit(0, &[delete_item(X, "t"), create_task(W, "t", &[])]);
    network.commit(0, &[delete_item(W, "t"), create_task(W, "t", &[("b", 1)])]);
    assert_eq!(read_task(&network, 0, W), json!({"b": 1}));
}

#[test]
fn the_later_of_such_a_move_and_a_concurrent_one_wins_with_every_edit() {
    let other_board = BoardId(5);
    for is_later in [false, true] {
        let mut network = create_twins([1, 2], &[W, other_board]);
        let mut commits = [
            (0, vec![move_task(W, "t", X)]),
            (1, vec![move_task(W, "t", other_board), set_field(other_board, "t", "b", Some(3))]),
        ];
        commits.rotate_left(usize::from(is_later));
        commits.iter().for_each(|(device, operations)| _ = network.commit(*device, operations));
        network.deliver_until_converged();
        let [winner, loser] = if is_later { [X, other_board] } else { [other_board, X] };
        let actual = [winner, loser].map(|board| read_task(&network, 0, board));
        assert_eq!(actual, [json!({"a": 2, "b": 3}), json!(null)], "is_later {is_later}");
        let conflicts = network.devices[0].boards[&loser].list_conflicts(loser);
        let [Conflict::SupersededMove { to, winner: reported, .. }] = conflicts[..] else {
            panic!("{conflicts:?}")
        };
        assert_eq!((to, reported), (loser, Some(winner)));
    }
}

#[test]
fn such_a_move_leaves_one_task_after_a_concurrent_return_and_after_equal_moves() {
    for (path, has_equal_moves) in [(&[Y, W, Y][..], false), (&[Y, W, Y], true), (&[Y, W], true)] {
        let mut network = create_released_network(&[&[X, Y, Z, W], &[X, Y, Z, W]]);
        network.make_archive(0);
        network.commit(0, &[create_task(Z, "t", &[])]);
        network.commit(0, &[delete_item(Z, "t"), create_task(X, "t", &[("a", 1)])]);
        network.deliver_all();
        upgrade_all(&mut network);
        (0..=usize::from(has_equal_moves))
            .for_each(|device| _ = network.commit(device, &[move_task(X, "t", Y)]));
        network.deliver_until_converged();
        network.commit(0, &[move_task(Y, "t", Z)]);
        path.windows(2).for_each(|step| _ = network.commit(1, &[move_task(step[0], "t", step[1])]));
        network.deliver_until_converged();
        network.assert_task("t", *path.last().unwrap(), json!({"a": 1}));
    }
}

#[test]
fn a_task_does_not_merge_with_the_forwarding_record_of_its_twin() {
    for values in [[1, 2], [1, 1]] {
        let mut network = create_released_network(&[&[X, Y, Z, W]]);
        network
            .commit(0, &[create_task(X, "t", &[("a", values[0])]), create_task(Y, "t", &[("a", values[1])])]);
        network.upgrade(0);
        network.commit(0, &[set_field(X, "t", "b", Some(3))]);
        [(X, W), (Y, Z), (Z, X)]
            .into_iter()
            .for_each(|(board, to)| _ = network.commit(0, &[move_task(board, "t", to)]));
        network.deliver_until_converged();
        let expected = [json!({"a": values[0], "b": 3}), json!({"a": values[1]})];
        assert_eq!([W, X].map(|board| read_task(&network, 0, board)), expected);
    }
}

#[test]
fn an_archive_separates_two_tasks_that_concurrent_moves_have_merged() {
    let destination = BoardId(5);
    let mut network = create_twins([1, 2], &[Z, W, destination]);
    network.commit(0, &[set_field(Z, "t", "b", Some(3)), move_task(Z, "t", destination)]);
    network.commit(1, &[set_field(W, "t", "c", Some(4)), move_task(W, "t", destination)]);
    network.deliver_until_converged();
    let items = network.devices[1].boards[&destination].items(destination);
    let mut tasks: Vec<_> = items.map(|(_, item)| json!(item.fields)).collect();
    tasks.sort_by_key(Value::to_string);
    assert_eq!(tasks, [json!({"a": 1, "b": 3}), json!({"a": 2, "c": 4})]);
}

#[test]
fn two_such_moves_from_different_boards_leave_one_task_with_every_edit() {
    const V: BoardId = BoardId(5);
    for first_author in [1, 2] {
        let mut network = create_released_network(&[&[X, Y, Z, W, V], &[X, Y], &[X, Z, W, V]]);
        network.make_archive(0);
        for board in [Y, W] {
            network.commit(0, &[create_task(board, "t", &[("a", 2)])]);
            network.commit(0, &[delete_item(board, "t")]);
        }
        network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
        network.deliver_all();
        upgrade_all(&mut network);
        for author in [first_author, 3 - first_author] {
            let path = if author == 1 { &[X, Y][..] } else { &[X, Z, W, V] };
            for step in path.windows(2) {
                network.commit(author, &[move_task(step[0], "t", step[1])]);
                network.commit(author, &[set_field(step[1], "t", &format!("on {}", step[1].0), Some(1))]);
            }
        }
        network.deliver_until_converged();
        let expected = json!({"a": 1, "on 2": 1, "on 3": 1, "on 4": 1, "on 5": 1});
        let last_board = if first_author == 1 { V } else { Y };
        network.assert_task("t", last_board, expected.clone());
        network.expire_slots(0).unwrap();
        network.deliver_until_converged();
        network.assert_task("t", last_board, expected);
    }
}

#[test]
fn two_provisional_tasks_that_concurrent_moves_merge_are_reported_until_snapshots_separate_them() {
    let destination = BoardId(5);
    let mut network = create_twins([1, 2], &[Z, W, destination]);
    network.devices.push(network.devices[1].clone());
    network.commit(1, &[move_task(Z, "t", destination)]);
    network.commit(2, &[move_task(W, "t", destination)]);
    network.deliver_all();
    let expected = Conflict::DuplicateId { item: "t".into(), original: "t".into() };
    for device in &network.devices[1..] {
        assert!(device.boards[&destination].list_conflicts(destination).contains(&expected));
    }
    network.deliver_until_converged();
    for state in network.devices.iter().map(|device| &device.boards[&destination]) {
        assert_eq!(state.count_items(), 2);
        assert!(!state.list_conflicts(destination).contains(&expected));
    }
}

#[test]
fn a_provisional_task_does_not_merge_with_the_slot_that_its_namesake_has_left() {
    let mut network = create_released_network(&[&[X, Y, Z, W], &[X, Z, W]]);
    for (value, board, to) in [(1, Y, W), (2, X, Z)] {
        network.commit(0, &[create_task(board, "t", &[("a", value)])]);
        network.commit(0, &[move_task(board, "t", to)]);
    }
    network.deliver_all();
    upgrade_all(&mut network);
    network.commit(1, &[move_task(W, "t", X)]);
    assert_eq!([Z, X].map(|board| read_task(&network, 1, board)), [json!({"a": 2}), json!({"a": 1})]);
    assert_eq!(network.devices[1].boards[&X].list_conflicts(X), []);
}

#[test]
fn a_provisional_task_gets_the_operations_of_a_device_that_has_translated_it() {
    let mut network = create_twins([1, 2], &[Z, BoardId(5)]);
    network.commit(0, &[set_field(Z, "t", "a", Some(3))]);
    network.deliver_all();
    assert_eq!(read_task(&network, 1, Z), json!({"a": 3}));
    network.commit(0, &[move_task(Z, "t", BoardId(5))]);
    network.commit(1, &[set_field(Z, "t", "a", Some(4))]);
    network.deliver(1, network.log.len() - 2);
    assert_eq!([Z, BoardId(5)].map(|board| read_task(&network, 1, board)), [json!(null), json!({"a": 4})]);
}

#[test]
fn the_conflicts_of_many_tasks_with_one_id_are_repaired_in_one_step() {
    let boards: Vec<BoardId> = (1..=40).map(BoardId).collect();
    let mut network = create_released_network(&[&boards, &boards]);
    boards.iter().step_by(2).for_each(|&board| _ = network.commit(0, &[create_task(board, "t", &[])]));
    network.deliver_all();
    for pair in boards.chunks(2) {
        network.commit(0, &[move_task(pair[0], "t", pair[1])]);
        network.commit(1, &[set_field(pair[0], "t", "a", Some(pair[0].0 as i64))]);
    }
    network.deliver_all();
    network.upgrade(0);
    assert_eq!(network.repair_count, 1);
    boards.chunks(2).for_each(|pair| assert_eq!(read_task(&network, 0, pair[1]), json!({"a": pair[0].0})));
}

#[test]
fn a_move_that_beats_a_repaired_delete_shows_an_edit_on_the_board_of_that_delete() {
    for is_edit_first in [false, true] {
        let mut network = create_released_network(&[&[X, Y], &[X, Z], &[X], &[Y], &[Y], &[X, Y, Z]]);
        network.commit(0, &[create_task(X, "t", &[])]);
        network.deliver_all();
        network.commit(0, &[move_task(X, "t", Y)]);
        network.commit(1, &[move_task(X, "t", Z)]);
        (1..3).for_each(|index| network.deliver(2, index));
        network.repair(2);
        (3..5).for_each(|device| network.deliver(device, 1));
        network.commit(3, &[delete_item(Y, "t")]);
        network.deliver(3, 3);
        network.repair(3);
        network.commit(4, &[set_field(Y, "t", "a", Some(1))]);
        network.commit(1, &[move_task(Z, "t", X)]);
        network.upgrade(5);
        let order = if is_edit_first { [6, 5, 7] } else { [5, 6, 7] };
        order.into_iter().for_each(|index| network.apply_entries(5, index));
        network.deliver(5, 7);
        assert_eq!(read_task(&network, 5, X), json!({"a": 1}), "is_edit_first {is_edit_first}");
    }
}

#[test]
fn a_task_of_an_earlier_release_does_not_merge_with_another_that_had_its_id() {
    let mut network = Network::new(&[&[X, Y, Z][..], &[Y]]);
    network.devices[0].is_released = true;
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    network.commit(0, &[create_task(Y, "t", &[("b", 2)])]);
    network.upgrade(0);
    network.commit(0, &[move_task(Y, "t", Z)]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    let copies = network.find_copies("t");
    assert_eq!(json!([copies[&Y].fields, copies[&Z].fields]), json!([{"a": 1}, {"b": 2}]));
}

#[test]
fn random_moves_among_boards_that_have_held_the_id_leave_one_task_with_every_edit() {
    let boards: Vec<BoardId> = (1..=6).map(BoardId).collect();
    for seed in 0..3_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut replica_sets = vec![boards.clone()];
        replica_sets.extend((0..4).map(|_| boards.choose_multiple(&mut rng, 4).copied().collect::<Vec<_>>()));
        let mut network = create_released_network(&Vec::from_iter(replica_sets.iter().map(Vec::as_slice)));
        network.make_archive(0);
        for &board in &boards[4..] {
            network.commit(0, &[create_task(board, "t", &[])]);
            network.commit(0, &[delete_item(board, "t")]);
        }
        network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
        network.deliver_all();
        upgrade_all(&mut network);
        let (mut expected_board, mut expected) = (X, json!({"a": 1}));
        for step in 0..rng.random_range(5..40) {
            let device = rng.random_range(0..replica_sets.len());
            let located = network.devices[device].boards.iter().filter_map(|(&board, state)| {
                Some((board, state.slots().find(|slot| slot.is_located())?.id().to_owned()))
            });
            let (Some((board, id)), 0..3) = (located.choose(&mut rng), rng.random_range(0..5)) else {
                network.deliver(device, rng.random_range(0..network.log.len()));
                continue;
            };
            network.devices.iter_mut().for_each(|device| device.time_s += 1);
            let to = *replica_sets[device].choose(&mut rng).unwrap();
            let name = format!("field {}", step % 7);
            let operations = [set_field(board, &id, &name, Some(step as i64)), move_task(board, &id, to)];
            if network.try_commit(device, &operations).is_ok() {
                expected[name] = json!(step);
                expected_board = if to == board { expected_board } else { to };
            }
        }
        println!("seed {seed}");
        network.deliver_until_converged();
        network.assert_task("t", expected_board, expected);
        let slots = network.devices[0].boards.values().flat_map(|state| state.slots());
        assert_eq!(slots.filter(|slot| slot.is_located()).count(), 1);
    }
}

#[test]
fn a_mark_without_a_slice_on_its_board_keeps_the_link_to_a_later_move() {
    for is_coalesced in [false, true] {
        let mut network = Network::new(&[[X, Y, Z]; 2]);
        (0..2).for_each(|device| network.make_archive(device));
        network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
        let marked_stamp = network.commit(0, &[move_task(X, "t", Y)]);
        network.commit(0, &[move_task(Y, "t", X)]);
        network.deliver_all();
        network.commit(0, &[move_task(X, "t", Y)]);
        network.commit(1, &[set_field(X, "t", "a", Some(2))]);
        network.commit(1, &[move_task(X, "t", Z)]);

        // Releases 0.3 and 0.4 mark a key of a board that the task has left, and give that board no slice.
        let boards = &network.devices[1].boards;
        let key = boards[&X].slots_with_id(b"t").next().unwrap().key();
        let slices = build_repair(boards, &TaskIndex::new(true), [(X, key)]);
        let mut repair = parse_slice(&slices[0].1).next().unwrap();
        let Effect::Repair { locations, .. } = &mut repair.effect else { panic!("{repair:?} is no repair") };
        let mark = Location { board: Some(Y), stamp: marked_stamp, is_superseded: true, ..locations[0] };
        locations.insert(0, mark);
        let mut slice = Vec::new();
        repair.write(&mut slice);
        network.append_entry(1, vec![(X, slice.clone()), (Z, slice)]);

        match is_coalesced {
            true => network.deliver_coalesced(0, 1, 0, 8),
            false => network.deliver(0, network.log.len() - 1),
        }
        assert_eq!([Y, Z].map(|board| read_task(&network, 0, board)), [json!(null), json!({"a": 2})]);
    }
}

/// Task 1 is created on X and task 2 on W, in either order. Device 1 then commits `arrival`, while device 2 commits `departure`, in
/// either order. Returns the four networks after the upgrade. Device 3 stores X, Y and Z, and has all entries.
fn list_concurrent_namesakes(arrival: &[Operation], departure: &[Operation]) -> Vec<Network> {
    let create_network = |(create_rotation, move_rotation)| {
        let mut network = create_released_network(&[&[X, Y, Z, W], &[X, Z, W], &[X, Y], &[X, Y, Z], &[Y]]);
        network.make_archive(0);
        let mut creates = [(2, create_task(X, "t", &[("a", 1)])), (1, create_task(W, "t", &[("a", 2)]))];
        creates.rotate_left(create_rotation);
        creates.into_iter().for_each(|(device, create)| _ = network.commit(device, &[create]));
        let mut commits = [(1, arrival), (2, departure)];
        commits.rotate_left(move_rotation);
        for (device, operations) in commits {
            operations.chunks(1).for_each(|operation| _ = network.commit(device, operation));
        }
        network.deliver_all();
        (3..5).for_each(|device| network.upgrade(device));
        network
    };
    [(0, 0), (0, 1), (1, 0), (1, 1)].map(create_network).into()
}

#[test]
fn a_provisional_task_stays_apart_from_a_namesake_that_has_concurrently_reached_its_former_board() {
    let arrival = [set_field(W, "t", "b", Some(2)), move_task(W, "t", X), move_task(X, "t", Z)];
    for (length, board) in [(2, X), (3, Z)] {
        for mut network in list_concurrent_namesakes(&arrival[..length], &[move_task(X, "t", Y)]) {
            network.repair(3);
            (0..network.log.len()).for_each(|index| network.deliver(4, index));
            for device in 3..5 {
                let task = read_task(&network, device, Y);
                assert!(task == json!({"a": 1}) || task == json!([{"a": 1}, ["b"]]), "{task}");
            }
            upgrade_all(&mut network);
            network.deliver_until_converged();
            let expected = [json!({"a": 1}), json!({"a": 2, "b": 2})];
            assert_eq!([Y, board].map(|board| read_task(&network, 3, board)), expected);
        }
    }
}

#[test]
fn the_arrival_of_a_namesake_makes_a_provisional_task_pending_only_if_it_may_be_a_return() {
    let networks = list_concurrent_namesakes(&[move_task(W, "t", X)], &[move_task(X, "t", Y)]);
    networks[..3].iter().for_each(|network| assert_eq!(read_task(network, 3, Y), json!({"a": 1})));
    // With the earlier create and the later move, task 2 leaves the same slot on X as a return of task 1 would.
    assert_eq!(read_task(&networks[3], 3, Y), json!([{"a": 1}, []]));
}

#[test]
fn an_edit_in_a_slot_of_two_provisional_tasks_makes_the_one_that_has_left_pending() {
    let arrival = [set_field(W, "t", "a", Some(3)), move_task(W, "t", X)];
    for mut network in list_concurrent_namesakes(&arrival, &[move_task(X, "t", Y)]) {
        assert_eq!(read_task(&network, 3, Y), json!([{}, ["a"]]));
        upgrade_all(&mut network);
        network.deliver_until_converged();
        assert_eq!([Y, X].map(|board| read_task(&network, 3, board)), [json!({"a": 1}), json!({"a": 3})]);
    }
}

#[test]
fn a_provisional_task_is_pending_if_a_concurrent_create_or_delete_may_apply_to_it() {
    for has_delete in [false, true] {
        let mut network = create_released_network(&[&[X, Y, W], &[X, W], &[X, Y]]);
        network.make_archive(0);
        network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
        if has_delete {
            network.deliver_all();
        }
        network.commit(0, &[move_task(X, "t", Y)]);
        if has_delete {
            network.commit(1, &[delete_item(X, "t")]);
            network.commit(0, &[create_task(W, "t", &[("a", 2)])]);
            network.commit(0, &[move_task(W, "t", X)]);
            network.commit(0, &[delete_item(X, "t")]);
        } else {
            network.commit(1, &[create_task(X, "t", &[("a", 2)])]);
        }
        network.deliver_all();
        network.upgrade(2);
        assert_eq!(network.devices[2].boards[&Y].pending_tasks().count(), 1, "has_delete {has_delete}");
        upgrade_all(&mut network);
        network.deliver_until_converged();
        assert_eq!(read_task(&network, 2, Y), json!(null));
    }
}

#[test]
fn a_late_move_of_release_0_3_removes_a_task_with_a_proven_birth_after_a_namesake_has_arrived() {
    let mut network = create_released_network(&[&[X, Y, W], &[X, W], &[X, Y], &[X, Y]]);
    network.make_archive(0);
    network.commit(2, &[create_task(X, "t", &[("a", 1)])]);
    network.commit(1, &[create_task(W, "t", &[("a", 2)])]);
    network.commit(1, &[move_task(W, "t", X)]);
    network.commit(2, &[move_task(X, "t", Y)]);
    network.upgrade(3);
    (0..4).for_each(|index| network.deliver(3, index));
    assert_eq!([X, Y].map(|board| read_task(&network, 3, board)), [json!(null), json!({"a": 1})]);
    upgrade_all(&mut network);
    network.deliver_until_converged();
    assert_eq!([X, Y].map(|board| read_task(&network, 3, board)), [json!({"a": 2}), json!({"a": 1})]);
}

#[test]
fn only_an_edit_of_release_0_3_that_can_be_on_either_of_two_tasks_makes_their_id_pending() {
    // The edit of the task that was created on X is at the log index 2, and the move at 3.
    for (before_upgrade, after_upgrade, expected) in
        [(&[0, 1, 2][..], &[3][..], (2, 0)), (&[0, 1], &[3, 2], (0, 1))]
    {
        let mut network = create_released_network(&[&[X, W], &[X, W], &[X], &[X]]);
        network.make_archive(0);
        network.commit(1, &[create_task(W, "t", &[("a", 1)])]);
        network.commit(2, &[create_task(X, "t", &[("a", 2)])]);
        network.commit(2, &[set_field(X, "t", "b", Some(3))]);
        network.commit(1, &[move_task(W, "t", X)]);
        before_upgrade.iter().for_each(|&index| network.deliver(3, index));
        network.upgrade(3);
        after_upgrade.iter().for_each(|&index| network.deliver(3, index));
        let count_tasks = |network: &Network| {
            let state = &network.devices[3].boards[&X];
            (state.items(X).count(), state.pending_tasks().count())
        };
        assert_eq!(count_tasks(&network), expected);
        for id in Vec::from_iter(network.devices[3].boards[&X].items(X).map(|(id, _)| id.to_owned())) {
            network.commit(3, &[set_field(X, &id, "c", Some(4))]);
        }
        assert_eq!(count_tasks(&network), expected);
        upgrade_all(&mut network);
        network.deliver_until_converged();
        assert_eq!(count_tasks(&network), (2, 0));
    }
}

#[test]
fn an_untranslated_edit_of_two_merged_tasks_shows_on_the_task_that_translation_chooses() {
    for (is_one_transaction, first_mover) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut network = create_released_network(&[&[X, Y, Z], &[X, Z], &[Y, Z], &[Z]]);
        network.make_archive(0);
        let creates = [create_task(X, "t", &[("a", 1)]), create_task(Y, "t", &[("a", 2)])];
        creates
            .chunks(1 + usize::from(is_one_transaction))
            .for_each(|creates| _ = network.commit(0, creates));
        network.deliver_all();
        for mover in [first_mover, 3 - first_mover] {
            network.commit(mover, &[move_task([X, Y][mover - 1], "t", Z)]);
        }
        network.deliver_all();
        upgrade_all(&mut network);
        network.replace_provisional_boards(1);
        network.commit_with_dot(3, &[set_field(Z, "t", "b", Some(3))]);
        for device in 0..2 {
            network.deliver(device, network.log.len() - 1);
            let items = network.devices[device].boards[&Z].items(Z);
            let mut tasks = Vec::from_iter(items.map(|(_, item)| json!(item.fields)));
            tasks.sort_by_key(Value::to_string);
            assert_eq!(
                tasks,
                [json!({"a": 1}), json!({"a": 2, "b": 3})],
                "{is_one_transaction}, {first_mover}"
            );
        }
    }
}

#[test]
fn an_archive_that_cannot_translate_repairs_an_edit_after_concurrent_moves() {
    let mut network = create_released_network(&[&[X, Y, Z], &[X, Y], &[X, Z]]);
    network.make_archive(0);
    network.devices[0].has_complete_log = false;
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    network.deliver_all();
    network.commit(1, &[move_task(X, "t", Y)]);
    network.commit(2, &[move_task(X, "t", Z)]);
    (1..3).for_each(|index| network.deliver(0, index));
    // X is then neither due nor linked from Y or Z.
    network.repair(0);
    upgrade_all(&mut network);
    network.commit(1, &[set_field(Y, "t", "a", Some(2))]);
    network.deliver(0, network.log.len() - 1);
    assert_eq!(read_task(&network, 0, Z), json!({"a": 2}));
}
