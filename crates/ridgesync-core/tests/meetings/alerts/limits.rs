//! The bounds on size, rate, number and age, and revoked senders.

use ridgesync_core::{MAX_ALERT_TEXT_LENGTH, RequestOutcome};

use super::{ARCHIVE, CREW, SENDER};
use crate::fleet::Fleet;

const DAY_S: u64 = 86_400;

#[test]
fn an_invalid_alert_is_refused_and_changes_nothing() {
    let mut fleet = Fleet::new(&["*", "A", "B"]);
    let longest = "x".repeat(MAX_ALERT_TEXT_LENGTH);
    assert_eq!(fleet.replicas[SENDER].resolve_request("cancelled").unwrap(), RequestOutcome::Cancelled);
    fleet.replicas[SENDER].create_board_once("C", Some("board")).unwrap();
    for (boards, text, request_id, expected) in [
        ("A", &*format!("{longest}x"), None, "limit_exceeded"),
        ("A", " \n", None, "invalid_request"),
        ("", "text", None, "invalid_request"),
        ("AB", "text", None, "board_not_replicated"),
        ("A", "text", Some(""), "invalid_request"),
        ("A", "text", Some("board"), "invalid_request"),
        ("A", "text", Some("cancelled"), "request_cancelled"),
    ] {
        assert_eq!(fleet.try_send_alert(SENDER, boards, text, request_id).unwrap_err().code(), expected);
    }
    assert_eq!(fleet.list_alerts(SENDER), []);
    fleet.change_replica_set(SENDER, "B", "");
    fleet.send_alert(SENDER, "AB", &longest);
}

#[test]
fn the_rate_limit_survives_a_restart_and_ignores_the_wall_clock() {
    let mut fleet = Fleet::new(&["*", "A"]);
    let first = fleet.try_send_alert(SENDER, "A", "first", Some("1")).unwrap();
    fleet.send_many_alerts(SENDER, "A", 999);
    fleet.restart(SENDER);
    fleet.pass_day();
    let error = fleet.try_send_alert(SENDER, "A", "excess", None).unwrap_err();
    assert!(error.code() == "limit_exceeded" && error.to_string().ends_with("retry in 5 s"), "{error}");
    assert_eq!(fleet.try_send_alert(SENDER, "A", "first", Some("1")).unwrap(), first);
    fleet.run_clocks(5);
    fleet.send_alert(SENDER, "A", "next");
    assert!(fleet.try_send_alert(SENDER, "A", "excess", None).is_err());
}

#[test]
fn a_flooding_sender_displaces_only_its_own_alerts() {
    let mut fleet = Fleet::new(&["*", "A", "A"]);
    let id = fleet.send_alert(ARCHIVE, "A", "Evacuate");
    for round in 0..5 {
        fleet.run_clocks(5_000);
        fleet.send_many_alerts(SENDER, "A", 1_000);
        if round == 1 {
            fleet.run_clocks(5_000);
            fleet.send_many_alerts(SENDER, "A", 48);
            let error = fleet.try_send_alert(SENDER, "A", "excess", None).unwrap_err();
            assert!(error.to_string().contains("that no archive has 2049"), "{error}");
        }
        if round > 0 {
            [SENDER, CREW].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, true));
        }
    }
    let latest = fleet.list_alerts(SENDER).pop().unwrap().id;
    assert!((3_800..=4_096).contains(&fleet.list_alerts(CREW).len()));
    assert!([id, latest].iter().all(|id| fleet.find_alert(CREW, *id).is_some()));
    assert_eq!(fleet.list_alerts(ARCHIVE).len(), 5_049);
}

