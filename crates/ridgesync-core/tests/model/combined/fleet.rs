//! Runs actions on replicas, and then meetings until all is delivered.

use ridgesync_core::{
    BoardId, BoardStatus, Delivery, DeviceId, DotRange, DotSet, Hub, MemoryStore, Notice, Replica,
    ReplicaConfig, ReplicaStatus, SignedNotice, Tuning, View,
};
use serde_json::json;

use super::actions::{Action, DAY_S, Plan};
use super::clients::{REUSED_IDS, select_element};
use super::history::{History, LEDGER};
use crate::network::{Device, METERED_ROUND_TRIP_MS, Network};
use crate::oracle::Transactions;

pub const FIRST_NAME: &str = "board";
const COMPLETE_MEETING_ROUND_COUNT: usize = 4;

#[derive(Default)]
pub struct Disk {
    /// The commits that this disk has acknowledged, and that no restore has removed.
    pub own_commits: Transactions,
    /// The store, what the device had observed, and `own_commits`.
    backup: Option<(MemoryStore, Transactions, Transactions)>,
    /// The device's requests before its last restore, the latest first.
    repeatable_requests: Vec<usize>,
    is_destroyed: bool,
}

pub struct Fleet {
    pub network: Network,
    pub boards: Vec<BoardId>,
    pub disks: Vec<Disk>,
    pub history: History,
    pub trace: Vec<serde_json::Value>,
    pub plan: Plan,
    /// The latest first.
    bundles: Vec<Vec<u8>>,
}

impl Fleet {
    /// Device 0 creates the boards, two tasks and a supply. Each device then has its boards, and a backup.
    pub fn new(plan: &Plan) -> Self {
        let network =
            Network { label: "session".into(), flushed_views: Some(Vec::new()), ..Network::default() };
        let (boards, disks, history, trace, bundles) = Default::default();
        let mut fleet = Self { network, boards, disks, history, trace, plan: plan.clone(), bundles };
        (0..plan.count_devices()).for_each(|_| _ = fleet.add_device());
        for _ in 0..plan.board_count {
            let (now, creator) = (fleet.network.get_time(0), &mut fleet.network.devices[0].replica);
            let board = creator.create_board(FIRST_NAME).unwrap();
            let create = json!({"op": "create", "board": board, "item": LEDGER, "counters": {"count": 0}});
            creator.commit(&[serde_json::from_value(create).unwrap()], None, now).unwrap();
            fleet.boards.push(board);
        }
        fleet.advance_device(0);
        let creates = json!([
            {"op": "create", "board": fleet.boards[0], "item": REUSED_IDS[0], "fields": {"a": 0}},
            {"op": "create", "board": fleet.boards[1], "item": "task", "fields": {"a": 0}},
            {"op": "create", "board": fleet.boards[1], "item": REUSED_IDS[1], "counters": {"count": 0}},
        ]);
        fleet.commit_operations(0, creates, false);
        for (tablet, indexes) in (plan.archive_count..).zip(&plan.replica_sets) {
            fleet.join_boards(tablet, &Vec::from_iter(indexes.iter().map(|index| fleet.boards[*index])));
        }
        (0..2).for_each(|_| fleet.meet_all_pairs());
        (0..plan.count_devices()).for_each(|device| fleet.run_action(device, &Action::BackUp));
        let Plan { archive_count, replica_sets, .. } = plan;
        fleet.trace = vec![
            json!({"archive_count": archive_count, "boards": fleet.boards, "replica_sets": replica_sets}),
        ];
        fleet
    }

    pub fn add_device(&mut self) -> usize {
        let index = self.disks.len();
        let seed = self.plan.seed << 32 | index as u64;
        let mut config = ReplicaConfig::new(DeviceId(index as u32), index < self.plan.archive_count, seed);
        config.tuning.uses_epochs = crate::epochs::uses_epochs();
        let (replica, hub) = (Replica::open(config, MemoryStore::new()).unwrap(), Hub::default());
        let observed = Transactions::new();
        self.network.devices.push(Device { config, replica, hub, observed, clock_offset_s: 0 });
        self.disks.push(Disk::default());
        index
    }

