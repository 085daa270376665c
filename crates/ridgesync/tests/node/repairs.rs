//! Repairs that wait for the rest of a response.

use std::collections::BTreeMap;

use ridgesync::core::items::Operation;

use crate::support::*;

#[tokio::test]
async fn an_archive_repairs_at_once_after_its_link_to_another_archive_is_cut() {
    let fleet = Fleet::new();
    let (first, second, source) = fleet.start_pair("first", "second").await;
    let (archive, other_archive) = (fleet.start("archive").await, fleet.start("archive-2").await);
    let (fields, counters) = (BTreeMap::new(), BTreeMap::new());
    let create = Operation::Create { board: source, item: "task".into(), fields, counters };
    first.commit(vec![create], None).await.unwrap();
    sync_nodes(&second, &first).await;

    commit_increments(&other_archive, create_board(&other_archive).await, 200, 8_000).await;
    let proxy = Proxy::start(&other_archive, 600_000, LinkFailure::Close).await;
    let report = archive.sync(&proxy.address, true).await.unwrap();
    assert!(!report.complete && report.entries_received > 0, "{report:?}");

    for tablet in [&first, &second] {
        let to = create_board(tablet).await;
        tablet.commit(vec![Operation::Move { board: source, item: "task".into(), to }], None).await.unwrap();
        sync_nodes(tablet, &archive).await;
    }
    sync_nodes(&first, &archive).await;
    assert_eq!(archive.get_status().await.unwrap().replica.repair_count, 1);
}
