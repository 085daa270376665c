//! Requests whose ids have one 48-bit hash.

use ridgesync_core::entry::RequestHash;

use super::*;

const REQUEST_IDS: [&str; 2] = ["draw-7978454", "draw-15961521"];

fn build_addition(fleet: &Fleet) -> Value {
    json!([{"op": "add", "board": fleet.boards[&'X'], "item": "supply", "counter": "count", "delta": 1}])
}

#[test]
fn equal_requests_with_one_hash_each_count_once() {
    assert_eq!(RequestHash::new(REQUEST_IDS[0]), RequestHash::new(REQUEST_IDS[1]));
    // The first commit stays, has not returned, has returned whole, and has returned trimmed.
    for (is_restored, relay) in [(false, None), (true, None), (true, Some(true)), (true, Some(false))] {
        let (mut fleet, backup) = create_fleet();
        let addition = build_addition(&fleet);
        let first = commit_request(&mut fleet, TABLET, &addition, REQUEST_IDS[0]);
        fleet.run_meeting(TABLET, ARCHIVE, true);
        if is_restored {
            restore_tablet(&mut fleet, &backup);
        }
        if let Some(relay) = relay {
            fleet.run_meeting(MATE, ARCHIVE, relay);
            fleet.run_meeting(TABLET, MATE, relay);
        }
        assert_eq!(fleet.replicas[TABLET].find_request(REQUEST_IDS[1]).unwrap(), None);
        assert_ne!(commit_request(&mut fleet, TABLET, &addition, REQUEST_IDS[1]), first);
        let repeated = commit_request(&mut fleet, TABLET, &addition, REQUEST_IDS[0]);
        assert_eq!(repeated == first, !is_restored || relay.is_some());
        fleet.meet_all();
        for device in [TABLET, MATE, ARCHIVE] {
            assert_eq!(fleet.get_count(device, 'X'), Some(2), "is_restored {is_restored}, relay {relay:?}");
        }
    }
}

#[test]
fn alerts_and_boards_are_not_the_outcome_of_another_id() {
    for is_alert in [true, false] {
        let (mut fleet, backup) = create_fleet();
        let (board, now, tablet) = (fleet.boards[&'X'], fleet.now, &mut fleet.replicas[TABLET]);
        match is_alert {
            true => _ = tablet.send_alert(&[board], "Evacuate", Some(REQUEST_IDS[0]), "tablet", now).unwrap(),
            false => _ = tablet.create_board_once("N", Some(REQUEST_IDS[0])).unwrap(),
        }
        fleet.flush(TABLET);
        let outcome = fleet.replicas[TABLET].find_request(REQUEST_IDS[0]).unwrap();
        for _ in 0..2 {
            let outcomes =
                REQUEST_IDS.map(|request_id| fleet.replicas[TABLET].find_request(request_id).unwrap());
            assert_eq!(outcomes, [Some(outcome.unwrap()), None], "is_alert {is_alert}");
            fleet.meet_all();
            restore_tablet(&mut fleet, &backup);
            fleet.meet_all();
        }
    }
}
