//! When an archived transaction is due at a tablet that never meets an archive.
//!
//! Device a is the archive, b a relay without board x, and c a tablet with x.

use ridgesync_core::{Dot, DotSet, MissingTransactions};
use serde_json::Value;

use super::script::{Script, build_meeting, build_write, get_dot};
use crate::history::Disk;

const ARCHIVE: usize = 0;
const RELAY: usize = 1;
const TABLET: usize = 2;

/// The archive's write on x at 1 s, and meetings of the relay at intervals of 50 s from 100 s on: `a` with the archive
/// on `link`, and `c` with the tablet on Wi-Fi.
fn script_chain(link: &str, peers: &str) -> Script {
    let build_visit = |(index, peer): (u32, char)| match peer {
        'a' => build_meeting(100 + index * 50, 40, link, ["b", "a"]),
        _ => build_meeting(100 + index * 50, 40, "wifi", ["b", "c"]),
    };
    let events: Vec<Value> =
        [build_write(1, "a", &["x"])].into_iter().chain((0..).zip(peers.chars()).map(build_visit)).collect();
    let mut script = Script::new(&events);
    script.scenario.devices[ARCHIVE].archive = true;
    script.commit(0);
    script
}

#[test]
fn an_uplink_delays_an_archived_transaction_by_one_round_trip() {
    for (link, peers, expected) in
        [("wifi", "ac", 1), ("<slow>", "ac", 0), ("<slow>", "aca", 0), ("<slow>", "cac", 1)]
    {
        assert_eq!(script_chain(link, peers).count_undelivered(), expected, "link {link}, peers {peers}");
    }
}

#[test]
fn a_declared_link_is_metered_and_a_courier_takes_everything() {
    let mut script = script_chain("wifi", "ac");
    script.scenario.links[0].metered = true;
    assert_eq!(script.count_undelivered(), 0);
    let mut script = script_chain("<slow>", "ac");
    script.scenario.devices[RELAY].courier = true;
    assert_eq!(script.count_undelivered(), 1);
}

#[test]
fn an_uplink_carries_unarchived_transactions_and_the_receivers_own_boards_at_once() {
    let mut script = Script::new(&[
        build_write(1, "a", &["x"]),
        build_meeting(100, 40, "<slow>", ["b", "a"]),
        build_meeting(200, 40, "<slow>", ["b", "c"]),
    ]);
    script.commit(0);
    assert_eq!(script.count_undelivered(), 1);
    let mut script =
        Script::new(&[build_write(1, "a", &["x"]), build_meeting(100, 40, "<slow>", ["c", "a"])]);
    script.scenario.devices[ARCHIVE].archive = true;
    script.commit(0);
    assert_eq!(script.count_undelivered(), 1);
}

#[test]
fn expiry_a_small_budget_and_a_new_disk_each_cost_one_round_trip() {
    let expire = |script: &mut Script| script.recorders[RELAY].record_retention(60);
    let limit_budget = |script: &mut Script| script.scenario.devices[RELAY].relay_budget_bytes = Some(400);
    for (peers, expected) in [("ac", 0), ("cac", 1)] {
        let mut script = script_chain("wifi", peers);
        expire(&mut script);
        assert_eq!(script.count_undelivered(), expected, "expiry, peers {peers}");
    }
    // The budget holds the boards, but not four times the history.
    for (peers, expected) in [("ac", 0), ("cac", 2)] {
        let mut events = vec![
            build_write(1, "a", &["x"]),
            build_write(2, "a", &["x"]),
            build_meeting(10, 40, "wifi", ["b", "a"]),
        ];
        let visits = (0..)
            .zip(peers.chars())
            .map(|(index, peer)| build_meeting(100 + index * 50, 40, "wifi", ["b", &peer.to_string()]));
        events.extend(visits);
        let mut script = Script::new(&events);
        script.scenario.devices[ARCHIVE].archive = true;
        [0, 1].iter().for_each(|&event| _ = script.commit(event));
        limit_budget(&mut script);
        assert_eq!(script.count_undelivered(), expected, "budget, peers {peers}");
    }
    for (peers, expected) in [("cac", 0), ("cacac", 1)] {
        let mut script = script_chain("<slow>", peers);
        script.recorders[RELAY].record_restart(145.0, Disk::Wiped, &[], &DotSet::new());
        assert_eq!(script.count_undelivered(), expected, "new disk, peers {peers}");
    }
}

#[test]
fn an_answer_is_not_due_after_a_completed_join_or_at_a_relay_without_room() {
    for (is_completed, expected) in [(false, 1), (true, 0)] {
        let mut script = script_chain("<slow>", "cac");
        script.recorders[TABLET].record_join(145.0, 1);
        if is_completed {
            script.recorders[TABLET].record_change(146.0, &[], &[1], &[], &DotSet::new());
        }
        assert_eq!(script.count_undelivered(), expected, "is_completed {is_completed}");
    }
    let mut script = script_chain("<slow>", "cac");
    script.scenario.devices[RELAY].relay_budget_bytes = Some(100);
    assert_eq!(script.count_undelivered(), 0);
}

