//! Executions with fast and slow clocks, in which tasks have several fields and share their ids, and tablets are rebuilt.
//!
//! Each field and the location of a task is a register. A write must exceed the writes to its register in its causal past,
//! and may be ahead of its author's clock only if another write to that register is.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use ridgesync_core::items::{Birth, ItemKey, Operation, Value};
use ridgesync_core::{BoardId, Dot, Stamp};
use serde_json::json;

use crate::execution::Execution;

const IDS: [&str; 3] = ["a", "b", "c"];
const FIELD_NAMES: [&str; 3] = ["note", "owner", "status"];
const DAY_S: i64 = 86_400;

/// The id and the birth of a task, and the name of a field or `None` for the location.
type Register = (String, Birth, Option<&'static str>);

struct Transaction {
    dot: Dot,
    boards: Vec<BoardId>,
    /// Indices of transactions.
    past: BTreeSet<usize>,
}

struct ClockExecution {
    execution: Execution,
    transactions: Vec<Transaction>,
    /// The stamp and the transaction of each write.
    writes: BTreeMap<Register, Vec<(Stamp, usize)>>,
    /// For each device, the transactions that it has shown at a commit, and their causal past.
    observed: Vec<BTreeSet<usize>>,
}

pub fn run_execution(seed: u64) {
    run_actions(seed, false);
}

/// Devices also write more tasks than one statement of bounds has, and meetings end after a random number of bytes.
pub fn run_execution_with_bulk_writes(seed: u64) {
    run_actions(seed, true);
}

fn run_actions(seed: u64, has_bulk_writes: bool) {
    let execution = Execution::new(seed);
    let device_count = execution.network.devices.len();
    let mut run = ClockExecution {
        execution,
        transactions: Vec::new(),
        writes: BTreeMap::new(),
        observed: vec![BTreeSet::new(); device_count],
    };
    let mut mirrors = vec![(None, Vec::new()); device_count];
    for _ in 0..run.execution.random.random_range(200..500) {
        run.run_action();
        if has_bulk_writes {
            run.run_bulk_action();
        }
        run.execution.update_mirrors(&mut mirrors);
    }
    run.execution.check_delivery();
    run.check_values();
}

impl ClockExecution {
    fn run_action(&mut self) {
        let execution = &mut self.execution;
        let device = execution.choose_device();
        execution.network.elapsed_ms += execution.random.random_range(0..900);
        let now = execution.network.get_time(device);
        let holder = &mut execution.network.devices[device];
        match execution.random.random_range(0..100) {
            0..35 => self.commit(device),
            35..55 => execution.connect(device),
            55..80 => execution.step_connection(),
            80..87 => _ = execution.network.connections.pop(),
            // Several tablets can have the same error.
            87..93 if !holder.config.is_archive => {
                let errors_s = [0, 0, 0, 0, DAY_S, DAY_S, 400 * DAY_S, -300];
                holder.clock_offset_s = *errors_s.choose(&mut execution.random).unwrap();
            }
            93..96 => holder.replica.compact(now).unwrap(),
            96..98 => {
                let store = holder.replica.store().clone();
                execution.network.restart(device, store);
            }
            98.. => {
                execution.network.connections.clear();
                execution.network.elapsed_ms += execution.random.random_range(0..3_600_000);
            }
            _ => {}
        }
        self.execution.network.ingest_and_advance(device, Vec::new());
    }

    fn run_bulk_action(&mut self) {
        let (device, peer) = (self.execution.choose_device(), self.execution.choose_device());
        let Execution { random, network, .. } = &mut self.execution;
        if network.devices[device].clock_offset_s > 0 && random.random_bool(0.03) {
            self.commit_many_tasks(device);
            self.execution.network.ingest_and_advance(device, Vec::new());
        } else if device != peer && random.random_bool(0.15) {
            network.connect([device, peer], [random.random_bool(0.3), random.random_bool(0.3)], 700);
            let connection_count = network.connections.len();
            for side in (0..2).cycle().take(random.random_range(2..16)) {
                if network.connections.len() == connection_count {
                    network.step_or_time_out(connection_count - 1, side, random.random_range(500..8_000));
                }
            }
            network.connections.truncate(connection_count - 1);
        }
    }

    /// Creates tasks that no other transaction writes, and moves them unless both boards are the same.
    fn commit_many_tasks(&mut self, device: usize) {
        let Execution { random, network, boards, .. } = &mut self.execution;
        let view = network.devices[device].replica.view();
        let active = boards.iter().copied().filter(|board| view.get_board(*board).is_ok());
        let (Some(board), Some(to)) = (active.clone().choose(random), active.choose(random)) else { return };
        let ids =
            (0..random.random_range(130..200)).map(|index| format!("{}-{index}", self.transactions.len()));
        let operations = ids.flat_map(|id| {
            let create = json!({"op": "create", "board": board, "item": id});
            [create]
                .into_iter()
                .chain((to != board).then(|| json!({"op": "move", "board": board, "item": id, "to": to})))
        });
        let operations: Vec<Operation> = serde_json::from_value(operations.collect()).unwrap();
        if let Some(dot) = self.commit_operations(device, &operations) {
            self.record_transaction(device, dot, vec![board, to]);
        }
    }

    /// Commits `operations`, and records what `device` has shown until then.
    fn commit_operations(&mut self, device: usize, operations: &[Operation]) -> Option<Dot> {
        let now = self.execution.network.get_time(device);
        let replica = &mut self.execution.network.devices[device].replica;
        let view = replica.view();
        let dot = replica.commit(operations, None, now).ok()?;
        replica.flush().unwrap();
        for (index, earlier) in self.transactions.iter().enumerate() {
            if view.visible_cut().contains(earlier.dot)
                && earlier.boards.iter().any(|board| view.get_board(*board).is_ok())
            {
                self.observed[device].extend(earlier.past.iter().chain([&index]));
            }
        }
        Some(dot)
    }

    fn record_transaction(&mut self, device: usize, dot: Dot, boards: Vec<BoardId>) {
        let past = self.observed[device].clone();
        self.observed[device].insert(self.transactions.len());
        self.transactions.push(Transaction { dot, boards, past });
    }

    /// Creates, edits, moves or deletes one task. Each value is the index of its transaction.
    fn commit(&mut self, device: usize) {
        let Execution { random, network, boards, .. } = &mut self.execution;
        let (view, index) = (network.devices[device].replica.view(), self.transactions.len());
        let active = boards.iter().copied().filter(|board| view.get_board(*board).is_ok());
        let (Some(board), Some(to)) = (active.clone().choose(random), active.choose(random)) else { return };
        let id = *IDS.choose(random).unwrap();
        let names = Vec::from_iter(FIELD_NAMES.into_iter().filter(|_| random.random_bool(0.4)));
        let fields = BTreeMap::from_iter(names.iter().map(|name| (*name, index)));
        let birth = view.boards()[&board].get_slot(id.as_bytes()).map(|slot| slot.key().birth);
        let kind = if birth.is_some() { "set" } else { "create" };
        let mut operations = Vec::from_iter(
            (birth.is_none() || !names.is_empty())
                .then(|| json!({"op": kind, "board": board, "item": id, "fields": fields})),
        );
        let is_move = to != board && random.random_bool(0.4);
        let is_delete = !is_move && birth.is_some() && random.random_bool(0.1);
        operations.extend(is_move.then(|| json!({"op": "move", "board": board, "item": id, "to": to})));
        operations.extend(is_delete.then(|| json!({"op": "delete", "board": board, "item": id})));
        let operations: Vec<Operation> = serde_json::from_value(operations.into()).unwrap();
        let Some(dot) = self.commit_operations(device, &operations) else { return };
        let (network, observed) = (&self.execution.network, &self.observed[device]);
        let now = network.get_time(device);
        let to = if is_move { to } else { board };
        let later_view = network.devices[device].replica.view();
        let slots = &later_view.boards()[&to];
        let slot = match birth {
            Some(birth) => slots.get_slot_by_key(ItemKey { id: id.as_bytes(), birth }),
            None => slots.get_slot(id.as_bytes()),
        };
        // A new task can lose at once to a concurrent one with its birth.
        let Some(data) = slot.map(|slot| slot.parse()) else { return };
        let is_own = |value| value == Some(Value::from(index as i64));
        let written = names.into_iter().filter_map(|name| {
            let field = data.content.fields.iter().find(|field| field.name == name.as_bytes());
            let field = field.filter(|field| is_own(field.value.to_value()));
            assert!(field.is_some() || birth.is_none(), "{}: {name} of {id} is not written", network.label);
            Some((Some(name), field?.stamp))
        });
        let location =
            (is_move || is_delete || birth.is_none()).then(|| (None, data.location().unwrap().stamp));
        for (name, stamp) in written.chain(location) {
            let register = (id.to_owned(), data.birth, name);
            let label = format!("{}: {register:?} at {} on device {device}", network.label, now.wall_s);
            let writes = self.writes.entry(register).or_default();
            // A create overwrites nothing: its author has not heard of the task.
            if birth.is_some() {
                let greater =
                    writes.iter().find(|(other, index)| observed.contains(index) && *other >= stamp);
                assert_eq!(greater, None, "{label}: {stamp:?} loses to its causal past");
            }
            assert!(
                stamp.seconds() == now.wall_s
                    || network.devices[device].clock_offset_s < 0
                    || writes.iter().any(|(other, _)| other.seconds() >= stamp.seconds()),
                "{label}: {stamp:?} has a date that no write to its register has"
            );
            writes.push((stamp, index));
        }
        self.record_transaction(device, dot, vec![board, to]);
    }

    /// Each field shows a write with the greatest stamp.
    fn check_values(&self) {
        let network = &self.execution.network;
        if !network.devices.iter().any(|device| device.config.is_archive) {
            return;
        }
        let view = network.devices.last().unwrap().replica.view();
        for ((id, birth, name), writes) in &self.writes {
            let key = ItemKey { id: id.as_bytes(), birth: *birth };
            let mut slots = view.boards().values().filter_map(|slots| slots.get_slot_by_key(key));
            let (Some(name), Some(slot)) = (name, slots.find(|slot| slot.is_located())) else { continue };
            let data = slot.parse();
            let field = data.content.fields.iter().find(|field| field.name == name.as_bytes()).unwrap();
            let greatest = writes.iter().map(|(stamp, _)| *stamp).max();
            assert_eq!(Some(field.stamp), greatest, "{}: {name} of {key:?}", network.label);
        }
    }
}
