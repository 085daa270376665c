//! Devices with partial replicas, which receive entries in any causal order, and builders for operations.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::items::{
    BoardMap, BoardState, Conflict, Item, ItemKey, LoggedOperation, Operation, OperationError,
    ProvisionalSlots, TaskIndex, Value, assign_dot, build_provisional_restoration, build_repair_with_limit,
    build_restoration, build_slices, coalesce_entries, collect_slices, compress_paths,
    list_current_conflicts, needs_restoration, parse_slice, validate_slice,
};
use ridgesync_core::{BoardId, Dot, Entry, Stamp, WriterId};

use crate::released_rules::{build_released_repair, downgrade_slices};

pub const X: BoardId = BoardId(1);
pub const Y: BoardId = BoardId(2);
pub const Z: BoardId = BoardId(3);

pub type Slices = Vec<(BoardId, Vec<u8>)>;

#[derive(Clone, Debug)]
pub struct LoggedEntry {
    pub stamp: Stamp,
    pub slices: Slices,
    /// The slices after translation, once a device has translated the entry.
    pub translated: Option<Slices>,
    pub past: BTreeSet<usize>,
    pub is_released: bool,
}

#[derive(Clone, Debug)]
pub struct Device {
    pub boards: BoardMap,
    /// The wall clock, in seconds.
    pub time_s: u64,
    /// Whether it runs release 0.3, which receives only entries of that release and repairs nothing at once.
    pub is_released: bool,
    pub applied: BTreeSet<usize>,
    /// Whether it is an archive, or a tablet that knows of none, and so translates its log.
    pub has_complete_log: bool,
    is_archive: bool,
    task_index: TaskIndex,
    last_stamp: Stamp,
    /// The size of `applied` when the log was last searched for restorations.
    searched_count: usize,
    /// Whether its boards have applied an untranslated operation.
    pub is_provisional: bool,
    /// Whether its present peer sends the translation of each entry that has one.
    pub receives_translations: bool,
    pub provisional_slots: ProvisionalSlots,
}

#[derive(Clone, Debug)]
pub struct Network {
    pub devices: Vec<Device>,
    pub log: Vec<LoggedEntry>,
    pub repair_count: usize,
    /// See [`build_repair_with_limit`].
    pub max_uniform_length: usize,
    /// The rounds of repairs in the current atomic step.
    repair_depth: usize,
}

impl Network {
    pub fn new(replica_sets: &[impl AsRef<[BoardId]>]) -> Self {
        let devices = replica_sets.iter().map(|boards| Device {
            boards: boards.as_ref().iter().map(|&board| (board, BoardState::default())).collect(),
            time_s: 1_800_000_000,
            is_released: false,
            applied: BTreeSet::new(),
            has_complete_log: false,
            is_archive: false,
            task_index: TaskIndex::new(false),
            last_stamp: Stamp::ZERO,
            searched_count: 0,
            is_provisional: false,
            receives_translations: false,
            provisional_slots: ProvisionalSlots::default(),
        });
        Self {
            devices: devices.collect(),
            log: Vec::new(),
            repair_count: 0,
            max_uniform_length: usize::MAX,
            repair_depth: 0,
        }
    }

    /// Makes `device`, which stores every board, find conflicts and restore values as an archive does.
    pub fn make_archive(&mut self, device: usize) {
        self.devices[device].task_index = TaskIndex::new(true);
        self.devices[device].is_archive = true;
        self.devices[device].has_complete_log = true;
    }

    pub fn upgrade(&mut self, device: usize) {
        self.devices[device].is_released = false;
        self.repair_inconsistent_tasks(device);
    }

    pub fn try_commit(&mut self, device: usize, operations: &[Operation]) -> Result<Stamp, OperationError> {
        let stamp = self.next_stamp(device);
        let slices = build_slices(&self.devices[device].boards, operations, stamp)?;
        self.append_entry(
            device,
            if self.devices[device].is_released { downgrade_slices(slices) } else { slices },
        );
        Ok(stamp)
    }

    /// Commits one second after the previous call, on every clock.
    #[track_caller]
    pub fn commit(&mut self, device: usize, operations: &[Operation]) -> Stamp {
        self.devices.iter_mut().for_each(|device| device.time_s += 1);
        self.try_commit(device, operations).unwrap()
    }

    /// Like [`Network::commit`], with the dot that a replica gives its operations on tasks.
    pub fn commit_with_dot(&mut self, device: usize, operations: &[Operation]) {
        self.devices.iter_mut().for_each(|device| device.time_s += 1);
        let (stamp, dot) = (self.next_stamp(device), Dot::new(WriterId(1), self.log.len() as u32 + 1));
        let mut slices = build_slices(&self.devices[device].boards, operations, stamp).unwrap();
        assign_dot(&mut slices, stamp, dot);
        self.append_entry(device, slices);
    }

