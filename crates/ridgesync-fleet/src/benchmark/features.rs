//! The features other than a catch-up, on a tablet and on the archive, through the library, HTTP and the CLI.

mod alerts;
mod queries;

use std::fs;
use std::hint::black_box;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indexmap::IndexMap;
use ridgesync::http::ApiServer;
use ridgesync::http::client::Client;
use ridgesync::http::types::{ChangesQuery, ItemsQuery, ReadRequest};
use ridgesync::{Node, NodeConfig};
use ridgesync_core::items::Operation;
use ridgesync_core::{BoardId, BoardStatus, Cursor};
use tokio::runtime::Runtime;

use super::table::{Table, compute_quantile};
use super::testbed::{Testbed, measure_latency};
use crate::prepare::ARCHIVE_NAME;

const READ_ONE: &str = "read one board";
const READ_ALL: &str = "read all boards";
const HASH_ALL: &str = "hash all boards";
const SEARCH: &str = "search a board of 10,000 tasks";
const SHOW_ITEM: &str = "a rarely changed item with its last change";
const LIST_BOARDS: &str = "list boards";
const LIST_CONFLICTS: &str = "list conflicts";
const GET_STATUS: &str = "status";
const REPLAY: &str = "replay 5,000 change events";
const COMMITS: [(&str, usize); 2] = [("commit 3 operations", 3), ("commit 10,000 operations", TASK_COUNT)];
const EXPORT: &str = "export as CSV";
const IMPORT: &str = "import that CSV into an empty node of that kind";
const COMPACT: &str = "compact";
const JOINS: [(&str, usize); 2] =
    [("join and leave 10 boards, offline", 10), ("join and leave all other boards, offline", usize::MAX)];
const DOWNLOAD: &str = "join all other boards and download them on loopback";
const LEAVE: &str = "leave them again";

const TASK_COUNT: usize = 10_000;
const CANDIDATE_COUNT: usize = 20;
const EVENT_COUNT: usize = 5_000;
/// A repeatable action runs until it has reached either of these.
const REPEAT_COUNT: usize = 25;
const REPEAT_DURATION: Duration = Duration::from_millis(500);

/// Each column runs on a new copy of its data directory, in a node within this process.
pub(super) fn measure_features(testbed: &Testbed, tablet_name: &str) -> Result<Table> {
    type Interface = fn(&Fixture, &mut Timings) -> Result<()>;
    let columns: [(&str, &str, Interface); 6] = [
        ("tablet, library", tablet_name, time_library),
        ("tablet, HTTP", tablet_name, time_http),
        ("tablet, CLI", tablet_name, time_cli),
        ("archive, library", ARCHIVE_NAME, time_library),
        ("archive, HTTP", ARCHIVE_NAME, time_http),
        ("archive, CLI", ARCHIVE_NAME, time_cli),
    ];
    let mut rows = IndexMap::new();
    for (index, (_, name, time_interface)) in columns.into_iter().enumerate() {
        let archive = (name != ARCHIVE_NAME).then(|| testbed.start_archive()).transpose()?;
        let archive_address = archive.as_ref().map(|archive| archive.process.listen_address().to_string());
        let (fixture, mut timings) = (Fixture::start(testbed, name, archive_address)?, Timings::default());
        time_interface(&fixture, &mut timings)?;
        fixture.runtime.block_on(fixture.server.stop());
        fixture.runtime.block_on(fixture.node.shutdown())?;
        for (label, duration_ms) in timings.0 {
            rows.entry(label).or_insert(columns.map(|column| (column.0, f64::NAN)))[index].1 = duration_ms;
        }
    }
    let mut table = Table::new("Median milliseconds; HTTP includes the client's parsing");
    rows.iter().for_each(|(label, cells)| table.add_row(label, cells));
    Ok(table)
}

