//! Compares every method with a `BTreeSet`, for operands that have unrelated writer tables.

use std::collections::BTreeSet;

use proptest::prelude::*;

use super::table::MAX_POSITION;
use super::*;
use crate::codec::{decode_dot_set, encode_dot_set};

const MAX_LENGTH: u32 = 6;

fn create_writer(device: u32, index: u32) -> WriterId {
    // The first three have no ordinal, like the writers of released versions.
    WriterId::from_run(DeviceId(device), u64::from(index) * 0x5800_0001)
}

fn list_writers() -> impl Iterator<Item = WriterId> {
    (0..3).flat_map(|device| (0..8).map(move |index| create_writer(device, index)))
}

/// Tables that share most rows, as the successive tables of a replica do, or few.
fn generate_table() -> impl Strategy<Value = WriterTable> {
    let count = prop_oneof![6 => Just(3), 2 => Just(0), 2 => 1..=MAX_LENGTH];
    let unrelated = prop::collection::vec(count, 24);
    let prefix =
        (0..=8usize).prop_map(|length| (0..24).map(|index| 3 * u32::from(index % 8 < length)).collect());
    prop_oneof![unrelated, prefix].prop_map(|counts: Vec<u32>| {
        let dots = list_writers().zip(counts).map(|(writer, count)| Dot::new(writer, count));
        WriterTable::EMPTY.insert_prefixes(dots.filter(|dot| dot.is_valid())).unwrap()
    })
}

fn generate_set() -> impl Strategy<Value = (DotSet, BTreeSet<Dot>)> {
    let prefix_mask =
        prop_oneof![4 => Just(0b111u8), 1 => (0..=MAX_LENGTH).prop_map(|length| (1 << length) - 1)];
    let any_mask = prop_oneof![prefix_mask.clone(), 0..1u8 << MAX_LENGTH];
    let masks =
        prop_oneof![prop::collection::vec(prefix_mask, 0..=24), prop::collection::vec(any_mask, 0..=24)];
    (masks, generate_table()).prop_map(|(masks, table)| {
        let list_dots = |(writer, mask): (WriterId, u8)| {
            (0..MAX_LENGTH).filter(move |bit| mask >> bit & 1 == 1).map(move |bit| Dot::new(writer, bit + 1))
        };
        let dots: BTreeSet<Dot> = list_writers().zip(masks).flat_map(list_dots).collect();
        (DotSet::from_iter(dots.iter().copied()).convert_to(&table).into_owned(), dots)
    })
}

