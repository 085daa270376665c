//! Entry streams.

use proptest::prelude::*;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng as _, SeedableRng};
use rand_chacha::ChaCha8Rng;

use xxhash_rust::xxh3::xxh3_64;

use super::history::{CatchUp, History, get_case_count};
use super::stateless::generate_arbitrary_entries;
use crate::codec::{Column, ColumnBits};
use crate::items::{BoardMap, Operation, Value, apply_entry, build_slices};
use crate::{BoardId, DeviceId, Dot, DotSet, Entry, Stamp, WriterId};

const SOURCE: BoardId = BoardId(0x0000_0512_3456_7890);
const DESTINATION: BoardId = BoardId(0x0000_0512_3456_7895);
const TITLE: &str = "Inspect the culvert below the second switchback";

#[test]
fn concurrent_histories_round_trip() {
    let mut bits = ColumnBits::new();
    for seed in 0..get_case_count(150) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 150);
        for _ in 0..6 {
            let mut catch_up = history.draw_catch_up();
            let target_length = *[0, 100, 8192].choose(&mut history.rng).unwrap();
            catch_up.assert_round_trip(true, target_length);
            catch_up.assert_round_trip(false, target_length);
            catch_up.create_encoder(true).encode_frame_with_accounts(&catch_up.sent, usize::MAX, &mut bits);
            catch_up.sent.shuffle(&mut history.rng);
            catch_up.assert_round_trip(true, target_length);
        }
    }
    for column in [Column::Priming, Column::PayloadReferences, Column::SlotVersions, Column::Dependencies] {
        assert!(bits[&column] > 1000.0, "the histories hardly exercise {column:?}");
    }
}

proptest! {
    #[test]
    fn entries_with_any_bytes_round_trip(sent in generate_arbitrary_entries(), target_length in 0..200usize) {
        CatchUp { sent, ..CatchUp::default() }.assert_round_trip(false, target_length);
    }
}

#[test]
fn entries_with_changed_bytes_round_trip() {
    for seed in 0..get_case_count(150) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 60);
        let mut sent = history.entries.clone();
        for entry in &mut sent {
            entry.body = super::malformed::mutate_bytes(&entry.body, &mut history.rng).into();
        }
        CatchUp { sent, ..CatchUp::default() }.assert_round_trip(false, 500);
    }
}

#[test]
fn a_move_between_two_of_the_receivers_boards_carries_no_fields() {
    let mut boards = BoardMap::new();
    commit(&mut boards, 1, &[create_task("t1", TITLE)]);
    let receiver_boards = boards.clone();
    let sent = vec![commit(&mut boards, 2, &[move_task("t1")]).as_ref().trim(|_| true)];
    let catch_up = create_catch_up(receiver_boards, boards, sent);
    let (with_dictionary, without) =
        (catch_up.assert_round_trip(true, 0), catch_up.assert_round_trip(false, 0));
    assert!(with_dictionary + TITLE.len() / 2 < without, "{with_dictionary} bytes against {without}");
}

#[test]
fn a_field_that_the_receiver_has_overwritten_concurrently_is_sent_in_full() {
    let mut mover_boards = BoardMap::new();
    commit(&mut mover_boards, 1, &[create_task("t1", TITLE)]);
    let mut receiver_boards = mover_boards.clone();
    let fields = [("title".to_owned(), Some(Value::from("changed")))].into();
    commit(&mut receiver_boards, 3, &[Operation::Set { board: SOURCE, item: "t1".into(), fields }]);
    let entry = commit(&mut mover_boards, 2, &[move_task("t1")]);
    let mut sender_boards = receiver_boards.clone();
    apply_entry(&mut sender_boards, &entry);
    create_catch_up(receiver_boards, sender_boards, vec![entry]).assert_round_trip(true, 0);
}

