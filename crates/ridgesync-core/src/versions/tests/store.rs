//! Appending, expiry and truncation.

use super::chain::{Chain, append_boards};
use crate::codec::tests::history::get_case_count;
use crate::items::{BoardMap, BoardState};
use crate::versions::{DeltaMode, VersionStore, compute_board_checksum};

#[track_caller]
fn assert_stored_epochs(store: &VersionStore, chain: &Chain) {
    for epoch in store.get_epochs().unwrap() {
        for (&board, state) in chain.get_boards(epoch) {
            assert_eq!(store.build_board(board, epoch), *state, "board {board} at epoch {epoch}");
            assert_eq!(store.compute_checksum(&[board], epoch), compute_board_checksum(board, state));
            if store.get_epochs().unwrap().contains(&epoch.wrapping_sub(1)) {
                let has_changed = chain.get_boards(epoch - 1)[&board] != *state;
                assert_eq!(store.has_changed(board, epoch - 1, epoch), has_changed);
            }
        }
    }
}

#[test]
fn each_stored_epoch_has_its_boards_after_expiry_and_truncation() {
    for seed in 0..get_case_count(100) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, true);
        let (request, mut store) = (chain.draw_request(), chain.store.clone());
        store.expire_before(request.from);
        store.truncate_after(request.to);
        assert_eq!(store.get_epochs(), Some(request.from..=request.to));
        assert_stored_epochs(&store, &chain);
        for epoch in request.to + 1..chain.epochs.len() as u64 {
            append_boards(&mut store, epoch, chain.get_boards(epoch - 1), chain.get_boards(epoch));
        }
        assert_stored_epochs(&store, &chain);
        assert_stored_epochs(&chain.store, &chain);

        store.expire_before(u64::MAX);
        let last_boards = &chain.epochs.last().unwrap().1;
        assert_eq!(store.count_versions(), last_boards.values().map(BoardState::slot_count).sum::<usize>());
    }
}

#[test]
fn the_bytes_of_a_delta_do_not_depend_on_the_history_of_the_store() {
    for seed in 0..get_case_count(100) {
        println!("seed {seed}");
        let mut chain = Chain::generate(seed, true);
        let request = chain.draw_request();
        // It starts at the first epoch, has other numbers, shares no slot between epochs, and has had another branch.
        let (mut rebuilt, mut previous) = (VersionStore::default(), BoardMap::new());
        for epoch in request.from..=request.to {
            let copy_board = |state: &BoardState| BoardState::from_bytes(&state.to_bytes()).unwrap();
            let boards =
                chain.get_boards(epoch).iter().map(|(&board, state)| (board, copy_board(state))).collect();
            append_boards(&mut rebuilt, epoch * 10, &previous, &boards);
            let other_epoch = chain.draw_epoch();
            append_boards(&mut rebuilt, epoch * 10 + 1, &boards, chain.get_boards(other_epoch));
            rebuilt.truncate_after(epoch * 10);
            previous = boards;
        }
        let mut expired = chain.store.clone();
        expired.expire_before(request.from);
        for context in request.list_contexts() {
            let expected = chain.store.assemble_delta(&context, request.from, request.to).unwrap();
            assert_eq!(expired.assemble_delta(&context, request.from, request.to).unwrap(), expected);
            assert_eq!(
                rebuilt.assemble_delta(&context, request.from * 10, request.to * 10).unwrap(),
                expected
            );
        }
    }
}

#[test]
fn a_delta_outside_the_stored_epochs_is_refused() {
    let mut chain = Chain::generate(1, false);
    let (request, mut store) = (chain.draw_request(), chain.store);
    store.expire_before(1);
    store.truncate_after(2);
    let is_served =
        |mode, from, to| store.assemble_delta(&request.create_context(mode, true), from, to).is_ok();
    assert!(
        is_served(DeltaMode::Base, 1, 2)
            && is_served(DeltaMode::Base, 2, 2)
            && is_served(DeltaMode::Join, 0, 1)
    );
    for (from, to) in [(0, 2), (1, 3), (2, 1)] {
        assert!(!is_served(DeltaMode::NoBase, from, to), "from {from} to {to}");
    }
    assert!(!is_served(DeltaMode::Join, 1, 3) && !is_served(DeltaMode::Join, 0, 0));
    store.truncate_after(0);
    assert_eq!((store.get_epochs(), store.count_versions()), (None, 0));
}

#[test]
fn the_checksum_depends_on_the_slices_but_not_on_their_order() {
    for seed in 0..get_case_count(100) {
        let chain = Chain::generate(seed, false);
        for pair in chain.epochs.windows(2) {
            for (&board, state) in &chain.history.build_boards(&pair[1].0) {
                let [earlier, sealed] =
                    [0, 1].map(|index| compute_board_checksum(board, &pair[index].1[&board]));
                assert_eq!(compute_board_checksum(board, state), sealed, "seed {seed}");
                let has_changed = pair[0].1[&board].content_hash() != state.content_hash();
                assert!(!has_changed || earlier != sealed, "seed {seed}");
            }
        }
    }
}
