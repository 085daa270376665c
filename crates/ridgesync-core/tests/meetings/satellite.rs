//! Catch-ups from an archive on slow links: interrupted, many at once, and by a crew.

use ridgesync_core::store::StoreReader;
use ridgesync_core::{DeviceId, Hub, ProtocolPath, Replica, ReplicaConfig, SessionConfig, Work};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const AUTHOR: usize = 1;
const TABLETS: [usize; 3] = [2, 3, 4];

/// The archive has 2,100 entries on A and 100 each on B and C that `TABLETS` lack: about 100 kB on the link.
fn create_backlog(replica_sets: [&str; 3]) -> Network {
    let mut fleet = Fleet::new(&[&["*", "ABCXY"], &replica_sets[..], &["XY"]].concat());
    fleet.tuning.min_transfer_gain_bits = 0;
    for index in 0..2_300 {
        let board = ['B', 'C'].get(index % 23).unwrap_or(&'A');
        fleet.create_large_item(AUTHOR, *board, &index.to_string(), 1, 60);
    }
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    for tablet in TABLETS {
        let config = ReplicaConfig::new(DeviceId(tablet as u32), false, 0);
        let config = ReplicaConfig { min_coalesced_count: Some(16), ..config };
        fleet.replicas[tablet] = Replica::open(config, fleet.replicas[tablet].store().clone()).unwrap();
    }
    fleet.restart(ARCHIVE);
    Network::new(fleet, ARCHIVE)
}

/// Makes the archive write `count` repair entries on X and Y that no other device receives.
fn create_repairs(fleet: &mut Fleet, count: usize) {
    let (source, destination, editor) = (fleet.boards[&'X'], fleet.boards[&'Y'], 5);
    let items: Vec<String> = (0..count).map(|index| format!("task-{index}")).collect();
    items.iter().for_each(|item| fleet.create_large_item(ARCHIVE, 'X', item, 1, 500));
    fleet.run_meeting(editor, ARCHIVE, false);
    for item in &items {
        fleet.commit(ARCHIVE, json!([{"op": "move", "board": source, "item": item, "to": destination}]));
    }
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    for item in &items {
        let fields = &fleet.describe_large_item('X', item, 1, 500)["fields"];
        let dot =
            fleet.commit(editor, json!([{"op": "set", "board": source, "item": item, "fields": fields}]));
        fleet.copy_entry(dot, editor, ARCHIVE);
    }
    assert_eq!(count_unarchived(fleet), count as u64);
}

fn count_unarchived(fleet: &Fleet) -> u64 {
    let view = fleet.replicas[ARCHIVE].view();
    view.visible_cut().difference(view.archived_cut()).count_dots()
}

fn assert_current(fleet: &Fleet, tablet: usize, boards: &str) {
    boards
        .chars()
        .for_each(|board| assert_eq!(fleet.hash_board(tablet, board), fleet.hash_board(ARCHIVE, board)));
}

fn interrupt_meeting(network: &mut Network, tablet: usize, byte_count: usize) {
    network.interrupt_meeting([tablet, ARCHIVE], byte_count);
}

#[test]
fn a_coalesced_step_resumes_after_a_restart_of_the_archive_and_further_writes() {
    let mut network = create_backlog(["A"; 3]);
    let whole_bytes = network.meet_archive(2);
    interrupt_meeting(&mut network, 3, whole_bytes * 3 / 4);
    network.restart_archive();
    network.fleet.add(3, "A");
    network.fleet.add(ARCHIVE, "A");
    let resumed_bytes = network.meet_archive(3);
    assert!(resumed_bytes < whole_bytes / 4 + 10_000, "{resumed_bytes} of {whole_bytes}");
    assert_eq!(network.fleet.get_count(3, 'A'), Some(2));
    assert_current(&network.fleet, 3, "A");
}

#[test]
fn an_interrupted_coalesced_step_that_cannot_resume_is_replaced() {
    let changes: [fn(&mut Network); 3] = [
        |network| network.hubs[3] = Hub::default(),
        |network| _ = network.fleet.run_meeting(3, AUTHOR, false),
        |network| {
            // A copy of the tablet replaces the stored response by a later one.
            let hub = std::mem::take(&mut network.hubs[3]);
            network.fleet.add(ARCHIVE, "A");
            interrupt_meeting(network, 3, 2_000);
            network.hubs[3] = hub;
        },
    ];
    for change in changes {
        let mut network = create_backlog(["A"; 3]);
        interrupt_meeting(&mut network, 3, 30_000);
        change(&mut network);
        network.meet_archive(3);
        assert_current(&network.fleet, 3, "A");
    }
}

