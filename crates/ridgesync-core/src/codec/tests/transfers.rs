//! State transfers: frames, positions, partial dictionaries, and malformed input.

use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::history::{CatchUp, History, get_case_count};
use super::malformed::mutate_bytes;
use super::streams::create_regular_catch_up;
use crate::codec::{
    DifferenceDecoder, DifferenceEncoder, DifferencePiece, PieceSplitter, SlotPosition, StreamContext,
    TransferContext, TransferDictionary, decode_bulk_piece, encode_bulk_piece,
};
use crate::items::{
    AbsentField, Address, Birth, BoardMap, Content, Difference, Effect, Location, Operation, SliceOperation,
    SlotData, SlotDifference, StampedField, TaskIndex, Value, ValueRef, apply_entry, build_repair,
    build_slices, coalesce_entries, compress_paths,
};
use crate::varint::Reader;
use crate::{BoardId, DecodeError, Dot, DotSet, Entry, Stamp};

/// What the two sides of a transfer have.
#[derive(Default)]
struct Transfer {
    context: TransferContext,
    receiver_boards: BoardMap,
    sender_boards: BoardMap,
    later_entries: Vec<Entry>,
    difference: Difference,
}

impl Transfer {
    /// A catch-up between two cuts, in which some boards are joined and others are outside the dictionary. The
    /// dictionary's cut and the sender's may be later than those of the difference.
    fn draw(history: &mut History) -> Self {
        let extend_cut = |history: &mut History, cut: &DotSet| {
            cut.union([DotSet::new(), DotSet::new(), history.draw_cut()].choose(&mut history.rng).unwrap())
        };
        let from = history.draw_cut();
        let cut = from.union(&history.draw_cut());
        let dictionary_cut = extend_cut(history, &from);
        let sender_cut = extend_cut(history, &cut.union(&dictionary_cut));
        let [sent, unsent, later_entries] =
            [cut.difference(&from), sender_cut.difference(&cut), sender_cut.difference(&dictionary_cut)]
                .map(|dots| history.select_entries(&dots).cloned().collect::<Vec<_>>());
        let (receiver_boards, sender_boards) =
            (history.build_coalesced_boards(&dictionary_cut), history.build_boards(&sender_cut));
        let mut difference = compress_paths(&coalesce_entries(&sent, &unsent, &sender_boards));
        let reference_count = *[0, 10, 100].choose(&mut history.rng).unwrap();
        let mut context = TransferContext {
            boards: history.boards.clone(),
            references: history.entries.choose_multiple(&mut history.rng, reference_count).cloned().collect(),
            lexicons: history.draw_lexicons(),
            ..Default::default()
        };
        for &board in &history.boards {
            match history.rng.random_range(0..8) {
                0 => {}
                1 => {
                    difference.retain(|(other, _)| *other != board);
                    difference.push((board, sender_boards[&board].to_difference(board).into()));
                }
                _ => context.dictionary_boards.push(board),
            }
        }
        difference.sort_by_key(|(board, _)| *board);
        Self { context, receiver_boards, sender_boards, later_entries, difference }
    }