#[test]
fn a_relayed_alert_that_was_evicted_returns_after_a_join() {
    for crew_boards in ["A", "AB"] {
        let mut fleet = Fleet::new(&["*", "BZ", crew_boards, "Z", "Z"]);
        let id = fleet.send_alert(SENDER, "B", "Evacuate");
        [SENDER, CREW].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, true));
        fleet.change_replica_set(CREW, "", "B");
        for sender in [SENDER, 3, 4, SENDER, 3] {
            fleet.run_clocks(5_000);
            (0..900).for_each(|_| _ = fleet.send_alert(sender, "Z", "Check"));
            fleet.run_meeting(CREW, sender, true);
        }
        fleet.change_replica_set(CREW, "B", "");
        assert_eq!(fleet.find_alert(CREW, id), None, "the alert was not evicted");
        fleet.run_meeting(CREW, ARCHIVE, false);
        assert!(fleet.find_alert(CREW, id).is_some(), "a tablet that had {crew_boards} lacks the alert");
    }
}

#[test]
fn a_full_tablet_keeps_each_unacknowledged_alert() {
    let mut fleet = Fleet::new(&["*", "AZ", "A"]);
    fleet.limit_alerts(64);
    for id in fleet.send_many_alerts(ARCHIVE, "A", 64) {
        fleet.run_meeting(SENDER, ARCHIVE, false);
        fleet.run_meeting(CREW, SENDER, false);
        fleet.acknowledge_alert(CREW, id);
    }
    for alert_count in 1..=64 {
        ["Z", "A"].into_iter().for_each(|board| _ = fleet.send_alert(ARCHIVE, board, "new"));
        fleet.run_meeting(SENDER, ARCHIVE, false);
        fleet.run_meeting(CREW, SENDER, true);
        assert_eq!(fleet.replicas[CREW].view().find_alerts(true, 0).1, alert_count);
    }
}

#[test]
fn an_alert_that_a_gateway_has_evicted_returns_after_a_join() {
    let mut fleet = Fleet::new(&["*", "AB", ""]);
    fleet.limit_alerts(16);
    fleet.run_meeting(CREW, SENDER, true);
    let id = fleet.send_alert(ARCHIVE, "A", "Evacuate");
    fleet.run_meeting(CREW, ARCHIVE, true);
    fleet.send_many_alerts(ARCHIVE, "B", 20);
    fleet.run_meeting(CREW, ARCHIVE, true);
    fleet.change_replica_set(CREW, "A", "");
    assert_eq!(fleet.find_alert(CREW, id), None, "the alert was not evicted");
    fleet.run_meeting(CREW, ARCHIVE, true);
    assert!(fleet.find_alert(CREW, id).is_some());
}

#[test]
fn an_alert_expires_after_30_days_of_running_time_and_does_not_return() {
    let mut fleet = Fleet::new(&["*", "A", "A"]);
    fleet.send_alert(SENDER, "A", "Evacuate");
    fleet.run_clocks(20 * DAY_S);
    fleet.restart(SENDER);
    fleet.meet_all();
    let switched_off = fleet.replicas[CREW].store().clone();
    fleet.run_clocks(10 * DAY_S - 3_600);
    (0..3).for_each(|device| assert_eq!(fleet.list_alerts(device).len(), 1));
    fleet.run_clocks(3_600);
    (0..3).for_each(|device| assert_eq!(fleet.list_alerts(device), []));
    fleet.replicas[CREW] = fleet.open_replica(CREW, false, switched_off);
    let id = fleet.list_alerts(CREW)[0].id;
    fleet.acknowledge_alert(CREW, id);
    fleet.meet_all();
    [ARCHIVE, SENDER].into_iter().for_each(|device| assert_eq!(fleet.list_alerts(device), []));
}

#[test]
fn an_alert_of_a_revoked_sender_is_delivered_and_marked() {
    let mut fleet = Fleet::new(&["*", "A", "A"]);
    let id = fleet.send_alert(SENDER, "A", "Mayday");
    fleet.run_meeting(SENDER, CREW, true);
    [ARCHIVE, SENDER].into_iter().for_each(|device| fleet.revoke_devices(device, [SENDER as u32]));
    fleet.run_meeting(CREW, ARCHIVE, true);
    assert!([ARCHIVE, CREW].iter().all(|&device| fleet.find_alert(device, id).unwrap().is_sender_revoked));
    assert_eq!(fleet.try_send_alert(SENDER, "A", "text", None).unwrap_err().code(), "device_revoked");
}
