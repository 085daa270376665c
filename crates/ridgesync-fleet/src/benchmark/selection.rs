//! Which tablets of a scenario are measured.

use std::cmp::Reverse;

use anyhow::{Result, ensure};

use crate::scenario::{EventKind, Scenario};

/// The default tablets, as indexes into a fleet of 4,000. Published figures of other engines use the same.
const DEFAULT_TABLETS: [usize; 8] = [0, 338, 800, 1379, 1800, 2312, 2800, 3328];

/// `names`, or the default tablets of `scenario` if it is empty.
pub fn select_tablets(scenario: &Scenario, names: &[String]) -> Result<Vec<String>> {
    if !names.is_empty() {
        return Ok(names.to_vec());
    }
    let tablets = list_tablets(scenario)?;
    let mut names = list_names(scenario, DEFAULT_TABLETS.map(|index| tablets[index * tablets.len() / 4000]));
    names.dedup();
    Ok(names)
}

/// Eight tablets at even ranks among the 1% whose catch-up after the period `(from_s, to_s)` has the most operations,
/// the first of them with the most. Its own count twice, since it uploads them whole.
pub fn select_slowest_tablets(scenario: &Scenario, (from_s, to_s): (f64, f64)) -> Result<Vec<String>> {
    let (mut board_counts, mut own_counts) =
        (vec![0; scenario.boards.len()], vec![0; scenario.devices.len()]);
    for event in scenario.events.iter().filter(|event| (from_s..to_s).contains(&event.at)) {
        if let EventKind::Transaction { device, operations } = &event.kind {
            own_counts[*device] += operations.len();
            operations
                .iter()
                .flat_map(|operation| operation.boards())
                .for_each(|board| board_counts[board] += 1);
        }
    }
    let (boards, mut tablets) = (scenario.list_initial_boards(), list_tablets(scenario)?);
    let count_operations = |tablet: usize| {
        own_counts[tablet] + boards[tablet].iter().map(|&board| board_counts[board]).sum::<usize>()
    };
    tablets.sort_by_cached_key(|&tablet| Reverse(count_operations(tablet)));
    let (count, last_rank) = (DEFAULT_TABLETS.len(), (tablets.len() - 1) / 100);
    let mut names = list_names(scenario, (0..count).map(|index| tablets[index * last_rank / (count - 1)]));
    names.dedup();
    Ok(names)
}

/// The devices other than archives that hold a board.
pub(super) fn list_tablets(scenario: &Scenario) -> Result<Vec<usize>> {
    let boards = scenario.list_initial_boards();
    let is_tablet = |&device: &usize| !scenario.devices[device].archive && !boards[device].is_empty();
    let tablets: Vec<usize> = (0..boards.len()).filter(is_tablet).collect();
    ensure!(!tablets.is_empty(), "scenario {:?} has no tablet that holds a board", scenario.name);
    Ok(tablets)
}

pub(super) fn list_names(scenario: &Scenario, devices: impl IntoIterator<Item = usize>) -> Vec<String> {
    devices.into_iter().map(|device| scenario.devices[device].name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{GenerateOptions, generate_scenario};

    #[test]
    fn the_slowest_tablets_of_the_uneven_workload_are_in_its_largest_incident() {
        let options =
            GenerateOptions::parse("--workload uneven --tablets 1000 --hours 6 --items-per-board 2").unwrap();
        let names = select_slowest_tablets(&generate_scenario(&options).unwrap(), (0.0, f64::MAX)).unwrap();
        assert!(names.len() == 8 && names.iter().all(|name| name.as_str() < "tablet-00430"), "{names:?}");
    }
}
