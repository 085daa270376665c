//! Forwarding records that a transfer has compressed.

use ridgesync_core::BoardId;
use serde_json::json;

use crate::network::*;

const W: BoardId = BoardId(4);
const WRITER: usize = 0;
const LATE_WRITER: usize = 1;
const RECEIVER: usize = 2;
const HOLDER: usize = 3;
const ARCHIVE: usize = 4;

/// The task `t` starts on W. `RECEIVER` and `HOLDER` store only X, and `LATE_WRITER` stores W and X.
fn create_network() -> Network {
    let mut network = Network::new(&[&[W, X, Y, Z][..], &[W, X], &[X], &[X], &[W, X, Y, Z]]);
    network.make_archive(ARCHIVE);
    network.commit(WRITER, &[create_task(W, "t", &[("a", 1)])]);
    network.deliver_until_converged();
    network
}

/// `RECEIVER` gets the last entry and its causal past as a transfer, and `HOLDER` gets them as entries.
fn deliver_last_entry(network: &mut Network) {
    let (index, length) = (network.log.len() - 1, network.log.len());
    [ARCHIVE, HOLDER].into_iter().for_each(|device| network.deliver(device, index));
    network.deliver_coalesced(RECEIVER, ARCHIVE, 0, length);
    assert!(is_compressed(network));
}

fn is_compressed(network: &Network) -> bool {
    network.devices[RECEIVER].boards[&X].slots().any(|slot| slot.parse().is_compressed)
}

#[test]
fn a_task_returns_to_a_compressed_record_without_a_repair() {
    let mut network = create_network();
    for operation in
        [move_task(W, "t", X), move_task(X, "t", Y), move_task(Y, "t", Z), set_field(Z, "t", "a", Some(2))]
    {
        network.commit(WRITER, &[operation]);
    }
    deliver_last_entry(&mut network);
    assert_eq!(network.devices[RECEIVER].boards[&X].find_departure(X, "t"), Some(Z));
    network.commit(WRITER, &[move_task(Z, "t", X)]);
    network.deliver_until_converged();
    network.assert_task("t", X, json!({"a": 2}));
    assert_eq!((is_compressed(&network), network.repair_count), (false, 0));
}

/// `HOLDER` shows the late arrival, which is later than the departure from X and has every field that left.
#[test]
fn a_compressed_record_that_withholds_an_arrival_is_repaired_in_the_same_step() {
    for has_later_move in [false, true] {
        let mut network = create_network();
        network.commit(WRITER, &[move_task(W, "t", X)]);
        network.commit(WRITER, &[move_task(X, "t", Y)]);
        let late_index = network.log.len();
        network.commit(LATE_WRITER, &[move_task(W, "t", X)]);
        network.commit(
            WRITER,
            &[if has_later_move { move_task(Y, "t", Z) } else { set_field(Y, "t", "a", Some(2)) }],
        );
        deliver_last_entry(&mut network);

        network.deliver(HOLDER, late_index);
        assert_eq!(network.devices[HOLDER].boards[&X].count_items(), 1);
        network.deliver(RECEIVER, late_index);
        assert_eq!((is_compressed(&network), network.repair_count), (false, 1));
        network.deliver(HOLDER, network.log.len() - 1);
        for device in [RECEIVER, HOLDER] {
            let state = &network.devices[device].boards[&X];
            assert_eq!(
                (state.count_items(), state.pending_tasks().count()),
                (0, usize::from(!has_later_move))
            );
        }
        network.deliver_until_converged();
        let (board, value) = if has_later_move { (Z, 1) } else { (X, 2) };
        network.assert_task("t", board, json!({"a": value}));
    }
}

#[test]
fn an_arrival_that_the_sender_lacks_is_repaired_with_the_transfer() {
    let mut network = create_network();
    network.commit(WRITER, &[move_task(W, "t", X)]);
    network.commit(WRITER, &[move_task(X, "t", Y)]);
    network.commit(LATE_WRITER, &[move_task(W, "t", X)]);
    network.deliver(RECEIVER, network.log.len() - 1);
    network.commit(WRITER, &[move_task(Y, "t", Z)]);
    network.deliver(ARCHIVE, network.log.len() - 1);
    network.deliver_coalesced(RECEIVER, ARCHIVE, 0, network.log.len());
    assert_eq!((network.devices[RECEIVER].boards[&X].count_items(), network.repair_count), (0, 1));
    assert!(network.is_deterministic(RECEIVER));
}

#[test]
fn a_repair_without_the_later_edits_leaves_a_record_compressed() {
    let mut network = create_network();
    network.commit(WRITER, &[move_task(W, "t", X)]);
    network.deliver_until_converged();
    network.commit(HOLDER, &[set_field(X, "t", "b", Some(3))]);
    network.commit(WRITER, &[move_task(X, "t", Y)]);
    network.commit(WRITER, &[set_field(Y, "t", "a", Some(2))]);
    deliver_last_entry(&mut network);
    network.repair(HOLDER);
    network.deliver(RECEIVER, network.log.len() - 1);
    assert_eq!((is_compressed(&network), network.repair_count), (true, 1));
}
