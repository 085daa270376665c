//! Decoded deltas against the boards at their last epoch.

use std::collections::BTreeMap;

use super::chain::Chain;
use crate::BoardId;
use crate::codec::tests::history::get_case_count;
use crate::items::{BoardMap, Slot};
use crate::versions::{
    BoardChanges, DeltaMode, MAX_DELTA_LENGTH, OwnedKey, decode_delta, encode_plain_delta,
};

/// The slots of `board` in `boards` after `changes`.
fn apply_changes(boards: &BoardMap, board: BoardId, changes: &[BoardChanges]) -> Vec<Slot> {
    let add_key = |slot: &Slot| (OwnedKey::from(slot.key()), slot.clone());
    let mut slots =
        BTreeMap::from_iter(boards.get(&board).into_iter().flat_map(|state| state.slots().map(add_key)));
    for changes in changes.iter().filter(|changes| changes.board == board) {
        slots.extend(changes.slots.iter().map(add_key));
        changes.removed.iter().for_each(|key| _ = slots.remove(key));
    }
    slots.into_values().collect()
}

#[test]
fn a_plain_delta_gives_the_slots_of_its_last_epoch() {
    for seed in 0..get_case_count(200) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, true);
        let (request, empty) = (chain.draw_request(), BoardMap::new());
        for (mode, start) in [
            (DeltaMode::Base, chain.get_boards(request.from)),
            (DeltaMode::NoBase, chain.get_boards(request.from.midpoint(request.to))),
            (DeltaMode::Join, &empty),
        ] {
            let context = request.create_context(mode, false);
            let bytes = chain.store.assemble_delta(&context, request.from, request.to).unwrap();
            let changes = decode_delta(&context, &bytes, &empty, MAX_DELTA_LENGTH).unwrap();
            for &board in &request.boards {
                let expected = Vec::from_iter(chain.get_boards(request.to)[&board].slots().cloned());
                assert_eq!(apply_changes(start, board, &changes), expected, "{mode:?}");
            }
        }
    }
}

#[test]
fn a_relay_writes_the_plain_join_of_an_archive_from_its_boards() {
    for seed in 0..get_case_count(20) {
        let mut chain = Chain::generate(seed, true);
        let request = chain.draw_request();
        let select_board =
            |&board: &BoardId| BoardChanges::from_board(board, &chain.get_boards(request.to)[&board]);
        let bytes = encode_plain_delta(&Vec::from_iter(request.boards.iter().map(select_board)));
        let context = request.create_context(DeltaMode::Join, false);
        assert_eq!(chain.store.assemble_delta(&context, 0, request.to), Ok(bytes), "seed {seed}");
    }
}
