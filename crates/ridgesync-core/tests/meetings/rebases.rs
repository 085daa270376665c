//! A stale tablet replaces its boards in one step, and any peer that has what it needs ends its wait.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{Delivery, Notice, SignedNotice};

use crate::fleet::Fleet;

const WRITER: usize = 0;
const TABLET: usize = 1;
const PEER: usize = 2;
const ARCHIVE: usize = 3;

fn upload_addition(fleet: &mut Fleet, boards: &str) {
    fleet.add(WRITER, boards);
    fleet.run_meeting(WRITER, ARCHIVE, false);
}

#[test]
fn a_join_waits_until_the_other_boards_have_dropped_a_written_off_entry() {
    let mut fleet = Fleet::new(&["XY", "X", "Y", "*"]);
    let backup = fleet.replicas[ARCHIVE].store().clone();
    let lost = fleet.add(WRITER, "XY");
    fleet.run_meeting(WRITER, ARCHIVE, false);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    fleet.compact(TABLET);
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, backup);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    let notice = SignedNotice { notice: Notice::WriteOff { range: lost.into() }, signature: Vec::new() };
    apply_deliveries(&mut fleet.replicas[ARCHIVE], vec![Delivery::Notices(vec![notice])], fleet.now).unwrap();
    fleet.run_meeting(PEER, ARCHIVE, false);
    fleet.change_replica_set(TABLET, "Y", "");
    fleet.run_meeting(TABLET, PEER, false);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(TABLET, board)), [Some(1), None]);
    fleet.run_meeting(TABLET, ARCHIVE, false);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(TABLET, board)), [Some(0); 2]);
}

#[test]
fn one_meeting_ends_a_rebase_and_a_join() {
    let mut fleet = Fleet::new(&["XY", "X", "", "*"]);
    upload_addition(&mut fleet, "X");
    fleet.compact(ARCHIVE);
    fleet.change_replica_set(TABLET, "Y", "");
    fleet.run_meeting(TABLET, ARCHIVE, false);
    assert_eq!(['X', 'Y'].map(|board| fleet.get_count(TABLET, board)), [Some(1), Some(0)]);
    assert!(!fleet.get_status(TABLET).needs_snapshots);
}
