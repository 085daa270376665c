//! Live queries on real processes, while tasks move and the followed tablet catches up, joins, leaves and is killed.
//!
//! Followers replay their events, and a poller runs fresh queries and snapshots. Any two of them that reach one cursor
//! must have the same rows.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, RwLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rand::prelude::*;
use ridgesync::core::BoardId;
use ridgesync::http::client::Client;
use ridgesync::http::query_types::{QueryEvent, QueryRequest, QueryRow};
use ridgesync::http::types::{ChangesQuery, Operation, ReadRequest, SyncRequest};
use serde_json::{Value, json};

use crate::support::{Device, Fleet};

/// The tasks that always have crew 12, and move only among boards that the tablet stores.
const CONSTANT_COUNT: usize = 24;
/// The tasks that change their crew, and also move to boards that the tablet joins and leaves.
const VARIABLE_COUNT: usize = 40;
const TRANSACTIONS_PER_ROUND: usize = 40;
/// Enough for a state transfer.
const BACKLOG_COUNT: usize = 4200;
/// That many events with a 200 kB row exceed the buffers of a socket.
const LARGE_EVENT_COUNT: usize = 150;
const TIMEOUT: Duration = Duration::from_secs(300);

/// Fields and counters, by board and item.
type Items = BTreeMap<(BoardId, String), Value>;

/// A query, and the items of each cursor that anybody has seen.
struct Ledger {
    request: QueryRequest,
    items_by_cursor: Mutex<HashMap<String, Items>>,
}

impl Ledger {
    fn new(request: Value) -> Arc<Self> {
        Arc::new(Self {
            request: serde_json::from_value(request).unwrap(),
            items_by_cursor: Mutex::default(),
        })
    }

    fn record_items(&self, cursor: &str, items: Items) {
        let ids: BTreeSet<_> = items.keys().map(|(_, id)| id).collect();
        assert_eq!(ids.len(), items.len(), "a task is doubled at cursor {cursor}: {:?}", items.keys());
        if self.request.limit.is_none() {
            let constant_count = ids.iter().filter(|id| id.starts_with("constant")).count();
            assert_eq!(constant_count, CONSTANT_COUNT, "a task is missing at cursor {cursor}: {ids:?}");
        }
        let mut items_by_cursor = self.items_by_cursor.lock().unwrap();
        assert_eq!(
            *items_by_cursor.entry(cursor.to_owned()).or_insert_with(|| items.clone()),
            items,
            "{cursor}"
        );
    }
}

/// Replaces long text with its length.
fn summarize_values(
    fields: &BTreeMap<String, impl serde::Serialize>,
    counters: &BTreeMap<String, i64>,
) -> Value {
    let mut fields = json!(fields);
    if let Some(note) = fields.get_mut("note") {
        *note = note.as_str().map(str::len).into();
    }
    json!([fields, counters])
}

fn collect_items<'a>(rows: impl IntoIterator<Item = &'a QueryRow>) -> Items {
    let build_item =
        |row: &QueryRow| ((row.board, row.item.clone()), summarize_values(&row.fields, &row.counters));
    rows.into_iter().map(build_item).collect()
}

fn index_rows(rows: Vec<QueryRow>) -> BTreeMap<String, QueryRow> {
    let row_count = rows.len();
    let rows: BTreeMap<_, _> = rows.into_iter().map(|row| (row.key.clone(), row)).collect();
    assert_eq!(rows.len(), row_count, "a key is not unique");
    rows
}

fn apply_event(rows: &mut BTreeMap<String, QueryRow>, event: QueryEvent) {
    index_rows([&event.added[..], &event.changed, &event.removed].concat());
    for row in event.removed {
        assert_eq!(rows.remove(&row.key), Some(row));
    }
    for mut row in event.changed {
        let (previous, previous_board) = (rows.remove(&row.key).unwrap(), row.previous_board.take());
        assert_eq!(previous_board, Some(previous.board).filter(|&board| board != row.board));
        assert_ne!(previous, row);
        rows.insert(row.key.clone(), row);
    }
    for row in event.added {
        assert!(rows.values().all(|other| other.item != row.item), "{} has not kept its key", row.item);
        assert_eq!(rows.insert(row.key.clone(), row), None);
    }
}

