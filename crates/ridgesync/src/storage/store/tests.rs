//! The store against an in-memory model, and against damaged files.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use ridgesync_core::{Dot, DotSet, Stamp, WriterId};
use tempfile::{TempDir, tempdir};

use super::block::Block;
use super::recent::CommitRecord;
use super::*;

const DEVICE: DeviceId = DeviceId(0);
const WRITER_COUNT: u64 = 40;
const TABLES: [Table; 3] = [Table::State, Table::Boards, Table::Requests];

#[derive(Clone, Debug, Default, PartialEq)]
struct Model {
    entries: BTreeMap<Dot, Entry>,
    values: BTreeMap<(Table, Vec<u8>), Vec<u8>>,
}

impl Model {
    fn read(store: &DiskStore) -> Result<Self, StoreError> {
        let entries = scan(store, &list_all_ranges())?.into_iter().map(|entry| (entry.dot, entry)).collect();
        let mut values = BTreeMap::new();
        for table in TABLES {
            store.scan_table(table, &mut |key, value| {
                drop(values.insert((table, key.to_vec()), value.to_vec()))
            })?;
        }
        Ok(Self { entries, values })
    }

    fn select(&self, dots: &DotSet) -> Vec<Entry> {
        self.entries.values().filter(|entry| dots.contains(entry.dot)).cloned().collect()
    }

    /// Makes the same random write to the model and to `store`.
    fn write_randomly(&mut self, store: &mut DiskStore, random: &mut StdRng) {
        let (table, key) = (TABLES[random.random_range(0..3)], vec![random.random_range(0..20)]);
        match random.random_range(0..20) {
            0..10 => {
                let max_length = [20, 300, 300, 3000][random.random_range(0..4)];
                let dots = generate_dots(random);
                let entries: Vec<_> = dots
                    .iter()
                    .map(|dot| build_entry(dot, random.random(), random.random_range(1..max_length)))
                    .collect();
                store.put_entries(&entries).unwrap();
                self.entries.extend(entries.into_iter().map(|entry| (entry.dot, entry)));
            }
            10..13 => {
                let dots = generate_dots(random);
                store.remove_entries(&dots.list_ranges()).unwrap();
                self.entries.retain(|&dot, _| !dots.contains(dot));
            }
            13..17 => {
                let value = vec![random.random(); random.random_range(0..6000)];
                store.put_value(table, &key, Some(&value)).unwrap();
                self.values.insert((table, key), value);
            }
            17..19 => {
                store.put_value(table, &key, None).unwrap();
                self.values.remove(&(table, key));
            }
            _ => {
                store.clear_table(table).unwrap();
                self.values.retain(|(other_table, _), _| *other_table != table);
            }
        }
    }
}

fn build_entry(dot: Dot, stamp: u64, length: usize) -> Entry {
    let body: Vec<u8> = (stamp | 1).to_le_bytes().into_iter().cycle().take(length).collect();
    Entry { dot, stamp: Stamp::from_bits(stamp), body: body.into() }
}

fn generate_dots(random: &mut StdRng) -> DotSet {
    let max_span = [1, 4, 300][random.random_range(0..3)];
    let generate_range = |random: &mut StdRng| {
        let (writer, first) = (WriterId(random.random_range(0..WRITER_COUNT)), random.random_range(1..300));
        DotRange { writer, first, last: first + random.random_range(0..max_span) }
    };
    (0..random.random_range(1..30)).map(|_| generate_range(random)).collect()
}

fn list_all_ranges() -> Vec<DotRange> {
    (0..WRITER_COUNT).map(|writer| DotRange::up_to(Dot::new(WriterId(writer), Dot::MAX_SEQUENCE))).collect()
}

fn scan(reader: &dyn StoreReader, ranges: &[DotRange]) -> Result<Vec<Entry>, StoreError> {
    let mut entries = Vec::new();
    reader.scan_entries(ranges, &mut |entry| entries.push(entry.to_entry()))?;
    Ok(entries)
}

fn open_store(directory: &TempDir) -> DiskStore {
    DiskStore::open(directory.path(), DEVICE).unwrap()
}

