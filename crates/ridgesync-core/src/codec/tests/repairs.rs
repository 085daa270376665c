//! Repairs that refer to the entries whose conflicts they repair.

use rand::Rng;
use xxhash_rust::xxh3::xxh3_64;

use super::history::{CatchUp, History, get_case_count};
use super::malformed::mutate_bytes;
use crate::codec::{Column, ColumnBits, References, StreamContext};
use crate::items::{
    BoardMap, Effect, Operation, TaskIndex, Value, ValueRef, apply_entry, build_repair, build_slices,
    parse_slice,
};
use crate::{BoardId, DeviceId, Dot, Entry, Stamp, WriterId};

const START_S: u64 = 1_800_000_000;
const TASK_COUNT: u64 = 200;

fn create_stream(sent: Vec<Entry>, references: &[Entry]) -> CatchUp {
    let references = References::Entries(references.to_vec());
    CatchUp { context: StreamContext { references, ..StreamContext::default() }, sent, ..CatchUp::default() }
}

fn is_repair(entry: &Entry) -> bool {
    let mut operations = entry.as_ref().slices().flat_map(|(_, slice)| parse_slice(slice));
    operations.any(|operation| matches!(operation.effect, Effect::Repair { .. }))
}

/// The repairs of a random history, against a random part of all its entries.
fn draw_stream(history: &mut History) -> CatchUp {
    let share = history.rng.random_range(0.1..1.0);
    let references = history.entries.iter().filter(|_| history.rng.random_bool(share));
    let references: Vec<Entry> = references.cloned().collect();
    create_stream(history.entries.iter().filter(|entry| is_repair(entry)).cloned().collect(), &references)
}

/// `entry`, with `change_effect` applied to each operation.
fn change_operations(entry: &Entry, mut change_effect: impl FnMut(&mut Effect<'_>)) -> Entry {
    let mut slices = Vec::new();
    for (board, slice) in entry.as_ref().slices() {
        let mut bytes = Vec::new();
        for mut operation in parse_slice(slice) {
            change_effect(&mut operation.effect);
            operation.write(&mut bytes);
        }
        slices.push((board, bytes));
    }
    Entry::new(entry.dot, entry.stamp, Some(&[]), slices.iter().map(|(board, slice)| (*board, &slice[..])))
}

#[test]
fn repairs_of_concurrent_histories_round_trip() {
    let mut bits = ColumnBits::new();
    for seed in 0..get_case_count(150) {
        println!("seed {seed}");
        let stream = draw_stream(&mut History::generate(seed, 200));
        stream.assert_round_trip(false, seed as usize % 3 * 100);
        stream.create_encoder(false).encode_frame_with_accounts(&stream.sent, usize::MAX, &mut bits);
    }
    // In an entry stream, only the repairs of referenced tasks have these columns.
    for column in [Column::FieldStamps, Column::Addresses] {
        assert!(bits[&column] > 1000.0, "the histories hardly exercise {column:?}");
    }
}

#[test]
fn repairs_with_unsorted_lists_or_changed_bytes_round_trip() {
    for seed in 0..get_case_count(100) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 150);
        let (mut stream, rng) = (draw_stream(&mut history), &mut history.rng);
        for entry in &mut stream.sent {
            *entry = change_operations(entry, |effect| {
                let Effect::Repair { content, locations } = effect else { return };
                match rng.random_range(0..8) {
                    0 => locations.reverse(),
                    1 => locations.extend(locations.first().copied()),
                    2 => locations.clear(),
                    3 => content.absent.reverse(),
                    4 => content.fields.extend(content.fields.first().copied()),
                    5 => content.fields.iter_mut().for_each(|field| field.value = ValueRef::Null),
                    _ => {}
                }
            });
            if rng.random_bool(0.3) {
                entry.body = mutate_bytes(&entry.body, rng).into();
            }
        }
        stream.assert_round_trip(false, 200);
    }
}

#[test]
fn changed_frames_of_repairs_fail_the_stream() {
    for seed in 0..get_case_count(40) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 150);
        let stream = draw_stream(&mut history);
        let frames = stream.encode_frames(false, 200);
        for _ in 0..20 * frames.len().min(1) {
            let (mut frames, index) = (frames.clone(), history.rng.random_range(0..frames.len()));
            frames[index] = mutate_bytes(&frames[index], &mut history.rng);
            let mut decoder = stream.create_decoder(false);
            let decoded: Vec<Entry> =
                frames.iter().map_while(|frame| decoder.decode_frame(frame).ok()).flatten().collect();
            assert!(stream.sent.starts_with(&decoded), "the checksum missed a change");
        }
    }
}