    /// A join of `slots`, which are ascending by key, on each of `boards`.
    fn from_slots(boards: &[BoardId], slots: &[SlotData<'_>]) -> Self {
        let write_board = |&board: &BoardId| {
            let mut bytes = Vec::new();
            for change in slots.iter().cloned() {
                SlotDifference { change, ..SlotDifference::default() }.write(board, &mut bytes);
            }
            (board, bytes.into())
        };
        let context = TransferContext { boards: boards.to_vec(), ..Default::default() };
        Self { context, difference: boards.iter().map(write_board).collect(), ..Self::default() }
    }

    fn create_encoder(&self) -> DifferenceEncoder {
        let source = self.difference.clone().into_iter();
        DifferenceEncoder::new(&self.context, source, self.sender_boards.clone(), &self.later_entries)
    }

    fn encode_frames(&self, target_length: usize) -> Vec<Vec<u8>> {
        let mut encoder = self.create_encoder();
        std::iter::from_fn(|| encoder.encode_frame(target_length)).collect()
    }

    fn decode_frames(&self, frames: &[Vec<u8>]) -> Result<Vec<DifferencePiece>, DecodeError> {
        let mut decoder = DifferenceDecoder::new(&self.context, self.receiver_boards.clone());
        frames.iter().map(|frame| decoder.decode_frame(frame)).collect()
    }

    /// Asserts that `pieces` are the difference, and that each has exactly the slots between its positions.
    #[track_caller]
    fn assert_pieces(&self, pieces: &[DifferencePiece]) {
        let (expected, mut start) = (parse_slots(&self.difference), Some(SlotPosition::default()));
        for piece in pieces {
            let range = (start.expect("a piece follows the last one"), piece.next.as_ref());
            let is_in_range = |(position, _): &&(SlotPosition, SlotDifference<'_>)| {
                *position >= range.0 && range.1.is_none_or(|next| position < next)
            };
            assert_eq!(
                parse_slots(&piece.difference),
                Vec::from_iter(expected.iter().filter(is_in_range).cloned())
            );
            start = piece.next.clone();
        }
        assert_eq!(start, None);
    }

    /// Asserts that the difference round-trips, and returns its bytes.
    #[track_caller]
    fn assert_round_trip(&self, target_length: usize) -> usize {
        let frames = self.encode_frames(target_length);
        self.assert_pieces(&self.decode_frames(&frames).unwrap());
        frames.concat().len()
    }
}

fn parse_slots(difference: &Difference) -> Vec<(SlotPosition, SlotDifference<'_>)> {
    let mut slots = Vec::new();
    for (board, bytes) in difference {
        let mut reader = Reader::new(bytes);
        while !reader.is_empty() {
            let slot = SlotDifference::read(&mut reader).unwrap();
            slots.push((SlotPosition { board: *board, item: slot.change.id.to_vec() }, slot));
        }
    }
    slots
}

/// The slot of a task that was created on `board` with `stamp`.
fn create_task(id: &[u8], board: BoardId, stamp: Stamp) -> SlotData<'_> {
    let mut slot = SlotData { id, birth: Birth::Task { board, generation: 0 }, ..SlotData::default() };
    slot.content.created = stamp;
    slot.locations.push(Location::new(Some(board), stamp));
    (slot.tallies.slice_count, slot.tallies.task_balance) = (1, 1);
    slot
}

#[test]
fn differences_of_concurrent_histories_round_trip() {
    for seed in 0..get_case_count(200) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 150);
        for target_length in [0, 100, 8192, 8192] {
            Transfer::draw(&mut history).assert_round_trip(target_length);
        }
    }
}

/// Peers must compute the same probabilities on every platform. A deliberate change needs a new codec version.
#[test]
fn the_wire_format_is_unchanged() {
    let CatchUp { context: StreamContext { boards, .. }, receiver_boards, sender_boards, sent, .. } =
        create_regular_catch_up();
    let mut difference = coalesce_entries(&sent, [], &sender_boards);
    let (joined, dictionary_boards) = (boards[0], boards[1..].to_vec());
    difference[0] = (joined, sender_boards[&joined].to_difference(joined).into());
    let context = TransferContext { boards, dictionary_boards, ..Default::default() };
    let transfer = Transfer { context, receiver_boards, sender_boards, later_entries: sent, difference };
    transfer.assert_round_trip(2048);
    assert_eq!(xxhash_rust::xxh3::xxh3_64(&transfer.encode_frames(2048).concat()), 370_048_787_913_186_269);
}

