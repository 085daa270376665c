//! Archives agree on one chain of epochs, and return to one after partitions, restores, write-offs and void copies.

use ridgesync_core::items::Operation;
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::{Store, Table};
use ridgesync_core::versions::{DeltaContext, DeltaFormat, DeltaMode};
use ridgesync_core::{
    BoardId, BoardSet, Delivery, DotSet, EpochId, Hub, MemoryStore, Notice, SealedEpochs, SignedNotice,
};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

const LEADER: usize = 0;
const FOLLOWER: usize = 1;
const ARCHIVES: [usize; 2] = [LEADER, FOLLOWER];
const TABLET: usize = 2;
const MATE: usize = 3;

/// Only the archives use epochs. They have none yet.
fn create_network() -> Network {
    let mut fleet = Fleet::new(&["*", "*", "AB", "AB"]);
    fleet.commit(TABLET, json!([{"op": "create", "board": fleet.boards[&'A'], "item": "task"}]));
    fleet.meet_all();
    let mut network = Network::new(fleet, LEADER);
    for archive in ARCHIVES {
        restart_archive(&mut network, archive, None);
    }
    network
}

/// Starts `archive` on `store`, or on its own.
fn restart_archive(network: &mut Network, archive: usize, store: Option<MemoryStore>) {
    let fleet = &mut network.fleet;
    let store = store.unwrap_or_else(|| fleet.replicas[archive].store().clone());
    fleet.tuning.uses_epochs = true;
    fleet.replicas[archive] = fleet.open_replica(archive, true, store);
    fleet.tuning.uses_epochs = false;
    network.links.clear();
    network.hubs[archive] = Hub::default();
}

/// Hands a new entry of `tablet` to `archive`, without a session.
fn upload_entry(network: &mut Network, tablet: usize, archive: usize) {
    let dot = network.fleet.add(tablet, "AB");
    network.fleet.copy_entry(dot, tablet, archive);
}

fn seal_epoch(network: &mut Network, archive: usize) -> SealedEpochs {
    let (replica, now) = (&mut network.fleet.replicas[archive], network.fleet.now);
    let deliveries = network.hubs[archive].seal_epoch(&replica.view(), replica.store(), now).unwrap();
    apply_deliveries(replica, deliveries, now).unwrap();
    get_sealed(network, archive)
}

/// The epochs of `archive`, after a check of the latest.
fn get_sealed(network: &Network, archive: usize) -> SealedEpochs {
    let (sealed, replica) =
        (network.hubs[archive].get_sealed_epochs().unwrap(), &network.fleet.replicas[archive]);
    sealed.check_against_log(&replica.view(), replica.store()).unwrap();
    sealed
}

fn list_ids(sealed: &SealedEpochs) -> Vec<EpochId> {
    sealed.list_epochs().map(|epoch| epoch.id()).collect()
}

/// Whether the latest epoch of `archive` has all that it shows.
fn is_current(network: &Network, archive: usize) -> bool {
    let view = network.fleet.replicas[archive].view();
    let sealed = network.hubs[archive].get_sealed_epochs();
    sealed.is_some_and(|sealed| *sealed.compute_cut(sealed.get_latest()) == *view.visible_cut())
}

/// Connects the archives, and returns their epochs once those are equal and current.
fn reconnect_archives(network: &mut Network) -> SealedEpochs {
    network.connect(ARCHIVES, 1);
    network.run_for(2_000);
    network.hubs[FOLLOWER].request_epoch();
    network.run_for(2_000);
    let [first, second] = ARCHIVES.map(|archive| get_sealed(network, archive));
    assert!(ARCHIVES.iter().all(|archive| is_current(network, *archive)));
    assert_eq!(list_ids(&first), list_ids(&second));
    assert_eq!(assemble_deltas(&first), assemble_deltas(&second));
    first
}

/// The delta from each epoch to the latest.
fn assemble_deltas(sealed: &SealedEpochs) -> Vec<Vec<u8>> {
    let boards = Vec::from_iter(sealed.get_boards().keys().copied());
    let (mode, format) = (DeltaMode::NoBase, DeltaFormat::Plain);
    let context = DeltaContext { boards: &boards, boards_without_base: &[], mode, format };
    let numbers = sealed.list_epochs().map(|epoch| epoch.number());
    numbers
        .map(|from| {
            sealed.get_versions().assemble_delta(&context, from, sealed.get_latest().number()).unwrap()
        })
        .collect()
}

fn get_sealed_count(sealed: &SealedEpochs, board: BoardId) -> i64 {
    sealed.get_boards()[&board].get_item(board, "supply").unwrap().counters["count"]
}

#[test]
fn an_archive_without_the_switch_seals_nothing() {
    let mut network = Network::new(Fleet::new(&["*", "A"]), 0);
    network.hubs[0].request_epoch();
    network.meet_archive(1);
    assert!(network.hubs[0].get_sealed_epochs().is_none());
}

