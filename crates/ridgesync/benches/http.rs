//! Times each endpoint over loopback: `cargo bench --package ridgesync --bench http [-- BOARD_COUNT...]`.
//!
//! Each board has 100 items, and one more board has as many as a tenth of all the others together.

use std::io;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use ridgesync::core::BoardId;
use ridgesync::http::ApiServer;
use ridgesync::http::client::Client;
use ridgesync::http::types::{ChangesQuery, ItemsQuery, Operation, ReadRequest};
use ridgesync::{Node, NodeConfig};
use serde_json::json;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const ITEMS_PER_BOARD: usize = 100;

fn main() -> Result<()> {
    let board_counts: Vec<usize> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    for board_count in if board_counts.is_empty() { vec![600, 6_000, 20_000] } else { board_counts } {
        let directory = tempfile::tempdir()?;
        let (fleet_directory, data_directory) =
            (directory.path().join("fleet"), directory.path().join("data"));
        ridgesync::init_fleet(&fleet_directory)?;
        ridgesync::enroll_device(&fleet_directory, &data_directory, "benchmark", false)?;
        let mut config = NodeConfig::new(&data_directory);
        (config.listen_address, config.is_discovery_enabled) = ("127.0.0.1:0".parse()?, false);
        let runtime = ridgesync::build_runtime()?;
        let node = runtime.block_on(Node::start(config))?;
        let server = runtime.block_on(ApiServer::start(node.clone(), "127.0.0.1:0".parse()?))?;

        let boards = runtime.block_on(create_boards(&node, board_count))?;
        println!("\n{board_count} boards: median and maximum in ms");
        time_endpoints(
            &Client::from_data_directory(&data_directory)?,
            &ridgesync::read_api_token(&data_directory)?,
            &boards,
        )?;
        let draw = build_draws(boards[0], 3);
        measure("commit of 3 operations, without HTTP", || {
            Ok(runtime.block_on(node.commit(draw.clone(), None))?)
        })?;
        runtime.block_on(server.stop());
        runtime.block_on(node.shutdown())?;
    }
    Ok(())
}

/// Returns the boards, of which the last is the large one.
async fn create_boards(node: &Node, board_count: usize) -> Result<Vec<BoardId>> {
    let boards =
        try_join_all((0..=board_count).map(|index| node.create_board(format!("Division {index}")))).await?;
    let large_board = std::iter::repeat_n(boards[board_count], board_count / 10);
    let commits = boards.iter().copied().chain(large_board).enumerate().map(|(batch, board)| {
        let create_item = |index| Operation::Create {
            board,
            item: if index == 0 && batch <= board_count {
                format!("{board}-supply")
            } else {
                format!("task-{batch}-{index}")
            },
            fields: [
                ("title", format!("Cut line at marker {index}").into()),
                ("status", "open".into()),
                ("priority", 2.into()),
            ]
            .map(|(name, value)| (name.to_owned(), value))
            .into(),
            counters: (index % 5 == 0).then(|| ("count".to_owned(), 1 << 40)).into_iter().collect(),
        };
        node.commit((0..ITEMS_PER_BOARD).map(create_item).collect(), None)
    });
    try_join_all(commits).await?;
    Ok(boards)
}

fn build_draws(board: BoardId, count: usize) -> Vec<Operation> {
    vec![Operation::Add { board, item: format!("{board}-supply"), counter: "count".into(), delta: -1 }; count]
}

fn time_endpoints(client: &Client, token: &str, boards: &[BoardId]) -> Result<()> {
    let (small, large) = (boards[0], boards[boards.len() - 1]);
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    // Discards the body, so that the client's parsing is not timed.
    let read_unparsed = |body: serde_json::Value| {
        let request = agent.post(format!("http://{}/v1/read", client.address()));
        let response = request.header("Authorization", format!("Bearer {token}")).send(body.to_string())?;
        Ok(io::copy(&mut response.into_body().as_reader(), &mut io::sink())?)
    };
    measure("read of one board", || read_unparsed(json!({"boards": [small]})))?;
    measure(&format!("read of all boards ({} MB)", read_unparsed(json!({}))? / 1_000_000), || {
        read_unparsed(json!({}))
    })?;
    measure("read of all boards, parsed by Client", || Ok(client.read(&ReadRequest::default())?))?;
    measure("read of all hashes", || read_unparsed(json!({"hashes_only": true})))?;
    measure("page of the large board", || Ok(client.list_items(large, &ItemsQuery::default())?))?;
    let search = ItemsQuery { search: Some("no such text".into()), ..Default::default() };
    measure("search of the large board", || Ok(client.list_items(large, &search)?))?;
    measure("item with its last change", || Ok(client.get_item(small, "task-0-1")?))?;
    measure("conflicts", || Ok(client.list_conflicts(None)?))?;
    measure("board list", || Ok(client.list_boards()?))?;
    measure("boards that show an item", || Ok(client.find_item_boards("task-0-1")?))?;
    measure("status", || Ok(client.get_status()?))?;
    measure("metrics", || Ok(client.get_metrics()?))?;
    measure("sessions", || Ok(client.list_sessions()?))?;
    measure("board creation", || Ok(client.create_board("New")?))?;
    let unknown: Vec<_> = (0..boards.len() as u64).map(|index| BoardId(7 << 40 | index)).collect();
    measure("join and leave of as many boards", || {
        client.change_replica_set(&unknown, &[])?;
        Ok(client.change_replica_set(&[], &unknown)?)
    })?;

    let cursor = client.read(&ReadRequest { boards: Some(vec![]), ..Default::default() })?.cursor;
    let transactions =
        (0..5000).map(|_| Ok(client.commit(&build_draws(small, 1), None)?)).collect::<Result<Vec<_>>>()?;
    let query = ChangesQuery { after: Some(cursor), include_cut: false, follow: Some(false) };
    measure("replay of 5,000 change events", || Ok(client.open_changes(&query)?.count()))?;
    measure("transaction state", || Ok(client.get_transaction_state(transactions[0])?))?;
    for count in [10_000, 3] {
        let draws = build_draws(small, count);
        measure(&format!("commit of {count} operations"), || Ok(client.commit(&draws, None)?))?;
    }
    Ok(())
}

/// Repeats `request` for half a second, and at least 5 times.
fn measure<T>(name: &str, mut request: impl FnMut() -> Result<T>) -> Result<()> {
    let (mut durations_ms, deadline) = (Vec::new(), Instant::now() + Duration::from_millis(500));
    while durations_ms.len() < 5 || Instant::now() < deadline {
        let start = Instant::now();
        let _response = request()?;
        durations_ms.push(start.elapsed().as_secs_f64() * 1000.0);
    }
    durations_ms.sort_by(f64::total_cmp);
    println!(
        "{name:40} {:9.2} {:9.2}",
        durations_ms[durations_ms.len() / 2],
        durations_ms[durations_ms.len() - 1]
    );
    Ok(())
}