    /// Applies the entry at `index` and its causal past, and the repairs that belong to the same atomic step.
    pub fn deliver(&mut self, device: usize, index: usize) {
        if self.log[index].is_released || !self.devices[device].is_released {
            self.apply_entries(device, index);
            self.repair_inconsistent_tasks(device);
        }
    }

    /// Starts an atomic step, which the next [`Network::deliver`] completes.
    pub fn apply_entries(&mut self, device: usize, index: usize) {
        let device = &mut self.devices[device];
        for &index in self.log[index].past.iter().chain([&index]) {
            if device.applied.insert(index) {
                let entry = &self.log[index];
                device.last_stamp = device.last_stamp.max(entry.stamp);
                let translated = entry.translated.as_ref().filter(|_| device.receives_translations);
                for (board, slice) in translated.unwrap_or(&entry.slices) {
                    if let Some(state) = device.boards.get_mut(board) {
                        state.apply_slice(*board, entry.stamp, slice);
                    }
                }
            }
        }
    }

    /// Adds `entries` to those that `device` has applied, without changing its boards.
    pub fn mark_applied(&mut self, device: usize, entries: &BTreeSet<usize>) {
        let device = &mut self.devices[device];
        device.applied.extend(entries);
        device.last_stamp =
            entries.iter().map(|&index| self.log[index].stamp).fold(device.last_stamp, Stamp::max);
    }

    /// Brings `device` up to date with `archive` by coalesced steps of `step_length` entries, after `archive` has
    /// received those of its entries whose index is below `upload_end`.
    pub fn deliver_coalesced(
        &mut self,
        device: usize,
        archive: usize,
        upload_end: usize,
        step_length: usize,
    ) {
        for index in self.devices[device].applied.clone().range(..upload_end) {
            self.apply_entries(archive, *index);
        }
        self.repair_inconsistent_tasks(archive);
        // A provisional tablet takes snapshots instead.
        if self.devices[device].is_provisional {
            self.devices[archive]
                .applied
                .clone()
                .into_iter()
                .for_each(|index| self.apply_entries(device, index));
            self.replace_provisional_boards(device);
        }
        let receiver = device;
        let [device, archive] = self.devices.get_disjoint_mut([device, archive]).unwrap();
        let to_entry = |&index: &usize| {
            let LoggedEntry { stamp, slices, translated, .. } = &self.log[index];
            let slices = translated.as_ref().unwrap_or(slices);
            Entry::new(Dot::default(), *stamp, None, slices.iter().map(|(board, slice)| (*board, &slice[..])))
        };
        let entries: Vec<Entry> = archive.applied.difference(&device.applied).map(to_entry).collect();
        for (index, step) in entries.chunks(step_length).enumerate() {
            let later_entries = entries.iter().skip((index + 1) * step_length);
            for (board, bytes) in compress_paths(&coalesce_entries(step, later_entries, &archive.boards)) {
                device
                    .boards
                    .get_mut(&board)
                    .into_iter()
                    .for_each(|state| state.apply_difference(board, &bytes));
            }
        }
        device.applied.extend(&archive.applied);
        device.last_stamp = device.last_stamp.max(archive.last_stamp);
        self.repair_inconsistent_tasks(receiver);
    }

    /// Whether `device` shows what its entries give when they are applied one by one, in the order of the log.
    pub fn is_deterministic(&self, device: usize) -> bool {
        let Device { boards, applied, is_provisional, is_released, .. } = &self.devices[device];
        let get_entry = |&index: &usize| {
            let entry = self.log[index].clone();
            LoggedEntry { translated: entry.translated.filter(|_| !is_released), ..entry }
        };
        let entries = Vec::from_iter(applied.iter().map(get_entry));
        *is_provisional
            || boards.iter().all(|(&board, state)| {
                let expected = replay_entries(&entries, board);
                state.items(board).eq(expected.items(board))
                    && state.pending_tasks().eq(expected.pending_tasks())
            })
    }

    /// Even devices receive the oldest entry first, and odd ones the newest.
    pub fn deliver_all(&mut self) {
        let length = self.log.len();
        for device in 0..self.devices.len() {
            for index in 0..length {
                self.deliver(device, if device % 2 == 0 { index } else { length - 1 - index });
            }
        }
    }

    /// Repairs the due slots of `device`.
    pub fn repair(&mut self, device: usize) {
        let Device { boards, task_index, is_released, .. } = &self.devices[device];
        let slices = match is_released {
            true => build_released_repair(boards),
            false => {
                build_repair_with_limit(boards, task_index, list_due_slots(boards), self.max_uniform_length)
            }
        };
        self.append_repair(device, slices);
    }

