//! What a bundle achieves without any meeting. The model test checks that none does harm.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{
    BoardSet, BundleError, BundleImport, BundleOutcome, MemoryStore, ReplyTarget, TransactionState,
};

use crate::fleet::Fleet;

impl Fleet {
    fn select_boards(&self, names: &str) -> BoardSet {
        names.chars().map(|name| self.boards[&name]).collect()
    }

    pub fn export_bundle(&mut self, device: usize, boards: &str) -> Vec<u8> {
        self.export_reply(device, boards, None)
    }

    fn export_reply(&mut self, device: usize, boards: &str, target: Option<&ReplyTarget>) -> Vec<u8> {
        let (boards, replica) = (self.select_boards(boards), &mut self.replicas[device]);
        apply_deliveries(replica, replica.view().prepare_bundle(), self.now).unwrap();
        replica
            .view()
            .export_bundle(replica.store(), &boards, target, &Default::default(), self.now)
            .unwrap()
            .0
    }

    pub fn import_bundle(&mut self, device: usize, bundle: &[u8]) -> BundleOutcome {
        let replica = &mut self.replicas[device];
        let mut import = BundleImport::decode(bundle, &replica.view(), self.now).unwrap();
        apply_deliveries(replica, std::mem::take(&mut import.deliveries), self.now).unwrap();
        import.describe_outcome(&replica.view())
    }

    fn carry_bundle(&mut self, source: usize, boards: &str, receiver: usize) -> BundleOutcome {
        let bundle = self.export_bundle(source, boards);
        self.import_bundle(receiver, &bundle)
    }

    /// Carries a bundle of `device` to the archive 0, and returns the reply with `boards`.
    fn request_reply(&mut self, device: usize, boards: &str) -> Vec<u8> {
        let request = self.export_bundle(device, "");
        let target = BundleImport::decode(&request, &self.replicas[0].view(), self.now).unwrap().reply_target;
        self.import_bundle(0, &request);
        self.export_reply(0, boards, Some(&ReplyTarget::decode(&target.encode()).unwrap()))
    }

    fn count_exported_entries(&self, device: usize) -> u64 {
        let replica = &self.replicas[device];
        replica
            .view()
            .export_bundle(replica.store(), &BoardSet::default(), None, &Default::default(), self.now)
            .unwrap()
            .1
            .transaction_count
    }

    /// An addition of `author` that has reached the archive 0.
    fn add_archived(&mut self, author: usize, boards: &str) {
        self.add(author, boards);
        self.run_meeting(author, 0, false);
    }

    fn get_counts(&self, device: usize, boards: &str) -> Vec<Option<i64>> {
        boards.chars().map(|board| self.get_count(device, board)).collect()
    }
}

#[test]
fn a_round_trip_archives_the_edits_of_a_tablet_and_makes_it_current() {
    let mut fleet = Fleet::new(&["*", "ab", "ab"]);
    fleet.add_archived(2, "ab");
    let dot = fleet.add(1, "a");
    assert_eq!(fleet.carry_bundle(1, "", 0).stored_count, 1);
    assert_eq!(fleet.replicas[1].view().get_transaction_state(dot), Some(TransactionState::Saved));
    fleet.pass_time(600);
    let reply = fleet.export_bundle(0, "ab");
    // The tablet has kept working while the reply was on its way.
    fleet.add(1, "b");
    assert_eq!(fleet.import_bundle(1, &reply).updated_boards, fleet.select_boards("ab"));
    assert_eq!(fleet.get_counts(1, "ab"), [Some(2), Some(2)]);
    assert_eq!(fleet.replicas[1].view().get_transaction_state(dot), Some(TransactionState::Archived));
    let status = fleet.get_status(1);
    assert_eq!((status.current_as_of_s, status.needs_snapshots), (Some(fleet.now.wall_s), false));
    assert!(fleet.import_bundle(1, &reply).is_redundant);
}

#[test]
fn a_bundle_that_lacks_an_active_board_changes_none_and_names_it() {
    let mut fleet = Fleet::new(&["*", "ab", "ab"]);
    fleet.add_archived(2, "ab");
    let outcome = fleet.carry_bundle(0, "a", 1);
    assert_eq!(outcome.unapplied_boards, fleet.select_boards("a"));
    assert_eq!(outcome.missing_boards, fleet.select_boards("b"));
    assert_eq!(fleet.get_counts(1, "ab"), [Some(0), Some(0)]);
    assert!(!fleet.get_status(1).needs_snapshots);
}