fn time_library(fixture: &Fixture, timings: &mut Timings) -> Result<()> {
    let Fixture { runtime, node, board, .. } = fixture;
    let view = node.view();
    let read_board = |board| anyhow::Ok(view.get_board(board)?.items(board).map(black_box).count());
    let boards = || view.boards().keys().copied();
    timings.run_repeatedly(READ_ONE, || read_board(*board))?;
    timings.run_repeatedly(READ_ALL, || boards().map(read_board).sum::<Result<usize>>())?;
    timings
        .run_repeatedly(HASH_ALL, || Ok(view.boards().values().map(|state| state.content_hash()).max()))?;
    timings.run_repeatedly(SHOW_ITEM, || {
        Ok(runtime.block_on(node.find_last_change(*board, fixture.item.clone()))?)
    })?;
    timings.run_repeatedly(LIST_BOARDS, || Ok(view.list_boards()))?;
    timings.run_repeatedly(LIST_CONFLICTS, || {
        Ok(Vec::from_iter(boards().map(|board| view.list_conflicts(board))))
    })?;
    timings.run_repeatedly(GET_STATUS, || Ok(runtime.block_on(node.get_status())?))?;
    timings.run_repeatedly(REPLAY, || {
        let mut subscription = node.subscribe(Some(fixture.cursor))?;
        while subscription.try_next_change()?.is_some() {}
        Ok(())
    })?;
    for (label, count) in COMMITS {
        timings.run_repeatedly(label, || {
            Ok(runtime.block_on(node.commit(fixture.edits[..count].to_vec(), None))?)
        })?;
    }
    queries::time_library(fixture, timings)?;
    alerts::time_library(fixture, timings)?;
    if let Some(address) = &fixture.archive_address {
        let change_set = |join: &[BoardId], leave: &[BoardId]| {
            anyhow::Ok(runtime.block_on(node.change_replica_set(join.to_vec(), leave.to_vec()))?)
        };
        time_joins(fixture, timings, change_set, || Ok(runtime.block_on(node.sync(address, false))?))?;
    }
    timings.run_once(COMPACT, || Ok(runtime.block_on(node.compact())?))
}

fn time_http(fixture: &Fixture, timings: &mut Timings) -> Result<()> {
    let client = Client::from_data_directory(fixture.node.data_directory())?;
    for (label, boards, hashes_only) in
        [(READ_ONE, Some(vec![fixture.board]), false), (READ_ALL, None, false), (HASH_ALL, None, true)]
    {
        let request = ReadRequest { boards, hashes_only, ..Default::default() };
        timings.run_repeatedly(label, || Ok(client.read(&request)?))?;
    }
    let query = ItemsQuery { search: Some("no such text".into()), ..Default::default() };
    timings.run_repeatedly(SEARCH, || Ok(client.list_items(fixture.task_board, &query)?))?;
    timings.run_repeatedly(SHOW_ITEM, || Ok(client.get_item(fixture.board, &fixture.item)?))?;
    timings.run_repeatedly(LIST_BOARDS, || Ok(client.list_boards()?))?;
    timings.run_repeatedly(LIST_CONFLICTS, || Ok(client.list_conflicts(None)?))?;
    timings.run_repeatedly(GET_STATUS, || Ok(client.get_status()?))?;
    let query =
        ChangesQuery { after: Some(fixture.cursor.to_string()), include_cut: false, follow: Some(false) };
    timings.run_repeatedly(REPLAY, || Ok(client.open_changes(&query)?.collect::<Result<Vec<_>, _>>()?))?;
    for (label, count) in COMMITS {
        timings.run_repeatedly(label, || Ok(client.commit(&fixture.edits[..count], None)?))?;
    }
    queries::time_http(fixture, timings, &client)?;
    alerts::time_http(fixture, timings, &client)?;
    if let Some(address) = &fixture.archive_address {
        let change_set =
            |join: &[BoardId], leave: &[BoardId]| anyhow::Ok(client.change_replica_set(join, leave)?);
        time_joins(fixture, timings, change_set, || Ok(client.sync(address, false)?))?;
    }
    timings.run_once(COMPACT, || Ok(client.compact()?))
}