fn get_database_path(directory: &TempDir) -> std::path::PathBuf {
    directory.path().join(STORE_DIRECTORY_NAME).join(DATABASE_FILE_NAME)
}

#[test]
fn random_operations_match_the_model() {
    for seed in 0..3 {
        let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let mut store = open_store(&directory);
        let (mut staged, mut committed) = (Model::default(), Model::default());
        for step in 0..250 {
            staged.write_randomly(&mut store, &mut random);
            let dots = generate_dots(&mut random);
            assert!(
                scan(&store, &dots.list_ranges()).unwrap() == staged.select(&dots),
                "seed {seed}, step {step}"
            );
            assert!(
                scan(&store.reader(), &dots.list_ranges()).unwrap() == committed.select(&dots),
                "seed {seed}"
            );
            match random.random_range(0..20) {
                0..10 => {
                    store.commit().unwrap();
                    committed = staged.clone();
                    if random.random_bool(0.1) {
                        store.merge_recent_entries().unwrap();
                    }
                    continue;
                }
                10 => store.roll_back(),
                11 => {
                    drop(store);
                    store = open_store(&directory);
                }
                _ => continue,
            }
            staged = committed.clone();
            assert!(Model::read(&store).unwrap() == committed, "seed {seed}, step {step}");
        }
        store.check_integrity().unwrap();
    }
}

#[test]
fn scattered_writes_keep_the_replay_bounded() {
    let directory = tempdir().unwrap();
    let mut store = open_store(&directory);
    let dots = |sequence| (1..=2000).map(move |device| Dot::new(WriterId(device << 32), sequence));
    for sequence in 1..=60 {
        store.put_entries(&dots(sequence).map(|dot| build_entry(dot, 7, 100)).collect::<Vec<_>>()).unwrap();
        store.commit().unwrap();
        assert!(store.get_replay_length() < 6 << 20, "{} bytes to replay", store.get_replay_length());
    }
    drop(store);
    assert_eq!(
        scan(&open_store(&directory), &DotSet::from_prefixes(dots(60)).list_ranges()).unwrap().len(),
        120_000
    );
}

#[test]
fn continuous_large_commits_keep_the_write_ahead_log_bounded() {
    let directory = tempdir().unwrap();
    let mut store = open_store(&directory);
    let entries: Vec<_> =
        (1..=6000).map(|sequence| build_entry(Dot::new(WriterId(1), sequence), 0, 10_000)).collect();
    for entries in entries.chunks(200) {
        store.put_entries(entries).and_then(|()| store.commit()).unwrap();
        let log_length = fs::metadata(get_database_path(&directory).with_extension("db-wal")).unwrap().len();
        assert!(log_length < 16 << 20, "log_length {log_length}");
    }
    drop(store);
    assert!(scan(&open_store(&directory), &[DotRange::up_to(entries[5999].dot)]).unwrap() == entries);
}

#[test]
fn concurrent_scans_miss_nothing_while_entries_move() {
    let directory = tempdir().unwrap();
    let mut store = open_store(&directory);
    let (reader, is_finished) = (store.reader(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut previous_count = 0;
            while !is_finished.load(Ordering::Relaxed) {
                let entries = scan(&reader, &list_all_ranges()).unwrap();
                assert!(entries.is_sorted_by(|left, right| left.dot < right.dot));
                let dots: DotSet = entries.iter().map(|entry| entry.dot).collect();
                assert!(dots.is_vector() && entries.len() >= previous_count);
                previous_count = entries.len();
            }
        });
        for sequence in 1..200 {
            let dots = (0..WRITER_COUNT).map(|writer| Dot::new(WriterId(writer), sequence));
            store.put_entries(&dots.map(|dot| build_entry(dot, 3, 200)).collect::<Vec<_>>()).unwrap();
            store.commit().unwrap();
            if sequence % 7 == 0 {
                store.merge_recent_entries().unwrap();
            }
        }
        is_finished.store(true, Ordering::Relaxed);
    });
}

