//! Replicas that are filled from what a damaged store has left, and relay data that a full disk drops.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{
    BoardStatus, Delivery, DeviceId, Entry, MemoryStore, Notice, RecoveryState, Replica, ReplicaConfig,
    SignedNotice,
};
use serde_json::json;

use crate::fleet::Fleet;

fn copy_entries(fleet: &Fleet, device: usize) -> Vec<Entry> {
    let (replica, mut entries) = (&fleet.replicas[device], Vec::new());
    let mut copy_entry =
        |entry: ridgesync_core::EntryRef<'_>| entries.extend(entry.is_whole().then(|| entry.to_entry()));
    replica.store().scan_dots(replica.view().visible_cut(), &mut copy_entry).unwrap();
    entries
}

fn copy_state(fleet: &Fleet, device: usize) -> RecoveryState {
    fleet.replicas[device].view().list_recovery_records(&RecoveryState::default()).into_iter().collect()
}

/// Replaces the store of the tablet `device` by `store`, and recovers with all of its visible entries.
fn recover_tablet(fleet: &mut Fleet, device: usize, store: MemoryStore) {
    let (entries, state) = (copy_entries(fleet, device), copy_state(fleet, device));
    let mut replica = fleet.open_replica(device, false, store);
    replica.begin_recovery(&state, fleet.now).unwrap();
    replica.ingest(Delivery::Recovered(entries), fleet.now).unwrap();
    replica.finish_recovery(Some(&state), fleet.now).unwrap();
    fleet.replicas[device] = replica;
    fleet.flush(device);
    fleet.restart(device);
}

fn submit_notice(fleet: &mut Fleet, device: usize, notice: Notice) {
    let notices = Delivery::Notices(vec![SignedNotice { notice, signature: Vec::new() }]);
    apply_deliveries(&mut fleet.replicas[device], vec![notices], fleet.now).unwrap();
}

#[test]
fn a_recovery_keeps_revocations_and_counts_a_reissue_once() {
    let mut fleet = Fleet::new(&["X"]);
    let (earlier_store, dot) = (fleet.replicas[0].store().clone(), fleet.add(0, "X"));
    submit_notice(&mut fleet, 0, Notice::WriteOff { range: dot.into() });
    submit_notice(&mut fleet, 0, Notice::Revocation { device: DeviceId(9) });
    fleet.add(0, "X");
    for store in [earlier_store, MemoryStore::new()] {
        recover_tablet(&mut fleet, 0, store);
        assert_eq!((fleet.get_count(0, 'X'), fleet.replicas[0].view().notices().count()), (Some(2), 2));
    }
}

#[test]
fn a_reissue_without_its_write_off_is_not_recovered() {
    let mut fleet = Fleet::new(&["X"]);
    let (earlier_store, dot) = (fleet.replicas[0].store().clone(), fleet.add(0, "X"));
    let mut entries = copy_entries(&fleet, 0);
    submit_notice(&mut fleet, 0, Notice::WriteOff { range: dot.into() });
    entries.extend(copy_entries(&fleet, 0).into_iter().filter(|entry| entry.dot != dot));
    fleet.replicas[0] = fleet.open_replica(0, false, earlier_store);
    apply_deliveries(&mut fleet.replicas[0], vec![Delivery::Recovered(entries)], fleet.now).unwrap();
    assert_eq!(fleet.get_count(0, 'X'), Some(1));
}

#[test]
fn a_board_that_was_created_and_left_in_lost_commits_can_be_joined() {
    for is_store_lost in [false, true] {
        let mut fleet = Fleet::new(&["X", "X"]);
        let store = if is_store_lost { MemoryStore::new() } else { fleet.replicas[0].store().clone() };
        let board = fleet.replicas[0].create_board("Y").unwrap();
        fleet.boards.insert('Y', board);
        fleet
            .commit(0, json!([{"op": "create", "board": board, "item": "supply", "counters": {"count": 7}}]));
        fleet.change_replica_set(0, "", "Y");
        recover_tablet(&mut fleet, 0, store);
        assert_eq!(fleet.replicas[0].view().get_board_info(board).state, BoardStatus::Absent);
        fleet.change_replica_set(1, "Y", "");
        fleet.meet_all();
        assert_eq!(fleet.get_count(1, 'Y'), Some(7));
    }
}

#[test]
fn a_commit_after_a_rebuild_follows_own_entries_on_joining_boards() {
    let (mut fleet, [author, observer, courier]) = (Fleet::new(&["X", "XY", "X"]), [0, 1, 2]);
    fleet.change_replica_set(author, "Y", "");
    fleet.meet_all();
    fleet.add(author, "Y");
    recover_tablet(&mut fleet, author, MemoryStore::new());
    fleet.add(author, "X");
    fleet.run_meeting(courier, author, false);
    fleet.run_meeting(observer, courier, true);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(observer, board)), [Some(1); 2]);
}