#[test]
fn a_new_encoder_and_decoder_continue_after_any_frame() {
    for seed in 0..get_case_count(100) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 150);
        let (mut transfer, mut pieces) = (Transfer::draw(&mut history), Vec::new());
        loop {
            let mut encoder = transfer.create_encoder();
            let frames =
                Vec::from_iter((0..history.rng.random_range(1..3)).filter_map(|_| encoder.encode_frame(50)));
            pieces.extend(transfer.decode_frames(&frames).unwrap());
            assert_eq!(encoder.position(), pieces.last().unwrap().next.as_ref());
            let Some(next) = encoder.position() else { break };
            transfer.context.start = next.clone();
        }
        transfer.assert_pieces(&pieces);
    }
}

#[test]
fn bulk_pieces_round_trip_from_any_position() {
    for seed in 0..get_case_count(50) {
        let mut history = History::generate(seed, 150);
        let (transfer, mut pieces) = (Transfer::draw(&mut history), Vec::new());
        let mut start = Some(SlotPosition::default());
        while let Some(position) = start {
            let mut splitter = PieceSplitter::new(transfer.difference.clone().into_iter(), &position);
            let piece = splitter.take_piece(history.rng.random_range(0..2000)).unwrap();
            start = splitter.position().cloned();
            pieces.push(decode_bulk_piece(&encode_bulk_piece(&piece)).unwrap());
        }
        transfer.assert_pieces(&pieces);
    }
}

#[test]
fn changed_frames_give_an_error_or_the_same_pieces() {
    for seed in 0..get_case_count(60) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 150);
        let transfer = Transfer::draw(&mut history);
        let frames = transfer.encode_frames(400);
        let expected = transfer.decode_frames(&frames).unwrap();
        for _ in 0..40 {
            let mut frames = frames.clone();
            let frame = frames.choose_mut(&mut history.rng).unwrap();
            *frame = mutate_bytes(frame, &mut history.rng);
            assert!(transfer.decode_frames(&frames).ok().is_none_or(|pieces| pieces == expected));
        }
    }
}

#[test]
fn a_bulk_piece_with_unordered_slots_or_a_low_position_is_refused() {
    let board = BoardId(1);
    let create_piece = |ids: [&'static [u8]; 2], next: &[u8]| DifferencePiece {
        difference: Transfer::from_slots(
            &[board],
            &ids.map(|id| create_task(id, board, Stamp::from_bits(1))),
        )
        .difference,
        next: Some(SlotPosition { board, item: next.to_vec() }),
    };
    let is_accepted = |piece| decode_bulk_piece(&encode_bulk_piece(&piece)).is_ok();
    assert!(is_accepted(create_piece([b"a", b"b"], b"c")));
    assert!(!is_accepted(create_piece([b"b", b"a"], b"c")));
    assert!(!is_accepted(create_piece([b"a", b"a"], b"c")));
    assert!(!is_accepted(create_piece([b"a", b"b"], b"b")));
}

#[test]
fn ids_of_every_form_round_trip_and_cost_about_their_entropy() {
    type FormatId = fn(&mut ChaCha8Rng, usize) -> String;
    const COUNT: usize = 2_000;
    const BASE64: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    // Sorting saves log2(COUNT / e), which is 9.5 bits.
    let forms: [(FormatId, f64); 5] = [
        (|_, index| format!("task-{index}"), 2.0),
        (|rng, _| format!("DIV-{:09}", rng.random_range(0..1 << 29)), 22.0),
        (|rng, _| format!("{:032x}", rng.random::<u128>()), 121.0),
        (|rng, _| (0..21).map(|_| char::from(*BASE64.choose(rng).unwrap())).collect(), 126.0),
        (|rng, index| ["", "é", "99999999999999999999999"][index % 3].repeat(rng.random_range(0..10)), 2.0),
    ];
    for (format_id, max_bit_count) in forms {
        let ids: std::collections::BTreeSet<String> =
            (0..COUNT).map(|index| format_id(&mut rng, index)).collect();
        let slots: Vec<_> =
            ids.iter().map(|id| create_task(id.as_bytes(), BoardId(1), Stamp::from_bits(1))).collect();
        let bit_count =
            Transfer::from_slots(&[BoardId(1)], &slots).assert_round_trip(8192) as f64 * 8.0 / COUNT as f64;
        assert!(bit_count < max_bit_count, "ids such as {:?} take {bit_count} bits", ids.last());
    }
}