#[test]
fn a_damaged_run_is_reported_until_its_range_is_removed() {
    let directory = tempdir().unwrap();
    let mut store = open_store(&directory);
    let entries: Vec<_> =
        (1..4).map(|writer| build_entry(Dot::new(WriterId(writer), 1), writer << 40, 64)).collect();
    store.put_entries(&entries).unwrap();
    store.commit().unwrap();
    store.merge_recent_entries().unwrap();
    drop(store);
    let mut bytes = fs::read(get_database_path(&directory)).unwrap();
    while let Some(index) = bytes.windows(64).position(|window| window == entries[1].body) {
        bytes[index + 9] ^= 1;
    }
    fs::write(get_database_path(&directory), bytes).unwrap();

    let mut store = open_store(&directory);
    let damaged_range = DotRange::from(entries[1].dot);
    assert_eq!(scan(&store, &[entries[2].dot.into()]).unwrap(), entries[2..]);
    // Rewriting the block must neither drop the run silently nor give it a valid checksum.
    store.remove_entries(&[entries[0].dot.into()]).unwrap();
    assert_eq!(scan(&store, &list_all_ranges()), Err(StoreError::DamagedEntries(damaged_range)));
    store.remove_entries(&[damaged_range]).unwrap();
    assert_eq!(scan(&store, &list_all_ranges()).unwrap(), entries[2..]);
}

/// A power loss during a commit leaves any subset of its sectors in the write-ahead log.
#[test]
fn a_torn_commit_is_whole_or_absent() {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (mut store, mut model) = (open_store(&directory), Model::default());
    let read_file = |extension| fs::read(get_database_path(&directory).with_extension(extension)).unwrap();
    for _ in 0..40 {
        // A copy that a running checkpoint overtakes is a state that no crash leaves, since the next commit can reuse the log.
        store.writer.borrow_mut().checkpointer.wait_for_thread();
        let (old_model, database, old_log) = (model.clone(), read_file("db"), read_file("db-wal"));
        (0..3).for_each(|_| model.write_randomly(&mut store, &mut random));
        store.commit().unwrap();
        let mut log = read_file("db-wal");
        let keep_probability = [0.5, 0.99, 1.0][random.random_range(0..3)];
        for (index, sector) in
            log.chunks_mut(512).enumerate().filter(|_| !random.random_bool(keep_probability))
        {
            (index * 512..)
                .zip(sector)
                .for_each(|(offset, byte)| *byte = old_log.get(offset).copied().unwrap_or(0));
        }
        let crashed = tempdir().unwrap();
        fs::create_dir(crashed.path().join(STORE_DIRECTORY_NAME)).unwrap();
        fs::write(get_database_path(&crashed), database).unwrap();
        fs::write(get_database_path(&crashed).with_extension("db-wal"), log).unwrap();
        let recovered = Model::read(&open_store(&crashed)).unwrap();
        assert!(recovered == model || (recovered == old_model && keep_probability < 1.0));
    }
}

#[test]
fn a_value_that_exceeds_one_row_is_split_and_joined_in_order() {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let mut model = Model::default();
    for (key, length) in [(1, 1_900_001), (2, 400_000), (1, 600_001), (3, 0)] {
        let (mut store, value) =
            (open_store(&directory), Vec::from_iter((0..length).map(|_| random.random::<u8>())));
        store.put_value(Table::Boards, &[key], Some(&value)).unwrap();
        store.commit().unwrap();
        assert!(store.get_value(Table::Boards, &[key]).unwrap().as_ref() == Some(&value));
        model.values.insert((Table::Boards, vec![key]), value);
        assert!(Model::read(&store).unwrap() == model);
    }
    let connection = Connection::open(get_database_path(&directory)).unwrap();
    assert_eq!(connection.query_row("SELECT count(*) FROM pairs", [], |row| row.get(0)), Ok(4 + 2 + 1));
}

