//! A node that has entries on a restricted board without their statements, as release 0.7.0 could leave it.

use std::collections::BTreeMap;

use ridgesync::core::items::{Operation, Value};
use ridgesync::core::local::apply_deliveries;
use ridgesync::core::store::StoreReader;
use ridgesync::core::{BoardId, BoardStatus, Delivery, Dot, Precondition, Time};
use ridgesync::{Node, grant_access, open_replica, withdraw_access};

use crate::support::{Fleet, sync_nodes};

/// The nodes `medic`, `archive` and `former`, of which only the first has the grants of all three, and an entry on its board.
async fn start_ward(fleet: &Fleet) -> ([Node; 3], BoardId, Dot) {
    let nodes = [fleet.start("medic").await, fleet.start("archive").await, fleet.start("former").await];
    let devices = nodes.each_ref().map(|node| node.info().device);
    let grants = grant_access(&fleet.get_path("fleet"), "medical", &devices, &[]).unwrap();
    nodes[0].submit_notices(grants).await.unwrap();
    let board = nodes[0].create_board_in_group("Ward", Some("medical".into()), None).await.unwrap();
    let fields = [("dose".into(), "5 mg".into())].into();
    let create = Operation::Create { board, item: "p1".into(), fields, counters: BTreeMap::new() };
    let dot = nodes[0].commit(vec![create], None).await.unwrap();
    (nodes, board, dot)
}

/// Gives `archive` the entry `dot` of `medic` without any notice, and returns it after its restart.
async fn copy_entry(fleet: &Fleet, dot: Dot, medic: &Node, archive: &Node) -> Node {
    medic.shutdown().await.unwrap();
    archive.shutdown().await.unwrap();
    let (source, mut entries) = (open_replica(medic.data_directory()).unwrap(), Vec::new());
    source.store().scan_entries(&[dot.into()], &mut |entry| entries.push(entry.to_entry())).unwrap();
    let mut replica = open_replica(archive.data_directory()).unwrap();
    apply_deliveries(&mut replica, vec![Delivery::Entries(entries)], Time::default()).unwrap();
    drop(replica);
    fleet.start("archive").await
}

fn build_set(board: BoardId, dose: &str) -> Vec<Operation> {
    vec![Operation::Set { board, item: "p1".into(), fields: [("dose".into(), Some(dose.into()))].into() }]
}

fn read_dose(node: &Node, board: BoardId) -> Result<Value, &'static str> {
    let view = node.view();
    let slots = view.get_board(board).map_err(|error| ridgesync::Error::from(error).code())?;
    Ok(slots.get_item(board, "p1").unwrap().fields["dose"].clone())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_without_any_statement_refuses_a_restricted_board() {
    let fleet = Fleet::new();
    let ([medic, archive, _], board, dot) = start_ward(&fleet).await;
    let statements = medic.list_statements();
    let archive = copy_entry(&fleet, dot, &medic, &archive).await;
    assert!(archive.view().visible_cut().contains(dot) && archive.view().boards().is_empty());
    assert_eq!(read_dose(&archive, board), Err("board_forbidden"));
    assert_eq!(archive.commit(build_set(board, "plain"), None).await.unwrap_err().code(), "board_forbidden");

    archive.submit_notices(statements).await.unwrap();
    assert_eq!(read_dose(&archive, board), Ok("5 mg".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn member_withholds_a_board_until_the_key_of_its_value_arrives() {
    let fleet = Fleet::new();
    let ([medic, archive, former], board, _) = start_ward(&fleet).await;
    sync_nodes(&medic, &archive).await;
    let (directory, withdrawn) = (fleet.get_path("fleet"), [former.info().device]);
    let rotation = withdraw_access(&directory, "medical", &withdrawn, &medic.list_statements()).unwrap();
    medic.submit_notices(rotation.clone()).await.unwrap();
    let dot = medic.commit(build_set(board, "10 mg"), None).await.unwrap();
    let archive = copy_entry(&fleet, dot, &medic, &archive).await;
    assert_eq!(read_dose(&archive, board), Err("board_joining"));
    assert_eq!(archive.view().get_board_info(board).state, BoardStatus::Joining);
    let precondition = Precondition { board, item: "p1".into(), fields: [("dose".into(), None)].into() };
    let result = archive.commit_if(build_set(board, "1 mg"), vec![precondition], None).await;
    assert_eq!(result.unwrap_err().code(), "board_joining");

    let mut subscription = archive.subscribe(Some(archive.view().cursor())).unwrap();
    archive.submit_notices(rotation).await.unwrap();
    assert_eq!(subscription.try_next_change().unwrap().unwrap().replaced_boards, [board]);
    assert_eq!(read_dose(&archive, board), Ok("10 mg".into()));
}
