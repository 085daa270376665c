//! A plain engine that keeps every promise, unless it is given a defect.
//!
//! Devices that are in a meeting exchange whole logs after every event. A board shows the replay of the
//! device's log in the order of commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use compact_str::format_compact;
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
    /// Like `KeepsDuplicates`, but the final read is right.
    ShowsDuplicatesUntilEnd,
    /// An edit that is concurrent with a move appears only in the final read.
    RevertsEditsUntilEnd,
    /// A task with concurrent operations is on no board until the final read.
    HidesConflictsUntilEnd,
    /// Such a task is pending until the final read, whichever boards the device stores.
    WithholdsConflictsUntilEnd,
    /// A create removes a task with the same id from other boards.
    ReplacesMovedTask,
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
    /// The item of each operation.
    keys: Vec<ItemKey>,
}

/// The id, the board of the create, and how many items that board had created with the id before.
type ItemKey = (Text, usize, usize);

#[derive(Clone, Default)]
struct ModelItem {
    boards: BTreeSet<usize>,
    fields: BTreeMap<String, Scalar>,
    starts: BTreeMap<String, i64>,
    sums: BTreeMap<String, i64>,
    /// Whether an operation found the item on another board than its author did.
    has_conflict: bool,
}

struct ModelFleet<'a> {
    scenario: &'a Scenario,
    catalog: Arc<Catalog>,
    defect: Defect,
    devices: Vec<ModelDevice>,
    transactions: Vec<Transaction<'a>>,
    now: f64,
    is_final: bool,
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
        is_final: false,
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
    fleet.is_final = true;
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
        let list_tasks = |board| {
            let shown = list_shown(&items, board).into_iter();
            shown.filter(|(_, key)| items[*key].starts.is_empty()).map(|(id, _)| id).collect::<Vec<_>>()
        };
        let operations = resolve_picks(operations, list_tasks);
        let (mut items, mut keys) = (items.clone(), Vec::new());
        for ResolvedOperation { operation, item, .. } in &operations {
            let shown = list_shown(&items, operation.board).get(item).copied().cloned();
            let key = match (&operation.action, shown) {
                (Action::Create { .. }, None) => {
                    let generation =
                        items.keys().filter(|key| (&key.0, key.1) == (item, operation.board)).count();
                    (item.clone(), operation.board, generation)
                }
                (Action::Move { to }, Some(key)) if list_shown(&items, *to).contains_key(&key.0) => break,
                (Action::Create { .. }, Some(_)) | (_, None) => break,
                (_, Some(key)) => key,
            };
            self.apply_action(items.entry(key.clone()).or_default(), operation.board, &operation.action);
            keys.push(key);
        }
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
        } else if keys.len() < operations.len() {
            Outcome::Refused("item_not_found".into())
        } else {
            last_dot.sequence += 1;
            Outcome::Accepted(*last_dot)
        };
        recorder.record_commit(self.now, event_index, &operations, outcome.clone());
        if let Outcome::Accepted(dot) = outcome {
            disk.log.push(self.transactions.len());
            recorder.record_change(self.now, &[dot], &[], &[], &DotSet::new());
            self.transactions.push(Transaction { dot, author: device, operations, keys });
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

    /// Also records the pending tasks.
    fn read_boards(&mut self, device: usize) -> Vec<BoardContent> {
        let items = self.replay_log(device);
        let is_withheld = |key: &ItemKey| {
            let can_withhold =
                [Defect::HidesConflictsUntilEnd, Defect::WithholdsConflictsUntilEnd].contains(&self.defect);
            can_withhold && !self.is_final && items[key].has_conflict
        };
        let ModelDevice { disk, recorder, .. } = &mut self.devices[device];
        let read_board = |&board: &usize| {
            let (withheld, shown): (Vec<_>, Vec<_>) =
                list_shown(&items, board).into_iter().partition(|(_, key)| is_withheld(key));
            if self.defect == Defect::WithholdsConflictsUntilEnd {
                recorder.record_pending(self.now, board, withheld.iter().map(|(id, _)| id.as_str()));
            }
            let contents = shown.into_iter().map(|(id, key)| {
                let ModelItem { fields, starts, sums, .. } = &items[key];
                let counters =
                    starts.iter().map(|(name, start)| (name.clone(), start + sums.get(name).unwrap_or(&0)));
                (id, fields, counters.collect::<BTreeMap<_, _>>())
            });
            self.catalog.digest_board::<Scalar>(board, contents)
        };
        disk.active_boards.iter().map(read_board).collect()
    }

    fn replay_log(&self, device: usize) -> BTreeMap<ItemKey, ModelItem> {
        let mut items: BTreeMap<ItemKey, ModelItem> = BTreeMap::new();
        for (board, initial) in self.scenario.boards.iter().enumerate() {
            for item in &initial.items {
                let action = Action::Create { fields: item.fields.clone(), counters: item.counters.clone() };
                self.apply_action(items.entry((item.id.clone(), board, 0)).or_default(), board, &action);
            }
        }
        let mut log = self.devices[device].disk.log.clone();
        if self.defect != Defect::AppliesInArrivalOrder {
            log.sort_unstable();
        }
        for Transaction { author, operations, keys, .. } in
            log.into_iter().map(|index| &self.transactions[index])
        {
            let is_broken = |defect| self.defect == defect && *author != device;
            let count = operations.len() - usize::from(is_broken(Defect::DropsLastOperation));
            for (ResolvedOperation { operation, .. }, key) in operations.iter().zip(keys).take(count) {
                if self.defect == Defect::ReplacesMovedTask
                    && matches!(operation.action, Action::Create { .. })
                {
                    items
                        .iter_mut()
                        .filter(|(other, _)| other.0 == key.0)
                        .for_each(|(_, item)| item.boards.clear());
                }
                let is_repeated =
                    is_broken(Defect::AddsTwice) && matches!(operation.action, Action::Add { .. });
                for _ in 0..=usize::from(is_repeated) {
                    self.apply_action(
                        items.entry(key.clone()).or_default(),
                        operation.board,
                        &operation.action,
                    );
                }
            }
        }
        items
    }

    fn apply_action(&self, item: &mut ModelItem, board: usize, action: &Action) {
        let has_defect_until_end = |defect| self.defect == defect && !self.is_final;
        let has_conflict = !item.boards.is_empty() && !item.boards.contains(&board);
        item.has_conflict |= has_conflict;
        match action {
            Action::Set { .. } if has_conflict && has_defect_until_end(Defect::RevertsEditsUntilEnd) => {
                return;
            }
            Action::Create { counters, .. } => {
                item.boards = BTreeSet::from([board]);
                item.starts.extend(counters.iter().map(|(name, &value)| (name.to_owned(), value)));
            }
            Action::Add { counter, delta } => *item.sums.entry(counter.to_string()).or_default() += delta,
            Action::Move { to } => {
                let keeps_duplicates = self.defect == Defect::KeepsDuplicates
                    || has_defect_until_end(Defect::ShowsDuplicatesUntilEnd);
                item.boards.retain(|&other| other != board && keeps_duplicates);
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

/// The items on `board` by the id that clients see: all but the first with one id have a suffix.
fn list_shown(items: &BTreeMap<ItemKey, ModelItem>, board: usize) -> BTreeMap<Text, &ItemKey> {
    let mut shown = BTreeMap::new();
    for (key @ (id, origin, generation), _) in items.iter().filter(|(_, item)| item.boards.contains(&board)) {
        let id = if shown.contains_key(id) {
            format_compact!("{id}~{origin:04x}{generation:04x}")
        } else {
            id.clone()
        };
        shown.insert(id, key);
    }
    shown
}