fn time_cli(fixture: &Fixture, timings: &mut Timings) -> Result<()> {
    let directory = tempfile::tempdir_in(fixture.testbed.work_directory())?;
    let run_on_node = |data_directory: &Path, arguments: &[&str]| {
        let mut command = Command::new(fixture.testbed.executable());
        command.args(arguments).env("RIDGESYNC_DATA_DIR", data_directory).current_dir(&directory);
        let output = command.env_remove("RIDGESYNC_API").env_remove("RIDGESYNC_TOKEN").output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "command {:?} failed: {message}", arguments[0]);
        Ok(())
    };
    let run_command = |arguments: &[&str]| run_on_node(fixture.node.data_directory(), arguments);
    let [board, cursor, count] =
        [fixture.board.to_string(), fixture.cursor.to_string(), EVENT_COUNT.to_string()];
    let commands: [(&str, &[&str]); 8] = [
        (READ_ONE, &["board", "show", &board]),
        (READ_ALL, &["export", "--output", "all.jsonl"]),
        (EXPORT, &["export", "--output", "all.csv"]),
        (SHOW_ITEM, &["item", "show", &fixture.item, "--board", &board]),
        (LIST_BOARDS, &["board", "list"]),
        (LIST_CONFLICTS, &["conflicts"]),
        (GET_STATUS, &["status"]),
        (REPLAY, &["watch", "--after", &cursor, "--count", &count]),
    ];
    for (label, arguments) in commands {
        timings.run_repeatedly(label, || run_command(arguments))?;
    }
    for (label, count) in COMMITS {
        fs::write(directory.path().join("edits.json"), serde_json::to_vec(&fixture.edits[..count])?)?;
        timings.run_repeatedly(label, || run_command(&["commit", "edits.json"]))?;
    }
    queries::time_cli(fixture, timings, run_command)?;
    alerts::time_cli(fixture, timings, run_command)?;
    let empty = fixture.testbed.start_empty_device(directory.path(), fixture.archive_address.is_none())?;
    timings
        .run_once(IMPORT, || run_on_node(&empty.process.command().data_directory, &["import", "all.csv"]))?;
    drop(empty);
    if let Some(address) = &fixture.archive_address {
        let change_set = |join: &[BoardId], leave: &[BoardId]| {
            let ids: Vec<_> = join.iter().chain(leave).map(BoardId::to_string).collect();
            let command = ["board", if join.is_empty() { "leave" } else { "join" }];
            run_command(&command.into_iter().chain(ids.iter().map(String::as_str)).collect::<Vec<_>>())
        };
        time_joins(fixture, timings, change_set, || run_command(&["sync", address, "--no-relay"]))?;
    }
    timings.run_once(COMPACT, || run_command(&["compact"]))
}

/// `change_set` takes the boards to join and those to leave.
fn time_joins<T>(
    fixture: &Fixture,
    timings: &mut Timings,
    change_set: impl Fn(&[BoardId], &[BoardId]) -> Result<()>,
    meet_archive: impl Fn() -> Result<T>,
) -> Result<()> {
    let boards = fixture.node.view().list_boards();
    let absent: Vec<_> =
        boards.iter().filter(|board| board.state == BoardStatus::Absent).map(|board| board.id).collect();
    ensure!(!absent.is_empty(), "the tablet holds every board");
    for (label, count) in JOINS {
        let boards = &absent[..count.min(absent.len())];
        timings.run_repeatedly(label, || change_set(boards, &[]).and_then(|()| change_set(&[], boards)))?;
    }
    timings.run_once(DOWNLOAD, || change_set(&absent, &[]).and_then(|()| meet_archive()))?;
    let active_count = fixture.node.view().boards().len();
    ensure!(active_count == boards.len(), "{active_count} boards are active, expected {}", boards.len());
    timings.run_once(LEAVE, || change_set(&[], &absent))
}

/// A running node, and the inputs that all interfaces use.
struct Fixture<'a> {
    testbed: &'a Testbed,
    runtime: Runtime,
    node: Node,
    server: ApiServer,
    /// `None` on the archive itself.
    archive_address: Option<String>,
    board: BoardId,
    /// An item of `board` whose last change is old, so that a search reads much of the history.
    item: String,
    task_board: BoardId,
    /// One for each task of `task_board`.
    edits: Vec<Operation>,
    /// `EVENT_COUNT` changes follow it.
    cursor: Cursor,
}