    pub fn list_devices(&self) -> Vec<usize> {
        (0..self.disks.len()).filter(|device| !self.disks[*device].is_destroyed).collect()
    }

    pub fn get_view(&self, device: usize) -> View {
        self.network.devices[device].replica.view()
    }

    pub fn get_status(&self, device: usize) -> ReplicaStatus {
        self.get_view(device).get_status(self.network.devices[device].replica.store()).unwrap()
    }

    pub fn trace_action(&mut self, device: usize, action: serde_json::Value) {
        self.trace.push(json!([self.network.elapsed_ms / 1_000, device, action]));
    }

    pub fn join_boards(&mut self, device: usize, boards: &[BoardId]) {
        self.network.devices[device].replica.change_replica_set(boards, &[]).unwrap();
        self.advance_device(device);
    }

    fn advance_device(&mut self, device: usize) {
        self.network.ingest_and_advance(device, Vec::new());
        for (device, view) in self.network.flushed_views.replace(Vec::new()).unwrap() {
            self.history.check_view(device, &view, &mut self.network.devices[device].observed);
        }
    }

    pub fn run_action(&mut self, device: usize, action: &Action) {
        if self.disks[device].is_destroyed {
            return;
        }
        self.network.elapsed_ms += self.plan.interval_ms;
        match *action {
            Action::Commit(ref choices) => self.commit_choices(device, choices, false),
            Action::Import(choice) => self.commit_choices(device, &[choice], true),
            Action::UpdateBoard { board, closed } => self.update_board(device, self.boards[board], closed),
            Action::Retry { request_index } => {
                if let Some(request) = select_element(&self.disks[device].repeatable_requests, request_index)
                {
                    self.send_request(request);
                }
            }
            Action::WriteOff { range_index } => {
                if let Some(range) = select_element(&self.get_status(device).missing, range_index) {
                    self.write_off(device, range.first.into());
                }
            }
            _ => {
                self.trace_action(device, json!(action));
                self.operate_device(device, action);
            }
        }
        self.advance_device(device);
    }

    fn operate_device(&mut self, index: usize, action: &Action) {
        let now = self.network.get_time(index);
        let peers = self.list_devices();
        let (device, disk) = (&mut self.network.devices[index], &mut self.disks[index]);
        match *action {
            Action::Meet { peer, relay, is_metered, byte_limit, is_live }
                if peer != index && peers.contains(&peer) =>
            {
                let round_trip_ms = if is_metered { METERED_ROUND_TRIP_MS } else { 2 };
                self.network.connect([index, peer], [relay, true], round_trip_ms);
                self.run_last_connection(byte_limit, is_live);
            }
            Action::ExportBundle { board_mask } => {
                let boards = self.boards.iter().enumerate().filter(|(bit, _)| board_mask >> bit & 1 == 1);
                let bundle = self.network.export_bundle(index, &boards.map(|(_, board)| *board).collect());
                self.bundles.insert(0, bundle);
            }
            Action::ImportBundle { age } if !self.bundles.is_empty() => {
                self.network.import_bundle(index, &self.bundles[age % self.bundles.len()]);
            }
            Action::Disconnect => self.network.disconnect(index),
            Action::ToggleBoard(board) if !device.config.is_archive => {
                let board = self.boards[board];
                match device.replica.view().get_board_info(board).state {
                    BoardStatus::Absent => self.join_boards(index, &[board]),
                    _ => device.replica.change_replica_set(&[], &[board]).unwrap(),
                }
            }
            Action::Restart => self.restart_device(index, |_| {}),
            Action::Compact => device.replica.compact(now).unwrap(),
            Action::Wait { duration_s } => self.pass_time(duration_s),
            Action::SetClock { offset_s } => {
                device.clock_offset_s = offset_s;
                self.history.has_fast_archive |= device.config.is_archive && offset_s > 0;
            }
            Action::Configure { relay_budget_bytes, retention_s } => self.restart_device(index, |config| {
                *config = ReplicaConfig { relay_budget_bytes, retention_s, ..*config }
            }),
            Action::EnableTransfers => {
                self.restart_device(index, |config| config.min_coalesced_count = Some(1))
            }
            Action::LowerThresholds => {
                let tuning = Tuning::from_seed(self.plan.seed);
                for device in self.list_devices() {
                    self.restart_device(device, |config| config.tuning = tuning);
                }
            }
            Action::BackUp => {
                disk.backup =
                    Some((device.replica.store().clone(), device.observed.clone(), disk.own_commits.clone()))
            }
            Action::Restore => {
                let store;
                (store, device.observed, disk.own_commits) = disk.backup.clone().unwrap();
                let requests = self.history.requests.iter().enumerate().rev();
                let own = requests.filter(|(_, request)| {
                    request.device == index && !self.history.is_import(request.copies[0])
                });
                disk.repeatable_requests = own.map(|(request, _)| request).collect();
                self.network.restart(index, store);
            }
            Action::Destroy => {
                disk.is_destroyed = true;
                self.network.disconnect(index);
            }
            _ => {}
        }
    }

