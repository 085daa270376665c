//! An archive's own entry that has lost its holder gets a new one.

use ridgesync_core::SessionConfig;

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
/// It has written the causal past of the archive's entry.
const AUTHOR: usize = 1;
const HOLDER: usize = 2;
const TABLETS: [usize; 3] = [3, 4, 5];

/// An entry of 200,000 random letters takes more than this on a link.
const MIN_ENTRY_BYTES: usize = 100_000;

/// The archive has a long entry on a board that no tablet stores, and `HOLDER` its second copy. Each uplink is metered.
fn create_network() -> Network {
    let mut fleet = Fleet::new(&["*", "B", "", "B", "B", "B"]);
    let board = fleet.replicas[ARCHIVE].create_board("A").unwrap();
    fleet.boards.insert('A', board);
    fleet.create_large_item(ARCHIVE, 'A', "map", 10, 20_000);
    fleet.run_meeting(HOLDER, ARCHIVE, true);
    let configure = |config| SessionConfig { is_metered: true, ..config };
    Network { relay: true, configure, ..Network::new(fleet, ARCHIVE) }
}

fn assert_entry_outlives_archive(network: &mut Network, tablet: usize) {
    let expected = network.fleet.hash_board(ARCHIVE, 'A');
    network.links.clear();
    network.fleet.compact(tablet);
    network.fleet.replicas[ARCHIVE] = network.fleet.open_replica(ARCHIVE, true, Default::default());
    [AUTHOR, tablet].into_iter().for_each(|device| _ = network.fleet.run_meeting(device, ARCHIVE, true));
    assert_eq!(network.fleet.hash_board(ARCHIVE, 'A'), expected);
}

#[test]
fn a_long_entry_reaches_its_new_holder_in_short_windows() {
    let mut network = create_network();
    network.fleet.revoke_devices(ARCHIVE, [HOLDER as u32]);
    for _ in 0..8 {
        network.interrupt_meeting([TABLETS[0], ARCHIVE], 30_000);
    }
    assert_entry_outlives_archive(&mut network, TABLETS[0]);
}

#[test]
fn a_live_peer_confirms_its_copy_so_that_no_other_device_downloads_it() {
    let mut network = create_network();
    network.configure = |config| SessionConfig { is_metered: true, is_live: true, ..config };
    network.dial_archive(TABLETS[0]);
    network.run_for(5_000);
    network.fleet.revoke_devices(ARCHIVE, [HOLDER as u32]);
    network.fleet.now.wall_s += 600;
    network.run_for(30_000);
    network.links.clear();
    network.configure = |config| SessionConfig { is_metered: true, ..config };
    let byte_count = network.meet_archive(TABLETS[1]);
    assert!(byte_count < MIN_ENTRY_BYTES / 10, "the second tablet has taken {byte_count} B");
    assert_entry_outlives_archive(&mut network, TABLETS[0]);
}

#[test]
fn one_of_several_concurrent_sessions_takes_the_entry() {
    let mut network = create_network();
    network.fleet.revoke_devices(ARCHIVE, [HOLDER as u32]);
    TABLETS.into_iter().for_each(|tablet| network.dial_archive(tablet));
    let links = network.complete_meetings();
    let is_holder = |index: &usize| links[*index].byte_count > MIN_ENTRY_BYTES;
    let holders: Vec<usize> = (0..TABLETS.len()).filter(is_holder).collect();
    assert_eq!(holders.len(), 1);
    assert_entry_outlives_archive(&mut network, TABLETS[holders[0]]);
}

#[test]
fn the_offer_of_an_interrupted_meeting_goes_to_the_next_device() {
    let mut network = create_network();
    network.fleet.revoke_devices(ARCHIVE, [HOLDER as u32]);
    network.interrupt_meeting([TABLETS[0], ARCHIVE], 30_000);
    network.meet_archive(TABLETS[1]);
    assert_entry_outlives_archive(&mut network, TABLETS[1]);
}
