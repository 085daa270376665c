//! Differences: their effect against that of the entries that they stand for.

use rand::seq::IndexedRandom;

use super::history::{History, apply_difference, get_case_count};
use crate::DotSet;
use crate::items::coalesce_entries;

#[test]
fn a_difference_merges_like_its_entries_with_earlier_and_later_concurrent_ones() {
    for seed in 0..get_case_count(300) {
        let mut history = History::generate(seed, 150);
        let from = history.draw_cut();
        let cut = from.union(&history.draw_cut());
        let sender_cut = cut.union([DotSet::new(), history.draw_cut()].choose(&mut history.rng).unwrap());
        let mut boards = history.build_coalesced_boards(&from);
        let [sent, unsent] = [cut.difference(&from), sender_cut.difference(&cut)];
        let sender_boards = history.build_boards(&sender_cut);
        let difference =
            coalesce_entries(history.select_entries(&sent), history.select_entries(&unsent), &sender_boards);
        let is_concurrent = |other: &&DotSet| other.intersection(&cut).is_subset(&from);
        let mut visible =
            history.cuts.iter().filter(is_concurrent).fold(from.clone(), |all, other| all.union(other));
        history.apply_entries(&mut boards, &visible.difference(&from));
        apply_difference(&mut boards, &difference);
        visible = visible.union(&cut);
        let mut expected = history.build_boards(&visible);
        for later in &history.cuts {
            for boards in [&mut boards, &mut expected] {
                history.apply_entries(boards, &later.difference(&visible));
            }
            visible = visible.union(later);
            for (actual, expected) in boards.values().zip(expected.values()) {
                assert_eq!(actual.content_hash(), expected.content_hash(), "seed {seed}");
                assert!(
                    actual.slots().map(|slot| slot.tallies()).eq(expected.slots().map(|slot| slot.tallies()))
                );
            }
        }
    }
}