/// Checks each query of `set` against `dots`, and against the set of `dots` that has no table.
fn assert_equal(set: &DotSet, dots: impl IntoIterator<Item = Dot>) {
    let dots = BTreeSet::from_iter(dots);
    let plain = DotSet::from_iter(dots.iter().copied());
    assert_eq!(Vec::from_iter(set.iter()), Vec::from_iter(dots.iter().copied()));
    assert_eq!(set.list_ranges(), plain.list_ranges());
    assert_eq!((set, set.compute_hash()), (&plain, plain.compute_hash()));
    assert_eq!((set.count_dots(), set.is_empty()), (dots.len() as u64, dots.is_empty()));
    assert_eq!(set.count_ranges(), plain.ranges().count());
    assert_eq!(set.is_vector(), plain.ranges().all(|range| range.first == 1));
    for dot in
        list_writers().flat_map(|writer| (0..=MAX_LENGTH + 1).map(move |sequence| Dot::new(writer, sequence)))
    {
        assert_eq!(set.contains(dot), dots.contains(&dot), "{dot}");
        assert_eq!(set.find_range(dot), plain.find_range(dot), "{dot}");
    }
    for device in (0..4).map(DeviceId) {
        let own = Vec::from_iter(dots.iter().copied().filter(|dot| dot.writer.device() == device));
        assert_eq!(set.count_by_device().get_count(device), own.len() as u64);
        assert_eq!(set.get_device(device).get_last_dot(), own.last().copied());
        assert_eq!(Vec::from_iter(set.select_device(device).iter()), own);
        assert_eq!(set.compute_bucket_hashes()[get_bucket(device)], DotSet::from_iter(own).compute_hash());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn operations_match_a_btree_set((left, left_dots) in generate_set(), (right, right_dots) in generate_set()) {
        assert_equal(&left, left_dots.iter().copied());
        assert_equal(&left.share_table(&right), left_dots.iter().copied());
        assert_equal(&left.union(&right), left_dots.union(&right_dots).copied());
        assert_equal(&left.intersection(&right), left_dots.intersection(&right_dots).copied());
        assert_equal(&left.difference(&right), left_dots.difference(&right_dots).copied());
        prop_assert_eq!(left.is_subset(&right), left_dots.is_subset(&right_dots));
        prop_assert!(left.intersection(&right).is_subset(&right.union(&DotSet::new())));
        prop_assert_eq!(left.clone().insert_all(&right), !right_dots.is_subset(&left_dots));
        prop_assert_eq!(left == right, left_dots == right_dots);
        prop_assert_eq!(left.compute_hash() == right.compute_hash(), left_dots == right_dots);
    }

    #[test]
    fn selections_match_a_btree_set((set, dots) in generate_set(), counts in [0..30u64, 0..30, 0..30], index in 0..9u32) {
        let list_device_dots = |device| dots.iter().copied().filter(move |dot| dot.writer.device() == device);
        let counts: DeviceCounts = (0..).map(DeviceId).zip(counts).collect();
        let prefixes = counts.iter().flat_map(|(device, count)| list_device_dots(device).take(count as usize));
        assert_equal(&set.select_prefix(&counts), prefixes);
        assert_equal(&set.filter_devices(|device| device == DeviceId(1)), list_device_dots(DeviceId(1)));
        let writer = create_writer(1, index);
        assert_equal(&set.filter_ranges(|range| range.writer < writer), dots.range(..Dot::new(writer, 0)).copied());
        let from_writer = set.get_device(DeviceId(1)).list_ranges_from(writer).collect();
        assert_equal(&from_writer, list_device_dots(DeviceId(1)).filter(|dot| dot.writer >= writer));
        let groups = Vec::from_iter(set.split_ranges(Dot::new(writer, 2), 5).map(DotSet::from_iter));
        prop_assert!(groups.iter().rev().skip(1).all(|group| group.count_dots() == 5));
        prop_assert!(groups.iter().flat_map(DotSet::iter).eq(dots.range(Dot::new(writer, 2)..).copied()));
    }

    #[test]
    fn encodings_do_not_depend_on_tables((set, dots) in generate_set(), (reference, reference_dots) in generate_set()) {
        let bytes = encode_dot_set(&set, &reference);
        let [plain, plain_reference] = [&dots, &reference_dots].map(|dots| DotSet::from_iter(dots.iter().copied()));
        prop_assert_eq!(&bytes, &encode_dot_set(&plain, &plain_reference));
        assert_equal(&decode_dot_set(&bytes, &reference).unwrap(), dots);
        prop_assert_eq!(postcard::to_stdvec(&set), postcard::to_stdvec(&plain));
    }

    #[test]
    fn a_set_is_stored_against_any_table((set, dots) in generate_set(), table in generate_table()) {
        let bytes = table.use_for_serde(|| postcard::to_stdvec(&set)).unwrap();
        assert_equal(&table.use_for_serde(|| postcard::from_bytes(&bytes)).unwrap(), dots);
    }

    #[test]
    fn extensions_give_one_table_singly_and_together(sets in prop::collection::vec(generate_set(), 1..5)) {
        let (mut table, mut extensions) = (WriterTable::default(), Vec::new());
        for (set, dots) in sets {
            extensions.extend(table.find_extension(&set));
            let set = set.convert_to(&table).into_owned();
            table = table.extend(&extensions[extensions.len().saturating_sub(1)..]).unwrap();
            assert_equal(&set.convert_to(&table), dots);
        }
        let loaded = WriterTable::EMPTY.extend(&extensions).unwrap();
        prop_assert_eq!((loaded.get_hash(), loaded.count_writers()), (table.get_hash(), table.count_writers()));
        for writer in list_writers() {
            let [expected, actual] = [&table, &loaded].map(|table| table.get_device(writer.device()).locate_writer(writer));
            prop_assert_eq!(actual, expected);
        }
    }
}

#[test]
fn a_cut_of_many_runs_has_one_span_and_one_plain_range_per_device() {
    let list_runs = |device| (0..200).map(move |index| Dot::new(create_writer(device, index), 1 + index % 7));
    let plain = DotSet::from_prefixes((0..50).flat_map(list_runs));
    let table = WriterTable::EMPTY.extend(&[WriterTable::EMPTY.find_extension(&plain).unwrap()]).unwrap();
    let cut = plain.convert_to(&table);
    assert_eq!((cut.spans.len(), cut.plain.len(), cut.count_ranges()), (50, 50, 10_000));
    assert!(table.find_extension(&cut).is_none());

    let older =
        cut.select_prefix(&cut.count_by_device().iter().map(|(device, count)| (device, count / 2)).collect());
    let bytes = encode_dot_set(&older, &cut);
    let decoded = decode_dot_set(&bytes, &cut).unwrap();
    assert!(bytes.len() < 100, "the prefixes of 50 devices take {} bytes", bytes.len());
    assert_eq!((decoded.spans.len(), decoded.plain.len(), decoded.table.is_same(&table)), (50, 0, true));
}

#[test]
fn writers_beyond_the_last_position_stay_plain() {
    let lengths = [MAX_POSITION - 2, Dot::MAX_SEQUENCE, 1, 2, 1, 1];
    let plain = DotSet::from_prefixes(
        (0..).zip(lengths).map(|(index, length)| Dot::new(create_writer(0, index), length)),
    );
    let table = WriterTable::EMPTY.extend(&[WriterTable::EMPTY.find_extension(&plain).unwrap()]).unwrap();
    let cut = plain.convert_to(&table);
    assert_eq!((table.count_writers(), table.count_dots()), (3, MAX_POSITION.into()));
    assert_eq!(cut.list_ranges(), plain.list_ranges());
    assert_eq!(decode_dot_set(&encode_dot_set(&cut, &DotSet::new()), &DotSet::new()), Ok(plain.clone()));
}