#[test]
fn requests_at_both_archives_share_one_epoch_each_second() {
    let mut network = create_network();
    let first_number = reconnect_archives(&mut network).get_latest().number();
    for _ in 0..100 {
        for (tablet, archive) in [(TABLET, LEADER), (MATE, FOLLOWER)] {
            upload_entry(&mut network, tablet, archive);
            network.hubs[archive].request_epoch();
        }
        network.run_for(100);
        // Neither archive ever has an epoch that the other does not adopt.
        let [leader, follower] =
            ARCHIVES.map(|archive| list_ids(&network.hubs[archive].get_sealed_epochs().unwrap()));
        assert!(leader.starts_with(&follower));
    }
    let epoch_count = get_sealed(&network, FOLLOWER).get_latest().number() - first_number;
    assert!((9..=11).contains(&epoch_count), "{epoch_count} epochs");
}

#[test]
fn without_requests_an_epoch_follows_after_the_idle_interval_and_only_with_news() {
    let mut network = create_network();
    network.connect(ARCHIVES, 1);
    network.run_for(2_000);
    let number = get_sealed(&network, LEADER).get_latest().number();
    upload_entry(&mut network, TABLET, FOLLOWER);
    for (duration_s, added_count) in [(800, 0), (200, 1), (2_000, 1)] {
        network.fleet.now.wall_s += duration_s;
        network.run_for(1_000);
        assert_eq!(
            ARCHIVES.map(|archive| get_sealed(&network, archive).get_latest().number()),
            [number + added_count; 2]
        );
    }
}

#[test]
fn a_follower_writes_its_own_epoch_when_the_leader_is_silent_or_gone() {
    for (is_closed, expected_delays_ms) in [(true, 0..1_000), (false, 5_000..6_000)] {
        let mut network = create_network();
        let common = reconnect_archives(&mut network);
        network.links[0].is_stalled = true;
        network.links.retain(|_| !is_closed);
        network.connect([MATE, FOLLOWER], 1);
        network.run_for(1_000);
        upload_entry(&mut network, TABLET, FOLLOWER);
        network.hubs[FOLLOWER].request_epoch();
        let start_ms = network.fleet.now.monotonic_ms;
        network.run_until(400, |network| is_current(network, FOLLOWER));
        assert!(expected_delays_ms.contains(&(network.fleet.now.monotonic_ms - start_ms)));
        upload_entry(&mut network, TABLET, FOLLOWER);
        network.hubs[FOLLOWER].request_epoch();
        network.run_for(1_100);
        assert!(is_current(&network, FOLLOWER), "the follower has waited for the leader again");
        assert!(list_ids(&get_sealed(&network, FOLLOWER)).starts_with(&list_ids(&common)));
    }
}

#[test]
fn after_a_partition_the_longer_branch_stays_and_the_other_is_found_by_its_cut() {
    for (winner, loser) in [(LEADER, FOLLOWER), (FOLLOWER, LEADER)] {
        let mut network = create_network();
        let fork = reconnect_archives(&mut network).get_latest().id();
        network.links.clear();
        let mut extend_branch = |tablet, archive| {
            upload_entry(&mut network, tablet, archive);
            seal_epoch(&mut network, archive)
        };
        let longer = (0..3).map(|_| extend_branch(TABLET, winner)).last().unwrap();
        let shorter = (0..2).map(|_| extend_branch(MATE, loser)).last().unwrap();
        let sealed = reconnect_archives(&mut network);
        assert!(list_ids(&sealed).starts_with(&list_ids(&longer)));
        assert!(sealed.find_by_id(shorter.get_latest().id()).is_none());
        assert_eq!(sealed.find_latest_within(&shorter.compute_cut(shorter.get_latest())).unwrap().id(), fork);
        assert_eq!(get_sealed_count(&sealed, network.fleet.boards[&'B']), 5);

        restart_archive(&mut network, loser, None);
        assert_eq!(list_ids(&seal_epoch(&mut network, loser)), list_ids(&sealed));
    }
}

#[test]
fn a_restored_or_emptied_leader_takes_the_chain_of_the_other_archive() {
    for is_emptied in [false, true] {
        let mut network = create_network();
        reconnect_archives(&mut network);
        let backup =
            if is_emptied { MemoryStore::new() } else { network.fleet.replicas[LEADER].store().clone() };
        // Entries that arrive out of stamp order make the slots depend on the chain.
        let (source, destination) = (network.fleet.boards[&'A'], network.fleet.boards[&'B']);
        let fields = json!({"status": "done"});
        let edit = network
            .fleet
            .commit(MATE, json!([{"op": "set", "board": source, "item": "task", "fields": fields}]));
        network.fleet.now.wall_s += 1;
        let moved = network
            .fleet
            .commit(TABLET, json!([{"op": "move", "board": source, "item": "task", "to": destination}]));
        for (dot, tablet) in [(moved, TABLET), (edit, MATE)] {
            network.fleet.copy_entry(dot, tablet, LEADER);
            network.hubs[LEADER].request_epoch();
            network.run_for(2_000);
        }
        let earlier = get_sealed(&network, FOLLOWER);
        restart_archive(&mut network, LEADER, Some(backup));
        assert!(list_ids(&reconnect_archives(&mut network)).starts_with(&list_ids(&earlier)));
    }
}

