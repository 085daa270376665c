//! A plain engine that keeps every promise, unless it is given a defect.
//!
//! Devices that are in a meeting exchange whole logs after every event. A board shows the replay of the
//! device's log in the order of commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ridgesync_core::{DeviceId, Dot, DotSet, WriterId};

use crate::check::check_history;
use crate::history::{BoardContent, Catalog, Detail, Disk, Outcome, Recorder, Segment};
use crate::report::Report;
use crate::scenario::{
    Action, EventKind, Fault, Operation, ResolvedOperation, Scalar, Scenario, Text, resolve_picks,
};

/// A way to break the engine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    None,
    /// A transaction's last operation takes effect only on its author.
    DropsLastOperation,
    /// A device takes from a peer only the transactions on boards that both store.
    SyncsOnlySharedBoards,
    /// A restart loses the newest transaction.
    LosesWriteOnRestart,
    /// Concurrent writes are applied in the order of arrival.
    AppliesInArrivalOrder,
    /// Each addition from another device counts twice.
    AddsTwice,
    /// A move does not remove the task from a board that it was moved to concurrently.
    KeepsDuplicates,
    /// Writes on active boards are refused while any board is joining.
    RefusesWhileJoining,
    /// Writes outside the replica set are accepted.
    AcceptsAnyBoard,
    /// A joined board shows the holder's transactions only, without the joiner's own knowledge.
    JoinsWithStaleSnapshot,
    /// Joined boards never become active.
    NeverActivates,
    /// Only archives receive.
    NeverDownloads,
}

#[derive(Clone, Default, PartialEq)]
struct ModelDisk {
    /// Indexes of transactions, in the order of arrival.
    log: Vec<usize>,
    active_boards: BTreeSet<usize>,
    joining_boards: BTreeSet<usize>,
}

struct ModelDevice {
    disk: ModelDisk,
    backup: ModelDisk,
    last_dot: Dot,
    down_until: f64,
    recorder: Recorder,
}

struct Transaction<'a> {
    dot: Dot,
    author: usize,
    operations: Vec<ResolvedOperation<'a>>,
}

#[derive(Default)]
struct ModelItem {
    boards: BTreeSet<usize>,
    fields: BTreeMap<String, Scalar>,
    starts: BTreeMap<String, i64>,
    sums: BTreeMap<String, i64>,
}

struct ModelFleet<'a> {
    scenario: &'a Scenario,
    catalog: Arc<Catalog>,
    defect: Defect,
    devices: Vec<ModelDevice>,
    transactions: Vec<Transaction<'a>>,
    now: f64,
}

/// Plays `scenario`, and returns the history.
pub fn record_scenario(scenario: &Scenario, catalog: &Arc<Catalog>, defect: Defect) -> Vec<Segment> {
    let create_device = |(index, boards): (usize, Vec<usize>)| ModelDevice {
        disk: ModelDisk { active_boards: boards.into_iter().collect(), ..ModelDisk::default() },
        backup: ModelDisk::default(),
        last_dot: Dot::new(WriterId::new(DeviceId(index as u32), 0), 0),
        down_until: 0.0,
        recorder: Recorder::new(catalog.clone(), index),
    };
    let devices = scenario.list_initial_boards().into_iter().enumerate().map(create_device).collect();
    let mut fleet = ModelFleet {
        scenario,
        catalog: catalog.clone(),
        defect,
        devices,
        transactions: Vec::new(),
        now: 0.0,
    };
    let (mut outage_ends, mut meetings) = (vec![0.0; scenario.links.len()], Vec::new());
    for (index, event) in scenario.events.iter().enumerate() {
        fleet.now = event.at;
        match event.kind {
            EventKind::Outage { duration_s, link } => {
                outage_ends[link] = f64::max(outage_ends[link], event.at + duration_s)
            }
            EventKind::Meeting { duration_s, link, ref devices } => {
                meetings.push((event.at + duration_s, link, devices))
            }
            EventKind::Transaction { device, ref operations } if fleet.is_up(device) => {
                fleet.commit(device, index, operations)
            }
            EventKind::Join { device, board } if fleet.is_up(device) => fleet.join(device, board),
            EventKind::Leave { device, board } if fleet.is_up(device) => fleet.leave(device, board),
            EventKind::Fault { device, fault } => fleet.inject_fault(device, fault),
            _ => {}
        }
        meetings.retain(|&(end, link, _)| end > event.at && outage_ends[link] <= event.at);
        while meetings.iter().filter(|(_, _, devices)| fleet.run_meeting(devices)).count() > 0 {}
    }
    for device in 0..fleet.devices.len() {
        if fleet.is_up(device) {
            let boards = fleet.read_boards(device);
            fleet.devices[device].recorder.record_final_read(scenario.duration_s, &boards);
        }
    }
    fleet.devices.iter_mut().map(|device| device.recorder.take_segment()).collect()
}