#[test]
fn a_commit_follows_an_own_entry_whose_past_is_lost() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let replica_sets = ["XY", "XY", "XY", "", if seed % 2 == 0 { "*" } else { "XY" }];
        let (mut fleet, [author, mate, joiner]) = (Fleet::new(&replica_sets), [0, 1, 3]);
        let earlier_store = fleet.replicas[author].store().clone();
        fleet.add(mate, "X");
        fleet.run_meeting(author, mate, false);
        let earlier = fleet.add(author, "X");
        let entries = copy_entries(&fleet, author).into_iter().filter(|entry| entry.dot == earlier).collect();
        fleet.replicas[author] = fleet.open_replica(author, false, earlier_store);
        apply_deliveries(&mut fleet.replicas[author], vec![Delivery::Recovered(entries)], fleet.now).unwrap();
        fleet.change_replica_set(joiner, "XY", "");
        let mut count = 0;
        for _ in 0..24 {
            let [device, peer] = [(); 2].map(|()| random.random_range(0..5));
            let is_active = fleet.get_count(author, 'Y').is_some();
            match random.random_range(0..10) {
                0..3 if is_active => {
                    fleet.add(author, "Y");
                    count += 1;
                }
                3 => fleet.restart(author),
                4 if is_active => fleet.change_replica_set(author, "", "Y"),
                4 | 5 => fleet.change_replica_set(author, "Y", ""),
                _ if device != peer => drop(fleet.run_meeting(device, peer, random.random())),
                _ => fleet.compact(device),
            }
            assert!(fleet.get_count(author, 'Y').is_none_or(|actual| actual == count), "seed {seed}");
            for device in 1..5 {
                let counts = ['X', 'Y'].map(|board| fleet.get_count(device, board));
                assert!(
                    !matches!(counts, [Some(..2), Some(1..)]),
                    "seed {seed}: device {device} shows {counts:?}"
                );
            }
        }
        fleet.change_replica_set(author, "Y", "");
        (0..3).for_each(|_| fleet.meet_all());
        for device in 0..5 {
            let counts = ['X', 'Y'].map(|board| fleet.get_count(device, board));
            assert_eq!(counts, [Some(2), Some(count)], "seed {seed}, device {device}");
        }
    }
}

#[test]
fn only_an_archive_waits_for_the_lost_past_of_a_recovered_transaction() {
    for replica_set in ["*", "Y"] {
        let (mut fleet, [author, mate]) = (Fleet::new(&["XY", replica_set]), [1, 0]);
        let earlier_store = fleet.replicas[author].store().clone();
        fleet.add(mate, "Y");
        fleet.meet_all();
        let earlier = fleet.add(author, "Y");
        let entries = copy_entries(&fleet, author).into_iter().filter(|entry| entry.dot == earlier).collect();
        fleet.replicas[author] = fleet.open_replica(author, replica_set == "*", earlier_store);
        apply_deliveries(&mut fleet.replicas[author], vec![Delivery::Recovered(entries)], fleet.now).unwrap();
        // The wait outlasts a restart, and the transaction's second copy.
        let stored = Delivery::PeerStores([earlier].into_iter().collect());
        apply_deliveries(&mut fleet.replicas[author], vec![stored], fleet.now).unwrap();
        fleet.restart(author);
        let create = json!([{"op": "create", "board": fleet.boards[&'Y'], "item": "later"}]);
        let operations: Vec<_> = serde_json::from_value(create).unwrap();
        let error = fleet.replicas[author].commit(&operations, None, fleet.now).err();
        assert_eq!(error.map(|error| error.code()), (replica_set == "*").then_some("board_joining"));
        fleet.meet_all();
        fleet.add(author, "Y");
        assert_eq!(fleet.get_count(author, 'Y'), Some(3));
    }
}

#[test]
fn a_rebuilt_tablet_still_keeps_the_second_copy_of_an_archives_entry() {
    let (mut fleet, [tablet, archive, mate]) = (Fleet::new(&["X", "*", "X"]), [0, 1, 2]);
    let dot = fleet.add(archive, "X");
    fleet.meet_all();
    recover_tablet(&mut fleet, tablet, MemoryStore::new());
    // A meeting with the archive would pin the entry again.
    fleet.run_meeting(tablet, mate, false);
    assert!(fleet.replicas[tablet].view().archived_cut().contains(dot));
    fleet.compact(tablet);
    assert!(copy_entries(&fleet, tablet).iter().any(|entry| entry.dot == dot));
}

