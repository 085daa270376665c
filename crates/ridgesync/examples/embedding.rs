//! Two devices in one process: `cargo run -p ridgesync --example embedding`.
//!
//! A dispatcher moves a task to a crew's board and draws supplies in one transaction. The crew's tablet
//! stores only its own board, and follows its changes.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;

use ridgesync::core::items::Operation;
use ridgesync::{Node, NodeConfig, PeerConfig, enroll_device, init_fleet};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let root = tempfile::tempdir()?;
    init_fleet(&root.path().join("fleet"))?;
    let dispatcher = start_device(root.path(), "dispatcher").await?;
    let tablet = start_device(root.path(), "crew-7").await?;

    let unassigned = dispatcher.create_board("Unassigned").await?;
    let crew = dispatcher.create_board("Crew 7").await?;
    let cache = dispatcher.create_board("Supply cache").await?;
    let create_task = Operation::Create {
        board: unassigned,
        item: "road".into(),
        fields: BTreeMap::from([("title".into(), "Clear road 4N12".into())]),
        counters: BTreeMap::new(),
    };
    let create_supply = Operation::Create {
        board: cache,
        item: "hose".into(),
        fields: BTreeMap::new(),
        counters: BTreeMap::from([("count".into(), 40)]),
    };
    dispatcher.commit(vec![create_task, create_supply], None).await?;

    // Joining works offline. The board becomes readable at the next meeting with a holder.
    tablet.change_replica_set(vec![crew], vec![]).await?;
    let address = dispatcher.listen_address().to_string();
    let report = tablet.sync(&address, true).await?;
    println!("joined: complete {}, {} bytes", report.complete, report.bytes_sent + report.bytes_received);

    // Subscribing from a view's cursor misses nothing that follows the view.
    let mut subscription = tablet.subscribe(Some(tablet.view().cursor()))?;
    tablet.add_peer(PeerConfig::new(address))?;
    let operations = vec![
        Operation::Move { board: unassigned, item: "road".into(), to: crew },
        Operation::Add { board: cache, item: "hose".into(), counter: "count".into(), delta: -3 },
    ];
    let transaction = dispatcher.commit(operations, Some("assign-road".into())).await?;
    while subscription.next_change().await?.is_some_and(|change| !change.transactions.contains(&transaction))
    {
    }

    for (id, item) in tablet.view().get_board(crew)?.items(crew) {
        println!("after {transaction}, crew-7 shows {id}: {:?}", item.fields);
    }
    tablet.shutdown().await?;
    Ok(dispatcher.shutdown().await?)
}

/// An application enrolls once, on the operator's machine, and starts a node at every launch.
async fn start_device(root: &Path, name: &str) -> ridgesync::Result<Node> {
    enroll_device(&root.join("fleet"), &root.join(name), name, false)?;
    let mut config = NodeConfig::new(root.join(name));
    config.listen_address = ([127, 0, 0, 1], 0).into();
    config.is_discovery_enabled = false;
    Node::start(config).await
}