#[test]
fn a_delivery_after_the_meeting_in_which_it_was_due_is_late() {
    for (shown_at, expected) in [(239.0, 0), (251.0, 1)] {
        let mut script = script_chain("<slow>", "cacc");
        script.show(TABLET, shown_at, &[get_dot(ARCHIVE as u32, 0)]);
        assert_eq!(script.check().ending.late.unwrap().count, expected, "shown_at {shown_at}");
    }
}

#[test]
fn a_holder_of_all_of_a_tablets_boards_answers_it_on_an_uplink() {
    for (has_all_boards, expected) in [(false, 0), (true, 1)] {
        let events = [build_write(1, "a", &["z"]), build_meeting(100, 40, "<slow>", ["b", "c"])];
        let mut script = Script::new(&events);
        script.scenario.devices[ARCHIVE].archive = true;
        script.scenario.boards[0].holders = if has_all_boards { vec![] } else { vec![TABLET] };
        script.scenario.devices[RELAY].relay_budget_bytes = Some(0);
        let dot = script.commit(0);
        script.show(RELAY, 2.0, &[dot]);
        assert_eq!(script.count_undelivered(), expected, "has_all_boards {has_all_boards}");
    }
}

/// The tablet's write reaches the archive, which tells the relay and lets it expire. The archive loses it at 90 s, and `peers` follow.
fn script_archive_loss(peers: &str) -> (Script, Dot) {
    let visits = (0..)
        .zip(peers.chars())
        .map(|(index, peer)| build_meeting(100 + index * 50, 40, "wifi", ["b", &peer.to_string()]));
    let mut script = Script::new(
        &[build_write(1, "c", &["x"]), build_meeting(10, 40, "wifi", ["b", "a"])]
            .into_iter()
            .chain(visits)
            .collect::<Vec<_>>(),
    );
    script.scenario.devices[ARCHIVE].archive = true;
    script.recorders[ARCHIVE].record_retention(60);
    script.recorders[ARCHIVE].record_backup(0.5);
    let dot = script.commit(0);
    script.show(ARCHIVE, 2.0, &[dot]);
    script.recorders[ARCHIVE].record_restart(90.0, Disk::Restored, &[0, 1, 2], &DotSet::new());
    (script, dot)
}

#[test]
fn an_archive_refills_from_the_authors_in_one_round_trip() {
    for (peers, expected) in [("ca", 0), ("aca", 1)] {
        assert_eq!(script_archive_loss(peers).0.count_undelivered(), expected, "peers {peers}");
    }
}

#[test]
fn an_archive_cannot_request_what_none_of_its_peers_knows_to_be_archived() {
    let (mut script, _) = script_archive_loss("aca");
    script.recorders[RELAY].record_restart(95.0, Disk::Wiped, &[], &DotSet::new());
    assert_eq!(script.count_undelivered(), 0);
}

#[test]
fn news_of_a_write_off_voids_the_answer_that_brings_it() {
    for (peers, expected) in [("cac", 0), ("caccac", 1)] {
        let (mut script, unknown) = (script_chain("<slow>", peers), get_dot(9, 0));
        script.recorders[ARCHIVE]
            .record_write_off(50.0, &MissingTransactions { first: unknown, last: unknown });
        assert_eq!(script.count_undelivered(), expected, "peers {peers}");
    }
}

#[test]
fn an_archive_may_write_off_only_what_meetings_could_not_bring() {
    let wrong = "Saved: a at 500 s: named 200000000-1 (written off, by c at 1 s) as missing, although meetings could bring it";
    for (peers, expected) in [("ca", vec![]), ("aca", vec![wrong])] {
        let (mut script, dot) = script_archive_loss(peers);
        script.recorders[ARCHIVE].record_write_off(500.0, &MissingTransactions { first: dot, last: dot });
        let report = script.check();
        assert_eq!(report.violations.iter().map(ToString::to_string).collect::<Vec<_>>(), expected);
        assert_eq!((report.totals.written_off_count, report.totals.repair_count), (1, 0));
    }
}

/// The archive a has lost c's write and 20 of its own. The relay b may have filled its budget with those from other holders.
#[test]
fn a_refill_is_due_only_if_the_relay_has_room_for_all_that_the_archive_requests() {
    for (budget_bytes, expected) in [(1_000, 0), (4_000, 1)] {
        let writes =
            [build_write(1, "c", &["x"])].into_iter().chain((0..20).map(|_| build_write(3, "a", &["y"])));
        let visits = [(10, "a"), (100, "a"), (150, "c"), (200, "a")];
        let visits = visits.map(|(at, peer)| build_meeting(at, 40, "wifi", ["b", peer]));
        let mut script = Script::new(&Vec::from_iter(writes.chain(visits)));
        script.scenario.devices[ARCHIVE].archive = true;
        script.scenario.devices[RELAY].relay_budget_bytes = Some(budget_bytes);
        script.recorders[ARCHIVE].record_backup(0.5);
        let dot = script.commit(0);
        script.show(ARCHIVE, 2.0, &[dot]);
        (1..=20).for_each(|event| _ = script.commit(event));
        script.recorders[ARCHIVE].record_restart(90.0, Disk::Restored, &[0, 1, 2], &DotSet::new());
        script.recorders[ARCHIVE].record_write_off(500.0, &MissingTransactions { first: dot, last: dot });
        assert_eq!(script.list_violated_promises().len(), expected, "budget_bytes {budget_bytes}");
    }
}
