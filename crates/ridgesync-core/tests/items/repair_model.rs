//! Random executions on one id and several partial replicas. Every device is judged after every step, against the
//! clients' operations.

mod epoch_deltas;

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::{
    Birth, BoardMap, BoardState, Effect, Operation, PendingTask, Slot, ValueRef, parse_slice,
};
use ridgesync_core::{BoardId, Stamp};

use crate::network::*;

const ID: &str = "task";
const BOARDS: [BoardId; 5] = [X, Y, Z, BoardId(4), BoardId(5)];
/// The seeds from this one on have twice the boards, more devices, and eight times the steps.
const FIRST_LARGE_SEED: u64 = 1 << 32;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Workload {
    Sequential,
    Concurrent,
    /// Also creates the id on any board that does not show it.
    ConcurrentWithCreates,
    /// The devices start with release 0.3, and upgrade one by one.
    ConcurrentAcrossUpgrade,
    /// Like the former, with an archive that translates only at the end, as on a full disk. With an odd seed, a tablet does at once.
    DeferredTranslation,
    /// Like the former, with an archive that can translate at times, and then expires deleted tasks.
    InterruptedTranslation,
    /// Like `ConcurrentAcrossUpgrade`, with two tasks that release 0.3 created with one id, stamp and content. One moves among the odd
    /// boards and one among the even. The archive is never lost.
    TwinsAcrossUpgrade,
    /// Also creates the id on any board, under both releases. Items without a birth can merge, so only the outcome is
    /// judged: all devices are equal, and no task is pending. The archive is never lost.
    ReusedAcrossUpgrade,
    /// An archive expires deleted tasks at any age. The archive is never lost.
    ConcurrentWithExpiry,
    /// A create can be concurrent with the expiry of a task that has its birth.
    ConcurrentWithCreatesAndExpiry,
}

/// How devices receive entries.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Transport {
    Entries,
    /// Also coalesced steps from an archive, which is lost before the final repairs.
    CoalescedSteps,
}

/// How repairs are divided among their boards.
#[derive(Clone, Copy, Debug, PartialEq)]
enum RepairForm {
    Uniform,
    /// That of a task with very many boards or field names.
    Sparse,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    Unterminated,
    Nondeterministic,
    /// The list of conflicts depends on the order in which entries arrived.
    DifferentConflicts,
    /// A repair marks a move that has led to its winner.
    FalseConflict,
    /// No repair marks the last move of a branch that has lost.
    UnreportedMove,
    Duplicate,
    WrongBoard,
    /// A copy is among the items, although the device has applied a later move or delete.
    LosingCopy,
    /// A field is older than in a transaction that the device has applied.
    OverwrittenValue,
    /// A value that no operation wrote to this task.
    ForeignValue,
    NeedlessPending,
    DepartedValue,
    NeedlessRepair,
}

/// The stamp of each field.
type Versions = BTreeMap<Vec<u8>, Stamp>;

/// One client operation.
struct Record {
    entry: usize,
    birth: Birth,
    twin: u64,
    boards: Vec<BoardId>,
    location: Option<(Stamp, Option<BoardId>)>,
    /// The location that its author showed.
    parent: Option<(Stamp, Option<BoardId>)>,
    /// The fields that its author showed afterwards, or before a delete.
    versions: Versions,
    write: Option<(String, Stamp, Option<i64>)>,
}

struct Execution {
    network: Network,
    workload: Workload,
    records: Vec<Record>,
    /// The birth, the field name and the stamp of each value that has expired.
    expired_versions: BTreeSet<(Birth, Vec<u8>, Stamp)>,
    rng: ChaCha8Rng,
    /// The items and pending tasks that a board has shown, by the bit set of the applied entries.
    reads: BTreeMap<(BoardId, u64), (u64, Vec<PendingTask>)>,
}

fn check(condition: bool, failure: Failure) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(failure) }
}

fn list_versions(slot: &Slot, board: BoardId) -> Versions {
    let data = slot.parse();
    let fields = data.content.registers(board).filter(|field| !is_reserved(field.name));
    fields.map(|field| (field.name.to_vec(), field.stamp)).collect()
}

/// A task of release 0.3 is recorded without the birth that translation gives it.
fn get_recorded_birth(birth: Birth) -> Birth {
    if birth.is_from_earlier_release() { Birth::Unknown } else { birth }
}