#[test]
fn a_restored_board_stays_active_while_a_join_waits() {
    for (is_written, is_shared) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut fleet, [holder, tablet, archive]) = (Fleet::new(&["X", "X", "XY", "*"]), [1, 2, 3]);
        // The join waits only if another device has written on the restored board.
        if is_shared {
            fleet.create_large_item(archive, 'Y', "task", 1, 10);
            fleet.meet_all();
        }
        [holder, tablet].into_iter().for_each(|device| fleet.compact(device));
        recover_tablet(&mut fleet, tablet, MemoryStore::new());
        if is_written {
            fleet.add(tablet, "Y");
        }
        (0..2).for_each(|_| _ = fleet.run_meeting(tablet, holder, true));
        assert_eq!(
            ['X', 'Y'].map(|board| fleet.get_count(tablet, board)),
            [(!is_shared).then_some(0), Some(is_written.into())]
        );
        fleet.meet_all();
        assert_eq!(
            ['X', 'Y'].map(|board| fleet.get_count(tablet, board)),
            [Some(0), Some(is_written.into())]
        );
    }
}

/// Replaces the store of `device` by an empty one, as a running node does whose whole log is damaged.
fn lose_log(fleet: &mut Fleet, device: usize) {
    let view = fleet.replicas[device].view();
    let config = ReplicaConfig::new(DeviceId(device as u32), view.is_archive(), 99);
    fleet.replicas[device] = Replica::open_from_view(config, MemoryStore::new(), &view).unwrap();
    fleet.replicas[device].finish_recovery(None, fleet.now).unwrap();
    fleet.flush(device);
    fleet.restart(device);
}

#[test]
fn a_tablet_that_loses_its_log_keeps_its_boards_and_regains_custody() {
    let mut fleet = Fleet::new(&["X", "X", "X"]);
    fleet.add(0, "X");
    fleet.run_meeting(1, 0, false);
    lose_log(&mut fleet, 1);
    fleet.add(1, "X");
    assert_eq!(fleet.get_count(1, 'X'), Some(2));
    fleet.run_meeting(1, 0, false);
    fleet.run_meeting(2, 1, false);
    assert_eq!(fleet.get_count(2, 'X'), Some(2));
}

#[test]
fn an_archive_learns_of_the_lost_entries_that_a_tablet_shows() {
    let (mut fleet, [archive, tablet, relay]) = (Fleet::new(&["*", "X", "Y", "X", "X"]), [0, 1, 2]);
    // The second entry follows the first, and the tablet's dependencies name only the second.
    let first = fleet.add(3, "X");
    fleet.run_meeting(4, 3, false);
    let second = fleet.add(4, "X");
    fleet.run_meeting(tablet, 4, false);
    lose_log(&mut fleet, tablet);
    (0..3).for_each(|_| _ = fleet.run_meeting(tablet, relay, true));
    assert_eq!(fleet.get_status(tablet).unarchived_count, 1);
    fleet.run_meeting(relay, archive, true);
    let missing = Vec::from_iter(fleet.get_status(archive).missing.iter().map(|range| range.first));
    assert_eq!(missing, [first, second]);
    missing
        .iter()
        .for_each(|&dot| submit_notice(&mut fleet, archive, Notice::WriteOff { range: dot.into() }));
    fleet.change_replica_set(tablet, "Y", "");
    (0..2).for_each(|_| _ = fleet.run_meeting(tablet, archive, true));
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(tablet, board)), [Some(0); 2]);
}

#[test]
fn a_former_gateway_that_loses_its_log_counts_each_addition_once() {
    let mut lowering_count = 0;
    for seed in 0..150 {
        let (mut fleet, [archive, gateway]) = (Fleet::new(&["*", "X", "Y", "XY", ""]), [0, 4]);
        let (mut random, mut counts) = (ChaCha8Rng::seed_from_u64(seed), [0, 0]);
        let mut run_actions = |fleet: &mut Fleet, action_count| {
            for _ in 0..action_count {
                let (author, index) = [(1, 0), (2, 1), (3, 0), (3, 1)][random.random_range(0..4)];
                if random.random_bool(0.5) {
                    fleet.add(author, ["X", "Y"][index]);
                    counts[index] += 1;
                }
                let peer = random.random_range(0..8).min(gateway);
                if peer != author {
                    fleet.run_meeting(author, peer, true);
                }
            }
        };
        run_actions(&mut fleet, 4);
        fleet.change_replica_set(gateway, "Y", "");
        fleet.run_meeting(gateway, 2, false);
        run_actions(&mut fleet, 1);
        let (view, shown_count) = (fleet.replicas[gateway].view(), fleet.get_count(gateway, 'Y'));
        lose_log(&mut fleet, gateway);
        lowering_count += u32::from(fleet.replicas[gateway].view().visible_cut() != view.visible_cut());
        assert_eq!(fleet.get_count(gateway, 'Y'), shown_count, "seed {seed}");
        run_actions(&mut fleet, 4);
        (0..2).for_each(|_| fleet.meet_all());
        assert_eq!(
            [archive, gateway].map(|device| fleet.get_count(device, 'Y')),
            [Some(counts[1]); 2],
            "seed {seed}"
        );
    }
    assert!(lowering_count > 0, "lowering_count is {lowering_count}");
}

