//! The heap that held-back transactions take. This is a binary of its own, since it replaces the allocator.

use std::collections::BTreeMap;

use allocation_counter::measure;
use ridgesync::core::items::Operation;
use ridgesync::core::local::apply_deliveries;
use ridgesync::core::store::StoreReader;
use ridgesync::core::{Delivery, DeviceId, Dot, Entry, Stamp, Time, WriterId};
use ridgesync::{enroll_device, init_fleet, open_replica};

const FRAME_ENTRY_COUNT: usize = 1_000;

/// Bytes on the Rust heap, which does not include SQLite's page cache of fixed size.
#[derive(Debug)]
struct Usage {
    /// Held by the replica while the backlog waits.
    replica_bytes: u64,
    /// Held by the disk store meanwhile.
    store_bytes: u64,
    /// The additional peak of a status request.
    status_peak_bytes: u64,
    /// The additional peak while the backlog becomes visible.
    release_peak_bytes: u64,
}

/// A tablet receives `backlog_count` additions of `writer_count` writers, each of which follows the one
/// before. The first follows an entry that arrives last.
fn measure_usage(writer_count: u32, backlog_count: u32) -> Usage {
    let directory = tempfile::tempdir().unwrap();
    let [fleet_directory, data_directory] = ["fleet", "tablet"].map(|name| directory.path().join(name));
    init_fleet(&fleet_directory).unwrap();
    enroll_device(&fleet_directory, &data_directory, "tablet", false).unwrap();
    let (mut replica, now) = (open_replica(&data_directory).unwrap(), Time::default());
    let board = replica.create_board("supplies").unwrap();
    let counters = BTreeMap::from([("count".to_owned(), 0)]);
    let create = Operation::Create { board, item: "hose".into(), fields: BTreeMap::new(), counters };
    let add = Operation::Add { board, item: "hose".into(), counter: "count".into(), delta: 1 };
    let [_, own_dot] = [create, add].map(|operation| replica.commit(&[operation], None, now).unwrap());
    replica.flush().unwrap();
    let mut own_entry = None;
    replica.store().scan_entries(&[own_dot.into()], &mut |entry| own_entry = Some(entry.to_entry())).unwrap();
    let own_entry = own_entry.unwrap();

    let get_dot =
        |index| Dot::new(WriterId::new(DeviceId(1 + index % writer_count), 0), 1 + index / writer_count);
    let create_entry = |&index: &u32| {
        let dependency = index.checked_sub(1).map_or(own_dot, get_dot);
        let stamp = Stamp::from_bits(own_entry.stamp.to_bits() + 1 + u64::from(index));
        Entry::new(get_dot(index), stamp, Some(&[dependency]), own_entry.as_ref().slices())
    };
    let create_delivery = |indexes: &[u32]| Delivery::Entries(indexes.iter().map(create_entry).collect());
    for indexes in (1..=backlog_count).collect::<Vec<_>>().chunks(FRAME_ENTRY_COUNT) {
        apply_deliveries(&mut replica, vec![create_delivery(indexes)], now).unwrap();
    }
    let status = measure(|| {
        assert_eq!(
            replica.view().get_status(replica.store()).unwrap().held_back_count,
            u64::from(backlog_count)
        );
    });
    let mut store = None;
    let replica_bytes = measure(|| store = Some(replica.into_store())).bytes_current.unsigned_abs();
    let store_bytes = measure(|| drop(store)).bytes_current.unsigned_abs();

    let mut replica = open_replica(&data_directory).unwrap();
    let release = measure(|| {
        replica.ingest(create_delivery(&[0]), now).unwrap();
        while replica.advance(now).unwrap() {
            replica.flush().unwrap();
        }
    });
    let hose = replica.view().get_board(board).unwrap().get_item(board, "hose").unwrap();
    assert_eq!(hose.counters["count"], i64::from(backlog_count) + 2);
    let usage = Usage {
        replica_bytes,
        store_bytes,
        status_peak_bytes: status.bytes_max,
        release_peak_bytes: release.bytes_max,
    };
    println!("writer_count {writer_count}, backlog_count {backlog_count}: {usage:?}");
    usage
}

#[test]
fn memory_does_not_follow_the_backlog() {
    let [small, medium, large] =
        [4_000, 40_000, 400_000].map(|backlog_count| measure_usage(400, backlog_count));
    assert!(large.replica_bytes < small.replica_bytes * 3 / 2);
    assert!(large.status_peak_bytes < medium.status_peak_bytes * 3 / 2);
    assert!(large.release_peak_bytes < medium.release_peak_bytes * 3 / 2);
    assert!(large.store_bytes < 8 << 20);
}

#[test]
fn memory_is_proportional_to_the_writer_count() {
    for writer_count in [40, 400, 4_000] {
        let usage = measure_usage(writer_count, 40_000);
        assert!(usage.replica_bytes < 20_000 + 200 * u64::from(writer_count));
    }
}