#[test]
fn a_different_dictionary_fails_the_checksum_and_ends_the_stream() {
    let [mut boards, mut other_boards] = [BoardMap::new(), BoardMap::new()];
    commit(&mut boards, 1, &[create_task("t1", TITLE)]);
    commit(&mut other_boards, 1, &[create_task("t1", "another title")]);
    let sent = vec![commit(&mut boards, 2, &[move_task("t1")])];
    let catch_up = create_catch_up(other_boards, boards, sent);
    let (frames, mut decoder) = (catch_up.encode_frames(true, 0), catch_up.create_decoder(true));
    assert!(decoder.decode_frame(&frames[0]).unwrap_err().to_string().contains("checksum"));
    assert!(decoder.decode_frame(&frames[0]).unwrap_err().to_string().contains("earlier frame"));
}

#[test]
fn one_edit_on_a_new_stream_is_short() {
    let mut boards = BoardMap::new();
    commit(&mut boards, 1, &[create_task("t1234567", TITLE)]);
    let fields = [("status".to_owned(), Some(Value::from("in progress")))].into();
    let sent =
        vec![commit(&mut boards, 2, &[Operation::Set { board: SOURCE, item: "t1234567".into(), fields }])];
    let length = CatchUp { sent, ..CatchUp::default() }.assert_round_trip(false, 0);
    assert!(length <= 60, "the edit took {length} bytes");
}

#[test]
fn a_stream_that_outgrows_its_models_round_trips() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let create_entry = |index: u64| {
        let words: Vec<String> = (0..2).map(|_| rng.random_range(0..1u64 << 16).to_string()).collect();
        let mut entry =
            commit(&mut BoardMap::new(), index, &[create_task(&format!("t{index}"), &words.join(" "))]);
        entry.dot.writer = WriterId::new(DeviceId(index as u32 / 4), 1);
        entry
    };
    let catch_up = CatchUp { sent: (1..150_000).map(create_entry).collect(), ..CatchUp::default() };
    assert!(catch_up.encode_frames(false, usize::MAX).len() > 1, "a frame has no limit on its content");
    catch_up.assert_round_trip(false, usize::MAX);
}

#[test]
fn the_largest_values_round_trip() {
    let text = "word ".repeat(crate::items::limits::MAX_VALUE_LENGTH / 5);
    let entry = commit(
        &mut BoardMap::new(),
        1,
        &[create_task("t1", &text), create_task("t2", &"x".repeat(text.len()))],
    );
    let slice = entry.as_ref().slices().next().unwrap().1;
    let oversized = Entry::new(entry.dot, entry.stamp, None, (0..5).map(|board| (BoardId(board), slice)));
    CatchUp { sent: vec![entry, oversized], ..CatchUp::default() }.assert_round_trip(false, 8192);
}

/// Slots on adjacent boards with adjacent ids once had colliding hashes, which gave the sender wrong tallies.
#[test]
fn consecutive_boards_with_consecutive_ids_round_trip() {
    create_regular_catch_up().assert_round_trip(true, 2048);
}

/// Peers must compute the same probabilities on every platform. A deliberate change needs a new
/// `PROTOCOL_VERSION`.
#[test]
fn the_wire_format_is_unchanged() {
    let frames = create_regular_catch_up().encode_frames(true, 2048);
    assert_eq!(xxh3_64(&frames.concat()), 69_251_761_552_398_152);
}

/// Edits and moves of 100 numbered tasks on each of 64 numbered boards, half of which the receiver has.
pub fn create_regular_catch_up() -> CatchUp {
    let get_board = |number: u64| BoardId(SOURCE.0 + number / 100 % 64);
    let write_text =
        |number: u64| Value::Text(format!("{} {} at {number}", &TITLE[number as usize % 9..], number % 7));
    let mut boards = BoardMap::new();
    for number in 1_000_000..1_006_400 {
        let (item, fields) = (format!("t{number}"), [("title".to_owned(), write_text(number))].into());
        commit(
            &mut boards,
            1,
            &[Operation::Create { board: get_board(number), item, fields, counters: [].into() }],
        );
    }
    let scope: Vec<BoardId> = boards.keys().copied().take(32).collect();
    let (receiver_boards, mut sent) = (boards.clone(), Vec::new());
    for index in 0..3000 {
        let number = 1_000_000 + index * 2711 % 6400;
        let (board, item) = (get_board(number), format!("t{number}"));
        let operation = match index % 3 {
            0 => {
                Operation::Set { board, item, fields: [("note".to_owned(), Some(write_text(index)))].into() }
            }
            _ => Operation::Move { board, item, to: get_board(number + 100 + index) },
        };
        let mut entry =
            commit(&mut boards, index + 2, &[operation]).as_ref().trim(|board| scope.contains(&board));
        entry.dot.writer = WriterId::new(DeviceId((index * index % 11) as u32), 1);
        sent.push(entry);
    }
    let context = crate::codec::StreamContext { from: DotSet::new(), boards: scope, ..Default::default() };
    CatchUp { context, receiver_boards, sender_boards: boards, sent, unsent: Vec::new() }
}