/// A thread that calls one device in a loop, also across its restarts, until it is dropped.
struct Reader {
    is_stopped: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Reader {
    fn start(data_directory: PathBuf, mut read: impl FnMut(&Client) -> Option<()> + Send + 'static) -> Self {
        let is_stopped = Arc::<AtomicBool>::default();
        let flag = is_stopped.clone();
        let thread = thread::spawn(move || {
            while !flag.load(Ordering::Relaxed) {
                Client::from_data_directory(&data_directory).ok().and_then(|client| read(&client));
                thread::sleep(Duration::from_millis(5));
            }
        });
        Self { is_stopped, thread: Some(thread) }
    }

    fn assert_running(&self) {
        assert!(self.thread.as_ref().is_some_and(|thread| !thread.is_finished()), "a reader has failed");
    }

    fn stop(mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.thread.take().unwrap().join().unwrap();
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

#[derive(Default)]
struct Replay {
    rows: Mutex<BTreeMap<String, QueryRow>>,
    event_count: AtomicUsize,
    /// The follower reads no event while this is locked for writing.
    pause: RwLock<()>,
}

struct Follower {
    ledger: Arc<Ledger>,
    replay: Arc<Replay>,
    reader: Reader,
}

impl Follower {
    fn start(device: &Device, ledger: &Arc<Ledger>) -> Self {
        let (ledger, replay) = (ledger.clone(), Arc::<Replay>::default());
        let shared = (ledger.clone(), replay.clone());
        let reader = Reader::start(device.data_directory.clone(), move |client| {
            let (ledger, replay) = &shared;
            let (result, events) = client.follow_query(&ledger.request).ok()?;
            ledger.record_items(&result.cursor, collect_items(&result.rows));
            *replay.rows.lock().unwrap() = index_rows(result.rows);
            for event in events {
                drop(replay.pause.read());
                let (event, mut rows) = (event.ok()?, replay.rows.lock().unwrap());
                let cursor = event.cursor.clone();
                apply_event(&mut rows, event);
                ledger.record_items(&cursor, collect_items(rows.values()));
                replay.event_count.fetch_add(1, Ordering::Relaxed);
            }
            None
        });
        Self { ledger, replay, reader }
    }

    fn wait_until_current(&self, device: &Device) {
        let (client, deadline) = (connect_client(device), Instant::now() + TIMEOUT);
        loop {
            let result = client.find_rows(&self.ledger.request).unwrap();
            self.ledger.record_items(&result.cursor, collect_items(&result.rows));
            if index_rows(result.rows) == *self.replay.rows.lock().unwrap() {
                return;
            }
            self.reader.assert_running();
            assert!(Instant::now() < deadline, "the events have not led to cursor {}", result.cursor);
            thread::sleep(Duration::from_millis(10));
        }
    }
}

/// Records fresh queries, and for the first ledger also the items of crew 12 in a snapshot.
fn start_poller(device: &Device, ledgers: [Arc<Ledger>; 2]) -> Reader {
    Reader::start(device.data_directory.clone(), move |client| {
        for ledger in &ledgers {
            let result = client.find_rows(&ledger.request).ok()?;
            ledger.record_items(&result.cursor, collect_items(&result.rows));
        }
        let (snapshot, mut items) = (client.read(&ReadRequest::default()).ok()?, Items::new());
        for (board, content) in snapshot.boards {
            for (id, item) in content.items {
                if item.fields.get("crew") == Some(&12.into()) {
                    items.insert((board, id), summarize_values(&item.fields, &item.counters));
                }
            }
        }
        ledgers[0].record_items(&snapshot.cursor, items);
        Some(())
    })
}

fn connect_client(device: &Device) -> Client {
    Client::from_data_directory(&device.data_directory).unwrap().with_timeout(TIMEOUT)
}

fn parse_operations(operations: Value) -> Vec<Operation> {
    serde_json::from_value(operations).unwrap()
}

fn meet_peer(device: &Device, peer: &Device) {
    let address = peer.process.listen_address().to_string();
    let request = SyncRequest { address, metered: true, ..SyncRequest::default() };
    assert!(connect_client(device).sync_with_options(&request).unwrap().complete);
}

/// Moves and edits random tasks. The first three of `boards` are those that the tablet always stores.
fn move_tasks(client: &Client, boards: &[BoardId], transaction_count: usize, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let request =
        serde_json::from_value(json!({"where": [{"field": "priority", "op": "ge", "value": 0}]})).unwrap();
    for _ in 0..transaction_count {
        let (rows, mut operations) = (client.find_rows(&request).unwrap().rows, Vec::new());
        for row in rows.choose_multiple(&mut random, 3) {
            let is_constant = row.item.starts_with("constant");
            let to = if is_constant { &boards[..3] } else { boards }.choose(&mut random);
            let crew = if is_constant { 12 } else { random.random_range(11..=12) };
            let fields = json!({"crew": crew, "priority": random.random_range(0..20)});
            operations.push(json!({"op": "set", "board": row.board, "item": row.item, "fields": fields}));
            operations.push(json!({"op": "move", "board": row.board, "item": row.item, "to": to}));
        }
        // A meeting can move a task between the query and the commit.
        if let Err(error) = client.commit(&parse_operations(operations.into()), None) {
            assert_eq!(error.code(), Some("item_not_found"), "{error}");
        }
    }
}

fn restock_hose(client: &Client, board: BoardId, transaction_count: usize) {
    let addition = json!([{"op": "add", "board": board, "item": "hose", "counter": "count", "delta": 1}]);
    let addition = parse_operations(addition);
    (0..transaction_count).for_each(|_| _ = client.commit(&addition, None).unwrap());
}

#[test]
fn replayed_events_equal_fresh_queries_through_transfers_joins_and_restarts() {
    let fleet = Fleet::new();
    let archive = fleet.start_device("archive", &["--archive"]);
    let (dispatcher, mut tablet) = (fleet.start_tablet("dispatcher"), fleet.start_tablet("tablet"));
    let writers = [&archive, &dispatcher].map(connect_client);
    let boards = [(); 5].map(|()| writers[0].create_board("Division").unwrap());
    let create_task = |name, index| {
        let (item, fields) = (format!("{name}-{index}"), json!({"crew": 12, "priority": index}));
        json!({"op": "create", "board": boards[index % 3], "item": item, "fields": fields})
    };
    let hose = json!({"op": "create", "board": boards[0], "item": "hose", "fields": {"crew": 12}, "counters": {"count": 0}});
    let tasks = [("constant", CONSTANT_COUNT), ("variable", VARIABLE_COUNT)]
        .into_iter()
        .flat_map(|(name, count)| (0..count).map(move |index| create_task(name, index)));
    writers[0].commit(&parse_operations(tasks.chain([hose]).collect()), None).unwrap();
    for (device, boards) in [(&dispatcher, &boards[..]), (&tablet, &boards[..3])] {
        connect_client(device).change_replica_set(boards, &[]).unwrap();
        meet_peer(device, &archive);
    }

    let conditions = json!([{"field": "crew", "op": "eq", "value": 12}]);
    let all = Ledger::new(json!({"where": conditions}));
    let first =
        Ledger::new(json!({"where": conditions, "sort": "priority", "descending": true, "limit": 10}));
    let poller = start_poller(&tablet, [all.clone(), first.clone()]);
    let followers = [
        Follower::start(&tablet, &all),
        Follower::start(&tablet, &all),
        Follower::start(&tablet, &first),
        Follower::start(&archive, &Ledger::new(json!({"where": conditions}))),
    ];
    let wait_for_followers = |tablet: &Device| {
        let devices = [tablet, tablet, tablet, &archive];
        followers.iter().zip(devices).for_each(|(follower, device)| follower.wait_until_current(device));
    };
    let slow_replay = &followers[1].replay;
    wait_for_followers(&tablet);

    // Two writers move the same tasks concurrently, while the tablet meets both.
    for round in 0..8 {
        let pause = slow_replay.pause.write().unwrap();
        tablet = thread::scope(|scope| {
            for (client, seed) in writers.iter().zip(round * 2..) {
                scope.spawn(move || move_tasks(client, &boards, TRANSACTIONS_PER_ROUND, seed));
            }
            let live_peer = ridgesync::PeerConfig::new(dispatcher.process.listen_address().to_string());
            connect_client(&tablet).change_peers(&[live_peer], &[]).unwrap();
            meet_peer(&tablet, &archive);
            match round % 4 {
                0 => connect_client(&tablet).change_replica_set(&boards[3..], &[]).unwrap(),
                1 => connect_client(&tablet).change_replica_set(&[], &boards[3..4]).unwrap(),
                2 => connect_client(&tablet).change_replica_set(&boards[3..4], &boards[4..]).unwrap(),
                _ => {
                    let command = tablet.process.command().clone();
                    tablet.process.kill();
                    tablet.process = command.start().unwrap();
                }
            }
            meet_peer(&tablet, &dispatcher);
            meet_peer(&dispatcher, &archive);
            tablet
        });
        meet_peer(&tablet, &archive);
        drop(pause);
        wait_for_followers(&tablet);
    }

    // A long absence ends with a state transfer, and then, once the archive has compacted, with snapshots.
    let client = connect_client(&tablet);
    for (seed, is_compacted) in [(100, false), (101, true)] {
        meet_peer(&tablet, &archive);
        let after = Some(client.find_rows(&first.request).unwrap().cursor);
        thread::scope(|scope| {
            (0..20)
                .for_each(|_| _ = scope.spawn(|| restock_hose(&writers[0], boards[0], BACKLOG_COUNT / 20)));
        });
        move_tasks(&writers[0], &boards, TRANSACTIONS_PER_ROUND, seed);
        meet_peer(&dispatcher, &archive);
        if is_compacted {
            writers[0].compact().unwrap();
        }
        meet_peer(&tablet, &archive);
        let query = ChangesQuery { after, follow: Some(false), ..ChangesQuery::default() };
        let mut changes = client.open_changes(&query).unwrap().map(Result::unwrap);
        assert!(
            changes.any(|change| change.replaced_boards.contains(&boards[0])),
            "no transfer with seed {seed}"
        );
        wait_for_followers(&tablet);
    }

    // The socket of the slow reader fills up, so the node merges its steps.
    let note =
        json!([{"op": "set", "board": boards[0], "item": "hose", "fields": {"note": "a".repeat(200_000)}}]);
    let (earlier_count, pause) =
        (slow_replay.event_count.load(Ordering::Relaxed), slow_replay.pause.write().unwrap());
    client.commit(&parse_operations(note), None).unwrap();
    restock_hose(&client, boards[0], LARGE_EVENT_COUNT);
    move_tasks(&client, &boards[..3], TRANSACTIONS_PER_ROUND, 102);
    followers[0].wait_until_current(&tablet);
    drop(pause);
    wait_for_followers(&tablet);
    assert!(slow_replay.event_count.load(Ordering::Relaxed) - earlier_count < LARGE_EVENT_COUNT);

    poller.stop();
    drop((tablet, archive));
    followers.into_iter().for_each(|follower| follower.reader.stop());
}
