use std::cell::Cell;

use proptest::prelude::*;

use super::shared::Limits;
use super::*;
use crate::causality::DependencyGraph;
use crate::entry::RequestHash;
use crate::state::{State, StateImage};
use crate::store::{Store, Table};
use crate::{DotRange, Entry, EntryRef, MemoryStore, WriterId};

/// Each row is an author, the distance to the entry that it depends on, and a mask of boards.
fn create_entries(rows: &[(u64, usize, u8)]) -> Vec<Entry> {
    let mut entries: Vec<Entry> = Vec::new();
    for (index, &(writer, distance, board_mask)) in rows.iter().enumerate() {
        let count = entries.iter().filter(|entry| entry.dot.writer.0 == writer).count();
        let dependency = index.checked_sub(distance).map(|index| entries[index].dot);
        let request = (index % 3 == 0).then(|| RequestHash::new(&index.to_string()).to_header_dot());
        let operations = vec![index as u8; distance];
        let boards = (0..4).filter(|board| board_mask >> board & 1 == 1);
        entries.push(Entry::new(
            Dot::new(WriterId(writer), count as u32 + 1),
            Stamp::from_bits(index as u64),
            Some(&Vec::from_iter(request.into_iter().chain(dependency))),
            boards.map(|board| (BoardId(board), &operations[..])),
        ));
    }
    entries
}

fn collect_dots(entries: &[Entry]) -> DotSet {
    entries.iter().map(|entry| entry.dot).collect()
}

fn create_log(entries: &[Entry]) -> (State, MemoryStore) {
    let mut store = MemoryStore::new();
    entries.chunks(1).try_for_each(|entry| store.put_entries(entry)).unwrap();
    (State::from(StateImage { whole: collect_dots(entries), ..Default::default() }), store)
}

fn create_filter() -> BoardFilter {
    BoardFilter::new(&[BoardId(1), BoardId(2)].into_iter().collect())
}

impl History {
    fn select_entries(
        &self,
        store: &dyn StoreReader,
        dots: &DotSet,
        filter: &BoardFilter,
    ) -> Result<Vec<Entry>, StoreError> {
        Ok(self.read_entries(store, &self.list_headers(dots, filter), filter)?.expect("the log is unchanged"))
    }
}

/// Five writers in turn, each on the boards 0 and 1.
fn create_regular_entries(count: u64) -> Vec<Entry> {
    create_entries(&Vec::from_iter((0..count).map(|index| (index % 5, 1, 3))))
}

/// Counts the entries that it reads, and fails on `damaged_dot`.
struct ObservedStore<'a> {
    store: &'a MemoryStore,
    read_count: Cell<usize>,
    damaged_dot: Option<Dot>,
}

impl StoreReader for ObservedStore<'_> {
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError> {
        let dots: DotSet = ranges.iter().copied().collect();
        if self.damaged_dot.is_some_and(|dot| dots.contains(dot)) {
            return Err(StoreError::Io("the range has damaged_dot".into()));
        }
        self.read_count.set(self.read_count.get() + dots.count_dots() as usize);
        self.store.scan_entries(ranges, visit)
    }

    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.store.get_value(table, key)
    }

    fn get_removal_count(&self) -> u64 {
        self.store.get_removal_count()
    }
}

proptest! {
    #[test]
    fn a_shared_history_answers_like_the_log_whatever_it_was_asked_before(
        rows in prop::collection::vec((0..5u64, 1..9usize, 0..16u8), 90),
        requests in prop::collection::vec((0..70usize, prop_oneof![1..3usize, 1..21usize]), 1..40),
        max_bytes in prop_oneof![Just(Limits::default().max_bytes), 300..6_000usize],
        max_entry_count in prop_oneof![Just(Limits::default().max_entry_count), 1..20u32],
        whole_count in prop_oneof![Just(90), 0..90usize],
    ) {
        let entries = create_entries(&rows);
        let ((state, _), (_, store)) = (create_log(&entries[..whole_count]), create_log(&entries));
        let (shared, filter) = (SharedHistory::with_limits(Limits { max_bytes, max_entry_count }), create_filter());
        for (start, length) in requests {
            let (base, dots) = (collect_dots(&entries[..start]), collect_dots(&entries[start..][..length]));
            let mut history = shared.load(&state, &store, &dots)?;
            prop_assert!(shared.count_bytes() <= max_bytes);
            history.read_missing(&store, &dots, |_, _| true)?;
            let (mut expected, mut other_boards) = (Vec::new(), HashSet::default());
            let mut graph = DependencyGraph::default();
            store.scan_dots(&dots, &mut |entry| {
                graph.insert(entry);
                expected.extend(filter.is_touched_by(entry).then(|| entry.trim(|board| filter.contains(board))));
                other_boards.extend(entry.slices().map(|(board, _)| board).filter(|board| !filter.contains(*board)));
            })?;
            expected.sort_by_key(|entry| (entry.stamp, entry.dot));
            let heads = DotSet::from_prefixes(expected.iter().map(|entry| entry.dot)).union(&base);
            prop_assert_eq!(&history.select_entries(&store, &dots, &filter)?, &expected);
            prop_assert_eq!(History::read_scope(&store, &dots, &filter)?.select_entries(&store, &dots, &filter)?, expected);
            prop_assert_eq!(history.reduce_heads(&heads), graph.reduce_heads(&heads));
            let mut boards = HashSet::default();
            history.collect_other_boards(&dots, &filter, &mut boards, usize::MAX);
            prop_assert_eq!(boards, other_boards);
            history.shrink_to_stamps();
            let middle = &entries[start + length / 2];
            let cut = history.find_vector_before(&dots, (middle.stamp, middle.dot)).union(&base);
            prop_assert_eq!(cut, collect_dots(&entries[..start + length / 2]));
        }
    }
}