    /// Makes `archive` expire every slot that it can, whatever its age. Returns the index of that entry, if there is one.
    pub fn expire_slots(&mut self, archive: usize) -> Option<usize> {
        self.repair(archive);
        let mut slices = Slices::new();
        for (&board, state) in &self.devices[archive].boards {
            let mut slice = Vec::new();
            for operation in state.slots().filter_map(|slot| slot.build_expiry(Stamp::MAX)) {
                operation.write(&mut slice);
            }
            slices.extend((!slice.is_empty()).then_some((board, slice)));
        }
        let index = (!slices.is_empty()).then_some(self.log.len())?;
        self.append_entry(archive, slices);
        Some(index)
    }

    /// Delivers and repairs until nobody writes. Returns false if that takes more than 20 rounds.
    pub fn try_converge(&mut self) -> bool {
        (0..20).any(|_| {
            let length = self.log.len();
            self.deliver_all();
            self.complete_upgrade();
            (0..self.devices.len()).for_each(|device| self.repair(device));
            self.log.len() == length
        })
    }

    /// Like [`Network::try_converge`], for tablets that keep meeting an archive: they repair only to give a verdict.
    pub fn try_converge_through_archive(&mut self) -> bool {
        (0..20).any(|_| {
            let length = self.log.len();
            self.deliver_all();
            self.complete_upgrade();
            for device in 0..self.devices.len() {
                let Device { boards, is_archive, .. } = &self.devices[device];
                let has_loss = |(&board, state): (_, &BoardState)| {
                    state.slots().any(|slot| slot.parse().needs_verdict(board))
                };
                if *is_archive || boards.iter().any(has_loss) {
                    self.repair(device);
                }
            }
            self.log.len() == length
        })
    }

    /// Replaces the provisional boards of all devices, after each has received everything.
    fn complete_upgrade(&mut self) {
        if self.devices.iter().any(|device| device.is_provisional) {
            for device in 0..self.devices.len() {
                (0..self.log.len()).for_each(|index| self.apply_entries(device, index));
                self.assign_births(device);
                self.replace_provisional_boards(device);
            }
            (0..self.devices.len()).for_each(|device| self.repair_inconsistent_tasks(device));
        }
    }

    pub fn has_archive(&self) -> bool {
        self.devices.iter().any(|device| device.is_archive)
    }

    /// Whether `device` lists the conflicts that its entries give when they are applied in the order of the log.
    pub fn has_deterministic_conflicts(&self, device: usize) -> bool {
        let Device { boards, applied, .. } = &self.devices[device];
        let entries = applied.iter().map(|&index| &self.log[index]);
        let expected = boards.keys().map(|&board| (board, replay_entries(entries.clone(), board))).collect();
        list_lost_moves(boards) == list_lost_moves(&expected)
    }

    #[track_caller]
    pub fn deliver_until_converged(&mut self) {
        assert!(self.try_converge(), "repair does not terminate");
    }

    fn repair_inconsistent_tasks(&mut self, device: usize) {
        if self.devices[device].is_released {
            return;
        }
        self.assign_births(device);
        let Device { boards, task_index, .. } = &mut self.devices[device];
        let inconsistencies = task_index.update(boards);
        let slots = inconsistencies.slots.iter().map(|(board, slot)| (*board, slot.key()));
        let repair = build_repair_with_limit(boards, task_index, slots, self.max_uniform_length);
        self.repair_depth += 1;
        assert!(self.repair_depth <= 16, "repairs do not end: {:?}", self.devices[device].boards);
        for operations in inconsistencies.divide_operations(16 << 10) {
            self.append_repair(device, collect_slices(operations));
        }
        self.append_repair(device, repair);
        let Device { applied, searched_count, .. } = &mut self.devices[device];
        if std::mem::replace(searched_count, applied.len()) != applied.len() {
            let slices = self.build_next_restoration(device);
            self.append_repair(device, slices);
        }
        self.repair_depth -= 1;
    }

    fn build_next_restoration(&self, device: usize) -> Slices {
        let Device { boards, applied, has_complete_log, is_archive, .. } = &self.devices[device];
        if !has_complete_log && !is_archive {
            return Vec::new();
        }
        let slots = boards.iter().flat_map(|(&board, state)| state.slots().map(move |slot| (board, slot)));
        let incomplete = slots.filter(|(board, slot)| needs_restoration(boards, *board, slot));
        let mut restorations = incomplete.map(|(board, slot)| {
            let (mut log, is_provisional) = (Vec::new(), slot.is_provisional(board));
            for &index in applied {
                let (entry, dot) = (&self.log[index], Dot { sequence: index as u32, ..Dot::default() });
                for (board, slice) in entry.translated.as_ref().unwrap_or(&entry.slices) {
                    let operations = parse_slice(slice).filter(|other| {
                        other.key() == slot.key() || (is_provisional && other.item == slot.id_bytes())
                    });
                    log.extend(
                        operations
                            .map(|other| LoggedOperation::new(*board, entry.stamp, other).with_dot(dot)),
                    );
                }
            }
            if is_provisional {
                return build_provisional_restoration((board, slot), &log);
            }
            build_restoration(boards, (board, slot.key()), &log, ridgesync_core::items::LogExtent::Complete)
                .slices
        });
        restorations.find(|slices| !slices.is_empty()).unwrap_or_default()
    }

