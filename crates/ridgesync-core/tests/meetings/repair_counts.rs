//! How many repairs a conflict causes when several tablets get it at once.

use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{Delivery, Dot, EntryRef, SessionConfig};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const MOVERS: [usize; 2] = [1, 2];
const TASK_COUNT: u64 = 20;
const WIFI_ROUND_TRIP_MS: u64 = 4;

/// The movers have concurrently moved each task from A, one to B and one to C. The other tablets have neither entry.
fn create_conflicts(replica_sets: &[&str]) -> (Fleet, [Dot; 2]) {
    let mut fleet = Fleet::new(&[&["*", "ABC", "ABC"], replica_sets].concat());
    let (source, items) =
        (fleet.boards[&'A'], Vec::from_iter((0..TASK_COUNT).map(|index| format!("task-{index}"))));
    fleet.commit(
        MOVERS[0],
        items.iter().map(|item| json!({"op": "create", "board": source, "item": item})).collect(),
    );
    fleet.meet_all();
    let dots = [(MOVERS[0], 'B'), (MOVERS[1], 'C')].map(|(mover, name)| {
        fleet.now.wall_s += 10;
        let to = fleet.boards[&name];
        fleet.commit(
            mover,
            items.iter().map(|item| json!({"op": "move", "board": source, "item": item, "to": to})).collect(),
        )
    });
    (fleet, dots)
}

/// Device 3 is a gateway that has both moves and no repair. The devices from 4 on have `replica_sets`.
fn create_conflicts_at_gateway(replica_sets: &[&str]) -> Network {
    let (mut fleet, dots) = create_conflicts(&[&[""], replica_sets].concat());
    MOVERS.into_iter().zip(dots).for_each(|(mover, dot)| fleet.copy_entry(dot, mover, 3));
    Network::new(fleet, ARCHIVE)
}

fn count_repairs(fleet: &Fleet) -> u64 {
    (0..fleet.replicas.len()).map(|device| fleet.get_status(device).repair_count).sum()
}

/// The number of tasks that `device` shows on A, B and C.
fn count_tasks(fleet: &Fleet, device: usize) -> [u64; 3] {
    let view = fleet.replicas[device].view();
    ['A', 'B', 'C'].map(|name| view.get_board(fleet.boards[&name]).unwrap().task_ids().count() as u64)
}

#[test]
fn a_live_mesh_writes_at_most_two_repairs_for_a_conflict() {
    let mut network = Network::new(create_conflicts(&["ABC"; 6]).0, ARCHIVE);
    for listener in 1..9 {
        (listener + 1..9).for_each(|dialer| network.connect([dialer, listener], WIFI_ROUND_TRIP_MS));
    }
    network.run_for(10_000);
    assert!((1..9).all(|device| count_tasks(&network.fleet, device) == [0, 0, TASK_COUNT]));
    let repair_count = count_repairs(&network.fleet);
    assert!(repair_count <= 2 * TASK_COUNT, "{repair_count} repairs");
}

#[test]
fn tablets_that_meet_a_gateway_at_once_write_at_most_two_repairs_for_a_conflict() {
    let configurations: [fn(SessionConfig) -> SessionConfig; 2] =
        [|config| config, |config| SessionConfig { is_live: !config.is_dialer, ..config }];
    for configure in configurations {
        let mut network = create_conflicts_at_gateway(&["ABC"; 8]);
        (network.relay, network.configure) = (true, configure);
        (4..12).for_each(|dialer| network.connect([dialer, 3], WIFI_ROUND_TRIP_MS));
        network.complete_meetings();
        assert!((4..12).all(|device| count_tasks(&network.fleet, device) == [0, 0, TASK_COUNT]));
        let repair_count = count_repairs(&network.fleet);
        assert!(repair_count <= 2 * TASK_COUNT, "{repair_count} repairs");
    }
}