#[test]
fn stamps_of_any_time_round_trip() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let ids: Vec<String> = (0..3_000).map(|index| format!("{index:04}")).collect();
    let boards = [BoardId(0), BoardId(u64::MAX)];
    let mut draw_stamp = || match rng.random_range(0..3) {
        0 => Stamp::from_bits(*[0, 1, u64::MAX].choose(&mut rng).unwrap()),
        1 => Stamp::from_bits(rng.random::<u64>() >> rng.random_range(0..64)),
        _ => Stamp::from_seconds(1_800_000_000 + (rng.random::<u64>() >> rng.random_range(34..64))),
    };
    let create_slot = |id| {
        let mut slot = create_task(id, boards[0], draw_stamp());
        slot.locations.push(Location::new(Some(boards[1]), draw_stamp()));
        slot.content
            .fields
            .extend([b"a", b"b"].map(|name| StampedField::new(name, draw_stamp(), ValueRef::Null)));
        slot
    };
    Transfer::from_slots(&boards, &Vec::from_iter(ids.iter().map(String::as_bytes).map(create_slot)))
        .assert_round_trip(8192);
}

#[test]
fn slots_beyond_the_limits_of_the_models_round_trip() {
    // Each name takes about 2 kB of the models' memory, and the last slot has too many to be modelled.
    let names: Vec<String> = (0..60_000).map(|index| format!("{index:05}")).collect();
    let mut slots = Vec::new();
    for names in names[..40_000].chunks(1_000).chain([&names[40_000..]]) {
        let mut slot = create_task(names[0].as_bytes(), BoardId(1), Stamp::from_bits(7));
        let create_field = |name| StampedField::new(name, Stamp::from_bits(7), ValueRef::Bool(true));
        slot.content.fields = names.iter().map(String::as_bytes).map(create_field).collect();
        slots.push(slot);
    }
    Transfer::from_slots(&[BoardId(1), BoardId(2)], &slots).assert_round_trip(8192);
}

#[test]
fn a_returning_task_is_named_by_its_forwarding_record_on_another_board() {
    const TASK_COUNT: usize = 500;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let ids = Vec::from_iter((0..TASK_COUNT).map(|_| format!("{:032x}", rng.random::<u128>())));
    let [first, second, outside] = [1, 2, 3].map(BoardId);
    let (mut boards, mut time_s) = (BoardMap::new(), 1_800_000_000);
    let mut commit_for_each_task = |create_operation: &dyn Fn(String) -> Operation| {
        let mut entries = Vec::new();
        for id in &ids {
            time_s += rng.random_range(1..16);
            let stamp = Stamp::from_seconds(time_s);
            let slices = build_slices(&boards, &[create_operation(id.clone())], stamp).unwrap();
            let slices = slices.iter().map(|(board, slice)| (*board, &slice[..]));
            let entry = Entry::new(Dot::default(), stamp, None, slices);
            apply_entry(&mut boards, &entry);
            entries.push(entry.as_ref().trim(|board| board != outside));
        }
        (entries, boards.without(&outside))
    };
    let (fields, counters) = ([("is_done".to_owned(), Value::Bool(false))], []);
    commit_for_each_task(&|item| Operation::Create {
        board: first,
        item,
        fields: fields.clone().into(),
        counters: counters.clone().into(),
    });
    let (_, receiver_boards) =
        commit_for_each_task(&|item| Operation::Move { board: first, item, to: outside });
    let (later_entries, sender_boards) =
        commit_for_each_task(&|item| Operation::Move { board: outside, item, to: second });
    let scope = vec![first, second];
    let context = TransferContext { boards: scope.clone(), dictionary_boards: scope, ..Default::default() };
    let difference = coalesce_entries(&later_entries, [], &sender_boards);
    let transfer = Transfer { context, receiver_boards, sender_boards, later_entries, difference };
    // The index among the records has 9 bits, and the stamp of the move about 13. An id alone has 119.
    let bit_count = transfer.assert_round_trip(8192) * 8 / TASK_COUNT;
    assert!(bit_count < 28, "a task takes {bit_count} bits");
}