#[test]
fn a_narrow_scope_is_found_among_many_boards() {
    let create_entry = |sequence: u32| {
        let slices = [(BoardId((sequence % 500).into()), &[1][..])];
        Entry::new(Dot::new(WriterId(1), sequence), Stamp::from_bits(sequence.into()), Some(&[]), slices)
    };
    let entries = Vec::from_iter((1..=1_000).map(create_entry));
    let ((state, store), dots) = (create_log(&entries), collect_dots(&entries));
    let history = SharedHistory::default().load(&state, &store, &dots).unwrap();
    let selected = history.select_entries(&store, &dots, &create_filter()).unwrap();
    assert_eq!(Vec::from_iter(selected.iter().map(|entry| entry.dot.sequence)), [1, 2, 501, 502]);
}

#[test]
fn a_history_that_grows_by_single_entries_has_few_segments_and_rereads_each_entry_seldom() {
    let entries = create_regular_entries(1_000);
    let (state, store) = create_log(&entries);
    let (store, shared) = (
        ObservedStore { store: &store, read_count: Cell::new(0), damaged_dot: None },
        SharedHistory::default(),
    );
    for count in 1..=entries.len() {
        let history = shared.load(&state, &store, &collect_dots(&entries[..count])).unwrap();
        assert!(history.segments.len() <= 48, "{count} entries are in {} segments", history.segments.len());
    }
    assert!(store.read_count.get() <= 3 * entries.len(), "read_count is {}", store.read_count.get());
}

#[test]
fn without_room_for_bodies_a_request_reads_only_the_entries_on_its_boards() {
    let rows = Vec::from_iter((0..2_000).map(|index| (index % 5, 200, if index % 100 == 0 { 2 } else { 9 })));
    let entries = create_entries(&rows);
    let ((state, store), dots) = (create_log(&entries), collect_dots(&entries));
    let store = ObservedStore { store: &store, read_count: Cell::new(0), damaged_dot: None };
    let shared = SharedHistory::with_limits(Limits { max_bytes: 100_000, ..Limits::default() });
    shared.load(&state, &store, &dots).unwrap();
    store.read_count.set(0);
    let selected =
        shared.load(&state, &store, &dots).unwrap().select_entries(&store, &dots, &create_filter());
    assert_eq!((selected.unwrap().len(), store.read_count.get()), (20, 20));
}

#[test]
fn entries_that_were_removed_or_trimmed_after_their_listing_are_not_read() {
    let entries = create_entries(&[(0, 1, 6); 3]);
    let ((state, store), dots, filter) = (create_log(&entries), collect_dots(&entries), create_filter());
    let mut history = SharedHistory::default().load(&state, &store, &dots).unwrap();
    let whole_headers =
        Vec::from_iter(entries.iter().map(|entry| EntryHeader::for_whole_entry(entry.as_ref())));
    let trimmed_headers = history.list_headers(&dots, &filter);
    history.shrink_to_stamps();
    assert_eq!(history.read_entries(&store, &whole_headers, &filter), Ok(Some(entries.clone())));
    for entry in &entries {
        let (mut removed, mut trimmed) = (store.clone(), store.clone());
        removed.remove_entries(&[entry.dot.into()]).unwrap();
        trimmed.put_entries(&[entry.as_ref().trim(|board| board == BoardId(1))]).unwrap();
        for (store, headers) in [&removed, &trimmed]
            .into_iter()
            .flat_map(|store| [(store, &whole_headers), (store, &trimmed_headers)])
        {
            assert_eq!(history.read_entries(store, headers, &filter), Ok(None));
        }
    }
}

#[test]
fn a_history_of_stamps_uses_the_shared_bodies_and_does_not_keep_them() {
    let entries = create_regular_entries(20);
    let ((state, store), dots, filter) = (create_log(&entries), collect_dots(&entries), create_filter());
    let store = ObservedStore { store: &store, read_count: Cell::new(0), damaged_dot: None };
    let shared = SharedHistory::default();
    let mut history = shared.load(&state, &store, &dots).unwrap();
    let headers = history.list_headers(&dots, &filter);
    history.shrink_to_stamps();
    store.read_count.set(0);
    let expected = history.read_entries(&store, &headers, &filter);
    assert_eq!(store.read_count.get(), 0);
    drop(shared);
    assert_eq!(history.read_entries(&store, &headers, &filter), expected);
    assert_eq!(store.read_count.get(), entries.len());
}

#[test]
fn a_damaged_entry_fails_only_the_requests_that_span_it() {
    let entries = create_regular_entries(20);
    let (state, store) = create_log(&entries);
    let store = ObservedStore { store: &store, read_count: Cell::new(0), damaged_dot: Some(entries[3].dot) };
    let (shared, later_dots) = (SharedHistory::default(), collect_dots(&entries[10..]));
    assert!(shared.load(&state, &store, &collect_dots(&entries)).is_err());
    let history = shared.load(&state, &store, &later_dots).unwrap();
    assert_eq!(history.select_entries(&store, &later_dots, &create_filter()).unwrap().len(), 10);
}

#[test]
fn concurrent_requests_get_every_entry() {
    let entries = create_regular_entries(2_000);
    let (state, store) = create_log(&entries);
    let shared = SharedHistory::with_limits(Limits { max_bytes: 60_000, max_entry_count: 300 });
    let request_entries = |offset: usize| {
        for start in (offset..1_500).step_by(37) {
            let dots = collect_dots(&entries[start..][..500]);
            let history = shared.load(&state, &store, &dots).unwrap();
            assert_eq!(collect_dots(&history.select_entries(&store, &dots, &create_filter()).unwrap()), dots);
        }
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|index| _ = scope.spawn(move || request_entries(index * 101)))
    });
}