#[test]
fn a_tablet_repairs_by_itself_if_its_link_stalls_during_the_backoff() {
    let mut network = create_conflicts_at_gateway(&["ABC"]);
    network.connect([4, 3], WIFI_ROUND_TRIP_MS);
    network.run_until(400, |network| network.fleet.get_status(4).held_back_count > 0);
    assert!(!network.links[0].get_dialer_progress().is_current);
    let mut fleet = network.fleet;
    let durations = fleet.tuning.replica;
    let deadline_ms = fleet.replicas[4].find_download_deadline_ms(fleet.now).unwrap();
    assert!(
        deadline_ms
            <= fleet.now.monotonic_ms + durations.max_backoff_extension_ms + durations.max_repair_backoff_ms
    );
    fleet.now.monotonic_ms = deadline_ms;
    fleet.flush(4);
    assert_eq!((count_tasks(&fleet, 4), count_repairs(&fleet)), ([0, 0, TASK_COUNT], TASK_COUNT));
}

#[test]
fn a_single_meeting_with_an_idle_gateway_has_no_backoff() {
    let mut fleet = create_conflicts_at_gateway(&["ABC"; 2]).fleet;
    // The clock does not advance in these meetings.
    (4..6).for_each(|dialer| _ = fleet.run_meeting(dialer, 3, true));
    assert_eq!((count_tasks(&fleet, 5), count_repairs(&fleet)), ([0, 0, TASK_COUNT], TASK_COUNT));
}

/// The holder stores only the source, and the moves reach no other device.
#[test]
fn a_relayed_cut_of_an_archive_restarts_the_delay_of_a_holder() {
    let (mut fleet, dots) = create_conflicts(&["A", "A"]);
    let (relay, holder) = (3, 4);
    MOVERS.into_iter().zip(dots).for_each(|(mover, dot)| fleet.copy_entry(dot, mover, holder));
    fleet.pass_time(40 * 3_600);
    fleet.add(relay, "A");
    fleet.run_meeting(relay, ARCHIVE, true);
    fleet.run_meeting(holder, relay, true);
    for (elapsed_hours, expected_count) in [(47, 0), (25, TASK_COUNT)] {
        fleet.pass_time(elapsed_hours * 3_600);
        assert_eq!(fleet.get_status(holder).repair_count, expected_count);
    }
}

/// Only the holder stores D, where an edit is stranded. A mate's repair of the two moves arrives during its backoff.
#[test]
fn a_tablet_carries_the_stranded_value_that_the_repair_of_a_mate_lacks() {
    let mut fleet = Fleet::new(&["*", "ABCD", "ABCD", "D", "ABC", "ABD"]);
    let (editor, mate, holder) = (3, 4, 5);
    let [source, losing, winning, first] = ['A', 'B', 'C', 'D'].map(|name| fleet.boards[&name]);
    let build_move = |board, to| json!([{"op": "move", "board": board, "item": "task", "to": to}]);
    fleet.commit(MOVERS[0], json!([{"op": "create", "board": first, "item": "task"}]));
    fleet.meet_all();
    let edited =
        fleet.commit(editor, json!([{"op": "set", "board": first, "item": "task", "fields": {"a": 1}}]));
    fleet.commit(MOVERS[0], build_move(first, source));
    [MOVERS[1], mate, holder].into_iter().for_each(|device| _ = fleet.run_meeting(device, MOVERS[0], false));
    let lost = fleet.commit(MOVERS[0], build_move(source, losing));
    fleet.now.wall_s += 10;
    let won = fleet.commit(MOVERS[1], build_move(source, winning));
    fleet.copy_entry(lost, MOVERS[0], mate);
    fleet.copy_entry(won, MOVERS[1], mate);
    fleet.copy_entry(lost, MOVERS[0], holder);
    let mut entries = Vec::new();
    let mut add_entry = |entry: EntryRef<'_>| entries.push(entry.to_entry());
    fleet.replicas[editor].store().scan_entries(&[edited.into()], &mut add_entry).unwrap();
    let deliveries = vec![Delivery::Entries(entries), Delivery::RepairBackoff(true)];
    apply_deliveries(&mut fleet.replicas[holder], deliveries, fleet.now).unwrap();
    assert_eq!(fleet.get_status(holder).held_back_count, 1);
    // The copy on B lacks the edit only until it has lost.
    let mut network = Network::new(fleet, ARCHIVE);
    network.connect([holder, mate], WIFI_ROUND_TRIP_MS);
    network.run_for(5_000);
    let task =
        network.fleet.replicas[mate].view().get_board(winning).unwrap().get_item(winning, "task").unwrap();
    assert_eq!(json!(task.fields), json!({"a": 1}));
}
