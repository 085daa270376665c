//! The outcome of each pair of concurrent operations, and of creating an id anew.

use ridgesync_core::BoardId;
use ridgesync_core::items::{Conflict, PendingTask};

use serde_json::json;

use crate::network::*;

/// Devices 0 to 4 store XY, XZ, X, Y and Z. The task `t` and the supply `s` are on X.
fn create_network() -> Network {
    let mut network = Network::new(&[&[X, Y][..], &[X, Z], &[X], &[Y], &[Z]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1)]), create_supply(X, "s", 10)]);
    network.deliver_until_converged();
    network
}

fn assert_count(network: &Network, expected: i64) {
    network.assert_item("s", X, json!({"fields": {}, "counters": {"count": expected}}));
}

#[test]
fn later_move_wins_and_both_draws_count() {
    let mut network = create_network();
    let stamp = network.commit(0, &[move_task(X, "t", Y), add_to_count(X, "s", -7)]);
    network.commit(1, &[move_task(X, "t", Z), add_to_count(X, "s", -6)]);
    network.deliver_until_converged();
    network.assert_task("t", Z, json!({"a": 1}));
    assert_count(&network, -3);
    let superseded = Conflict::SupersededMove { item: "t".into(), to: Y, stamp, winner: Some(Z) };
    let negative = Conflict::NegativeCount { item: "s".into(), counter: "count".into(), value: -3 };
    assert_eq!(network.devices[2].boards[&X].list_conflicts(X), [negative, superseded.clone()]);
    assert_eq!(network.devices[3].boards[&Y].list_conflicts(Y), [superseded]);
}

#[test]
fn later_of_move_and_delete_wins() {
    let mut network = create_network();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(2, &[delete_item(X, "t")]);
    network.deliver_until_converged();
    assert_eq!(network.find_copies("t").len(), 0);

    let mut network = create_network();
    network.commit(2, &[delete_item(X, "t")]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"a": 1}));
}

#[test]
fn edits_and_removals_follow_a_concurrent_move() {
    let mut network = create_network();
    network.commit(2, &[set_field(X, "t", "b", Some(2)), set_field(X, "t", "a", None::<i64>)]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"b": 2}));
}