    fn append_repair(&mut self, device: usize, slices: Slices) {
        if !slices.is_empty() {
            self.repair_count += 1;
            self.append_entry(device, slices);
        }
    }

    /// The boards that show `id`. Panics if two holders of a board show different items.
    #[track_caller]
    pub fn find_copies(&self, id: &str) -> BTreeMap<BoardId, Item> {
        let mut copies = BTreeMap::new();
        for (&board, state) in self.devices.iter().flat_map(|device| &device.boards) {
            let item = state.get_item(board, id);
            assert_eq!(*copies.entry(board).or_insert(item.clone()), item, "item {id} on board {board}");
        }
        copies.into_iter().filter_map(|(board, item)| Some((board, item?))).collect()
    }

    /// Asserts that only `board` shows `id`, with the JSON form `expected`.
    #[track_caller]
    pub fn assert_item(&self, id: &str, board: BoardId, expected: serde_json::Value) {
        let copies = self.find_copies(id);
        assert_eq!(copies.keys().collect::<Vec<_>>(), [&board]);
        assert_eq!(serde_json::to_value(&copies[&board]).unwrap(), expected);
    }

    #[track_caller]
    pub fn assert_task(&self, id: &str, board: BoardId, fields: serde_json::Value) {
        self.assert_item(id, board, serde_json::json!({"fields": fields, "counters": {}}));
    }

    fn next_stamp(&self, device: usize) -> Stamp {
        let device = &self.devices[device];
        Stamp::from_seconds(device.time_s).max(device.last_stamp.successor())
    }

    pub fn append_entry(&mut self, device: usize, slices: Slices) {
        slices.iter().for_each(|(_, slice)| validate_slice(slice).unwrap());
        let (past, is_released) = (self.devices[device].applied.clone(), self.devices[device].is_released);
        self.log.push(LoggedEntry {
            stamp: self.next_stamp(device),
            slices,
            translated: None,
            past,
            is_released,
        });
        self.deliver(device, self.log.len() - 1);
    }
}

/// The state of `board` after `entries`.
pub fn replay_entries<'a>(entries: impl IntoIterator<Item = &'a LoggedEntry>, board: BoardId) -> BoardState {
    let mut state = BoardState::default();
    for entry in entries {
        let slices =
            entry.translated.as_ref().unwrap_or(&entry.slices).iter().filter(|(other, _)| *other == board);
        slices.for_each(|(_, slice)| state.apply_slice(board, entry.stamp, slice));
    }
    state
}

/// The open lost moves of `boards`, with each board that records them.
pub fn list_lost_moves(boards: &BoardMap) -> Vec<(BoardId, Conflict)> {
    let list_board = |&board| {
        list_current_conflicts(boards, board).into_iter().map(move |(_, conflict)| (board, conflict))
    };
    boards
        .keys()
        .flat_map(list_board)
        .filter(|(_, conflict)| matches!(conflict, Conflict::SupersededMove { .. }))
        .collect()
}

pub fn list_due_slots(boards: &BoardMap) -> Vec<(BoardId, ItemKey<'_>)> {
    let slots = boards.iter().flat_map(|(&board, state)| state.slots().map(move |slot| (board, slot)));
    slots.filter(|(_, slot)| slot.is_due()).map(|(board, slot)| (board, slot.key())).collect()
}

pub fn create_task(board: BoardId, id: &str, fields: &[(&str, i64)]) -> Operation {
    let fields = fields.iter().map(|&(name, value)| (name.into(), value.into())).collect();
    Operation::Create { board, item: id.into(), fields, counters: BTreeMap::new() }
}

pub fn create_supply(board: BoardId, id: &str, count: i64) -> Operation {
    let counters = [("count".into(), count)].into();
    Operation::Create { board, item: id.into(), fields: BTreeMap::new(), counters }
}

pub fn set_field(board: BoardId, id: &str, name: &str, value: Option<impl Into<Value>>) -> Operation {
    Operation::Set { board, item: id.into(), fields: [(name.into(), value.map(Into::into))].into() }
}

pub fn add_to_count(board: BoardId, id: &str, delta: i64) -> Operation {
    Operation::Add { board, item: id.into(), counter: "count".into(), delta }
}

pub fn move_task(board: BoardId, id: &str, to: BoardId) -> Operation {
    Operation::Move { board, item: id.into(), to }
}

pub fn delete_item(board: BoardId, id: &str) -> Operation {
    Operation::Delete { board, item: id.into() }
}