fn apply_slices(boards: &mut BoardMap, offset_s: u64, slices: &[(BoardId, Vec<u8>)]) -> Entry {
    let dot = Dot::new(WriterId::new(DeviceId(1), 1), 1);
    let slices = slices.iter().map(|(board, slice)| (*board, &slice[..]));
    let entry = Entry::new(dot, Stamp::from_seconds(START_S + offset_s), Some(&[]), slices);
    apply_entry(boards, &entry);
    entry
}

fn commit_operation(boards: &mut BoardMap, offset_s: u64, operation: Operation) -> Entry {
    let slices = build_slices(boards, &[operation], Stamp::from_seconds(START_S + offset_s)).unwrap();
    apply_slices(boards, offset_s, &slices)
}

/// An upload that edits each task twice, and the two repairs of an archive on which each task has been edited and moved.
fn create_repeated_conflicts() -> (Vec<Entry>, Vec<Entry>) {
    let get_board = |number: u64| BoardId(1_000 + number % 64);
    let draw_offset_s =
        |number: u64, day: u64| day * 86_400 + xxh3_64(&(number * 8 + day).to_le_bytes()) % 86_400;
    let set_field = |number: u64, name: &str, day: u64| Operation::Set {
        board: get_board(number),
        item: format!("t{number}"),
        fields: [(name.to_owned(), Some(Value::Int((number * day % 5) as i64)))].into(),
    };
    let mut tablet = BoardMap::new();
    for number in 0..TASK_COUNT {
        let (item, fields) = (format!("t{number}"), [("title".to_owned(), Value::from("hose"))].into());
        let create = Operation::Create { board: get_board(number), item, fields, counters: [].into() };
        commit_operation(&mut tablet, 0, create);
    }
    let (mut archive, mut upload, mut repairs) = (tablet.clone(), Vec::new(), Vec::new());
    for number in 0..TASK_COUNT {
        commit_operation(&mut archive, draw_offset_s(number, 1), set_field(number, "crew", 1));
        let (board, to) = (get_board(number), get_board(number + 1 + number * number % 61));
        let operation = Operation::Move { board, item: format!("t{number}"), to };
        commit_operation(&mut archive, draw_offset_s(number, 2), operation);
    }
    for day in [3, 4] {
        for number in 0..TASK_COUNT {
            let entry =
                commit_operation(&mut tablet, draw_offset_s(number, day), set_field(number, "status", day));
            apply_entry(&mut archive, upload.push_mut(entry));
        }
        let (mut index, boards) = (TaskIndex::new(true), archive.clone());
        index.update(&boards);
        let slots = boards.iter().flat_map(|(&board, state)| state.slots().map(move |slot| (board, slot)));
        let due_slots = slots.filter(|(_, slot)| slot.is_due()).map(|(board, slot)| (board, slot.key()));
        repairs.push(apply_slices(&mut archive, 5 * 86_400 + day, &build_repair(&boards, &index, due_slots)));
    }
    (upload, repairs)
}

#[test]
fn a_second_repair_of_a_task_repeats_no_stamp_of_the_first() {
    let (upload, repairs) = create_repeated_conflicts();
    let [first_length, total_length] = [1, 2]
        .map(|count| create_stream(repairs[..count].to_vec(), &upload).assert_round_trip(false, 0) as u64);
    println!("{first_length} B, and {total_length} B with the second repair");
    // The stamps of the concurrent edit and of the move take two bytes each.
    assert!(first_length > 4 * TASK_COUNT, "the first repair took {first_length} B");
    assert!(total_length - first_length < 2 * TASK_COUNT, "{total_length} B against {first_length} B");
}

/// Peers must compute the same probabilities on every platform. A deliberate change needs a new `PROTOCOL_VERSION`.
#[test]
fn the_wire_format_of_repairs_is_unchanged() {
    let (upload, repairs) = create_repeated_conflicts();
    assert_eq!(
        xxh3_64(&create_stream(repairs, &upload).encode_frames(false, 0).concat()),
        14_124_598_096_395_932_134
    );
}
