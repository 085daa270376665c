//! An archive's barriers keep the dependencies of a commit few, however many tablets have written concurrently.

use ridgesync_core::store::StoreReader;
use ridgesync_core::{SessionConfig, Tuning};

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const AUTHOR_COUNT: usize = 60;

/// An archive and one tablet for each of `replica_sets`, which are current. Then follow the authors, which are returned. Each has
/// added to X, and has met nobody since.
fn create_fleet(replica_sets: &[&str]) -> (Fleet, Vec<usize>) {
    let mut fleet = Fleet::new(&[&["*"], replica_sets].concat());
    let authors = Vec::from_iter((0..AUTHOR_COUNT).map(|_| fleet.add_device("X")));
    authors.iter().for_each(|&author| _ = fleet.run_meeting(author, ARCHIVE, false));
    authors.iter().for_each(|&author| _ = fleet.add(author, "X"));
    (fleet, authors)
}

fn upload_additions(fleet: &mut Fleet, authors: &[usize]) {
    authors.iter().for_each(|&author| _ = fleet.run_meeting(author, ARCHIVE, false));
}

/// Checks that `device` shows every author's addition, and that its next commit has few dependencies.
fn check_next_commit(fleet: &mut Fleet, device: usize) {
    assert!(fleet.get_count(device, 'X') >= Some(AUTHOR_COUNT as i64));
    let (dot, mut dependency_count) = (fleet.add(device, "X"), 0);
    let store = fleet.replicas[device].store();
    store.scan_entries(&[dot.into()], &mut |entry| dependency_count = entry.dependencies().count()).unwrap();
    let max_count = 2 * Tuning::default().max_dependency_count;
    assert!(dependency_count <= max_count, "device {device} has {dependency_count} dependencies");
}

#[test]
fn a_commit_after_concurrent_ones_has_few_dependencies_on_every_link() {
    let (mut fleet, authors) = create_fleet(&["X"]);
    upload_additions(&mut fleet, &authors);
    let mut network = Network::new(fleet, ARCHIVE);
    for (index, &author) in authors.iter().enumerate() {
        match index % 3 {
            0 => _ = network.meet_archive(author),
            remainder => _ = network.fleet.run_meeting(author, ARCHIVE, remainder == 1),
        }
        check_next_commit(&mut network.fleet, author);
    }
}

#[test]
fn a_barrier_follows_the_upload_of_one_relay_and_spreads_through_tablets() {
    let (mut fleet, authors) = create_fleet(&["X", "Y"]);
    let [holder, relay] = [1, 2];
    authors.iter().for_each(|&author| _ = fleet.run_meeting(author, relay, true));
    fleet.run_meeting(relay, ARCHIVE, false);
    fleet.run_meeting(holder, ARCHIVE, false);
    authors.iter().for_each(|&author| _ = fleet.run_meeting(author, holder, false));
    authors.iter().for_each(|&author| check_next_commit(&mut fleet, author));
}

#[test]
fn a_barrier_replaces_dependencies_that_a_tablet_has_gained_from_their_authors() {
    for relay in [false, true] {
        let ((mut fleet, authors), [uploader, tablet]) = (create_fleet(&["X", "X"]), [1, 2]);
        authors.iter().for_each(|&author| _ = fleet.run_meeting(uploader, author, false));
        fleet.run_meeting(tablet, uploader, false);
        [uploader, tablet].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, relay));
        [uploader, tablet].into_iter().for_each(|device| check_next_commit(&mut fleet, device));
    }
}

#[test]
fn a_joiner_and_a_live_tablet_depend_on_a_barrier() {
    let (fleet, authors) = create_fleet(&["X"]);
    let (mut network, live) = (Network::new(fleet, ARCHIVE), 1);
    network.configure = |config| SessionConfig { is_live: true, ..config };
    network.dial_archive(live);
    for author in authors {
        network.fleet.run_meeting(author, ARCHIVE, false);
        network.run_for(3_000);
    }
    check_next_commit(&mut network.fleet, live);
    let joiner = network.fleet.add_device("X");
    network.fleet.run_meeting(joiner, ARCHIVE, false);
    check_next_commit(&mut network.fleet, joiner);
}

#[test]
fn a_commit_waits_for_the_entries_of_its_barrier_and_for_no_later_barrier() {
    let (mut fleet, authors) = create_fleet(&["X", "XY", "XY", "Y"]);
    let [late, current, stale] = [1, 2, 3];
    let others = Vec::from_iter((0..AUTHOR_COUNT).map(|_| fleet.add_device("Y")));
    upload_additions(&mut fleet, &others);
    others.iter().for_each(|&other| _ = fleet.add(other, "Y"));
    upload_additions(&mut fleet, &authors);
    fleet.run_meeting(current, ARCHIVE, false);
    upload_additions(&mut fleet, &others);
    fleet.run_meeting(late, ARCHIVE, false);
    let dot = fleet.add(late, "X");
    [current, stale].into_iter().for_each(|receiver| fleet.copy_entry(dot, late, receiver));
    assert_eq!(fleet.get_count(current, 'X'), Some(AUTHOR_COUNT as i64 + 1));
    assert_eq!(fleet.get_count(stale, 'X'), Some(0));
}
