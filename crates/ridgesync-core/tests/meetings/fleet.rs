//! A few replicas in memory, addressed by index, with boards named by letters.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::Operation;
use ridgesync_core::local::{apply_deliveries, run_meeting, run_meeting_over};
use ridgesync_core::store::StoreReader;
use ridgesync_core::{
    BoardId, Delivery, DeviceId, Dot, MemoryStore, Replica, ReplicaConfig, ReplicaStatus, Time, Tuning,
};
use serde_json::json;

pub struct Fleet {
    pub replicas: Vec<Replica<MemoryStore>>,
    pub boards: BTreeMap<char, BoardId>,
    pub now: Time,
    pub random: ChaCha8Rng,
    /// For the replicas that are opened from now on.
    pub tuning: Tuning,
    start_count: u64,
}

impl Fleet {
    /// One device for each replica set; `"*"` is an archive. Each board starts with a supply at count 0.
    pub fn new(replica_sets: &[&str]) -> Self {
        let now = Time { wall_s: 1_800_000_000, monotonic_ms: 0 };
        let mut fleet = Self {
            replicas: Vec::new(),
            boards: BTreeMap::new(),
            now,
            random: ChaCha8Rng::seed_from_u64(1),
            tuning: Tuning::default(),
            start_count: 0,
        };
        for replica_set in replica_sets {
            fleet.add_device(replica_set);
        }
        fleet.meet_all();
        fleet
    }

    pub fn add_device(&mut self, replica_set: &str) -> usize {
        let device = self.replicas.len();
        let replica = self.open_replica(device, replica_set == "*", MemoryStore::new());
        self.replicas.push(replica);
        for name in replica_set.chars().filter(|name| *name != '*') {
            if self.boards.contains_key(&name) {
                self.change_replica_set(device, &name.to_string(), "");
            } else {
                let board = self.replicas[device].create_board(&name.to_string()).unwrap();
                self.boards.insert(name, board);
                self.commit(
                    device,
                    json!([{"op": "create", "board": board, "item": "supply", "counters": {"count": 0}}]),
                );
            }
        }
        device
    }

    pub fn open_replica(
        &mut self,
        device: usize,
        is_archive: bool,
        store: MemoryStore,
    ) -> Replica<MemoryStore> {
        self.start_count += 1;
        let config = ReplicaConfig::new(DeviceId(device as u32), is_archive, self.start_count);
        Replica::open(ReplicaConfig { tuning: self.tuning, ..config }, store).unwrap()
    }

    pub fn restart(&mut self, device: usize) {
        let is_archive = self.replicas[device].view().is_archive();
        self.replicas[device] = self.open_replica(device, is_archive, self.replicas[device].store().clone());
    }

    /// Restarts the tablet `device` with that budget.
    pub fn set_relay_budget(&mut self, device: usize, relay_budget_bytes: u64) {
        self.start_count += 1;
        let config = ReplicaConfig::new(DeviceId(device as u32), false, self.start_count);
        let config = ReplicaConfig { relay_budget_bytes, tuning: self.tuning, ..config };
        self.replicas[device] = Replica::open(config, self.replicas[device].store().clone()).unwrap();
    }

    pub fn change_replica_set(&mut self, device: usize, join: &str, leave: &str) {
        let [join, leave] =
            [join, leave].map(|names| names.chars().map(|name| self.boards[&name]).collect::<Vec<_>>());
        self.replicas[device].change_replica_set(&join, &leave).unwrap();
        self.flush(device);
    }

    pub fn commit(&mut self, device: usize, operations: serde_json::Value) -> Dot {
        let operations: Vec<Operation> = serde_json::from_value(operations).unwrap();
        let dot = self.replicas[device].commit(&operations, None, self.now).unwrap();
        self.flush(device);
        dot
    }

    /// Adds 1 to the supply of each of `boards` in one transaction.
    pub fn add(&mut self, device: usize, boards: &str) -> Dot {
        let create_add = |name| json!({"op": "add", "board": self.boards[&name], "item": "supply", "counter": "count", "delta": 1});
        self.commit(device, boards.chars().map(create_add).collect())
    }

    /// Hands one whole entry from `holder` to `receiver` without a meeting.
    pub fn copy_entry(&mut self, dot: Dot, holder: usize, receiver: usize) {
        let mut entries = Vec::new();
        self.replicas[holder]
            .store()
            .scan_entries(&[dot.into()], &mut |entry| entries.push(entry.to_entry()))
            .unwrap();
        apply_deliveries(&mut self.replicas[receiver], vec![Delivery::Entries(entries)], self.now).unwrap();
    }