#[cfg(target_os = "linux")]
#[test]
fn deallocating_free_pages_frees_their_space_and_keeps_the_content() {
    use std::os::unix::fs::MetadataExt;

    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (mut store, mut model) = (open_store(&directory), Model::default());
    for _ in 0..5 {
        for value in [Some(&vec![1; 6 << 20][..]), None] {
            store.put_value(Table::Journal, b"large", value).unwrap();
            (0..3).for_each(|_| model.write_randomly(&mut store, &mut random));
            store.commit().unwrap();
        }
        store.deallocate_free_pages().unwrap();
        let metadata = fs::metadata(get_database_path(&directory)).unwrap();
        let free_bytes = store.reader().measure_usage().unwrap().free_bytes;
        assert!(metadata.blocks() * 512 <= metadata.len() - free_bytes / 2 + (64 << 10));
        store.check_integrity().unwrap();
    }
    drop(store);
    assert!(Model::read(&open_store(&directory)).unwrap() == model);
}

#[test]
fn the_usage_follows_commits_roll_backs_and_restarts() {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (mut store, mut model) = (open_store(&directory), Model::default());
    for index in 0..60 {
        let mut staged = model.clone();
        (0..5).for_each(|_| staged.write_randomly(&mut store, &mut random));
        if index % 4 == 0 {
            store.roll_back();
        } else {
            store.commit().unwrap();
            model = staged;
        }
        if index % 7 == 0 {
            drop(store);
            store = open_store(&directory);
        }
        let sum_lengths = |is_board| {
            let values = model.values.iter().filter(|((table, _), _)| (*table == Table::Boards) == is_board);
            values.map(|(_, value)| value.len() as u64).sum::<u64>()
        };
        let usage = store.reader().measure_usage().unwrap();
        assert_eq!(
            [usage.board_bytes, usage.other_pair_bytes],
            [true, false].map(sum_lengths),
            "index {index}"
        );
    }
}

#[test]
fn overlapping_reads_do_not_keep_the_write_ahead_log_from_restarting() {
    let directory = tempdir().unwrap();
    let (mut store, is_finished) = (open_store(&directory), AtomicBool::new(false));
    let dot = Dot::new(WriterId(1), 1);
    store.put_entries(&[Entry { dot, stamp: Stamp::default(), body: vec![0; 64 << 10].into() }]).unwrap();
    store.commit().unwrap();
    let (reader, log_path) = (store.reader(), get_database_path(&directory).with_file_name(LOG_FILE_NAME));
    let mut max_length = 0;
    std::thread::scope(|scope| {
        for index in 0..4 {
            let (reader, is_finished) = (&reader, &is_finished);
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    let duration = std::time::Duration::from_millis(100 + 17 * index);
                    reader.scan_entries(&[dot.into()], &mut |_| std::thread::sleep(duration)).unwrap();
                }
            });
        }
        for index in 0..80 {
            store.put_value(Table::Journal, b"large", Some(&vec![index; 1 << 20])).unwrap();
            store.commit().unwrap();
            max_length = max_length.max(fs::metadata(&log_path).unwrap().len());
        }
        is_finished.store(true, Ordering::Relaxed);
    });
    assert!(max_length < 32 << 20, "the write-ahead log has reached {max_length} bytes");
}