#[test]
fn windows_of_about_one_frame_complete_a_catch_up() {
    for window_bytes in [7_000, 12_000] {
        let mut network = create_backlog(["A"; 3]);
        (0..30).for_each(|_| interrupt_meeting(&mut network, 3, window_bytes));
        assert_current(&network.fleet, 3, "A");
    }
}

#[test]
fn repairs_are_archived_early_in_a_catch_up_and_outlive_the_archive() {
    let mut network = create_backlog(["AY"; 3]);
    create_repairs(&mut network.fleet, 10);
    let expected_cut = network.fleet.replicas[ARCHIVE].view().visible_cut().clone();
    interrupt_meeting(&mut network, 2, 20_000);
    let fleet = &mut network.fleet;
    assert_eq!(count_unarchived(fleet), 0);

    fleet.run_meeting(2, ARCHIVE, false);
    fleet.compact(2);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, Default::default());
    fleet.meet_all();
    assert!(expected_cut.is_subset(fleet.replicas[ARCHIVE].view().visible_cut()));
}

#[test]
fn an_interrupted_catch_up_takes_only_one_share_of_a_backlog_on_other_boards() {
    let mut network = create_backlog(["A"; 3]);
    network.fleet.restart(2);
    create_repairs(&mut network.fleet, 80);
    (0..3).for_each(|_| interrupt_meeting(&mut network, 2, 20_000));
    assert_eq!(count_unarchived(&network.fleet), 80 - 8);
}

#[test]
fn a_backlog_of_repairs_fills_only_the_first_of_several_short_meetings() {
    let mut network = create_backlog(["AY"; 3]);
    network.fleet.restart(2);
    // The view of this meeting adds nothing to the later ones.
    network.meet_archive(2);
    (2_300..4_600).for_each(|index| network.fleet.create_large_item(AUTHOR, 'A', &index.to_string(), 1, 60));
    network.fleet.run_meeting(AUTHOR, ARCHIVE, false);
    create_repairs(&mut network.fleet, 400);
    interrupt_meeting(&mut network, 2, 20_000);
    let unarchived_count = count_unarchived(&network.fleet);
    assert!((200..400).contains(&unarchived_count), "unarchived_count {unarchived_count}");
    for _ in 0..3 {
        let count_visible = |network: &Network| network.fleet.replicas[2].view().visible_cut().count_dots();
        let visible_count = count_visible(&network);
        interrupt_meeting(&mut network, 2, 20_000);
        assert!(count_visible(&network) > visible_count);
        assert_eq!(count_unarchived(&network.fleet), unarchived_count);
    }
    network.meet_archive(2);
    assert_current(&network.fleet, 2, "AY");
}

#[test]
fn simultaneous_catch_ups_divide_a_backlog_of_repairs_and_write_none() {
    let mut network = create_backlog(["AY"; 3]);
    create_repairs(&mut network.fleet, 600);
    network.restart_archive();
    TABLETS.into_iter().for_each(|tablet| network.dial_archive(tablet));
    network.run_until(400, |network| count_unarchived(&network.fleet) <= 48);
    // A repair has 300 bytes of random letters.
    let byte_counts = Vec::from_iter(network.links.iter().map(|link| link.byte_count));
    assert!(byte_counts.iter().all(|count| *count < 600 * 400 / 3), "{byte_counts:?}");
    network.run_until(400, |network| network.links.iter().all(|link| link.get_dialer_progress().is_current));
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::RepairsDeferred), 0);
    for tablet in TABLETS {
        assert_current(&network.fleet, tablet, "AY");
        assert_eq!(network.fleet.get_status(tablet).repair_count, 0);
    }
}

#[test]
fn a_share_of_repairs_counts_only_after_the_shares_before_it() {
    let mut network = create_backlog(["A"; 3]);
    network.fleet.restart(2);
    create_repairs(&mut network.fleet, 60);
    TABLETS.into_iter().for_each(|tablet| network.dial_archive(tablet));
    network.run_until(400, |network| network.links.iter().all(|link| link.byte_count > 1_000));
    network.links.remove(0);
    network.run_until(400, |network| network.links.iter().all(|link| link.byte_count > 20_000));
    assert_eq!(count_unarchived(&network.fleet), 60);
    network.links.clear();
    interrupt_meeting(&mut network, 2, 20_000);
    assert_eq!(count_unarchived(&network.fleet), 60 - 3 * 8);
}