#[test]
fn an_old_bundle_takes_no_board_back() {
    let mut fleet = Fleet::new(&["*", "a", "a"]);
    fleet.add_archived(2, "a");
    let old = fleet.export_bundle(0, "a");
    fleet.add_archived(2, "a");
    fleet.carry_bundle(0, "a", 1);
    assert!(fleet.import_bundle(1, &old).is_redundant);
    assert_eq!(fleet.get_count(1, 'a'), Some(2));
}

#[test]
fn a_bundle_completes_joins_on_a_new_tablet_and_beside_active_boards() {
    let mut fleet = Fleet::new(&["*", "a", "ab"]);
    fleet.add_archived(2, "ab");
    let spare = fleet.add_device("ab");
    fleet.change_replica_set(1, "b", "");
    let bundle = fleet.export_bundle(0, "ab");
    for device in [1, spare] {
        assert_eq!(fleet.import_bundle(device, &bundle).updated_boards, fleet.select_boards("ab"));
        assert_eq!(fleet.get_counts(device, "ab"), [Some(1), Some(1)]);
    }
}

#[test]
fn a_snapshot_that_cannot_complete_a_join_is_not_staged() {
    let mut fleet = Fleet::new(&["*", "a", "ab"]);
    let old = fleet.export_bundle(0, "ab");
    fleet.add_archived(2, "ab");
    fleet.carry_bundle(0, "a", 1);
    fleet.change_replica_set(1, "b", "");
    let outcome = fleet.import_bundle(1, &old);
    assert_eq!(
        (outcome.unapplied_boards, outcome.missing_boards),
        (fleet.select_boards("b"), BoardSet::default())
    );
    fleet.run_meeting(1, 0, false);
    assert_eq!(fleet.get_counts(1, "ab"), [Some(1), Some(1)]);
}

#[test]
fn a_tablet_without_a_relay_budget_takes_only_the_causal_past_of_its_boards() {
    let mut fleet = Fleet::new(&["*", "abc", "b"]);
    fleet.set_relay_budget(2, 0);
    for board in ["a", "b", "c"] {
        fleet.add(1, board);
    }
    let outcome = fleet.carry_bundle(1, "", 2);
    assert_eq!((outcome.stored_count, outcome.refused_count), (2, 1));
    assert_eq!(fleet.get_count(2, 'b'), Some(1));
}

#[test]
fn a_tablet_without_a_relay_budget_takes_the_causal_past_of_another_writer() {
    let mut fleet = Fleet::new(&["*", "a", "ab", "b"]);
    fleet.set_relay_budget(3, 0);
    fleet.add(1, "a");
    fleet.run_meeting(2, 1, false);
    fleet.add(2, "b");
    let outcome = fleet.carry_bundle(2, "", 3);
    assert_eq!((outcome.stored_count, outcome.refused_count), (2, 0));
    assert_eq!(fleet.get_count(3, 'b'), Some(1));
}

#[test]
fn a_board_that_no_peer_knows_travels_with_its_name_and_its_alerts() {
    let mut fleet = Fleet::new(&["*"]);
    let creator = fleet.add_device("n");
    let (joiner, board) = (fleet.add_device("n"), fleet.boards[&'n']);
    let id = fleet.replicas[creator].send_alert(&[board], "Evacuate", None, "creator", fleet.now).unwrap();
    fleet.flush(creator);
    assert_eq!(fleet.carry_bundle(creator, "n", joiner).new_alert_count, 1);
    assert_eq!(fleet.get_count(joiner, 'n'), Some(0));
    fleet.replicas[joiner].acknowledge_alert(id, "joiner", fleet.now).unwrap();
    fleet.flush(joiner);
    fleet.carry_bundle(joiner, "", 0);
    assert_eq!(fleet.replicas[0].view().get_latest_board_name(board).as_deref(), Some("n"));
    fleet.carry_bundle(0, "", creator);
    let alerts = fleet.replicas[creator].view().list_alerts();
    assert_eq!((&alerts[0].acknowledged_by[..], alerts[0].is_archived), (&["joiner".to_owned()][..], true));
}

#[test]
fn a_tablet_or_a_gateway_that_has_imported_a_bundle_makes_the_crew_current() {
    for replica_set in ["ab", ""] {
        let mut fleet = Fleet::new(&["*", "ab", "ab", replica_set]);
        fleet.meet_all();
        fleet.add_archived(1, "ab");
        assert!(fleet.carry_bundle(0, "ab", 3).unapplied_boards.is_empty());
        fleet.run_meeting(2, 3, true);
        assert_eq!(fleet.get_counts(2, "ab"), [Some(1), Some(1)], "importer with boards {replica_set:?}");
    }
}

