//! Random concurrent operations on two tasks of release 0.3 with one id, judged against what their authors saw.

use std::collections::BTreeMap;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use ridgesync_core::BoardId;
use ridgesync_core::items::{Conflict, Value};

use crate::network::*;

const BOARDS: [BoardId; 5] = [X, Y, Z, BoardId(4), BoardId(5)];
const DEVICE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Failure {
    Unterminated,
    Divergent,
    LostTask,
    Duplicate,
    RevivedTask,
    WrongBoard,
    WrongValue,
}

type Task = (Option<BoardId>, BTreeMap<String, Value>);

fn run_execution(seed: u64, archive_count: usize, steps: &mut Vec<String>) -> Result<(), Failure> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut network = Network::new(&[BOARDS; DEVICE_COUNT]);
    (0..archive_count).for_each(|device| network.make_archive(device));
    for device in &mut network.devices {
        device.is_released = true;
        device.has_complete_log |= archive_count == 0;
    }
    let origins = Vec::from_iter(BOARDS.choose_multiple(&mut rng, 2).copied());
    let list_fields = |index: usize| [("task", index as i64), ("a", index as i64)];
    let creates = [0, 1].map(|index| create_task(origins[index], "t", &list_fields(index)));
    let mut expected: [Task; 2] = [0, 1].map(|index| {
        (Some(origins[index]), list_fields(index).map(|(name, value)| (name.into(), value.into())).into())
    });
    let create_count = rng.random_range(1..=2);
    creates.chunks(create_count).for_each(|operations| _ = network.commit(0, operations));
    steps.push(format!("{create_count} per transaction on {} and {}", origins[0].0, origins[1].0));
    network.deliver_all();
    // With an even seed, each device upgrades before the first step.
    let upgrade_steps = [(); DEVICE_COUNT].map(|()| rng.random_range(0..12) * (seed % 2) as i64);
    for step in 0..rng.random_range(3..12) {
        for device in (0..DEVICE_COUNT).filter(|&device| upgrade_steps[device] == step) {
            network.upgrade(device);
            steps.push(format!("d{device} upgrades"));
        }
        let (device, index) = (rng.random_range(0..DEVICE_COUNT), rng.random_range(0..2));
        let (kind, peer) = (rng.random_range(0..12), rng.random_range(0..DEVICE_COUNT));
        let (to, name) = (*BOARDS.choose(&mut rng).unwrap(), *["a", "b"].choose(&mut rng).unwrap());
        if kind < 3 && network.devices[device].is_released == network.devices[peer].is_released {
            network.devices[peer]
                .applied
                .clone()
                .iter()
                .for_each(|&index| network.apply_entries(device, index));
            network.deliver(device, 0);
            steps.push(format!("d{device} receives from d{peer}"));
            continue;
        }
        let Some((board, id)) = find_unmerged_copy(&network.devices[device], index) else { continue };
        let mut task = expected[index].clone();
        let (operation, text) = match kind {
            3..9 if to == board => continue,
            3..9 => {
                task.0 = Some(to);
                (move_task(board, &id, to), format!("to {}", to.0))
            }
            9 => {
                task.0 = None;
                (delete_item(board, &id), "delete".into())
            }
            _ => {
                task.1.insert(name.into(), (10i64 + step).into());
                (set_field(board, &id, name, Some(10 + step)), format!("{name}={}", 10 + step))
            }
        };
        network.devices.iter_mut().for_each(|device| device.time_s += 1);
        if network.try_commit(device, &[operation]).is_ok() {
            expected[index] = task;
            steps.push(format!("d{device} task{index} on {} {text}", board.0));
        }
    }
    (0..DEVICE_COUNT).for_each(|device| network.upgrade(device));
    if rng.random_bool(0.5) {
        steps.push("d0 receives all".into());
        (0..network.log.len()).for_each(|index| network.apply_entries(0, index));
    }
    if !network.try_converge() {
        return Err(Failure::Unterminated);
    }
    let shown = list_tasks(&network.devices[0]);
    steps.push(format!("shown: {shown:?}"));
    if network.devices.iter().any(|device| list_tasks(device) != shown) {
        return Err(Failure::Divergent);
    }
    let failures = expected.iter().filter_map(|(board, fields)| {
        match Vec::from_iter(shown.iter().filter(|task| task.1.get("task") == fields.get("task")))[..] {
            [] => board.map(|_| Failure::LostTask),
            [_] if board.is_none() => Some(Failure::RevivedTask),
            [task] if task.0 != *board => Some(Failure::WrongBoard),
            [task] => (task.1 != *fields).then_some(Failure::WrongValue),
            _ => Some(Failure::Duplicate),
        }
    });
    failures.min().map_or(Ok(()), Err)
}

/// The board and the id under which `device` shows the task `index`, unless it lists that item as merged.
fn find_unmerged_copy(device: &Device, index: usize) -> Option<(BoardId, String)> {
    device.boards.iter().find_map(|(&board, state)| {
        let (id, _) = state.items(board).find(|(_, item)| item.fields.get("task") == Some(&(index as i64).into()))?;
        let conflicts = ridgesync_core::items::list_current_conflicts(&device.boards, board);
        let is_merged = conflicts.iter().any(|(_, conflict)| matches!(conflict, Conflict::DuplicateId { item, original, .. } if item == original));
        (!is_merged).then(|| (board, id.to_string()))
    })
}

fn list_tasks(device: &Device) -> Vec<Task> {
    let boards = device.boards.iter();
    boards
        .flat_map(|(&board, state)| state.items(board).map(move |(_, item)| (Some(board), item.fields)))
        .collect()
}

fn assert_no_failures(archive_count: usize, seed_count: u64) {
    for seed in 0..seed_count {
        let mut steps = Vec::new();
        let result = run_execution(seed, archive_count, &mut steps);
        assert_eq!(result, Ok(()), "seed {seed}: {}", steps.join("; "));
    }
}

#[test]
fn an_archive_gives_each_namesake_its_own_operations() {
    assert_no_failures(1, 10_000);
}

#[test]
fn the_translations_of_two_archives_agree() {
    assert_no_failures(2, 5_000);
}

#[test]
fn tablets_without_an_archive_separate_namesakes() {
    assert_no_failures(0, 2_000);
}
