//! Restarts add writers for good. They must not add to the cost of a cut, and no disk may reuse a dot.

use std::collections::BTreeSet;

use ridgesync_core::items::Operation;
use ridgesync_core::local::run_meeting_over;
use ridgesync_core::store::{Store, StoreReader, Table};
use ridgesync_core::{
    BoardId, Delivery, DeviceId, Dot, DotSet, Entry, MemoryStore, Replica, ReplicaConfig, Stamp, Time,
    WriterId,
};

const DEVICE_COUNT: u32 = 50;
const DAY_S: u64 = 86_400;
const NOW: Time = Time { wall_s: 1_800_000_000, monotonic_ms: 0 };

fn open_replica(store: MemoryStore, seed: u64) -> Replica<MemoryStore> {
    Replica::open(ReplicaConfig::new(DeviceId(0), false, seed), store).unwrap()
}

fn ingest(replica: &mut Replica<MemoryStore>, delivery: Delivery, now: Time) {
    replica.ingest(delivery, now).unwrap();
    while replica.advance(now).unwrap() {}
    replica.flush().unwrap();
}

fn create_board(replica: &mut Replica<MemoryStore>) -> BoardId {
    let board = replica.create_board("board").unwrap();
    replica.flush().unwrap();
    board
}

fn commit_item(replica: &mut Replica<MemoryStore>, board: BoardId, item: &str) -> Dot {
    let create = serde_json::json!([{"op": "create", "board": board, "item": item}]);
    let dot = replica.commit(&serde_json::from_value::<Vec<Operation>>(create).unwrap(), None, NOW).unwrap();
    replica.flush().unwrap();
    dot
}

fn read_entries(replica: &Replica<MemoryStore>) -> Vec<Entry> {
    let mut entries = Vec::new();
    replica
        .store()
        .scan_dots(replica.view().visible_cut(), &mut |entry| entries.push(entry.to_entry()))
        .unwrap();
    entries
}

/// The length of the rows of the state, apart from those of the writer table.
fn measure_state(replica: &mut Replica<MemoryStore>) -> usize {
    replica.save().unwrap();
    replica.flush().unwrap();
    let mut length = 0;
    let mut add_row =
        |key: &[u8], value: &[u8]| length += if key.starts_with(b"writers") { 0 } else { value.len() };
    replica.store().scan_table(Table::State, &mut add_row).unwrap();
    length
}

/// Gives each other device one run a day with `create_writer(device, day)`, and restarts the tablet every day. Returns
/// the bytes of its visible cut in memory and of its stored state, on day 20 and on day 120.
fn run_season(create_writer: impl Fn(DeviceId, u32) -> WriterId) -> [(usize, usize); 2] {
    let mut replica = open_replica(MemoryStore::new(), 0);
    let (mut expected, mut sizes) = (BTreeSet::new(), Vec::new());
    for day in 1..=120 {
        let now = Time { wall_s: NOW.wall_s + u64::from(day) * DAY_S, ..NOW };
        let writers = (1..=DEVICE_COUNT).map(|device| create_writer(DeviceId(device), day));
        let dots =
            writers.flat_map(|writer| (1..=1 + day % 3).map(move |sequence| Dot::new(writer, sequence)));
        let create_entry =
            |dot: Dot| Entry::new(dot, Stamp::new(now.wall_s, dot.sequence.into()), Some(&[]), []);
        expected.extend(dots.clone());
        ingest(&mut replica, Delivery::NeededEntries(dots.map(create_entry).collect()), now);
        ingest(&mut replica, Delivery::Archived(expected.iter().copied().collect()), now);
        replica.maintain(now).unwrap();
        replica.flush().unwrap();
        replica = open_replica(replica.into_store(), day.into());
        let view = replica.view();
        assert!(view.visible_cut().iter().eq(expected.iter().copied()), "the visible cut on day {day}");
        assert_eq!(view.archived_cut(), view.visible_cut(), "day {day}");
        if day == 20 || day == 120 {
            sizes.push((view.visible_cut().get_memory_usage(), measure_state(&mut replica)));
        }
    }
    [sizes[0], sizes[1]]
}

fn scramble(device: DeviceId, day: u32) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&device.0.to_le_bytes(), day.into())
}

#[test]
fn the_state_on_day_120_is_as_large_as_on_day_20() {
    let [early, late] = run_season(|device, day| {
        WriterId::from_ordinal(device, WriterId::FIRST_ORDINAL + day, scramble(device, day))
    });
    assert!(late.0 <= 64 * DEVICE_COUNT as usize, "the cut takes {} bytes", late.0);
    assert!(late.1 <= early.1 * 5 / 4, "the state grew from {} to {} bytes", early.1, late.1);
}

#[test]
fn writers_without_ordinals_also_enter_the_table() {
    let [_, late] = run_season(|device, day| WriterId::new(device, scramble(device, day) as u32));
    assert!(late.0 <= 64 * DEVICE_COUNT as usize, "the cut takes {} bytes", late.0);
}

#[test]
fn the_runs_of_a_device_sort_by_age() {
    let mut replica = open_replica(MemoryStore::new(), 0);
    let (board, mut dots) = (create_board(&mut replica), Vec::new());
    for seed in 1..=40 {
        replica = open_replica(replica.into_store(), seed);
        // A run without a commit takes no ordinal.
        dots.extend((0..seed % 3).map(|index| commit_item(&mut replica, board, &format!("{seed}-{index}"))));
    }
    assert_eq!(Vec::from_iter(replica.view().visible_cut().iter()), dots);
    let ordinals = BTreeSet::from_iter(dots.iter().map(|dot| dot.writer.ordinal()));
    assert_eq!(Vec::from_iter(ordinals), Vec::from_iter((WriterId::FIRST_ORDINAL..).take(27)));
}