fn create_task(item: &str, title: &str) -> Operation {
    let fields = [("title".to_owned(), Value::from(title))].into();
    Operation::Create { board: SOURCE, item: item.into(), fields, counters: Default::default() }
}

fn move_task(item: &str) -> Operation {
    Operation::Move { board: SOURCE, item: item.into(), to: DESTINATION }
}

/// Applies `operations` as the entry with `sequence`, and returns it.
fn commit(boards: &mut BoardMap, sequence: u64, operations: &[Operation]) -> Entry {
    let stamp = Stamp::from_seconds(1_800_000_000 + sequence);
    let slices = build_slices(boards, operations, stamp).unwrap();
    let dot = Dot::new(WriterId::new(DeviceId(1234), 0x9e37_79b9), sequence as u32);
    let entry = Entry::new(dot, stamp, Some(&[]), slices.iter().map(|(board, slice)| (*board, &slice[..])));
    apply_entry(boards, &entry);
    entry
}

fn create_catch_up(receiver_boards: BoardMap, sender_boards: BoardMap, sent: Vec<Entry>) -> CatchUp {
    let context = crate::codec::StreamContext {
        from: DotSet::new(),
        boards: vec![SOURCE, DESTINATION],
        ..Default::default()
    };
    CatchUp { context, receiver_boards, sender_boards, sent, unsent: Vec::new() }
}

/// One entry for each of `lists`, by different authors.
fn build_dependent_entries(lists: impl Iterator<Item = Vec<Dot>>) -> CatchUp {
    let build_entry = |(index, dependencies): (u32, Vec<Dot>)| {
        let dot = Dot::new(WriterId::new(DeviceId(index), 1), 2);
        Entry::new(dot, Stamp::from_seconds(1_000 + u64::from(index)), Some(&dependencies), [])
    };
    CatchUp { sent: (0..).zip(lists).map(build_entry).collect(), ..CatchUp::default() }
}

#[test]
fn entries_after_many_concurrent_ones_share_their_dependencies() {
    let list_others = |author| {
        let others = (0..400).filter(|device| *device != author);
        others.map(|device| Dot::new(WriterId::new(DeviceId(device), 1), 1)).collect()
    };
    let catch_up = build_dependent_entries((0..400).map(list_others));
    catch_up.assert_round_trip(false, 1024);
    let length: usize = catch_up.encode_frames(false, 1024).iter().map(Vec::len).sum();
    assert!(length < 400 * 12, "400 entries take {length} B");
}

#[test]
fn overlapping_lists_of_dependencies_round_trip() {
    for seed in 0..get_case_count(150) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let draw_list = |_| {
            let (device_count, share) = (rng.random_range(0..30), *[0.5, 0.9, 1.0].choose(&mut rng).unwrap());
            let mut dots = Vec::from_iter((100..100 + device_count).map(|device| {
                Dot::new(WriterId::new(DeviceId(device), 1), 1 + u32::from(rng.random_bool(0.1)))
            }));
            dots.retain(|_| rng.random_bool(share));
            if rng.random_bool(0.1) {
                dots.shuffle(&mut rng);
            }
            dots
        };
        build_dependent_entries((0..40).map(draw_list)).assert_round_trip(false, 100);
    }
}