    fn restart_device(&mut self, device: usize, change_config: impl FnOnce(&mut ReplicaConfig)) {
        change_config(&mut self.network.devices[device].config);
        self.network.restart(device, self.network.devices[device].replica.store().clone());
    }

    /// With a `byte_limit`, each side receives that much at most.
    fn run_last_connection(&mut self, byte_limit: Option<usize>, is_live: bool) {
        const STEP_COUNT: usize = 8;
        match byte_limit {
            Some(limit) => (0..2 * STEP_COUNT).for_each(|step| {
                let index = self.network.connections.len() - 1;
                self.network.step_connection(index, step % 2, limit / STEP_COUNT).unwrap();
            }),
            None => self.network.complete_last_connection(),
        }
        if !is_live {
            self.network.close_last_connection();
        }
    }

    fn pass_time(&mut self, duration_s: u64) {
        self.network.connections.clear();
        self.network.elapsed_ms += duration_s * 1_000;
        for device in self.list_devices() {
            let now = self.network.get_time(device);
            self.network.devices[device].replica.maintain(now).unwrap();
            self.advance_device(device);
        }
    }

    fn write_off(&mut self, archive: usize, range: DotRange) {
        self.trace_action(archive, json!({"WriteOff": [range.first_dot(), range.last_dot()]}));
        self.get_view(archive).check_write_off(self.network.devices[archive].replica.store(), range).unwrap();
        self.history.written_off = self.history.written_off.union(&DotSet::from_iter([range]));
        let notice = SignedNotice { notice: Notice::WriteOff { range }, signature: Vec::new() };
        self.network.ingest_and_advance(archive, vec![Delivery::Notices(vec![notice])]);
    }

    fn meet_all_pairs(&mut self) {
        let devices = self.list_devices();
        for (index, &listener) in devices.iter().enumerate() {
            for &dialer in &devices[index + 1..] {
                self.network.connect([dialer, listener], [true; 2], 2);
                self.run_last_connection(None, false);
                self.advance_device(dialer);
            }
        }
    }

    /// All devices meet, and an archive writes off what none has. Without one, the delay of repairs passes.
    pub fn deliver_all(&mut self) {
        let has_archive = self.plan.archive_count > 0;
        for attempt in 0.. {
            for _ in 0..COMPLETE_MEETING_ROUND_COUNT {
                self.pass_time(if has_archive { 60 } else { 4 * DAY_S });
                self.meet_all_pairs();
            }
            let missing = self.get_status(0).missing;
            let Some(range) = missing.first() else { break };
            assert!(attempt < 50, "progress: the archive still misses {missing:?}");
            self.write_off(0, DotRange { last: range.last.sequence, ..range.first.into() });
        }
    }
}
