//! Times history queries on a stopped archive: `cargo bench -p ridgesync --bench history -- DATA_DIR`.
//!
//! It first brings the archive's index up to date. `ridgesync fleet prepare-catch-up` makes such a directory.

use std::time::Instant;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use ridgesync::history::{DeviceChangesQuery, ItemHistoryQuery, update_history_index};
use ridgesync::http::ApiServer;
use ridgesync::http::client::Client;
use ridgesync::{Node, NodeConfig};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const QUERY_COUNT: usize = 200;
const DEVICE_PERIOD_S: u64 = 48 * 3600;

fn main() -> Result {
    let Some(data_directory) = std::env::args().nth(1).filter(|argument| !argument.starts_with('-')) else {
        eprintln!("skipped: pass the data directory of an archive");
        return Ok(());
    };
    let replica = ridgesync::open_replica(data_directory.as_ref())?;
    let start = Instant::now();
    update_history_index(&replica)?;
    println!("indexed {} entries in {:.1?}", replica.view().visible_cut().count_dots(), start.elapsed());
    drop(replica);

    let (runtime, loopback) = (ridgesync::build_runtime()?, "127.0.0.1:0".parse()?);
    let config = NodeConfig {
        listen_address: loopback,
        is_discovery_enabled: false,
        ..NodeConfig::new(&data_directory)
    };
    let node = runtime.block_on(Node::start(config))?;
    let server = runtime.block_on(ApiServer::start(node.clone(), loopback))?;
    let client = Client::from_data_directory(data_directory.as_ref())?;

    let (view, mut random) = (node.view(), StdRng::seed_from_u64(1));
    let mut items = Vec::new();
    for (&board, state) in view.boards().iter().choose_multiple(&mut random, QUERY_COUNT) {
        let id = state.items(board).map(|(id, _)| id.to_owned()).choose(&mut random);
        items.extend(id.map(|id| (board, ItemHistoryQuery { id, ..ItemHistoryQuery::default() })));
    }
    let histories = time_queries("item, Rust", &items, |(board, query)| {
        Ok(runtime.block_on(node.read_item_history(*board, query.clone()))?.changes)
    })?;
    time_queries("item, HTTP", &items, |(board, query)| Ok(client.read_item_history(*board, query)?))?;
    let changes = histories.concat();
    let undetermined_count = changes.iter().filter(|change| change.is_loss_undetermined).count();
    println!("{} changes, {undetermined_count} with is_loss_undetermined", changes.len());

    let end_s = changes.iter().map(|change| change.changed_at_s).max().ok_or("the archive has no items")?;
    let query = DeviceChangesQuery {
        since_s: end_s.saturating_sub(DEVICE_PERIOD_S),
        ..DeviceChangesQuery::default()
    };
    let devices: Vec<_> =
        (0..QUERY_COUNT).map(|_| changes[random.random_range(0..changes.len())].device).collect();
    time_queries("device, Rust", &devices, |device| {
        Ok(runtime.block_on(node.read_device_changes(*device, query.clone()))?)
    })?;
    time_queries("device, HTTP", &devices, |device| {
        Ok(client.read_device_changes(&format!("#{}", device.0), &query)?)
    })?;
    runtime.block_on(server.stop());
    Ok(runtime.block_on(node.shutdown())?)
}

fn time_queries<Q, T>(name: &str, queries: &[Q], run_query: impl Fn(&Q) -> Result<T>) -> Result<Vec<T>> {
    let (mut durations, mut results) = (Vec::new(), Vec::new());
    for query in queries {
        let start = Instant::now();
        results.push(run_query(query)?);
        durations.push(start.elapsed());
    }
    durations.sort();
    if let Some(maximum) = durations.last() {
        println!("{name}: median {:.1?}, maximum {maximum:.1?}", durations[durations.len() / 2]);
    }
    Ok(results)
}