#[test]
fn a_newer_format_is_refused_and_left_unchanged() {
    let directory = tempdir().unwrap();
    drop(open_store(&directory));
    let path = get_database_path(&directory);
    Connection::open(&path).unwrap().pragma_update(None, "user_version", 9 << 16 | 9).unwrap();
    let bytes = fs::read(&path).unwrap();
    let error = DiskStore::open(directory.path(), DEVICE).err().unwrap();
    assert!(matches!(error, Error::UnsupportedFormat { found: 9, .. }), "{error}");
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn the_first_commit_raises_an_older_format_version() {
    let directory = tempdir().unwrap();
    drop(open_store(&directory));
    let connection = Connection::open(get_database_path(&directory)).unwrap();
    connection.pragma_update(None, "user_version", 2 << 16 | 2).unwrap();
    let mut store = open_store(&directory);
    assert_eq!(database::read_format_version(&connection).ok(), Some(Some(2)));
    store.put_value(Table::Baselines, b"key", Some(b"value")).unwrap();
    store.commit().unwrap();
    assert_eq!(database::read_format_version(&connection).ok(), Some(Some(STORE_FORMAT_VERSION)));
}

#[test]
fn mutated_files_never_give_a_wrong_answer() {
    run_mutation_campaign(1, 400);
}

#[test]
#[ignore = "takes several minutes"]
fn mutated_files_never_give_a_wrong_answer_in_a_long_campaign() {
    (2..42).into_par_iter().for_each(|seed| run_mutation_campaign(seed, 2500));
}

#[test]
fn a_damaged_root_page_hides_no_entry_from_a_salvage() {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (mut store, mut model) = (open_store(&directory), Model::default());
    while model.entries.len() < 1500 {
        model.write_randomly(&mut store, &mut random);
        store.commit().unwrap();
    }
    store.merge_recent_entries().unwrap();
    let mut commit_entry = |store: &mut DiskStore, sequence, length| {
        let entry = build_entry(Dot::new(WriterId(sequence as u64 % WRITER_COUNT), sequence), 5, length);
        store.put_entries(std::slice::from_ref(&entry)).unwrap();
        store.commit().unwrap();
        model.entries.insert(entry.dot, entry);
    };
    (1000..1030).for_each(|sequence| commit_entry(&mut store, sequence, 5000));
    drop(store);
    // The last commit is only in the write-ahead log.
    let mut store = open_store(&directory);
    commit_entry(&mut store, 1030, 10);
    let path = get_database_path(&directory);
    for root_offset in [4096, 3 * 4096] {
        let (copy, mut bytes) = (tempdir().unwrap(), fs::read(&path).unwrap());
        assert_eq!(bytes[root_offset], 5, "the root at {root_offset} is not an interior page");
        bytes[root_offset..][..4096].fill(0);
        fs::write(copy.path().join(DATABASE_FILE_NAME), bytes).unwrap();
        fs::copy(path.with_file_name(LOG_FILE_NAME), copy.path().join(LOG_FILE_NAME)).unwrap();
        let mut lacking = model.entries.clone();
        let remove_entries = |entries: Vec<Entry>| {
            lacking.retain(|_, entry| !entries.contains(entry));
            Ok(())
        };
        DamagedStore::open(copy.path()).unwrap().scan_entries(remove_entries).unwrap();
        assert_eq!(lacking.len(), 0, "root at {root_offset}");
    }
}

/// Flips a byte or truncates the database. Reading it must give the model or report damage.
fn run_mutation_campaign(seed: u64, mutation_count: usize) {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(seed));
    let (mut store, mut model) = (open_store(&directory), Model::default());
    while model.entries.len() < 300 || model.values.len() < 5 {
        model.write_randomly(&mut store, &mut random);
        store.commit().unwrap();
    }
    store.merge_recent_entries().unwrap();
    drop(store);
    let path = get_database_path(&directory);
    let original = fs::read(&path).unwrap();
    let new_entries = [build_entry(Dot::new(WriterId(WRITER_COUNT / 2), 1000), 5, 30_000)];
    let mut written_model = model.clone();
    written_model.entries.insert(new_entries[0].dot, new_entries[0].clone());
    written_model.values.insert((Table::Boards, b"new".to_vec()), vec![7; 9000]);
    let counter_path = path.with_file_name("commit-count");
    let counter = fs::read(&counter_path).unwrap();
    let mut detected_count = 0;
    for mutation_index in 0..mutation_count {
        let mut bytes = original.clone();
        // Page headers and cell pointers are a small share of the bytes, so they are picked on purpose.
        let page_offset = random.random_range(0..bytes.len()) / 4096 * 4096;
        let max_offset = [12, 128, 4096][random.random_range(0..3)];
        let offset = page_offset + random.random_range(0..max_offset);
        match mutation_index % 20 {
            0 => bytes.truncate(offset),
            1 => bytes.truncate(original.len() - random.random_range(1..4096)),
            2 | 3 => bytes[random.random_range(0..100)] ^= 1 << random.random_range(0..8),
            _ => bytes[offset] ^= 1 << random.random_range(0..8),
        }
        for extension in ["db-wal", "db-shm"] {
            let _ = fs::remove_file(path.with_extension(extension));
        }
        fs::write(&path, bytes).unwrap();
        fs::write(&counter_path, &counter).unwrap();
        let context = format!("seed {seed}, mutation {mutation_index} at offset {offset}");
        let read_and_write = |mut store: DiskStore| {
            assert!(Model::read(&store)? == model, "{context}: wrong answer");
            store.put_entries(&new_entries)?;
            store.put_value(Table::Boards, b"new", Some(&[7; 9000]))?;
            store.commit()?;
            assert!(Model::read(&store)? == written_model, "{context}: wrong answer after a write");
            Ok(())
        };
        match DiskStore::open(directory.path(), DEVICE).and_then(read_and_write) {
            Ok(()) => {}
            Err(Error::Store(StoreError::Damaged(_) | StoreError::DamagedEntries(_))) => detected_count += 1,
            Err(error) => panic!("{context}: {error}"),
        }
        if mutation_index % 10 == 0 {
            let damaged_store = DamagedStore::open(path.parent().unwrap()).unwrap();
            let check_entries =
                |entries: Vec<Entry>| {
                    assert!(entries.iter().all(
                        |entry| *entry == build_entry(entry.dot, entry.stamp.to_bits(), entry.body.len())
                    ));
                    Ok(())
                };
            damaged_store.scan_entries(check_entries).unwrap();
        }
    }
    assert!(detected_count > mutation_count / 10, "only {detected_count} mutations hit live data");
}

