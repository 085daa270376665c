//! One seeded execution: random writes, meetings, replica-set changes and faults, then delivery.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::Operation;
use ridgesync_core::{BoardId, BoardStatus, DeviceId, Dot, Hub, MemoryStore, Replica, ReplicaConfig, Tuning};
use serde_json::json;

use crate::epochs::uses_epochs;
use crate::heads::CausalGraph;
use crate::network::{Device, METERED_ROUND_TRIP_MS, Network};
use crate::oracle::{Oracle, Transactions, read_witnesses};

/// More boards than a step names as omitted.
const WIDE_BOARD_COUNT: usize = 70;

pub struct Execution {
    pub random: ChaCha8Rng,
    pub network: Network,
    pub boards: Vec<BoardId>,
    /// Boards of device 0 that no tablet joins.
    wide_boards: Vec<BoardId>,
    backup: Option<(usize, MemoryStore, Transactions)>,
    /// At most one disk is lost, since two losses can destroy every copy of an entry.
    pub has_lost_disk: bool,
    pub destroyed: Option<usize>,
    /// The devices whose disk was restored or emptied.
    pub restored: BTreeSet<usize>,
    /// The id of each transaction of the oracle.
    pub dots: Vec<Dot>,
}

pub fn run_execution(seed: u64) {
    let mut execution = Execution::new(seed);
    for _ in 0..execution.random.random_range(100..900) {
        execution.run_action();
    }
    execution.check_delivery();
}