fn is_reserved(name: &[u8]) -> bool {
    name.starts_with(b"\0")
}

impl Workload {
    /// Which of two tasks with one key can be on `board`.
    fn get_twin(self, board: BoardId) -> u64 {
        if self == Self::TwinsAcrossUpgrade { board.0 % 2 } else { 0 }
    }
}

impl Execution {
    fn run(
        seed: u64,
        (workload, transport, form): (Workload, Transport, RepairForm),
    ) -> Result<Self, Failure> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let scale: i32 = if seed >= FIRST_LARGE_SEED { 2 } else { 1 };
        let boards: Vec<BoardId> = (1..=scale as u64 * BOARDS.len() as u64).map(BoardId).collect();
        let mut replica_sets: Vec<Vec<BoardId>> = boards.iter().map(|&board| vec![board]).collect();
        replica_sets.push(vec![X, Y]);
        for _ in 0..rng.random_range(2..6) * scale * scale {
            let count = *[2, 2, 2, 3, 5].choose(&mut rng).unwrap();
            replica_sets.push(boards.choose_multiple(&mut rng, count).copied().collect());
        }
        let has_expiry =
            matches!(workload, Workload::ConcurrentWithExpiry | Workload::ConcurrentWithCreatesAndExpiry);
        let has_twins = workload == Workload::TwinsAcrossUpgrade;
        let has_namesakes = has_twins || workload == Workload::ReusedAcrossUpgrade;
        let is_deferred =
            matches!(workload, Workload::DeferredTranslation | Workload::InterruptedTranslation);
        let keeps_archive = has_expiry || has_namesakes || is_deferred;
        let whole_tablet = is_deferred.then_some(replica_sets.len());
        replica_sets.extend(whole_tablet.map(|_| boards.clone()));
        let archive = (transport == Transport::CoalescedSteps || keeps_archive).then_some(replica_sets.len());
        replica_sets.extend(archive.map(|_| boards));
        let mut network = Network::new(&replica_sets);
        if form == RepairForm::Sparse {
            network.max_uniform_length = 0;
        }
        network.devices.iter_mut().for_each(|device| {
            device.is_released = has_namesakes || is_deferred || workload == Workload::ConcurrentAcrossUpgrade
        });
        archive.into_iter().for_each(|archive| network.make_archive(archive));
        if let Some((tablet, archive)) = whole_tablet.zip(archive) {
            network.devices[tablet].has_complete_log = seed % 2 == 1;
            network.devices[archive].has_complete_log = false;
        }
        let mut execution = Self {
            network,
            workload,
            records: Vec::new(),
            expired_versions: BTreeSet::new(),
            rng,
            reads: BTreeMap::new(),
        };
        execution.commit(0, create_task(X, ID, &[("a", 0)]));
        if has_twins {
            execution.commit(1, create_task(Y, ID, &[("a", 0)]));
        }
        execution.network.deliver_all();
        let step_count = execution.rng.random_range(5..80) * scale.pow(3);
        for _ in 0..step_count {
            let device = execution.rng.random_range(0..replica_sets.len());
            if execution.rng.random_range(0..step_count) < replica_sets.len() as i32 {
                execution.network.upgrade(device);
            }
            execution.run_step(device);
            execution.judge_device(device)?;
            if is_deferred {
                execution.change_source(device, Some(device) == archive);
                execution.judge_device(device)?;
            }
            if let Some(archive) = archive.filter(|_| is_deferred) {
                execution.run_step(archive);
                execution.judge_device(archive)?;
            }
            if let Some(archive) = archive.filter(|_| workload == Workload::InterruptedTranslation) {
                execution.toggle_translation(archive)?;
            }
            if let Some(archive) = archive.filter(|_| has_expiry) {
                execution.run_expiry_step(archive)?;
            }
            if let Some(archive) = archive.filter(|_| transport == Transport::CoalescedSteps) {
                let device = execution.run_coalesced_step(archive);
                check(execution.network.is_deterministic(device), Failure::Nondeterministic)?;
                execution.judge_device(device)?;
            }
        }
        if let Some(archive) = archive {
            execution.network.devices[archive].has_complete_log = true;
        }
        execution.network.devices.truncate(archive.filter(|_| !keeps_archive).unwrap_or(usize::MAX));
        (0..execution.network.devices.len()).for_each(|device| execution.network.upgrade(device));
        Ok(execution)
    }

    fn run_step(&mut self, device: usize) {
        let (rng, network) = (&mut self.rng, &mut self.network);
        network.devices[device].time_s += rng.random_range(0..3);
        if self.workload == Workload::Sequential {
            network.deliver_all();
        }
        let boards = &network.devices[device].boards;
        let (&board, state) = boards.iter().choose(rng).unwrap();
        let name = *["a", "b", "c"].choose(rng).unwrap();
        let is_task = |slot: &&Slot| slot.is_located() && slot.parse().counters.is_empty();
        let id = state.slots().filter(is_task).choose(rng).map(Slot::id);
        let is_reachable =
            |to: &&BoardId| **to != board && self.workload.get_twin(**to) == self.workload.get_twin(board);
        let operation = match (rng.random_range(0..20), id) {
            (0..6, _) => {
                let log_length = network.log.len();
                let first_index = *[0, log_length.saturating_sub(4)].choose(rng).unwrap();
                return network.deliver(device, rng.random_range(first_index..log_length));
            }
            (6..8, _) => return network.repair(device),
            (8..14, Some(id)) if boards.keys().any(|to| is_reachable(&to)) => {
                move_task(board, id, *boards.keys().filter(is_reachable).choose(rng).unwrap())
            }
            (14, Some(id)) => delete_item(board, id),
            (_, Some(id)) => {
                set_field(board, id, name, Some(rng.random_range(0..999)).filter(|&value| value > 200))
            }
            (8, None)
                if matches!(
                    self.workload,
                    Workload::ConcurrentWithCreates
                        | Workload::ConcurrentWithCreatesAndExpiry
                        | Workload::ReusedAcrossUpgrade
                ) =>
            {
                create_task(board, ID, &[(name, rng.random_range(0..999))])
            }
            _ => return,
        };
        self.commit(device, operation);
    }

    /// Chooses whether `device` gets translated entries from now on. A tablet may also join one of its boards again.
    fn change_source(&mut self, device: usize, is_archive: bool) {
        let (rng, network) = (&mut self.rng, &mut self.network);
        if network.devices[device].is_released {
            return;
        }
        network.devices[device].receives_translations = rng.random_bool(0.5);
        if !is_archive && rng.random_bool(0.2) {
            let board = *network.devices[device].boards.keys().choose(rng).unwrap();
            network.rejoin_board(device, board, rng.random_bool(0.5));
        }
    }

    /// Chooses whether `archive` can translate from now on. If so, it may expire slots.
    fn toggle_translation(&mut self, archive: usize) -> Result<(), Failure> {
        let Device { has_complete_log, is_released, .. } = &mut self.network.devices[archive];
        *has_complete_log = self.rng.random_bool(0.5);
        if *is_released || !*has_complete_log {
            return Ok(());
        }
        self.network.deliver(archive, 0);
        self.run_expiry_step(archive)
    }

    /// Also checks that devices with equal entries show the same.
    fn run_expiry_step(&mut self, archive: usize) -> Result<(), Failure> {
        let (rng, network) = (&mut self.rng, &mut self.network);
        if rng.random_bool(0.15) {
            network.deliver(archive, rng.random_range(network.log.len() / 2..network.log.len()));
            if let Some(entry) = network.expire_slots(archive) {
                for operation in network.log[entry].slices.iter().flat_map(|(_, slice)| parse_slice(slice)) {
                    let absent = operation.effect.content().unwrap().absent.iter();
                    let birth = get_recorded_birth(operation.birth);
                    self.expired_versions
                        .extend(absent.map(|field| (birth, field.name.to_vec(), field.stamp)));
                }
            }
        }
        // Provisional boards also depend on the form of their entries.
        let is_compared = self.network.log.len() <= 64 && self.workload != Workload::InterruptedTranslation;
        for Device { boards, applied, .. } in self.network.devices.iter().filter(|_| is_compared) {
            let entries = applied.iter().map(|index| 1 << index).sum();
            for (&board, state) in boards {
                let read = (state.content_hash(), state.pending_tasks().map(|(_, task)| task).collect());
                let first_read = self.reads.entry((board, entries)).or_insert_with(|| read.clone());
                if *first_read != read {
                    self.print_history(boards, applied.iter().copied());
                    return Err(Failure::Nondeterministic);
                }
            }
        }
        Ok(())
    }

    /// Returns the receiver.
    fn run_coalesced_step(&mut self, archive: usize) -> usize {
        let (rng, network) = (&mut self.rng, &mut self.network);
        let (device, log_length) = (rng.random_range(0..archive), network.log.len());
        if rng.random_bool(0.4) && network.devices[device].is_released == network.devices[archive].is_released
        {
            network.deliver(archive, rng.random_range(log_length * 3 / 4..log_length));
            let step_length = *[2, 5, log_length].choose(rng).unwrap();
            network.deliver_coalesced(device, archive, rng.random_range(0..2 * log_length), step_length);
        }
        device
    }

    fn commit(&mut self, device: usize, operation: Operation) {
        let (entry, (board, id)) = (self.network.log.len(), operation.target());
        let previous = self.network.devices[device].boards[&board].get_slot(id.as_bytes()).cloned();
        let stamp = match self.network.try_commit(device, std::slice::from_ref(&operation)) {
            Ok(stamp) => stamp,
            Err(error) => return assert_eq!(error.code(), "item_exists"),
        };
        let birth =
            get_recorded_birth(parse_slice(&self.network.log[entry].slices[0].1).next().unwrap().birth);
        let parent =
            previous.as_ref().and_then(|slot| slot.parse().location()).map(|key| (key.stamp, key.board));
        let mut versions = previous.map(|slot| list_versions(&slot, board)).unwrap_or_default();
        let to_integer = |value: &_| serde_json::to_value(value).unwrap().as_i64();
        let (location, write) = match &operation {
            Operation::Create { fields, .. } => {
                (Some(Some(board)), fields.iter().map(|(name, value)| (name, to_integer(value))).next())
            }
            Operation::Set { fields, .. } => {
                (None, fields.iter().map(|(name, value)| (name, value.as_ref().and_then(to_integer))).next())
            }
            Operation::Move { to, .. } => (Some(Some(*to)), None),
            _ => (Some(None), None),
        };
        versions.extend(write.map(|(name, _)| (name.clone().into_bytes(), stamp)));
        self.records.push(Record {
            entry,
            birth,
            twin: self.workload.get_twin(board),
            boards: operation.boards().collect(),
            location: location.map(|location| (stamp, location)),
            parent,
            versions,
            write: write.map(|(name, value)| (name.clone(), stamp, value)),
        });
    }

    /// Judges what `device` shows of each task against the operations that it has applied to its boards.
    fn judge_device(&self, device: usize) -> Result<(), Failure> {
        let Device { boards, applied, is_released, .. } = &self.network.devices[device];
        let is_stored = |board: &BoardId| boards.contains_key(board);
        for task in self.list_tasks().into_iter().filter(|_| !is_released) {
            let records = self.list_records(task).filter(|record| applied.contains(&record.entry));
            let is_complete = records.clone().all(|record| record.boards.iter().all(is_stored));
            let records: Vec<_> = records.filter(|record| record.boards.iter().any(is_stored)).collect();
            // The workloads with twins or expiry keep their archive, which is the last device.
            let is_tablet = device != self.network.devices.len() - 1;
            self.judge_task(boards, task, &records, (is_complete, is_tablet))
                .inspect_err(|_| self.print_history(boards, applied.iter().copied()))?;
        }
        Ok(())
    }

    /// `is_complete` says that `boards` has every board of the task's operations.
    fn judge_task(
        &self,
        boards: &BoardMap,
        (birth, twin): (Birth, u64),
        records: &[&Record],
        (is_complete, is_tablet): (bool, bool),
    ) -> Result<(), Failure> {
        let has_birth = |(_, slot): &(BoardId, &Slot)| match birth {
            Birth::Unknown => slot.key().birth.is_from_earlier_release(),
            _ => slot.key().birth == birth,
        };
        let slots = boards.iter().flat_map(|(&board, state)| state.slots().map(move |slot| (board, slot)));
        let copies: Vec<_> = (slots.filter(has_birth))
            .filter(|(board, slot)| slot.is_located() && self.workload.get_twin(*board) == twin)
            .collect();
        // A device cannot tell whether two unlinked copies without a birth are one task, so it may list one as pending.
        let may_list_twice = !is_complete && copies.iter().all(|(board, slot)| slot.is_provisional(*board));
        let counted = copies.iter().filter(|(_, slot)| !(may_list_twice && slot.is_pending()));
        check(counted.count() <= 1, Failure::Duplicate)?;
        let location = records.iter().filter_map(|record| record.location).max().and_then(|(_, board)| board);
        let all_records = self.list_records((birth, twin));
        check(!is_complete || copies.first().map(|(board, _)| *board) == location, Failure::WrongBoard)?;
        let latest_key = records.iter().filter_map(|record| record.location).max();
        for (board, slot) in copies {
            let absent = slot.parse().content.absent;
            let lacks_only_expired_values = !absent.is_empty()
                && (absent.iter())
                    .all(|field| self.expired_versions.contains(&(birth, field.name.to_vec(), field.stamp)));
            let needs_archive =
                is_tablet && (self.workload == Workload::TwinsAcrossUpgrade || lacks_only_expired_values);
            check(!is_complete || needs_archive || !slot.is_pending(), Failure::NeedlessPending)?;
            let key = slot.parse().location().map(|key| (key.stamp, key.board));
            check(slot.is_pending() || key >= latest_key, Failure::LosingCopy)?;
            let pending = boards[&board].pending_tasks().find(|(id, _)| *id == slot.id());
            let missing_fields = pending.map(|(_, task)| task.missing_fields).unwrap_or_default();
            let is_withheld = |name: &[u8]| {
                birth == Birth::Unknown && missing_fields.iter().any(|missing| missing.as_bytes() == name)
            };
            let versions = list_versions(slot, board);
            let mut seen = records.iter().flat_map(|record| &record.versions);
            check(
                seen.all(|(name, stamp)| versions.get(name) >= Some(stamp) || is_withheld(name)),
                Failure::OverwrittenValue,
            )?;
            let writes = all_records.clone().flat_map(|record| &record.write);
            let are_written = slot.parse().content.fields.iter().all(|field| {
                let may_be_tombstone =
                    self.workload == Workload::TwinsAcrossUpgrade && is_reserved(field.name);
                (may_be_tombstone && field.value == ValueRef::Null)
                    || writes.clone().any(|(name, stamp, value)| {
                        (name.as_bytes(), *stamp, value.map_or(ValueRef::Null, ValueRef::Int))
                            == (field.name, field.stamp, field.value)
                    })
            });
            check(are_written, Failure::ForeignValue)?;
        }
        Ok(())
    }

    fn print_history(&self, boards: &BoardMap, entries: impl Iterator<Item = usize>) {
        for index in entries {
            for (board, slice) in &self.network.log[index].slices {
                parse_slice(slice)
                    .for_each(|operation| println!("entry {index} on {}: {operation:?}", board.0));
            }
        }
        boards.iter().for_each(|(board, state)| println!("slots on {}: {state:?}", board.0));
    }

    fn list_tasks(&self) -> BTreeSet<(Birth, u64)> {
        let records = self.records.iter().filter(|_| self.workload != Workload::ReusedAcrossUpgrade);
        records.map(|record| (record.birth, record.twin)).collect()
    }

    fn list_records(&self, task: (Birth, u64)) -> impl Iterator<Item = &Record> + Clone {
        self.records.iter().filter(move |record| (record.birth, record.twin) == task)
    }

    /// Judges the marks of all repairs against the tree of the moves.
    fn judge_marks(&self) -> Result<(), Failure> {
        let moves: Vec<_> =
            self.records.iter().filter_map(|record| record.location.zip(record.parent)).collect();
        let slices = self.network.log.iter().flat_map(|entry| &entry.slices);
        let mut marked = BTreeSet::new();
        for operation in slices.flat_map(|(_, slice)| parse_slice(slice)) {
            let Effect::Repair { locations, .. } = operation.effect else { continue };
            let marks = Vec::from_iter(
                locations.iter().filter(|key| key.is_superseded).map(|key| (key.stamp, key.board)),
            );
            let mut ancestor = locations.iter().map(|key| (key.stamp, key.board)).max();
            let mut ancestors = Vec::new();
            while let Some(key) = ancestor {
                // Two devices can write equal keys.
                let [(_, parent)] = Vec::from_iter(moves.iter().filter(|(other, _)| *other == key))[..]
                else {
                    break;
                };
                ancestors.push(key);
                ancestor = Some(*parent);
            }
            // A mark also stands for the later moves to its board.
            let lost = moves.iter().map(|(key, _)| key).filter(|key| !ancestors.contains(key));
            let is_false = |mark: &(Stamp, _)| {
                ancestors.contains(mark)
                    && !lost.clone().any(|key| key.1 == mark.1 && (mark..&ancestors[0]).contains(&key))
            };
            check(!marks.iter().any(is_false), Failure::FalseConflict)?;
            marked.extend(marks);
        }
        let winner = moves.iter().map(|(key, _)| *key).max();
        // A later move to or from its destination stands for a move.
        let is_last = |&(stamp, board): &(Stamp, Option<BoardId>)| {
            moves.iter().all(|(key, parent)| key.0 <= stamp || ![key.1, parent.1].contains(&board))
        };
        let mut lost =
            moves.iter().map(|(key, _)| *key).filter(|key| key.1.is_some() && Some(*key) != winner);
        check(
            lost.all(|key| !is_last(&key) || marked.iter().any(|mark| mark.1 == key.1)),
            Failure::UnreportedMove,
        )
    }

    fn judge_conflicts(&self) -> Result<(), Failure> {
        if matches!(self.workload, Workload::Concurrent | Workload::ConcurrentWithExpiry) {
            self.judge_marks()
                .inspect_err(|_| self.print_history(&BoardMap::new(), 0..self.network.log.len()))?;
        }
        self.network.devices.iter().enumerate().try_for_each(|(index, device)| {
            check(self.network.has_deterministic_conflicts(index), Failure::DifferentConflicts)
                .inspect_err(|_| self.print_history(&device.boards, 0..self.network.log.len()))
        })
    }

    /// Lets every device repair until none does, and judges the result.
    fn judge_outcome(mut self) -> Result<(), Failure> {
        if self.network.has_archive() {
            let mut network = self.network.clone();
            check(network.try_converge_through_archive(), Failure::Unterminated)?;
            std::mem::swap(&mut self.network, &mut network);
            self.judge_conflicts()?;
            self.network = network;
        }
        check(self.network.try_converge(), Failure::Unterminated)?;
        self.judge_conflicts()?;
        let mut boards = BoardMap::new();
        for (&board, state) in self.network.devices.iter().flat_map(|device| &device.boards) {
            let mut snapshot = BoardState::default();
            snapshot.apply_difference(board, &state.to_difference(board));
            check(snapshot == *state, Failure::Nondeterministic)?;
            check(state.pending_tasks().next().is_none(), Failure::NeedlessPending).inspect_err(|_| {
                self.print_history(&[(board, state.clone())].into_iter().collect(), 0..self.network.log.len())
            })?;
            check(
                boards.entry(board).or_insert(snapshot).items(board).eq(state.items(board)),
                Failure::Nondeterministic,
            )?;
            // The moves of release 0.3 leave their values on the source.
            for slot in state.slots().map(Slot::parse).filter(|slot| !slot.birth.is_from_earlier_release()) {
                check(!slot.has_departed(board) || slot.content.fields.is_empty(), Failure::DepartedValue)?;
            }
        }
        for task in self.list_tasks() {
            let records: Vec<_> = self.list_records(task).collect();
            self.judge_task(&boards, task, &records, (true, false))
                .inspect_err(|_| self.print_history(&boards, 0..self.network.log.len()))?;
        }
        check(
            self.workload != Workload::Sequential || self.network.repair_count == 0,
            Failure::NeedlessRepair,
        )
    }
}