#[test]
fn an_epoch_has_an_upload_before_its_repair_has_a_second_copy() {
    let mut network = create_network();
    let (source, destination) = (network.fleet.boards[&'A'], network.fleet.boards[&'B']);
    let operations = [
        (TABLET, json!({"op": "move", "board": source, "item": "task", "to": destination})),
        (MATE, json!({"op": "set", "board": source, "item": "task", "fields": {"status": "done"}})),
    ];
    let uploads = DotSet::from_iter(operations.map(|(tablet, operation)| {
        let dot = network.fleet.commit(tablet, json!([operation]));
        network.fleet.copy_entry(dot, tablet, LEADER);
        dot
    }));
    let sealed = seal_epoch(&mut network, LEADER);
    let cut = sealed.compute_cut(sealed.get_latest());
    assert_eq!(network.fleet.replicas[LEADER].view().visible_cut().difference(&cut).count_dots(), 1);
    assert!(uploads.is_subset(&cut) && !sealed.get_latest().is_repaired());
    assert!(reconnect_archives(&mut network).get_latest().is_repaired());
}

#[test]
fn a_write_off_removes_the_epochs_from_that_of_its_entry_on() {
    let mut network = create_network();
    let before = reconnect_archives(&mut network);
    network.links.clear();
    let dot = network.fleet.add(TABLET, "AB");
    network.fleet.copy_entry(dot, TABLET, FOLLOWER);
    let removed = seal_epoch(&mut network, FOLLOWER).get_latest().id();
    let notice = SignedNotice { notice: Notice::WriteOff { range: dot.into() }, signature: Vec::new() };
    let (leader, now) = (&mut network.fleet.replicas[LEADER], network.fleet.now);
    apply_deliveries(leader, vec![Delivery::Notices(vec![notice])], now).unwrap();

    let sealed = reconnect_archives(&mut network);
    assert!(list_ids(&sealed).starts_with(&list_ids(&before)) && sealed.find_by_id(removed).is_none());
    assert_eq!(sealed.get_latest().exclusions().write_offs, DotSet::from_iter([dot]));
    // The follower has reissued the entry.
    assert_eq!(get_sealed_count(&sealed, network.fleet.boards[&'A']), 1);
}

#[test]
fn a_sealed_copy_that_becomes_void_leaves_its_board_in_a_later_epoch() {
    let mut network = create_network();
    reconnect_archives(&mut network);
    network.links.clear();
    let (board, backup) = (network.fleet.boards[&'A'], network.fleet.replicas[TABLET].store().clone());
    let add = json!([{"op": "add", "board": board, "item": "supply", "counter": "count", "delta": 1}]);
    let operations: Vec<Operation> = serde_json::from_value(add).unwrap();
    let copies = ARCHIVES.map(|archive| {
        let fleet = &mut network.fleet;
        fleet.now.wall_s += 10;
        fleet.replicas[TABLET] = fleet.open_replica(TABLET, false, backup.clone());
        let dot = fleet.replicas[TABLET].commit(&operations, Some("request"), fleet.now).unwrap();
        fleet.flush(TABLET);
        fleet.copy_entry(dot, TABLET, archive);
        dot
    });
    let with_copy = seal_epoch(&mut network, FOLLOWER);
    let sealed = reconnect_archives(&mut network);
    assert!(list_ids(&sealed).starts_with(&list_ids(&with_copy)));
    assert_eq!(sealed.get_latest().exclusions().void_dots, DotSet::from_iter([copies[1]]));
    assert_eq!(get_sealed_count(&sealed, board), 1);

    restart_archive(&mut network, FOLLOWER, None);
    assert_eq!(list_ids(&seal_epoch(&mut network, FOLLOWER)), list_ids(&sealed));
}

#[test]
fn a_stored_record_with_another_id_ends_the_chain() {
    let mut network = create_network();
    let kept = seal_epoch(&mut network, LEADER);
    upload_entry(&mut network, TABLET, LEADER);
    let id = seal_epoch(&mut network, LEADER).get_latest().id();
    let (mut store, mut rows) = (network.fleet.replicas[LEADER].store().clone(), Vec::new());
    store.scan_table(Table::Baselines, &mut |key, value| rows.push((key.to_vec(), value.to_vec()))).unwrap();
    let (key, mut value) = rows.into_iter().find(|(_, value)| value.starts_with(&id.0)).unwrap();
    value[0] ^= 1;
    store.put_value(Table::Baselines, &key, Some(&value)).unwrap();
    store.commit().unwrap();
    restart_archive(&mut network, LEADER, Some(store));
    assert_eq!(list_ids(&seal_epoch(&mut network, LEADER)), [list_ids(&kept), vec![id]].concat());
}

