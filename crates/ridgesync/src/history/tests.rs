//! The index against a scan of the log, and the search for lost values against true causality.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use ridgesync_core::items::Operation;
use ridgesync_core::local::run_meeting;
use ridgesync_core::{BoardId, DeviceId, Dot, DotSet, Replica, ReplicaConfig, Time};
use tempfile::TempDir;

use super::causality::CausalSearch;
use super::*;
use crate::DiskStore;

const TASKS: [&str; 3] = ["line", "road", "pump"];

/// An archive and three tablets that have edited `TASKS` concurrently.
struct RandomFleet {
    replicas: Vec<Replica<DiskStore>>,
    boards: Vec<BoardId>,
    /// Each transaction's operation, and the cut that its author showed.
    commits: BTreeMap<Dot, (Operation, DotSet)>,
    random: StdRng,
    now: Time,
    /// The error of each device's clock at its commits.
    clock_offsets_s: [i64; 4],
    directories: Vec<TempDir>,
}

impl RandomFleet {
    fn new(seed: u64) -> Self {
        let directories: Vec<_> = (0..4).map(|_| TempDir::new().unwrap()).collect();
        let open_replica = |(index, directory): (usize, &TempDir)| {
            let config = ReplicaConfig::new(DeviceId(index as u32), index == 0, seed * 4 + index as u64);
            Replica::open(config, DiskStore::open(directory.path(), config.device).unwrap()).unwrap()
        };
        let mut replicas: Vec<_> = directories.iter().enumerate().map(open_replica).collect();
        let now = Time { wall_s: 1_800_000_000, monotonic_ms: 0 };
        let boards: Vec<_> = (0..4).map(|_| replicas[0].create_board("board").unwrap()).collect();
        replicas[0].flush().unwrap();
        let random = StdRng::seed_from_u64(seed);
        let mut fleet = Self {
            replicas,
            boards,
            commits: BTreeMap::new(),
            random,
            now,
            clock_offsets_s: [0; 4],
            directories,
        };
        for item in TASKS {
            let (board, fields) = (fleet.boards[0], BTreeMap::from([("a".into(), 0.into())]));
            fleet
                .commit(0, Operation::Create { board, item: item.into(), fields, counters: BTreeMap::new() });
        }
        for tablet in 1..4 {
            fleet.replicas[tablet].change_replica_set(&fleet.boards, &[]).unwrap();
            fleet.replicas[tablet].flush().unwrap();
            fleet.meet(tablet, 0);
        }
        fleet
    }

    fn commit(&mut self, device: usize, operation: Operation) {
        self.now.wall_s += 1;
        let now =
            Time { wall_s: self.now.wall_s.saturating_add_signed(self.clock_offsets_s[device]), ..self.now };
        let replica = &mut self.replicas[device];
        let past = replica.view().visible_cut().clone();
        let dot = replica.commit(std::slice::from_ref(&operation), None, now).unwrap();
        replica.flush().unwrap();
        self.commits.insert(dot, (operation, past));
    }

    fn meet(&mut self, first: usize, second: usize) {
        let [first, second] = self.replicas.get_disjoint_mut([first, second]).unwrap();
        run_meeting(first, second, true, self.now).unwrap();
    }