/// The first seeds that fail with `configuration`.
fn list_failures(seed_count: u64, configuration: (Workload, Transport, RepairForm)) -> Vec<(u64, Failure)> {
    let find_failure =
        |seed| Some((seed, Execution::run(seed, configuration).and_then(Execution::judge_outcome).err()?));
    let seeds = (0..seed_count).chain(FIRST_LARGE_SEED..FIRST_LARGE_SEED + seed_count / 10);
    seeds.filter_map(find_failure).take(10).collect()
}

fn assert_no_failures(seed_count: u64, form: RepairForm) {
    let workloads = [
        Workload::Sequential,
        Workload::Concurrent,
        Workload::ConcurrentWithCreates,
        Workload::ConcurrentAcrossUpgrade,
        Workload::TwinsAcrossUpgrade,
        Workload::ReusedAcrossUpgrade,
        Workload::ConcurrentWithExpiry,
        Workload::ConcurrentWithCreatesAndExpiry,
    ];
    std::thread::scope(|scope| {
        for workload in workloads {
            for transport in [Transport::Entries, Transport::CoalescedSteps] {
                scope.spawn(move || {
                    let failures = list_failures(seed_count, (workload, transport, form));
                    assert_eq!(failures, [], "{workload:?}, {transport:?}");
                });
            }
        }
    });
}