impl<'a> Fixture<'a> {
    fn start(testbed: &'a Testbed, name: &str, archive_address: Option<String>) -> Result<Self> {
        let mut config = NodeConfig::new(testbed.copy_data_directory(name)?);
        (config.listen_address, config.is_discovery_enabled) = ("127.0.0.1:0".parse()?, false);
        let runtime = ridgesync::build_runtime()?;
        let node = runtime.block_on(Node::start(config))?;
        let server = runtime.block_on(ApiServer::start(node.clone(), "127.0.0.1:0".parse()?))?;
        if let Some(address) = &archive_address {
            runtime.block_on(node.sync(address, false))?;
        }
        let (board, item) = runtime.block_on(find_oldest_item(&node))?;
        let task_board = runtime.block_on(node.create_board("Benchmark tasks"))?;
        let create_task = |index| {
            let (board, item) = (task_board, format!("benchmark-{index}"));
            let edit = Operation::Set {
                board,
                item: item.clone(),
                fields: [("status".to_owned(), Some("done".into()))].into(),
            };
            let fields = [("title".to_owned(), format!("Cut line at marker {index}").into())].into();
            (Operation::Create { board, item, fields, counters: [].into() }, edit)
        };
        let (creates, edits): (Vec<_>, Vec<_>) = (0..TASK_COUNT).map(create_task).unzip();
        runtime.block_on(node.commit(creates, None))?;
        let cursor = node.view().cursor();
        // Concurrent commits share their syncs.
        let start_commit = |edit: &Operation| {
            let (node, operations) = (node.clone(), vec![edit.clone()]);
            runtime.spawn(async move { node.commit(operations, None).await })
        };
        for commit in Vec::from_iter(edits[..EVENT_COUNT].iter().map(start_commit)) {
            runtime.block_on(commit)??;
        }
        runtime.block_on(node.maintain())?;
        Ok(Self { testbed, runtime, node, server, archive_address, board, item, task_board, edits, cursor })
    }
}

/// Of the first `CANDIDATE_COUNT` tasks, the one whose last change is the oldest.
async fn find_oldest_item(node: &Node) -> Result<(BoardId, String)> {
    let (view, mut candidates) = (node.view(), Vec::new());
    let tasks =
        view.boards().iter().flat_map(|(&board, state)| state.task_ids().map(move |item| (board, item)));
    for (board, item) in tasks.take(CANDIDATE_COUNT) {
        let time_s = node.find_last_change(board, item.to_owned()).await?.map(|(_, time_s)| time_s);
        candidates.push((time_s, board, item.to_owned()));
    }
    candidates.into_iter().min().map(|(_, board, item)| (board, item)).context("the device shows no task")
}

/// Labels with their median milliseconds.
#[derive(Default)]
struct Timings(Vec<(&'static str, f64)>);

impl Timings {
    fn run_repeatedly<T>(&mut self, label: &'static str, action: impl FnMut() -> Result<T>) -> Result<()> {
        self.run_until(label, Instant::now() + REPEAT_DURATION, action)
    }

    fn run_once<T>(&mut self, label: &'static str, action: impl FnMut() -> Result<T>) -> Result<()> {
        self.run_until(label, Instant::now(), action)
    }

    fn run_until<T>(
        &mut self,
        label: &'static str,
        deadline: Instant,
        mut action: impl FnMut() -> Result<T>,
    ) -> Result<()> {
        let mut durations_ms = Vec::new();
        while durations_ms.is_empty() || (durations_ms.len() < REPEAT_COUNT && Instant::now() < deadline) {
            durations_ms.push(measure_latency(&mut action).with_context(|| format!("{label:?} failed"))?);
        }
        self.0.push((label, compute_quantile(durations_ms, 0.5)));
        Ok(())
    }
}
