//! Random executions on one task and several partial replicas, judged against the clients' operations.

use std::collections::BTreeMap;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::{BoardMap, Effect, Operation, SliceOperation, SlotData, Value, parse_slice};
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
    ConcurrentWithCreates,
    /// Starts with the slots and repairs of release 0.1.
    ConcurrentAcrossUpgrade,
}

/// How devices receive entries.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Transport {
    Entries,
    /// Also coalesced steps from an archive, which is lost before the final repairs.
    CoalescedSteps,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    Unterminated,
    Nondeterministic,
    Duplicate,
    WrongBoard,
    LostEdit,
    NeedlessRepair,
}

/// The latest location, and the latest write to each field, over all operations.
#[derive(Default)]
struct Oracle {
    location: (Stamp, Option<BoardId>),
    /// Each write has the stamp of the latest create that its author showed.
    writes: Vec<(Stamp, String, Stamp, Option<i64>)>,
    create_count: usize,
}

struct Execution {
    network: Network,
    oracle: Oracle,
    rng: ChaCha8Rng,
    is_deterministic: bool,
}

impl Execution {
    fn run(seed: u64, (workload, transport): (Workload, Transport), rule: RepairRule) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let scale: i32 = if seed >= FIRST_LARGE_SEED { 2 } else { 1 };
        let boards: Vec<BoardId> = (1..=scale as u64 * BOARDS.len() as u64).map(BoardId).collect();
        let mut replica_sets: Vec<Vec<BoardId>> = boards.iter().map(|&board| vec![board]).collect();
        replica_sets.push(vec![X, Y]);
        for _ in 0..rng.random_range(2..6) * scale * scale {
            let count = *[2, 2, 2, 3, 5].choose(&mut rng).unwrap();
            replica_sets.push(boards.choose_multiple(&mut rng, count).copied().collect());
        }
        let archive = (transport == Transport::CoalescedSteps).then_some(replica_sets.len());
        replica_sets.extend(archive.map(|_| boards));
        let network = Network::new(&replica_sets);
        let mut execution = Self { network, oracle: Oracle::default(), rng, is_deterministic: true };
        execution.commit(0, create_task(X, ID, &[("a", 0)]));
        execution.network.deliver_all();
        let step_count = execution.rng.random_range(5..80) * scale.pow(3);
        for index in 0..step_count {
            let is_released = workload == Workload::ConcurrentAcrossUpgrade && index < step_count * 2 / 3;
            execution.network.is_released = is_released;
            execution.run_step(workload, rule);
            if let Some(archive) = archive.filter(|_| !is_released) {
                execution.run_coalesced_step(archive);
            }
        }
        execution.network.devices.truncate(archive.unwrap_or(usize::MAX));
        execution
    }

    fn run_step(&mut self, workload: Workload, rule: RepairRule) {
        let (rng, network) = (&mut self.rng, &mut self.network);
        let device = rng.random_range(0..network.devices.len());
        network.devices[device].time_s += rng.random_range(0..3);
        if workload == Workload::Sequential {
            network.deliver_all();
        }
        let boards = &network.devices[device].boards;
        let (&board, state) = boards.iter().choose(rng).unwrap();
        let name = *["a", "b", "c"].choose(rng).unwrap();
        let operation = match (rng.random_range(0..20), state.get_item(board, ID)) {
            (0..6, _) => return network.deliver(device, rng.random_range(0..network.log.len())),
            (6..8, _) => return network.repair(device, rule),
            (8..14, Some(_)) if boards.len() > 1 => {
                move_task(board, ID, *boards.keys().filter(|&&to| to != board).choose(rng).unwrap())
            }
            (14, Some(_)) => delete_item(board, ID),
            (_, Some(_)) => {
                set_field(board, ID, name, Some(rng.random_range(0..9)).filter(|&value| value > 1))
            }
            (8..11, None) if workload == Workload::ConcurrentWithCreates && state.slot_count() > 0 => {
                create_task(board, ID, &[(name, rng.random_range(0..9))])
            }
            _ => return,
        };
        self.commit(device, operation);
    }

    fn run_coalesced_step(&mut self, archive: usize) {
        let (rng, network) = (&mut self.rng, &mut self.network);
        let (device, log_length) = (rng.random_range(0..archive), network.log.len());
        if rng.random_bool(0.4) {
            network.deliver(archive, rng.random_range(log_length * 3 / 4..log_length));
            let step_length = *[2, 5, log_length].choose(rng).unwrap();
            network.deliver_coalesced(device, archive, rng.random_range(0..2 * log_length), step_length);
        }
        self.is_deterministic &= network.is_deterministic(device);
    }

    fn commit(&mut self, device: usize, operation: Operation) {
        let stamp = match self.network.try_commit(device, std::slice::from_ref(&operation)) {
            Ok(stamp) => stamp,
            Err(error) => return assert_eq!(error.code(), "item_exists"),
        };
        let board = operation.target().0;
        let slot = self.network.devices[device].boards[&board].get_slot(ID.as_bytes()).unwrap();
        let created = slot.parse().content.created;
        let oracle = &mut self.oracle;
        let (target, writes): (_, Vec<_>) = match operation {
            Operation::Create { fields, .. } => {
                oracle.create_count += 1;
                (Some(Some(board)), fields.into_iter().map(|(name, value)| (name, Some(value))).collect())
            }
            Operation::Set { fields, .. } => (None, fields.into_iter().collect()),
            Operation::Move { to, .. } => (Some(Some(to)), Vec::new()),
            _ => (Some(None), Vec::new()),
        };
        oracle.location = target.map_or(oracle.location, |target| oracle.location.max((stamp, target)));
        for (name, value) in writes {
            let value = value.map(|value| if let Value::Int(value) = value { value } else { unreachable!() });
            oracle.writes.push((created, name, stamp, value));
        }
    }

    fn judge(mut self, workload: Workload, rule: RepairRule) -> Result<(), Failure> {
        let is_terminated = self.network.converge_with(rule);
        let copies = self.network.find_copies(ID);
        let mut latest_writes = BTreeMap::new();
        for (_, name, stamp, value) in &self.oracle.writes {
            let latest = latest_writes.entry(name.clone()).or_insert((*stamp, *value));
            *latest = (*stamp, *value).max(*latest);
        }
        let expected: BTreeMap<_, _> = latest_writes
            .into_iter()
            .filter_map(|(name, (_, value))| Some((name, Value::Int(value?))))
            .collect();
        let has_old_value = |fields: &BTreeMap<String, Value>| {
            let is_written = |name: &String, value: &Value| {
                let mut writes = self.oracle.writes.iter();
                writes.any(|write| {
                    write.0 > self.oracle.writes[0].0
                        && (&write.1, write.3.map(Value::Int).as_ref()) == (name, Some(value))
                })
            };
            !fields.iter().all(|(name, value)| is_written(name, value))
        };
        let is_wrong = |fields: &BTreeMap<String, Value>| match self.oracle.create_count {
            1 => *fields != expected,
            _ => has_old_value(fields),
        };
        let checks = [
            (!is_terminated, Failure::Unterminated),
            (!self.is_deterministic, Failure::Nondeterministic),
            (copies.len() > 1, Failure::Duplicate),
            (copies.keys().next().copied() != self.oracle.location.1, Failure::WrongBoard),
            (copies.values().any(|item| is_wrong(&item.fields)), Failure::LostEdit),
            (workload == Workload::Sequential && self.network.repair_count > 0, Failure::NeedlessRepair),
        ];
        checks.into_iter().find(|(has_failed, _)| *has_failed).map_or(Ok(()), |(_, failure)| Err(failure))
    }
}