#[test]
fn an_upgraded_archive_seals_its_retention_period_in_parts() {
    let mut fleet = Fleet::new(&["*", "AB"]);
    let cuts = Vec::from_iter((0..20).map(|_| {
        fleet.add(1, "AB");
        fleet.run_meeting(1, 0, false);
        fleet.pass_day();
        fleet.replicas[1].view().visible_cut().clone()
    }));
    let mut network = Network::new(fleet, 0);
    restart_archive(&mut network, 0, None);
    let sealed = seal_epoch(&mut network, 0);
    for cut in &cuts[cuts.len() - 8..] {
        assert_eq!(*sealed.compute_cut(sealed.find_latest_within(cut).unwrap()), *cut);
    }
    assert!(sealed.find_latest_within(&cuts[8]).is_none());
    let (from, boards) = (sealed.find_latest_within(&cuts[15]).unwrap(), network.fleet.boards.values());
    let boards = BoardSet::from_iter(boards.copied());
    assert_eq!(
        [3, 9].map(|max_count| sealed.count_entries(&boards, from, sealed.get_latest(), max_count)),
        [3, 4]
    );
}

#[test]
fn a_start_from_a_checkpoint_gives_the_same_deltas_and_refuses_other_bytes() {
    let mut network = create_network();
    // Each step then seals one epoch.
    network.fleet.tuning.max_sealed_batch_count = 4;
    restart_archive(&mut network, LEADER, None);
    let mut sealer = network.hubs[LEADER].create_sealer(|| ());
    let (mut checkpoints, backup) = (Vec::new(), network.fleet.replicas[LEADER].store().clone());
    for _ in 0..30 {
        [TABLET, MATE].into_iter().for_each(|tablet| upload_entry(&mut network, tablet, LEADER));
        network.fleet.now.wall_s += 86_400;
        let (replica, now) = (&mut network.fleet.replicas[LEADER], network.fleet.now);
        let deliveries = sealer.seal_archived_cut(&replica.view(), replica.store(), now).unwrap();
        apply_deliveries(replica, deliveries, now).unwrap();
        checkpoints.extend(sealer.take_checkpoint());
    }
    let (expected, mut bytes) = (get_sealed(&network, LEADER), Vec::new());
    assert!((8..=11).contains(&expected.list_epochs().count()), "{expected:?}");
    checkpoints.last().unwrap().write(&mut bytes).unwrap();

    let (replica, now) = (&network.fleet.replicas[LEADER], network.fleet.now);
    let start_sealer = |bytes: &[u8]| {
        let hub = Hub::default();
        let mut sealer = hub.create_sealer(|| ());
        let is_loaded = sealer.load_checkpoint(bytes, replica.store()).is_ok();
        let mut step_count = 0;
        while hub.get_sealed_epochs().is_none() {
            sealer.run_step(&replica.view(), replica.store(), now);
            step_count += 1;
        }
        assert_eq!(assemble_deltas(&hub.get_sealed_epochs().unwrap()), assemble_deltas(&expected));
        (is_loaded, step_count)
    };
    assert_eq!(start_sealer(&bytes), (true, expected.list_epochs().count() + 1));
    let full_count = expected.get_latest().number() as usize + 2;
    assert_eq!(start_sealer(&bytes[..bytes.len() - 1]), (false, full_count));
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 0x10;
        start_sealer(&damaged);
    }
    assert!(Hub::default().create_sealer(|| ()).load_checkpoint(&bytes[..], &backup).is_err());
}

#[test]
fn the_oldest_epochs_expire_early_when_their_versions_exceed_the_memory_limit() {
    let mut network = create_network();
    network.fleet.tuning.max_version_bytes = 5_000;
    restart_archive(&mut network, LEADER, None);
    let counts = (0..400).map(|_| {
        upload_entry(&mut network, TABLET, LEADER);
        let (replica, now) = (&network.fleet.replicas[LEADER], network.fleet.now);
        network.hubs[LEADER].seal_epoch(&replica.view(), replica.store(), now).unwrap();
        network.hubs[LEADER].get_sealed_epochs().unwrap().get_versions().count_replaced_bytes()
    });
    let max_bytes = counts.max().unwrap();
    assert!((3_750..6_250).contains(&max_bytes), "{max_bytes}");
    assert!(get_sealed(&network, LEADER).get_first().number() > 200);
}