/// Plays `scenario`, and checks the history.
pub fn check_scenario(scenario: &Scenario, defect: Defect) -> Report {
    let catalog = Arc::new(Catalog::new(scenario).with_indexed_devices());
    check_history(scenario, &catalog, &record_scenario(scenario, &catalog, defect)).unwrap()
}

impl<'a> ModelFleet<'a> {
    fn is_up(&self, device: usize) -> bool {
        self.devices[device].down_until <= self.now
    }

    fn commit(&mut self, device: usize, event_index: usize, operations: &'a [Operation]) {
        let items = self.replay_log(device);
        let is_task_on = |item: &ModelItem, board| item.boards.contains(&board) && item.starts.is_empty();
        let list_tasks = |board| {
            items.iter().filter(|(_, item)| is_task_on(item, board)).map(|(id, _)| id).collect::<Vec<_>>()
        };
        let operations = resolve_picks(operations, list_tasks);
        let fits = |(index, resolved): (usize, &ResolvedOperation)| {
            let is_shown =
                items.get(&resolved.item).is_some_and(|item| item.boards.contains(&resolved.operation.board));
            let is_removed = operations[..index].iter().any(|earlier| {
                earlier.item == resolved.item
                    && matches!(earlier.operation.action, Action::Delete | Action::Move { .. })
            });
            !is_removed && is_shown != matches!(resolved.operation.action, Action::Create { .. })
        };
        let ModelDevice { disk, last_dot, recorder, .. } = &mut self.devices[device];
        let is_active = operations
            .iter()
            .flat_map(|resolved| resolved.operation.boards())
            .all(|board| disk.active_boards.contains(&board));
        let outcome = if operations.is_empty() {
            return;
        } else if !is_active && self.defect != Defect::AcceptsAnyBoard {
            Outcome::Refused("board_not_replicated".into())
        } else if !disk.joining_boards.is_empty() && self.defect == Defect::RefusesWhileJoining {
            Outcome::Refused("board_joining".into())
        } else if !operations.iter().enumerate().all(fits) {
            Outcome::Refused("item_not_found".into())
        } else {
            last_dot.sequence += 1;
            Outcome::Accepted(*last_dot)
        };
        recorder.record_commit(self.now, event_index, &operations, outcome.clone());
        if let Outcome::Accepted(dot) = outcome {
            disk.log.push(self.transactions.len());
            recorder.record_change(self.now, &[dot], &[], &[], &DotSet::new());
            self.transactions.push(Transaction { dot, author: device, operations });
        }
    }

    /// Returns whether any device changed.
    fn run_meeting(&mut self, devices: &[usize]) -> bool {
        let present: Vec<usize> = devices.iter().copied().filter(|&device| self.is_up(device)).collect();
        let disks: Vec<ModelDisk> = present.iter().map(|&device| self.devices[device].disk.clone()).collect();
        let mut has_changed = false;
        for (&device, previous) in present.iter().zip(&disks) {
            if self.defect != Defect::NeverDownloads || self.scenario.devices[device].archive {
                disks.iter().for_each(|peer| self.download(device, peer));
            }
            if self.devices[device].disk != *previous {
                has_changed = true;
                let boards = self.read_boards(device);
                self.devices[device].recorder.record_read(self.now, &boards, Detail::Items);
            }
        }
        has_changed
    }

    fn download(&mut self, device: usize, peer: &ModelDisk) {
        let mut disk = std::mem::take(&mut self.devices[device].disk);
        let touches = |index: usize, boards: &BTreeSet<usize>| {
            self.transactions[index]
                .operations
                .iter()
                .flat_map(|resolved| resolved.operation.boards())
                .any(|board| boards.contains(&board))
        };
        let mut received: Vec<usize> =
            peer.log.iter().copied().filter(|index| !disk.log.contains(index)).collect();
        if self.defect == Defect::SyncsOnlySharedBoards {
            received.retain(|&index| touches(index, &(&disk.active_boards & &peer.active_boards)));
        }
        let shown = received.iter().filter(|&&index| touches(index, &disk.active_boards));
        let dots: Vec<Dot> = shown.map(|&index| self.transactions[index].dot).collect();
        disk.log.extend(received);
        let joined_boards = if self.defect == Defect::NeverActivates {
            BTreeSet::new()
        } else {
            std::mem::take(&mut disk.joining_boards)
        };
        disk.active_boards.extend(&joined_boards);
        let cut = self.compute_cut(if self.defect == Defect::JoinsWithStaleSnapshot { peer } else { &disk });
        self.devices[device].disk = disk;
        self.devices[device].recorder.record_change(
            self.now,
            &dots,
            &Vec::from_iter(joined_boards),
            &[],
            &cut,
        );
    }

    fn join(&mut self, device: usize, board: usize) {
        let ModelDevice { disk, recorder, .. } = &mut self.devices[device];
        disk.joining_boards.extend((!disk.active_boards.contains(&board)).then_some(board));
        recorder.record_join(self.now, board);
    }

