//! The limit on the archived transactions that a tablet holds back.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{Delivery, DeviceId, Download};

use crate::fleet::Fleet;

const ARCHIVE: usize = 0;
const TABLET: usize = 1;
const MATE: usize = 2;
const COURIER: usize = 3;
const MAX_BACKLOG_COUNT: u32 = 100;
const ENTRY_COUNT: u64 = 200;

/// `MATE` has `ENTRY_COUNT` additions on A, which follow an archived entry on B that neither it nor `TABLET` has.
fn create_fleet() -> Fleet {
    let (mut fleet, dispatcher) = (Fleet::new(&["*", "AB", "A", "C", "AB"]), 4);
    fleet.tuning.max_backlog_count = MAX_BACKLOG_COUNT;
    fleet.restart(TABLET);
    ["B", "A"].into_iter().for_each(|board| _ = fleet.add(dispatcher, board));
    [dispatcher, MATE].into_iter().for_each(|device| _ = fleet.run_meeting(device, ARCHIVE, false));
    (0..ENTRY_COUNT).for_each(|_| _ = fleet.add(MATE, "A"));
    fleet
}

/// `TABLET` learns that the additions are archived, and `MATE` does not.
fn archive_additions(fleet: &mut Fleet) {
    fleet.run_meeting(COURIER, MATE, true);
    [COURIER, TABLET].into_iter().zip([ARCHIVE, COURIER]).for_each(|(dialer, listener)| {
        fleet.run_meeting(dialer, listener, false);
    });
}

fn set_download(fleet: &mut Fleet, download: Download) {
    let delivery = Delivery::Download(DeviceId(COURIER as u32), download);
    apply_deliveries(&mut fleet.replicas[TABLET], vec![delivery], fleet.now).unwrap();
}

#[test]
fn the_limit_holds_for_a_peer_that_takes_archived_entries_for_unarchived() {
    let mut fleet = create_fleet();
    archive_additions(&mut fleet);
    fleet.run_meeting(TABLET, MATE, true);
    let count = fleet.get_status(TABLET).held_back_count;
    assert!(count <= MAX_BACKLOG_COUNT.into(), "held_back_count {count}");
    fleet.run_meeting(TABLET, ARCHIVE, false);
    assert_eq!(fleet.get_count(TABLET, 'A'), Some(ENTRY_COUNT as i64 + 1));
}

#[test]
fn an_excess_is_dropped_during_any_download_but_a_catch_up_and_at_the_end_of_that() {
    for download in [Download::Other, Download::ActiveBoards] {
        let mut fleet = create_fleet();
        fleet.run_meeting(TABLET, MATE, true);
        archive_additions(&mut fleet);
        assert!(fleet.get_status(TABLET).archived_held_back_count >= ENTRY_COUNT);
        set_download(&mut fleet, download);
        fleet.pass_time(60);
        if download == Download::ActiveBoards {
            assert!(fleet.get_status(TABLET).archived_held_back_count >= ENTRY_COUNT);
            set_download(&mut fleet, Download::Idle);
        }
        assert_eq!(fleet.get_status(TABLET).archived_held_back_count, 0, "{download:?}");
    }
}
