//! Slots that no history of this release has, but that a store can: every member is drawn by itself.

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::chain::seal_epochs;
use super::malformed::assert_mutations_are_bounded;
use super::round_trips::assert_compact_round_trip;
use crate::codec::tests::history::get_case_count;
use crate::items::limits::{MAX_ID_LENGTH, MAX_NAME_LENGTH, MAX_VALUE_LENGTH};
use crate::items::{
    Address, Birth, BoardMap, Counter, ItemIdGenerator, Location, MoveState, Register, SEALED_PREFIX, Slot,
    SlotData, StampedField, Tallies, ValueRef,
};
use crate::versions::{DeltaContext, DeltaFormat, DeltaMode, MAX_DELTA_LENGTH, VersionStore, decode_delta};
use crate::{BoardId, DeviceId, Dot, DotRange, DotSet, Stamp, WriterId};

const SCOPE: [BoardId; 3] = [BoardId(0), BoardId(77), BoardId(u64::MAX)];
const NOW_S: u64 = 1_800_000_000;
const BASE64: &str = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

/// Draws from small pools, so that members recur.
struct SlotGenerator {
    rng: ChaCha8Rng,
    stamps: Vec<Stamp>,
    /// Ascending.
    names: Vec<String>,
    texts: Vec<Vec<u8>>,
}

fn draw_text(rng: &mut ChaCha8Rng, alphabet: &str, length: usize) -> String {
    let alphabet = Vec::from_iter(alphabet.chars());
    (0..length).map(|_| alphabet.choose(rng).unwrap()).collect()
}

fn draw_number(rng: &mut ChaCha8Rng) -> i64 {
    rng.random::<i64>() >> rng.random_range(0..64)
}

fn create_writer(index: u32) -> WriterId {
    WriterId::from_ordinal(DeviceId(index / 3 * 5), WriterId::FIRST_ORDINAL + index, index.into())
}