#[test]
fn a_task_that_the_receiver_has_moved_concurrently_is_coded_against_its_upload_and_the_repair() {
    const TASK_COUNT: usize = 200;
    let (mut rng, [other, source, own]) = (ChaCha8Rng::seed_from_u64(1), [1, 2, 3].map(BoardId));
    let ids = Vec::from_iter((0..TASK_COUNT).map(|_| format!("{:032x}", rng.random::<u128>())));
    let append_entry = |boards: &mut BoardMap, stamp, slices: Vec<(BoardId, Vec<u8>)>| {
        let entry =
            Entry::new(Dot::default(), stamp, None, slices.iter().map(|(board, slice)| (*board, &slice[..])));
        apply_entry(boards, &entry);
        entry
    };
    let mut time_s = 1_800_000_000;
    let mut commit_for_each_task = |boards: &mut BoardMap, create_operation: &dyn Fn(String) -> Operation| {
        let commit = |id: &String| {
            time_s += rng.random_range(1..1_000);
            let stamp = Stamp::from_seconds(time_s);
            let slices = build_slices(boards, &[create_operation(id.clone())], stamp).unwrap();
            append_entry(boards, stamp, slices)
        };
        Vec::from_iter(ids.iter().map(commit))
    };
    let mut receiver_boards = BoardMap::new();
    commit_for_each_task(&mut receiver_boards, &|item| Operation::Create {
        board: source,
        fields: [("code".to_owned(), Value::from(String::from_iter(item.chars().rev())))].into(),
        item,
        counters: Default::default(),
    });
    let mut sender_boards = receiver_boards.clone();
    let missed =
        commit_for_each_task(&mut sender_boards, &|item| Operation::Move { board: source, item, to: other });
    let uploaded =
        commit_for_each_task(&mut receiver_boards, &|item| Operation::Move { board: source, item, to: own });
    uploaded.iter().for_each(|entry| apply_entry(&mut sender_boards, entry));
    let keys = sender_boards[&source].slots().map(|slot| (source, slot.key()));
    let slices = build_repair(&sender_boards, &TaskIndex::new(true), keys);
    let repair = append_entry(&mut sender_boards, Stamp::from_seconds(1_900_000_000), slices);

    let scope = vec![other, source, own];
    let mut transfer = Transfer {
        context: TransferContext { boards: scope.clone(), dictionary_boards: scope, ..Default::default() },
        difference: coalesce_entries(&missed, [&repair], &sender_boards),
        later_entries: [&missed[..], std::slice::from_ref(&repair)].concat(),
        receiver_boards,
        sender_boards,
    };
    // The id and the value each have 128 bits.
    assert!(transfer.assert_round_trip(8192) * 8 / TASK_COUNT > 256);
    transfer.context.references = [uploaded, vec![repair]].concat();
    let bit_count = transfer.assert_round_trip(8192) * 8 / TASK_COUNT;
    assert!(bit_count < 24, "a task takes {bit_count} bits");
}