#[test]
fn a_restored_tablet_gets_its_edits_back_from_its_own_bundle() {
    let mut fleet = Fleet::new(&["*", "a"]);
    let backup: MemoryStore = fleet.replicas[1].store().clone();
    fleet.add(1, "a");
    let bundle = fleet.export_bundle(1, "");
    fleet.replicas[1] = fleet.open_replica(1, false, backup);
    fleet.import_bundle(1, &bundle);
    assert_eq!(fleet.get_count(1, 'a'), Some(1));
    fleet.run_meeting(1, 0, false);
    assert_eq!(fleet.get_count(0, 'a'), Some(1));
}

#[test]
fn only_active_boards_are_exported() {
    let mut fleet = Fleet::new(&["*", "a", "bc"]);
    fleet.change_replica_set(1, "b", "");
    let replica = &fleet.replicas[1];
    let export = |name| {
        replica.view().export_bundle(
            replica.store(),
            &fleet.select_boards(name),
            None,
            &Default::default(),
            fleet.now,
        )
    };
    assert_eq!(export("ab"), Err(BundleError::BoardNotReady(fleet.boards[&'b'])));
    assert_eq!(export("ac"), Err(BundleError::BoardNotReplicated(fleet.boards[&'c'])));
}

#[test]
fn no_prefix_of_a_bundle_decodes_and_no_changed_byte_panics() {
    let mut fleet = Fleet::new(&["*", "ab", "ab"]);
    fleet.add(1, "ab");
    let (bundle, view) = (fleet.export_bundle(1, "ab"), fleet.replicas[2].view());
    for index in 0..bundle.len() {
        assert!(BundleImport::decode(&bundle[..index], &view, fleet.now).is_err(), "length {index}");
        let mut changed = bundle.clone();
        changed[index] ^= 0x41;
        let _ = BundleImport::decode(&changed, &view, fleet.now);
    }
}

#[test]
fn a_bundle_completes_the_only_join_of_a_tablet_whose_board_has_an_unarchived_head() {
    let mut fleet = Fleet::new(&["*", "a", "b"]);
    fleet.change_replica_set(1, "b", "a");
    let spare = fleet.add_device("b");
    fleet.add_archived(2, "b");
    fleet.add(0, "b");
    for device in [1, spare] {
        assert_eq!(fleet.carry_bundle(0, "ab", device).updated_boards, fleet.select_boards("b"));
        assert_eq!(fleet.get_count(device, 'b'), Some(2));
    }
}

#[test]
fn bundles_keep_a_gateway_joining_boards_beyond_the_retention_period() {
    let mut fleet = Fleet::new(&["*", "a", "b", ""]);
    (0..8).for_each(|_| fleet.pass_day());
    fleet.add_archived(2, "b");
    fleet.change_replica_set(1, "b", "");
    fleet.carry_bundle(0, "", 3);
    fleet.run_meeting(1, 3, true);
    let request = fleet.export_bundle(3, "");
    let needed = BundleImport::decode(&request, &fleet.replicas[0].view(), fleet.now).unwrap().needed_boards;
    assert_eq!(needed, fleet.select_boards("ab"));
    fleet.carry_bundle(0, "ab", 3);
    fleet.run_meeting(1, 3, true);
    assert_eq!(fleet.get_counts(1, "ab"), [Some(0), Some(1)]);
}

#[test]
fn a_tablet_requests_and_carries_the_snapshot_of_a_crew_mates_join() {
    let mut fleet = Fleet::new(&["*", "a", "b"]);
    let spare = fleet.add_device("b");
    fleet.add_archived(2, "b");
    fleet.run_meeting(spare, 1, true);
    let request = fleet.export_bundle(1, "");
    let needed = BundleImport::decode(&request, &fleet.replicas[0].view(), fleet.now).unwrap().needed_boards;
    assert_eq!(needed, fleet.select_boards("ab"));
    fleet.carry_bundle(0, "ab", 1);
    fleet.run_meeting(spare, 1, true);
    assert_eq!(fleet.get_count(spare, 'b'), Some(1));
}

#[test]
fn the_first_reply_returns_the_archived_entries_of_a_restored_tablet() {
    let mut fleet = Fleet::new(&["*", "a"]);
    let backup: MemoryStore = fleet.replicas[1].store().clone();
    fleet.add_archived(1, "a");
    fleet.replicas[1] = fleet.open_replica(1, false, backup);
    for expected_count in [1, 0] {
        let reply = fleet.request_reply(1, "a");
        assert_eq!(fleet.count_exported_entries(0), 0, "only the reply has the entry");
        assert_eq!(fleet.import_bundle(1, &reply).stored_count, expected_count);
    }
}