    /// Ends when the archive has every transaction.
    fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            let (device, item) = (self.random.random_range(1..4), *TASKS.choose(&mut self.random).unwrap());
            let view = self.replicas[device].view();
            let is_shown =
                |&&board: &&BoardId| view.get_board(board).unwrap().get_item(board, item).is_some();
            let (board, to) =
                (self.boards.iter().find(is_shown).copied(), *self.boards.choose(&mut self.random).unwrap());
            match (self.random.random_range(0..4), board) {
                (0, Some(board)) if to != board => {
                    self.commit(device, Operation::Move { board, item: item.into(), to })
                }
                (1 | 2, Some(board)) => {
                    let name = ["a", "b"].choose(&mut self.random).unwrap().to_string();
                    let fields = BTreeMap::from([(name, Some((self.commits.len() as i64).into()))]);
                    self.commit(device, Operation::Set { board, item: item.into(), fields });
                }
                _ => {
                    let peer = (device + self.random.random_range(1..4)) % 4;
                    self.meet(device, peer);
                }
            }
        }
        (1..4).for_each(|tablet| self.meet(tablet, 0));
    }

    fn read_history(&self, index: &HistoryIndex, item: &str, limit: usize) -> Vec<HistoryChange> {
        let (view, reader) = (self.replicas[0].view(), self.replicas[0].store().reader());
        let (mut query, mut changes) =
            (ItemHistoryQuery { id: item.into(), ..Default::default() }, Vec::new());
        loop {
            let page = read_item_history(&view, &reader, index, self.boards[0], &query, limit).unwrap();
            assert!(page.is_complete);
            changes.splice(..0, page.changes);
            query.before = page.previous;
            if page.previous.is_none() {
                return changes;
            }
        }
    }

    /// Compares each task's history with the commits.
    fn check_histories(&self, index: &HistoryIndex, limit: usize) {
        let get_register = |operation: &Operation| match operation {
            Operation::Set { fields, .. } => fields.keys().next().cloned(),
            _ => None,
        };
        for item in TASKS {
            let changes = self.read_history(index, item, limit);
            let expected = self.commits.iter().filter(|(_, (operation, _))| operation.target().1 == item);
            let expected: BTreeMap<_, _> =
                expected.map(|(&dot, (operation, _))| (dot, vec![operation.clone()])).collect();
            assert_eq!(changes.len(), expected.len());
            assert_eq!(
                BTreeMap::from_iter(changes.iter().map(|change| (change.transaction, change.ops.clone()))),
                expected
            );
            assert!(changes.is_sorted_by_key(|change| change.stamp));
            for (position, change) in changes.iter().enumerate().skip(1) {
                let operation = &change.ops[0];
                let next = changes[position + 1..]
                    .iter()
                    .find(|next| get_register(&next.ops[0]) == get_register(operation));
                let winner = next.filter(|next| {
                    let is_same_move = matches!((operation, &next.ops[0]),
                        (Operation::Move { to, .. }, Operation::Move { to: other, .. }) if to == other);
                    !is_same_move && !self.commits[&next.transaction].1.contains(change.transaction)
                });
                let expected =
                    winner.map(|winner| LostOperation { op: operation.clone(), winner: winner.transaction });
                assert_eq!((&change.lost, change.is_loss_undetermined), (&Vec::from_iter(expected), false));
            }
        }
    }

    fn create_index(&self) -> HistoryIndex {
        let mut index = HistoryIndex::new(self.directories[0].path());
        index.max_posting_count = 40;
        index
    }

    fn update_index(&self, index: &HistoryIndex) {
        let view = self.replicas[0].view();
        while index.add_segment(&view, &self.replicas[0].store().reader()).unwrap() {}
        assert_eq!(&*index.get_contents().dots, view.visible_cut());
    }
}

#[test]
fn histories_match_the_commits_with_no_index_a_stale_one_and_a_current_one() {
    for seed in 0..4 {
        let mut fleet = RandomFleet::new(seed);
        let index = fleet.create_index();
        for step_count in [30, 3, 3, 60, 5] {
            fleet.run_steps(step_count);
            fleet.check_histories(&index, MAX_CHANGE_COUNT);
            fleet.update_index(&index);
            fleet.check_histories(&index, 3);
        }
        let changes = TASKS.map(|item| fleet.read_history(&index, item, MAX_CHANGE_COUNT)).concat();
        assert!(changes.iter().any(|change| !change.lost.is_empty()), "seed {seed} has no conflict");
        assert!(index.get_contents().segments.iter().any(|segment| segment.is_full()));
        fleet.check_histories(&fleet.create_index(), MAX_CHANGE_COUNT);
    }
}