#[test]
fn edits_during_a_round_trip_show_without_a_repair() {
    let mut network = create_network();
    network.commit(2, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(0, &[move_task(Y, "t", X)]);
    network.commit(2, &[set_field(X, "t", "b", Some(3))]);
    network.deliver_all();
    network.assert_task("t", X, json!({"a": 2, "b": 3}));
}

/// Asserts that `device` withholds the task `id` on `board` with the known `fields`, until `a` arrives from `source`.
#[track_caller]
fn assert_pending(
    network: &Network,
    device: usize,
    (board, id): (BoardId, &str),
    fields: &[(&str, i64)],
    source: BoardId,
) {
    let fields = fields.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    let expected = PendingTask {
        counters: Default::default(),
        fields,
        missing_fields: vec!["a".into()],
        waiting_for: vec![source],
    };
    let state = &network.devices[device].boards[&board];
    assert_eq!(state.pending_tasks().collect::<Vec<_>>(), [(id, expected)]);
    assert_eq!(state.get_item(board, id), None);
}

/// Device 2 stores only X. `a` was edited and has left for Y, and an older copy has come back through Z.
fn create_pending_task() -> Network {
    let mut network = create_network();
    network.commit(0, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_coalesced(2, 0, 0, 2);
    network.commit(1, &[move_task(X, "t", Z), set_field(Z, "t", "b", Some(3))]);
    network.commit(1, &[move_task(Z, "t", X)]);
    network.deliver(2, network.log.len() - 1);
    assert_pending(&network, 2, (X, "t"), &[("b", 3)], Y);
    network
}

#[test]
fn an_older_copy_is_pending_until_the_departed_edit_returns() {
    let mut network = create_pending_task();
    network.deliver_until_converged();
    network.assert_task("t", X, json!({"a": 2, "b": 3}));
}

#[test]
fn the_version_tag_of_a_pending_task_covers_its_missing_fields() {
    let mut network = create_network();
    let get_tag =
        |network: &Network| network.devices[2].boards[&X].get_slot(b"t").unwrap().compute_tags(X).version;
    let stale_tag = get_tag(&network);
    network.commit(0, &[set_field(X, "t", "new", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver(2, network.log.len() - 1);
    network.commit(1, &[move_task(X, "t", Z)]);
    network.commit(1, &[move_task(Z, "t", X)]);
    network.deliver(2, network.log.len() - 1);
    let (_, pending) = network.devices[2].boards[&X].pending_tasks().next().unwrap();
    assert_eq!(pending.missing_fields, ["new"]);
    assert_ne!(get_tag(&network), stale_tag);
}

#[test]
fn a_pending_task_can_be_set_moved_and_deleted() {
    let mut network = create_pending_task();
    assert_eq!(network.try_commit(2, &[create_task(X, "t", &[])]).unwrap_err().code(), "item_exists");
    network.commit(2, &[set_field(X, "t", "a", Some(4))]);
    assert_eq!(
        json!(network.devices[2].boards[&X].get_item(X, "t").unwrap().fields),
        json!({"a": 4, "b": 3})
    );

    let mut network = create_pending_task();
    network.deliver(1, 2);
    network.commit(1, &[move_task(X, "t", Z)]);
    assert_pending(&network, 1, (Z, "t"), &[("b", 3)], Y);
    network.deliver_until_converged();
    network.assert_task("t", Z, json!({"a": 2, "b": 3}));

    let mut network = create_pending_task();
    network.commit(2, &[delete_item(X, "t")]);
    network.deliver_until_converged();
    assert_eq!(network.find_copies("t").len(), 0);
}

#[test]
fn an_older_copy_is_pending_on_a_board_that_an_edit_only_passed_through() {
    let mut network = Network::new(&[&[X, Y][..], &[X, Y], &[Y]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    network.deliver_until_converged();
    network.commit(0, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(0, &[move_task(Y, "t", X)]);
    network.deliver_coalesced(2, 0, 0, 4);
    network.commit(1, &[move_task(X, "t", Y)]);
    network.deliver(2, network.log.len() - 1);
    assert_pending(&network, 2, (Y, "t"), &[], X);
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"a": 2}));
}

#[test]
fn a_device_without_the_source_board_shows_one_copy_with_both_edits() {
    let mut network = Network::new(&[&[X, Y][..], &[X, Z], &[Y, Z]]);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.deliver_until_converged();
    network.commit(0, &[move_task(X, "t", Y), set_field(Y, "t", "a", Some(1))]);
    network.commit(1, &[move_task(X, "t", Z), set_field(Z, "t", "b", Some(2))]);
    (1..3).for_each(|index| network.deliver(2, index));
    network.devices.drain(..2);
    network.assert_task("t", Z, json!({"a": 1, "b": 2}));
}

#[test]
fn a_repair_that_does_not_know_of_a_departure_from_its_winning_board_still_reaches_that_copy() {
    const W: BoardId = BoardId(4);
    let mut network = Network::new(&[&[X, Y, Z][..], &[W, Y], &[X, W], &[Y], &[Z]]);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.deliver_until_converged();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(0, &[move_task(Y, "t", Z)]);
    network.commit(2, &[move_task(X, "t", W)]);
    (2..4).for_each(|index| network.apply_entries(1, index));
    network.commit(1, &[move_task(W, "t", Y)]);
    network.deliver(2, 4);
    network.repair(2);
    network.devices.drain(..2);
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({}));
}

#[test]
fn a_departed_task_leaves_no_value_behind() {
    let mut network = create_network();
    network.commit(0, &[set_field(X, "t", "note", Some("culvert washed out"))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(2, &[set_field(X, "t", "other", Some("culvert is clear"))]);
    network.deliver_until_converged();
    let bytes = network.devices[2].boards[&X].to_bytes();
    assert!(!bytes.windows(7).any(|window| window == b"culvert"));
    assert_eq!(network.devices[2].boards[&X].find_departure(X, "t"), Some(Y));
}

#[test]
fn the_report_names_the_move_whose_branch_lost() {
    const W: BoardId = BoardId(4);
    let mut network = Network::new(&[[X, Y, Z, W]; 3]);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.deliver_until_converged();
    network.commit(0, &[move_task(X, "t", Y)]);
    let stamp = network.commit(1, &[move_task(X, "t", Z)]);
    network.commit(0, &[move_task(Y, "t", W)]);
    network.deliver(2, 3);
    network.deliver(2, 2);
    let expected = Conflict::SupersededMove { item: "t".into(), to: Z, stamp, winner: Some(W) };
    for device in 0..3 {
        network.deliver(device, 4);
        let boards = network.devices[device].boards.iter();
        let mut conflicts: Vec<_> = boards.flat_map(|(&board, state)| state.list_conflicts(board)).collect();
        conflicts.dedup();
        assert_eq!(conflicts, std::slice::from_ref(&expected));
    }
}

#[test]
fn a_move_that_beats_a_coalesced_delete_shows_the_edits_of_the_deleted_task() {
    let mut network = create_network();
    network.commit(0, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[delete_item(X, "t")]);
    network.deliver_coalesced(2, 0, 0, 2);
    network.commit(1, &[move_task(X, "t", Z)]);
    network.commit(1, &[move_task(Z, "t", X)]);
    network.deliver_all();
    network.assert_task("t", X, json!({"a": 2}));
}

#[test]
fn a_create_merges_with_a_concurrent_one_whose_task_has_moved() {
    let mut network = create_network();
    network.commit(0, &[create_task(X, "u", &[("a", 1)])]);
    network.commit(0, &[move_task(X, "u", Y)]);
    network.deliver_coalesced(2, 0, 0, 2);
    network.commit(1, &[create_task(X, "u", &[("b", 2)])]);
    network.deliver(2, network.log.len() - 1);
    assert_pending(&network, 2, (X, "u"), &[("b", 2)], Y);
    network.deliver_until_converged();
    network.assert_task("u", X, json!({"a": 1, "b": 2}));
}

#[test]
fn additions_in_the_transactions_of_concurrent_creates_all_count() {
    let mut network = create_network();
    network.commit(0, &[create_supply(X, "pump", 50), add_to_count(X, "pump", 5)]);
    network.commit(1, &[create_supply(X, "pump", 20), add_to_count(X, "pump", 3)]);
    network.deliver_until_converged();
    network.assert_item("pump", X, json!({"fields": {}, "counters": {"count": 28}}));
}

#[test]
fn a_coalesced_move_leaves_the_receivers_concurrent_edit_due() {
    let mut network = create_network();
    network.commit(2, &[set_field(X, "t", "a", Some(2))]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_coalesced(2, 0, 0, 1);
    assert!(network.devices[2].boards[&X].due_items().eq(["t"]));
}

#[test]
fn delete_beats_later_set_and_add_without_a_repair() {
    let mut network = create_network();
    network.commit(0, &[delete_item(X, "t"), delete_item(X, "s")]);
    network.commit(1, &[set_field(X, "t", "a", Some(2)), add_to_count(X, "s", 1)]);
    network.deliver_until_converged();
    assert_eq!((network.find_copies("t").len(), network.find_copies("s").len()), (0, 0));
    assert_eq!(network.repair_count, 0);
}

#[test]
fn equal_stamps_are_ordered_by_board() {
    let mut network = create_network();
    let first = network.try_commit(0, &[set_field(X, "t", "a", Some(9)), move_task(X, "t", Y)]);
    let second = network.try_commit(1, &[set_field(X, "t", "a", Some(5)), move_task(X, "t", Z)]);
    assert_eq!(first, second);
    network.deliver_until_converged();
    network.assert_task("t", Z, json!({"a": 5}));
}

#[test]
fn concurrent_creates_merge_also_after_a_delete() {
    let mut network = create_network();
    network.commit(0, &[delete_item(X, "t"), delete_item(X, "s")]);
    network.deliver_until_converged();
    for (task, supply) in [("t", "s"), ("new task", "new supply")] {
        network.commit(0, &[create_task(X, task, &[("b", 1), ("c", 1)]), create_supply(X, supply, 50)]);
        network.commit(0, &[add_to_count(X, supply, -1)]);
        network.commit(1, &[create_task(X, task, &[("c", 2)]), create_supply(X, supply, 20)]);
        network.commit(1, &[add_to_count(X, supply, -2)]);
        network.deliver_until_converged();
        network.assert_task(task, X, json!({"b": 1, "c": 2}));
        network.assert_item(supply, X, json!({"fields": {}, "counters": {"count": 17}}));
    }
}

#[test]
fn an_item_that_is_created_anew_ignores_later_writes_to_the_old_one() {
    let mut network = create_network();
    network.commit(0, &[delete_item(X, "t"), delete_item(X, "s"), create_supply(X, "s", 5)]);
    network.commit(0, &[create_task(X, "t", &[("b", 2)])]);
    network.commit(1, &[set_field(X, "t", "c", Some(3)), add_to_count(X, "s", 100)]);
    network.deliver_until_converged();
    network.assert_task("t", X, json!({"b": 2}));
    assert_count(&network, 5);
}

#[test]
fn id_created_anew_on_another_board_moves_back_without_old_values() {
    let mut network = create_network();
    network.commit(0, &[delete_item(X, "t"), delete_item(X, "s")]);
    network.commit(3, &[create_task(Y, "t", &[("b", 2)]), create_task(Y, "s", &[])]);
    network.deliver_until_converged();
    network.commit(3, &[set_field(Y, "t", "c", Some(3))]);
    network.commit(0, &[move_task(Y, "t", X), move_task(Y, "s", X)]);
    network.deliver_until_converged();
    network.assert_task("t", X, json!({"b": 2, "c": 3}));
    network.assert_task("s", X, json!({}));
}

#[test]
fn create_of_a_moved_id_is_refused_or_keeps_both_tasks() {
    let mut network = create_network();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    assert_eq!(network.try_commit(0, &[create_task(X, "t", &[])]).unwrap_err().code(), "item_exists");
    network.commit(2, &[create_task(X, "t", &[("b", 2)])]);
    network.deliver_until_converged();
    let copies = network.find_copies("t");
    assert_eq!(json!([copies[&X].fields, copies[&Y].fields]), json!([{"b": 2}, {"a": 1}]));
}

#[test]
fn a_move_onto_another_task_with_the_same_id_is_refused() {
    let mut network = create_network();
    network.commit(3, &[create_task(Y, "t", &[("b", 2)])]);
    network.deliver_until_converged();
    assert_eq!(network.try_commit(0, &[move_task(X, "t", Y)]).unwrap_err().code(), "item_exists");
}

#[test]
fn two_items_with_one_id_on_one_board_both_stay() {
    let mut network = create_network();
    network.commit(3, &[create_supply(Y, "t", 12)]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    let state = network.devices[3].boards[&Y].clone();
    let [Conflict::DuplicateId { item, original }] = &state.list_conflicts(Y)[..] else {
        panic!("{state:?}")
    };
    assert_eq!((&item[..2], item.len(), &original[..]), ("t~", 10, "t"));
    network.assert_item("t", Y, json!({"fields": {}, "counters": {"count": 12}}));
    let ids: Vec<_> = state.items(Y).map(|(id, _)| id).collect();
    assert!(state.slots_after(ids[0]).map(|slot| slot.id()).eq([ids[1]]));
    assert_eq!(state.slots_after(ids[1]).count(), 0);

    network.commit(3, &[set_field(Y, item, "b", Some(2))]);
    network.deliver_until_converged();
    network.assert_task(item, Y, json!({"a": 1, "b": 2}));
    network.commit(0, &[move_task(Y, item, X)]);
    network.deliver_until_converged();
    assert_eq!(json!(network.find_copies("t")[&X].fields), json!({"a": 1, "b": 2}));
    assert_eq!(network.devices[3].boards[&Y].list_conflicts(Y), []);
}

#[test]
fn a_losing_copy_is_pending_while_the_winner_is_on_a_board_that_is_not_stored() {
    const W: BoardId = BoardId(4);
    let mut network = Network::new(&[&[X, Y, Z][..], &[X, W], &[W, Y]]);
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    network.deliver_until_converged();
    network.commit(1, &[move_task(X, "t", W)]);
    network.deliver(2, 1);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(0, &[move_task(Y, "t", Z)]);
    network.deliver(2, 3);
    let expected = PendingTask {
        counters: Default::default(),
        fields: [("a".into(), 1.into())].into(),
        missing_fields: vec![],
        waiting_for: vec![Y],
    };
    assert_eq!(network.devices[2].boards[&W].pending_tasks().collect::<Vec<_>>(), [("t", expected)]);
    network.commit(2, &[move_task(W, "t", Y)]);
    assert!(network.devices[2].boards[&Y].get_item(Y, "t").is_some());
    network.deliver_until_converged();
    network.assert_task("t", Y, json!({"a": 1}));
}

#[test]
fn concurrent_overflow_saturates_and_stays_exact() {
    let mut network = create_network();
    (0..3).for_each(|device| _ = network.commit(device, &[add_to_count(X, "s", i64::MAX - 10)]));
    network.deliver_until_converged();
    assert_count(&network, i64::MAX);
    assert_eq!(network.try_commit(0, &[add_to_count(X, "s", 1)]).unwrap_err().code(), "limit_exceeded");
    (0..3).for_each(|_| _ = network.commit(0, &[add_to_count(X, "s", 10 - i64::MAX)]));
    network.deliver_until_converged();
    assert_count(&network, 10);
}

#[test]
fn a_repair_that_lacks_an_edit_makes_no_slot_due_after_a_complete_one() {
    let mut network = Network::new(&[&[X, Y][..], &[X], &[X]]);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.deliver_all();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(1, &[set_field(X, "t", "a", Some(1))]);
    network.deliver(1, 1);
    network.commit(2, &[set_field(X, "t", "b", Some(2))]);
    network.apply_entries(0, 2);
    network.deliver(0, 3);
    network.repair(1);
    network.deliver_until_converged();
    assert_eq!(network.repair_count, 2);
    network.assert_task("t", Y, json!({"a": 1, "b": 2}));
}

#[test]
fn large_stranded_values_are_divided_among_repairs() {
    const EDIT_COUNT: usize = 24;
    let mut network = Network::new(&[[X, Y]; EDIT_COUNT + 1]);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.deliver_all();
    for editor in 1..=EDIT_COUNT {
        network
            .commit(editor, &[set_field(X, "t", &editor.to_string(), Some("x".repeat(256 << 10).as_str()))]);
    }
    network.commit(0, &[move_task(X, "t", Y)]);
    (1..=EDIT_COUNT).for_each(|index| network.apply_entries(0, index));
    network.deliver(0, EDIT_COUNT);
    assert_eq!(network.devices[0].boards[&Y].get_item(Y, "t").unwrap().fields.len(), EDIT_COUNT);
    assert!(network.log.iter().flat_map(|entry| &entry.slices).all(|(_, slice)| slice.len() < 5 << 20));
}

/// The destinations of the lost moves that `device` lists.
fn list_lost_destinations(network: &Network, device: usize) -> Vec<BoardId> {
    let lost_moves = list_lost_moves(&network.devices[device].boards);
    let destinations = lost_moves.iter().filter_map(|(_, conflict)| match conflict {
        Conflict::SupersededMove { to, .. } => Some(*to),
        _ => None,
    });
    std::collections::BTreeSet::from_iter(destinations).into_iter().collect()
}

#[test]
fn a_move_back_to_the_source_is_reported_when_it_loses() {
    let mut network = create_network();
    network.commit(0, &[move_task(X, "t", Y)]);
    network.commit(0, &[move_task(Y, "t", X)]);
    (0..2).for_each(|value| _ = network.commit(1, &[set_field(X, "t", "a", Some(value))]));
    network.commit(1, &[move_task(X, "t", Z)]);
    network.deliver_until_converged();
    (0..3).for_each(|device| assert_eq!(list_lost_destinations(&network, device).first(), Some(&X)));
}

#[test]
fn a_lost_move_stays_listed_when_a_third_concurrent_move_arrives() {
    const W: BoardId = BoardId(4);
    for (third, expected) in [(W, &[Y, Z][..]), (Z, &[Y])] {
        let mut network = Network::new(&[&[X, Y, Z, W][..], &[X, Y], &[X, Z], &[X, third], &[X]]);
        network.make_archive(0);
        network.commit(0, &[create_task(X, "t", &[])]);
        network.deliver_until_converged();
        for (device, to) in [(1, Y), (2, Z), (3, third)] {
            network.commit(device, &[move_task(X, "t", to)]);
            network.deliver(0, network.log.len() - 1);
        }
        assert!(network.try_converge_through_archive());
        [0, 4].into_iter().for_each(|device| assert_eq!(list_lost_destinations(&network, device), expected));
    }
}

#[test]
fn a_lost_move_is_closed_on_a_device_that_shows_the_task_beyond_the_winning_board() {
    const W: BoardId = BoardId(4);
    let mut network = Network::new(&[&[X, Y, Z, W][..], &[X, W], &[X, Y]]);
    network.make_archive(0);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.deliver_until_converged();
    network.commit(2, &[move_task(X, "t", Y)]);
    network.commit(0, &[move_task(X, "t", Z)]);
    network.deliver(0, 1);
    assert!(network.try_converge_through_archive());
    assert_eq!(list_lost_destinations(&network, 1), [Y]);
    network.commit(0, &[move_task(Z, "t", W)]);
    assert!(network.try_converge_through_archive());
    (0..2).for_each(|device| assert_eq!(list_lost_destinations(&network, device), []));
}

#[test]
fn a_mark_ends_the_report_of_a_later_lost_move_to_its_board() {
    let mut network = Network::new(&[&[X, Y, Z][..], &[X, Y, Z], &[X, Y, Z], &[Y, Z]]);
    network.make_archive(0);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_until_converged();
    for (device, board, to) in [(1, Y, X), (2, Y, Z), (2, Z, X), (3, Y, Z), (3, Z, Y)] {
        network.commit(device, &[move_task(board, "t", to)]);
    }
    for index in [5, 2, 4] {
        network.deliver(0, index);
        network.repair(0);
    }
    network.deliver(3, network.log.len() - 1);
    assert_eq!(list_lost_destinations(&network, 3), []);
    assert!(network.try_converge_through_archive());
    assert_eq!(list_lost_destinations(&network, 3), list_lost_destinations(&network, 0));
}

/// An archive and three tablets store `boards`, and the task `t` is on X.
fn create_movers(boards: &[BoardId]) -> Network {
    let mut network = Network::new(&[boards; 4]);
    network.make_archive(0);
    network.commit(0, &[create_task(X, "t", &[])]);
    network.deliver_until_converged();
    network
}

#[test]
fn an_archive_alone_reports_a_move_back_to_the_source_that_precedes_the_winner() {
    let mut network = create_movers(&[X, Y, Z]);
    for (device, board, to) in [(1, X, Y), (1, Y, X), (2, X, Z)] {
        network.commit(device, &[move_task(board, "t", to)]);
        network.deliver(0, network.log.len() - 1);
    }
    network.repair(0);
    assert_eq!(list_lost_destinations(&network, 0), [X]);
}

#[test]
fn a_mark_is_retracted_when_a_departure_names_its_move() {
    const W: BoardId = BoardId(4);
    let mut network = create_movers(&[X, Y, Z, W]);
    for (device, board, to) in [(1, X, Y), (1, Y, W), (2, X, Z)] {
        network.commit(device, &[move_task(board, "t", to)]);
    }
    [1, 3].into_iter().for_each(|index| network.deliver(0, index));
    assert_eq!(list_lost_destinations(&network, 0), [Y]);
    [X, Y, W].iter().for_each(|board| _ = network.devices[3].boards.remove(board));
    assert!(network.try_converge_through_archive());
    (0..4).for_each(|device| assert_eq!(list_lost_destinations(&network, device), [W]));
}

#[test]
fn a_move_that_arrives_after_its_departure_has_not_lost() {
    let mut network = create_movers(&[X, Y, Z]);
    network.commit(1, &[move_task(X, "t", Y)]);
    network.commit(1, &[move_task(Y, "t", Z)]);
    let state = replay_entries([2, 1].map(|index| &network.log[index]), Y);
    assert!(state.slots().all(|slot| !slot.parse().needs_verdict(Y)));
}

#[test]
fn a_mark_stays_when_an_edit_reaches_the_losing_board() {
    let mut network = create_movers(&[X, Y, Z]);
    network.commit(1, &[move_task(X, "t", Y)]);
    network.commit(2, &[move_task(X, "t", Z)]);
    (1..3).for_each(|index| network.deliver(0, index));
    network.commit(1, &[set_field(Y, "t", "a", Some(1))]);
    network.deliver_until_converged();
    (0..4).for_each(|device| assert_eq!(list_lost_destinations(&network, device), [Y]));
}

#[test]
fn a_transfer_ends_the_move_that_a_receiver_with_a_concurrent_edit_shows() {
    let mut network = create_movers(&[X, Y, Z]);
    network.commit(0, &[move_task(X, "t", Y)]);
    network.deliver_all();
    network.commit(1, &[set_field(Y, "t", "a", Some(1))]);
    network.commit(0, &[move_task(Y, "t", Z)]);
    network.deliver_coalesced(1, 0, 0, 1);
    network.repair(1);
    assert_eq!(list_lost_destinations(&network, 1), []);
}