#[test]
fn the_mirror_skips_only_a_damaged_record() {
    let records =
        [1, 2, 3].map(|id| MirrorRecord::Joined { board: ridgesync_core::BoardId(id), name: Some("a") });
    let mut bytes = Vec::new();
    records.iter().for_each(|record| record.encode(&mut bytes));
    let record_length = bytes.len() / 3;
    for offset in record_length..2 * record_length {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 0x10;
        assert_eq!(decode_mirror(&damaged).collect::<Vec<_>>(), [records[0].clone(), records[2].clone()]);
    }
}

proptest! {
    /// The checksum is made valid, so that the bytes reach the parsers behind it.
    #[test]
    fn decoders_yield_only_ascending_entries(
        header in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..80),
        payload in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..80),
    ) {
        let mut bytes = Vec::new();
        checksum::write_checksummed(&mut bytes, &header);
        bytes.extend_from_slice(&payload);
        if let Ok(block) = Block::decode(&bytes) {
            prop_assert!(block.runs.is_sorted_by(|left, right| left.range.last_dot() < right.range.last_dot()));
        }
        let updates: Vec<_> = CommitRecord::decode(&bytes).iter().flat_map(CommitRecord::updates).collect();
        for (writer, run) in updates.into_iter().chain([(WriterId(1), &payload[..])]) {
            prop_assert!(run::decode_run(writer, run).map(|entry| entry.dot).is_sorted_by(|a, b| a < b));
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_database_in_memory_can_exceed_one_gibibyte() {
    let (connection, path) = database::connect_memory_writer().unwrap();
    database::create_schema(&connection).unwrap();
    for number in 0..1_040 {
        connection.execute("INSERT INTO commits VALUES (?1, zeroblob(1 << 20))", [number]).unwrap();
    }
    let length = database::get_database_length(&database::connect_reader(&path).unwrap()).unwrap();
    assert!(length > 1 << 30, "the length is {length}");
}

#[test]
fn an_earlier_failed_read_does_not_hide_damage() {
    const EIO: i32 = 5;
    let directory = tempfile::tempdir().unwrap();
    let store = DiskStore::open(directory.path(), DeviceId(0)).unwrap();
    errno::set_errno(errno::Errno(EIO));
    let result = store.read(|connection, _| Ok(connection.execute_batch("SELECT * FROM lost_table")?));
    assert!(matches!(result, Err(StoreError::Damaged(_))), "{result:?}");
}
