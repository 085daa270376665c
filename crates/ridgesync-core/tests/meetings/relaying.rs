//! Long responses with relay data on a fast link.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::{Context, DeviceId, Hub, MemoryStore, Session, SessionConfig};

use crate::fleet::Fleet;

const ENTRY_COUNT: u64 = 3_000;

/// Device 0 has about 6 MB of entries, which are relay data for device 1. Also returns a session for each.
fn start_relay_download(is_archived: bool) -> (Fleet, [Session; 2]) {
    // The holder of the boards never meets device 1, so they are outside its neighborhood.
    let mut fleet = Fleet::new(&["*", "B"]);
    let holder = fleet.add_device("AC");
    fleet.run_meeting(holder, 0, true);
    fleet.run_meeting(1, 0, true);
    let author = if is_archived { holder } else { 0 };
    (0..ENTRY_COUNT).for_each(|index| fleet.create_large_item(author, 'A', &index.to_string(), 1, 2_000));
    if is_archived {
        fleet.run_meeting(author, 0, true);
    }
    let sessions = open_sessions(&fleet, None);
    (fleet, sessions)
}

/// The sessions of devices 0 and 1 with each other.
fn open_sessions(fleet: &Fleet, archive: Option<DeviceId>) -> [Session; 2] {
    [0, 1].map(|device| {
        let peer = DeviceId(1 - device as u32);
        let is_peer_archive = archive == Some(peer);
        let config = SessionConfig::new(peer, is_peer_archive, device == 1);
        let replica = &fleet.replicas[device];
        let context = Context { view: &replica.view(), store: replica.store(), now: fleet.now };
        Session::new(config, &Hub::default(), &context)
    })
}

/// Passes one transmission each way in every 20 ms, until `condition` holds for device 1's session.
fn run_until(fleet: &mut Fleet, sessions: &mut [Session; 2], condition: impl Fn(&Fleet, &Session) -> bool) {
    let mut transmission: Option<Vec<u8>> = None;
    while !condition(fleet, &sessions[1]) || transmission.is_some() {
        fleet.now.monotonic_ms += 20;
        let (now, is_last) = (fleet.now, condition(fleet, &sessions[1]));
        assert!(now.monotonic_ms < 60_000, "the condition did not hold within a minute");
        for (replica, session) in fleet.replicas.iter_mut().zip(sessions.iter_mut()) {
            if let Some(bytes) = transmission.take() {
                session
                    .receive(&bytes, &Context { view: &replica.view(), store: replica.store(), now })
                    .unwrap();
            }
            apply_deliveries(replica, session.take_deliveries(), now).unwrap();
            if !is_last {
                let context = Context { view: &replica.view(), store: replica.store(), now };
                transmission = session.poll_transmit(&context).unwrap();
            }
        }
    }
}

#[test]
fn a_response_of_several_batches_has_each_entry_once() {
    for is_archived in [false, true] {
        let (mut fleet, mut sessions) = start_relay_download(is_archived);
        run_until(&mut fleet, &mut sessions, |_, session| session.progress().is_complete);
        assert_eq!(sessions[1].progress().entries_received, ENTRY_COUNT);
    }
}

#[test]
fn a_join_interrupts_relay_data_which_then_resumes() {
    let (mut fleet, mut sessions) = start_relay_download(true);
    run_until(&mut fleet, &mut sessions, |_, session| session.progress().entries_received > 0);
    fleet.change_replica_set(1, "C", "");
    fleet.now.monotonic_ms += 500;
    run_until(&mut fleet, &mut sessions, |fleet, _| fleet.get_count(1, 'C').is_some());
    assert!(sessions[1].progress().entries_received < ENTRY_COUNT / 10);
    run_until(&mut fleet, &mut sessions, |_, session| session.progress().is_complete);
    assert_eq!(sessions[1].progress().entries_received, ENTRY_COUNT);
}

#[test]
fn an_archive_holds_nothing_back_while_it_refills_from_another() {
    let mut fleet = Fleet::new(&["*", "A", "A"]);
    // About 6 MB, so more than one batch. Each entry depends on the previous one, of the other writer.
    for index in 0..ENTRY_COUNT as usize {
        let (author, receiver) = (1 + index % 2, 2 - index % 2);
        let operation = fleet.describe_large_item('A', &index.to_string(), 1, [4_000, 10][index % 2]);
        let dot = fleet.commit(author, serde_json::json!([operation]));
        fleet.copy_entry(dot, author, receiver);
    }
    fleet.run_meeting(1, 0, true);
    let refilling = fleet.add_device("*");
    let mut interruption_count = 0;
    while !fleet.meet_briefly(refilling, 0, 1 << 20) {
        interruption_count += 1;
        assert_eq!(fleet.get_status(refilling).held_back_count, 0);
    }
    assert!(interruption_count >= 3, "interruption_count {interruption_count}");
    assert_eq!(fleet.hash_board(refilling, 'A'), fleet.hash_board(0, 'A'));
}

#[test]
fn a_refill_completes_although_the_tablet_evicts_entries_that_it_has_not_sent() {
    let mut fleet = Fleet::new(&["A", "*", "A"]);
    let [tablet, archive, other] = [0, 1, 2];
    for index in 0..ENTRY_COUNT {
        // More than one batch follows the checkpoint and the entry that will be evicted.
        if index == ENTRY_COUNT / 5 {
            fleet.run_meeting(tablet, archive, true);
            fleet.replicas[tablet].maintain(fleet.now).unwrap();
            let dot = fleet.add(other, "A");
            fleet.copy_entry(dot, other, tablet);
        }
        fleet.create_large_item(tablet, 'A', &index.to_string(), 1, 2_000);
    }
    fleet.run_meeting(tablet, archive, true);
    fleet.replicas[archive] = fleet.open_replica(archive, true, MemoryStore::new());
    let mut sessions = open_sessions(&fleet, Some(DeviceId(archive as u32)));
    run_until(&mut fleet, &mut sessions, |_, session| session.progress().entries_received > 0);
    fleet.compact(tablet);
    run_until(&mut fleet, &mut sessions, |_, session| session.progress().is_complete);
    fleet.run_meeting(other, archive, true);
    assert_eq!(fleet.hash_board(archive, 'A'), fleet.hash_board(tablet, 'A'));
}