#[test]
fn a_task_does_not_inherit_a_minimum_version_that_the_sender_has_removed() {
    let [first, second, source] = [1, 2, 3].map(BoardId);
    let [created, minimum, moved] = [0, 1, 2].map(|time_s| Stamp::from_seconds(1_800_000_000 + time_s));
    let mut boards = BoardMap::new();
    let append_entry = |boards: &mut BoardMap, stamp, slices: Vec<(BoardId, Vec<u8>)>| {
        let entry =
            Entry::new(Dot::default(), stamp, None, slices.iter().map(|(board, slice)| (*board, &slice[..])));
        apply_entry(boards, &entry);
        entry
    };
    let (fields, counters) = ([("is_done".to_owned(), Value::Bool(false))].into(), Default::default());
    let slices = build_slices(
        &boards,
        &[Operation::Create { board: first, item: "t".into(), fields, counters }],
        created,
    );
    append_entry(&mut boards, created, slices.unwrap());

    let address = Address { stamp: Stamp::ZERO, board: source };
    let mut content = Content { created, ..Content::default() };
    content.absent.push(AbsentField { name: b"\0minimum:0000000000000003", stamp: minimum, address });
    let (birth, mut slice) = (Birth::Task { board: first, generation: 0 }, Vec::new());
    let effect = Effect::Repair { content, locations: Default::default() };
    SliceOperation {
        item: b"t",
        birth,
        incarnation: Stamp::ZERO,
        stated_count: None,
        time: None,
        field_stamps: Vec::new(),
        dot: None,
        facts: None,
        effect,
    }
    .write(&mut slice);
    append_entry(&mut boards, minimum, vec![(first, slice)]);
    assert_eq!(boards[&first].pending_tasks().count(), 1);

    let receiver_boards = boards.clone();
    let slices =
        build_slices(&boards, &[Operation::Move { board: first, item: "t".into(), to: second }], moved);
    let later_entries = vec![append_entry(&mut boards, moved, slices.unwrap())];
    let scope = vec![first, second];
    let context = TransferContext { boards: scope.clone(), dictionary_boards: scope, ..Default::default() };
    let difference = coalesce_entries(&later_entries, [], &boards);
    Transfer { context, receiver_boards, sender_boards: boards, later_entries, difference }
        .assert_round_trip(8192);
}

#[test]
fn one_pass_gives_the_difference_and_the_frames_of_two() {
    for seed in 0..get_case_count(40) {
        let mut history = History::generate(seed, 150);
        let from = history.draw_cut();
        let [cut, dictionary_cut] = [(); 2].map(|()| from.union(&history.draw_cut()));
        let sender_cut = cut.union(&dictionary_cut).union(&history.draw_cut());
        let mut entries = Vec::from_iter(history.select_entries(&sender_cut.difference(&from)).cloned());
        entries.sort_by_key(|entry| entry.stamp);
        let (run, later): (Vec<&Entry>, Vec<&Entry>) =
            entries.iter().partition(|entry| cut.contains(entry.dot));
        let sender_boards = history.build_boards(&sender_cut);
        let boards = history.boards.clone();
        let transfer = Transfer {
            context: TransferContext { dictionary_boards: boards.clone(), boards, ..Default::default() },
            difference: coalesce_entries(run, later, &sender_boards),
            later_entries: entries
                .iter()
                .filter(|entry| !dictionary_cut.contains(entry.dot))
                .cloned()
                .collect(),
            sender_boards: sender_boards.clone(),
            ..Transfer::default()
        };
        let (difference, dictionary) = TransferDictionary::with_difference(
            (&sender_boards, sender_boards.clone()),
            &Vec::from_iter(&entries),
            |dot| !cut.contains(dot),
            |dot| dictionary_cut.contains(dot),
        );
        assert_eq!(difference, transfer.difference, "seed {seed}");
        let mut encoder =
            DifferenceEncoder::with_dictionary(&transfer.context, difference.into_iter(), dictionary);
        let frames = Vec::from_iter(std::iter::from_fn(|| encoder.encode_frame(1_024)));
        assert_eq!(frames, transfer.encode_frames(1_024), "seed {seed}");
    }
}