fn find_failures(
    seed_count: u64,
    mode @ (workload, _): (Workload, Transport),
    rule: RepairRule,
) -> Vec<(u64, Failure)> {
    let find_failure = |seed| Some((seed, Execution::run(seed, mode, rule).judge(workload, rule).err()?));
    (0..seed_count)
        .chain(FIRST_LARGE_SEED..FIRST_LARGE_SEED + seed_count / 10)
        .filter_map(find_failure)
        .collect()
}

fn count_failures(failures: &[(u64, Failure)], kind: Failure) -> usize {
    let count = failures.iter().filter(|(_, failure)| *failure == kind).count();
    println!("{kind:?}: {count}");
    count
}

fn assert_no_failures(seed_count: u64) {
    std::thread::scope(|scope| {
        for workload in [
            Workload::Sequential,
            Workload::Concurrent,
            Workload::ConcurrentWithCreates,
            Workload::ConcurrentAcrossUpgrade,
        ] {
            for transport in [Transport::Entries, Transport::CoalescedSteps] {
                scope.spawn(move || {
                    assert_eq!(
                        find_failures(seed_count, (workload, transport), repair_due_slots),
                        [],
                        "{workload:?}, {transport:?}"
                    )
                });
            }
        }
    });
}

/// The bytes of the repairs in the second and in the last of four periods of conflicting moves over 60 boards.
fn measure_repair_growth(is_released: bool) -> [usize; 2] {
    let boards: Vec<BoardId> = (1..=60).map(BoardId).collect();
    let mut network = Network { is_released, ..Network::new(&[&boards, &boards]) };
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    network.commit(0, &[create_task(X, ID, &[("a", 0)])]);
    let mut run_period = || {
        let start = network.log.len();
        for _ in 0..50 {
            network.converge();
            let source = *network.find_copies(ID).keys().next().unwrap();
            for device in 0..2 {
                network.commit(device, &[move_task(source, ID, *boards.choose(&mut rng).unwrap())]);
            }
        }
        network.log[start..].iter().flat_map(|entry| &entry.slices).map(|(_, slice)| slice.len()).sum()
    };
    let [_, early_length, _, late_length] = [(); 4].map(|()| run_period());
    [early_length, late_length]
}