#[test]
fn the_bundles_of_a_relay_return_the_entries_of_a_restored_tablet() {
    for replica_set in ["a", ""] {
        let mut fleet = Fleet::new(&["*", "a", replica_set]);
        fleet.meet_all();
        let backup: MemoryStore = fleet.replicas[1].store().clone();
        fleet.add_archived(1, "a");
        fleet.replicas[1] = fleet.open_replica(1, false, backup);
        for _ in 0..2 {
            fleet.carry_bundle(2, "", 0);
            fleet.carry_bundle(0, "a", 2);
            (0..2).for_each(|_| _ = fleet.run_meeting(1, 2, true));
        }
        fleet.carry_bundle(1, "", 0);
        assert_eq!(fleet.carry_bundle(0, "", 1).stored_count, 0, "relay with boards {replica_set:?}");
    }
}

#[test]
fn bundles_refill_a_restored_archive_from_an_author_or_its_relay() {
    for camp in [1, 2] {
        let mut fleet = Fleet::new(&["*", "a", "b"]);
        let backup: MemoryStore = fleet.replicas[0].store().clone();
        fleet.add_archived(1, "a");
        fleet.replicas[0] = fleet.open_replica(0, true, backup);
        fleet.add(1, "a");
        for _ in 0..3 {
            (0..2).for_each(|_| _ = fleet.run_meeting(1, 2, true));
            fleet.carry_bundle(camp, "", 0);
            fleet.carry_bundle(0, "ab", camp);
        }
        assert_eq!(
            (fleet.get_count(0, 'a'), fleet.count_exported_entries(camp)),
            (Some(2), 0),
            "camp {camp}"
        );
    }
}

#[test]
fn bundles_refill_one_archive_from_another() {
    let mut fleet = Fleet::new(&["*", "*", "a"]);
    fleet.add_archived(2, "a");
    for _ in 0..2 {
        fleet.carry_bundle(0, "", 1);
        fleet.carry_bundle(1, "", 0);
    }
    assert_eq!((fleet.get_count(1, 'a'), fleet.count_exported_entries(0)), (Some(1), 0));
}

#[test]
fn bundles_confirm_the_second_copy_of_an_archives_entry_and_renew_it_after_a_restore() {
    let mut fleet = Fleet::new(&["*", "a", "b"]);
    let backup: MemoryStore = fleet.replicas[1].store().clone();
    let dot = fleet.add(0, "b");
    fleet.carry_bundle(0, "", 1);
    fleet.carry_bundle(1, "", 0);
    assert_eq!(fleet.replicas[0].view().get_transaction_state(dot), Some(TransactionState::Archived));
    fleet.replicas[1] = fleet.open_replica(1, false, backup);
    fleet.set_relay_budget(1, 0);
    fleet.pass_day();
    for expected_count in [1, 0] {
        let reply = fleet.request_reply(1, "a");
        let import = BundleImport::decode(&reply, &fleet.replicas[1].view(), fleet.now).unwrap();
        assert_eq!(import.contents.transaction_count, expected_count);
        assert_eq!(fleet.import_bundle(1, &reply).refused_count, 0);
    }
    assert_eq!(fleet.count_exported_entries(0), 0);
}

#[test]
fn only_another_devices_bundle_confirms_the_name_of_a_board() {
    let mut fleet = Fleet::new(&["*"]);
    let creator = fleet.add_device("n");
    fleet.carry_bundle(creator, "", creator);
    fleet.carry_bundle(creator, "", 0);
    assert_eq!(fleet.get_status(creator).unshared_board_count, 1);
    fleet.carry_bundle(0, "", creator);
    assert_eq!(fleet.get_status(creator).unshared_board_count, 0);
}

#[test]
fn a_bundle_may_lack_a_board_only_while_no_other_device_has_written_on_it() {
    let mut fleet = Fleet::new(&["*", "a", "ab"]);
    let creator = fleet.add_device("an");
    fleet.run_meeting(creator, 0, false);
    fleet.restart(creator);
    fleet.add(creator, "n");
    fleet.add_archived(1, "a");
    assert_eq!(fleet.carry_bundle(0, "a", creator).updated_boards, fleet.select_boards("a"));
    assert_eq!(fleet.get_counts(creator, "an"), [Some(1), Some(1)]);

    fleet.change_replica_set(1, "n", "");
    fleet.run_meeting(1, 0, false);
    fleet.add_archived(1, "an");
    assert_eq!(fleet.carry_bundle(0, "a", creator).missing_boards, fleet.select_boards("n"));
    assert_eq!(fleet.get_counts(creator, "an"), [Some(1), Some(1)]);
}
