//! The cost of a tablet's cut in a fleet whose devices have had many writers.

use rand::Rng;
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::{Store, Table};
use ridgesync_core::{Delivery, DeviceId, Dot, Entry, Stamp, WriterId};

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
const COURIER: usize = 1;
const TABLET: usize = 2;
const DEVICE_COUNT: u32 = 300;
const RUN_COUNT: u32 = 20;

/// The bytes of the nonces that [`Season::commit_runs`] adds.
const NONCE_BYTES: u64 = (DEVICE_COUNT * RUN_COUNT * 4) as u64;

/// A fleet with `DEVICE_COUNT` further devices, whose entries are empty and go directly to the archive.
struct Season {
    fleet: Fleet,
    last_dots: Vec<Option<Dot>>,
}

impl Season {
    /// `TABLET` is current, and has never met the archive.
    fn new() -> Self {
        let mut season =
            Self { fleet: Fleet::new(&["*", "X"]), last_dots: vec![None; DEVICE_COUNT as usize] };
        season.fleet.add_device("X");
        season.commit_runs();
        season.send_courier();
        season
    }

    fn create_run(&mut self, device: u32) -> Vec<Entry> {
        let Fleet { random, now, .. } = &mut self.fleet;
        let writer = WriterId::new(DeviceId(100 + device), random.random());
        let create_entry = |sequence| {
            let dot = Dot::new(writer, sequence);
            let dependency = self.last_dots[device as usize].replace(dot).filter(|_| sequence == 1);
            now.wall_s += 1;
            Entry::new(dot, Stamp::from_seconds(now.wall_s), Some(dependency.as_slice()), [])
        };
        (1..=random.random_range(1..4)).map(create_entry).collect()
    }

    fn upload_entries(&mut self, entries: Vec<Entry>) {
        apply_deliveries(&mut self.fleet.replicas[ARCHIVE], vec![Delivery::Entries(entries)], self.fleet.now)
            .unwrap();
    }

    fn commit_runs(&mut self) {
        let runs = (0..DEVICE_COUNT * RUN_COUNT).flat_map(|index| self.create_run(index % DEVICE_COUNT));
        let entries = runs.collect();
        self.upload_entries(entries);
    }

    fn send_courier(&mut self) {
        self.fleet.run_meeting(COURIER, ARCHIVE, false);
        self.fleet.run_meeting(TABLET, COURIER, false);
    }

    /// Returns the bytes of a meeting in which the tablet and the archive exchange one transaction each.
    fn meet_archive(&mut self) -> u64 {
        let fleet = &mut self.fleet;
        fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, fleet.replicas[ARCHIVE].store().clone());
        fleet.add(TABLET, "X");
        fleet.add(ARCHIVE, "X");
        let byte_count = fleet.run_meeting(TABLET, ARCHIVE, false);
        let [actual, expected] = [TABLET, ARCHIVE].map(|device| fleet.replicas[device].view());
        assert!(actual.visible_cut() == expected.visible_cut());
        assert_eq!(fleet.hash_board(TABLET, 'X'), fleet.hash_board(ARCHIVE, 'X'));
        byte_count
    }

    fn assert_short_meeting(&mut self) {
        let byte_count = self.meet_archive();
        assert!(byte_count < NONCE_BYTES / 5, "the meeting took {byte_count} bytes");
    }
}

#[test]
fn a_cut_from_other_peers_is_not_listed_with_or_without_a_baseline() {
    let mut season = Season::new();
    season.assert_short_meeting();
    season.commit_runs();
    season.send_courier();
    season.assert_short_meeting();
}

#[test]
fn an_archive_that_has_moved_on_and_compacted_finds_the_older_cut() {
    let mut season = Season::new();
    season.fleet.compact(ARCHIVE);
    season.commit_runs();
    let mut later = Vec::new();
    for device in 0..DEVICE_COUNT {
        let mut entries = season.create_run(device);
        later.extend(entries.split_off(1).into_iter().chain(season.create_run(device)));
        season.upload_entries(entries);
    }
    season.send_courier();
    season.upload_entries(later);
    season.assert_short_meeting();
}

#[test]
fn a_lost_baseline_does_not_cost_a_list_of_all_writers() {
    let mut season = Season::new();
    season.meet_archive();
    let mut store = season.fleet.replicas[ARCHIVE].store().clone();
    store.clear_table(Table::Baselines).and_then(|()| store.commit()).unwrap();
    season.fleet.replicas[ARCHIVE] = season.fleet.open_replica(ARCHIVE, true, store);
    season.assert_short_meeting();
}

#[test]
fn a_restored_device_whose_older_run_arrives_late_costs_only_its_bucket() {
    let mut season = Season::new();
    let backup = season.last_dots.clone();
    let older_run = season.create_run(7);
    season.last_dots = backup;
    season.commit_runs();
    season.send_courier();
    season.upload_entries(older_run);
    season.assert_short_meeting();
}

#[test]
fn an_archive_with_an_empty_disk_gets_the_exact_cut() {
    let fleet = &mut Season::new().fleet;
    fleet.replicas[ARCHIVE] = fleet.open_replica(ARCHIVE, true, Default::default());
    fleet.run_meeting(TABLET, ARCHIVE, false);
    let [actual, expected] = [ARCHIVE, TABLET].map(|device| fleet.replicas[device].view());
    assert!(actual.archived_cut() == expected.archived_cut());
}

#[test]
fn a_second_response_for_a_crew_mate_repeats_no_nonce() {
    let mut season = Season::new();
    let mate = season.fleet.add_device("YZ");
    for (dialer, listener) in [(mate, ARCHIVE), (TABLET, ARCHIVE), (mate, TABLET)] {
        season.fleet.run_meeting(dialer, listener, false);
    }
    season.commit_runs();
    season.fleet.add(ARCHIVE, "XY");
    season.fleet.run_meeting(COURIER, ARCHIVE, false);

    let mut network = Network::new(season.fleet, ARCHIVE);
    network.connect([TABLET, mate], 1);
    network.run_until(usize::MAX, |network| network.links[0].get_dialer_progress().is_complete);
    [TABLET, mate].into_iter().for_each(|tablet| network.dial_archive(tablet));
    let links = network.complete_meetings();
    let byte_count = (links[1].byte_count + links[2].byte_count) as u64;
    assert_eq!(network.fleet.get_count(mate, 'Y'), Some(1));
    assert!(byte_count < NONCE_BYTES * 6 / 5, "the satellite link carried {byte_count} bytes");
}