/// A due slot goes only to its own board and to the board that its location names.
fn forward_along_location(boards: &BoardMap) -> Slices {
    let Some((board, _)) = list_due_slots(boards).pop() else { return Vec::new() };
    let data = boards[&board].get_slot(ID.as_bytes()).unwrap().parse();
    let targets = [Some(board), data.location().unwrap().board.filter(|&target| target != board)];
    let slice = encode_repair(data);
    targets.into_iter().flatten().map(|target| (target, slice.clone())).collect()
}

/// A device that stores two slots that differ sends each to the other's board.
fn merge_differing_slots(boards: &BoardMap) -> Slices {
    let get_slice = |board| Some((board, encode_repair(boards[&board].get_slot(ID.as_bytes())?.parse())));
    let slices: Slices = boards.keys().copied().filter_map(get_slice).collect();
    let pair = slices.windows(2).find(|pair| pair[0].1 != pair[1].1);
    pair.map_or(Vec::new(), |pair| vec![(pair[0].0, pair[1].1.clone()), (pair[1].0, pair[0].1.clone())])
}

fn encode_repair(SlotData { id, content, locations, .. }: SlotData<'_>) -> Vec<u8> {
    let effect = Effect::Repair { created: content.created, fields: content.fields, locations };
    let mut slice = Vec::new();
    SliceOperation { item: id, incarnation: content.incarnation, stated_count: None, effect }
        .write(&mut slice);
    slice
}

#[test]
fn repair_leaves_one_copy_with_every_edit() {
    assert_no_failures(2_000);
}

#[test]
#[ignore = "2,640,000 executions, or 8.8 times RIDGESYNC_SEED_COUNT"]
fn repair_leaves_one_copy_with_every_edit_on_many_seeds() {
    assert_no_failures(std::env::var("RIDGESYNC_SEED_COUNT").map_or(300_000, |count| count.parse().unwrap()));
}

#[test]
fn repairs_do_not_grow_with_the_age_of_a_task() {
    let [early_length, late_length] = measure_repair_growth(false);
    assert!(late_length < early_length * 3 / 2, "{early_length} B, then {late_length} B");
    let [_, released_length] = measure_repair_growth(true);
    assert!(released_length > 5 * late_length, "{released_length} B against {late_length} B");
}

#[test]
fn forwarding_along_the_location_leaves_duplicates_and_loses_edits() {
    let failures = find_failures(2_000, (Workload::Concurrent, Transport::Entries), forward_along_location);
    assert!(count_failures(&failures, Failure::Duplicate) > 0);
    assert!(count_failures(&failures, Failure::LostEdit) > 0);
}

#[test]
fn merging_differing_slots_writes_without_a_conflict() {
    let failures = find_failures(200, (Workload::Sequential, Transport::Entries), merge_differing_slots);
    assert!(count_failures(&failures, Failure::NeedlessRepair) > 0);
}

#[test]
fn undoing_later_slices_gives_the_tallies_of_any_earlier_cut() {
    for seed in 0..500 {
        let Execution { mut network, .. } =
            Execution::run(seed, (Workload::ConcurrentWithCreates, Transport::Entries), repair_due_slots);
        network.deliver_all();
        let cut_length = network.log.len() / 2;
        let mut receiver = Network::new(&[BOARDS]);
        receiver.log = network.log;
        (0..cut_length).for_each(|index| receiver.deliver(0, index));
        for (device, board) in BOARDS.into_iter().enumerate() {
            let get_tallies =
                |boards: &BoardMap| boards[&board].get_slot(ID.as_bytes()).map(|slot| slot.tallies());
            let mut tallies = get_tallies(&network.devices[device].boards).unwrap_or_default();
            let later_slices = receiver.log[cut_length..].iter().flat_map(|entry| &entry.slices);
            for (_, slice) in later_slices.filter(|(slice_board, _)| *slice_board == board) {
                parse_slice(slice).for_each(|operation| tallies.undo(&operation.effect));
            }
            let expected = get_tallies(&receiver.devices[0].boards);
            assert_eq!((tallies.slice_count > 0).then_some(tallies), expected, "seed {seed}");
        }
    }
}
