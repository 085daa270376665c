//! The directory of board names.

use ridgesync_core::items::BoardUpdate;
use ridgesync_core::local::{apply_deliveries, run_meeting};
use ridgesync_core::{BoardId, Delivery, DeviceId, MemoryStore, Replica, ReplicaConfig, Time};

use crate::fleet::Fleet;

#[test]
fn a_new_tablet_learns_all_names_of_a_full_size_fleet_in_one_meeting() {
    let open_replica = |index, is_archive| {
        Replica::open(ReplicaConfig::new(DeviceId(index), is_archive, index.into()), MemoryStore::new())
            .unwrap()
    };
    let ([mut tablet, mut other_tablet], mut archive) =
        ([1, 2].map(|index| open_replica(index, false)), open_replica(0, true));
    let names = (0..20_000).map(|index| (BoardId::new(DeviceId(3), index), format!("Board {index}")));
    apply_deliveries(&mut archive, vec![Delivery::Names(names.collect())], Time::default()).unwrap();
    run_meeting(&mut tablet, &mut archive, true, Time::default()).unwrap();
    run_meeting(&mut other_tablet, &mut tablet, true, Time::default()).unwrap();
    for replica in [tablet, other_tablet] {
        assert_eq!(replica.view().list_boards().iter().filter(|board| board.name.is_some()).count(), 20_000);
    }
}

#[test]
fn a_board_is_unshared_until_a_peer_has_its_name() {
    let (archive, creator, mate) = (0, 1, 2);
    let mut fleet = Fleet::new(&["*", "A", "A"]);
    for peer in [mate, archive] {
        fleet.replicas[creator].create_board("cache").unwrap();
        fleet.run_meeting(mate, creator, false);
        assert_eq!(fleet.get_status(creator).unshared_board_count, 1);
        fleet.run_meeting(creator, peer, false);
        assert_eq!([creator, archive].map(|device| fleet.get_status(device).unshared_board_count), [0; 2]);
    }
}

#[test]
fn a_relay_with_a_full_neighborhood_carries_a_request_for_the_boards_that_it_knows() {
    let (archive, relay) = (0, 2);
    let mut fleet = Fleet::new(&["*", "A", "Z"]);
    let mut joiner = 0;
    for (creator, replica_set) in [(100, ""), (101, ""), (102, "A")] {
        joiner = fleet.add_device(replica_set);
        let boards = Vec::from_iter((1..250_000).map(|index| BoardId::new(DeviceId(creator), index)));
        fleet.replicas[joiner].change_replica_set(&boards, &[]).unwrap();
        fleet.flush(joiner);
        fleet.run_meeting(joiner, relay, true);
    }
    for peer in [archive, joiner] {
        fleet.run_meeting(relay, peer, true);
    }
    assert_eq!(fleet.get_count(joiner, 'A'), Some(0));
}

#[test]
fn a_relay_with_a_full_neighborhood_carries_a_request_for_a_board_whose_name_it_lacks() {
    let (archive, relay) = (0, 1);
    let mut fleet = Fleet::new(&["*", "Z"]);
    let creator = fleet.add_device("A");
    fleet.run_meeting(creator, archive, false);
    let mut joiner = 0;
    // The ids of the last request that no board has precede the id of A.
    for (id_creator, replica_set) in [(100, ""), (101, ""), (0, "A")] {
        joiner = fleet.add_device(replica_set);
        let boards = Vec::from_iter((1..250_000).map(|index| BoardId::new(DeviceId(id_creator), index)));
        fleet.replicas[joiner].change_replica_set(&boards, &[]).unwrap();
        fleet.flush(joiner);
        fleet.run_meeting(joiner, relay, true);
    }
    for peer in [archive, joiner] {
        fleet.run_meeting(relay, peer, true);
    }
    assert_eq!(fleet.get_count(joiner, 'A'), Some(0));
}

fn set_closed(fleet: &mut Fleet, device: usize, closed: bool) {
    let update = BoardUpdate { name: None, closed: Some(closed) };
    fleet.replicas[device].update_board(fleet.boards[&'A'], update, None, fleet.now).unwrap();
    fleet.flush(device);
}

#[test]
fn the_join_decides_whether_a_tablet_keeps_a_closed_board() {
    let (archive, outdated_holder, joiner) = (0, 1, 2);
    for (keep_closed, knows_closing, source, expected) in [
        (None, false, outdated_holder, [false, false]),
        (None, true, outdated_holder, [true, false]),
        (None, false, archive, [true, false]),
        (Some(true), false, outdated_holder, [true, true]),
        (Some(false), true, archive, [false, false]),
    ] {
        let mut fleet = Fleet::new(&["*", "A", "B"]);
        set_closed(&mut fleet, archive, true);
        if knows_closing {
            let mut deliveries = fleet.replicas[archive].view().create_bootstrap(&[fleet.boards[&'A']]);
            deliveries.retain(|delivery| matches!(delivery, Delivery::Labels(_)));
            apply_deliveries(&mut fleet.replicas[joiner], deliveries, fleet.now).unwrap();
        }
        fleet.change_replica_set(joiner, "A", "");
        if let Some(keep_closed) = keep_closed {
            fleet.replicas[joiner].set_keep_closed(&[fleet.boards[&'A']], keep_closed).unwrap();
            fleet.flush(joiner);
        }
        fleet.run_meeting(joiner, source, false);
        fleet.restart(joiner);
        // The second result follows a reopening and another closing.
        let is_kept = [0, 1].map(|_| {
            (0..2).for_each(|_| _ = fleet.run_meeting(joiner, archive, false));
            let is_kept = fleet.get_count(joiner, 'A').is_some();
            set_closed(&mut fleet, archive, false);
            fleet.run_meeting(joiner, archive, false);
            set_closed(&mut fleet, archive, true);
            is_kept
        });
        assert_eq!(
            is_kept, expected,
            "keep_closed {keep_closed:?}, knows_closing {knows_closing}, source {source}"
        );
    }
}