    /// Has `device` append its derived repairs to its log.
    pub fn publish_repairs(&mut self, device: usize) {
        let demand = Delivery::RepairDemand(Default::default());
        apply_deliveries(&mut self.replicas[device], vec![demand], self.now).unwrap();
    }

    /// Gives `device` a revocation of each of `revoked`.
    pub fn revoke_devices(&mut self, device: usize, revoked: impl IntoIterator<Item = u32>) {
        let create_notice = |index| ridgesync_core::SignedNotice {
            notice: ridgesync_core::Notice::Revocation { device: DeviceId(index) },
            signature: vec![0; 64],
        };
        let notices = Delivery::Notices(revoked.into_iter().map(create_notice).collect());
        apply_deliveries(&mut self.replicas[device], vec![notices], self.now).unwrap();
    }

    /// Moves the wall clock on by a day, and lets every device do its periodic work.
    pub fn pass_day(&mut self) {
        self.pass_time(86_400);
    }

    pub fn pass_time(&mut self, duration_s: u64) {
        self.now.wall_s += duration_s;
        for device in 0..self.replicas.len() {
            self.replicas[device].maintain(self.now).unwrap();
            self.flush(device);
        }
    }

    pub fn compact(&mut self, device: usize) {
        self.replicas[device].compact(self.now).unwrap();
        self.flush(device);
    }

    pub fn flush(&mut self, device: usize) {
        apply_deliveries(&mut self.replicas[device], Vec::new(), self.now).unwrap();
    }

    /// Returns the bytes of the meeting.
    pub fn run_meeting(&mut self, dialer: usize, listener: usize, relay: bool) -> u64 {
        let [dialer, listener] = self.replicas.get_disjoint_mut([dialer, listener]).unwrap();
        run_meeting(dialer, listener, relay, self.now).unwrap()
    }

    /// A meeting whose link is cut after `byte_limit` bytes. Returns whether it completed.
    pub fn meet_briefly(&mut self, dialer: usize, listener: usize, mut byte_limit: usize) -> bool {
        let [dialer, listener] = self.replicas.get_disjoint_mut([dialer, listener]).unwrap();
        let cut_link = |bytes: &mut Vec<u8>| {
            bytes.truncate(byte_limit);
            byte_limit -= bytes.len();
        };
        run_meeting_over(dialer, listener, false, self.now, cut_link).unwrap()
    }

    /// The operation that creates `item` with `length` random letters in each of `field_count` fields.
    pub fn describe_large_item(
        &mut self,
        board: char,
        item: &str,
        field_count: usize,
        length: usize,
    ) -> serde_json::Value {
        let mut create_text = || (0..length).map(|_| self.random.random_range('a'..='z')).collect::<String>();
        let fields: BTreeMap<String, String> =
            (0..field_count).map(|index| (index.to_string(), create_text())).collect();
        json!({"op": "create", "board": self.boards[&board], "item": item, "fields": fields})
    }

    pub fn create_large_item(
        &mut self,
        device: usize,
        board: char,
        item: &str,
        field_count: usize,
        length: usize,
    ) {
        let operation = self.describe_large_item(board, item, field_count, length);
        self.commit(device, json!([operation]));
    }

    pub fn hash_board(&self, device: usize, board: char) -> Option<impl Eq + std::fmt::Debug + use<>> {
        Some(self.replicas[device].view().get_board(self.boards[&board]).ok()?.content_hash())
    }

    pub fn meet_all(&mut self) {
        for _ in 0..2 {
            for listener in 0..self.replicas.len() {
                (0..listener).for_each(|dialer| _ = self.run_meeting(dialer, listener, true));
            }
        }
    }

    /// The supply's count, or `None` if the board is not active.
    pub fn get_count(&self, device: usize, board: char) -> Option<i64> {
        let (view, board) = (self.replicas[device].view(), self.boards[&board]);
        Some(view.get_board(board).ok()?.get_item(board, "supply")?.counters["count"])
    }

    pub fn get_status(&self, device: usize) -> ReplicaStatus {
        self.replicas[device].view().get_status(self.replicas[device].store()).unwrap()
    }
}