#[test]
fn the_share_of_a_stalled_link_goes_to_another_tablet() {
    let mut network = create_backlog(["AY"; 3]);
    create_repairs(&mut network.fleet, 200);
    network.dial_archive(2);
    network.run_until(400, |network| network.links[0].count_written_bytes() > 10_000);
    network.links[0].is_stalled = true;
    network.dial_archive(3);
    network.run_until(400, |network| count_unarchived(&network.fleet) <= 48);
    let elapsed_ms = network.fleet.now.monotonic_ms;
    assert!(elapsed_ms < 8_000, "elapsed_ms {elapsed_ms}");
}

#[test]
fn a_response_ends_at_the_view_before_a_later_backlog() {
    let mut network = create_backlog(["AY"; 3]);
    network.fleet.now.wall_s += 100;
    network.dial_archive(2);
    network.links[0].allow_listener_work(None);
    network.run_for(1_000);
    let expected_time_s = network.fleet.now.wall_s;
    network.fleet.now.wall_s += 100;
    let expected_cut = network.fleet.replicas[ARCHIVE].view().visible_cut().clone();
    create_repairs(&mut network.fleet, 200);
    network.links[0].allow_listener_work(Some(Work::RelayData));
    network.run_until(400, |network| network.links[0].get_dialer_progress().is_current);
    assert_eq!(*network.fleet.replicas[2].view().visible_cut(), expected_cut);
    assert_eq!(network.fleet.get_status(2).current_as_of_s, Some(expected_time_s));
    let expected = network.fleet.hash_board(ARCHIVE, 'Y');
    network.run_until(400, |network| network.fleet.hash_board(2, 'Y') == expected);
    assert_eq!(network.fleet.get_status(2).repair_count, 0);
}

#[test]
fn relay_data_omits_the_repairs_that_were_archived_during_the_catch_up() {
    let mut network = Network { relay: true, ..create_backlog(["A"; 3]) };
    network.configure = |config| SessionConfig { is_metered: true, ..config };
    create_repairs(&mut network.fleet, 200);
    let repairs = network.fleet.replicas[ARCHIVE].view().find_unarchived_own_dots();
    network.dial_archive(2);
    network.run_until(400, |network| network.links[0].byte_count > 20_000);
    network.fleet.run_meeting(5, ARCHIVE, false);
    network.complete_meetings();
    let (store, mut whole_count) = (network.fleet.replicas[2].store(), 0);
    store.scan_dots(&repairs, &mut |entry| whole_count += u32::from(entry.is_whole())).unwrap();
    assert_eq!(whole_count, 8);
}

#[test]
fn a_transfer_with_an_entry_that_the_tablet_has_committed_since_its_request_is_applied() {
    let mut network = create_backlog(["A"; 3]);
    network.dial_archive(2);
    network.links[0].allow_listener_work(None);
    network.run_for(500);
    let dot = network.fleet.add(2, "A");
    network.fleet.copy_entry(dot, 2, ARCHIVE);
    network.links[0].allow_listener_work(Some(Work::RelayData));
    network.run_until(400, |network| network.links[0].byte_count > 50_000);
    // The rest of the transfer starts from the cut with that entry.
    network.restart_archive();
    network.meet_archive(2);
    let paths = [ProtocolPath::TransferStarted, ProtocolPath::TransferResumed];
    assert_eq!(paths.map(|path| network.hubs[ARCHIVE].get_path_count(path)), [0, 1]);
    assert_eq!(network.fleet.get_count(2, 'A'), Some(1));
    assert_current(&network.fleet, 2, "A");
}

#[test]
fn a_forwarded_transfer_does_not_repeat_what_a_mate_has_committed_since_the_request() {
    let mut network = create_backlog(["A", "AB", "A"]);
    network.connect([2, 3], 1);
    network.run_until(400, |network| network.links[0].get_dialer_progress().is_complete);
    [2, 3].into_iter().for_each(|tablet| network.dial_archive(tablet));
    network.links[1].allow_listener_work(None);
    network.run_for(700);
    let dot = network.fleet.add(3, "AB");
    network.run_for(100);
    network.fleet.copy_entry(dot, 3, ARCHIVE);
    network.links[1].allow_listener_work(Some(Work::RelayData));
    network.complete_meetings();
    assert_eq!(network.hubs[2].get_path_count(ProtocolPath::TransferForwarded), 1);
    assert_eq!(['A', 'B'].map(|board| network.fleet.get_count(3, board)), [Some(1); 2]);
    assert_current(&network.fleet, 3, "AB");
}