/// The id at `index` of one of several forms.
fn draw_id(rng: &mut ChaCha8Rng, form: usize, index: usize) -> String {
    const HEX: &str = "0123456789abcdef";
    match form {
        0 => {
            let [first, second, third, fourth, last] =
                [8, 4, 3, 3, 12].map(|length| draw_text(rng, HEX, length));
            format!("{first}-{second}-4{third}-{}{fourth}-{last}", draw_text(rng, "89ab", 1))
        }
        1 => format!("t{}", index * 4 + rng.random_range(0..4)),
        2 => ItemIdGenerator::new(DeviceId(rng.random_range(0..64)))
            .generate_id(NOW_S + index as u64 * 9, rng.random()),
        3 => draw_text(rng, "0123456789ABCDEFGHJKMNPQRSTVWXYZ", 26),
        4 => draw_text(rng, BASE64, 21),
        5 => format!(
            "{:032x}/{index:03}",
            (index as u128 / 8 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
        ),
        6 => draw_text(rng, HEX, MAX_ID_LENGTH),
        _ => draw_text(rng, "ab ~é火0", index % 12),
    }
}

impl SlotGenerator {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let draw_stamp = |rng: &mut ChaCha8Rng| {
            let mut stamp = match rng.random_range(0..8) {
                0 => Stamp::from_bits(rng.random::<u64>() >> rng.random_range(0..63) | 1),
                _ => Stamp::new(NOW_S + rng.random_range(0..200), rng.random_range(0..2)),
            };
            while rng.random_bool(if stamp.has_tail() { 0.8 } else { 0.1 }) {
                stamp = stamp.follow_at(stamp.wall_s().saturating_sub(rng.random_range(0..1 << 24)));
            }
            let writer = if rng.random_bool(0.9) {
                create_writer(rng.random_range(0..14))
            } else {
                WriterId(rng.random())
            };
            let sequence = if rng.random_bool(0.9) { rng.random_range(0..50) } else { Dot::MAX_SEQUENCE };
            stamp.with_dot(Some(Dot::new(writer, sequence)))
        };
        let stamp_count = 1 << rng.random_range(0..13);
        let stamps = (0..stamp_count).map(|_| draw_stamp(&mut rng)).chain([Stamp::ZERO]).collect();
        let name_count = 1 << rng.random_range(0..10);
        let mut names = Vec::from_iter((0..name_count).map(|index| draw_text(&mut rng, "abé\0", index % 9)));
        names.push("n".repeat(MAX_NAME_LENGTH));
        names.sort_unstable();
        names.dedup();
        let draw_value = |index: usize| match index % 4 {
            0 => format!("{SEALED_PREFIX}{}", draw_text(&mut rng, BASE64, index * 3)).into(),
            1 => format!("{SEALED_PREFIX}{}", draw_text(&mut rng, "a=", index % 7)).into(),
            2 => [b"\xff", format!("{} {index}", draw_text(&mut rng, "09af", 64)).as_bytes()].concat(),
            _ => draw_text(
                &mut rng,
                "ab ,é火\n",
                if index == 3 && seed.is_multiple_of(50) { MAX_VALUE_LENGTH / 3 } else { index },
            )
            .into(),
        };
        Self { texts: (0..60).map(draw_value).collect(), rng, stamps, names }
    }

    fn draw_slot(&mut self, board: BoardId, id: &str, birth: Birth) -> Slot {
        let Self { rng, stamps, names, texts } = self;
        let draw_stamp = |rng: &mut ChaCha8Rng| *stamps.choose(rng).unwrap();
        let draw_board = |rng: &mut ChaCha8Rng| {
            if rng.random_bool(0.7) { *SCOPE.choose(rng).unwrap() } else { BoardId(draw_number(rng) as u64) }
        };
        let mut data = SlotData {
            id: id.as_bytes(),
            birth,
            is_due: rng.random(),
            is_compressed: rng.random_bool(0.1),
            ..SlotData::default()
        };
        data.incarnation =
            if rng.random_bool(0.1) { draw_stamp(rng).to_first_element() } else { Stamp::ZERO };
        let [slice_count, task_balance, supply_balance] = [(); 3].map(|()| draw_number(rng));
        data.tallies = Tallies { slice_count: slice_count as u64, task_balance, supply_balance };
        data.content.created = draw_stamp(rng);
        let key_count = *[0, 1, 1, 1, 2, 4, 60].choose(rng).unwrap();
        let mut boards =
            Vec::from_iter((0..key_count).map(|_| rng.random_bool(0.9).then(|| draw_board(rng))));
        boards.sort_unstable();
        boards.dedup();
        for board in boards {
            let (key, flags) = (Location::new(board, draw_stamp(rng)), rng.random_range(0..12));
            let has_verdict = board.is_some() && flags < 4;
            let (is_superseded, is_retracted) = (has_verdict && flags < 2, has_verdict && flags >= 2);
            data.push_stored_key(Location {
                is_superseded,
                is_retracted,
                is_settled: flags == 1 || flags == 3 || flags == 4,
                ..key
            });
        }
        if rng.random_bool(0.1) {
            let [undecided_through, lost_move, marked] =
                [(); 3].map(|()| rng.random::<bool>().then(|| draw_stamp(rng)));
            let marked_under = marked.map(|stamp| (stamp, rng.random::<bool>().then(|| draw_board(rng))));
            data.set_move_state(MoveState { undecided_through, lost_move, marked_under });
        }
        let (winner, [value_share, field_share]) = (
            Location::find_winning_address(&data.locations),
            [(); 2].map(|()| *[0.0, 0.02, 0.5, 1.0, 1.0].choose(rng).unwrap()),
        );
        for name in names.iter().map(String::as_bytes) {
            let value = match rng.random_range(0..10) {
                0 => ValueRef::Null,
                1 => ValueRef::Bool(rng.random()),
                2 => ValueRef::Int(draw_number(rng)),
                3 => ValueRef::UInt(rng.random::<u64>() | 1 << 63),
                4 => ValueRef::Float([-0.0, 0.25, f64::MAX, rng.random()].choose(rng).unwrap().to_bits()),
                _ => ValueRef::Text(
                    texts
                        .choose(rng)
                        .filter(|text| text.len() < 1000 || rng.random_bool(0.01))
                        .map_or(&[], Vec::as_slice),
                ),
            };
            let address = if rng.random() {
                winner
            } else {
                Address { stamp: draw_stamp(rng), board: draw_board(rng) }
            };
            let register = Register {
                name,
                stamp: draw_stamp(rng),
                address,
                value: rng.random_bool(value_share).then_some(value),
            };
            if rng.random_bool(field_share) {
                data.content.push(register);
            }
            if matches!(birth, Birth::Supply { .. } | Birth::Unknown) && rng.random_bool(field_share / 2.0) {
                let [initial_stamp, changed] = [(); 2].map(|()| draw_stamp(rng));
                let (sum, increase_count) =
                    (rng.random::<i128>() >> rng.random_range(0..128), draw_number(rng) as u64);
                data.counters.push(Counter {
                    name,
                    initial_stamp,
                    initial: draw_number(rng),
                    changed,
                    sum,
                    increase_count,
                });
            }
        }
        Slot::from_bytes(data.to_slot(board, &mut Vec::new()).as_bytes()).unwrap()
    }
}

