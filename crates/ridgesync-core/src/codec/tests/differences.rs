//! Differences: their encoding, and their effect against that of the entries that they stand for.

use rand::seq::IndexedRandom;

use super::history::{CatchUp, History, apply_difference, get_case_count};
use crate::codec::{EntryEncoder, SenderDictionary, StreamContext};
use crate::items::{Difference, SlotData, SlotDifference, StampedField, ValueRef, coalesce_entries};
use crate::varint::Reader;
use crate::{BoardId, DecodeError, DotSet, Stamp};

/// A coalesced step between two cuts of a history.
pub struct Step {
    catch_up: CatchUp,
    cut: DotSet,
    pub difference: Difference,
}

impl Step {
    pub fn draw(history: &mut History) -> Self {
        let from = history.draw_cut();
        let cut = from.union(&history.draw_cut());
        let sender_cut = cut.union([DotSet::new(), history.draw_cut()].choose(&mut history.rng).unwrap());
        let [sent, unsent] = [cut.difference(&from), sender_cut.difference(&cut)]
            .map(|dots| history.select_entries(&dots).cloned().collect::<Vec<_>>());
        let (receiver_boards, sender_boards) =
            (history.build_coalesced_boards(&from), history.build_boards(&sender_cut));
        let difference = coalesce_entries(&sent, &unsent, &sender_boards);
        let context = StreamContext { from, boards: history.boards.clone() };
        Self { catch_up: CatchUp { context, receiver_boards, sender_boards, sent, unsent }, cut, difference }
    }

    pub fn encode_frames(&self, target_length: usize) -> Vec<Vec<u8>> {
        let CatchUp { context, sender_boards: boards, sent, unsent, .. } = &self.catch_up;
        let mut encoder = EntryEncoder::new(context, Some(SenderDictionary { boards, sent, unsent }));
        encoder.start_difference(&self.difference, sent.len());
        let (entry_counts, frames): (Vec<usize>, _) =
            std::iter::from_fn(|| encoder.encode_difference_frame(target_length, None)).unzip();
        assert_eq!(entry_counts.iter().sum::<usize>(), sent.len());
        frames
    }

    /// Whether `frames` decode to the difference.
    pub fn decode_frames(&self, frames: &[Vec<u8>]) -> Result<bool, DecodeError> {
        let mut decoder = self.catch_up.create_decoder(true);
        let decoded = frames.iter().try_fold(None, |_, frame| decoder.decode_difference_frame(frame))?;
        Ok(decoded.is_some_and(|decoded| parse_slots(&decoded) == parse_slots(&self.difference)))
    }
}

fn parse_slots(difference: &Difference) -> Vec<(BoardId, SlotDifference<'_>)> {
    let mut slots = Vec::new();
    for (board, bytes) in difference {
        let mut reader = Reader::new(bytes);
        while !reader.is_empty() {
            slots.push((*board, SlotDifference::read(&mut reader).unwrap()));
        }
    }
    slots.sort_by_key(|(board, slot)| (*board, slot.change.key()));
    slots
}

#[test]
fn differences_of_concurrent_histories_round_trip() {
    for seed in 0..get_case_count(150) {
        let mut history = History::generate(seed, 150);
        for target_length in [0, 100, 8192, 8192] {
            let step = Step::draw(&mut history);
            assert_eq!(step.decode_frames(&step.encode_frames(target_length)), Ok(true), "seed {seed}");
        }
    }
}

#[test]
fn a_difference_merges_like_its_entries_with_earlier_and_later_concurrent_ones() {
    for seed in 0..get_case_count(300) {
        let mut history = History::generate(seed, 150);
        let Step { catch_up, cut, difference } = Step::draw(&mut history);
        let (mut boards, from) = (catch_up.receiver_boards, catch_up.context.from);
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

#[test]
fn slots_beyond_the_limits_of_the_models_round_trip() {
    let board = BoardId(1);
    // Each name takes about 2 kB of the models' memory, and the last slot has too many to be modelled.
    let names: Vec<String> = (0..60_000).map(|index| format!("{index:05}")).collect();
    let mut bytes = Vec::new();
    for names in names[..40_000].chunks(1_000).chain([&names[40_000..]]) {
        let mut change = SlotData { id: names[0].as_bytes(), ..SlotData::default() };
        let create_field = |name| StampedField::new(name, Stamp(7), ValueRef::Bool(true));
        change.content.fields = names.iter().map(String::as_bytes).map(create_field).collect();
        SlotDifference { change, ..SlotDifference::default() }.write(board, &mut bytes);
    }
    let context = StreamContext { from: DotSet::new(), boards: vec![board] };
    let catch_up = CatchUp { context, ..CatchUp::default() };
    let step = Step { catch_up, cut: DotSet::new(), difference: vec![(board, bytes.into())] };
    assert_eq!(step.decode_frames(&step.encode_frames(8192)), Ok(true));
}