#[test]
fn a_crew_downloads_its_boards_in_one_response() {
    for has_offline_mate in [false, true] {
        run_crew_catch_up(has_offline_mate);
    }
}

fn run_crew_catch_up(has_offline_mate: bool) {
    let replica_sets = ["AX", "AB", "AC"];
    let mut network = create_backlog(replica_sets);
    [(2, "A"), (2, "X"), (3, "A"), (4, "C")]
        .into_iter()
        .for_each(|(tablet, board)| _ = network.fleet.add(tablet, board));
    if has_offline_mate {
        network.connect([2, 5], 1);
    }
    [[2, 3], [2, 4], [3, 4]].into_iter().for_each(|devices| network.connect(devices, 1));
    network.run_until(400, |network| network.links.iter().all(|link| link.get_dialer_progress().is_complete));
    TABLETS.into_iter().for_each(|tablet| network.dial_archive(tablet));
    let links = network.complete_meetings().split_off(3 + usize::from(has_offline_mate));
    let counts: Vec<u64> = links.iter().map(|link| link.get_dialer_progress().entries_received).collect();
    assert_eq!((links[0].get_dialer_progress().expected_entries, &counts[1..]), (counts[0], &[0, 0][..]));
    let mut logged_count = 0;
    let follower = &network.fleet.replicas[3];
    follower.store().scan_dots(follower.view().visible_cut(), &mut |_| logged_count += 1).unwrap();
    assert!(logged_count < 200, "logged_count {logged_count}");
    TABLETS
        .into_iter()
        .zip(replica_sets)
        .for_each(|(tablet, boards)| assert_current(&network.fleet, tablet, boards));
    if has_offline_mate {
        network.fleet.run_meeting(5, 2, true);
        assert_current(&network.fleet, 5, "X");
    }
}

#[test]
fn a_tablet_waits_for_a_busy_archive_beyond_the_silence_timeout() {
    let mut network = create_backlog(["A"; 3]);
    network.dial_archive(2);
    network.links[0].queued_until_ms = 120_000;
    network.complete_meetings();
    assert!(network.fleet.now.monotonic_ms > 120_000);
    assert_current(&network.fleet, 2, "A");
}

#[test]
fn a_live_edit_of_the_archive_starts_no_round_when_it_becomes_archived() {
    let mut network = Network::new(Fleet::new(&["*", "A"]), ARCHIVE);
    network.dial_archive(AUTHOR);
    let run_for_60_s = |network: &mut Network| {
        let (end_ms, byte_count) = (network.fleet.now.monotonic_ms + 60_000, network.links[0].byte_count);
        network.run_until(400, |network| network.fleet.now.monotonic_ms >= end_ms);
        network.links[0].byte_count - byte_count
    };
    let [_, idle_bytes] = [(); 2].map(|()| run_for_60_s(&mut network));
    let dot = network.fleet.add(ARCHIVE, "A");
    let edit_bytes = run_for_60_s(&mut network) - idle_bytes;
    assert!(network.fleet.replicas[AUTHOR].view().archived_cut().contains(dot));
    assert!(edit_bytes < 100, "the edit took {edit_bytes} bytes");
}

#[test]
fn a_join_from_a_holder_does_not_wait_for_another_sessions_catch_up() {
    let (mut network, [joiner, ..], holder) = (create_backlog(["A"; 3]), TABLETS, 5);
    // The default threshold leaves this catch-up uncoalesced, so it has several steps.
    network.fleet.restart(joiner);
    network.fleet.run_meeting(holder, ARCHIVE, false);
    let cut = network.fleet.replicas[joiner].view().visible_cut().clone();
    network.dial_archive(joiner);
    network.run_until(400, |network| *network.fleet.replicas[joiner].view().visible_cut() != cut);
    assert!(!network.links[0].get_dialer_progress().is_current);
    network.fleet.change_replica_set(joiner, "X", "");
    network.fleet.run_meeting(joiner, holder, false);
    assert_eq!(network.fleet.get_count(joiner, 'X'), Some(0));
}