#[test]
fn an_archive_that_loses_its_log_serves_snapshots_in_place_of_it() {
    let (mut fleet, [author, tablet, archive]) = (Fleet::new(&["X", "X", "*"]), [0, 1, 2]);
    fleet.add(author, "X");
    fleet.run_meeting(author, archive, false);
    lose_log(&mut fleet, archive);
    (0..2).for_each(|_| _ = fleet.run_meeting(tablet, archive, true));
    assert_eq!([archive, tablet].map(|device| fleet.get_count(device, 'X')), [Some(1); 2]);
}

#[test]
fn a_journal_replays_without_the_relay_data_that_a_full_disk_has_dropped() {
    let (mut fleet, [author, tablet, archive]) = (Fleet::new(&["XYZ", "XY", "*"]), [0, 1, 2]);
    ["X", "Z", "Y", "XZ", "Z"].into_iter().for_each(|boards| _ = fleet.add(author, boards));
    fleet.run_meeting(author, archive, true);
    fleet.run_meeting(tablet, archive, true);
    fleet.add(tablet, "Y");
    fleet.change_replica_set(tablet, "", "Y");
    let relay_bytes = fleet.get_status(tablet).relay_bytes;
    for dots in fleet.replicas[tablet].list_droppable_entries().unwrap() {
        fleet.replicas[tablet].drop_entries(&dots).unwrap();
    }
    fleet.flush(tablet);
    fleet.restart(tablet);
    assert!(fleet.get_status(tablet).relay_bytes < relay_bytes);
    fleet.change_replica_set(tablet, "Y", "");
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(tablet, board)), [Some(2); 2]);
}

#[test]
fn a_full_disk_keeps_the_past_of_a_rebuilt_tablets_joining_board() {
    let (mut fleet, [author, tablet]) = (Fleet::new(&["XY", "X"]), [0, 1]);
    let past = fleet.add(author, "Y");
    fleet.restart(author);
    let dots = [past, fleet.add(author, "Y"), fleet.add(author, "X"), fleet.add(author, "Y")];
    fleet.run_meeting(tablet, author, true);
    let (entries, state) = (copy_entries(&fleet, author), copy_state(&fleet, tablet));
    let mut replica = fleet.open_replica(tablet, false, MemoryStore::new());
    replica.begin_recovery(&state, fleet.now).unwrap();
    // Without the first entry, no later one becomes visible.
    let entries = entries.into_iter().filter(|entry| dots[1..].contains(&entry.dot)).collect();
    replica.ingest(Delivery::Recovered(entries), fleet.now).unwrap();
    replica.finish_recovery(Some(&state), fleet.now).unwrap();
    for batch in replica.list_droppable_entries().unwrap() {
        replica.drop_entries(&batch).unwrap();
    }
    replica.release_space().unwrap();
    let mut kept = Vec::new();
    replica.store().scan_dots(&dots.into_iter().collect(), &mut |entry| kept.push(entry.dot)).unwrap();
    assert_eq!(kept, dots[1..3]);
}

#[test]
fn a_written_off_entry_is_salvaged_until_its_reissue_is_stored() {
    let (mut fleet, [author, tablet]) = (Fleet::new(&["X", "X"]), [0, 1]);
    let dot = fleet.add(author, "X");
    let entry = copy_entries(&fleet, author).into_iter().find(|entry| entry.dot == dot).unwrap();
    submit_notice(&mut fleet, tablet, Notice::WriteOff { range: dot.into() });
    assert!(fleet.replicas[tablet].view().needs_salvaged_entry(entry.as_ref()));
    apply_deliveries(&mut fleet.replicas[tablet], vec![Delivery::Recovered(vec![entry.clone()])], fleet.now)
        .unwrap();
    assert!(!fleet.replicas[tablet].view().needs_salvaged_entry(entry.as_ref()));
    assert_eq!(fleet.get_count(tablet, 'X'), Some(1));
}