#[test]
fn pages_have_the_order_of_one_long_page_after_wrong_clocks_and_keep_it_when_changes_arrive() {
    for seed in 0..6 {
        let mut fleet = RandomFleet::new(seed);
        let (index, mut earlier_orders) = (fleet.create_index(), TASKS.map(|_| Vec::new()));
        for _ in 0..5 {
            fleet.clock_offsets_s =
                [0; 4].map(|_| *[0, 0, 0, -300, 20, 86_400].choose(&mut fleet.random).unwrap());
            fleet.run_steps(25);
            for (item, earlier_order) in TASKS.iter().zip(&mut earlier_orders) {
                let changes = fleet.read_history(&index, item, MAX_CHANGE_COUNT);
                fleet.update_index(&index);
                for limit in [1, 3] {
                    assert_eq!(
                        fleet.read_history(&index, item, limit),
                        changes,
                        "seed {seed}, limit {limit}"
                    );
                }
                let follows = |later: &HistoryChange, earlier: &HistoryChange| {
                    fleet.commits[&later.transaction].1.contains(earlier.transaction)
                };
                for (position, change) in changes.iter().enumerate().skip(1) {
                    let previous = &changes[position - 1];
                    assert!(
                        !changes[..position].iter().any(|earlier| follows(earlier, change)),
                        "seed {seed}"
                    );
                    assert!(
                        previous.changed_at_s <= change.changed_at_s || follows(change, previous),
                        "seed {seed}"
                    );
                }
                let order = Vec::from_iter(changes.iter().map(|change| change.transaction));
                assert!(
                    order.iter().filter(|dot| earlier_order.contains(*dot)).eq(&*earlier_order),
                    "seed {seed}"
                );
                *earlier_order = order;
            }
        }
    }
}

#[test]
fn a_damaged_or_missing_segment_changes_no_answer_and_is_built_again() {
    let mut fleet = RandomFleet::new(9);
    fleet.run_steps(80);
    for round in 0..40 {
        let index = fleet.create_index();
        fleet.update_index(&index);
        let path = index.get_contents().segments.choose(&mut fleet.random).unwrap().path.clone();
        let mut bytes = fs::read(&path).unwrap();
        let offset = fleet.random.random_range(0..bytes.len());
        bytes[offset] ^= 4;
        match round % 8 {
            0 => fs::remove_file(path).unwrap(),
            1 => fs::write(path, &bytes[..offset]).unwrap(),
            _ => fs::write(path, bytes).unwrap(),
        }
        fleet.check_histories(&if round % 3 == 0 { index } else { fleet.create_index() }, MAX_CHANGE_COUNT);
    }
}

#[test]
fn postings_of_one_item_are_found_across_pages() {
    let mut fleet = RandomFleet::new(1);
    for value in 0..700 {
        let (item, fields) =
            (TASKS[usize::from(value % 10 == 0)].into(), BTreeMap::from([("a".into(), Some(value.into()))]));
        fleet.commit(0, Operation::Set { board: fleet.boards[0], item, fields });
    }
    let index = HistoryIndex::new(fleet.directories[0].path());
    fleet.update_index(&index);
    assert_eq!(TASKS.map(|item| fleet.read_history(&index, item, MAX_CHANGE_COUNT).len()), [631, 71, 1]);
}

#[test]
fn the_search_finds_exactly_the_causal_past_or_says_that_it_ran_out_of_reads() {
    let mut fleet = RandomFleet::new(5);
    fleet.run_steps(150);
    let (index, reader) = (fleet.create_index(), fleet.replicas[0].store().reader());
    let changes = TASKS.map(|item| fleet.read_history(&index, item, MAX_CHANGE_COUNT)).concat();
    let mut results = BTreeSet::new();
    for (earlier, later) in
        changes.iter().flat_map(|earlier| changes.iter().map(move |later| (earlier, later)))
    {
        if earlier.transaction != later.transaction {
            let expected = fleet.commits[&later.transaction].1.contains(earlier.transaction);
            let search = |max_read_count| {
                let target = (earlier.transaction, earlier.stamp);
                CausalSearch::new(&reader, max_read_count)
                    .is_ancestor(target, later.transaction, usize::MAX)
                    .unwrap()
            };
            assert_eq!(search(usize::MAX), Some(expected));
            assert_ne!(search(1), Some(!expected));
            results.insert(search(1));
        }
    }
    assert_eq!(results.len(), 3);
}

#[test]
fn a_cancelled_query_fails_at_its_next_read() {
    let fleet = RandomFleet::new(1);
    let (view, cancellation) = (fleet.replicas[0].view(), Default::default());
    let reader =
        QueryReader { view: &view, reader: &fleet.replicas[0].store().reader(), cancellation: &cancellation };
    let read_changes = || read_device_changes(&view, &reader, DeviceId(0), &Default::default(), 10);
    assert_eq!(read_changes().unwrap().changes.len(), TASKS.len());
    cancellation.cancel();
    assert!(read_changes().is_err());
}
