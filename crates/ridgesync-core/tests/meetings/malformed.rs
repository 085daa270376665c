//! Changed bytes from a peer never cause a panic, and the store opens afterwards.
//!
//! `RIDGESYNC_MUTATION_COUNT` sets the number of meetings.

use rand::Rng;
use ridgesync_core::local::run_meeting_over;
use serde_json::json;

use crate::fleet::Fleet;

#[test]
fn changed_bytes_end_a_meeting_cleanly() {
    let mut fleet = Fleet::new(&["ABC", "AD", "BD", "*"]);
    fleet.create_large_item(0, 'A', "task", 2, 30);
    for device in [0, 1, 0, 2] {
        fleet.add(device, ["AB", "AD", "BD"][device]);
        fleet.run_meeting(device, 3, false);
    }
    fleet.commit(
        0,
        json!([{"op": "move", "board": fleet.boards[&'A'], "item": "task", "to": fleet.boards[&'B']}]),
    );
    fleet.change_replica_set(1, "BC", "");
    fleet.add(2, "BD");
    let stores: Vec<_> = fleet.replicas.iter().map(|replica| replica.store().clone()).collect();
    let meeting_count = std::env::var("RIDGESYNC_MUTATION_COUNT").map_or(4_000, |text| text.parse().unwrap());
    let mut error_count = 0;
    for _ in 0..meeting_count {
        let dialer = fleet.random.random_range(0..4);
        let devices = [dialer, (dialer + fleet.random.random_range(1..4)) % 4];
        let [mut dialer, mut listener] =
            devices.map(|device| fleet.open_replica(device, device == 3, stores[device].clone()));
        let (random, mut transmission_count) = (&mut fleet.random, 0);
        let change_bytes = |bytes: &mut Vec<u8>| {
            transmission_count += 1;
            assert!(transmission_count < 1_000, "the meeting does not end");
            if !bytes.is_empty() && random.random_bool(0.3) {
                let index = random.random_range(0..bytes.len());
                bytes[index] = [random.random(), bytes[index] ^ 1, bytes[index].wrapping_add(1), 0, 0xff]
                    [random.random_range(0..5)];
            }
        };
        error_count +=
            usize::from(run_meeting_over(&mut dialer, &mut listener, true, fleet.now, change_bytes).is_err());
        for (device, replica) in devices.into_iter().zip([dialer, listener]) {
            let cursor = replica.view().cursor();
            let reopened = fleet.open_replica(device, device == 3, replica.into_store());
            assert_eq!(reopened.view().cursor(), cursor);
            reopened.view().get_status(reopened.store()).unwrap();
        }
    }
    assert!(error_count > meeting_count / 10, "only {error_count} meetings noticed a change");
}