    fn leave(&mut self, device: usize, board: usize) {
        let ModelDevice { disk, recorder, .. } = &mut self.devices[device];
        disk.joining_boards.remove(&board);
        recorder.record_leave(self.now, board);
        recorder.record_change(
            self.now,
            &[],
            &[],
            disk.active_boards.take(&board).as_slice(),
            &DotSet::new(),
        );
    }

    fn inject_fault(&mut self, index: usize, fault: Fault) {
        let device = &mut self.devices[index];
        let disk = match fault {
            Fault::ClockSkew { .. } | Fault::WriteOff => return,
            Fault::Pause { duration_s } => return device.down_until = self.now + duration_s,
            Fault::Destroy => return device.down_until = f64::INFINITY,
            Fault::Backup => {
                device.backup = device.disk.clone();
                return device.recorder.record_backup(self.now);
            }
            Fault::Kill { duration_s } => {
                device.down_until = self.now + duration_s;
                device.disk.log.pop_if(|_| self.defect == Defect::LosesWriteOnRestart);
                Disk::Kept
            }
            Fault::Restore => {
                device.disk = device.backup.clone();
                Disk::Restored
            }
            Fault::Wipe => {
                let joining_boards = &device.disk.active_boards | &device.disk.joining_boards;
                device.disk = ModelDisk { joining_boards, ..ModelDisk::default() };
                Disk::Wiped
            }
        };
        device.last_dot = Dot::new(WriterId(device.last_dot.writer.0 + 1), 0);
        let cut = self.compute_cut(&self.devices[index].disk);
        let device = &mut self.devices[index];
        let active_boards = Vec::from_iter(device.disk.active_boards.iter().copied());
        device.recorder.record_restart(self.now, disk, &active_boards, &cut);
    }

    fn compute_cut(&self, disk: &ModelDisk) -> DotSet {
        DotSet::from_prefixes(disk.log.iter().map(|&index| self.transactions[index].dot))
    }

    fn read_boards(&self, device: usize) -> Vec<BoardContent> {
        let items = self.replay_log(device);
        let read_board = |&board: &usize| {
            let shown = items.iter().filter(|(_, item)| item.boards.contains(&board));
            let contents = shown.map(|(id, item)| {
                let counters = item
                    .starts
                    .iter()
                    .map(|(name, start)| (name.clone(), start + item.sums.get(name).unwrap_or(&0)));
                (id, &item.fields, counters.collect::<BTreeMap<_, _>>())
            });
            self.catalog.digest_board::<Scalar>(board, contents)
        };
        self.devices[device].disk.active_boards.iter().map(read_board).collect()
    }

    fn replay_log(&self, device: usize) -> BTreeMap<Text, ModelItem> {
        let mut items: BTreeMap<Text, ModelItem> = BTreeMap::new();
        for (board, initial) in self.scenario.boards.iter().enumerate() {
            for item in &initial.items {
                let action = Action::Create { fields: item.fields.clone(), counters: item.counters.clone() };
                self.apply_action(items.entry(item.id.clone()).or_default(), board, &action);
            }
        }
        let mut log = self.devices[device].disk.log.clone();
        if self.defect != Defect::AppliesInArrivalOrder {
            log.sort_unstable();
        }
        for Transaction { author, operations, .. } in log.into_iter().map(|index| &self.transactions[index]) {
            let is_broken = |defect| self.defect == defect && *author != device;
            for ResolvedOperation { operation, item, .. } in
                &operations[..operations.len() - usize::from(is_broken(Defect::DropsLastOperation))]
            {
                let is_repeated =
                    is_broken(Defect::AddsTwice) && matches!(operation.action, Action::Add { .. });
                for _ in 0..=usize::from(is_repeated) {
                    self.apply_action(
                        items.entry(item.clone()).or_default(),
                        operation.board,
                        &operation.action,
                    );
                }
            }
        }
        items
    }

    fn apply_action(&self, item: &mut ModelItem, board: usize, action: &Action) {
        match action {
            Action::Create { counters, .. } => {
                if item.boards.is_empty() {
                    *item = ModelItem::default();
                }
                item.boards = BTreeSet::from([board]);
                item.starts.extend(counters.iter().map(|(name, &value)| (name.to_owned(), value)));
            }
            Action::Add { counter, delta } => *item.sums.entry(counter.to_string()).or_default() += delta,
            Action::Move { to } => {
                item.boards.retain(|&other| other != board && self.defect == Defect::KeepsDuplicates);
                item.boards.insert(*to);
            }
            Action::Delete => item.boards.clear(),
            Action::Set { .. } => {}
        }
        if let Action::Create { fields, .. } | Action::Set { fields } = action {
            item.fields.extend(fields.iter().map(|(name, value)| (name.to_owned(), value.clone())));
            item.fields.retain(|_, value| *value != Scalar::Null);
        }
    }
}