#[test]
fn a_restored_disk_reuses_no_dot_and_writes_after_the_runs_that_return() {
    let mut original = open_replica(MemoryStore::new(), 0);
    let board = create_board(&mut original);
    commit_item(&mut original, board, "first");
    let backup = original.store().clone();
    let mut lost = Vec::new();
    for seed in 1..=3 {
        original = open_replica(original.into_store(), seed);
        lost.push(commit_item(&mut original, board, &format!("lost-{seed}")));
    }
    let mut restored = open_replica(backup, 4);
    let forked = commit_item(&mut restored, board, "forked");
    assert_eq!(forked.writer.ordinal(), lost[0].writer.ordinal());
    assert_ne!(forked.writer, lost[0].writer);

    ingest(&mut restored, Delivery::NeededEntries(read_entries(&original)), NOW);
    let next = commit_item(&mut restored, board, "next");
    assert_eq!((next.writer.ordinal(), next.sequence), (lost[2].writer.ordinal() + 1, 1));
    assert_eq!(commit_item(&mut restored, board, "last"), Dot { sequence: 2, ..next });
    assert_eq!(restored.view().get_board(board).unwrap().items(board).count(), 7);
}

#[test]
fn a_device_keeps_writing_after_its_last_ordinal() {
    let mut replica = open_replica(MemoryStore::new(), 0);
    let board = create_board(&mut replica);
    let last = Dot::new(WriterId::from_ordinal(DeviceId(0), WriterId::MAX_ORDINAL, 1), 1);
    ingest(&mut replica, Delivery::Archived(DotSet::from_iter([last])), NOW);
    let mut writers = BTreeSet::from([last.writer]);
    for seed in 1..=20 {
        replica = open_replica(replica.into_store(), seed);
        let [first, second] =
            ["a", "b"].map(|name| commit_item(&mut replica, board, &format!("{name}{seed}")));
        assert_eq!((first.writer.device(), second), (DeviceId(0), Dot { sequence: 2, ..first }));
        assert!(writers.insert(first.writer), "{first} repeats a writer");
    }
}

#[test]
fn ids_of_released_versions_keep_their_text_and_sort_first() {
    let released: Dot = "7ffffffff-3".parse().unwrap();
    let successor = WriterId::create_successor(DeviceId(7), Some(released.writer), 0);
    assert_eq!((released.writer.device(), released.to_string()), (DeviceId(7), "7ffffffff-3".to_owned()));
    assert_eq!((successor.device(), successor.ordinal()), (DeviceId(7), WriterId::FIRST_ORDINAL));
    assert!(released.writer < successor && successor < WriterId::new(DeviceId(8), 0));
    assert_eq!(Dot::new(successor, 1).to_string().parse(), Ok(Dot::new(successor, 1)));
}

#[test]
fn an_empty_board_that_was_left_keeps_no_cut_past_retention() {
    let measure_after_leaves = |leave_count| {
        let mut replica = open_replica(MemoryStore::new(), 0);
        let dots = (1..=DEVICE_COUNT).map(|device| Dot::new(WriterId::new(DeviceId(device), 1), 1));
        let entries = dots.clone().map(|dot| Entry::new(dot, Stamp::from_bits(1), Some(&[]), []));
        ingest(&mut replica, Delivery::NeededEntries(entries.collect()), NOW);
        ingest(&mut replica, Delivery::Archived(dots.clone().collect()), NOW);
        let boards = [create_board(&mut replica)];
        replica.change_replica_set(&[], &boards[..leave_count]).unwrap();
        replica.compact(NOW).unwrap();
        ingest(&mut replica, Delivery::Archived(dots.collect()), NOW);
        measure_state(&mut replica)
    };
    let (kept_length, left_length) = (measure_after_leaves(0), measure_after_leaves(1));
    assert!(left_length < kept_length + DEVICE_COUNT as usize, "{left_length} B against {kept_length} B");
}

#[test]
fn a_new_tablet_gets_a_cut_that_is_longer_than_a_link_window() {
    let mut archive =
        Replica::open(ReplicaConfig::new(DeviceId(1_000), true, 0), MemoryStore::new()).unwrap();
    let list_runs = |device| {
        (0..100).map(move |day| {
            WriterId::from_ordinal(device, WriterId::FIRST_ORDINAL + day, scramble(device, day))
        })
    };
    let writers = (1..=400).map(DeviceId).flat_map(list_runs);
    let entries = writers.map(|writer| Entry::new(Dot::new(writer, 1), Stamp::from_bits(1), Some(&[]), []));
    ingest(&mut archive, Delivery::NeededEntries(entries.collect()), NOW);
    // The 40,000 nonces take 130 kB.
    let mut tablet = open_replica(MemoryStore::new(), 0);
    let window_count = (1..=6).find(|&seed| {
        tablet = open_replica(tablet.store().clone(), seed);
        let mut free_length = 40_000;
        let cut_link = |bytes: &mut Vec<u8>| {
            bytes.truncate(free_length);
            free_length -= bytes.len();
        };
        run_meeting_over(&mut tablet, &mut archive, false, NOW, cut_link).unwrap()
    });
    assert!(matches!(window_count, Some(4 | 5)), "window_count {window_count:?}");
    assert_eq!(tablet.view().archived_cut(), archive.view().visible_cut());
}