pub fn put_slot(boards: &mut BoardMap, board: BoardId, slot: Slot) {
    boards.entry(board).or_default().overwrite_slot(slot);
}

/// The length of the compact join of `slots`, which round-trips.
fn measure_join(slots: impl Iterator<Item = Slot>) -> usize {
    let mut boards = BoardMap::new();
    slots.for_each(|slot| put_slot(&mut boards, SCOPE[1], slot));
    let format = DeltaFormat::Compact { cut: &DotSet::new(), lexicon: None, compresses_paths: true };
    let context = DeltaContext { boards: &SCOPE, mode: DeltaMode::Join, boards_without_base: &[], format };
    assert_compact_round_trip(&seal_epochs([&boards]), &context, (0, 0), [&boards; 2]).0
}

pub fn create_task(id: &str, value: Option<&str>) -> Slot {
    let (birth, stamp) = (Birth::Task { board: SCOPE[1], generation: 0 }, Stamp::from_seconds(NOW_S));
    let mut data = SlotData { id: id.as_bytes(), birth, ..SlotData::default() };
    data.content.created = stamp;
    data.content
        .fields
        .extend(value.map(|value| StampedField::new(b"note", stamp, ValueRef::Text(value.as_bytes()))));
    data.locations.push(Location::new(Some(SCOPE[1]), stamp));
    data.to_slot(SCOPE[1], &mut Vec::new())
}

/// Calls `visit` with the store of two epochs of arbitrary slots, the context of each mode, and the boards at both epochs.
fn visit_deltas(seeds: Range<u64>, mut visit: impl FnMut(&VersionStore, &DeltaContext<'_>, &[BoardMap; 2])) {
    for seed in seeds {
        println!("seed {seed}");
        let (mut generator, mut epochs) = (SlotGenerator::new(seed), [BoardMap::new(), BoardMap::new()]);
        let item_count = generator.rng.random_range(0..4000 / generator.names.len().max(20));
        for index in 0..item_count {
            let rng = &mut generator.rng;
            let form = if rng.random() { seed as usize % 8 } else { rng.random_range(0..8) };
            let (id, generation) = (draw_id(rng, form, index), draw_number(rng) as u32);
            for _ in 0..generator.rng.random_range(1..3) {
                let board = BoardId((draw_number(&mut generator.rng) as u64).min(u64::MAX - 2));
                let births =
                    [Birth::Unknown, Birth::Supply { generation }, Birth::Task { board, generation }];
                let birth = births[generator.rng.random_range(0..6).min(2)];
                for board in SCOPE {
                    // The slot is at no epoch, at one, at both, or has changed.
                    let [first, second] = [(); 2].map(|()| generator.draw_slot(board, &id, birth));
                    let indices = generator.rng.random_range(0..5);
                    let versions = [
                        [None, None],
                        [Some(&first), None],
                        [None, Some(&first)],
                        [Some(&first); 2],
                        [Some(&first), Some(&second)],
                    ];
                    for (boards, slot) in epochs.iter_mut().zip(versions[indices]) {
                        boards.entry(board).or_default();
                        slot.into_iter().for_each(|slot| put_slot(boards, board, slot.clone()));
                    }
                }
            }
        }
        let cut = (0..12)
            .map(|index| DotRange { writer: create_writer(index), first: 1 + index % 2, last: 45 })
            .collect();
        for mode in super::chain::MODES {
            let format = DeltaFormat::Compact { cut: &cut, lexicon: None, compresses_paths: seed % 2 == 0 };
            let context = DeltaContext { boards: &SCOPE, mode, boards_without_base: &[], format };
            visit(&seal_epochs(&epochs), &context, &epochs);
        }
    }
}

#[test]
fn arbitrary_slots_round_trip_in_every_mode() {
    visit_deltas(0..get_case_count(100), |store, context, epochs| {
        assert_compact_round_trip(store, context, (0, 1), epochs.each_ref());
    });
}

#[test]
fn changed_deltas_of_arbitrary_slots_give_an_error_or_valid_slots() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    visit_deltas(0..get_case_count(20), |store, context, epochs| {
        let bytes = store.assemble_delta(context, 0, 1).unwrap();
        assert_mutations_are_bounded(context, (&bytes, &epochs[0]), 20, &mut rng);
    });
}