#[test]
fn devices_show_one_copy_with_every_edit() {
    assert_no_failures(2_000, RepairForm::Uniform);
}

#[test]
fn devices_show_one_copy_with_every_edit_after_sparse_repairs() {
    assert_no_failures(2_000, RepairForm::Sparse);
}

#[test]
#[ignore = "10,560,000 executions, or 35.2 times RIDGESYNC_SEED_COUNT"]
fn devices_show_one_copy_with_every_edit_on_many_seeds() {
    let seed_count = std::env::var("RIDGESYNC_SEED_COUNT").map_or(300_000, |count| count.parse().unwrap());
    assert_no_failures(seed_count, RepairForm::Uniform);
    assert_no_failures(seed_count, RepairForm::Sparse);
}

#[test]
fn no_repair_marks_a_move_that_led_to_its_winner() {
    let configuration = (Workload::Concurrent, Transport::CoalescedSteps, RepairForm::Uniform);
    Execution::run(FIRST_LARGE_SEED + 518, configuration).and_then(Execution::judge_outcome).unwrap();
}

#[test]
fn repairs_do_not_grow_with_the_age_of_a_task() {
    let boards: Vec<BoardId> = (1..=60).map(BoardId).collect();
    let mut network = Network::new(&[&boards, &boards]);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    network.commit(0, &[create_task(X, ID, &[("a", 0)])]);
    let mut run_period = || -> usize {
        let start = network.log.len();
        for _ in 0..50 {
            network.deliver_until_converged();
            let source = *network.find_copies(ID).keys().next().unwrap();
            for device in 0..2 {
                network.commit(device, &[move_task(source, ID, *boards.choose(&mut rng).unwrap())]);
            }
        }
        network.log[start..].iter().flat_map(|entry| &entry.slices).map(|(_, slice)| slice.len()).sum()
    };
    let [_, early_length, _, late_length] = [(); 4].map(|()| run_period());
    assert!(late_length < early_length * 3 / 2, "{early_length} B, then {late_length} B");
}