impl Execution {
    pub fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let archive_counts = if uses_epochs() { [1, 2, 2, 3, 3] } else { [0, 1, 1, 1, 2] };
        let (tablet_count, archive_count) =
            (random.random_range(3..7), *archive_counts.choose(&mut random).unwrap());
        let create_device = |index: u32| {
            let mut config = ReplicaConfig::new(DeviceId(index), index >= tablet_count, random.random());
            config.relay_budget_bytes = *[0, 2_000, 30_000, 1 << 30, 1 << 30].choose(&mut random).unwrap();
            config.retention_s = *[600, 86_400, 7 * 86_400].choose(&mut random).unwrap();
            config.min_coalesced_count = *[None, Some(1), Some(4)].choose(&mut random).unwrap();
            config.tuning = Tuning { uses_epochs: uses_epochs(), ..Tuning::from_seed(seed) };
            let replica = Replica::open(config, MemoryStore::new()).unwrap();
            Device { config, replica, hub: Hub::default(), observed: Transactions::new(), clock_offset_s: 0 }
        };
        let devices = (0..tablet_count + archive_count).map(create_device).collect();
        let network = Network {
            label: format!("seed {seed}"),
            devices,
            connections: Vec::new(),
            oracle: Oracle::default(),
            graph: CausalGraph::default(),
            elapsed_ms: 0,
            flushed_views: None,
            epochs: Default::default(),
        };
        let mut execution = Self {
            random,
            network,
            boards: Vec::new(),
            wide_boards: Vec::new(),
            backup: None,
            has_lost_disk: false,
            destroyed: None,
            restored: BTreeSet::new(),
            dots: Vec::new(),
        };
        for _ in 0..execution.random.random_range(2..8) {
            let creator = execution.random.random_range(0..tablet_count as usize);
            let board = execution.create_board(creator);
            execution.boards.push(board);
            for _ in 0..execution.random.random_range(1..4) {
                let joiner = execution.random.random_range(0..tablet_count as usize);
                execution.change_replica_set(joiner, &[board], &[]);
            }
        }
        if execution.random.random_bool(0.3) {
            execution.wide_boards = (0..WIDE_BOARD_COUNT).map(|_| execution.create_board(0)).collect();
        }
        execution.meet_all_pairs();
        execution.meet_all_pairs();
        execution
    }

    pub fn run_action(&mut self) {
        let device = self.choose_device();
        let now = self.network.get_time(device);
        let is_archive = self.network.devices[device].config.is_archive;
        self.network.elapsed_ms += self.random.random_range(0..300);
        match self.random.random_range(0..1_000) {
            0..170 => {
                let board_count = self.random.random_range(1..4);
                self.commit(device, board_count);
            }
            170..290 => self.connect(device),
            290..800 => self.step_connection(),
            800..880 if !self.network.connections.is_empty() => {
                self.network.connections.remove(self.random.random_range(0..self.network.connections.len()));
            }
            880..910 if !is_archive => {
                let board = *self.boards.choose(&mut self.random).unwrap();
                match self.network.devices[device].replica.view().get_board_info(board).state {
                    BoardStatus::Absent => self.change_replica_set(device, &[board], &[]),
                    _ => self.change_replica_set(device, &[], &[board]),
                }
            }
            910..930 => self.network.restart(device, self.network.devices[device].replica.store().clone()),
            930..950 => {
                self.network.devices[device].replica.save_boards(BoardId(0)).unwrap();
                self.network.devices[device].replica.maintain(now).unwrap();
                // The first pass marks every chunk as unused.
                for _ in 0..2 {
                    self.network.devices[device]
                        .replica
                        .evict_slots(&mut ridgesync_core::items::SlotEviction::new(0));
                }
            }
            950..956 => self.network.devices[device].replica.compact(now).unwrap(),
            956..960 => self.network.devices[device].replica.release_space().unwrap(),
            960..968 => self.network.devices[device].replica.save().unwrap(),
            968..976 => {
                self.network.connections.clear();
                self.network.elapsed_ms += self.random.random_range(0..48 * 3_600_000);
            }
            976..982 => {
                self.network.devices[device].clock_offset_s =
                    *[-1_800_000_000, -500, 0, 31_536_000].choose(&mut self.random).unwrap()
            }
            982..990 => {
                let holder = &self.network.devices[device];
                self.backup = Some((device, holder.replica.store().clone(), holder.observed.clone()));
            }
            990..994 if !self.has_lost_disk => self.lose_disk(device),
            _ => {}
        }
        self.network.ingest_and_advance(device, Vec::new());
    }

    pub fn choose_device(&mut self) -> usize {
        *self.list_devices().choose(&mut self.random).unwrap()
    }

    pub fn list_devices(&self) -> Vec<usize> {
        (0..self.network.devices.len()).filter(|device| Some(*device) != self.destroyed).collect()
    }

    fn create_board(&mut self, device: usize) -> BoardId {
        let now = self.network.get_time(device);
        let replica = &mut self.network.devices[device].replica;
        let board = replica.create_board("board").unwrap();
        let create = json!({"op": "create", "board": board, "item": "supply", "counters": {"count": 0}});
        replica.commit(&[serde_json::from_value::<Operation>(create).unwrap()], None, now).unwrap();
        self.network.ingest_and_advance(device, Vec::new());
        board
    }

    pub fn change_replica_set(&mut self, device: usize, join: &[BoardId], leave: &[BoardId]) {
        self.network.devices[device].replica.change_replica_set(join, leave).unwrap();
        self.network.ingest_and_advance(device, Vec::new());
    }

    pub fn commit(&mut self, device: usize, board_count: usize) {
        let view = self.network.devices[device].replica.view();
        let has_supply = |board: &BoardId| {
            view.get_board(*board).is_ok_and(|slots| slots.get_item(*board, "supply").is_some())
        };
        let mut boards =
            self.boards.iter().copied().filter(has_supply).choose_multiple(&mut self.random, board_count);
        let mut payload_length = *[0, 0, 0, 0, 20, 20, 3_000, 9_000].choose(&mut self.random).unwrap();
        if self.random.random_bool(0.01) {
            payload_length = 40_000;
        } else if device == 0 && !self.wide_boards.is_empty() && self.random.random_bool(0.3) {
            (boards, payload_length) = (self.wide_boards.iter().copied().filter(has_supply).collect(), 0);
        }
        if boards.is_empty() {
            return;
        }
        let payload: String = (0..payload_length).map(|_| self.random.random_range('!'..='~')).collect();
        let (operations, now) =
            (self.network.oracle.create_operations(&view, &boards, &payload), self.network.get_time(device));
        let author = &mut self.network.devices[device];
        self.dots.push(author.replica.commit(&operations, None, now).unwrap());
        let time_s = (author.clock_offset_s == 0).then_some(now.wall_s);
        let index = self.network.oracle.record_commit(&boards, &author.observed, time_s);
        author.observed.insert(index);
    }

    pub fn connect(&mut self, device: usize) {
        let peer = self.choose_device();
        if peer != device && self.network.connections.len() < 4 {
            let relay = [self.random.random_bool(0.3), self.random.random_bool(0.4)];
            self.network.connect(
                [device, peer],
                relay,
                *[2, 2, METERED_ROUND_TRIP_MS, 700].choose(&mut self.random).unwrap(),
            );
            if self.random.random_bool(0.4) {
                self.network.complete_last_connection();
                self.network.connections.pop_if(|_| self.random.random_bool(0.8));
            }
        }
    }

    pub fn step_connection(&mut self) {
        if !self.network.connections.is_empty() {
            let (index, side) =
                (self.random.random_range(0..self.network.connections.len()), self.random.random_range(0..2));
            self.network.step_or_time_out(index, side, 1 << self.random.random_range(5..16));
        }
    }

    /// Restores the backup, or empties an archive, or destroys a tablet.
    pub fn lose_disk(&mut self, device: usize) {
        self.has_lost_disk = true;
        let empty = (device, MemoryStore::new(), Transactions::new());
        match self.backup.take().or(self.network.devices[device].config.is_archive.then_some(empty)) {
            Some((device, store, observed)) => {
                self.network.devices[device].observed = observed;
                self.network.restart(device, store);
                self.restored.insert(device);
            }
            None => {
                self.network.disconnect(device);
                self.destroyed = Some(device);
            }
        }
    }

    pub fn meet_all_pairs(&mut self) {
        self.network.connections.clear();
        let devices = self.list_devices();
        for (index, &dialer) in devices.iter().enumerate() {
            for &listener in &devices[index + 1..] {
                self.network.connect([dialer, listener], [true; 2], 2);
                self.network.complete_last_connection();
                self.network.connections.clear();
            }
        }
    }

    /// Everything that a surviving disk has seen reaches every holder, and every servable join completes.
    pub fn check_delivery(&mut self) {
        (0..3).for_each(|_| self.meet_all_pairs());
        let devices = self.list_devices().into_iter().map(|index| &self.network.devices[index]);
        self.check_boards(&devices.flat_map(|device| &device.observed).copied().collect());
    }

    /// Every holder of a board shows exactly the `expected` transactions on it.
    pub fn check_boards(&self, expected: &Transactions) {
        let devices: Vec<&Device> =
            self.list_devices().into_iter().map(|index| &self.network.devices[index]).collect();
        let served: BTreeSet<BoardId> = devices
            .iter()
            .flat_map(|device| device.replica.view().boards().keys().copied().collect::<Vec<_>>())
            .collect();
        for device in &devices {
            let (view, label) = (
                device.replica.view(),
                format!("{}, device {} at the end", self.network.label, device.config.device.0),
            );
            let status = view.get_status(device.replica.store()).unwrap();
            let is_unservable = |board: &BoardId| {
                (self.destroyed.is_some() || !self.restored.is_empty()) && !served.contains(board)
            };
            assert!(
                status.joining_boards.iter().all(is_unservable) && !status.needs_snapshots,
                "{label}: {status:?}"
            );
            for (board, witnesses) in read_witnesses(&view) {
                assert_eq!(
                    witnesses,
                    self.network.oracle.select_on_board(expected, board),
                    "{label}: {board}, {status:?}"
                );
                let mut holders = devices.iter().filter_map(|other| {
                    other.replica.view().boards().get(&board).map(|slots| slots.content_hash())
                });
                assert!(
                    holders.all(|hash| hash == view.boards()[&board].content_hash()),
                    "{label}: {board} has diverged"
                );
            }
        }
    }
}