/// A change to the hash needs a new protocol version, unless only the generator has changed.
#[test]
fn the_bytes_of_arbitrary_slots_are_pinned() {
    let mut hash = 0;
    visit_deltas(0..16, |store, context, _| {
        hash = xxh3_64_with_seed(&store.assemble_delta(context, 0, 1).unwrap(), hash)
    });
    assert_eq!(hash, 5386157711263608289);
}

#[test]
fn items_whose_keys_have_one_hash_are_sent_without_the_models() {
    let births = [Birth::Unknown, Birth::Task { board: BoardId(u64::MAX), generation: 0 }];
    let (mut generator, mut boards) = (SlotGenerator::new(1), BoardMap::new());
    let slots = births.map(|birth| generator.draw_slot(SCOPE[1], "t1", birth));
    assert_eq!(slots[0].key().compute_hash(), slots[1].key().compute_hash());
    slots.iter().for_each(|slot| put_slot(&mut boards, SCOPE[1], slot.clone()));
    let format = DeltaFormat::Compact { cut: &DotSet::new(), lexicon: None, compresses_paths: true };
    let context = DeltaContext { boards: &SCOPE, mode: DeltaMode::Join, boards_without_base: &[], format };
    let bytes = seal_epochs([&boards]).assemble_delta(&context, 0, 0).unwrap();
    assert_eq!(decode_delta(&context, &bytes, &BoardMap::new(), MAX_DELTA_LENGTH).unwrap()[0].slots, slots);
}

#[test]
fn ids_of_each_form_cost_about_their_entropy() {
    const COUNT: usize = 2048;
    // Random ids have 9.6 bits less, since they are sorted.
    for (form, max_bits) in [(0, 114.0), (1, 4.0), (2, 23.0), (3, 122.0), (4, 126.0), (5, 24.0)] {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let bits = measure_join((0..COUNT).map(|index| create_task(&draw_id(&mut rng, form, index), None)))
            as f64
            * 8.0;
        assert!(bits / COUNT as f64 <= max_bits, "an id of form {form} takes {} bits", bits / COUNT as f64);
    }
}

#[test]
fn a_sealed_value_costs_its_random_bits() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let key_id = draw_text(&mut rng, BASE64, 12);
    let create_task = |index: usize| {
        let [nonce, ciphertext] = [40, 160].map(|length| draw_text(&mut rng, BASE64, length));
        create_task(&format!("t{index:04}"), Some(&format!("{SEALED_PREFIX}{nonce}{key_id}{ciphertext}")))
    };
    let length = measure_join((0..1000).map(create_task));
    assert!(length <= 1000 * 152, "1,000 values with 150 random bytes take {length}");
}