#[test]
fn undoing_later_slices_gives_the_tallies_of_any_earlier_cut() {
    for seed in 0..500 {
        let Execution { mut network, .. } =
            Execution::run(seed, (Workload::ConcurrentWithCreates, Transport::Entries, RepairForm::Uniform))
                .unwrap();
        network.deliver_until_converged();
        let (earlier, later) = network.log.split_at(network.log.len() / 2);
        for (device, board) in BOARDS.into_iter().enumerate() {
            let receiver = replay_entries(earlier, board);
            for slot in network.devices[device].boards[&board].slots() {
                let mut tallies = slot.tallies();
                let slices =
                    later.iter().flat_map(|entry| &entry.slices).filter(|(other, _)| *other == board);
                let operations = slices.flat_map(|(_, slice)| parse_slice(slice));
                operations
                    .filter(|later| later.key() == slot.key())
                    .for_each(|later| tallies.undo(&later.effect));
                let expected = receiver.get_slot_by_key(slot.key()).map(Slot::tallies);
                assert_eq!((tallies.slice_count > 0).then_some(tallies), expected, "seed {seed}");
            }
        }
    }
}

#[test]
fn an_archive_that_cannot_translate_shows_one_copy_with_every_edit() {
    let seed_count = std::env::var("RIDGESYNC_SEED_COUNT").map_or(1_000, |count| count.parse().unwrap());
    for workload in [Workload::DeferredTranslation, Workload::InterruptedTranslation] {
        let failures = list_failures(seed_count, (workload, Transport::Entries, RepairForm::Uniform));
        assert_eq!(failures, [], "{workload:?}");
    }
}
